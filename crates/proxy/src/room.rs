//! Where connections run, and how many may.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::available_parallelism;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A line, a listener, and a connection to each machine of the node.
const FILES_PER_PAIR: usize = 4;
const OTHER_FILES: usize = 128;
const MOST_HANDSHAKES: usize = 8192;

/// Connections that pile up in a pause must leave the files with which the next key is fetched.
pub struct Room {
    /// Their threads are their own, so that no rekey waits behind a thousand busy streams.
    carriers: Vec<Carrier>,
    files: usize,
    limit: AtomicUsize,
    taken: AtomicUsize,
}

/// One thread. A connection stays on it, since moving one costs more wake-ups than it saves.
struct Carrier {
    runtime: Handle,
    connections: AtomicUsize,
    /// Dropping it ends the thread.
    _lease: oneshot::Sender<()>,
}

impl Carrier {
    fn start() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (lease, ended)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name("streams".into()).spawn(move || runtime.block_on(ended))?;
        Ok(Self { runtime: handle, connections: 0.into(), _lease: lease })
    }
}

struct Seat(Arc<Room>, usize);

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.taken.fetch_sub(1, Relaxed);
        self.0.carriers[self.1].connections.fetch_sub(1, Relaxed);
    }
}

impl Room {
    pub fn new() -> io::Result<Arc<Self>> {
        let carriers =
            (0..available_parallelism()?.get()).map(|_| Carrier::start()).collect::<Result<_, _>>()?;
        let files = rlimit::Resource::NOFILE.get_soft()?.try_into().unwrap_or(usize::MAX);
        Ok(Arc::new(Self { carriers, files, limit: 0.into(), taken: 0.into() }))
    }

    pub fn max_handshakes(&self) -> usize {
        MOST_HANDSHAKES.min(self.files / 16)
    }

    /// How many connections fit beside so many pairs.
    pub fn limit_for(&self, pairs: usize) -> usize {
        self.files.saturating_sub(OTHER_FILES + self.max_handshakes() + FILES_PER_PAIR * pairs) / 2
    }

    pub fn set_limit(&self, limit: usize) {
        self.limit.store(limit, Relaxed);
    }

    /// Moves a connection to the carriers' threads, if there is room.
    pub fn run<F>(
        self: &Arc<Self>,
        socket: TcpStream,
        work: impl FnOnce(TcpStream) -> F + Send + 'static,
    ) -> io::Result<()>
    where
        F: Future<Output = ()> + Send,
    {
        let quietest = self.carriers.iter().enumerate().min_by_key(|(_, it)| it.connections.load(Relaxed));
        let (place, carrier) = quietest.expect("a machine has a core");
        carrier.connections.fetch_add(1, Relaxed);
        let (before, seat) = (self.taken.fetch_add(1, Relaxed), Seat(self.clone(), place));
        if before >= self.limit.load(Relaxed) {
            return Err(io::Error::other(format!(
                "the limit on open files allows only {before} connections"
            )));
        }
        let socket = socket.into_std()?;
        carrier.runtime.spawn(async move {
            if let Ok(socket) = TcpStream::from_std(socket) {
                work(socket).await;
            }
            drop(seat);
        });
        Ok(())
    }
}
