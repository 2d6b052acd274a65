//! Lets hosts take their next turns early, on other threads, without changing the run.
//!
//! Whatever a node or an application does takes at least [`LOCAL_DELAY`] to reach another node. So within that long of
//! the next event, the first thing to happen at each node is already on the agenda. Those turns are begun at once. What they give
//! out waits at their places on the agenda, so the network, the devices and all chance see the usual order.

use std::mem::replace;
use std::sync::{Arc, Mutex};

use keybraid_core::{Micros, NodeId};
use rayon::Yield;

use super::engine::{Taken, Turn};
use super::{Event, LOCAL_DELAY, World};

/// How many turns were taken each way. Unlike the run, this depends on whether there are threads.
#[derive(Clone, Copy, Debug, Default)]
pub struct TurnCounts {
    pub in_order: u64,
    pub ahead: u64,
    /// Of those, the ones that were begun while another was out.
    pub overlapping: u64,
}

#[derive(Default)]
pub(super) struct Ahead {
    /// No turn at or after this time is taken early.
    horizon: Micros,
    /// The time of a previewed event that may touch any host. Nothing is previewed beyond it.
    barrier: Option<Micros>,
    /// By node, the time and place on the agenda of each previewed event, in order. A node's machines count as one,
    /// since the end of a turn looks at the others.
    queues: Vec<Vec<(Micros, usize)>>,
    /// The nodes whose queues have a new head.
    changed: Vec<NodeId>,
    out: u64,
    /// How long before a line delivers a message, or reports that it has closed, that is put on the agenda.
    pub notice: Micros,
    pub counts: TurnCounts,
}

/// A turn for whichever thread comes to it first.
pub(super) struct Early(Arc<Mutex<(Option<Turn>, Option<Taken>)>>);

impl Early {
    fn begin(turn: Turn) -> Self {
        let shared = Arc::new(Mutex::new((Some(turn), None)));
        let early = Self(shared.clone());
        rayon::spawn_fifo(move || {
            if let Ok(mut state) = shared.try_lock() {
                state.1 = state.0.take().map(Turn::take);
            }
        });
        early
    }

    fn finish(self) -> Taken {
        while self.0.try_lock().is_err() && rayon::yield_now() == Some(Yield::Executed) {}
        let (turn, taken) = std::mem::take(&mut *self.0.lock().expect("a turn has panicked"));
        taken.or_else(|| turn.map(Turn::take)).expect("a turn is finished once")
    }
}

impl World {
    /// Lets turns before `horizon` run on the threads of the current rayon pool. Until then, the caller must neither
    /// look at a machine or a disk nor change anything, but it may make calls, hang up and flush the devices.
    pub(crate) fn allow_turns_ahead(&mut self, horizon: Micros) {
        self.ahead.horizon = horizon;
        self.ahead.queues.resize(self.last_active.len(), Vec::new());
    }

    /// Lets messages over lines be taken early too. That changes the order of ties, so it is for every run of a scenario.
    pub(crate) fn foresee_arrivals(&mut self) {
        self.ahead.notice = LOCAL_DELAY;
    }

    pub fn turn_counts(&self) -> TurnCounts {
        self.ahead.counts
    }

    /// The event's time has come.
    pub(super) fn leave_queue(&mut self, event: &Event) {
        if event.may_touch_any_host() {
            self.ahead.barrier = None;
        } else if let Some(node) = self.node_of(event)
            && let Some(queue) = self.ahead.queues.get_mut(node.index()).filter(|queue| !queue.is_empty())
        {
            queue.remove(0);
            self.ahead.changed.extend((!queue.is_empty()).then_some(node));
        }
    }

    pub(super) fn catch_up_with(&mut self, early: Early) -> Taken {
        self.ahead.out -= 1;
        early.finish()
    }

    /// If the next event is due by `until`, begins each turn that is now sure to be its node's next.
    pub(super) fn run_ahead(&mut self, until: Micros) {
        let next = self.agenda.next_at();
        // A trace is printed during turns, and a write that fails begins a fault.
        if next >= self.ahead.horizon || next > until || self.trace.is_some() || self.may_fail_a_write() {
            return;
        }
        self.preview(self.ahead.horizon.min(next + LOCAL_DELAY));
        while let Some(node) = self.ahead.changed.pop() {
            let Some(&(at, place)) = self.ahead.queues[node.index()].first() else { continue };
            if let Event::Turn(host, _) = self.agenda[place]
                && let Event::Turn(_, cause) = replace(&mut self.agenda[place], Event::Begun(host, None))
            {
                self.ahead.counts.ahead += 1;
                if let Some(turn) = self.begin_turn(host, at, cause) {
                    self.ahead.counts.overlapping += u64::from(self.ahead.out > 0);
                    self.ahead.out += 1;
                    self.agenda[place] = Event::Begun(host, Some(Early::begin(turn)));
                }
            }
        }
    }

    fn preview(&mut self, end: Micros) {
        while let Some((at, place)) = self.agenda.preview(self.ahead.barrier.unwrap_or(end)) {
            if self.agenda[place].may_touch_any_host() {
                self.ahead.barrier = Some(at);
            } else if let Some(node) = self.node_of(&self.agenda[place]) {
                let queue = &mut self.ahead.queues[node.index()];
                let rank = queue.partition_point(|(other, _)| *other <= at);
                queue.insert(rank, (at, place));
                self.ahead.changed.extend((rank == 0).then_some(node));
            }
        }
    }

    /// The node whose machine the event touches at once.
    fn node_of(&self, event: &Event) -> Option<NodeId> {
        match *event {
            Event::Turn(host, _) | Event::Begun(host, _) => Some(self.hosts[host].machine.node),
            Event::TurnEnds(process) => Some(process.node),
            _ => None,
        }
    }
}

impl Event {
    fn may_touch_any_host(&self) -> bool {
        !matches!(
            self,
            Self::Turn(..)
                | Self::Begun(..)
                | Self::TurnEnds(_)
                | Self::WakeFlow(_)
                | Self::AskOtherMachine(_)
        )
    }
}
