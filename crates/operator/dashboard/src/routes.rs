//! Pairs of nodes: the way that their key takes, and which of them are going without.

use std::collections::HashMap;

use keybraid_core::{Grade, NodeId, Path, Refusal};
use keybraid_node::admin_api::{RefusedGroup, RefusedPairs, StatusReport};
use serde::{Deserialize, Serialize};

use crate::readings::{Readings, kbps};
use crate::{NodeState, NodeView};

const MAX_ROUTES: usize = 100;
const MAX_GROUPS: usize = 200;
/// A client that one of a node's machines tells to wait asks the other, and may never come back.
const SWITCHED_AFTER_S: f64 = 15.0;

/// The way that key last took from one node to another.
#[derive(Clone, Debug, Serialize)]
pub struct Route {
    pub from: NodeId,
    pub to: NodeId,
    pub grade: Grade,
    /// Asked for, whether or not it was given.
    pub demand_kbps: f64,
    pub stock_bytes: u64,
    /// With the bytes that each carried.
    pub paths: Vec<(Path, u32)>,
    pub hurt: Option<Hurt>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Hurt {
    SourceDown,
    DestinationDown,
    /// At least one pair of applications is.
    #[serde(untagged)]
    Refused(Refusal),
}

/// The pairs that all the machines name, the most urgent first.
pub(crate) fn refused(nodes: &[NodeView], by_node: &[[Readings; 2]]) -> RefusedPairs {
    let mut all = RefusedPairs::default();
    for (node, both) in nodes.iter().zip(by_node) {
        for RefusedPairs { pairs, groups } in both.iter().filter_map(|one| Some(&one.latest()?.refused)) {
            let has_switched = |group: &&RefusedGroup| {
                node.covered.is_some()
                    && group.reason == Refusal::CatchingUp
                    && group.ago_s > SWITCHED_AFTER_S
            };
            let switched: usize = groups.iter().filter(has_switched).map(|group| group.pairs).sum();
            all.pairs += pairs.saturating_sub(switched);
            all.groups.extend(groups.iter().filter(|group| !has_switched(group)).cloned());
        }
    }
    all.groups.sort_by_key(|group| group.priority);
    all
}

/// Hurt ones first, and then the busiest. A node that is down keeps the routes that it had in `earlier`.
/// `refused` is cut to a size fit to send, once every group has marked its route.
pub(crate) fn routes<'a>(
    reports: impl Iterator<Item = &'a StatusReport>,
    earlier: &[Route],
    nodes: &[NodeView],
    refused: &mut RefusedPairs,
) -> Vec<Route> {
    let is_down = |id: NodeId| nodes.get(id.index()).is_some_and(|node| node.state == NodeState::Unreachable);
    let reasons: HashMap<_, _> =
        refused.groups.iter().map(|group| ((group.nodes, group.priority), group.reason)).collect();
    refused.groups.truncate(MAX_GROUPS);
    let remembered = earlier.iter().filter(|route| is_down(route.from)).cloned();
    let mut routes: Vec<_> = reports.flat_map(routes_from).chain(remembered).collect();
    for route in &mut routes {
        route.hurt = if is_down(route.from) {
            Some(Hurt::SourceDown)
        } else if is_down(route.to) {
            Some(Hurt::DestinationDown)
        } else {
            reasons.get(&([route.from, route.to], route.grade.priority)).copied().map(Hurt::Refused)
        };
    }
    routes.sort_by(|a, b| {
        b.hurt.is_some().cmp(&a.hurt.is_some()).then(b.demand_kbps.total_cmp(&a.demand_kbps))
    });
    routes
}

fn routes_from(report: &StatusReport) -> impl Iterator<Item = Route> {
    report.status.stocks.iter().map(|stock| Route {
        from: report.id,
        to: stock.destination,
        grade: stock.grade,
        demand_kbps: kbps(stock.demand_bytes_per_s),
        stock_bytes: stock.reserve_bytes + stock.working_bytes,
        paths: stock.paths.clone(),
        hurt: None,
    })
}

/// Routes that match every field given.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RouteFilter {
    from: Option<NodeId>,
    to: Option<NodeId>,
    /// They start, end or pass here.
    node: Option<NodeId>,
    /// With `b`, a link that one of the paths must cross.
    a: Option<NodeId>,
    b: Option<NodeId>,
}

#[derive(Serialize)]
pub(crate) struct Routes {
    count: usize,
    hurt: usize,
    /// At the filter's `node`.
    starting: usize,
    ending: usize,
    first: Vec<Route>,
}

impl RouteFilter {
    pub fn apply(&self, routes: &[Route]) -> Routes {
        let matching: Vec<_> = routes.iter().filter(|route| self.matches(route)).collect();
        let count = |holds: &dyn Fn(&Route) -> bool| matching.iter().filter(|route| holds(route)).count();
        Routes {
            count: matching.len(),
            hurt: count(&|route| route.hurt.is_some()),
            starting: count(&|route| Some(route.from) == self.node),
            ending: count(&|route| Some(route.to) == self.node && route.from != route.to),
            first: matching.iter().copied().take(MAX_ROUTES).cloned().collect(),
        }
    }

    fn matches(&self, route: &Route) -> bool {
        let mut hops = route.paths.iter().flat_map(|(path, _)| path.windows(2));
        let mut nodes = route.paths.iter().flat_map(|(path, _)| path.iter()).chain([&route.from, &route.to]);
        self.from.is_none_or(|from| from == route.from)
            && self.to.is_none_or(|to| to == route.to)
            && self.node.is_none_or(|node| nodes.any(|other| *other == node))
            && self.a.zip(self.b).is_none_or(|(a, b)| hops.any(|hop| hop == [a, b] || hop == [b, a]))
    }
}
