//! Joins the gateway to the node's API.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use keybraid_config::Loaded;
use keybraid_config::admin_api::{GatewayReport, GatewayUpgrade};
use keybraid_core::wire::AFTER_0_4;
use keybraid_gateway::Pair;
use keybraid_gateway::errand::{Errand, PATH};
use keybraid_gateway::settings::one_spelling;
use keybraid_https::response::json;
use keybraid_https::{HttpError, HttpRequest, Response, StatusCode};
use keybraid_store::StoreError;
use keybraid_tls::Identity;

use super::Api;
use crate::engine::DiskFailure;

/// A status comes even if the disk hangs.
const BOOK_LIMIT: std::time::Duration = std::time::Duration::from_millis(500);

impl Api {
    /// Listens for peers, and reads their certificates again whenever the node reads its own. The book catches up
    /// now, and after each change or recovery that moves one of its pairs.
    pub fn start_gateway(&self) -> anyhow::Result<()> {
        let (gateway, mut current, mut last) = (self.keys.gateway(), self.config.clone(), self.config());
        let mut moves = self.engine.moves.subscribe();
        if let Err(cause) = check_peers(&last, &gateway.state) {
            tracing::warn!("{cause}");
        }
        gateway.start()?;
        gateway.catch_up(crossing_pairs(&self.config()));
        let (state, mut company) = (gateway.state.clone(), self.engine.company.subscribe());
        tokio::spawn(async move {
            while company.changed().await.is_ok() {
                state.review_registers();
            }
        });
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

    /// Only an operator's status waits for the book, so that no probe of health does.
    pub(super) async fn read_book_into(&self, report: &mut GatewayReport) {
        let gateway = self.keys.gateway();
        let reading =
            async { tokio::try_join!(gateway.peers_owing(), gateway.keepers_noted(), gateway.ids_kept_s()) };
        if let Ok(Ok((peers, keepers, kept_s))) = tokio::time::timeout(BOOK_LIMIT, reading).await {
            (report.peers_owing, report.keepers_noted, report.is_book_unread) = (peers, keepers, false);
            report.ids_kept_s = Some(kept_s);
        }
    }

    pub(super) fn gateway_report(&self) -> GatewayReport {
        let (gateway, config) = (self.keys.gateway(), self.config());
        let forms =
            |(name, _, peer): (&str, _, &str)| (name.into(), gateway.forms_in_use(name, &one_spelling(peer)));
        let upgrade = || GatewayUpgrade {
            has_registers: gateway.registers_catching_up() == 0,
            forms: config.directory.foreign_here().map(forms).collect(),
        };
        let mut is_failing = gateway.state.failing_peers();
        for (.., peer) in config.directory.foreign_here() {
            is_failing.entry(one_spelling(peer).to_string()).or_insert(true);
        }
        GatewayReport {
            is_failing,
            pairs_catching_up: gateway.catching_up(),
            awaited_books: gateway.awaited_books(),
            peers_owing: Default::default(),
            keepers_noted: Default::default(),
            ids_kept_s: None,
            is_book_unread: true,
            upgrade: (!gateway.host.is_finalised()).then(upgrade),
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

/// Checks `gateway.toml` against the foreign applications at this node. It names a fault for each peer that has one.
pub fn check_peers(config: &Loaded, state: &keybraid_gateway::State) -> anyhow::Result<()> {
    let (peers, mut faults) = (state.failing_peers(), BTreeMap::new());
    for (name, enrolment, peer) in config.directory.foreign_here() {
        let spelt = one_spelling(peer);
        if !peers.contains_key(&*spelt) {
            let fault = format!(
                "{name:?} is behind {peer:?}, which this machine lacks. Each of the node's machines needs a gateway.toml \
                 with that peer, beside its node.toml"
            );
            faults.insert(peer, fault);
        // After `finalise`, only an enrolment gives version 4 IDs.
        } else if config.formats.allows(AFTER_0_4)
            && !config.directory.has_version_4_ids(enrolment)
            && state.is_set_to_version_4(&spelt)
        {
            let fault = format!(
                "`version_4_ids` in gateway.toml no longer has any effect, and {name:?} is enrolled without it. Delete that \
                 line. If {peer:?} needs such IDs, revoke {name:?} and enrol it again with --version-4-ids"
            );
            faults.insert(peer, fault);
        }
    }
    anyhow::ensure!(faults.is_empty(), Vec::from_iter(faults.into_values()).join("\n"));
    Ok(())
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
