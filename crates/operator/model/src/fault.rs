//! One entry of a scenario's fault list.

use keybraid_core::{NodeId, Topology};
use serde::{Deserialize, Serialize};

use crate::line::{Line, LineEntry};
use crate::network::{Names, Network};
use crate::scenario::MAX_TIME_S;
use crate::source::{Mistake, in_range, require};
use crate::write::is_default;

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub at_s: f64,
    /// `None` lasts to the end.
    pub for_s: Option<f64>,
    pub kind: FaultKind,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FaultKind {
    /// `link` indexes the network's links.
    Link {
        link: usize,
        fault: LinkFault,
    },
    NodeKill {
        node: NodeId,
        disk: Disk,
        machine: Target,
    },
    NodePause {
        node: NodeId,
        machine: Target,
    },
    /// The active machine is cut off from all other machines, but applications still reach it.
    MachineIsolate {
        node: NodeId,
    },
    /// All of the node's machines lose power, and never return.
    SiteLoss {
        node: NodeId,
    },
    /// Traffic between these nodes and all others vanishes.
    Partition {
        nodes: Vec<NodeId>,
    },
    /// It excuses no rekey.
    Line(Line),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LinkFault {
    Cut,
    /// The rate is multiplied by this factor.
    Slow(f64),
    Eavesdrop,
    Diverge,
    Corrupt,
}

/// What a killed node finds when it restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disk {
    #[default]
    Kept,
    Old,
    Empty,
}

/// Which of a node's machines a fault strikes, by its role when the fault begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Target {
    #[default]
    Active,
    Standby,
    Both,
}

impl Fault {
    /// Infinite if the fault lasts to the end.
    pub fn end_s(&self) -> f64 {
        self.at_s + self.for_s.unwrap_or(f64::INFINITY)
    }

    pub fn is_active(&self, at_s: f64) -> bool {
        (self.at_s..self.end_s()).contains(&at_s)
    }
}

impl FaultKind {
    /// The machines that it stops or cuts off, if it is a fault of one node.
    pub fn target(&self) -> Option<(NodeId, Target)> {
        match *self {
            Self::NodeKill { node, machine, .. } | Self::NodePause { node, machine } => Some((node, machine)),
            Self::SiteLoss { node } => Some((node, Target::Both)),
            Self::MachineIsolate { node } => Some((node, Target::Active)),
            Self::Link { .. } | Self::Partition { .. } | Self::Line(_) => None,
        }
    }

    /// As written in a file.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Link { fault, .. } => fault.name(),
            Self::NodeKill { .. } => "node-kill",
            Self::NodePause { .. } => "node-pause",
            Self::MachineIsolate { .. } => "machine-isolate",
            Self::SiteLoss { .. } => "site-loss",
            Self::Partition { .. } => "partition",
            Self::Line(_) => "line",
        }
    }

    /// Such as `link-cut s05 s15`.
    pub fn describe(&self, network: &Network) -> String {
        let nodes = match self {
            Self::Link { link, .. } => &network.links[*link].ends[..],
            Self::NodeKill { node, .. }
            | Self::NodePause { node, .. }
            | Self::MachineIsolate { node }
            | Self::SiteLoss { node } => std::slice::from_ref(node),
            Self::Partition { nodes } => nodes,
            Self::Line(line) => &line.place.nodes(),
        };
        let (shown, more) = nodes.split_at(nodes.len().min(4));
        let text = shown
            .iter()
            .fold(self.name().into(), |text: String, node| text + " " + &network.node(*node).name);
        if more.is_empty() { text } else { format!("{text} and {} more", more.len()) }
    }
}

impl LinkFault {
    pub const MAX_FACTOR: f64 = 1000.0;

    /// Every kind, with `factor` for the slow one.
    pub fn all(factor: f64) -> [Self; 5] {
        [Self::Cut, Self::Slow(factor), Self::Eavesdrop, Self::Diverge, Self::Corrupt]
    }

    /// As written in a file.
    pub fn name(self) -> &'static str {
        match self {
            Self::Cut => "link-cut",
            Self::Slow(_) => "link-slow",
            Self::Eavesdrop => "link-eavesdrop",
            Self::Diverge => "link-diverge",
            Self::Corrupt => "link-corrupt",
        }
    }

    /// What the device's rate is multiplied by. Overlapping faults multiply.
    pub fn yield_factor(self) -> f64 {
        match self {
            Self::Cut | Self::Eavesdrop => 0.0,
            Self::Slow(factor) => factor,
            Self::Diverge | Self::Corrupt => 1.0,
        }
    }

    /// The same for key that can carry traffic, which tampered key cannot.
    pub fn supply_factor(self) -> f64 {
        if let Self::Slow(factor) = self { factor } else { 0.0 }
    }
}

/// A fault as written. It is flat, since serde's tagged enums forget where a mistake was.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FaultEntry {
    at_s: f64,
    kind: String,
    link: Option<Vec<String>>,
    node: Option<String>,
    nodes: Option<Vec<String>>,
    to: Option<Vec<String>>,
    factor: Option<f64>,
    disk: Option<Disk>,
    machine: Option<Target>,
    round_trip_ms: Option<f64>,
    jitter_ms: Option<f64>,
    mbit_s: Option<f64>,
    loss: Option<f64>,
    for_s: Option<f64>,
}

