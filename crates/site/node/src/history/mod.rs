//! Feeds the node's [history](keybraid_history), saves it, and keeps a copy at the partner.

mod alarm_log;
mod conditions;
mod copying;
mod notes;
mod unsaved;

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keybraid_config::admin_api::StatusReport;
use keybraid_history::{Answer, Book, Clocks, Millis, Name, SAMPLE_EVERY, Span, Tally};
use keybraid_store::{AuditReader, free_bytes};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::current::Current;
use crate::timings::Meter;
pub use alarm_log::log_alarm;
use alarm_log::log_changes;
use conditions::{Unkept, conditions, delays};
pub use notes::Notes;
use notes::{describe, unix_ms};
use unsaved::Syncs;

const FILE: &str = "history.db";
const EVERY: Duration = Duration::from_millis(SAMPLE_EVERY);
/// The store needs the disk more. The file is written only while this much is free, and twice its own size.
const LEAVES_FREE_BYTES: u64 = 16 << 20;
/// A disk that has hung must not keep the node from stopping.
const LAST_SAVE_LIMIT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct History {
    notes: Notes,
    config: Current,
    data: PathBuf,
    audit: AuditReader,
    /// Work on it grows with the number of pairs, so the runtime's threads do none.
    tally: Arc<Mutex<Tally>>,
    /// `None` until it has been opened.
    book: Arc<Mutex<Option<Book>>>,
    is_due: Arc<Notify>,
    saves: watch::Sender<()>,
}

impl History {
    pub fn new(notes: Notes, config: Current, data: &Path, audit: AuditReader) -> Self {
        let tally = Tally::new(config.borrow().settings.name.as_str().into(), rand::random(), clocks());
        let (tally, (book, is_due, saves)) = (Arc::new(Mutex::new(tally)), Default::default());
        Self { notes, config, data: data.into(), audit, tally, book, is_due, saves }
    }

    /// It waits for no disk, so a slow one does not count as time down.
    pub async fn sample<F: Future<Output = Option<StatusReport>>>(
        self,
        meter: Meter,
        status: impl Fn() -> F,
    ) -> Result<()> {
        let (mut recent, mut active, mut described) = (Vec::new(), Vec::new(), self.config.borrow().clone());
        let (mut described_moves, mut unkept) = (self.notes.moves(), Unkept::default());
        let mut syncs = Syncs::new(unix_ms());
        while let Some(report) = status().await {
            let stored_before = syncs.stored_before(unix_ms(), report.status.machine.writes);
            let (this, config) = (self.clone(), self.config.borrow().clone());
            let moves = self.notes.moves();
            let has_changed = !Arc::ptr_eq(&described, &config) || !Arc::ptr_eq(&described_moves, &moves);
            (described, described_moves) = (config.clone(), moves.clone());
            let discards = unkept.news(&config, &report);
            let meter = meter.clone();
            let sample = move || {
                let second = meter.end_second(&config, &report, unix_ms());
                let mut tally = this.tally();
                tally.compare_clocks(clocks());
                tally.set_stored_before(stored_before);
                let now = this.notes.count(&config, &mut tally);
                tally.waited(now, &[second.enc_keys.served.counts, second.dec_keys.served.counts]);
                if has_changed {
                    tally.describe_again(now, |names| describe(&config, &moves, names));
                }
                tally.sample(
                    now,
                    conditions(&config, &report, &recent)
                        .into_iter()
                        .chain(discards)
                        .chain(delays(&report, &second))
                        .collect(),
                );
                // Even with no news, since only the end of its record says when a machine died.
                this.is_due.notify_one();
                log_changes(&config, &active, &report.status.alarms);
                (report.recent_alarms, report.status.alarms)
            };
            (recent, active) = spawn_blocking(sample).await?;
            sleep(EVERY).await;
        }
        Ok(())
    }

    pub async fn keep_saving(self) {
        let mut has_failed = false;
        loop {
            self.is_due.notified().await;
            let saved = self.save().await;
            if let (Err(cause), false) = (&saved, has_failed) {
                tracing::warn!("cannot save the history: {cause:#}");
            }
            has_failed = saved.is_err();
        }
    }

    pub async fn finish(&self) {
        let save = async { self.save().await.and(self.with_book(|book| book.sync()).await) };
        if !matches!(timeout(LAST_SAVE_LIMIT, save).await, Ok(Ok(()))) {
            tracing::warn!("stopping without the last of the history saved");
        }
    }

    /// It includes all that has been counted so far, or says that it does not.
    pub async fn answer(&self, period: Span) -> Result<Answer> {
        let (saved, path) = (self.save().await, self.data.join(FILE));
        match spawn_blocking(move || Book::reader(&path)?.answer(period)).await? {
            Ok(answer) => Ok(Answer { damaged: answer.damaged + u64::from(saved.is_err()), ..answer }),
            Err(cause) => saved.and(Err(cause.context(FILE))),
        }
    }

    async fn save(&self) -> Result<()> {
        let (this, config) = (self.clone(), self.config.borrow().clone());
        let write = move |book: &mut Book| {
            this.notes.count(&config, &mut this.tally());
            let sheets = this.tally().sheets();
            for (head, sheet) in sheets {
                book.put_own(head, sheet)?;
                this.tally().saved(head);
            }
            Ok(())
        };
        self.with_book(write).await.inspect(|()| self.saves.send_replace(()))
    }

    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("no holder panics")
    }

    async fn with_book<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Book) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let this = self.clone();
        let work = move || {
            let path = this.data.join(FILE);
            let to_leave = LEAVES_FREE_BYTES.max(2 * path.metadata().map_or(0, |file| file.len()));
            ensure!(
                free_bytes(&this.data)? >= to_leave,
                "the disk's last {} MiB are left to the store",
                to_leave >> 20
            );
            match &mut *this.book.lock().expect("no holder panics") {
                Some(book) => work(book),
                closed => {
                    let (mut book, name) = (Book::open(&path)?, this.config.borrow().settings.name.clone());
                    if let Some((head, last)) = book.last_sheet(&name)? {
                        last.clocks.iter().for_each(|last| this.tally().follow(last));
                        if let Err(cause) = this.doubt_unsaved(&mut book, head, last) {
                            tracing::warn!("cannot tell what the last run left uncounted: {cause:#}");
                        }
                    }
                    work(closed.insert(book))
                }
            }
        };
        spawn_blocking(work).await?.context(FILE)
    }
}

fn clocks() -> Clocks {
    /// Where it has no name, no two runs are compared.
    static BOOT: LazyLock<Name> = LazyLock::new(|| {
        let name = std::fs::read_to_string("/proc/sys/kernel/random/boot_id");
        name.unwrap_or_else(|_| rand::random::<u128>().to_string()).trim().into()
    });
    Clocks { boot: BOOT.clone(), now: unix_ms(), since_boot: since_boot_ms() }
}

#[cfg(target_os = "linux")]
fn since_boot_ms() -> Millis {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    Duration::try_from(time).unwrap_or_default().as_millis() as Millis
}

/// It may stop while the machine sleeps, which then reads as a jump.
#[cfg(not(target_os = "linux"))]
fn since_boot_ms() -> Millis {
    static START: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);
    START.elapsed().as_millis() as Millis
}
