//! Accepts connections from callers who have yet to prove who they are, without letting them use up the process.

use std::collections::{BTreeMap, HashMap};
use std::io::{Error, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use crate::lock;

/// A stranger has this long to begin, and then this long in all. Until one has had that, newcomers wait to be
/// accepted. Addresses do not take turns at that, so silent callers must not hold it up.
const GRACE_TO_BEGIN: Duration = Duration::from_millis(10);
const GRACE: Duration = Duration::from_millis(250);
const WARN_EVERY: Duration = Duration::from_secs(1);

/// Each address's connections, oldest first.
type Places = HashMap<IpAddr, BTreeMap<(Instant, u64), Place>>;

struct Place {
    has_begun: Arc<AtomicBool>,
    /// Dropping it ends the connection.
    _keep_open: oneshot::Sender<()>,
}

/// When all places are taken, the address that has the most loses its oldest. So callers that stall cannot keep
/// out those that do not, and a flood hurts only the address that it comes from.
pub struct Strangers {
    listener: TcpListener,
    places: Arc<Mutex<Places>>,
    most: usize,
    free: Arc<Semaphore>,
    accepted: u64,
}

impl Strangers {
    pub fn new(listener: TcpListener, most: usize) -> Self {
        Self { listener, places: Arc::default(), most, free: Semaphore::new(most).into(), accepted: 0 }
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
        let (key, (_keep_open, evicted)) = ((Instant::now(), self.accepted), oneshot::channel());
        let has_begun = Arc::<AtomicBool>::default();
        let place = Place { has_begun: has_begun.clone(), _keep_open };
        lock(&self.places).entry(address.ip()).or_default().insert(key, place);
        (
            stream,
            Stranger {
                address,
                has_begun,
                key,
                places: self.places.clone(),
                most: self.most,
                evicted,
                _room,
            },
        )
    }

    async fn make_room(&self) -> OwnedSemaphorePermit {
        let free = async || self.free.clone().acquire_owned().await.expect("it is never closed");
        if self.free.available_permits() == 0
            && let Some((address, key)) = self.oldest_of_fullest()
        {
            let has_begun = || {
                let places = lock(&self.places);
                places
                    .get(&address)
                    .and_then(|held| held.get(&key))
                    .is_some_and(|it| it.has_begun.load(Ordering::Relaxed))
            };
            if let Ok(room) = timeout_at(key.0 + GRACE_TO_BEGIN, free()).await {
                return room;
            }
            if has_begun()
                && let Ok(room) = timeout_at(key.0 + GRACE, free()).await
            {
                return room;
            }
            vacate(&self.places, address, key);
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
    /// Set it once the caller has said something that takes time to answer.
    pub(crate) has_begun: Arc<AtomicBool>,
    key: (Instant, u64),
    places: Arc<Mutex<Places>>,
    most: usize,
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
            ended = tokio::time::timeout(patience, exchange) => ended.map_err(|_| {
                Error::new(ErrorKind::TimedOut, format!("it took too long: the limit is {patience:?}"))
            }),
            _ = &mut self.evicted => Err(Error::other(format!(
                "too many connections are waiting to be identified: the limit is {}", self.most
            ))),
        }
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        vacate(&self.places, self.address.ip(), self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a newcomer waits for the only place.
    async fn wait_behind_one_that(has_begun: bool) -> Duration {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _callers =
            [(); 2].map(|()| std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let mut strangers = Strangers::new(listener, 1);
        let ((_, first), began) = (strangers.accept().await, Instant::now());
        first.has_begun.store(has_begun, Ordering::Relaxed);
        tokio::spawn(first.allow(Duration::from_secs(60), std::future::pending::<()>()));
        strangers.accept().await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_stranger_that_is_turned_away_has_its_limit_named() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _callers =
            [(); 2].map(|()| std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let mut strangers = Strangers::new(listener, 1);
        let stall =
            |(_, it): (_, Stranger), s| it.allow(Duration::from_secs(s), std::future::pending::<()>());
        let crowded_out = tokio::spawn(stall(strangers.accept().await, 1 << 20));
        let slow = stall(strangers.accept().await, 10).await;
        assert!(crowded_out.await.unwrap().unwrap_err().to_string().ends_with("the limit is 1"));
        assert!(slow.unwrap_err().to_string().ends_with("the limit is 10s"));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_stranger_that_has_begun_holds_up_newcomers() {
        assert!(wait_behind_one_that(false).await <= 2 * GRACE_TO_BEGIN);
        assert!(wait_behind_one_that(true).await >= GRACE);
    }
}
