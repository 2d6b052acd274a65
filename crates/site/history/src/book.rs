//! Sheets on disk. They have a database of their own, so that no reply waits for one, and no fault in it stops a node.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use anyhow::Result;
use keybraid_types::Priority;
use rusqlite::{Connection, OpenFlags, OptionalExtension, Row, params};
use serde::{Deserialize, Serialize};

use crate::sheet::*;

/// Only hours that have a sheet count, so a clock that jumps ahead adds one and ages none. A day is spare for those.
const KEPT_HOURS: u32 = 401 * 24;
/// If a clock stays before the start of the record for longer, it was the first clock that was wrong.
const MOST_BACKDATED_HOURS: usize = 24;
/// Past this, the oldest sheets go early.
const MAX_BYTES: i64 = 256 << 20;
/// An answer is made in a serving node's memory. Past so many refusals and conditions, it has only totals and time up.
const MAX_LISTED: usize = 100_000;

/// A sheet as it is stored and copied, under zstd with its checksum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub head: Head,
    pub bytes: Vec<u8>,
}

impl Page {
    pub fn new(head: Head, sheet: &Sheet) -> Result<Self> {
        let mut packer = zstd::bulk::Compressor::new(1)?;
        packer.include_checksum(true)?;
        let mut rest = sheet.clone();
        let column = |of: fn(&Totals) -> u64| {
            sheet.totals.iter().map(|(_, totals)| of(totals)).enumerate().filter(|it| it.1 > 0).collect()
        };
        let rows = Vec::from_iter(rest.totals.drain(..).map(to_row));
        let rest = Rest { sheet: rest, unseen: column(|it| it.unseen), in_doubt: column(|it| it.in_doubt) };
        let bytes = [postcard::to_stdvec(&rows)?, serde_json::to_vec(&rest)?].concat();
        Ok(Self { head, bytes: packer.compress(&bytes)? })
    }
}

/// Reading totals is most of a report's work, so a page begins with them in postcard. JSON follows, with the rest of
/// the sheet, and only that can gain fields.
type TotalsRow = ([Name; 2], Priority, bool, [Name; 2], [u64; 5]);

#[derive(Serialize, Deserialize)]
struct Rest {
    #[serde(flatten)]
    sheet: Sheet,
    /// By row.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unseen: Vec<(usize, u64)>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    in_doubt: Vec<(usize, u64)>,
}

fn to_row((pair, totals): (Pair, Totals)) -> TotalsRow {
    let Pair { master, slave, class, shielded, sites } = pair;
    let Totals { keys, bits, collected, refused, unmet_bits, .. } = totals;
    ([master, slave], class, shielded, sites, [keys, bits, collected, refused, unmet_bits])
}

fn from_row(row: TotalsRow) -> (Pair, Totals) {
    let ([master, slave], class, shielded, sites, [keys, bits, collected, refused, unmet_bits]) = row;
    (
        Pair { master, slave, class, shielded, sites },
        Totals { keys, bits, collected, refused, unmet_bits, ..Totals::default() },
    )
}

fn unpack(bytes: &[u8]) -> Option<Sheet> {
    let bytes = zstd::decode_all(bytes).ok()?;
    let (rows, rest) = postcard::take_from_bytes::<Vec<TotalsRow>>(&bytes).ok()?;
    let Rest { sheet, unseen, in_doubt } = serde_json::from_slice(rest).ok()?;
    let mut totals = Vec::from_iter(rows.into_iter().map(from_row));
    for (row, keys) in unseen {
        totals.get_mut(row)?.1.unseen = keys;
    }
    for (row, keys) in in_doubt {
        totals.get_mut(row)?.1.in_doubt = keys;
    }
    Some(Sheet { totals, ..sheet })
}

pub struct Book {
    db: Connection,
    max_bytes: i64,
}

impl Book {
    /// Replies wait for syncs of the same disk, so only about one [`put`](Self::put) in twelve has one.
    pub fn open(path: &Path) -> Result<Self> {
        let db = Connection::open(path)?;
        db.execute_batch(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA cache_size = -128;
             PRAGMA journal_size_limit = 1048576; PRAGMA wal_autocheckpoint = 64;
             CREATE TABLE IF NOT EXISTS sheets (
                 change INTEGER PRIMARY KEY AUTOINCREMENT, hour INTEGER NOT NULL, run INTEGER NOT NULL,
                 version INTEGER NOT NULL, bytes BLOB NOT NULL, UNIQUE (hour, run))",
        )?;
        Ok(Self { db, max_bytes: MAX_BYTES })
    }

