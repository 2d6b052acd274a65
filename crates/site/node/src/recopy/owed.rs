//! The times for which this machine has yet to compare its trail with others'.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use serde::{Deserialize, Serialize};

use super::Source;

/// It is in the data folder, so that it is as old as the trail is. If it lags or is lost, more is compared.
const FILE: &str = "trail-copies.json";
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
}

pub struct Owed {
    path: PathBuf,
    noted: Mutex<Noted>,
}

impl Owed {
    /// For a run that began then.
    pub fn read(data: &Path, began_ms: u64) -> Self {
        let path = data.join(FILE);
        let text = std::fs::read(&path).unwrap_or_default();
        let mut noted: Noted = serde_json::from_slice(&text).unwrap_or_default();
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
