//! Calls to a running network's nodes and link simulators, with the operator's identity.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use futures_util::stream::{self, FuturesUnordered};
use keybraid_config::admin_api::{
    CERTIFICATES_PATH, CertificatesReport, HEALTH_PATH, STATUS_PATH, StatusReport,
};
use keybraid_config::{Application, NetworkMap, NodeSettings, parse_directory};
use keybraid_core::{MachineId, NodeId};
use keybraid_etsi::{Endpoint, KeepAlive, Reply, Request};
use keybraid_links::Control;
use keybraid_model::{LinkFault, normal_name};
use keybraid_tls::{Credentials, Identity, Role, Trust, api_client};
use tokio::sync::Mutex;

use crate::entry::amendments;
use crate::files::Stamp;
use crate::inventory::Inventory;
use crate::{IdentityFiles, Layout, Placement, files, lookup, transaction};

/// A paused node accepts a connection and then says nothing.
pub(crate) const CALL_LIMIT: Duration = Duration::from_secs(5);
const LONG_CALL_LIMIT: Duration = Duration::from_secs(120);
/// A first call takes three round trips, so this many ask a continent in a few seconds.
pub const NODES_AT_ONCE: usize = 1024;

type Source = (PathBuf, [Option<Stamp>; 5], Option<Stamp>);

static LAST_SHARED: std::sync::Mutex<Option<(Source, Arc<Operator>)>> = std::sync::Mutex::new(None);

/// Marks an error that came after something had been changed.
#[derive(Debug, thiserror::Error)]
#[error("this was begun, but is not finished")]
pub struct Begun;

/// Knows the network as it was when opened. Open another once [`Layout::last_edit`] has changed.
pub struct Operator {
    pub layout: Layout,
    pub map: NetworkMap,
    pub(crate) machines: BTreeMap<MachineId, Mutex<KeepAlive>>,
    pub(crate) simulators: Vec<RemoteSimulator>,
    /// The CAs that it knows the machines by, revoked ones too.
    pub(crate) cas: Trust,
}

pub(crate) struct RemoteSimulator {
    pub host: String,
    url: String,
    pub control: Control,
}

impl Operator {
    /// `dir` was made by `up` or `bundle`, or is an auditor's folder.
    pub fn open(dir: &Path) -> Result<Self> {
        let layout = Layout::new(dir)?;
        transaction::settle(layout.root())?;
        if !layout.auditor().cert.exists() {
            layout.require_provisioned()?;
        }
        Self::with_map(dir, files::parse(&layout.map(), NetworkMap::parse)?)
    }

    /// The same one, with its connections, for as long as the directory changes only by deltas.
    pub fn shared(layout: &Layout) -> Result<Arc<Self>> {
        let source = (layout.root().into(), lookup::sources(layout), files::stamp(&layout.operator().cert));
        let mut last = LAST_SHARED.lock().expect("no holder panics");
        match &*last {
            Some((known, operator)) if *known == source => Ok(operator.clone()),
            _ => Ok(last.insert((source, Self::open(layout.root())?.into())).1.clone()),
        }
    }

    /// For the machines of another map than the directory's, even if it has since revoked them.
    pub(crate) fn with_map(dir: &Path, map: NetworkMap) -> Result<Self> {
        let layout = Layout::new(dir)?;
        let cas = Trust::load([layout.ca()])?;
        Self::trusting(layout, map, cas)
    }

    pub(crate) fn trusting(layout: Layout, map: NetworkMap, cas: Trust) -> Result<Self> {
        let (own, simulators, is_local) = if layout.auditor().cert.exists() {
            (layout.auditor(), Default::default(), false)
        } else {
            let inventory = Inventory::of_machines(&layout)?;
            (layout.operator(), inventory.simulators, inventory.placement == Placement::Loopback)
        };
        Self::assemble(layout, map, cas, own, (simulators, is_local))
    }

    /// With no simulators. It reads no large file, and does not wait for a change to be written.
    pub(crate) fn of_nodes(layout: Layout, map: NetworkMap) -> Result<Self> {
        let (cas, own) = (Trust::load([layout.ca()])?, layout.operator());
        Self::assemble(layout, map, cas, own, Default::default())
    }

