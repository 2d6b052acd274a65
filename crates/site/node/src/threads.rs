//! The threads of a node with fast links: one for the engine and its peers, and the rest for callers.
//!
//! Each has a runtime to itself. In a shared one a connection changed cores twice a request, and its state with it.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::config::Loaded;

/// Links slower than this together cannot supply more keys than one thread can serve, and one
/// thread is the cheapest way to serve them.
const ONE_THREAD_BYTES_PER_S: u64 = 256 << 10;
/// The core runs on one thread at a time, so more than this gain nothing.
const MAX_THREADS: usize = 4;

pub fn count(config: &Loaded) -> usize {
    let topology = &config.core.topology;
    let rates =
        topology.neighbours(config.core.id).iter().map(|&(_, link)| topology.links()[link].bytes_per_s);
    let is_fast = rates.map(u64::from).sum::<u64>() > ONE_THREAD_BYTES_PER_S;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    config.settings.server.threads.unwrap_or(if is_fast { cores.min(MAX_THREADS) } else { 1 })
}

/// Unlike one of tokio's single-threaded kind, it can be given work without a system call while it is busy.
pub fn one() -> io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(1).enable_all().build()
}

pub struct ForCallers(Vec<Runtime>);

impl ForCallers {
    /// `count` includes the engine's thread.
    pub fn start(count: usize) -> io::Result<Self> {
        (1..count).map(|_| one()).collect::<io::Result<_>>().map(Self)
    }

    /// The engine has about a third of the work, so with fewer than two others its thread takes callers too.
    pub fn runtimes(&self) -> Vec<Handle> {
        let own = (self.0.len() < 2).then(Handle::current);
        self.0.iter().map(|runtime| runtime.handle().clone()).chain(own).collect()
    }
}

impl Drop for ForCallers {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}
