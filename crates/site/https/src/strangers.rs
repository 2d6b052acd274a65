//! Accepts connections from callers who have yet to prove who they are, without letting them use up the process.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use crate::lock;

/// A stranger keeps its place this long. Until one has had that, newcomers wait to be accepted.
const GRACE: Duration = Duration::from_millis(250);
const WARN_EVERY: Duration = Duration::from_secs(1);

/// Each address's connections, oldest first. Dropping a sender ends that connection.
type Places = HashMap<IpAddr, BTreeMap<(Instant, u64), oneshot::Sender<()>>>;

/// When all places are taken, the address that has the most loses its oldest. So callers that stall cannot keep
/// out those that do not, and a flood hurts only the address that it comes from.
pub struct Strangers {
    listener: TcpListener,
    places: Arc<Mutex<Places>>,
    free: Arc<Semaphore>,
    accepted: u64,
}

impl Strangers {
    pub fn new(listener: TcpListener, most: usize) -> Self {
        Self { listener, places: Arc::default(), free: Semaphore::new(most).into(), accepted: 0 }
    }

    /// Failures, such as running out of files, are logged and waited out.
    pub async fn accept(&mut self) -> (TcpStream, Stranger) {
        let mut warn_at = Instant::now();
        let (stream, address) = loop {
            match self.listener.accept().await {
                Ok(connection) => break connection,
                Err(cause) if Instant::now() >= warn_at => {
                    warn_at += WARN_EVERY;
                    tracing::warn!("cannot accept a connection: {cause}");
                }
                Err(_) => {}
            }
            sleep(Duration::from_millis(20)).await;
        };
        let _room = self.make_room().await;
        self.accepted += 1;
        let (key, (keep_open, evicted)) = ((Instant::now(), self.accepted), oneshot::channel());
        lock(&self.places).entry(address.ip()).or_default().insert(key, keep_open);
        (stream, Stranger { address, key, places: self.places.clone(), evicted, _room })
    }

    async fn make_room(&self) -> OwnedSemaphorePermit {
        let free = async || self.free.clone().acquire_owned().await.expect("it is never closed");
        if self.free.available_permits() == 0
            && let Some((address, key)) = self.oldest_of_fullest()
        {
            match timeout_at(key.0 + GRACE, free()).await {
                Ok(room) => return room,
                Err(_) => vacate(&self.places, address, key),
            }
        }
        free().await
    }

    fn oldest_of_fullest(&self) -> Option<(IpAddr, (Instant, u64))> {
        let places = lock(&self.places);
        let oldest =
            places.iter().filter_map(|(address, held)| Some((held.len(), *address, *held.keys().next()?)));
        oldest.min_by_key(|(held, _, key)| (usize::MAX - held, *key)).map(|(_, address, key)| (address, key))
    }
}

fn vacate(places: &Mutex<Places>, address: IpAddr, key: (Instant, u64)) {
    let mut places = lock(places);
    if places.get_mut(&address).is_some_and(|held| held.remove(&key).is_some() && held.is_empty()) {
        places.remove(&address);
    }
}

/// A connection's place, given up when dropped.
pub struct Stranger {
    pub address: SocketAddr,
    key: (Instant, u64),
    places: Arc<Mutex<Places>>,
    evicted: oneshot::Receiver<()>,
    _room: OwnedSemaphorePermit,
}

impl Stranger {
    /// Runs `exchange`, unless that takes too long or the place is needed.
    pub async fn allow<T>(
        mut self,
        patience: Duration,
        exchange: impl Future<Output = T>,
    ) -> std::io::Result<T> {
        tokio::select! {
            ended = tokio::time::timeout(patience, exchange) => Ok(ended?),
            _ = &mut self.evicted => Err(std::io::Error::other("too many connections are waiting to be identified")),
        }
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        vacate(&self.places, self.address.ip(), self.key);
    }
}
