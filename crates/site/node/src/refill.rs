//! Keeps every entry about a key in the audit trails of both of a node's machines. While they are in
//! step, entries come with each commit. Those that one has missed, it copies from the other afterwards.
//!
//! Events stay on one machine. So each also remembers where the other's trail ended, which shows when that has lost some.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use keybraid_core::{AuditEntry, Company, MachineId, Role};
use keybraid_store::AuditReader;
use keybraid_store::audit::{Event, Tip};
use keybraid_tls::Identity;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::{self, sleep, sleep_until};

use crate::current::Current;
use crate::engine::EngineHandle;
use crate::framing::TRAIL_PROTOCOL;
use crate::logging::explain;
use crate::peers::{Stream, dial_for, receive, send, within};
use crate::refused::Refused;
use crate::tips::owner;

/// Holds a [`Whole`]. It is in the data folder, so that it is as old as the
/// trail is. If it lags or is lost, more is compared.
const WHOLE_FILE: &str = "trail-whole-until.txt";
/// Holds the partner's [`Tip`], as JSON.
const TIP_FILE: &str = "partners-trail.json";
const TIP_EVERY: Duration = Duration::from_secs(2);
const NOTE_EVERY: Duration = Duration::from_secs(10);
/// Entries are dated by whichever machine was active, and the two clocks may differ by this much.
const CLOCK_SLACK_MS: u64 = 60_000;
/// Lets an entry that is on its way in a commit arrive, so that it is not added twice.
const SETTLE: Duration = Duration::from_millis(300);
/// After a page it rests for so many times as long as that took, up to [`SETTLE`]. That leaves both machines to their calls.
const REST_FOR_PAGE: u32 = 3;
const RETRY_EVERY: Duration = Duration::from_secs(2);
/// A comparison reads over a minute of the trail. Roles that keep changing show a lack of CPU or a bad line, which that
/// would add to. So each change within the second of these doubles the wait for it, from the first.
const REST: [Duration; 2] = [Duration::from_millis(125), Duration::from_secs(4)];
const PAGE_LIMIT: Duration = Duration::from_secs(60);
const MAX_ASK_BYTES: u32 = 1024;
const MAX_PAGE_BYTES: u32 = 64 << 20;

/// A time, and the number of the first entry to consider.
type Ask = (Range<u64>, u64);
/// With where the next page starts, and where the trail ended.
type Page = (Vec<AuditEntry>, Option<u64>, u64);

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Question {
    Page(Ask),
    /// With the last answer.
    Tip {
        earlier: Option<Tip>,
    },
}

/// How far the trail has all of the partner's entries. A clock can go back, and so can a restored trail's numbers, so
/// whatever is later by either is compared.
#[derive(Clone, Copy)]
struct Whole {
    until_ms: u64,
    partners_end: u64,
}

impl Whole {
    fn read(path: &Path) -> Self {
        let text = std::fs::read_to_string(path).unwrap_or_default();
        let mut numbers = text.split(' ').map_while(|word| word.parse().ok());
        Self { until_ms: numbers.next().unwrap_or(0), partners_end: numbers.next().unwrap_or(u64::MAX) }
    }

