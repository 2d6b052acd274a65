//! Kept connections to one server, each with one call at a time.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::BoxFuture;
use keybraid_etsi::{ClientError, Connection, Endpoint, Request, StatusCode};
use keybraid_tls::Identity;
use keybraid_types::Secret;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::lock;

pub const MAX_CONNECTIONS: usize = 256;
/// A spare connection is closed once it has had no call for this long.
const MAX_IDLE: Duration = Duration::from_secs(60);
/// A longer silence means a dead connection.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// A server that has failed to answer is passed over for this long, where there is a choice.
const SHUNNED_FOR: Duration = Duration::from_secs(30);

/// A request. Its body may hold key.
pub struct Post {
    pub path: String,
    pub body: Secret,
}

pub struct Answer {
    pub status: StatusCode,
    pub body: Secret,
}

/// Carries calls in place of HTTPS, as the fault search does.
pub trait Wire: Send + Sync {
    fn post<'a>(&'a self, url: &'a str, post: &'a Post) -> BoxFuture<'a, Result<Answer, ClientError>>;
}

pub struct Lines {
    url: String,
    max_reply_bytes: usize,
    wire: Option<Arc<dyn Wire>>,
    idle: Mutex<Vec<Line>>,
    room: Semaphore,
    failed_at: Mutex<Option<Instant>>,
}

struct Line {
    connection: Connection,
    server: Identity,
    used: Instant,
}

impl Post {
    pub fn new(path: &str, body: Vec<u8>) -> Self {
        Self { path: path.into(), body: body.into() }
    }
}

impl Lines {
    pub fn new(url: &str, max_reply_bytes: usize, wire: Option<Arc<dyn Wire>>) -> Self {
        let (idle, failed_at) = Default::default();
        Self {
            url: url.into(),
            max_reply_bytes,
            wire,
            idle,
            room: Semaphore::new(MAX_CONNECTIONS),
            failed_at,
        }
    }

    /// Nothing is sent to a server, or believed from it, unless it `is_expected` at that moment. If a kept connection
    /// has died, the server may get the request twice.
    pub async fn send(
        &self,
        endpoint: impl FnOnce() -> Result<Endpoint, ClientError>,
        is_expected: impl Fn(&Identity) -> bool,
        post: &Post,
    ) -> Result<Answer, ClientError> {
        let call = async {
            let _room = self.room.acquire().await;
            if let Some(wire) = &self.wire {
                return wire.post(&self.url, post).await;
            }
            let request = &Request::post(&post.path, post.body.expose());
            if let Some(kept) = self.take() {
                match self.send_on(kept, &is_expected, request).await {
                    Err(ClientError::Io(_)) => {}
                    outcome => return outcome,
                }
            }
            let connection = endpoint()?.with_reply_limit(self.max_reply_bytes).connect().await?;
            let server = connection.peer().map_err(io::Error::other)?;
            self.send_on(Line { connection, server, used: Instant::now() }, &is_expected, request).await
        };
        let outcome = timeout(PATIENCE, call).await.inspect_err(|_| self.close());
        *lock(&self.failed_at) = (!matches!(outcome, Ok(Ok(_)))).then(Instant::now);
        outcome?
    }

    pub fn is_silent(&self) -> bool {
        lock(&self.failed_at).is_some_and(|failed| failed.elapsed() < SHUNNED_FOR)
    }

    pub fn close(&self) {
        lock(&self.idle).clear();
    }

    fn take(&self) -> Option<Line> {
        let mut idle = lock(&self.idle);
        let latest = idle.pop();
        idle.retain(|line| line.used.elapsed() < MAX_IDLE);
        latest
    }

    async fn send_on(
        &self,
        mut line: Line,
        is_expected: &impl Fn(&Identity) -> bool,
        request: &Request,
    ) -> Result<Answer, ClientError> {
        let check = || match is_expected(&line.server) {
            true => Ok(()),
            false => Err(io::Error::other(format!("{} is not who should be at that address", line.server))),
        };
        check()?;
        let reply = line.connection.send(request).await?;
        check()?;
        if line.connection.is_reusable() {
            lock(&self.idle).push(Line { used: Instant::now(), ..line });
        }
        Ok(Answer { status: reply.status, body: reply.body().to_vec().into() })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use keybraid_https::{ServeLimits, Server, listen, response};
    use keybraid_tls::{Authority, Role, api_client, api_server};

    use super::*;

    /// P678 and A672.
    #[tokio::test]
    async fn a_connection_is_kept_for_as_long_as_its_server_is_expected() {
        let authority = Authority::create("test").unwrap();
        let own = authority.issue(Role::Node, "border", &["127.0.0.1"]).unwrap().credentials().unwrap();
        let (trust, listener) = (authority.trust().unwrap(), listen(([127, 0, 0, 1], 0).into()).unwrap());
        let url = format!("https://{}", listener.local_addr().unwrap());
        let server = Server::new(api_server(&own, &trust).unwrap(), ServeLimits::default());
        tokio::spawn(server.serve(listener, async |_, _| response::json(StatusCode::OK, &())));

        let (lines, opened) = (Lines::new(&url, 1024, None), Cell::new(0));
        let endpoint = || {
            opened.update(|count| count + 1);
            Endpoint::new(&url, api_client(&own, &trust, Role::Node).unwrap())
        };
        let send = async |is_expected| {
            lines.send(endpoint, |_| is_expected, &Post::new("/", Vec::new())).await.is_ok()
        };
        assert!(send(true).await);
        tokio::time::pause();
        tokio::time::advance(2 * MAX_IDLE).await;
        tokio::time::resume();
        assert!(send(true).await && opened.get() == 1);
        assert!(!send(false).await);
    }
}
