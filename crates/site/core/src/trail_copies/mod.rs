//! The entries that say who got a key, on their way to the recorder's trail. A standby gets its own in the node's commits.
//!
//! A reply waits until its entries are on one of those two disks. Only a node that has neither in reach serves on, and builds up a backlog.
//! Until a recorder has stored them they are in the node's records too, a **sheaf** for each commit, so that the next run goes on.
//! A long backlog is [spilled](spilled).

mod spilled;

use std::collections::hash_map::Entry as Slot;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::Range;

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
pub(crate) use spilled::Page;
use spilled::Spilled;

use crate::numbered::Numbered;
use crate::{AuditEntry, AuditEvent, KeyId, Micros, Secret, ShortFingerprint, encoding};

/// Once so many wait, half of them are spilled.
const MOST_IN_MEMORY: usize = 20_000;
const MOST_PER_SHEAF: usize = 1024;

/// Orders the entries that wait. A sheaf is named by its first one's.
type Serial = u64;

#[derive(Serialize, Deserialize)]
struct Sheaf<Entry> {
    entries: Vec<Entry>,
    /// In place of the entries, the time in which the node's own trail has them. Release 0.4.0 passes over it.
    spilled_ms: Option<Range<u64>>,
}

struct Waiting {
    entry: AuditEntry,
    /// In this run, or else 0.
    commit: u64,
    is_at_standby: bool,
    /// A reply has asked this session's recorder to sync it.
    is_hurried: bool,
}

type Delivery = (KeyId, Option<ShortFingerprint>);

impl Waiting {
    fn delivery(&self) -> Option<Delivery> {
        (self.entry.event == AuditEvent::DeliveredCopy).then_some((self.entry.id, self.entry.certificate))
    }
}

#[derive(Default)]
pub(crate) struct TrailCopies {
    /// All that no recorder is known to have stored, but for those that are spilled.
    waiting: Numbered<Waiting>,
    by_key: HashMap<KeyId, SmallVec<[Serial; 2]>, FixedState>,
    /// Later ones, each with its commit, while a standby is all that they wait for. No reply need look at these.
    for_standby: VecDeque<(AuditEntry, u64)>,
    next: Serial,
    /// These go in the session's next message, and those of the backlog a part at a time.
    fresh: BTreeSet<Serial>,
    backlog: BTreeSet<Serial>,
    /// Each with the number of the session's message that took it.
    unstored: VecDeque<(u64, Serial)>,
    spilled: Spilled,
    /// Where each stored sheaf begins and ends.
    sheaves: BTreeMap<Serial, Serial>,
    unsaved_from: Serial,
    /// The stored sheaves of which nothing waits any more.
    spent: Vec<Serial>,
    /// The last commit that every member has stored.
    durable: u64,
    /// The first whose commit has not been seen to end.
    uncommitted_from: Serial,
    has_standby: bool,
    is_wanted: bool,
    wants_sync: bool,
    round: u64,
    /// This recorder's sync may outlast a call, and then only a next try can be served.
    pub is_far: bool,
    /// The last deliveries that such a recorder has stored, oldest first. A slave's next try need wait for no other.
    delivered: VecDeque<Delivery>,
    /// If replies wait for a recorder, how much of a call's time that leaves.
    pub time_to_spare: Option<Micros>,
}

