//! The serial numbers that make a node's key IDs increase, across restarts and lost disks.
//!
//! A node takes them in leases, each of which is part of a [view](crate::view).

use std::ops::Range;

use crate::{MILLISECOND, Micros, Now, SECOND};

/// What a millisecond of the clock is worth.
const PER_MS: u64 = 1 << 21;
/// Every start takes one, and may have to wait for the clock to earn it. So it is worth less than a takeover takes.
const LEASE: u64 = 32 * PER_MS;
/// A lease is renewed while this many are left, which last a node that has lost its witnesses for hours.
const MARGIN: u64 = LEASE / 2;
/// Leaves room for leases below the 62 bits of an ID.
const HIGHEST_FLOOR: u64 = 3 << 60;
/// A request is no longer kept waiting for a first lease this long after the node started.
const LEASE_PATIENCE: Micros = SECOND;
/// Each start takes a lease, so quick ones run ahead of the clock. They may by this much, and then wait for it.
const LEAD: u64 = (1 << 20) * PER_MS;
/// No start waits longer than this. A lead that it would not make up for shows that the clock is wrong.
const LONGEST_WAIT_MS: u64 = 2100;

/// Above every serial of the lease that this one is part of.
pub(crate) fn lease_end(serial: u64) -> u64 {
    (serial + 1).next_multiple_of(LEASE)
}

/// The clock is a second guard, for when the witnesses have lost their disks too.
fn from_clock(unix_ms: u64) -> u64 {
    const YEAR_2020_MS: u64 = 1_577_836_800_000;
    const UNTIL_2063_MS: u64 = 5 << 38;
    unix_ms.saturating_sub(YEAR_2020_MS).min(UNTIL_2063_MS) * PER_MS
}

/// No lease that was taken by this time began higher, if the clocks are right.
pub(crate) fn clock_bound(unix_ms: u64) -> u64 {
    from_clock(unix_ms) + LEAD
}

/// `is_known` if witnesses that cannot have lost a lease have said how far earlier runs got.
pub(crate) fn clock_floor(unix_ms: u64, is_known: bool) -> u64 {
    if is_known { from_clock(unix_ms) } else { clock_bound(unix_ms) }
}

/// It ends no lower than the `last` did.
pub(crate) fn lease_from(floor: u64, last: u64) -> Range<u64> {
    floor..lease_end(floor + MARGIN).max(last)
}

/// When a lease from `first`, wanted `since` then, may be taken, so that it begins within the [`clock_bound`].
pub(crate) fn lease_time(first: u64, since: Micros, now: Now) -> Micros {
    let wait_ms = Some(first.saturating_sub(clock_bound(now.unix_ms)).div_ceil(PER_MS));
    let wait_ms = wait_ms
        .filter(|wait| *wait < LONGEST_WAIT_MS && first <= clock_bound(now.unix_ms.saturating_add(*wait)))
        .unwrap_or(0);
    (since + LONGEST_WAIT_MS * MILLISECOND).min(now.micros + wait_ms * MILLISECOND)
}

/// Whether there is room above this ceiling for any number of starts.
pub(crate) fn leaves_room(ceiling: u64) -> bool {
    ceiling < HIGHEST_FLOOR + (1 << 59)
}

#[derive(Default)]
pub(crate) struct Serials {
    started: Micros,
    next: u64,
    /// A quorum of witnesses knows that this node may have used any serial below this.
    leased: Option<u64>,
    /// Where the next lease must start, for the masters that have moved here. Until it comes, others use the last.
    aim: u64,
    /// A copy of this node may have issued any serial below this, so keys that are ready under one must be renumbered.
    pub rivals_ceiling: u64,
    /// Where this run's first lease began.
    first_leased: Option<u64>,
}

impl Serials {
    pub fn new(started: Micros) -> Self {
        Self { started, ..Self::default() }
    }

    /// Whether the witnesses have kept this node without a lease for too long to be worth waiting for.
    pub fn is_lease_overdue(&self, now: Micros) -> bool {
        !self.is_leased() && now >= self.started + LEASE_PATIENCE
    }

    /// Whether `count` more are leased.
    pub fn has(&self, count: u32) -> bool {
        self.leased.is_some_and(|ceiling| self.next + u64::from(count) < ceiling)
    }

    pub fn take(&mut self) -> u64 {
        assert!(self.has(1), "a serial must be leased before it is used");
        self.next += 1;
        self.next - 1
    }

    pub fn is_leased(&self) -> bool {
        self.leased.is_some()
    }

    /// Whether an earlier run may have used it, or a copy that this one has heard of.
    pub fn may_be_anothers(&self, serial: u64) -> bool {
        self.first_leased.is_none_or(|first| serial < first.max(self.rivals_ceiling))
    }

    /// Another run may have used any serial below `ceiling`.
    pub fn on_rival(&mut self, ceiling: u64) {
        self.raise(ceiling);
        if self.is_leased() {
            self.rivals_ceiling = self.next;
        }
    }

    /// A destination has bound keys up to `highest`, with this run or with another.
    pub fn on_bound_at_peer(&mut self, highest: u64) {
        if highest >= self.next {
            self.on_rival(lease_end(highest.min(HIGHEST_FLOOR)));
        }
    }

    /// Asks for a lease from `floor` up.
    pub fn aim_at(&mut self, floor: u64) {
        self.aim = floor.min(HIGHEST_FLOOR);
        self.follow_aim();
    }

    /// Whether the present lease is too low for `floor`.
    pub fn is_leased_below(&self, floor: u64) -> bool {
        self.is_leased() && self.next < floor
    }

    /// Makes every later serial at least `floor`.
    pub fn raise(&mut self, floor: u64) {
        self.next = self.next.max(floor.min(HIGHEST_FLOOR));
    }

    /// Where the next lease must start, once this one is running out or is too low.
    pub fn wanted(&self) -> Option<u64> {
        let floor = self.aim.max(self.next);
        self.leased.filter(|ceiling| floor + MARGIN > *ceiling).map(|_| floor)
    }

    pub fn on_leased(&mut self, lease: Range<u64>) {
        (self.next, self.leased) = (self.next.max(lease.start), Some(lease.end));
        self.first_leased.get_or_insert(self.next);
        self.follow_aim();
    }

    fn follow_aim(&mut self) {
        if self.is_leased() && self.wanted().is_none() {
            self.raise(self.aim);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
            #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

            #[test]
            fn a_start_straight_after_one_at_the_clocks_bound_waits_less_than_a_takeover(unix_ms in 1u64 << 41..5 << 39) {
                let first = lease_from(clock_floor(unix_ms, false), 0);
                let wait = lease_time(first.end, 0, Now { micros: 0, unix_ms });
    prop_assert!((1..50 * MILLISECOND).contains(&wait));
            }
        }
}
