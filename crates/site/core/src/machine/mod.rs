//! One of a node's machines. It runs the [`Node`] while it holds the node's identity, and otherwise
//! stands by or waits.
//!
//! Each start of the node is an incarnation, whether it follows a restart, a takeover or the end of
//! a second copy. Other nodes keep track of them in their [`directory`]. Between a node's own two
//! machines, the [`fence`] and the witnesses' [`vote`] see to it that only one serves at a time.

mod active;
mod api;
mod calls;
mod canvass;
mod devices;
mod directory;
mod disk;
mod fence;
mod follower;
mod following;
mod messages;
mod parts;
mod port;
mod replaced;
pub mod vote;
mod waiting;

use active::Active;
pub use api::*;
use disk::Disk;
use following::Following;
use messages::{Call, ToPartner};
use parts::Parts;
use port::Port;
use vote::Stance;
use waiting::{PATIENCE, Waiting};

use crate::journal::decode;
use crate::wire::{Incarnation, MachineMessage, Packet};
use crate::{
    AlarmKind, Batch, Config, DamagedRecord, Grade, Input, MachineStatus, Micros, Node, NodeId, NodeStatus,
    Now, RecordKey, Refusal, Role, SECOND, Secret,
};

/// Starts, catch-ups and a witness's restart are all over sooner.
const ALARM_AFTER: Micros = 5 * SECOND;

enum State {
    Waiting(Waiting),
    Following(Box<Following>),
    Active(Box<Active>),
}

pub struct Machine {
    parts: Parts,
    state: State,
    /// When it could last serve calls, and when it last had cover.
    served_at: Micros,
    covered_at: Micros,
    takeovers: u64,
}

impl Machine {
    /// Starts from every record in the store. `entropy` makes the generators of end-to-end key.
    pub fn new(
        config: Config,
        machines: Machines,
        stored: Vec<(RecordKey, Secret)>,
        mut entropy: impl FnMut() -> Box<dyn rand::CryptoRng + Send> + Send + 'static,
        now: Now,
    ) -> Result<Self, DamagedRecord> {
        let mut port = Port::new(config, machines, entropy(), now);
        let (directory, canvass, calls, devices, replaced, latest) = Default::default();
        let (life, disk, entropy) = (port.random(), Disk::new(stored)?, Box::new(entropy));
        let mut parts =
            Parts { port, disk, directory, canvass, calls, devices, replaced, entropy, life, latest };
        let mut waiting = Waiting::new(&mut parts, false);
        let state = if !parts.port.has_partner() && waiting.poll(&mut parts) {
            parts.take_stance(Stance::Alone);
            let mut active = Active::new(&mut parts);
            active.start_node(&mut parts)?;
            State::Active(active.into())
        } else {
            // A damaged record must show now, and not in a takeover.
            let stored = parts.disk.for_node(true).unwrap_or_default();
            Node::new(parts.port.config.clone(), stored, (parts.entropy)(), now)?;
            State::Waiting(waiting)
        };
        Ok(Self { parts, state, served_at: now.micros, covered_at: now.micros, takeovers: 0 })
    }

    /// Takes one event. Call [`poll`](Self::poll) after one or several.
    pub fn handle(&mut self, now: Now, event: Event) {
        self.parts.port.set_time(now);
        let me = self.parts.port.me();
        match event {
            Event::Node(input) => self.on_input(input),
            Event::Message { from, bytes } if from.machine == me.partner() => {
                if let Some(message) = decode(Secret::from(bytes).expose()) {
                    self.on_partner_message(from.serial, message);
                }
            }
            Event::Connected(line) if line.machine == me.partner() => {
                if let State::Waiting(waiting) = &mut self.state {
                    waiting.offer_now();
                }
            }
            Event::Disconnected(machine) if machine == me.partner() => self.end_session(),
            Event::Message { from, bytes } => self.on_message(from, bytes),
            Event::Connected(line) => self.on_connected(line),
            Event::Disconnected(machine) => {
                if self.parts.directory.on_disconnected(&self.parts.port, machine) {
                    self.give(Input::Disconnected(machine.node));
                }
            }
            Event::Loaded(stored) => self.parts.disk.on_loaded(stored),
            Event::Rearrange(machines) => {
                assert_eq!(machines.side, me.side, "a machine keeps its side");
                self.parts.port.machines = machines;
            }
            Event::HandOver => {
                if matches!(&self.state, State::Active(active) if active.is_in_step(&self.parts)) {
                    self.step_down();
                }
            }
            Event::TakeOver => self.take_over_on_word(),
        }
    }

