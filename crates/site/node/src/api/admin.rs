//! What only an operator may do, and an auditor may read. The paths and JSON are in [`keybraid_config::admin_api`].

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use keybraid_config::admin_api::{
    AUDIT_EXPORT_PATH, AUDIT_PATH, AWAITED_PATH, AuditAnswer, CERTIFICATES_PATH, CONFIGURATION_PATH,
    CertificatesReport, DELTAS_PATH, EDITIONS_PATH, HAND_OVER_PATH, HEALTH_PATH, HEARS_PATH, HOLDINGS_PATH,
    IN_FORCE_PATH, LEAVE_PATH, METRICS_PATH, ORDER_PATH, PIECE_PATH, READY_PATH, RELEASE_PATH, Release,
    SERVING_PATH, STAND_ALONE_PATH, STATUS_PATH, STOCKS_ONLY, STOP_PATH, SYNCED_PATH, TAKE_OVER_PATH,
    TESTIMONY_PATH, THAW_PATH, Thaw, UPLOAD_PATH, Update, Upload, WHEREABOUTS_PATH,
};
use keybraid_config::{Act, Loaded, Order, Refused, SharedFile, Vouched};
use keybraid_core::MachineId;
use keybraid_core::{Event, Input, NodeId, Side};
use keybraid_history::HISTORY_PATH;
use keybraid_history::timings::TIMINGS_PATH;
use keybraid_https::{HttpError, HttpRequest, Method, Response, StatusCode, response};
use keybraid_store::audit::{self, Caller};
use keybraid_store::{AuditReader, ExportQuery};
use keybraid_tls::{Identity, Role};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;

use super::Api;
use crate::peers::{Found, probe};
use crate::upload::upload;