    fn assemble(
        layout: Layout,
        map: NetworkMap,
        cas: Trust,
        own: IdentityFiles,
        (simulators, is_local): (BTreeMap<String, String>, bool),
    ) -> Result<Self> {
        let own = Credentials::load(&own.cert, &own.key)?;
        let trust = map.narrow(&cas)?;
        let tls = api_client(&own, &trust, Role::Node)?;
        let machines = map.machines().map(|machine| {
            let url = map.nodes[machine.node.index()].url_of(machine.side).unwrap_or_default();
            Ok((machine, KeepAlive::new(Endpoint::new(url, tls.clone())?).into()))
        });
        let simulators = simulators.into_iter().map(|(host, url)| {
            // One on this very machine outlives a replaced node, and is sent its next certificate.
            let control = Control::new(&url, &own, if is_local { &cas } else { &trust })?;
            Ok(RemoteSimulator { host, url, control })
        });
        Ok(Self {
            machines: machines.collect::<Result<_>>()?,
            simulators: simulators.collect::<Result<_>>()?,
            layout,
            map,
            cas,
        })
    }

    /// Those that are not retired.
    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> {
        self.map.nodes.iter().zip(0..).filter(|(node, _)| !node.retired).map(|(_, id)| NodeId(id))
    }

    pub fn node_id(&self, name: &str) -> Result<NodeId> {
        let found =
            self.node_ids().find(|id| normal_name(&self.map.nodes[id.index()].name) == normal_name(name));
        found.with_context(|| format!("there is no node named {name:?}"))
    }

    pub fn machines_of(&self, node: NodeId) -> impl Iterator<Item = MachineId> + use<> {
        self.map.nodes[node.index()].sides().map(move |side| MachineId { node, side })
    }

    /// That of the node's active machine, or if it has none, of one that answers.
    pub async fn status(&self, node: NodeId) -> Result<StatusReport> {
        let mut reports: FuturesUnordered<_> =
            self.machines_of(node).map(|machine| self.machine_status(machine)).collect();
        let mut best = Err(anyhow::anyhow!("the node has no machine"));
        while let Some(report) = reports.next().await {
            match report {
                Ok(report) if report.status.machine.role == keybraid_core::Role::Active => return Ok(report),
                report => best = best.or(report),
            }
        }
        best
    }

    pub async fn machine_status(&self, machine: MachineId) -> Result<StatusReport> {
        Ok(self.call_machine(machine, &Request::get(STATUS_PATH)).await?.json()?)
    }

    /// In a large network, makes the connections on every core. One thread would use up the first calls' time on handshakes.
    pub async fn connect_ahead(self: &Arc<Self>, mut progress: impl FnMut(usize, usize)) {
        if self.machines.len() > NODES_AT_ONCE {
            let connect = |machine| {
                let this = self.clone();
                tokio::spawn(
                    async move { this.call_machine(machine, &Request::get(HEALTH_PATH)).await.is_ok() },
                )
            };
            // A call to a machine that hangs goes on behind.
            let briefly = |machine| tokio::time::timeout(Duration::from_secs(1), connect(machine));
            let mut done =
                stream::iter(self.map.machines()).map(briefly).buffer_unordered(NODES_AT_ONCE).enumerate();
            while let Some((before, _)) = done.next().await {
                progress(before + 1, self.machines.len());
            }
        }
    }

    /// Asks every machine, many at a time.
    pub async fn statuses(&self) -> Vec<(MachineId, Result<StatusReport>)> {
        let asked = stream::iter(self.map.machines()).map(async |id| (id, self.machine_status(id).await));
        asked.buffered(NODES_AT_ONCE).collect().await
    }

    /// Of each machine that answers, and whose release keeps such a record.
    pub(crate) async fn certificate_reports(
        &self,
        is_asked: impl Fn(&MachineId) -> bool,
    ) -> BTreeMap<MachineId, CertificatesReport> {
        let ask = async |id| {
            Some((id, self.call_machine(id, &Request::get(CERTIFICATES_PATH)).await.ok()?.json().ok()?))
        };
        let reports: Vec<_> = stream::iter(self.map.machines().filter(is_asked))
            .map(ask)
            .buffered(NODES_AT_ONCE)
            .collect()
            .await;
        reports.into_iter().flatten().collect()
    }

    /// The certificate that the machine shows.
    pub(crate) async fn certificate_of(&self, machine: MachineId) -> Result<Identity> {
        let endpoint = self.machines[&machine].lock().await.endpoint.clone();
        let shown = tokio::time::timeout(CALL_LIMIT, endpoint.connect()).await??.peer()?;
        ensure!(
            shown.role == Role::Node && *shown.name == self.map.machine_name(machine),
            "{shown} answered in its place"
        );
        Ok(shown)
    }

