//! A book for the fault search, with a task in place of its thread.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rusqlite::Connection;
use tokio::time::{Instant, sleep};

use super::{Book, Sealing, TICK, Table, commit};
use crate::lock;

impl Book {
    /// `sync_time` gives none once the machine has been killed. The chores wake the book often enough for its clock.
    pub fn simulated(
        disk: Arc<Mutex<Connection>>,
        sealing: Sealing,
        sync_time: impl Fn() -> Option<Duration> + Send + 'static,
        has_room: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let (book, (sender, mut jobs)) =
            (Self::new(Path::new(""), sealing), tokio::sync::mpsc::unbounded_channel());
        _ = book.jobs.set(Box::new(move |job| has_room() && sender.send(job).is_ok()));
        let seal = Table::prepare(&lock(&disk), &book.sealing).unwrap();
        let (losses, mut ticked, mut waiting) = (book.losses.clone(), Instant::now(), Vec::new());
        tokio::spawn(async move {
            while jobs.recv_many(&mut waiting, 256).await > 0
                && let Some(time) = sync_time()
            {
                let (has_ticked, changes) = (ticked.elapsed() >= TICK, lock(&disk).total_changes());
                if has_ticked {
                    ticked = Instant::now();
                }
                let answers =
                    commit(&mut lock(&disk), &seal, waiting.drain(..), has_ticked, &losses).unwrap();
                if lock(&disk).total_changes() != changes {
                    sleep(time).await;
                }
                answers.into_iter().for_each(|answer| answer());
            }
        });
        book
    }
}

impl Table<'_> {
    pub fn read_all(&self) -> rusqlite::Result<()> {
        self.select("", [], |_| true).map(drop)
    }
}
