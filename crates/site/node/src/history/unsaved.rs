//! A run that is killed loses what it has counted since its last save. The next finds those keys in the audit trail.
//!
//! It can only put them in doubt, since some may have been saved, or counted by the machine's partner.

use std::collections::BTreeMap;

use anyhow::Result;
use keybraid_core::AuditEvent;
use keybraid_history::{Book, Head, Millis, Page, Sheet, Totals};

use super::History;
use super::notes::describe;

/// A key is dated as its commit begins, and counted as that ends. No call waits longer.
const COUNTED_WITHIN: Millis = 200;

impl History {
    /// `last` is the last sheet of an earlier run.
    pub(super) fn doubt_unsaved(&self, book: &mut Book, head: Head, mut last: Sheet) -> Result<()> {
        let Some(sampled) = &last.clocks else { return Ok(()) };
        let mut doubts = BTreeMap::<_, u64>::new();
        for key in self.audit.keys_before_crash(sampled.now.saturating_sub(COUNTED_WITHIN))? {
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
