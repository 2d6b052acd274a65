//! Counts in memory, for the hour that is under way.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use keybraid_types::Refusal;

use crate::sheet::*;

/// A pair that has not been served has given up once it is silent for this long.
const GIVEN_UP_AFTER: Millis = 600_000;
const MAX_PAIRS: usize = 50_000;
/// Past this, a pair's latest episode grows in place of a new one. Counts stay exact, and times get coarser.
const MAX_EPISODES: usize = 10_000;
const MAX_CONDITIONS: usize = 10_000;
/// The emptiest links take turns in a wide shortage. One that is scarce again this soon has been so throughout.
const STAYS_SCARCE: Millis = 30_000;
/// A sheet that has only grown older is saved this often.
const IDLE_SAVE_EVERY: Millis = 30_000;
/// Past hours wait for the disk, up to so many.
const MAX_UNSAVED: usize = 48;

/// The master and the slave.
type Names = [Name; 2];

/// The latest episode of one side of a pair, for one reason.
struct Latest {
    is_slave: bool,
    reason: Refusal,
    /// In this hour's sheet.
    index: Option<usize>,
    refused_at: Millis,
    is_served: bool,
}

impl Latest {
    fn lasts(&self, now: Millis) -> bool {
        now.abs_diff(self.refused_at) <= if self.is_served { EPISODE_GAP } else { GIVEN_UP_AFTER }
    }
}

pub struct Tally {
    head: Head,
    sheet: Sheet,
    rows: HashMap<Names, usize>,
    episodes: HashMap<Names, Vec<Latest>>,
    /// What held at the last sample, and where this hour's sheet has it.
    holding: BTreeMap<Condition, Option<usize>>,
    sampled_at: Millis,
    /// Since the sheets were last taken.
    samples: Millis,
    has_news: bool,
    unsaved: Vec<(Head, Sheet)>,
}

impl Tally {
    pub fn new(machine: Name, run: i64, now: Millis) -> Self {
        Self {
            head: Head { hour: (now / HOUR) as u32, run, version: 0 },
            sheet: Sheet { machine, ..Sheet::default() },
            rows: HashMap::new(),
            episodes: HashMap::new(),
            holding: BTreeMap::new(),
            sampled_at: now,
            samples: 0,
            has_news: false,
            unsaved: Vec::new(),
        }
    }

    pub fn run(&self) -> i64 {
        self.head.run
    }

    /// One side of a pair has had a key. `describe` is called at most once an hour for each pair.
    pub fn served(
        &mut self,
        now: Millis,
        names: &Names,
        is_slave: bool,
        bits: u32,
        describe: impl FnOnce() -> Pair,
    ) {
        let Some(row) = self.row(now, names, describe) else { return };
        self.sheet.totals[row].1 += match is_slave {
            true => Totals { collected: 1, ..Totals::default() },
            false => Totals { keys: 1, bits: bits.into(), ..Totals::default() },
        };
        self.partner_served(names, is_slave);
    }

    /// The node's other machine counts that key, but it ends an episode here too.
    pub fn partner_served(&mut self, names: &Names, is_slave: bool) {
        for latest in self.episodes.get_mut(names).into_iter().flatten() {
            latest.is_served |= latest.is_slave == is_slave;
        }
    }

    pub fn refused(
        &mut self,
        now: Millis,
        names: &Names,
        is_slave: bool,
        reason: Refusal,
        describe: impl FnOnce() -> Pair,
    ) {
        let Some(row) = self.row(now, names, describe) else { return };
        let Sheet { totals, refusals, .. } = &mut self.sheet;
        totals[row].1.refused += 1;
        let all = self.episodes.entry(names.clone()).or_default();
        let earlier = all.iter().position(|it| (it.is_slave, it.reason) == (is_slave, reason));
        let earlier = earlier.map(|at| all.swap_remove(at));
        let goes_on = earlier.as_ref().is_some_and(|it| it.lasts(now));
        let index = earlier.and_then(|it| it.index).filter(|_| goes_on || refusals.len() >= MAX_EPISODES);
        let index = index.unwrap_or_else(|| {
            let pair = totals[row].0.clone();
            refusals.push(Refusals { pair, is_slave, reason, span: Span::at(now), calls: 0, goes_on });
            refusals.len() - 1
        });
        refusals[index].calls += 1;
        refusals[index].span.cover(Span::at(now));
        all.push(Latest { is_slave, reason, index: Some(index), refused_at: now, is_served: false });
    }

