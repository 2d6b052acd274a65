//! Callers that ask again at once, although their refusal has asked for a [pause](super::pause).
//!
//! Their retries would take the machine, and with a share refused at random each of them would be served only late. So
//! the machine keeps the pause for them. Their refusals are held, which costs nothing and slows their retries. And they
//! are shed before other calls of their class, so that the pairs that are being served stay in time.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// A call this soon after a refusal is a retry, or comes from a pair that is behind.
const AT_ONCE: Duration = Duration::from_millis(50);
/// A caller that stays away this long has paused.
const PAUSED: Duration = Duration::from_millis(500);
/// After some time between these it has a call like anyone's, so that pairs take turns.
const LASTS_MS: Range<u64> = 5_000..15_000;
/// How long after its call a refusal leaves. It varies, or callers that were refused together would stay together. A
/// caller with two machines asks the second 50 ms later, and must have both answers within 200 ms.
const HOLD_MS: Range<u64> = 125..160;
const HOLD_WITH_PARTNER_MS: Range<u64> = 85..110;

#[derive(Default)]
pub(super) struct Insistence {
    /// When the request in hand came.
    came: Option<Instant>,
    /// A request before then insists.
    awaited_until: Option<Instant>,
    ends: Option<Instant>,
}

impl Insistence {
    /// Only one that `repeats` the last can insist, since a pause is for one pair.
    pub fn on_request(&mut self, came: Instant, repeats: bool) {
        self.came = Some(came);
        let insists = self.awaited_until.take().is_some_and(|until| repeats && came < until);
        let ends = || self.ends.unwrap_or_else(|| came + Duration::from_millis(rand::random_range(LASTS_MS)));
        self.ends = insists.then(ends).filter(|ends| came < *ends);
    }

    pub fn is_on(&self) -> bool {
        self.ends.is_some()
    }

    /// The request has had some other answer than `overloaded`.
    pub fn end(&mut self) {
        self.ends = None;
    }

    /// Returns when the refusal should leave, unless that is now.
    pub fn on_refusal(&mut self, now: Instant, pause: Duration, has_partner: bool) -> Option<Instant> {
        let hold_ms = if has_partner { HOLD_WITH_PARTNER_MS } else { HOLD_MS };
        let held = self
            .came
            .filter(|_| self.is_on())
            .map(|came| came + Duration::from_millis(rand::random_range(hold_ms)));
        let due = held.filter(|due| now < *due);
        let away = if self.is_on() { PAUSED } else { AT_ONCE.min(pause / 2) };
        self.awaited_until = (!away.is_zero()).then(|| due.unwrap_or(now) + away);
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A caller is refused each time, and stays away for `away_ms`. Returns how long each of its refusals was held.
    fn holds_ms(pause_ms: u64, away_ms: u64, calls: usize) -> Vec<u64> {
        let (mut insistence, mut came) = (Insistence::default(), Instant::now());
        let call = |_| {
            insistence.on_request(came, true);
            let left = insistence.on_refusal(came, Duration::from_millis(pause_ms), false).unwrap_or(came);
            let held = left - std::mem::replace(&mut came, left + Duration::from_millis(away_ms));
            held.as_millis() as u64
        };
        (0..calls).map(call).collect()
    }

    #[test]
    fn only_a_caller_that_retries_in_spite_of_a_pause_is_held() {
        assert_eq!(holds_ms(0, 1, 20), [0; 20], "none was asked for");
        assert_eq!(holds_ms(20, 10, 20), [0; 20], "it keeps the pause");
        assert_eq!(holds_ms(1000, 100, 20), [0; 20], "it asks at its usual pace");
        let holds = holds_ms(1000, 10, 20);
        assert!(holds[0] == 0 && holds[1..].iter().all(|ms| HOLD_MS.contains(ms)), "{holds:?}");
    }

    #[test]
    fn an_insistent_caller_has_a_call_like_anyones_now_and_then() {
        let most_calls = (LASTS_MS.end / HOLD_MS.start) as usize + 3;
        assert!(holds_ms(1000, 10, most_calls)[1..].contains(&0));
    }
}
