//! Names the links that a shortage is down to, for operators. Nothing is decided by it.

use std::collections::BinaryHeap;

use crate::levels::Levels;
use crate::{LinkEnds, Micros, NodeId, Topology};

/// Each takes a search of the network, in one turn of the engine. Destinations behind other cuts get no links.
const MAX_CUTS: usize = 32;
const MAX_LINKS_OF_A_CUT: usize = 8;

/// For each destination, the cut between `from` and it whose fullest link is the emptiest.
pub(crate) fn scarce_links(
    levels: &Levels,
    now: Micros,
    from: NodeId,
    short: &[NodeId],
) -> Vec<(NodeId, LinkEnds)> {
    let held_ms =
        |link| levels.quote(link, now).map_or(0, |it| (1e3 * it.whole_level() as f32 / it.second()) as u64);
    if short.is_empty() { Vec::new() } else { cuts(&levels.topology, held_ms, from, short) }
}

fn cuts(
    topology: &Topology,
    held: impl Fn(usize) -> u64,
    from: NodeId,
    short: &[NodeId],
) -> Vec<(NodeId, LinkEnds)> {
    // What the emptiest link holds, on the best path to each node.
    let mut best = vec![None; topology.node_slots().max(from.index() + 1)];
    let mut next = BinaryHeap::from([(u64::MAX, from)]);
    while let Some((least, node)) = next.pop() {
        if best[node.index()].is_none() {
            best[node.index()] = Some(least);
            next.extend(topology.neighbours(node).iter().map(|&(to, link)| (least.min(held(link)), to)));
        }
    }
    let is_reached = |node: &NodeId| *node != from && best.get(node.index()).is_some_and(Option::is_some);
    let (mut found, mut left) = (Vec::new(), Vec::from_iter(short.iter().copied().filter(is_reached)));
    for _ in 0..MAX_CUTS {
        let Some(&first) = left.first() else { break };
        let (limit, mut next, mut cut) = (best[first.index()], vec![first], Vec::new());
        let mut is_beyond = vec![false; best.len()];
        is_beyond[first.index()] = true;
        while let Some(node) = next.pop() {
            for &(to, link) in topology.neighbours(node) {
                if best[to.index()] > limit {
                    cut.push(topology.links()[link].ends);
                } else if !std::mem::replace(&mut is_beyond[to.index()], true) {
                    next.push(to);
                }
            }
        }
        for destination in left.extract_if(.., |node| is_beyond[node.index()] && best[node.index()] == limit)
        {
            found.extend(cut.iter().take(MAX_LINKS_OF_A_CUT).map(|link| (destination, *link)));
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::LinkSpec;

    #[test]
    fn it_names_the_emptiest_link_of_each_path_and_none_that_leads_elsewhere() {
        let links = [(0, 1, 90), (1, 3, 2), (0, 2, 1), (2, 3, 80), (0, 4, 0)];
        let ends = |(a, b, _): (u16, u16, u64)| LinkEnds { leader: NodeId(a), follower: NodeId(b) };
        let specs =
            links.map(|link| LinkSpec { ends: ends(link), bytes_per_s: 1, burst_s: 0, generation: 0 });
        let topology = Topology::new(specs.into(), BTreeSet::new());
        let held =
            |index: usize| links.iter().find(|it| ends(**it) == topology.links()[index].ends).unwrap().2;
        let found = cuts(&topology, held, NodeId(0), &[NodeId(0), NodeId(3), NodeId(9)]);
        assert_eq!(BTreeSet::from_iter(found), [links[1], links[2]].map(|it| (NodeId(3), ends(it))).into());
    }
}
