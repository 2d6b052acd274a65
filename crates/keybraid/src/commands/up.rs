use std::io::Write;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keybraid_cluster::{Begun, Cluster, ClusterFile};
use tokio::signal::unix::{SignalKind, signal};

use super::interrupt::interruption;
use super::setup::Setup;

/// A loaded machine may take this long to start a big network.
const READY_LIMIT: Duration = Duration::from_secs(120);
/// Slow or broken links do not hold up `cluster.json` beyond this.
const FIRST_KEY_LIMIT: Duration = Duration::from_millis(2500);
const WATCH_INTERVAL: Duration = Duration::from_millis(200);

/// Run a whole network on this machine, until interrupted
///
/// Run again with the same --dir, it resumes from the data there. Exits with 1 if it fails once it has made the
/// directory or started a process.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    setup: Setup,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let started = Instant::now();
    let interruption = interruption()?;
    let (network, options) = args.setup.load()?;
    let mut cluster = Cluster::prepare(&std::env::current_exe()?, &args.setup.dir, &network, options)?;
    let outcome = tokio::select! {
        biased;
        _ = interruption => Ok(()),
        failure = supervise(&mut cluster, started) => failure,
    };
    // A node that has started has written to its disk.
    cluster.stop().and(outcome).map(|()| ExitCode::SUCCESS).context(Begun)
}

/// Returns only if the cluster cannot start.
async fn supervise(cluster: &mut Cluster, started: Instant) -> Result<()> {
    let mut child_ended = signal(SignalKind::child())?;
    let mut followed = cluster.layout().last_edit();
    cluster.start()?;
    cluster.wait_ready(READY_LIMIT).await?;
    if let Err(slow) = cluster.wait_for_key(FIRST_KEY_LIMIT).await {
        tracing::debug!("{slow:#}");
    }
    announce(cluster, &cluster.publish()?, started)?;
    mention_frozen_key(cluster).await?;

    loop {
        for ended in cluster.newly_ended() {
            tracing::warn!("{ended}");
        }
        let edited = cluster.layout().last_edit();
        if std::mem::replace(&mut followed, edited) != edited
            && let Err(error) = cluster.start().and_then(|()| cluster.publish())
        {
            tracing::error!("cannot follow a change to the network: {error:#}");
        }
        let _ = tokio::time::timeout(WATCH_INTERVAL, child_ended.recv()).await;
    }
}

fn announce(cluster: &Cluster, file: &ClusterFile, started: Instant) -> Result<()> {
    let (nodes, apps, seconds) = (file.nodes.len(), file.apps.len(), started.elapsed().as_secs_f64());
    let (path, dashboard) =
        (cluster.layout().cluster_file(), super::dashboard::spawn(cluster.layout().root())?);
    // The cluster stays up even if nothing reads our output.
    let _ = writeln!(
        std::io::stdout(),
        "{nodes} nodes and {apps} applications are ready after {seconds:.1} s. Ctrl-C stops them.\n\
         Addresses and certificates: {}\n\
         Dashboard: {dashboard}",
        path.display()
    );
    Ok(())
}

/// Resuming restarts every node, so none can vouch for another's disk.
async fn mention_frozen_key(cluster: &Cluster) -> Result<()> {
    let reports = cluster.operator()?.statuses().await;
    if reports.iter().any(|(_, report)| report.as_ref().is_ok_and(|report| report.status.frozen_bytes > 0)) {
        let dir = cluster.layout().root().display();
        let _ = writeln!(
            std::io::stdout(),
            "Stored key is frozen. Run `keybraid admin --dir {dir} thaw`, with --discard if this directory is a restored copy."
        );
    }
    Ok(())
}
