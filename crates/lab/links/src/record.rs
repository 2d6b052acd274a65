//! What the links really did, for a checker that does not take a node's word. One JSON object a line.

use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// How often the key that links have made is recorded.
pub const PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub unix_s: f64,
    /// For a key, the end that drew it comes first.
    pub ends: [String; 2],
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Event {
    /// Good key made since the link's last such entry. There is one each [`PERIOD`].
    Generated { bytes: u64 },
    /// How much of that found the store full.
    Dropped { bytes: u64 },
    /// Written before the reply that carries it.
    Key {
        id: Uuid,
        #[serde(with = "hex")]
        bytes: Vec<u8>,
        /// The other end's copy if it differs, or else empty.
        #[serde(with = "hex", default, skip_serializing_if = "Vec::is_empty")]
        far_bytes: Vec<u8>,
    },
}

/// The entries in the order written. A last line that is still being written is left out.
pub fn read(path: &Path) -> Result<impl Iterator<Item = Result<Entry>> + use<>> {
    let name = path.display().to_string();
    let mut file = BufReader::new(File::open(path).context(name.clone())?);
    let mut line = String::new();
    Ok((1..).map_while(move |number: u64| {
        line.clear();
        let entry = match file.read_line(&mut line) {
            Ok(_) if !line.ends_with('\n') => return None,
            Ok(_) => serde_json::from_str(&line).map_err(anyhow::Error::from),
            Err(cause) => Err(cause.into()),
        };
        Some(entry.with_context(|| format!("{name}:{number}")))
    }))
}

pub(crate) struct Writer(File);

impl Writer {
    pub fn append_to(path: &Path) -> Result<Self> {
        let file = OpenOptions::new().create(true).append(true).mode(0o600).open(path);
        Ok(Self(file.with_context(|| path.display().to_string())?))
    }

    pub fn write(&mut self, events: impl IntoIterator<Item = ([String; 2], Event)>) -> Result<()> {
        let (unix_s, mut lines) = (unix_s(), Vec::new());
        for (ends, event) in events {
            serde_json::to_writer(&mut lines, &Entry { unix_s, ends, event })?;
            lines.push(b'\n');
        }
        self.0.write_all(&lines).context("cannot write the record")
    }
}

pub(crate) fn unix_s() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}
