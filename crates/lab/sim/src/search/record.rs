//! Tells the checker what is done to the nodes.

use std::ops::Range;

use keybraid_check::{Crash, Outage, OutageKind, Outages};
use keybraid_core::{Micros, NodeId, SECOND};

use super::mishaps::Planned;
use crate::seconds;
use crate::world::{DiskFate, Fault, Notice, Which, World};

/// A master's node may hand out keys for this long after the slave's node has silently failed.
const UNNOTICED_FAILURE_S: f64 = 3.0;

/// A machine that returns has caught up, and has cover again, within this long.
const CATCHING_UP: Micros = 3 * SECOND;

/// With no fault in force for this long, every lost key has been sent again and every standby is in step.
const CALM: Micros = 10 * SECOND;

/// All that is known before the run. The faults are in order.
pub(super) fn planned(faults: &[Planned], standbys: &[NodeId]) -> Outages {
    let (mut calms, mut over_by) = (Vec::new(), 0);
    for planned in faults {
        calms.extend((planned.at >= over_by + CALM).then(|| seconds(over_by + CALM)));
        over_by = over_by.max(planned.over_by());
    }
    Outages {
        spans: faults.iter().filter_map(outage).collect(),
        copies: faults.iter().filter_map(copy).collect(),
        discards: faults.iter().filter_map(copy).map(discard).collect(),
        standbys: standbys.into(),
        unsettled: faults.iter().filter_map(|planned| unsettling(planned, standbys)).collect(),
        calms,
        ..Outages::default()
    }
}

/// The time in which a planned fault may keep nodes apart, if it can.
fn outage(planned: &Planned) -> Option<Outage> {
    let (kind, grace) = match planned.fault {
        _ if is_routine(&planned.fault) => return None,
        Fault::Kill(node, _) | Fault::KillAtWrite { node, .. } | Fault::DiskFull(node) => {
            (OutageKind::Down { node, silent: false }, 0)
        }
        Fault::Pause(node) | Fault::HungDisk(node) | Fault::Terminate(node) => {
            (OutageKind::Down { node, silent: true }, 0)
        }
        Fault::At(..) | Fault::Cut(..) | Fault::HandOver(_) | Fault::SecondCopy { .. } => {
            (OutageKind::Down { node: planned.fault.node()?, silent: true }, 0)
        }
        Fault::SlowDisk { node, sync_time } => (OutageKind::Down { node, silent: true }, sync_time),
        Fault::Partition(ref partition) => (OutageKind::CutOff(partition.nodes.clone()), 0),
        Fault::Noise(_) | Fault::Line(_) => (OutageKind::Noise, 0),
        Fault::Link { .. }
        | Fault::DevicesDown
        | Fault::ClockJump { .. }
        | Fault::Retire { .. }
        | Fault::Witnesses { .. }
        | Fault::OldSettings { .. }
        | Fault::Thaw { .. } => {
            return None;
        }
    };
    Some(Outage {
        kind,
        from_s: seconds(planned.at),
        to_s: seconds(planned.over_by()),
        grace_s: seconds(grace),
    })
}

fn copy(planned: &Planned) -> Option<(NodeId, Range<f64>)> {
    let Fault::SecondCopy { node, .. } = *planned.fault.kind() else { return None };
    Some((node, seconds(planned.at)..seconds(planned.at + planned.lasts)))
}

/// The disk that is left may lack whatever was written since it was copied.
fn discard((node, time_s): (NodeId, Range<f64>)) -> Crash {
    let (unnoticed_until_s, restorable_s) = (time_s.end + UNNOTICED_FAILURE_S, f64::INFINITY);
    Crash { node, at_s: time_s.start, loses_from_s: time_s.start, unnoticed_until_s, restorable_s }
}

/// When a fault may part a node's two machines, or give it two processes.
fn unsettling(planned: &Planned, standbys: &[NodeId]) -> Option<(NodeId, Range<f64>)> {
    let is_copy = matches!(planned.fault.kind(), Fault::SecondCopy { .. });
    let node = match &planned.fault {
        Fault::Line(line) => line.place.target().map(|(node, _)| node),
        other => other.node(),
    };
    let node = node.filter(|node| is_copy || standbys.contains(node) && !is_routine(&planned.fault))?;
    Some((node, seconds(planned.at)..seconds(planned.over_by() + CATCHING_UP)))
}

/// Crashes are noted as they happen, since some strike at a chosen write.
pub(super) struct Recorder {
    standbys: Vec<NodeId>,
    /// The nodes that can start again without having been killed.
    changeable: Vec<NodeId>,
    /// Disks that a node may start from, between some time and the next calm, each with what it lacks.
    stale_disks: Vec<(NodeId, f64, f64)>,
}

