//! How often something took how long.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// The upper ends of all but the last of a [`Histogram`]'s buckets.
pub const BOUNDS_MS: [f64; 12] = [0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 10.0, 20.0, 50.0, 100.0, 200.0, 500.0];
/// Anything longer is slow. It is one of the bounds, and twice the time that a rekey should take.
pub const SLOW_MS: f64 = 20.0;

/// A busy host stalls now and then. Whatever is slow in this many seconds has a cause that will not pass by itself.
pub const LASTING_S: u64 = 5;

/// A machine that does not run for this much of a second holds up calls, however prompt it is otherwise.
const HELD_UP_MS: f64 = 75.0;

/// For each bucket. Not cumulative.
pub type Counts = [u64; BOUNDS_MS.len() + 1];

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Histogram {
    pub counts: Counts,
    pub sum_ms: f64,
    /// The part of that which the slow ones took.
    pub slow_ms: f64,
    pub longest_ms: f64,
    /// The seconds in which the slow ones took most of the time. It tells a lasting cause from one stall, and a
    /// longer period does not dilute it.
    pub slow_seconds: u64,
}

impl Histogram {
    pub fn record(&mut self, ms: f64) {
        self.counts[BOUNDS_MS.partition_point(|bound| *bound < ms)] += 1;
        self.sum_ms += ms;
        self.slow_ms += if ms > SLOW_MS { ms } else { 0.0 };
        self.longest_ms = self.longest_ms.max(ms);
    }

    /// All that it holds is of one second, or of one stall.
    pub fn end_second(&mut self) {
        if 2.0 * self.slow_ms > self.sum_ms {
            self.slow_seconds = ((self.longest_ms / 1000.0) as u64).max(1);
        }
    }

    /// The same for lateness in waking. Each wake is a millisecond or two late, and enough of those would hide a stall.
    pub fn end_second_of_wakes(&mut self) {
        self.end_second();
        self.slow_seconds = self.slow_seconds.max((self.slow_ms >= HELD_UP_MS).into());
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn is_empty(&self) -> bool {
        self.count() == 0
    }

    pub fn slow_count(&self) -> u64 {
        self.count_over(SLOW_MS)
    }

    /// `ms` is one of the bounds.
    pub fn count_over(&self, ms: f64) -> u64 {
        self.counts[BOUNDS_MS.partition_point(|bound| *bound <= ms)..].iter().sum()
    }

    /// It has been slow for a good while, or more often than not.
    pub fn is_lasting(&self) -> bool {
        self.slow_seconds >= LASTING_S || self.slow_seconds >= 2 && 2 * self.slow_count() >= self.count()
    }

    /// What a call has to reckon with. One stall counts for nothing.
    pub fn usual_ms(&self) -> f64 {
        if self.is_lasting() { self.slow_mean_ms() } else { self.prompt_mean_ms() }
    }

    pub fn prompt_mean_ms(&self) -> f64 {
        (self.sum_ms - self.slow_ms) / (self.count() - self.slow_count()).max(1) as f64
    }

    pub fn mean_ms(&self) -> f64 {
        self.sum_ms / self.count().max(1) as f64
    }

    pub fn slow_mean_ms(&self) -> f64 {
        self.slow_ms / self.slow_count().max(1) as f64
    }
}

impl AddAssign<&Self> for Histogram {
    fn add_assign(&mut self, other: &Self) {
        add_counts(&mut self.counts, &other.counts);
        self.sum_ms += other.sum_ms;
        self.slow_ms += other.slow_ms;
        self.longest_ms = self.longest_ms.max(other.longest_ms);
        self.slow_seconds += other.slow_seconds;
    }
}

pub fn add_counts(counts: &mut Counts, more: &Counts) {
    counts.iter_mut().zip(more).for_each(|(count, more)| *count += more);
}

/// An estimate of the time within which this share ended. The highest bound stands for any more.
pub fn quantile_ms(counts: &Counts, share: f64) -> Option<f64> {
    let total = Some(counts.iter().sum::<u64>()).filter(|total| *total > 0)?;
    let (mut rank, mut low) = (share * total as f64, 0.0);
    for (count, high) in counts.map(|count| count as f64).into_iter().zip(BOUNDS_MS) {
        if rank <= count {
            return Some(low + (high - low) * rank / count);
        }
        (rank, low) = (rank - count, high);
    }
    Some(low)
}

#[cfg(test)]
mod tests {
    use super::super::Timings;
    use crate::Span;

    /// W2123
    #[test]
    fn many_prompt_wakes_do_not_hide_a_stall() {
        for (stall_ms, slow_seconds) in [(30.0, 0), (120.0, 1)] {
            let mut second = Timings::default();
            [2.0; 100].into_iter().chain([stall_ms]).for_each(|ms| second.wakes.record(ms));
            second.end_second(Span { from: 0, until: 1000 });
            assert_eq!(second.wakes.slow_seconds, slow_seconds);
        }
    }
}
