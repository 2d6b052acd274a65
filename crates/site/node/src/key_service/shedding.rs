//! Which calls for new keys are refused for having waited too long, and how large calls wait.
//!
//! In a lasting overload the [throttles](super::throttle) keep the waits shorter than these limits. A slave is never
//! refused, since its master has the key already.

use std::time::Duration;

use keybraid_core::Priority;
use keybraid_https::Turn;
use tokio::time::timeout;

use crate::engine::KeyRequest;

/// No bulk, normal or critical call is served after these waits, and a growing share is refused shortly before.
const LIMITS_MS: [f32; 3] = [90.0, 150.0, 185.0];
const SHARP_MS: f32 = 30.0;
/// Bulk, normal and critical calls are refused between these times spent waiting for a core.
const FOR_CORE_MS: [f32; 4] = [12.0, 21.0, 45.0, 150.0];

/// A key costs as much work as this many of its bytes do, and a whole small call as this many.
const BYTES_PER_KEY: u32 = 512;
const BYTES_PER_CALL: u32 = 1536;
/// A large call waits no longer for its turn. A slave's then goes ahead, and a master's is refused.
const LARGE_WAIT_MS: [f32; 2] = [100.0, LIMITS_MS[2]];

/// As much as this many small calls take.
pub(super) fn work(request: &KeyRequest) -> u32 {
    let bytes = match request {
        KeyRequest::Collect(asked) => asked.ids.len() as u32 * BYTES_PER_KEY,
        KeyRequest::Issue(asked) => asked.count * (asked.key_bytes + BYTES_PER_KEY),
    };
    (bytes / BYTES_PER_CALL).max(1)
}

/// Or a few large calls would take the time of very many small ones, before any wait showed.
pub(super) async fn wait_if_large(turn: &mut Turn, request: &KeyRequest, priority: Priority) {
    let limit_ms = LARGE_WAIT_MS[usize::from(matches!(request, KeyRequest::Issue(_)))];
    let weight = match priority {
        Priority::Bulk => 1,
        Priority::Normal => 4,
        Priority::Guaranteed | Priority::Critical => 16,
    };
    let (work, limit) = (work(request), Duration::from_secs_f32(limit_ms / 1e3));
    if work > 1 && timeout(limit.saturating_sub(turn.waited), turn.extend(work, weight)).await.is_err() {
        turn.waited = turn.waited.max(limit) + Duration::from_millis(1);
    }
}

/// How often a call waits for a core, beside one at a machine with no partner.
pub(super) fn waits_for_core(has_partner: bool, dials_each_time: bool) -> u32 {
    match (dials_each_time, has_partner) {
        (true, _) => 12,
        // It also waits for the partner to confirm it, and for this machine to hear so.
        (false, true) => 3,
        (false, false) => 1,
    }
}

/// The share to refuse of calls that have `waited` so long here, will wait `for_cores`, and whose slaves' node has a queue
/// of `at_peer`.
pub(super) fn share(waited: Duration, for_cores: Duration, at_peer: Duration, priority: Priority) -> f32 {
    // A critical pair is better served late by a busy peer than not at all, unless that has fallen far behind.
    let waited = waited.max(if priority == Priority::Critical { at_peer / 2 } else { at_peer });
    share_for_cores(for_cores, priority).max(share_for_wait(waited, priority))
}

fn share_for_wait(waited: Duration, priority: Priority) -> f32 {
    let [bulk, normal, critical] =
        LIMITS_MS.map(|limit_ms| ramp(millis(waited), limit_ms - SHARP_MS, limit_ms));
    match priority {
        Priority::Bulk => bulk,
        Priority::Normal => normal,
        Priority::Guaranteed | Priority::Critical => critical,
    }
}

fn share_for_cores(wait: Duration, priority: Priority) -> f32 {
    let [bulk, normal, critical, all] = FOR_CORE_MS;
    match priority {
        Priority::Bulk => ramp(millis(wait), bulk, normal),
        Priority::Normal => ramp(millis(wait), normal, critical),
        Priority::Guaranteed | Priority::Critical => ramp(millis(wait), all / 2.0, all),
    }
}

fn ramp(value: f32, from: f32, to: f32) -> f32 {
    ((value - from) / (to - from)).clamp(0.0, 1.0)
}

fn millis(time: Duration) -> f32 {
    time.as_secs_f32() * 1e3
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLASSES: [Priority; 3] = [Priority::Bulk, Priority::Normal, Priority::Critical];

    /// P3603.
    #[test]
    fn a_queue_for_the_cores_that_kept_connections_can_bear_sheds_callers_that_dial_each_time() {
        let for_cores = |dials| waits_for_core(false, dials) * Duration::from_millis(4);
        let shares = [false, true]
            .map(|dials| share(Duration::ZERO, for_cores(dials), Duration::ZERO, Priority::Normal));
        assert_eq!(shares, [0.0, 1.0]);
    }

    #[test]
    fn a_class_is_refused_only_once_all_below_it_are() {
        for waited in (0..250).map(Duration::from_millis) {
            for shares in
                [share_for_wait, share_for_cores].map(|share| CLASSES.map(|class| share(waited, class)))
            {
                assert!(shares.windows(2).all(|pair| pair[0] == 1.0 || pair[1] == 0.0), "{shares:?}");
            }
        }
    }
}
