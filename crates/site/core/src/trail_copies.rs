//! The entries that say who got a key, on their way to the recorder's trail. A standby gets its own in the node's commits.
//!
//! Until a recorder has stored them they are in the node's records too, a **sheaf** for each commit, so that the next run goes on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::{AuditEntry, Secret, encoding};

/// While there is no recorder, the latest wait for the next.
const MOST_WAITING: usize = 100_000;
/// So many of a backlog go in a session's first message, and so many in each later round trip.
const BACKLOG_PER_PART: [usize; 2] = [64, 8];

/// Orders the entries that wait. A sheaf is named by its first one's.
type Serial = u64;

#[derive(Default)]
pub(crate) struct TrailCopies {
    /// All that no recorder is known to have stored, each with its commit in this run.
    waiting: BTreeMap<Serial, (u64, AuditEntry)>,
    next: Serial,
    /// Those from here on were made since the last were taken.
    fresh_from: Serial,
    backlog: BTreeSet<Serial>,
    /// Each with the number of the session's message that took it.
    unstored: VecDeque<(u64, Serial)>,
    /// Where each stored sheaf begins and ends.
    sheaves: BTreeMap<Serial, Serial>,
    unsaved_from: Serial,
    /// The stored sheaves of which nothing waits any more.
    spent: Vec<Serial>,
    /// The last commit that every member has stored.
    durable: u64,
    is_wanted: bool,
}

/// For the journal.
impl TrailCopies {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, first: Serial, stored: &[u8]) -> Option<()> {
        let entries: Vec<AuditEntry> = encoding::decode(stored).ok()?;
        let end = first.checked_add(entries.len() as u64)?;
        self.waiting.extend((first..end).zip(entries.into_iter().map(|entry| (0, entry))));
        self.backlog.extend(first..end);
        self.sheaves.insert(first, end);
        self.next = self.next.max(end);
        (self.fresh_from, self.unsaved_from) = (self.next, self.next);
        Some(())
    }

    pub fn add(&mut self, entry: &AuditEntry, commit: u64) {
        let Some(event) = entry.event.copy() else { return };
        if let Some(&oldest) = self.waiting.keys().next().filter(|_| self.waiting.len() >= MOST_WAITING) {
            self.forget(oldest);
        }
        self.waiting.insert(self.next, (commit, AuditEntry { event, ..entry.clone() }));
        self.next += 1;
    }

    /// The sheaves to erase.
    pub fn take_spent(&mut self) -> Vec<Serial> {
        std::mem::take(&mut self.spent)
    }

    /// The one to store with the batch that is closing.
    pub fn take_sheaf(&mut self) -> Option<(Serial, Secret)> {
        if !self.is_wanted {
            return None;
        }
        let first = std::mem::replace(&mut self.unsaved_from, self.next);
        let entries = Vec::from_iter(self.waiting.range(first..).map(|(_, (_, entry))| entry));
        (!entries.is_empty()).then(|| {
            self.sheaves.insert(first, self.next);
            (first, encoding::encode_secret(&entries))
        })
    }

    pub fn on_durable(&mut self, commit: u64) {
        self.durable = commit;
    }

    fn forget(&mut self, serial: Serial) {
        self.waiting.remove(&serial);
        self.backlog.remove(&serial);
        if let Some((&first, &end)) = self.sheaves.range(..=serial).next_back()
            && self.waiting.range(first..end).next().is_none()
        {
            self.sheaves.remove(&first);
            self.spent.push(first);
        }
    }
}

/// For the machine.
impl TrailCopies {
    /// While they are not, it keeps only those that a standby may yet fail to store.
    pub fn set_wanted(&mut self, is_wanted: bool) {
        self.is_wanted = is_wanted;
        while !is_wanted
            && let Some((&serial, (commit, _))) = self.waiting.first_key_value()
            && *commit <= self.durable
        {
            self.forget(serial);
        }
    }

    /// What the last recorder may not have stored goes to the next.
    pub fn on_new_session(&mut self) {
        self.unstored.clear();
        (self.backlog, self.fresh_from) = (self.waiting.keys().copied().collect(), self.next);
    }

    /// Whether the disk has any that wait.
    pub fn has_sheaves(&self) -> bool {
        !self.sheaves.is_empty()
    }

    pub fn has_fresh(&self) -> bool {
        self.is_wanted && self.waiting.range(self.fresh_from..).next().is_some()
    }

    pub fn has_backlog(&self) -> bool {
        self.is_wanted && !self.backlog.is_empty()
    }

    pub fn has_unstored(&self) -> bool {
        !self.unstored.is_empty()
    }

    /// For the session's message of this number. Replies may be waiting for the latest of a backlog, so those go first.
    pub fn take(&mut self, number: u64, most_fresh: usize, takes_backlog: bool) -> Vec<AuditEntry> {
        if !self.is_wanted {
            return Vec::new();
        }
        let most_older = if takes_backlog { BACKLOG_PER_PART[usize::from(number > 1)] } else { 0 };
        let mut taken = Vec::from_iter(std::iter::from_fn(|| self.backlog.pop_last()).take(most_older));
        taken.reverse();
        for (&serial, _) in self.waiting.range(self.fresh_from..).take(most_fresh) {
            taken.push(serial);
            self.fresh_from = serial + 1;
        }
        self.unstored.extend(taken.iter().map(|serial| (number, *serial)));
        self.unstored.drain(..self.unstored.len().saturating_sub(MOST_WAITING));
        taken.iter().map(|serial| self.waiting[serial].1.clone()).collect()
    }

    pub fn on_stored(&mut self, number: u64) {
        while let Some((_, serial)) = self.unstored.pop_front_if(|(sent, _)| *sent <= number) {
            self.forget(serial);
        }
    }
}
