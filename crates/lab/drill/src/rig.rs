//! A scenario's cluster, with the instruments that a drill puts around it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keybraid_cluster::{Cluster, Operator, Options};
use keybraid_core::NodeId;
use keybraid_model::{Network, Scenario};
use keybraid_tls::Trust;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::Settings;
use crate::folder::Folder;
use crate::journal::{Event, Journal};
use crate::proxy::{Peer, Ports, Proxy};
use crate::resources::{Meter, Part};

const READY_PATIENCE: Duration = Duration::from_secs(60);
const STATUS_PERIOD: Duration = Duration::from_secs(1);
const LINK_RECORD: &str = "link-record.jsonl";

/// The fields are dropped in order, so the folder outlives the processes that write to it.
pub(crate) struct Rig {
    pub cluster: Cluster,
    pub operator: Arc<Operator>,
    pub proxy: Option<Proxy>,
    pub meter: Meter,
    /// By node.
    pub data_folders: Vec<PathBuf>,
    _watchers: JoinSet<()>,
    pub folder: Folder,
}

impl Rig {
    /// Returns once every node is ready. The links yield nothing until they are started.
    pub async fn start(scenario: &Scenario, settings: &Settings, journal: &Journal) -> Result<Self> {
        let (network, folder) = (&scenario.network, Folder::new(settings.dir.as_deref())?);
        let is_simulated = network.links.iter().all(|link| link.device.is_none());
        ensure!(
            is_simulated,
            "a drill needs simulated links; use `keybraid load` on a network with real devices"
        );
        let ports = settings.proxy.then(|| Ports::open(network.nodes.len())).transpose()?;
        let mut options = Options::for_scenario(scenario);
        options.dial = network
            .node_ids()
            .map(Into::into)
            .zip(ports.as_ref().map_or(Ok(Vec::new()), Ports::addresses)?)
            .collect();
        options.simulation.wait_for_start = true;
        options.simulation.record = Some(std::path::absolute(folder.path().join(LINK_RECORD))?);
        options.simulation.record_keys = settings.proxy;

        let mut cluster = Cluster::prepare(&settings.program, folder.path(), network, options)?;
        let proxy = ports.map(|ports| start_proxy(ports, &cluster, network, journal)).transpose()?;
        cluster.start()?;
        cluster.wait_ready(READY_PATIENCE).await?;
        cluster.publish()?;
        for (name, cores) in &settings.pins {
            let pid = network.node_id(name).and_then(|node| cluster.pid(node));
            let pid = pid.with_context(|| format!("there is no node named {name:?}"))?;
            crate::pin::pin_process(pid, cores)
                .with_context(|| format!("cannot pin {name:?} to cores {cores:?}"))?;
        }

        let operator = Arc::new(cluster.operator()?);
        let watch = |node| watch(operator.clone(), node, network.nodes.len(), journal.clone());
        let _watchers = network.node_ids().map(watch).collect();
        let data_folders =
            network.nodes.iter().map(|node| cluster.layout().node(&node.name).data()).collect();
        Ok(Self { cluster, operator, proxy, meter: Meter::default(), data_folders, _watchers, folder })
    }

    pub fn link_record(&self) -> PathBuf {
        self.folder.path().join(LINK_RECORD)
    }

    /// Returns once the links' clock runs.
    pub async fn start_links(&self) -> Result<()> {
        let deadline = Instant::now() + READY_PATIENCE;
        for simulator in self.operator.simulators() {
            // Nodes can be ready before the simulator listens.
            while let Err(error) = simulator.start().await {
                ensure!(Instant::now() < deadline, error);
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        Ok(())
    }

    pub fn sample(&mut self, at_s: f64) {
        let nodes = self.operator.node_ids().map(|node| (Part::Node(node), self.cluster.pid(node)));
        let others = [
            (Part::LinkSimulator, self.cluster.simulator_pid()),
            (Part::Generator, Some(std::process::id())),
        ];
        let processes: Vec<_> = nodes.chain(others).filter_map(|(part, pid)| Some((part, pid?))).collect();
        self.meter.sample(at_s, &processes, &self.data_folders);
    }

    pub fn kill(&mut self, node: NodeId) -> Result<()> {
        self.meter.read(self.cluster.pid(node).map(|pid| (Part::Node(node), pid)).as_slice());
        self.cluster.kill(node)
    }
}

fn start_proxy(ports: Ports, cluster: &Cluster, network: &Network, journal: &Journal) -> Result<Proxy> {
    let peer = |node: &keybraid_model::Node| {
        let credentials = cluster.layout().node(&node.name).identity().read()?.credentials()?;
        Ok(Peer { credentials, listen: cluster.settings(&node.name)?.peer_listen })
    };
    let peers = network.nodes.iter().map(peer).collect::<Result<_>>()?;
    Proxy::start(ports, peers, Trust::load([cluster.layout().ca()])?, journal.clone())
}

/// Asks one node for its status, and so its alarms, out of step with the others.
async fn watch(operator: Arc<Operator>, node: NodeId, nodes: usize, journal: Journal) {
    let phase = STATUS_PERIOD.mul_f64(node.index() as f64 / nodes as f64);
    let mut ticks = interval_at(Instant::now() + phase, STATUS_PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        if let Ok(report) = operator.status(node).await {
            journal.push(Event::Status { at: Instant::now(), node, status: Box::new(report.status) });
        }
    }
}
