//! The stretches of a scenario between changes of traffic or faults.

use std::collections::BTreeSet;

use keybraid_core::{LinkEnds, NodeId};
use keybraid_model::{Fault, FaultKind, Scenario, Traffic};

use crate::flow::{Bound, Flow, Need, Routing};

/// A pad is this much longer than the key that it wraps.
const PAD_OVERHEAD_BITS: f64 = 64.0;

#[derive(Clone, Debug)]
pub struct Phase<'a> {
    pub scenario: &'a Scenario,
    pub from_s: f64,
    pub to_s: f64,
    /// Each link's mean bits per second, in the network's order. Faulty links, those of failed nodes
    /// and those across a partition count as zero, and slow ones at their lower rate.
    pub capacities: Vec<(LinkEnds, f64)>,
    /// The entries of the traffic list that are running and not excused.
    pub traffic: Vec<usize>,
}

/// Splits a scenario into phases. Nothing is solved until a phase is asked.
pub fn phases(scenario: &Scenario) -> Vec<Phase<'_>> {
    let traffic =
        scenario.traffic.iter().flat_map(|traffic| [traffic.start_s, traffic.stop_s.unwrap_or(0.0)]);
    let faults = scenario.faults.iter().flat_map(|fault| [fault.at_s, fault.end_s()]);
    let mut changes: Vec<f64> = traffic.chain(faults).filter(|at_s| *at_s < scenario.duration_s).collect();
    changes.extend([0.0, scenario.duration_s]);
    changes.sort_by(f64::total_cmp);
    changes.dedup();
    changes.windows(2).map(|span| Phase::new(scenario, span[0], span[1])).collect()
}

impl<'a> Phase<'a> {
    fn new(scenario: &'a Scenario, from_s: f64, to_s: f64) -> Self {
        let network = &scenario.network;
        let mut capacities: Vec<_> =
            network.links.iter().map(|link| (link.link_ends(), link.bits_per_s())).collect();
        let mut failed = vec![false; network.nodes.len()];
        // For each node, the partitions that it is inside.
        let mut sides = vec![Vec::new(); network.nodes.len()];
        for (index, fault) in
            scenario.uncovered_faults().iter().enumerate().filter(|(_, fault)| fault.is_active(from_s))
        {
            match &fault.kind {
                FaultKind::Link { link, fault } => capacities[*link].1 *= fault.supply_factor(),
                FaultKind::NodeKill { node, .. }
                | FaultKind::NodePause { node, .. }
                | FaultKind::SiteLoss { node }
                | FaultKind::MachineIsolate { node } => failed[node.index()] = true,
                FaultKind::Line(_) => {}
                FaultKind::Partition { nodes } => {
                    nodes.iter().for_each(|node| sides[node.index()].push(index))
                }
            }
        }
        sides.iter_mut().for_each(Vec::dedup);
        let in_touch = |a: NodeId, b: NodeId| {
            !failed[a.index()] && !failed[b.index()] && sides[a.index()] == sides[b.index()]
        };
        for (ends, capacity) in &mut capacities {
            if !in_touch(ends.leader, ends.follower) {
                *capacity = 0.0;
            }
        }
        let counts = |traffic: &Traffic| {
            traffic.pairs > 0 && traffic.is_active(from_s) && in_touch(traffic.from, traffic.to)
        };
        let traffic = (0..scenario.traffic.len()).filter(|entry| counts(&scenario.traffic[*entry])).collect();
        Self { scenario, from_s, to_s, capacities, traffic }
    }

    /// The bound over the demand.
    pub fn supply(&self) -> Bound {
        self.flow().solve().bound
    }

    pub(crate) fn faults(&self) -> impl Iterator<Item = &'a Fault> {
        self.scenario.faults.iter().filter(|fault| fault.is_active(self.from_s))
    }

    pub(crate) fn demand_bits_per_s(&self) -> f64 {
        self.entries().fold(0.0, |sum, traffic| sum + traffic.bits_per_s())
    }

    pub(crate) fn link_names(&self, link: usize) -> [&'a str; 2] {
        self.scenario.network.link_names(&self.scenario.network.links[link])
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = &'a Traffic> {
        self.traffic.iter().map(|entry| &self.scenario.traffic[*entry])
    }

    pub(crate) fn flow(&self) -> Flow {
        Flow::new(&self.capacities, self.entries().flat_map(|traffic| self.demands(traffic)))
    }

    /// What the links must carry for it, in bits a second. A key within a site takes a pad with each of two neighbours.
    pub(crate) fn demands(&self, traffic: &Traffic) -> Vec<(Need, f64)> {
        let routing = if traffic.shielded { Routing::NodeDisjoint } else { Routing::Path };
        let site = traffic.from;
        if traffic.to != site {
            return vec![(Need::new(site, traffic.to, routing), traffic.bits_per_s())];
        }
        let far_end = |ends: LinkEnds| match [ends.leader, ends.follower] {
            [near, far] | [far, near] if near == site => Some(far),
            _ => None,
        };
        let mut keepers =
            Vec::from_iter(self.capacities.iter().filter_map(|(ends, rate)| Some((far_end(*ends)?, *rate))));
        keepers.sort_by(|a, b| b.1.total_cmp(&a.1));
        keepers.truncate(if keepers.get(1).is_some_and(|(_, rate)| *rate > 0.0) { 2 } else { 1 });
        let rate = traffic.bits_per_s() * (1.0 + PAD_OVERHEAD_BITS / f64::from(traffic.key_bits));
        keepers.into_iter().map(|(keeper, _)| (Need::new(site, keeper, routing), rate)).collect()
    }

    pub(crate) fn needs_any(&self, traffic: &Traffic, needs: &BTreeSet<Need>) -> bool {
        self.demands(traffic).iter().any(|(need, _)| needs.contains(need))
    }
}