    /// Runs due timers and appends everything that there is to do.
    pub fn poll(&mut self, now: Now, out: &mut Vec<Action>) {
        self.parts.port.set_time(now);
        self.parts.port.wake = Micros::MAX;
        for input in self.parts.directory.poll(&mut self.parts.port) {
            self.give(input);
        }
        while !self.poll_role() {}
        self.review_service();
        let wants_records = self.parts.port.has_partner() || self.node().is_none();
        let Parts { port, disk, directory, canvass, replaced, .. } = &mut self.parts;
        canvass.poll(port, directory);
        replaced.poll(port, directory);
        disk.poll(port, wants_records);
        // A waiting machine must notice that what it was told has lapsed.
        port.wake = port.wake.min(port.time() + PATIENCE);
        out.append(&mut port.out);
    }

    /// When to call [`poll`](Self::poll) again if no event comes first.
    pub fn wake_at(&self) -> Micros {
        self.parts.port.wake
    }

    /// Ends the process. Commit the batch after any that is outstanding.
    pub fn stop(mut self) -> Batch {
        if let State::Active(active) = &mut self.state {
            active.stop(&mut self.parts);
        }
        self.parts.disk.into_batch()
    }

    /// `None` unless this machine is running it.
    pub fn node(&self) -> Option<&Node> {
        match &self.state {
            State::Active(active) => active.node.as_ref(),
            _ => None,
        }
    }

    /// That of [`node`](Self::node).
    pub fn incarnation(&self) -> Option<Incarnation> {
        match &self.state {
            State::Active(active) => active.node.as_ref().map(|_| active.incarnation),
            _ => None,
        }
    }

    pub fn stock_bytes(&self, destination: NodeId, grade: Grade) -> u64 {
        self.node().map_or(0, |node| node.stock_bytes(destination, grade))
    }

    pub fn role(&self) -> Role {
        match &self.state {
            State::Active(_) if self.is_serving() => Role::Active,
            State::Following(following) if following.has_caught_up() => Role::Standby,
            State::Following(_) => Role::CatchingUp,
            _ if self.parts.replaced.is_copy(&self.parts.port) => Role::Replaced,
            _ => Role::Waiting,
        }
    }

    pub fn status(&self) -> NodeStatus {
        let Parts { port, calls, .. } = &self.parts;
        let mut status = self.node().map(Node::status).unwrap_or_default();
        status.ready = match &self.state {
            State::Following(following) => following.is_ready,
            _ => status.ready && self.is_serving(),
        };
        status.alarms.extend(&port.alarms);
        if calls.refused > 0 {
            *status.counters.refusals.entry(Refusal::CatchingUp).or_default() += calls.refused;
        }
        status.machine = MachineStatus {
            side: port.machines.side,
            role: self.role(),
            has_standby: port.has_partner(),
            covered: self.is_covered(),
            takeovers: self.takeovers,
        };
        status
    }
}

/// Changes of role.
impl Machine {
    fn is_serving(&self) -> bool {
        match &self.state {
            State::Waiting(_) => false,
            State::Following(_) => true,
            State::Active(active) => active.is_serving(&self.parts),
        }
    }

    fn is_covered(&self) -> bool {
        match &self.state {
            State::Waiting(_) => false,
            State::Following(following) => following.is_covered,
            State::Active(active) => active.is_covered(&self.parts),
        }
    }

