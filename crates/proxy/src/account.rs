//! One identity of the proxy, with its client and its TLS settings.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keybraid_client::Client;
use keybraid_exchange::lines::composed;
use keybraid_exchange::protocol::Millis;
use keybraid_tls::{ClientConfig, Credentials, Role, ServerConfig, Trust, application_client, peer_server};

use crate::config::Config;
use crate::{KEYS_PROTOCOL, STREAM_PROTOCOL};

const LONGEST_CALL: Millis = 5000;

/// What all of a file's identities have in common.
pub struct Common {
    url: String,
    nodes_trust: Trust,
    peers_trust: Trust,
    pub times: [Millis; 2],
    /// Equal for equal settings.
    summary: String,
}

impl Common {
    pub fn load(config: &Config) -> Result<Arc<Self>> {
        let (url, times, nodes_trust) = (config.url.clone(), config.times(), Trust::load([&config.ca])?);
        let peers_trust = Trust::load([config.peer_ca.as_ref().unwrap_or(&config.ca)])?;
        let summary = format!("{:?}", (&url, times, nodes_trust.to_pem(), peers_trust.to_pem()));
        Ok(Arc::new(Self { url, nodes_trust, peers_trust, times, summary }))
    }
}

pub struct Account {
    pub common: Arc<Common>,
    own: Credentials,
    pub client: Client,
}

impl PartialEq for Account {
    fn eq(&self, other: &Self) -> bool {
        self.common.summary == other.common.summary && self.own.identity == other.own.identity
    }
}

impl Account {
    pub fn load(common: &Arc<Common>, cert: &Path, key: &Path) -> Result<Arc<Self>> {
        let own = Credentials::load(cert, key)?;
        ensure!(own.identity.role == Role::Application, "`cert` is for {}, not an application", own.identity);
        // A key's age counts from before the call, so one that took much longer would bring a useless key.
        let deadline = Duration::from_millis(LONGEST_CALL.min(common.times[1] / 2));
        let client =
            Client::new(&common.url, &own, &common.nodes_trust).context("`url`")?.with_deadline(deadline);
        Ok(Arc::new(Self { common: common.clone(), own, client }))
    }

    pub fn name(&self) -> &Arc<str> {
        &self.own.identity.name
    }

    pub fn check_peer(&self, peer: &str) -> Result<()> {
        ensure!(composed(peer) != composed(self.name()), "the peer {peer:?} is this proxy itself");
        Ok(())
    }

    /// For a line, and for a stream.
    pub fn calling(&self, peer: &str) -> Result<[Arc<ClientConfig>; 2]> {
        let tls = application_client(&self.own, &self.common.peers_trust, peer)?;
        Ok([KEYS_PROTOCOL, STREAM_PROTOCOL].map(|protocol| {
            let mut tls = tls.clone();
            Arc::make_mut(&mut tls).alpn_protocols = vec![protocol.into()];
            tls
        }))
    }

    pub fn answering(&self) -> Result<Arc<ServerConfig>> {
        let mut tls = peer_server(&self.own, &self.common.peers_trust)?;
        Arc::make_mut(&mut tls).alpn_protocols = vec![KEYS_PROTOCOL.into(), STREAM_PROTOCOL.into()];
        Ok(tls)
    }
}
