//! What this machine can tell its callers about its partner.

use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use keybraid_core::Role;
use keybraid_etsi::hints::{DIAL_PARTNER_WITHIN_MS, PASSED_ON};
use tokio::sync::Notify;
use tokio::time::timeout;

/// Two machines that have calls to serve speak more often than this.
const SPEAKS_EVERY: Duration = Duration::from_millis(35);
/// A takeover that has not come this long after a call found the partner silent is too late for that call.
const TAKEOVER_WITHIN: Duration = Duration::from_millis(100);
/// By then, callers have dialled a machine that is back without being told to.
const RETURN_IS_NEWS_FOR: Duration = Duration::from_secs(6);
/// At this pace, handshakes leave a standby with one core the time to confirm replies.
const MS_PER_HANDSHAKE: usize = 3;
/// More cores bring the time for all of them down to this. They may be shared with other nodes.
const SOON_ENOUGH_MS: usize = 1000;

/// A partner is taken to have as many.
static CORES: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

fn dial_within_ms(callers: usize, cores: usize) -> usize {
    let on_one_core = callers * MS_PER_HANDSHAKE;
    (on_one_core / cores).max(on_one_core.min(SOON_ENOUGH_MS))
}

#[derive(Default)]
pub struct Partner {
    known: Mutex<Known>,
    /// The silence has ended, or this machine's role has changed.
    news: Notify,
}

#[derive(Default)]
struct Known {
    own_role: Role,
    heard_at: Option<Instant>,
    is_heard: bool,
    connected_at: Option<Instant>,
}

impl Partner {
    pub(super) fn on_own_role(&self, role: Role) {
        self.known().own_role = role;
        self.news.notify_waiters();
    }

    /// The engine has read what had come. Only that shows a silence, since a starved machine reads late.
    pub(super) fn on_read(&self, now: Instant, has_spoken: bool) {
        let mut known = self.known();
        known.heard_at = has_spoken.then_some(now).or(known.heard_at);
        let is_heard = known.heard_at.is_some_and(|at| now < at + SPEAKS_EVERY);
        if !std::mem::replace(&mut known.is_heard, is_heard) && is_heard {
            self.news.notify_waiters();
        }
    }

    pub(super) fn on_connected(&self, now: Instant) {
        self.known().connected_at = Some(now);
    }

    /// The loss of one of two connections counts as a new one, and callers heed the news of a return only once.
    pub(super) fn on_disconnected(&self) {
        self.known().connected_at = None;
    }

    /// Whether this machine serves in place of a silent partner. A standby waits to see, since a partner that has only
    /// stalled still has its calls, and passing them on again would double its backlog.
    pub async fn is_replaced(&self) -> bool {
        if self.known().is_heard {
            return false;
        }
        let outcome = async {
            loop {
                let news = self.news.notified();
                let Known { own_role, is_heard, .. } = *self.known();
                if own_role == Role::Active || is_heard {
                    return own_role == Role::Active;
                }
                news.await;
            }
        };
        timeout(TAKEOVER_WITHIN, outcome).await.unwrap_or(false)
    }

    pub fn is_standby(&self) -> bool {
        self.known().own_role == Role::Standby
    }

    /// The header to add to a reply, if any.
    pub fn hint(&self, now: Instant, callers: impl FnOnce() -> usize) -> Option<(&'static str, usize)> {
        let Known { own_role, connected_at, .. } = *self.known();
        match own_role {
            Role::Standby | Role::CatchingUp => Some((PASSED_ON, 1)),
            Role::Active if connected_at.is_some_and(|at| now < at + RETURN_IS_NEWS_FOR) => {
                Some((DIAL_PARTNER_WITHIN_MS, dial_within_ms(callers(), *CORES)))
            }
            _ => None,
        }
    }

    fn known(&self) -> std::sync::MutexGuard<'_, Known> {
        self.known.lock().expect("never poisoned")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_partner_is_silent_once_its_next_word_is_overdue() {
        let (partner, now) = (Partner::default(), Instant::now());
        assert!(partner.is_replaced().await);
        partner.on_read(now, true);
        partner.on_read(now + SPEAKS_EVERY / 2, false);
        assert!(!partner.is_replaced().await);
        partner.on_read(now + SPEAKS_EVERY, false);
        assert!(partner.is_replaced().await);
    }

    /// What a standby whose partner is silent decides, and after how many milliseconds, if this happens after 40.
    async fn decision(event: impl FnOnce(&Partner)) -> (bool, u128) {
        let (partner, began) = (Partner::default(), tokio::time::Instant::now());
        partner.on_own_role(Role::Standby);
        let later = async {
            tokio::time::sleep(Duration::from_millis(40)).await;
            event(&partner);
        };
        tokio::join!(async { (partner.is_replaced().await, began.elapsed().as_millis()) }, later).0
    }

    /// P2435.
    #[tokio::test(start_paused = true)]
    async fn a_standby_takes_a_silent_partners_calls_only_if_it_takes_over() {
        assert_eq!(decision(|it| it.on_read(Instant::now(), true)).await, (false, 40));
        assert_eq!(decision(|it| it.on_own_role(Role::Active)).await, (true, 40));
        assert_eq!(decision(|it| it.on_own_role(Role::Waiting)).await, (false, 100));
    }

    #[test]
    fn callers_hear_of_a_return_for_a_while_and_at_a_pace_that_suits_their_number() {
        let (partner, now) = (Partner::default(), Instant::now());
        assert_eq!(partner.hint(now, || 2000), None);
        partner.on_connected(now);
        assert_eq!(partner.hint(now, || 200), Some((DIAL_PARTNER_WITHIN_MS, 600)));
        assert_eq!([1, 2, 4, 32].map(|cores| dial_within_ms(2000, cores)), [6000, 3000, 1500, 1000]);
        assert_eq!(partner.hint(now + RETURN_IS_NEWS_FOR, || 2000), None);
        partner.on_disconnected();
        assert_eq!(partner.hint(now, || 2000), None);
        partner.on_own_role(Role::Standby);
        assert_eq!(partner.hint(now, || 2000), Some((PASSED_ON, 1)));
    }
}
