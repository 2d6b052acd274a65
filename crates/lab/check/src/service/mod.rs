//! How well applications were served: which rekeys were missed, and how long the rest waited.

mod books;
mod bystanders;
mod kinds;
mod measures;
mod promptness;
mod shortage;
mod starving;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use hdrhistogram::Histogram;
use keybraid_core::{LinkEnds, Priority, Refusal};
use keybraid_model::{Network, Pair, Scenario};
use keybraid_plan::{Shares, Solver};

use crate::report::{Margin, Refused, RekeyCounts, ShortageReport, Waits};
use crate::series::{self, Series};
use crate::site_pairs::SitePairs;
use crate::supply::Supply;
use crate::{FAILED_MS, LATE_MS, Outages, Outcome, Rekey};
use books::{Books, Traffic};
use kinds::Kinds;
use shortage::Judge;

/// The target for a refusal. [`promptness`] has the limits.
pub(crate) const REFUSAL_TARGET_MS: f64 = 10.0;
/// Supply is weighed against demand at the end of each step, so a very long run gets longer steps.
const MOST_STEPS: f64 = 10_000.0;
const CLASSES: [Priority; 4] = [Priority::Guaranteed, Priority::Critical, Priority::Normal, Priority::Bulk];

pub(crate) struct Service {
    pairs: Vec<PairTally>,
    pub sites: SitePairs,

    pub counts: RekeyCounts,
    pub waits: WaitTally,
    pub first_waits: WaitTally,
    pub kinds: Kinds,
    pub refusal_waits: WaitTally,
    pub slow_refusals: u64,
    pub seconds: Series<Second>,
    /// By pair of sites.
    traffic: Series<Traffic>,
    keyless: Vec<Keyless>,
}

struct PairTally {
    pair: Pair,
    /// Its place in [`SitePairs`].
    sites: usize,
    asked: u64,
    last_due_s: f64,
    /// The first of its rekeys that was not the next one in its schedule, by when it was due.
    stray_s: Option<f64>,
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
}

/// A rekey that got no key.
#[derive(Clone, Copy)]
struct Keyless {
    due_s: f64,
    pair: u32,
    is_refused: bool,
    wait_ms: f32,
    reason: Option<Refusal>,
    finding: Finding,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    Excused,
    /// A refusal in time that gave no other reason, which a shortage may yet justify.
    Open,
    /// By the search for shortages that began at this moment, for this class.
    Shed(Priority, u32),
    Missed,
}

impl Service {
    pub fn new(scenario: &Scenario) -> Self {
        let sites = SitePairs::of(scenario);
        let tally = |pair: Pair| PairTally {
            pair,
            sites: sites.of_pair(&pair),
            asked: 0,
            last_due_s: f64::MIN,
            stray_s: None,
        };
        let (length_s, columns) = (scenario.duration_s, sites.len().max(scenario.network.links.len()));
        let step_s = series::step_s(length_s, columns).max((length_s / MOST_STEPS).ceil());
        Self {
            pairs: scenario.pairs().into_iter().map(tally).collect(),

            counts: RekeyCounts::default(),
            waits: WaitTally::default(),
            first_waits: WaitTally::default(),
            kinds: Kinds::new(scenario, &sites),
            refusal_waits: WaitTally::default(),
            slow_refusals: 0,
            seconds: Series::new(0.0..length_s, 1),
            traffic: Series::with_step(0.0..length_s, sites.len(), step_s),
            keyless: Vec::new(),
            sites,
        }
    }

    pub fn step_s(&self) -> f64 {
        self.traffic.step_s
    }

    pub fn pair(&self, index: u32) -> Option<&Pair> {
        self.pairs.get(index as usize).map(|tally| &tally.pair)
    }

