//! `audit export`: one signed export, or one after another as the trail grows.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use keybraid_cluster::Operator;
use keybraid_store::ExportQuery;
use keybraid_store::audit::{Block, Hash};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{fetch_page, report_holes, start_after};
use crate::commands::interrupt::interruption;

/// Each call makes the node fold its journal, which it does about this often anyway.
const ASK_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Follow {
    /// The network's directory, from `up` or `bundle`
    #[arg(long)]
    dir: PathBuf,
    /// The node whose trail it is. Its standby, NAME.standby, has another
    #[arg(long)]
    node: String,
    /// Start with the block that holds this entry
    #[arg(long, default_value_t = 0, value_name = "NUMBER")]
    from: u64,
    /// Keep writing new entries until interrupted, and wait for a node that does not answer
    #[arg(long)]
    follow: bool,
    /// Note in this file how far the export has got. If it exists, resume from there
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
}

/// The last block that was written.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Cursor {
    trail: Uuid,
    first: u64,
    hash: Hash,
    /// The first entry of the export that is under way, or else of the next.
    unsigned_from: u64,
}

/// A page on its way to the output. Its signature comes last, and the node may lose the page before the next run asks.
#[derive(Serialize, Deserialize)]
struct Draft {
    lines: Vec<String>,
    end: Cursor,
}

impl Follow {
    /// `out` leads to standard output. Returns whether what it wrote has no hole.
    pub async fn run(self, out: &mut impl Write) -> Result<bool> {
        let mut cursor = self.cursor.as_deref().map_or(Ok(None), Cursor::read)?;
        let mut operator = Operator::open(&self.dir)?;
        if let Some(path) = self.cursor.as_deref().filter(|path| draft_of(path).exists()) {
            // The last run crashed while it wrote, perhaps in the middle of a line.
            writeln!(out)?;
            if let Some(draft) = Draft::read(path)? {
                draft.publish(Some(path), out)?;
                cursor = Some(draft.end);
            }
        }
        if !self.follow {
            return self.catch_up(&operator, &mut cursor, out).await?;
        }
        let stop = interruption()?;
        let follow = async {
            let mut has_failed = false;
            loop {
                let answer = self.catch_up(&operator, &mut cursor, out).await?;
                if let Err(cause) = &answer {
                    if !has_failed {
                        tracing::warn!("waiting for {:?}: {cause:#}", self.node);
                    }
                    // Its address may have changed, or a certificate.
                    operator = Operator::open(&self.dir)?;
                }
                has_failed = answer.is_err();
                tokio::time::sleep(ASK_EVERY).await;
            }
        };
        tokio::select! { failure = follow => failure, _ = stop => Ok(true) }
    }

    /// Returns whether it met no hole. The inner error is the machine's.
    async fn catch_up(
        &self,
        operator: &Operator,
        cursor: &mut Option<Cursor>,
        out: &mut impl Write,
    ) -> Result<Result<bool>> {
        let (machine, mut from) = (operator.map.machine_named(&self.node)?, self.from);
        let (mut is_whole, mut has_written) = (true, false);
        loop {
            // The last block is fetched again, which shows that the trail is still the same one.
            let start = cursor.map(|last| last.unsigned_from);
            let query = ExportQuery { from: cursor.map_or(from, |last| last.first), start, since_ms: None };
            let page = match fetch_page(operator, machine, &query).await {
                Ok(page) => page,
                Err(cause) => return Ok(Err(cause)),
            };
            let mut blocks = page.blocks.iter();
            if let Some(lost) = cursor.take_if(|last| !blocks.next().is_some_and(|block| last.is_at(block))) {
                tracing::warn!(
                    "{:?} no longer has entry {} as it was exported: its disk was lost or restored, or the entry is \
                     past retention. Exporting all that it has",
                    self.node,
                    lost.first
                );
                (from, is_whole) = (0, is_whole && !has_written);
                continue;
            }
            is_whole &= report_holes(&self.node, None, &page);
            has_written |= blocks.len() > 0;
            let mut lines = Vec::new();
            for block in blocks {
                lines.push(serde_json::to_string(block)?);
                *cursor = Some(Cursor::after(*cursor, block));
            }
            if let Some(end) = cursor.filter(|_| !lines.is_empty()) {
                // Another run begins an export of its own, so that its file can be checked alone.
                let signed = page.blocks.last().filter(|block| block.attestation.is_some());
                let end = Cursor { unsigned_from: signed.map_or(end.unsigned_from, Block::end), ..end };
                let draft = Draft { lines, end };
                self.cursor.iter().try_for_each(|path| draft.save(path))?;
                draft.publish(self.cursor.as_deref(), out)?;
            }
            if page.next.is_none() {
                return Ok(Ok(is_whole));
            }
        }
    }
}

impl Draft {
    /// `None` if it is torn. Nothing of it has then been written.
    fn read(cursor: &Path) -> Result<Option<Self>> {
        let path = draft_of(cursor);
        let text = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&text).ok())
    }

    fn save(&self, cursor: &Path) -> Result<()> {
        let path = draft_of(cursor);
        let saved = write_synced(&path, self).and_then(|()| Ok(sync_name(&path)?));
        saved.with_context(|| format!("cannot write {}", path.display()))
    }

    fn publish(&self, cursor: Option<&Path>, out: &mut impl Write) -> Result<()> {
        self.lines.iter().try_for_each(|line| writeln!(out, "{line}"))?;
        out.flush()?;
        let Some(path) = cursor else { return Ok(()) };
        sync_output().context("cannot sync the output")?;
        let moved = self.end.write(path).and_then(|()| Ok(std::fs::remove_file(draft_of(path))?));
        moved.with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Cursor {
    fn after(earlier: Option<Self>, block @ &Block { trail, first, hash, .. }: &Block) -> Self {
        Self { trail, first, hash, unsigned_from: start_after(earlier.map(|it| it.unsigned_from), block) }
    }

    fn is_at(&self, block: &Block) -> bool {
        (self.trail, self.first, self.hash) == (block.trail, block.first, block.hash)
    }

    fn read(path: &Path) -> Result<Option<Self>> {
        let text = match std::fs::read_to_string(path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => String::new(),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let text = Some(text.trim_start_matches('\u{feff}').trim()).filter(|text| !text.is_empty());
        let cursor = text.map(serde_json::from_str).transpose();
        cursor.with_context(|| format!("{} is not a cursor that an export wrote", path.display()))
    }

    fn write(&self, path: &Path) -> Result<()> {
        let next = draft_of(path).with_extension("keybraid-next");
        write_synced(&next, self)?;
        Ok(std::fs::rename(next, path)?)
    }
}

fn write_synced(path: &Path, value: &impl Serialize) -> Result<()> {
    let mut file = File::create(path)?;
    writeln!(file, "{}", serde_json::to_string(value)?)?;
    Ok(file.sync_all()?)
}

/// It exists from before a page's first byte is written until the cursor is past that page.
fn draft_of(cursor: &Path) -> PathBuf {
    let mut name = cursor.as_os_str().to_owned();
    name.push(".keybraid-draft");
    name.into()
}

fn sync_name(file: &Path) -> io::Result<()> {
    std::path::absolute(file)?.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

/// Or a power cut could leave the cursor ahead of it.
fn sync_output() -> io::Result<()> {
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if output.metadata()?.is_file() { output.sync_data() } else { Ok(()) }
}
