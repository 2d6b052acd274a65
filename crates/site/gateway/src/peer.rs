//! Another operator's gateway: who it is, how it is called, and how much it may ask for.

use std::collections::HashSet;
use std::hash::{BuildHasher, Hash};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use http::Uri;
use keybraid_etsi::{Endpoint, StatusCode};
use keybraid_https::{ServeLimits, Server};
use keybraid_tls::{
    ClientConfig, Credentials, Identity, Role, ServerConfig, Trust, gateway_client, gateway_server,
    now_unix_s,
};
use keybraid_types::Refusal;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::lines::{self, Answer, Lines, Post, Wire};
use crate::messages::{ACK_PATH, Ack};
use crate::serve::Problem;
use crate::settings::{PeerSettings, one_spelling};
use crate::share::Share;
use crate::{Failure, lock};

/// In each direction.
const MAX_KEYS_IN_FLIGHT: usize = 8192;
const MAX_VOIDS_REMEMBERED: usize = 1 << 16;
const MAX_CONNECTIONS: usize = 512;
const MAX_CALLBACK_BYTES: usize = 2048;
const MAX_BODY_BYTES: usize = 256 << 10;
const MAX_REPLY_BYTES: usize = 512 << 10;
/// How long a key, a void or an acknowledgement is tried for.
pub const PERSISTENCE: Duration = Duration::from_secs(10);

pub struct Peer {
    pub settings: PeerSettings,
    pub server: Server,
    tls: Mutex<(Arc<ClientConfig>, Trust)>,
    /// One for each of its URLs.
    lines: Vec<Lines>,
    preferred: AtomicUsize,
    /// Whether the last call to it did.
    pub is_failing: AtomicBool,
    inward: Arc<Semaphore>,
    outward: Arc<Semaphore>,
    /// A batch holds a connection to a synchronous peer until it is answered.
    lines_for_failing: Arc<Semaphore>,
    /// For voiding a failed batch at once. While a holder abroad is silent, each such call takes over a second.
    pub lines_for_voids: Semaphore,
    /// When all that it has asked for would have been within its rate.
    paid_until: Mutex<Instant>,
    /// Likewise, for its keys alone, at half of its rate. No void can take that half from them.
    half_paid_until: Mutex<Instant>,
    /// Likewise, for the voids that it has repeated.
    repeats_paid_until: Mutex<Instant>,
    /// The hashes of those that it has paid for once.
    voids: Mutex<HashSet<u64>>,
    /// For the voids that we owe it.
    pub own_voids: Share,
}

fn tls(
    settings: &PeerSettings,
    node: &Credentials,
) -> anyhow::Result<(Arc<ServerConfig>, Arc<ClientConfig>, Trust)> {
    let files = settings.cert.as_ref().zip(settings.key.as_ref());
    let special = files.map(|(cert, key)| Credentials::load(cert, key)).transpose()?;
    let (own, trust) = (special.as_ref().unwrap_or(node), Trust::load([&settings.ca])?);
    Ok((gateway_server(own, &trust)?, gateway_client(own, &trust)?, trust))
}

impl Peer {
    pub fn new(
        settings: PeerSettings,
        node: &Credentials,
        wire: Option<Arc<dyn Wire>>,
    ) -> anyhow::Result<Self> {
        let (server, client, trust) = tls(&settings, node)?;
        for url in settings.urls.iter().chain([&settings.own_url]) {
            Endpoint::new(url, client.clone())?;
        }
        let limits = ServeLimits {
            body_bytes: MAX_BODY_BYTES,
            operator_body_bytes: MAX_BODY_BYTES,
            handshakes: MAX_CONNECTIONS,
            connections: MAX_CONNECTIONS,
            connections_per_identity: MAX_CONNECTIONS / 2,
            refusal: |error| Problem::from(Failure::Invalid(error.message.into())).into(),
            ..ServeLimits::default()
        };
        Ok(Self {
            server: Server::new(server, limits),
            tls: Mutex::new((client, trust)),
            lines: settings.urls.iter().map(|url| Lines::new(url, MAX_REPLY_BYTES, wire.clone())).collect(),
            preferred: 0.into(),
            is_failing: false.into(),
            inward: Arc::new(Semaphore::new(MAX_KEYS_IN_FLIGHT)),
            outward: Arc::new(Semaphore::new(MAX_KEYS_IN_FLIGHT)),
            lines_for_failing: Arc::new(Semaphore::new(lines::MAX_CONNECTIONS / 2)),
            lines_for_voids: Semaphore::new(lines::MAX_CONNECTIONS / 8),
            paid_until: Mutex::new(Instant::now()),
            half_paid_until: Mutex::new(Instant::now()),
            repeats_paid_until: Mutex::new(Instant::now()),
            voids: Mutex::default(),
            own_voids: Share::default(),
            settings,
        })
    }

