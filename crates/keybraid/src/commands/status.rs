use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use keybraid_cluster::{drift, guarantee_report};
use keybraid_core::AlarmKind;
use keybraid_dashboard::{Watcher, printable, status_table};
use keybraid_model::{first_lines, listed};

use super::dashboard::LiveNetwork;
use super::waiting::waiting;

/// Show a running network's nodes, links and alarms
///
/// Exits with 1 if there is an alarm, drift, or a node that does not answer or is not ready.
#[derive(clap::Args)]
pub struct Args {
    /// The network's directory, from `up` or `bundle`
    #[arg(long)]
    dir: PathBuf,

    /// List every link, not only those that are down, alarmed or draining
    #[arg(long)]
    links: bool,

    /// How long to measure rates and waits for
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=8))]
    seconds: u64,

    /// Show drift from this network file [default: the last one given to `admin apply`]
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,

    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<ExitCode> {
    let line = waiting("reading the directory".into());
    let network = LiveNetwork::open(&args.dir)?;
    let (operator, watcher) = (network.operator(), Watcher::new(network));
    let period = std::time::Duration::from_secs(args.seconds);
    operator.connect_ahead(|done, all| line.set_message(format!("calling machine {done} of {all}"))).await;
    line.set_message("measuring");
    let (overview, (exposure, changing)) = tokio::join!(watcher.measure(period), operator.exposure());
    let overview = overview?;
    let drift = drift(&operator, args.network.as_deref()).await?;
    drop(line);
    let at_risk = overview.alarms.iter().filter(|alarm| alarm.kind == AlarmKind::GuaranteeAtRisk);
    let failing = at_risk.filter_map(|alarm| <&[String; 2]>::try_from(&alarm.about[..]).ok());
    let guarantees = guarantee_report(
        &operator.map,
        &Vec::from_iter(failing.map(|[a, b]| [&**a, &**b])),
        &overview.recovered,
    )?;
    if args.json {
        let mut json = serde_json::to_value(&overview)?;
        json["drift"] = drift.clone().into();
        json["guarantees"] = serde_json::to_value(guarantees)?;
        json["exposure"] = serde_json::to_value(exposure)?;
        json["changing_voters"] = changing.into();
        writeln!(stdout(), "{json}")?;
    } else {
        status_table(&overview, args.links, stdout().lock())?;
        if !guarantees.pairs.is_empty() {
            writeln!(stdout(), "\nGUARANTEES\n{}", printable(&guarantees.summary()))?;
            let line = |row: &Vec<String>| {
                printable(&format!("{} to {}, {} bits/s: {}", row[0], row[1], row[2], row[3])).to_string()
            };
            write!(stdout(), "{}", first_lines(&Vec::from_iter(guarantees.rows().iter().map(line)), ""))?;
        }
        let mut lines = exposure.map(|exposure| exposure.sentences()).unwrap_or_default();
        if !changing.is_empty() {
            lines.push(format!(
                "Yet to move to new voters: {}. That takes both machines, and most of the old and the new voters.",
                listed(&changing)
            ));
        }
        if !lines.is_empty() {
            writeln!(stdout(), "\nVOTERS")?;
        }
        lines.iter().try_for_each(|line| writeln!(stdout(), "{}", printable(line)))?;
        drift.iter().try_for_each(|line| writeln!(stdout(), "Drift: {}", printable(line)))?;
    }
    Ok(ExitCode::from(u8::from(!overview.is_healthy() || !drift.is_empty())))
}
