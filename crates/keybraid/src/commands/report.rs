use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use clap::builder::PossibleValuesParser;
use futures_util::{StreamExt, stream};
use keybraid_cluster::Operator;
use keybraid_core::MachineId;
use keybraid_etsi::Request;
use keybraid_history::{HISTORY_PATH, Span};
use keybraid_report::{Asked, Report, TABLES};

use super::audit::parse_time;

const MACHINES_AT_ONCE: usize = 128;

/// Show past use, availability and refusals, by class, site, application and pair
///
/// Exits with 1 if a machine's record is missing or incomplete.
#[derive(clap::Args)]
pub struct Args {
    /// The network's directory, from `up` or `bundle`, or an auditor's folder
    #[arg(long)]
    dir: PathBuf,

    /// A UTC time such as 2027-01-05T09:30:00Z, or an age such as 10m. Counts cover whole hours
    #[arg(long, value_name = "TIME", value_parser = parse_time, default_value = "30d")]
    since: u64,

    /// Like --since [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,

    /// Print one JSON object
    #[arg(long, group = "form")]
    json: bool,

    /// Print one table as CSV [default: pairs]
    #[arg(long, group = "form", value_name = "TABLE", value_parser = PossibleValuesParser::new(TABLES), num_args = 0..=1, default_missing_value = "pairs")]
    csv: Option<String>,

    /// Print one HTML page
    #[arg(long, group = "form")]
    html: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let now = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let period = Span { from: args.since, until: args.until.unwrap_or(now).min(now) };
    ensure!(
        period.length() > 0,
        "--since, which is 30 days ago unless given, must be before --until and before now"
    );
    let (operator, request) =
        (Operator::open(&args.dir)?, Request::post(HISTORY_PATH, serde_json::to_vec(&period)?));
    let ask = async |machine: MachineId| {
        let answer = operator.call_machine(machine, &request).await.and_then(|reply| Ok(reply.json()?));
        Asked {
            site: operator.map.nodes[machine.node.index()].name.as_str().into(),
            machine: operator.map.machine_name(machine).into(),
            answer: answer.map_err(|cause| format!("{cause:#}")),
        }
    };
    let asked = stream::iter(operator.map.machines()).map(ask).buffered(MACHINES_AT_ONCE).collect().await;
    let (report, mut out) = (Report::new(period, asked), Vec::new());
    match &args.csv {
        Some(table) => report.write_csv(table, &mut out)?,
        None if args.json => writeln!(out, "{}", serde_json::to_string(&report)?)?,
        None if args.html => report.write_html(&mut out)?,
        None => report.write_text(&mut out)?,
    }
    print!("{}", String::from_utf8(out)?);
    if args.csv.is_some() || args.json || args.html {
        report.warnings().for_each(|warning| eprintln!("{warning}"));
    }
    Ok(ExitCode::from(u8::from(!report.missing.is_empty())))
}
