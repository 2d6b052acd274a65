//! The record's form, in the admin API and, but for its totals, on disk. A later release may add fields, with defaults.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_types::{Priority, Refusal};
use serde::{Deserialize, Serialize};

use crate::timings::{Counts, add_counts};

pub type Name = smol_str::SmolStr;
/// Since 1970, by the machine's clock.
pub type Millis = u64;

pub const HOUR: Millis = 3_600_000;
/// How often a machine looks at itself.
pub const SAMPLE_EVERY: Millis = 1000;
/// A machine that has not looked for longer was paused or stuck, and nothing is taken to have held meanwhile.
pub const LONGEST_SILENCE: Millis = 3000;
/// Refusals no further apart are one episode, even if the pair was served in between.
pub const EPISODE_GAP: Millis = 5000;
/// A pair that has not been served has given up once it is silent for this long.
pub const GIVEN_UP_AFTER: Millis = 600_000;
const USUAL_KEY_BITS: u64 = 256;
/// A shorter time outside episodes says little of a pair's rate.
const LEAST_USUAL_S: u64 = 10;
/// A call has a few seconds, and a machine's work grows with the period.
const ASKED_AT_ONCE: Millis = 48 * HOUR;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Span {
    pub from: Millis,
    pub until: Millis,
}

impl Span {
    pub fn at(now: Millis) -> Self {
        Self { from: now, until: now }
    }

    pub fn length(self) -> Millis {
        self.until.saturating_sub(self.from)
    }

    pub fn touches(self, other: Self, slack: Millis) -> bool {
        self.from <= other.until.saturating_add(slack) && other.from <= self.until.saturating_add(slack)
    }

    pub fn cover(&mut self, other: Self) {
        *self = Self { from: self.from.min(other.from), until: self.until.max(other.until) };
    }
}

/// What a machine's two clocks showed at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clocks {
    pub now: Millis,
    /// Nobody can set it, and it runs on while the process is paused or stopped, or the machine asleep.
    pub since_boot: Millis,
    /// Names that boot.
    pub boot: Name,
}

impl Clocks {
    /// The time that the clock has been put forward over. After a boot, that looks just like time with no power.
    pub(crate) fn jump_since(&self, earlier: &Self) -> Option<Span> {
        let passed = self.since_boot.checked_sub(earlier.since_boot).filter(|_| self.boot == earlier.boot)?;
        Some(Span { from: earlier.now + passed, until: self.now }).filter(|it| it.length() >= SAMPLE_EVERY)
    }
}

/// With its class and sites, so it has a line for each that it has had.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pair {
    pub master: Name,
    pub slave: Name,
    pub class: Priority,
    #[serde(default, skip_serializing_if = "is_default")]
    pub shielded: bool,
    /// The master's and the slave's.
    pub sites: [Name; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Issued to the master, each once.
    pub keys: u64,
    pub bits: u64,
    /// Keys that were handed to the slave.
    pub collected: u64,
    /// Calls of either that got 503.
    pub refused: u64,
    /// An [estimate](Sheet::estimate_unmet) of those that a shortage kept from the master.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unmet_bits: u64,
    /// Issued keys that have ended without reaching the master.
    #[serde(default)]
    pub unseen: u64,
    /// The most by which `keys`, `collected` or `unseen` is off, since only a machine that was out of reach could tell.
    #[serde(default)]
    pub in_doubt: u64,
}

impl Totals {
    /// What the master wanted. It took no more for being refused and asking again.
    pub fn asked_bits(&self) -> u64 {
        let unseen_bits = self.unseen.min(self.keys) * self.bits.checked_div(self.keys).unwrap_or(0);
        self.bits - unseen_bits + self.unmet_bits
    }
}

impl std::ops::AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.keys += other.keys;
        self.bits += other.bits;
        self.collected += other.collected;
        self.refused += other.refused;
        self.unmet_bits += other.unmet_bits;
        self.unseen += other.unseen;
        self.in_doubt += other.in_doubt;
    }
}

