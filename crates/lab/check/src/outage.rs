//! What was done to the nodes in a run, which decides what an application may expect of them.

use std::ops::Range;

use keybraid_core::NodeId;
use keybraid_model::{Disk, FaultKind, Scenario};

const GRACE_S: f64 = 2.0;
const LOST_DISK_GRACE_S: f64 = 10.0;
/// Peers have compared ledgers with the process that is left within this long.
const COPY_UNNOTICED_S: f64 = 3.0;
/// A call takes 200 ms, and what it changes is committed within 400 ms more.
const STORE_LAG_S: f64 = 0.8;
/// Collected keys are reported after 1.4 s, on a tick of 200 ms.
const REPORT_LAG_S: f64 = 1.7;
/// A report that a fault has swallowed is sent again after 5 s.
const RESEND_LAG_S: f64 = 5.0;

#[derive(Clone, Debug, Default)]
pub struct Outages {
    /// In order of start.
    pub spans: Vec<Outage>,
    pub crashes: Vec<Crash>,
    pub starts: Vec<(NodeId, f64)>,
    /// When a node's two machines may have been parted, or two processes may have run as one.
    pub unsettled: Vec<(NodeId, Range<f64>)>,
    /// When a second copy of a node ran, at an address that applications do not know.
    pub copies: Vec<(NodeId, Range<f64>)>,
    /// As each of those ended, one of the two disks was thrown away with whatever only it had.
    pub discards: Vec<Crash>,
    /// A crash of one of these is a loss only if it is of both machines' disks.
    pub standbys: Vec<NodeId>,
    /// In order, times by which no fault has been in force for so long that every lost key must be back.
    pub calms: Vec<f64>,
}

