//! Brings the ledger's changes to the journal.
//!
//! A commit has one **log** record, with a line for each key in a [page](super::pages) that has changed or gone. No line
//! has key bytes. Each page is rewritten later, once for all of its lines, and a log goes once its pages have been. Until
//! then a key's last line counts in place of its page's word. A page that still has a finished key is rewritten at the next tick.
//!
//! Release 0.4.0 reads no log. So until `finalise`, pages are rewritten at once.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::ops::Range;

use super::pages::{Details, Page, id_at, ids_of_page, page_of, serials_of_page};
use super::stamp::Stamps;
use super::{Accounts, HeldKey};
use crate::env::Env;
use crate::journal::{self, Record};
use crate::wire::{AFTER_0_4, Place, StockId};
use crate::{MILLISECOND, Micros, SECOND};

/// By then a source has heard of most readings, so one rewrite has those too.
const REWRITE_AFTER: Micros = 2 * SECOND;
/// A start has about this many to load at most.
const LINES_KEPT: u64 = 8192;
/// A standby loads them only as it takes over, at 3 µs each, while calls wait.
const LINES_KEPT_WITH_STANDBY: u64 = 2048;
/// No turn rewrites more, so that no commit has a whole backlog's pages.
const PAGES_PER_STEP: usize = 16;

pub(super) type PageId = (StockId, u64);

/// By stock, each key's serial, and nothing more unless its page still holds it. Their stamps follow it.
type Log<'a> = Vec<(StockId, Vec<(u64, Option<Details<'a>>)>)>;

/// A page that lags behind its lines.
struct Stale {
    page: PageId,
    /// It is due at that time, or once there have been so many lines.
    due: (Micros, u64),
    /// The first log that has one of its lines.
    log: u64,
}

#[derive(Default)]
pub(super) struct Storage {
    /// The keys that have changed or gone in memory, and not yet in the journal.
    changed: Vec<Place>,
    /// Those that have gone, and had records of their own.
    erased: Vec<Place>,
    /// The next commit must have them.
    is_urgent: bool,
    /// Oldest first, among some that have been rewritten since.
    in_turn: VecDeque<Stale>,
    stale: HashSet<PageId, foldhash::fast::FixedState>,
    /// The pages that keys have left since the last tick, and before it.
    thinned: Vec<PageId>,
    to_erase: BTreeSet<PageId>,
    /// Those on the disk.
    logs: Range<u64>,
    lines: u64,
    /// How many keys have been stored or erased since the ledger last stored them all.
    pub keys_changed: usize,
}

impl Storage {
    /// The key is in a page. Its change is stored by the next tick.
    pub fn touch(&mut self, place: Place) {
        self.changed.push(place);
    }

    /// The next commit is to have every change so far.
    pub fn hurry(&mut self) {
        self.is_urgent = true;
    }

    pub fn erase(&mut self, place @ (stock, untagged): Place, held: &HeldKey) {
        self.touch(place);
        self.keys_changed += 1;
        self.erased.extend(held.has_own_record.then_some(place));
        if self.thinned.last() != Some(&(stock, page_of(untagged))) {
            self.thinned.push((stock, page_of(untagged)));
        }
    }

    /// Call before each commit.
    pub fn store_if_urgent(&mut self, env: &mut Env, accounts: &Accounts) {
        if self.is_urgent {
            self.store(env, accounts);
        }
    }

    /// Writes every change and erasure so far, so that one commit has them all.
    pub fn store(&mut self, env: &mut Env, accounts: &Accounts) {
        match env.config.topology.allows(AFTER_0_4) {
            true => self.take_changes(env, accounts, true),
            false => self.store_in_pages(env, accounts),
        }
    }

    /// The same, and leaves no log.
    pub fn store_in_pages(&mut self, env: &mut Env, accounts: &Accounts) {
        self.take_changes(env, accounts, false);
        while let Some(Stale { page, .. }) = self.in_turn.pop_front() {
            self.rewrite(env, accounts, page);
        }
        self.delete_spent_logs(env);
    }

    /// The same, with these pages, in which keys have just been bound. A log may say of one that `has_had` its ID that it has gone.
    pub fn store_bound(
        &mut self,
        env: &mut Env,
        accounts: &Accounts,
        pages: BTreeSet<PageId>,
        has_had: bool,
    ) {
        match has_had {
            true => self.store_in_pages(env, accounts),
            false => self.store(env, accounts),
        }
        for page in pages {
            self.stale.insert(page);
            self.rewrite(env, accounts, page);
        }
    }

    pub fn tick(&mut self, env: &mut Env, accounts: &Accounts) {
        self.to_erase.extend(self.thinned.drain(..));
        self.rewrite_due(env, accounts);
    }

