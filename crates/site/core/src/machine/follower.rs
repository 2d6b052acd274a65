//! The active machine's end of a session with its partner: what it has sent, and what the partner
//! has confirmed and stored.

use std::ops::Bound;

use super::disk::Records;
use super::messages::{Candidate, Follow, Lead, Order, ToPartner};
use super::port::Port;
use crate::encoding::encode_secret;
use crate::{AuditEntry, Batch, MAX_MESSAGE_BYTES, MILLISECOND, Micros, RecordKey, Secret};

const BEAT_EVERY: Micros = 20 * MILLISECOND;
/// A copy goes in parts of this size, one at a time, so that replies do not wait behind it.
const COPY_PART_BYTES: usize = 128 << 10;
const MESSAGE_BYTES: usize = MAX_MESSAGE_BYTES / 4;

/// The number of a [`Lead`].
pub(super) type Mark = u64;

/// A partner that has confirmed or synced this much has all that came before its session.
pub(super) const FIRST_MARK: Mark = 1;

struct Copying {
    after: Bound<RecordKey>,
    last_part: Mark,
}

pub(super) struct Follower {
    pub line: u64,
    pub session: u64,
    pub heard: Micros,
    pub confirmed: Mark,
    pub synced: Mark,
    pub could_win: bool,
    pub wanted: u64,
    /// What the next `Lead` will say of the node.
    pub is_ready: bool,
    pub is_covered: bool,
    sent: Mark,
    received: u64,
    /// How many of the next commit's audit entries it has.
    audited: usize,
    orders: Vec<Secret>,
    order_bytes: usize,
    next_beat: Micros,
    copying: Option<Copying>,
}

impl Follower {
    pub fn new(now: Micros, line: u64, candidate: Candidate, needs_copy: bool) -> Self {
        Self {
            line,
            session: candidate.session,
            heard: now,
            confirmed: 0,
            synced: 0,
            could_win: false,
            wanted: 0,
            is_ready: false,
            is_covered: false,
            sent: 0,
            received: 0,
            audited: 0,
            orders: Vec::from_iter(needs_copy.then(|| encode_secret(&Order::Copy))),
            order_bytes: 0,
            next_beat: 0,
            copying: needs_copy.then_some(Copying { after: Bound::Unbounded, last_part: 0 }),
        }
    }

    /// Asks for a confirmation that is later than everything so far.
    pub fn mark(&mut self) -> Mark {
        self.next_beat = 0;
        self.sent + 1
    }

    pub fn push(&mut self, port: &mut Port, order: Order) {
        if self.order_bytes >= MESSAGE_BYTES {
            self.send(port);
        }
        let order = encode_secret(&order);
        self.order_bytes += order.len();
        self.orders.push(order);
    }

    /// Sends entries ahead of their commit, so that the partner has them before it confirms a reply.
    pub fn audit(&mut self, port: &mut Port, uncommitted: &[AuditEntry]) {
        for entry in &uncommitted[std::mem::replace(&mut self.audited, uncommitted.len())..] {
            self.push(port, Order::Audit(entry.clone()));
        }
    }

    pub fn commit(&mut self, port: &mut Port, batch: &Batch) -> Mark {
        self.audit(port, &batch.audit);
        self.audited = 0;
        let writes = batch.writes.iter().map(|(key, value)| Order::Write(key.clone(), value.clone()));
        writes.chain([Order::Commit]).for_each(|order| self.push(port, order));
        self.mark()
    }

    /// Returns false if a message has been lost.
    pub fn on_follow(&mut self, now: Micros, follow: &Follow) -> bool {
        self.received += 1;
        (self.heard, self.could_win, self.wanted) = (now, follow.could_win, follow.wanted);
        (self.confirmed, self.synced) = (follow.confirmed.min(self.sent), follow.synced.min(self.sent));
        follow.number == self.received
    }

    /// Commits are sent during a copy too, so the copy is whole although the records change under it.
    pub fn flush(&mut self, port: &mut Port, records: Option<&Records>) {
        if let Some(records) = records
            && let Some(copying) = self.copying.take_if(|copying| self.confirmed >= copying.last_part)
        {
            self.copy_part(port, records, copying.after);
        }
        if !self.orders.is_empty() {
            self.next_beat = 0;
        }
        if port.is_due(&mut self.next_beat, BEAT_EVERY) {
            self.send(port);
        }
    }

    fn copy_part(&mut self, port: &mut Port, records: &Records, after: Bound<RecordKey>) {
        let mut bytes = 0;
        for (key, value) in records.range((after, Bound::Unbounded)) {
            self.push(port, Order::Write(key.clone(), Some(value.clone())));
            bytes += key.len() + value.len();
            if bytes >= COPY_PART_BYTES {
                self.copying = Some(Copying { after: Bound::Excluded(key.clone()), last_part: self.mark() });
                return;
            }
        }
        self.push(port, Order::Copied);
    }

    fn send(&mut self, port: &mut Port) {
        self.sent += 1;
        self.order_bytes = 0;
        let Self { session, sent: number, is_ready, is_covered, .. } = *self;
        let (orders, moves) = (std::mem::take(&mut self.orders), port.config.moves.count());
        let lead = Lead { session, number, orders, is_ready, is_covered, moves };
        port.tell_partner(Some(self.line), &ToPartner::Lead(lead));
    }
}
