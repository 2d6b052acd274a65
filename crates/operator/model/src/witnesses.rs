//! Chooses each node's witnesses: the nodes that vouch for its disk, and vote on which of its machines serves.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use keybraid_core::quorum::{half, is_quorum};
use keybraid_core::{NodeId, Topology};

use crate::Network;
use crate::exposure::{Hosts, fewest_hosts};

/// Enough that two can fail at once, few enough that noting a write stays cheap.
const MOST: usize = 5;
/// A node further off is in another city. This takes in a trunk's next three relays each way.
const NEAR_KM: f64 = 250.0;
/// A network whose usual link is long has no cities, and a site there would lose its only voters without standbys.
const NEAR_LINKS: f64 = 10.0;

/// What the choice needs to know of a node.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub at_km: [f64; 2],
    pub hosts: Hosts,
    pub has_standby: bool,
    /// It will not come back.
    pub is_gone: bool,
}

pub struct Candidates {
    topology: Topology,
    /// By node number.
    nodes: Vec<Candidate>,
    /// The nodes that have no links, and so exist to vote.
    arbiters: Vec<NodeId>,
    /// The size of a city.
    near_km: f64,
}

impl Network {
    pub fn candidates(&self) -> Candidates {
        let candidate = |node: &crate::Node| Candidate {
            at_km: node.at_km,
            hosts: node.hosts(),
            has_standby: node.standby,
            is_gone: false,
        };
        Candidates::new(self.topology(), self.nodes.iter().map(candidate).collect())
    }
}

impl Candidates {
    pub fn new(topology: Topology, nodes: Vec<Candidate>) -> Self {
        let is_arbiter = |(node, id): &(&Candidate, NodeId)| {
            topology.neighbours(*id).is_empty() && !node.has_standby && !node.is_gone
        };
        let arbiters = nodes.iter().zip((0..=u16::MAX).map(NodeId)).filter(is_arbiter).map(|(_, id)| id);
        let new = Self { arbiters: arbiters.collect(), topology, nodes, near_km: NEAR_KM };
        let mut lengths =
            Vec::from_iter(new.topology.links().iter().map(|it| new.km(it.ends.leader, it.ends.follower)));
        lengths.sort_by(|a, b| b.total_cmp(a));
        let usual_km = lengths.get(lengths.len() / 2).copied().unwrap_or(0.0);
        Self { near_km: NEAR_KM.max(NEAR_LINKS * usual_km), ..new }
    }

    /// They are [near](Self::reach_km), even if that leaves fewer.
    ///
    /// A node without a standby gets those fewest hops away, which a partition is least likely to part
    /// from it, unless it would lose its quorum with their first machines. One with a standby always gets the nearest
    /// that have none, since the others may lose a machine just when it does. It passes over those that share a host, if it then takes more hosts to stop it.
    pub fn witnesses(&self, node: NodeId) -> Vec<NodeId> {
        if !self.has_standby(node) {
            let nearest = self.without_a_tie(node, self.by_hops(node).take(MOST).collect());
            let is_weak = self.count_paired(&nearest) > 0 && !self.outlasts_first_machines(&nearest);
            let single = is_weak.then(|| self.voters(node, |_| true));
            return single.filter(|list| self.outlasts_first_machines(list)).unwrap_or(nearest);
        }
        let plain = self.voters(node, |_| true);
        if self.hosts_to_stop(node, &plain) > half(plain.len()) {
            return plain;
        }
        let own = self.nodes[node.index()].hosts.iter().flatten().collect();
        let apart = [BTreeSet::new(), own].map(|mut taken| {
            self.voters(node, |other| {
                self.nodes[other.index()].hosts[0].as_ref().is_none_or(|it| taken.insert(it))
            })
        });
        let choices = [plain].into_iter().chain(apart);
        choices.min_by_key(|list| Reverse(self.hosts_to_stop(node, list))).unwrap_or_default()
    }

    /// `accepts` is asked about each node once, best first.
    fn voters(&self, node: NodeId, mut accepts: impl FnMut(NodeId) -> bool) -> Vec<NodeId> {
        let single = self.nearest_without_standby(node, &mut accepts);
        // Two outvote a third. One cannot, and must not be the only witness of a whole network.
        let places = [MOST, MOST, 3].get(single.len()).map_or(single.len(), |places| *places);
        let paired = self.by_hops(node).filter(|other| self.has_standby(*other) && accepts(*other));
        self.without_a_tie(node, single.into_iter().chain(paired).take(places).collect())
    }

