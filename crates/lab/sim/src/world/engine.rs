//! The part of a turn that touches nothing but one machine, and so may run on any thread.
//!
//! One thread does all the rest, and bounds a large run's speed. So whatever reads a machine or a message's bytes is here.

use std::sync::Arc;
use std::time::Duration;

use cpu_time::ThreadTime;
use keybraid_core::masks::Epoch;
use keybraid_core::wire::{Incarnation, MachineMessage, Packet, RecorderMessage};
use keybraid_core::{Action, Event, Input, Line, Machine, MachineId, Micros, Moves, Now, Output, Role};

use super::TurnCost;
use super::turns::{action_nanos, event_nanos};

/// What a machine is given in a turn. An [`Event`] is large, and the commonest need no allocation.
pub(super) enum Told {
    Message(Line, Vec<u8>),
    Synced,
    Events(Vec<Event>),
}

impl From<Event> for Told {
    fn from(event: Event) -> Self {
        match event {
            Event::Message { from, bytes } => Self::Message(from, bytes),
            other => Self::Events(vec![other]),
        }
    }
}

impl Told {
    pub fn into_events(self) -> impl Iterator<Item = Event> {
        let (one, many) = match self {
            Self::Message(from, bytes) => (Some(Event::Message { from, bytes }), Vec::new()),
            Self::Synced => (Some(Event::Node(Input::Synced)), Vec::new()),
            Self::Events(events) => (None, events),
        };
        one.into_iter().chain(many)
    }
}

pub(super) struct Act {
    pub action: Action,
    /// Of what it sends to another node, for the checker.
    pub copy: Vec<u8>,
    /// That opens a session, and the machine is not active.
    pub vouches_wrongly: bool,
}

/// A machine that its host has lent out for a turn.
pub(super) struct Turn {
    pub machine: Box<Machine>,
    pub id: MachineId,
    pub told: Told,
    /// Something may read what it commits.
    pub keeps_writes: bool,
    pub clock: Now,
    pub cost: TurnCost,
    pub measures_cpu: bool,
}

pub(super) struct Taken {
    pub machine: Box<Machine>,
    pub actions: Vec<Act>,
    pub heard: Heard,
    pub nanos: u64,
    pub is_polled: bool,
    /// Zero unless it was measured.
    pub cpu: Duration,
    /// These are read while the machine is still in its thread's cache.
    pub wake_at: Micros,
    pub first_needed_mask: Epoch,
    pub is_alone: bool,
    pub has_heir: bool,
    pub incarnation: Option<Incarnation>,
    /// If the turn has changed them.
    pub moves: Option<Arc<Moves>>,
}

/// What was among a turn's events.
#[derive(Default)]
pub(super) struct Heard {
    pub partner: bool,
    pub recorder: bool,
    pub map: bool,
}

impl Turn {
    pub fn take(self) -> Taken {
        let Self { mut machine, id, told, keeps_writes, clock, cost, measures_cpu } = self;
        let began = (measures_cpu || cost == TurnCost::Timed).then(ThreadTime::now);
        let (mut counted, mut actions, mut heard) = (0, Vec::new(), Heard::default());
        let old_moves = machine.moves().clone();
        let answers = matches!(told, Told::Synced).then(|| machine.quiet_sync()).flatten();
        for event in told.into_events() {
            counted += event_nanos(id.node, &event);
            if let Event::Message { from, bytes } = &event {
                heard.partner |= from.machine == id.partner();
                heard.recorder |= is_from_recorder(bytes);
            }
            heard.map |= matches!(event, Event::Rearrange(_));
            match answers {
                Some(_) => machine.on_quiet_sync(clock),
                None => machine.handle(clock, event),
            }
        }
        let is_polled = answers.is_none();
        match answers {
            Some(answers) => actions.extend(answers.into_iter().map(|it| it.into_action(clock.micros))),
            None => machine.poll(clock, &mut actions),
        }
        let cpu = began.map_or(Duration::ZERO, |it| it.elapsed());
        let nanos = match cost {
            TurnCost::Free => 0,
            TurnCost::Counted => (counted + actions.iter().map(action_nanos).sum::<usize>()) as u64,
            TurnCost::Timed => cpu.as_nanos() as u64,
        };
        let (wake_at, is_alone, incarnation) = (machine.wake_at(), machine.is_alone(), machine.incarnation());
        let moves = Some(machine.moves()).filter(|it| !Arc::ptr_eq(it, &old_moves)).cloned();
        let prepare = |mut action| {
            if let (Action::Node(Output::Commit(batch)), false) = (&mut action, keeps_writes) {
                *batch = Default::default();
            }
            let sent = if let Action::Send { bytes, .. } = &action { &bytes[..] } else { &[] };
            let vouches_wrongly = Packet::vouches(sent) && machine.role() != Role::Active;
            Act { copy: sent.into(), vouches_wrongly, action }
        };
        let (actions, first_needed_mask) =
            (actions.into_iter().map(prepare).collect(), machine.first_needed_mask());
        Taken {
            has_heir: machine.has_heir(),
            machine,
            actions,
            heard,
            nanos,
            is_polled,
            cpu,
            wake_at,
            first_needed_mask,
            is_alone,
            incarnation,
            moves,
        }
    }
}

fn is_from_recorder(bytes: &[u8]) -> bool {
    let Some(Ok(MachineMessage::Recorder(message))) = Packet::machine_message(bytes) else { return false };
    matches!(*message, RecorderMessage::Recorded { .. })
}