    /// For a long read, which then holds up no write.
    pub fn reader(path: &Path) -> Result<Self> {
        Ok(Self {
            db: Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?,
            max_bytes: MAX_BYTES,
        })
    }

    /// Unless it has a copy that is as new. It then outlives the process, and after [`sync`](Self::sync) the power.
    pub fn put(&mut self, Page { head, bytes }: &Page) -> Result<()> {
        let db = self.db.transaction_with_behavior(rusqlite::TransactionBehavior::Immediate)?;
        let find = "SELECT version FROM sheets WHERE hour = ? AND run = ?";
        let held: Option<u32> =
            db.query_row(find, params![head.hour, head.run], |row| row.get(0)).optional()?;
        if held >= Some(head.version) {
            return Ok(());
        }
        db.execute(
            "INSERT OR REPLACE INTO sheets (hour, run, version, bytes) VALUES (?, ?, ?, ?)",
            params![head.hour, head.run, head.version, bytes],
        )?;
        let age = "DELETE FROM sheets WHERE hour <= (SELECT DISTINCT hour FROM sheets ORDER BY hour DESC LIMIT 1 OFFSET ?)";
        if held.is_none() {
            db.execute(age, [KEPT_HOURS])?;
        }
        let remove = "DELETE FROM sheets WHERE change = (SELECT change FROM sheets ORDER BY hour LIMIT 1)";
        let used = "SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count, pragma_page_size";
        while db.query_row(used, [], |row| row.get::<_, i64>(0))? > self.max_bytes
            && db.execute(remove, [])? > 0
        {}
        Ok(db.commit()?)
    }

