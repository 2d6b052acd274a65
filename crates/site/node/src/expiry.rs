//! Certificates are checked when a connection opens. This notices when one runs out later, and warns
//! before that.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keybraid_config::Loaded;
use keybraid_config::admin_api::ShutOut;
use keybraid_core::AppName;
use keybraid_https::Server;
use keybraid_tls::{Identity, Role, date, now_unix_s};
use tokio_rustls::rustls::{CertificateError, Error as TlsError};

use crate::current::Current;

const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// Longer than a handshake may take, during which a connection is in no list.
const OVERLAP_S: i64 = 15;
const LOG_EVERY_S: i64 = 3600;
/// A caller that has been silent this long no longer counts as in use.
const FORGET_AFTER_S: i64 = 86_400;
/// A certificate that was used beside its renewal counts as in use until it has been silent this long.
const REPLACED_AFTER_S: i64 = 600;
const MAX_CALLERS_NAMED: usize = 10;

/// A handover needs the partner's connection, which ends with the certificate, and by the partner's clock.
pub const HAND_OVER_AHEAD_S: i64 = 60;

/// The last Unix time at which others accept this machine's certificate.
pub fn own(config: &Loaded) -> i64 {
    config.trust.first_to_expire(&config.credentials.identity).not_after_unix_s
}

/// The stretches of Unix time in which to look for an expiry.
pub struct Sweeps {
    last_unix_s: i64,
}

impl Sweeps {
    pub fn start() -> Self {
        Self { last_unix_s: now_unix_s() }
    }

    pub async fn next(&mut self) -> (i64, i64) {
        tokio::time::sleep(SWEEP_EVERY).await;
        let now = now_unix_s();
        (std::mem::replace(&mut self.last_unix_s, now).min(now) - OVERLAP_S, now)
    }
}

/// A caller's certificate that is due.
struct Due {
    caller: Arc<Identity>,
    seen_unix_s: i64,
    /// The caller's latest request came with one that is not due.
    is_renewed: bool,
    /// It has been used since such a request, as by a second instance of an application.
    is_shared: bool,
}

impl Due {
    fn is_in_use(&self, now_unix_s: i64) -> bool {
        !self.is_renewed || self.is_shared && now_unix_s - self.seen_unix_s < REPLACED_AFTER_S
    }
}

type Callers = HashMap<(Role, Arc<str>), Due>;

/// The callers that use a certificate that is due.
#[derive(Default)]
pub struct DueCallers {
    callers: Mutex<Callers>,
    /// Spares every request the lock, which the threads would otherwise pass between them.
    has_any: AtomicBool,
    /// When the certificates ended that have failed a handshake for their age, since the last sweep.
    refused_ends: Mutex<BTreeSet<i64>>,
}

impl DueCallers {
    pub fn note(&self, caller: &Arc<Identity>, config: &Current) {
        let now = now_unix_s();
        let is_due = caller.due_certificate(now).is_some();
        if is_due || self.has_any.load(Ordering::Relaxed) {
            let who = (caller.role, config.borrow().name_of(caller).clone());
            let mut due = self.callers.lock().expect("never poisoned");
            if is_due {
                let is_shared = due.get(&who).is_some_and(|earlier| earlier.is_renewed || earlier.is_shared);
                due.insert(
                    who,
                    Due { caller: caller.clone(), seen_unix_s: now, is_renewed: false, is_shared },
                );
            } else if let Some(earlier) = due.get_mut(&who) {
                earlier.is_renewed = true;
            }
            self.has_any.store(!due.is_empty(), Ordering::Relaxed);
        }
    }

    pub fn note_failed_handshake(&self, cause: &std::io::Error) {
        if let Some(TlsError::InvalidCertificate(CertificateError::ExpiredContext { not_after, .. })) =
            cause.get_ref().and_then(|inner| inner.downcast_ref())
        {
            self.refused_ends.lock().expect("never poisoned").insert(not_after.as_secs() as i64);
        }
    }

    /// The applications that those handshakes seem to be from. A failed handshake proves no name, so they are sought
    /// among callers that were let in with a certificate that ended in the same second, and have shown no other.
    fn take_expired(&self, config: &Loaded, now: i64) -> Vec<(AppName, String)> {
        let ends = std::mem::take(&mut *self.refused_ends.lock().expect("never poisoned"));
        if ends.is_empty() {
            return Vec::new();
        }
        let mut callers = self.callers.lock().expect("never poisoned");
        let expired = callers.values_mut().filter(|due| due.is_in_use(now)).filter_map(|due| {
            let ended = due.caller.chain().iter().find(|it| ends.contains(&it.not_after_unix_s))?;
            let name = config.admit_application(&due.caller).ok()?;
            let why = format!("{}: {ended} ended on {}", ShutOut::EXPIRED, date(ended.not_after_unix_s));
            due.seen_unix_s = now;
            Some((name, why))
        });
        expired.collect()
    }

    /// A line for each certificate in use that expires soon: the node's own, a CA's or a caller's.
    pub fn warnings(&self, config: &Loaded) -> Vec<String> {
        let now = now_unix_s();
        let own = config.trust.first_to_expire(&config.credentials.identity);
        let of_devices = config.devices.values().flat_map(|device| &device.certificates);
        let held = config.trust.latest_certificates().chain([own]).chain(of_devices);
        let mut lines: BTreeSet<_> = held.filter_map(|certificate| certificate.warning(now)).collect();

        let mut callers: Vec<_> = {
            let mut due = self.callers.lock().expect("never poisoned");
            due.retain(|_, Due { caller, seen_unix_s, .. }| {
                let is_welcome =
                    config.admit_application(caller).is_ok() || config.admit_reader(caller).is_ok();
                // It may show a CA's old certificate, which a renewed one here stands in for.
                let is_due = config.trust.first_to_expire(caller).warning(now).is_some();
                is_welcome && is_due && now - *seen_unix_s < FORGET_AFTER_S
            });
            due.values().filter(|due| due.is_in_use(now)).map(|due| due.caller.clone()).collect()
        };
        callers.sort_by(|a, b| (a.not_after_unix_s, &a.name).cmp(&(b.not_after_unix_s, &b.name)));
        let named = callers.iter().take(MAX_CALLERS_NAMED);
        lines.extend(named.filter_map(|caller| config.trust.first_to_expire(caller).warning(now)));
        let more = callers.len().saturating_sub(MAX_CALLERS_NAMED);
        let more =
            (more > 0).then(|| format!("{more} more callers of {:?} expire soon", config.settings.name));
        lines.into_iter().chain(more).collect()
    }

    /// Closes the connections of callers whose certificates run out, names those that keep trying, and logs the warnings.
    pub async fn watch(
        self: Arc<Self>,
        server: Server,
        note_shut_out: impl Fn(AppName, String),
        config: Current,
    ) {
        let (mut sweeps, mut log_at) = (Sweeps::start(), 0);
        loop {
            let (since, now) = sweeps.next().await;
            let config = config.borrow().clone();
            server.close_where(|caller| config.trust.has_lapsed(caller, since, now));
            self.take_expired(&config, now).into_iter().for_each(|(name, why)| note_shut_out(name, why));
            if now >= log_at {
                log_at = now + LOG_EVERY_S;
                self.warnings(&config).iter().for_each(|line| tracing::warn!("the certificate {line}"));
            }
        }
    }
}
