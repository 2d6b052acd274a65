//! Draws a disaster recovery: any set of nodes, often all, goes back to copies of its disks.

use keybraid_core::{MILLISECOND, Micros, NodeId, SECOND};
use keybraid_model::Network;
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::draw::{Losses, pick};
use super::mishaps::Planned;
use crate::world::{Crash, DiskFate, Fault};

/// With [`Losses::Few`], a restore lasts this long for each start before it.
const CLOCK_PER_START: Micros = 2400 * MILLISECOND;

/// Adds to a seed's `faults`. `master` is a node that spends key.
pub(super) fn draw(
    network: &Network,
    master: NodeId,
    copied_at: Micros,
    losses: Losses,
    faults: &mut Vec<Planned>,
    rng: &mut ChaCha8Rng,
) {
    let has = |is_it: &dyn Fn(&Fault) -> bool| faults.iter().any(|planned| is_it(&planned.fault));
    let changes = has(&|fault| matches!(fault.kind(), Fault::Witnesses { .. }));
    let is_many = changes && has(&|fault| fault.loses_disk_of(master))
        || has(&|fault| matches!(fault.kind(), Fault::ClockJump { .. }));
    if !rng.random_ratio(1, 4) || is_many && losses == Losses::Few {
        return;
    }
    let mut nodes: Vec<_> = network.node_ids().collect();
    nodes.shuffle(rng);
    let all = nodes.clone();
    if rng.random_ratio(1, 3) {
        nodes.truncate(rng.random_range(2..nodes.len()));
    }
    // A second copy is taken once the stamps are well past any that a restore of the first will reach.
    let second_copy = rng.random_ratio(1, 4).then_some(copied_at + 12 * SECOND);
    let drought_from = second_copy.unwrap_or(copied_at);
    let spent_at = drought_from + rng.random_range(SECOND..6 * SECOND);
    // A restart empties the working pools, so even light traffic must draw on the reserves.
    faults.push(restart(master, drought_from + 100 * MILLISECOND));
    let disk = pick(rng, &[DiskFate::CopyFrom(copied_at), DiskFate::CopyFrom(copied_at), DiskFate::Kept]);
    let mut at = restore(faults, &nodes, spent_at, disk, losses) + rng.random_range(0..2 * SECOND);

    if let Some(copied_at) = second_copy {
        // Restored nodes must not vouch for a copy from the history that was abandoned.
        let (neighbour, _) = pick(rng, network.topology().neighbours(master));
        at = restore(faults, &[master, neighbour], at, DiskFate::CopyFrom(copied_at), losses);
    } else if rng.random_ratio(2, 3) {
        // Nor come to vouch for one another by restarting in turn.
        for &node in &all {
            faults.push(restart(node, at));
            at += rng.random_range(100..600) * MILLISECOND;
        }
    }
    if rng.random_ratio(1, 3) {
        let may_be_copies = faults.iter().any(|planned| planned.fault.copies_a_disk());
        faults.push(Planned { at: at + SECOND, lasts: 1, fault: Fault::Thaw { discard: may_be_copies } });
    }
    // With no fresh key, nodes spend their reserves: before the restore, and again after it.
    faults.push(Planned { at: drought_from, lasts: spent_at - drought_from, fault: Fault::DevicesDown });
    faults.push(Planned { at: at + SECOND / 2, lasts: 4 * SECOND, fault: Fault::DevicesDown });
    faults.sort_by_key(|planned| planned.at);
}

fn restart(node: NodeId, at: Micros) -> Planned {
    Planned { at, lasts: 50 * MILLISECOND, fault: Fault::Kill(node, Crash::default()) }
}

/// Returns when the nodes are back.
fn restore(
    faults: &mut Vec<Planned>,
    nodes: &[NodeId],
    at: Micros,
    disk: DiskFate,
    losses: Losses,
) -> Micros {
    let starts = |node: &NodeId| faults.iter().filter(|planned| planned.fault.restarts(*node)).count() as u64;
    let lasts = match losses {
        Losses::Few => CLOCK_PER_START * (1 + nodes.iter().map(starts).max().unwrap_or(0)),
        Losses::Any => 100 * MILLISECOND,
    };
    let kill = |&node| Planned { at, lasts, fault: Fault::Kill(node, Crash { disk, ..Crash::default() }) };
    faults.extend(nodes.iter().map(kill));
    at + lasts
}
