//! Finds the load that this machine can carry, by playing ever heavier ones during the head start.

use std::time::Duration;

use anyhow::{Context, Result};
use keybraid_check::script::News;
use keybraid_check::{Checker, LATE_MS, Options, Outcome, Rekey, Violation, ViolationKind};
use keybraid_core::Refusal;
use keybraid_model::Scenario;
use tokio::time::{Instant, sleep, timeout};

use crate::clock::Clock;
use crate::drill::SETTLE;
use crate::journal::Journal;
use crate::load::{COLLECTION_PATIENCE_S, Generator};

/// The parts of a scenario's load to choose from. The first is taken if no other is carried.
const LOADS: [f64; 7] = [0.005, 0.02, 0.05, 0.1, 0.25, 0.5, 1.0];
/// A load is chosen only if this many times as much was carried, which leaves room for a takeover and for other work.
const SLACK: f64 = 2.0;
const STEP: Duration = Duration::from_millis(1500);
/// A load is carried if this part of its rekeys is prompt.
const LEAST_PROMPT: f64 = 0.99;

#[derive(Clone, Debug)]
pub struct Rehearsal {
    /// What the scenario's load is multiplied by.
    pub load: f64,
    pub steps: Vec<RehearsalStep>,
    pub(crate) violations: Vec<Violation>,
}

#[derive(Clone, Copy, Debug)]
pub struct RehearsalStep {
    pub rekeys_per_s: f64,
    /// The part of them that were served within [`Self::PROMPT_MS`].
    pub prompt: f64,
}

impl RehearsalStep {
    pub const PROMPT_MS: f64 = LATE_MS / 8.0;

    fn of(news: &[News]) -> Self {
        let rekeys = news.iter().filter_map(|news| match news {
            News::Ended { rekey, .. } => Some(rekey),
            _ => None,
        });
        // A shortage says nothing of the machine, and the heaviest step asks for more than the links make.
        let is_prompt = |rekey: &&Rekey| {
            rekey.refusal == Some(Refusal::Shortage)
                || rekey.outcome == Outcome::Served && rekey.wait_ms <= Self::PROMPT_MS
        };
        let asked = rekeys.clone().count() as f64;
        Self {
            rekeys_per_s: asked / STEP.as_secs_f64(),
            prompt: rekeys.filter(is_prompt).count() as f64 / asked,
        }
    }

    pub fn is_carried(&self) -> bool {
        self.prompt >= LEAST_PROMPT
    }
}

impl Rehearsal {
    /// It begins as late as it can and still end by `zero`, so that the pools have had time to fill.
    pub(crate) async fn hold(
        scenario: &Scenario,
        generator: &mut Generator,
        journal: &Journal,
        zero: Instant,
    ) -> Result<Self> {
        sleep((zero - Instant::now()).saturating_sub((SETTLE + STEP) * LOADS.len() as u32)).await;
        let mut violations = Vec::new();
        let (load, steps) = climb(async |load| {
            let step = Scenario { duration_s: STEP.as_secs_f64(), faults: Vec::new(), ..scenario.clone() }
                .with_load(load)?;
            let mut checker = Checker::new(&step, Options { wire: false, solve: false });
            let (pairs, clock) = (step.pairs(), Clock::starting_at(Instant::now() + SETTLE));
            let played =
                timeout(Duration::from_secs_f64(COLLECTION_PATIENCE_S), generator.rehearse(&pairs, clock));
            played.await.context("a slave could not collect a key of the rehearsal")??;
            let news = journal.take_news();
            news.iter().for_each(|news| checker.tell(news));
            // Calls that hang are one way in which a load shows itself to be too much.
            let found = checker.finish(clock.now_s())?.violations;
            violations.extend(found.into_iter().filter(|violation| violation.kind != ViolationKind::Hang));
            Ok(RehearsalStep::of(&news))
        })
        .await?;
        // The nodes refill their stocks.
        sleep(STEP).await;
        Ok(Self { load, steps, violations })
    }
}

async fn climb(mut play: impl AsyncFnMut(f64) -> Result<RehearsalStep>) -> Result<(f64, Vec<RehearsalStep>)> {
    let (mut chosen, mut steps) = (0, Vec::new());
    while chosen + 1 < LOADS.len() && steps.iter().all(RehearsalStep::is_carried) {
        let step = play(SLACK * LOADS[chosen + 1]).await?;
        steps.push(step);
        chosen += usize::from(step.is_carried());
    }
    Ok((LOADS[chosen], steps))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// Two rekeys in a hundred end as `odd` does.
    fn step(odd: Rekey) -> RehearsalStep {
        let rekeys = std::iter::repeat_n(ended(Outcome::Served, 1.0, None), 98).chain([odd; 2]);
        RehearsalStep::of(&Vec::from_iter(rekeys.map(|rekey| News::Ended {
            rekey,
            lag_ms: 0.0,
            cause: None,
        })))
    }

    fn ended(outcome: Outcome, wait_ms: f64, refusal: Option<Refusal>) -> Rekey {
        Rekey { outcome, wait_ms, refusal, ..Rekey::begun(0, 0.0) }
    }

    #[test]
    fn it_takes_at_most_half_of_what_was_carried_and_stops_at_the_first_slow_step() {
        for (capacity, expected) in [(0.01, (0.005, 1)), (0.3, (0.1, 4)), (1.9, (0.5, 6)), (2.0, (1.0, 6))] {
            let play = async |load| {
                Ok(step(ended(Outcome::Served, if load > capacity { 30.0 } else { 20.0 }, None)))
            };
            let (load, steps) = climb(play).now_or_never().unwrap().unwrap();
            assert_eq!((load, steps.len()), expected);
        }
    }

    #[test]
    fn a_quick_refusal_counts_against_the_machine_unless_key_was_short() {
        let is_carried = |reason| step(ended(Outcome::Refused, 1.0, Some(reason))).is_carried();
        assert_eq!([Refusal::Overloaded, Refusal::Shortage].map(is_carried), [false, true]);
    }
}