    fn write(self, path: &Path) -> std::io::Result<()> {
        std::fs::write(path, format!("{} {}", self.until_ms, self.partners_end))
    }
}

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
            let (question, audit) = (receive(&mut stream, MAX_ASK_BYTES).await?, self.audit.clone());
            // The connection may outlast the caller's certificate, or its place in the map.
            let config = self.config.borrow().clone();
            config.admit_node(&caller)?;
            config.trust.check(&caller)?;
            let (time_ms, from) = match question {
                Question::Page(ask) => ask,
                Question::Tip { earlier } => {
                    send(&mut stream, &spawn_blocking(move || audit.tip(earlier, owner(&config))).await??)
                        .await?;
                    continue;
                }
            };
            let read = move || {
                let (keys, next) =
                    if time_ms.is_empty() { Default::default() } else { audit.keys(time_ms, from)? };
                anyhow::Ok((keys, next, audit.end()))
            };
            let page: Page = spawn_blocking(read).await??;
            send(&mut stream, &page).await?;
        }
    }

    async fn follow(self, mut role: watch::Receiver<Role>) {
        let (mut rest, mut company) = (Duration::ZERO, self.engine.company.subscribe());
        while company.wait_for(Option::is_some).await.is_ok() {
            let began = Instant::now();
            // The engine tells of a role before its company, so that is never an older spell's.
            let compare = async {
                role.wait_for(|role| matches!(role, Role::Active | Role::Standby)).await.ok()?;
                sleep(rest).await;
                self.keep_whole().await;
                Some(())
            };
            let is_running = tokio::select! {
                biased;
                () = until_parted(&mut company) => true,
                done = compare => done.is_some(),
            };
            if !is_running {
                return;
            }
            rest =
                if began.elapsed() < REST[1] { (2 * rest).clamp(REST[0], REST[1]) } else { Duration::ZERO };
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
        let until_ms = unix_ms();
        let mut whole = loop {
            self.note_tip(&mut None).await;
            match self.take().await {
                Ok(partners_end) => break Whole { until_ms, partners_end },
                Err(cause) => tracing::debug!("cannot compare audit trails: {}", explain(&cause)),
            }
            sleep(RETRY_EVERY).await;
            if !self.has_partner() {
                return;
            }
        };
        self.is_copying.store(false, Ordering::SeqCst);
        // It notes a time only well after it, since a machine that was paused learns late that it is behind.
        let mut stream = None;
        while self.has_partner() {
            for _ in 0..NOTE_EVERY.as_secs() / TIP_EVERY.as_secs() {
                sleep(TIP_EVERY).await;
                self.note_tip(&mut stream).await;
            }
            let path = self.path.clone();
            let _ = spawn_blocking(move || whole.write(&path)).await;
            whole.until_ms = unix_ms();
            if let Some(mut open) = stream.take()
                && let Ok((_, _, end)) = ask(&mut open, (0..0, 0)).await
            {
                (whole.partners_end, stream) = (end, Some(open));
            }
        }
    }

    /// It forgets the last tip only once the partner has checked its trail against that.
    async fn note_tip(&self, kept: &mut Option<Stream>) {
        let path = self.path.with_file_name(TIP_FILE);
        let exchange = async {
            let file = path.clone();
            let text = spawn_blocking(move || std::fs::read(file)).await?;
            let earlier: Option<Tip> = text.ok().and_then(|text| serde_json::from_slice(&text).ok());
            let mut stream = match kept.take() {
                Some(stream) => stream,
                None => self.dial().await?,
            };
            send(&mut stream, &Question::Tip { earlier: earlier.clone() }).await?;
            let tip: Tip = within(NOTE_EVERY, receive(&mut stream, MAX_ASK_BYTES)).await?;
            *kept = Some(stream);
            if !tip.repeats(earlier.as_ref()) {
                let (draft, text) = (path.with_extension("new"), serde_json::to_vec(&tip)?);
                spawn_blocking(move || {
                    std::fs::write(&draft, text).and_then(|()| std::fs::rename(draft, path))
                })
                .await??;
            }
            anyhow::Ok(())
        };
        if let Err(cause) = exchange.await {
            tracing::debug!("cannot note where the partner's audit trail ends: {}", explain(&cause));
        }
    }

    async fn dial(&self) -> Result<Stream> {
        let config = self.config.borrow().clone();
        let partner = config.me().partner();
        dial_for(TRAIL_PROTOCOL, config, partner).await
    }

    /// Returns where the partner's trail ended when it began.
    async fn take(&self) -> Result<u64> {
        let (path, config) = (self.path.clone(), self.config.borrow().clone());
        let whole = spawn_blocking(move || Whole::read(&path)).await?;
        let since_ms = whole.until_ms.min(unix_ms()).saturating_sub(CLOCK_SLACK_MS);
        let (name, mut stream) = (config.machine_name(config.me().partner()), self.dial().await?);
        // A full trail takes no entry that retention has dropped, since that would push out later ones.
        let (audit, megabytes) = (self.audit.clone(), config.settings.audit.megabytes);
        let kept_ms = spawn_blocking(move || audit.full_since_ms(megabytes)).await??.unwrap_or(0);
        let (began_ms, since_ms) = (unix_ms(), since_ms.max(kept_ms));
        let (mut end, mut added, mut end_settles_at) = (u64::MAX, 0, None);
        // Entries that are added after the first page come with their commits. But the partner may store earlier ones again,
        // so the last pass looks for those from there on.
        let passes = [
            (since_ms..u64::MAX, Some(0)),
            (kept_ms..since_ms, Some(whole.partners_end)),
            (kept_ms..began_ms, None),
        ];
        for (time_ms, first) in passes {
            let mut next = first.or(Some(end));
            while let Some(from) = next {
                let asked_at = Instant::now();
                let ((keys, after, end_now), audit) =
                    (ask(&mut stream, (time_ms.clone(), from)).await?, self.audit.clone());
                let (fetched_in, settles_at) = (asked_at.elapsed(), time::Instant::now() + SETTLE);
                // All that the partner's trail had at the first page has settled together.
                let end_settles_at = *end_settles_at.get_or_insert(settles_at);
                end = end.min(end_now);
                if !keys.is_empty() {
                    let now_ms = unix_ms();
                    let age = |key: &AuditEntry| Duration::from_millis(now_ms.saturating_sub(key.unix_ms));
                    self.refused.note_trail(Instant::now(), &keys, age);
                    let is_before_end = after.is_some_and(|after| after <= end);
                    sleep_until(if is_before_end { end_settles_at } else { settles_at }).await;
                    let merged_from = Instant::now();
                    added += spawn_blocking(move || audit.merge(keys)).await??;
                    if is_before_end {
                        sleep(SETTLE.min(REST_FOR_PAGE * (fetched_in + merged_from.elapsed()))).await;
                    }
                }
                next = after.filter(|after| first.is_none() || *after < end);
            }
        }
        if added > 0 {
            let (audit, event) = (self.audit.clone(), Event::new("refilled", "the node").with("from", name));
            spawn_blocking(move || audit.record([event.with("entries", added)])).await??;
        }
        Ok(end)
    }

    fn has_partner(&self) -> bool {
        let config = self.config.borrow();
        config.machines.paired.contains(&config.core.id)
    }
}

