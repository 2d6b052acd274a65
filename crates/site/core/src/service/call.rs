//! A call, and the stages that it passes through.

use crate::facts::Ticket;
use crate::journal::{Pending, Stored};
use crate::stock::Order;
use crate::waiting::Wait;
use crate::{CollectRequest, Denied, KeyId, Micros, Refusal, RequestId, Served, ShortList, WaitingFor};

pub(super) struct Call {
    pub id: RequestId,
    /// It counts from the call's arrival at the site, and never changes.
    pub deadline: Micros,
    pub wait: Wait,
    pub stage: Stage,
}

pub(super) enum Stage {
    /// `enc_keys`, until the stocks take it. A retry has the commit that was begun for it, and its facts' ticket.
    Issue(Order, Option<(Pending, Ticket)>),
    /// `dec_keys`, with when it reached this run.
    Collect(CollectRequest, Micros),
    Reply(Reply),
}

/// Keys that have been taken for a call. They leave once their audit entries are durable, and the second member has
/// done its part.
pub(super) struct Reply {
    pub ids: ShortList<KeyId, 1>,
    pub served: Pending<Served>,
    pub to: Caller,
    /// The order, if its keys were taken from a bind that was under way. It starts again if that fails.
    pub unbound: Option<Box<Order>>,
    /// The order, if the reply is to be [kept](super::overdue) for a next try.
    pub watched: Option<Box<Order>>,
    /// The [round](crate::trail_copies::TrailCopies::round) in which it has asked for a sync of its audit entries.
    pub asked_in: Option<u64>,
}

pub(super) enum Caller {
    Master(Backing),
    /// No copy of this node may have delivered the keys by then, or the reply is marked as a possible repeat.
    UncheckedSlave(Micros),
    Slave {
        is_repeat: bool,
    },
}

/// What a master's reply needs of the view's second member.
pub(super) enum Backing {
    /// The node has no witnesses, and the destination has answered in its place.
    None,
    /// There is none just now, so the destination stores whose the keys are.
    Destination(Box<Order>),
    /// A confirmation since its keys were issued, which also shows that a recorder has their facts in memory. It waits
    /// behind the replies that hold tickets.
    Confirmed { order: Box<Order>, since: Micros, after: Ticket },
    /// No other node could say which keys a token had, or bring back a key within the node.
    Stored(Ticket),
}

/// What a look at a call has found.
pub(super) enum Step {
    Wait(WaitingFor, Stage),
    GoOn(Stage),
    Answer(Result<Stored<Served>, Denied>),
    /// The stocks have it, until they end it with an event.
    Ordered,
}

impl Step {
    pub fn refuse(refusal: Refusal) -> Self {
        Self::Answer(Err(Denied::Refused(refusal)))
    }
}

impl Call {
    pub fn new(id: RequestId, deadline: Micros, stage: Stage) -> Self {
        Self { id, deadline, wait: Wait::of(id), stage }
    }
}

impl From<Order> for Call {
    fn from(order: Order) -> Self {
        Self::new(order.id, order.deadline, Stage::Issue(order, None))
    }
}
