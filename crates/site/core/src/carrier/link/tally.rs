//! Tells what a device makes from what is drawn and from its count, which it may refresh only now and then.
//!
//! A count that stands still while key is drawn may be stale, or the store may be full. The draws are taken on trust,
//! unless the count showed no new key when it last moved. When it moves again, it settles what was made meanwhile.

#[derive(Default)]
pub(super) struct Tally {
    /// The count before the last draw.
    count: u64,
    /// Drawn without the count showing it, and how much of that has been taken as made.
    unseen: u64,
    trusted: u64,
    was_idle: bool,
}

impl Tally {
    /// Whether key has been drawn since the count last moved.
    pub fn is_on_trust(&self) -> bool {
        self.unseen > 0
    }

    /// Whether the count showed no new key when it last moved.
    pub fn is_idle(&self) -> bool {
        self.was_idle
    }

    /// `before` and `after` are what the store was thought to hold after the last draw and after this one. Returns the
    /// bytes that were made in between, less any that were wrongly trusted.
    pub fn on_drawn(&mut self, before: u64, after: u64, drawn: u64) -> i64 {
        let (count, trusted) = (after.saturating_add(drawn), self.trusted);
        let made = if count == self.count {
            self.unseen = self.unseen.saturating_add(count.saturating_sub(before));
            self.trusted = self.unseen.saturating_sub(if self.was_idle { count } else { 0 });
            self.trusted
        } else {
            let made = count.saturating_add(self.unseen).saturating_sub(before);
            *self = Self { count, unseen: 0, trusted: 0, was_idle: made == 0 };
            made
        };
        made.checked_signed_diff(trusted).unwrap_or(0)
    }
}
