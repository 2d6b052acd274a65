//! Dijkstra's search, at a cost that follows what it visits and not the size of the map.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::Hop;
use crate::{NodeId, Topology};

/// Gives a hop's cost, and where the search may go after it.
pub(super) trait Step: Fn(Hop, Next) -> Option<(f64, Next)> {}
impl<F: Fn(Hop, Next) -> Option<(f64, Next)>> Step for F {}

pub(super) struct Found {
    pub path: Vec<NodeId>,
    pub penalty: u32,
}

/// Where a search may go from the node that it has reached.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Next {
    Anywhere,
    /// It has met the first path at a relay that cannot be shared.
    OnlyBack,
}

/// A node and a [`Next`], packed as an index.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct State(u32);

impl State {
    fn new(node: NodeId, next: Next) -> Self {
        Self(2 * u32::from(node.0) + next as u32)
    }

    fn node(self) -> NodeId {
        NodeId((self.0 / 2) as u16)
    }

    fn next(self) -> Next {
        if self.0.is_multiple_of(2) { Next::Anywhere } else { Next::OnlyBack }
    }

    fn index(self) -> usize {
        self.0 as usize
    }
}

/// Penalties are summed apart from prices, or one would round away all the prices after it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Total {
    penalty: u32,
    /// Prices are never negative, so their bits sort as they do.
    price_bits: u64,
}

impl Total {
    fn plus(self, cost: f64) -> Self {
        let penalty = cost as u32;
        let price = f64::from_bits(self.price_bits) + (cost - f64::from(penalty));
        Self { penalty: self.penalty.saturating_add(penalty), price_bits: price.to_bits() }
    }
}

#[derive(Clone, Copy)]
struct BestWay {
    cost: Total,
    previous: State,
}

const UNREACHED: BestWay =
    BestWay { cost: Total { penalty: u32::MAX, price_bits: u64::MAX }, previous: State(0) };

thread_local! {
    /// By state. All are unreached between searches.
    static BEST: RefCell<Vec<BestWay>> = RefCell::default();
}

pub(super) fn search(topology: &Topology, from: NodeId, to: NodeId, step: impl Step) -> Option<Found> {
    let (mut best, mut visited) = (BEST.take(), Vec::with_capacity(64));
    best.resize(2 * topology.node_slots(), UNREACHED);
    let found = explore(topology, [from, to], step, &mut best, &mut visited);
    visited.into_iter().for_each(|state| best[state.index()] = UNREACHED);
    BEST.set(best);
    found
}

fn explore(
    topology: &Topology,
    [from, to]: [NodeId; 2],
    step: impl Step,
    best: &mut [BestWay],
    visited: &mut Vec<State>,
) -> Option<Found> {
    let start = State::new(from, Next::Anywhere);
    best.get_mut(start.index())?.cost = Total::default();
    visited.push(start);
    let mut frontier = BinaryHeap::with_capacity(64);
    frontier.push(Reverse((Total::default(), start)));
    while let Some(Reverse((cost_so_far, state))) = frontier.pop() {
        let at = state.node();
        if at == to {
            let previous = |&state: &State| (state != start).then(|| best[state.index()].previous);
            let mut path: Vec<_> = std::iter::successors(Some(state), previous).map(State::node).collect();
            path.reverse();
            return Some(Found { path, penalty: cost_so_far.penalty });
        }
        if cost_so_far > best[state.index()].cost {
            continue;
        }
        for &(neighbour, link) in topology.neighbours(at) {
            let Some((extra, next)) = step(Hop { from: at, to: neighbour, link }, state.next()) else {
                continue;
            };
            let (reached, cost) = (State::new(neighbour, next), cost_so_far.plus(extra));
            if cost < best[reached.index()].cost {
                best[reached.index()] = BestWay { cost, previous: state };
                frontier.push(Reverse((cost, reached)));
                visited.push(reached);
            }
        }
    }
    None
}