impl Recorder {
    pub fn new(faults: &[Planned], standbys: &[NodeId]) -> Self {
        let unsettled =
            || faults.iter().filter_map(|planned| Some((planned, unsettling(planned, standbys)?)));
        // A copy of a machine's disk lacks what that machine had missed or lost when it was taken. The faults are in order.
        let in_step_s = |node, copied_s| {
            let partings = unsettled().filter(|(planned, (of, _))| *of == node && may_part(&planned.fault));
            partings.rev().fold(copied_s, |at_s, (planned, (_, time_s))| match planned.fault.kind() {
                _ if !time_s.contains(&at_s) => at_s,
                Fault::Kill(_, crash) | Fault::KillAtWrite { crash, .. } => {
                    time_s.start.min(loses_from_s(crash.disk))
                }
                _ => time_s.start,
            })
        };
        let stale_disk = |(planned, (node, time_s)): (&Planned, (NodeId, Range<f64>))| {
            let overlaps = |(_, (other, other_s)): &(_, (NodeId, Range<f64>))| {
                *other == node && other_s.start < time_s.end && time_s.start < other_s.end
            };
            // A partner that nothing else troubles has every write.
            let is_covered = matches!(planned.fault, Fault::At(..))
                && unsettled().filter(overlaps).count() == 1
                && planned.at > SECOND;
            match planned.fault.kind() {
                // The copy may have caught up in the original's place, which then counts as in step.
                Fault::SecondCopy { .. } if standbys.contains(&node) => {
                    Some((node, time_s.start, f64::NEG_INFINITY))
                }
                Fault::Kill(_, crash) | Fault::KillAtWrite { crash, .. } if !is_covered => {
                    Some((node, time_s.start, in_step_s(node, loses_from_s(crash.disk))))
                }
                _ => None,
            }
        };
        Self {
            standbys: standbys.into(),
            changeable: standbys.iter().copied().chain(unsettled().map(|(_, (node, _))| node)).collect(),
            stale_disks: unsettled().filter_map(stale_disk).collect(),
        }
    }

    pub fn note(&self, world: &World, notice: &Notice, outages: &mut Outages) {
        let at_s = seconds(world.now());
        // Faults here can leave no link key to restore with, so only a calm shows that a key must be back.
        let (unnoticed_until_s, restorable_s) = (at_s + UNNOTICED_FAILURE_S, f64::INFINITY);
        let crash = |node, loses_from_s| Crash { node, at_s, loses_from_s, unnoticed_until_s, restorable_s };
        let from_stale_disk = |node, outages: &Outages| {
            let is_recent = |from_s| (from_s..outages.calm_after(from_s)).contains(&at_s);
            let disks = self.stale_disks.iter().filter(|(at, from_s, _)| *at == node && is_recent(*from_s));
            crash(node, disks.map(|(.., from_s)| *from_s).fold(f64::INFINITY, f64::min))
        };
        match *notice {
            Notice::Began(ref fault)
                if let Fault::SecondCopy { node, .. } = *fault.kind()
                    && self.standbys.contains(&node) =>
            {
                outages.crashes.push(from_stale_disk(node, outages))
            }
            Notice::Began(Fault::Kill(node, how)) => {
                outages.crashes.push(crash(node, loses_from_s(how.disk)))
            }
            // Its lazy writes are lost now, however long the next start waits for its witnesses.
            Notice::Began(Fault::At(which, ref fault))
                if let Fault::Kill(node, _) = **fault
                    && world.resolve(node, which) == world.resolve(node, Which::Active) =>
            {
                outages.crashes.push(crash(node, f64::INFINITY))
            }
            Notice::Started(node) => {
                if self.changeable.contains(&node) {
                    outages.crashes.push(from_stale_disk(node, outages));
                }
                outages.starts.push((node, at_s));
            }
            _ => {}
        }
    }
}

/// These excuse nothing, whichever machine they strike.
fn is_routine(fault: &Fault) -> bool {
    matches!(
        fault.kind(),
        Fault::Witnesses { .. } | Fault::ClockJump { .. } | Fault::OldSettings { has_old_map: false, .. }
    )
}

/// Whether one machine may go on writing without the other.
fn may_part(fault: &Fault) -> bool {
    matches!(
        fault,
        Fault::At(..) | Fault::Cut(..) | Fault::KillAtWrite { .. } | Fault::DiskFull(_) | Fault::Line(_)
    )
}

fn loses_from_s(disk: DiskFate) -> f64 {
    match disk {
        DiskFate::Kept => f64::INFINITY,
        DiskFate::CopyFrom(copied_at) => seconds(copied_at),
        DiskFate::Empty => f64::NEG_INFINITY,
    }
}
