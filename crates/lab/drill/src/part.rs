//! One host's part in a drill on several. Each follows the scenario by its own clock, and none talks to another.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use keybraid_cluster::{Host, Operator};
use keybraid_core::{MachineId, NodeId, Role};
use keybraid_model::{Disk, Fault, FaultKind, Scenario, Target};
use tokio::time::timeout_at;

use crate::clock::Clock;
use crate::load::COLLECTION_PATIENCE_S;

/// Roles are read this long before a fault. Read at its time, a host with a slow clock would find that its standby had
/// just taken over, and strike that too.
const AIM_AHEAD_S: f64 = 2.0;
const ASK_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    Aim,
    Begin,
    End,
}

/// Whether a host can cause it alone.
fn is_local(fault: &Fault) -> bool {
    matches!(fault.kind, FaultKind::NodeKill { disk: Disk::Kept, .. } | FaultKind::NodePause { .. })
}

/// Runs the bundles of `host` until slaves have stopped asking, and tells of each fault. Returns whether no process
/// ended by itself.
pub async fn take_part(
    scenario: &Scenario,
    (program, dir): (&Path, &Path),
    host: &str,
    start_unix_s: f64,
    mut tell: impl FnMut(f64, &str),
) -> Result<bool> {
    let (clock, operator) = (Clock::starting_at_unix(start_unix_s), Operator::open(dir)?);
    ensure!(clock.now_s() <= 0.0, "the start was {:.1} s ago", clock.now_s());
    let (faults, others): (Vec<&Fault>, Vec<&Fault>) =
        scenario.faults.iter().filter(|fault| fault.at_s < scenario.duration_s).partition(|it| is_local(it));
    for fault in others {
        tell(fault.at_s, &format!("left to you: {}", fault.kind.describe(&scenario.network)));
    }
    let mut steps = Vec::from_iter(faults.iter().enumerate().flat_map(|(index, fault)| {
        let end_s = fault.end_s().min(scenario.duration_s + keybraid_check::FAILED_MS / 1e3);
        [
            (fault.at_s - AIM_AHEAD_S, Stage::Aim, index),
            (fault.at_s, Stage::Begin, index),
            (end_s, Stage::End, index),
        ]
    }));
    steps.sort_by(|a, b| a.partial_cmp(b).expect("times are numbers"));

    let mut host = Host::start(program, &operator, host)?;
    let (mut aimed, mut in_force) = (BTreeMap::new(), BTreeMap::<usize, Vec<MachineId>>::new());
    let kills = |index: usize| matches!(faults[index].kind, FaultKind::NodeKill { .. });
    for (at_s, stage, index) in steps {
        clock.reach(at_s).await;
        let struck: Vec<MachineId> = match stage {
            Stage::Aim => {
                let target = faults[index].kind.target().expect("it is a fault of one node");
                let found =
                    timeout_at(clock.instant(faults[index].at_s), aim(&operator, &host, target)).await;
                if found.is_err() {
                    let what = faults[index].kind.describe(&scenario.network);
                    tell(clock.now_s(), &format!("spared, since it showed no role in time: {what}"));
                }
                aimed.insert(index, found.unwrap_or_default());
                continue;
            }
            Stage::Begin => in_force.entry(index).or_insert(aimed.remove(&index).unwrap_or_default()).clone(),
            Stage::End => in_force.remove(&index).unwrap_or_default(),
        };
        for machine in struck {
            let is_under = |kill| in_force.iter().any(|(it, on)| kills(*it) == kill && on.contains(&machine));
            let (now_s, begins) = (clock.now_s(), stage == Stage::Begin);
            let verb = match (kills(index), begins) {
                (kill, false) if is_under(kill) => continue,
                (true, true) => host.kill(machine).map(|()| "killed")?,
                (true, false) => host.restart(machine).map(|()| "restarted")?,
                (false, true) => "paused",
                (false, false) => "resumed",
            };
            host.set_paused(machine, is_under(false))?;
            tell(now_s, &format!("{verb} {}", operator.map.machine_name(machine)));
        }
    }
    clock.reach(scenario.duration_s + COLLECTION_PATIENCE_S).await;
    let ended = host.newly_ended();
    ended.iter().for_each(|words| tell(clock.now_s(), words));
    Ok(ended.is_empty())
}

/// This host's machines that have the role.
async fn aim(operator: &Operator, host: &Host, (node, target): (NodeId, Target)) -> Vec<MachineId> {
    let (mut found, is_alone) = (Vec::new(), operator.machines_of(node).count() == 1);
    for machine in operator.machines_of(node).filter(|machine| host.has(*machine)) {
        if is_alone
            || target == Target::Both
            || is_active(operator, machine).await == (target == Target::Active)
        {
            found.push(machine);
        }
    }
    found
}

/// Waits until it leads or follows.
async fn is_active(operator: &Operator, machine: MachineId) -> bool {
    loop {
        match operator.machine_status(machine).await.map(|report| report.status.machine.role) {
            Ok(Role::Waiting) | Err(_) => tokio::time::sleep(ASK_EVERY).await,
            Ok(role) => return role == Role::Active,
        }
    }
}
