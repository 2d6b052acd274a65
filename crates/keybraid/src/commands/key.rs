//! `keybraid key`.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use keybraid_client::{Client, Error, KeyContainer, Uuid, Want};
use keybraid_cluster::Begun;
use zeroize::Zeroizing;

/// Get keys as an application, for shell scripts
///
/// Prints one line for each key: its ID, a space and the key. Exits with 1 if the node refuses or
/// rejects the request, or may have given keys that were not printed, and with 2 if it cannot be asked.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    caller: Caller,

    /// How long to keep retrying
    #[arg(long, global = true, default_value = "5", value_name = "SECONDS", value_parser = seconds)]
    timeout: Duration,

    /// Print keys in hex, not base64
    #[arg(long, global = true)]
    hex: bool,

    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct Caller {
    /// The address of this application's node, or of both its machines with a comma between. A recovery site's follow a semicolon
    #[arg(long, env = "KEYBRAID_URL")]
    url: String,
    /// The CA that signed the node's certificate
    #[arg(long, env = "KEYBRAID_CA", value_name = "FILE")]
    ca: PathBuf,
    /// This application's certificate
    #[arg(long, env = "KEYBRAID_CERT", value_name = "FILE")]
    cert: PathBuf,
    /// This application's private key, or its pkcs11: URI
    #[arg(long, env = "KEYBRAID_KEY", value_name = "FILE")]
    key: PathBuf,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Get new keys to share with another application
    New {
        slave: String,
        #[arg(long, default_value_t = 1)]
        count: u32,
        #[arg(long, default_value_t = 256)]
        bits: u32,
        /// Only keys that no single relay can learn
        // It is off since they take about twice the link key, and are refused without two whole paths. Turn it on
        // where a relay is not trusted. See journal/decisions/long-runs.md.
        #[arg(long)]
        shielded: bool,
    },
    /// Collect keys that another application got for this one
    Collect {
        master: String,
        #[arg(required = true, value_name = "ID")]
        ids: Vec<Uuid>,
    },
    /// Print the ETSI 014 status toward another application, as JSON
    Status { slave: String },
}

fn seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse::<f64>()?.min(86_400.0))?)
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Caller { url, ca, cert, key } = &args.caller;
    let client = Client::open(url, ca, cert, key)?.with_deadline(args.timeout);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let print_keys = |container| print_keys(container, args.hex);
    let gets_keys = !matches!(args.action, Action::Status { .. });
    let collects = matches!(args.action, Action::Collect { .. });
    let outcome = runtime.block_on(async {
        match args.action {
            Action::New { slave, count, bits, shielded } => {
                client.new_keys(&slave, Want { count, bits, shielded }).await.map(print_keys)
            }
            Action::Collect { master, ids } => client.collect_keys(&master, &ids).await.map(print_keys),
            Action::Status { slave } => client
                .status(&slave)
                .await
                .map(|status| writeln!(std::io::stdout(), "{:#}", serde_json::json!(status))),
        }
    });
    match outcome {
        Ok(Ok(())) if collects => {
            runtime.block_on(client.close());
            Ok(ExitCode::SUCCESS)
        }
        Ok(Err(cause)) if gets_keys => Err(cause).context("cannot print the keys").context(Begun),
        Ok(printed) => printed.map(|()| ExitCode::SUCCESS).context("cannot print"),
        Err(error @ (Error::Refused(_) | Error::Rejected(_))) => {
            eprintln!("error: {error}");
            Ok(ExitCode::FAILURE)
        }
        Err(Error::Connection(cause)) if gets_keys && client.has_sent_a_request() && cause.leaves_doubt() => {
            Err(anyhow!("{url} was asked, but gave no usable answer: {cause}").context(Begun))
        }
        Err(error) => bail!("{url}: {error}"),
    }
}

fn print_keys(container: KeyContainer, in_hex: bool) -> std::io::Result<()> {
    if container.extension.gateway {
        eprintln!("note: the keys crossed a gateway, so another operator has seen them");
    } else if container.extension.single_path {
        eprintln!("warning: a key took only one path");
    }
    if container.extension.possible_repeat {
        eprintln!("warning: a key may have been collected before");
    }
    container.keys.iter().try_for_each(|key| {
        let bytes = key.bytes.expose();
        let text = Zeroizing::new(if in_hex { hex::encode(bytes) } else { BASE64_STANDARD.encode(bytes) });
        writeln!(std::io::stdout(), "{} {}", key.id, *text)
    })
}
