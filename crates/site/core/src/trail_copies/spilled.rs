//! The part of a backlog that has left memory. The node's own trail has those entries, so only their times are kept, and
//! they are read back a page at a time. That may find others of the same times, which are then copied twice.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Serial;

/// The trail's entries about keys in this time, from the entry of this number.
pub(crate) type Page = (Range<u64>, u64);

#[derive(Default)]
pub(super) struct Spilled {
    /// By the name of the sheaf that stands for each.
    times: BTreeMap<Serial, Range<u64>>,
    /// Where to go on reading the first.
    from: u64,
    is_reading: bool,
}

impl Spilled {
    pub fn insert(&mut self, name: Serial, time: Range<u64>) {
        self.times.insert(name, time);
    }

    pub fn is_empty(&self) -> bool {
        self.times.is_empty()
    }

    /// `None` while the last has yet to come.
    pub fn ask(&mut self) -> Option<Page> {
        self.page().filter(|_| !std::mem::replace(&mut self.is_reading, true))
    }

    pub fn is_asked(&self, page: &Page) -> bool {
        self.is_reading && self.page().as_ref() == Some(page)
    }

    /// The page has come. If it is the last of its time, returns the sheaf that stood for that.
    pub fn go_on(&mut self, next: Option<u64>) -> Option<Serial> {
        (self.from, self.is_reading) = (next.unwrap_or(0), false);
        next.is_none().then(|| self.times.pop_first())?.map(|(name, _)| name)
    }

    /// Returns the sheaves.
    pub fn give_up(&mut self) -> impl Iterator<Item = Serial> + use<> {
        std::mem::take(self).times.into_keys()
    }

    fn page(&self) -> Option<Page> {
        self.times.first_key_value().map(|(_, time)| (time.clone(), self.from))
    }
}
