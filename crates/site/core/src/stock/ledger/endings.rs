//! The deeds of the keys with tokens that have just ended, many to a record.
//!
//! Nearly all are [forgotten](super::retries) together a few seconds later. One that is not gets a record of its own then.

use std::collections::VecDeque;

use crate::env::Env;
use crate::journal::{self, Record};
use crate::wire::{Deed, Facts, Issued, Place};
use crate::{Micros, Revoked};

type Line = (Place, Option<Issued>, Revoked);

/// It has no seal, since nobody is to get the key.
pub(super) fn deed_of(issued: Option<Issued>, revoked: Revoked) -> Deed {
    Deed { facts: Facts { issued, revoked, ..Facts::default() }, ..Deed::default() }
}

#[derive(Default)]
pub(super) struct Endings {
    unwritten: Vec<Line>,
    /// When each record on the disk was written, oldest first.
    written_at: VecDeque<Micros>,
    /// The oldest one's number. A run erases all that it finds, so each counts from 0.
    first: u64,
}

impl Endings {
    pub fn add(&mut self, place: Place, Deed { facts, .. }: Deed) {
        self.unwritten.push((place, facts.issued, facts.revoked));
    }

    /// Call before each commit.
    pub fn store(&mut self, env: &mut Env) {
        if !self.unwritten.is_empty() {
            env.journal.put(Record::Endings(self.first + self.written_at.len() as u64), &self.unwritten);
            self.written_at.push_back(env.now);
            self.unwritten.clear();
        }
    }

    pub fn erase_older_than(&mut self, env: &mut Env, age: Micros) {
        while self.written_at.pop_front_if(|at| env.now >= *at + age).is_some() {
            env.journal.delete(Record::Endings(self.first));
            self.first += 1;
        }
    }
}

/// `None` if the record is damaged.
pub(super) fn decode(value: &[u8]) -> Option<impl Iterator<Item = (Place, Deed)>> {
    let lines: Vec<Line> = journal::decode(value)?;
    Some(lines.into_iter().map(|(place, issued, revoked)| (place, deed_of(issued, revoked))))
}
