//! Where connections run, and how many may.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::available_parallelism;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::metrics::{Counts, Labels};

/// A line, and a connection to each machine of the node.
const FILES_PER_PAIR: usize = 3;
/// A runtime's own.
const FILES_PER_CARRIER: usize = 4;
const OTHER_FILES: usize = 120;
const MOST_HANDSHAKES: usize = 8192;

/// Connections that pile up in a pause must leave the files with which the next key is fetched.
pub struct Room {
    /// Their threads are their own, so that no rekey waits behind a thousand busy streams.
    carriers: Vec<Carrier>,
    files: usize,
    seats: Mutex<Seats>,
}

/// About half are set aside for the pairs in equal parts, so that none can shut another out. The rest go to any.
#[derive(Default)]
struct Seats {
    limit: usize,
    own_part: usize,
    common: usize,
    by_pair: HashMap<Labels, usize>,
    taken: usize,
    /// By pairs whose own part is full.
    common_taken: usize,
}

impl Seats {
    fn divide(&mut self, limit: usize, pairs: usize) {
        let own_part = (limit / 2).div_ceil(pairs.max(1)).min(limit / pairs.max(1));
        (self.limit, self.own_part, self.common) = (limit, own_part, limit - own_part * pairs);
        self.common_taken = self.by_pair.values().map(|held| held.saturating_sub(own_part)).sum();
    }

    /// The error is how many the pair has.
    fn take(&mut self, pair: &Labels) -> Result<(), usize> {
        let held = self.by_pair.get(pair).copied().unwrap_or(0);
        let is_common = held >= self.own_part;
        // After a reload, others may still hold what is now this pair's.
        if self.taken >= self.limit || is_common && self.common_taken >= self.common {
            return Err(held);
        }
        self.by_pair.insert(pair.clone(), held + 1);
        self.taken += 1;
        self.common_taken += usize::from(is_common);
        Ok(())
    }

    fn give_back(&mut self, pair: &Labels) {
        let held = self.by_pair.get_mut(pair).expect("it has taken one");
        self.taken -= 1;
        self.common_taken -= usize::from(*held > self.own_part);
        *held -= 1;
        if *held == 0 {
            self.by_pair.remove(pair);
        }
    }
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

/// It stands for two open files.
pub struct Seat {
    room: Arc<Room>,
    pair: Labels,
    carrier: Option<usize>,
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.room.seats.lock().unwrap().give_back(&self.pair);
        self.carrier.inspect(|place| _ = self.room.carriers[*place].connections.fetch_sub(1, Relaxed));
    }
}

impl Room {
    pub fn new() -> io::Result<Arc<Self>> {
        let carriers =
            (0..available_parallelism()?.get()).map(|_| Carrier::start()).collect::<Result<_, _>>()?;
        let files = rlimit::increase_nofile_limit(u64::MAX)?.try_into().unwrap_or(usize::MAX);
        Ok(Arc::new(Self { carriers, files, seats: Mutex::default() }))
    }

    pub fn max_handshakes(&self) -> usize {
        MOST_HANDSHAKES.min(self.files / 16)
    }

    /// How many connections fit beside so many pairs and listeners.
    pub fn limit_for(&self, pairs: usize, listeners: usize) -> usize {
        let fixed = OTHER_FILES + FILES_PER_CARRIER * self.carriers.len() + self.max_handshakes();
        self.files.saturating_sub(fixed + FILES_PER_PAIR * pairs + listeners) / 2
    }

    pub fn seat(self: &Arc<Self>, pair: &Counts) -> io::Result<Seat> {
        self.seats.lock().unwrap().take(&pair.labels).map_err(|held| {
            io::Error::other(format!("the limit on open files leaves this pair only {held} connections"))
        })?;
        Ok(Seat { room: self.clone(), pair: pair.labels.clone(), carrier: None })
    }

    pub fn set_limit(&self, limit: usize, pairs: usize) {
        self.seats.lock().unwrap().divide(limit, pairs);
    }

    /// Moves a connection to the carriers' threads, if there is room.
    pub fn run<F>(
        self: &Arc<Self>,
        pair: &Counts,
        socket: TcpStream,
        work: impl FnOnce(TcpStream) -> F + Send + 'static,
    ) -> io::Result<()>
    where
        F: Future<Output = ()> + Send,
    {
        let mut seat = self.seat(pair)?;
        let quietest = self.carriers.iter().enumerate().min_by_key(|(_, it)| it.connections.load(Relaxed));
        let (place, carrier) = quietest.expect("a machine has a core");
        carrier.connections.fetch_add(1, Relaxed);
        seat.carrier = Some(place);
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

#[cfg(test)]
mod tests {
    use super::*;

    fn pair(master: usize) -> Labels {
        Counts::new(&master.to_string(), "bob", "").labels.clone()
    }

    fn fill(seats: &mut Seats, master: usize) -> usize {
        (0..).take_while(|_| seats.take(&pair(master)).is_ok()).count()
    }

    /// S1980
    #[test]
    fn a_pair_that_takes_all_that_it_can_leaves_each_other_its_part() {
        for (limit, got) in [(52, &[52][..]), (52, &[39, 13]), (5, &[2, 1, 1, 1]), (2, &[2, 0, 0])] {
            let mut seats = Seats::default();
            seats.divide(limit, got.len());
            assert_eq!(Vec::from_iter((0..got.len()).map(|master| fill(&mut seats, master))), got);
        }
    }

    #[test]
    fn a_pair_that_a_reload_adds_gets_its_part_as_connections_end() {
        let mut seats = Seats::default();
        seats.divide(52, 1);
        assert_eq!(fill(&mut seats, 0), 52);
        seats.divide(52, 2);
        assert_eq!(fill(&mut seats, 1), 0);
        (0..20).for_each(|_| seats.give_back(&pair(0)));
        assert_eq!([fill(&mut seats, 0), fill(&mut seats, 1)], [7, 13]);
    }
}
