//! The serial numbers that make a node's key IDs increase, across restarts and lost disks.
//!
//! A node takes them in leases, each of which its witnesses note before it is used:
//!
//! ```text
//! | ordinary serials | spares for node 0 | spares for node 1 | ...
//! ```
//!
//! The run that takes a lease uses only its ordinary serials. The spares are for a later run that
//! cannot reach the witnesses, which borrows them from each destination: see [`loans`].

mod loans;

use std::collections::BTreeMap;
use std::ops::Range;

pub(crate) use loans::{Lender, Loan};

use crate::{MILLISECOND, Micros, NodeId, SECOND};

/// Hours' worth at full speed.
const ORDINARY: u64 = 1 << 30;
const SPARES_PER_NODE: u64 = 1 << 16;
const LEASE: u64 = ORDINARY + SPARES_PER_NODE * (NodeId::MAX as u64 + 1);
/// Spares are lent this many at a time, since those that a run has borrowed die with it.
const LOAN: u64 = 1 << 11;
/// Leaves room for leases below the 62 bits of an ID.
const HIGHEST_FLOOR: u64 = 3 << 60;
/// A request is no longer kept waiting for a first lease this long after the node started.
const LEASE_PATIENCE: Micros = SECOND;
/// Each start takes a lease, so quick ones run ahead of the clock. They may by this much, and then wait for it.
const LEAD: u64 = 1024 * LEASE;
/// No start waits longer than this. A lead that it would not make up for shows that the clock is wrong.
const LONGEST_WAIT_MS: u64 = 2100;

fn is_ordinary(serial: u64) -> bool {
    serial % LEASE < ORDINARY
}

/// A destination's spares, in the lease that `serial` is part of.
fn spares(serial: u64, destination: NodeId) -> Range<u64> {
    let start = serial - serial % LEASE + ORDINARY + SPARES_PER_NODE * u64::from(destination.0);
    start..start + SPARES_PER_NODE
}

fn ordinary_from(serial: u64) -> u64 {
    if is_ordinary(serial) { serial } else { serial.next_multiple_of(LEASE) }
}

/// Above every serial of the lease that this one is part of.
pub(crate) fn lease_end(serial: u64) -> u64 {
    (serial + 1).next_multiple_of(LEASE)
}

/// The clock is a second guard, for when the witnesses have lost their disks too. A lease is worth a
/// second of it.
fn from_clock(unix_ms: u64) -> u64 {
    const YEAR_2020_MS: u64 = 1_577_836_800_000;
    const UNTIL_2063_MS: u64 = 5 << 38;
    let ms = unix_ms.saturating_sub(YEAR_2020_MS).min(UNTIL_2063_MS);
    ms / 1024 * LEASE + ms % 1024 * (ORDINARY / 1024)
}

/// No lease that was taken by this time began higher, if the clocks are right.
pub(crate) fn clock_bound(unix_ms: u64) -> u64 {
    from_clock(unix_ms) + LEAD
}

#[derive(Default)]
pub(crate) struct Serials {
    started: Micros,
    has_read_clock: bool,
    /// Since when a new lease has waited for the clock.
    waiting_since: Option<Micros>,
    next: u64,
    /// A quorum of witnesses knows that this node may have used any serial below this.
    leased: Option<u64>,
    /// What is left of the spares that each destination has lent. A lease ends their use.
    borrowed: BTreeMap<NodeId, Range<u64>>,
    /// Where each destination's last loan ends, and how many moves it allows for.
    loan_terms: BTreeMap<NodeId, (u64, u64)>,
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

    /// Whether there are `count` serials for keys to this destination.
    pub fn has(&self, destination: NodeId, count: u32) -> bool {
        match self.leased {
            Some(ceiling) => ordinary_from(self.next + u64::from(count)) < ceiling,
            None => {
                self.borrowed.get(&destination).is_some_and(|loan| loan.start + u64::from(count) <= loan.end)
            }
        }
    }

    pub fn take(&mut self, destination: NodeId) -> u64 {
        assert!(self.has(destination, 1), "a serial must be leased before it is used");
        if let Some(serial) = self.borrowed.get_mut(&destination).and_then(Range::next) {
            return serial;
        }
        let serial = self.next;
        self.next = ordinary_from(serial + 1);
        serial
    }

    pub fn is_leased(&self) -> bool {
        self.leased.is_some()
    }

    /// Whether it has stopped waiting for a lease, and issues on the spares that some destination has lent.
    pub fn lives_on_loans(&self, now: Micros) -> bool {
        self.is_lease_overdue(now) && self.borrowed.values().any(|loan| !loan.is_empty())
    }

    /// Whether it is beyond this run's lease.
    pub fn may_be_a_rivals(&self, serial: u64) -> bool {
        self.leased.is_some_and(|ceiling| serial >= ceiling)
    }

    /// Whether an earlier run may have used it, or a copy that this one has heard of.
    pub fn may_be_anothers(&self, serial: u64) -> bool {
        self.first_leased.is_none_or(|first| serial < first.max(self.rivals_ceiling))
    }

    pub fn is_leased_to(&self, ceiling: u64) -> bool {
        self.leased == Some(ceiling)
    }

    /// Above every serial that this run has used or heard of.
    pub fn lowest_unused(&self) -> u64 {
        self.next
    }

    /// The lowest serial that it could use, and has no lease for.
    pub fn first_unleased(&self) -> u64 {
        self.next.max(self.leased.unwrap_or(0))
    }

    /// Whether to ask this destination for spares.
    fn wants_loan(&self, destination: NodeId) -> bool {
        !self.is_leased() && !self.has(destination, LOAN as u32 / 2)
    }

