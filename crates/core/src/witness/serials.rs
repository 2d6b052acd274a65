//! The serial numbers that make a node's key IDs increase, across restarts and lost disks.

/// Serials are leased from the witnesses this many at a time: hours' worth at full speed.
const LEASE: u64 = 1 << 30;
/// Leaves room for leases below the 62 bits of an ID.
const HIGHEST_FLOOR: u64 = 3 << 60;

#[derive(Default)]
pub(crate) struct Serials {
    next: u64,
    /// A quorum of witnesses knows that this node may have used any serial below this.
    pub(super) leased: u64,
}

impl Serials {
    /// Makes every later serial at least `floor`.
    pub fn raise(&mut self, floor: u64) {
        self.next = self.next.max(floor.min(HIGHEST_FLOOR));
    }

    /// Carries on above this node's own stored ceiling, which may be above any floor.
    pub(super) fn resume(&mut self, ceiling: u64) {
        self.next = ceiling.min((1 << 62) - 2 * LEASE);
    }

    /// The clock is a second guard, for when the witnesses have lost their disks too.
    pub(super) fn raise_to_clock(&mut self, unix_ms: u64) {
        const YEAR_2020_MS: u64 = 1_577_836_800_000;
        self.raise(unix_ms.saturating_sub(YEAR_2020_MS).min(1 << 41) << 20);
    }

    /// A new ceiling to ask for, once half of the lease below `ceiling` is used.
    pub(super) fn renewal(&self, ceiling: u64) -> Option<u64> {
        (self.next + LEASE / 2 > ceiling).then_some(self.next + LEASE)
    }

    pub fn has(&self, count: u32) -> bool {
        self.next + u64::from(count) <= self.leased
    }

    pub fn take(&mut self) -> u64 {
        assert!(self.has(1), "a serial must be leased before it is used");
        self.next += 1;
        self.next - 1
    }
}
