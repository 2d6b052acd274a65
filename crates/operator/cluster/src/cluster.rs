//! A network's processes on this machine.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use keybraid_config::NodeSettings;
use keybraid_core::{MachineId, NodeId, NodeStatus, Role, Side};
use keybraid_model::Network;
use rustix::process::Signal;

use crate::cluster_file::app_entries;
use crate::inventory::LOCALHOST;
use crate::ports::PortClaim;
use crate::process::Process;
use crate::{
    Begun, Bundle, ClusterFile, Deployment, Layout, NodeEntry, Operator, Options, Placement, SimulatorEntry,
    files,
};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// Seconds of each link's nominal rate. Nodes refuse requests well before a link is empty.
const FIRST_KEY_S: u64 = 2;
/// How long a process has to obey SIGTERM.
const STOP_GRACE: Duration = Duration::from_secs(3);

/// Dropping it kills every process, and so does the death of this one.
pub struct Cluster {
    layout: Layout,
    program: PathBuf,
    machines: BTreeMap<MachineId, Member>,
    simulator: Option<Process>,
    claims: BTreeMap<u16, PortClaim>,
    /// The cores that these machines start on.
    pub pins: BTreeMap<MachineId, Vec<usize>>,
    /// Machines run below this process's priority. [Crowded](is_crowd) ones choose a lower one for themselves.
    pub gives_way: bool,
    _running: File,
}

struct Member {
    name: String,
    /// Changes when an operator replaces the machine.
    replacements: u32,
    process: Process,
}

impl Cluster {
    /// Provisions `dir` unless that has been done, and claims its ports. Nothing runs until
    /// [`start`](Self::start). `program` is the `keybraid` binary.
    pub fn prepare(program: &Path, dir: &Path, network: &Network, options: Options) -> Result<Self> {
        let layout = Layout::new(dir)?;
        let running = files::lock_file(&layout.root().join("up.lock"))?;
        ensure!(running.try_lock().is_ok(), "a cluster is already up in {}", dir.display());
        if layout.is_provisioned() {
            // Scripts wait for this file to appear, so one from an earlier run would mislead them.
            let _ = std::fs::remove_file(layout.cluster_file());
        }

        let is_new = !layout.is_provisioned();
        let mut deployment = match is_new {
            true => Deployment::create(dir, network, options)?,
            false => Deployment::open(dir)?,
        };
        let after_creating = |cause: anyhow::Error| if is_new { cause.context(Begun) } else { cause };
        let on_loopback = deployment.inventory.placement == Placement::Loopback;
        ensure!(on_loopback, "{} holds bundles for other machines", dir.display());
        deployment.require_certificates().map_err(after_creating)?;
        if !deployment.was_made_from(network) {
            let dir = dir.display();
            tracing::warn!("{dir} was made from a different network file, and resumes as it was");
        }
        let claims = deployment.claims.drain(..).map(|claim| (claim.port, claim)).collect();
        let (program, machines) = (program.into(), BTreeMap::new());
        let mut cluster = Self {
            layout,
            program,
            machines,
            simulator: None,
            claims,
            pins: BTreeMap::new(),
            gives_way: false,
            _running: running,
        };
        cluster.claim_ports(&deployment).map_err(after_creating)?;
        Ok(cluster)
    }

