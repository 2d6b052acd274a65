//! Where connections run, and how many may.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::net::TcpStream;
use tokio::runtime::Handle;

/// A line, a listener, and a connection to each machine of the node.
const FILES_PER_PAIR: usize = 4;
const OTHER_FILES: usize = 128;
const MOST_HANDSHAKES: usize = 8192;

/// Connections that pile up in a pause must leave the files with which the next key is fetched.
pub struct Room {
    /// Their threads are their own, so that no rekey waits behind a thousand busy streams.
    carriers: Handle,
    files: usize,
    limit: AtomicUsize,
    taken: AtomicUsize,
}

struct Seat(Arc<Room>);

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.taken.fetch_sub(1, Relaxed);
    }
}

impl Room {
    pub fn new(carriers: Handle) -> io::Result<Arc<Self>> {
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
        let (before, seat) = (self.taken.fetch_add(1, Relaxed), Seat(self.clone()));
        if before >= self.limit.load(Relaxed) {
            return Err(io::Error::other(format!(
                "the limit on open files allows only {before} connections"
            )));
        }
        let socket = socket.into_std()?;
        self.carriers.spawn(async move {
            if let Ok(socket) = TcpStream::from_std(socket) {
                work(socket).await;
            }
            drop(seat);
        });
        Ok(())
    }
}
