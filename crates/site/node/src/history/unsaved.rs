//! A run that is killed loses what it has counted since its last save. The next finds those keys in the audit trail.
//!
//! It can only put them in doubt, since some may have been saved, or counted by the machine's partner.

use std::collections::BTreeMap;

use anyhow::Result;
use keybraid_core::AuditEvent;
use keybraid_history::{Book, Head, Millis, Page, Sheet, Totals};

use super::History;
use super::notes::describe;

/// A key is counted once any standby has stored it too. One that takes longer is given up.
const COUNTED_WITHIN: Millis = 200;

/// Follows how far the disk has got, since a key is dated before its commit begins, and a sync can take any time.
pub(super) struct Syncs {
    /// The latest samples, each taken once the writes that had begun by the one before were durable.
    marks: [Millis; 3],
    /// The writes that had begun by the last.
    begun: u64,
}

impl Syncs {
    pub fn new(now: Millis) -> Self {
        Self { marks: [now; 3], begun: 0 }
    }

    /// A key may wait for the writes that are under way before its own begins, so it takes two marks to be sure of it.
    pub fn stored_before(&mut self, now: Millis, (begun, durable): (u64, u64)) -> Millis {
        if durable >= begun {
            *self = Self { marks: [now; 3], begun };
        } else if durable >= self.begun {
            *self = Self { marks: [self.marks[1], self.marks[2], now], begun };
        }
        self.marks[0]
    }
}

impl History {
    /// `last` is the last sheet of an earlier run.
    pub(super) fn doubt_unsaved(&self, book: &mut Book, head: Head, mut last: Sheet) -> Result<()> {
        let Some(sampled) = &last.clocks else { return Ok(()) };
        let mut doubts = BTreeMap::<_, u64>::new();
        let since = last.stored_before.unwrap_or(sampled.now).saturating_sub(COUNTED_WITHIN);
        for key in self.audit.keys_before_crash(since)? {
            if matches!(key.event, AuditEvent::Issued | AuditEvent::Delivered) {
                *doubts.entry([key.master, key.slave]).or_default() += 1;
            }
        }
        if doubts.is_empty() {
            return Ok(());
        }
        // A pair that has moved has several rows, of which the last is its latest.
        for (pair, totals) in last.totals.iter_mut().rev() {
            totals.in_doubt += doubts.remove(&[pair.master.clone(), pair.slave.clone()]).unwrap_or(0);
        }
        let (config, moves) = (self.config.borrow().clone(), self.notes.moves());
        for (names, in_doubt) in doubts {
            last.began.push((last.totals.len(), sampled.now));
            last.totals.push((describe(&config, &moves, &names), Totals { in_doubt, ..Totals::default() }));
        }
        book.put(&Page::new(Head { version: head.version + 1, ..head }, &last)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W4161. The disk is idle, then stalls for three samples, is busy, and is idle again.
    #[test]
    fn no_time_counts_as_stored_while_a_key_from_before_it_may_wait_for_the_disk() {
        let writes = [(4, 4), (5, 4), (5, 4), (5, 4), (6, 5), (7, 6), (8, 7), (8, 8)];
        let mut syncs = Syncs::new(0);
        let times = Vec::from_iter((1..).zip(writes).map(|(now, writes)| syncs.stored_before(now, writes)));
        assert_eq!(times, [1, 1, 1, 1, 1, 2, 5, 8]);
    }
}
