//! Draws the loss of one machine at every site that has two, as when a power feed fails.

use std::ops::Range;

use keybraid_core::{IssueRequest, MILLISECOND, Micros, NodeId, SECOND, Side};
use keybraid_model::Network;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::draw::{Habits, pick};
use super::mishaps::Planned;
use crate::world::{Crash, Fault, Which};

/// A seed that begins with a drill has only light traffic until its end, and no other fault.
pub(super) const DRILL: Range<Micros> = 4 * SECOND..14 * SECOND;
/// With so many nodes that have no standby, any machine of a site may be the one that is lost.
pub(super) const ENOUGH_VOTERS: usize = 3;

/// Some sites change roles, and then the feed fails and comes back.
pub(super) fn drill(network: &Network, standbys: &[NodeId], rng: &mut impl Rng) -> Vec<Planned> {
    let handed_over = Vec::from_iter(standbys.iter().filter(|_| rng.random_ratio(1, 3)));
    let hand_over =
        |node: &NodeId| Planned { at: DRILL.start + SECOND, lasts: 1, fault: Fault::HandOver(*node) };
    let mut faults = Vec::from_iter(handed_over.into_iter().map(hand_over));
    let at = DRILL.start + 3 * SECOND + rng.random_range(0..SECOND);
    faults.extend(loss(standbys, at, has_enough_voters(network), rng));
    faults
}

pub(super) fn has_enough_voters(network: &Network) -> bool {
    network.nodes.iter().filter(|node| !node.standby).count() >= ENOUGH_VOTERS
}

/// Unless `of_any_machine`, it takes the second machines.
pub(super) fn loss(
    standbys: &[NodeId],
    at: Micros,
    of_any_machine: bool,
    rng: &mut impl Rng,
) -> Vec<Planned> {
    let (first, second) = (Which::Side(Side::First), Which::Side(Side::Second));
    let choices: [&[Which]; 5] = [&[second], &[first], &[Which::Active], &[Which::Standby], &[first, second]];
    let among = if of_any_machine { pick(rng, &choices) } else { choices[0] };
    let [spread, return_spread] =
        [(); 2].map(|()| pick(rng, &[1, MILLISECOND, 50 * MILLISECOND, SECOND / 2]));
    let (lasts, kind) = (pick(rng, &[20, 300, 2500, 2500]) * MILLISECOND, rng.random_range(0..3));
    let lose = |&node: &NodeId| {
        let crash = Crash { silent: kind == 1, unsynced_survives: rng.random(), ..Crash::default() };
        let fault = if kind == 0 { Fault::Pause(node) } else { Fault::Kill(node, crash) };
        Planned {
            at: at + rng.random_range(0..spread),
            lasts: lasts + rng.random_range(0..return_spread),
            fault: fault.at(pick(rng, among)),
        }
    };
    standbys.iter().map(lose).collect()
}

/// A pair that asks for far less than any link makes, and makes no mistakes.
pub(super) fn light_pair(index: usize, ring: &[NodeId], rng: &mut impl Rng) -> Habits {
    let [node, slave_node] = ring.choose_multiple_array(rng).expect("a ring has three nodes");
    let request = IssueRequest {
        key_bytes: 16,
        ..IssueRequest::new(format!("master-{index}").into(), format!("slave-{index}").into(), slave_node)
    };
    Habits {
        node,
        other_request: request.clone(),
        request,
        servable: true,
        starts_at: DRILL.start / 2,
        gap: 100 * MILLISECOND,
        dawdle: 0,
        sends_idempotency_key: false,
        asks_status: false,
        flakiness: 0.0,
    }
}
