//! Keeps each direction of a link supplied, so that frames seldom wait for a disk.

use super::Link;
use super::intake::Appetite;
use crate::env::Env;
use crate::wire::{LinkMessage, Message};
use crate::{MILLISECOND, Micros, SECOND};

/// Each direction aims to hold this many seconds of what it has been sending. A crash loses it.
const SECONDS_IN_HAND: f64 = 2.0;
/// An idle direction holds a second of the link's rate, ready for a reroute, within these bounds.
const IDLE_BYTES: (u32, u32) = (512, 128 << 10);
/// Bounds on memory, for fast links.
const MAX_TARGET: u32 = 4 << 20;
const MAX_RESERVE: u64 = 16 << 20;
const MAX_DRAW: u32 = 1 << 20;
/// Each draw costs a request to the device at both ends, and a sync.
const DRAW_PAUSE: (Micros, Micros) = (100 * MILLISECOND, 2 * SECOND);
/// Blocks of at least this size keep the digest's cost under 0.4%.
const WORTHWHILE_DRAW: u32 = 1024;

impl Link {
    /// The spare pad that this end would like to hold.
    pub(super) fn target(&self, now: Micros) -> u32 {
        let idle = self.spec.bytes_per_s.clamp(IDLE_BYTES.0, IDLE_BYTES.1);
        ((self.sending.per_second(now) * SECONDS_IN_HAND) as u32).clamp(idle, MAX_TARGET)
    }

    fn reserve_limit(&self, env: &Env) -> u64 {
        u64::from(self.spec.bytes_per_s).saturating_mul(env.config.limits.reserve_s.max(10)).min(MAX_RESERVE)
    }

    /// A thin pool is topped up often, and a full one only enough to turn it over.
    pub(super) fn appetite(&self, env: &Env) -> Appetite {
        let level = self.level(env);
        let wanted =
            self.reserve_limit(env) + u64::from(self.target(env.now)) + u64::from(self.peer_beat.target);
        let room = wanted.saturating_sub(level.into()).min(MAX_DRAW.into()) as u32;
        let batch = match level < WORTHWHILE_DRAW / 2 {
            true => WORTHWHILE_DRAW / 8,
            false => (level / 4).clamp(WORTHWHILE_DRAW, MAX_DRAW),
        };
        let pause = match room < WORTHWHILE_DRAW {
            true => Micros::MAX,
            false => u64::from(batch) * SECOND / u64::from(self.spec.bytes_per_s.max(1)),
        };
        Appetite { max_bytes: room.max(WORTHWHILE_DRAW), pause: pause.clamp(DRAW_PAUSE.0, DRAW_PAUSE.1) }
    }

    /// Shares the working pool between the directions, and at the leader keeps it near its target.
    pub(super) fn balance(&mut self, env: &mut Env) {
        let granting = self.pool.granting_bytes();
        let working = self.pool.working.bytes().saturating_sub(granting);
        let (our_need, their_need) =
            (u64::from(self.outbound.committed()), u64::from(self.peer_beat.committed));
        let (our_target, their_target) = (u64::from(self.target(env.now)), u64::from(self.peer_beat.target));
        let (needs, targets) = (our_need + their_need, our_target + their_target);

        let theirs = working.saturating_sub(self.outbound.bytes().into());
        let their_extra = (working.saturating_sub(needs) * their_target / targets).min(their_target);
        // Ends that disagree about the pool would otherwise hand pad back and forth without pause.
        let may_top_up = env.now >= self.next_gift;
        if theirs < their_need + if may_top_up { their_extra * 2 / 3 } else { 0 } {
            let unpromised = u64::from(self.outbound.bytes()).saturating_sub(our_need);
            let gift = (their_need + their_extra - theirs).min(unpromised) as u32;
            if let Some(spans) = self.outbound.take(gift).filter(|spans| !spans.is_empty()) {
                self.channel.send(Message::Link(LinkMessage::Give(spans)));
                self.next_gift = env.now + 10 * MILLISECOND;
            }
        }
        if !self.leads() {
            return;
        }
        let short = self.outbound.has_parked() && u64::from(self.outbound.bytes()) + granting < our_need;
        if short || working + granting < needs + targets / 3 {
            let missing = (needs + targets).saturating_sub(working + granting);
            self.pool.grant(env, &self.channel, missing.max(1));
        }
        // While the reserve is locked, key put there would be out of reach.
        let slack = if env.may_grant { our_target } else { self.reserve_limit(env) };
        if u64::from(self.outbound.bytes()) > our_need + targets + slack {
            self.shelve_surplus(
                env,
                self.outbound.bytes() - (our_need + targets + slack - our_target) as u32,
            );
        }
    }

    fn shelve_surplus(&mut self, env: &mut Env, mut surplus: u32) {
        // A grant takes whole pieces, so they are kept to about two seconds of key.
        let piece = 2 * self.spec.bytes_per_s.clamp(IDLE_BYTES.0, IDLE_BYTES.1);
        while surplus >= IDLE_BYTES.0
            && let Some(span) = self.outbound.take_newest(surplus.min(piece))
        {
            surplus -= span.len;
            self.pool.shelve(env, &mut self.channel, span, ());
        }
        let limit = self.reserve_limit(env);
        self.pool.trim(env, &mut self.channel, limit);
    }
}
