mod answer;
mod exports;
mod query;

use std::io::{self, BufWriter, Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use keybraid_cluster::Operator;
use keybraid_etsi::Request;
use keybraid_node::admin_api::AUDIT_EXPORT_PATH;
use keybraid_store::{ExportPage, ExportQuery};

use exports::{Signers, verify};
use query::Query;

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
    /// Write one node's trail to standard output, signed by that node, as lines of JSON
    Export {
        /// The network's directory, from `up` or `bundle`
        #[arg(long)]
        dir: PathBuf,
        /// The node whose trail it is. Its standby, NAME.standby, has another
        #[arg(long)]
        node: String,
        /// Start with the block that holds this entry
        #[arg(long, default_value_t = 0, value_name = "NUMBER")]
        from: u64,
    },
    /// Check one node's exports for gaps, alterations, lost disks and bad signatures. Exits with 1 if there are any
    Verify {
        /// Oldest first. They may overlap
        #[arg(required = true)]
        exports: Vec<PathBuf>,
        #[command(flatten)]
        signers: Signers,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let mut out = BufWriter::new(stdout().lock());
    let outcome = match args.action {
        Action::Query(query) => query.run(&mut out).await,
        Action::Export { dir, node, from } => export(&dir, &node, from, &mut out).await.map(|()| true),
        Action::Verify { exports, signers } => verify(&exports, &signers, &mut out),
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

async fn export(dir: &Path, node: &str, from: u64, out: &mut impl Write) -> Result<()> {
    let operator = Operator::open(dir)?;
    let (machine, mut next, mut start) = (operator.map.machine_named(node)?, Some(from), None);
    while let Some(from) = next {
        let request = Request::post(AUDIT_EXPORT_PATH, serde_json::to_vec(&ExportQuery { from, start })?);
        let page: ExportPage = operator.call_machine(machine, &request).await?.json()?;
        for block in &page.blocks {
            writeln!(out, "{}", serde_json::to_string(block)?)?;
        }
        (next, start) = (page.next, start.or(page.blocks.first().map(|block| block.first)));
    }
    Ok(())
}

fn time_of(unix_ms: u64) -> String {
    // A file can claim any time, and RFC 3339 ends with the year 9999.
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms.min(253_402_300_799_999));
    humantime::format_rfc3339_millis(time).to_string()
}
