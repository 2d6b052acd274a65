//! The directory as a network file, which holds no secret.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result};
use keybraid_config::{DeviceSettings, MapLink, NodeSettings};
use keybraid_core::{MachineId, NodeId};
use keybraid_links::{Config, LinkConfig};
use keybraid_model::{Device, DeviceEnd, Link, Network, Node};

use super::Deployment;
use crate::{Placement, files, load_kit};

impl Deployment {
    /// As last saved, without what is retired or revoked, and without a scenario's pairs.
    pub fn export(&self) -> Result<Network> {
        let in_service = self.nodes_in_service();
        let places: HashMap<NodeId, NodeId> = in_service.iter().copied().zip((0..).map(NodeId)).collect();
        let host =
            |machine| (self.inventory.placement != Placement::Loopback).then(|| self.host(machine).into());
        let node = |&id: &NodeId| Node {
            name: self.name(id).into(),
            at_km: self.map.nodes[id.index()].at_km,
            relay_only: self.inventory.nodes[id.index()].relay_only,
            host: host(MachineId::first(id)),
            balancer_host: self.map.nodes[id.index()].balancer_host.clone(),
            standby: self.has_standby(id),
            standby_host: self.has_standby(id).then(|| host(MachineId::first(id).partner())).flatten(),
            apps: Vec::new(),
        };
        let (mut nodes, pairs): (Vec<Node>, _) = (in_service.iter().map(node).collect(), self.pair_names()?);
        for app in self.applications.iter().filter(|app| !app.revoked && !pairs.contains(&app.name)) {
            let home =
                self.node_id(self.usual_home(app)).with_context(|| format!("`move` {:?} first", app.name))?;
            nodes[places[&home].index()].apps.push(self.terms_of(app));
        }
        let mut links = self.saved_links()?;
        for link in &mut links {
            link.ends = link.ends.map(|end| places[&end]);
            link.parts.iter_mut().for_each(|part| part.ends = link.ends);
        }
        let rule = self.map.approvals.as_ref();
        Ok(Network {
            name: self.map.name.clone(),
            nodes,
            links,
            guarantees: self.wanted_rates()?,
            approvals: rule.map(|it| it.needed),
            operators: rule.map(|it| it.operators.clone()).unwrap_or_default(),
        })
    }

    pub(super) fn pair_names(&self) -> Result<HashSet<String>> {
        Ok(load_kit::read_pairs(&self.layout.load_kit())?.into_keys().collect())
    }

    /// With their ends numbered as in the map.
    pub(super) fn saved_links(&self) -> Result<Vec<Link>> {
        let mut settings = HashMap::new();
        for node in self.nodes_in_service() {
            settings.insert(
                node,
                files::parse(&self.layout.node(self.name(node)).config(), NodeSettings::parse)?,
            );
        }
        let sorted = |[a, b]: &[String; 2]| [a.min(b).clone(), a.max(b).clone()];
        let mut simulated: HashMap<[String; 2], BTreeMap<u8, LinkConfig>> = HashMap::new();
        for host in self.inventory.simulators.keys() {
            for link in Config::load(&self.layout.simulator(host).config())?.links {
                simulated.entry(sorted(&link.ends)).or_default().insert(link.number, link);
            }
        }
        let link = |MapLink { ends: names, kbps, burst_s, .. }: &MapLink| {
            let (a, b) = (self.node_id(&names[0])?, self.node_id(&names[1])?);
            let mut parts: Vec<Link> = match simulated.get(&sorted(names)) {
                Some(parts) => {
                    parts.values().map(|part| Link::simulated(a, b, part.kbps, part.swing)).collect()
                }
                None => {
                    let ends = settings.get(&a).zip(settings.get(&b)).context("a link has a retired end")?;
                    let devices = self.real_devices(ends)?;
                    // Only the sum of their rates is kept.
                    let plain = Link::simulated(a, b, kbps / devices.len() as f64, 0.0);
                    devices.into_iter().map(|device| Link { device: Some(device), ..plain.clone() }).collect()
                }
            };
            parts.iter_mut().for_each(|part| part.burst_s = *burst_s);
            let first = parts.first().cloned().unwrap_or(Link::simulated(a, b, *kbps, 0.0));
            if parts.len() == 1 {
                parts.clear();
            }
            Ok(Link { kbps: *kbps, burst_s: *burst_s, parts, ..first })
        };
        self.map.links.iter().map(link).collect()
    }

    fn real_devices(&self, (a, b): (&NodeSettings, &NodeSettings)) -> Result<Vec<Device>> {
        let path = |node: &NodeSettings, path| self.layout.node(&node.name).folder.join(path);
        let end = |node: &NodeSettings, near: &DeviceSettings, far: &DeviceSettings| DeviceEnd {
            url: near.url.clone(),
            sae_id: far.peer_sae_id.clone().unwrap_or(node.name.clone()),
            cert: path(node, near.cert.clone().unwrap_or(node.cert.clone())),
            key: path(node, near.key.clone().unwrap_or(node.key.clone())),
            server_name: near.server_name.clone(),
        };
        let device = |at_a: &DeviceSettings| {
            let at_b = b.devices.iter().find(|at_b| at_b.peer == a.name && at_b.number == at_a.number);
            let at_b =
                at_b.with_context(|| format!("{:?} has no device for its link to {:?}", b.name, a.name))?;
            Ok(Device {
                ca: path(a, at_a.ca.clone().unwrap_or(a.ca.clone())),
                ends: [end(a, at_a, at_b), end(b, at_b, at_a)],
                key_bits: at_a.key_bits,
                max_keys_per_request: at_a.max_keys_per_request,
                store_keys: at_a.store_keys,
                id_series: at_a.id_series.clone(),
            })
        };
        a.devices.iter().filter(|device| device.peer == b.name).map(device).collect()
    }
}
