//! `keybraid admin thaw`: an operator's word on key that the nodes cannot vouch for themselves.

use std::io::{IsTerminal, stderr, stdin};
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Result, anyhow, ensure};
use keybraid_config::Act;
use keybraid_config::admin_api::{THAW_PATH, Thaw};
use keybraid_core::Role;
use keybraid_etsi::Request;
use keybraid_model::listed;

pub async fn run(dir: &Path, discard: bool) -> Result<ExitCode> {
    let operator = super::pull::current_operator(dir).await?;
    let (mut frozen, mut failures) = (Vec::new(), Vec::new());
    let reports = operator.statuses().await;
    let role_of =
        |machine| Some(reports.iter().find(|(it, _)| *it == machine)?.1.as_ref().ok()?.status.machine.role);
    // Until one of its machines runs the node, none says what is frozen there.
    for machine in operator.map.machines().filter(|it| role_of(*it) == Some(Role::Waiting)) {
        if role_of(machine.partner()) != Some(Role::Active) {
            failures.push(anyhow!("{:?} is waiting to become active", operator.map.machine_name(machine)));
        }
    }
    for (machine, report) in reports {
        match report {
            Err(cause) => failures.push(cause),
            Ok(report) => {
                keybraid_cluster::check_may_thaw(&report, discard)?;
                frozen.extend((report.status.frozen_bytes > 0).then_some((machine, report.status.run)));
            }
        }
    }
    if !discard && !frozen.is_empty() && stdin().is_terminal() && stderr().is_terminal() {
        ask_to_vouch(&Vec::from_iter(frozen.iter().map(|(machine, _)| operator.map.machine_name(*machine))))?;
    }
    if operator.map.approvals.is_some() && !frozen.is_empty() {
        failures.iter().for_each(|failure| eprintln!("not reached: {failure:#}"));
        let acts = frozen.into_iter().map(|(machine, run)| (machine, Act::Thaw { run, discard }));
        println!("{}", operator.propose_order(acts).await?);
        return Ok(ExitCode::FAILURE);
    }
    let (mut bytes, mut nodes) = (0, 0);
    for (machine, run) in frozen {
        let request = Request::post(THAW_PATH, serde_json::to_vec(&Thaw { run, discard })?);
        match operator.call_machine(machine, &request).await.and_then(|reply| Ok(reply.json::<u64>()?)) {
            Ok(thawed) => (bytes, nodes) = (bytes + thawed, nodes + 1),
            Err(cause) => failures.push(cause),
        }
    }
    failures.iter().for_each(|failure| eprintln!("not reached: {failure:#}"));
    let done = if discard { "Discarded" } else { "Thawed" };
    println!("{done} {:.1} kB of frozen key at {nodes} nodes.", bytes as f64 / 1000.0);
    Ok(ExitCode::from(u8::from(!failures.is_empty())))
}

fn ask_to_vouch(machines: &[String]) -> Result<()> {
    eprint!(
        "Key is frozen at {}. To thaw it is to vouch that no node's disk was restored from a backup, a snapshot or a \
         clone, and that no earlier process still runs. Otherwise key is used twice, which can give keys away. \
         `thaw --discard` is always safe.\n\
         Type yes to vouch for that: ",
        listed(machines)
    );
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(matches!(&*answer.trim().to_lowercase(), "y" | "yes"), "nothing was thawed");
    Ok(())
}
