//! One application's connection to its node.

use std::io;

use keybraid_check::Digest;
use keybraid_core::KeyId;
use keybraid_etsi::{ClientError, Connection, Endpoint, Reply, Request};
use tokio::task::JoinHandle;

/// What a history records of a key. A batch counts as one long key.
pub(super) struct Fetched {
    /// Never empty, and rising.
    pub ids: Vec<KeyId>,
    pub digest: Digest,
    pub single_path: bool,
}

pub(super) struct Application {
    endpoint: Endpoint,
    keep_alive: bool,
    open: Option<Connection>,
    /// Outlives a call that is abandoned. Otherwise a paused node would wake to a queue of dead
    /// handshakes, one for each rekey that fell due meanwhile.
    opening: Option<JoinHandle<Result<Connection, ClientError>>>,
}

impl Application {
    pub fn new(endpoint: Endpoint, keep_alive: bool) -> Self {
        Self { endpoint, keep_alive, open: None, opening: None }
    }

    /// The same identity, with no connection yet.
    pub fn twin(&self) -> Self {
        Self::new(self.endpoint.clone(), self.keep_alive)
    }

    pub async fn connect(&mut self) -> Result<(), ClientError> {
        if self.keep_alive && self.open.is_none() {
            self.open = Some(self.new_connection().await?);
        }
        Ok(())
    }

    /// Like any HTTP client, this tries once more if a kept connection turns out to have closed.
    pub async fn call(&mut self, request: &Request) -> Result<Reply, ClientError> {
        if !self.keep_alive {
            return Box::pin(self.endpoint.send(request)).await;
        }
        if let Some(connection) = self.open.take() {
            match self.call_on(connection, request).await {
                Err(ClientError::Io(_)) => {}
                answer => return answer,
            }
        }
        let connection = self.new_connection().await?;
        self.call_on(connection, request).await
    }

    /// A call whose reply must hold keys.
    pub async fn fetch(&mut self, request: &Request) -> Result<Fetched, ClientError> {
        let container = self.call(request).await?.keys()?;
        let ids: Vec<_> = container.keys.iter().map(|key| KeyId(key.id)).collect();
        if ids.is_empty() || !ids.is_sorted_by(|earlier, later| earlier < later) {
            return Err(ClientError::Malformed("it has no keys, or their IDs do not rise".into()));
        }
        let keys: Vec<_> = container.keys.iter().map(|key| key.bytes.expose()).collect();
        Ok(Fetched { ids, digest: Digest::of(&keys.concat()), single_path: container.extension.single_path })
    }

    async fn call_on(&mut self, mut connection: Connection, request: &Request) -> Result<Reply, ClientError> {
        let reply = connection.send(request).await?;
        self.open = connection.is_reusable().then_some(connection);
        Ok(reply)
    }

    async fn new_connection(&mut self) -> Result<Connection, ClientError> {
        // An attempt that ended while nobody waited may have met a process that is gone by now.
        self.opening.take_if(|opening| opening.is_finished());
        let opening = self.opening.get_or_insert_with(|| {
            let endpoint = self.endpoint.clone();
            tokio::spawn(async move { endpoint.connect().await })
        });
        let opened = opening.await;
        self.opening = None;
        opened.map_err(io::Error::other)?
    }
}
