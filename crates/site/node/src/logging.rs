//! Warnings that name their cause and cannot flood the log.

use std::collections::HashMap;
use std::io;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tokio_rustls::rustls::{AlertDescription, CertificateError, Error as TlsError};

const PERIOD: Duration = Duration::from_secs(30);
const MAX_LINES_PER_PERIOD: usize = 64;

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
