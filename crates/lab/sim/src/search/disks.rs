//! Looks for keys on the modelled disks, so that a verdict rests on what was really stored.

use keybraid_core::wire::{Place, Shares, StockId};
use keybraid_core::{KeyId, MachineId, NodeId, Role, Secret};

use crate::world::{Records, Which, World};

/// The places among the kinds of record of a reserve, one key, a page of 64, a deed, what a recorder keeps and a deposit,
/// which are part of the stored format.
pub(super) const RESERVE_RECORD: u8 = 3;
const KEY_RECORD: u8 = 5;
pub(super) const PAGE_RECORD: u8 = 11;
const DEED_RECORD: u8 = 19;
const RECORDED_RECORD: u8 = 20;
const DEPOSIT_RECORD: u8 = 24;

/// The master's node and the slave's.
type Ends = (NodeId, NodeId);

/// What has been seen of one key that its slave has yet to get.
#[derive(Clone)]
pub(super) struct Watch {
    key: Sighting,
    /// Its pads, which with its deed can stand in for it.
    parts: Vec<Sighting>,
    /// The keepers that had its deed at the last look.
    deposited_at: Vec<NodeId>,
    /// Or else the one whose second copy had it, and may be thrown away.
    deposited_at_copy: Option<NodeId>,
    /// The last of them lost its disk, and did not erase it.
    lost_deposits: bool,
    /// And then it was on no other disk either.
    lost_deed: bool,
}

/// What has been seen of a key, or of a pad of one, on the disks of its two nodes.
#[derive(Clone, Copy)]
struct Sighting {
    ends: Ends,
    id: KeyId,
    /// Whether each end's disk had it at the last look, and its second copy's too, since either may be thrown away.
    held: [bool; 2],
    /// At some moment it was on neither, although no node had erased it.
    went_with_disks: bool,
    /// A node removed it from a disk that nothing had replaced.
    was_erased: bool,
}

impl Watch {
    pub fn new(ends: Ends, id: KeyId, pads: &[Place]) -> Self {
        let key = Sighting { ends, id, held: [false; 2], went_with_disks: false, was_erased: false };
        let pad = |&(stock, id): &Place| Sighting { ends: (ends.0, stock.destination), id, ..key };
        Self {
            key,
            parts: pads.iter().map(pad).collect(),
            deposited_at: Vec::new(),
            deposited_at_copy: None,
            lost_deposits: false,
            lost_deed: false,
        }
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
        [&mut self.key]
            .into_iter()
            .chain(&mut self.parts)
            .for_each(|seen| seen.look(world, struck, |_| true));
        self.look_for_deed(world, struck);
    }

    fn look_for_deed(&mut self, world: &World, struck: Option<NodeId>) {
        let has = |node, name: &Vec<u8>| {
            world.machines_of(node).any(|it| world.machine_disk(it).contains_key(name))
        };
        let deposit = |pad: &Sighting| encode((DEPOSIT_RECORD, stock_of(pad.ends, pad.id), pad.id));
        let keepers = self.parts.iter().filter(|pad| has(pad.ends.1, &deposit(pad)));
        let last = std::mem::replace(&mut self.deposited_at, keepers.map(|pad| pad.ends.1).collect());
        let is_at_copy = |pad: &&Sighting| {
            world.second_copys_disk(pad.ends.1).is_some_and(|disk| disk.contains_key(&deposit(pad)))
        };
        let copy = self.parts.iter().find(is_at_copy).map(|pad| pad.ends.1);
        let went_with_copy = std::mem::replace(&mut self.deposited_at_copy, copy)
            .is_some_and(|keeper| last.is_empty() && world.second_copy(keeper).is_none());
        self.lost_deposits = self.deposited_at.is_empty()
            && (self.lost_deposits || went_with_copy || struck.is_some_and(|it| last == [it]));
        let Sighting { ends, id, .. } = self.key;
        let deed = (DEED_RECORD, stock_of(ends, id), id.untagged());
        self.lost_deed |= self.lost_deposits
            && self.key.went_with_disks
            && !has(ends.0, &encode(deed))
            && !world.node_ids().any(|node| has(node, &encode((RECORDED_RECORD, ends.0, deed))));
    }

    /// Whether it would have gone with the disks, but for a second copy that nobody has heard from yet.
    pub fn is_out_of_reach(&self, world: &World) -> bool {
        let mut seen = self.clone();
        for sighting in [&mut seen.key].into_iter().chain(&mut seen.parts) {
            sighting.look(world, None, |node| !world.has_unheard_copy(node));
        }
        <[_; 2]>::from(self.key.ends).into_iter().any(|node| world.has_unheard_copy(node))
            && seen.went_with_disks()
    }

    pub fn went_with_disks(&self) -> bool {
        self.key.went_with_disks
            && (self.parts.is_empty() || self.lost_deed || self.parts.iter().any(|part| part.went_with_disks))
    }
}

impl Sighting {
    fn look(&mut self, world: &World, struck: Option<NodeId>, copy_counts: impl Fn(NodeId) -> bool) {
        let Self { ends, id, .. } = *self;
        let is_on = |disk: &Records| entry_on(disk, ends, id).flatten().is_some();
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
            is_anywhere |= holds || copy_holds == Some(true) && !has_stopped && copy_counts(node);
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

#[cfg(test)]
mod tests {
    use keybraid_core::{IssueRequest, Limits, Micros, SECOND};

    use super::*;
    use crate::search::Trial;
    use crate::world::{Crash, Cut, Delivery, DiskFate, Fault, Notice, Request};

    /// Returns any key that is issued meanwhile.
    fn wait(world: &mut World, time: Micros) -> Option<KeyId> {
        let until = world.now() + time;
        let issued = |notice| match notice {
            Notice::Answered(_, Some(Ok(served))) => Some(served.keys[0].0),
            _ => None,
        };
        std::iter::from_fn(|| world.run_until(until)).filter_map(issued).last()
    }

    /// T1351.
    #[test]
    fn a_key_that_only_a_second_copy_has_is_owed_once_that_copy_has_been_heard() {
        let (mut scenario, ends) = (Trial::draw(0).scenario, (NodeId(0), NodeId(1)));
        scenario.network.nodes.iter_mut().for_each(|node| node.standby = false);
        let world = &mut World::new(&scenario, Limits::default());
        wait(world, 10 * SECOND);
        let request = IssueRequest::new("master".into(), "slave".into(), ends.1);
        world.call(ends.0, Request::Issue(request), Delivery::Whole);
        let mut watch = Watch::new(ends, wait(world, SECOND).expect("the master gets a key"), &[]);
        let cut = world.begin(Fault::Cut(ends.0, Cut::CopyFromEveryone));
        world.begin(Fault::SecondCopy { node: ends.0, copy_is_left: false });
        wait(world, SECOND);
        for node in [ends.0, ends.1] {
            assert!(!watch.is_out_of_reach(world));
            let lose_disk = Fault::Kill(node, Crash { disk: DiskFate::Empty, ..Crash::default() });
            world.begin(lose_disk);
            watch.look(world, Some(node));
        }
        assert!(watch.is_out_of_reach(world));
        world.end(cut);
        wait(world, 2 * SECOND);
        watch.look(world, None);
        assert!(!watch.is_out_of_reach(world) && !watch.went_with_disks());
    }
}
