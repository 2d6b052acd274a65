use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::builder::PossibleValuesParser;
use keybraid_drill::bench::{Bench, CASES, Changes, Row};

use super::scenario::within;

/// Measure waits, cost and throughput on this machine, with one drill for each case
#[derive(clap::Args)]
pub struct Args {
    /// The cases to run [default: all, which takes about 25 minutes]
    #[arg(value_name = "CASE", value_parser = PossibleValuesParser::new(CASES.map(|case| case.name)))]
    cases: Vec<String>,
    /// Run each case's load for this long, in place of its own duration
    #[arg(long, value_name = "SECONDS", value_parser = within(1.0, 1e7))]
    duration: Option<f64>,
    /// Replace each case's head start
    #[arg(long, value_name = "SECONDS", value_parser = within(0.0, 1e7))]
    head_start: Option<f64>,
    /// Give every site a second machine
    #[arg(long)]
    standbys: bool,
    /// Give every call an Idempotency-Key
    #[arg(long)]
    idempotent: bool,
    /// Give the hub's first machine this many cores, and its standby a quarter as many [default: 8]
    #[arg(long, value_name = "CORES", value_parser = clap::value_parser!(u8).range(1..))]
    hub_cores: Option<u8>,
    /// Load the overload cases by this capacity [default: what a closed loop reaches], and offer it to the hub
    /// [default: 3,000 for each of its cores]
    #[arg(long, value_name = "REKEYS_PER_S", value_parser = within(1.0, 1e7))]
    capacity: Option<f64>,
    /// Keep each drill's JSON report in this folder
    #[arg(long, value_name = "DIR")]
    reports: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let changes = Changes {
        duration_s: args.duration,
        head_start_s: args.head_start,
        standbys: args.standbys,
        capacity: args.capacity,
        hub_cores: args.hub_cores.map(usize::from),
        idempotent: args.idempotent,
    };
    let bench = Bench::new(std::env::current_exe()?, changes, args.reports)?;
    println!("{}", Row::HEADER);
    let mut passed = true;
    for case in
        CASES.iter().filter(|case| args.cases.is_empty() || args.cases.iter().any(|name| name == case.name))
    {
        let row = bench.run(case)?;
        println!("{row}");
        passed &= row.passed();
    }
    Ok(u8::from(!passed).into())
}
