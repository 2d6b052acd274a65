//! A node's **facts**: what it knows of the keys that it has issued, without their secrets.
//!
//! A standby gets them in the node's commits. A recorder gets them as they change, so that its sync need not queue behind
//! this machine's. But a fact that another node could act on is **withheld** until its commit has got [far enough](crate::commit_order).
//!
//! No reply rests on the deletion of a finished key's deed. So when there are many, most are **postponed** as a [chore](crate::chores).

use std::collections::{BTreeSet, HashMap, VecDeque};

use foldhash::fast::FixedState;
use serde_bytes::ByteBuf;

use crate::RecordKey;
use crate::chores::LEAST_PART_BYTES;
use crate::commit_order::Level;
use crate::wire::Change;

/// The most deletions of deeds that go at once, beside one for each other change.
const DELETIONS_PER_PART: usize = 256;

/// Names the changes that had been made when it was drawn.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

/// What has become of the changes that a ticket names.
#[derive(PartialEq, Eq)]
pub(crate) enum Fate {
    /// A second member has synced them, and so was still a member after the ticket was drawn.
    Stored,
    Awaited,
    /// There is a new recorder, which was not sent them.
    Lost,
}

/// `None` deletes the fact.
type Value = Option<Vec<u8>>;
type Changes = HashMap<RecordKey, Value, FixedState>;

/// The facts that wait for one commit.
struct Withheld {
    commit: u64,
    level: Level,
    /// The last ticket that covers none of them.
    after: Ticket,
    /// Each with its last change, if it has had one.
    names: HashMap<RecordKey, Option<Value>, FixedState>,
}

#[derive(Default)]
pub(crate) struct Facts {
    /// `None` while no recorder is to be sent them.
    unsent: Option<Changes>,
    /// The rest of those that are being [taken](Self::take_changes), in the order of their names.
    leaving: std::vec::IntoIter<(RecordKey, Value)>,
    /// How many of the unsent changes are deletions that could have been postponed.
    unsent_deletions: usize,
    postponed: BTreeSet<RecordKey>,
    /// The size of the changes since the last step of the chores began.
    step_bytes: usize,
    /// The size of the unsent changes that chores wait for.
    part_bytes: Option<usize>,
    withheld: VecDeque<Withheld>,
    /// What this recorder has been sent once more than it changed. Retries must not fill its line with the same again.
    repeated: Changes,
    /// Set it while telling facts that may not have changed.
    pub is_repeating: bool,
    drawn: Ticket,
    received: Ticket,
    stored: Ticket,
    lost: Ticket,
}

/// For the node.
impl Facts {
    pub fn are_recorded(&self) -> bool {
        self.unsent.is_some()
    }

    /// No value deletes it.
    pub fn change(&mut self, change: impl FnOnce() -> (RecordKey, Option<Vec<u8>>)) {
        let Some(unsent) = &mut self.unsent else { return };
        let (name, value) = change();
        self.postponed.remove(&name);
        if self.repeated.get(&name) != Some(&value) {
            self.step_bytes += name.len() + value.as_ref().map_or(0, Vec::len);
            match self.is_repeating {
                true => self.repeated.insert(name.clone(), value.clone()),
                false => self.repeated.remove(&name),
            };
            match self.withheld.iter_mut().rev().find_map(|it| it.names.get_mut(&name)) {
                Some(withheld) => *withheld = Some(value),
                None => _ = unsent.insert(name, value),
            }
        }
    }

    /// For a fact that a successor could bear to be given. A deletion that stands for an unsent change is never postponed.
    pub fn delete_in_time(&mut self, name: impl FnOnce() -> RecordKey) {
        let Some(unsent) = &self.unsent else { return };
        let name = name();
        if self.unsent_deletions < DELETIONS_PER_PART || unsent.contains_key(&name) || self.withholds(&name) {
            self.unsent_deletions += 1;
            self.change(|| (name, None));
        } else {
            self.postponed.insert(name);
        }
    }

    pub fn has_postponed(&self) -> bool {
        !self.postponed.is_empty()
    }

    /// Call as a step of the chores begins, and the next as it ends.
    pub fn begin_part(&mut self) {
        self.step_bytes = 0;
    }

    pub fn end_part(&mut self) {
        let is_behind = self.has_postponed();
        if !self.has_part() {
            self.unsent_deletions += self.catch_up(DELETIONS_PER_PART);
        }
        if is_behind || self.step_bytes >= LEAST_PART_BYTES {
            *self.part_bytes.get_or_insert(0) += self.step_bytes;
        }
    }

    /// Adds up to so many postponed deletions to the unsent changes. Returns how many.
    fn catch_up(&mut self, most: usize) -> usize {
        let count = most.min(self.postponed.len());
        for _ in 0..count {
            let name = self.postponed.pop_first().expect("it was counted");
            self.change(|| (name, None));
        }
        count
    }

    /// No recorder is sent any further change of this fact before the site has got so far with that commit.
    pub fn withhold(&mut self, name: RecordKey, commit: u64, level: Level) {
        match self.withheld.back_mut().filter(|last| last.commit == commit) {
            Some(last) => {
                last.level = last.level.max(level);
                last.names.entry(name).or_default();
            }
            None => {
                let names = HashMap::from_iter([(name, None)]);
                self.withheld.push_back(Withheld { commit, level, after: self.drawn, names })
            }
        }
    }

