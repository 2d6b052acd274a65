//! One entry of a scenario's traffic list.

use keybraid_core::{Grade, NodeId, Priority};
use serde::{Deserialize, Serialize};

use crate::network::{Names, Network};
use crate::scenario::MAX_TIME_S;
use crate::source::{Mistake, in_range, require};
use crate::write::is_default;

pub(crate) const MAX_REKEY_HZ: f64 = 1e6;

/// Like pairs between two nodes. `N` is how nodes are named: by number, or in a file by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic<N = NodeId> {
    /// The masters' node.
    pub from: N,
    pub to: N,
    pub pairs: u32,
    #[serde(default = "usual_hz", skip_serializing_if = "is_usual_hz")]
    pub rekey_hz: f64,
    #[serde(default = "usual_bits", skip_serializing_if = "is_usual_bits")]
    pub key_bits: u32,
    #[serde(default, skip_serializing_if = "is_default", deserialize_with = "Priority::of_application")]
    pub priority: Priority,
    #[serde(default, skip_serializing_if = "is_default")]
    pub shielded: bool,
    /// Each pair has its rate reserved.
    #[serde(default, skip_serializing_if = "is_default")]
    pub guaranteed: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub start_s: f64,
    pub stop_s: Option<f64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub aligned: bool,
    /// Each rekey is put off by up to this fraction of a period, so its gaps vary by as much.
    #[serde(default, skip_serializing_if = "is_default")]
    pub jitter: f64,
}

fn usual_hz() -> f64 {
    1.0
}

fn is_usual_hz(hz: &f64) -> bool {
    *hz == usual_hz()
}

fn usual_bits() -> u32 {
    256
}

fn is_usual_bits(bits: &u32) -> bool {
    *bits == usual_bits()
}

impl<N> Traffic<N> {
    /// With every optional field at its default.
    pub fn new(from: N, to: N, pairs: u32) -> Self {
        let (rekey_hz, key_bits, priority) = (usual_hz(), usual_bits(), Priority::Normal);
        let (shielded, guaranteed, start_s, stop_s, aligned, jitter) = Default::default();
        Self {
            from,
            to,
            pairs,
            rekey_hz,
            key_bits,
            priority,
            shielded,
            guaranteed,
            start_s,
            stop_s,
            aligned,
            jitter,
        }
    }

    /// What all its pairs ask for while they run.
    pub fn bits_per_s(&self) -> f64 {
        f64::from(self.pairs) * self.rekey_hz * f64::from(self.key_bits)
    }

    pub fn is_active(&self, at_s: f64) -> bool {
        self.start_s <= at_s && self.stop_s.is_none_or(|stop_s| at_s < stop_s)
    }

    /// The one in which it should be served.
    pub fn grade(&self) -> Grade {
        Grade {
            priority: if self.guaranteed { Priority::Guaranteed } else { self.priority },
            shielded: self.shielded,
        }
    }

    pub(crate) fn between<M>(&self, from: M, to: M) -> Traffic<M> {
        let Self {
            pairs,
            rekey_hz,
            key_bits,
            priority,
            shielded,
            guaranteed,
            start_s,
            stop_s,
            aligned,
            jitter,
            ..
        } = *self;
        Traffic {
            from,
            to,
            pairs,
            rekey_hz,
            key_bits,
            priority,
            shielded,
            guaranteed,
            start_s,
            stop_s,
            aligned,
            jitter,
        }
    }
}

impl Traffic<String> {
    pub(crate) fn resolve(&self, network: &Network, names: &Names) -> Result<Traffic, Mistake> {
        let site = |key, name: &str| {
            let id = names.id(key, name)?;
            require(!network.node(id).relay_only, key, || {
                format!("{name:?} is `relay_only`, so no pair can end there")
            })?;
            Ok(id)
        };
        in_range("rekey_hz", self.rekey_hz, 1.0 / MAX_TIME_S..=MAX_REKEY_HZ)?;
        in_range("key_bits", self.key_bits, 16..=8192)?;
        require(self.key_bits.is_multiple_of(8), "key_bits", || "`key_bits` must be a multiple of 8".into())?;
        in_range("jitter", self.jitter, 0.0..=1.0)?;
        in_range("start_s", self.start_s, 0.0..=MAX_TIME_S)?;
        in_range("stop_s", self.stop_s.unwrap_or(MAX_TIME_S), self.start_s..=MAX_TIME_S)?;
        Ok(self.between(site("from", &self.from)?, site("to", &self.to)?))
    }
}
