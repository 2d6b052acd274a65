//! Draws and fetches key at one device. A refused batch is halved until one key is refused, and
//! that means "no key now".

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use keybraid_core::{DeviceKey, DeviceKeyId, DeviceState, MAX_KEYS_PER_DRAW, Secret, canonical_id};
use keybraid_etsi::{ClientError, Endpoint, KeepAlive, Status};
use tokio::time::{Instant, sleep, timeout};

use crate::calls::Calls;
use crate::limits::{DeviceLimits, Profile};

/// A draw starts no request after this long, so that the other end can fetch it all in about as long.
const DRAW_TIME: Duration = Duration::from_millis(500);
/// The same for a draw that has had only refusals.
const DRY_DRAW_TIME: Duration = Duration::from_secs(30);
const FETCH_TIMEOUT: Duration = Duration::from_secs(60);
/// A key may reach this end after the other has issued it. A refused key is asked for again after
/// waits that double from the first of these to the last, which is 2.5 s in all.
const LATE_KEY_WAITS: RangeInclusive<Duration> = Duration::from_millis(5)..=Duration::from_millis(1280);
/// How stale the eavesdropping alarm may be while key flows, and while it does not.
const STATUS_AGE_FLOWING: Duration = Duration::from_secs(5);
const STATUS_AGE_DRY: Duration = Duration::from_millis(500);
const STATUS_AGE_FETCHING: Duration = Duration::from_secs(60);
/// Refusals are normal between bursts. They are logged once they have lasted this long.
const QUIET_REFUSALS: Duration = Duration::from_secs(15);
const LOG_INTERVAL: Duration = Duration::from_secs(30);

pub struct Device {
    calls: Calls,
    number: u8,
    limits: DeviceLimits,
    profile: Option<(Profile, Instant)>,
    last_key: Instant,
    /// After the last draw.
    has_more: bool,
    /// By what failed.
    last_complaints: HashMap<&'static str, Instant>,
}

impl Device {
    /// `number` tells it from the link's other devices.
    pub fn new(endpoint: Endpoint, peer_sae_id: &str, number: u8, limits: DeviceLimits) -> Self {
        Self {
            calls: Calls::new(endpoint, peer_sae_id),
            number,
            limits,
            profile: None,
            last_key: Instant::now(),
            has_more: false,
            last_complaints: HashMap::new(),
        }
    }

    /// Takes what the device has, up to `max_bytes` or one key. Failures are logged.
    pub async fn draw(&mut self, max_bytes: u32) -> Vec<DeviceKey> {
        let mut keys = Vec::new();
        self.has_more = false;
        let outcome = self.draw_into(&mut keys, max_bytes.into()).await;
        if !keys.is_empty() {
            self.last_key = Instant::now();
        }
        match outcome {
            Err(ClientError::Api(_)) if self.last_key.elapsed() < QUIET_REFUSALS => {}
            Err(cause) => self.give_up("draw", &cause),
            Ok(()) => {}
        }
        keys
    }

    /// The keys with these IDs, joined in this order. Failures are logged.
    pub async fn fetch(&mut self, ids: &[DeviceKeyId]) -> Option<Secret> {
        let outcome =
            timeout(FETCH_TIMEOUT, self.try_fetch(ids)).await.unwrap_or_else(|late| Err(late.into()));
        let bytes = outcome.inspect_err(|cause| self.give_up("fetch", cause)).ok()?;
        self.last_key = Instant::now();
        Some(bytes)
    }

    /// As of its last status.
    pub fn state(&self) -> DeviceState {
        let profile = self.known_profile();
        DeviceState {
            number: self.number,
            store_bytes: profile.map_or(0, |profile| profile.largest_claim_bytes),
            eavesdropping: profile.is_some_and(|profile| profile.eavesdropping),
            has_more: self.has_more,
            ..DeviceState::default()
        }
    }

    pub(crate) fn known_profile(&self) -> Option<Profile> {
        self.profile.map(|(profile, _)| profile)
    }

    pub(crate) fn redirect(&mut self, endpoint: Endpoint) {
        self.calls.http = KeepAlive::new(endpoint);
    }

