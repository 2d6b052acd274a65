use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use keybraid_cluster::Operator;
use keybraid_core::{AuditEntry, KeyId, NodeId};
use keybraid_dashboard::{printable, word};
use keybraid_etsi::Request;
use keybraid_node::admin_api::{AUDIT_EXPORT_PATH, AUDIT_PATH};
use keybraid_store::audit::{Block, Verifier};
use keybraid_store::{AuditPage, AuditQuery, ExportPage, ExportQuery};
use serde_json::json;

/// Far above any block that a node writes.
const MAX_LINE_BYTES: u64 = 16 << 20;

/// Search, export and verify the record of which pair got which key ID
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the entries that match every filter, node by node. Exits with 1 if a node does not answer
    Query(Query),
    /// Write one node's trail to standard output, a block of entries to each line of JSON
    Export {
        /// The network's directory, from `up` or `bundle`
        #[arg(long)]
        dir: PathBuf,
        /// The node whose trail it is
        #[arg(long)]
        node: String,
        /// Start with the block that holds this entry
        #[arg(long, default_value_t = 0, value_name = "NUMBER")]
        from: u64,
    },
    /// Check one node's exports for gaps, alterations and lost disks. Exits with 1 if there are any
    Verify {
        /// Oldest first. They may overlap
        #[arg(required = true)]
        exports: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct Query {
    /// The network's directory, from `up` or `bundle`
    #[arg(long)]
    dir: PathBuf,
    /// Ask only this node; may be repeated [default: every node]
    #[arg(long)]
    node: Vec<String>,
    /// A key's ID
    #[arg(long)]
    id: Option<uuid::Uuid>,
    /// The application that called enc_keys
    #[arg(long)]
    master: Option<String>,
    /// The application that the key was for
    #[arg(long)]
    slave: Option<String>,
    /// A UTC time such as 2027-01-05T09:30:00Z, or an age such as 10m
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,
    /// Like --since; entries at this very time are left out
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// Print one JSON object to a line
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let mut out = BufWriter::new(stdout().lock());
    let outcome = match args.action {
        Action::Query(query) => query.run(&mut out).await,
        Action::Export { dir, node, from } => export(&dir, &node, from, &mut out).await.map(|()| true),
        Action::Verify { exports } => verify(&exports, &mut out),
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

impl Query {
    /// Returns whether every node answered.
    async fn run(&self, out: &mut impl Write) -> Result<bool> {
        let operator = Operator::open(&self.dir)?;
        let named = self.node.iter().map(|name| operator.node_id(name)).collect::<Result<Vec<_>>>()?;
        let mut all_answered = true;
        for node in if named.is_empty() { operator.node_ids().collect() } else { named } {
            let mut next = Some(0);
            while let Some(from) = next.take() {
                match self.page(&operator, node, from).await {
                    Ok(page) => {
                        for (number, entry) in page.entries {
                            self.print(&operator, node, number, entry, out)?;
                        }
                        next = page.next;
                    }
                    Err(error) => {
                        eprintln!("warning: entries may be missing: {error:#}");
                        all_answered = false;
                    }
                }
            }
        }
        Ok(all_answered)
    }

    async fn page(&self, operator: &Operator, node: NodeId, from: u64) -> Result<AuditPage> {
        let query = AuditQuery {
            id: self.id.map(KeyId),
            master: self.master.as_deref().map(Into::into),
            slave: self.slave.as_deref().map(Into::into),
            since_ms: self.since,
            until_ms: self.until,
            from,
        };
        Ok(operator.call(node, &Request::post(AUDIT_PATH, serde_json::to_vec(&query)?)).await?.json()?)
    }

    fn print(
        &self,
        operator: &Operator,
        node: NodeId,
        number: u64,
        entry: AuditEntry,
        out: &mut impl Write,
    ) -> Result<()> {
        let AuditEntry { unix_ms, event, id, master, slave, key_bits, paths } = entry;
        let name = |id: &NodeId| operator.map.nodes.get(id.index()).map_or("?", |node| &node.name);
        let paths: Vec<Vec<_>> = paths.iter().map(|path| path.iter().map(name).collect()).collect();
        let time = humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms));
        let (time, node) = (time.to_string(), name(&node));
        let line = if self.json {
            let entry = json!({ "time": time, "node": node, "number": number, "event": event, "id": id,
                "master": master, "slave": slave, "key_bits": key_bits, "paths": paths });
            entry.to_string()
        } else {
            let via: String = paths.iter().map(|path| format!("  via {}", path.join(" > "))).collect();
            printable(&format!(
                "{time}  {node}  {:9}  {id}  {master} -> {slave}  {key_bits} bits{via}",
                word(event)
            ))
        };
        Ok(writeln!(out, "{line}")?)
    }
}

/// Unix milliseconds.
fn parse_time(text: &str) -> Result<u64> {
    let age = humantime::parse_duration(text).ok().and_then(|age| SystemTime::now().checked_sub(age));
    let time = age.or_else(|| humantime::parse_rfc3339_weak(text).ok());
    let time =
        time.context("it is neither a UTC time such as 2027-01-05T09:30:00Z nor an age such as 10m")?;
    Ok(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}

async fn export(dir: &Path, node: &str, from: u64, out: &mut impl Write) -> Result<()> {
    let operator = Operator::open(dir)?;
    let (node, mut next) = (operator.node_id(node)?, Some(from));
    while let Some(from) = next {
        let request = Request::post(AUDIT_EXPORT_PATH, serde_json::to_vec(&ExportQuery { from })?);
        let page: ExportPage = operator.call(node, &request).await?.json()?;
        for block in &page.blocks {
            writeln!(out, "{}", serde_json::to_string(block)?)?;
        }
        next = page.next;
    }
    Ok(())
}

/// Returns whether the trail is unbroken.
fn verify(exports: &[PathBuf], out: &mut impl Write) -> Result<bool> {
    let (mut verifier, mut breaks) = (Verifier::default(), 0);
    for path in exports {
        let mut file =
            BufReader::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?);
        for number in 1.. {
            let place = || format!("{}, line {number}", path.display());
            let mut line = String::new();
            match file.by_ref().take(MAX_LINE_BYTES).read_line(&mut line).with_context(place)? {
                0 => break,
                length => ensure!((length as u64) < MAX_LINE_BYTES, "{} is over 16 MiB", place()),
            }
            let line = line.trim_start_matches('\u{feff}').trim();
            if !line.is_empty() {
                for finding in verifier.check(&serde_json::from_str::<Block>(line).with_context(place)?) {
                    writeln!(out, "{}: {finding}", place())?;
                    breaks += usize::from(finding.is_break());
                }
            }
        }
    }
    let (span, hash) = verifier.span().context("the exports are empty")?;
    let verdict = if breaks == 0 { "Unbroken" } else { "Broken" };
    writeln!(
        out,
        "{verdict}: entries {} to {}, ending in hash {hash}",
        span.start,
        span.end.saturating_sub(1)
    )?;
    if span.start > 0 {
        writeln!(out, "The {} entries before these were past retention or not exported.", span.start)?;
    }
    Ok(breaks == 0)
}
