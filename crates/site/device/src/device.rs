//! Draws and fetches key at one device. A batch that is refused or comes back empty is halved until one key is,
//! and that means "no key now".

use std::collections::HashMap;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::time::Duration;

use keybraid_core::{
    DeviceKey, DeviceKeyId, DeviceState, FetchFailure, MAX_KEYS_PER_DRAW, Secret, canonical_id,
};
use keybraid_etsi::{ApiError, ClientError, Endpoint, Status, StatusCode};
use tokio::time::{Instant, sleep, timeout};

use crate::calls::Calls;
use crate::limits::{DeviceLimits, Profile};

/// A draw starts no request after this long, so that the other end can fetch it all in about as long.
const DRAW_TIME: Duration = Duration::from_millis(500);
/// The same for a draw that has had only refusals.
const DRY_DRAW_TIME: Duration = Duration::from_secs(30);
const FETCH_TIMEOUT: Duration = Duration::from_secs(60);
/// A key may reach this end after the other has issued it. A refused key is asked for again after
/// waits that double from the first of these to the last. A longer one would let a small store overflow.
const LATE_KEY_WAITS: RangeInclusive<Duration> = Duration::from_millis(5)..=Duration::from_millis(160);
const LATEST_KEY: Duration = Duration::from_millis(2500);
/// A device that overstates its batch limit costs a fetch one refusal for this many batches.
const STEADY_BATCHES: u32 = 4;
/// How stale the eavesdropping alarm may be while key flows, and while it does not.
const STATUS_AGE_FLOWING: Duration = Duration::from_secs(5);
const STATUS_AGE_DRY: Duration = Duration::from_millis(500);
const STATUS_AGE_FETCHING: Duration = Duration::from_secs(60);
/// While a store has a backlog, only its count shows whether the device still makes key.
const STATUS_AGE_BACKLOG: Duration = Duration::from_secs(1);
/// A store that lasts longer than this needs no more draws than the link does.
const ROOMY_STORE: Duration = Duration::from_secs(10);
/// The limits on how often a small store is emptied. One of unknown size gets the first.
const DRAIN_PERIODS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_millis(20));
/// Refusals are normal between bursts. They are logged once they have lasted this long.
const QUIET_REFUSALS: Duration = Duration::from_secs(15);
const LOG_INTERVAL: Duration = Duration::from_secs(30);
const TLS_NEEDS: &str = ". If every call fails so, check the device's TLS settings. It needs TLS 1.3, or 1.2 with ECDHE \
    and AES-GCM or ChaCha20: cipher suites with CBC or RSA key exchange are not supported";

/// What tells a device from others. The members are as in [`DeviceState`].
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceName {
    pub number: u8,
    pub generation: u32,
    pub series: u64,
}

pub struct Device {
    calls: Calls,
    name: DeviceName,
    limits: DeviceLimits,
    profile: Option<(Profile, Instant)>,
    /// It has served its status in this run, and no key since that last failed.
    has_status: bool,
    is_status_failing: bool,
    last_key: Instant,
    /// After the last draw.
    has_more: bool,
    /// What its status counted before the last draw.
    last_count: Option<u64>,
    /// By what failed.
    last_complaints: HashMap<&'static str, Instant>,
}

impl Device {
    pub fn new(endpoint: Endpoint, peer_sae_id: &str, name: DeviceName, limits: DeviceLimits) -> Self {
        Self {
            calls: Calls::new(endpoint, peer_sae_id),
            name,
            limits,
            has_status: false,
            is_status_failing: false,
            profile: None,
            last_key: Instant::now(),
            has_more: false,
            last_count: None,
            last_complaints: HashMap::new(),
        }
    }

    /// Takes what the device has, up to `max_bytes` or one key. For 0 bytes it only reads the status.
    /// Failures are logged.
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
    pub async fn fetch(&mut self, ids: &[DeviceKeyId]) -> Result<Secret, FetchFailure> {
        let outcome =
            timeout(FETCH_TIMEOUT, self.try_fetch(ids)).await.unwrap_or_else(|late| Err(late.into()));
        match outcome.inspect_err(|cause| self.give_up("fetch", cause)) {
            Ok(bytes) => {
                self.last_key = Instant::now();
                self.has_status &= !self.is_status_failing;
                Ok(bytes)
            }
            Err(cause) => Err(self.judge(&cause).await),
        }
    }