    /// A majority of four is no easier to find than one of three, nor of two than of one.
    fn without_a_tie(&self, node: NodeId, mut chosen: Vec<NodeId>) -> Vec<NodeId> {
        let is_tied = chosen.len() == 2 && self.has_standby(node) && self.count_paired(&chosen) == 1;
        if chosen.len() == 4 || is_tied {
            chosen.pop();
        }
        chosen
    }

    /// Whether [`witnesses`](Self::witnesses) would serve the node better than those that it has.
    pub fn can_improve(&self, node: NodeId, witnesses: &[NodeId]) -> bool {
        let single = |list: &[NodeId]| list.len() - self.count_paired(list);
        let chosen = self.witnesses(node);
        let has_better_voters = || {
            single(&chosen) > single(witnesses)
                || self.count_paired(&chosen) == 0 && self.count_paired(witnesses) > 0
                || self.hosts_to_stop(node, &chosen) > self.hosts_to_stop(node, witnesses)
        };
        let reach_km = self.reach_km(node);
        let has_far = witnesses.iter().any(|witness| self.km(node, *witness) > reach_km);
        witnesses.iter().any(|witness| self.nodes[witness.index()].is_gone)
            || !chosen.is_empty()
                && (witnesses.is_empty()
                    || has_far
                    || self.has_standby(node) && has_better_voters()
                    || self.count_paired(witnesses) > 0
                        && self.outlasts_first_machines(&chosen)
                        && !self.outlasts_first_machines(witnesses))
    }

    fn hosts_to_stop(&self, site: NodeId, voters: &[NodeId]) -> usize {
        fewest_hosts(site, voters, |node| &self.nodes[node.index()].hosts, |_| String::new()).len()
    }

    fn km(&self, a: NodeId, b: NodeId) -> f64 {
        let [[ax, ay], [bx, by]] = [a, b].map(|node| self.nodes[node.index()].at_km);
        (ax - bx).hypot(ay - by)
    }

    /// How far off a node's witnesses may be. One that is alone in its city gets those of the nearest.
    fn reach_km(&self, node: NodeId) -> f64 {
        let linked = self.topology.neighbours(node).iter().map(|(peer, _)| peer);
        let others = linked.chain(self.arbiters.iter().filter(|_| self.has_standby(node)));
        let there = others.filter(|other| !self.nodes[other.index()].is_gone);
        let nearest = there.map(|other| self.km(node, *other)).fold(f64::INFINITY, f64::min);
        if nearest <= self.near_km { self.near_km } else { nearest + self.near_km }
    }

    fn has_standby(&self, node: NodeId) -> bool {
        self.nodes[node.index()].has_standby
    }

    /// Whether those without standbys are a quorum, in a list long enough for the fault budget.
    fn outlasts_first_machines(&self, list: &[NodeId]) -> bool {
        list.len() >= 3 && is_quorum(list, |it| !self.has_standby(it))
    }

    fn count_paired(&self, list: &[NodeId]) -> usize {
        list.iter().filter(|node| self.has_standby(**node)).count()
    }

    fn nearest_without_standby(&self, node: NodeId, mut accepts: impl FnMut(NodeId) -> bool) -> Vec<NodeId> {
        let linked = self.by_hops(node).filter(|it| !self.has_standby(*it) && accepts(*it));
        let mut found = Vec::from_iter(linked.take(MOST));
        if !self.arbiters.is_empty() {
            // No hops lead to an arbiter, so distance decides.
            let (km, reach_km) = (|other: &NodeId| self.km(node, *other), self.reach_km(node));
            found
                .extend(self.arbiters.iter().filter(|arbiter| km(arbiter) <= reach_km && accepts(**arbiter)));
            found.sort_by(|a, b| km(a).total_cmp(&km(b)));
            found.truncate(MOST);
        }
        found
    }

    /// Every near node that links lead to and that is not gone, nearest first.
    fn by_hops(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let (mut seen, mut frontier) = (BTreeSet::from([node]), VecDeque::from([node]));
        let reach_km = self.reach_km(node);
        let reached = std::iter::from_fn(move || {
            let next = frontier.pop_front()?;
            let neighbours = self.topology.neighbours(next).iter().map(|(peer, _)| *peer);
            frontier.extend(neighbours.filter(|peer| self.km(node, *peer) <= reach_km && seen.insert(*peer)));
            Some(next)
        });
        reached.skip(1).filter(|other| !self.nodes[other.index()].is_gone)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Link, Node};