    async fn draw_into(&mut self, keys: &mut Vec<DeviceKey>, max_bytes: u64) -> Result<(), ClientError> {
        let max_age = match self.known_profile() {
            Some(known) if known.eavesdropping => STATUS_AGE_DRY,
            Some(known) if known.serves_partial || known.stored_bytes.is_none() => STATUS_AGE_FLOWING,
            _ => Duration::ZERO,
        };
        let profile = self.profile(max_age).await?;
        let outcome = if profile.serves_partial {
            let (count, key_bytes) = profile.batch(max_bytes, profile.max_keys);
            let served = self.calls.enc_up_to(count, key_bytes).await;
            served.and_then(|batch| take(batch, count, 1..=key_bytes, keys)).map(drop)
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
            let max_keys = self.calls.at_most(profile.max_keys);
            let (count, key_bytes) = profile.batch(batch_bytes.min(wanted), max_keys);
            let asked = u64::from(count) * u64::from(key_bytes);
            let served = self.calls.enc_keys(count, key_bytes).await;
            match served.and_then(|batch| take(batch, count, key_bytes..=key_bytes, keys)) {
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
            let out_of_time = started.elapsed() > if keys.is_empty() { DRY_DRAW_TIME } else { DRAW_TIME };
            let is_done = wanted < profile.unit_bytes.into();
            if is_done || keys.len() >= MAX_KEYS_PER_DRAW || out_of_time {
                self.has_more = !is_done && !keys.is_empty();
                return Ok(());
            }
        }
    }

    /// A refusal may mean too large a batch or too early a request. So batches grow again after a
    /// success, until a grown one is refused.
    async fn try_fetch(&mut self, ids: &[DeviceKeyId]) -> Result<Secret, ClientError> {
        let mut ceiling = self.profile(STATUS_AGE_FETCHING).await?.max_keys;
        let (mut batch_len, mut wait) = (ceiling, *LATE_KEY_WAITS.start());
        let (mut found, mut rest) = (HashMap::new(), ids);
        while let [first, after @ ..] = rest {
            if found.contains_key(&canonical_id(first)) {
                rest = after;
                continue;
            }
            let missing = rest.iter().filter(|id| !found.contains_key(&canonical_id(id)));
            let batch: Vec<_> = missing.take(self.calls.at_most(batch_len) as usize).cloned().collect();
            let refusal = match self.calls.dec_keys(&batch).await {
                Ok(keys) => {
                    found.extend(keys.into_iter().map(|key| (canonical_id(&key.id), key.bytes)));
                    if found.contains_key(&canonical_id(first)) {
                        (batch_len, wait) = ((2 * batch_len).min(ceiling), *LATE_KEY_WAITS.start());
                        continue;
                    }
                    ClientError::Malformed(format!("key {first:?} is missing"))
                }
                Err(refusal @ ClientError::Api(_)) => refusal,
                Err(cause) => return Err(cause),
            };
            if batch.len() > 1 {
                batch_len = batch.len() as u32 / 2;
                ceiling = if found.is_empty() { ceiling } else { batch_len };
            } else if LATE_KEY_WAITS.contains(&wait) {
                sleep(wait).await;
                wait *= 2;
            } else {
                return Err(refusal);
            }
        }
        let parts: Vec<_> = ids.iter().map(|id| found[&canonical_id(id)].expose()).collect();
        Ok(Secret::concat(&parts))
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
        let status = self.calls.status().await?.unwrap_or_else(|cause| {
            self.complain("status", &cause);
            Status::default()
        });
        Ok(self.profile.insert((Profile::new(&status, self.limits), Instant::now())).0)
    }

    fn give_up(&mut self, action: &'static str, cause: &ClientError) {
        if self.complain(action, cause) && self.last_key.elapsed() >= QUIET_REFUSALS {
            self.calls.doubt_post();
        }
    }

    /// Returns whether it was time to log.
    fn complain(&mut self, action: &'static str, cause: &ClientError) -> bool {
        let is_due = self.last_complaints.get(action).is_none_or(|last| last.elapsed() >= LOG_INTERVAL);
        if is_due {
            self.last_complaints.insert(action, Instant::now());
            let Calls { http, peer, .. } = &self.calls;
            tracing::warn!(device = %http.endpoint, peer, "device {action} failed: {cause}");
        }
        is_due
    }
}

/// Checks a reply against its request, adds its keys, and returns how many came.
fn take(
    batch: Vec<DeviceKey>,
    count: u32,
    sizes: RangeInclusive<u32>,
    keys: &mut Vec<DeviceKey>,
) -> Result<u32, ClientError> {
    if let Some(odd) = batch.iter().find(|key| !sizes.contains(&(key.bytes.len() as u32))) {
        let (got, asked) = (odd.bytes.len() * 8, sizes.end() * 8);
        return Err(ClientError::Malformed(format!("a key has {got} bits, not {asked}; set key_bits")));
    }
    if batch.len() > count as usize {
        return Err(ClientError::Malformed("it has more keys than were asked for".into()));
    }
    let got = batch.len() as u32;
    keys.extend(batch);
    Ok(got)
}
