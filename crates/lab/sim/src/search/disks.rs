//! Looks for keys on the modelled disks, so that a verdict rests on what was really stored.

use keybraid_core::wire::{Place, Shares, StockId};
use keybraid_core::{KeyId, MachineId, NodeId, Role, Secret};

use crate::world::{Records, Which, World};

/// The places among the kinds of record of a reserve, one key, a page of 64, a deed and what a recorder keeps, which are part of the stored format.
pub(super) const RESERVE_RECORD: u8 = 3;
const KEY_RECORD: u8 = 5;
pub(super) const PAGE_RECORD: u8 = 11;
const DEED_RECORD: u8 = 19;
const RECORDED_RECORD: u8 = 20;

/// The master's node and the slave's.
type Ends = (NodeId, NodeId);

/// What has been seen of one key that its slave has yet to get.
#[derive(Clone)]
pub(super) struct Watch {
    key: Sighting,
    /// Its pads and its deed, which together can stand in for it.
    parts: Vec<Sighting>,
}

/// What has been seen of a key, or of a pad or deed of one, on the disks of its two nodes.
#[derive(Clone, Copy)]
struct Sighting {
    ends: Ends,
    id: KeyId,
    /// It is the key's deed that is looked for, and the second node is its recorder.
    is_deed: bool,
    /// Whether each end's disk had it at the last look, and its second copy's too, since either may be thrown away.
    held: [bool; 2],
    /// At some moment it was on neither, although no node had erased it.
    went_with_disks: bool,
    /// A node removed it from a disk that nothing had replaced.
    was_erased: bool,
    /// The second node had it, and then got a disk without it.
    left_second_with_disk: bool,
}

impl Watch {
    pub fn new(ends: Ends, id: KeyId, pads: &[Place], recorder: Option<NodeId>) -> Self {
        let (is_deed, held, went_with_disks, was_erased, left_second_with_disk) = Default::default();
        let key = Sighting { ends, id, is_deed, held, went_with_disks, was_erased, left_second_with_disk };
        let pad = |&(stock, id): &Place| Sighting { ends: (ends.0, stock.destination), id, ..key };
        let deed = recorder.filter(|_| !pads.is_empty()).map(|recorder| Sighting {
            ends: (ends.0, recorder),
            is_deed: true,
            ..key
        });
        Self { key, parts: pads.iter().map(pad).chain(deed).collect() }
    }

    /// `struck` has just stopped or started, and may have another disk.
    pub fn look(&mut self, world: &World, struck: Option<NodeId>) {
        // A standby that has the key takes the recorder's place.
        let (Sighting { ends, id, .. }, first) = (self.key, MachineId::first(self.key.ends.0));
        if !self.parts.is_empty()
            && world.machines_of(ends.0).count() == 2
            && [first, first.partner()].into_iter().all(|machine| holds(world, machine, ends, id))
        {
            self.parts.clear();
        }
        [&mut self.key].into_iter().chain(&mut self.parts).for_each(|seen| seen.look(world, struck));
    }

    pub fn went_with_disks(&self) -> bool {
        self.key.went_with_disks
            && (self.parts.is_empty() || self.parts.iter().any(|part| part.went_with_disks))
    }

    /// The same, and its deed was last on a recorder's disk that was lost. That need not be its first recorder.
    pub fn went_with_recorder(&self) -> bool {
        self.key.went_with_disks
            && self
                .parts
                .iter()
                .any(|part| part.is_deed && part.went_with_disks && part.left_second_with_disk)
    }
}

impl Sighting {
    fn look(&mut self, world: &World, struck: Option<NodeId>) {
        let Self { ends, id, is_deed, .. } = *self;
        let is_on = |disk: &Records| {
            if !is_deed {
                return entry_on(disk, ends, id).flatten().is_some();
            }
            let own = (ends.0, ends.0);
            let name = (DEED_RECORD, stock_of(own, id), id.untagged());
            own_record(disk, own, id).is_some()
                || [encode(name), encode((RECORDED_RECORD, ends.0, name))]
                    .iter()
                    .any(|it| disk.contains_key(it))
        };
        // A recorder erases the deed once its successor has it.
        let has_it =
            |node: &NodeId| world.machines_of(*node).any(|machine| is_on(world.machine_disk(machine)));
        let others = (0..world.topology().node_slots() as u16).map(NodeId).filter(|node| *node != ends.0);
        if is_deed && let Some(recorder) = [ends.1].into_iter().chain(others).find(has_it) {
            self.ends.1 = recorder;
        }
        let (mut is_anywhere, second_held) = (false, self.held[1]);
        for (node, held) in [ends.0, self.ends.1].into_iter().zip(&mut self.held) {
            let copy_holds = world.second_copys_disk(node).map(is_on);
            let (active, is_running) = (world.resolve(node, Which::Active), is_running(world, node));
            let mut disks = world.machines_of(node).filter(|machine| *machine == active || !is_running);
            let holds = disks.any(|machine| is_on(world.machine_disk(machine)));
            self.was_erased |= *held && !holds && is_running && struck != Some(node);
            *held = holds && copy_holds != Some(false);
            // The copy that stops counts as a lost disk: nothing on it can reach another node.
            let has_stopped = world.second_copy(node).is_some_and(|copy| copy.role() == Role::Replaced);
            is_anywhere |= holds || copy_holds == Some(true) && !has_stopped;
        }
        if second_held {
            self.left_second_with_disk = !self.held[1]
                && world.machines_of(self.ends.1).any(|it| world.has_lost_disk_since(it, world.now()));
        }
        self.went_with_disks |= !is_anywhere && !self.was_erased;
    }
}

