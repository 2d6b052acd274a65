//! A client as people write them without the library: it closes every connection that it gives up on.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keybraid_etsi::{ClientError, Connection, Endpoint, Reply, Request};
use keybraid_tls::ClientConfig;
use tokio::time::timeout;

const ASK_OTHER_AFTER: Duration = Duration::from_millis(50);
const MOST_IDLE: usize = 2;

/// Any number of calls may be under way, each with connections of its own.
pub(super) struct Hasty {
    machines: Vec<Arc<Machine>>,
    answered_last: AtomicUsize,
    patience: Duration,
}

struct Machine {
    endpoint: Endpoint,
    idle: Mutex<Vec<Connection>>,
    is_dialling: AtomicBool,
}

impl Hasty {
    /// `patience` is for a whole call, with any handshake.
    pub fn new(urls: &str, tls: &Arc<ClientConfig>, patience: Duration) -> Result<Self, ClientError> {
        let machine = |url| {
            let endpoint = Endpoint::new(url, tls.clone())?;
            Ok(Arc::new(Machine { endpoint, idle: Mutex::default(), is_dialling: false.into() }))
        };
        let machines = urls.split(',').map(machine).collect::<Result<_, ClientError>>()?;
        Ok(Self { machines, answered_last: 0.into(), patience })
    }

    pub async fn connect(&self) -> Result<(), ClientError> {
        for machine in &self.machines {
            machine.keep(machine.endpoint.connect().await?);
        }
        Ok(())
    }

    pub async fn send(&self, request: &Request) -> Result<Reply, ClientError> {
        let outcome = timeout(self.patience, self.ask_in_turn(request)).await;
        let usual = self.answered_last.load(Relaxed);
        self.machines.iter().enumerate().filter(|(place, _)| *place != usual).for_each(|(_, it)| it.warm());
        outcome?
    }

    /// The first success, or else the last failure.
    async fn ask_in_turn(&self, request: &Request) -> Result<Reply, ClientError> {
        let (usual, count) = (self.answered_last.load(Relaxed), self.machines.len());
        let mut unasked = (0..count).map(|nth| (usual + nth) % count);
        let mut running = FuturesUnordered::new();
        loop {
            let ask = |place: usize| async move { (place, self.machines[place].send(request).await) };
            running.extend(unasked.next().map(ask));
            match timeout(ASK_OTHER_AFTER, running.next()).await {
                Ok(Some((place, Ok(reply)))) if reply.status.is_success() => {
                    self.answered_last.store(place, Relaxed);
                    return Ok(reply);
                }
                Ok(Some((_, failure))) if running.is_empty() && unasked.len() == 0 => return failure,
                _ => {}
            }
        }
    }
}

impl Machine {
    async fn send(&self, request: &Request) -> Result<Reply, ClientError> {
        loop {
            let kept = self.idle.lock().expect("never poisoned").pop();
            let (was_kept, mut connection) = match kept {
                Some(connection) => (true, connection),
                None => (false, self.endpoint.connect().await?),
            };
            match connection.send(request).await {
                Err(_) if was_kept => {}
                outcome => return outcome.inspect(|_| self.keep(connection)),
            }
        }
    }

    fn keep(&self, connection: Connection) {
        let mut idle = self.idle.lock().expect("never poisoned");
        if idle.len() < MOST_IDLE {
            idle.push(connection);
        }
    }

    /// Dials at once if there is no spare connection.
    fn warm(self: &Arc<Self>) {
        if self.idle.lock().expect("never poisoned").is_empty() && !self.is_dialling.swap(true, Relaxed) {
            let machine = self.clone();
            tokio::spawn(async move {
                if let Ok(connection) = machine.endpoint.connect().await {
                    machine.keep(connection);
                }
                machine.is_dialling.store(false, Relaxed);
            });
        }
    }
}
