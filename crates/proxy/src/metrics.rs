//! What Prometheus is told.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use keybraid_exchange::protocol::{Millis, SECOND};
use prometheus::proto::MetricFamily;
use prometheus::{GaugeVec, IntCounterVec, Opts, Registry};

use crate::record::BadRecord;
use crate::ring::Ring;
use crate::stream::Fault;

const LABELS: &[&str] = &["master", "slave", "address"];

#[derive(Default)]
pub struct Count(AtomicU64);

impl Count {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// A pair's master and slave, and at a caller its peer's address.
pub type Labels = Arc<[String; 3]>;

/// Of one pair, through all its sessions.
#[derive(Default)]
pub struct Counts {
    pub labels: Labels,
    rings: Mutex<Vec<Weak<Ring>>>,
    pub rekeys: Count,
    pub pauses: Count,
    pub failures: Count,
    opened: Count,
    open: Count,
    pub refusals: Count,
    pub resets: Count,
    bad_records: Count,
    pub sent: Count,
    pub received: Count,
}

pub struct Open<'a>(&'a Counts);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.open.0.fetch_sub(1, Relaxed);
    }
}

impl Counts {
    /// Only a caller has an `address` for its peer.
    pub fn new(master: &str, slave: &str, address: &str) -> Arc<Self> {
        Arc::new(Self { labels: Arc::new([master, slave, address].map(Into::into)), ..Self::default() })
    }

    pub fn watch(&self, ring: &Arc<Ring>) {
        let mut rings = self.rings.lock().unwrap();
        rings.retain(|ring| ring.strong_count() > 0);
        rings.push(Arc::downgrade(ring));
    }

    pub fn open(&self) -> Open<'_> {
        self.opened.add(1);
        self.open.add(1);
        Open(self)
    }

    pub fn note(&self, fault: &Fault) {
        self.bad_records.add(matches!(fault, Fault::Record(_)).into());
    }

    /// An end that has restarted lacks the key that the other still has in force, so that alone is no sign of tampering.
    pub fn note_in_opening(&self, fault: &Fault) {
        if !matches!(fault, Fault::Record(BadRecord::UnknownKey)) {
            self.note(fault);
        }
    }

    /// Of the newest key in force.
    fn age(&self) -> Option<Millis> {
        self.rings.lock().unwrap().iter().filter_map(|ring| Some(ring.upgrade()?.in_force()?.age())).min()
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} to {}", self.labels[0], self.labels[1])
    }
}

/// The pairs of the file in force.
#[derive(Default)]
pub struct Metrics {
    pub pairs: Vec<Arc<Counts>>,
    pub max_age: Millis,
}

impl Metrics {
    pub fn gather(&self) -> prometheus::Result<Vec<MetricFamily>> {
        let registry = Registry::new_custom(Some("keybraid_proxy".into()), None)?;
        let gauge = |name: &str, help: &str, value: &dyn Fn(&Counts) -> f64| {
            let all = GaugeVec::new(Opts::new(name, help), LABELS)?;
            self.pairs.iter().for_each(|pair| all.with_label_values(&*pair.labels).set(value(pair)));
            registry.register(Box::new(all))
        };
        let counter = |name: &str, help: &str, count: fn(&Counts) -> &Count| {
            let all = IntCounterVec::new(Opts::new(name, help), LABELS)?;
            self.pairs.iter().for_each(|pair| all.with_label_values(&*pair.labels).inc_by(count(pair).get()));
            registry.register(Box::new(all))
        };
        let seconds = |time: Millis| time as f64 / SECOND as f64;
        gauge("keyed", "1 while a key is in force, and 0 while traffic is paused", &|it| {
            it.age().is_some().into()
        })?;
        gauge("key_age_seconds", "The age of the key in force, or 0", &|it| seconds(it.age().unwrap_or(0)))?;
        gauge("key_max_age_seconds", "The age at which traffic pauses", &|_| seconds(self.max_age))?;
        gauge("connections", "Connections that are being carried", &|it| it.open.get() as f64)?;
        counter("rekeys_total", "Keys that have come into force", |it| &it.rekeys)?;
        counter("pauses_total", "Times that a key passed its greatest age", |it| &it.pauses)?;
        counter("failures_total", "Rekeys that the node or the other proxy failed", |it| &it.failures)?;
        counter("connections_total", "Connections that reached their target", |it| &it.opened)?;
        counter("refusals_total", "Connections that did not reach their target", |it| &it.refusals)?;
        counter("resets_total", "Connections that an application reset, or that were cut short", |it| {
            &it.resets
        })?;
        counter("bad_records_total", "Records that were refused", |it| &it.bad_records)?;
        counter("sent_bytes_total", "Applications' bytes that were sent to the peer", |it| &it.sent)?;
        counter("received_bytes_total", "The peer's bytes that were given to applications", |it| {
            &it.received
        })?;
        Ok(registry.gather())
    }
}