    pub fn record(&mut self, rekey: &Rekey, outages: &Outages) {
        let &Rekey { due_s, outcome, wait_ms, .. } = rekey;
        let PairTally { pair, sites, asked, last_due_s, stray_s } = &mut self.pairs[rekey.pair as usize];
        let (counts, second) = (&mut self.counts, &mut self.seconds.at(due_s)[0]);
        // A generator may give a pair any phase within its period.
        let is_next = pair.due_s(*asked).is_some_and(|at_s| (due_s - at_s).abs() < pair.period_s);
        if !(is_next && due_s > std::mem::replace(last_due_s, due_s)) {
            stray_s.get_or_insert(due_s);
        }
        *asked += 1;
        counts.asked += 1;
        second.asked += 1;
        counts.possible_repeats += u64::from(rekey.possible_repeat && outcome.got_key());
        counts.single_path += u64::from(rekey.single_path && outcome.got_key());
        *match outcome {
            Outcome::Served => &mut counts.served,
            Outcome::Late => &mut counts.late,
            Outcome::Refused => &mut counts.refused,
            Outcome::Failed => &mut counts.failed,
        } += 1;

        let is_refused = outcome == Outcome::Refused;
        if outcome == Outcome::Served {
            second.served += 1;
        } else {
            let finding = if outages.excuses((pair.from, pair.to), due_s, rekey.end_s()) {
                counts.excused += 1;
                second.excused += 1;
                Finding::Excused
            } else if is_refused
                && wait_ms <= LATE_MS
                && rekey.refusal.is_none_or(|it| it == Refusal::Shortage)
            {
                Finding::Open
            } else {
                counts.missed += 1;
                second.missed += 1;
                Finding::Missed
            };
            self.keyless.extend((!outcome.got_key()).then_some(Keyless {
                due_s,
                pair: pair.index,
                is_refused,
                wait_ms: wait_ms as f32,
                reason: rekey.refusal,
                finding,
            }));
            if finding == Finding::Excused {
                return;
            }
        }
        self.kinds.record(pair, *sites, rekey);
        let traffic = &mut self.traffic.at(due_s)[*sites];
        traffic.asked_bits += u64::from(pair.key_bits);
        traffic.got_bits += u64::from(pair.key_bits) * u64::from(outcome.got_key());

        if is_refused {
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

    /// Decides which prompt refusals were shed. Without a `supply` to judge by, none was.
    pub fn settle(
        &mut self,
        scenario: &Scenario,
        outages: &Outages,
        supply: Option<&Supply>,
    ) -> (Option<Margin>, Vec<ShortageReport>) {
        self.keyless.sort_by(|a, b| a.due_s.total_cmp(&b.due_s));
        let findings = supply.map(|supply| {
            let books = Books::new(scenario, supply, &self.traffic, self.sites.len(), outages);
            let mut solver = self.sites.solver(&scenario.network);
            let mut judge =
                Judge::new(&books, &mut solver, scenario.longest_burst_s(), &self.pairs, &mut self.keyless);
            let (margin, shortages) = (judge.margin(), judge.shed(&self.sites));
            let reports = measures::reports(self, &scenario.network, &books, &mut solver, &shortages);
            for report in &reports {
                bystanders::shed(self, scenario, &books, &mut solver, report);
                starving::unshed(self, scenario, &books, &mut solver, report);
            }
            promptness::unshed(&mut self.keyless);
            (margin, reports)
        });
        for Keyless { due_s, finding, .. } in &mut self.keyless {
            let second = &mut self.seconds.at(*due_s)[0];
            if let Finding::Shed(..) = finding {
                self.counts.shed += 1;
                second.shed += 1;
            } else if *finding == Finding::Open {
                *finding = Finding::Missed;
                self.counts.missed += 1;
                second.missed += 1;
            }
        }
        findings.unwrap_or_default()
    }

    /// Max-min shares of the key that links had in these steps, class by class.
    fn fair_shares(&self, books: &Books, solver: &mut Solver, steps: &Range<usize>) -> Shares {
        solver.max_min(&books.available(steps), &books.asked(steps), &by_class(&self.sites))
    }

    /// Once settled.
    pub fn refused(&self, network: &Network) -> Vec<Refused> {
        let who = |pair: &Pair| ([pair.from, pair.to], pair.grade.priority);
        let (mut asked, mut all) = (BTreeMap::<_, u64>::new(), BTreeMap::new());
        self.pairs.iter().for_each(|tally| *asked.entry(who(&tally.pair)).or_default() += tally.asked);
        for &Keyless { due_s, pair, reason, finding, .. } in
            self.keyless.iter().filter(|rekey| rekey.is_refused)
        {
            let who @ (ends, priority) = who(&self.pairs[pair as usize].pair);
            let row = all.entry((who, reason)).or_insert_with(|| Refused {
                sites: ends.map(|end| network.node(end).name.clone()),
                priority,
                reason,
                asked: asked[&who],
                refused: 0,
                excused: 0,
                shed: 0,
                missed: 0,
                first_s: due_s,
                last_s: due_s,
            });
            (row.refused, row.last_s) = (row.refused + 1, due_s);
            *match finding {
                Finding::Excused => &mut row.excused,
                Finding::Shed(..) => &mut row.shed,
                Finding::Open | Finding::Missed => &mut row.missed,
            } += 1;
        }
        let mut rows: Vec<_> = all.into_values().collect();
        rows.sort_by_key(|row| Reverse(row.refused));
        rows
    }

    /// How many rekeys the scenario schedules.
    pub fn scheduled(&self) -> u64 {
        self.pairs.iter().map(|tally| tally.pair.rekeys).sum()
    }

    /// How the first pair whose rekeys were not those of its schedule departed from it.
    pub fn departure(&self) -> Option<String> {
        self.pairs.iter().find_map(
            |&PairTally { pair: Pair { index, rekeys, .. }, asked, stray_s, .. }| match stray_s {
                Some(at_s) => {
                    Some(format!("pair {index}'s rekey at {at_s} s is not its next in the scenario"))
                }
                None => (asked != rekeys).then(|| format!("pair {index} has {asked} of its {rekeys}")),
            },
        )
    }

    /// 1/λ, where λ is the largest multiple of the key served that `generated` could have carried.
    pub fn bound_share(&self, generated: &[(LinkEnds, f64)], bound: Solve) -> f64 {
        let got = |at: usize| self.traffic.rows().map(|(_, row)| row[at].got_bits as f64).sum();
        let served =
            self.sites.iter().enumerate().map(|(at, sites)| (sites.source, sites.destination, got(at)));
        // Where the bound is approximate, its upper end gives the lower share.
        1.0 / bound(generated, &served.collect::<Vec<_>>()).upper
    }
}

type Solve =
    fn(&[(LinkEnds, f64)], &[(keybraid_core::NodeId, keybraid_core::NodeId, f64)]) -> keybraid_plan::Bound;

/// The places of each class's pairs of sites, the highest class first.
fn by_class(sites: &SitePairs) -> [Vec<usize>; 4] {
    CLASSES.map(|class| (0..sites.len()).filter(|&at| sites[at].grade.priority == class).collect())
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
