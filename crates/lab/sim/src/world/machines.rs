//! Which host plays which machine, and what an operator can do about a node's standby.

use std::sync::Arc;

use keybraid_core::{
    Event as MachineEvent, Machine, MachineId, Machines, Micros, NodeId, Role, SECOND, Side,
};

use super::{Crash, DiskFate, HostId, World};

/// Each node has a host for each machine, and one for a second copy of either.
pub(super) const HOSTS_PER_NODE: usize = 3;
const ONE_COPY_STOPS_WITHIN: Micros = SECOND;

/// One of a node's machines, chosen when a fault begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Which {
    /// The one that last started the node.
    Active,
    Standby,
    Side(Side),
}

impl World {
    pub fn has_standby(&self, node: NodeId) -> bool {
        self.paired.contains(&node)
    }

    /// `None` while its process is down.
    pub fn machine(&self, id: MachineId) -> Option<&Machine> {
        self.hosts[self.host_of(id)].running_machine()
    }

    /// The second copy of one of this node's machines, while there is one.
    pub fn second_copy(&self, node: NodeId) -> Option<&Machine> {
        self.hosts[self.spare_host(node)].running_machine()
    }

    pub fn resolve(&self, node: NodeId, which: Which) -> MachineId {
        let active = self.last_active[node.index()];
        let side = match which {
            _ if !self.has_standby(node) => Side::First,
            Which::Active => active,
            Which::Standby => active.other(),
            Which::Side(side) => side,
        };
        MachineId { node, side }
    }

    /// Whether the node's machines know of the same moves.
    pub fn agree_on_moves(&self, node: NodeId) -> bool {
        let moves = |machine| &self.hosts[self.host_of(machine)].settings.in_force().moves;
        self.machines_of(node).all(|machine| *moves(machine) == self.config(node).moves)
    }

    /// Tells every machine, and then starts the new one with an empty disk.
    pub fn add_standby(&mut self, node: NodeId) {
        Arc::make_mut(&mut self.paired).insert(node);
        self.rearrange();
        self.start(self.host_of(MachineId { node, side: Side::Second }));
    }

    /// Stops the second machine and wipes its disk, and then tells every other.
    pub fn remove_standby(&mut self, node: NodeId) {
        let host = self.host_of(MachineId { node, side: Side::Second });
        self.stop(host, Crash { disk: DiskFate::Empty, ..Crash::default() });
        Arc::make_mut(&mut self.paired).remove(&node);
        self.rearrange();
    }

    /// Gives a machine the map from before any standby was added, or today's again.
    pub fn set_old_map(&mut self, machine: MachineId, is_old: bool) {
        let host = self.host_of(machine);
        self.hosts[host].has_old_map = is_old;
        self.rearrange_host(host);
    }

    /// An operator says that this node will never answer again.
    pub fn declare_gone(&mut self, node: NodeId) {
        Arc::make_mut(&mut self.gone).insert(node);
        self.rearrange();
    }

    pub fn hand_over(&mut self, node: NodeId) {
        self.command(self.resolve(node, Which::Active), MachineEvent::HandOver);
    }

    /// An operator says that this machine's partner has stopped.
    pub fn take_over(&mut self, machine: MachineId) {
        self.command(machine, MachineEvent::TakeOver);
    }

    /// Starts another process with this machine's identity, on other ports and a copy of its disk.
    pub(super) fn start_copy(&mut self, machine: MachineId) {
        let (original, spare) = (self.host_of(machine), self.spare_host(machine.node));
        if self.process(spare).is_none() {
            self.has_made_copies = true;
            self.hosts[spare] = self.hosts[original].copy_into(&self.hosts[spare]);
            self.start(spare);
        }
    }

    /// Stops one of the two. If the copy is left, it is given the original's address.
    pub(super) fn end_copy(&mut self, node: NodeId, copy_is_left: bool) {
        let spare = self.spare_host(node);
        let original = self.host_of(self.hosts[spare].machine);
        let goes_on =
            |host: HostId| self.hosts[host].running_machine().is_some_and(|it| it.role() != Role::Replaced);
        let was_calm = self.faults.is_empty() && self.now >= self.disturbed_at + ONE_COPY_STOPS_WITHIN;
        if was_calm && goes_on(original) && goes_on(spare) {
            self.misbehaved(node, "neither of two copies of it stopped".into());
        }
        let is_whole = self.process(original).is_some() && !self.hosts[original].paused;
        if copy_is_left && is_whole && self.process(spare).is_some() {
            (self.hosts[original].is_spare, self.hosts[spare].is_spare) = (true, false);
            self.note_incarnation(spare);
        }
        self.stop(self.spare_host(node), Crash::default());
        self.on_record_lost(node);
    }

    pub(super) fn hosts_of(&self, node: NodeId) -> std::ops::Range<HostId> {
        HOSTS_PER_NODE * node.index()..HOSTS_PER_NODE * (node.index() + 1)
    }

    /// The host at this machine's address.
    pub(super) fn host_of(&self, machine: MachineId) -> HostId {
        if !self.has_made_copies {
            return self.hosts_of(machine.node).start + usize::from(machine.side == Side::Second);
        }
        let is_it = |host: &HostId| self.hosts[*host].machine == machine && !self.hosts[*host].is_spare;
        self.hosts_of(machine.node).find(is_it).expect("each machine has a host")
    }

    pub(super) fn spare_host(&self, node: NodeId) -> HostId {
        self.hosts_of(node).find(|host| self.hosts[*host].is_spare).expect("each node has a spare host")
    }

    /// With the arbiters, which the topology may lack.
    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.last_active.len() as u16).map(NodeId)
    }

    pub fn machines_of(&self, node: NodeId) -> impl Iterator<Item = MachineId> + use<> {
        let first = MachineId::first(node);
        [first, first.partner()].into_iter().take(1 + usize::from(self.has_standby(node)))
    }

    pub(super) fn arrangement(&self, host: HostId) -> Machines {
        let paired = if self.hosts[host].has_old_map { Arc::default() } else { self.paired.clone() };
        let MachineId { node, side } = self.hosts[host].machine;
        let former_witnesses = self.former_witnesses.get(&node).cloned().unwrap_or_default();
        Machines { side, paired, gone: self.gone.clone(), former_witnesses, keeps_a_register: false }
    }

    fn rearrange(&mut self) {
        (0..self.hosts.len()).for_each(|host| self.rearrange_host(host));
    }

    pub(super) fn rearrange_host(&mut self, host: HostId) {
        if let Some(process) = self.process(host) {
            self.tell(0, process, MachineEvent::Rearrange(self.arrangement(host)));
        }
    }

    /// Gives a running machine an event that its driver would.
    pub fn command(&mut self, machine: MachineId, event: MachineEvent) {
        if let Some(process) = self.process(self.host_of(machine)) {
            self.tell(0, process, event);
        }
    }
}