impl Api {
    pub(super) async fn serve_operator(
        self: Arc<Self>,
        caller: &Identity,
        request: HttpRequest,
    ) -> Result<Response, HttpError> {
        let (method, path) = (request.method(), request.path());
        // Whatever is added later is for operators alone, unless it is listed here.
        let only_reads = matches!(
            (method, path),
            (
                &Method::GET,
                STATUS_PATH | METRICS_PATH | HEALTH_PATH | READY_PATH | SERVING_PATH | SYNCED_PATH
            ) | (
                &Method::POST,
                AUDIT_PATH | AUDIT_EXPORT_PATH | HISTORY_PATH | TIMINGS_PATH | WHEREABOUTS_PATH
            )
        );
        let config = self.config();
        let admitted =
            if only_reads { config.admit_reader(caller) } else { config.admit(caller, Role::Operator) };
        let note_refusal = |why: &dyn Display| self.audit.refused(Caller::Known(caller.to_string()), why);
        let admitted = admitted.inspect_err(|cause| note_refusal(cause));
        admitted.map_err(|cause| HttpError::unauthorized(cause.to_string()))?;
        let refuse_change = |refused: Refused| {
            // Being asked for the files is a step of every change.
            if matches!(refused, Refused::Invalid(_) | Refused::Stale(_)) {
                note_refusal(&refused);
            }
            refusal(refused)
        };
        match (method, path) {
            (&Method::GET, STATUS_PATH) => Ok(response::json(StatusCode::OK, &self.full_status().await?)),
            (&Method::POST, TIMINGS_PATH) => {
                Ok(response::json(StatusCode::OK, &self.engine.meter.answer(&json_body(&request)?)))
            }
            (&Method::POST, WHEREABOUTS_PATH) => {
                Ok(response::json(StatusCode::OK, &self.keys.whereabouts(json_body(&request)?)))
            }
            (&Method::GET, RELEASE_PATH) => {
                let release = Release::answer(request.query(), config.formats, false);
                Ok(response::json(StatusCode::OK, &release.map_err(HttpError::bad_request)?))
            }
            (&Method::POST, HISTORY_PATH) => {
                let answer = self.disk.history.answer(json_body(&request)?).await.map_err(failed)?;
                blocking(move || Ok(response::json(StatusCode::OK, &answer))).await
            }
            (&Method::POST, AUDIT_PATH) => {
                let (nodes, has_partner) =
                    (config.names().len(), config.machines.paired.contains(&config.core.id));
                let search = move |audit: &AuditReader, query: &_| {
                    Ok(AuditAnswer { page: audit.query(query)?, nodes, has_partner })
                };
                self.read_audit(request, search).await
            }
            (&Method::POST, AUDIT_EXPORT_PATH) => {
                // The connection may be from the time of an earlier certificate, and the present one signs.
                if keybraid_tls::now_unix_s() > crate::expiry::own(&config) {
                    let why =
                        "this machine's certificate has expired, so no export that it signs would verify";
                    return Err(HttpError::new(StatusCode::SERVICE_UNAVAILABLE, why));
                }
                // The last entries of a machine that has just stopped serving may still be on their way there.
                self.engine.wait_for_the_disk().await.ok_or_else(|| failed("the node is stopping"))?;
                let takes_parts = request.query() == audit::IN_PARTS;
                let export = move |audit: &AuditReader, query: &ExportQuery| {
                    let mut page = audit.export(query)?;
                    let own = MachineId { node: config.core.id, side: config.machines.side };
                    let partner = config.machines.paired.contains(&own.node).then(|| own.partner());
                    let partner = partner.map(|machine| config.machine_name(machine));
                    page.attest(query, takes_parts, config.names(), partner, &config.credentials)?;
                    Ok(page)
                };
                self.read_audit(request, export).await
            }
            (&Method::POST, CONFIGURATION_PATH) => {
                let update: Update = blocking(move || json_body(&request)).await?;
                let only_revokes = update.editions.first().is_some_and(Vouched::only_revokes_applications);
                match self.reconfigurer.clone().apply(update, caller.to_string()).await {
                    // It follows no edition, and has still done all that it was for.
                    Err(stale @ Refused::Stale(_)) if only_revokes => Err(refusal(stale)),
                    revision => Ok(response::json(StatusCode::OK, &revision.map_err(refuse_change)?)),
                }
            }
            (&Method::POST, UPLOAD_PATH) => {
                let step: Upload = blocking(move || json_body(&request)).await?;
                let next =
                    upload(&self.reconfigurer, step, caller.to_string()).await.map_err(refuse_change)?;
                Ok(response::json(StatusCode::OK, &next.map(|piece| piece.sha256)))
            }
            (&Method::POST, DELTAS_PATH) => {
                match self
                    .reconfigurer
                    .append(blocking(move || json_body(&request)).await?, caller.to_string())
                    .await
                {
                    Ok(()) | Err(Refused::Lacks(_)) => {
                        Ok(response::json(StatusCode::OK, &self.config().revision.editions.first()))
                    }
                    Err(refused) => Err(refuse_change(refused)),
                }
            }
            (&Method::POST, PIECE_PATH) => {
                let piece = self.reconfigurer.own_piece(json_body(&request)?).await;
                blocking(move || Ok(response::json(StatusCode::OK, &piece.map(|piece| piece.text)))).await
            }
            (&Method::GET, AWAITED_PATH) => Ok(response::json(StatusCode::OK, &config.editions.awaited)),
            (&Method::POST, HAND_OVER_PATH) => {
                self.obey(caller, "hand-over", || self.engine.tell(Event::HandOver)).await
            }
            (&Method::GET, ORDER_PATH) => Ok(response::json(StatusCode::OK, &self.ticket.load(SeqCst))),
            (&Method::POST, ORDER_PATH) => {
                let order: Order = json_body(&request)?;
                let opened = order.open().and_then(|it| {
                    config
                        .check_signers(it.1.iter().filter(|signer| config.trust.accepts(signer)))
                        .map(|()| it)
                });
                let (terms, signers) = opened.map_err(Refused::Invalid).map_err(refuse_change)?;
                let own = terms.machines.get(&config.settings.name).filter(|(ticket, _)| {
                    keybraid_tls::now_unix_s() <= terms.until_unix_s
                        && self.ticket.compare_exchange(*ticket, rand::random(), SeqCst, SeqCst).is_ok()
                });
                let why = "the order has expired or been used, or the machine has restarted";
                let (_, act) = own.ok_or_else(|| refuse_change(Refused::Stale(anyhow::anyhow!(why))))?;
                let by = Vec::from_iter(signers.iter().map(Identity::to_string)).join(" and ");
                match *act {
                    Act::TakeOver => self.obey(&by, "take-over", || self.engine.tell(Event::TakeOver)).await,
                    Act::Thaw { run, discard } => {
                        Ok(response::json(StatusCode::OK, &self.thaw(Thaw { run, discard }, &by).await?))
                    }
                }
            }
            (&Method::POST, TAKE_OVER_PATH | THAW_PATH) if config.approvals.is_some() => {
                Err(refuse_change(Refused::Invalid(anyhow::anyhow!("this order needs approval"))))
            }
            (&Method::POST, TAKE_OVER_PATH) => {
                self.obey(caller, "take-over", || self.engine.tell(Event::TakeOver)).await
            }
            (&Method::POST, STAND_ALONE_PATH) => {
                let stands = json_body(&request)?;
                let kind = if stands { "stand-alone" } else { "stand-down" };
                self.obey(caller, kind, || self.engine.tell(Event::StandAlone(stands))).await
            }
            (&Method::POST, LEAVE_PATH) => {
                let leaves = json_body(&request)?;
                self.obey(caller, if leaves { "leave" } else { "stay" }, || self.engine.leave(leaves)).await
            }
            (&Method::POST, HEARS_PATH) => {
                let hears = match machine_named(&config, &request)? {
                    Some(it) => self.engine.hears(it).await || probe(config, it).await == Found::Upgraded,
                    None => false,
                };
                Ok(response::json(StatusCode::OK, &hears))
            }
            (&Method::POST, IN_FORCE_PATH) => {
                let id = match machine_named(&config, &request)? {
                    Some(it) => self.engine.in_force_at(it).await,
                    None => None,
                };
                Ok(response::json(StatusCode::OK, &id))
            }
            (&Method::GET, HOLDINGS_PATH) => {
                let held = self.engine.holdings(request.query() != STOCKS_ONLY).await;
                let held = held.ok_or_else(|| failed("the node is stopping"))?;
                Ok(response::json(StatusCode::OK, &held))
            }
            (&Method::POST, STOP_PATH) if config.machines.side == Side::Second => {
                self.obey(caller, "stop", || self.engine.stop()).await
            }
            (&Method::POST, THAW_PATH) => {
                Ok(response::json(StatusCode::OK, &self.thaw(json_body(&request)?, caller).await?))
            }
            (&Method::POST, TESTIMONY_PATH) => {
                let said = self.engine.testimony(json_body(&request)?).await;
                Ok(response::json(StatusCode::OK, &said.ok_or_else(|| failed("the node is stopping"))?))
            }
            (&Method::GET, CONFIGURATION_PATH) => {
                Ok(response::json(StatusCode::OK, &self.shared_configuration().await))
            }
            (&Method::GET, CERTIFICATES_PATH) => {
                let report = blocking(move || {
                    let next = keybraid_tls::read_pem(&self.reconfigurer.next_key_path());
                    let mut key_ids = vec![config.credentials.identity.key_id.clone()];
                    key_ids.extend(next.and_then(|key| keybraid_tls::key_id(&key)));
                    Ok(CertificatesReport { callers: self.callers.report(&self.server, &config), key_ids })
                });
                Ok(response::json(StatusCode::OK, &report.await?))
            }
            (&Method::GET, EDITIONS_PATH) => {
                Ok(response::json(StatusCode::OK, &Vec::from_iter(self.config().editions.all())))
            }
            (&Method::GET, path) => {
                let (status, text) = self.monitor(path).await?;
                Ok(response::bytes(status, super::monitor::TEXT, text.into_bytes()))
            }
            _ => Err(HttpError::new(StatusCode::NOT_FOUND, "no such method and path")),
        }
    }