    /// All that holds now. What also held at the last sample has held since.
    pub fn sample(&mut self, now: Millis, conditions: BTreeSet<Condition>) {
        self.turn_to(now);
        let last = std::mem::replace(&mut self.sampled_at, now);
        let mut held = std::mem::take(&mut self.holding);
        held.retain(|_, _| now.abs_diff(last) <= LONGEST_SILENCE);
        self.samples += 1;
        let listed = &mut self.sheet.conditions;
        for condition in conditions {
            let room = match condition {
                // Without it, the site would count as down.
                Condition::Serving => usize::MAX,
                Condition::Scarce { .. } => MAX_CONDITIONS / 2,
                _ => MAX_CONDITIONS,
            };
            let index = match held.remove(&condition) {
                Some(Some(index)) => index,
                _ if listed.len() >= room => {
                    self.sheet.left_out += 1;
                    continue;
                }
                earlier => {
                    self.has_news = true;
                    listed.push((condition.clone(), Span::at(earlier.map_or(now, |_| last))));
                    listed.len() - 1
                }
            };
            listed[index].1.cover(Span::at(now));
            self.holding.insert(condition, Some(index));
        }
        self.has_news |= !held.is_empty();
        self.holding.extend(held.into_iter().filter(|(condition, index)| {
            matches!(condition, Condition::Scarce { .. })
                && index.is_some_and(|index| listed[index].1.touches(Span::at(now), STAYS_SCARCE))
        }));
    }

    pub fn leave_out(&mut self, count: u64) {
        self.sheet.left_out += count;
    }

    /// Whether to save now.
    pub fn is_due(&self) -> bool {
        self.has_news || self.samples * SAMPLE_EVERY >= IDLE_SAVE_EVERY
    }

    /// The sheets to save. Past hours' come again until they are [`saved`](Self::saved).
    pub fn sheets(&mut self) -> Vec<(Head, Sheet)> {
        (self.samples, self.has_news) = (0, false);
        self.head.version += 1;
        self.unsaved.iter().cloned().chain([(self.head, self.sheet.clone())]).collect()
    }

    pub fn saved(&mut self, head: Head) {
        self.unsaved.retain(|(unsaved, _)| *unsaved != head);
    }

    fn row(&mut self, now: Millis, names: &Names, describe: impl FnOnce() -> Pair) -> Option<usize> {
        self.turn_to(now);
        self.has_news = true;
        if let Some(row) = self.rows.get(names) {
            return Some(*row);
        }
        if self.rows.len() >= MAX_PAIRS {
            self.sheet.left_out += 1;
            return None;
        }
        self.rows.insert(names.clone(), self.sheet.totals.len());
        self.sheet.totals.push((describe(), Totals::default()));
        Some(self.rows.len() - 1)
    }