/// Waits until either machine may have missed entries: this one has left its role, or its session has ended.
/// A standby that only stalls keeps its session, and gets every commit.
async fn until_parted(company: &mut watch::Receiver<Option<(Company, Instant)>>) {
    let spell = |it: Option<Company>| it.map(|it| (it.term, it.absences));
    let mut last = company.borrow_and_update().map(|(it, _)| it);
    let has_parted = |now: &Option<(Company, Instant)>| {
        let now = now.map(|(it, _)| it);
        let before = std::mem::replace(&mut last, now);
        let partner = before.and_then(|it| it.partner);
        spell(before) != spell(now) || partner.is_some() && partner != now.and_then(|it| it.partner)
    };
    company.wait_for(has_parted).await.map(drop).expect("the refill holds a sender")
}

async fn ask(stream: &mut Stream, ask: Ask) -> Result<Page> {
    send(stream, &ask).await?;
    within(PAGE_LIMIT, receive(stream, MAX_PAGE_BYTES)).await
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S3003.
    #[tokio::test(start_paused = true)]
    async fn trails_are_compared_again_only_if_the_machines_have_parted() {
        let covered = Company { run: 1, partner: Some(2), term: 3, is_alone: false, absences: 0 };
        let alone = Company { partner: None, is_alone: true, ..covered };
        for (before, after, has_parted) in [
            (Some(covered), Some(covered), false),
            (Some(alone), Some(covered), false),
            (Some(covered), Some(alone), true),
            (Some(covered), Some(Company { absences: 1, ..covered }), true),
            (Some(covered), None, true),
        ] {
            let dated = |company: Option<Company>| company.map(|it| (it, Instant::now()));
            let (sender, mut company) = watch::channel(dated(before));
            let parted = tokio::time::timeout(RETRY_EVERY, until_parted(&mut company));
            let (parted, _) = tokio::join!(biased; parted, async { sender.send_replace(dated(after)) });
            assert_eq!(parted.is_ok(), has_parted, "from {before:?} to {after:?}");
        }
    }
}
