//! Keeps one client running for each link's device.

use std::collections::BTreeMap;

use keybraid_core::{Input, NodeId};
use keybraid_device::{Device, DeviceHandle};
use uuid::Uuid;

use crate::config::{DeviceSettings, Loaded};
use crate::engine::EngineHandle;

struct Client {
    settings: DeviceSettings,
    bytes_per_s: u32,
    tls_digest: String,
    handle: DeviceHandle,
}

pub struct Devices {
    clients: BTreeMap<NodeId, Client>,
    engine: EngineHandle,
}

impl Devices {
    pub fn new(config: &Loaded, engine: EngineHandle) -> Self {
        let mut devices = Self { clients: BTreeMap::new(), engine };
        devices.reconfigure(config);
        devices
    }

    /// A client that is dropped still answers the order that it has.
    pub fn reconfigure(&mut self, config: &Loaded) {
        let mut old = std::mem::take(&mut self.clients);
        let topology = &config.core.topology;
        for &(peer, link) in topology.neighbours(config.core.id) {
            // Only a warning, since a shared map may gain a link before this node is told its device.
            let Some(device) = config.devices.get(&(peer, 0)) else {
                tracing::warn!("the link to {:?} has no [[device]], so it yields no key", config.name(peer));
                continue;
            };
            let (settings, bytes_per_s) = (device.settings.clone(), topology.links()[link].bytes_per_s);
            let handle = match old.remove(&peer) {
                Some(client) if client.settings == settings && client.bytes_per_s == bytes_per_s => {
                    if client.tls_digest != device.tls_digest {
                        client.handle.redirect(device.endpoint.clone());
                    }
                    client.handle
                }
                _ => {
                    let peer_sae_id = settings.peer_sae_id.as_ref().unwrap_or(&settings.peer);
                    let engine = self.engine.clone();
                    let (handle, task) = Device::new(device.endpoint.clone(), peer_sae_id, settings.limits())
                        .into_task(peer, bytes_per_s.into(), move |input| engine.input(input));
                    tokio::spawn(task);
                    handle
                }
            };
            self.clients.insert(
                peer,
                Client { settings, bytes_per_s, tls_digest: device.tls_digest.clone(), handle },
            );
        }
    }

    pub fn draw(&self, peer: NodeId, max_bytes: u32) {
        match self.clients.get(&peer) {
            Some(client) => client.handle.draw(max_bytes),
            None => self.engine.input(Input::Drawn { peer, keys: Vec::new(), eavesdropping: false }),
        }
    }

    pub fn fetch(&self, peer: NodeId, ids: Vec<Uuid>) {
        match self.clients.get(&peer) {
            Some(client) => client.handle.fetch(ids),
            None => self.engine.input(Input::Fetched { peer, bytes: None }),
        }
    }
}
