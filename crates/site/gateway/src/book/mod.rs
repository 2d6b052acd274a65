//! `crossings.db`: what this machine knows of each key that has crossed, and what it owes. It holds no key.

mod changes;
mod duties;
mod endings;
mod ids;
mod rows;
mod seal;
#[cfg(test)]
mod simulated;
mod table;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rusqlite::{Connection, ErrorCode};
use tokio::sync::{Notify, SetOnce, oneshot};

use crate::host::{Failure, Route};
use changes::Chapter;
pub use duties::{Duty, Queue};
pub use endings::{IDS_IN_A_VOID, Tenant};
pub use ids::{Findings, IDS_IN_A_PAGE, Listing, Owner};
pub use rows::{Change, Entry, Fate, Print, ROWS_IN_A_PAGE, Row};
use seal::Seal;
pub use seal::Sealing;
pub use table::Table;

const MAX_WAITING_JOBS: usize = 4096;
const TICK: Duration = Duration::from_secs(1);
/// A key brings several jobs at almost one moment, and any that missed its commit would wait for two syncs. So a commit
/// stays open for this part of the last one's time.
const GATHERING_PER_SYNC: u32 = 12;
const LONGEST_GATHERING: Duration = Duration::from_millis(3);

/// Returns what to do once it is durable.
type Job = Box<dyn FnOnce(&Table) -> rusqlite::Result<Answer> + Send>;
type Answer = Box<dyn FnOnce() + Send>;

/// Returns whether there was room for it.
type Submit = Box<dyn Fn(Job) -> bool + Send + Sync>;

/// It has no file or thread until it is needed.
pub struct Book {
    path: PathBuf,
    sealing: Sealing,
    jobs: OnceLock<Submit>,
    opened: Notify,
    losses: Arc<AtomicU64>,
    failure: Arc<SetOnce<String>>,
}

/// The times that a book has dropped damaged rows, or failed to read its file.
pub struct Losses {
    before: u64,
    all: Arc<AtomicU64>,
}

impl Losses {
    pub fn count(&self) -> u64 {
        self.all.load(SeqCst) - self.before
    }
}

impl Book {
    pub fn new(data: &Path, sealing: Sealing) -> Self {
        let (jobs, opened, losses, failure) = Default::default();
        Self { path: data.join("crossings.db"), sealing, jobs, opened, losses, failure }
    }

    pub fn has_file(&self) -> bool {
        self.jobs.get().is_some() || self.path.exists()
    }

    /// Ends once it has a file. Only one task may wait.
    pub async fn exists(&self) {
        if !self.has_file() {
            self.opened.notified().await;
        }
    }

    /// Ends once no other storage key opens it.
    pub async fn change_storage_key(&self, new: &[u8]) -> Result<(), Failure> {
        self.sealing.change_to(new);
        if self.has_file() { self.run(|_| Ok(())).await } else { Ok(()) }
    }

    /// Counts those from now on.
    pub fn losses(&self) -> Losses {
        Losses { before: self.losses_so_far(), all: self.losses.clone() }
    }

    pub fn losses_so_far(&self) -> u64 {
        self.losses.load(SeqCst)
    }

    /// A failed write or sync is never tried again, since the kernel may have dropped its pages.
    pub async fn disk_failure(&self) -> (PathBuf, String) {
        (self.path.clone(), self.failure.wait().await.clone())
    }

    /// A void vouches for nothing unless the book `has_caught_up`.
    pub async fn apply(
        &self,
        route: &Route,
        change: Change,
        has_caught_up: bool,
    ) -> Result<Vec<Row>, Failure> {
        self.begin(route, change, has_caught_up)?.await
    }

    /// Queues the change at once, so that any later job sees it.
    pub fn begin(
        &self,
        route: &Route,
        change: Change,
        has_caught_up: bool,
    ) -> Result<impl Future<Output = Result<Vec<Row>, Failure>>, Failure> {
        let (pair, peer) = (route.pair.clone(), route.peer.clone());
        self.queue(move |table| Chapter { table, pair: &pair, peer: &peer, has_caught_up }.apply(change))
    }