/// For the journal.
impl TrailCopies {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, first: Serial, stored: &[u8]) -> Option<()> {
        let Sheaf { entries, spilled_ms } = encoding::decode(stored).ok()?;
        let end = first.checked_add(entries.len().max(1) as u64)?;
        (first..).zip(entries).for_each(|(serial, entry)| self.keep(serial, entry, 0, true));
        match spilled_ms {
            Some(time) => self.spilled.insert(first, time),
            None => _ = self.sheaves.insert(first, end),
        }
        self.next = self.next.max(end);
        (self.unsaved_from, self.uncommitted_from) = (self.next, self.next);
        Some(())
    }

    pub fn add(&mut self, entry: &AuditEntry, commit: u64) {
        match self.has_standby && !self.is_wanted {
            true => self.for_standby.push_back((entry.clone(), commit)),
            false => self.add_copy(entry, commit, false),
        }
    }

    /// A standby may not store them after all, or a recorder is to.
    fn keep_those_for_standby(&mut self) {
        while let Some((entry, commit)) = self.for_standby.pop_front() {
            self.add_copy(&entry, commit, false);
        }
    }

    /// The sheaves to erase.
    pub fn take_spent(&mut self) -> Vec<Serial> {
        std::mem::take(&mut self.spent)
    }

    /// Those to store with the batch that is closing.
    pub fn take_sheaf(&mut self) -> std::vec::IntoIter<(Serial, Secret)> {
        let mut sheaves = Vec::new();
        while self.is_wanted
            && let Some(first) =
                self.waiting.range(self.unsaved_from..self.next).map(|(serial, _)| serial).next()
        {
            self.unsaved_from = self.next.min(first + MOST_PER_SHEAF as u64);
            let entries = self.waiting.range(first..self.unsaved_from).map(|(_, it)| &it.entry).collect();
            sheaves.push((first, encoding::encode_secret(&Sheaf { entries, spilled_ms: None })));
            self.sheaves.insert(first, self.unsaved_from);
        }
        sheaves.extend(self.spill());
        sheaves.into_iter()
    }

    pub fn on_durable(&mut self, commit: u64) {
        self.durable = commit;
    }

    fn add_copy(&mut self, entry: &AuditEntry, commit: u64, is_old: bool) {
        let Some(event) = entry.event.copy() else { return };
        self.keep(self.next, AuditEntry { event, ..entry.clone() }, commit, is_old);
        self.next += 1;
    }

    fn keep(&mut self, serial: Serial, entry: AuditEntry, commit: u64, is_old: bool) {
        self.by_key.entry(entry.id.untagged()).or_default().push(serial);
        self.waiting.insert(serial, Waiting { entry, commit, is_at_standby: false, is_hurried: false });
        if is_old { &mut self.backlog } else { &mut self.fresh }.insert(serial);
    }

    /// Returns the sheaf that takes their place. Theirs are erased in a later batch.
    fn spill(&mut self) -> Option<(Serial, Secret)> {
        if !self.is_wanted || self.waiting.len() < MOST_IN_MEMORY {
            return None;
        }
        let oldest = self.waiting.iter().take_while(|(_, it)| it.commit <= self.durable);
        let oldest = oldest.filter(|(_, it)| !it.is_hurried).take(MOST_IN_MEMORY / 2);
        let (serials, times): (Vec<_>, Vec<_>) =
            oldest.map(|(serial, it)| (serial, it.entry.unix_ms)).unzip();
        if serials.len() < MOST_IN_MEMORY / 2 {
            return None;
        }
        let time = *times.iter().min()?..times.iter().max()?.saturating_add(1);
        serials.into_iter().for_each(|serial| self.forget(serial));
        self.unstored.retain(|(_, serial)| self.waiting.get(*serial).is_some());
        let name = self.next;
        (self.next, self.unsaved_from) = (name + 1, name + 1);
        self.spilled.insert(name, time.clone());
        Some((
            name,
            encoding::encode_secret(&Sheaf::<AuditEntry> { entries: Vec::new(), spilled_ms: Some(time) }),
        ))
    }

    fn forget(&mut self, serial: Serial) {
        let Some(forgotten) = self.waiting.remove(serial) else { return };
        if let Slot::Occupied(mut of_key) = self.by_key.entry(forgotten.entry.id.untagged()) {
            of_key.get_mut().retain(|other| *other != serial);
            if of_key.get().is_empty() {
                of_key.remove();
            }
        }
        self.fresh.remove(&serial);
        self.backlog.remove(&serial);
        if let Some((&first, &end)) = self.sheaves.range(..=serial).next_back()
            && self.waiting.range(first..end).next().is_none()
        {
            self.sheaves.remove(&first);
            self.spent.push(first);
        }
    }
}

/// For a reply.
impl TrailCopies {
    /// It changes whenever replies that wait must [ask](Self::let_reply_go) for their entries again.
    pub fn round(&self) -> u64 {
        self.round
    }

    /// Whether each entry about these keys is on a second disk, or in a commit that waits for one.
    /// The recorder is asked to sync any that needs it.
    pub fn let_reply_go(&mut self, ids: impl IntoIterator<Item = KeyId>) -> bool {
        let mut are_stored = true;
        for id in ids.into_iter().map(KeyId::untagged) {
            for serial in self.by_key.get(&id).into_iter().flatten() {
                let is_covered = |it: &Waiting| {
                    it.is_at_standby
                        || self.has_standby && it.commit > self.durable
                        || it.delivery().is_some_and(|it| self.delivered.contains(&it))
                };
                let Some(it) = self.waiting.get_mut(*serial).filter(|it| !is_covered(it)) else { continue };
                are_stored = false;
                if !std::mem::replace(&mut it.is_hurried, true) {
                    self.wants_sync = true;
                    self.fresh.extend(self.backlog.take(serial));
                }
            }
        }
        are_stored
    }
}

