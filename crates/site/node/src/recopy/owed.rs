//! The times for which this machine has yet to compare its trail with others'.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use keybraid_config::Witnessed;
use keybraid_core::{MachineId, NodeId};
use serde::{Deserialize, Serialize};

use super::Source;

/// It is in the data folder, so that it is as old as the trail is. If it lags or is lost, more is compared.
const FILE: &str = "recopy.json";
/// Entries reach the disk, and a recorder, later than their dates.
const SLACK_MS: u64 = 5000;
/// One for each start while some machine stays away. More are merged.
const MOST_PERIODS: usize = 16;

#[derive(Serialize, Deserialize)]
struct Period {
    time_ms: Range<u64>,
    taken: BTreeSet<Source>,
}

#[derive(Default, Serialize, Deserialize)]
struct Noted {
    /// But for the periods.
    whole_until_ms: u64,
    periods: Vec<Period>,
    /// Each node with a machine that shared its entries and is gone, if the periods allow for that.
    gone: Option<BTreeSet<(NodeId, MachineId)>>,
    /// Each node with one that it has been a witness of.
    #[serde(default)]
    witness_of: BTreeSet<(NodeId, NodeId)>,
}

pub struct Owed {
    path: PathBuf,
    noted: Mutex<Noted>,
}

impl Owed {
    /// For a run that began then. Before `finalise` nothing is noted, so only after it does a missing file mean a new disk.
    pub fn read(data: &Path, began_ms: u64, is_just_finalised: bool) -> Self {
        let path = data.join(FILE);
        let text = std::fs::read(&path).unwrap_or_default();
        let whole_until_ms = if is_just_finalised { began_ms } else { 0 };
        let mut noted = serde_json::from_slice(&text).unwrap_or(Noted { whole_until_ms, ..Noted::default() });
        let mut time_ms = noted.whole_until_ms.min(began_ms).saturating_sub(SLACK_MS)..began_ms;
        if noted.periods.len() >= MOST_PERIODS {
            for Period { time_ms: other, .. } in noted.periods.drain(1..) {
                time_ms = time_ms.start.min(other.start)..time_ms.end.max(other.end);
            }
        }
        noted.periods.push(Period { time_ms, taken: BTreeSet::new() });
        Self { path, noted: noted.into() }
    }

    /// An old disk may also lack older entries, which came late.
    pub fn add_all_time(&self, now_ms: u64) {
        self.noted().periods = vec![Period { time_ms: 0..now_ms, taken: BTreeSet::new() }];
    }

    /// A witness or a standby that has gone since the last call may have had the second copy of a node's entries of any time.
    /// And a node may now have the only copy of the entries of one that it was a witness of.
    pub(super) fn add_for_gone(
        &self,
        witnessed: &BTreeMap<NodeId, Witnessed>,
        all_gone: &BTreeSet<NodeId>,
        sources: &[Source],
        now_ms: u64,
    ) {
        let Noted { periods, gone, witness_of, .. } = &mut *self.noted();
        let mut now = BTreeSet::new();
        for (node, it) in witnessed {
            now.extend(it.gone.iter().map(|machine| (*node, *machine)));
            witness_of.extend(it.witness_of.iter().map(|other| (*node, *other)));
        }
        let left = witness_of.iter().filter(|(_, other)| all_gone.contains(other));
        now.extend(left.map(|(node, other)| (*node, MachineId::first(*other))));
        let Some(before) = gone.replace(now.clone()) else { return };
        let nodes = BTreeSet::from_iter(now.difference(&before).map(|(node, _)| *node));
        if nodes.is_empty() {
            return;
        }
        let place = periods.iter().position(|it| it.time_ms.start == 0).unwrap_or_else(|| {
            periods.push(Period { time_ms: 0..0, taken: sources.iter().copied().collect() });
            periods.len() - 1
        });
        let Period { time_ms, taken } = &mut periods[place];
        time_ms.end = time_ms.end.max(now_ms);
        taken.retain(|source| !nodes.contains(&source.of));
    }

    /// Forgets the periods for which all of these have been asked, and returns what is left to ask.
    pub(super) fn still_due(&self, sources: &[Source]) -> Vec<(Source, Range<u64>)> {
        let mut due = Vec::new();
        self.noted().periods.retain(|Period { time_ms, taken }| {
            let before = due.len();
            due.extend(sources.iter().filter(|it| !taken.contains(it)).map(|it| (*it, time_ms.clone())));
            due.len() > before
        });
        due
    }

    pub(super) fn on_taken(&self, source: Source, time_ms: &Range<u64>) {
        for period in self.noted().periods.iter_mut().filter(|it| it.time_ms == *time_ms) {
            period.taken.insert(source);
        }
    }

    pub fn write(&self, now_ms: u64) -> std::io::Result<()> {
        self.noted().whole_until_ms = now_ms;
        let (draft, text) = (self.path.with_extension("new"), serde_json::to_vec(&*self.noted())?);
        std::fs::write(&draft, text).and_then(|()| std::fs::rename(draft, &self.path))
    }

    fn noted(&self) -> MutexGuard<'_, Noted> {
        self.noted.lock().expect("no holder panics")
    }
}
