//! A node's client for the key-generating device at its end of a link.
//!
//! Devices disagree on limits and on error codes, so no code or message is given a meaning: a
//! refused batch is halved until one key is refused, and that means "no key now". A device
//! may also serve a key twice. The core catches that, since it takes a durable record.

mod limits;
mod task;

use std::collections::HashMap;
use std::time::Duration;

use keybraid_core::{DeviceKey, Secret};
use tokio::time::{Instant, timeout};
use uuid::Uuid;

use keybraid_etsi::{ClientError, Endpoint, KeepAlive, Key, Reply, Request, Status, extension};
pub use limits::DeviceLimits;
use limits::Profile;
pub use task::DeviceHandle;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// A draw starts no request after this long, so that the other end can fetch it all in about as long.
const DRAW_TIME: Duration = Duration::from_millis(500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_KEYS_PER_DRAW: usize = 1024;
/// How stale the eavesdropping alarm may be while key flows, and while it does not.
const STATUS_AGE_FLOWING: Duration = Duration::from_secs(5);
const STATUS_AGE_DRY: Duration = Duration::from_millis(500);
const STATUS_AGE_FETCHING: Duration = Duration::from_secs(60);
/// Refusals are normal between bursts. They are logged once they have lasted this long.
const QUIET_REFUSALS: Duration = Duration::from_secs(15);
const LOG_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub struct Drawn {
    pub keys: Vec<DeviceKey>,
    pub eavesdropping: bool,
}

pub struct Device {
    http: KeepAlive,
    /// The device's name for the node at the other end.
    peer: String,
    limits: DeviceLimits,
    profile: Option<(Profile, Instant)>,
    last_key: Instant,
    last_complaint: Option<Instant>,
}

impl Device {
    pub fn new(endpoint: Endpoint, peer_sae_id: &str, limits: DeviceLimits) -> Self {
        Self {
            http: KeepAlive::new(endpoint),
            peer: peer_sae_id.into(),
            limits,
            profile: None,
            last_key: Instant::now(),
            last_complaint: None,
        }
    }

    /// Takes what the device has, up to `max_bytes` or one key. Failures are logged.
    pub async fn draw(&mut self, max_bytes: u32) -> Drawn {
        let mut keys = Vec::new();
        let outcome = self.draw_into(&mut keys, max_bytes.into()).await;
        if !keys.is_empty() {
            self.last_key = Instant::now();
        }
        match outcome {
            Err(ClientError::Api(_)) if self.last_key.elapsed() < QUIET_REFUSALS => {}
            Err(cause) => self.complain("draw", &cause),
            Ok(()) => {}
        }
        Drawn { keys, eavesdropping: self.eavesdropping() }
    }

    /// The keys with these IDs, joined in this order. Failures are logged.
    pub async fn fetch(&mut self, ids: &[Uuid]) -> Option<Secret> {
        let outcome =
            timeout(FETCH_TIMEOUT, self.try_fetch(ids)).await.unwrap_or_else(|late| Err(late.into()));
        outcome.inspect_err(|cause| self.complain("fetch", cause)).ok()
    }

    async fn draw_into(&mut self, keys: &mut Vec<DeviceKey>, max_bytes: u64) -> Result<(), ClientError> {
        let max_age = match self.profile {
            Some((known, _)) if known.eavesdropping => STATUS_AGE_DRY,
            Some((known, _)) if known.serves_partial || known.stored_bytes.is_none() => STATUS_AGE_FLOWING,
            _ => Duration::ZERO,
        };
        let profile = self.profile(max_age).await?;
        let outcome = if profile.serves_partial {
            let (count, key_bytes) = profile.batch(max_bytes);
            let request = Request::enc_keys_with(&self.peer, count, key_bytes * 8, extension::PARTIAL, false);
            self.take(&request, count, 1..=key_bytes, keys).await.map(drop)
        } else {
            self.draw_in_batches(profile, keys, max_bytes).await
        };
        if keys.is_empty() && matches!(outcome, Err(ClientError::Api(_))) {
            self.profile(STATUS_AGE_DRY).await?;
        }
        outcome
    }

    async fn draw_in_batches(
        &mut self,
        profile: Profile,
        keys: &mut Vec<DeviceKey>,
        max_bytes: u64,
    ) -> Result<(), ClientError> {
        // An empty or full store is not taken at its word: some devices never count, and some stop
        // counting at their batch limit.
        let credible = profile.stored_bytes.filter(|stored| (1..profile.store_bytes).contains(stored));
        let mut wanted = credible.unwrap_or(max_bytes).min(max_bytes);
        let mut batch_bytes = profile.stored_bytes.unwrap_or(wanted);
        let started = Instant::now();
        // The bytes of the last refused batch that smaller ones have not yet made up.
        let mut refused = None;
        loop {
            let (count, key_bytes) = profile.batch(batch_bytes.min(wanted));
            let asked = u64::from(count) * u64::from(key_bytes);
            let request = Request::enc_keys(&self.peer, count, key_bytes * 8);
            match self.take(&request, count, key_bytes..=key_bytes, keys).await {
                Ok(got) if got < count => return Ok(()),
                Ok(_) => {
                    wanted = wanted.saturating_sub(asked);
                    refused = refused.map(|bytes: u64| bytes.saturating_sub(asked));
                    if refused == Some(0) {
                        self.learn_batch_limit(count);
                    }
                }
                Err(ClientError::Api(_)) if asked > profile.unit_bytes.into() => {
                    (batch_bytes, refused) = (asked / 2, Some(asked));
                }
                Err(cause) => return Err(cause),
            }
            let out_of_time = started.elapsed() > if keys.is_empty() { FETCH_TIMEOUT } else { DRAW_TIME };
            if wanted < profile.unit_bytes.into() || keys.len() >= MAX_KEYS_PER_DRAW || out_of_time {
                return Ok(());
            }
        }
    }

    /// Sends one `enc_keys`, checks the reply against it, and returns how many keys came.
    async fn take(
        &mut self,
        request: &Request,
        count: u32,
        sizes: std::ops::RangeInclusive<u32>,
        keys: &mut Vec<DeviceKey>,
    ) -> Result<u32, ClientError> {
        let batch = self.send(request).await?.keys()?.keys;
        if let Some(odd) = batch.iter().find(|key| !sizes.contains(&(key.bytes.len() as u32))) {
            let (got, asked) = (odd.bytes.len() * 8, sizes.end() * 8);
            return Err(ClientError::Malformed(format!("a key has {got} bits, not {asked}; set key_bits")));
        }
        if batch.len() > count as usize {
            return Err(ClientError::Malformed("it has more keys than were asked for".into()));
        }
        let got = batch.len() as u32;
        keys.extend(batch.into_iter().map(|Key { id, bytes }| DeviceKey { id, bytes }));
        Ok(got)
    }

    async fn try_fetch(&mut self, ids: &[Uuid]) -> Result<Secret, ClientError> {
        let mut batch_len = self.profile(STATUS_AGE_FETCHING).await?.max_keys as usize;
        let mut found = HashMap::new();
        let mut rest = ids;
        while !rest.is_empty() {
            let (batch, after) = rest.split_at(batch_len.min(rest.len()));
            match self.send(&Request::dec_keys(&self.peer, batch)).await?.keys() {
                Ok(container) => {
                    found.extend(container.keys.into_iter().map(|key| (key.id, key.bytes)));
                    rest = after;
                }
                Err(ClientError::Api(_)) if batch.len() > 1 => batch_len = batch.len() / 2,
                Err(cause) => return Err(cause),
            }
        }
        self.learn_batch_limit(batch_len as u32);
        let mut parts = Vec::new();
        for id in ids {
            parts.push(
                found.get(id).ok_or_else(|| ClientError::Malformed(format!("key {id} is missing")))?.expose(),
            );
        }
        Ok(Secret::concat(&parts))
    }

    fn eavesdropping(&self) -> bool {
        self.profile.is_some_and(|(profile, _)| profile.eavesdropping)
    }

    /// The device had the key but refused the batch. This holds until the status is next read.
    fn learn_batch_limit(&mut self, max_keys: u32) {
        if let Some((profile, _)) = &mut self.profile {
            profile.max_keys = max_keys;
        }
    }

    /// Asks for the status if what we know is older than `max_age`.
    async fn profile(&mut self, max_age: Duration) -> Result<Profile, ClientError> {
        if let Some((profile, _)) = self.profile.filter(|(_, read_at)| read_at.elapsed() < max_age) {
            return Ok(profile);
        }
        // A device with no usable status may still serve keys.
        let status: Status = self.send(&Request::status(&self.peer)).await?.json().unwrap_or_else(|cause| {
            self.complain("status", &cause);
            Status::default()
        });
        Ok(self.profile.insert((Profile::new(&status, self.limits), Instant::now())).0)
    }

    async fn send(&mut self, request: &Request) -> Result<Reply, ClientError> {
        timeout(REQUEST_TIMEOUT, self.http.send(request)).await?
    }

    fn complain(&mut self, action: &str, cause: &ClientError) {
        if self.last_complaint.is_none_or(|last| last.elapsed() >= LOG_INTERVAL) {
            self.last_complaint = Some(Instant::now());
            tracing::warn!(device = %self.http.endpoint, peer = self.peer, "device {action} failed: {cause}");
        }
    }
}