    pub fn renew(&self, node: &Credentials) -> anyhow::Result<()> {
        let (server, client, trust) = tls(&self.settings, node)?;
        self.server.set_tls(server);
        self.server.close_where(|caller| !trust.accepts(caller));
        *lock(&self.tls) = (client, trust);
        self.lines.iter().for_each(Lines::close);
        Ok(())
    }

    /// Whether a certificate has expired since its handshake, or one above it has.
    pub fn has_lapsed(&self, holder: &Identity) -> bool {
        let trust = lock(&self.tls).1.clone();
        trust.has_lapsed(holder, holder.certificate().not_before_unix_s, now_unix_s())
    }

    /// For a certificate that its CA has vouched for.
    pub fn is(&self, holder: &Identity) -> bool {
        let is_among = |names: &[String], name: &str| names.iter().any(|listed| listed == name);
        let mut names = [&holder.name].into_iter().chain(&holder.alternative_names);
        let is_named = holder.role == Role::Node
            && is_among(&self.settings.machines, &one_spelling(&holder.name))
            || names.any(|name| is_among(&self.settings.identities, name));
        is_named && !self.has_lapsed(holder)
    }

    /// Room for a call of its own about this many keys. It may be a second ahead of its rate. A pair that is failing
    /// gets neither the last half of the places nor the half of the rate that is kept for keys.
    pub fn admit(&self, keys: usize, is_failing: bool) -> Result<OwnedSemaphorePermit, Failure> {
        if is_failing {
            return match self.inward.available_permits() < MAX_KEYS_IN_FLIGHT / 2 {
                true => Err(Failure::UNREACHABLE),
                false => self.admit_on(&self.paid_until, keys),
            };
        }
        self.admit_on(&self.paid_until, keys).or_else(|_| self.admit_on(&self.half_paid_until, keys))
    }

    fn admit_on(&self, paid_until: &Mutex<Instant>, keys: usize) -> Result<OwnedSemaphorePermit, Failure> {
        if is_spent(paid_until) {
            return Err(Failure::Refused(Refusal::RateLimit));
        }
        self.inward.clone().try_acquire_many_owned(keys as u32).or(Err(Failure::OVERLOADED))
    }

    /// Only for a call that was taken, or one pair's refusals would spend the rate of all.
    pub fn charge(&self, keys: usize, is_failing: bool) {
        self.charge_to(&self.paid_until, keys);
        if !is_failing && !is_spent(&self.half_paid_until) {
            self.charge_to(&self.half_paid_until, 2 * keys);
        }
    }

    fn charge_to(&self, paid_until: &Mutex<Instant>, keys: usize) {
        let mut paid_until = lock(paid_until);
        let cost = Duration::from_secs(keys as u64) / self.settings.max_keys_per_s.get();
        *paid_until = Instant::now().max(*paid_until) + cost;
    }

    /// Admits and charges. A void is repeated for as long as a holder is silent, so repeats have a rate of their own.
    pub fn admit_void(&self, void: impl Hash, keys: usize) -> Result<OwnedSemaphorePermit, Failure> {
        let mut voids = lock(&self.voids);
        let hash = voids.hasher().hash_one(void);
        let paid_until = if voids.contains(&hash) { &self.repeats_paid_until } else { &self.paid_until };
        let room = self.admit_on(paid_until, keys)?;
        self.charge_to(paid_until, keys);
        if voids.len() == MAX_VOIDS_REMEMBERED {
            voids.clear();
        }
        voids.insert(hash);
        Ok(room)
    }

    /// Places for keys of ours. Half of them, and of the connections, are kept for the pairs that are not failing.
    pub fn room_for_ours(&self, keys: usize, is_failing: bool) -> Result<impl Sized + use<>, Failure> {
        if is_failing && self.outward.available_permits() < MAX_KEYS_IN_FLIGHT / 2 {
            return Err(Failure::UNREACHABLE);
        }
        let line = (is_failing && self.settings.synchronous)
            .then(|| self.lines_for_failing.clone().try_acquire_owned());
        let line = line.transpose().or(Err(Failure::UNREACHABLE))?;
        Ok((line, self.outward.clone().try_acquire_many_owned(keys as u32).or(Err(Failure::OVERLOADED))?))
    }

