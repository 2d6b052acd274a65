//! What applications got: one record per rekey, and its CSV form.

use std::collections::VecDeque;
use std::fmt;
use std::io::{Read, Write};

use keybraid_core::{KeyId, Priority, Refusal};
use keybraid_model::{from_cell, to_cell};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest as _, Sha256};

/// A rekey that takes longer is late.
pub const LATE_MS: f64 = 200.0;
/// A rekey that takes longer has failed.
pub const FAILED_MS: f64 = 1000.0;

const COLUMNS: [&str; 10] = [
    "due_s",
    "pair",
    "from",
    "to",
    "priority",
    "outcome",
    "wait_ms",
    "key_id",
    "master_sha256",
    "slave_sha256",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rekey {
    pub due_s: f64,
    /// Counts from 0 through the scenario's traffic list.
    pub pair: u32,
    pub outcome: Outcome,
    /// From when it was due until the slave had the key, or until it was refused or failed.
    pub wait_ms: f64,
    /// With `master`, present if the master got a key.
    pub key_id: Option<KeyId>,
    pub master: Option<Digest>,
    pub slave: Option<Digest>,
    /// The master's reply said that the key took one path. The CSV records neither this nor what follows.
    pub single_path: bool,
    /// A reply marked the key as one that may have been handed over before.
    pub possible_repeat: bool,
    /// The reason that a refusal gave.
    pub refusal: Option<Refusal>,
}

impl Rekey {
    /// One that has just begun. It counts as failed until its outcome is set.
    pub fn begun(pair: u32, due_s: f64) -> Self {
        let (key_id, master, slave) = (None, None, None);
        Self {
            due_s,
            pair,
            outcome: Outcome::Failed,
            wait_ms: 0.0,
            key_id,
            master,
            slave,
            single_path: false,
            possible_repeat: false,
            refusal: None,
        }
    }

    /// When it ended or, if that is sooner, when it had failed.
    pub(crate) fn end_s(&self) -> f64 {
        self.due_s + self.wait_ms.min(FAILED_MS) / 1000.0
    }

    pub(crate) fn uncollected_id(&self) -> Option<KeyId> {
        self.key_id.filter(|_| self.slave.is_none())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Served,
    Late,
    /// An explicit 503.
    Refused,
    Failed,
}

impl Outcome {
    /// The outcome of a rekey whose slave got the key after this long.
    pub fn of_wait(wait_ms: f64) -> Self {
        match wait_ms {
            ..=LATE_MS => Self::Served,
            ..=FAILED_MS => Self::Late,
            _ => Self::Failed,
        }
    }

    pub(crate) fn got_key(self) -> bool {
        matches!(self, Self::Served | Self::Late)
    }
}

/// The first 16 hex digits of a key's SHA-256.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Digest(pub u64);

impl Digest {
    pub fn of(key: &[u8]) -> Self {
        Self(u64::from_be_bytes(*Sha256::digest(key).first_chunk().expect("SHA-256 has 32 bytes")))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <&str>::deserialize(deserializer)?;
        let digest = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        digest.map(Self).ok_or_else(|| serde::de::Error::custom("a digest has 16 hex digits"))
    }
}

/// The columns that describe a pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PairLabel<'a> {
    pub from: &'a str,
    pub to: &'a str,
    pub priority: Priority,
}

#[derive(Serialize, Deserialize)]
struct Row<'a> {
    due_s: f64,
    pair: u32,
    from: &'a str,
    to: &'a str,
    priority: Priority,
    outcome: Outcome,
    wait_ms: f64,
    key_id: Option<KeyId>,
    master_sha256: Option<Digest>,
    slave_sha256: Option<Digest>,
}

impl Row<'_> {
    fn to_rekey(&self) -> Result<Rekey, &'static str> {
        let &Self {
            due_s, pair, outcome, wait_ms, key_id, master_sha256: master, slave_sha256: slave, ..
        } = self;
        if !(due_s.is_finite() && wait_ms.is_finite() && wait_ms >= 0.0) {
            Err("due_s and wait_ms must be numbers, and wait_ms cannot be negative")
        } else if key_id.is_some() != master.is_some() || (slave.is_some() && master.is_none()) {
            Err("key_id and master_sha256 go together, and slave_sha256 needs both")
        } else if outcome.got_key() && slave.is_none() {
            Err("a served or late rekey has a key ID and both digests")
        } else if outcome.got_key() && ![outcome, Outcome::Served].contains(&Outcome::of_wait(wait_ms)) {
            Err("wait_ms is at most 200 for a served rekey, and 1000 for a late one")
        } else {
            Ok(Rekey { outcome, wait_ms, key_id, master, slave, ..Rekey::begun(pair, due_s) })
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("line {line}: {cause}")]
pub struct HistoryError {
    pub line: u64,
    pub cause: String,
}

