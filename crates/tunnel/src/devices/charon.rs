//! strongSwan's daemon, which all IPsec tunnels share.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::rules::{Flow, subnet};
use super::selectors::Selectors;
use super::vici::{self, Section};
use super::{MAX_CALLS, SharedLook, TIMEOUT};

/// Each takes one of strongSwan's 16 threads.
const MAX_HANDSHAKES: usize = 6;

pub(super) struct Child {
    /// IKE narrows it to what both ends have. Ranges and single ports are left out.
    pub flow: Flow,
    pub id: String,
    pub is_working: bool,
    pub selectors: Selectors,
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
