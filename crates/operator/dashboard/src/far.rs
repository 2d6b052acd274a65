//! The pairs that start in another city, and end in the watched one or pass through it.
//!
//! Only a master's node knows what a pair asks for and is refused. So the other cities' nodes are asked too, a few in each round.

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::future::join_all;
use keybraid_config::NetworkMap;
use keybraid_config::admin_api::{RefusedGroup, StatusReport};
use keybraid_core::{MachineId, NodeId};

use crate::cities::Cities;
use crate::routes::{Route, routes_from};

/// In a round, so many machines are asked among those that may have such a pair, and as many among the rest.
const ASKED_IN_A_ROUND: usize = 128;

#[derive(Default)]
pub(crate) struct FarPairs {
    round: u64,
    machines: BTreeMap<MachineId, Heard>,
}

#[derive(Default)]
struct Heard {
    /// The round in which it was last asked.
    asked_in: Option<u64>,
    is_silent: bool,
    routes: Vec<Route>,
    refused: Vec<RefusedGroup>,
}

impl Heard {
    fn new(report: StatusReport, cities: &Cities) -> Self {
        let comes_here = |route: &Route| route.nodes().any(|node| cities.is_watched(node));
        let routes = Vec::from_iter(routes_from(&report).filter(comes_here));
        let mut refused = report.refused.groups;
        refused.retain(|group| {
            group.nodes.iter().any(|node| cities.is_watched(*node))
                || routes.iter().any(|route| [route.from, route.to] == group.nodes)
        });
        Self { routes, refused, ..Self::default() }
    }

    fn has_pairs(&self) -> bool {
        !self.routes.is_empty() || !self.refused.is_empty()
    }
}

impl FarPairs {
    pub async fn poll<F: Future<Output = Result<StatusReport>>>(
        &mut self,
        map: &NetworkMap,
        cities: &Cities,
        ask: impl Fn(MachineId) -> F,
    ) {
        let far = map.machines().filter(|machine| !cities.is_watched(machine.node));
        self.machines =
            far.map(|machine| (machine, self.machines.remove(&machine).unwrap_or_default())).collect();
        let due = self.due();
        let answers = join_all(due.iter().copied().map(ask)).await;
        self.round += 1;
        for (machine, answer) in due.into_iter().zip(answers) {
            let heard = self.machines.entry(machine).or_default();
            match answer {
                Ok(report) => *heard = Heard::new(report, cities),
                Err(_) => (heard.is_silent, heard.refused) = (true, Vec::new()),
            }
            heard.asked_in = Some(self.round);
        }
    }

    /// Those that have waited longest.
    fn due(&self) -> Vec<MachineId> {
        let mut rest = Vec::from_iter(&self.machines);
        rest.sort_by_key(|(_, heard)| heard.asked_in);
        let likely = rest.extract_if(.., |(id, heard)| heard.asked_in.is_none() || self.has_pairs(id.node));
        let likely = Vec::from_iter(likely.take(ASKED_IN_A_ROUND));
        likely.iter().chain(rest.iter().take(ASKED_IN_A_ROUND)).map(|(id, _)| **id).collect()
    }

    fn at(&self, node: NodeId) -> impl Iterator<Item = &Heard> + Clone {
        let first = MachineId { node, side: keybraid_core::Side::First };
        self.machines.range(first..).take_while(move |(id, _)| id.node == node).map(|(_, heard)| heard)
    }

    pub fn has_pairs(&self, node: NodeId) -> bool {
        self.at(node).any(Heard::has_pairs)
    }

    /// It is in another city, and none of its machines answers.
    pub fn is_silent(&self, node: NodeId) -> bool {
        self.at(node).map(|heard| heard.is_silent).min() == Some(true)
    }

    /// A silent machine's last routes stand, unless its partner answers.
    pub fn routes(&self) -> impl Iterator<Item = &Route> {
        let standing = self.machines.iter().filter(|(id, heard)| !heard.is_silent || self.is_silent(id.node));
        standing.flat_map(|(_, heard)| &heard.routes)
    }

    pub fn refused(&self) -> impl Iterator<Item = &RefusedGroup> {
        self.machines.values().flat_map(|heard| &heard.refused)
    }

    pub fn warning(&self) -> Option<String> {
        let is_partial = self.machines.values().any(|heard| heard.asked_in.is_none());
        is_partial.then(|| "Pairs from other cities are still being counted".into())
    }
}