    pub fn release(&mut self, has_reached: impl Fn(u64, Level) -> bool) {
        while let Some(released) = self.withheld.pop_front_if(|it| has_reached(it.commit, it.level)) {
            if let Some(unsent) = &mut self.unsent {
                unsent.extend(released.names.into_iter().filter_map(|(name, value)| Some((name, value?))));
            }
        }
    }

    pub fn is_received(&self, ticket: Ticket) -> bool {
        ticket <= self.received
    }

    pub fn draw_ticket(&mut self) -> Ticket {
        self.drawn.0 += 1;
        self.drawn
    }

    pub fn fate(&self, ticket: Ticket) -> Fate {
        match ticket {
            _ if ticket <= self.lost => Fate::Lost,
            _ if ticket <= self.stored => Fate::Stored,
            _ => Fate::Awaited,
        }
    }
}

/// For its machine.
impl Facts {
    pub fn last_ticket(&self) -> Ticket {
        self.drawn
    }

    /// The last ticket of which no change is withheld.
    pub fn released_ticket(&self) -> Ticket {
        self.withheld.front().map_or(self.drawn, |first| first.after)
    }

    /// The first commit for which anything is withheld.
    pub fn withheld_from(&self) -> u64 {
        self.withheld.front().map_or(u64::MAX, |first| first.commit)
    }

    /// How many of the first withheld a standby may pass on, once it has been sent the commits up to this one.
    fn passable(&self, sent: u64) -> usize {
        self.withheld.iter().take_while(|it| it.commit <= sent && it.level == Level::Received).count()
    }

    /// The last ticket of which [`pass_on`](Self::pass_on) would leave no change withheld, if it has any to give.
    pub fn passable_ticket(&self, sent: u64) -> Option<Ticket> {
        let passable = self.passable(sent);
        (passable > 0).then(|| self.withheld.get(passable).map_or(self.drawn, |next| next.after))
    }

    /// Adds to the unsent changes those that await only the standby's receipt of commits up to this one. The caller must
    /// take them at once, and send them through the standby. Their facts stay withheld from all others.
    ///
    /// Returns the last commit that they wait for, or 0.
    pub fn pass_on(&mut self, sent: u64) -> u64 {
        let (passable, mut last) = (self.passable(sent), 0);
        for withheld in self.withheld.range_mut(..passable) {
            let changes = withheld.names.iter_mut().filter_map(|(name, value)| Some((name, value.take()?)));
            self.unsent.get_or_insert_default().extend(changes.map(|(name, value)| (name.clone(), value)));
            last = withheld.commit;
        }
        last
    }

    pub fn withholds(&self, name: &RecordKey) -> bool {
        self.withheld.iter().any(|it| it.names.contains_key(name))
    }

    /// One that is released once all that is withheld now has been.
    pub fn ticket_for_withheld(&mut self) -> Ticket {
        if self.withheld.is_empty() { self.drawn } else { self.draw_ticket() }
    }

    pub fn on_received(&mut self, ticket: Ticket) {
        self.received = self.received.max(ticket);
    }

    /// Returns whether that is news.
    pub fn on_stored(&mut self, ticket: Ticket) -> bool {
        let is_news = ticket > self.stored.max(self.lost);
        self.stored = self.stored.max(ticket);
        is_news
    }

    /// A session with a recorder has begun, or the last has ended.
    pub fn set_recorded(&mut self, is_recorded: bool) {
        (self.unsent, self.leaving, self.repeated) =
            (is_recorded.then(Changes::default), <_>::default(), <_>::default());
        (self.unsent_deletions, self.postponed, self.part_bytes) = Default::default();
        self.withheld.iter_mut().flat_map(|it| it.names.values_mut()).for_each(|value| *value = None);
        if is_recorded {
            self.lost = self.drawn;
        }
    }

    pub fn has_changes(&self) -> bool {
        self.leaving.len() > 0 || self.unsent.as_ref().is_some_and(|unsent| !unsent.is_empty())
    }

    /// Whether the changes should go now, since chores wait for them.
    pub fn has_part(&self) -> bool {
        self.part_bytes.is_some()
    }

    /// Call before all changes are taken. Returns the size of any part among them.
    pub fn begin_taking(&mut self) -> Option<usize> {
        // Deeds must go as fast as they are made, however far the recorder is.
        if self.has_postponed() && !self.has_part() {
            self.catch_up(self.unsent.iter().flat_map(Changes::values).flatten().count());
        }
        self.unsent_deletions = 0;
        self.part_bytes.take()
    }

    pub fn take_changes(&mut self, most_bytes: usize) -> Vec<Change> {
        if let Some(unsent) = self.unsent.as_mut().filter(|_| self.leaving.len() == 0) {
            let mut all = Vec::from_iter(unsent.drain());
            unsent.shrink_to(2 * all.len().max(DELETIONS_PER_PART));
            all.sort_unstable_by(|a, b| a.0.cmp(&b.0));
            self.leaving = all.into_iter();
        }
        let (mut changes, mut bytes) = (Vec::new(), 0);
        while bytes < most_bytes
            && let Some((name, value)) = self.leaving.next()
        {
            bytes += name.len() + value.as_ref().map_or(0, Vec::len);
            changes.push((ByteBuf::from(name), value.map(ByteBuf::from)));
        }
        changes
    }
}
