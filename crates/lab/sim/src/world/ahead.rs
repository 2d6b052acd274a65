//! Lets many hosts take their next turns at once, on several threads, without changing the run.
//!
//! Whatever a node or an application does takes at least [`LOCAL_DELAY`] to reach another node. So within that long of
//! the next event, the first thing to happen at each node is already on the agenda. Those turns are taken early. What
//! they give out waits at their places on the agenda, so the network, the devices and all chance see the usual order.

use std::mem::replace;

use foldhash::HashSet;
use keybraid_core::{Action, Micros, NodeId};
use rayon::prelude::*;

use super::{Cause, Event, HostId, LOCAL_DELAY, Turn, World};

/// How many turns were taken each way. Unlike the run, this depends on the number of threads.
#[derive(Clone, Copy, Debug, Default)]
pub struct TurnCounts {
    pub in_order: u64,
    pub ahead: u64,
    /// How many times the threads were given work.
    pub batches: u64,
}

#[derive(Default)]
pub(super) struct Ahead {
    /// No turn at or after this time is taken early.
    horizon: Micros,
    /// Events before this time have had their chance.
    previewed_until: Micros,
    /// The nodes at which something happens earlier in the batch.
    busy: HashSet<NodeId>,
    /// How long before a message comes off a line it is put on the agenda.
    pub notice: Micros,
    pub counts: TurnCounts,
}

struct Early {
    host: HostId,
    at: Micros,
    /// On the agenda.
    place: usize,
    cause: Cause,
}

impl World {
    /// Lets turns before `horizon` run on the threads of the current rayon pool. Until then, the caller must neither
    /// look at a machine or a disk nor change anything, but it may make calls, hang up and flush the devices.
    pub(crate) fn allow_turns_ahead(&mut self, horizon: Micros) {
        self.ahead.horizon = horizon;
    }

    /// Lets messages over lines be taken early too. That changes the order of ties, so it is for every run of a scenario.
    pub(crate) fn foresee_arrivals(&mut self) {
        self.ahead.notice = LOCAL_DELAY;
    }

    pub fn turn_counts(&self) -> TurnCounts {
        self.ahead.counts
    }

    /// If the next event is due by `until` and begins a batch, takes that batch's turns.
    pub(super) fn run_ahead(&mut self, until: Micros) {
        let next = self.agenda.next_at();
        let begins_batch = (self.ahead.previewed_until..self.ahead.horizon).contains(&next) && next <= until;
        // A trace is printed during turns, and a write that fails begins a fault.
        if !begins_batch || self.trace.is_some() || self.may_fail_a_write() {
            return;
        }
        let mut batch = self.take_batch(self.ahead.horizon.min(next + LOCAL_DELAY));
        if batch.is_empty() {
            return;
        }
        self.ahead.counts.ahead += batch.len() as u64;
        self.ahead.counts.batches += 1;

        batch.sort_unstable_by_key(|early| early.host);
        let (cost, mut hosts, mut passed) = (self.turn_cost, self.hosts.iter_mut(), 0);
        let with_host = |early: Early| {
            let skipped = early.host - replace(&mut passed, early.host + 1);
            (hosts.nth(skipped).expect("a batch has each host once"), early)
        };
        let batch: Vec<_> = batch.into_iter().map(with_host).collect();
        let taken = batch.into_par_iter().map(|(host, early)| {
            let actions = host.take_turn(Turn { now: early.at, cost, trace: None }, early.cause);
            host.is_ahead = true;
            (early.place, Event::Turned(early.host, actions))
        });
        for (place, turned) in taken.collect::<Vec<_>>() {
            *self.agenda.item_mut(place) = turned;
        }
    }

    /// The time has come for a turn that was taken early.
    pub(super) fn catch_up_with(&mut self, host: HostId, actions: Option<Vec<Action>>) {
        self.hosts[host].is_ahead = false;
        actions.into_iter().for_each(|actions| self.finish_turn(host, actions));
    }

    /// The turns before `end` that are the first thing to happen at their nodes. A node's machines count as one, since
    /// the end of a turn looks at the others.
    fn take_batch(&mut self, end: Micros) -> Vec<Early> {
        let mut batch = Vec::new();
        self.ahead.busy.clear();
        self.ahead.previewed_until = end;
        while let Some((at, place)) = self.agenda.preview(end) {
            let event = self.agenda.item_mut(place);
            match *event {
                Event::Turn(host, _) => {
                    if self.ahead.busy.insert(self.hosts[host].machine.node)
                        && let Event::Turn(_, cause) = replace(event, Event::Turned(host, None))
                    {
                        batch.push(Early { host, at, place, cause });
                    }
                }
                Event::TurnEnds(process) => _ = self.ahead.busy.insert(process.node),
                Event::WakeFlow(id) => {
                    let ends = self.ends_giving_up(id, at);
                    self.ahead.busy.extend(ends);
                }
                Event::AskOtherMachine(_) => {}
                // These may touch any host at once.
                Event::Exit(_) | Event::CopyDisk(_) | Event::Begin(..) | Event::End(_) => {
                    self.ahead.previewed_until = at + 1;
                    break;
                }
                Event::Turned(..) => unreachable!("an event is previewed once"),
            }
        }
        batch
    }
}
