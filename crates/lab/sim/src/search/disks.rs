//! Looks for keys on the modelled disks, so that a verdict rests on what was really stored.

use keybraid_core::wire::StockId;
use keybraid_core::{KeyId, MachineId, NodeId, Role, Secret};

use crate::world::{Which, World};

/// The places among the kinds of record of one key and of a page of 64, which are part of the stored format.
const KEY_RECORD: u8 = 5;
pub(super) const PAGE_RECORD: u8 = 11;

/// A key's ID and bytes.
pub(super) type Key = (KeyId, Secret);
/// The master's node and the slave's.
type Ends = (NodeId, NodeId);

/// Whether either end has the key on the disk that it runs from, or on one that it may start from.
pub(super) fn has_survived(world: &World, ends: Ends, key: &Key) -> bool {
    // Its bytes could be in a page by chance.
    if key.1.len() < 8 {
        return false;
    }
    // Peers may be comparing ledgers with a second copy, whose disk is another.
    [ends.0, ends.1].into_iter().filter(|node| world.second_copy(*node).is_none()).any(|node| {
        let active = world.resolve(node, Which::Active);
        let is_running = world.machine(active).is_some_and(|machine| machine.node().is_some());
        let mut disks = world.machines_of(node).filter(|machine| *machine == active || !is_running);
        disks.any(|machine| holds(world, machine, ends, key))
    })
}

/// A machine of the master's node whose disk must have these keys by the time they are acknowledged, and does not.
pub(super) fn lacking(world: &World, ends: Ends, keys: &[Key]) -> Option<MachineId> {
    let active = world.resolve(ends.0, Which::Active);
    let in_role = |id, role| world.machine(id).filter(|machine| machine.role() == role);
    // A second copy may have taken either machine's place.
    let serving = in_role(active, Role::Active).filter(|_| world.second_copy(ends.0).is_none())?;
    // One that has been replaced may not know it yet.
    if in_role(active.partner(), Role::Active).is_some() {
        return None;
    }
    let lacks = |machine: &MachineId| !keys.iter().all(|key| holds(world, *machine, ends, key));
    let standby = Some(active.partner()).filter(|id| in_role(*id, Role::Standby).is_some());
    Some(active).filter(lacks).or(standby.filter(lacks).filter(|_| serving.status().machine.covered))
}

fn holds(world: &World, machine: MachineId, (source, destination): Ends, (id, bytes): &Key) -> bool {
    let (_, grade) = id.origin().expect("a node issued it");
    let (stock, bits) = (StockId { source, destination, grade }, id.0.as_u128());
    // The serial's last six bits are the key's place in its page. The rest lie around the UUID's version.
    let page = ((bits >> 80) << 8 | (bits >> 68) & 0xff) as u64;
    let place = ((bits >> 64 & 0xf) << 2 | bits >> 60 & 3) as u8;
    let has = |name: Vec<u8>, wanted: Vec<u8>| {
        let record = world.machine_disk(machine).get(&name)?;
        Some(record.expose().windows(wanted.len()).any(|run| run == wanted))
    };
    let in_own_record = has(encode((KEY_RECORD, stock, id.untagged())), encode(bytes));
    in_own_record.or_else(|| has(encode((PAGE_RECORD, stock, page)), encode((place, bytes)))) == Some(true)
}

fn encode(value: impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(&value).expect("writing to a Vec cannot fail")
}