    /// Returns false if the role has changed.
    fn poll_role(&mut self) -> bool {
        let keeps_role = match &mut self.state {
            State::Waiting(waiting) => !waiting.poll(&mut self.parts),
            State::Following(following) => following.poll(&mut self.parts),
            State::Active(active) => active.poll(&mut self.parts),
        };
        match self.state {
            _ if keeps_role => {}
            State::Waiting(_) => self.go_alone(),
            _ => self.step_down(),
        }
        keeps_role
    }

    fn review_service(&mut self) {
        let (is_serving, is_covered, now) = (self.is_serving(), self.is_covered(), self.parts.port.time());
        let Parts { port, calls, replaced, .. } = &mut self.parts;
        self.served_at = if is_serving { now } else { self.served_at };
        self.covered_at = if is_covered || !port.has_partner() { now } else { self.covered_at };
        if port.has_partner() || !is_serving {
            calls.refuse_overdue(port, now >= self.served_at + PATIENCE || replaced.is_copy(port));
        }
        port.set_alarm(AlarmKind::NoActive, !replaced.is_copy(port) && now >= self.served_at + ALARM_AFTER);
        port.set_alarm(AlarmKind::NoCover, is_serving && now >= self.covered_at + ALARM_AFTER);
    }

    fn go_alone(&mut self) {
        self.parts.take_stance(Stance::Alone);
        self.takeovers += 1;
        self.state = State::Active(Active::new(&mut self.parts).into());
    }

    fn take_over_on_word(&mut self) {
        let parts = &mut self.parts;
        match &self.state {
            State::Waiting(waiting) if !waiting.hears_partner(parts.port.time()) => self.go_alone(),
            // Its node's memory may be older than what the partner has done since.
            State::Active(active) if !active.is_serving(parts) => {
                self.step_down();
                self.go_alone();
            }
            _ => {}
        }
    }

    fn step_down(&mut self) {
        let parts = &mut self.parts;
        self.state = State::Waiting(match &mut self.state {
            State::Waiting(_) => return,
            State::Following(following) => Waiting::new(parts, following.has_caught_up()),
            State::Active(active) => {
                active.stop(parts);
                let mut waiting = Waiting::new(parts, false);
                waiting.give_way(parts.port.time());
                waiting
            }
        });
    }

    fn end_session(&mut self) {
        match &mut self.state {
            State::Active(active) => active.end_session(),
            _ => self.step_down(),
        }
    }

    fn on_partner_message(&mut self, line: u64, message: ToPartner) {
        let (now, parts) = (self.parts.port.time(), &mut self.parts);
        if let ToPartner::Active { incarnation, .. } = message {
            parts.latest = parts.latest.max(incarnation);
        }
        let mut keeps_role = true;
        match (&mut self.state, message) {
            (State::Active(active), ToPartner::Follow(follow)) => active.on_follow(now, follow),
            (State::Active(active), ToPartner::Waiting(candidate)) => {
                keeps_role = active.on_candidate(parts, line, candidate)
            }
            (State::Active(active), ToPartner::Active { incarnation, is_alone, .. }) => {
                keeps_role = incarnation < active.incarnation || (parts.canvass.is_alone() && !is_alone);
            }
            (State::Following(following), ToPartner::Lead(lead)) if lead.session == following.session => {
                keeps_role = following.on_lead(parts, lead);
            }
            // The process that it follows has stopped leading.
            (State::Following(following), message @ (ToPartner::Waiting(_) | ToPartner::Unfit))
                if line == following.line =>
            {
                self.end_session();
                self.on_partner_message(line, message);
            }
            (State::Following(_), ToPartner::Waiting(_)) => {
                parts.port.tell_partner(Some(line), &ToPartner::Following);
            }
            (State::Waiting(waiting), ToPartner::Lead(lead)) if lead.session == waiting.session => {
                self.state = State::Following(Following::new(parts, line, lead.session).into());
                self.on_partner_message(line, ToPartner::Lead(lead));
            }
            (State::Waiting(waiting), ToPartner::Waiting(candidate)) if !parts.canvass.is_alone() => {
                waiting.on_partner_heard(parts, false);
                parts.latest = parts.latest.max(candidate.position.incarnation);
                if waiting.outranks(parts, &candidate) {
                    self.takeovers += u64::from(candidate.gives_way);
                    self.state = State::Active(Active::new(parts).into());
                    self.on_partner_message(line, ToPartner::Waiting(candidate));
                }
            }
            (State::Waiting(waiting), ToPartner::Active { has_follower, .. })
                if !parts.canvass.is_alone() =>
            {
                waiting.on_partner_heard(parts, has_follower)
            }
            (State::Waiting(waiting), ToPartner::Following) if !parts.canvass.is_alone() => {
                waiting.on_partner_heard(parts, true)
            }
            (State::Waiting(waiting), ToPartner::Unfit) => waiting.on_partner_unfit(),
            _ => {}
        }
        if !keeps_role {
            self.step_down();
        }
    }
}

