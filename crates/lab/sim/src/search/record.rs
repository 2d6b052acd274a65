//! Tells the checker what is done to the nodes.

use std::ops::Range;

use keybraid_check::{Crash, Outage, OutageKind, Outages};
use keybraid_core::{Micros, NodeId};

use super::mishaps::Planned;
use crate::seconds;
use crate::world::{DiskFate, Fault, Notice};

/// A master's node may hand out keys for this long after the slave's node has silently failed.
const UNNOTICED_FAILURE_S: f64 = 3.0;

/// The time in which a planned fault may keep nodes apart, if it can.
pub(super) fn outage(planned: &Planned) -> Option<Outage> {
    let (kind, grace) = match *planned.fault.kind() {
        Fault::Kill(node, _) | Fault::KillAtWrite { node, .. } | Fault::DiskFull(node) => {
            (OutageKind::Down { node, silent: false }, 0)
        }
        Fault::Pause(node) | Fault::Cut(node, _) | Fault::HandOver(node) | Fault::SecondCopy { node, .. } => {
            (OutageKind::Down { node, silent: true }, 0)
        }
        Fault::SlowDisk { node, sync_time } => (OutageKind::Down { node, silent: true }, sync_time),
        Fault::Partition(ref partition) => (OutageKind::CutOff(partition.nodes.clone()), 0),
        Fault::Noise(_) => (OutageKind::Noise, 0),
        Fault::Link { .. }
        | Fault::DevicesDown
        | Fault::ClockJump { .. }
        | Fault::Retire { .. }
        | Fault::Thaw { .. }
        | Fault::At(..) => {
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

pub(super) fn pause(planned: &Planned) -> Option<(NodeId, Range<f64>)> {
    let Fault::Pause(node) = planned.fault else { return None };
    Some((node, seconds(planned.at)..seconds(planned.at + planned.lasts)))
}

/// Crashes are noted as they happen, since some strike at a chosen write.
pub(super) fn note(now: Micros, notice: &Notice, outages: &mut Outages) {
    let at_s = seconds(now);
    match *notice {
        Notice::Began(Fault::Kill(node, crash)) => outages.crashes.push(Crash {
            node,
            at_s,
            loses_from_s: match crash.disk {
                DiskFate::Kept => f64::INFINITY,
                DiskFate::CopyFrom(copied_at) => seconds(copied_at),
                DiskFate::Empty => f64::NEG_INFINITY,
            },
            unnoticed_until_s: at_s + UNNOTICED_FAILURE_S,
            // Faults here can leave no link key to restore with, for as long as they last.
            restorable_s: f64::INFINITY,
        }),
        Notice::Began(Fault::ClockJump { node, by_ms }) => {
            outages.clock_jumps.push((node, by_ms.abs() as f64 / 1e3))
        }
        Notice::Started(node) => outages.starts.push((node, at_s)),
        _ => {}
    }
}