    /// Devices differ in how they refuse a key that they no longer have. One that is out of service, or shuts this node
    /// out, refuses its status in the same way, and then the other end's backlog is good.
    async fn judge(&mut self, failure: &ClientError) -> FetchFailure {
        let refusal = match failure {
            ClientError::Api(ApiError {
                status: StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS,
                ..
            }) => return FetchFailure::Other,
            ClientError::Api(ApiError { status, .. }) => Some(*status).filter(StatusCode::is_client_error),
            ClientError::Malformed(_) => None,
            _ => return FetchFailure::Other,
        };
        let status = self.calls.status().await;
        let Some(refusal) = refusal else {
            return if status.is_ok() { FetchFailure::Doubtful } else { FetchFailure::Other };
        };
        let is_alike = matches!(status, Err(ClientError::Api(ApiError { status, .. })) if status == refusal);
        let is_out = is_alike
            && (self.has_status || matches!(refusal, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN));
        if is_out { FetchFailure::Other } else { FetchFailure::Lacking }
    }

    /// As of its last status and draw, on a link whose nominal rate is `bytes_per_s`.
    pub fn state(&self, bytes_per_s: u64) -> DeviceState {
        let (DeviceName { number, generation, series }, profile) = (self.name, self.known_profile());
        let drain_period = profile.and_then(|profile| drain_period(profile.store_bytes, bytes_per_s));
        DeviceState {
            number,
            generation,
            series,
            store_bytes: profile.map_or(0, |profile| profile.largest_claim_bytes),
            stored_bytes: profile.and_then(|profile| profile.stored_bytes),
            draw_every: drain_period.map(|period| period.as_micros() as u64),
            eavesdropping: profile.is_some_and(|profile| profile.eavesdropping),
            has_more: self.has_more,
        }
    }

    fn known_profile(&self) -> Option<Profile> {
        self.profile.map(|(profile, _)| profile)
    }

    pub(crate) fn redirect(&mut self, endpoint: Endpoint) {
        self.calls.http.redirect(endpoint);
    }