impl FaultEntry {
    pub fn of(fault: &Fault, network: &Network) -> Self {
        let name = |node: &NodeId| network.node(*node).name.clone();
        let (at_s, for_s, kind) = (fault.at_s, fault.for_s, fault.kind.name().into());
        let machine = fault.kind.target().map(|(_, machine)| machine).filter(|machine| !is_default(machine));
        let machine = machine.filter(|_| !matches!(fault.kind, FaultKind::SiteLoss { .. }));
        let entry = Self { at_s, for_s, kind, machine, ..Self::default() };
        match &fault.kind {
            FaultKind::Link { link, fault } => Self {
                link: Some(network.links[*link].ends.iter().map(name).collect()),
                factor: matches!(fault, LinkFault::Slow(_)).then(|| fault.yield_factor()),
                ..entry
            },
            FaultKind::NodeKill { node, disk, .. } => {
                Self { node: Some(name(node)), disk: Some(*disk).filter(|disk| !is_default(disk)), ..entry }
            }
            FaultKind::NodePause { node, .. }
            | FaultKind::MachineIsolate { node }
            | FaultKind::SiteLoss { node } => Self { node: Some(name(node)), ..entry },
            FaultKind::Partition { nodes } => Self { nodes: Some(nodes.iter().map(name).collect()), ..entry },
            FaultKind::Line(line) => {
                let LineEntry { nodes, to, node, machine, round_trip_ms, jitter_ms, mbit_s, loss } =
                    LineEntry::of(line, network);
                Self { nodes, to, node, machine, round_trip_ms, jitter_ms, mbit_s, loss, ..entry }
            }
        }
    }

    pub fn resolve(mut self, names: &Names, topology: &Topology) -> Result<Fault, Mistake> {
        in_range("at_s", self.at_s, 0.0..=MAX_TIME_S)?;
        in_range("for_s", self.for_s.unwrap_or(0.0), 0.0..=MAX_TIME_S)?;
        let kind = self.take_kind(names, topology)?;
        let is_empty = self.for_s == Some(0.0) && matches!(kind, FaultKind::Link { .. });
        require(!is_empty, "for_s", || "a link's fault must last longer than 0 s".into())?;
        let left_over = [
            ("link", self.link.is_some()),
            ("node", self.node.is_some()),
            ("nodes", self.nodes.is_some()),
            ("factor", self.factor.is_some()),
            ("disk", self.disk.is_some()),
            ("machine", self.machine.is_some()),
            ("to", self.to.is_some()),
            ("round_trip_ms", self.round_trip_ms.is_some()),
            ("jitter_ms", self.jitter_ms.is_some()),
            ("mbit_s", self.mbit_s.is_some()),
            ("loss", self.loss.is_some()),
            ("for_s", self.for_s.is_some() && matches!(kind, FaultKind::SiteLoss { .. })),
        ];
        for (key, given) in left_over {
            require(!given, key, || format!("a {} fault has no `{key}`", self.kind))?;
        }
        Ok(Fault { at_s: self.at_s, for_s: self.for_s, kind })
    }

    /// Takes the fields that the kind uses, so that any left over are mistakes.
    fn take_kind(&mut self, names: &Names, topology: &Topology) -> Result<FaultKind, Mistake> {
        let missing = |key| Mistake::at(key, format!("a {} fault needs `{key}`", self.kind));
        let mut node = || names.id("node", &self.node.take().ok_or_else(|| missing("node"))?);
        match self.kind.as_str() {
            "node-kill" => Ok(FaultKind::NodeKill {
                node: node()?,
                disk: self.disk.take().unwrap_or_default(),
                machine: self.machine.take().unwrap_or_default(),
            }),
            "node-pause" => {
                Ok(FaultKind::NodePause { node: node()?, machine: self.machine.take().unwrap_or_default() })
            }
            "machine-isolate" => Ok(FaultKind::MachineIsolate { node: node()? }),
            "site-loss" => Ok(FaultKind::SiteLoss { node: node()? }),
            "line" => {
                let entry = LineEntry {
                    nodes: self.nodes.take(),
                    to: self.to.take(),
                    node: self.node.take(),
                    machine: self.machine.take(),
                    round_trip_ms: self.round_trip_ms.take(),
                    jitter_ms: self.jitter_ms.take(),
                    mbit_s: self.mbit_s.take(),
                    loss: self.loss.take(),
                };
                entry.resolve(names).map(FaultKind::Line)
            }
            "partition" => {
                let nodes =
                    self.nodes.take().filter(|nodes| !nodes.is_empty()).ok_or_else(|| missing("nodes"))?;
                let nodes = nodes.iter().map(|name| names.id("nodes", name)).collect::<Result<_, _>>()?;
                Ok(FaultKind::Partition { nodes })
            }
            kind => {
                let all = LinkFault::all(1.0);
                let mut fault = all.into_iter().find(|fault| fault.name() == kind).ok_or_else(|| {
                    let known = all.map(LinkFault::name).join(", ")
                        + ", node-kill, node-pause, machine-isolate, site-loss, partition, line";
                    Mistake::at("kind", format!("unknown kind {kind:?}, expected one of {known}"))
                })?;
                if let LinkFault::Slow(factor) = &mut fault {
                    *factor = self.factor.take().ok_or_else(|| missing("factor"))?;
                    in_range("factor", *factor, 0.0..=LinkFault::MAX_FACTOR)?;
                }
                let ends = self.link.take().ok_or_else(|| missing("link"))?;
                let [a, b] = &ends[..] else { return Err(Mistake::at("link", "`link` must name two nodes")) };
                let link = topology.link_index(names.id("link", a)?, names.id("link", b)?);
                let link =
                    link.ok_or_else(|| Mistake::at("link", format!("no link joins {a:?} and {b:?}")))?;
                Ok(FaultKind::Link { link, fault })
            }
        }
    }
}
