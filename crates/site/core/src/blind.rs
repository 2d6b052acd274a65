//! The **blind** applications: those that called release 0.4.0 by SKIP, whose replies cannot say that a key took one path.
//!
//! That release served them whatever their terms, and every node stored their names. This one adds none. It treats them
//! as enrolled to refuse one path until `admin finalise` has enrolled them so, and meanwhile passes the names on over the
//! links, since a node may lose its disk.

use std::collections::BTreeSet;

use crate::journal::{self, Journal, Record};
use crate::wire::AFTER_0_4;
use crate::{AppName, Config, IssueRequest, Micros, SECOND};

/// They bound what a lying peer can cost.
const MAX_HEARD: usize = 1 << 16;
const MAX_NAME_BYTES: usize = 1024;
/// A standby may still admit a call by the directory from before `finalise`.
const KEPT_AFTER_FINALISE: Micros = 60 * SECOND;

/// With how often the name had been revoked, since its next holder starts afresh.
pub type Holder = (AppName, u32);

#[derive(Default)]
pub(crate) struct Blind {
    /// In the order in which this run came to know them.
    list: Vec<Holder>,
    known: BTreeSet<Holder>,
    finalised_at: Option<Micros>,
}

impl Blind {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, value: &[u8]) -> Option<()> {
        let holder: Holder = journal::decode(value)?;
        self.known.insert(holder.clone());
        self.list.push(holder);
        Some(())
    }

    /// From another node.
    pub fn hear(&mut self, journal: &mut Journal, holder: Holder) {
        if self.finalised_at.is_none()
            && self.list.len() < MAX_HEARD
            && holder.0.len() <= MAX_NAME_BYTES
            && self.known.insert(holder.clone())
        {
            journal.put(Record::Blind(self.list.len() as u32), &holder);
            self.list.push(holder);
        }
    }

    /// Forgets them all once the directory has their terms.
    pub fn expire(&mut self, journal: &mut Journal, config: &Config, now: Micros) {
        self.finalised_at = config.topology.allows(AFTER_0_4).then(|| self.finalised_at.unwrap_or(now));
        if self.finalised_at.is_some_and(|since| now >= since + KEPT_AFTER_FINALISE) {
            (0..).zip(self.list.drain(..)).for_each(|(number, _)| journal.delete(Record::Blind(number)));
            self.known.clear();
        }
    }

    pub fn has(&self, name: &AppName, revoked: u32) -> bool {
        self.known.contains(&(name.clone(), revoked))
    }

    /// Whether the request would take what its slave could never collect.
    pub fn must_spare_slave(&self, request: &IssueRequest) -> bool {
        !request.slave_accepts_single_path && self.has(&request.slave, request.revoked[1])
    }

    pub fn all(&self) -> &[Holder] {
        &self.list
    }

    /// Those after the first `told`, which then counts them too.
    pub fn news(&self, told: &mut usize) -> &[Holder] {
        self.list.get(std::mem::replace(told, self.list.len())..).unwrap_or_default()
    }
}
