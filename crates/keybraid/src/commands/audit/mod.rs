mod answer;
mod copies;
mod exports;
mod follow;
mod query;
mod verify;

use std::io::{self, BufWriter, Write, stdout};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use keybraid_cluster::{Operator, check_folder};
use keybraid_config::admin_api::AUDIT_EXPORT_PATH;
use keybraid_core::MachineId;
use keybraid_etsi::Request;
use keybraid_store::audit::{Block, IN_PARTS};
use keybraid_store::{ExportPage, ExportQuery};

use follow::Follow;
use query::Query;
use verify::Verify;

/// Search, export and verify the record of which pair got which key ID, and who changed what
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the entries that match every filter, node by node. Exits with 1 if a node does not answer
    Query(Box<Query>),
    /// Write one node's trail to standard output, signed by that node, as lines of JSON. Exits with 1 if it has a hole
    Export(Follow),
    /// Check that no ID went to two pairs, and list the IDs in doubt and any gap or forgery in the trails.
    /// Exits with 1 for anything but doubt
    Verify(Verify),
}

#[derive(clap::Args)]
struct Period {
    /// A UTC time such as 2027-01-05T09:30:00Z, or an age such as 10m
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,
    /// Like --since; entries at this very time are left out
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let mut out = BufWriter::new(stdout().lock());
    let outcome = match args.action {
        Action::Query(query) => query.run(&mut out).await,
        Action::Export(export) => export.run(&mut out).await,
        Action::Verify(verify) => verify.run(&mut out).await,
    };
    let is_whole = outcome.and_then(|is_whole| Ok(out.flush().map(|()| is_whole)?));
    match is_whole {
        // The reader, such as `head`, has had enough.
        Err(error)
            if error.downcast_ref().is_some_and(|e: &io::Error| e.kind() == io::ErrorKind::BrokenPipe) =>
        {
            Ok(ExitCode::from(crate::COULD_NOT_RUN))
        }
        is_whole => Ok(ExitCode::from(u8::from(!is_whole?))),
    }
}

pub async fn write_export(
    operator: &Operator,
    machine: MachineId,
    from: u64,
    out: &mut impl Write,
) -> Result<()> {
    let print = |block| Ok(writeln!(out, "{}", serde_json::to_string(&block)?)?);
    fetch_export(operator, machine, ExportQuery { from, ..ExportQuery::default() }, print).await?.map(drop)
}

/// Returns whether it had no hole. The outer error is `visit`'s, and the inner one the machine's.
async fn fetch_export(
    operator: &Operator,
    machine: MachineId,
    mut query: ExportQuery,
    mut visit: impl FnMut(Block) -> Result<()>,
) -> Result<Result<bool>> {
    let (mut is_whole, mut end) = (true, None);
    loop {
        let page = match fetch_page(operator, machine, &query).await {
            Ok(page) => page,
            Err(cause) => return Ok(Err(cause)),
        };
        is_whole &= report_holes(&operator.map.machine_name(machine), end, &page);
        for block in page.blocks {
            (query.start, end) = (Some(start_after(query.start, &block)), Some(block.end()));
            visit(block)?;
        }
        let Some(from) = page.next else { return Ok(Ok(is_whole)) };
        query = ExportQuery { from, since_ms: None, ..query };
    }
}

/// The first entry of the export that the next block belongs to. `start` is that of this block's.
fn start_after(start: Option<u64>, block: &Block) -> u64 {
    match &block.attestation {
        Some(signed) if signed.more => signed.start,
        Some(_) => block.end(),
        None => start.unwrap_or(block.first),
    }
}

/// Returns whether the page is whole, and leaves no gap after the `end` of the one before.
fn report_holes(machine: &str, end: Option<u64>, page: &ExportPage) -> bool {
    let first =
        page.blocks.iter().map(|block| block.first).chain(page.damaged.iter().map(|it| it.start)).min();
    let dropped = end.zip(first).map(|(end, first)| end..first).filter(|it| !it.is_empty());
    let holes = dropped.iter().map(|it| (it, "passed their retention before they were read"));
    for (numbers, why) in holes.chain(page.damaged.iter().map(|it| (it, "are damaged"))) {
        eprintln!(
            "warning: entries {} to {} of {machine:?} {why}",
            numbers.start,
            numbers.end.saturating_sub(1)
        );
    }
    dropped.is_none() && page.damaged.is_empty()
}

async fn fetch_page(operator: &Operator, machine: MachineId, query: &ExportQuery) -> Result<ExportPage> {
    let request = Request::post(&format!("{AUDIT_EXPORT_PATH}?{IN_PARTS}"), serde_json::to_vec(query)?);
    Ok(operator.call_machine(machine, &request).await?.json()?)
}

fn time_of(unix_ms: u64) -> String {
    // A file can claim any time, and RFC 3339 ends with the year 9999.
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms.min(253_402_300_799_999));
    humantime::format_rfc3339_millis(time).to_string()
}

/// Unix milliseconds.
pub(super) fn parse_time(text: &str) -> Result<u64> {
    let age = humantime::parse_duration(text).ok().and_then(|age| SystemTime::now().checked_sub(age));
    // After a fraction of a second, the parser would pass over an offset.
    let utc = text.strip_suffix("+00:00").unwrap_or(text);
    let has_offset = utc.split_once(':').is_some_and(|(_, rest)| rest.contains(['+', '-']));
    let time = age.or_else(|| humantime::parse_rfc3339_weak(utc).ok().filter(|_| !has_offset));
    let time =
        time.context("it is neither a UTC time such as 2027-01-05T09:30:00Z nor an age such as 10m")?;
    Ok(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}
