//! Which refusals a shortage justifies, and how fairly it was shared.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use keybraid_core::{NodeId, Priority};
use keybraid_model::Scenario;
use keybraid_plan::{Phase, Shortage, phases};

use super::Service;
use super::fair_share::{Bundles, max_min};
use crate::report::{FairShare, ShortageReport};
use crate::supply::Supply;

/// Refusals are still justified this long after a shortage.
const AFTERMATH_S: f64 = 5.0;
const CLASSES: [Priority; 3] = [Priority::Critical, Priority::Normal, Priority::Bulk];

/// The times of the scenario's phases. Each is solved when a rekey is first refused in it.
#[derive(Default)]
pub(crate) struct Shortages(Vec<(Range<f64>, OnceCell<Option<Shortage>>)>);

impl Shortages {
    pub fn of(scenario: &Scenario) -> Self {
        Self(phases(scenario).iter().map(|phase| (phase.from_s..phase.to_s, OnceCell::new())).collect())
    }

    /// Whether this traffic entry needed links that were scarce over this time, or just before.
    pub fn sheds(&self, scenario: &Scenario, flow: usize, due_s: f64, end_s: f64) -> bool {
        let near =
            |&index: &usize| self.0[index].0.start <= end_s && due_s < self.0[index].0.end + AFTERMATH_S;
        let mut shortages = (0..self.0.len()).filter(near).filter_map(|index| self.solved(scenario, index));
        shortages.any(|shortage| needs(shortage, flow))
    }

    fn solved(&self, scenario: &Scenario, index: usize) -> Option<&Shortage> {
        self.0[index].1.get_or_init(|| phases(scenario)[index].shortage()).as_ref()
    }
}

fn needs(shortage: &Shortage, flow: usize) -> bool {
    shortage.traffic.binary_search(&flow).is_ok()
}

/// What one class between two sites asked for and got, in bits.
struct SitePair {
    route: Vec<usize>,
    asked: f64,
    got: f64,
}

impl Service {
    /// One for each phase of shortage in which, or just after which, a rekey was refused.
    pub fn shortage_reports(&self, scenario: &Scenario, supply: &Supply) -> Vec<ShortageReport> {
        let phases = phases(scenario);
        let reports =
            phases.iter().zip(&self.shortages.0).enumerate().filter_map(|(index, (phase, (_, solution)))| {
                let shortage = solution.get()?.as_ref()?;
                let report = self.shortage_report(scenario, supply, phase, shortage);
                Some(ShortageReport { recovery_s: self.recovery_s(scenario, index + 1), ..report })
            });
        reports.collect()
    }

    fn shortage_report(
        &self,
        scenario: &Scenario,
        supply: &Supply,
        phase: &Phase,
        shortage: &Shortage,
    ) -> ShortageReport {
        let (network, time_s) = (&scenario.network, phase.from_s..phase.to_s);
        let (mut first_refusal_s, mut refused, mut refused_elsewhere) = (None, 0, 0);
        let mut refused_sites = BTreeSet::new();
        for (at_s, row) in self.flows.during(time_s.clone()) {
            for (flow, tally) in row.iter().enumerate().filter(|(_, tally)| tally.refused > 0) {
                refused_sites.insert([scenario.traffic[flow].from, scenario.traffic[flow].to]);
                if needs(shortage, flow) {
                    first_refusal_s.get_or_insert(at_s);
                    refused += u64::from(tally.refused);
                } else {
                    refused_elsewhere += u64::from(tally.refused);
                }
            }
        }
        // Until the first refusal the reserves hide the shortage, so only whole steps after it count.
        let step_s = self.flows.step_s;
        let end_s = (phase.to_s / step_s).floor() * step_s;
        let dry_s = first_refusal_s.map_or(end_s, |at_s| end_s.min(at_s + step_s))..end_s;
        let nominal =
            || phase.capacities.iter().map(|&(ends, rate)| (ends, rate * (dry_s.end - dry_s.start)));
        let mut links = supply.generated_bits(dry_s.clone()).unwrap_or_else(|| nominal().collect());
        // A failed node's links, and tampered ones, generate key that cannot carry anything.
        links
            .iter_mut()
            .zip(&phase.capacities)
            .filter(|(_, phase)| phase.1 == 0.0)
            .for_each(|(link, _)| link.1 = 0.0);
        let bundles = Bundles::new(network.nodes.len(), &links, &shortage.links);
        let pairs = self.site_pairs(scenario, shortage, &bundles, dry_s);
        let capacity: f64 = bundles.capacities.iter().sum();
        let delivered: f64 = pairs.values().map(|pair| pair.got * pair.route.len() as f64).sum();
        let name = |node: NodeId| network.node(node).name.clone();
        let is_common = |node: &&NodeId| refused_sites.iter().all(|ends| ends.contains(node));
        ShortageReport {
            from_s: phase.from_s,
            to_s: phase.to_s,
            supply: shortage.supply,
            scarce_links: shortage.links.iter().map(|&i| network.links[i].ends.map(name)).collect(),
            first_refusal_s,
            refused,
            refused_elsewhere,
            refused_site_pairs: refused_sites.len(),
            common_end: refused_sites.first().into_iter().flatten().find(is_common).map(|&node| name(node)),
            class_inversion_s: self.class_inversion_s(scenario, shortage, &bundles, time_s),
            delivered_share: (capacity > 0.0).then(|| delivered / capacity),
            least_fair_share: least_fair_share(&pairs, bundles.capacities)
                .map(|((priority, ends), fraction)| FairShare { fraction, priority, sites: ends.map(name) }),
            recovery_s: None,
        }
    }