    pub fn sync(&self) -> Result<()> {
        Ok(self.db.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")?)
    }

    /// The sheets that were put after the change with this number, each with its own.
    pub fn changed_after(&self, change: i64) -> Result<Vec<(i64, Head)>> {
        let mut query = self
            .db
            .prepare("SELECT hour, run, version, change FROM sheets WHERE change > ? ORDER BY change")?;
        Ok(query.query_map([change], |row| Ok((row.get(3)?, head(row)?)))?.collect::<Result<_, _>>()?)
    }

    /// The latest copy of that sheet.
    pub fn page(&self, of: Head) -> Result<Option<Page>> {
        let find = "SELECT hour, run, version, bytes FROM sheets WHERE hour = ? AND run = ?";
        let page = |row: &Row| Ok(Page { head: head(row)?, bytes: row.get(3)? });
        Ok(self.db.query_row(find, params![of.hour, of.run], page).optional()?)
    }

    /// The last that the machine has saved. Ask before a run puts anything, when only a few of its partner's sheets are later.
    pub fn last_sheet(&self, machine: &str) -> Result<Option<(Head, Sheet)>> {
        let mut query =
            self.db.prepare("SELECT hour, run, version, bytes FROM sheets ORDER BY change DESC")?;
        let mut rows = query.query([])?;
        while let Some(row) = rows.next()? {
            if let Some(own) = unpack(row.get_ref(3)?.as_blob()?).filter(|it| it.machine == machine) {
                return Ok(Some((head(row)?, own)));
            }
        }
        Ok(None)
    }

    /// For a sheet that this machine has just made.
    pub fn put_own(&mut self, head: Head, sheet: Sheet) -> Result<()> {
        let find = "SELECT EXISTS (SELECT 1 FROM sheets WHERE hour > ?)";
        let is_backdated = self.db.query_row(find, [head.hour], |row| row.get(0))?
            && self.begins()?.is_some_and(|begins| Millis::from(head.hour) < begins / HOUR);
        self.put(&Page::new(head, &Sheet { is_backdated, ..sheet })?)
    }

    fn begins(&self) -> Result<Option<Millis>> {
        let mut query = self.db.prepare("SELECT hour, bytes FROM sheets ORDER BY hour")?;
        let (mut rows, mut backdated, mut begins) =
            (query.query([])?, BTreeMap::new(), None::<(u32, Millis)>);
        while let Some(row) = rows.next()?
            && let hour = row.get(0)?
            && begins.is_none_or(|(first, _)| first == hour)
            && backdated.len() <= MOST_BACKDATED_HOURS
        {
            let start = match unpack(row.get_ref(1)?.as_blob()?) {
                None => Millis::from(hour) * HOUR,
                Some(sheet) => {
                    let Some((_, first)) = sheet.conditions.first() else { continue };
                    if sheet.is_backdated {
                        backdated.entry(hour).or_insert(first.from);
                        continue;
                    }
                    first.from
                }
            };
            begins = begins.into_iter().chain([(hour, start)]).min();
        }
        Ok(begins.or(backdated.pop_first()).map(|(_, start)| start))
    }

    pub fn answer(&self, period: Span) -> Result<Answer> {
        let first_hour = self.db.query_row("SELECT min(hour) FROM sheets", [], |row| row.get(0))?;
        let mut answer = Answer { begins: self.begins()?, first_hour, ..Answer::default() };
        let hour = |time: Millis| u32::try_from(time / HOUR).unwrap_or(u32::MAX);
        let mut query = self.db.prepare(
            "SELECT hour, run, version, bytes FROM sheets WHERE hour BETWEEN ? AND ? ORDER BY hour",
        )?;
        let mut rows = query.query([hour(period.from), hour(period.until.saturating_sub(1))])?;
        let mut totals: HashMap<i64, BTreeMap<Pair, Totals>> = HashMap::new();
        let (mut listed, mut last_sites) = (0, HashMap::new());
        while let Some(row) = rows.next()? {
            let (head, Some(mut sheet)) = (head(row)?, unpack(row.get_ref(3)?.as_blob()?)) else {
                answer.damaged += 1;
                continue;
            };
            let (run, sums) = (answer.runs.entry(head.run).or_default(), totals.entry(head.run).or_default());
            sheet.estimate_unmet();
            let mut is_news = |it: &Stay| {
                last_sites.insert((head.run, it.names.clone()), it.sites.clone()).as_ref() != Some(&it.sites)
            };
            run.stays.extend(sheet.stays(head.hour).into_iter().filter(&mut is_news));
            let mut all = Totals::default();
            sheet.totals.iter().for_each(|(_, totals)| all += *totals);
            run.hours.extend((!sheet.totals.is_empty()).then_some((head.hour, all)));
            let entries = sheet.refusals.len() + sheet.conditions.len();
            listed += entries;
            if listed > MAX_LISTED {
                sheet.refusals.clear();
                sheet.conditions.retain(|(condition, _)| *condition == Condition::Serving);
                sheet.left_out += (entries - sheet.conditions.len()) as u64;
            }
            run.versions += u64::from(head.version);
            run.sheet.add_waits(&sheet.waits);
            run.sheet.machine = sheet.machine;
            run.sheet.left_out += sheet.left_out;
            run.sheet.refusals.extend(sheet.refusals);
            run.sheet.conditions.extend(sheet.conditions);
            run.sheet.jumps.extend(sheet.jumps);
            sheet.totals.into_iter().for_each(|(pair, hours)| *sums.entry(pair).or_default() += hours);
        }
        self.add_jumps_past(hour(period.until.saturating_sub(1)), period, &mut answer)?;
        for (run, sums) in totals {
            answer.runs.entry(run).or_default().sheet.totals = sums.into_iter().collect();
        }
        Ok(answer)
    }

    /// A period may end in a time that the clock jumped over.
    fn add_jumps_past(&self, last_hour: u32, period: Span, answer: &mut Answer) -> Result<()> {
        let next = "SELECT run, bytes FROM sheets WHERE hour = (SELECT min(hour) FROM sheets WHERE hour > ?)";
        let mut query = self.db.prepare(next)?;
        let mut rows = query.query([last_hour])?;
        while let Some(row) = rows.next()? {
            let Some(Sheet { machine, mut jumps, .. }) = unpack(row.get_ref(1)?.as_blob()?) else { continue };
            jumps.retain(|jump| jump.from < period.until);
            if !jumps.is_empty() {
                let sheet = &mut answer.runs.entry(row.get(0)?).or_default().sheet;
                sheet.machine = machine;
                sheet.jumps.extend(jumps);
            }
        }
        Ok(())
    }
}

fn head(row: &Row) -> rusqlite::Result<Head> {
    Ok(Head { hour: row.get(0)?, run: row.get(1)?, version: row.get(2)? })
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALWAYS: Span = Span { from: 0, until: Millis::MAX };

    fn page(hour: u32, version: u32, pairs: u64) -> Page {
        let row = |n: u64| {
            let [master, slave] = ["m", "s"].map(|side| format!("app-{n}-{side}").into());
            let sites = ["west".into(), format!("site-{}", n % 59).into()];
            let keys = 3500 + (n * 7919 + u64::from(hour) * 104_729) % 199;
            let totals = Totals {
                keys,
                bits: keys * 256,
                collected: keys,
                refused: version.into(),
                ..Totals::default()
            };
            (Pair { master, slave, class: Default::default(), shielded: false, sites }, totals)
        };
        let conditions = vec![(Condition::Serving, Span::at(Millis::from(hour) * HOUR + 5))];
        let sheet = Sheet { totals: (0..pairs).map(row).collect(), conditions, ..Sheet::default() };
        Page::new(Head { hour, run: 1, version }, &sheet).unwrap()
    }

    fn book() -> Book {
        Book::open(Path::new(":memory:")).unwrap()
    }

    /// W1262.
    #[test]
    fn a_jump_of_the_clock_is_in_the_answer_for_any_period_that_it_touches() {
        let (mut book, jump) = (book(), Span { from: HOUR + 5, until: 9 * HOUR });
        book.put(&page(1, 1, 1)).unwrap();
        book.put_own(Head { hour: 9, run: 1, version: 1 }, Sheet { jumps: vec![jump], ..Sheet::default() })
            .unwrap();
        let found = [(0, 1), (0, 3), (4, 5), (8, 10)].map(|(from, until)| {
            let answer = book.answer(Span { from: from * HOUR, until: until * HOUR }).unwrap();
            answer.runs.values().any(|run| run.sheet.jumps == [jump])
        });
        assert_eq!(found, [false, true, true, true]);
    }

    #[test]
    fn a_page_keeps_its_unseen_keys_where_an_earlier_release_passes_over_them() {
        let Page { head, bytes } = page(1, 1, 3);
        let mut sheet = unpack(&bytes).unwrap();
        sheet.totals[1].1.unseen = 7;
        let bytes = Page::new(head, &sheet).unwrap().bytes;
        assert_eq!(unpack(&bytes).as_ref(), Some(&sheet));
        let bytes = zstd::decode_all(&bytes[..]).unwrap();
        let (_, rest) = postcard::take_from_bytes::<Vec<TotalsRow>>(&bytes).unwrap();
        assert_eq!(serde_json::from_slice::<Sheet>(rest).unwrap(), Sheet { totals: Vec::new(), ..sheet });
    }

    /// W900.
    #[test]
    fn a_clock_that_goes_back_moves_the_beginning_only_if_it_stays_there() {
        let mut book = book();
        let mut begins_after = |hour| {
            let Page { head, bytes } = page(hour, 1, 1);
            book.put_own(head, unpack(&bytes).unwrap()).unwrap();
            book.answer(ALWAYS).unwrap().begins.unwrap() / HOUR
        };
        assert_eq!([1000, 100, 1001].map(&mut begins_after), [1000; 3]);
        assert_eq!((101..130).map(begins_after).min(), Some(100));
    }

    fn hours(book: &Book) -> Vec<u32> {
        book.changed_after(0).unwrap().iter().map(|(_, head)| head.hour).collect()
    }

    #[test]
    fn the_newest_copy_of_each_hour_counts_once_and_is_there_after_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("history.db");
        let mut book = Book::open(&path).unwrap();
        for (hour, version) in [(1, 1), (1, 30), (1, 2), (2, 400), (2, 400), (3, 5000)] {
            book.put(&page(hour, version, 1)).unwrap();
        }
        drop(book);
        let answer = Book::open(&path).unwrap().answer(Span { from: 2 * HOUR - 1, until: 3 * HOUR }).unwrap();
        assert_eq!((answer.begins, answer.runs[&1].sheet.totals[0].1.refused), (Some(HOUR + 5), 430));
    }

