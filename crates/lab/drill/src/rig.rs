//! A scenario's cluster, with the instruments that a drill puts around it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keybraid_cluster::{Cluster, Operator, Options};
use keybraid_core::masks::Masks;
use keybraid_core::{MachineId, NodeId, Role};
use keybraid_model::{Network, Scenario};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};

use crate::Settings;
use crate::folder::Folder;
use crate::journal::{Event, Journal};
use crate::proxy::{Order, Proxy};
use crate::resources::{Meter, Part};
use crate::workers::cores;

const READY_PATIENCE: Duration = Duration::from_secs(60);
const STATUS_PERIOD: Duration = Duration::from_secs(1);
/// A machine that takes longer to give its status is not the one that serves.
const ROLE_PATIENCE: Duration = Duration::from_millis(500);
/// The generator stands for every application's machine, and the proxy for the network, but each has only a thread's
/// share of a full core. Beside more machines than this they would be the first to starve, so those then give way.
const MACHINES_PER_CORE: usize = 4;
const LINK_RECORD: &str = "link-record.jsonl";

/// The fields are dropped in order, so the folder outlives the processes that write to it.
pub(crate) struct Rig {
    pub cluster: Cluster,
    pub operator: Arc<Operator>,
    pub proxy: Option<Proxy>,
    pub meter: Meter,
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
        let mut options = Options::for_scenario(scenario);
        if matches!(settings.conduct.interface, crate::Interface::Skip) {
            options.enrol_pairs_for_skip();
        }
        let mut proxy = None;
        if settings.proxy {
            let started =
                Proxy::start(&settings.program, machines(network).collect(), journal.clone()).await?;
            (proxy, options.dial) = (Some(started.0), started.1);
        }
        options.simulation.wait_for_start = true;
        options.simulation.record = Some(std::path::absolute(folder.path().join(LINK_RECORD))?);
        options.simulation.record_keys = settings.proxy;

        let mut cluster = Cluster::prepare(&settings.program, folder.path(), network, options)?;
        let operator = Arc::new(cluster.operator()?);
        if let Some(proxy) = &mut proxy {
            proxy.order(Order::Serve { dir: folder.path().into(), seed: scenario.seed }).await?;
        }
        for (name, cores) in &settings.pins {
            let machine = operator.map.machine_named(name).ok();
            cluster
                .pins
                .insert(machine.with_context(|| format!("there is no node named {name:?}"))?, cores.clone());
        }
        cluster.gives_way = machines(network).count() > MACHINES_PER_CORE * cores();
        cluster.start()?;
        cluster.wait_ready(READY_PATIENCE).await?;
        cluster.publish()?;

        let watch = |machine| watch(operator.clone(), machine, network.nodes.len(), journal.clone());
        let _watchers = machines(network).map(watch).collect();
        Ok(Self { cluster, operator, proxy, meter: Meter::default(), _watchers, folder })
    }

    pub fn data_folder(&self, machine: MachineId) -> PathBuf {
        self.cluster.layout().node(&self.operator.map.machine_name(machine)).data()
    }

    /// The first machine, if neither answers.
    pub async fn active(&self, node: NodeId) -> MachineId {
        let active = timeout(ROLE_PATIENCE, self.operator.active(node)).await;
        active.ok().and_then(Result::ok).unwrap_or(node.into())
    }

    pub fn masks(&self, node: NodeId) -> Result<Masks> {
        let bundle = self.cluster.layout().node(&self.operator.map.machine_name(node.into()));
        keybraid_config::parse_mask(&std::fs::read(bundle.mask_key())?)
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

    pub fn sample_cpu(&mut self, at_s: f64) {
        let nodes = self.operator.map.machines().map(|id| (Part::Machine(id), self.cluster.pid(id)));
        let others = [
            (Part::LinkSimulator, self.cluster.simulator_pid()),
            (Part::Proxy, self.proxy.as_ref().and_then(Proxy::pid)),
            (Part::Generator, Some(std::process::id())),
        ];
        let processes: Vec<_> = nodes.chain(others).filter_map(|(part, pid)| Some((part, pid?))).collect();
        self.meter.sample_cpu(at_s, &processes);
    }

    pub fn sample_sizes(&mut self, at_s: f64) {
        let folders: Vec<_> = self.operator.map.machines().map(|machine| self.data_folder(machine)).collect();
        self.meter.sample_sizes(at_s, &folders);
    }

    pub fn kill(&mut self, machine: MachineId) -> Result<()> {
        self.meter.read(self.cluster.pid(machine).map(|pid| (Part::Machine(machine), pid)).as_slice());
        self.cluster.kill(machine)
    }
}

fn machines(network: &Network) -> impl Iterator<Item = MachineId> {
    network.node_ids().map(MachineId::first).flat_map(|first| {
        [first].into_iter().chain(network.node(first.node).standby.then(|| first.partner()))
    })
}

/// Asks one machine for its status, and so its alarms, out of step with other nodes'.
async fn watch(operator: Arc<Operator>, machine: MachineId, nodes: usize, journal: Journal) {
    let phase = STATUS_PERIOD.mul_f64(machine.node.index() as f64 / nodes as f64);
    let mut ticks = interval_at(Instant::now() + phase, STATUS_PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut takeovers, mut uptime_s) = (None, 0.0);
    loop {
        ticks.tick().await;
        let Ok(report) = operator.machine_status(machine).await else { continue };
        let (at, own) = (Instant::now(), report.status.machine);
        // A new process counts from nothing.
        if std::mem::replace(&mut uptime_s, report.uptime_s) > report.uptime_s {
            takeovers = Some(0);
        }
        for _ in takeovers.replace(own.takeovers).unwrap_or(own.takeovers)..own.takeovers {
            journal.push(Event::Takeover { at, machine: report.name.clone() });
        }
        if own.role == Role::Active || !own.has_standby {
            journal.push(Event::Status { at, node: machine.node, status: Box::new(report.status) });
        }
    }
}
