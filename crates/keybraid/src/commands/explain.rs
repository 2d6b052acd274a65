use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use keybraid_config::admin_api::{WHEREABOUTS_PATH, Whereabouts};
use keybraid_core::MachineId;
use keybraid_dashboard::{PairSource, explain};
use keybraid_etsi::Request;
use keybraid_history::timings::{Question, TIMINGS_PATH, Timings};
use keybraid_history::{Name, Span};

use super::audit::parse_time;
use super::dashboard::LiveNetwork;

/// Say where a pair's time goes, or why it is refused, and what mends that
///
/// Exits with 1 if it names a cause, or could not look everywhere.
#[derive(clap::Args)]
pub struct Args {
    /// The application that calls enc_keys
    master: String,

    /// The application that calls dec_keys
    slave: String,

    /// The network's directory, from `up` or `bundle`, or an auditor's folder
    #[arg(long)]
    dir: PathBuf,

    /// A UTC time such as 2027-01-05T09:30:00Z, or an age such as 10m. Machines keep a day's timings
    #[arg(long, value_name = "TIME", value_parser = parse_time, default_value = "1m")]
    since: u64,

    /// Like --since [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,

    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    ensure!(args.master != args.slave, "a pair is two different applications");
    let now = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let period = Span { from: args.since, until: args.until.unwrap_or(now).min(now) };
    ensure!(
        period.length() > 0,
        "--since, which is a minute ago unless given, must be before --until and before now"
    );
    let network = LiveNetwork::without_applications(&args.dir)?;
    let explanation = explain(&network, [args.master.into(), args.slave.into()], period).await?;
    match args.json {
        true => writeln!(stdout(), "{}", serde_json::to_string(&explanation)?)?,
        false => explanation.write_text(stdout().lock())?,
    }
    Ok(ExitCode::from(u8::from(!explanation.is_clear())))
}

impl PairSource for LiveNetwork {
    async fn whereabouts(&self, machine: MachineId, pair: &[Name; 2]) -> Result<Whereabouts> {
        let request = Request::post(WHEREABOUTS_PATH, serde_json::to_vec(pair)?);
        Ok(self.operator().call_machine(machine, &request).await?.json()?)
    }

    async fn timings(&self, machine: MachineId, question: &Question) -> Result<Timings> {
        let request = Request::post(TIMINGS_PATH, serde_json::to_vec(question)?);
        Ok(self.operator().call_machine(machine, &request).await?.json()?)
    }
}
