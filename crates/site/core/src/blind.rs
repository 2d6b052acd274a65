//! The **blind** applications: those that have called by an interface whose replies cannot say that a key took one path.
//!
//! Only an application's own node sees how it calls, but it may move, and that node may lose its disk. So each name
//! spreads over the links, and every node stores it. A stock serves while relays are down, so its destination also tells its
//! source of its own callers. No key takes one path to a blind slave, or again from a blind master.

use std::collections::{BTreeMap, BTreeSet};

use crate::journal::{self, Journal, Record};
use crate::{AppName, IssueRequest};

/// They bound what a lying peer can cost.
const MAX_HEARD: usize = 1 << 16;
const MAX_NAME_BYTES: usize = 1024;

/// With how often the name had been revoked, since its next holder starts afresh.
pub type Holder = (AppName, u32);

#[derive(Default)]
pub(crate) struct Blind {
    /// In the order in which this run came to know them.
    list: Vec<Holder>,
    /// Likewise, those that have called this node.
    own: Vec<Holder>,
    /// With the number of each one's record, and whether it is among `own`.
    known: BTreeMap<Holder, (u32, bool)>,
    /// Those that have asked this run for a key from within this node, by an interface that shows the mark.
    pub sighted: BTreeSet<Holder>,
}

impl Blind {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, number: u32, value: &[u8]) -> Option<()> {
        let (holder, is_own): (Holder, bool) = journal::decode(value)?;
        self.enter(holder, number, is_own);
        Some(())
    }

    /// It has called this node. Returns whether that is news.
    pub fn add(&mut self, journal: &mut Journal, holder: Holder) -> bool {
        let (number, is_own) = self.known.get(&holder).copied().unwrap_or((self.list.len() as u32, false));
        if !is_own {
            journal.put(Record::Blind(number), &(&holder, true));
            self.enter(holder, number, true);
        }
        !is_own
    }

    /// From another node.
    pub fn hear(&mut self, journal: &mut Journal, holder: Holder) {
        if self.list.len() < MAX_HEARD
            && holder.0.len() <= MAX_NAME_BYTES
            && !self.known.contains_key(&holder)
        {
            let number = self.list.len() as u32;
            journal.put(Record::Blind(number), &(&holder, false));
            self.enter(holder, number, false);
        }
    }

    fn enter(&mut self, holder: Holder, number: u32, is_own: bool) {
        self.own.extend(is_own.then(|| holder.clone()));
        if self.known.insert(holder.clone(), (number, is_own)).is_none() {
            self.list.push(holder);
        }
    }

    pub fn has(&self, name: &AppName, revoked: u32) -> bool {
        self.known.contains_key(&(name.clone(), revoked))
    }

    /// Whether the request would take what its slave could never collect.
    pub fn must_spare_slave(&self, request: &IssueRequest) -> bool {
        !request.refuse_single_path
            && !request.slave_accepts_single_path
            && self.has(&request.slave, request.revoked[1])
    }

    /// Whether the slave is known to be able to collect a key that has taken one path.
    pub fn slave_takes_one_path(&self, request: &IssueRequest) -> bool {
        request.slave_accepts_single_path
            || self.sighted.contains(&(request.slave.clone(), request.revoked[1]))
    }

    /// Those after the first `told`, which then counts them too.
    pub fn news(&self, told: &mut usize) -> &[Holder] {
        &self.list[std::mem::replace(told, self.list.len())..]
    }

    /// The same, of those that have called this node.
    pub fn own_news(&self, told: &mut usize) -> &[Holder] {
        &self.own[std::mem::replace(told, self.own.len())..]
    }
}