    fn site_pairs(
        &self,
        scenario: &Scenario,
        shortage: &Shortage,
        bundles: &Bundles,
        time_s: Range<f64>,
    ) -> BTreeMap<(Priority, [NodeId; 2]), SitePair> {
        let mut pairs = BTreeMap::new();
        for &index in &shortage.traffic {
            let flow = &scenario.traffic[index];
            let new = || SitePair { route: bundles.route(flow.from, flow.to), asked: 0.0, got: 0.0 };
            let pair = pairs.entry((flow.priority, [flow.from, flow.to])).or_insert_with(new);
            for (_, row) in self.flows.during(time_s.clone()) {
                pair.asked += f64::from(row[index].asked) * f64::from(flow.key_bits);
                pair.got += f64::from(row[index].got_key) * f64::from(flow.key_bits);
            }
        }
        pairs.retain(|_, pair| !pair.route.is_empty());
        pairs
    }

    /// The time for which a class was refused while a lower one, crossing the same bundles, was
    /// asking and had not been refused in that step or the one before.
    fn class_inversion_s(
        &self,
        scenario: &Scenario,
        shortage: &Shortage,
        bundles: &Bundles,
        time_s: Range<f64>,
    ) -> f64 {
        let mut groups = BTreeMap::<_, [Vec<usize>; 3]>::new();
        for &index in &shortage.traffic {
            let flow = &scenario.traffic[index];
            let route = BTreeSet::from_iter(bundles.route(flow.from, flow.to));
            groups.entry(route).or_default()[flow.priority as usize].push(index);
        }
        let rows: Vec<_> = self.flows.during(time_s).map(|(_, row)| row).collect();
        let is_inverted = |step: usize, classes: &[Vec<usize>; 3]| {
            let refused =
                |step: usize, class: usize| classes[class].iter().any(|&f| rows[step][f].refused > 0);
            let spared = |class: usize| {
                let asked = classes[class].iter().any(|&flow| rows[step][flow].asked > 0);
                asked && !refused(step, class) && !refused(step.saturating_sub(1), class)
            };
            (0..CLASSES.len()).any(|high| refused(step, high) && (high + 1..CLASSES.len()).any(spared))
        };
        let steps = (0..rows.len()).filter(|&step| groups.values().any(|classes| is_inverted(step, classes)));
        steps.count() as f64 * self.flows.step_s
    }

    /// How far into this phase the last rekey was shed or missed, if it is one without shortage.
    fn recovery_s(&self, scenario: &Scenario, index: usize) -> Option<f64> {
        let (phase, _) =
            self.shortages.0.get(index).filter(|_| self.shortages.solved(scenario, index).is_none())?;
        let seconds = self.seconds.during(phase.clone());
        Some(seconds.map(|(_, row)| row[0].last_unserved_s - phase.start).fold(0.0, f64::max))
    }
}

/// The pair that got least of its max-min share of what the higher classes left.
fn least_fair_share(
    pairs: &BTreeMap<(Priority, [NodeId; 2]), SitePair>,
    mut left: Vec<f64>,
) -> Option<((Priority, [NodeId; 2]), f64)> {
    let mut fractions = Vec::new();
    for class in CLASSES {
        let members: Vec<_> = pairs.iter().filter(|((priority, _), _)| *priority == class).collect();
        let flows: Vec<_> = members.iter().map(|(_, pair)| (&pair.route[..], pair.asked)).collect();
        for ((&key, pair), share) in members.iter().copied().zip(max_min(&flows, left.clone())) {
            pair.route.iter().for_each(|&bundle| left[bundle] -= pair.got);
            fractions.extend((share > 0.0).then(|| (key, pair.got / share)));
        }
    }
    fractions.into_iter().min_by(|a, b| a.1.total_cmp(&b.1))
}
