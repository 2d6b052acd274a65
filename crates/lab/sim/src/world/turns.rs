//! What a turn of the engine costs.

use keybraid_core::{Action, Event, Input, MILLISECOND, Micros, NodeId, Output};

use super::engine::Act;

/// A machine that is less far behind than this acts at once.
const LONG_TURN: Micros = 5 * MILLISECOND;
/// In nanoseconds. What passes between nodes is built or taken apart, and authenticated. The rest is mostly copied.
const SENT_BYTE: usize = 5;
const RECEIVED_BYTE: usize = 10;
const RECORD_BYTE: usize = 2;
const RECORD: usize = 500;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TurnCost {
    Free,
    /// By the bytes and records that pass in and out. Work that leaves no such trace is free.
    #[default]
    Counted,
    /// By the CPU time that it really takes, so that a seed no longer fixes the run.
    Timed,
}

/// The work that one process has taken on.
#[derive(Default)]
pub(super) struct Turns {
    done_at_nanos: u64,
    /// What a long turn will do as it ends. Until then the process sees and does nothing.
    pub held: Option<Vec<Act>>,
}

impl Turns {
    /// If the turn has been a long one, holds its actions and returns when it ends.
    pub fn end(&mut self, now: Micros, actions: &mut Vec<Act>) -> Option<Micros> {
        let done_at = self.done_at_nanos / 1000;
        (done_at >= now + LONG_TURN).then(|| {
            self.held = Some(std::mem::take(actions));
            done_at
        })
    }

    /// If a long turn is under way, adds the rest of it to the time for which each of these calls has queued.
    pub fn queue(&self, now: Micros, events: &mut [Event]) {
        let wait = self.held.as_ref().map_or(0, |_| (self.done_at_nanos / 1000).saturating_sub(now));
        for event in events {
            match event {
                Event::Node(Input::Issue(_, request)) => request.queued += wait,
                Event::Node(Input::Collect(_, request)) => request.queued += wait,
                _ => {}
            }
        }
    }

    pub fn charge(&mut self, now: Micros, nanos: u64) {
        self.done_at_nanos = self.done_at_nanos.max(1000 * now) + nanos;
    }
}

pub(super) fn event_nanos(at: NodeId, event: &Event) -> usize {
    match event {
        Event::Message { from, bytes } if from.machine.node == at => record_nanos(bytes),
        Event::Message { bytes, .. } => RECEIVED_BYTE * bytes.len(),
        Event::Loaded(records) => records.iter().map(|(_, value)| record_nanos(value.expose())).sum(),
        _ => 0,
    }
}

pub(super) fn action_nanos(action: &Action) -> usize {
    match action {
        Action::Send { bytes, .. } => SENT_BYTE * bytes.len(),
        Action::ToPartner { bytes, .. } => record_nanos(bytes.expose()),
        Action::Node(Output::Commit(batch)) => batch
            .writes
            .iter()
            .map(|(_, value)| record_nanos(value.as_ref().map_or(&[], |it| it.expose())))
            .sum(),
        _ => 0,
    }
}

fn record_nanos(value: &[u8]) -> usize {
    RECORD + RECORD_BYTE * value.len()
}
