//! Turns peers' names into addresses, so that only the first dial waits for DNS.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::sync::watch;
use tokio::time::Instant;

/// A dial starts a new look-up, for later dials, if the last ended longer ago than this.
const FRESH_FOR: Duration = Duration::from_secs(1);

type Known = Mutex<HashMap<String, watch::Sender<Name>>>;
type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct Name {
    /// The last good answer, which outlasts a failure of DNS.
    addresses: Vec<SocketAddr>,
    failure: String,
    looking: bool,
    answered_at: Option<Instant>,
}

#[derive(Clone)]
pub struct Names {
    known: Arc<Known>,
    look_up: Arc<LookUp>,
}

impl Default for Names {
    /// The process has one memory of addresses, so whoever can be dialled for keys can be for editions too.
    fn default() -> Self {
        static KNOWN: LazyLock<Arc<Known>> = LazyLock::new(Arc::default);
        let look_up = |name: &str| Ok(name.to_socket_addrs()?.collect());
        Self { known: KNOWN.clone(), look_up: Arc::new(look_up) }
    }
}

impl Names {
    /// At least one address for `host:port`.
    pub async fn resolve(&self, name: &str) -> Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let entry = self.known.lock().expect("never poisoned").entry(name.into()).or_default().clone();
        let is_due = entry.send_if_modified(|known| {
            let is_due = !known.looking && known.answered_at.is_none_or(|at| at.elapsed() >= FRESH_FOR);
            known.looking |= is_due;
            is_due
        });
        let mut changes = entry.subscribe();
        if is_due {
            tokio::spawn(refresh(entry, name.into(), self.look_up.clone()));
        }
        let known = changes.wait_for(|known| !known.addresses.is_empty() || !known.looking).await?;
        match known.addresses.is_empty() {
            true => Err(anyhow!("DNS gives no address for {name}: {}", known.failure)),
            false => Ok(known.addresses.clone()),
        }
    }
}

async fn refresh(entry: watch::Sender<Name>, name: String, look_up: Arc<LookUp>) {
    let answer = tokio::task::spawn_blocking(move || look_up(&name)).await;
    entry.send_modify(|known| {
        match answer.unwrap_or_else(|cause| Err(cause.into())) {
            Ok(addresses) => known.addresses = addresses,
            Err(cause) => known.failure = cause.to_string(),
        }
        (known.looking, known.answered_at) = (false, Some(Instant::now()));
    });
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_first_dial_waits_for_dns_and_later_ones_follow_a_move() {
        let (answer, answers) = mpsc::channel();
        let answers = Mutex::new(answers);
        let look_up = move |_: &str| answers.lock().unwrap().recv().unwrap();
        let look_up: Arc<LookUp> = Arc::new(look_up);
        let resolve = async || Names { look_up: look_up.clone(), ..Names::default() }.resolve("peer:1").await;
        let [old, new] = ["127.0.0.1:1", "[::1]:1"].map(|text| vec![text.parse::<SocketAddr>().unwrap()]);

        answer.send(Err(io::Error::other("no such name"))).unwrap();
        let failure = resolve().await.unwrap_err().to_string();
        assert_eq!(failure, "DNS gives no address for peer:1: no such name");

        tokio::time::sleep(FRESH_FOR).await;
        answer.send(Ok(old.clone())).unwrap();
        assert_eq!(resolve().await.unwrap(), old);
        for (late_answer, then) in [(Err(io::Error::other("timed out")), &old), (Ok(new.clone()), &new)] {
            tokio::time::sleep(FRESH_FOR).await;
            assert_eq!(resolve().await.unwrap(), old, "DNS has yet to answer");
            answer.send(late_answer).unwrap();
            // A paused clock stands still until the look-up has ended.
            tokio::time::sleep(FRESH_FOR / 2).await;
            assert_eq!(&resolve().await.unwrap(), then);
        }
    }
}
