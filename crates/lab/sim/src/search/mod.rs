//! The fault search. Each seed draws a network, its traffic and several overlapping faults. Safety is
//! checked throughout. Then the faults end, and the network must recover by itself.

mod ages;
mod areas;
mod budget;
mod changes;
mod clients;
mod coverage;
mod disks;
mod draw;
mod feeds;
mod left_behind;
mod lines;
mod losses;
mod masks;
mod mishaps;
mod moves;
mod order;
mod record;
mod recovery;
mod restores;
mod roles;
mod settings;
mod sites;
mod slow_disks;
mod stalls;
mod standbys;
mod storms;
mod trial;
mod views;
mod witnesses;
mod workers;

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Duration;

use keybraid_check::{Excuse, Violation};
use serde::Serialize;
use strum::IntoEnumIterator;

pub use self::areas::AREA_SEEDS;
pub use self::budget::BUDGET_SEEDS;
pub use self::coverage::Reached;
pub use self::disks::key_on_disk;
pub use self::draw::{MIXED_SEEDS, Trial};
pub use self::lines::LINE_SEEDS;
pub use self::losses::LOSS_SEEDS;
pub use self::masks::MASK_SEEDS;
pub use self::roles::ROLE_SEEDS;
pub use self::settings::SETTINGS_SEEDS;
pub use self::sites::SITE_SEEDS;
pub use self::slow_disks::SLOW_DISK_SEEDS;
pub use self::stalls::STALL_SEEDS;
pub use self::trial::Verdict;
pub use self::views::VIEW_SEEDS;
pub use self::witnesses::WITNESS_SEEDS;
pub use self::workers::current_seed;

/// How many failing seeds a printed summary describes.
const FAILURES_SHOWN: usize = 20;
/// In real time. Most seeds take 0.1 s, but one that restarts a node thousands of times can take minutes.
const SEED_LIMIT: Duration = Duration::from_secs(600);

#[derive(Debug, Serialize)]
pub struct Summary {
    pub seeds: u64,
    /// How many kept to the fault budget, and so had fewer excuses.
    pub within_budget: u64,
    pub keys: u64,
    pub virtual_s: f64,
    /// The longest that any seed took to recover once its faults had ended.
    pub slowest_recovery_s: f64,
    /// In how many seeds each fault and recovery case came up.
    pub reached: BTreeMap<Reached, u64>,
    pub excuses: BTreeMap<Excuse, Uses>,
    pub failures: BTreeMap<u64, Vec<Violation>>,
}

/// How often an excuse kept a check from failing.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Uses {
    pub seeds: u64,
    pub times: u64,
}

/// Runs `seeds` on `jobs` threads. The result does not depend on their number.
pub fn search(seeds: Range<u64>, jobs: NonZeroUsize, progress: impl Fn()) -> Summary {
    let mut summary = Summary::default();
    workers::run(
        seeds,
        jobs,
        SEED_LIMIT,
        |seed| Trial::draw(seed).run(None),
        |seed, verdict| {
            summary.add(seed, verdict);
            progress();
        },
    );
    summary
}

impl Default for Summary {
    fn default() -> Self {
        let reached = Reached::iter().map(|case| (case, 0)).collect();
        Self {
            seeds: 0,
            within_budget: 0,
            keys: 0,
            virtual_s: 0.0,
            slowest_recovery_s: 0.0,
            reached,
            excuses: BTreeMap::new(),
            failures: BTreeMap::new(),
        }
    }
}

impl Summary {
    pub fn add(&mut self, seed: u64, verdict: Verdict) {
        self.seeds += 1;
        self.within_budget += u64::from(verdict.is_within_budget);
        self.keys += verdict.keys;
        // Whole seconds add up to the same in any order.
        self.virtual_s += crate::seconds(verdict.ran_for).round();
        self.slowest_recovery_s = self.slowest_recovery_s.max(crate::seconds(verdict.recovered_in));
        verdict.reached.iter().for_each(|case| *self.reached.entry(case).or_default() += 1);
        for (excuse, times) in verdict.excuses {
            let uses = self.excuses.entry(excuse).or_default();
            (uses.seeds, uses.times) = (uses.seeds + 1, uses.times + times);
        }
        if !verdict.violations.is_empty() {
            self.failures.insert(seed, verdict.violations);
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Seeds that reached each fault and recovery case:")?;
        for (case, seeds) in &self.reached {
            writeln!(f, "{seeds:>8}  {case}")?;
        }
        writeln!(f, "Seeds within the fault budget: {}", self.within_budget)?;
        writeln!(f, "Seeds that needed each excuse:")?;
        for (excuse, Uses { seeds, times }) in &self.excuses {
            writeln!(f, "{seeds:>8}  {excuse}, {times} times")?;
        }
        for (seed, violations) in self.failures.iter().take(FAILURES_SHOWN) {
            let shown = if self.seeds == 1 { violations.len() } else { 1 };
            for violation in &violations[..shown] {
                writeln!(f, "seed {seed}: {:?} {violation}", violation.kind)?;
            }
        }
        let Self { seeds, keys, virtual_s, slowest_recovery_s, .. } = self;
        writeln!(
            f,
            "{} of {seeds} seeds failed. They covered {keys} keys and {virtual_s} s of virtual time, \
             and the slowest recovery took {slowest_recovery_s:.1} s.",
            self.failures.len(),
        )
    }
}