/// What one machine saw of an episode in one hour, from its first refusal to its last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusals {
    pub pair: Pair,
    pub is_slave: bool,
    pub reason: Refusal,
    pub span: Span,
    pub calls: u64,
    /// It carries on from the hour before.
    pub goes_on: bool,
    /// What those calls asked for. Release 0.3.0 recorded neither this nor the next.
    #[serde(default, skip_serializing_if = "is_default")]
    pub bits: u64,
    /// What the master got between the first and the last.
    #[serde(default, skip_serializing_if = "is_default")]
    pub served_bits: u64,
}

/// The kind of alarm that is recorded from the start of its cause, although it is raised only later.
pub const NO_COVER: &str = "no-cover";

/// Recorded as kinds of alarm, though none is raised: the machine woke, or its disk synced, late enough to lose its role.
pub const RAN_LATE: &str = "ran-late";
pub const SLOW_SYNC: &str = "slow-sync";

/// Something that holds at a machine for a time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// It answers calls, itself or through its partner.
    Serving,
    Role(Name),
    /// About a node, or a link's two ends.
    Alarm {
        kind: Name,
        about: Vec<Name>,
    },
    /// Keys for that site are short, and this link is one of those that hold them back.
    Scarce {
        site: Name,
        link: [Name; 2],
    },
    /// It has lately given up so much of its reserve with this neighbour.
    Discarded {
        peer: Name,
        bytes: u64,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sheet {
    pub machine: Name,
    pub totals: Vec<(Pair, Totals)>,
    pub refusals: Vec<Refusals>,
    pub conditions: Vec<(Condition, Span)>,
    /// Keys, refusals and conditions that a full sheet or answer had no room for.
    pub left_out: u64,
    /// Rows of `totals`, each with a time from which its pair had those sites. Any other had them as the hour began.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub began: Vec<(usize, Millis)>,
    /// The clock had gone back to before the record began.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_backdated: bool,
    /// The times that the clock jumped over, each in the hour that it came to. They never passed, or the machine's host had paused it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub jumps: Vec<Span>,
    /// At its last sample, for the machine's next run to compare.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clocks: Option<Clocks>,
    /// At that sample, the machine's disk had stored every key from before this time. A key is counted only then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stored_before: Option<Millis>,
    /// Of the masters' and the slaves' calls that it has served.
    #[serde(default, skip_serializing_if = "is_default")]
    pub waits: [Counts; 2],
}

impl Sheet {
    pub fn add_waits(&mut self, more: &[Counts; 2]) {
        self.waits.iter_mut().zip(more).for_each(|(counts, more)| add_counts(counts, more));
    }

    /// Retries are no demand. So an episode lacks only what its pair would have got at its rate outside episodes, or one
    /// call's worth a second if that is more.
    pub(crate) fn estimate_unmet(&mut self) {
        let serving = self.conditions.iter().filter(|it| it.0 == Condition::Serving);
        let up_s = serving.map(|it| it.1.length()).sum::<Millis>() / 1000;
        let mut short = BTreeMap::<&Pair, Vec<&Refusals>>::new();
        for episode in self.refusals.iter().filter(|it| !it.is_slave && it.reason == Refusal::Shortage) {
            short.entry(&episode.pair).or_default().push(episode);
        }
        for (pair, totals) in &mut self.totals {
            let Some(episodes) = short.get(pair) else { continue };
            let sum = |part: &dyn Fn(&Refusals) -> u64| episodes.iter().map(|it| part(it)).sum::<u64>();
            let key_bits = totals.bits.checked_div(totals.keys).unwrap_or(USUAL_KEY_BITS);
            let (seconds, served) = (sum(&|it| it.span.length() / 1000 + 1), sum(&|it| it.served_bits));
            let refused = sum(&|it| if it.bits == 0 { it.calls * key_bits } else { it.bits });
            let lacking = match up_s.saturating_sub(seconds) {
                usual_s @ LEAST_USUAL_S.. => {
                    (totals.bits.saturating_sub(served) * seconds / usual_s).saturating_sub(served)
                }
                _ => totals.bits,
            };
            totals.unmet_bits = refused.min(lacking.max(refused / sum(&|it| it.calls).max(1) * seconds));
        }
    }

    /// In the order of time.
    pub(crate) fn stays(&self, hour: u32) -> Vec<Stay> {
        let has_begun = BTreeSet::from_iter(self.began.iter().map(|(row, _)| *row));
        let carried_on = (0..self.totals.len()).filter(|row| !has_begun.contains(row));
        let stay = |(row, from): (usize, Millis)| {
            let (Pair { master, slave, sites, .. }, _) = self.totals.get(row)?;
            Some(Stay { from, names: [master.clone(), slave.clone()], sites: sites.clone() })
        };
        let all = carried_on.map(|row| (row, Millis::from(hour) * HOUR)).chain(self.began.iter().copied());
        all.filter_map(stay).collect()
    }
}

/// Names a sheet, and says how new a copy of it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Since 1970.
    pub hour: u32,
    /// Random.
    pub run: i64,
    pub version: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// When the machine's record begins, in any period.
    pub begins: Option<Millis>,
    /// That of its earliest sheet, which may be [backdated](Sheet::is_backdated).
    #[serde(default)]
    pub first_hour: Option<u32>,
    pub runs: BTreeMap<i64, Run>,
    /// Sheets of the period that cannot be read.
    pub damaged: u64,
}

