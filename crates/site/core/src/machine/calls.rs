//! The calls that applications have made at this machine. They outlast a change of role.
//!
//! Only this machine has their connections, so it owns their deadline, and the node hears of any keys that miss it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use super::api::Action;
use super::messages::Call;
use super::port::Port;
use super::{Machine, State};
use crate::env::STARVED_SLACK;
use crate::numbered::Numbered;
use crate::{
    Denied, EndedWait, IssueRequest, KeyId, MILLISECOND, Micros, Node, Output, Progress, Refusal, RequestId,
    SECOND, Served, ShortList,
};

/// Just after the node's own deadline, since the node can say more exactly why it refuses.
const DEADLINE: Micros = 192 * MILLISECOND;
/// A refusal may be so much later, and still be in time.
const SPARE: Micros = 8 * MILLISECOND;
/// A slave's key is spent already, so a starved machine answers it late rather than refuse it. Callers give up after a second.
const STARVED_SLAVES_DEADLINE: Micros = 900 * MILLISECOND;
/// What a record adds to the turns in which the site's two machines store it.
const STORING_TAKES: Micros = 4;
/// A node that has served for this long since it was told that a reply was read has stored that.
const STORED_WITHIN: Micros = 2 * SECOND;

#[derive(Default)]
pub(super) struct Calls {
    /// Each with when it came to the site.
    unanswered: Numbered<(Micros, Call)>,
    oldest_first: BTreeSet<(Micros, RequestId)>,
    /// Only slaves' calls are left up to this one.
    spared_to: Option<(Micros, RequestId)>,
    /// Evidence of reading that may be on no disk yet, each with when it came.
    read: VecDeque<(Micros, ShortList<KeyId, 1>, Progress)>,
    serving_since: Micros,
    /// Those that this machine has refused, and not its node.
    pub refused: BTreeMap<Refusal, u64>,
}

impl Machine {
    /// As [`Node::take_ended_waits`]. A call that the partner has passed on has a number that the driver never gave.
    pub fn take_ended_waits(&mut self) -> impl Iterator<Item = EndedWait> {
        let node = if let State::Active(active) = &mut self.state { active.node.as_mut() } else { None };
        node.into_iter().flat_map(Node::take_ended_waits)
    }
}

impl Calls {
    pub fn note(&mut self, now: Micros, call: &Call) {
        match call {
            Call::Issue(id, request) => self.enter(*id, now.saturating_sub(request.queued), call),
            Call::Collect(id, request) => self.enter(*id, now.saturating_sub(request.time_spent()), call),
            Call::Replied { ids, progress: progress @ (Progress::Read | Progress::ReadUnder(_)) } => {
                self.read.push_back((now, ids[..].into(), *progress))
            }
            Call::Replied { .. } | Call::Expect { .. } => {}
        }
    }

    fn enter(&mut self, id: RequestId, came: Micros, call: &Call) {
        self.unanswered.insert(id.0, (came, call.clone()));
        self.oldest_first.insert((came, id));
    }

    /// Returns whether it was there.
    fn remove(&mut self, id: RequestId) -> bool {
        self.unanswered.remove(id.0).is_some_and(|call| self.oldest_first.remove(&(call.0, id)))
    }

    /// When the oldest that has no answer came.
    pub fn waiting_since(&self) -> Option<Micros> {
        self.oldest_first.first().map(|(came, _)| *came)
    }

    pub fn forget_stored(&mut self, now: Micros, has_been_serving: bool) {
        if !has_been_serving {
            self.serving_since = now;
        }
        while self
            .read
            .pop_front_if(|(came, ..)| now >= self.serving_since.max(*came) + STORED_WITHIN)
            .is_some()
        {}
    }

    /// For a node that has yet to get them. It spends no key on one that this machine has refused by then.
    pub fn unanswered(&self, now: Micros) -> impl Iterator<Item = Call> {
        let read = self
            .read
            .iter()
            .map(|(_, ids, progress)| Call::Replied { ids: ids.to_vec(), progress: *progress });
        read.chain(self.unanswered.iter().map(move |(_, (came, call))| match call.clone() {
            Call::Issue(id, request) => Call::Issue(
                id,
                IssueRequest { waited: (now - came).saturating_sub(request.queued), ..request },
            ),
            other => other,
        }))
    }

    /// Returns what the node must be told if the keys have come too late for the caller.
    pub fn answer(&mut self, port: &mut Port, id: RequestId, reply: Result<Served, Denied>) -> Option<Call> {
        if !self.remove(id) {
            return Call::unsent(&reply);
        }
        port.out.push(Action::Node(Output::Reply(id, reply)));
        None
    }

    /// `is_hopeless` refuses every call, so that its application can try the other machine.
    /// The machine is about to store a `backlog` of so many records in one turn, during which it could refuse none.
    pub fn refuse_overdue(&mut self, port: &mut Port, is_hopeless: bool, backlog: usize) {
        let long_turn = (backlog as Micros * STORING_TAKES).saturating_sub(SPARE);
        let is_starved = !is_hopeless && port.lateness.round_trip() >= STARVED_SLACK;
        while is_starved
            && let after = self.spared_to.map_or(Unbounded, Excluded)
            && let Some(&(came, id)) = self.oldest_first.range((after, Unbounded)).next()
            && port.reached(came + DEADLINE)
        {
            self.spared_to = Some((came, id));
            if matches!(self.unanswered.get(id.0), Some((_, Call::Issue(..)))) {
                self.refuse(port, id, Refusal::Overloaded);
            }
        }
        let on_time_since = if is_starved { port.stalled_at } else { 0 };
        while let Some(&(came, id)) = self.oldest_first.first()
            && let deadline = (came.max(on_time_since) + DEADLINE).min(came + STARVED_SLAVES_DEADLINE)
            && (is_hopeless || port.reached(deadline.saturating_sub(long_turn)))
        {
            self.refuse(port, id, Refusal::CatchingUp);
        }
    }

    fn refuse(&mut self, port: &mut Port, id: RequestId, refusal: Refusal) {
        self.remove(id);
        *self.refused.entry(refusal).or_default() += 1;
        port.out.push(Action::Node(Output::Reply(id, Err(Denied::Refused(refusal)))));
    }
}