    /// A line of nodes: `s` has a standby, `r` has none, and `a` has no links either.
    fn line(kinds: &str) -> Candidates {
        let node = |(kind, x)| Node { standby: kind == 's', at_km: [f64::from(x), 0.0], ..Node::default() };
        let linked = kinds.trim_end_matches('a').len() as u16;
        let links = (1..linked).map(|to| Link::simulated(NodeId(to - 1), NodeId(to), 1.0, 0.0));
        let nodes = kinds.chars().zip(0..).map(node).collect();
        Network { nodes, links: links.collect(), ..Network::default() }.candidates()
    }

    #[test]
    fn a_node_gets_a_majority_that_has_no_standbys_where_there_are_enough() {
        let cases: [(&str, &[u16]); 13] = [
            ("rsssrrr", &[4, 5, 6]),
            ("rssrrrr", &[1, 2, 3, 4, 5]),
            ("rssssr", &[1, 2, 3, 4, 5]),
            ("rsssaaa", &[4, 5, 6]),
            ("ssrsrrrrr", &[2, 4, 5, 6, 7]),
            ("sssrrrr", &[3, 4, 5]),
            ("ssssssrr", &[6, 7, 1]),
            ("ssssssr", &[6, 1, 2, 3, 4]),
            ("sssssss", &[1, 2, 3, 4, 5]),
            ("ssssaaa", &[4, 5, 6]),
            ("srsaa", &[1, 3, 4]),
            ("ssa", &[2]),
            ("s", &[]),
        ];
        for (kinds, expected) in cases {
            let chosen = line(kinds).witnesses(NodeId(0));
            assert_eq!(Vec::from_iter(chosen.iter().map(|id| id.0)), expected, "{kinds}");
            assert!(!line(kinds).can_improve(NodeId(0), &chosen), "{kinds}");
        }
    }

    #[test]
    fn a_node_takes_fewer_witnesses_before_it_takes_one_from_another_city() {
        let mut candidates = line("srrrrrra");
        for (far, km) in [(4, 5000.0), (5, 5010.0), (6, 11_000.0), (7, 5000.0)] {
            candidates.nodes[far].at_km[0] = km;
        }
        let cases: [(u16, &[u16]); 4] = [(0, &[1, 2, 3]), (3, &[2, 1, 0]), (4, &[5]), (6, &[5, 4])];
        for (node, expected) in cases {
            let chosen = candidates.witnesses(NodeId(node));
            assert_eq!(Vec::from_iter(chosen.iter().map(|id| id.0)), expected);
            assert!(!candidates.can_improve(NodeId(node), &chosen));
        }
        assert!(candidates.can_improve(NodeId(0), &[1, 2, 3, 4, 5].map(NodeId)));
    }

    #[test]
    fn a_list_is_kept_unless_another_would_survive_more() {
        let candidates = line("sssrrrrrr");
        assert!(candidates.can_improve(NodeId(0), &[1, 2, 3, 4, 5].map(NodeId)));
        assert!(candidates.can_improve(NodeId(0), &[8, 7, 6].map(NodeId)));
        assert!(!candidates.can_improve(NodeId(0), &[8, 7, 6, 5, 4].map(NodeId)));
        assert!(candidates.can_improve(NodeId(3), &[0, 1, 2].map(NodeId)));
        assert!(!candidates.can_improve(NodeId(3), &[0, 7, 8].map(NodeId)));
        assert!(candidates.can_improve(NodeId(3), &[]));
        assert!(line("ssaaa").can_improve(NodeId(0), &[NodeId(2)]));
    }

    #[test]
    fn voters_that_would_fail_with_one_of_the_sites_machines_are_passed_over() {
        let mut candidates = line("srrrrrr");
        for (node, host) in candidates.nodes.iter_mut().zip("AAAABCD".chars()) {
            node.hosts[0] = Some(host.into());
        }
        candidates.nodes[0].hosts[1] = Some("E".into());
        assert_eq!(candidates.witnesses(NodeId(0)), [4, 5, 6].map(NodeId));
        assert!(candidates.can_improve(NodeId(0), &[1, 2, 3, 4, 5].map(NodeId)));
        assert!(!candidates.can_improve(NodeId(0), &[4, 5, 6].map(NodeId)));
    }
}
