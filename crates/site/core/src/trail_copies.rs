//! The entries that say who got a key, on their way to the recorder's trail. A standby gets its own in the node's commits.

use std::collections::VecDeque;

use crate::AuditEntry;

/// While there is no recorder, the latest wait for the next.
const MOST_WAITING: usize = 100_000;
/// So many of a backlog go in a session's first message, and so many in a later one on a line that is clear.
const BACKLOG_PER_PART: [usize; 2] = [64, 8];

#[derive(Default)]
pub(crate) struct TrailCopies {
    /// Made since the last were taken, each with its commit.
    fresh: VecDeque<(u64, AuditEntry)>,
    backlog: VecDeque<AuditEntry>,
    /// Each with the number of the session's message that took it.
    unstored: VecDeque<(u64, AuditEntry)>,
    /// The last commit that every member has stored.
    durable: u64,
    is_wanted: bool,
}

/// For the journal.
impl TrailCopies {
    pub fn add(&mut self, entry: &AuditEntry, commit: u64) {
        let Some(event) = entry.event.copy() else { return };
        if self.fresh.len() >= MOST_WAITING {
            self.fresh.pop_front();
        }
        self.fresh.push_back((commit, AuditEntry { event, ..entry.clone() }));
    }

    pub fn on_durable(&mut self, commit: u64) {
        self.durable = commit;
    }
}

/// For the machine.
impl TrailCopies {
    /// While they are not, it keeps only those that a standby may yet fail to store.
    pub fn set_wanted(&mut self, is_wanted: bool) {
        self.is_wanted = is_wanted;
        if !is_wanted {
            while self.fresh.pop_front_if(|(commit, _)| *commit <= self.durable).is_some() {}
            self.backlog.clear();
        }
    }

    /// What the last recorder may not have stored goes to the next.
    pub fn on_new_session(&mut self) {
        self.backlog.extend(self.unstored.drain(..).chain(self.fresh.drain(..)).map(|(_, entry)| entry));
        self.backlog.drain(..self.backlog.len().saturating_sub(MOST_WAITING));
    }

    pub fn has_fresh(&self) -> bool {
        self.is_wanted && !self.fresh.is_empty()
    }

    pub fn has_backlog(&self) -> bool {
        self.is_wanted && !self.backlog.is_empty()
    }

    /// For the session's message of this number. Replies may be waiting for the latest of a backlog, so those go first.
    pub fn take(&mut self, number: u64, most_fresh: usize, is_clear: bool) -> Vec<AuditEntry> {
        if !self.is_wanted {
            return Vec::new();
        }
        let fresh = self.fresh.drain(..self.fresh.len().min(most_fresh)).map(|(_, entry)| entry);
        let most_older = if is_clear { BACKLOG_PER_PART[usize::from(number > 1)] } else { 0 };
        let older = self.backlog.drain(self.backlog.len().saturating_sub(most_older)..);
        let taken = Vec::from_iter(older.chain(fresh));
        self.unstored.extend(taken.iter().map(|entry| (number, entry.clone())));
        self.unstored.drain(..self.unstored.len().saturating_sub(MOST_WAITING));
        taken
    }

    pub fn on_stored(&mut self, number: u64) {
        while self.unstored.pop_front_if(|(sent, _)| *sent <= number).is_some() {}
    }
}
