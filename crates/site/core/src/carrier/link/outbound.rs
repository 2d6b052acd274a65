//! The part of a link's working pool that this end may send under, and who it is promised to.

use std::collections::{BTreeMap, VecDeque};

use crate::round_trip::booking_time;
use crate::wire::{Booking, Claim, Span, Ticket};
use crate::{MILLISECOND, Micros, Path, SECOND};

/// A booking that no frame has used is freed this long after its source has given it up.
const HOLD: Micros = SECOND;
/// How long a booking may wait for a grant, or for the other end to give up pad.
pub(super) const PARK: Micros = 100 * MILLISECOND;

pub(super) enum Settled {
    Held(Booking),
    /// No pad came in time.
    Lapsed(Booking),
}

struct Hold {
    booking: Booking,
    since: Micros,
    /// Its lane's first node has been told that the next hop is silent.
    is_reported: bool,
}

/// A booking that is waiting for pad.
struct Parked {
    booking: Booking,
    until: Micros,
}

#[derive(Default)]
pub(super) struct Outbound {
    spans: VecDeque<Span>,
    /// The sum of `spans`.
    bytes: u32,
    holds: BTreeMap<Ticket, Hold>,
    /// The sum of `holds`.
    held: u32,
    parked: VecDeque<Parked>,
}

impl Outbound {
    /// The other end has restarted, so the pad is gone, and so are the bookings that it was sent. Their
    /// sources would wait for them, so they are made again.
    pub fn restart(&mut self, now: Micros) {
        let Self { holds, parked, .. } = std::mem::take(self);
        let bookings = holds.into_values().map(|hold| hold.booking);
        bookings.chain(parked.into_iter().map(|it| it.booking)).for_each(|booking| self.park(now, booking));
    }

    pub fn bytes(&self) -> u32 {
        self.bytes
    }

    /// Pad that is not promised to anyone.
    pub fn spare(&self) -> u32 {
        self.bytes - self.held
    }

    /// Pad that is promised, whether or not it is here yet.
    pub fn committed(&self) -> u32 {
        self.held + self.parked.iter().map(|parked| parked.booking.bytes).sum::<u32>()
    }

    /// When each booking that no frame has yet used was passed on.
    pub fn held_since(&self) -> impl Iterator<Item = Micros> {
        self.holds.values().map(|hold| hold.since)
    }

    /// The bookings that were passed on at or after `since`, and have not been returned before.
    pub fn take_unreported(&mut self, since: Micros) -> Vec<(Ticket, Path)> {
        let holds = self.holds.iter_mut().filter(|(_, hold)| hold.since >= since);
        let unreported = |(ticket, hold): (&Ticket, &mut Hold)| {
            (!std::mem::replace(&mut hold.is_reported, true)).then(|| (*ticket, hold.booking.path.clone()))
        };
        holds.filter_map(unreported).collect()
    }

    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    pub fn add(&mut self, span: Span) {
        // No pool holds enough to overflow, so a neighbour that gives so much is lying.
        if let Some(bytes) = self.bytes.checked_add(span.len).filter(|_| span.len > 0) {
            self.bytes = bytes;
            self.spans.push_back(span);
        }
    }

    /// Removes `bytes` of spare pad, oldest first.
    pub fn take(&mut self, mut bytes: u32) -> Option<Vec<Span>> {
        if bytes > self.spare() {
            return None;
        }
        self.bytes -= bytes;
        let mut taken = Vec::new();
        while bytes > 0 {
            let front = self.spans.front_mut().expect("the spans add up to `bytes`");
            let part = front.split_front(bytes.min(front.len));
            bytes -= part.len;
            taken.push(part);
            self.spans.pop_front_if(|front| front.len == 0);
        }
        Some(taken)
    }

    /// Removes up to `bytes` of spare pad from the newest span. Older spans are mostly scraps.
    pub fn take_newest(&mut self, bytes: u32) -> Option<Span> {
        let spare = self.spare();
        let back = self.spans.back_mut()?;
        let part = back.split_front(bytes.min(spare).min(back.len));
        self.bytes -= part.len;
        self.spans.pop_back_if(|back| back.len == 0);
        (part.len > 0).then_some(part)
    }

    pub fn park(&mut self, now: Micros, booking: Booking) {
        self.parked.push_back(Parked { booking, until: now + PARK });
    }

    /// The next parked booking that there is pad for, or that has waited too long.
    pub fn next_settled(&mut self, now: Micros) -> Option<Settled> {
        let spare = self.spare();
        let is_settled = |parked: &Parked| parked.booking.bytes <= spare || now >= parked.until;
        let index = self.parked.iter().position(is_settled)?;
        let Parked { booking, .. } = self.parked.remove(index)?;
        if booking.bytes > spare {
            return Some(Settled::Lapsed(booking));
        }
        self.release(booking.ticket);
        self.holds.insert(booking.ticket, Hold { booking: booking.clone(), since: now, is_reported: false });
        self.held += booking.bytes;
        Some(Settled::Held(booking))
    }

    /// Gives up the parked booking of the lowest class, and of those the last to come.
    pub fn unpark_least(&mut self) -> Option<Booking> {
        let class = |place: &usize| match self.parked[*place].booking.claim {
            Claim::Essential => None,
            Claim::Share { priority, .. } => Some(priority),
        };
        let place = (0..self.parked.len()).max_by_key(class)?;
        self.parked.remove(place).map(|parked| parked.booking)
    }

    /// Returns whether pad was held.
    pub fn release(&mut self, ticket: Ticket) -> bool {
        self.parked.retain(|parked| parked.booking.ticket != ticket);
        let Some(hold) = self.holds.remove(&ticket) else { return false };
        self.held -= hold.booking.bytes;
        true
    }

    pub fn expire(&mut self, now: Micros) {
        let ends = |hold: &Hold| hold.since + booking_time(hold.booking.path.len()) + HOLD;
        for (_, hold) in self.holds.extract_if(.., |_, hold| now >= ends(hold)) {
            self.held -= hold.booking.bytes;
        }
    }
}
