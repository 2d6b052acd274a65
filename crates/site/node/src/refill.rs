//! Keeps every entry about a key in the audit trails of both of a node's machines. While they are in
//! step, entries come with each commit. Those that one has missed, it copies from the other afterwards.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use keybraid_core::{AuditEntry, MachineId, Role};
use keybraid_store::AuditReader;
use keybraid_store::audit::Event;
use keybraid_tls::Identity;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::config::Current;
use crate::engine::EngineHandle;
use crate::framing::TRAIL_PROTOCOL;
use crate::logging::explain;
use crate::peers::{Stream, dial_for, receive, send, within};
use crate::refused::Refused;

/// Holds the time until which the trail is whole. It is in the data folder, so that it is as old as the
/// trail is. If it lags or is lost, more is compared.
const WHOLE_FILE: &str = "trail-whole-until.txt";
const NOTE_EVERY: Duration = Duration::from_secs(10);
/// Entries are dated by whichever machine was active, and the two clocks may differ by this much.
const CLOCK_SLACK_MS: u64 = 60_000;
/// Lets an entry that is on its way in a commit arrive, so that it is not added twice. It also leaves
/// the disk to commits between pages.
const SETTLE: Duration = Duration::from_millis(300);
const RETRY_EVERY: Duration = Duration::from_secs(2);
const PAGE_LIMIT: Duration = Duration::from_secs(60);
const MAX_ASK_BYTES: u32 = 256;
const MAX_PAGE_BYTES: u32 = 64 << 20;

/// A time, and the number of the first entry to consider.
type Ask = (Range<u64>, u64);
type Page = (Vec<AuditEntry>, Option<u64>);

#[derive(Clone)]
pub struct Refill {
    config: Current,
    engine: EngineHandle,
    audit: AuditReader,
    refused: Arc<Refused>,
    path: PathBuf,
    is_copying: Arc<AtomicBool>,
}

impl Refill {
    pub fn new(
        config: Current,
        engine: EngineHandle,
        audit: AuditReader,
        refused: Arc<Refused>,
        data: &Path,
    ) -> Self {
        Self {
            config,
            engine,
            audit,
            refused,
            path: data.join(WHOLE_FILE),
            is_copying: Arc::new(true.into()),
        }
    }

    /// Whether the partner may have entries that this machine has yet to copy.
    pub fn is_copying(&self) -> bool {
        self.is_copying.load(Ordering::SeqCst) && self.has_partner()
    }

    pub fn start(self, role: watch::Receiver<Role>, callers: mpsc::Receiver<(MachineId, Stream)>) {
        tokio::spawn(self.clone().answer(callers));
        tokio::spawn(self.follow(role));
    }

    async fn answer(self, mut callers: mpsc::Receiver<(MachineId, Stream)>) {
        let mut giving = None;
        while let Some((peer, stream)) = callers.recv().await {
            if peer == self.config.borrow().me().partner() {
                giving.replace(tokio::spawn(self.clone().give(stream))).inspect(|earlier| earlier.abort());
            }
        }
    }

    async fn give(self, mut stream: Stream) -> Result<()> {
        let caller = Identity::of_peer(stream.get_ref().1)?;
        // Entries that are still queued for this disk would be in no page, and the partner does not ask twice.
        self.engine.wait_for_the_disk().await.context("the node is stopping")?;
        loop {
            let ((time_ms, from), audit): (Ask, _) =
                (receive(&mut stream, MAX_ASK_BYTES).await?, self.audit.clone());
            // The connection may outlast the caller's certificate, or its place in the map.
            let config = self.config.borrow().clone();
            config.admit_node(&caller)?;
            config.trust.check(&caller)?;
            let page: Page = spawn_blocking(move || audit.keys(time_ms, from)).await??;
            send(&mut stream, &page).await?;
        }
    }

    /// Any change of role may have cost entries.
    async fn follow(self, mut role: watch::Receiver<Role>) {
        while role.wait_for(|role| matches!(role, Role::Active | Role::Standby)).await.is_ok() {
            tokio::select! {
                biased;
                _ = role.changed() => {}
                () = self.keep_whole() => {}
            }
            self.is_copying.store(true, Ordering::SeqCst);
        }
    }

    /// Returns if a standby is added or removed.
    async fn keep_whole(&self) {
        let (mut config, has_partner) = (self.config.clone(), self.has_partner());
        if !has_partner {
            let _ = config.wait_for(|config| config.machines.paired.contains(&config.core.id)).await;
            return;
        }
        let mut whole_ms = unix_ms();
        while let Err(cause) = self.take().await {
            tracing::debug!("cannot compare audit trails: {}", explain(&cause));
            sleep(RETRY_EVERY).await;
            if !self.has_partner() {
                return;
            }
        }
        self.is_copying.store(false, Ordering::SeqCst);
        // It notes a time only well after it, since a machine that was paused learns late that it is behind.
        while self.has_partner() {
            sleep(NOTE_EVERY).await;
            let (path, text) = (self.path.clone(), std::mem::replace(&mut whole_ms, unix_ms()).to_string());
            let _ = spawn_blocking(move || std::fs::write(path, text)).await;
        }
    }

    async fn take(&self) -> Result<()> {
        let (path, config) = (self.path.clone(), self.config.borrow().clone());
        let noted = spawn_blocking(move || std::fs::read_to_string(path)).await?;
        let whole_ms: u64 = noted.ok().and_then(|text| text.parse().ok()).unwrap_or(0);
        let time_ms = whole_ms.min(unix_ms()).saturating_sub(CLOCK_SLACK_MS)..unix_ms() + CLOCK_SLACK_MS;
        let partner = config.me().partner();
        let (name, mut stream) =
            (config.machine_name(partner), dial_for(TRAIL_PROTOCOL, config, partner).await?);
        let (mut next, mut added) = (Some(0), 0);
        while let Some(from) = next {
            send(&mut stream, &(time_ms.clone(), from)).await?;
            let ((keys, after), audit): (Page, _) =
                (within(PAGE_LIMIT, receive(&mut stream, MAX_PAGE_BYTES)).await?, self.audit.clone());
            if !keys.is_empty() {
                let now_ms = unix_ms();
                let age = |key: &AuditEntry| Duration::from_millis(now_ms.saturating_sub(key.unix_ms));
                self.refused.note_trail(Instant::now(), &keys, age);
                sleep(SETTLE).await;
                added += spawn_blocking(move || audit.merge(keys)).await??;
            }
            next = after;
        }
        if added > 0 {
            let (audit, event) = (self.audit.clone(), Event::new("refilled", "the node").with("from", name));
            spawn_blocking(move || audit.record([event.with("entries", added)])).await??;
        }
        Ok(())
    }

    fn has_partner(&self) -> bool {
        let config = self.config.borrow();
        config.machines.paired.contains(&config.core.id)
    }
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
