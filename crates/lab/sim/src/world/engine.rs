//! The part of a turn that touches nothing but one machine, and so may run on any thread.

use std::sync::Arc;
use std::time::Duration;

use cpu_time::ThreadTime;
use keybraid_core::wire::Incarnation;
use keybraid_core::{Action, Event, Machine, Micros, Moves, NodeId, Now};

use super::TurnCost;
use super::turns::{action_nanos, event_nanos};

/// A machine that its host has lent out for a turn.
pub(super) struct Turn {
    pub machine: Box<Machine>,
    pub node: NodeId,
    pub events: Vec<Event>,
    pub clock: Now,
    pub cost: TurnCost,
    pub measures_cpu: bool,
}

pub(super) struct Taken {
    pub machine: Box<Machine>,
    pub actions: Vec<Action>,
    pub nanos: u64,
    /// Zero unless it was measured.
    pub cpu: Duration,
    /// These are read while the machine is still in its thread's cache.
    pub wake_at: Micros,
    pub is_alone: bool,
    pub incarnation: Option<Incarnation>,
    /// If the turn has changed them.
    pub moves: Option<Arc<Moves>>,
}

impl Turn {
    pub fn take(self) -> Taken {
        let Self { mut machine, node, events, clock, cost, measures_cpu } = self;
        let began = (measures_cpu || cost == TurnCost::Timed).then(ThreadTime::now);
        let (mut counted, mut actions) = (0, Vec::new());
        let old_moves = machine.moves().clone();
        let is_quiet = matches!(events[..], [Event::Node(keybraid_core::Input::Synced)])
            && machine.can_hear_of_sync_later();
        for event in events {
            counted += event_nanos(node, &event);
            machine.handle(clock, event);
        }
        if !is_quiet {
            machine.poll(clock, &mut actions);
        }
        let cpu = began.map_or(Duration::ZERO, |it| it.elapsed());
        let nanos = match cost {
            TurnCost::Free => 0,
            TurnCost::Counted => (counted + actions.iter().map(action_nanos).sum::<usize>()) as u64,
            TurnCost::Timed => cpu.as_nanos() as u64,
        };
        let (wake_at, is_alone, incarnation) = (machine.wake_at(), machine.is_alone(), machine.incarnation());
        let moves = Some(machine.moves()).filter(|it| !Arc::ptr_eq(it, &old_moves)).cloned();
        Taken { machine, actions, nanos, cpu, wake_at, is_alone, incarnation, moves }
    }
}