    /// The order is in the trail before it takes effect, and no old disk can then lose it unseen.
    async fn obey(
        &self,
        caller: &impl Display,
        kind: &str,
        act: impl FnOnce(),
    ) -> Result<Response, HttpError> {
        let (trail, order) = (self.audit.clone(), audit::Event::new(kind, caller));
        blocking(move || trail.record([order]).map_err(failed)).await?;
        self.disk.tips.note_now().await;
        tracing::info!("{caller} ordered {kind}");
        act();
        Ok(response::json(StatusCode::OK, &()))
    }

    async fn thaw(&self, Thaw { run, discard }: Thaw, caller: &impl Display) -> Result<u64, HttpError> {
        let status = self.status().await?.status;
        if status.run != run {
            return Err(HttpError::new(StatusCode::CONFLICT, "the node has restarted since that run"));
        }
        let kind = if discard { "discarded-frozen-key" } else { "thawed" };
        self.obey(caller, kind, || self.engine.input(Input::Thaw { run, discard })).await?;
        Ok(status.frozen_bytes)
    }

    async fn read_audit<Query: DeserializeOwned + 'static, Page: Serialize + 'static>(
        &self,
        request: HttpRequest,
        read: impl FnOnce(&AuditReader, &Query) -> anyhow::Result<Page> + Send + 'static,
    ) -> Result<Response, HttpError> {
        self.disk.tips.before_reading().await.map_err(failed)?;
        let audit = self.audit.clone();
        let page = blocking(move || {
            Ok(response::json(StatusCode::OK, &read(&audit, &json_body(&request)?).map_err(failed)?))
        })
        .await?;
        self.disk.tips.after_reading().await;
        Ok(page)
    }

