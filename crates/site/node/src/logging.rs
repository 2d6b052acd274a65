//! The log, which nothing waits for, and warnings that name their cause and cannot flood it.

use std::collections::HashMap;
use std::io;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use tokio_rustls::rustls::{AlertDescription, CertificateError, Error as TlsError};
use tracing_appender::non_blocking::{ErrorCounter, NonBlocking, NonBlockingBuilder, WorkerGuard};

const PERIOD: Duration = Duration::from_secs(30);
const MAX_LINES_PER_PERIOD: usize = 64;
const MAX_QUEUED_LINES: usize = 4096;

static DROPPED: OnceLock<ErrorCounter> = OnceLock::new();

/// Standard error, written by a thread of its own. If its reader stalls, lines are lost, and not calls.
pub fn writer() -> (NonBlocking, WorkerGuard) {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES).thread_name("log");
    let (writer, guard) = queue.finish(io::stderr());
    DROPPED.get_or_init(|| writer.error_counter());
    (writer, guard)
}

pub fn dropped_lines() -> usize {
    DROPPED.get().map_or(0, ErrorCounter::dropped_lines)
}

/// Logs each distinct warning once a period, and only so many of them.
#[derive(Default)]
pub struct Throttle(Mutex<HashMap<String, Instant>>);

impl Throttle {
    pub fn warn(&self, line: String) {
        let mut recent = self.0.lock().expect("never poisoned");
        recent.retain(|_, logged| logged.elapsed() < PERIOD);
        if recent.len() < MAX_LINES_PER_PERIOD && !recent.contains_key(&line) {
            tracing::warn!("{line}");
            recent.insert(line, Instant::now());
        }
    }
}

/// Describes a failed connection, in an operator's words where TLS's own are obscure.
pub fn explain(error: &anyhow::Error) -> String {
    let inner = error.chain().find_map(|cause| cause.downcast_ref::<io::Error>()?.get_ref());
    match inner.and_then(|inner| inner.downcast_ref()) {
        Some(TlsError::InvalidCertificate(
            CertificateError::UnknownIssuer | CertificateError::BadSignature,
        )) => "its certificate is not from a CA that this node trusts".into(),
        Some(TlsError::AlertReceived(AlertDescription::UnknownCA | AlertDescription::DecryptError)) => {
            "it does not trust this node's CA".into()
        }
        _ => format!("{error:#}"),
    }
}
