//! Serves a far stock's first call in the three round trips that a new connection and one answer take.
//!
//! While the source dials, its booking goes over the links, and comes back over them with the destination's `Hello`. So
//! the connection's first bytes are the waybill, the proof and a bind, and its first answer says that the key is stored.

use super::End;
use crate::stock::context::Context;
use crate::wire::{Envelope, Hello, Ticket};

/// The proof, and the few segments that follow it at once.
const MAX_EARLY: usize = 8;

impl End {
    /// Any relay can forge `hello`, which then costs this shipment.
    pub fn on_introduced(&mut self, cx: &mut Context, ticket: Ticket, levels: &[u32], hello: &Hello) {
        let shared = &mut self.shared;
        shared.channel.liveness.on_greeted(cx.env.now, hello.run);
        let round_trip = &mut shared.channel.liveness.round_trip;
        if let Some(started) = shared.shipping.started_at(ticket.block).filter(|_| !round_trip.is_known()) {
            round_trip.note(cx.env.now, started);
        }
        shared.shipping.on_booked(cx.env, cx.carrier, &mut shared.channel, ticket, levels);
        // Neither end then has a key that the other must hear of before a later one is bound.
        let is_blank = hello.secrets.is_empty()
            && !cx.common.ledger.accounts.holds_keys(shared.id)
            && !cx.common.ledger.parked.has_any_of(shared.id)
            && cx.env.journal.unfetched.is_none()
            && !cx.env.tenure.disk_may_be_old();
        if is_blank
            && shared.is_far(cx.env.now)
            && !shared.channel.is_open()
            // Later shipments may have pushed it off the ring.
            && shared.channel.holds_secret(ticket.block)
            && let Some(shipment) = shared.shipping.take_launched(cx.carrier, ticket.block)
        {
            shared.channel.open_ahead(cx.env, hello, ticket.block);
            self.on_opened(cx, false);
            self.opened_ahead = Some(ticket.block);
            if let Some(source) = &mut self.source {
                source.on_arrived(cx.env, &mut self.shared, shipment);
            }
        }
    }

    /// A destination that has needed another secret never had that shipment, so its lot is of no use.
    pub(super) fn drop_lost_opening(&mut self, cx: &mut Context) {
        if let Some(block) = self.opened_ahead.take_if(|it| self.shared.channel.secret_in_use() != Some(*it))
            && let Some(source) = &mut self.source
        {
            source.discard_lot(cx.env, &mut self.shared, block);
        }
    }

    /// Keeps a packet that is sealed under a secret which is still on its way.
    pub(super) fn unless_early(&mut self, envelope: Envelope, sealed: &[u8]) -> Option<Envelope> {
        if !self.is_early(&envelope) || self.early.len() >= MAX_EARLY {
            return Some(envelope);
        }
        self.early.push((envelope, sealed.to_vec()));
        None
    }

    fn is_early(&self, envelope: &Envelope) -> bool {
        self.landing.awaits_secret(envelope.secret) && !self.shared.channel.holds_secret(envelope.secret)
    }

    pub(super) fn take_early(&mut self, cx: &mut Context) {
        if !self.early.iter().all(|(envelope, _)| self.is_early(envelope)) {
            for (envelope, sealed) in std::mem::take(&mut self.early) {
                self.on_envelope(cx, envelope, &sealed);
            }
        }
    }
}