    /// The machine whose report [`status`](Self::status) gives.
    pub async fn active(&self, node: NodeId) -> Result<MachineId> {
        match self.map.nodes[node.index()].standby {
            None => Ok(MachineId::first(node)),
            Some(_) => Ok(MachineId { node, side: self.status(node).await?.status.machine.side }),
        }
    }

    /// A request to the node's [`active`](Self::active) machine.
    pub async fn call(&self, node: NodeId, request: &Request) -> Result<Reply> {
        self.call_machine(self.active(node).await?, request).await
    }

    /// A request to the admin API, on a connection that is kept. Only a success is `Ok`.
    pub async fn call_machine(&self, machine: MachineId, request: &Request) -> Result<Reply> {
        self.call_within(CALL_LIMIT, machine, request).await
    }

    /// For a request that takes as long as a backlog is large. A machine that is silent is still given up as soon.
    pub(crate) async fn call_patiently(&self, machine: MachineId, request: &Request) -> Result<Reply> {
        self.call_machine(machine, &Request::get(HEALTH_PATH)).await?;
        self.call_within(LONG_CALL_LIMIT, machine, request).await
    }

    async fn call_within(&self, limit: Duration, machine: MachineId, request: &Request) -> Result<Reply> {
        let exchange = async {
            let connection = self.machines.get(&machine).context("it is not in service")?;
            let send = async { connection.lock().await.send(request).await };
            let reply = tokio::time::timeout(limit, send).await.ok().context("no answer")??;
            reply.success()?;
            anyhow::Ok(reply)
        };
        exchange.await.with_context(|| self.describe(machine))
    }

    pub(crate) fn describe(&self, machine: MachineId) -> String {
        let node = &self.map.nodes[machine.node.index()];
        format!(
            "node {:?} at {}",
            node.machine_name(machine.side),
            node.url_of(machine.side).unwrap_or("no URL")
        )
    }

    /// None, if every link has real devices.
    pub fn simulators(&self) -> impl Iterator<Item = &Control> {
        self.simulators.iter().map(|simulator| &simulator.control)
    }

    /// Without `for_s`, it lasts until [`heal`](Self::heal).
    pub async fn start_fault(&self, ends: [&str; 2], fault: LinkFault, for_s: Option<f64>) -> Result<()> {
        self.simulator_of(ends)?.fault(ends, fault, for_s).await
    }

    pub async fn heal(&self, ends: [&str; 2]) -> Result<()> {
        self.simulator_of(ends)?.heal(ends).await
    }

    /// Those that the link has now.
    pub async fn faults(&self, [a, b]: [&str; 2]) -> Result<Vec<LinkFault>> {
        let links = self.simulator_of([a, b])?.report().await?;
        let link = links.into_iter().find(|link| link.ends == [a, b] || link.ends == [b, a]);
        Ok(link.map_or(Vec::new(), |link| link.faults))
    }

    /// Those that are not revoked, or `None` in an auditor's folder.
    pub fn applications(&self) -> Result<Option<Vec<Application>>> {
        if self.layout.auditor().cert.exists() {
            return Ok(None);
        }
        let all = files::parse(&self.layout.applications(), |text| {
            parse_directory(text).collect::<Result<Vec<_>>>()
        })?;
        let last = self.layout.editions()?.in_force;
        let later = last.as_ref().map(amendments).transpose()?.unwrap_or_default();
        let all = all.into_iter().map(|(_, app)| app).filter(|app| !later.contains_key(&app.name));
        Ok(Some(all.chain(later.values().map(|entry| entry.0.clone())).filter(|app| !app.revoked).collect()))
    }

    fn simulator_of(&self, [a, b]: [&str; 2]) -> Result<&Control> {
        ensure!(self.node_id(a)? != self.node_id(b)?, "a link joins two different nodes");
        let devices = files::parse(&self.layout.node(a).config(), NodeSettings::parse)?.devices;
        let device = devices.iter().find(|device| device.peer == b).with_context(|| {
            let peers: Vec<_> = devices.iter().map(|device| &device.peer).collect();
            format!("{a:?} and {b:?} have no link; {a:?} has links to {peers:?}")
        })?;
        let serves = |url: &str| format!("{}/", device.url).starts_with(&format!("{url}/"));
        let simulator = self.simulators.iter().find(|simulator| serves(&simulator.url));
        Ok(&simulator.with_context(|| format!("the link between {a:?} and {b:?} has real devices"))?.control)
    }
}
