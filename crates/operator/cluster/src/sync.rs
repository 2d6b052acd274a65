//! Bringing running processes into line with their bundles. Doing it twice does no harm.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use keybraid_core::NodeId;
use keybraid_etsi::Request;
use keybraid_node::admin_api::{CONFIGURATION_PATH, STATUS_PATH, StatusReport, Update};
use keybraid_node::config::{NodeSettings, sha256_hex};
use keybraid_tls::{Identity, Role};

use crate::operator::RemoteSimulator;
use crate::{Operator, files};

/// Bounds the memory that copies of a large application directory take.
const NODES_AT_ONCE: usize = 16;
const UPDATE_LIMIT: Duration = Duration::from_secs(30);

/// A file that every node has, sent only to those that have other contents.
struct Shared {
    text: String,
    sha256: String,
}

impl Shared {
    fn read(path: PathBuf) -> Result<Self> {
        files::read(&path).map(|text| Self { sha256: sha256_hex(&text), text })
    }

    fn unless(&self, sha256_in_force: &str) -> Option<String> {
        (self.sha256 != sha256_in_force).then(|| self.text.clone())
    }
}

impl Operator {
    /// Gives one outcome for each process, leaving out the node named `except`.
    pub async fn sync(&self, except: Option<&str>) -> Result<Vec<Result<()>>> {
        let (map, directory) = (Shared::read(self.layout.map())?, Shared::read(self.layout.applications())?);
        let ca = files::read(&self.layout.ca())?;
        // Simulators first, so that a new link is there when its nodes ask for key.
        let simulators =
            stream::iter(&self.simulators).map(|simulator| self.update_simulator(simulator, &ca));
        let mut outcomes: Vec<_> = simulators.buffered(NODES_AT_ONCE).collect().await;

        let nodes = self.node_ids().filter(|id| Some(self.map.nodes[id.index()].name.as_str()) != except);
        let updates = stream::iter(nodes).map(async |node| {
            let update = tokio::time::timeout(UPDATE_LIMIT, self.update_node(node, &map, &directory, &ca));
            update.await.ok().context("no answer").flatten().with_context(|| self.describe(node))
        });
        outcomes.extend(updates.buffer_unordered(NODES_AT_ONCE).collect::<Vec<_>>().await);
        Ok(outcomes)
    }

    async fn update_simulator(&self, simulator: &RemoteSimulator, ca: &str) -> Result<()> {
        let bundle = self.layout.simulator(&simulator.host);
        simulator.control.set_links(keybraid_links::Config::load(&bundle.config())?.links).await?;
        simulator.control.set_tls(bundle.identity().read()?, ca).await
    }

    async fn update_node(&self, node: NodeId, map: &Shared, directory: &Shared, ca: &str) -> Result<()> {
        let name = &self.map.nodes[node.index()].name;
        let endpoint = self.nodes[node.index()].lock().await.endpoint.clone();
        let mut connection = endpoint.connect().await?;
        // The update may hold a private key, and a machine that was replaced may still be answering.
        let peer = connection.peer()?;
        ensure!(peer.role == Role::Node && *peer.name == **name, "{peer} answered in its place");
        ensure!(!self.map.revoked_certs.contains(&peer.fingerprint), "its certificate is revoked");
        let in_force = connection.send(&Request::get(STATUS_PATH)).await?.json::<StatusReport>()?.revision;

        let bundle = self.layout.node(name);
        let settings = files::read(&bundle.config())?;
        let mut update = Update {
            map: map.unless(&in_force.map),
            directory: directory.unless(&in_force.directory),
            ca: Some(ca.into()),
            ..Update::default()
        };
        for path in device_files(&NodeSettings::parse(&settings)?) {
            update.device_files.insert(path.display().to_string(), files::read(&bundle.folder.join(path))?);
        }
        update.settings = Some(settings);
        let own = bundle.identity().read()?;
        if Identity::from_pem(&own.cert)?.fingerprint != in_force.certificate {
            (update.cert, update.key) = (Some(own.cert), Some(own.key.to_string()));
        }
        connection.send(&Request::post(CONFIGURATION_PATH, serde_json::to_vec(&update)?)).await?.success()?;
        Ok(())
    }
}

/// The devices' certificates and keys that are part of the node's bundle.
pub(crate) fn device_files(settings: &NodeSettings) -> impl Iterator<Item = &PathBuf> {
    let paths = settings.devices.iter().flat_map(|device| [&device.ca, &device.cert, &device.key]);
    paths.flatten().filter(|path| path.is_relative())
}
