//! How two applications agree on one key after another: what the tunnel agent and the proxy share.
//!
//! [`protocol`] decides everything and does no I/O. Its messages go over [`lines`], and its keys come from [`fetch`].

pub mod clock;
pub mod lines;
pub mod monitor;
pub mod protocol;

use anyhow::{Context, Result, ensure};
use keybraid_client::{Client, Uuid, Want};

use protocol::{Millis, Outcome, SECOND};

/// A round can take most of this.
pub const LEAST_SPARE_S: u32 = 3;

/// Carries out a [`protocol::Job::Fetch`]. A possible repeat will do, since each round derives its own key.
pub async fn fetch(client: &Client, peer: &str, id: Option<Uuid>, shielded: bool) -> Result<Outcome> {
    let key = match id {
        Some(id) => client.collect_key(peer, id).await.context("cannot collect the key")?,
        None => {
            let want = Want { shielded, ..Want::default() };
            client.new_keys(peer, want).await.context("cannot get a key")?.keys.remove(0)
        }
    };
    Ok(Outcome::Fetched(key.id, key.bytes))
}

/// Checks a file's `interval_s` and `max_age_s`.
pub fn check_times(times: [Millis; 2]) -> Result<()> {
    let [interval, max_age] = times.map(|time| time / SECOND);
    ensure!(interval > 0, "`interval_s` must be at least 1");
    ensure!(
        max_age >= interval + Millis::from(LEAST_SPARE_S),
        "`max_age_s`, {max_age}, must be at least {LEAST_SPARE_S} more than `interval_s`, {interval}"
    );
    Ok(())
}