impl Answer {
    /// Asks a machine for one part of the period after another, and adds them up.
    pub async fn in_parts<F: Future<Output = anyhow::Result<Self>>>(
        period: Span,
        ask: impl Fn(Span) -> F,
    ) -> anyhow::Result<Self> {
        let (mut whole, mut from) = (Self::default(), period.from);
        loop {
            let until = (from / HOUR * HOUR).saturating_add(ASKED_AT_ONCE).min(period.until);
            let part = ask(Span { from, until }).await?;
            whole.begins = whole.begins.or(part.begins);
            whole.first_hour = whole.first_hour.or(part.first_hour);
            whole.damaged += part.damaged;
            part.runs.into_iter().for_each(|(id, run)| whole.runs.entry(id).or_default().add(run));
            let first_hour = whole.first_hour.map(Millis::from).or(whole.begins.map(|begins| begins / HOUR));
            from = until.max(first_hour.unwrap_or(0) * HOUR);
            if from >= period.until {
                return Ok(whole);
            }
        }
    }
}

/// One run's sheets for every hour that a period touches, added up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    /// The sum of their versions. Of two machines' copies, the higher is the fuller.
    pub versions: u64,
    pub sheet: Sheet,
    /// Each hour's pairs together.
    pub hours: Vec<(u32, Totals)>,
    #[serde(default)]
    pub stays: Vec<Stay>,
}

/// A pair had these sites from this time, until it had others.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stay {
    pub from: Millis,
    /// The master and the slave.
    pub names: [Name; 2],
    pub sites: [Name; 2],
}

impl Run {
    fn add(&mut self, Self { versions, sheet, hours, stays }: Self) {
        self.stays.extend(stays);
        self.versions += versions;
        self.hours.extend(hours);
        self.sheet.add_waits(&sheet.waits);
        self.sheet.machine = sheet.machine;
        self.sheet.left_out += sheet.left_out;
        self.sheet.refusals.extend(sheet.refusals);
        self.sheet.conditions.extend(sheet.conditions);
        self.sheet.jumps.extend(sheet.jumps);
        self.sheet.totals.extend(sheet.totals);
        self.sheet.totals.sort_by(|a, b| a.0.cmp(&b.0));
        self.sheet.totals.dedup_by(|next, last| (next.0 == last.0).then(|| last.1 += next.1).is_some());
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
