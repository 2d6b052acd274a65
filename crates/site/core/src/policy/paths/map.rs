//! Keeps a search to its destination's corridor, unless the whole map may have a path with fewer penalties.
//!
//! So a corridor can cost a dearer path, but never a refusal, a second lane or a doubtful hop.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;

use super::Hop;
use super::dijkstra::{Next, Step, search};
use crate::levels::Corridors;
use crate::{Micros, NodeId, Topology};

#[derive(Clone, Copy)]
pub(in crate::policy) struct Map<'a> {
    pub topology: &'a Topology,
    /// Those of the node that paths start from, and the time.
    pub corridors: Option<(&'a Corridors, Micros)>,
}

impl<'a> From<&'a Topology> for Map<'a> {
    fn from(topology: &'a Topology) -> Self {
        Self { topology, corridors: None }
    }
}

impl Map<'_> {
    pub(super) fn search(self, from: NodeId, to: NodeId, step: impl Step) -> Option<Vec<NodeId>> {
        let (topology, areas) = (self.topology, &self.topology.areas);
        let ends = [from, to].map(|end| areas.of(end));
        // A node that is an area by itself has none to share with.
        let Some((corridors, now)) = self.corridors.filter(|_| areas.exits(ends[1]).is_some()) else {
            return Some(search(topology, from, to, step)?.path);
        };
        let mut relays = corridors.relays_to(ends[1], now);
        let is_inside = |node| ends.contains(&areas.of(node)) || relays.contains(&node);
        let near = search(topology, from, to, |hop: Hop, next| is_inside(hop.to).then(|| step(hop, next))?);
        let to_beat = near.as_ref().map_or(u32::MAX, |it| it.penalty);
        let penalty = |hop| Some(step(hop, Next::Anywhere)?.0 as u32);
        if to_beat == 0 || !may_beat(topology, [from, to], to_beat, penalty) {
            return Some(near?.path);
        }
        let path = search(topology, from, to, step)?.path;
        relays.extend(&path);
        Some(path)
    }
}

/// One end's part of [`may_beat`].
struct Flood {
    penalties: HashMap<NodeId, u32>,
    /// With the order of arrival, so that ties spread evenly.
    frontier: BinaryHeap<Reverse<(u32, usize, NodeId)>>,
}

/// Whether some path would have a lower penalty, if the areas between the two ends were free to cross.
///
/// It spreads from both ends by turns, so it stops as soon as the smaller side of an obstacle has been seen.
fn may_beat(
    topology: &Topology,
    ends: [NodeId; 2],
    to_beat: u32,
    penalty: impl Fn(Hop) -> Option<u32>,
) -> bool {
    let (areas, end_areas) = (&topology.areas, ends.map(|end| topology.areas.of(end)));
    let between = |node| Some(areas.of(node)).filter(|area| !end_areas.contains(area));
    let [mut this, mut other] = ends.map(|end| Flood {
        penalties: HashMap::from_iter([(end, 0)]),
        frontier: BinaryHeap::from([Reverse((0, 0, end))]),
    });
    let mut is_backward = false;
    while let Some(Reverse((so_far, _, at))) = this.frontier.pop()
        && other.frontier.peek().is_some_and(|Reverse((rest, ..))| so_far.saturating_add(*rest) < to_beat)
    {
        let exits = between(at).and_then(|area| areas.exits(area));
        let own = if exits.is_some() { &[] } else { topology.neighbours(at) };
        let own = own.iter().map(|&(to, link)| Hop { from: at, to, link });
        for hop in own.chain(exits.into_iter().flatten().copied()) {
            let travelled = if is_backward { Hop { from: hop.to, to: hop.from, ..hop } } else { hop };
            let Some(total) = penalty(travelled).map(|it| so_far.saturating_add(it)) else { continue };
            let next = between(hop.to).map_or(hop.to, |area| area.first());
            if other.penalties.get(&next).is_some_and(|rest| total.saturating_add(*rest) < to_beat) {
                return true;
            }
            if this.penalties.get(&next).is_none_or(|least| total < *least) {
                this.penalties.insert(next, total);
                this.frontier.push(Reverse((total, this.penalties.len(), next)));
            }
        }
        (this, other, is_backward) = (other, this, !is_backward);
    }
    false
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::policy::paths::cheapest;
    use crate::topology::areas::tests::{BLOCK, ring_of_cities};

    #[test]
    fn an_obstacle_at_either_end_or_across_the_trunks_brings_no_search_of_other_cities() {
        let (topology, from, to) = (ring_of_cities(40), NodeId(6), NodeId(20 * BLOCK + 7));
        let blocks: [&dyn Fn(Hop) -> bool; 3] = [&|hop| hop.from == from, &|hop| hop.to == to, &|hop| {
            [10, 30].map(|it| it * BLOCK + 27).contains(&hop.to.0)
        }];
        for (is_blocked, cost) in blocks.into_iter().flat_map(|it| [(it, None), (it, Some(2.0))]) {
            let corridors = Corridors::default();
            let map = Map { topology: &topology, corridors: Some((&corridors, 0)) };
            let earlier = cheapest(map, from, to, |_| Some(0.001)).unwrap();
            let path = cheapest(map, from, to, |hop| {
                let [near, far, source, destination] =
                    [hop.from, hop.to, from, to].map(|it| topology.areas.of(it));
                assert!(
                    near != far || [source, destination].contains(&far) || earlier.contains(&hop.to),
                    "{hop:?}"
                );
                if is_blocked(hop) { cost } else { Some(0.001) }
            });
            assert_eq!(path.is_some(), cost.is_some());
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 300, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_corridor_never_costs_a_path_or_a_penalty(
            from in 0..12 * BLOCK, to in 0..12 * BLOCK,
            troubles in prop::collection::vec(prop::collection::btree_map(0..12 * 46usize, prop::option::weighted(0.8, 1..3u32), 0..60), 4),
        ) {
            let (topology, corridors) = (ring_of_cities(12), Corridors::default());
            for trouble in troubles {
                let penalty = |link| trouble.get(&link).copied().unwrap_or(Some(0));
                let least = |corridors| {
                    let cost = |hop: Hop| Some(f64::from(penalty(hop.link)?) + 1e-4);
                    let path = cheapest(Map { topology: &topology, corridors }, NodeId(from), NodeId(to), cost)?;
                    path.windows(2).map(|hop| penalty(topology.link_index(hop[0], hop[1])?)).sum::<Option<u32>>()
                };
                prop_assert_eq!(least(Some((&corridors, 0))), least(None));
            }
        }
    }
}
