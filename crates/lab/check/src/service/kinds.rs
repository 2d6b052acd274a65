//! Scores far, slow and cold rekeys apart.

use std::collections::BTreeMap;

use keybraid_core::{MILLISECOND, MachineId, Micros};
use keybraid_model::{Lines, Pair, Route, Scenario};

use super::WaitTally;
use crate::report::{Kind, Score};
use crate::site_pairs::SitePairs;
use crate::{FAILED_MS, Outcome, Rekey};

const FAR: Micros = 3 * MILLISECOND;
const SLOW_S: f64 = 10.0;
const COLD_S: f64 = 1.0;

pub(crate) struct Kinds {
    /// For each pair of sites, whether it is far, and when its first rekey fell due.
    sites: Vec<(bool, f64)>,
    scores: BTreeMap<Kind, (Score, WaitTally)>,
}

impl Kinds {
    pub fn new(scenario: &Scenario, sites: &SitePairs) -> Self {
        let mut lines = Lines::new(scenario.seed);
        let between_sites = scenario.lines.iter().filter(|line| line.place.target().is_none());
        (0..).zip(between_sites).for_each(|(id, line)| lines.lay(id, line.clone(), Vec::new()));
        let is_far = |from, to| {
            let delay =
                Route::fibre_delay(scenario.network.node(from).at_km, scenario.network.node(to).at_km);
            2 * lines.least_delay(Route { from: MachineId::first(from), to: MachineId::first(to), delay })
                >= FAR
        };
        let mut all = Vec::from_iter(sites.iter().map(|it| (is_far(it.source, it.destination), f64::MAX)));
        for pair in scenario.pairs() {
            let (_, first_s) = &mut all[sites.of_pair(&pair)];
            *first_s = first_s.min(pair.first_due_s);
        }
        Self { sites: all, scores: BTreeMap::new() }
    }

    pub fn record(&mut self, pair: &Pair, sites: usize, rekey: &Rekey) {
        let (is_far, first_s) = self.sites[sites];
        let kind = match (is_far, rekey.due_s < first_s + COLD_S, pair.period_s >= SLOW_S) {
            (false, true, _) => Kind::NearCold,
            (false, _, true) => Kind::NearSlow,
            (false, ..) => Kind::Near,
            (true, true, _) => Kind::FarCold,
            (true, _, true) => Kind::FarSlow,
            (true, ..) => Kind::Far,
        };
        let (score, waits) = self.scores.entry(kind).or_default();
        score.asked += 1;
        score.served += u64::from(rekey.outcome == Outcome::Served);
        score.possible_repeats += u64::from(rekey.possible_repeat && rekey.outcome.got_key());
        match rekey.outcome {
            Outcome::Refused => score.refused += 1,
            Outcome::Failed => waits.add(rekey.wait_ms.max(FAILED_MS)),
            Outcome::Served | Outcome::Late => waits.add(rekey.wait_ms),
        }
    }

    pub fn scores(&self) -> BTreeMap<Kind, Score> {
        let score = |(score, waits): &(Score, WaitTally)| Score { wait_ms: waits.summary(), ..*score };
        self.scores.iter().map(|(kind, tally)| (*kind, score(tally))).collect()
    }
}
