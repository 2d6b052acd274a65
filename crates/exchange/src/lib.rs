//! How two applications agree on one key after another: what the tunnel agent and the proxy share.
//!
//! [`protocol`] decides everything and does no I/O. Its messages go over [`lines`], and its keys come from a [`Fetcher`].

pub mod clock;
mod fetcher;
pub mod lines;
pub mod monitor;
pub mod protocol;

use anyhow::{Result, ensure};

pub use fetcher::Fetcher;
use protocol::{Millis, SECOND};

/// A round can take most of this.
pub const LEAST_SPARE_S: u32 = 3;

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
