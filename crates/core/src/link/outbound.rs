//! The part of a link's working pool that this end may send under, and who it is promised to.

use std::collections::{BTreeMap, VecDeque};

use crate::wire::{Reservation, Span, Ticket};
use crate::{MILLISECOND, Micros, SECOND};

/// A reservation that no frame has used by then is freed.
const HOLD: Micros = 2 * SECOND;
/// How long a reservation may wait for a grant, or for the other end to give up pad.
const PARK: Micros = 100 * MILLISECOND;

#[derive(Default)]
pub(super) struct Outbound {
    spans: VecDeque<Span>,
    bytes: u32,
    holds: BTreeMap<Ticket, (u32, Micros)>,
    held: u32,
    parked: VecDeque<(Reservation, Micros)>,
}

impl Outbound {
    pub fn bytes(&self) -> u32 {
        self.bytes
    }

    /// Pad that is not promised to anyone.
    pub fn spare(&self) -> u32 {
        self.bytes - self.held
    }

    /// Pad that is promised, whether or not it is here yet.
    pub fn committed(&self) -> u32 {
        self.held + self.parked.iter().map(|(reservation, _)| reservation.bytes).sum::<u32>()
    }

    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    pub fn add(&mut self, span: Span) {
        if span.len > 0 {
            self.bytes += span.len;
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

    pub fn park(&mut self, now: Micros, reservation: Reservation) {
        self.parked.push_back((reservation, now + PARK));
    }

    /// The next parked reservation that is settled, and whether pad is now held for it.
    pub fn next_settled(&mut self, now: Micros) -> Option<(Reservation, bool)> {
        let spare = self.spare();
        let settled =
            |(reservation, until): &(Reservation, Micros)| reservation.bytes <= spare || now >= *until;
        let (reservation, _) = self.parked.remove(self.parked.iter().position(settled)?)?;
        let fits = reservation.bytes <= spare;
        if fits {
            self.release(reservation.ticket);
            self.holds.insert(reservation.ticket, (reservation.bytes, now + HOLD));
            self.held += reservation.bytes;
        }
        Some((reservation, fits))
    }

    /// Returns whether pad was held, in which case later hops may hold some too.
    pub fn release(&mut self, ticket: Ticket) -> bool {
        self.parked.retain(|(reservation, _)| reservation.ticket != ticket);
        self.holds.remove(&ticket).inspect(|(bytes, _)| self.held -= bytes).is_some()
    }

    pub fn expire(&mut self, now: Micros) {
        for (_, (bytes, _)) in self.holds.extract_if(.., |_, (_, until)| now >= *until) {
            self.held -= bytes;
        }
    }
}
