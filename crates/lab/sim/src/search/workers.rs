//! Runs seeds on threads. One that panics or never ends is a failure, and holds up no other.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use keybraid_check::{Violation, ViolationKind};

use super::Verdict;

thread_local!(static SEED: Cell<Option<u64>> = const { Cell::new(None) });

/// The seed that this thread is running, for a panic hook to name.
pub fn current_seed() -> Option<u64> {
    SEED.get()
}

/// A node that spins inside one call cannot be stopped, so after `limit` its thread is left behind.
pub(super) fn run(
    mut seeds: Range<u64>,
    jobs: NonZeroUsize,
    limit: Duration,
    trial: fn(u64) -> Verdict,
    mut ended: impl FnMut(u64, Verdict),
) {
    let ((sender, verdicts), mut deadlines) = (channel(), BTreeMap::new());
    loop {
        for seed in seeds.by_ref().take(jobs.get() - deadlines.len()) {
            let sender = sender.clone();
            deadlines.insert(seed, Instant::now() + limit);
            std::thread::spawn(move || sender.send((seed, catching_panics(trial, seed))));
        }
        let Some((&oldest, deadline)) = deadlines.first_key_value() else { return };
        let (seed, verdict) = (verdicts.recv_timeout(deadline.saturating_duration_since(Instant::now())))
            .unwrap_or_else(|_| {
                (oldest, failure(ViolationKind::Hang, format!("still running after {limit:?}")))
            });
        if deadlines.remove(&seed).is_some() {
            ended(seed, verdict);
        }
    }
}

fn catching_panics(trial: fn(u64) -> Verdict, seed: u64) -> Verdict {
    SEED.set(Some(seed));
    catch_unwind(|| trial(seed)).unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        failure(ViolationKind::Driver, format!("panicked: {}", text.unwrap_or_default()))
    })
}

fn failure(kind: ViolationKind, detail: String) -> Verdict {
    Verdict { violations: vec![Violation { at_s: 0.0, kind, detail }], ..Verdict::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_that_panics_or_never_ends_is_named_and_the_rest_still_run() {
        let trial = |seed| match seed {
            1 => loop {
                std::thread::park()
            },
            2 => panic!("as planned"),
            _ => Verdict::default(),
        };
        let mut kinds = Vec::new();
        run(0..4, NonZeroUsize::MIN, Duration::from_secs(3), trial, |_, verdict| {
            kinds.push(verdict.violations.first().map(|violation| violation.kind))
        });
        assert_eq!(kinds, [None, Some(ViolationKind::Hang), Some(ViolationKind::Driver), None]);
    }
}
