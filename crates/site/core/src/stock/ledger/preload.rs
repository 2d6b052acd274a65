//! Builds the ledger from a machine's records ahead of need, so that a takeover does not wait for a backlog of keys.
//!
//! After one pass through the records, each [page](super::pages) that is written is loaded again once it has been left
//! alone for a second or two. Most keys are finished by then, and cost a standby nothing.

use std::collections::BTreeSet;
use std::mem::{replace, take};
use std::ops::Bound::{self, Excluded, Included};
use std::ops::Range;
use std::sync::Arc;

use super::Ledger;
use super::pages::{ids_of_page, page_of, serials_of_page};
use crate::journal::{self, Record, Records};
use crate::wire::StockId;
use crate::{DamagedRecord, Grade, KeyId, MILLISECOND, Micros, NodeId, RecordKey, SECOND, Secret};

const KEYS_PER_STEP: usize = 1024;
const STEP_SPACING: Micros = 3 * MILLISECOND;
const LEFT_ALONE: Micros = SECOND;
/// A takeover loads those that are left. So once there are this many, they are left alone only for that long.
const MANY_PAGES: (usize, Micros) = (16, 50 * MILLISECOND);

type Page = (StockId, u64);

fn page_named(name: &RecordKey) -> Option<Page> {
    match journal::decode(name)? {
        Record::Key(stock, untagged) | Record::Deposit(stock, untagged) => Some((stock, page_of(untagged))),
        Record::Page(stock, page) => Some((stock, page)),
        _ => None,
    }
}

#[derive(Default)]
pub(crate) struct Preload {
    /// `None` while a node has it.
    building: Option<Building>,
    /// What is left of ledgers that have had their day. Each item frees a little.
    scrap: Vec<Box<dyn Iterator<Item = ()> + Send>>,
    next_step: Micros,
    finish_at: Option<Micros>,
}

impl Preload {
    /// The names of the records that it loads. They are in order, and keys' own come first.
    pub fn names() -> [Range<RecordKey>; 3] {
        let stock = StockId { source: NodeId(0), destination: NodeId(0), grade: Grade::default() };
        let id = KeyId::default();
        let kinds = [Record::Key(stock, id), Record::Page(stock, 0), Record::Deposit(stock, id)];
        kinds.map(|record| record.key()[0]).map(|kind| vec![kind]..vec![kind + 1])
    }

    /// It loads these only as it [finishes](Self::finish). They are few, and most are gone again by then.
    pub fn log_names() -> Range<RecordKey> {
        let kind = Record::Log(0).key()[0];
        vec![kind]..vec![kind + 1]
    }

    /// Those that the keys in such a record lie among.
    pub fn serials_of(name: &RecordKey) -> Option<(StockId, Range<u64>)> {
        page_named(name).map(|(stock, page)| (stock, serials_of_page(page)))
    }

    pub fn on_write(&mut self, name: &RecordKey) {
        let Some(building) = &mut self.building else { return };
        building.is_finished = false;
        let Some(page) = page_named(name) else { return };
        if building.written[0].insert(page) {
            building.written[1].remove(&page);
        }
    }

    /// The records are about to be those of another history, and a ledger remembers the IDs that it has had.
    pub fn start_afresh(&mut self) {
        self.building.take().into_iter().for_each(|building| self.discard(building.ledger));
    }

    pub fn discard(&mut self, mut ledger: Ledger) {
        let keys = take(&mut ledger.accounts).into_entries().flat_map(|(_, entries)| entries.into_scrap());
        let replies = take(&mut ledger.retries).into_scrap();
        let pads =
            take(&mut ledger.pads).into_iter().map(drop).chain(take(&mut ledger.deposits).into_scrap());
        self.scrap.push(Box::new(keys.chain(replies).chain(pads).chain([ledger].into_iter().map(drop))));
    }

    /// A run may be about to start, and the machine only waits meanwhile. What it has to send now goes first.
    pub fn expect_start(&mut self, now: Micros) {
        if self.building.as_ref().is_some_and(|it| !it.is_finished && it.unseen.is_empty()) {
            self.finish_at.get_or_insert(now + 1);
        }
    }

    /// Takes a step if one is due, and returns when the next is. There are no `records` to follow while a node runs.
    pub fn step(&mut self, now: Micros, me: NodeId, records: Option<&Records>) -> Micros {
        if let Some(records) = self.finish_at.take_if(|at| now >= *at).and(records) {
            // The start finds any damage.
            _ = self.finish(me, records);
        }
        if now >= self.next_step {
            self.next_step = now + STEP_SPACING;
            self.scrap.pop_if(|scrap| scrap.nth(KEYS_PER_STEP).is_none());
            if let Some(records) = records {
                let building = self.building.get_or_insert_with(Building::new);
                building.age(now);
                building.advance(me, records, KEYS_PER_STEP);
                building.ledger.pack_idle_pages(now, Some(records));
            }
        }
        let has_more = !self.scrap.is_empty() || self.building.as_ref().is_some_and(Building::has_more);
        self.finish_at.into_iter().chain(has_more.then_some(self.next_step)).min().unwrap_or(Micros::MAX)
    }

