//! Another operator's gateway: who it is, how it is called, and how much it may ask for.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keybraid_etsi::{Endpoint, Reply, Request};
use keybraid_https::{ServeLimits, Server};
use keybraid_tls::{
    ClientConfig, Credentials, Identity, Role, ServerConfig, Trust, gateway_client, gateway_server,
};
use keybraid_types::Refusal;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::lines::Lines;
use crate::messages::ACK_PATH;
use crate::serve::Problem;
use crate::settings::PeerSettings;
use crate::{Failure, lock};

/// In each direction.
const MAX_KEYS_IN_FLIGHT: usize = 8192;
const MAX_CONNECTIONS: usize = 512;
const MAX_BODY_BYTES: usize = 256 << 10;
/// How long a key, a void or an acknowledgement is tried for.
pub const PERSISTENCE: Duration = Duration::from_secs(10);

pub struct Peer {
    pub settings: PeerSettings,
    pub server: Server,
    tls: Mutex<Arc<ClientConfig>>,
    /// One for each of its URLs.
    lines: Vec<Lines>,
    preferred: AtomicUsize,
    /// Whether the last call to it did.
    pub is_failing: AtomicBool,
    inward: Arc<Semaphore>,
    pub outward: Arc<Semaphore>,
    /// When all that it has asked for would have been within its rate.
    paid_until: Mutex<Instant>,
}

fn tls(
    settings: &PeerSettings,
    node: &Credentials,
) -> anyhow::Result<(Arc<ServerConfig>, Arc<ClientConfig>)> {
    let files = settings.cert.as_ref().zip(settings.key.as_ref());
    let special = files.map(|(cert, key)| Credentials::load(cert, key)).transpose()?;
    let (own, trust) = (special.as_ref().unwrap_or(node), Trust::load([&settings.ca])?);
    Ok((gateway_server(own, &trust)?, gateway_client(own, &trust)?))
}

impl Peer {
    pub fn new(settings: PeerSettings, node: &Credentials) -> anyhow::Result<Self> {
        let (server, client) = tls(&settings, node)?;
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
            tls: Mutex::new(client),
            lines: settings.urls.iter().map(|_| Lines::default()).collect(),
            preferred: 0.into(),
            is_failing: false.into(),
            inward: Arc::new(Semaphore::new(MAX_KEYS_IN_FLIGHT)),
            outward: Arc::new(Semaphore::new(MAX_KEYS_IN_FLIGHT)),
            paid_until: Mutex::new(Instant::now()),
            settings,
        })
    }

    pub fn renew(&self, node: &Credentials) -> anyhow::Result<()> {
        let (server, client) = tls(&self.settings, node)?;
        let trust = Trust::load([&self.settings.ca])?;
        self.server.set_tls(server);
        self.server.close_where(|caller| !trust.accepts(caller));
        *lock(&self.tls) = client;
        self.lines.iter().for_each(Lines::close);
        Ok(())
    }

    /// For a certificate that its CA vouches for.
    pub fn is(&self, holder: &Identity) -> bool {
        let is_among = |names: &[String], name: &str| names.iter().any(|listed| listed == name);
        let mut names = [&holder.name].into_iter().chain(&holder.alternative_names);
        holder.role == Role::Node && is_among(&self.settings.machines, &holder.name)
            || names.any(|name| is_among(&self.settings.identities, name))
    }

    /// Room for a call of its own about this many keys. It may be a second ahead of its rate.
    pub fn admit(&self, keys: usize) -> Result<OwnedSemaphorePermit, Failure> {
        let (now, mut paid_until) = (Instant::now(), lock(&self.paid_until));
        if *paid_until > now + Duration::from_secs(1) {
            return Err(Failure::Refused(Refusal::RateLimit));
        }
        let room = self.inward.clone().try_acquire_many_owned(keys as u32).or(Err(Failure::OVERLOADED))?;
        *paid_until =
            now.max(*paid_until) + Duration::from_secs(keys as u64) / self.settings.max_keys_per_s.get();
        Ok(room)
    }

    /// Which of its machines has this callback address.
    pub fn machine_at(&self, callback: &str) -> Result<usize, Failure> {
        let place = self.settings.urls.iter().position(|url| callback.strip_suffix(ACK_PATH) == Some(url));
        place.ok_or_else(|| {
            Failure::Forbidden(format!("ack_callback_url must be a configured address, then {ACK_PATH}"))
        })
    }

    pub fn own_callback(&self) -> Option<String> {
        (!self.settings.synchronous).then(|| format!("{}{ACK_PATH}", self.settings.own_url))
    }

    /// At the machine that last took a call. A failure makes that the next one.
    pub async fn call(&self, request: &Request) -> Option<Reply> {
        let machine = self.preferred.load(Relaxed);
        let reply = self.call_machine(machine, request).await;
        if !reply.as_ref().is_some_and(|reply| reply.status.is_success()) {
            self.preferred.store((machine + 1) % self.lines.len(), Relaxed);
        }
        reply
    }

    pub async fn call_machine(&self, machine: usize, request: &Request) -> Option<Reply> {
        let url = &self.settings.urls[machine];
        let endpoint = || Endpoint::new(url, lock(&self.tls).clone());
        let outcome = self.lines[machine].send(endpoint, |server| self.is(server), request).await;
        // Its own words are left out, since they could quote a key.
        let trouble = match &outcome {
            Ok(reply) => (!reply.status.is_success()).then(|| format!("status {}", reply.status)),
            Err(cause) => Some(cause.to_string()),
        };
        if let (false, Some(trouble)) = (self.is_failing.swap(trouble.is_some(), Relaxed), trouble) {
            tracing::warn!("a call to peer {:?} at {url} failed: {trouble}", self.settings.name);
        }
        outcome.ok()
    }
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
