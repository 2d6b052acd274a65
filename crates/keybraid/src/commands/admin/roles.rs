//! The `admin` commands that say which of a node's machines serves.

use std::path::Path;

use anyhow::{Result, ensure};
use keybraid_cluster::Operator;

use crate::commands::pull::current_operator;

pub async fn hand_over(dir: &Path, node: &str, to: Option<&str>) -> Result<()> {
    let operator = Operator::open(dir)?;
    let node = operator.node_id(node)?;
    let to = match to {
        Some(name) => operator.map.machine_named(name)?,
        None => operator.active(node).await?.partner(),
    };
    ensure!(to.node == node, "--to must name one of that node's own machines");
    operator.hand_over(to).await?;
    println!("{:?} is active.", operator.map.machine_name(to));
    Ok(())
}

pub async fn take_over(dir: &Path, machine: &str) -> Result<()> {
    let operator = current_operator(dir).await?;
    operator.take_over(operator.map.machine_named(machine)?).await?;
    println!("{machine:?} is active.");
    Ok(())
}

/// Returns whether every site is known to have a machine that no longer waits for its partner.
pub async fn take_over_all(dir: &Path) -> Result<bool> {
    let operator = current_operator(dir).await?;
    let outcomes = operator.take_over_all().await;
    for (machine, outcome) in &outcomes {
        match outcome {
            Ok(()) => println!("{:?} is active.", operator.map.machine_name(*machine)),
            Err(cause) => eprintln!("not taken over: {cause:#}"),
        }
    }
    if outcomes.is_empty() {
        println!("No machine waits for a partner that does not answer.");
    }
    Ok(outcomes.iter().all(|(_, outcome)| outcome.is_ok()))
}
