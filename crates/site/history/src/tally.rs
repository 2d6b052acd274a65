//! Counts in memory, for the hour that is under way.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use keybraid_types::Refusal;

use crate::sheet::*;
use crate::timings::Counts;

const MAX_PAIRS: usize = 50_000;
/// Past this, a pair's latest episode grows in place of a new one. Counts stay exact, and times get coarser.
const MAX_EPISODES: usize = 10_000;
const MAX_CONDITIONS: usize = 10_000;
/// The emptiest links take turns in a wide shortage. One that is scarce again this soon has been so throughout.
const STAYS_SCARCE: Millis = 30_000;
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
    /// Since then, or it may have been by a machine that this one does not hear.
    is_served: bool,
    served_bits: u64,
}

impl Latest {
    fn lasts(&self, now: Millis) -> bool {
        now.abs_diff(self.refused_at) <= if self.is_served { EPISODE_GAP } else { GIVEN_UP_AFTER }
    }
}

pub struct Tally {
    head: Head,
    sheet: Sheet,
    /// Each pair's present row.
    rows: HashMap<Names, usize>,
    /// The sites that pairs had as the last hour ended.
    last_sites: HashMap<Names, [Name; 2]>,
    episodes: HashMap<Names, Vec<Latest>>,
    /// Collections of a past row that have been taken back. The pair's next ones make up for them.
    overcounted: HashMap<Names, u64>,
    /// What held at the last sample, and where this hour's sheet has it.
    holding: BTreeMap<Condition, Option<usize>>,
    sampled_at: Millis,
    /// At the start, and at the last sample.
    clocks: [Clocks; 2],
    stored_before: Millis,
    unsaved: Vec<(Head, Sheet)>,
}

impl Tally {
    pub fn new(machine: Name, run: i64, clocks: Clocks) -> Self {
        let now = clocks.now;
        Self {
            head: Head { hour: (now / HOUR) as u32, run, version: 0 },
            sheet: Sheet { machine, ..Sheet::default() },
            rows: HashMap::new(),
            last_sites: HashMap::new(),
            episodes: HashMap::new(),
            overcounted: HashMap::new(),
            holding: BTreeMap::new(),
            sampled_at: now,
            clocks: [clocks.clone(), clocks],
            stored_before: now,
            unsaved: Vec::new(),
        }
    }

    pub fn run(&self) -> i64 {
        self.head.run
    }

    /// One side of a pair has had a key. `describe` is called once an hour for each pair.
    pub fn served(
        &mut self,
        now: Millis,
        names: &Names,
        is_slave: bool,
        bits: u32,
        describe: impl FnOnce() -> Pair,
    ) {
        let Some(row) = self.row(now, names, describe) else { return };
        let overcounted =
            self.overcounted.get_mut(names).filter(|count| is_slave && **count > 0).map(|count| *count -= 1);
        self.sheet.totals[row].1 += match is_slave {
            true if overcounted.is_some() => Totals::default(),
            true => Totals { collected: 1, ..Totals::default() },
            false => Totals { keys: 1, bits: bits.into(), ..Totals::default() },
        };
        for latest in self.episodes.get_mut(names).into_iter().flatten().filter(|it| it.is_slave == is_slave)
        {
            (latest.is_served, latest.served_bits) = (true, latest.served_bits + u64::from(bits));
        }
    }

    /// A key that has counted as collected did not leave after all.
    pub fn taken_back(&mut self, now: Millis, names: &Names, describe: impl FnOnce() -> Pair) {
        let Some(row) = self.row(now, names, describe) else { return };
        match &mut self.sheet.totals[row].1.collected {
            0 => *self.overcounted.entry(names.clone()).or_default() += 1,
            collected => *collected -= 1,
        }
    }

    /// A key that has counted as issued will never reach its master.
    pub fn unseen(&mut self, now: Millis, names: &Names, describe: impl FnOnce() -> Pair) {
        let Some(row) = self.row(now, names, describe) else { return };
        self.sheet.totals[row].1.unseen += 1;
    }

    /// One more of the pair's counts is in doubt, or one fewer. A past hour's doubt stays.
    pub fn doubt(&mut self, now: Millis, names: &Names, is_more: bool, describe: impl FnOnce() -> Pair) {
        let Some(row) = self.row(now, names, describe) else { return };
        let in_doubt = &mut self.sheet.totals[row].1.in_doubt;
        *in_doubt = in_doubt.saturating_add_signed(if is_more { 1 } else { -1 });
    }

