//! Signatures wait here and not in the token, where none can be withdrawn and a slow one would make all of them late.
//!
//! The newest goes first, since its handshake has the most time left.

use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use super::token::{QUICK, lock};

/// The token is given as many signatures at once as it makes in this time.
const BACKLOG: Duration = Duration::from_secs(1);
const MAX_AT_ONCE: usize = 8;
/// How soon a signature leaves the queue once nobody awaits it.
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Oldest first.
    waiting: Vec<u64>,
    next: u64,
    in_token: usize,
    /// How many the token has been seen to manage at once. One is always allowed.
    room: usize,
    answered_at: Option<Instant>,
}

impl Queue {
    /// Calls `sign` in its turn, with the time that it has. `None` if it ceased to be awaited, or the token answered
    /// nobody for [`QUICK`].
    pub fn in_turn<T, E>(
        &self,
        is_awaited: impl Fn() -> bool,
        sign: impl FnOnce(Duration) -> Result<T, E>,
    ) -> Option<Result<T, E>> {
        let (limit, at_once) = self.enter(is_awaited)?;
        let began = Instant::now();
        let outcome = sign(limit);
        let (took, mut state) = (began.elapsed(), lock(&self.state));
        state.in_token -= 1;
        // A quick failure says nothing of the token's speed.
        if outcome.is_ok() || took > BACKLOG {
            state.room = ((at_once as f64 * BACKLOG.div_duration_f64(took)) as usize).min(MAX_AT_ONCE);
        }
        if outcome.is_ok() {
            state.answered_at = Some(Instant::now());
        }
        self.changed.notify_all();
        Some(outcome)
    }

    fn enter(&self, is_awaited: impl Fn() -> bool) -> Option<(Duration, usize)> {
        let (came, mut state) = (Instant::now(), lock(&self.state));
        let own = state.next;
        state.next += 1;
        state.waiting.push(own);
        let turn = loop {
            let limit = QUICK.saturating_sub(state.answered_at.map_or(came, |at| at.max(came)).elapsed());
            if limit.is_zero() || !is_awaited() {
                break None;
            }
            if state.in_token < state.room.max(1) && state.waiting.last() == Some(&own) {
                state.in_token += 1;
                break Some((limit, state.in_token));
            }
            state = self.changed.wait_timeout(state, LOOK_EVERY).expect("never poisoned").0;
        };
        state.waiting.retain(|other| *other != own);
        self.changed.notify_all();
        turn
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    use std::thread;

    use super::*;

    #[test]
    fn the_newest_is_signed_first_and_one_that_nobody_awaits_is_not_signed() {
        let (queue, signed, is_awaited) =
            (&Queue::default(), &Mutex::new(Vec::new()), &AtomicBool::new(true));
        let until_waiting = |count| {
            while lock(&queue.state).waiting.len() != count {
                thread::yield_now();
            }
        };
        // The token has room for one, and is busy. Its last answer is put ahead, so that no wait runs out.
        let answered_at = Some(Instant::now() + Duration::from_secs(3600));
        *lock(&queue.state) = State { in_token: 1, answered_at, ..State::default() };
        thread::scope(|scope| {
            for number in 1..=3 {
                let sign = move |_| {
                    lock(signed).push(number);
                    Err::<(), ()>(())
                };
                scope.spawn(move || queue.in_turn(|| number != 2 || is_awaited.load(SeqCst), sign));
                until_waiting(number);
            }
            is_awaited.store(false, SeqCst);
            until_waiting(2);
            lock(&queue.state).in_token = 0;
        });
        assert_eq!(*lock(signed), [3, 1]);
    }
}
