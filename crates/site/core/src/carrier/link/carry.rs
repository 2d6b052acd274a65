//! What a link does for shipments: sets pad aside, encrypts and decrypts.

use super::Link;
use super::outbound::Settled;
use crate::env::Env;
use crate::levels::{Levels, Quote, Reading};
use crate::wire::{Booking, Message, RelayMessage, Span, Ticket};
use crate::{Micros, Secret};

pub(crate) struct Encrypted {
    pub pad: Vec<Span>,
    pub ciphertext: Vec<u8>,
}

impl Link {
    /// The key that is left for new shipments, in both directions together.
    pub fn level(&self, env: &Env) -> u32 {
        let is_reserve_locked = if self.leads() { !env.may_grant } else { self.peer_beat.reserve_locked };
        let held = match is_reserve_locked {
            true => self.pool.working.bytes(),
            false => self.pool.memory_bytes() + self.pool.reserve_bytes(),
        };
        let committed = u64::from(self.outbound.committed()) + u64::from(self.peer_beat.committed);
        u32::try_from(held.saturating_sub(committed)).unwrap_or(u32::MAX)
    }

    /// `None` if the link is not on the map.
    pub fn reading(&mut self, env: &Env, levels: &Levels) -> Option<Reading> {
        let last = levels.own(env, self.channel.peer)?;
        let level = self.is_usable(env.now).then(|| self.level(env));
        let burst = self.intake.cadence.burst(env.now, self.spec.bytes_per_s, || levels.longest_period());
        match level {
            Some(level) => self.strain.review(&env.config.limits, Quote { level, burst, ..last }, env.now),
            None => self.strain = Default::default(),
        }
        Some(Reading { level, burst, terms: self.strain.terms })
    }

    pub fn send(&mut self, message: RelayMessage) {
        self.channel.send(Message::Relay(message));
    }

    /// Sets pad aside as soon as there is some, and then passes the booking on.
    pub fn book(&mut self, now: Micros, booking: Booking) {
        if booking.bytes > self.outbound.spare() {
            // The heartbeat tells the other end that pad is wanted.
            self.channel.send_now();
        }
        self.outbound.park(now, booking);
    }

    /// Passes on the bookings that pad is now held for. Returns those that have waited too long.
    pub fn settle_bookings(&mut self, now: Micros) -> Vec<Booking> {
        let mut lapsed = Vec::new();
        while let Some(settled) = self.outbound.next_settled(now) {
            match settled {
                Settled::Held(booking) => self.send(RelayMessage::Book(booking)),
                Settled::Lapsed(booking) => lapsed.push(booking),
            }
        }
        lapsed
    }

    /// Returns whether pad was held, in which case later hops may hold some too.
    pub fn release(&mut self, ticket: Ticket) -> bool {
        self.outbound.release(ticket)
    }

    /// Encrypts under the pad held for `ticket`, or under spare pad if that hold has lapsed.
    pub fn encrypt(&mut self, now: Micros, ticket: Ticket, plain: &Secret) -> Option<Encrypted> {
        // A frame that holds no booking is a new shipment, which an unusable link refuses.
        if !self.outbound.release(ticket) && !self.is_usable(now) {
            return None;
        }
        let pad = self.outbound.take(plain.len() as u32)?;
        let text = self.pool.working.take(&pad)?.apply_to(plain.expose())?;
        self.sending.add(now, plain.len() as u32);
        self.sent_bytes += plain.len() as u64;
        Some(Encrypted { pad, ciphertext: text.expose().to_vec() })
    }

    pub fn decrypt(&mut self, pad: &[Span], ciphertext: &[u8]) -> Option<Secret> {
        let text = self.pool.working.take(pad)?.apply_to(ciphertext)?;
        self.received_bytes += ciphertext.len() as u64;
        Some(text)
    }
}
