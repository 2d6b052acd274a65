//! The three calls, made in whichever way the device understands.

use std::time::Duration;

use keybraid_core::{DeviceKey, DeviceKeyId};
use keybraid_etsi::{
    ApiError, Batch, ClientError, Endpoint, KeepAlive, Reply, Request, Status, StatusCode, extension,
};
use tokio::time::{Instant, sleep, timeout};

use crate::pace::{Pace, REQUEST_TIMEOUT};

/// A request that comes too early for a device's rate limit is made again after each of these waits.
const RATE_LIMIT_WAITS_MS: [u64; 7] = [20, 40, 80, 160, 320, 640, 1280];
/// A key may arrive between a refused POST and the GET that follows, so once proves nothing.
const GET_ONLY_AFTER: u8 = 2;
/// GET fetches one key at a time, so POST is worth another try now and then.
const RETRY_POST_AFTER: Duration = Duration::from_secs(60);
const MAX_ID_BYTES: usize = 128;

/// What is known of whether the device takes POST.
#[derive(Clone, Copy)]
enum Post {
    Untried,
    /// It has refused, and this many times in a row has then served the same request by GET.
    Doubted(u8),
    Works,
    FailsSince(Instant),
}

pub(crate) struct Calls {
    pub http: KeepAlive,
    /// The device's name for the node at the other end.
    pub peer: String,
    post: Post,
    pace: Pace,
    /// How long the device took over the last request.
    took: Duration,
}

impl Calls {
    pub fn new(endpoint: Endpoint, peer: &str) -> Self {
        Self {
            http: KeepAlive::new(endpoint),
            peer: peer.into(),
            post: Post::Untried,
            pace: Pace::default(),
            took: Duration::ZERO,
        }
    }

    /// How many of `keys` one call may be for. A GET could draw more than one, but the far end must
    /// keep up.
    pub fn at_most(&self, keys: u32) -> u32 {
        if matches!(self.post, Post::Untried | Post::Works) { self.pace.at_most(keys) } else { 1 }
    }

    /// The device has long refused everything, so it may have been swapped for another.
    pub fn doubt_post(&mut self) {
        self.post = Post::Doubted(0);
    }

    pub async fn status(&mut self) -> Result<Status, ClientError> {
        let reply = self.send(&Request::status(&self.peer)).await?;
        served(&reply)?;
        reply.json()
    }

    pub async fn enc_keys(&mut self, count: u32, key_bytes: u32) -> Result<Vec<DeviceKey>, ClientError> {
        let get = (count == 1).then(|| Request::enc_key_by_get(&self.peer, key_bytes * 8));
        self.timed(count, Request::enc_keys(&self.peer, count, key_bytes * 8), get).await
    }

    /// For a device whose status says that fewer and shorter keys may be asked for.
    pub async fn enc_up_to(&mut self, count: u32, key_bytes: u32) -> Result<Vec<DeviceKey>, ClientError> {
        self.keys(&Request::enc_keys_with(&self.peer, count, key_bytes * 8, extension::PARTIAL, false)).await
    }

    pub async fn dec_keys(&mut self, ids: &[DeviceKeyId]) -> Result<Vec<DeviceKey>, ClientError> {
        let get = (ids.len() == 1).then(|| Request::dec_key_by_get(&self.peer, &ids[0]));
        self.timed(ids.len() as u32, Request::dec_keys(&self.peer, ids), get).await
    }

    async fn timed(
        &mut self,
        count: u32,
        post: Request,
        get: Option<Request>,
    ) -> Result<Vec<DeviceKey>, ClientError> {
        let outcome = self.post_or_get(post, get).await;
        if self.took >= REQUEST_TIMEOUT {
            self.pace.on_timeout(count);
        } else if outcome.is_ok() {
            self.pace.on_served(count, self.took);
        }
        outcome
    }

    async fn post_or_get(
        &mut self,
        post: Request,
        get: Option<Request>,
    ) -> Result<Vec<DeviceKey>, ClientError> {
        let doubts = match (self.post, &get) {
            (Post::Works, _) => return self.keys(&post).await,
            (Post::FailsSince(time), Some(get)) if time.elapsed() < RETRY_POST_AFTER => {
                return self.keys(get).await;
            }
            (Post::FailsSince(_), _) => GET_ONLY_AFTER - 1,
            (Post::Doubted(times), _) => times,
            (Post::Untried, _) => 0,
        };
        let refusal = match self.keys(&post).await {
            Err(refusal) => refusal,
            served => {
                self.post = Post::Works;
                return served;
            }
        };
        self.post = Post::Doubted(doubts);
        let keys = self.keys(&get.ok_or(refusal)?).await?;
        if !keys.is_empty() {
            self.post = match doubts + 1 {
                GET_ONLY_AFTER => Post::FailsSince(Instant::now()),
                times => Post::Doubted(times),
            };
        }
        Ok(keys)
    }

    async fn keys(&mut self, request: &Request) -> Result<Vec<DeviceKey>, ClientError> {
        let reply = self.send(request).await?;
        served(&reply)?;
        let keys = match reply.status {
            StatusCode::NO_CONTENT => Vec::new(),
            _ => reply.json::<Batch>()?.keys.unwrap_or_default(),
        };
        if keys.iter().any(|key| !(1..=MAX_ID_BYTES).contains(&key.id.len())) {
            return Err(ClientError::Malformed(format!("a key ID is empty or over {MAX_ID_BYTES} bytes")));
        }
        Ok(keys.into_iter().map(|key| DeviceKey { id: key.id.into(), bytes: key.bytes }).collect())
    }

    async fn send(&mut self, request: &Request) -> Result<Reply, ClientError> {
        let mut waits = RATE_LIMIT_WAITS_MS.into_iter();
        loop {
            let started = Instant::now();
            let outcome = timeout(REQUEST_TIMEOUT, self.http.send(request)).await;
            self.took = started.elapsed();
            let reply = outcome??;
            match waits.next().filter(|_| reply.status == StatusCode::TOO_MANY_REQUESTS) {
                Some(ms) => sleep(Duration::from_millis(ms)).await,
                None => return Ok(reply),
            }
        }
    }
}

/// A refusal carries the device's own words.
fn served(reply: &Reply) -> Result<(), ClientError> {
    match reply.status.is_success() {
        true => Ok(()),
        false => Err(ApiError::new(reply.status, format!("it says {:?}", reply.words())).into()),
    }
}
