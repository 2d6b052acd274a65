//! A node's **facts**: what it knows of the keys that it has issued, without their secrets.
//!
//! A standby gets them in the node's commits. A recorder gets them as they change, so that its sync need not queue behind
//! this machine's. But a fact that another node could act on is **withheld** until its commit has got [far enough](crate::commit_order).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde_bytes::ByteBuf;

use crate::RecordKey;
use crate::commit_order::Level;
use crate::wire::Change;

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

type Changes = BTreeMap<RecordKey, Option<Vec<u8>>>;

/// The facts that wait for one commit.
struct Withheld {
    commit: u64,
    level: Level,
    /// The last ticket that covers none of them.
    after: Ticket,
    names: BTreeSet<RecordKey>,
    changes: Changes,
}

#[derive(Default)]
pub(crate) struct Facts {
    /// `None` while no recorder is to be sent them.
    unsent: Option<Changes>,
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
        if self.repeated.get(&name) != Some(&value) {
            match self.is_repeating {
                true => self.repeated.insert(name.clone(), value.clone()),
                false => self.repeated.remove(&name),
            };
            let withheld = self.withheld.iter_mut().rfind(|it| it.names.contains(&name));
            withheld.map_or(unsent, |it| &mut it.changes).insert(name, value);
        }
    }

    /// No recorder is sent any further change of this fact before the site has got so far with that commit.
    pub fn withhold(&mut self, name: RecordKey, commit: u64, level: Level) {
        match self.withheld.back_mut().filter(|last| last.commit == commit) {
            Some(last) => {
                last.level = last.level.max(level);
                last.names.insert(name);
            }
            None => {
                let (names, changes) = ([name].into(), Changes::new());
                self.withheld.push_back(Withheld { commit, level, after: self.drawn, names, changes })
            }
        }
    }

    pub fn release(&mut self, has_reached: impl Fn(u64, Level) -> bool) {
        while let Some(released) = self.withheld.pop_front_if(|it| has_reached(it.commit, it.level)) {
            if let Some(unsent) = &mut self.unsent {
                unsent.extend(released.changes);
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

    pub fn withholds(&self, name: &RecordKey) -> bool {
        self.withheld.iter().any(|it| it.names.contains(name))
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
        (self.unsent, self.repeated) = (is_recorded.then(BTreeMap::new), BTreeMap::new());
        self.withheld.iter_mut().for_each(|it| it.changes.clear());
        if is_recorded {
            self.lost = self.drawn;
        }
    }

    pub fn has_changes(&self) -> bool {
        self.unsent.as_ref().is_some_and(|unsent| !unsent.is_empty())
    }

    pub fn take_changes(&mut self, most_bytes: usize) -> Vec<Change> {
        let (mut changes, mut bytes) = (Vec::new(), 0);
        while bytes < most_bytes
            && let Some((name, value)) = self.unsent.as_mut().and_then(BTreeMap::pop_first)
        {
            bytes += name.len() + value.as_ref().map_or(0, Vec::len);
            changes.push((ByteBuf::from(name), value.map(ByteBuf::from)));
        }
        changes
    }
}
