//! Metrics and health. They are also served without TLS, so that a scraper need not hold an
//! operator's certificate.

use std::sync::Arc;
use std::time::Duration;

use futures_util::TryFutureExt;
use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::header::CONTENT_TYPE;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use keybraid_config::admin_api::{
    HEALTH_PATH, METRICS_PATH, READY_PATH, SERVING_PATH, SYNCED_PATH, StatusReport,
};
use keybraid_core::{Alarm, AlarmKind, AlarmSubject, MachineStatus, Role};
use keybraid_https::{HttpError, StatusCode, Strangers};

use super::Api;
use crate::{expiry, metrics};

pub const TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";
const SCRAPE_LIMIT: Duration = Duration::from_secs(10);
/// Long enough for an alert that waits for a minute.
const TRAIL_GAP_LASTS: Duration = Duration::from_secs(120);
const MAX_HEAD_BYTES: usize = 8 << 10;

impl Api {
    pub async fn status(&self) -> Result<StatusReport, HttpError> {
        let stopping = || HttpError::new(StatusCode::SERVICE_UNAVAILABLE, "this node is stopping");
        let mut report = self.engine.status().await.ok_or_else(stopping)?;
        let about = AlarmSubject::Node(report.id);
        report.status.alarms.extend(self.config().alarms().map(|kind| Alarm { kind, about }));
        let behind = Alarm { kind: AlarmKind::ConfigBehind, about };
        if self.engine.admission().is_behind && !report.status.alarms.contains(&behind) {
            report.status.alarms.push(behind);
        }
        let is_certified = keybraid_tls::now_unix_s() <= expiry::own(&self.config());
        let may_serve = is_certified && !self.awaits_edition() && !self.engine.admission().is_behind;
        report.status.ready &= may_serve;
        report.status.machine.is_serving &= may_serve;
        let is_copying_trail = self.disk.refill.is_copying();
        report.status.machine.covered &= may_serve && !is_copying_trail;
        let expiring = self.due_callers.warnings(&self.config());
        if !expiring.is_empty() {
            report.status.alarms.push(Alarm { kind: AlarmKind::CertificateExpiring, about });
        }
        if self.audit.last_found_loss().is_some_and(|at| at.elapsed() < TRAIL_GAP_LASTS) {
            report.status.alarms.push(Alarm { kind: AlarmKind::TrailGap, about });
        }
        report
            .status
            .alarms
            .extend(self.token.is_down().then_some(Alarm { kind: AlarmKind::HsmDown, about }));
        for (reason, count) in self.keys.own_refusals() {
            *report.status.counters.refusals.entry(reason).or_default() += count;
        }
        let refused = self.keys.refused_pairs();
        let config = self.config();
        let mentioned = refused.groups.iter().flat_map(|group| group.nodes);
        report.names.extend(mentioned.map(|node| (node, config.name(node).into())));
        Ok(StatusReport {
            api_connections: self.server.connections(),
            expiring,
            refused,
            has_new_disk: self.disk.is_new,
            is_copying_trail,
            is_fetching_entries: self.disk.recopy.is_fetching(),
            gateway: self.gateway_report(),
            ..report
        })
    }

    /// With what only an operator's status has.
    pub(super) async fn full_status(&self) -> Result<StatusReport, HttpError> {
        let mut report = self.status().await?;
        self.read_book_into(&mut report.gateway).await;
        let (meter, whole_run) = (&self.engine.meter, self.engine.meter.whole_run());
        let (enc_waits, dec_waits) = (whole_run.enc_keys.served, whole_run.dec_keys.served);
        let config = self.config();
        report.is_unrecoverable = config.is_unrecoverable();
        let has_stale_bundle = config.folder.is_stale(&config.settings.cert);
        Ok(StatusReport { enc_waits, dec_waits, has_stale_bundle, timings: Some(meter.latest()), ..report })
    }

    /// A balancer closes the connections of a machine that fails this. So one that can take no new connection fails it
    /// only if its partner can take them over.
    fn should_get_callers(&self, machine: &MachineStatus) -> bool {
        let partner_serves = machine.role != Role::Active || machine.covered;
        machine.is_serving && !(partner_serves && self.token.only_partner_signs())
    }

    pub(super) async fn monitor(&self, path: &str) -> Result<(StatusCode, String), HttpError> {
        Ok(match path {
            METRICS_PATH => {
                (StatusCode::OK, metrics::render(&self.status().await?, &self.engine.meter.whole_run()))
            }
            HEALTH_PATH => self.status().await.map(|_| (StatusCode::OK, "running\n".into()))?,
            READY_PATH => match self.status().await? {
                it if !it.status.ready => (StatusCode::SERVICE_UNAVAILABLE, "catching up\n".into()),
                it if it.refused.is_overloaded => (StatusCode::SERVICE_UNAVAILABLE, "overloaded\n".into()),
                _ => (StatusCode::OK, "ready\n".into()),
            },
            SERVING_PATH if self.should_get_callers(&self.status().await?.status.machine) => {
                (StatusCode::OK, "serving\n".into())
            }
            SERVING_PATH => (StatusCode::SERVICE_UNAVAILABLE, "not serving\n".into()),
            SYNCED_PATH => match self.status().await? {
                it if it.status.ready
                    && !it.is_copying_trail
                    && !self.token.cannot_sign()
                    && [Role::Active, Role::Standby].contains(&it.status.machine.role) =>
                {
                    (StatusCode::OK, "in step\n".into())
                }
                _ => (StatusCode::SERVICE_UNAVAILABLE, "catching up\n".into()),
            },
            _ => return Err(HttpError::new(StatusCode::NOT_FOUND, "no such path")),
        })
    }

    pub async fn serve_monitor(self: Arc<Self>, scrapers: Strangers) {
        let answer = move |path: String| {
            let api = self.clone();
            async move { api.monitor(&path).await }
        };
        serve_scrapers(scrapers, answer).await;
    }
}

/// `answer` is given each request's path.
pub async fn serve_scrapers<
    Answer: Future<Output = Result<(StatusCode, String), HttpError>> + Send + 'static,
>(
    mut scrapers: Strangers,
    answer: impl Fn(String) -> Answer + Clone + Send + 'static,
) {
    let service = service_fn(move |request: hyper::Request<Incoming>| {
        let answer = answer(request.uri().path().into());
        async {
            let (status, text) =
                answer.await.unwrap_or_else(|error| (error.status, format!("{}\n", error.message)));
            hyper::Response::builder()
                .status(status)
                .header(CONTENT_TYPE, TEXT)
                .body(Full::<Bytes>::from(text))
        }
    });
    let mut http = hyper::server::conn::http1::Builder::new();
    http.keep_alive(false).max_buf_size(MAX_HEAD_BYTES);
    loop {
        let (socket, scraper) = scrapers.accept().await;
        let exchange = http.serve_connection(TokioIo::new(socket), service.clone());
        tokio::spawn(scraper.allow(SCRAPE_LIMIT, exchange.err_into::<anyhow::Error>()));
    }
}
