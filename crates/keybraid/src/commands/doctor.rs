use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use keybraid_dashboard::{Watcher, checks_table};
use keybraid_history::timings::{Check, Verdict};

use super::dashboard::LiveNetwork;
use super::waiting::waiting;

/// Test whether a machine, or a running network, can serve each rekey within 200 ms
///
/// It spends no key, and may run beside the node. Exits with 1 if the 200 ms is at risk.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("patient").required(true))]
pub struct Args {
    /// Test this machine for the node of this node.toml. Run it as the node's user, within the node's limits
    #[arg(long, value_name = "FILE", group = "patient")]
    config: Option<PathBuf>,

    /// Use this data folder in place of the one in FILE
    #[arg(long, value_name = "DIR", conflicts_with = "dir")]
    data: Option<PathBuf>,

    /// Ask each machine of the running network with this directory, or auditor's folder
    #[arg(long, group = "patient")]
    dir: Option<PathBuf>,

    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let line = waiting("reading the configuration".into());
    let progress = |doing: &str| line.set_message(doing.to_owned());
    let checks = match (&args.config, &args.dir) {
        (Some(config), _) => keybraid_node::examine(config, args.data.as_deref(), progress)?,
        (None, dir) => ask(dir.as_deref().expect("one of the two is required"), progress)?,
    };
    drop(line);
    let is_fit = checks.iter().all(|check| check.verdict != Verdict::Risk);
    match args.json {
        true => writeln!(stdout(), "{}", serde_json::json!({ "is_fit": is_fit, "checks": checks }))?,
        false => checks_table(&checks, stdout().lock())?,
    }
    Ok(ExitCode::from(u8::from(!is_fit)))
}

#[tokio::main]
async fn ask(dir: &Path, progress: impl Fn(&str)) -> Result<Vec<Check>> {
    let network = LiveNetwork::open(dir)?;
    network.operator().connect_ahead(|done, all| progress(&format!("calling machine {done} of {all}"))).await;
    progress("measuring");
    Watcher::new(network).checks().await
}
