//! strongSwan's daemon, which all IPsec tunnels share.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::rules::{Flow, subnet};
use super::selectors::Selectors;
use super::vici::{self, Section};
use super::{MAX_CALLS, SharedLook, TIMEOUT};
use crate::protocol::Key;

/// Each takes one of strongSwan's 16 threads.
const MAX_HANDSHAKES: usize = 6;

pub(super) struct Child {
    /// IKE narrows it to what both ends have. Ranges and single ports are left out.
    pub flow: Flow,
    pub id: String,
    pub is_working: bool,
    pub selectors: Selectors,
}

pub(super) fn reqid_of(child: &Section) -> u32 {
    child.text("reqid").and_then(|text| text.parse().ok()).unwrap_or(0)
}

pub(super) struct Session {
    pub connection: String,
    pub id: String,
    /// Before 6.1, strongSwan as initiator goes on without a PPK that it was told to require.
    pub is_under_ppk: bool,
    pub children: Vec<Child>,
}

pub(crate) struct Loaded {
    pub(super) connections: Vec<String>,
    pub(super) keys: Vec<String>,
    pub(super) sessions: Vec<Session>,
}

pub(crate) struct Charon {
    socket: PathBuf,
    loaded: SharedLook<Loaded>,
    calls: Semaphore,
    pub(super) handshakes: Semaphore,
}

impl Charon {
    pub fn new(socket: PathBuf) -> Self {
        Self {
            socket,
            loaded: SharedLook::new(),
            calls: Semaphore::new(MAX_CALLS),
            handshakes: Semaphore::new(MAX_HANDSHAKES),
        }
    }

    pub(super) async fn ask(
        &self,
        command: &str,
        message: Section,
        event: Option<&str>,
    ) -> Result<(Vec<Section>, Section)> {
        let call = async { timeout(TIMEOUT, vici::call(&self.socket, command, &message, event)).await? };
        call.await.with_context(|| format!("strongSwan, {command}"))
    }

    pub(super) async fn change(&self, command: &str, message: Section) -> Result<()> {
        let _turn = self.calls.acquire().await?;
        self.ask(command, message, None).await.map(drop)
    }

    /// `kind` is `ike-id` or `child-id`. It does not wait for the other end.
    pub(super) async fn terminate(&self, kind: &str, id: &str) -> Result<()> {
        self.change("terminate", Section::default().with(kind, id).with("force", "yes").with("timeout", "-1"))
            .await
    }

    pub async fn look(&self) -> Result<Arc<Loaded>> {
        self.loaded.get(self.list()).await
    }

    pub(super) async fn is_stopped(&self) -> bool {
        tokio::net::UnixStream::connect(&self.socket)
            .await
            .is_err_and(|cause| matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused))
    }

    /// The children of connections that are no agent's, if the firewall cannot tell their sessions from an agent's.
    /// With ESP in user space, all share one interface. A strongSwan that is not running has none.
    pub async fn unchecked_connections(&self) -> Result<Vec<(String, Selectors)>> {
        if self.is_stopped().await {
            return Ok(Vec::new());
        }
        let is_an_agents =
            |name: &str| name.split_once('@').is_some_and(|(_, it)| it == "guard" || Key::is_mark(it));
        let (_, all) = self.ask("get-conns", Section::default(), None).await?;
        let foreign = Vec::from_iter(all.list("conns").filter(|name| !is_an_agents(name)));
        if foreign.is_empty() {
            return Ok(Vec::new());
        }
        let (_, stats) = self.ask("stats", Section::default(), None).await?;
        if stats.list("plugins").all(|name| name != "kernel-libipsec") {
            return Ok(Vec::new());
        }
        let mut found = Vec::new();
        for name in foreign {
            let (events, _) =
                self.ask("list-conns", Section::default().with("ike", name), Some("list-conn")).await?;
            let connections = events.iter().flat_map(Section::sections);
            let children = connections.flat_map(|(_, it)| it.section("children")).flat_map(Section::sections);
            let encrypting = children.filter(|(_, it)| !matches!(it.text("mode"), Some("PASS" | "DROP")));
            found.extend(encrypting.map(|(_, child)| (name.into(), Selectors::of_live(child))));
        }
        Ok(found)
    }

    async fn list(&self) -> Result<Loaded> {
        let (_, connections) = self.ask("get-conns", Section::default(), None).await?;
        let (_, keys) = self.ask("get-shared", Section::default(), None).await?;
        let (events, _) = self.ask("list-sas", Section::default(), Some("list-sa")).await?;
        let session = |(connection, session): (&str, &Section)| {
            let children = session.section("child-sas").into_iter().flat_map(Section::sections);
            let child = |(_, child): (&str, &Section)| Child {
                flow: Flow {
                    child: child.text("name").unwrap_or_default().into(),
                    near: child.list("local-ts").flat_map(subnet).collect(),
                    far: child.list("remote-ts").flat_map(subnet).collect(),
                    reqid: reqid_of(child),
                },
                id: child.text("uniqueid").unwrap_or_default().into(),
                is_working: matches!(child.text("state"), Some("INSTALLED" | "REKEYING")),
                selectors: Selectors::of_live(child),
            };
            Session {
                connection: connection.into(),
                id: session.text("uniqueid").unwrap_or_default().into(),
                is_under_ppk: session.text("ppk") == Some("yes"),
                children: children.map(child).collect(),
            }
        };
        Ok(Loaded {
            connections: connections.list("conns").map(Into::into).collect(),
            keys: keys.list("keys").map(Into::into).collect(),
            sessions: events.iter().flat_map(Section::sections).map(session).collect(),
        })
    }
}
