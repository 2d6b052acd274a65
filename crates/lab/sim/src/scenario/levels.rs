//! Each link's pool over time, as its leader reports it. For plots only, never for a verdict.

use std::path::Path;

use keybraid_core::{LinkStatus, NodeId};
use keybraid_model::Network;

use crate::world::World;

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
}
