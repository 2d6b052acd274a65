//! The node's HTTPS interface: keys for applications, and administration for operators.

mod admin;
mod keys;
mod monitor;

use std::path::PathBuf;
use std::sync::Arc;

use keybraid_etsi::{HttpRequest, Response, ServeLimits, Server, response};
use keybraid_store::AuditReader;
use keybraid_tls::Identity;
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use crate::config::{Current, Loaded};
use crate::engine::EngineHandle;

pub struct Api {
    engine: EngineHandle,
    config: Current,
    server: Server,
    audit: AuditReader,
    /// Locked for the length of a change, so that two cannot interleave.
    settings_path: Mutex<PathBuf>,
}

impl Api {
    pub fn new(
        engine: EngineHandle,
        config: Current,
        audit: AuditReader,
        settings_path: PathBuf,
    ) -> Arc<Self> {
        let loaded = config.borrow().clone();
        let limits = ServeLimits {
            connections: loaded.settings.server.connections,
            connections_per_identity: loaded.settings.server.connections_per_application,
            ..ServeLimits::default()
        };
        let server = Server::new(loaded.api_tls.clone(), limits);
        Arc::new(Self { engine, config, server, audit, settings_path: settings_path.into() })
    }

    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        self.server.clone().serve(listener, move |caller, request| self.clone().route(caller, request)).await;
    }

    async fn route(self: Arc<Self>, caller: Arc<Identity>, request: HttpRequest) -> Response {
        let answer = if request.uri().path().starts_with("/api/") {
            self.serve_application(&caller, request).await
        } else {
            // Boxed, so that the future of a request for keys stays small.
            Box::pin(self.serve_operator(&caller, request)).await
        };
        answer.unwrap_or_else(response::error)
    }

    fn config(&self) -> Arc<Loaded> {
        self.config.borrow().clone()
    }
}