/// Applications, devices, the disk and other nodes.
impl Machine {
    fn give(&mut self, input: Input) {
        if let State::Active(active) = &mut self.state {
            active.give(&self.parts, input);
        }
    }

    fn on_input(&mut self, input: Input) {
        let Parts { port, disk, directory, canvass, calls, devices, .. } = &mut self.parts;
        match Call::of(input) {
            Ok(call) => {
                calls.note(port.time(), &call);
                match &mut self.state {
                    State::Following(following) => following.pass_on(call),
                    _ => self.give(call.into_input()),
                }
            }
            Err(Input::Synced) => disk.on_synced(),
            Err(input @ (Input::Drawn { peer, .. } | Input::Fetched { peer, .. })) => {
                if devices.on_answer(port, peer) {
                    self.give(input);
                }
            }
            Err(Input::Reconfigure(config)) => {
                if std::mem::replace(&mut port.config, config.clone()).witnesses != config.witnesses {
                    canvass.on_new_witnesses(port, directory);
                }
                self.give(Input::Reconfigure(config));
            }
            Err(input) => self.give(input),
        }
    }

    fn announce(&mut self, line: Line) {
        if let State::Active(active) = &self.state
            && let Some(here) = active.announcement()
        {
            self.parts.port.answer(line, here);
        }
    }

    fn on_connected(&mut self, line: Line) {
        self.announce(line);
        if self.parts.directory.on_connected(line) {
            self.on_reached(line.machine.node);
        }
    }

    fn on_reached(&mut self, node: NodeId) {
        self.parts.canvass.on_connected(&mut self.parts.port, &self.parts.directory, node);
        self.give(Input::Connected(node));
    }

    fn on_message(&mut self, from: Line, bytes: Vec<u8>) {
        let Parts { port, directory, canvass, replaced, .. } = &mut self.parts;
        let node = from.machine.node;
        match Packet::machine_message(&bytes) {
            None => {
                if directory.admits(port, from) {
                    self.give(Input::Message { from: node, bytes });
                }
            }
            Some(Err(_)) => {}
            Some(Ok(MachineMessage::Here { incarnation, is_waiting })) => {
                if directory.on_here(port, from, incarnation, is_waiting) {
                    self.on_reached(node);
                }
            }
            Some(Ok(MachineMessage::Who { has_copy })) => {
                if has_copy {
                    replaced.on_copy_seen(port.time());
                }
                self.announce(from);
            }
            Some(Ok(MachineMessage::Replaced { incarnation, by })) => {
                replaced.on_word(port, node, incarnation, by)
            }
            Some(Ok(MachineMessage::Vacated(incarnation))) => directory.on_vacated(from, incarnation),
            Some(Ok(MachineMessage::Motion { roll, motion })) => {
                if let State::Active(active) = &mut self.state {
                    active.on_motion(&mut self.parts, from, roll, motion);
                }
            }
            Some(Ok(MachineMessage::Tally { roll, tally })) => {
                if directory.admits(port, from) {
                    canvass.on_tally(port, from, roll, tally);
                }
            }
        }
    }
}
