//! A machine's last day, in bounded memory: the older a time, the longer the slot that holds it.

use std::collections::VecDeque;

use super::{Question, Timings};

/// Slots are of 1 s, 4 s and so on up to 68 minutes. None is longer than a quarter of its age.
const LEVELS: usize = 7;
const MERGED: usize = 4;
const SLOTS_PER_LEVEL: usize = 16;

/// Each level has its oldest slot first.
#[derive(Default)]
pub struct Recent([VecDeque<Timings>; LEVELS]);

impl Recent {
    pub fn push(&mut self, second: Timings) {
        let mut carried = second;
        for level in &mut self.0 {
            level.push_back(carried);
            if level.len() < SLOTS_PER_LEVEL + MERGED {
                return;
            }
            carried = Timings::default();
            for slot in level.drain(..MERGED) {
                carried.add_figures(&slot);
                carried.add_slow_pairs(&slot.slow_pairs);
            }
        }
    }

    /// The latest seconds, with no pairs. A clock that is set does not move them.
    pub fn latest(&self, seconds: usize) -> Timings {
        let mut sum = Timings::default();
        self.0[0].iter().rev().take(seconds).for_each(|slot| sum.add_figures(slot));
        sum
    }

    /// Every slot that ends in the period, or holds its end.
    pub fn answer(&self, Question { period, pair }: &Question) -> Timings {
        let mut sum = Timings::default();
        let overlaps =
            |slot: &&Timings| slot.span.is_some_and(|it| it.until > period.from && it.from < period.until);
        for slot in self.0.iter().flatten().filter(overlaps) {
            sum.add_figures(slot);
            sum.add_slow_pairs(slot.slow_pairs.iter().filter(|it| Some(&it.names) == pair.as_ref()));
        }
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::super::{MAX_SLOW_PAIRS, Stage, Stages};
    use super::*;
    use crate::{Name, Span};

    fn pair(number: u64) -> [Name; 2] {
        [format!("master{number}").into(), "slave".into()]
    }

    /// Each call is of a pair, and has its commit's milliseconds.
    fn second(at: u64, calls: impl IntoIterator<Item = (u64, u64)>) -> Timings {
        let mut timings = Timings::default();
        for (number, ms) in calls {
            let mut stages = Stages::default();
            stages.add(Stage::Commit, 1000 * ms);
            timings.record_call(&pair(number), false, true, &stages);
        }
        timings.end_second(Span { from: 1000 * at, until: 1000 * (at + 1) });
        timings
    }

    fn ask(recent: &Recent, from_s: u64, until_s: u64, number: u64) -> Timings {
        let period = Span { from: 1000 * from_s, until: 1000 * until_s };
        recent.answer(&Question { period, pair: Some(pair(number)) })
    }

    #[test]
    fn a_slow_minute_is_still_whole_a_day_later_and_in_no_other_hour() {
        let (mut recent, slow) = (Recent::default(), 100_000..100_060);
        (0..180_000).for_each(|at| recent.push(second(at, [(0, if slow.contains(&at) { 70 } else { 1 })])));
        assert!(recent.0.iter().all(|level| level.len() < SLOTS_PER_LEVEL + MERGED));
        let then = ask(&recent, slow.start, slow.end, 0);
        assert_eq!((then.enc_keys.served.slow_seconds, then.slow_pairs[0].calls), (60, 60));
        assert_eq!(then.slow_pairs[0].stages[&Stage::Commit], 60.0 * 70.0);
        assert_eq!(ask(&recent, 110_000, 180_000, 0).enc_keys.served.slow_count(), 0);
        assert_eq!(recent.latest(10).enc_keys.served.count(), 10);
    }

    #[test]
    fn one_slow_call_among_many_makes_no_slow_second_and_a_long_one_makes_several() {
        let slow_seconds =
            |last| second(0, [(0, 2); 100].into_iter().chain([(0, last)])).enc_keys.served.slow_seconds;
        assert_eq!([100, 300, 4_000].map(slow_seconds), [0, 1, 4]);
    }

    #[test]
    fn of_too_many_slow_pairs_the_worst_are_kept() {
        let mut recent = Recent::default();
        (0..400).for_each(|at| {
            recent.push(second(at, (0..999).map(|n| (if n == 0 { 0 } else { 999 * at + n }, 30))))
        });
        assert!(recent.0.iter().flatten().all(|slot| slot.slow_pairs.len() <= MAX_SLOW_PAIRS));
        assert_eq!(ask(&recent, 0, 400, 0).slow_pairs[0].calls, 400);
    }
}