    async fn draw_into(&mut self, keys: &mut Vec<DeviceKey>, max_bytes: u64) -> Result<(), ClientError> {
        if max_bytes == 0 {
            return self.profile(STATUS_AGE_DRY).await.map(drop);
        }
        let max_age = match self.known_profile() {
            Some(known) if known.eavesdropping => STATUS_AGE_DRY,
            Some(known) if known.serves_partial && known.stored_bytes > Some(0) => STATUS_AGE_BACKLOG,
            Some(known) if known.serves_partial || known.stored_bytes.is_none() => STATUS_AGE_FLOWING,
            _ => Duration::ZERO,
        };
        let profile = self.profile(max_age).await?;
        let outcome = if profile.serves_partial {
            let (count, key_bytes) = profile.batch(max_bytes, profile.max_keys);
            let served = self.calls.enc_up_to(count, key_bytes).await;
            served.and_then(|batch| self.take(batch, count, 1..=key_bytes, keys)).map(drop)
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
        // No count is taken at its word: some devices never count, and some stop at a number of their own.
        // So a count that is the same as last time is read again, once that much has been drawn.
        let (mut wanted, mut counted) = (max_bytes, profile.counted_bytes());
        let is_stuck = std::mem::replace(&mut self.last_count, counted) == counted;
        let mut batch_bytes = profile.stored_bytes.unwrap_or(wanted);
        let started = Instant::now();
        // The bytes of the last refused batch that smaller ones have not yet made up.
        let mut refused = None;
        loop {
            let max_keys = self.calls.at_most(profile.max_keys);
            let (count, key_bytes) =
                profile.batch(batch_bytes.min(wanted).min(counted.unwrap_or(wanted)), max_keys);
            let asked = u64::from(count) * u64::from(key_bytes);
            let served = self.calls.enc_keys(count, key_bytes).await;
            match served.and_then(|batch| self.take(batch, count, key_bytes..=key_bytes, keys)) {
                Ok(0) | Err(ClientError::Api(_)) if asked > profile.unit_bytes.into() => {
                    (batch_bytes, refused) = (asked / 2, Some(asked));
                }
                Ok(0) => return Ok(()),
                Err(cause) => return Err(cause),
                // A short reply may be all that one holds, so it does not show that the store is empty.
                Ok(got) => {
                    let got_bytes = u64::from(got) * u64::from(key_bytes);
                    wanted = wanted.saturating_sub(got_bytes);
                    counted = counted.map(|bytes| bytes.saturating_sub(got_bytes));
                    refused = refused.map(|bytes: u64| bytes.saturating_sub(got_bytes));
                    if refused == Some(0) {
                        self.learn_batch_limit(count);
                    }
                    if refused.is_none() && got == count {
                        batch_bytes = batch_bytes.max(2 * asked);
                    }
                }
            }
            if counted.is_some_and(|left| left < profile.unit_bytes.into())
                && wanted >= profile.unit_bytes.into()
            {
                if !is_stuck || self.profile(Duration::ZERO).await?.stored_bytes < profile.stored_bytes {
                    return Ok(());
                }
                counted = None;
            }
            let out_of_time = started.elapsed() > if keys.is_empty() { DRY_DRAW_TIME } else { DRAW_TIME };
            let is_done = wanted < profile.unit_bytes.into();
            if is_done || keys.len() >= MAX_KEYS_PER_DRAW || out_of_time {
                self.has_more = !is_done && !keys.is_empty();
                return Ok(());
            }
        }
    }

    /// A refusal may mean too large a batch or too early a request, and nothing says which. So batches always
    /// grow again, but after a grown one was refused they wait for a few successes.
    async fn try_fetch(&mut self, ids: &[DeviceKeyId]) -> Result<Secret, ClientError> {
        let max_keys = self.profile(STATUS_AGE_FETCHING).await?.max_keys;
        let (mut batch_len, mut wait, mut steady_for) = (max_keys, *LATE_KEY_WAITS.start(), 0u32);
        let (mut found, mut rest, mut waited) = (HashMap::new(), ids, Duration::ZERO);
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
                        (steady_for, wait) = (steady_for.saturating_sub(1), *LATE_KEY_WAITS.start());
                        waited = Duration::ZERO;
                        if steady_for == 0 {
                            batch_len = (2 * batch_len).min(max_keys);
                        }
                        continue;
                    }
                    ClientError::Malformed(format!("key {first:?} is missing"))
                }
                Err(refusal @ ClientError::Api(_)) => refusal,
                Err(cause) => return Err(cause),
            };
            if batch.len() > 1 {
                batch_len = batch.len() as u32 / 2;
                steady_for = if found.is_empty() { 0 } else { STEADY_BATCHES };
            } else if waited < LATEST_KEY {
                sleep(wait).await;
                (waited, wait) = (waited + wait, (2 * wait).min(*LATE_KEY_WAITS.end()));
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
        let profile = match self.calls.status().await {
            Ok(status) => {
                (self.has_status, self.is_status_failing) = (true, false);
                Profile::new(&status, self.limits)
            }
            Err(ClientError::Io(silence)) if silence.kind() == ErrorKind::TimedOut => {
                return Err(silence.into());
            }
            // A device with no usable status may still serve keys. That withdraws no alarm.
            Err(cause) => {
                self.complain("status", &cause);
                self.is_status_failing = true;
                let eavesdropping = self.known_profile().is_some_and(|known| known.eavesdropping);
                Profile { eavesdropping, ..Profile::new(&Status::default(), self.limits) }
            }
        };
        Ok(self.profile.insert((profile, Instant::now())).0)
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
            let hint = if cause.suggests_a_tls_mismatch() { TLS_NEEDS } else { "" };
            tracing::warn!(device = %http.endpoint, peer, "device {action} failed: {cause}{hint}");
        }
        is_due
    }

    /// Checks a reply against its request, adds its keys, and returns how many came.
    fn take(
        &mut self,
        batch: Vec<DeviceKey>,
        count: u32,
        sizes: RangeInclusive<u32>,
        keys: &mut Vec<DeviceKey>,
    ) -> Result<u32, ClientError> {
        if let Some(odd) = batch.iter().find(|key| !sizes.contains(&(key.bytes.len() as u32))) {
            let (got, asked) = (odd.bytes.len() * 8, sizes.end() * 8);
            return Err(ClientError::Malformed(format!("a key has {got} bits, not {asked}; set key_bits")));
        }
        if let Some((Profile { stored_bytes: Some(stored), .. }, _)) = &mut self.profile {
            *stored = stored.saturating_sub(batch.iter().map(|key| key.bytes.len() as u64).sum());
        }
        if batch.len() > count as usize {
            return Err(ClientError::Malformed("it has more keys than were asked for".into()));
        }
        let got = batch.len() as u32;
        keys.extend(batch);
        Ok(got)
    }
}

/// A third of the time in which a store fills, if that is short.
fn drain_period(store_bytes: u64, bytes_per_s: u64) -> Option<Duration> {
    let (unknown, shortest) = DRAIN_PERIODS;
    let fills_in = Duration::from_millis(store_bytes.saturating_mul(1000) / bytes_per_s.max(1));
    match store_bytes {
        0 => Some(unknown),
        _ => (fills_in < ROOMY_STORE).then(|| (fills_in / 3).max(shortest)),
    }
}
