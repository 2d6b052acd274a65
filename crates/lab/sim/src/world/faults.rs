//! Everything that can be made to go wrong. Faults may overlap in any way.

use std::sync::Arc;

use keybraid_core::{Input, MILLISECOND, MachineId, Micros, NodeId, Topology};
use keybraid_model::{Line, LinkFault};

use super::{Event, HostId, Notice, Which, World};

/// How long a supervisor takes to restart a node that stopped itself.
const RESTART_DELAY: Micros = 200 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(u64);

/// A fault of a node strikes both of its machines, unless it is inside [`At`](Self::At).
#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// `link` indexes the network's links.
    Link {
        link: usize,
        fault: LinkFault,
    },
    /// The link simulator is down, and loses the key that it held.
    DevicesDown,
    /// The node restarts when no kill is left on it.
    Kill(NodeId, Crash),
    /// The node syncs `after_writes` more batches, and dies during the next.
    KillAtWrite {
        node: NodeId,
        after_writes: u32,
        crash: Crash,
        down_for: Micros,
    },
    /// Every write fails, so the node stops again each time that it is restarted.
    DiskFull(NodeId),
    SlowDisk {
        node: NodeId,
        sync_time: Micros,
    },
    /// No sync ends before the fault does.
    HungDisk(NodeId),
    Pause(NodeId),
    /// The process is asked to stop, as by SIGTERM. It starts again once it has, and the fault has ended.
    Terminate(NodeId),
    /// The wall clock jumps by this much, and back at the end.
    ClockJump {
        node: NodeId,
        by_ms: i64,
    },
    /// This node has been told that the link is retired, and will be told that it is back.
    Retire {
        link: usize,
        node: NodeId,
    },
    /// The node is given the first list of witnesses, and at the end the second.
    Witnesses {
        node: NodeId,
        lists: [Vec<NodeId>; 2],
    },
    /// A machine that loses its disk meanwhile gets back the settings of that disk's day, and goes by them to the end.
    OldSettings {
        node: NodeId,
        /// They are from before any standby was added.
        has_old_map: bool,
    },
    Partition(Partition),
    Noise(Noise),
    /// Its place says which machines it strikes.
    Line(Line),
    /// The node's machines cannot exchange messages with these. Applications and devices still reach them.
    Cut(NodeId, Cut),
    /// An operator has the active machine give way to its standby.
    HandOver(NodeId),
    /// Another process runs as one of the node's machines. At the end it stops, or the original does.
    SecondCopy {
        node: NodeId,
        copy_is_left: bool,
    },
    /// A fault of a node that strikes only one machine.
    At(Which, Box<Fault>),
    /// An operator thaws the frozen key at every node that is running, or discards it.
    Thaw {
        discard: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    Partner,
    OtherNodes,
    Everyone,
    /// It receives nothing, but what it sends arrives.
    Inbound,
    Outbound,
    /// From every second machine if it is a first one, and the other way round.
    OtherSide,
    /// Only the original, and only from its partner. A second copy is spared.
    OriginalFromPartner,
    /// Only the original, from everyone.
    OriginalFromEveryone,
    /// Only a second copy, from everyone.
    CopyFromEveryone,
    /// From everyone, but from each machine at a time of its own, within `over` after `from`.
    Spreading {
        from: Micros,
        over: Micros,
    },
}

impl Fault {
    pub fn at(self, which: Which) -> Self {
        Self::At(which, self.into())
    }

    /// The fault itself, whichever machine it strikes.
    pub fn kind(&self) -> &Self {
        if let Self::At(_, fault) = self { fault } else { self }
    }

    /// The node whose machines it strikes, if it strikes machines.
    pub fn node(&self) -> Option<NodeId> {
        match *self.kind() {
            Self::Kill(node, _)
            | Self::KillAtWrite { node, .. }
            | Self::DiskFull(node)
            | Self::SlowDisk { node, .. }
            | Self::HungDisk(node)
            | Self::Pause(node)
            | Self::Terminate(node)
            | Self::ClockJump { node, .. }
            | Self::Cut(node, _)
            | Self::HandOver(node)
            | Self::Witnesses { node, .. }
            | Self::OldSettings { node, .. }
            | Self::SecondCopy { node, .. } => Some(node),
            _ => None,
        }
    }