/// Whether this end is waiting to be sent the key again.
pub(super) fn awaits(world: &World, node: NodeId, ends: Ends, id: KeyId) -> bool {
    entry(world, world.resolve(node, Which::Active), ends, id) == Some(None)
}

/// A machine of the master's node whose disk must have these keys by the time they are acknowledged, and does not.
pub(super) fn lacking(world: &World, ends: Ends, keys: &[(KeyId, Secret)]) -> Option<MachineId> {
    let active = world.resolve(ends.0, Which::Active);
    let in_role = |id, role| world.machine(id).filter(|machine| machine.role() == role);
    // A second copy may have taken either machine's place.
    let serving = in_role(active, Role::Active).filter(|_| world.second_copy(ends.0).is_none())?;
    // One that has been replaced may not know it yet.
    if in_role(active.partner(), Role::Active).is_some() {
        return None;
    }
    let lacks = |machine: &MachineId| {
        !keys.iter().all(|(id, key)| entry(world, *machine, ends, *id) == Some(Some(key.expose())))
    };
    let standby = Some(active.partner()).filter(|id| in_role(*id, Role::Standby).is_some());
    Some(active).filter(lacks).or(standby.filter(lacks).filter(|_| serving.status().machine.covered))
}

pub(super) fn holds(world: &World, machine: MachineId, ends: Ends, id: KeyId) -> bool {
    entry(world, machine, ends, id).flatten().is_some()
}

/// As the stock's destination has it.
pub fn key_on_disk(world: &World, stock: StockId, id: KeyId) -> Option<Vec<u8>> {
    Some(entry(world, stock.destination.into(), (stock.source, stock.destination), id)??.to_vec())
}

fn is_running(world: &World, node: NodeId) -> bool {
    world.machine(world.resolve(node, Which::Active)).is_some_and(|machine| machine.node().is_some())
}

fn entry(world: &World, machine: MachineId, ends: Ends, id: KeyId) -> Option<Option<&[u8]>> {
    entry_on(world.machine_disk(machine), ends, id)
}

/// If the disk has an entry for the key, any bytes that are in it.
fn entry_on(disk: &Records, ends: Ends, id: KeyId) -> Option<Option<&[u8]>> {
    type Line<'a> = (u8, &'a [u8], bool, Option<([u8; 16], Shares)>);
    let (stock, bits) = (stock_of(ends, id), id.0.as_u128());
    // The serial's last six bits are the key's place in its page. The rest lie around the UUID's version.
    let page = ((bits >> 80) << 8 | (bits >> 68) & 0xff) as u64;
    let place = ((bits >> 64 & 0xf) << 2 | bits >> 60 & 3) as u8;
    if let Some(own) = own_record(disk, ends, id) {
        return Some(postcard::from_bytes(own).expect("it starts with the key"));
    }
    let lines: Vec<Line> =
        postcard::from_bytes(disk.get(&encode((PAGE_RECORD, stock, page)))?.expose()).expect("it is a page");
    lines.iter().find(|line| line.0 == place).map(|line| Some(line.1))
}

fn own_record(disk: &Records, ends: Ends, id: KeyId) -> Option<&[u8]> {
    disk.get(&encode((KEY_RECORD, stock_of(ends, id), id.untagged()))).map(Secret::expose)
}

fn stock_of((source, destination): Ends, id: KeyId) -> StockId {
    StockId { source, destination, grade: id.origin().expect("a node issued it").1 }
}

fn encode(value: impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(&value).expect("writing to a Vec cannot fail")
}
