//! What a link does for shipments: sets pad aside, encrypts and decrypts.

use super::Link;
use super::outbound::{PARK, Settled};
use crate::env::Env;
use crate::levels::{Levels, Quote, Reading};
use crate::wire::{Booking, Message, RelayMessage, Span, Terms, Ticket};
use crate::{MILLISECOND, Micros, Secret};

/// No call could wait for a shipment over a link between areas with this round trip.
const LONG_HAUL: Micros = 60 * MILLISECOND;

pub(crate) struct Encrypted {
    pub pad: Vec<Span>,
    pub ciphertext: Vec<u8>,
}

impl Link {
    /// The key that is left for new shipments, in both directions together.
    pub fn level(&self, env: &Env) -> u32 {
        u32::try_from(self.unpromised(env).max(0)).unwrap_or(u32::MAX)
    }

    /// Below 0 if the two ends have promised the same key, before either heard of the other's promise.
    fn unpromised(&self, env: &Env) -> i64 {
        let held = match self.is_reserve_locked(env) {
            true => self.pool.shared_bytes(),
            false => self.pool.memory_bytes() + self.pool.reserve_bytes(),
        };
        held as i64 - i64::from(self.outbound.committed()) - i64::from(self.peer_beat.committed)
    }

    /// Whether a booking could get nothing from the reserve, since the witnesses or either end's disk hold it up.
    pub(super) fn is_reserve_locked(&self, env: &Env) -> bool {
        match self.leads() {
            true => {
                !env.tenure.may_grant()
                    || self
                        .pool
                        .granting_since()
                        .is_some_and(|since| env.now >= since + PARK + self.round_trip())
            }
            false => self.peer_beat.reserve_locked,
        }
    }

    /// `None` if the link is not on the map.
    pub fn reading(&mut self, env: &Env, levels: &Levels) -> Option<Reading> {
        let last = levels.own(env, self.channel.peer)?;
        let level = self.is_usable(env.now).then(|| self.level(env));
        let burst = self.intake.cadence.burst(env.now, self.spec.bytes_per_s, || levels.longest_period());
        match level {
            Some(level) => self.strain.review(&env.config.limits, Quote { level, burst, ..last }, env.now),
            None => self.strain.on_unusable(env.now),
        }
        let is_long_haul =
            self.round_trip() >= LONG_HAUL && levels.topology.areas.is_backbone(self.spec.ends);
        let is_last_resort = is_long_haul || self.health.is_distrusted(env.now);
        let terms = Terms { is_last_resort, ..self.strain.terms };
        Some(Reading { level, burst, terms })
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
        self.strain.on_booking(now, &booking);
        self.outbound.park(now + self.round_trip(), booking);
    }

    /// Passes on the bookings that pad is now held for. Returns those that will get none, each with the level
    /// that its source should be told.
    pub fn settle_bookings(&mut self, env: &Env) -> Vec<(Booking, u32)> {
        let mut lapsed = Vec::new();
        while let Some(settled) = self.outbound.next_settled(env.now) {
            match settled {
                Settled::Held(booking) => self.send(RelayMessage::Book(booking)),
                // The key is there but out of reach, so the source should look elsewhere.
                Settled::Lapsed(booking) => lapsed.push((booking, 0)),
            }
        }
        // Neither end can give the other what both have promised, so waiting would only delay a refusal.
        while self.peer_beat.committed > 0
            && self.unpromised(env) < 0
            && let Some(booking) = self.outbound.unpark_least()
        {
            lapsed.push((booking, self.level(env)));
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