    /// Whether a run that started now would first have to load a backlog.
    pub fn is_behind(&self) -> bool {
        self.building.as_ref().is_some_and(|building| !building.unseen.is_empty())
    }

    /// Loads all that is left.
    pub fn finish(&mut self, me: NodeId, records: &Records) -> Result<(), DamagedRecord> {
        let building = self.building.get_or_insert_with(Building::new);
        if !replace(&mut building.is_finished, true) {
            building.due.extend(take(&mut building.written).into_iter().flatten());
            building.advance(me, records, usize::MAX);
            building.load_logs(me, records);
        }
        building.damaged.clone().map_or(Ok(()), |name| Err(DamagedRecord(name)))
    }

    /// As far as it has been loaded.
    pub fn ledger(&self) -> Option<&Ledger> {
        self.building.as_ref().map(|building| &building.ledger)
    }

    pub fn take(&mut self, me: NodeId, records: &Records) -> Result<Ledger, DamagedRecord> {
        self.finish(me, records)?;
        Ok(self.building.take().expect("it has just been finished").ledger)
    }
}

#[derive(Default)]
struct Building {
    ledger: Ledger,
    /// What the first pass has yet to load, last first.
    unseen: Vec<(Bound<RecordKey>, Bound<RecordKey>)>,
    /// The pages that were last written since `aged_at`, and in the spell before.
    written: [BTreeSet<Page>; 2],
    aged_at: Option<Micros>,
    due: BTreeSet<Page>,
    damaged: Option<RecordKey>,
    /// It has every record as it is, and the logs too.
    is_finished: bool,
}

impl Building {
    fn new() -> Self {
        let unseen =
            Preload::names().into_iter().rev().map(|names| (Included(names.start), Excluded(names.end)));
        Self { unseen: unseen.collect(), ..Self::default() }
    }

    fn has_more(&self) -> bool {
        !self.unseen.is_empty() || !self.due.is_empty()
    }

    fn age(&mut self, now: Micros) {
        let left_alone = if self.written[0].len() < MANY_PAGES.0 { LEFT_ALONE } else { MANY_PAGES.1 };
        if self.aged_at.is_none_or(|at| now >= at + left_alone) {
            self.aged_at = Some(now);
            self.due.extend(take(&mut self.written[1]));
            self.written.swap(0, 1);
        }
    }

    fn advance(&mut self, me: NodeId, records: &Records, most_keys: usize) {
        let mut keys = 0;
        while let Some(names) = self.unseen.pop() {
            for (name, value) in records.range(names.clone()) {
                if keys >= most_keys {
                    return self.unseen.push((Included(name.clone()), names.1));
                }
                keys += self.load(me, name, value);
            }
            if self.unseen.is_empty() {
                self.ledger.read.sort_by_id();
            }
        }
        while keys < most_keys
            && let Some((stock, page)) = self.due.pop_first()
        {
            let (ids, name) = (ids_of_page(page), Record::Page(stock, page).key());
            keys += 1 + self.ledger.unload(stock, ids);
            let [own, deposits] = [Record::Key, Record::Deposit].map(|kind| {
                records.range((ids.0.map(|id| kind(stock, id).key()), ids.1.map(|id| kind(stock, id).key())))
            });
            for (name, value) in own.chain(records.get_key_value(&name)).chain(deposits) {
                keys += self.load(me, name, value);
            }
        }
    }

    fn load_logs(&mut self, me: NodeId, records: &Records) {
        let logs =
            records.range(Preload::log_names()).filter_map(|(name, value)| match journal::decode(name)? {
                Record::Log(number) => Some((number, value.expose())),
                _ => None,
            });
        if let Err(number) = self.ledger.load_logs(me, logs.collect()) {
            self.damaged.get_or_insert(Record::Log(number).key());
        }
    }

    /// Returns how many keys the record holds.
    fn load(&mut self, me: NodeId, name: &RecordKey, value: &Arc<Secret>) -> usize {
        let keys = journal::decode(name).and_then(|record| match record {
            Record::Key(stock, untagged) => {
                self.ledger.load(me, stock, untagged, journal::decode(value.expose())?, true);
                Some(1)
            }
            Record::Page(stock, page) => self.ledger.load_page(me, stock, page, value),
            Record::Deposit(stock, untagged) => {
                self.ledger.deposits.insert((stock, untagged), journal::decode(value.expose())?);
                Some(1)
            }
            _ => None,
        });
        keys.unwrap_or_else(|| {
            self.damaged.get_or_insert(name.clone());
            1
        })
    }
}