/// A time in which messages may not pass between some nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct Outage {
    pub kind: OutageKind,
    pub from_s: f64,
    /// Infinite if it lasts to the end.
    pub to_s: f64,
    /// How long after that the nodes have to recover.
    pub grace_s: f64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum OutageKind {
    /// Dead, paused or held up by its disk. Unless it is `silent`, calls to it fail at once.
    Down { node: NodeId, silent: bool },
    /// These nodes cannot exchange messages with the others.
    CutOff(Vec<NodeId>),
    /// Any packet may be lost.
    Noise,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Crash {
    pub node: NodeId,
    pub at_s: f64,
    /// What it wrote from then on is lost. Infinite if it keeps its disk.
    pub loses_from_s: f64,
    /// Until then, other nodes may hand out keys that count on this one's copy.
    pub unnoticed_until_s: f64,
    /// From then on, its peers must send it the keys that it lost as soon as they can reach it.
    pub restorable_s: f64,
}

impl Outage {
    pub(crate) fn parts(&self, (a, b): (NodeId, NodeId)) -> bool {
        match &self.kind {
            OutageKind::Down { node, .. } => [a, b].contains(node),
            OutageKind::CutOff(nodes) => nodes.contains(&a) != nodes.contains(&b),
            OutageKind::Noise => a != b,
        }
    }

    fn recovered_s(&self) -> f64 {
        self.to_s + self.grace_s
    }

    /// Whether it, or the grace after it, covers any of this time.
    fn touches(&self, from_s: f64, to_s: f64) -> bool {
        self.from_s <= to_s && from_s < self.recovered_s()
    }
}

impl Outages {
    pub fn of(scenario: &Scenario) -> Self {
        let mut all = Self::default();
        // A takeover is a restart with a kept disk, which excuses no rekey.
        for fault in &scenario.faults {
            if let Some((node, _)) =
                fault.kind.target().filter(|(node, _)| scenario.network.node(*node).standby)
            {
                let (at_s, loses_from_s) = (fault.at_s, f64::INFINITY);
                all.crashes.push(Crash {
                    node,
                    at_s,
                    loses_from_s,
                    unnoticed_until_s: at_s,
                    restorable_s: at_s,
                });
            }
        }
        for fault in &scenario.uncovered_faults() {
            let (from_s, to_s) = (fault.at_s, fault.end_s());
            let (kind, grace_s) = match fault.kind {
                FaultKind::Link { .. } | FaultKind::MachineIsolate { .. } | FaultKind::Line(_) => continue,
                FaultKind::NodeKill { node, disk, .. } => {
                    let (loses_from_s, grace_s) = match disk {
                        Disk::Kept => (f64::INFINITY, GRACE_S),
                        Disk::Old | Disk::Empty => (f64::NEG_INFINITY, LOST_DISK_GRACE_S),
                    };
                    let (unnoticed_until_s, restorable_s) = (to_s, to_s + grace_s);
                    all.crashes.push(Crash {
                        node,
                        at_s: from_s,
                        loses_from_s,
                        unnoticed_until_s,
                        restorable_s,
                    });
                    (OutageKind::Down { node, silent: true }, grace_s)
                }
                FaultKind::NodePause { node, .. } | FaultKind::SiteLoss { node } => {
                    (OutageKind::Down { node, silent: true }, GRACE_S)
                }
                FaultKind::Partition { ref nodes } => (OutageKind::CutOff(nodes.clone()), GRACE_S),
            };
            all.spans.push(Outage { kind, from_s, to_s, grace_s });
        }
        all.spans.sort_by(|a, b| a.from_s.total_cmp(&b.from_s));
        all
    }

    /// Whether a rekey between these nodes, in flight over this time, is excused.
    pub fn excuses(&self, ends: (NodeId, NodeId), due_s: f64, end_s: f64) -> bool {
        self.spans.iter().any(|outage| outage.touches(due_s, end_s) && outage.parts(ends))
    }

    /// Whether the node may have left calls unanswered at any of this time.
    pub(crate) fn silences(&self, node: NodeId, from_s: f64, to_s: f64) -> bool {
        let silent = OutageKind::Down { node, silent: true };
        self.spans.iter().any(|outage| outage.kind == silent && outage.touches(from_s, to_s))
    }

    /// Whether `node` must know at `by_s` of a setting that it was given at `at_s`.
    pub(crate) fn hears_setting(&self, node: NodeId, at_s: f64, by_s: f64) -> bool {
        let silent = OutageKind::Down { node, silent: true };
        let sleeps = |span: &Outage| {
            span.kind == silent && (span.from_s..=span.to_s).contains(&at_s) && by_s < span.recovered_s()
        };
        at_s < by_s && !self.spans.iter().any(sleeps)
    }

    /// Whether a lost disk may have taken such a setting with it.
    pub(crate) fn loses_setting(&self, node: NodeId, at_s: f64) -> bool {
        let stored_by_s = self.stored_by_s(node, at_s);
        self.setbacks(node, at_s, stored_by_s).any(|crash| crash.loses_from_s <= stored_by_s)
    }

    pub fn is_unsettled(&self, node: NodeId, time_s: Range<f64>) -> bool {
        self.unsettled
            .iter()
            .any(|(at, span_s)| *at == node && span_s.start <= time_s.end && time_s.start < span_s.end)
    }

    /// Whether two processes may have run as `node` at any of this time.
    pub fn has_copy(&self, node: NodeId, time_s: Range<f64>) -> bool {
        self.copies_of(node).any(|copy| copy.at_s <= time_s.end && time_s.start < copy.unnoticed_until_s)
    }

    /// Whichever process is left lacks what only the other wrote, as it would after this crash.
    fn copies_of(&self, node: NodeId) -> impl Iterator<Item = Crash> {
        self.copies.iter().filter(move |(copied, _)| *copied == node).map(move |(_, time_s)| Crash {
            node,
            at_s: time_s.start,
            loses_from_s: time_s.start,
            unnoticed_until_s: time_s.end + COPY_UNNOTICED_S,
            restorable_s: f64::INFINITY,
        })
    }

    pub fn crashed(&self, node: NodeId, time_s: Range<f64>) -> bool {
        self.crashes.iter().any(|crash| crash.node == node && time_s.contains(&crash.at_s))
    }

    /// When the outage is over. A node that has crashed in it starts only once it reaches its witnesses.
    pub(crate) fn runs_again_s(&self, outage: &Outage) -> f64 {
        let start = match outage.kind {
            OutageKind::Down { node, .. } if self.crashed(node, outage.from_s..outage.recovered_s()) => {
                self.starts.iter().find(|(started, at_s)| *started == node && *at_s >= outage.from_s)
            }
            _ => None,
        };
        start.map_or(0.0, |(_, at_s)| *at_s).max(outage.recovered_s())
    }

    pub(crate) fn last_start_s(&self, node: NodeId) -> f64 {
        self.starts.iter().rfind(|(started, _)| *started == node).map_or(0.0, |(_, at_s)| *at_s)
    }

    /// Whether `node` may have lost something that it wrote between these times.
    pub fn lost_write(&self, node: NodeId, from_s: f64, to_s: f64) -> bool {
        self.losses(node, from_s, to_s).any(|crash| crash.at_s >= from_s)
    }

    /// When `node` must have stored what a call at `at_s` changed.
    pub(crate) fn stored_by_s(&self, node: NodeId, at_s: f64) -> f64 {
        self.done_by_s((node, node), at_s, STORE_LAG_S, 0.0)
    }

    /// When the master's node must have heard of what the slave's knew at `at_s`.
    pub(crate) fn reported_by_s(&self, ends: (NodeId, NodeId), at_s: f64) -> f64 {
        self.done_by_s(ends, at_s, REPORT_LAG_S, RESEND_LAG_S)
    }

    /// For work that takes `lag_s`, and begins again `retry_s` after each outage of these nodes.
    fn done_by_s(&self, ends: (NodeId, NodeId), since_s: f64, lag_s: f64, retry_s: f64) -> f64 {
        self.spans.iter().filter(|outage| outage.parts(ends)).fold(since_s + lag_s, |due_s, outage| {
            let again_s = outage.recovered_s().max(outage.to_s + retry_s);
            if outage.from_s < due_s && since_s < again_s { due_s.max(again_s + lag_s) } else { due_s }
        })
    }

    /// The crashes after `since_s` that may have cost `node` what it wrote by `by_s`.
    pub(crate) fn setbacks(&self, node: NodeId, since_s: f64, by_s: f64) -> impl Iterator<Item = Crash> {
        self.crashes.iter().copied().chain(self.copies_of(node)).filter(move |crash| {
            crash.node == node && crash.at_s >= since_s && crash.at_s.min(crash.loses_from_s) <= by_s
        })
    }

    /// Whether each end lost its copy of a key, issued between these times, before the other had its own back.
    pub(crate) fn lost_both_copies(&self, ends: (NodeId, NodeId), from_s: f64, to_s: f64) -> bool {
        let together =
            |a: &Crash, b: &Crash| a.at_s < self.restored_s(b, ends) && b.at_s < self.restored_s(a, ends);
        self.losses(ends.0, from_s, to_s)
            .any(|master| self.losses(ends.1, from_s, to_s).any(|slave| together(&master, &slave)))
    }

    /// Whether the slave's node could not yet have handed over, by `end_s`, a key issued at `at_s`.
    pub(crate) fn holds_up_key(&self, ends: (NodeId, NodeId), at_s: f64, end_s: f64) -> bool {
        self.silences(ends.1, end_s, end_s)
            || self.losses(ends.1, at_s, at_s).any(|loss| self.restored_s(&loss, ends) > end_s)
    }

    /// Whether outages kept a slave from a key issued at `at_s`, from its first try until `until_s`.
    pub(crate) fn keeps_slave_out(&self, ends: (NodeId, NodeId), at_s: f64, until_s: f64) -> bool {
        let first_try = at_s + crate::FAILED_MS / 1000.0;
        let is_in_the_way = |outage: &&Outage| outage.parts(ends);
        let longer = |out_until: f64, outage: &Outage| match outage.from_s <= out_until {
            true => out_until.max(outage.recovered_s()),
            false => out_until,
        };
        self.spans.iter().filter(is_in_the_way).fold(first_try, longer) >= until_s
    }

    /// The crashes that may have cost `node` its copy of a key issued between these times.
    fn losses(&self, node: NodeId, from_s: f64, to_s: f64) -> impl Iterator<Item = Crash> {
        self.crashes.iter().chain(&self.discards).copied().filter(move |crash| {
            crash.node == node && crash.loses_from_s <= to_s && from_s <= crash.unnoticed_until_s
        })
    }

    /// Infinite if no calm follows.
    pub fn calm_after(&self, at_s: f64) -> f64 {
        self.calms.iter().copied().find(|calm_s| *calm_s > at_s).unwrap_or(f64::INFINITY)
    }

    /// A lost copy is back once the two nodes have had time together.
    fn restored_s(&self, loss: &Crash, ends: (NodeId, NodeId)) -> f64 {
        let mut at_s = loss.restorable_s;
        while let Some(next) = self.spans.iter().find(|next| next.touches(at_s, at_s) && next.parts(ends)) {
            at_s = next.recovered_s();
        }
        self.calm_after(loss.at_s).min(at_s)
    }
}