    async fn shared_configuration(&self) -> Update {
        let editions = self.config().editions.clone();
        let digests = editions
            .in_force
            .iter()
            .flat_map(|edition| SharedFile::ALL.map(|file| (file, edition.digest(file).to_owned())));
        let files = self.reconfigurer.signed_files(digests.collect()).await;
        Update::shared(editions.all().cloned().collect(), files)
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, HttpError> + Send + 'static,
) -> Result<T, HttpError> {
    spawn_blocking(work).await.map_err(failed)?
}

fn json_body<T: DeserializeOwned>(request: &HttpRequest) -> Result<T, HttpError> {
    serde_json::from_slice(request.body())
        .map_err(|cause| HttpError::bad_request(format!("the body: {cause}")))
}

/// The body is its name.
fn machine_named(config: &Loaded, request: &HttpRequest) -> Result<Option<MachineId>, HttpError> {
    let name: String = json_body(request)?;
    let nodes = (0..).map(NodeId).take(config.names().len()).map(MachineId::first);
    Ok(nodes.flat_map(|it| [it, it.partner()]).find(|it| config.machine_name(*it) == name))
}

fn refusal(refused: Refused) -> HttpError {
    let status = match refused {
        Refused::Invalid(_) => StatusCode::BAD_REQUEST,
        Refused::Stale(_) => StatusCode::CONFLICT,
        Refused::Lacks(_) => StatusCode::PRECONDITION_FAILED,
        Refused::Disk(_) => StatusCode::INTERNAL_SERVER_ERROR,
    };
    HttpError::new(status, refused.to_string())
}

fn failed(cause: impl Display) -> HttpError {
    HttpError::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{cause:#}"))
}
