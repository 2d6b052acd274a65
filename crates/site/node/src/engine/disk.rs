//! The threads that wait for the disk, so that the engine never does.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use keybraid_core::{Action, Batch, COMMITS_IN_FLIGHT, Input, Micros, SyncAnswer};
use keybraid_store::{Store, StoreError, audit};

use super::handle::{DiskFailure, EngineHandle, Event};
use crate::peers::Outbox;
use crate::timings::Meter;

pub enum Job {
    Commit(Batch),
    Load,
    ReadTrail { time_ms: Range<u64>, from: u64 },
    Note(audit::Event),
    NoteRollback,
    NoteStop,
}

impl From<StoreError> for DiskFailure {
    fn from(error: StoreError) -> Self {
        Self(error)
    }
}

pub struct Disk {
    jobs: mpsc::Sender<Job>,
    workers: Vec<Worker>,
    shared: Arc<Shared>,
    next_sync: Arc<Mutex<NextSync>>,
}

/// How the engine hears of it.
#[derive(Default)]
enum NextSync {
    #[default]
    Wakes,
    /// The thread that ends it sends these.
    IsQuiet(Vec<(Outbox, SyncAnswer)>),
    /// It was, and the engine has yet to ask.
    EndedAt(Micros),
}

/// A thread that does the oldest job each time that it is woken.
struct Worker {
    wake: mpsc::Sender<()>,
    jobs_owed: Arc<AtomicUsize>,
    thread: JoinHandle<Result<(), StoreError>>,
}

struct Shared {
    store: Store,
    meter: Meter,
    /// Time 0 of the core's clock.
    started: Instant,
    next_sync: Arc<Mutex<NextSync>>,
    /// Held until the job that was taken has its place in the store's order.
    queue: Mutex<mpsc::Receiver<Job>>,
}

const NO_PANIC: &str = "the disk's threads do not panic";

impl Disk {
    pub fn start(store: Store, engine: EngineHandle, started: Instant) -> std::io::Result<Self> {
        let (jobs, queue) = mpsc::channel();
        let (meter, next_sync) = (engine.meter.clone(), Arc::<Mutex<_>>::default());
        let shared = Arc::new(Shared {
            store,
            meter,
            started,
            next_sync: next_sync.clone(),
            queue: Mutex::new(queue),
        });
        let workers = (0..COMMITS_IN_FLIGHT).map(|_| Worker::start(shared.clone(), engine.clone()));
        Ok(Self { jobs, workers: workers.collect::<Result<_, _>>()?, shared, next_sync })
    }

    /// The next commit to end will not wake the engine, which must call [`end_quiet`](Self::end_quiet) before its next turn.
    pub fn keep_quiet(&self, answers: Vec<(Outbox, SyncAnswer)>) {
        *self.next_sync.lock().expect(NO_PANIC) = NextSync::IsQuiet(answers);
    }

    /// Returns when a commit has ended meanwhile, if one has.
    pub fn end_quiet(&self) -> Option<Micros> {
        match std::mem::take(&mut *self.next_sync.lock().expect(NO_PANIC)) {
            NextSync::EndedAt(at) => Some(at),
            NextSync::Wakes | NextSync::IsQuiet(_) => None,
        }
    }

    /// While syncs do not overlap, only the first thread ever wakes.
    pub fn submit(&self, job: Job) {
        let idlest =
            self.workers.iter().min_by_key(|it| it.jobs_owed.load(Relaxed)).expect("there are several");
        idlest.jobs_owed.fetch_add(1, Relaxed);
        // If a thread has ended, word of why is on its way to the engine.
        let _ = (self.jobs.send(job), idlest.wake.send(()));
    }

    /// Waits for the last write, and for the store to erase what is due.
    pub fn close(self) -> Result<(), DiskFailure> {
        let threads = Vec::from_iter(self.workers.into_iter().map(|worker| worker.thread));
        let outcomes = Vec::from_iter(threads.into_iter().map(|thread| thread.join().expect(NO_PANIC)));
        let closed = Arc::into_inner(self.shared).expect("its threads have ended").store.close();
        outcomes.into_iter().chain([closed]).try_for_each(|outcome| outcome.map_err(DiskFailure))
    }
}

impl Worker {
    fn start(shared: Arc<Shared>, engine: EngineHandle) -> std::io::Result<Self> {
        let ((wake, woken), jobs_owed) = (mpsc::channel(), Arc::<AtomicUsize>::default());
        let owed = jobs_owed.clone();
        let thread = thread::Builder::new().name("disk".into()).spawn(move || {
            let outcome = woken.into_iter().try_for_each(|()| {
                let news = shared.do_next_job()?;
                owed.fetch_sub(1, Relaxed);
                news.into_iter().for_each(|event| engine.send(event));
                Ok::<_, StoreError>(())
            });
            outcome.inspect_err(|error| engine.send(Event::DiskFailed(DiskFailure(error.clone()))))
        })?;
        Ok(Self { wake, jobs_owed, thread })
    }
}

impl Shared {
    /// Returns false if the engine must be woken instead.
    fn end_quietly(&self, ended: Instant) -> bool {
        let ended_at = ended.duration_since(self.started).as_micros() as Micros;
        let mut next = self.next_sync.lock().expect(NO_PANIC);
        let NextSync::IsQuiet(answers) = &mut *next else { return false };
        // They are queued under the lock, so that they go ahead of whatever the engine's next turn sends.
        let outboxes = Vec::from_iter(answers.drain(..).map(|(outbox, answer)| {
            match answer.into_action(ended_at) {
                Action::Send { bytes, .. } => outbox.hold(&bytes),
                Action::ToPartner { bytes, .. } => outbox.hold(bytes.expose()),
                _ => unreachable!("an answer is a message"),
            };
            outbox
        }));
        *next = NextSync::EndedAt(ended_at);
        drop(next);
        outboxes.iter().for_each(Outbox::write_now);
        true
    }

    fn do_next_job(&self) -> Result<Option<Event>, StoreError> {
        let (store, queue) = (&self.store, self.queue.lock().expect(NO_PANIC));
        match queue.recv().expect("a job is queued before each waking") {
            Job::Commit(batch) => {
                let began = Instant::now();
                store.commit_overlapping(&batch, || drop(queue))?;
                let ended = Instant::now();
                self.meter.sync(ended - began);
                Ok((!self.end_quietly(ended)).then_some(Event::Input(Input::Synced)))
            }
            Job::Load => store.records().map(|all| Some(Event::Machine(keybraid_core::Event::Loaded(all)))),
            Job::ReadTrail { time_ms, from } => {
                drop(queue);
                let (entries, next) = store.audit().keys(time_ms.clone(), from)?;
                Ok(Some(Event::Machine(keybraid_core::Event::TrailRead { time_ms, from, entries, next })))
            }
            Job::Note(event) => store.audit().record([event]).map(|()| None),
            Job::NoteRollback => store.audit().on_found_behind().map(|()| None),
            Job::NoteStop => store.note_stop().map(|()| None),
        }
    }
}
