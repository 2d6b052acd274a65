//! Edits the directory until it is what a network file says.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Result, ensure};
use keybraid_core::{MachineId, NodeId};
use keybraid_model::{Device, Link, Network};
use keybraid_node::config::sha256_hex;

use super::Deployment;
use crate::files::{self, Durability};
use crate::{Difference, Placement};

impl Deployment {
    /// Returns what would change. Like any edit, it takes effect with [`save`](Self::save).
    pub fn apply(&mut self, network: &Network) -> Result<Vec<Difference>> {
        let (saved_links, first_new) = (self.saved_links()?, self.next_node_id());
        if !network.name.is_empty() {
            self.map.name.clone_from(&network.name);
        }
        let mut unseen = Vec::new();
        let ids = self.apply_nodes(network, &mut unseen)?;
        self.apply_applications(network, &ids)?;
        self.apply_links(network, &ids, saved_links, &mut unseen)?;
        let listed: HashSet<&NodeId> = ids.iter().collect();
        for node in self.nodes_in_service().into_iter().filter(|node| !listed.contains(node)) {
            self.retire_node(node)?;
        }
        self.choose_witnesses(ids.iter().copied().filter(|node| *node >= first_new))?;
        let differences = [self.differences()?, unseen].concat();
        if !differences.is_empty() {
            self.inventory.network_sha256 = sha256_hex(&network.to_toml());
        }
        Ok(differences)
    }

    /// So that `status` can tell when the network has drifted from the file.
    pub fn remember_applied(&self, file: &Path) -> Result<()> {
        let path = serde_json::to_string(&std::path::absolute(file)?)?;
        files::replace(&self.layout.applied_from(), path, Durability::Cached)
    }

    /// Returns the number of each of the file's nodes. `unseen` gets the changes that the map does not show.
    fn apply_nodes(&mut self, network: &Network, unseen: &mut Vec<Difference>) -> Result<Vec<NodeId>> {
        let mut ids = Vec::new();
        for node in &network.nodes {
            let Ok(id) = self.node_id(&node.name) else {
                ids.push(self.place_node(node)?);
                continue;
            };
            match (self.has_standby(id), node.standby) {
                (false, true) => self.place_standby(id, node.standby_host.as_deref())?,
                (true, false) => self.remove_standby(id)?,
                _ => {}
            }
            self.set_balancer(id, node.balancer_host.clone())?;
            for (side, wanted) in self.map.nodes[id.index()].sides().zip([&node.host, &node.standby_host]) {
                let machine = MachineId { node: id, side };
                let (name, host) = (self.map.machine_name(machine), self.host(machine));
                let stays = wanted.as_ref().is_none_or(|wanted| wanted == host);
                ensure!(
                    stays || self.inventory.placement == Placement::Loopback,
                    "node {name:?} is on {host}; to give it another machine, use `replace --host` first"
                );
            }
            let name = &node.name;
            self.map.nodes[id.index()].at_km = node.at_km;
            let was = std::mem::replace(&mut self.inventory.nodes[id.index()].relay_only, node.relay_only);
            if was != node.relay_only {
                unseen.push(Difference::new(format!("change node {name:?}: relay_only {was} -> {}", !was)));
            }
            ids.push(id);
        }
        Ok(ids)
    }

    fn apply_applications(&mut self, network: &Network, ids: &[NodeId]) -> Result<()> {
        let wanted =
            network.nodes.iter().zip(ids).flat_map(|(node, id)| node.apps.iter().map(|app| (*id, app)));
        let names: HashSet<&str> = wanted.clone().map(|(_, app)| app.name.as_str()).collect();
        let pairs = self.pair_names()?;
        for app in self.applications.iter_mut().filter(|app| !pairs.contains(&app.name)) {
            app.revoked |= !names.contains(app.name.as_str());
        }
        let mut enrolled = Vec::new();
        for (node, app) in wanted.clone() {
            match self.is_enrolled(&app.name) {
                true => self.move_application(&app.name, node)?,
                false => enrolled.push(self.list(node, app.clone())?),
            }
        }
        for (_, app) in wanted {
            let place = self.place(&app.name)?;
            if self.terms_of(&self.applications[place]) != *app {
                self.set_terms(place, app.clone());
            }
        }
        self.certify_applications(&enrolled)
    }

    fn apply_links(
        &mut self,
        network: &Network,
        ids: &[NodeId],
        saved: Vec<Link>,
        unseen: &mut Vec<Difference>,
    ) -> Result<()> {
        let mut saved: HashMap<_, Link> = saved.into_iter().map(|link| (link.link_ends(), link)).collect();
        for link in &network.links {
            let mut link = link.clone();
            link.ends = link.ends.map(|end| ids[end.index()]);
            link.parts.iter_mut().for_each(|part| part.ends = part.ends.map(|end| ids[end.index()]));
            let [a, b] = link.ends;
            let subject = format!("link {:?} to {:?}", self.name(a), self.name(b));
            match saved.remove(&link.link_ends()) {
                None => self.add_link(&link)?,
                Some(old) if devices_of(&old)? != devices_of(&link)? => {
                    self.retire_link(a, b)?;
                    self.add_link(&link)?;
                    unseen.push(Difference::removal(format!("replace the devices of {subject}")));
                }
                Some(old) => {
                    let rates =
                        |link: &Link| Vec::from_iter(link.parts().iter().map(|part| (part.kbps, part.swing)));
                    // A sum of several devices' rates may be rounded differently.
                    if (old.kbps - link.kbps).abs() > 1e-9 * link.kbps {
                        self.set_rates(&link)?;
                    } else if link.device.is_none() && rates(&old) != rates(&link) {
                        self.set_rates(&link)?;
                        unseen.push(Difference::new(format!("change how {subject} is simulated")));
                    }
                }
            }
        }
        saved.values().try_for_each(|link| self.retire_link(link.ends[0], link.ends[1]))
    }
}

/// In a form that compares equal whichever end comes first, and wherever the devices' files are.
fn devices_of(link: &Link) -> Result<Vec<Option<Device>>> {
    let comparable = |part: &Link| {
        let Some(mut device) = part.device.clone() else { return Ok(None) };
        if part.ends[0] > part.ends[1] {
            device.ends.reverse();
        }
        // A key goes with its certificate, and may be held elsewhere.
        device.ends.iter_mut().for_each(|end| end.key.clear());
        for path in device.ends.iter_mut().map(|end| &mut end.cert).chain([&mut device.ca]) {
            *path = sha256_hex(&files::read_certificates(path)?).into();
        }
        Ok(Some(device))
    };
    link.parts().iter().map(comparable).collect()
}
