//! Keeps one client running for each device of each link.

use std::collections::BTreeMap;

use keybraid_config::{DeviceSettings, Loaded};
use keybraid_core::wire::BlockId;
use keybraid_core::{DeviceKeyId, DrawSizes, LinkSpec, NodeId};
use keybraid_device::{Device, DeviceName, Feed};

use super::handle::EngineHandle;

/// What a running client was made from.
struct Client {
    settings: DeviceSettings,
    bytes_per_s: u32,
    tls_digest: String,
}

pub struct Devices {
    feeds: BTreeMap<NodeId, Feed>,
    /// By the far node and the device's number.
    clients: BTreeMap<(NodeId, u8), Client>,
    engine: EngineHandle,
}

impl Devices {
    pub fn new(config: &Loaded, engine: EngineHandle) -> Self {
        let mut devices = Self { feeds: BTreeMap::new(), clients: BTreeMap::new(), engine };
        devices.reconfigure(config);
        devices
    }

    pub fn reconfigure(&mut self, config: &Loaded) {
        let mut old = std::mem::take(&mut self.clients);
        let topology = &config.core.topology;
        for &(peer, link) in topology.neighbours(config.core.id) {
            let LinkSpec { bytes_per_s, generation, .. } = topology.links()[link];
            let devices = config.devices.range((peer, 0)..=(peer, u8::MAX));
            let mut devices =
                devices.filter(|(_, device)| device.settings.generation == generation).peekable();
            // Only a warning, since a shared map may gain a link before this node is told its device.
            if devices.peek().is_none() {
                tracing::warn!(
                    "the link to {:?} has no [[device]] of generation {generation}, so it yields no key",
                    config.name(peer)
                );
            }
            for (&(_, number), device) in devices {
                let (settings, endpoint) = (device.settings.clone(), device.endpoint.clone());
                match old.remove(&(peer, number)) {
                    Some(client) if client.settings == settings && client.bytes_per_s == bytes_per_s => {
                        if client.tls_digest != device.tls_digest {
                            self.feed(peer).redirect(number, endpoint);
                        }
                    }
                    _ => {
                        let peer_sae_id = settings.peer_sae_id.as_ref().unwrap_or(&settings.peer);
                        let name = DeviceName { number, generation, series: settings.series() };
                        let device = Device::new(endpoint, peer_sae_id, name, settings.limits());
                        self.feed(peer).insert(device, bytes_per_s.into());
                    }
                }
                let client = Client { settings, bytes_per_s, tls_digest: device.tls_digest.clone() };
                self.clients.insert((peer, number), client);
            }
        }
        old.into_keys().for_each(|(peer, number)| self.feed(peer).remove(number));
    }

    pub fn draw(&mut self, peer: NodeId, sizes: &DrawSizes) {
        self.feed(peer).draw(sizes);
    }

    pub fn fetch(&mut self, peer: NodeId, device: u8, block: BlockId, ids: Vec<DeviceKeyId>) {
        self.feed(peer).fetch(device, block, ids);
    }

    fn feed(&mut self, peer: NodeId) -> &mut Feed {
        self.feeds.entry(peer).or_insert_with(|| {
            let engine = self.engine.clone();
            Feed::new(peer, move |input| engine.input(input))
        })
    }
}
