use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use clap::builder::PossibleValuesParser;
use keybraid_cluster::Operator;
use keybraid_core::MachineId;
use keybraid_etsi::Request;
use keybraid_history::{Answer, HISTORY_PATH, HOUR, Millis, Span};
use keybraid_model::Traffic;
use keybraid_report::{Demand, Report, TABLES};

use super::audit::parse_time;

/// Longer than most pairs go between rekeys.
const RECENT: Millis = 300_000;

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
    let (report, mut out) = (gather(&Operator::open(&args.dir)?, period).await, Vec::new());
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

pub(super) async fn ask(operator: &Operator, machine: MachineId, period: Span) -> Result<Answer> {
    let ask_for = |part: Span| async move {
        let request = Request::post(HISTORY_PATH, serde_json::to_vec(&part)?);
        Ok(operator.call_machine(machine, &request).await?.json()?)
    };
    Answer::in_parts(period, ask_for).await
}

async fn gather(operator: &Operator, period: Span) -> Report {
    keybraid_dashboard::gather(&operator.map, operator.map.machines(), period, |machine| {
        ask(operator, machine, period)
    })
    .await
}

/// The traffic of the busiest hour since then, and whether the record is whole.
#[tokio::main(flavor = "current_thread")]
pub(super) async fn peak_traffic(dir: &Path, since: Millis) -> Result<(Vec<Traffic>, bool)> {
    let (operator, until) = (Operator::open(dir)?, UNIX_EPOCH.elapsed()?.as_millis() as Millis);
    let all = gather(&operator, Span { from: since, until }).await;
    all.warnings().for_each(|warning| eprintln!("note: {warning}"));
    let from = all.peak().context("no node has a record of a call since then")?.from;
    eprintln!("note: the traffic is that of the hour from {from}");
    let hour = gather(&operator, Span { from: from.0, until: from.0 + HOUR }).await;
    Ok((traffic(&operator, hour)?, all.missing.is_empty()))
}

/// The traffic of the hours that the last few minutes touch. Only the history knows how many pairs it came from.
pub(super) async fn recent_traffic(operator: &Operator) -> Result<Vec<Traffic>> {
    let until = UNIX_EPOCH.elapsed()?.as_millis() as Millis;
    traffic(operator, gather(operator, Span { from: until.saturating_sub(RECENT), until }).await)
}

fn traffic(operator: &Operator, report: Report) -> Result<Vec<Traffic>> {
    let ids = operator.map.ids()?;
    let traffic = |Demand { sites, grade, pairs, bits_per_s }| {
        let [from, to] = sites.map(|site| ids.get(site.as_str()).copied());
        let in_service = |id: &keybraid_core::NodeId| !operator.map.nodes[id.index()].retired;
        let usual = Traffic::new(from.filter(in_service)?, to.filter(in_service)?, pairs);
        let rekey_hz = usual.rekey_hz * bits_per_s / usual.bits_per_s();
        Some(Traffic { rekey_hz, priority: grade.priority, shielded: grade.shielded, ..usual })
    };
    Ok(report.demands.into_iter().filter_map(traffic).collect())
}
