//! What Prometheus is told.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus::core::{Atomic, GenericCounterVec, GenericGaugeVec};
use prometheus::{GaugeVec, IntCounterVec, IntGaugeVec, Opts, Registry, TextEncoder};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::protocol::{Event, Millis, SECOND};

const MAX_CALLERS: usize = 64;
const CALL_LASTS: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Metrics {
    registry: Registry,
    keyed: IntGaugeVec,
    age: GaugeVec,
    max_age: GaugeVec,
    rekeys: IntCounterVec,
    stops: IntCounterVec,
    failures: IntCounterVec,
}

fn gauge<T: Atomic + 'static>(registry: &Registry, name: &str, help: &str) -> Result<GenericGaugeVec<T>> {
    let gauge = GenericGaugeVec::new(Opts::new(name, help), &["tunnel"])?;
    Ok(registry.register(Box::new(gauge.clone())).map(|()| gauge)?)
}

fn counter<T: Atomic + 'static>(registry: &Registry, name: &str, help: &str) -> Result<GenericCounterVec<T>> {
    let counter = GenericCounterVec::new(Opts::new(name, help), &["tunnel"])?;
    Ok(registry.register(Box::new(counter.clone())).map(|()| counter)?)
}

impl Metrics {
    pub fn new() -> Result<Self> {
        let registry = Registry::new_custom(Some("keybraid_tunnel".into()), None)?;
        Ok(Self {
            keyed: gauge(&registry, "keyed", "1 while a key is in force, and 0 while the tunnel is stopped")?,
            age: gauge(&registry, "key_age_seconds", "The age of the key in force, or 0")?,
            max_age: gauge(&registry, "key_max_age_seconds", "The age at which the tunnel stops")?,
            rekeys: counter(
                &registry,
                "rekeys_total",
                "Keys under which this end has seen a session come up",
            )?,
            stops: counter(&registry, "stops_total", "Times that the tunnel was stopped")?,
            failures: counter(
                &registry,
                "failures_total",
                "Failures of the node, the other agent or the device",
            )?,
            registry,
        })
    }

    pub fn add(&self, tunnel: &str, max_age: Millis) {
        self.max_age.with_label_values(&[tunnel]).set(max_age as f64 / SECOND as f64);
        for counter in [&self.rekeys, &self.stops, &self.failures] {
            counter.with_label_values(&[tunnel]).reset();
        }
    }

    pub fn set_age(&self, tunnel: &str, age: Option<Millis>) {
        self.keyed.with_label_values(&[tunnel]).set(age.is_some().into());
        self.age.with_label_values(&[tunnel]).set(age.unwrap_or(0) as f64 / SECOND as f64);
    }

    pub fn count(&self, tunnel: &str, event: &Event) {
        let counter = match event {
            Event::InUse(_) => &self.rekeys,
            Event::Stopped(_) => &self.stops,
            Event::Failed(_) => &self.failures,
        };
        counter.with_label_values(&[tunnel]).inc();
    }

    pub async fn serve(self, listener: TcpListener) {
        let mut callers = JoinSet::new();
        loop {
            while callers.try_join_next().is_some() {}
            if callers.len() == MAX_CALLERS {
                callers.join_next().await;
            }
            let Ok((socket, _)) = listener.accept().await else {
                tokio::time::sleep(Duration::from_secs(1)).await;
                continue;
            };
            let metrics = self.clone();
            let service = service_fn(move |request| {
                std::future::ready(Ok::<_, Infallible>(metrics.answer(request.uri().path())))
            });
            let call =
                http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service);
            callers.spawn(timeout(CALL_LASTS, call));
        }
    }

    fn answer(&self, path: &str) -> Response<String> {
        let (status, body) = match path {
            "/metrics" => {
                (StatusCode::OK, TextEncoder.encode_to_string(&self.registry.gather()).unwrap_or_default())
            }
            _ => (StatusCode::NOT_FOUND, "Only /metrics is here\n".into()),
        };
        let response = Response::builder().status(status).header("content-type", prometheus::TEXT_FORMAT);
        response.body(body).expect("the head is constant")
    }
}
