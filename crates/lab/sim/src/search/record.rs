//! What has been done to each node so far, which decides what an application may expect of it.

use std::ops::Range;

use foldhash::HashMap;
use keybraid_core::{MILLISECOND, Micros, NodeId};

use crate::world::{DiskFate, Fault};

#[derive(Default)]
pub(super) struct FaultRecord {
    kills: Vec<(Micros, NodeId, DiskFate)>,
    clock_jumps: Vec<(NodeId, Micros)>,
    last_starts: HashMap<NodeId, Micros>,
}

impl FaultRecord {
    pub fn add(&mut self, now: Micros, fault: &Fault) {
        match *fault {
            Fault::Kill(node, crash) => self.kills.push((now, node, crash.disk)),
            Fault::ClockJump { node, by_ms } => {
                self.clock_jumps.push((node, by_ms.unsigned_abs() * MILLISECOND))
            }
            _ => {}
        }
    }

    pub fn started(&mut self, now: Micros, node: NodeId) {
        self.last_starts.insert(node, now);
    }

    pub fn last_start(&self, node: NodeId) -> Micros {
        self.last_starts.get(&node).copied().unwrap_or(0)
    }

    pub fn killed_since(&self, node: NodeId, since: Micros) -> bool {
        self.killed_within(node, since..Micros::MAX)
    }

    pub fn killed_within(&self, node: NodeId, times: Range<Micros>) -> bool {
        self.kills.iter().any(|(at, killed, _)| *killed == node && times.contains(at))
    }

    /// Whether `node` may have lost something that it wrote between `from` and `to`.
    pub fn lost_write(&self, node: NodeId, from: Micros, to: Micros) -> bool {
        self.kills.iter().filter(|&&(at, killed, _)| killed == node && at >= from).any(|(_, _, disk)| {
            match *disk {
                DiskFate::Kept => false,
                DiskFate::CopyFrom(copied_at) => copied_at <= to,
                DiskFate::Empty => true,
            }
        })
    }

    /// The most that clock jumps can have added to an age that these nodes work out.
    pub fn clock_error(&self, nodes: [NodeId; 2]) -> Micros {
        self.clock_jumps.iter().filter(|(node, _)| nodes.contains(node)).map(|(_, by)| by).sum()
    }
}
