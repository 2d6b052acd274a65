//! A full quota slows a pair, and never stops it.
//!
//! Only a collection empties a quota, and no slave can collect keys that its master never had. So a pair that goes on being
//! refused may overdraw by one batch now and then. Once its slave has collected any of those keys, the earlier ones no
//! longer stop it.
//!
//! Overdrawn keys cost link key and memory until they expire. So the batches come more slowly once a pair or its master
//! holds many. Then, however long it lasts, a pair holds about four quotas at most, and a master twice its bound.

use super::{Master, QUOTAS_PER_MASTER, SQUEEZED_QUOTA};
use crate::{KeyId, Limits, Micros, SECOND};

/// How long a pair is refused before it may overdraw, and again after each time.
pub const PAUSE: Micros = 10 * SECOND;
/// The parts of a peer's call follow each other within this long.
const PARTS_WITHIN: Micros = 2 * SECOND;
/// A smaller quota counts as this in the limits on overdrawing, or a few minutes' outage would reach them.
const LEAST_QUOTA: u64 = 1024;
/// A pair that awaits this many quotas overdraws by only as many more in each lifetime.
const QUOTAS_PER_PAIR: u64 = 2;

#[derive(Default)]
pub struct Overdraft {
    /// When the pair's present run of refusals began.
    pub refused_since: Micros,
    /// When it last overdrew, and how many keys that has let it have.
    last: Option<(Micros, u32)>,
    /// The keys after this one are overdrawn, and its slave has been sent none of them.
    after: Option<KeyId>,
    /// How many passed keys the pair had when its slave was last sent an overdrawn one, and how many unread.
    excused: [usize; 2],
}

impl Overdraft {
    /// For a pair that is being refused, and has this many keys after the last that was collected.
    pub fn is_due(&self, now: Micros, limits: &Limits, awaited: usize, master: &Master) -> bool {
        let has_rested =
            |(at, keys): (Micros, u32)| now >= at.saturating_add(pause_after(keys, limits, awaited, master));
        now >= self.refused_since + PAUSE && self.last.is_none_or(has_rested)
    }

    /// Whether the call that last overdrew may have further parts.
    pub fn is_open(&self, now: Micros) -> bool {
        self.last.is_some_and(|(at, _)| now < at + PARTS_WITHIN)
    }

    pub fn on_drawn(&mut self, now: Micros, last_issued: KeyId, count: u32, is_continued: bool) {
        let earlier = self.last.filter(|_| is_continued && self.is_open(now)).map_or(0, |(_, keys)| keys);
        self.last = Some((now, earlier.saturating_add(count)));
        self.after.get_or_insert(last_issued);
    }

    /// The slave has been sent this key, which leaves the pair with these passed and unread ones.
    pub fn on_sent(&mut self, id: KeyId, held: [usize; 2]) {
        if self.after.take_if(|after| *after < id.untagged()).is_some() {
            self.excused = held;
            // It may leave a few more batches of each kind before it is refused again.
            self.last.iter_mut().for_each(|(_, keys)| *keys += 2 * SQUEEZED_QUOTA);
        }
    }

    /// Those of these passed and unread keys that count against the pair while its master is at its bound.
    pub fn unexcused(&self, [passed, unread]: [usize; 2]) -> [usize; 2] {
        [passed.saturating_sub(self.excused[0]), unread.saturating_sub(self.excused[1])]
    }

    /// Keys that have ended leave no room for others.
    pub fn shrink_to(&mut self, [passed, unread]: [usize; 2]) {
        self.excused = [passed.min(self.excused[0]), unread.min(self.excused[1])];
    }
}

/// A master that is half a bound over its own gets only another half in each lifetime, which its refused pairs share.
fn pause_after(keys: u32, limits: &Limits, awaited: usize, master: &Master) -> Micros {
    let quota = u64::from(limits.quota_keys).max(LEAST_QUOTA);
    let (pairs_share, half_bound) = (QUOTAS_PER_PAIR * quota, u64::from(QUOTAS_PER_MASTER) * quota / 2);
    let per_lifetime = |share: u64| limits.key_lifetime_s.saturating_mul(SECOND * u64::from(keys)) / share;
    let mut pause = PAUSE;
    if awaited as u64 >= pairs_share {
        pause = pause.max(per_lifetime(pairs_share));
    }
    if u64::from(master.keys) >= 3 * half_bound {
        pause = pause.max(per_lifetime(half_bound).saturating_mul(master.refused_pairs.into()));
    }
    pause
}
