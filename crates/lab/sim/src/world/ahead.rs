//! Lets hosts take their next turns early, on other threads, without changing the run.
//!
//! Whatever a node or an application does takes at least [`LOCAL_DELAY`] to reach another node. So within that long of
//! the next event, the first thing to happen at each node is already on the agenda. Those turns are begun at once. What they give
//! out waits at their places on the agenda, so the network, the devices and all chance see the usual order.

use std::mem::replace;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use keybraid_core::{Micros, NodeId};

use super::engine::{Taken, Turn};
use super::{Event, LOCAL_DELAY, World};

/// The window moves in steps of this, so that its turns are handed out many at a time.
const STRIDE: Micros = LOCAL_DELAY / 4;
const TURNS_FOR_A_THREAD: usize = 4;
const LONGEST_SPIN: Duration = Duration::from_micros(50);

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
    /// Where the window ends.
    end: Micros,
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

/// Turns that were begun together, each for whichever thread comes to it first.
struct Batch {
    slots: Vec<Slot>,
    /// The first that no thread has come to.
    next: AtomicUsize,
}

/// Neighbours are written by different threads.
#[repr(align(128))]
struct Slot(Mutex<Stage>);

#[derive(Default)]
enum Stage {
    Due(Turn),
    Taken(Taken),
    #[default]
    Gone,
}

pub(super) struct Early(Arc<Batch>, usize);

impl Batch {
    /// Waking a thread is slow, so each calls the next.
    fn share(self: Arc<Self>, helpers: usize) {
        rayon::spawn_fifo(move || {
            for part in [helpers / 2, (helpers - 1) / 2].into_iter().filter(|part| *part > 0) {
                self.clone().share(part);
            }
            while self.take_next() {}
        });
    }

    fn take_next(&self) -> bool {
        let Some(Slot(slot)) = self.slots.get(self.next.fetch_add(1, Ordering::Relaxed)) else {
            return false;
        };
        if let Ok(mut stage) = slot.try_lock()
            && let Stage::Due(turn) = std::mem::take(&mut *stage)
        {
            *stage = Stage::Taken(turn.take());
        }
        true
    }
}

impl Early {
    fn finish(self) -> Taken {
        let (Self(batch, place), mut began) = (self, None);
        let Slot(slot) = &batch.slots[place];
        let mut stage = slot.try_lock();
        // To sleep and be woken takes longer than most turns.
        while stage.is_err()
            && (batch.take_next() || began.get_or_insert_with(Instant::now).elapsed() < LONGEST_SPIN)
        {
            stage = slot.try_lock();
        }
        match std::mem::take(&mut *stage.or_else(|_| slot.lock()).expect("a turn has panicked")) {
            Stage::Due(turn) => turn.take(),
            Stage::Taken(taken) => taken,
            Stage::Gone => unreachable!("a turn is finished once"),
        }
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
        if next + LOCAL_DELAY >= self.ahead.end + STRIDE {
            self.ahead.end = next + LOCAL_DELAY;
        }
        // A caller's next step may have come before the event by which the window was last moved.
        self.preview(self.ahead.horizon.min(self.ahead.end).min(next + LOCAL_DELAY));
        let mut begun = Vec::new();
        while let Some(node) = self.ahead.changed.pop() {
            let Some(&(at, place)) = self.ahead.queues[node.index()].first() else { continue };
            if let Event::Turn(host, _) = self.agenda[place]
                && let Event::Turn(_, cause) = replace(&mut self.agenda[place], Event::Begun(host, None))
            {
                self.ahead.counts.ahead += 1;
                if let Some(turn) = self.begin_turn(host, at, cause) {
                    self.ahead.counts.overlapping += u64::from(self.ahead.out > 0);
                    self.ahead.out += 1;
                    begun.push((at, place, host, turn));
                }
            }
        }
        if begun.is_empty() {
            return;
        }
        begun.sort_unstable_by_key(|(at, ..)| *at);
        // One that is due now would be here before any other thread.
        let helpers = begun
            .iter()
            .filter(|(at, ..)| *at > next)
            .count()
            .max(begun.len() - 1)
            .div_ceil(TURNS_FOR_A_THREAD);
        let (places, slots): (Vec<_>, _) = begun
            .into_iter()
            .map(|(_, place, host, turn)| ((place, host), Slot(Stage::Due(turn).into())))
            .unzip();
        let batch = Arc::new(Batch { slots, next: AtomicUsize::new(0) });
        for (rank, (place, host)) in places.into_iter().enumerate() {
            self.agenda[place] = Event::Begun(host, Some(Early(batch.clone(), rank)));
        }
        if helpers > 0 {
            batch.share(helpers.min(rayon::current_num_threads() - 1));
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
