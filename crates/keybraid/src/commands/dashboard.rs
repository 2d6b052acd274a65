use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use keybraid_cluster::{Layout, Operator};
use keybraid_config::admin_api::StatusReport;
use keybraid_config::{Application, NetworkMap};
use keybraid_core::MachineId;
use keybraid_dashboard::{Dashboard, Source, Upgrade};
use keybraid_history::{Answer, Span};
use keybraid_model::LinkFault;

const ANY_LOOPBACK_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
const MAX_NODES_PLANNED: usize = 300;
const MEASURED_FOR: Duration = Duration::from_secs(8);

/// Serve a live map of a running network, until interrupted
#[derive(clap::Args)]
pub struct Args {
    /// The network's directory, from `up` or `bundle`
    #[arg(long)]
    dir: PathBuf,

    /// Where to listen. It is plain HTTP, so reach it from other machines through an SSH tunnel
    #[arg(long, value_name = "IP:PORT", default_value_t = ANY_LOOPBACK_PORT)]
    listen: SocketAddr,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (network, dashboard) = (LiveNetwork::open(&args.dir)?, Dashboard::bind(args.listen)?);
    if !args.listen.ip().is_loopback() {
        tracing::warn!("anyone who can read traffic to {} can take the dashboard's token", args.listen);
    }
    println!("Dashboard: {}", dashboard.url());
    serve(dashboard, network).map(|()| ExitCode::SUCCESS)
}

/// Serves the dashboard on a thread of its own until the process ends, and returns its address.
/// That is the one it last had for this directory, if the port is free, so that an open page recovers.
pub fn spawn(dir: &Path) -> Result<String> {
    let (network, kept) = (LiveNetwork::open(dir)?, Layout::new(dir)?.dashboard_url());
    let resumed = fs::read_to_string(&kept).ok().and_then(|url| Dashboard::resume(url.trim()).ok());
    let dashboard = resumed.map_or_else(|| Dashboard::bind(ANY_LOOPBACK_PORT), Ok)?;
    let url = dashboard.url();
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&kept);
    file.and_then(|mut file| writeln!(file, "{url}"))
        .with_context(|| format!("cannot write {}", kept.display()))?;
    std::thread::Builder::new().name("dashboard".into()).spawn(move || {
        serve(dashboard, network).inspect_err(|error| tracing::error!("the dashboard has stopped: {error:#}"))
    })?;
    Ok(url)
}

#[tokio::main(flavor = "current_thread")]
async fn serve(dashboard: Dashboard, network: LiveNetwork) -> Result<()> {
    dashboard.serve(network).await
}

/// The network in a directory, followed through any changes to it.
pub struct LiveNetwork(Mutex<Opened>);

struct Opened {
    edited: [Option<SystemTime>; 2],
    operator: Arc<Operator>,
    applications: Option<Arc<[Application]>>,
}

fn last_changes(layout: &Layout) -> [Option<SystemTime>; 2] {
    [layout.last_edit(), layout.last_delta()]
}

impl Opened {
    fn new(dir: &Path) -> Result<Self> {
        let (edited, operator) = (last_changes(&Layout::new(dir)?), Operator::open(dir)?);
        // A slip in an edit to that file is for `admin` to report, and must not blind the operator.
        let applications = operator.applications().inspect_err(|error| tracing::warn!("{error:#}"));
        Ok(Self {
            edited,
            applications: applications.ok().flatten().map(Into::into),
            operator: operator.into(),
        })
    }
}

impl LiveNetwork {
    pub fn open(dir: &Path) -> Result<Self> {
        Ok(Self(Opened::new(dir)?.into()))
    }

    /// Spares reading them all, which takes seconds in a large network.
    pub fn without_applications(dir: &Path) -> Result<Self> {
        let (edited, operator) = (last_changes(&Layout::new(dir)?), Operator::open(dir)?.into());
        Ok(Self(Opened { edited, operator, applications: None }.into()))
    }

    pub fn operator(&self) -> Arc<Operator> {
        self.0.lock().expect("no holder panics").operator.clone()
    }
}

impl Source for LiveNetwork {
    fn map(&self) -> Result<NetworkMap> {
        let mut opened = self.0.lock().expect("no holder panics");
        if last_changes(&opened.operator.layout) != opened.edited {
            *opened = Opened::new(opened.operator.layout.root())?;
        }
        Ok(opened.operator.map.clone())
    }

    fn directory(&self) -> PathBuf {
        self.operator().layout.root().into()
    }

    fn applications(&self) -> Option<Arc<[Application]>> {
        self.0.lock().expect("no holder panics").applications.clone()
    }

    async fn status(&self, machine: MachineId) -> Result<StatusReport> {
        self.operator().machine_status(machine).await
    }

    async fn history(&self, machine: MachineId, period: Span) -> Result<Answer> {
        super::report::ask(&self.operator(), machine, period).await
    }

    async fn best_upgrade(&self) -> Result<Option<Upgrade>> {
        let operator = self.operator();
        // The plan of a larger network takes minutes, so it is left to the command.
        if operator.map.nodes.len() > MAX_NODES_PLANNED {
            return Ok(None);
        }
        let scenario = keybraid_cluster::measure(&operator, MEASURED_FOR).await?.scenario;
        Ok(tokio::task::spawn_blocking(move || super::plan::best_upgrade(&scenario)).await?)
    }

    fn is_simulated(&self) -> bool {
        self.operator().simulators().next().is_some()
    }

    async fn faults(&self, [a, b]: &[String; 2]) -> Result<Vec<LinkFault>> {
        self.operator().faults([a, b]).await
    }

    async fn set_fault(&self, [a, b]: &[String; 2], fault: Option<LinkFault>) -> Result<()> {
        match fault {
            Some(fault) => self.operator().start_fault([a, b], fault, None).await,
            None => self.operator().heal([a, b]).await,
        }
    }
}
