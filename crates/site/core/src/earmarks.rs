//! Lets an heir start with bound keys, where new ones would take it six more round trips.
//!
//! The source of a near stock **earmarks** all but the next few of its ready keys for its standby, and takes none of those.
//! It releases them ahead of need. A release goes just before a commit, and counts once that has ended: the standby has
//! then had it, or no view can name the standby. So no run has taken a key that is on an heir's list, and no disk says so.
//!
//! The list is only in the standby's memory, and lasts for one session. A source that ends a listed key releases the
//! whole list, but does not wait for that. So an heir renumbers each key before a pair has it, and the destination reports
//! any that it lacks.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::StockId;

/// A change of one stock's list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Earmarking {
    pub stock: StockId,
    pub key_bytes: u32,
    /// Every serial below this is released.
    pub from: u64,
    /// In order, and above all that are left.
    pub added: Vec<Range<u64>>,
}

/// One stock's list. Its keys have one size, and took two paths.
#[derive(Default)]
pub(crate) struct Earmarked {
    pub key_bytes: u32,
    pub serials: VecDeque<Range<u64>>,
}

/// A standby's lists.
#[derive(Default)]
pub(crate) struct Earmarks(pub BTreeMap<StockId, Earmarked>);

impl Earmarks {
    pub fn apply(&mut self, Earmarking { stock, key_bytes, from, added }: Earmarking) {
        let list = self.0.entry(stock).or_default();
        while list.serials.pop_front_if(|run| run.end <= from).is_some() {}
        list.serials.iter_mut().take(1).for_each(|run| run.start = run.start.max(from));
        list.serials.extend(added);
        list.key_bytes = key_bytes;
        if list.serials.is_empty() {
            self.0.remove(&stock);
        }
    }
}

/// What passes between a node and its machine in each poll.
#[derive(Default)]
pub(crate) struct Earmarker {
    /// Names the session with a standby that is in step.
    pub session: Option<u64>,
    /// The standby must be sent these ahead of the node's next commit.
    pub unsent: Vec<Earmarking>,
}

/// The serials must be in order.
pub(crate) fn runs_of(serials: impl IntoIterator<Item = u64>) -> Vec<Range<u64>> {
    let mut runs = Vec::<Range<u64>>::new();
    for serial in serials {
        match runs.last_mut() {
            Some(last) if last.end == serial => last.end += 1,
            _ => runs.push(serial..serial + 1),
        }
    }
    runs
}