    /// Returns its place.
    pub async fn owe(&self, route: &Route, duty: Duty) -> Result<i64, Failure> {
        let (pair, peer, keep_s) = (route.pair.clone(), route.peer.clone(), route.keep_s());
        self.run(move |table| table.owe(&pair, &peer, &duty, keep_s)).await
    }

    /// Ends once the work is durable. After a failure, it may have been done all the same.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Table) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, Failure> {
        self.queue(work)?.await
    }

    fn queue<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Table) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<impl Future<Output = Result<T, Failure>>, Failure> {
        let (answer, outcome) = oneshot::channel();
        let job: Job = Box::new(|table| {
            let done = work(table)?;
            Ok(Box::new(|| drop(answer.send(done))))
        });
        self.jobs()(job).then_some(()).ok_or(Failure::OVERLOADED)?;
        Ok(async { outcome.await.or(Err(Failure::OVERLOADED)) })
    }

    fn jobs(&self) -> &Submit {
        self.jobs.get_or_init(|| {
            let (sender, jobs) = sync_channel(MAX_WAITING_JOBS);
            let (path, losses, mut is_damaged) = (self.path.clone(), self.losses.clone(), false);
            let (failure, sealing) = (self.failure.clone(), self.sealing.clone());
            std::thread::spawn(move || {
                while let Err(cause) = keep(&path, &sealing, is_damaged, &jobs, &losses) {
                    tracing::error!("{}: {cause}", path.display());
                    if let Some(ErrorCode::SystemIoFailure | ErrorCode::DiskFull) = cause.sqlite_error_code()
                    {
                        return drop(failure.set(cause.to_string()));
                    }
                    // A row is written twice only if an index has lost it.
                    is_damaged = matches!(
                        cause.sqlite_error_code(),
                        Some(ErrorCode::DatabaseCorrupt | ErrorCode::ConstraintViolation)
                    );
                    losses.fetch_add(1, SeqCst);
                    std::thread::sleep(TICK);
                    jobs.try_iter().for_each(drop);
                }
            });
            self.opened.notify_one();
            Box::new(move |job| sender.try_send(job).is_ok())
        })
    }
}

/// One commit serves all the jobs that are waiting.
fn keep(
    path: &Path,
    sealing: &Sealing,
    is_damaged: bool,
    jobs: &Receiver<Job>,
    losses: &AtomicU64,
) -> rusqlite::Result<()> {
    let (mut database, mut ticked) = (Connection::open(path)?, Instant::now());
    if is_damaged {
        database.execute_batch("REINDEX")?;
    }
    let (seal, mut gathering) = (Table::prepare(&database, sealing)?, Duration::ZERO);
    loop {
        let first = match jobs.recv_timeout(TICK.saturating_sub(ticked.elapsed())) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            first => first.ok(),
        };
        // Time that a pause has cost is never made up, since that would age the rows which came after it.
        let has_ticked = ticked.elapsed() >= TICK;
        if has_ticked {
            ticked = Instant::now();
        }
        let (closes, changes) = (Instant::now() + gathering, database.total_changes());
        let next = || jobs.recv_timeout(closes.saturating_duration_since(Instant::now())).ok();
        let waiting = first.into_iter().chain(std::iter::from_fn(next).take(256));
        let answers = commit(&mut database, &seal, waiting, has_ticked, losses)?;
        if database.total_changes() != changes {
            gathering = (closes.elapsed() / GATHERING_PER_SYNC).min(LONGEST_GATHERING);
        }
        sealing.rewrap(&database)?;
        answers.into_iter().for_each(|answer| answer());
    }
}

/// A job that meets a damaged row gets no answer.
fn commit(
    database: &mut Connection,
    seal: &Seal,
    jobs: impl Iterator<Item = Job>,
    has_ticked: bool,
    losses: &AtomicU64,
) -> rusqlite::Result<Vec<Answer>> {
    let (transaction, mut answers) = (database.transaction()?, Vec::new());
    let table = Table::of(&transaction, seal)?;
    for job in jobs {
        let answer = job(&table)?;
        match table.has_lost_a_row.take() {
            true => _ = losses.fetch_add(1, SeqCst),
            false => answers.push(answer),
        }
    }
    if has_ticked {
        table.tick()?;
    }
    transaction.commit().map(|()| answers)
}
