//! Feeds the node's [history](keybraid_history), saves it, and keeps a copy at the partner.

mod conditions;
mod copying;
mod notes;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use keybraid_config::admin_api::StatusReport;
use keybraid_history::{Answer, Book, Page, SAMPLE_EVERY, Span};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::current::Current;
use conditions::conditions;
pub use notes::Notes;
use notes::unix_ms;

const FILE: &str = "history.db";
const EVERY: Duration = Duration::from_millis(SAMPLE_EVERY);
/// Replies wait for syncs of the same disk, so only one save in this many has one.
const SYNC_EVERY: u32 = 10;
/// A disk that has hung must not keep the node from stopping.
const LAST_SAVE_LIMIT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct History {
    notes: Notes,
    config: Current,
    path: PathBuf,
    /// `None` until it has been opened.
    book: Arc<Mutex<Option<Book>>>,
    saves: watch::Sender<()>,
}

impl History {
    pub fn new(notes: Notes, config: Current, data: &Path) -> Self {
        Self { notes, config, path: data.join(FILE), book: Arc::default(), saves: watch::Sender::new(()) }
    }

    /// It waits for no disk, so a slow one does not count as time down.
    pub async fn sample<F: Future<Output = Option<StatusReport>>>(self, status: impl Fn() -> F) {
        let mut recent = Vec::new();
        while let Some(report) = status().await {
            let config = self.config.borrow().clone();
            let holding = conditions(&config, &report, &recent);
            self.notes.tally().sample(unix_ms(), holding);
            recent = report.recent_alarms;
            sleep(EVERY).await;
        }
    }

    pub async fn keep_saving(self) {
        let mut has_failed = false;
        for turn in (0..SYNC_EVERY).cycle() {
            sleep(EVERY).await;
            let saved = self.save(turn == 0).await;
            if let (Err(cause), false) = (&saved, has_failed) {
                tracing::warn!("cannot save the history: {cause:#}");
            }
            has_failed = saved.is_err();
        }
    }

    pub async fn finish(&self) {
        if !matches!(timeout(LAST_SAVE_LIMIT, self.save(true)).await, Ok(Ok(()))) {
            tracing::warn!("stopping without the last of the history saved");
        }
    }

    /// It includes all that has been counted so far.
    pub async fn answer(&self, period: Span) -> Result<Answer> {
        let (is_stale, path) = (self.save(false).await.is_err(), self.path.clone());
        let answer = spawn_blocking(move || Book::reader(&path)?.answer(period)).await?.context(FILE)?;
        Ok(Answer { damaged: answer.damaged + u64::from(is_stale), ..answer })
    }

    async fn save(&self, syncs: bool) -> Result<()> {
        let notes = self.notes.clone();
        let write = move |book: &mut Book| {
            let sheets = notes.tally().sheets();
            for (head, sheet) in sheets {
                book.put(&Page::new(head, &sheet)?)?;
                notes.tally().saved(head);
            }
            if syncs { book.sync() } else { Ok(()) }
        };
        self.with_book(write).await.inspect(|()| self.saves.send_replace(()))
    }

    async fn with_book<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Book) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (book, path) = (self.book.clone(), self.path.clone());
        let work = move || match &mut *book.lock().expect("no holder panics") {
            Some(book) => work(book),
            closed => work(closed.insert(Book::open(&path)?)),
        };
        spawn_blocking(work).await?.context(FILE)
    }
}
