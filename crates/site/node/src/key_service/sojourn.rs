//! The queue that calls meet after the line: for commits, the standby, the recorder, and the cores that those need.
//!
//! A call may also be slow for its distance, a slow disk or a hung peer, which refusing others would not mend. So the
//! queue is what even the quickest of many calls has waited, as in CoDel, beyond what the quickest usually do. And it counts
//! only at a machine whose line has lately shown it to be short of CPU, since a disk may have just become slow.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// A window closes once it has lasted this long and has this many calls. A load with fewer overloads nothing.
const WINDOW: Duration = Duration::from_millis(20);
const LEAST_CALLS: u32 = 16;
/// A queue counts for this long after its window, and a window takes no longer.
const LASTS: Duration = Duration::from_millis(100);
/// The quickest call of the last one or two of these is the usual.
const EPOCH: Duration = Duration::from_secs(10);
/// At a site that keeps up, a call may wait for the commit before its own too.
const USUAL_TIMES: u32 = 2;

/// Such a wait in the line shows that, for this long.
const CROWDED_FROM: Duration = Duration::from_millis(5);
const CROWDED_FOR: Duration = Duration::from_secs(1);

pub(super) struct Sojourns(Mutex<State>);

struct State {
    window_began: Instant,
    calls: u32,
    quickest: Duration,
    epoch_began: Instant,
    usual: [Duration; 2],
    queue: Duration,
    crowded_until: Instant,
}

impl Default for Sojourns {
    fn default() -> Self {
        let (now, none) = (Instant::now(), Duration::MAX);
        let queue = Duration::ZERO;
        Self(Mutex::new(State {
            window_began: now,
            calls: 0,
            quickest: none,
            epoch_began: now,
            crowded_until: now,
            usual: [none; 2],
            queue,
        }))
    }
}

impl Sojourns {
    /// A call that was given to the engine at `began` has just been served, or has run out of time.
    pub fn note(&self, began: Instant) {
        let (now, mut state) = (Instant::now(), self.0.lock().expect("no holder panics"));
        if now >= state.epoch_began + EPOCH {
            (state.epoch_began, state.usual) = (now, [Duration::MAX, state.usual[0]]);
        }
        let took = now - began;
        (state.calls, state.quickest, state.usual[0]) =
            (state.calls + 1, state.quickest.min(took), state.usual[0].min(took));
        let is_full = state.calls >= LEAST_CALLS;
        if now >= state.window_began + if is_full { WINDOW } else { LASTS } {
            let usual = USUAL_TIMES * state.usual[0].min(state.usual[1]);
            state.queue = if is_full { state.quickest.saturating_sub(usual) } else { Duration::ZERO };
            (state.window_began, state.calls, state.quickest) = (now, 0, Duration::MAX);
        }
    }

    /// For a call that has found this wait in the line.
    pub fn queue(&self, line: Duration) -> Duration {
        let (now, mut state) = (Instant::now(), self.0.lock().expect("no holder panics"));
        if line >= CROWDED_FROM {
            state.crowded_until = now + CROWDED_FOR;
        }
        if now < state.crowded_until.min(state.window_began + LASTS) { state.queue } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// For half a second, a call ends every `gap_ms`, having taken each of these times in turn.
    async fn queue_ms(sojourns: &Sojourns, gap_ms: u64, took_ms: &[u64]) -> u128 {
        for took in took_ms.iter().cycle().take(500 / gap_ms as usize) {
            sleep(Duration::from_millis(gap_ms)).await;
            sojourns.note(Instant::now() - Duration::from_millis(*took));
        }
        sojourns.queue(CROWDED_FROM).as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_is_what_all_of_many_calls_wait_beyond_the_usual() {
        let sojourns = Sojourns::default();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(queue_ms(&sojourns, 1, &[2]).await, 0);
        assert_eq!(queue_ms(&sojourns, 1, &[190, 190, 3]).await, 0, "some wait for a hung peer");
        assert_eq!(queue_ms(&sojourns, 20, &[120]).await, 0, "a few go far");
        assert_eq!(queue_ms(&sojourns, 1, &[84, 120]).await, 80);
        sleep(LASTS).await;
        assert_eq!(sojourns.queue(CROWDED_FROM), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_that_turns_slow_is_no_queue_while_the_line_is_empty() {
        let sojourns = Sojourns::default();
        for took in [1].into_iter().chain([80; 200]) {
            sleep(Duration::from_millis(took.min(2))).await;
            sojourns.note(Instant::now() - Duration::from_millis(took));
        }
        assert_eq!([Duration::ZERO, CROWDED_FROM].map(|line| sojourns.queue(line).as_millis()), [0, 78]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_that_is_always_slow_is_no_queue() {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(queue_ms(&Sojourns::default(), 1, &[40, 60, 80]).await, 0);
    }
}