    #[test]
    fn a_client_that_loops_in_a_shortage_asks_for_no_more_than_it_usually_does() {
        let mut sheet = unpack(&page(0, 1, 1).bytes).unwrap();
        sheet.totals[0].1 = Totals { keys: 5400, bits: 5400 * 512, ..Totals::default() };
        sheet.conditions[0].1 = Span { from: 0, until: HOUR };
        let (pair, reason) = (sheet.totals[0].0.clone(), keybraid_types::Refusal::Shortage);
        let span = Span { from: 0, until: HOUR / 4 - 1 };
        let (calls, bits, served_bits) = (1 << 20, 0, 0);
        sheet.refusals.push(Refusals {
            pair,
            is_slave: false,
            reason,
            span,
            calls,
            goes_on: false,
            bits,
            served_bits,
        });
        let mut book = book();
        book.put(&Page::new(Head { hour: 0, run: 1, version: 1 }, &sheet).unwrap()).unwrap();
        assert_eq!(book.answer(ALWAYS).unwrap().runs[&1].hours[0].1.unmet_bits, 1800 * 512);
    }

    #[test]
    fn a_damaged_sheet_is_counted_and_hides_no_other() {
        let (mut book, mut bad) = (book(), page(1, 1, 50));
        let middle = bad.bytes.len() / 2;
        bad.bytes[middle] ^= 1;
        [bad, page(2, 7, 1)].iter().for_each(|page| book.put(page).unwrap());
        let answer = book.answer(ALWAYS).unwrap();
        assert_eq!((answer.damaged, answer.runs[&1].versions), (1, 7));
    }

