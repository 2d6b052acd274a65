//! Names the links that a shortage is down to, for operators. Nothing is decided by it.

use std::collections::{BTreeSet, BinaryHeap};

use crate::levels::Levels;
use crate::{LinkEnds, Micros, NodeId, Topology};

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
    let mut found = Vec::new();
    for &destination in short.iter().filter(|node| **node != from) {
        let Some(limit @ Some(_)) = best.get(destination.index()) else { continue };
        let (mut beyond, mut next) = (BTreeSet::from([destination]), vec![destination]);
        while let Some(node) = next.pop() {
            for &(to, link) in topology.neighbours(node) {
                if best[to.index()] > *limit {
                    found.push((destination, topology.links()[link].ends));
                } else if beyond.insert(to) {
                    next.push(to);
                }
            }
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LinkSpec;

    #[test]
    fn it_names_the_emptiest_link_of_each_path_and_none_that_leads_elsewhere() {
        let links = [(0, 1, 90), (1, 3, 2), (0, 2, 1), (2, 3, 80), (0, 4, 0)];
        let ends = |(a, b, _): (u16, u16, u64)| LinkEnds { leader: NodeId(a), follower: NodeId(b) };
        let specs = links.map(|link| LinkSpec { ends: ends(link), bytes_per_s: 1, generation: 0 });
        let topology = Topology::new(specs.into(), BTreeSet::new());
        let held =
            |index: usize| links.iter().find(|it| ends(**it) == topology.links()[index].ends).unwrap().2;
        let found = cuts(&topology, held, NodeId(0), &[NodeId(0), NodeId(3), NodeId(9)]);
        assert_eq!(BTreeSet::from_iter(found), [links[1], links[2]].map(|it| (NodeId(3), ends(it))).into());
    }
}