/// Gives each row of a history to `accept`, which may reject it with a cause.
pub fn read_history(
    source: impl Read,
    mut accept: impl FnMut(Rekey, PairLabel<'_>) -> Result<(), String>,
) -> Result<(), HistoryError> {
    let unreadable = |error: csv::Error| HistoryError {
        line: error.position().map_or(1, csv::Position::line),
        cause: match error.kind() {
            csv::ErrorKind::UnequalLengths { expected_len, len, .. } => {
                format!("the row has {len} fields, not {expected_len}")
            }
            _ => error.to_string(),
        },
    };
    let mut reader = csv::Reader::from_reader(source);
    if !reader.headers().map_err(unreadable)?.iter().take(COLUMNS.len()).eq(COLUMNS) {
        return Err(HistoryError { line: 1, cause: format!("the header must be {}", COLUMNS.join(",")) });
    }
    let mut record = csv::StringRecord::new();
    while reader.read_record(&mut record).map_err(unreadable)? {
        let line = record.position().map_or(1, csv::Position::line);
        let row: Row = record
            .deserialize(None)
            .map_err(|error| HistoryError { line, cause: bad_cell(&error, &record) })?;
        let label = PairLabel { from: from_cell(row.from), to: from_cell(row.to), priority: row.priority };
        let accepted = row.to_rekey().map_err(String::from).and_then(|rekey| accept(rekey, label));
        accepted.map_err(|cause| HistoryError { line, cause })?;
    }
    Ok(())
}

/// Names the column and the value, where the reader knows which it stopped at.
fn bad_cell(error: &csv::Error, record: &csv::StringRecord) -> String {
    let csv::ErrorKind::Deserialize { err, .. } = error.kind() else { return error.to_string() };
    let cell = err.field().and_then(|at| COLUMNS.get(at as usize).zip(record.get(at as usize)));
    let place = cell.map(|(column, value)| format!("{column} is {value:?}: ")).unwrap_or_default();
    format!("{place}{}", err.kind())
}

/// Writes each pair's rows in order, so a row whose slave is still trying holds up those behind it.
pub(crate) struct HistoryWriter {
    csv: csv::Writer<Box<dyn Write + Send>>,
    held: FxHashMap<u32, VecDeque<Rekey>>,
    error: Option<csv::Error>,
}

impl HistoryWriter {
    pub fn new(sink: Box<dyn Write + Send>) -> Self {
        let mut csv = csv::WriterBuilder::new().has_headers(false).buffer_capacity(1 << 16).from_writer(sink);
        let error = csv.write_record(COLUMNS).err();
        Self { csv, held: FxHashMap::default(), error }
    }

    pub fn push(&mut self, rekey: Rekey, label: PairLabel) {
        if rekey.uncollected_id().is_some() || self.held.contains_key(&rekey.pair) {
            self.held.entry(rekey.pair).or_default().push_back(rekey);
        } else {
            self.write(rekey, label);
        }
    }

    pub fn collected(&mut self, pair: u32, id: KeyId, digest: Digest, label: PairLabel) {
        let Some(mut held) = self.held.remove(&pair) else { return };
        if let Some(rekey) = held.iter_mut().find(|rekey| rekey.uncollected_id() == Some(id)) {
            rekey.slave = Some(digest);
        }
        while let Some(rekey) = held.pop_front_if(|rekey| rekey.uncollected_id().is_none()) {
            self.write(rekey, label);
        }
        if !held.is_empty() {
            self.held.insert(pair, held);
        }
    }

    pub fn finish<'a>(mut self, label: impl Fn(u32) -> PairLabel<'a>) -> std::io::Result<()> {
        for rekey in std::mem::take(&mut self.held).into_values().flatten() {
            self.write(rekey, label(rekey.pair));
        }
        self.error.map_or_else(|| self.csv.flush(), |error| Err(error.into()))
    }

    fn write(&mut self, rekey: Rekey, PairLabel { from, to, priority }: PairLabel) {
        let row = Row {
            due_s: (rekey.due_s * 1e6).round() / 1e6,
            pair: rekey.pair,
            from: &to_cell(from),
            to: &to_cell(to),
            priority,
            outcome: rekey.outcome,
            wait_ms: (rekey.wait_ms * 1e3).round() / 1e3,
            key_id: rekey.key_id,
            master_sha256: rekey.master,
            slave_sha256: rekey.slave,
        };
        self.error = self.error.take().or_else(|| self.csv.serialize(row).err());
    }
}
