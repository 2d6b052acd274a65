//! Judges whether a machine that starts its node has the waiting keys that its partner's disk has.

use keybraid_core::{KeyId, MachineId, Micros, NodeId, SECOND};

use super::disks;
use super::order::Order;
use crate::world::{Which, World};

/// An heir has been sent the pads of its deeds within this long. A failed partner stays away for longer.
const BACK_WITHIN: Micros = SECOND / 2;

/// The keys that heirs have started without, each with its machine and the time by which that must have it.
#[derive(Default)]
pub(super) struct LeftBehind(Vec<(MachineId, KeyId, Micros)>);

impl LeftBehind {
    /// Only an heir may lack any, and only those between two applications of its own node, which need no bind.
    pub fn on_start(
        &mut self,
        world: &World,
        orders: &[Order],
        machine: MachineId,
        is_heir: bool,
    ) -> Option<String> {
        let node = machine.node;
        for (ends, id) in waiting(orders).filter(|(ends, _)| [ends.0, ends.1].contains(&node)) {
            let has = |machine| disks::holds(world, machine, ends, id);
            if has(world.resolve(node, Which::Standby)) && !has(machine) {
                if !is_heir || ends != (node, node) {
                    return Some(format!("node {} started without {id}, which its other disk has", node.0));
                }
                self.0.push((machine, id, world.now() + BACK_WITHIN));
            }
        }
        None
    }

    pub fn check(&mut self, world: &World, orders: &[Order]) -> Option<String> {
        let is_lacking = |&(machine, id, _): &(MachineId, KeyId, Micros)| {
            waiting(orders).any(|(ends, it)| it == id && !disks::holds(world, machine, ends, id))
        };
        let (machine, id, _) = self.0.extract_if(.., |(.., due)| world.now() >= *due).find(is_lacking)?;
        Some(format!("node {}'s heir started without {id}, and has not got it back", machine.node.0))
    }
}

/// Each key that its slave has yet to be sent, with the master's node and the slave's.
fn waiting(orders: &[Order]) -> impl Iterator<Item = ((NodeId, NodeId), KeyId)> {
    let orders = orders.iter().filter(|order| !order.closed && order.unread.is_none());
    orders.flat_map(|order| order.ids.iter().filter_map(|id| Some((order.ends?, *id))))
}
