//! An operator's orders to the simulator: `POST /control`, with a [`Command`] as JSON.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use keybraid_etsi::{ClientError, Endpoint, Request};
use keybraid_model::LinkFault;
use keybraid_tls::{Credentials, Pem, Role, Trust, api_client};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::LinkConfig;

pub(crate) const PATH: &str = "/control";
/// A request has a limit, and their number has none.
const REVOCATIONS_AT_ONCE: usize = 200_000;
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "kebab-case", deny_unknown_fields)]
pub(crate) enum Command {
    Start,
    Report,
    Fault { ends: [String; 2], fault: LinkFault, for_s: Option<f64> },
    Heal { ends: [String; 2] },
    SetLinks { links: Vec<LinkConfig> },
    Revoke { certs: BTreeSet<String> },
    SetTls { cert: String, key: Zeroizing<String>, ca: String },
    SetCas { ca: String },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkReport {
    pub ends: [String; 2],
    /// Good key made since the clock started, and how much of it found the store full.
    pub generated_bytes: u64,
    pub dropped_bytes: u64,
    pub stored_bytes: u64,
    pub faults: Vec<LinkFault>,
}

/// Marks the failure of a command that may have been carried out.
#[derive(Debug)]
pub struct Unanswered;

impl std::fmt::Display for Unanswered {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("it was asked, but gave no usable answer")
    }
}

/// A client for one simulator. Each call opens its own connection.
#[derive(Clone, Debug)]
pub struct Control(Endpoint);

impl Control {
    pub fn new(url: &str, operator: &Credentials, trust: &Trust) -> Result<Self> {
        Ok(Self(Endpoint::new(url, api_client(operator, trust, Role::Device)?)?))
    }

    /// Starts the links' clock if it is waiting. Returns the Unix time at which it read zero.
    pub async fn start(&self) -> Result<f64> {
        self.send(Command::Start).await
    }

    /// Also brings the record up to date.
    pub async fn report(&self) -> Result<Vec<LinkReport>> {
        self.send(Command::Report).await
    }

    /// Without `for_s`, it lasts until [`heal`](Self::heal). Faults on one link add up.
    pub async fn fault(&self, ends: [&str; 2], fault: LinkFault, for_s: Option<f64>) -> Result<()> {
        self.send(Command::Fault { ends: ends.map(Into::into), fault, for_s }).await
    }

    /// Ends all of a link's faults.
    pub async fn heal(&self, ends: [&str; 2]) -> Result<()> {
        self.send(Command::Heal { ends: ends.map(Into::into) }).await
    }

    /// Replaces the list, also in the simulator's file. Links whose rate is unchanged keep their key.
    pub async fn set_links(&self, links: Vec<LinkConfig>) -> Result<()> {
        self.send(Command::SetLinks { links }).await
    }

    /// Replaces the simulator's certificate and trusted CAs, also in its files.
    pub async fn set_tls(&self, own: Pem, ca_pem: &str) -> Result<()> {
        self.send(Command::SetTls { cert: own.cert, key: own.key, ca: ca_pem.into() }).await
    }

    /// The same for the CAs alone, from an operator who does not have its key.
    pub async fn set_cas(&self, ca_pem: &str) -> Result<()> {
        self.send(Command::SetCas { ca: ca_pem.into() }).await
    }

    /// Adds to the callers that it refuses, also in the simulator's file.
    pub async fn revoke(&self, certs: BTreeSet<String>) -> Result<()> {
        for some in Vec::from_iter(certs).chunks(REVOCATIONS_AT_ONCE) {
            self.send::<()>(Command::Revoke { certs: some.iter().cloned().collect() }).await?;
        }
        Ok(())
    }

    async fn send<T: DeserializeOwned>(&self, command: Command) -> Result<T> {
        let request = Request::post(PATH, serde_json::to_vec(&command)?);
        let mut is_sent = false;
        let exchange = async {
            let mut connection = self.0.connect().await?;
            is_sent = true;
            connection.send(&request).await?.json()
        };
        let outcome = tokio::time::timeout(TIMEOUT, exchange).await.map_err(ClientError::from).flatten();
        match outcome {
            Err(cause) if is_sent && cause.leaves_doubt() => Err(cause).context(Unanswered),
            outcome => outcome.map_err(Into::into),
        }
        .with_context(|| format!("the link simulator at {}", self.0))
    }
}
