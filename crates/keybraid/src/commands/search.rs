use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use keybraid_sim::search::{Summary, Trial, current_seed, search};

use super::trace::TraceArgs;

/// Draw small networks, traffic and faults from seeds, and look for a broken promise
#[derive(clap::Args)]
pub struct Args {
    /// How many seeds to run
    #[arg(long, default_value_t = 2000, value_name = "COUNT")]
    seeds: u64,
    /// The first seed
    #[arg(long, default_value_t = 0, value_name = "N")]
    from: u64,
    /// Describe and replay this one seed
    #[arg(long, value_name = "N", conflicts_with_all = ["seeds", "from", "jobs"])]
    seed: Option<u64>,
    /// How many threads to use [default: one for each core]
    #[arg(long, value_name = "COUNT")]
    jobs: Option<NonZeroUsize>,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    trace: TraceArgs,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let summary = match args.seed {
        Some(seed) => replay(seed, &args.trace)?,
        None => search_many(&args)?,
    };
    if args.json {
        println!("{}", serde_json::to_string_pretty(&summary)?);
    } else {
        print!("{summary}");
    }
    Ok(if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn replay(seed: u64, trace: &TraceArgs) -> anyhow::Result<Summary> {
    let (trial, mut summary) = (Trial::draw(seed), Summary::default());
    eprint!("{trial}");
    let trace = trace.resolve(&trial.scenario.network, 0.0)?;
    summary.add(seed, trial.run(trace));
    Ok(summary)
}

fn search_many(args: &Args) -> anyhow::Result<Summary> {
    anyhow::ensure!(!args.trace.is_on(), "--trace needs one --seed");
    // A release build aborts on a panic, so the seed must be named before the search can catch it.
    std::panic::set_hook(Box::new(|panic| match current_seed() {
        Some(seed) => eprintln!("seed {seed} {panic}"),
        None => eprintln!("{panic}"),
    }));
    let seeds = args.from..args.from.checked_add(args.seeds).context("--from plus --seeds is too large")?;
    let jobs = args.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} seeds, {eta} left")?;
    let (bar, started) = (ProgressBar::new(args.seeds).with_style(style), Instant::now());
    let summary = search(seeds, jobs, || bar.inc(1));
    bar.finish_and_clear();
    eprintln!("Searched for {:.1} s on {jobs} threads.", started.elapsed().as_secs_f64());
    Ok(summary)
}