    /// The node's other machine counts that key, but it ends an episode here too.
    pub fn partner_served(&mut self, names: &Names, is_slave: bool) {
        for latest in self.episodes.get_mut(names).into_iter().flatten() {
            latest.is_served |= latest.is_slave == is_slave;
        }
    }

    /// `bits` is what a master asked for.
    pub fn refused(
        &mut self,
        now: Millis,
        names: &Names,
        is_slave: bool,
        (reason, bits): (Refusal, u64),
        describe: impl FnOnce() -> Pair,
    ) {
        let Some(row) = self.row(now, names, describe) else { return };
        let Sheet { totals, refusals, .. } = &mut self.sheet;
        totals[row].1.refused += 1;
        let all = self.episodes.entry_ref(names).or_default();
        let earlier = all.iter().position(|it| (it.is_slave, it.reason) == (is_slave, reason));
        let earlier = earlier.map(|at| all.swap_remove(at));
        let goes_on = earlier.as_ref().is_some_and(|it| it.lasts(now));
        let index =
            earlier.as_ref().and_then(|it| it.index).filter(|_| goes_on || refusals.len() >= MAX_EPISODES);
        let served_bits = earlier.filter(|_| index.is_some() && !is_slave).map_or(0, |it| it.served_bits);
        let index = index.unwrap_or_else(|| {
            let pair = totals[row].0.clone();
            refusals.push(Refusals {
                pair,
                is_slave,
                reason,
                span: Span::at(now),
                calls: 0,
                goes_on,
                bits: 0,
                served_bits: 0,
            });
            refusals.len() - 1
        });
        refusals[index].calls += 1;
        refusals[index].bits += bits;
        refusals[index].served_bits += served_bits;
        refusals[index].span.cover(Span::at(now));
        all.push(Latest {
            is_slave,
            reason,
            index: Some(index),
            refused_at: now,
            is_served: false,
            served_bits: 0,
        });
    }

    /// Call with each sample.
    pub fn compare_clocks(&mut self, clocks: Clocks) {
        self.turn_to(clocks.now);
        self.note_jump(clocks.jump_since(&self.clocks[1]));
        self.clocks[1] = clocks;
    }

    /// Call with each sample. See [`Sheet::stored_before`].
    pub fn set_stored_before(&mut self, time: Millis) {
        self.stored_before = time;
    }

    /// Call once, with the clocks of the machine's last run.
    pub fn follow(&mut self, last: &Clocks) {
        self.note_jump(self.clocks[0].jump_since(last));
    }

    fn note_jump(&mut self, jump: Option<Span>) {
        match self.sheet.jumps.len() < MAX_CONDITIONS {
            true => self.sheet.jumps.extend(jump),
            false => self.sheet.left_out += u64::from(jump.is_some()),
        }
    }