    /// L729.
    #[test]
    fn old_hours_go_but_a_clock_that_jumps_ahead_takes_none() {
        let (mut book, sheet) = (book(), page(0, 1, 1));
        let mut put = |hour| book.put(&Page { head: Head { hour, ..sheet.head }, ..sheet.clone() }).unwrap();
        (0..400 * 24).chain(999_990..999_999).for_each(&mut put);
        assert_eq!(hours(&book)[0], 0);
        (400 * 24..KEPT_HOURS).for_each(|hour| book.put(&page(hour, 1, 1)).unwrap());
        assert_eq!((hours(&book)[0], hours(&book).len()), (9, KEPT_HOURS as usize));
    }

    #[test]
    fn a_full_book_keeps_its_latest_hours() {
        let mut book = Book { max_bytes: 100_000, ..book() };
        (0..200).for_each(|hour| book.put(&page(hour, 1, 200)).unwrap());
        let kept = hours(&book);
        assert!((5..100).contains(&kept.len()) && kept.iter().copied().eq(200 - kept.len() as u32..200));
        assert_eq!(book.answer(ALWAYS).unwrap().begins, Some(Millis::from(kept[0]) * HOUR + 5));
    }

    #[test]
    fn a_long_answer_says_what_it_leaves_out_and_keeps_the_time_up() {
        let (mut book, mut conditions) =
            (book(), vec![(Condition::Role("active".into()), Span::at(0)); 60_000]);
        conditions.push((Condition::Serving, Span::at(0)));
        let sheet = Sheet { conditions, ..Sheet::default() };
        (0..2).for_each(|hour| {
            book.put(&Page::new(Head { hour, run: 1, version: 1 }, &sheet).unwrap()).unwrap()
        });
        let sum = &book.answer(ALWAYS).unwrap().runs[&1].sheet;
        assert_eq!((sum.conditions.len(), sum.left_out), (60_002, 60_000));
    }

    /// P370.
    #[test]
    fn a_long_period_is_asked_for_in_short_parts_that_add_up_to_the_whole() {
        let mut book = book();
        (1000..1200).for_each(|hour| book.put(&page(hour, hour, u64::from(hour % 7))).unwrap());
        for from in [0, 1010 * HOUR + 5] {
            let (period, calls) = (Span { from, until: 1190 * HOUR + 5 }, std::cell::Cell::new(0));
            let ask = |part: Span| {
                assert!(part.length() <= 48 * HOUR && calls.replace(calls.get() + 1) < 5);
                std::future::ready(book.answer(part))
            };
            let mut context = std::task::Context::from_waker(std::task::Waker::noop());
            let sum = std::pin::pin!(Answer::in_parts(period, ask)).poll(&mut context);
            // Each part says anew where the pairs are.
            let json = |answer: Result<Answer>| {
                let mut answer = answer.unwrap();
                let mut seen = std::collections::HashSet::new();
                answer.runs.values_mut().for_each(|run| run.stays.retain(|it| seen.insert(it.names.clone())));
                serde_json::to_string(&answer).unwrap()
            };
            assert_eq!(sum.map(json), json(book.answer(period)).into());
        }
    }

    /// With `--nocapture` it prints the time that a month takes.
    #[test]
    fn a_hub_of_500_pairs_fits_400_days_for_both_its_machines() {
        let mut book = book();
        (0..720).for_each(|hour| book.put(&page(hour, 1, 500)).unwrap());
        let (bytes, began) = (page(0, 1, 500).bytes.len() as i64, std::time::Instant::now());
        let answer = book.answer(ALWAYS).unwrap();
        println!("{bytes} bytes an hour, and {:?} for a month", began.elapsed());
        assert!(answer.runs[&1].sheet.totals.iter().all(|(_, totals)| totals.refused == 720));
        assert!(2 * bytes * i64::from(KEPT_HOURS) < MAX_BYTES);
    }
}
