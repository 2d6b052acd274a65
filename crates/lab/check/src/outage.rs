//! What a dead, paused or cut-off node excuses.

use keybraid_core::NodeId;
use keybraid_model::{Disk, FaultKind, Scenario};

const GRACE_S: f64 = 2.0;
const LOST_DISK_GRACE_S: f64 = 10.0;

#[derive(Clone, Debug, PartialEq)]
pub struct Outage {
    pub kind: OutageKind,
    pub from_s: f64,
    /// Infinite if it lasts to the end.
    pub to_s: f64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum OutageKind {
    /// Dead or paused. `disk_lost` if it comes back with an old or empty disk.
    Down { node: NodeId, disk_lost: bool },
    /// These nodes cannot exchange messages with the others.
    CutOff(Vec<NodeId>),
}

#[derive(Clone, Debug, Default)]
pub struct Outages(pub Vec<Outage>);

impl Outage {
    fn stops(&self, wanted: NodeId) -> bool {
        matches!(self.kind, OutageKind::Down { node, .. } if node == wanted)
    }

    fn loses_disk(&self) -> bool {
        matches!(self.kind, OutageKind::Down { disk_lost: true, .. })
    }

    pub(crate) fn parts(&self, (a, b): (NodeId, NodeId)) -> bool {
        match &self.kind {
            OutageKind::Down { node, .. } => [a, b].contains(node),
            OutageKind::CutOff(nodes) => nodes.contains(&a) != nodes.contains(&b),
        }
    }

    fn recovered_s(&self) -> f64 {
        self.to_s + if self.loses_disk() { LOST_DISK_GRACE_S } else { GRACE_S }
    }

    /// Whether it, or the grace after it, covers any of this time.
    fn touches(&self, from_s: f64, to_s: f64) -> bool {
        self.from_s <= to_s && from_s < self.recovered_s()
    }
}

impl Outages {
    pub fn of(scenario: &Scenario) -> Self {
        let outages = scenario.faults.iter().filter_map(|fault| {
            let kind = match fault.kind {
                FaultKind::Link { .. } => return None,
                FaultKind::NodeKill { node, disk } => {
                    OutageKind::Down { node, disk_lost: disk != Disk::Kept }
                }
                FaultKind::NodePause { node } => OutageKind::Down { node, disk_lost: false },
                FaultKind::Partition { ref nodes } => OutageKind::CutOff(nodes.clone()),
            };
            Some(Outage { kind, from_s: fault.at_s, to_s: fault.end_s() })
        });
        Self(outages.collect())
    }

    /// Whether a rekey between these nodes, in flight over this time, is excused.
    pub fn excuses(&self, ends: (NodeId, NodeId), due_s: f64, end_s: f64) -> bool {
        self.0.iter().any(|outage| outage.touches(due_s, end_s) && outage.parts(ends))
    }

    /// Whether the node was dead, paused or just back at any of this time.
    pub fn was_down(&self, node: NodeId, from_s: f64, to_s: f64) -> bool {
        self.0.iter().any(|outage| outage.touches(from_s, to_s) && outage.stops(node))
    }

    /// Whether a key acknowledged at `at_s` may still be uncollected at `end_s`: because both
    /// copies were lost together, or because the run ended before the slave's node could have it.
    pub fn may_lose_key(&self, ends: (NodeId, NodeId), at_s: f64, end_s: f64) -> bool {
        let losses = |node| {
            self.0.iter().filter(move |loss| loss.stops(node) && loss.loses_disk() && at_s < loss.to_s)
        };
        // A lost copy is back once the two nodes have had time together.
        let restored_s = |loss: &Outage| {
            let mut at_s = loss.recovered_s();
            while let Some(next) = self.0.iter().find(|next| next.touches(at_s, at_s) && next.parts(ends)) {
                at_s = next.recovered_s();
            }
            at_s
        };
        let together = |a: &Outage, b: &Outage| a.from_s < restored_s(b) && b.from_s < restored_s(a);
        self.was_down(ends.1, end_s, end_s)
            || losses(ends.1).any(|slave| {
                restored_s(slave) > end_s || losses(ends.0).any(|master| together(master, slave))
            })
    }
}