    /// All that holds now. What also held at the last sample has held since.
    pub fn sample(&mut self, now: Millis, conditions: BTreeSet<Condition>) {
        self.turn_to(now);
        let last = std::mem::replace(&mut self.sampled_at, now);
        let mut held = std::mem::take(&mut self.holding);
        held.retain(|_, _| now.abs_diff(last) <= LONGEST_SILENCE);
        if !conditions.contains(&Condition::Serving) {
            self.episodes.values_mut().flatten().for_each(|latest| latest.is_served = true);
        }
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
                    listed.push((condition.clone(), Span::at(earlier.map_or(now, |_| last))));
                    listed.len() - 1
                }
            };
            listed[index].1.cover(Span::at(now));
            self.holding.insert(condition, Some(index));
        }
        self.holding.extend(held.into_iter().filter(|(condition, index)| {
            matches!(condition, Condition::Scarce { .. })
                && index.is_some_and(|index| listed[index].1.touches(Span::at(now), STAYS_SCARCE))
        }));
    }

    /// The directory has changed. A pair that has other sites now, or another class, begins a row.
    pub fn describe_again(&mut self, now: Millis, describe: impl Fn(&Names) -> Pair) {
        self.turn_to(now);
        let described = self.rows.iter().map(|(names, row)| (describe(names), &self.sheet.totals[*row].0));
        let is_changed =
            |(new, old): &(Pair, &Pair)| new != *old && new.sites.iter().all(|site| !site.is_empty());
        for pair in Vec::from_iter(described.filter(is_changed).map(|(new, _)| new)) {
            let names = [pair.master.clone(), pair.slave.clone()];
            if self.sheet.totals.len() < MAX_PAIRS {
                self.rows.remove(&names);
                self.row(now, &names, || pair);
            }
        }
    }

    /// Masters' and slaves' calls have been served.
    pub fn waited(&mut self, now: Millis, waits: &[Counts; 2]) {
        self.turn_to(now);
        self.sheet.add_waits(waits);
    }

    pub fn leave_out(&mut self, count: u64) {
        self.sheet.left_out += count;
    }

    /// The sheets to save. Past hours' come again until they are [`saved`](Self::saved).
    pub fn sheets(&mut self) -> Vec<(Head, Sheet)> {
        self.sheet.clocks = Some(self.clocks[1].clone());
        self.sheet.stored_before = Some(self.stored_before);
        self.head.version += 1;
        self.unsaved.iter().cloned().chain([(self.head, self.sheet.clone())]).collect()
    }

    pub fn saved(&mut self, head: Head) {
        self.unsaved.retain(|(unsaved, _)| *unsaved != head);
    }

    fn row(&mut self, now: Millis, names: &Names, describe: impl FnOnce() -> Pair) -> Option<usize> {
        self.turn_to(now);
        if let Some(row) = self.rows.get(names) {
            return Some(*row);
        }
        if self.sheet.totals.len() >= MAX_PAIRS {
            self.sheet.left_out += 1;
            return None;
        }
        let (row, pair) = (self.sheet.totals.len(), describe());
        self.rows.insert(names.clone(), row);
        self.sheet
            .began
            .extend((self.last_sites.remove(names).as_ref() != Some(&pair.sites)).then_some((row, now)));
        self.sheet.totals.push((pair, Totals::default()));
        Some(row)
    }

    fn turn_to(&mut self, now: Millis) {
        let hour = (now / HOUR) as u32;
        if hour == self.head.hour {
            return;
        }
        self.last_sites =
            self.rows.drain().map(|(names, row)| (names, self.sheet.totals[row].0.sites.clone())).collect();
        let blank = Sheet { machine: self.sheet.machine.clone(), ..Sheet::default() };
        self.head.version += 1;
        self.unsaved.push((self.head, std::mem::replace(&mut self.sheet, blank)));
        if self.unsaved.len() > MAX_UNSAVED {
            self.unsaved.remove(0);
        }
        // A clock that has gone back will meet hours that this run has filled.
        let run = self.head.run.wrapping_add((hour < self.head.hour).into());
        self.head = Head { hour, run, version: 0 };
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

    fn clocks(now: Millis, since_boot: Millis) -> Clocks {
        Clocks { now, since_boot, boot: "first".into() }
    }

    fn tally() -> Tally {
        Tally::new("west".into(), 1, clocks(0, 50))
    }

    fn pair(master: &str) -> Pair {
        let sites = ["west".into(), "east".into()];
        Pair { master: master.into(), slave: "bob".into(), class: Default::default(), shielded: false, sites }
    }

    fn refuse(tally: &mut Tally, now: Millis, master: &str) {
        tally.refused(now, &[master.into(), "bob".into()], false, (Refusal::Shortage, 256), || pair(master));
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
        let mut tally = tally();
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
            Totals { keys: 2, bits: 512, collected: 1, refused: 5, ..Totals::default() }
        );
    }

    #[test]
    fn a_collection_that_is_taken_back_counts_once_even_as_the_hour_turns() {
        for later in [2, HOUR] {
            let mut tally = tally();
            serve(&mut tally, 1, true);
            tally.taken_back(later, &["alice".into(), "bob".into()], || pair("alice"));
            (0..2).for_each(|_| serve(&mut tally, later, true));
            assert_eq!(tally.sheets().iter().map(|(_, it)| it.totals[0].1.collected).sum::<u64>(), 2);
        }
    }

    /// W730.
    #[test]
    fn a_machine_that_does_not_serve_cannot_say_that_a_pair_went_without() {
        let mut tally = tally();
        refuse(&mut tally, 0, "alice");
        tally.sample(1000, [].into());
        refuse(&mut tally, 20_000, "alice");
        assert_eq!(episodes(&mut tally).len(), 2);
    }

    /// W768. For 100 s a pair gets every other of its calls, and then all.
    #[test]
    fn a_shortage_lacks_what_was_asked_for_whatever_the_batches_and_retries() {
        for (keys, tries) in [(1, 1), (64, 1), (1, 15)] {
            let (mut tally, names) = (tally(), ["alice".into(), "bob".into()]);
            for now in (0..200_000).step_by(200) {
                tally.sample(now, [Condition::Serving].into());
                let refusal = (Refusal::Shortage, keys * 256);
                match now < 100_000 && now % 400 == 0 {
                    true => {
                        (0..tries).for_each(|_| tally.refused(now, &names, false, refusal, || pair("alice")))
                    }
                    false => (0..keys).for_each(|_| serve(&mut tally, now, false)),
                }
            }
            let (_, mut sheet) = tally.sheets().remove(0);
            sheet.estimate_unmet();
            let calls = sheet.totals[0].1.unmet_bits / (keys * 256);
            assert!((240..=260).contains(&calls), "{calls} calls of {keys} keys, with {tries} tries");
        }
    }

    /// W722.
    #[test]
    fn a_sheet_says_from_when_a_pair_had_its_sites() {
        let mut tally = tally();
        [7, HOUR + 7].into_iter().for_each(|now| serve(&mut tally, now, false));
        tally.describe_again(HOUR + 9, |_| Pair { sites: ["south".into(), "east".into()], ..pair("alice") });
        let stays = tally.sheets().into_iter().flat_map(|(head, sheet)| sheet.stays(head.hour));
        let stays = Vec::from_iter(stays.map(|it| (it.from, it.sites[0].clone())));
        assert_eq!(stays, [(7, "west".into()), (HOUR, "west".into()), (HOUR + 9, "south".into())]);
    }

    #[test]
    fn an_hour_waits_until_its_last_version_is_saved() {
        let mut tally = tally();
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
        let mut tally = tally();
        [0, HOUR, 0, HOUR].into_iter().for_each(|now| serve(&mut tally, now, false));
        assert_eq!(BTreeSet::from_iter(tally.sheets().iter().map(|(it, _)| (it.hour, it.run))).len(), 4);
    }

    /// W1262.
    #[test]
    fn a_jump_of_the_clock_is_noted_and_a_pause_is_not() {
        let mut tally = tally();
        for (now, since_boot) in
            [(0, 50), (1010, 1050), (HOUR, HOUR + 40), (3 * HOUR, HOUR + 1040), (0, HOUR + 2040)]
        {
            tally.compare_clocks(clocks(now, since_boot));
        }
        let jumps = tally.sheets().into_iter().flat_map(|(_, sheet)| sheet.jumps);
        assert_eq!(Vec::from_iter(jumps), [Span { from: HOUR + 1000, until: 3 * HOUR }]);
    }

    /// W1262.
    #[test]
    fn a_jump_between_two_runs_is_noted_and_the_time_stopped_is_not() {
        let jumps = |start: Clocks| {
            let mut next = Tally::new("west".into(), 2, start);
            next.follow(tally().sheets()[0].1.clocks.as_ref().unwrap());
            next.sheets().remove(0).1.jumps
        };
        assert_eq!(jumps(clocks(HOUR, 9050)), [Span { from: 9000, until: HOUR }]);
        assert_eq!(jumps(clocks(HOUR, HOUR + 50)), []);
        assert_eq!(jumps(Clocks { boot: "second".into(), ..clocks(HOUR, 9050) }), []);
    }

    #[test]
    fn a_pause_breaks_a_condition_and_a_new_hour_leaves_no_gap() {
        let mut tally = tally();
        for now in [0, 1000, 9000, HOUR - 500, HOUR + 500] {
            tally.sample(now, [Condition::Serving].into());
        }
        let all = tally.sheets().into_iter().flat_map(|(_, sheet)| sheet.conditions);
        assert_eq!(
            Vec::from_iter(all.map(|(_, span)| (span.from, span.until))),
            [(0, 1000), (9000, 9000), (HOUR - 500, HOUR - 500), (HOUR - 500, HOUR + 500)]
        );
    }

    #[test]
    fn links_that_are_scarce_by_turns_leave_room_for_a_change_of_role() {
        let mut tally = tally();
        let scarce = |n: u64| Condition::Scarce { site: n.to_string().into(), link: Default::default() };
        (0..100).for_each(|s| tally.sample(s * 1000, (0..500).map(|n| scarce(n * 4 + s % 4)).collect()));
        assert_eq!((tally.sheet.conditions.len(), tally.sheet.left_out), (2000, 0));
        tally.sample(100_000, (0..20_000).map(scarce).collect());
        tally.sample(101_000, [Condition::Role("active".into())].into());
        assert_eq!(tally.sheet.conditions.last().unwrap().0, Condition::Role("active".into()));
    }

    #[test]
    fn a_flood_is_bounded_and_every_call_is_still_counted() {
        let mut tally = tally();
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
