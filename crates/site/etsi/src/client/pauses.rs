//! Holds back a pair's calls for new keys while an overloaded node has [asked for a pause](crate::hints::PAUSE_MS).
//!
//! Other pairs' calls go on, and so does every `dec_keys`, since its master has the key already.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use http::StatusCode;
use tokio::time::Instant;

use super::{Reply, Request};

/// Whatever a server asks for.
const LONGEST_MS: u32 = 2000;

/// When each pause ends, by the call's path, which names the slave.
#[derive(Default)]
pub(super) struct Pauses(Mutex<BTreeMap<String, Instant>>);

impl Pauses {
    /// The refusal to give in the node's place, if the call must not be sent.
    pub fn refusal(&self, request: &Request) -> Option<Reply> {
        let left = self.ends().get(request.path())?.saturating_duration_since(Instant::now());
        (!left.is_zero()).then(|| Reply::overloaded(left.as_micros().div_ceil(1000) as u32))
    }

    /// Leaves in `reply` only the pause that will be kept.
    pub fn heed(&self, request: &Request, reply: &mut Reply) {
        let applies = reply.status == StatusCode::SERVICE_UNAVAILABLE && request.is_enc_keys();
        let Some(asked_ms) = reply.pause_ms.take().filter(|_| applies) else { return };
        // Callers are refused together, and must not come back together.
        let asked_ms = asked_ms.min(LONGEST_MS);
        let pause_ms = asked_ms / 2 + rand::random_range(0..=asked_ms);
        let (now, mut ends) = (Instant::now(), self.ends());
        ends.retain(|_, end| now < *end);
        ends.insert(request.path().into(), now + Duration::from_millis(pause_ms.into()));
        reply.pause_ms = Some(pause_ms);
    }

    fn ends(&self) -> MutexGuard<'_, BTreeMap<String, Instant>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use keybraid_types::Refusal;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_holds_back_only_that_pairs_new_keys_and_ends_whatever_was_asked() {
        let (pauses, new_key) = (Pauses::default(), |slave| Request::enc_keys(slave, 1, 256));
        let others = [Request::dec_keys("bob", &["id"]), Request::status("bob")];
        for request in others.iter().chain([&new_key("bob")]) {
            pauses.heed(request, &mut Reply::overloaded(u32::MAX));
        }
        assert!(others.iter().chain([&new_key("carol")]).all(|request| pauses.refusal(request).is_none()));
        let refusal = pauses.refusal(&new_key("bob")).unwrap();
        assert_eq!(refusal.success().unwrap_err().reason, Some(Refusal::Overloaded));
        let left_ms = refusal.pause_ms.unwrap();
        assert!((LONGEST_MS / 2..=3 * LONGEST_MS / 2).contains(&left_ms));
        tokio::time::sleep(Duration::from_millis(left_ms.into())).await;
        assert!(pauses.refusal(&new_key("bob")).is_none());
    }
}
