//! Lines of the ordinary network that are far, slow or lossy. The simulator and the drill share this model of them.

mod lines;
mod tcp;

use keybraid_core::NodeId;
use serde::{Deserialize, Serialize};

pub use self::lines::{Lines, Route};
pub use self::tcp::Flow;
use crate::fault::Target;
use crate::network::{Names, Network};
use crate::source::{Mistake, in_range, require};
use crate::write::is_default;

const MAX_DELAY_MS: f64 = 10_000.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    pub place: Place,
    pub conditions: Conditions,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    /// As `Sites`, with every node.
    Everywhere,
    /// Each of these sites has such a line to all others. A packet between two of them queues at both, but is
    /// delayed and may be lost only once.
    Sites(Vec<NodeId>),
    /// One line carries all that passes between these two groups.
    Between(Vec<NodeId>, Vec<NodeId>),
    /// All that a machine exchanges with other machines, its partner included.
    Interface(NodeId, Target),
}

/// Each holds in both directions. The default is a perfect line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub round_trip_ms: f64,
    /// A round trip takes up to this much longer.
    pub jitter_ms: f64,
    pub mbit_s: Option<f64>,
    /// The chance that a packet is lost.
    pub loss: f64,
}

impl Conditions {
    pub fn at(self, place: Place) -> Line {
        Line { place, conditions: self }
    }
}

impl Place {
    /// Those that it names.
    pub fn nodes(&self) -> Vec<NodeId> {
        match self {
            Self::Everywhere => Vec::new(),
            Self::Sites(nodes) => nodes.clone(),
            Self::Between(near, far) => [&near[..], far].concat(),
            Self::Interface(node, _) => vec![*node],
        }
    }

    pub fn target(&self) -> Option<(NodeId, Target)> {
        if let Self::Interface(node, machine) = *self { Some((node, machine)) } else { None }
    }
}

/// A line as written.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LineEntry {
    pub nodes: Option<Vec<String>>,
    pub to: Option<Vec<String>>,
    pub node: Option<String>,
    pub machine: Option<Target>,
    pub round_trip_ms: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub mbit_s: Option<f64>,
    pub loss: Option<f64>,
}

impl LineEntry {
    pub fn of(line: &Line, network: &Network) -> Self {
        let name = |node: &NodeId| network.node(*node).name.clone();
        let names = |nodes: &[NodeId]| Some(nodes.iter().map(name).collect());
        let Conditions { round_trip_ms, jitter_ms, mbit_s, loss } = line.conditions;
        let [round_trip_ms, jitter_ms, loss] =
            [round_trip_ms, jitter_ms, loss].map(|value| Some(value).filter(|value| !is_default(value)));
        let entry = Self { round_trip_ms, jitter_ms, mbit_s, loss, ..Self::default() };
        match &line.place {
            Place::Everywhere => entry,
            Place::Sites(nodes) => Self { nodes: names(nodes), ..entry },
            Place::Between(near, far) => Self { nodes: names(near), to: names(far), ..entry },
            Place::Interface(node, machine) => {
                Self { node: Some(name(node)), machine: Some(*machine), ..entry }
            }
        }
    }

    pub fn resolve(self, names: &Names) -> Result<Line, Mistake> {
        let given = [
            ("round_trip_ms", self.round_trip_ms, 0.0..=MAX_DELAY_MS),
            ("jitter_ms", self.jitter_ms, 0.0..=MAX_DELAY_MS),
            ("mbit_s", self.mbit_s, 0.01..=100_000.0),
            ("loss", self.loss, 0.0..=1.0),
        ];
        require(given.iter().any(|(_, value, _)| value.is_some()), "loss", || {
            "a line needs `round_trip_ms`, `jitter_ms`, `mbit_s` or `loss`".into()
        })?;
        for (key, value, range) in given {
            value.map_or(Ok(()), |value| in_range(key, value, range))?;
        }
        let [round_trip_ms, jitter_ms, loss] =
            [self.round_trip_ms, self.jitter_ms, self.loss].map(Option::unwrap_or_default);
        Ok(Conditions { round_trip_ms, jitter_ms, mbit_s: self.mbit_s, loss }.at(self.place(names)?))
    }

    fn place(&self, names: &Names) -> Result<Place, Mistake> {
        let group = |key: &'static str, group: &[String]| -> Result<Vec<NodeId>, Mistake> {
            require(!group.is_empty(), key, || format!("`{key}` must name a node"))?;
            group.iter().map(|name| names.id(key, name)).collect()
        };
        require(self.machine.is_none() || self.node.is_some(), "machine", || {
            "`machine` needs `node`".into()
        })?;
        match (&self.node, &self.nodes, &self.to) {
            (None, None, None) => Ok(Place::Everywhere),
            (None, Some(nodes), None) => Ok(Place::Sites(group("nodes", nodes)?)),
            (None, Some(near), Some(far)) => {
                let (near, far) = (group("nodes", near)?, group("to", far)?);
                let are_apart = !near.iter().any(|node| far.contains(node));
                require(are_apart, "to", || "no node can be in both `nodes` and `to`".into())?;
                Ok(Place::Between(near, far))
            }
            (None, None, Some(_)) => Err(Mistake::at("to", "`to` needs `nodes`")),
            (Some(node), None, None) => {
                Ok(Place::Interface(names.id("node", node)?, self.machine.unwrap_or_default()))
            }
            (Some(_), ..) => {
                Err(Mistake::at("node", "a line at one `node`'s machine has no `nodes` or `to`"))
            }
        }
    }
}
