//! Injects a scenario's faults from outside the nodes.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result};
use keybraid_core::NodeId;
use keybraid_model::{Disk, FaultKind, LinkFault, Scenario};

use crate::folder::DiskImage;
use crate::proxy::Interference;
use crate::resources::is_running;
use crate::rig::Rig;

/// How long before the kill an old disk is copied. The margin keeps a late copy old enough.
const OLD_DISK_AGE_S: f64 = 10.5;

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Stage {
    CopyDisk,
    Begin,
    End,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Step {
    at_s: f64,
    stage: Stage,
    /// Indexes the scenario's faults.
    fault: usize,
}

/// Faults may overlap, so a node or a link recovers only when the last of its faults ends.
pub(crate) struct Injector {
    steps: VecDeque<Step>,
    active: BTreeSet<usize>,
    old_disks: HashMap<usize, DiskImage>,
}

impl Injector {
    pub fn new(scenario: &Scenario) -> Self {
        let mut steps = Vec::new();
        for (index, fault) in scenario.faults.iter().enumerate() {
            let mut add = |at_s, stage| steps.push(Step { at_s, stage, fault: index });
            if fault.at_s < scenario.duration_s {
                if matches!(fault.kind, FaultKind::NodeKill { disk: Disk::Old, .. }) {
                    add(fault.at_s - OLD_DISK_AGE_S, Stage::CopyDisk);
                }
                add(fault.at_s, Stage::Begin);
                // Faults that last to the end are then lifted, so that slaves can collect what they are owed.
                add(fault.end_s().min(scenario.duration_s + keybraid_check::FAILED_MS / 1e3), Stage::End);
            }
        }
        steps.sort_by(|a, b| (a.at_s, a.stage).partial_cmp(&(b.at_s, b.stage)).expect("times are numbers"));
        Self { steps: steps.into(), active: BTreeSet::new(), old_disks: HashMap::new() }
    }

    /// Infinite when nothing is left to do.
    pub fn next_s(&self) -> f64 {
        self.steps.front().map_or(f64::INFINITY, |step| step.at_s)
    }

    /// Takes the next step. Returns the node that it restarted, if any.
    pub async fn step(&mut self, scenario: &Scenario, rig: &mut Rig) -> Result<Option<NodeId>> {
        let Some(Step { stage, fault: index, .. }) = self.steps.pop_front() else { return Ok(None) };
        let fault = &scenario.faults[index];
        match stage {
            Stage::CopyDisk => {}
            Stage::Begin => drop(self.active.insert(index)),
            Stage::End => drop(self.active.remove(&index)),
        }
        let active = || self.active.iter().map(|index| &scenario.faults[*index].kind);
        let is_dead = |node| {
            active().any(|kind| matches!(kind, FaultKind::NodeKill { node: dead, .. } if *dead == node))
        };
        let is_paused = |node| {
            active().any(|kind| matches!(kind, FaultKind::NodePause { node: paused, .. } if *paused == node))
        };

        match (stage, &fault.kind) {
            (Stage::CopyDisk, &FaultKind::NodeKill { node, .. }) => {
                self.old_disks.insert(index, copy_disk(rig, node).await?);
                set_paused(rig, node, is_paused(node))?;
            }
            (Stage::Begin, &FaultKind::NodeKill { node, .. }) => rig.kill(node)?,
            (Stage::End, &FaultKind::NodeKill { node, disk, .. }) => {
                if disk != Disk::Kept {
                    let image = self.old_disks.remove(&index).unwrap_or_default();
                    image.restore(&rig.data_folders[node.index()]).context("cannot replace a node's disk")?;
                }
                if !is_dead(node) {
                    rig.cluster.restart(node)?;
                    set_paused(rig, node, is_paused(node))?;
                    return Ok(Some(node));
                }
            }
            (_, &FaultKind::NodePause { node, .. }) => set_paused(rig, node, is_paused(node))?,
            (
                _,
                FaultKind::Partition { .. }
                | FaultKind::MachineIsolate { .. }
                | FaultKind::Link { fault: LinkFault::Corrupt, .. },
            ) => {
                rig.proxy
                    .as_ref()
                    .context("this fault needs the proxy")?
                    .interfere(interference(scenario, active()));
            }
            (Stage::Begin, &FaultKind::Link { link, fault: kind }) => {
                let ends = scenario.network.link_names(&scenario.network.links[link]);
                rig.operator.start_fault(ends, kind, fault.for_s).await?;
            }
            // The link simulator ends its own faults.
            (_, FaultKind::Link { .. }) => {}
        }
        Ok(None)
    }
}

fn interference<'a>(scenario: &Scenario, active: impl Iterator<Item = &'a FaultKind>) -> Interference {
    let mut interference = Interference::default();
    for kind in active {
        match kind {
            FaultKind::MachineIsolate { node } => interference.partitions.push(vec![*node]),
            FaultKind::Partition { nodes } => interference.partitions.push(nodes.clone()),
            FaultKind::Link { link, fault: LinkFault::Corrupt } => {
                interference.corrupted.push(scenario.network.links[*link].link_ends());
            }
            _ => {}
        }
    }
    interference
}

fn set_paused(rig: &mut Rig, node: NodeId, paused: bool) -> Result<()> {
    if paused { rig.cluster.pause(node) } else { rig.cluster.resume(node) }
}

/// Leaves the node paused. A copy of files that are being written is not a state the disk was ever in.
async fn copy_disk(rig: &mut Rig, node: NodeId) -> Result<DiskImage> {
    rig.cluster.pause(node)?;
    while rig.cluster.pid(node).is_some_and(is_running) {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    DiskImage::of(&rig.data_folders[node.index()]).context("cannot copy a node's disk")
}

#[cfg(test)]
mod tests {
    use super::*;
    use keybraid_model::Network;

    #[test]
    fn steps_come_in_order_and_every_fault_that_begins_also_ends() {
        let network = Network::parse(r#"node = [{ name = "a" }, { name = "b" }]"#, "network.toml").unwrap();
        let text = r#"
            duration_s = 60
            fault = [
              { at_s = 30, kind = "node-pause", node = "b" },
              { at_s = 20, kind = "node-kill", node = "a", disk = "old", for_s = 15 },
              { at_s = 90, kind = "node-kill", node = "b" },
            ]"#;
        let injector = Injector::new(&Scenario::parse_on(network, text).unwrap());
        let steps: Vec<_> = injector.steps.iter().map(|step| (step.at_s, step.stage, step.fault)).collect();
        let (copy, begin, end) = (Stage::CopyDisk, Stage::Begin, Stage::End);
        assert_eq!(
            steps,
            [(9.5, copy, 1), (20.0, begin, 1), (30.0, begin, 0), (35.0, end, 1), (61.0, end, 0)]
        );
    }
}
