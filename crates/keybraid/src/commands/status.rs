use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use keybraid_dashboard::{Watcher, status_table};

use super::dashboard::LiveNetwork;

/// Show a running network's nodes, links and alarms
///
/// Exits with 1 if there is an alarm, or a node that does not answer or is not ready.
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

    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let watcher = Watcher::new(LiveNetwork::open(&args.dir)?);
    let overview = watcher.measure(std::time::Duration::from_secs(args.seconds)).await?;
    if args.json {
        writeln!(stdout(), "{}", serde_json::to_string(&overview)?)?;
    } else {
        status_table(&overview, args.links, stdout().lock())?;
    }
    Ok(ExitCode::from(u8::from(!overview.is_healthy())))
}
