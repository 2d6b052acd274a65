//! The thread that waits for the disk, so that the engine never does.

use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use keybraid_core::{Batch, Input};
use keybraid_store::{Store, StoreError, audit};

use super::handle::{DiskFailure, EngineHandle, Event};

pub enum Job {
    Commit(Batch),
    Load,
    Note(audit::Event),
    NoteRollback,
    NoteStop,
}

pub struct Disk {
    jobs: mpsc::Sender<Job>,
    thread: JoinHandle<Result<(), StoreError>>,
}

impl Disk {
    pub fn start(store: Store, engine: EngineHandle) -> std::io::Result<Self> {
        let (jobs, queue) = mpsc::channel();
        let thread = thread::Builder::new().name("disk".into()).spawn(move || {
            let outcome = queue.into_iter().try_for_each(|job| match job {
                Job::Commit(batch) => store.commit(&batch).map(|()| engine.input(Input::Synced)),
                Job::Load => store.records().map(|all| engine.tell(keybraid_core::Event::Loaded(all))),
                Job::Note(event) => store.audit().record([event]),
                Job::NoteRollback => store.note_rollback(),
                Job::NoteStop => store.note_stop(),
            });
            outcome.inspect_err(|error| engine.send(Event::DiskFailed(DiskFailure(error.clone()))))
        })?;
        Ok(Self { jobs, thread })
    }

    pub fn submit(&self, job: Job) {
        // If the thread has ended, word of why is on its way to the engine.
        let _ = self.jobs.send(job);
    }

    /// Waits for the last write, and for the store to erase what is due.
    pub fn close(self) -> Result<(), DiskFailure> {
        drop(self.jobs);
        self.thread.join().expect("the disk's thread does not panic").map_err(DiskFailure)
    }
}
