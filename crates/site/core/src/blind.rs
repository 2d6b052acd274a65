//! The **blind** applications: those that have called by an interface whose replies cannot say that a key took one path.
//!
//! Only an application's own node sees how it calls, but it may move, and that node may lose its disk. So each name
//! spreads over the links, and every node stores it. No key takes one path to a blind slave, or again from a blind master.

use std::collections::BTreeSet;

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
    set: BTreeSet<Holder>,
}

impl Blind {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, value: &[u8]) -> Option<()> {
        let holder: Holder = journal::decode(value)?;
        self.set.insert(holder.clone());
        self.list.push(holder);
        Some(())
    }

    pub fn add(&mut self, journal: &mut Journal, holder: Holder) {
        if self.set.insert(holder.clone()) {
            journal.put(Record::Blind(self.list.len() as u32), &holder);
            self.list.push(holder);
        }
    }

    /// From a neighbour.
    pub fn hear(&mut self, journal: &mut Journal, holder: Holder) {
        if self.list.len() < MAX_HEARD && holder.0.len() <= MAX_NAME_BYTES {
            self.add(journal, holder);
        }
    }

    pub fn has(&self, name: &AppName, revoked: u32) -> bool {
        self.set.contains(&(name.clone(), revoked))
    }

    /// Its master is refused, rather than given what its slave could never collect.
    pub fn spare_slave(&self, request: &mut IssueRequest) {
        request.refuse_single_path |=
            !request.slave_accepts_single_path && self.has(&request.slave, request.revoked[1]);
    }

    /// Those after the first `told`, which then counts them too.
    pub fn news(&self, told: &mut usize) -> &[Holder] {
        &self.list[std::mem::replace(told, self.list.len())..]
    }
}
