//! Which calls for new keys a machine refuses when it cannot keep up.
//!
//! A refusal costs a fraction of a rekey. So refusing the right share holds the queue at a steady length, and
//! leaves all the remaining time to the calls that are served. The share follows the queue gently, since most of
//! a call's cost comes after it is admitted: a sharp limit swings between serving all and none. A slave is
//! never refused, since its master has the key already.

use std::sync::LazyLock;
use std::time::Duration;

use keybraid_core::Priority;
use keybraid_https::{Backlog, Turn};
use tokio::time::{Instant, sleep_until, timeout};

use crate::engine::KeyRequest;

/// A burst may wait this long, and raise the pressure this far, before any call is refused. A takeover leaves one.
const BURST_MS: f32 = 90.0;
const BURST_PRESSURE: f32 = 0.3;
/// This much more waiting would by itself refuse every call.
const GENTLE_MS: f32 = 70.0;
/// Whatever the pressure, no normal call is served after the first wait, and no critical one after the second.
const LIMITS_MS: [f32; 2] = [130.0, 185.0];
const SHARP_MS: f32 = 30.0;
/// Bulk calls are all refused over this much of the scale, before it reaches normal ones.
const BULK_BAND: f32 = 0.25;
/// Bulk, normal and critical calls are refused between these times spent waiting for a core.
const FOR_CORE_MS: [f32; 4] = [12.0, 21.0, 45.0, 150.0];
const GATHER_US: u64 = 10_000;

/// A key costs as much work as this many of its bytes do, and a whole small call as this many.
const BYTES_PER_KEY: u32 = 512;
const BYTES_PER_CALL: u32 = 1536;
/// A large call waits no longer for its turn. A slave's then goes ahead, and a master's is refused.
const LARGE_WAIT_MS: [f32; 2] = [100.0, LIMITS_MS[1]];

/// Or a few large calls would take the time of very many small ones, before any wait showed.
pub(super) async fn wait_if_large(turn: &mut Turn, request: &KeyRequest, priority: Priority) {
    let (bytes, limit_ms) = match request {
        KeyRequest::Collect(asked) => (asked.ids.len() as u32 * BYTES_PER_KEY, LARGE_WAIT_MS[0]),
        KeyRequest::Issue(asked) => (asked.count * (asked.key_bytes + BYTES_PER_KEY), LARGE_WAIT_MS[1]),
    };
    let weight = match priority {
        Priority::Bulk => 1,
        Priority::Normal => 4,
        Priority::Guaranteed | Priority::Critical => 16,
    };
    let (work, limit) = (bytes / BYTES_PER_CALL, Duration::from_secs_f32(limit_ms / 1e3));
    if work > 1 && timeout(limit.saturating_sub(turn.waited), turn.extend(work, weight)).await.is_err() {
        turn.waited = turn.waited.max(limit) + Duration::from_millis(1);
    }
}

/// A machine that refuses calls admits the rest in a trickle, and each would pay for its own commits, confirmations and
/// wakings, at every machine on its way. So those go on together, at the next tick of a shared clock.
pub(super) async fn gather(backlogs: [Backlog; 3]) {
    static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
    let [here, ..] = backlogs;
    if millis(here.waited) < BURST_MS && backlogs.iter().any(|it| it.pressure >= BURST_PRESSURE) {
        let tick_us = (EPOCH.elapsed().as_micros() as u64 + 1).next_multiple_of(GATHER_US);
        Box::pin(sleep_until(*EPOCH + Duration::from_micros(tick_us))).await;
    }
}

/// `backlogs` are this machine's, its partner's, and that at the slave's node.
pub(super) fn is_shed(backlogs: [Backlog; 3], priority: Priority, has_partner: bool) -> bool {
    // With a partner, a call also waits for that one to confirm it, and for this one to hear so.
    let waits = if has_partner { 3 } else { 1 };
    let for_cores = share_for_cores(waits * crate::crowding::wait_for_core(), priority);
    let share = backlogs.into_iter().map(|it| share_for_queue(it, priority)).fold(for_cores, f32::max);
    share > 0.0 && rand::random::<f32>() < share
}

fn share_for_queue(Backlog { waited, pressure }: Backlog, priority: Priority) -> f32 {
    let (waited_ms, steady_ms) = (millis(waited), millis(Backlog::STEADY_WAIT));
    let allowed_ms = BURST_MS - (BURST_MS - steady_ms) * ramp(pressure, 0.0, BURST_PRESSURE);
    let scale = ramp(pressure, BURST_PRESSURE, 1.0) + (waited_ms - allowed_ms) / GENTLE_MS;
    let [normal, critical] = LIMITS_MS.map(|limit_ms| ramp(waited_ms, limit_ms - SHARP_MS, limit_ms));
    match priority {
        Priority::Bulk => ramp(scale, -BULK_BAND, 0.0),
        Priority::Normal => ramp(scale, 0.0, 1.0).max(normal),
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

    fn shares(waited_ms: u64, pressure: f32) -> [f32; 3] {
        let backlog = Backlog { waited: Duration::from_millis(waited_ms), pressure };
        CLASSES.map(|class| share_for_queue(backlog, class))
    }

    #[test]
    fn a_class_is_refused_only_once_all_below_it_are() {
        for (ms, tenths) in (0..250).flat_map(|ms| (0..=10u8).map(move |tenths| (ms, tenths))) {
            let for_cores = CLASSES.map(|class| share_for_cores(Duration::from_millis(ms), class));
            for shares in [shares(ms, f32::from(tenths) / 10.0), for_cores] {
                assert!(shares.windows(2).all(|pair| pair[0] == 1.0 || pair[1] == 0.0), "{shares:?}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn under_pressure_calls_go_on_together_unless_they_are_late() {
        let began = Instant::now();
        let call = async |at_ms, waited_ms, pressure| {
            sleep_until(began + Duration::from_millis(at_ms)).await;
            gather([Backlog { waited: Duration::from_millis(waited_ms), pressure }; 3]).await;
            began.elapsed().as_millis()
        };
        let left = tokio::join!(call(0, 25, 0.5), call(6, 25, 0.5), call(3, 25, 0.1), call(4, 120, 0.5));
        assert_eq!(left, (10, 10, 3, 4));
    }

    #[test]
    fn a_burst_may_wait_longer_than_a_standing_queue() {
        assert_eq!((shares(40, 0.05), shares(40, 1.0)), ([0.0; 3], [1.0, 1.0, 0.0]));
    }
}
