//! Finds the pages that have been idle for long enough to be [packed](super::entries), and packs a few in each turn.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use super::Accounts;
use super::storage::PageId;
use crate::journal::{Record, Records};
use crate::{MILLISECOND, Micros};

const TICK: Micros = 200 * MILLISECOND;
/// Each takes some tens of microseconds. The more are waiting, the more go at once, since a quiet node has few turns.
const PER_TURN: RangeInclusive<usize> = 4..=64;

#[derive(Default)]
pub(super) struct Packing {
    due: VecDeque<PageId>,
    next_tick: Micros,
}

impl Packing {
    pub fn step(&mut self, now: Micros, accounts: &mut Accounts, records: Option<&Records>) {
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            for (&stock, account) in accounts.iter() {
                self.due.extend(account.entries.age().into_iter().map(|page| (stock, page)));
            }
        }
        let pages = (self.due.len() / 32).clamp(*PER_TURN.start(), *PER_TURN.end()).min(self.due.len());
        for (stock, page) in self.due.drain(..pages) {
            let on_disk = |number| records?.get(&Record::Page(stock, number).key());
            accounts.account(stock).entries.pack(page, on_disk);
        }
    }
}
