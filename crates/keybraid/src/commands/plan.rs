use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use keybraid_core::Limits;
use keybraid_plan::{Options, Plan};

use super::scenario::{load_scenario, write_if_asked};

/// Work out the most that a scenario's links could carry, what limits it and what would help
#[derive(clap::Args)]
pub struct Args {
    /// A scenario file, or the name of a built-in one such as `steady`
    scenario: PathBuf,
    /// Multiply every rekey rate by this
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    load: f64,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Also write a report with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// How many seconds of its own rate each link holds in reserve
    #[arg(long, default_value_t = Limits::default().reserve_s, value_name = "SECONDS")]
    reserve_s: u64,
    /// Find losses and upgrades for every phase, even in a large network
    #[arg(long)]
    all_phases: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let scenario = load_scenario(&args.scenario)?.with_load(args.load)?;
    let plan =
        Plan::new(&scenario, Options { reserve_s: args.reserve_s as f64, all_phases: args.all_phases });
    let output = if args.json { serde_json::to_string(&plan)? + "\n" } else { plan.text() };
    write_if_asked(&args.html, |path| std::fs::write(path, plan.html()))?;
    std::io::stdout().write_all(output.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}
