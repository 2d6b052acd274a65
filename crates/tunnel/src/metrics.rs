//! What Prometheus is told.

use anyhow::Result;
use prometheus::core::{Atomic, GenericCounterVec, GenericGaugeVec};
use prometheus::{GaugeVec, IntCounterVec, IntGaugeVec, Opts, Registry};
use tokio::net::TcpListener;

use crate::protocol::{Event, Millis, SECOND};

#[derive(Clone)]
pub struct Metrics {
    registry: Registry,
    keyed: IntGaugeVec,
    barred: IntGaugeVec,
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
            barred: gauge(&registry, "barred", "1 while traffic is dropped for an unsafe layout")?,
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

    pub fn set_barred(&self, tunnel: &str, is_barred: bool) {
        self.barred.with_label_values(&[tunnel]).set(is_barred.into());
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
        keybraid_exchange::monitor::serve(listener, move || self.registry.gather()).await
    }
}
