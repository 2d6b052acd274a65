//! Injects a scenario's faults from outside the nodes.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result};
use keybraid_core::{MachineId, NodeId};
use keybraid_model::{Disk, FaultKind, Line, LinkFault, Scenario, Target};

use crate::folder::DiskImage;
use crate::proxy::{Interference, Order};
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

/// Faults may overlap, so a machine or a link recovers only when the last of its faults ends.
pub(crate) struct Injector {
    steps: VecDeque<Step>,
    /// Each fault in force, with the machines that it struck.
    active: BTreeMap<usize, Vec<MachineId>>,
    old_disks: HashMap<(usize, MachineId), DiskImage>,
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
        Self { steps: steps.into(), active: BTreeMap::new(), old_disks: HashMap::new() }
    }

    pub async fn lay_standing_lines(scenario: &Scenario, rig: &mut Rig) -> Result<()> {
        for (id, line) in (scenario.faults.len()..).zip(&scenario.lines) {
            lay(rig, id, line).await?;
        }
        Ok(())
    }

    /// Infinite when nothing is left to do.
    pub fn next_s(&self) -> f64 {
        self.steps.front().map_or(f64::INFINITY, |step| step.at_s)
    }

    /// Takes the next step. Returns the node that it restarted, unless a standby had stood in for that.
    pub async fn step(&mut self, scenario: &Scenario, rig: &mut Rig) -> Result<Option<NodeId>> {
        let Some(Step { stage, fault: index, .. }) = self.steps.pop_front() else { return Ok(None) };
        let fault = &scenario.faults[index];
        let struck = match (stage, fault.kind.target()) {
            // Which machine will be the active one is not known yet.
            (Stage::CopyDisk, Some((node, _))) => machines(rig, node, Target::Both).await,
            (Stage::Begin, Some((node, target))) => machines(rig, node, target).await,
            _ => self.active.remove(&index).unwrap_or_default(),
        };
        if stage == Stage::Begin {
            self.active.insert(index, struck.clone());
        }
        let active =
            || self.active.iter().map(|(index, struck)| (&scenario.faults[*index].kind, &struck[..]));
        let is_under =
            |name: &str, machine| active().any(|(kind, on)| kind.name() == name && on.contains(&machine));
        let restore_pause = |rig: &mut Rig, machine| match is_under("node-pause", machine) {
            true => rig.cluster.pause(machine),
            false => rig.cluster.resume(machine),
        };

        match (stage, &fault.kind) {
            (Stage::CopyDisk, _) => {
                for machine in struck {
                    self.old_disks.insert((index, machine), copy_disk(rig, machine).await?);
                    restore_pause(rig, machine)?;
                }
            }
            (Stage::End, FaultKind::SiteLoss { .. }) => _ = self.active.insert(index, struck),
            (Stage::Begin, FaultKind::NodeKill { .. } | FaultKind::SiteLoss { .. }) => {
                struck.into_iter().try_for_each(|id| rig.kill(id))?
            }
            (Stage::End, &FaultKind::NodeKill { node, disk, .. }) => {
                let mut restarted = 0;
                for machine in struck {
                    if disk != Disk::Kept {
                        let image = self.old_disks.remove(&(index, machine)).unwrap_or_default();
                        image.restore(&rig.data_folder(machine)).context("cannot replace a node's disk")?;
                    }
                    if !is_under("node-kill", machine) && !is_under("site-loss", machine) {
                        rig.cluster.restart(machine)?;
                        restore_pause(rig, machine)?;
                        restarted += 1;
                    }
                }
                return Ok((restarted == rig.operator.machines_of(node).count()).then_some(node));
            }
            (_, FaultKind::NodePause { .. }) => {
                struck.into_iter().try_for_each(|id| restore_pause(rig, id))?
            }
            (
                _,
                FaultKind::Partition { .. }
                | FaultKind::MachineIsolate { .. }
                | FaultKind::Link { fault: LinkFault::Corrupt, .. },
            ) => {
                order(rig, Order::Interfere(interference(scenario, active()))).await?;
            }
            (Stage::Begin, FaultKind::Line(line)) => lay(rig, index, line).await?,
            (Stage::End, FaultKind::Line(_)) => order(rig, Order::Lift { id: index as u64 }).await?,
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

async fn order(rig: &mut Rig, order: Order) -> Result<()> {
    rig.proxy.as_mut().context("a line or this fault needs the proxy")?.order(order).await
}

async fn lay(rig: &mut Rig, id: usize, line: &Line) -> Result<()> {
    let struck = match line.place.target() {
        Some((node, target)) => machines(rig, node, target).await,
        None => Vec::new(),
    };
    order(rig, Order::Lay { id: id as u64, line: line.clone(), struck }).await
}

async fn machines(rig: &Rig, node: NodeId, target: Target) -> Vec<MachineId> {
    let all = rig.operator.machines_of(node);
    if target == Target::Both {
        return all.collect();
    }
    let active = rig.active(node).await;
    all.filter(|machine| (*machine == active) == (target == Target::Active)).collect()
}

fn interference<'a>(
    scenario: &Scenario,
    active: impl Iterator<Item = (&'a FaultKind, &'a [MachineId])>,
) -> Interference {
    let mut interference = Interference::default();
    for (kind, struck) in active {
        match kind {
            FaultKind::MachineIsolate { .. } => interference.isolated.extend(struck),
            FaultKind::Partition { nodes } => interference.partitions.push(nodes.clone()),
            FaultKind::Link { link, fault: LinkFault::Corrupt } => {
                interference.corrupted.push(scenario.network.links[*link].link_ends());
            }
            _ => {}
        }
    }
    interference
}

/// Leaves the machine paused. A copy of files that are being written is not a state the disk was ever in.
async fn copy_disk(rig: &mut Rig, machine: MachineId) -> Result<DiskImage> {
    rig.cluster.pause(machine)?;
    while rig.cluster.pid(machine).is_some_and(is_running) {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    DiskImage::of(&rig.data_folder(machine)).context("cannot copy a node's disk")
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
