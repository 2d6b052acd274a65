use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use anyhow::Result;
use keybraid_cluster::{Layout, Operator};
use keybraid_core::MachineId;
use keybraid_dashboard::{Dashboard, Source};
use keybraid_model::LinkFault;
use keybraid_node::admin_api::StatusReport;
use keybraid_node::config::NetworkMap;

const ANY_LOOPBACK_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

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
pub fn spawn(dir: &Path) -> Result<String> {
    let (network, dashboard) = (LiveNetwork::open(dir)?, Dashboard::bind(ANY_LOOPBACK_PORT)?);
    let url = dashboard.url();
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
pub struct LiveNetwork(Mutex<(Option<SystemTime>, Arc<Operator>)>);

impl LiveNetwork {
    pub fn open(dir: &Path) -> Result<Self> {
        Ok(Self(Mutex::new((Layout::new(dir)?.last_edit(), Arc::new(Operator::open(dir)?)))))
    }

    fn operator(&self) -> Arc<Operator> {
        self.0.lock().expect("no holder panics").1.clone()
    }
}

impl Source for LiveNetwork {
    fn map(&self) -> Result<NetworkMap> {
        let (followed, operator) = &mut *self.0.lock().expect("no holder panics");
        let edited = operator.layout.last_edit();
        if edited != *followed {
            *operator = Arc::new(Operator::open(operator.layout.root())?);
            *followed = edited;
        }
        Ok(operator.map.clone())
    }

    async fn status(&self, machine: MachineId) -> Result<StatusReport> {
        self.operator().machine_status(machine).await
    }

    fn is_simulated(&self) -> bool {
        self.operator().simulators().next().is_some()
    }

    async fn set_fault(&self, [a, b]: &[String; 2], fault: Option<LinkFault>) -> Result<()> {
        match fault {
            Some(fault) => self.operator().start_fault([a, b], fault, None).await,
            None => self.operator().heal([a, b]).await,
        }
    }
}
