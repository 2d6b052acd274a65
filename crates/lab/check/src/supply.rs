//! The link key of a run: what was generated, where it went and what was left.

use keybraid_core::{LinkEnds, NodeId, NodeStatus, Topology};
use keybraid_model::{FaultKind, LinkFault, Scenario};

use crate::LATE_MS;
use crate::report::{LinkBits, LinkBitsSource};
use crate::series::Series;
use crate::site_pairs::SitePairs;
use crate::wire::Wire;

const LATE_S: f64 = LATE_MS / 1000.0;

pub(crate) struct Supply {
    pub topology: Topology,
    /// Good bytes, by link: first the head start's, then those in time for each step's rekeys.
    pub generated: Series<u64>,
    /// Those of them that a device had no room for, or lost.
    pub dropped: Series<u64>,
    /// How things stood at the start of each step, by the wire.
    pub inventories: Vec<Inventory>,
    /// Bytes in each link's pools and reserve, where sampled.
    pub levels: Series<Option<u32>>,
    next_sample_s: f64,
    /// What each link's leader last said of it. Used only for estimates.
    reported: Vec<Option<Reported>>,
}

pub(crate) struct Inventory {
    /// For each link, all the good bytes that its nodes have used or lost.
    pub gone_bytes: Vec<u64>,
    /// For each pair of sites, the end-to-end bytes that it holds.
    pub stock_bytes: Vec<u32>,
}

#[derive(Clone, Copy)]
struct Reported {
    intake: u64,
    pad: u64,
    level: u64,
}

impl Supply {
    pub fn new(scenario: &Scenario, step_s: f64) -> Self {
        let (time_s, links) = (-scenario.head_start_s..scenario.duration_s, scenario.network.links.len());
        let by_step = Series::with_step(-step_s..scenario.duration_s, links, step_s);
        Self {
            topology: scenario.network.topology(),
            generated: by_step.clone(),
            dropped: by_step,
            inventories: Vec::new(),
            levels: Series::new(time_s, links),
            next_sample_s: f64::MIN,
            reported: vec![None; links],
        }
    }

    pub fn generate(&mut self, at_s: f64, link: LinkEnds, bytes: u64) {
        book(&mut self.generated, &self.topology, at_s, link, bytes);
    }

    pub fn drop(&mut self, at_s: f64, link: LinkEnds, bytes: u64) {
        book(&mut self.dropped, &self.topology, at_s, link, bytes);
    }

    pub fn sample(&mut self, at_s: f64, wire: &Wire, sites: &SitePairs) {
        while at_s >= self.inventories.len() as f64 * self.generated.step_s {
            let gone = self.topology.links().iter().map(|spec| {
                wire.links.get(&spec.ends).map_or(0, |link| link.drawn_bytes.saturating_sub(link.level_bytes))
            });
            let mut stock_bytes = vec![0; sites.len()];
            for (stock, bytes) in wire.stocks.held() {
                sites.find(stock).into_iter().for_each(|at| stock_bytes[at] += bytes as u32);
            }
            self.inventories.push(Inventory { gone_bytes: gone.collect(), stock_bytes });
        }
        if at_s >= self.next_sample_s {
            self.next_sample_s = at_s.floor() + self.levels.step_s;
            for (level, spec) in self.levels.at(at_s).iter_mut().zip(self.topology.links()) {
                let bytes = wire.links.get(&spec.ends).map_or(0, |link| link.level_bytes);
                *level = Some(bytes.try_into().unwrap_or(u32::MAX));
            }
        }
    }

    pub fn node_status(&mut self, at_s: f64, node: NodeId, status: &NodeStatus) {
        for link in status.links.iter().filter(|link| node < link.peer) {
            let Some(index) = self.topology.link_index(node, link.peer) else { continue };
            let (level, pad) =
                (link.reserve_bytes + link.working_bytes, link.sent_bytes + link.received_bytes);
            self.reported[index] = Some(Reported { intake: link.intake_bytes, pad, level });
            self.levels.at(at_s)[index] = Some(level.try_into().unwrap_or(u32::MAX));
        }
    }

    /// The good bits that each link generated, if the run recorded any.
    pub fn generated_bits(&self) -> Option<Vec<(LinkEnds, f64)>> {
        _ = self.generated.row(0)?;
        let bits = |link: usize| self.generated.rows().map(|(_, row)| 8.0 * row[link] as f64).sum();
        Some(self.topology.links().iter().enumerate().map(|(index, link)| (link.ends, bits(index))).collect())
    }

