//! Joins the gateway to the node's API.

use std::collections::HashSet;
use std::sync::Arc;

use keybraid_config::Loaded;
use keybraid_config::admin_api::GatewayReport;
use keybraid_gateway::Pair;
use keybraid_gateway::errand::{Errand, PATH};
use keybraid_https::response::json;
use keybraid_https::{HttpError, HttpRequest, Response, StatusCode};
use keybraid_store::StoreError;
use keybraid_tls::Identity;

use super::Api;
use crate::engine::DiskFailure;

impl Api {
    /// Listens for peers, and reads their certificates again whenever the node reads its own. The book catches up
    /// now, and after each change or recovery that moves one of its pairs.
    pub fn start_gateway(&self) -> anyhow::Result<()> {
        let (gateway, mut current, mut last) = (self.keys.gateway(), self.config.clone(), self.config());
        let mut moves = self.engine.moves.subscribe();
        gateway.start()?;
        gateway.catch_up(crossing_pairs(&self.config()));
        tokio::spawn(async move {
            while tokio::select! { it = current.changed() => it, it = moves.changed() => it }.is_ok() {
                let config = current.borrow().clone();
                let old = std::mem::replace(&mut last, config.clone());
                if !config.only_amends(&old) {
                    gateway.state.drop_ready_keys();
                }
                gateway.catch_up(crossing_pairs(&config));
                if !Arc::ptr_eq(&old.api_tls, &config.api_tls) {
                    gateway.state.renew(&config.credentials);
                }
            }
        });
        Ok(())
    }

    pub async fn book_failure(&self) -> DiskFailure {
        let (path, cause) = self.keys.gateway().state.disk_failure().await;
        StoreError::Io { action: "write", path, cause }.into()
    }

    pub(super) fn gateway_report(&self) -> GatewayReport {
        let state = self.keys.gateway().state;
        GatewayReport {
            is_failing: state.failing_peers(),
            pairs_catching_up: state.pairs_catching_up(),
            awaited_books: state.awaited_books(),
            peers_owing: state.peers_owing(),
        }
    }

    pub(super) async fn serve_errand(
        &self,
        caller: &Identity,
        request: HttpRequest,
    ) -> Result<Response, HttpError> {
        self.config().admit_node(caller).map_err(|cause| HttpError::unauthorized(cause.to_string()))?;
        if request.path() != PATH {
            return Err(HttpError::new(StatusCode::NOT_FOUND, "no such path"));
        }
        let errand =
            Errand::parse(request.body()).map_err(|cause| HttpError::bad_request(cause.to_string()))?;
        Ok(json(StatusCode::OK, &self.keys.gateway().serve_machine(&caller.name, errand).await))
    }
}

fn crossing_pairs(config: &Loaded) -> HashSet<Pair> {
    let both_ways = |[foreign, own]: [String; 2]| [[foreign.clone(), own.clone()], [own, foreign]];
    config
        .directory
        .foreign_pairs()
        .flat_map(both_ways)
        .map(|[master, slave]| Pair { master, slave })
        .collect()
}
