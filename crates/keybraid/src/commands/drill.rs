use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use keybraid_drill::{Drill, Settings, take_part};

use super::generator::{ConductArgs, Progress};
use super::interrupt::until_interrupted;
use super::scenario::{RunArgs, within};

/// Run a scenario on real processes, sockets and disks, and check the promises
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// Run the cluster in this new folder and keep it, logs included [default: a temporary one in
    /// TMPDIR or /var/tmp]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Put the recording proxy between the nodes, to check the use of pad, even with no fault
    #[arg(long)]
    proxy: bool,
    /// Leave the proxy out although there are faults. Partitions, lines and corruption then cannot be injected
    #[arg(long, conflicts_with = "proxy")]
    no_proxy: bool,
    /// Run a node on these cores only, such as s01=0-3. May be repeated
    #[arg(long, value_name = "NODE=CORES", value_parser = parse_pin)]
    pin: Vec<(String, Vec<usize>)>,
    /// Be one host of a drill on several: run its bundles from --dir, a copy of what `bundle` made, and kill and pause
    /// them as the scenario says. `load` plays the pairs
    #[arg(long, requires_all = ["dir", "start_at"])]
    #[arg(conflicts_with_all = ["proxy", "pin", "history", "ConductArgs", "ReportArgs"])]
    host: Option<String>,
    /// Time 0 of that drill, as a Unix time
    #[arg(long, requires = "host", value_name = "UNIX_SECONDS", value_parser = within(0.0, 1e11))]
    start_at: Option<f64>,
    #[command(flatten)]
    conduct: ConductArgs,
}

fn parse_pin(text: &str) -> Result<(String, Vec<usize>)> {
    let (node, cores) = text.rsplit_once('=').context("it must look like s01=0-3")?;
    Ok((node.into(), keybraid_drill::pin::parse_cores(cores)?))
}

pub fn run(args: Args) -> Result<ExitCode> {
    let scenario = args.run.scenario.load()?;
    let program = std::env::current_exe()?;
    if let (Some(host), Some(dir), Some(start_at)) = (&args.host, &args.dir, args.start_at) {
        let tell = |at_s: f64, what: &str| println!("{at_s:.3} s: {what}");
        let is_sound = until_interrupted(take_part(&scenario, (&program, dir), host, start_at, tell))?;
        return Ok(ExitCode::from(u8::from(!is_sound)));
    }
    let settings = Settings {
        program,
        dir: args.dir,
        history: args.run.history,
        proxy: args.proxy || !(args.no_proxy || scenario.faults.is_empty() && scenario.lines.is_empty()),
        conduct: args.conduct.into(),
        rehearses: false,
        pins: args.pin,
    };
    let (progress, end_s) = (Progress::new(&scenario)?, scenario.duration_s);
    let outcome = until_interrupted(async move {
        let mut drill = Drill::start(scenario, settings).await?;
        while drill.now_s() < end_s {
            drill.run_until((drill.now_s() + 0.5).min(end_s)).await?;
            progress.show(drill.now_s(), drill.counts());
        }
        drill.finish().await
    })?;
    args.run.report.deliver(&outcome, &outcome.report)
}
