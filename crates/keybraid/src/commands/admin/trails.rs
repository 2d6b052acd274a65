//! Keeps the audit trail of a running machine that leaves. A partner has only its entries about keys.

use std::fs::File;
use std::io::BufWriter;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use keybraid_cluster::{Departures, Layout};
use tempfile::{NamedTempFile, TempPath};

use crate::commands::audit::write_export;

/// Exports that are on the disk but have no name yet, so that a refusal leaves nothing behind.
#[derive(Default)]
pub struct Trails(Vec<(String, NamedTempFile)>);

impl Trails {
    pub async fn export(departures: &Departures, layout: &Layout) -> Result<Self> {
        let mut trails = Self::default();
        for (operator, machine) in departures.running() {
            let name = operator.map.machine_name(machine);
            // It takes the place of any that a killed command has left.
            let path = layout.root().join(format!(".tmp-trail-{name}"));
            let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
            let file = NamedTempFile::from_parts(file, TempPath::try_from_path(path)?);
            let export = async {
                let mut out = BufWriter::new(file.as_file());
                write_export(operator, machine, 0, &mut out).await?;
                anyhow::Ok(out.into_inner().map_err(|full| full.into_error())?.sync_all()?)
            };
            export.await.with_context(|| format!("cannot keep the audit trail of {name:?}"))?;
            trails.0.push((name, file));
        }
        Ok(trails)
    }

    /// Names each after its machine and the edition that removes it.
    pub fn keep(self, layout: &Layout, edition: u64) -> Result<Vec<PathBuf>> {
        let keep = |(name, file): (String, NamedTempFile)| {
            let path = layout.trail(&name, edition);
            file.persist(&path)?;
            File::open(layout.root())?.sync_all()?;
            Ok(path)
        };
        self.0.into_iter().map(keep).collect()
    }
}
