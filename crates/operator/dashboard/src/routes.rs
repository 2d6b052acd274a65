//! Pairs of nodes: the way that their key takes, and which of them are going without.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use keybraid_config::admin_api::{RefusedGroup, RefusedPairs, StatusReport};
use keybraid_core::{Grade, NodeId, Path, Refusal};
use serde::{Deserialize, Serialize};

use crate::NodeView;
use crate::far::FarPairs;
use crate::readings::{Readings, kbps};
use crate::wants::in_words;

const MAX_ROUTES: usize = 100;
const MAX_GROUPS: usize = 200;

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
    /// Why at least one of its pairs of applications is going without.
    pub hurt: Option<&'static str>,
}

impl Route {
    /// Those where it starts, ends or passes.
    pub(crate) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.paths.iter().flat_map(|(path, _)| path.iter().copied()).chain([self.from, self.to])
    }
}

/// The pairs that all the machines name, the most urgent first. Both of a node's machines may name one pair.
pub(crate) fn refused<'a>(
    readings: &[Readings],
    far: impl Iterator<Item = &'a RefusedGroup>,
) -> RefusedPairs {
    let mut all = RefusedPairs::default();
    for StatusReport { refused, .. } in readings.iter().filter_map(Readings::latest) {
        all.pairs += refused.pairs;
        all.is_overloaded |= refused.is_overloaded;
        all.groups.extend_from_slice(&refused.groups);
        all.shut_out.extend_from_slice(&refused.shut_out);
    }
    for group in far {
        all.pairs += group.pairs;
        all.groups.push(group.clone());
    }
    without_repeats(all)
}

fn without_repeats(mut all: RefusedPairs) -> RefusedPairs {
    let (mut pairs, mut applications) = (HashSet::new(), HashSet::new());
    all.groups.sort_by_key(|group| Reverse(group.pairs));
    all.groups.retain(|group| {
        let repeats = group.named.iter().filter(|pair| !pairs.insert((*pair).clone())).count();
        let is_repeat = repeats > 0 && repeats == group.named.len();
        all.pairs -= if is_repeat { group.pairs } else { repeats };
        !is_repeat
    });
    all.shut_out.retain(|each| applications.insert((each.application.clone(), each.node)));
    all.groups.sort_by_key(|group| group.priority);
    all
}

/// Hurt ones first, and then the busiest. A node that is down keeps the routes that it had in `earlier`.
/// `refused` is cut to a size fit to send, once every group has marked its route.
pub(crate) fn routes<'a>(
    reports: impl Iterator<Item = &'a StatusReport>,
    far: &FarPairs,
    earlier: &[Route],
    nodes: &[NodeView],
    refused: &mut RefusedPairs,
) -> Vec<Route> {
    let is_down = |id: NodeId| {
        nodes.get(id.index()).is_some_and(|node| node.state.is_down() && !node.is_out_of_sight())
    };
    let reasons: HashMap<_, _> = far
        .refused()
        .chain(&refused.groups)
        .map(|group| ((group.nodes, group.priority), group.reason))
        .collect();
    refused.groups.truncate(MAX_GROUPS);
    let remembered = earlier.iter().filter(|route| is_down(route.from)).cloned();
    let mut routes: Vec<_> =
        reports.flat_map(routes_from).chain(remembered).chain(far.routes().cloned()).collect();
    for route in &mut routes {
        route.hurt = if is_down(route.from) {
            Some("source down")
        } else if far.is_silent(route.from) {
            Some("source not answering")
        } else if is_down(route.to) {
            Some(in_words(Refusal::PeerUnreachable))
        } else {
            reasons.get(&([route.from, route.to], route.grade.priority)).copied().map(in_words)
        };
    }
    routes.sort_by(|a, b| {
        b.hurt.is_some().cmp(&a.hurt.is_some()).then(b.demand_kbps.total_cmp(&a.demand_kbps))
    });
    routes
}

pub(crate) fn routes_from(report: &StatusReport) -> impl Iterator<Item = Route> {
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
        // Every pair can be found at its source, however many busier ones pass through there.
        let is_listed =
            |(rank, route): &(usize, &&Route)| *rank < MAX_ROUTES || Some(route.from) == self.node;
        Routes {
            count: matching.len(),
            hurt: count(&|route| route.hurt.is_some()),
            starting: count(&|route| Some(route.from) == self.node),
            ending: count(&|route| Some(route.to) == self.node && route.from != route.to),
            first: matching.iter().enumerate().filter(is_listed).map(|(_, &route)| route.clone()).collect(),
        }
    }

    fn matches(&self, route: &Route) -> bool {
        let mut hops = route.paths.iter().flat_map(|(path, _)| path.windows(2));
        self.from.is_none_or(|from| from == route.from)
            && self.to.is_none_or(|to| to == route.to)
            && self.node.is_none_or(|node| route.nodes().any(|other| other == node))
            && self.a.zip(self.b).is_none_or(|(a, b)| hops.any(|hop| hop == [a, b] || hop == [b, a]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pair_that_two_machines_refuse_is_one_pair() {
        let group = |masters: &[&str]| RefusedGroup {
            priority: Default::default(),
            nodes: [NodeId(0), NodeId(1)],
            reason: Refusal::PeerUnreachable,
            pairs: masters.len(),
            named: masters.iter().map(|master| [(*master).into(), "bob".into()]).collect(),
            ago_s: 0.0,
        };
        let groups = vec![group(&["alice"]), group(&["alice", "anna"]), group(&["ada"])];
        let all = without_repeats(RefusedPairs { pairs: 4, groups, ..Default::default() });
        assert_eq!((all.pairs, all.groups.len()), (3, 2));
    }

    #[test]
    fn a_quiet_pair_is_listed_at_its_source_behind_any_number_of_busy_ones() {
        let route = |from, to| Route {
            from: NodeId(from),
            to: NodeId(to),
            grade: Grade::default(),
            demand_kbps: 0.0,
            stock_bytes: 0,
            paths: Vec::new(),
            hurt: None,
        };
        let routes: Vec<_> = (1..300).map(|from| route(from, 0)).chain([route(0, 1)]).collect();
        let at_node = RouteFilter { from: None, to: None, node: Some(NodeId(0)), a: None, b: None };
        let listed = at_node.apply(&routes).first;
        assert_eq!((listed.len(), listed[MAX_ROUTES].from), (MAX_ROUTES + 1, NodeId(0)));
    }
}
