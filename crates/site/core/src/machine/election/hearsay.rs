//! Witnesses' reports of views that this run has not seen chosen.
//!
//! A later view deposes an active run, which no one witness may do. So a report waits a moment, and is dropped if a quorum
//! of named runs has accepted nothing that could have led to it. To the register that is a lost message.

use std::collections::{BTreeMap, BTreeSet};

use crate::Micros;
use crate::machine::api::MachineId;
use crate::view::register::{Note, View};
use crate::wire::RunId;

#[derive(Default)]
pub(in crate::machine) struct Hearsay {
    /// Each with when that witness first made one.
    reports: BTreeMap<MachineId, (Micros, View)>,
    /// Those that have accepted another run's ballot, which may have been chosen.
    undecided: BTreeSet<MachineId>,
}

impl Hearsay {
    /// Takes every answer from another node. Returns whether it is such a report.
    pub fn on_answer(&mut self, now: Micros, from: MachineId, note: &Note, last: &View, me: RunId) -> bool {
        let since = self.reports.remove(&from).map_or(now, |(since, _)| since);
        match note.accepted.as_ref().is_some_and(|(ballot, _)| ballot.run != me) {
            true => self.undecided.insert(from),
            false => self.undecided.remove(&from),
        };
        let is_report = note.view.name > last.name;
        self.reports.extend(is_report.then(|| (from, (since, note.view.clone()))));
        is_report
    }

    /// The report to weigh next, and when it came. It is the lowest, since a false one can be as high as it likes.
    pub fn first(&self) -> Option<&(Micros, View)> {
        self.reports.values().min_by_key(|(_, view)| view.name)
    }

    pub fn could_deny(&self, witness: MachineId) -> bool {
        !self.reports.contains_key(&witness) && !self.undecided.contains(&witness)
    }

    pub fn on_denied(&mut self) {
        self.reports.clear();
    }

    pub fn on_view(&mut self, now: Micros, view: &View) {
        self.undecided.clear();
        self.reports.retain(|_, (_, reported)| reported.name > view.name);
        self.reports.values_mut().for_each(|(since, _)| *since = now);
    }
}
