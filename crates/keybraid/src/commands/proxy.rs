//! `keybraid proxy`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use keybraid_node::systemd::{report_ready, report_reload};
use keybraid_proxy::{Proxy, Settings};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tracing::warn;

/// Each pair takes a few messages a second, and each new connection one handshake.
const MOST_KEY_THREADS: usize = 8;

/// Carry TCP connections under fresh keys, until SIGTERM or SIGINT. SIGHUP reads its file again
///
/// Run one at each end. It needs no privileges. Traffic pauses once a key has passed its greatest age, and goes on
/// when a new one comes. Stopping the proxy resets its connections.
#[derive(clap::Args)]
pub struct Args {
    /// The proxy's proxy.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,

    /// Only check the configuration and its certificates
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let settings = Settings::read(&args.config)?;
    if args.check {
        println!("{} is valid", args.config.display());
        return Ok(ExitCode::SUCCESS);
    }
    keybraid_node::memory::protect()?;
    let threads = std::thread::available_parallelism()?.get().min(MOST_KEY_THREADS);
    let keys =
        Builder::new_multi_thread().worker_threads(threads).thread_name("keys").enable_all().build()?;
    keys.block_on(serve(args.config, settings))
}

async fn serve(file: PathBuf, settings: Settings) -> Result<ExitCode> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut hangup = signal(SignalKind::hangup())?;
    let mut proxy = Proxy::start(settings)?;
    report_ready();
    loop {
        tokio::select! {
            _ = interrupt.recv() => return Ok(ExitCode::SUCCESS),
            _ = terminate.recv() => return Ok(ExitCode::SUCCESS),
            _ = hangup.recv() => {
                let outcome = Settings::read(&file).and_then(|settings| proxy.apply(settings));
                let outcome = outcome.map_err(|cause| format!("{cause:#}"));
                report_reload(outcome.inspect_err(|cause| warn!("nothing was reloaded: {cause}"))).await;
            }
        }
    }
}
