//! Looks for keys on the modelled disks, so that a verdict rests on what was really stored.

use keybraid_core::wire::{MaskId, MaskName, Shares, StockId};
use keybraid_core::{KeyId, MachineId, NodeId, Role, Secret};

use crate::world::{Records, Which, World};

/// The places among the kinds of record of a reserve, one key, a page of 64 and a mask, which are part of the stored format.
pub(super) const RESERVE_RECORD: u8 = 3;
const KEY_RECORD: u8 = 5;
pub(super) const PAGE_RECORD: u8 = 11;
const MASK_RECORD: u8 = 19;

/// The master's node and the slave's.
type Ends = (NodeId, NodeId);

/// What has been seen of one key that its slave has yet to get.
#[derive(Clone)]
pub(super) struct Watch {
    key: Sighting,
    /// Those at its keepers and its mask, which together can stand in for it.
    shares: Vec<Sighting>,
}

/// What has been seen of a key, or of a share or mask of one, on the disks of its two nodes.
#[derive(Clone, Copy)]
struct Sighting {
    ends: Ends,
    id: KeyId,
    /// A share is of use only with the memo that names this key.
    share_of: Option<KeyId>,
    /// It is this mask that is looked for.
    mask: Option<MaskName>,
    /// Whether each end's disk had it at the last look, and its second copy's too, since either may be thrown away.
    held: [bool; 2],
    /// At some moment it was on neither, although no node had erased it.
    went_with_disks: bool,
    /// A node removed it from a disk that nothing had replaced.
    was_erased: bool,
}

impl Watch {
    pub fn new(ends: Ends, id: KeyId, shares: Vec<(NodeId, KeyId)>, mask: Option<MaskId>) -> Self {
        let (held, went_with_disks, was_erased) = Default::default();
        let key = Sighting { ends, id, share_of: None, mask: None, held, went_with_disks, was_erased };
        let share =
            |(keeper, share)| Sighting { ends: (ends.0, keeper), id: share, share_of: Some(id), ..key };
        let mask = mask.filter(|mask| mask.holder != ends.0);
        let mask = mask.map(|it| Sighting { ends: (ends.0, it.holder), mask: Some(it.name), ..key });
        Self { key, shares: shares.into_iter().map(share).chain(mask).collect() }
    }

    /// `struck` has just stopped or started, and may have another disk.
    pub fn look(&mut self, world: &World, struck: Option<NodeId>) {
        [&mut self.key].into_iter().chain(&mut self.shares).for_each(|seen| seen.look(world, struck));
    }

    pub fn went_with_disks(&self) -> bool {
        self.key.went_with_disks
            && (self.shares.is_empty() || self.shares.iter().any(|share| share.went_with_disks))
    }
}

impl Sighting {
    fn look(&mut self, world: &World, struck: Option<NodeId>) {
        let Self { ends, id, share_of, mask, .. } = *self;
        let is_on = |disk: &Records| {
            if let Some(name) = mask {
                return disk.contains_key(&encode((MASK_RECORD, ends.0, name)));
            }
            let names = |key: KeyId| {
                let record = own_record(disk, ends, id).unwrap_or_default();
                record.array_windows().any(|run| run == key.untagged().0.as_bytes())
            };
            entry_on(disk, ends, id).flatten().is_some() && share_of.is_none_or(names)
        };
        let mut is_anywhere = false;
        for (node, held) in [ends.0, ends.1].into_iter().zip(&mut self.held) {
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