    /// Call in each turn.
    pub fn rewrite_due(&mut self, env: &mut Env, accounts: &Accounts) {
        if !self.has_due(env) {
            return;
        }
        self.store(env, accounts);
        let mut room = PAGES_PER_STEP;
        while room > 0 && self.has_due(env) {
            let page = self.to_erase.pop_first().or_else(|| self.in_turn.pop_front().map(|it| it.page));
            room -= usize::from(page.is_some_and(|page| self.rewrite(env, accounts, page)));
        }
        self.delete_spent_logs(env);
        if self.has_due(env) {
            env.journal.hurry();
            env.wake_at(env.now + MILLISECOND);
        }
    }

    /// The disk has these logs, with lines for these pages.
    pub fn load(&mut self, logs: Range<u64>, pages: BTreeSet<PageId>) {
        let in_turn = pages.iter().map(|&page| Stale { page, due: (0, 0), log: logs.start }).collect();
        *self = Self { in_turn, stale: pages.into_iter().collect(), logs, ..Self::default() };
    }

    fn has_due(&self, env: &Env) -> bool {
        !self.to_erase.is_empty()
            || self.in_turn.front().is_some_and(|it| it.due.0 <= env.now || it.due.1 <= self.lines)
    }

    fn take_changes(&mut self, env: &mut Env, accounts: &Accounts, is_logged: bool) {
        self.is_urgent = false;
        let held = |stock, untagged| accounts[&stock].entries.get(&untagged);
        for (stock, untagged) in self.erased.drain(..) {
            if !held(stock, untagged).is_some_and(|held| held.has_own_record) {
                env.journal.delete(Record::Key(stock, untagged));
            }
        }
        self.changed.sort_unstable();
        self.changed.dedup();
        self.lines += self.changed.len() as u64;
        let kept = if env.tenure.has_standby() { LINES_KEPT_WITH_STANDBY } else { LINES_KEPT };
        for run in self.changed.chunk_by(|a, b| (a.0, page_of(a.1)) == (b.0, page_of(b.1))) {
            let (page, due) = ((run[0].0, page_of(run[0].1)), (env.now + REWRITE_AFTER, self.lines + kept));
            if self.stale.insert(page) {
                self.in_turn.push_back(Stale { page, due, log: self.logs.end });
            }
        }
        if is_logged && !self.changed.is_empty() {
            let line = |&(stock, untagged): &Place| {
                let paged = held(stock, untagged).filter(|held| !held.has_own_record);
                (
                    untagged.serial(),
                    paged.map(|held| {
                        Details::of(&held.stored).without_token_if(env.journal.tokens.is_withheld(untagged))
                    }),
                )
            };
            let has_place = |(stock, untagged): &&Place| *untagged == id_at(*stock, untagged.serial());
            let lines = |keys: &[Place]| {
                let mut lines = Vec::with_capacity(keys.len());
                lines.extend(keys.iter().filter(has_place).map(line));
                (keys[0].0, lines)
            };
            let log: Log = self.changed.chunk_by(|a, b| a.0 == b.0).map(lines).collect();
            let mut stamps = Stamps::default();
            let lines = log.iter().flat_map(|(_, lines)| lines);
            lines.flat_map(|(_, line)| line).for_each(|line| stamps.push(line.stamp));
            env.journal.put(Record::Log(self.logs.end), &(log, stamps));
            self.logs.end += 1;
        }
        self.changed.clear();
    }

    /// Returns whether it was stale. Every change must have been taken.
    fn rewrite(&mut self, env: &mut Env, accounts: &Accounts, page @ (stock, number): PageId) -> bool {
        if !self.stale.remove(&page) {
            return false;
        }
        let keys = accounts
            .find_account(stock)
            .into_iter()
            .flat_map(|account| account.entries.range(ids_of_page(number)));
        let page =
            Page::of(keys.filter(|(_, held)| !held.has_own_record).map(|(id, held)| (*id, &held.stored)))
                .without_tokens(|place| {
                    env.journal.tokens.is_withheld(id_at(stock, serials_of_page(number).start + place))
                });
        match page.is_empty() {
            true => env.journal.delete(Record::Page(stock, number)),
            false => env.journal.put(Record::Page(stock, number), &page),
        }
        true
    }

    fn delete_spent_logs(&mut self, env: &mut Env) {
        while self.in_turn.pop_front_if(|it| !self.stale.contains(&it.page)).is_some() {}
        let needed = self.in_turn.front().map_or(self.logs.end, |first| first.log);
        (std::mem::replace(&mut self.logs.start, needed)..needed)
            .for_each(|log| env.journal.delete(Record::Log(log)));
    }
}

/// `None` if it is damaged.
pub(super) fn decode_log(value: &[u8]) -> Option<Log<'_>> {
    let (mut log, tail) = postcard::take_from_bytes::<Log>(value).ok()?;
    let mut next_stamp = journal::decode::<Stamps>(tail)?.each();
    let lines = log.iter_mut().flat_map(|(_, lines)| lines);
    lines.flat_map(|(_, line)| line).for_each(|line| line.stamp = next_stamp());
    Some(log)
}

pub(crate) fn stocks_in_log(value: &[u8]) -> impl Iterator<Item = StockId> {
    postcard::from_bytes::<Log>(value).into_iter().flatten().map(|(stock, _)| stock)
}