    fn claim_ports(&mut self, deployment: &Deployment) -> Result<()> {
        for &port in deployment.inventory.ports.values().flatten() {
            if let Entry::Vacant(unclaimed) = self.claims.entry(port) {
                let claim = PortClaim::of(port).with_context(|| {
                    format!("cannot have port {port}; another program, or a node restarted by hand, has it")
                })?;
                unclaimed.insert(claim);
            }
        }
        Ok(())
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn operator(&self) -> Result<Operator> {
        Operator::open(self.layout.root())
    }

    /// Starts the link simulator and every node. Called again, it follows an operator's changes: it
    /// starts added and replaced nodes and ends retired ones, and leaves dead ones dead.
    pub fn start(&mut self) -> Result<()> {
        let deployment = Deployment::open(self.layout.root())?;
        self.claim_ports(&deployment)?;
        if self.simulator.is_none() && !deployment.inventory.simulators.is_empty() {
            self.restart_simulator()?;
        }
        let replacements = |id| (id, deployment.inventory.machine(id).replacements);
        let wanted: BTreeMap<_, _> = deployment.map.machines().map(replacements).collect();
        self.machines.retain(|id, member| wanted.get(id) == Some(&member.replacements));
        for (&id, &replacements) in &wanted {
            if !self.machines.contains_key(&id) {
                let process = self.start_machine(id, deployment.bundle(id), wanted.len())?;
                self.machines
                    .insert(id, Member { name: deployment.map.machine_name(id), replacements, process });
            }
        }
        Ok(())
    }

    fn start_machine(&self, id: MachineId, bundle: Bundle, of: usize) -> Result<Process> {
        let cores = self.pins.get(&id).cloned().unwrap_or_default();
        let process = Process::start(&self.program, bundle, is_crowd(of), cores)?;
        if self.gives_way && !is_crowd(of) {
            process.lower_priority()?;
        }
        Ok(process)
    }

    /// Waits until every node can issue keys, and every standby is in step. Fails at once if a process ends.
    pub async fn wait_ready(&mut self, limit: Duration) -> Result<()> {
        let is_ready = |_, status: &NodeStatus| status.ready && status.machine.role != Role::CatchingUp;
        self.wait_until(limit, "ready", is_ready).await
    }

    /// Waits until every link holds enough key that a first request is not refused.
    pub async fn wait_for_key(&mut self, limit: Duration) -> Result<()> {
        let topology = self.operator()?.map.topology()?;
        let has_key = |node, status: &NodeStatus| {
            status.links.iter().all(|link| {
                let rate =
                    topology.link_index(node, link.peer).map_or(0, |at| topology.links()[at].bytes_per_s);
                link.usable && link.reserve_bytes + link.working_bytes >= u64::from(rate) * FIRST_KEY_S
            })
        };
        self.wait_until(limit, "holding key for each of its links", has_key).await
    }

    async fn wait_until(
        &mut self,
        limit: Duration,
        state: &str,
        holds: impl Fn(NodeId, &NodeStatus) -> bool,
    ) -> Result<()> {
        let (operator, started) = (self.operator()?, Instant::now());
        // One node at a time: they get there together, and polling them all would slow them down.
        for id in self.machines.keys().copied().collect::<Vec<_>>() {
            loop {
                let trouble = match operator.machine_status(id).await {
                    Ok(report) if holds(id.node, &report.status) => break,
                    Ok(_) => String::new(),
                    Err(error) => format!(": {error:#}"),
                };
                if let Some(ended) = self.newly_ended().into_iter().next() {
                    bail!(ended);
                }
                let Member { name, process, .. } = &self.machines[&id];
                if started.elapsed() > limit {
                    bail!(
                        "node {name:?} is not {state} after {limit:.1?}{trouble}. {}",
                        process.last_words()
                    );
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Reaps, and describes each process that has ended since the last call, unless we killed it.
    pub fn newly_ended(&mut self) -> Vec<String> {
        self.processes().filter_map(Process::unexpected_end).collect()
    }

    /// Writes `cluster.json`.
    pub fn publish(&self) -> Result<ClusterFile> {
        let deployment = Deployment::open(self.layout.root())?;
        let mut nodes = BTreeMap::<_, NodeEntry>::new();
        for (id, Member { name, process, .. }) in &self.machines {
            let node = &deployment.map.nodes[id.node.index()];
            let Some(url) = node.url_of(id.side) else { continue };
            let entry = NodeEntry {
                url: url.into(),
                pid: process.pid(),
                data: process.bundle.data(),
                start: process.bundle.start_command(&self.program),
                log: process.bundle.log(),
                monitor: self.settings(name)?.monitor_listen.map(|address| format!("http://{address}")),
                standby: None,
            };
            match (id.side, nodes.get_mut(&node.name)) {
                (Side::Second, Some(first)) => first.standby = Some(entry.into()),
                _ => drop(nodes.insert(name.clone(), entry)),
            }
        }
        let links = self.simulator.as_ref().map(|process| SimulatorEntry {
            pid: process.pid(),
            start: process.bundle.start_command(&self.program),
            log: process.bundle.log(),
        });
        let apps = app_entries(&self.layout, &deployment.applications, Path::exists);
        let file = ClusterFile { ca: self.layout.ca(), nodes, apps, links };
        file.write(&self.layout)?;
        Ok(file)
    }

    /// A machine's `node.toml`, which has the addresses that it really listens on.
    pub fn settings(&self, name: &str) -> Result<NodeSettings> {
        files::parse(&self.layout.node(name).config(), NodeSettings::parse)
    }

    fn process(&mut self, machine: impl Into<MachineId>) -> Result<&mut Process> {
        let machine = machine.into();
        let member = self.machines.get_mut(&machine);
        Ok(&mut member.with_context(|| format!("{machine:?} was never started"))?.process)
    }

    /// Of the machine's latest process, which may have ended.
    pub fn pid(&self, machine: impl Into<MachineId>) -> Option<u32> {
        self.machines.get(&machine.into()).map(|member| member.process.pid())
    }

    pub fn simulator_pid(&self) -> Option<u32> {
        self.simulator.as_ref().map(Process::pid)
    }

    /// SIGKILL. Returns once the process is gone.
    pub fn kill(&mut self, machine: impl Into<MachineId>) -> Result<()> {
        self.process(machine)?.kill()
    }

    /// Kills the machine if it runs, and starts it with whatever its data folder holds.
    pub fn restart(&mut self, machine: impl Into<MachineId>) -> Result<()> {
        let machine = machine.into();
        self.kill(machine)?;
        let bundle = self.process(machine)?.bundle.clone();
        *self.process(machine)? = self.start_machine(machine, bundle, self.machines.len())?;
        Ok(())
    }

    pub fn restart_simulator(&mut self) -> Result<()> {
        self.simulator = None;
        self.simulator =
            Some(Process::start(&self.program, self.layout.simulator(LOCALHOST), false, Vec::new())?);
        Ok(())
    }

    pub fn pause(&mut self, machine: impl Into<MachineId>) -> Result<()> {
        self.process(machine)?.signal(Signal::STOP)
    }

    pub fn resume(&mut self, machine: impl Into<MachineId>) -> Result<()> {
        self.process(machine)?.signal(Signal::CONT)
    }

    fn processes(&mut self) -> impl Iterator<Item = &mut Process> {
        self.machines.values_mut().map(|member| &mut member.process).chain(&mut self.simulator)
    }

    /// Asks every process to end, and kills those that do not.
    pub fn stop(mut self) -> Result<()> {
        for process in self.processes() {
            process.signal(Signal::TERM)?;
            process.signal(Signal::CONT)?;
        }
        let asked = Instant::now();
        while asked.elapsed() < STOP_GRACE && self.processes().any(|process| process.exit_status().is_none())
        {
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(self.layout.cluster_file());
        // Signal them all before waiting for any.
        for process in self.processes() {
            let _ = process.signal(Signal::KILL);
        }
    }
}

/// Whether so many of them could well keep all this process's cores busy.
pub(crate) fn is_crowd(machines: usize) -> bool {
    machines > 16 * std::thread::available_parallelism().map_or(1, usize::from)
}
