//! How well applications were served: which rekeys were missed, and how long the rest waited.

mod fair_share;
mod shortage;

use hdrhistogram::Histogram;
use keybraid_model::{Pair, Scenario};

use crate::report::{RekeyCounts, Waits};
use crate::series::Series;
use crate::{FAILED_MS, LATE_MS, Outages, Outcome, Rekey};
use shortage::Shortages;

/// The target for a refusal. Only one slower than [`LATE_MS`] stops being prompt.
pub(crate) const REFUSAL_TARGET_MS: f64 = 10.0;

pub(crate) struct Service {
    pairs: Vec<PairTally>,
    pub outages: Outages,
    pub shortages: Shortages,
    pub counts: RekeyCounts,
    pub waits: WaitTally,
    pub first_waits: WaitTally,
    pub refusal_waits: WaitTally,
    pub slow_refusals: u64,
    pub seconds: Series<Second>,
    /// By traffic entry.
    flows: Series<FlowTally>,
}

struct PairTally {
    pair: Pair,
    /// Its entry in the traffic list.
    flow: usize,
    asked: u64,
}

/// The rekeys that fell due in one step of time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Second {
    pub asked: u32,
    pub served: u32,
    pub excused: u32,
    pub shed: u32,
    pub missed: u32,
    pub longest_wait_ms: f32,
    /// When the last rekey that was shed or missed fell due.
    last_unserved_s: f64,
}

/// Rekeys that were not excused.
#[derive(Clone, Copy, Default)]
struct FlowTally {
    asked: u32,
    got_key: u32,
    refused: u32,
}

impl Service {
    pub fn new(scenario: &Scenario, solve: bool) -> Self {
        let flows = scenario.traffic.iter().enumerate().flat_map(|(flow, t)| (0..t.pairs).map(move |_| flow));
        let pairs =
            scenario.pairs().into_iter().zip(flows).map(|(pair, flow)| PairTally { pair, flow, asked: 0 });
        Self {
            pairs: pairs.collect(),
            outages: Outages::of(scenario),
            shortages: if solve { Shortages::of(scenario) } else { Shortages::default() },
            counts: RekeyCounts::default(),
            waits: WaitTally::default(),
            first_waits: WaitTally::default(),
            refusal_waits: WaitTally::default(),
            slow_refusals: 0,
            seconds: Series::new(0.0..scenario.duration_s, 1),
            flows: Series::new(0.0..scenario.duration_s, scenario.traffic.len()),
        }
    }

    pub fn pair(&self, index: u32) -> Option<&Pair> {
        self.pairs.get(index as usize).map(|tally| &tally.pair)
    }

    pub fn record(&mut self, scenario: &Scenario, rekey: &Rekey) {
        let &Rekey { due_s, outcome, wait_ms, .. } = rekey;
        let PairTally { pair, flow, asked } = &mut self.pairs[rekey.pair as usize];
        let (counts, second) = (&mut self.counts, &mut self.seconds.at(due_s)[0]);
        *asked += 1;
        counts.asked += 1;
        second.asked += 1;
        counts.single_path += u64::from(rekey.single_path && outcome.got_key());
        *match outcome {
            Outcome::Served => &mut counts.served,
            Outcome::Late => &mut counts.late,
            Outcome::Refused => &mut counts.refused,
            Outcome::Failed => &mut counts.failed,
        } += 1;

        let tally = &mut self.flows.at(due_s)[*flow];
        let refused = outcome == Outcome::Refused;
        if outcome == Outcome::Served {
            second.served += 1;
        } else if self.outages.excuses((pair.from, pair.to), due_s, rekey.end_s()) {
            counts.excused += 1;
            second.excused += 1;
            return;
        } else {
            let shed =
                refused && self.shortages.sheds(scenario, *flow, due_s, rekey.end_s()) && wait_ms <= LATE_MS;
            *if shed { &mut counts.shed } else { &mut counts.missed } += 1;
            *if shed { &mut second.shed } else { &mut second.missed } += 1;
            second.last_unserved_s = second.last_unserved_s.max(due_s);
        }
        tally.asked += 1;
        tally.got_key += u32::from(outcome.got_key());
        tally.refused += u32::from(refused);

        if refused {
            self.refusal_waits.add(wait_ms);
            self.slow_refusals += u64::from(wait_ms > REFUSAL_TARGET_MS);
        } else {
            // A quick failure must not flatter the percentiles.
            let wait_ms = if outcome == Outcome::Failed { wait_ms.max(FAILED_MS) } else { wait_ms };
            self.waits.add(wait_ms);
            second.longest_wait_ms = second.longest_wait_ms.max(wait_ms as f32);
            if *asked == 1 {
                self.first_waits.add(wait_ms);
            }
        }
    }

    /// How many rekeys the scenario schedules.
    pub fn scheduled(&self) -> u64 {
        self.pairs.iter().map(|tally| tally.pair.rekeys).sum()
    }

    /// 1/λ, where λ is the largest multiple of the key served that `generated` could have carried.
    pub fn bound_share(&self, scenario: &Scenario, generated: &[(keybraid_core::LinkEnds, f64)]) -> f64 {
        let mut served: Vec<_> = scenario.traffic.iter().map(|flow| (flow.from, flow.to, 0.0)).collect();
        for (_, row) in self.flows.rows() {
            for ((served, tally), flow) in served.iter_mut().zip(row).zip(&scenario.traffic) {
                served.2 += f64::from(tally.got_key) * f64::from(flow.key_bits);
            }
        }
        served.retain(|&(from, to, bits)| from != to && bits > 0.0);
        // Where the bound is approximate, its upper end gives the lower share.
        1.0 / keybraid_plan::bound(generated, &served).upper
    }
}

/// Waits in microseconds, to three digits, and the longest exactly.
pub(crate) struct WaitTally(Histogram<u64>, f64);

impl Default for WaitTally {
    fn default() -> Self {
        Self(Histogram::new_with_max(100_000_000, 3).expect("the bounds are valid"), 0.0)
    }
}

impl WaitTally {
    fn add(&mut self, wait_ms: f64) {
        self.0.saturating_record((wait_ms * 1000.0).round() as u64);
        self.1 = self.1.max(wait_ms);
    }

    pub fn summary(&self) -> Waits {
        let max = (self.1 * 1000.0).round() / 1000.0;
        let at = |quantile| (self.0.value_at_quantile(quantile) as f64 / 1000.0).min(max);
        Waits { p50: at(0.5), p99: at(0.99), p999: at(0.999), max }
    }
}
