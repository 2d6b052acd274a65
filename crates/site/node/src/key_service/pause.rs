//! How long refused masters are asked to stay away.
//!
//! A refusal costs a quarter of a rekey, so far past capacity refusals would take the whole machine, whatever it admits.
//! The pause grows until they are few beside the calls that are admitted. A passing overload asks for none, since
//! a pause would outlast it.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tokio::time::Instant;

const REVIEW_EVERY: Duration = Duration::from_millis(10);
const REFUSALS_PER_ADMISSION: f32 = 0.3;
/// So few cost nothing.
const FREE_REFUSALS_PER_S: f32 = 300.0;
/// Refusals must have been too many for this long. A takeover's backlog is gone sooner.
const PASSING_S: f32 = 0.5;
/// In seconds of pause for each second. It falls at up to 1.
const FASTEST_RISE: f32 = 5.0;
const SHORTEST_S: f32 = 0.02;
/// A caller may stay away half as long again, and service must be back within 2 s.
const LONGEST_S: f32 = 1.0;

pub(super) struct Pause {
    /// These two count from the last review.
    admitted: AtomicU32,
    refused: AtomicU32,
    state: Mutex<State>,
}

struct State {
    reviewed_at: Instant,
    /// Below zero, how much longer an overload must last.
    pause_s: f32,
}

impl Default for Pause {
    fn default() -> Self {
        let state = State { reviewed_at: Instant::now(), pause_s: -PASSING_S };
        Self { admitted: 0.into(), refused: 0.into(), state: state.into() }
    }
}

impl Pause {
    pub fn on_admission(&self) {
        self.admitted.fetch_add(1, Ordering::Relaxed);
    }

    /// Only for a call that was shed. One that a slow disk or a far recorder has made late may be served if it asks again.
    pub fn on_refusal(&self) {
        self.refused.fetch_add(1, Ordering::Relaxed);
    }

    /// A [throttle](super::throttle) has found that the overload is not a passing one.
    pub fn begin(&self) {
        let mut state = self.state.lock().expect("no holder panics");
        if state.pause_s < SHORTEST_S {
            *state = State { reviewed_at: Instant::now(), pause_s: SHORTEST_S };
            [&self.admitted, &self.refused].iter().for_each(|count| count.store(0, Ordering::Relaxed));
        }
    }

    /// It is 0 unless an overload has lasted.
    pub fn ms(&self) -> u32 {
        let mut state = self.state.lock().expect("no holder panics");
        let now = Instant::now();
        if now >= state.reviewed_at + REVIEW_EVERY {
            let period_s = (now - std::mem::replace(&mut state.reviewed_at, now)).as_secs_f32();
            let admitted = self.admitted.swap(0, Ordering::Relaxed) as f32;
            let allowed = (REFUSALS_PER_ADMISSION * admitted).max(FREE_REFUSALS_PER_S * period_s);
            let excess = self.refused.swap(0, Ordering::Relaxed) as f32 / allowed - 1.0;
            let rise = excess.min(if state.pause_s < 0.0 { 1.0 } else { FASTEST_RISE });
            state.pause_s = (state.pause_s + rise * period_s).clamp(-PASSING_S, LONGEST_S);
        }
        (state.pause_s * 1e3) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each millisecond has so many admissions and refusals. Returns the last refusal's pause.
    async fn after(pause: &Pause, ms: u32, admitted: u32, refused: u32) -> u32 {
        let mut last = 0;
        for _ in 0..ms {
            tokio::time::sleep(Duration::from_millis(1)).await;
            (0..admitted).for_each(|_| pause.on_admission());
            for _ in 0..refused {
                pause.on_refusal();
                last = pause.ms();
            }
        }
        last
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_lasting_overload_asks_for_a_pause_and_that_ends_with_it() {
        let pause = Pause::default();
        assert_eq!(after(&pause, 5000, 10, 2).await, 0, "few are refused");
        assert_eq!(after(&pause, 400, 0, 20).await, 0, "all are, briefly");
        assert_eq!(after(&pause, 1000, 10, 20).await, 1000);
        after(&pause, 1100, 10, 0).await;
        assert_eq!(pause.ms(), 0);
    }
}