    /// For a run without a record of its links: what the link simulator releases on the scenario's seed.
    pub fn replay(&mut self, scenario: &Scenario) {
        let step_s = self.generated.step_s;
        let steps = (0..=(scenario.duration_s / step_s).ceil() as u32).map(|step| f64::from(step) * step_s);
        for (index, spec) in scenario.network.links.iter().enumerate() {
            let faults = scenario.faults.iter().filter_map(|each| match each.kind {
                FaultKind::Link { link, fault } if link == index => Some((each, fault)),
                _ => None,
            });
            let changes = faults.clone().flat_map(|(fault, _)| [fault.at_s, fault.end_s()]);
            let mut times: Vec<_> = changes.chain(steps.clone().map(|at_s| at_s + LATE_S)).collect();
            times.sort_by(f64::total_cmp);
            let (mut source, mut is_good) = (scenario.link_yield(index), true);
            for at_s in times.into_iter().filter(|at_s| at_s.is_finite()) {
                let bytes = source.release(scenario.head_start_s + at_s);
                self.generate(at_s, spec.link_ends(), if is_good { bytes } else { 0 });
                let mut active =
                    faults.clone().filter(|(each, _)| each.is_active(at_s)).map(|(_, fault)| fault);
                source.set_factor(
                    scenario.head_start_s + at_s,
                    active.clone().map(LinkFault::yield_factor).product(),
                );
                is_good = active.all(|fault| fault != LinkFault::Diverge);
            }
        }
    }

    pub fn account(&self, wire: Option<&Wire>) -> LinkBits {
        let total = |bytes: &Series<u64>| {
            bytes.rows().map(|(_, row)| 8 * row.iter().sum::<u64>()).reduce(|a, b| a + b)
        };
        let (generated, dropped) = (total(&self.generated), total(&self.dropped).unwrap_or(0));
        let mut bits =
            LinkBits { generated, dropped_by_devices: generated.map(|_| dropped), ..LinkBits::default() };
        let reported: Option<Vec<_>> = self.reported.iter().copied().collect();
        let drawn = if let Some(wire) = wire {
            let sum = |of: fn(&crate::wire::Link) -> u64| 8 * wire.links.values().map(of).sum::<u64>();
            let (drawn, pad) = (sum(|link| link.drawn_bytes), sum(|link| link.pad_bytes));
            let (link_tags, in_pools) = (sum(|link| link.tag_bytes), sum(|link| link.level_bytes));
            let (payload, stock_tags) = (8 * wire.stocks.pad.payload_bytes, 8 * wire.stocks.pad.tag_bytes);
            let (in_keys, in_stock) = (8 * wire.stocks.pad.in_keys_bytes, 8 * wire.stocks.pad_in_stock());
            let dropped_by_nodes = drawn.saturating_sub(link_tags + pad + in_pools);
            let burnt_for_nothing = pad.saturating_sub(payload + stock_tags);
            bits = LinkBits {
                source: LinkBitsSource::Wire,
                payload: Some(payload),
                tags: Some(link_tags + stock_tags),
                wasted: Some(dropped + dropped_by_nodes + burnt_for_nothing),
                in_pools: Some(in_pools),
                payload_in_keys: Some(in_keys),
                payload_in_stock: Some(in_stock),
                payload_lost: Some(payload.saturating_sub(in_keys + in_stock)),
                dropped_by_nodes: Some(dropped_by_nodes),
                burnt_for_nothing: Some(burnt_for_nothing),
                ..bits
            };
            drawn
        } else if let Some(links) = reported.filter(|links| !links.is_empty()) {
            let sum = |of: fn(&Reported) -> u64| 8 * links.iter().map(of).sum::<u64>();
            let (intake, pad, level) =
                (sum(|link| link.intake), sum(|link| link.pad), sum(|link| link.level));
            bits.source = LinkBitsSource::NodeCounters;
            (bits.payload, bits.in_pools) = (Some(pad), Some(level));
            bits.wasted = Some(dropped + intake.saturating_sub(pad + level));
            intake
        } else {
            return bits;
        };
        LinkBits { in_devices: generated.map(|generated| generated.saturating_sub(dropped + drawn)), ..bits }
    }
}

fn book(series: &mut Series<u64>, topology: &Topology, at_s: f64, link: LinkEnds, bytes: u64) {
    if let Some(index) = topology.link_index(link.leader, link.follower) {
        // A rekey may wait for key, and key released at the very end of a step belongs to it.
        series.at(at_s - LATE_S - 1e-6)[index] += bytes;
    }
}
