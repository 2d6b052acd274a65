//! What this machine can tell its callers about its partner.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use keybraid_core::Role;
use keybraid_etsi::hints::{DIAL_PARTNER_WITHIN_MS, PASSED_ON};

/// Two machines that have calls to serve speak more often than this.
const SPEAKS_EVERY: Duration = Duration::from_millis(35);
/// By then, callers have dialled a machine that is back without being told to.
const RETURN_IS_NEWS_FOR: Duration = Duration::from_secs(6);
/// At this pace, handshakes leave a standby with one core the time to confirm replies.
const MS_PER_HANDSHAKE: usize = 3;

#[derive(Default)]
pub struct Partner(Mutex<Known>);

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
    }

    /// The engine has read what had come. Only that shows a silence, since a starved machine reads late.
    pub(super) fn on_read(&self, now: Instant, has_spoken: bool) {
        let mut known = self.known();
        known.heard_at = has_spoken.then_some(now).or(known.heard_at);
        known.is_heard = known.heard_at.is_some_and(|at| now < at + SPEAKS_EVERY);
    }

    pub(super) fn on_connected(&self, now: Instant) {
        self.known().connected_at = Some(now);
    }

    /// If it is not, a call that it is slow to answer is only waiting its turn.
    pub fn is_silent(&self) -> bool {
        !self.known().is_heard
    }

    /// The header to add to a reply, if any.
    pub fn hint(&self, now: Instant, callers: impl FnOnce() -> usize) -> Option<(&'static str, usize)> {
        let Known { own_role, connected_at, .. } = *self.known();
        match own_role {
            Role::Standby | Role::CatchingUp => Some((PASSED_ON, 1)),
            Role::Active if connected_at.is_some_and(|at| now < at + RETURN_IS_NEWS_FOR) => {
                Some((DIAL_PARTNER_WITHIN_MS, callers() * MS_PER_HANDSHAKE))
            }
            _ => None,
        }
    }

    fn known(&self) -> std::sync::MutexGuard<'_, Known> {
        self.0.lock().expect("never poisoned")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partner_is_silent_once_its_next_word_is_overdue() {
        let (partner, now) = (Partner::default(), Instant::now());
        assert!(partner.is_silent());
        partner.on_read(now, true);
        partner.on_read(now + SPEAKS_EVERY / 2, false);
        assert!(!partner.is_silent());
        partner.on_read(now + SPEAKS_EVERY, false);
        assert!(partner.is_silent());
    }

    #[test]
    fn callers_hear_of_a_return_for_a_while_and_at_a_pace_that_suits_their_number() {
        let (partner, now) = (Partner::default(), Instant::now());
        assert_eq!(partner.hint(now, || 2000), None);
        partner.on_connected(now);
        assert_eq!(partner.hint(now, || 2000), Some((DIAL_PARTNER_WITHIN_MS, 6000)));
        assert_eq!(partner.hint(now + RETURN_IS_NEWS_FOR, || 2000), None);
        partner.on_own_role(Role::Standby);
        assert_eq!(partner.hint(now, || 2000), Some((PASSED_ON, 1)));
    }
}
