//! Kept connections to one server, each with one call at a time.

use std::io;
use std::sync::Mutex;
use std::time::Duration;

use keybraid_etsi::{ClientError, Connection, Endpoint, Reply, Request};
use keybraid_tls::Identity;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::lock;

const MAX_CONNECTIONS: usize = 256;
const MAX_REPLY_BYTES: usize = 512 << 10;
/// After this the server's certificate is checked again.
const MAX_AGE: Duration = Duration::from_secs(60);
/// A longer silence means a dead connection.
const PATIENCE: Duration = Duration::from_secs(2);

pub struct Lines {
    idle: Mutex<Vec<(Instant, Connection)>>,
    room: Semaphore,
}

impl Default for Lines {
    fn default() -> Self {
        Self { idle: Mutex::default(), room: Semaphore::new(MAX_CONNECTIONS) }
    }
}

impl Lines {
    /// Nothing is sent to a server that `is_expected` refuses. If a kept connection has died, the server may get the
    /// request twice.
    pub async fn send(
        &self,
        endpoint: impl FnOnce() -> Result<Endpoint, ClientError>,
        is_expected: impl FnOnce(&Identity) -> bool,
        request: &Request,
    ) -> Result<Reply, ClientError> {
        let call = async {
            let _room = self.room.acquire().await;
            if let Some(kept) = self.take() {
                match self.send_on(kept, request).await {
                    Err(ClientError::Io(_)) => {}
                    outcome => return outcome,
                }
            }
            let connection = endpoint()?.with_reply_limit(MAX_REPLY_BYTES).connect().await?;
            let server = connection.peer().map_err(io::Error::other)?;
            if !is_expected(&server) {
                return Err(io::Error::other(format!("{server} is not who should be at that address")).into());
            }
            self.send_on((Instant::now(), connection), request).await
        };
        timeout(PATIENCE, call).await.inspect_err(|_| self.close())?
    }

    pub fn close(&self) {
        lock(&self.idle).clear();
    }

    fn take(&self) -> Option<(Instant, Connection)> {
        let mut idle = lock(&self.idle);
        idle.retain(|(opened, _)| opened.elapsed() < MAX_AGE);
        idle.pop()
    }

    async fn send_on(
        &self,
        mut line: (Instant, Connection),
        request: &Request,
    ) -> Result<Reply, ClientError> {
        let reply = line.1.send(request).await?;
        if line.1.is_reusable() {
            lock(&self.idle).push(line);
        }
        Ok(reply)
    }
}
