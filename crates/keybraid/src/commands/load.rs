use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use keybraid_cluster::LoadKit;
use keybraid_drill::{Shard, play};

use super::generator::{ConductArgs, Progress};
use super::interrupt::until_interrupted;
use super::scenario::{RunArgs, within};

/// Play a scenario's pairs against a running cluster. It injects no faults
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// The `load` folder that `up` or `bundle` made with --scenario, or a copy of it
    #[arg(long, value_name = "DIR")]
    kit: PathBuf,
    /// Time 0, as a Unix time that all generators share [default: once the pairs have connected]
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = within(0.0, 1e11))]
    start_at: Option<f64>,
    /// Play only the pairs whose master is at one of these nodes
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    masters_at: Vec<String>,
    /// Play only every Nth pair, starting with the Ith. I counts from 0
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = parse_shard)]
    shard: (usize, usize),
    #[command(flatten)]
    conduct: ConductArgs,
}

fn parse_shard(text: &str) -> Result<(usize, usize)> {
    let (shard, shards) = text.split_once('/').context("it must look like 0/4")?;
    let (shard, shards) = (shard.parse()?, shards.parse()?);
    ensure!(shard < shards, "shards count from 0, so I must be less than N");
    Ok((shard, shards))
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (scenario, kit) = (args.run.scenario.load()?, LoadKit::read(&args.kit)?);
    let shard = Shard { masters_at: args.masters_at, index: args.shard.0, count: args.shard.1 };
    let (progress, history) = (Progress::new(&scenario)?, args.run.history.as_deref());
    let show = move |now_s, counts: &_| progress.show(now_s, counts);
    let outcome =
        until_interrupted(play(&scenario, kit, &shard, args.conduct.into(), args.start_at, history, show))?;
    args.run.report.deliver(&outcome, &outcome.report)
}