    fn turn_to(&mut self, now: Millis) {
        let hour = (now / HOUR) as u32;
        if hour == self.head.hour {
            return;
        }
        let blank = Sheet { machine: self.sheet.machine.clone(), ..Sheet::default() };
        self.head.version += 1;
        self.unsaved.push((self.head, std::mem::replace(&mut self.sheet, blank)));
        if self.unsaved.len() > MAX_UNSAVED {
            self.unsaved.remove(0);
        }
        // A clock that has gone back will meet hours that this run has filled.
        let run = self.head.run.wrapping_add((hour < self.head.hour).into());
        self.head = Head { hour, run, version: 0 };
        self.rows.clear();
        self.holding.values_mut().for_each(|index| *index = None);
        self.episodes.retain(|_, all| {
            all.retain(|latest| latest.lasts(now));
            all.iter_mut().for_each(|latest| latest.index = None);
            !all.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pair(master: &str) -> Pair {
        let sites = ["west".into(), "east".into()];
        Pair { master: master.into(), slave: "bob".into(), class: Default::default(), shielded: false, sites }
    }

    fn refuse(tally: &mut Tally, now: Millis, master: &str) {
        tally.refused(now, &[master.into(), "bob".into()], false, Refusal::Shortage, || pair(master));
    }

    fn serve(tally: &mut Tally, now: Millis, is_slave: bool) {
        tally.served(now, &["alice".into(), "bob".into()], is_slave, 256, || pair("alice"));
    }

    fn episodes(tally: &mut Tally) -> Vec<(Millis, Millis, u64, bool)> {
        let all = tally.sheets().into_iter().flat_map(|(_, sheet)| sheet.refusals);
        all.map(|it| (it.span.from, it.span.until, it.calls, it.goes_on)).collect()
    }

    #[test]
    fn an_episode_ends_when_its_side_has_been_served_for_a_while_or_gives_up() {
        let mut tally = Tally::new("west".into(), 1, 0);
        refuse(&mut tally, 0, "alice");
        serve(&mut tally, 1, true);
        refuse(&mut tally, 60_000, "alice");
        serve(&mut tally, 61_000, false);
        refuse(&mut tally, 62_000, "alice");
        serve(&mut tally, 63_000, false);
        refuse(&mut tally, 70_000, "alice");
        refuse(&mut tally, 700_000, "alice");
        assert_eq!(
            episodes(&mut tally),
            [(0, 62_000, 3, false), (70_000, 70_000, 1, false), (700_000, 700_000, 1, false)]
        );
        assert_eq!(
            tally.sheets()[0].1.totals[0].1,
            Totals { keys: 2, bits: 512, collected: 1, refused: 5, unmet_bits: 0 }
        );
    }

    #[test]
    fn an_hour_waits_until_its_last_version_is_saved() {
        let mut tally = Tally::new("west".into(), 1, 0);
        refuse(&mut tally, HOUR - 30_000, "alice");
        let (early, _) = tally.sheets()[0];
        refuse(&mut tally, HOUR + 30_000, "alice");
        tally.saved(early);
        assert_eq!(Vec::from_iter(episodes(&mut tally).iter().map(|it| it.3)), [false, true]);
        let (last, _) = tally.sheets()[0];
        tally.saved(last);
        assert!(last.version > early.version && tally.sheets().len() == 1);
    }

    #[test]
    fn a_clock_that_goes_back_overwrites_no_sheet() {
        let mut tally = Tally::new("west".into(), 1, 0);
        [0, HOUR, 0, HOUR].into_iter().for_each(|now| serve(&mut tally, now, false));
        assert_eq!(BTreeSet::from_iter(tally.sheets().iter().map(|(it, _)| (it.hour, it.run))).len(), 4);
    }

    #[test]
    fn a_pause_breaks_a_condition_and_a_new_hour_leaves_no_gap() {
        let mut tally = Tally::new("west".into(), 1, 0);
        for now in [0, 1000, 9000, HOUR - 500, HOUR + 500] {
            tally.sample(now, [Condition::Serving].into());
        }
        let all = tally.sheets().into_iter().flat_map(|(_, sheet)| sheet.conditions);
        assert_eq!(
            Vec::from_iter(all.map(|(_, span)| (span.from, span.until))),
            [(0, 1000), (9000, 9000), (HOUR - 500, HOUR - 500), (HOUR - 500, HOUR + 500)]
        );
    }

    /// L737.
    #[test]
    fn news_is_saved_at_once_however_long_the_sheet_but_an_idle_one_seldom() {
        let saves_in_a_minute = |pairs: u32| {
            let mut tally = Tally::new("west".into(), 1, 0);
            let is_saved = |now: &Millis| {
                (0..pairs).for_each(|n| refuse(&mut tally, *now, &n.to_string()));
                tally.sample(*now, [Condition::Serving].into());
                tally.is_due().then(|| tally.sheets()).is_some()
            };
            (0..60_000).step_by(1000).filter(is_saved).count()
        };
        assert_eq!([0, 500, 5000].map(saves_in_a_minute), [2, 60, 60]);
    }

    #[test]
    fn links_that_are_scarce_by_turns_leave_room_for_a_change_of_role() {
        let mut tally = Tally::new("west".into(), 1, 0);
        let scarce = |n: u64| Condition::Scarce { site: n.to_string().into(), link: Default::default() };
        (0..100).for_each(|s| tally.sample(s * 1000, (0..500).map(|n| scarce(n * 4 + s % 4)).collect()));
        assert_eq!((tally.sheet.conditions.len(), tally.sheet.left_out), (2000, 0));
        tally.sample(100_000, (0..20_000).map(scarce).collect());
        tally.sample(101_000, [Condition::Role("active".into())].into());
        assert_eq!(tally.sheet.conditions.last().unwrap().0, Condition::Role("active".into()));
    }

    #[test]
    fn a_flood_is_bounded_and_every_call_is_still_counted() {
        let mut tally = Tally::new("west".into(), 1, 0);
        let masters = Vec::from_iter((0..100).map(|n| n.to_string()));
        for (round, master) in (0..500).flat_map(|round| masters.iter().map(move |it| (round, it))) {
            refuse(&mut tally, round * 6000, master);
            tally.partner_served(&[master.into(), "bob".into()], false);
        }
        let all = episodes(&mut tally);
        assert_eq!((all.len(), all.iter().map(|it| it.2).sum::<u64>()), (MAX_EPISODES, 50_000));
        (0..MAX_PAIRS + 7).for_each(|n| refuse(&mut tally, HOUR - 1, &n.to_string()));
        assert_eq!(tally.sheets()[0].1.left_out, 7);
    }
}