    /// Which of its machines has this callback address, and what follows that machine's URL in it.
    pub fn machine_at(&self, callback: &str) -> Result<(usize, String), Failure> {
        let mut machines = self.settings.urls.iter().enumerate();
        machines.find_map(|(machine, url)| Some((machine, rest_of_callback(url, callback)?))).ok_or_else(
            || {
                Failure::Forbidden(format!(
                    "ack_callback_url must begin with a configured address, then {ACK_PATH}"
                ))
            },
        )
    }

    pub fn own_callback(&self) -> Option<String> {
        (!self.settings.synchronous).then(|| format!("{}{ACK_PATH}", self.settings.own_url))
    }

    /// Fails if another try could do better.
    pub async fn acknowledge(&self, callback: &str, acks: &[Ack]) -> Result<(), Failure> {
        let Ok((machine, path)) = self.machine_at(callback) else { return Ok(()) };
        let request = Post::new(&path, serde_json::to_vec(acks).expect("they are plain data"));
        let reply = self.call_machine(machine, &request, |status| status.is_success()).await;
        reply
            .filter(|reply| reply.status.is_success() || is_final(reply.status))
            .map(drop)
            .ok_or(Failure::UNREACHABLE)
    }

    /// The machine that last took a call, unless it has been silent since.
    pub fn preferred(&self) -> usize {
        self.preferred.load(Relaxed)
    }

    /// A failure moves `machine` on to the next. Only silence does so for other calls too, since a refusal may be this
    /// pair's alone. A status that `is_usual` raises no warning.
    pub async fn call(
        &self,
        machine: &mut usize,
        request: &Post,
        is_usual: fn(StatusCode) -> bool,
    ) -> Option<Answer> {
        let (reply, next) =
            (self.call_machine(*machine, request, is_usual).await, (*machine + 1) % self.lines.len());
        match &reply {
            Some(reply) if reply.status.is_success() => self.preferred.store(*machine, Relaxed),
            Some(_) => *machine = next,
            None => {
                _ = self.preferred.compare_exchange(std::mem::replace(machine, next), next, Relaxed, Relaxed)
            }
        }
        reply
    }

    async fn call_machine(
        &self,
        machine: usize,
        request: &Post,
        is_usual: fn(StatusCode) -> bool,
    ) -> Option<Answer> {
        let url = &self.settings.urls[machine];
        let endpoint = || Endpoint::new(url, lock(&self.tls).0.clone());
        let outcome = self.lines[machine].send(endpoint, |server| self.is(server), request).await;
        // Its own words are left out, since they could quote a key.
        let trouble = match &outcome {
            Ok(reply) => (!is_usual(reply.status)).then(|| format!("status {}", reply.status)),
            Err(cause) => Some(cause.to_string()),
        };
        if let (false, Some(trouble)) = (self.is_failing.swap(trouble.is_some(), Relaxed), trouble) {
            tracing::warn!("a call to peer {:?} at {url} failed: {trouble}", self.settings.name);
        }
        outcome.ok()
    }
}

fn is_spent(paid_until: &Mutex<Instant>) -> bool {
    *lock(paid_until) > Instant::now() + Duration::from_secs(1)
}

/// Only these say that the peer has kept nothing of a call.
pub fn is_final(status: StatusCode) -> bool {
    matches!(status, StatusCode::BAD_REQUEST | StatusCode::UNAUTHORIZED)
}

/// Another path at the same host may be another's, so only a query or plain further segments may follow [`ACK_PATH`].
fn rest_of_callback(url: &str, callback: &str) -> Option<String> {
    let (url, callback): (Uri, Uri) = (url.parse().ok()?, callback.parse().ok()?);
    let origin =
        |it: &Uri| (it.scheme().cloned(), it.host().map(str::to_lowercase), it.port_u16().unwrap_or(443));
    let rest = callback.path_and_query()?.as_str().strip_prefix(url.path().trim_end_matches('/'))?;
    let further = rest.strip_prefix(ACK_PATH)?.split('?').next()?;
    let is_plain = further.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"/-_".contains(&byte));
    (origin(&url) == origin(&callback) && is_plain && rest.len() <= MAX_CALLBACK_BYTES).then(|| rest.into())
}

/// The pauses between tries.
pub struct Backoff(Duration);

impl Backoff {
    pub const FIRST: Self = Self(Duration::from_millis(10));

    pub async fn pause(&mut self) {
        sleep(self.0).await;
        self.0 = Duration::from_secs(1).min(2 * self.0);
    }
}