    /// Takes a loan that starts at `first`. Returns false if it is not this destination's to lend.
    fn borrow(&mut self, destination: NodeId, first: u64, moves: u64) -> bool {
        if first >= HIGHEST_FLOOR || !spares(first, destination).contains(&first) {
            return false;
        }
        if self.is_leased() {
            return true;
        }
        let end = (first + LOAN).min(spares(first, destination).end);
        self.raise(end);
        let loan = self.borrowed.entry(destination).or_default();
        if first >= loan.end {
            // A loan that follows straight on adds to the last. Any other replaces it.
            loan.start = if first == loan.end { loan.start } else { loan.start.max(first) };
            loan.end = end;
            self.loan_terms.insert(destination, (end, moves));
        }
        true
    }

    /// Makes every later serial for this destination higher than `used`.
    pub fn pass(&mut self, destination: NodeId, used: u64) {
        self.raise(used + 1);
        // The first loan may be yet to come, through a stock that knows nothing of `used`.
        let loan = self.borrowed.entry(destination).or_default();
        loan.start = loan.start.max(used + 1);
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

    /// Whether this destination has lent no serial above this one.
    pub fn is_above_loan(&self, destination: NodeId, serial: u64) -> bool {
        self.borrowed.get(&destination).is_some_and(|loan| !loan.is_empty() && loan.end <= serial + 1)
    }

    /// The lowest serial for a slave that has moved to this destination. A loan that allows for fewer
    /// than `moves` may be below what an earlier run issued for the slave's last home.
    pub fn floor_for_newcomer(&self, destination: NodeId, moves: u64) -> u64 {
        self.loan_terms.get(&destination).filter(|(_, known)| *known != moves).map_or(0, |(end, _)| *end)
    }

    /// Asks for a lease from `floor` up.
    pub fn aim_at(&mut self, floor: u64) {
        self.aim = floor.min(HIGHEST_FLOOR);
    }

    /// Whether the present lease is too low for `floor`.
    pub fn is_leased_below(&self, floor: u64) -> bool {
        self.is_leased() && self.next < floor
    }

    /// Makes every later ordinary serial at least `floor`.
    pub fn raise(&mut self, floor: u64) {
        self.next = self.next.max(ordinary_from(floor.min(HIGHEST_FLOOR)));
    }

    /// Carries on above this node's own stored ceiling, which may be above any floor.
    pub fn resume(&mut self, ceiling: u64) {
        self.next = ordinary_from(ceiling.min((1 << 62) - 4 * LEASE));
    }

    pub fn has_read_clock(&self) -> bool {
        self.has_read_clock
    }

    /// `is_known` if witnesses that cannot have lost a lease have said how far earlier runs got.
    pub fn start_above_clock(&mut self, unix_ms: u64, is_known: bool) {
        self.has_read_clock = true;
        self.raise(if is_known { from_clock(unix_ms) } else { clock_bound(unix_ms) });
    }

    /// When a [renewal](Self::renewal) may be asked for, so that it begins within the [clock's bound](clock_bound).
    pub fn renewal_time(&mut self, now: Micros, unix_ms: u64) -> Micros {
        let first = self.next.max(ordinary_from(self.aim));
        let wait_ms = (0..LONGEST_WAIT_MS).find(|wait| first <= clock_bound(unix_ms.saturating_add(*wait)));
        let latest = *self.waiting_since.get_or_insert(now) + LONGEST_WAIT_MS * MILLISECOND;
        latest.min(now + wait_ms.unwrap_or(0) * MILLISECOND)
    }

    /// A new ceiling to ask for, once the ordinary serials below `ceiling` are running out.
    pub fn renewal(&self, ceiling: u64) -> Option<u64> {
        let wanted = lease_end(ordinary_from(ordinary_from(self.aim).max(self.next) + ORDINARY / 4));
        (wanted > ceiling).then_some(wanted)
    }

    /// `ceiling` must need no [renewal](Self::renewal).
    pub fn on_leased(&mut self, ceiling: u64) {
        self.raise(self.aim);
        self.first_leased.get_or_insert(self.next);
        (self.leased, self.waiting_since) = (Some(ceiling), None);
        self.borrowed.clear();
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_lease_covers_its_spares_and_its_own_run_never_takes_one(
            lease in 0..(1u64 << 29), before_spares in 0..300u64, node in 0..=NodeId::MAX,
        ) {
            let (mut serials, node) = (Serials::default(), NodeId(node));
            serials.raise(lease * LEASE + ORDINARY - before_spares);
            let ceiling = serials.renewal(0).unwrap();
            serials.on_leased(ceiling);
            let taken: Vec<_> = (0..400).map(|_| serials.take(node)).collect();
            prop_assert!(taken.is_sorted_by(|a, b| a < b));
            prop_assert!(taken.iter().all(|serial| is_ordinary(*serial) && spares(*serial, node).end <= ceiling));
        }
    }

    #[test]
    fn a_destination_can_lend_only_its_own_spares() {
        let mut serials = Serials::default();
        for first in [0, spares(0, NodeId(2)).start, spares(HIGHEST_FLOOR, NodeId(1)).start, u64::MAX] {
            assert!(!serials.borrow(NodeId(1), first, 0));
        }
        assert!(serials.borrow(NodeId(1), spares(0, NodeId(1)).end - 1, 0));
        assert!(serials.has(NodeId(1), 1) && !serials.has(NodeId(1), 2) && !serials.has(NodeId(2), 1));
    }

    #[test]
    fn a_loan_that_comes_late_is_not_used_twice() {
        let (mut serials, node) = (Serials::default(), NodeId(1));
        let first = spares(0, node).start;
        assert!(serials.borrow(node, first + LOAN, 0));
        let taken = serials.take(node);
        serials.borrow(node, first, 0);
        assert!(serials.take(node) > taken);
    }
}
