//! Each link's pool over time, as its leader reports it. For plots only, never for a verdict.

use std::path::Path;

use keybraid_core::{LinkStatus, NodeId};
use keybraid_model::{FaultKind, Network, Scenario};
use keybraid_plot::Chart;

use crate::world::World;

/// How many single links a plot shows beside the median.
const PLOTTED_LINKS: usize = 5;

pub struct Levels {
    link_names: Vec<String>,
    samples: Vec<Sample>,
}

struct Sample {
    at_s: f64,
    /// All the end-to-end key that sources hold.
    stock_bytes: u64,
    /// `None` while a link's leader is down.
    link_bytes: Vec<Option<u64>>,
}

impl Levels {
    pub(super) fn new(network: &Network) -> Self {
        let link_names = network.links.iter().map(|link| network.link_names(link).join("-")).collect();
        Self { link_names, samples: Vec::new() }
    }

    pub(super) fn sample(&mut self, at_s: f64, world: &World) {
        let mut sample = Sample { at_s, stock_bytes: 0, link_bytes: vec![None; self.link_names.len()] };
        for id in (0..world.topology().node_slots() as u16).map(NodeId) {
            let Some(status) = world.node(id).map(|node| node.status()) else { continue };
            sample.stock_bytes +=
                status.stocks.iter().map(|stock| stock.reserve_bytes + stock.working_bytes).sum::<u64>();
            for LinkStatus { peer, reserve_bytes, working_bytes, .. } in status.links {
                if let Some(link) = world.topology().link_index(id, peer).filter(|_| id < peer) {
                    sample.link_bytes[link] = Some(reserve_bytes + working_bytes);
                }
            }
        }
        self.samples.push(sample);
    }

    /// One row for each sample: its time, the bytes in all stocks, then the bytes in each link's pool.
    pub fn write_csv(&self, path: &Path) -> csv::Result<()> {
        let mut csv = csv::Writer::from_path(path)?;
        // The prefix keeps a spreadsheet from reading a name as a formula.
        let links = self.link_names.iter().map(|name| format!("link {name}"));
        csv.write_record(["at_s".into(), "stock".into()].into_iter().chain(links))?;
        for Sample { at_s, stock_bytes, link_bytes } in &self.samples {
            csv.serialize(((at_s * 1e6).round() / 1e6, stock_bytes, link_bytes))?;
        }
        Ok(csv.flush()?)
    }

    /// The median link, faulty links, and those whose pools fell furthest.
    pub fn chart(&self, scenario: &Scenario) -> Chart {
        let is_faulty = |index| {
            scenario
                .faults
                .iter()
                .any(|fault| matches!(fault.kind, FaultKind::Link { link, .. } if link == index))
        };
        let mut links: Vec<_> = (0..self.link_names.len()).collect();
        links.sort_by_cached_key(|&link| (!is_faulty(link), std::cmp::Reverse(self.deepest_fall(link))));
        let median = self.kilobits(|sample| {
            let mut levels: Vec<_> = sample.link_bytes.iter().flatten().copied().collect();
            levels.sort_unstable();
            levels.get(levels.len() / 2).copied()
        });
        let mut chart = Chart::new(format!("Link pools in {}", scenario.name), "time (s)", "key left (kbit)");
        for link in links.into_iter().take(PLOTTED_LINKS) {
            chart = chart.line(&self.link_names[link], self.kilobits(|sample| sample.link_bytes[link]));
        }
        for fault in scenario.faults.iter().filter(|fault| fault.at_s < scenario.duration_s) {
            chart = chart.band(
                fault.at_s,
                fault.end_s().min(scenario.duration_s),
                fault.kind.describe(&scenario.network),
            );
        }
        chart.dashed("median link", median)
    }

    fn kilobits(&self, bytes: impl Fn(&Sample) -> Option<u64>) -> Vec<(f64, f64)> {
        self.samples.iter().filter_map(|sample| Some((sample.at_s, bytes(sample)? as f64 / 125.0))).collect()
    }

    fn deepest_fall(&self, link: usize) -> u64 {
        let levels = self.samples.iter().filter_map(|sample| sample.link_bytes[link]);
        levels.fold((0, 0), |(peak, fall), level| (level.max(peak), peak.saturating_sub(level).max(fall))).1
    }
}
