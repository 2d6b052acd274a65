//! The link key of a run: what was generated, where it went and what was left.

use std::ops::Range;

use keybraid_core::{LinkEnds, NodeId, NodeStatus, Topology};
use keybraid_model::Scenario;

use crate::report::{LinkBits, LinkBitsSource};
use crate::series::Series;
use crate::wire::Wire;

pub(crate) struct Supply {
    pub topology: Topology,
    /// Good bytes, by link.
    generated: Series<u64>,
    dropped_bytes: u64,
    /// Bytes in each link's pools and reserve, where sampled.
    pub levels: Series<Option<u32>>,
    next_sample_s: f64,
    /// What each link's leader last said of it. Used only for estimates.
    reported: Vec<Option<Reported>>,
}

#[derive(Clone, Copy)]
struct Reported {
    intake: u64,
    pad: u64,
    level: u64,
}

impl Supply {
    pub fn new(scenario: &Scenario) -> Self {
        let (time_s, links) = (-scenario.head_start_s..scenario.duration_s, scenario.network.links.len());
        Self {
            topology: scenario.network.topology(),
            generated: Series::new(time_s.clone(), links),
            dropped_bytes: 0,
            levels: Series::new(time_s, links),
            next_sample_s: f64::MIN,
            reported: vec![None; links],
        }
    }

    pub fn generate(&mut self, at_s: f64, link: LinkEnds, bytes: u64) {
        if let Some(index) = self.topology.link_index(link.leader, link.follower) {
            self.generated.at(at_s)[index] += bytes;
        }
    }

    pub fn drop(&mut self, bytes: u64) {
        self.dropped_bytes += bytes;
    }

    pub fn sample(&mut self, at_s: f64, wire: &Wire) {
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

    /// The good bits that each link generated over this time, if the run recorded any.
    pub fn generated_bits(&self, time_s: Range<f64>) -> Option<Vec<(LinkEnds, f64)>> {
        _ = self.generated.rows().next()?;
        let mut links: Vec<_> = self.topology.links().iter().map(|link| (link.ends, 0.0)).collect();
        let step_s = self.generated.step_s;
        for (at_s, row) in self.generated.during(time_s.clone()) {
            let share = (time_s.end.min(at_s + step_s) - time_s.start.max(at_s)) / step_s;
            links.iter_mut().zip(row).for_each(|((_, bits), &bytes)| *bits += 8.0 * bytes as f64 * share);
        }
        Some(links)
    }

    pub fn account(&self, wire: Option<&Wire>) -> LinkBits {
        let generated =
            self.generated.rows().map(|(_, row)| 8 * row.iter().sum::<u64>()).reduce(|a, b| a + b);
        let dropped = 8 * self.dropped_bytes;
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
