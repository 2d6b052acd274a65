//! Notices when many masters open a connection for each call.
//!
//! Such a rekey passes two doors, so it waits for a core many times as often as another, and costs as much as ten. A host
//! that is short of cores must therefore refuse it far sooner, or it serves them all late. One burst of connections, or
//! callers with that habit whom the door keeps up with, are no reason to.

use std::sync::Mutex;
use std::time::Duration;

use hashbrown::HashSet;
use keybraid_core::AppName;
use tokio::time::Instant;

/// So many masters have each dialled in two periods running.
const MANY: usize = 8;
const PERIOD: Duration = Duration::from_secs(1);
/// Callers that have been asked to pause come less often.
const LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Diallers(Mutex<State>);

#[derive(Default)]
struct State {
    period_began: Option<Instant>,
    /// Only enrolled names enter.
    present: HashSet<AppName>,
    before: HashSet<AppName>,
    in_both: usize,
    many_until: Option<Instant>,
}

impl Diallers {
    /// A call of this master is the first on a connection that it has just opened. Returns whether many do that, and
    /// have lately had to wait at the door.
    pub fn note(&self, master: &AppName, last_rush: Option<Instant>) -> bool {
        let (now, state) = (Instant::now(), &mut *self.0.lock().expect("no holder panics"));
        let period = now - *state.period_began.get_or_insert(now);
        if period >= PERIOD {
            let last = std::mem::take(&mut state.present);
            state.before = if period < 2 * PERIOD { last } else { HashSet::new() };
            (state.period_began, state.in_both) = (Some(now), 0);
        }
        state.in_both += usize::from(state.present.insert(master.clone()) && state.before.contains(master));
        if state.in_both >= MANY {
            state.many_until = Some(now + LASTS);
        }
        state.many_until.is_some_and(|until| now < until) && last_rush.is_some_and(|at| now < at + LASTS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For 3 s, a hundred calls a second come from these masters.
    async fn are_many(master: impl Fn(u32) -> u32, is_rush: bool) -> bool {
        let (diallers, mut are_many) = (Diallers::default(), false);
        for call in 0..300 {
            tokio::time::advance(PERIOD / 100).await;
            are_many |= diallers.note(&master(call).to_string().as_str().into(), is_rush.then(Instant::now));
        }
        are_many
    }

    #[tokio::test(start_paused = true)]
    async fn only_many_masters_whose_habit_holds_up_the_door_count() {
        assert!(are_many(|call| call % 100, true).await);
        assert!(!are_many(|call| call % 100, false).await);
        assert!(!are_many(|call| call, true).await);
        assert!(!are_many(|_| 0, true).await);
    }
}