/// For the machine.
impl TrailCopies {
    /// While they are not, it keeps only those that a standby may yet fail to store.
    pub fn set_wanted(&mut self, is_wanted: bool) {
        self.is_wanted = is_wanted;
        if is_wanted {
            self.keep_those_for_standby();
        } else {
            while self.for_standby.pop_front_if(|(_, commit)| *commit <= self.durable).is_some() {}
            self.spent.extend(self.spilled.give_up());
            let ended = self.waiting.iter().take_while(|(_, it)| it.commit <= self.durable);
            Vec::from_iter(ended.map(|(serial, _)| serial))
                .into_iter()
                .for_each(|serial| self.forget(serial));
        }
    }

    /// Whether commits wait for a standby, as those did that have ended since the last call.
    pub fn set_standby(&mut self, has_standby: bool) {
        self.round += u64::from(std::mem::replace(&mut self.has_standby, has_standby) != has_standby);
        if !has_standby {
            self.keep_those_for_standby();
        }
        let ended =
            self.waiting.since_mut(self.uncommitted_from).take_while(|(_, it)| it.commit <= self.durable);
        for (serial, it) in ended {
            (it.is_at_standby, self.uncommitted_from) = (has_standby && it.commit > 0, serial + 1);
        }
    }

    /// What the last recorder may not have stored goes to the next. Replies that wait will ask for theirs again.
    pub fn on_new_session(&mut self) {
        self.keep_those_for_standby();
        self.waiting.since_mut(0).for_each(|(_, it)| it.is_hurried = false);
        self.backlog = self.waiting.iter().map(|(serial, _)| serial).collect();
        (self.fresh, self.unstored, self.wants_sync, self.is_far) = Default::default();
        (self.time_to_spare, self.round) = (None, self.round + 1);
    }

    /// Whether the disk has any that wait.
    pub fn has_sheaves(&self) -> bool {
        !self.sheaves.is_empty() || !self.spilled.is_empty()
    }

    pub fn has_fresh(&self) -> bool {
        self.is_wanted && !self.fresh.is_empty()
    }

    pub fn has_backlog(&self) -> bool {
        self.is_wanted && !self.backlog.is_empty()
    }

    pub fn has_unstored(&self) -> bool {
        !self.unstored.is_empty()
    }

    /// Whether a reply waits for a sync that the recorder has yet to be asked for.
    pub fn wants_sync(&self) -> bool {
        self.is_wanted && self.wants_sync
    }

    pub fn on_sync_asked(&mut self) {
        self.wants_sync = false;
    }

    /// For the session's message of this number.
    pub fn take(&mut self, number: u64, most_fresh: usize, most_older: usize) -> Vec<AuditEntry> {
        if !self.is_wanted {
            return Vec::new();
        }
        let mut taken = Vec::from_iter(std::iter::from_fn(|| self.backlog.pop_last()).take(most_older));
        taken.reverse();
        taken.extend(std::iter::from_fn(|| self.fresh.pop_first()).take(most_fresh));
        self.unstored.extend(taken.iter().map(|serial| (number, *serial)));
        taken.iter().map(|serial| self.waiting.get(*serial).expect("it waits").entry.clone()).collect()
    }

    /// Returns whether that is news.
    pub fn on_stored(&mut self, number: u64, is_far: bool) -> bool {
        self.is_far = is_far;
        let before = self.unstored.len();
        while let Some((_, serial)) = self.unstored.pop_front_if(|(sent, _)| *sent <= number) {
            self.delivered.extend(self.waiting.get(serial).filter(|_| is_far).and_then(Waiting::delivery));
            self.forget(serial);
        }
        self.delivered.drain(..self.delivered.len().saturating_sub(if is_far { MOST_PER_SHEAF } else { 0 }));
        self.unstored.len() < before
    }

    /// The part of the node's own trail to read next, once the rest of the backlog has gone and there is room.
    pub fn take_page_to_read(&mut self) -> Option<Page> {
        let has_room = self.is_wanted && self.backlog.is_empty() && self.waiting.len() < MOST_IN_MEMORY / 2;
        has_room.then(|| self.spilled.ask())?
    }

    /// Its entries are stored as sheaves in the batch that erases the one that stood for them, or before.
    pub fn on_read(&mut self, page: &Page, entries: &[AuditEntry], next: Option<u64>) {
        if self.spilled.is_asked(page) {
            entries.iter().for_each(|entry| self.add_copy(entry, 0, true));
            self.spent.extend(self.spilled.go_on(next));
        }
    }
}
