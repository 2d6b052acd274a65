use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use indicatif::{ProgressBar, ProgressStyle};
use keybraid_check::RekeyCounts;
use keybraid_drill::{Conduct, Drill, Settings};
use keybraid_model::Scenario;
use tokio::signal::unix::{SignalKind, signal};

use super::scenario::{ReportArgs, ScenarioArgs};

/// Run a scenario on real processes, sockets and disks, and check the promises
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    #[command(flatten)]
    report: ReportArgs,
    /// Write every rekey, as CSV
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Run the cluster in this new folder and keep it, logs included [default: a temporary one in
    /// TMPDIR or /var/tmp]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Put the recording proxy between the nodes, to check the use of pad, even with no fault
    #[arg(long)]
    proxy: bool,
    /// Run a node on these cores only, such as s01=0-3. May be repeated
    #[arg(long, value_name = "NODE=CORES", value_parser = parse_pin)]
    pin: Vec<(String, Vec<usize>)>,
    #[command(flatten)]
    conduct: ConductArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Applications")]
pub struct ConductArgs {
    /// Open a new TLS connection for every call
    #[arg(long)]
    handshake_per_call: bool,
    /// Do not call status before the first rekey, so that nodes have no warning of it
    #[arg(long)]
    cold: bool,
    /// Rekey again as soon as the last rekey has ended, whatever rekey_hz says
    #[arg(long)]
    closed_loop: bool,
    /// The generator's threads [default: enough for the scheduled load]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    threads: Option<u8>,
}

impl From<ConductArgs> for Conduct {
    fn from(ConductArgs { handshake_per_call, cold, closed_loop, threads }: ConductArgs) -> Self {
        Self { handshake_per_call, cold, closed_loop, threads: threads.map(usize::from) }
    }
}

fn parse_pin(text: &str) -> Result<(String, Vec<usize>)> {
    let (node, cores) = text.rsplit_once('=').context("it must look like s01=0-3")?;
    Ok((node.into(), keybraid_drill::pin::parse_cores(cores)?))
}

pub fn run(args: Args) -> Result<ExitCode> {
    let scenario = args.scenario.load()?;
    let settings = Settings {
        program: std::env::current_exe()?,
        dir: args.dir,
        history: args.history,
        proxy: args.proxy || !scenario.faults.is_empty(),
        conduct: args.conduct.into(),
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
    args.report.deliver(&outcome, &outcome.report)
}

/// On SIGINT or SIGTERM the work is dropped, which ends its processes and removes its files.
#[tokio::main(flavor = "current_thread")]
pub async fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        biased;
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
        done = work => done,
    }
}

/// A bar on standard error, if that is a terminal.
pub struct Progress(ProgressBar);

impl Progress {
    pub fn new(scenario: &Scenario) -> Result<Self> {
        let style = ProgressStyle::with_template("{bar:30} {pos}/{len} s  {msg}")?;
        let bar = ProgressBar::new(scenario.duration_s as u64).with_style(style);
        bar.set_message("starting");
        Ok(Self(bar))
    }

    pub fn show(&self, now_s: f64, RekeyCounts { served, excused, missed, .. }: &RekeyCounts) {
        self.0.set_position(now_s as u64);
        self.0.set_message(match now_s < 0.0 {
            true => format!("rekeys start in {:.0} s", -now_s),
            false => format!("{served} served, {excused} excused, {missed} missed"),
        });
    }
}