    fn may_hide_a_process(&self) -> bool {
        match self.kind() {
            Self::SecondCopy { .. } | Self::HandOver(_) | Self::ClockJump { .. } => false,
            Self::OldSettings { has_old_map, .. } => *has_old_map,
            Self::Partition(_) | Self::Noise(_) | Self::Line(_) => true,
            other => other.node().is_some(),
        }
    }

    pub(super) fn strikes(&self, machine: MachineId) -> bool {
        self.node() == Some(machine.node)
            && !matches!(self, Self::At(which, _) if *which != Which::Side(machine.side))
    }

    /// Whether this can make the node start again, on either machine.
    pub(crate) fn restarts(&self, id: NodeId) -> bool {
        self.node() == Some(id)
            && !matches!(
                self.kind(),
                Self::SlowDisk { .. } | Self::Witnesses { .. } | Self::OldSettings { .. }
            )
    }

    pub(crate) fn loses_disk_of(&self, id: NodeId) -> bool {
        matches!(*self.kind(), Self::Kill(node, crash) | Self::KillAtWrite { node, crash, .. }
            if node == id && crash.disk != DiskFate::Kept)
    }

    pub(crate) fn copies_a_disk(&self) -> bool {
        match self.kind() {
            Self::Kill(_, crash) | Self::KillAtWrite { crash, .. } => {
                matches!(crash.disk, DiskFate::CopyFrom(_))
            }
            other => matches!(other, Self::SecondCopy { .. }),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Crash {
    pub disk: DiskFate,
    /// A batch that was being synced turns out to be whole. A torn one counts as lost.
    pub unsynced_survives: bool,
    /// Its connections are left open, as when the power fails.
    pub silent: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskFate {
    #[default]
    Kept,
    /// Replaced by a copy taken at this time.
    CopyFrom(Micros),
    Empty,
}

/// Traffic between `nodes` and all others vanishes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Partition {
    pub nodes: Vec<NodeId>,
    /// Only what `nodes` send is affected.
    pub one_way: bool,
    /// It is all delivered at the end, as TCP would after a short outage.
    pub stalls: bool,
}

impl Partition {
    pub fn of(nodes: Vec<NodeId>) -> Self {
        Self { nodes, ..Self::default() }
    }

    pub(super) fn blocks(&self, from: NodeId, to: NodeId) -> bool {
        let (from_inside, to_inside) = (self.nodes.contains(&from), self.nodes.contains(&to));
        from_inside != to_inside && (from_inside || !self.one_way)
    }
}

/// The chance of each mishap, for every packet sent.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Noise {
    pub loss: f64,
    pub duplicate: f64,
    pub reorder: f64,
    /// An old packet is delivered again.
    pub replay: f64,
    /// An old packet is delivered altered, or to its own sender.
    pub forge: f64,
}

impl World {
    /// Plans a fault, with any copy of a disk that it needs. `Micros::MAX` lasts for ever.
    pub fn plan(&mut self, at: Micros, lasts: Micros, fault: Fault) {
        let id = self.prepare(&fault);
        self.agenda.add(at, Event::Begin(id, fault.into()));
        if let Some(end) = at.checked_add(lasts).filter(|end| *end < Micros::MAX) {
            self.agenda.add(end, Event::End(id));
        }
    }

    /// An operator's word on the disk that this run of the node started from.
    pub fn thaw(&mut self, node: NodeId, run: u64, discard: bool) {
        if let Some(process) = self.process(self.host_of(self.resolve(node, Which::Active))) {
            self.give(0, process, Input::Thaw { run, discard });
        }
    }

    /// Starts a fault now, to last until [`end`](Self::end).
    pub fn begin(&mut self, fault: Fault) -> FaultId {
        let id = self.prepare(&fault);
        self.begin_planned(id, fault);
        id
    }

    pub fn end(&mut self, id: FaultId) {
        let Some(fault) = self.faults.remove(&id) else { return };
        if let Some(trace) = &self.trace {
            trace.fault(self.now, "ends", &fault);
        }
        self.network.lines.lift(id.0);
        if fault.may_hide_a_process() {
            self.on_peers_reachable(fault.node());
        }
        if let Fault::SecondCopy { node, copy_is_left } = *fault.kind() {
            self.end_copy(node, copy_is_left);
        }
        if let Fault::Witnesses { lists: [_, list], .. } = fault.kind() {
            self.give_witnesses(self.struck_by(&fault), list);
        }
        self.refresh(&fault);
    }

    pub(super) fn begin_planned(&mut self, id: FaultId, mut fault: Fault) {
        if let (Some(node), Fault::At(which, _)) = (fault.node(), &mut fault) {
            *which = Which::Side(self.resolve(node, *which).side);
        }
        if let Some(trace) = &self.trace {
            trace.fault(self.now, "begins", &fault);
        }
        self.notices.push_back(Notice::Began(fault.clone()));
        self.faults.insert(id, fault.clone());
        let struck = self.struck_by(&fault);
        match *fault.kind() {
            Fault::Kill(_, crash) => struck.into_iter().for_each(|host| self.stop(host, crash)),
            Fault::Terminate(_) => struck.into_iter().for_each(|host| self.terminate(host)),
            Fault::Line(ref line) => self.lay(id.0, line.clone()),
            Fault::HandOver(node) => self.hand_over(node),
            Fault::Witnesses { lists: [ref list, _], .. } => self.give_witnesses(struck, list),
            Fault::Thaw { discard } => {
                for node in (0..self.topology.node_slots() as u16).map(NodeId) {
                    if let Some(run) = self.node(node).map(|machine| machine.status().run) {
                        self.thaw(node, run, discard);
                    }
                }
            }
            Fault::SecondCopy { .. } => self.start_copy(self.hosts[struck[0]].machine),
            _ => {}
        }
        self.refresh(&fault);
    }

    fn give_witnesses(&mut self, hosts: Vec<HostId>, list: &[NodeId]) {
        for host in hosts {
            self.reconfigure_machine(self.hosts[host].machine, |config| config.witnesses = list.into());
        }
    }

    /// Whether the node is running, and some process of it has room on its disk.
    pub(crate) fn can_store(&self, node: NodeId) -> bool {
        let is_full = |machine| {
            self.faults.values().any(|it| matches!(it.kind(), Fault::DiskFull(_)) && it.strikes(machine))
        };
        let has_room = |machine| self.machine(machine).is_some() && !is_full(machine);
        let active = &self.hosts[self.host_of(self.resolve(node, Which::Active))];
        let is_stalled = active.paused || active.is_disk_hung;
        self.node(node).is_some_and(|machine| machine.node().is_some())
            && (self.machines_of(node).any(has_room) && !is_stalled || self.second_copy(node).is_some())
    }

    pub(super) fn is_terminated(&self, host: HostId) -> bool {
        let machine = self.hosts[host].machine;
        self.faults
            .values()
            .any(|fault| matches!(fault.kind(), Fault::Terminate(_)) && fault.strikes(machine))
    }

    /// Whether any fault could keep a process and those who would challenge it from hearing each other.
    pub(super) fn may_hide_a_process(&self) -> bool {
        self.faults.values().any(Fault::may_hide_a_process)
    }

    fn struck_by(&self, fault: &Fault) -> Vec<HostId> {
        let machines = fault.node().into_iter().flat_map(|node| self.machines_of(node));
        machines.filter(|machine| fault.strikes(*machine)).map(|machine| self.host_of(machine)).collect()
    }

    /// Whether [`write_fails`](Self::write_fails) could do anything.
    pub(super) fn may_fail_a_write(&self) -> bool {
        self.faults
            .values()
            .any(|fault| matches!(fault.kind(), Fault::DiskFull(_) | Fault::KillAtWrite { .. }))
    }

    /// Called as a sync ends. If a fault takes this write, the machine is dead on return.
    pub(super) fn write_fails(&mut self, host: HostId) -> bool {
        let (writer, is_spare) = (self.hosts[host].machine, self.hosts[host].is_spare);
        let mut faults = self.faults.iter_mut().filter(|(_, fault)| fault.strikes(writer) && !is_spare);
        let struck = faults.find_map(|(id, fault)| {
            match if let Fault::At(_, fault) = fault { fault } else { fault } {
                Fault::DiskFull(_) => Some((None, Crash::default(), RESTART_DELAY)),
                Fault::KillAtWrite { after_writes: 0, crash, down_for, .. } => {
                    Some((Some(*id), *crash, *down_for))
                }
                Fault::KillAtWrite { after_writes, .. } => {
                    *after_writes -= 1;
                    None
                }
                _ => None,
            }
        });
        let Some((spent, crash, down_for)) = struck else { return false };
        spent.into_iter().for_each(|id| self.end(id));
        let kill = Fault::Kill(writer.node, crash);
        let kill =
            self.begin(if self.has_standby(writer.node) { kill.at(Which::Side(writer.side)) } else { kill });
        self.agenda.add(self.now + down_for, Event::End(kill));
        true
    }

    fn prepare(&mut self, fault: &Fault) -> FaultId {
        match *fault.kind() {
            Fault::Kill(node, Crash { disk: DiskFate::CopyFrom(at), .. })
            | Fault::KillAtWrite { node, crash: Crash { disk: DiskFate::CopyFrom(at), .. }, .. }
                if at >= self.now =>
            {
                self.agenda.add(at, Event::CopyDisk(node));
            }
            Fault::Noise(noise) => self.network.recording |= noise.replay + noise.forge > 0.0,
            _ => {}
        }
        self.faults_planned += 1;
        FaultId(self.faults_planned)
    }

    fn refresh_topology(&mut self, node: NodeId) {
        let is_kept = |link| !self.faults.values().any(|fault| *fault == Fault::Retire { link, node });
        let links = self.topology.links().iter().enumerate().filter(|(link, _)| is_kept(*link));
        let topology = Arc::new(Topology::new(links.map(|(_, spec)| *spec).collect(), Default::default()));
        for machine in [MachineId::first(node), MachineId::first(node).partner()] {
            self.reconfigure_machine(machine, |config| config.topology = topology.clone());
        }
    }

    /// Brings whatever `changed` touches into line with the faults now active.
    fn refresh(&mut self, changed: &Fault) {
        assert!(!self.hosts.iter().any(|host| host.is_in_turn()), "a fault came while hosts were ahead");
        self.disturbed_at = self.now;
        let mut killed = vec![false; self.hosts.len()];
        let was_paused: Vec<_> = self.hosts.iter().map(|host| host.paused).collect();
        for host in &mut self.hosts {
            (host.paused, host.is_disk_hung, host.clock_error_ms, host.sync_time) = (false, false, 0, None);
        }
        let network = &mut self.network;
        (network.partitions, network.cuts, network.corrupted, network.noise) = Default::default();
        for fault in self.faults.values() {
            match *fault {
                Fault::Link { link, fault: LinkFault::Corrupt } => {
                    self.network.corrupted.push(self.topology.links()[link].ends)
                }
                Fault::Partition(ref partition) => self.network.partitions.push(partition.clone()),
                Fault::Noise(noise) => self.network.noise = Some(noise),
                _ => {}
            }
            for id in self.struck_by(fault) {
                let host = &mut self.hosts[id];
                match *fault.kind() {
                    Fault::Kill(..) => killed[id] = true,
                    Fault::SlowDisk { sync_time, .. } => host.sync_time = Some(sync_time),
                    Fault::HungDisk(_) => host.is_disk_hung = true,
                    Fault::Pause(_) => host.paused = true,
                    Fault::ClockJump { by_ms, .. } => host.clock_error_ms += by_ms,
                    Fault::Cut(_, cut) => self.network.cuts.push((host.machine, cut)),
                    _ => {}
                }
            }
        }
        for host in self.struck_by(changed) {
            match changed.kind() {
                Fault::Kill(..) if !killed[host] => self.start(host),
                Fault::Terminate(_)
                    if !killed[host] && !self.is_terminated(host) && self.process(host).is_none() =>
                {
                    self.start(host)
                }
                Fault::HungDisk(_) => self.resume_sync(host),
                Fault::OldSettings { .. } => self.catch_up(self.hosts[host].machine),
                Fault::Pause(_) if was_paused[host] => self.resume(host),
                _ => {}
            }
        }
        match *changed {
            Fault::Link { link, .. } => self.refresh_device(link),
            Fault::DevicesDown => (0..self.devices.len()).for_each(|link| self.refresh_device(link)),
            Fault::Partition(_) => self.release_stalled(),
            Fault::Retire { node, .. } => self.refresh_topology(node),
            _ => {}
        }
    }
}
