//! Which calls for new keys a machine refuses when it cannot keep up.
//!
//! A refusal costs a fraction of a rekey. So refusing more as the queue grows holds it at a steady length,
//! and leaves all the remaining time to the calls that are served. A sharp limit would not: most of a call's
//! cost comes after it is admitted, so the machine would swing between serving all and none. A slave is
//! never refused, since its master has the key already.

use keybraid_core::Priority;
use keybraid_https::Backlog;

/// The wait at which normal calls begin to be refused: in a burst, and once the queue is always there.
const BURST_MS: f32 = 90.0;
const STANDING_MS: f32 = 20.0;
const CRITICAL_MS: f32 = 150.0;
/// After this much more, all of them are. A standing queue then stays under the 50 ms after which clients
/// ask the other machine too.
const RAMP_MS: f32 = 25.0;
/// A call waits for a core to be read, at the standby, and to be answered.
const TURNS_PER_CALL: u32 = 3;

/// `backlogs` are this machine's, and that at the slave's node.
pub(super) fn is_shed(backlogs: [Backlog; 2], priority: Priority) -> bool {
    let for_cores = Backlog { waited: TURNS_PER_CALL * crate::crowding::wait_for_core(), persistence: 1.0 };
    let share =
        backlogs.into_iter().chain([for_cores]).map(|it| share_to_refuse(it, priority)).fold(0.0, f32::max);
    share > 0.0 && rand::random::<f32>() < share
}

fn share_to_refuse(Backlog { waited, persistence }: Backlog, priority: Priority) -> f32 {
    let ramp = |value: f32, from: f32, to: f32| ((value - from) / (to - from)).clamp(0.0, 1.0);
    let normal_ms = BURST_MS - (BURST_MS - STANDING_MS) * ramp(persistence, 0.4, 0.8);
    let (from_ms, to_ms) = match priority {
        Priority::Bulk => (normal_ms / 2.0, normal_ms),
        Priority::Normal => (normal_ms, normal_ms + RAMP_MS),
        Priority::Critical => (CRITICAL_MS, CRITICAL_MS + RAMP_MS),
    };
    ramp(waited.as_secs_f32() * 1e3, from_ms, to_ms)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn shares(waited_ms: u64, persistence: f32) -> [f32; 3] {
        let backlog = Backlog { waited: Duration::from_millis(waited_ms), persistence };
        [Priority::Bulk, Priority::Normal, Priority::Critical].map(|class| share_to_refuse(backlog, class))
    }

    #[test]
    fn a_class_is_refused_only_once_all_below_it_are() {
        for (waited_ms, tenths) in (0..250).flat_map(|ms| (0..=10u8).map(move |tenths| (ms, tenths))) {
            let shares = shares(waited_ms, f32::from(tenths) / 10.0);
            assert!(shares.windows(2).all(|pair| pair[0] == 1.0 || pair[1] == 0.0), "{shares:?}");
        }
    }

    #[test]
    fn a_burst_may_wait_longer_than_a_standing_queue() {
        assert_eq!((shares(40, 0.1), shares(70, 1.0)), ([0.0; 3], [1.0, 1.0, 0.0]));
    }
}
