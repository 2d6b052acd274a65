//! Accepts connections from strangers without letting them use up the node.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use crate::logging::Throttle;

pub async fn accept(listener: &TcpListener, log: &Throttle) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => log.warn(format!("cannot accept a connection: {error}")),
        }
        // The usual cause is a lack of file descriptors, which trying again at once will not cure.
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub async fn within<T>(limit: Duration, exchange: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(limit, exchange).await.ok().with_context(|| format!("it stalled for {limit:?}"))?
}

/// Bounds the connections that have not yet proved who they are. The oldest makes way for a new
/// one, so callers that stall cannot keep out those that do not.
pub struct Strangers {
    places: Arc<Mutex<BTreeMap<u64, oneshot::Sender<()>>>>,
    most: usize,
    patience: Duration,
}

impl Strangers {
    pub fn new(most: usize, patience: Duration) -> Self {
        Self { places: Arc::default(), most, patience }
    }

    pub fn admit<T, F>(&self, exchange: F) -> impl Future<Output = Result<T>> + use<T, F>
    where
        F: Future<Output = Result<T>>,
    {
        let (place, evicted) = oneshot::channel();
        let mut places = self.places.lock().expect("never poisoned");
        let number = places.last_key_value().map_or(0, |(last, _)| last + 1);
        places.insert(number, place);
        if places.len() > self.most {
            places.pop_first();
        }
        let (places, patience) = (self.places.clone(), self.patience);
        async move {
            tokio::select! {
                biased;
                _ = evicted => bail!("too many connections are waiting to be identified"),
                outcome = within(patience, exchange) => {
                    places.lock().expect("never poisoned").remove(&number);
                    outcome
                }
            }
        }
    }
}
