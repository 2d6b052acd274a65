//! The link simulators: which links each has, and forgetting one whose machine is gone.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use keybraid_core::MachineId;
use keybraid_links::{Config, LinkConfig};
use keybraid_model::Link;

use super::Deployment;
use super::holder::Holder;
use crate::Placement;
use crate::inventory::check_host;
use crate::layout::CA;

impl Deployment {
    /// The folder of each link simulator's bundle. A link on a host that has none adds one.
    pub fn simulator_folders(&self) -> BTreeSet<PathBuf> {
        self.inventory.simulators.keys().map(|host| self.layout.simulator(host).folder).collect()
    }

    /// Revokes and forgets the simulator on a host. Any links that it has go to others.
    pub fn retire_simulator(&mut self, host: &str) -> Result<()> {
        ensure!(self.inventory.simulators.contains_key(host), "there is no link simulator on {host:?}");
        let Placement::Hosts { simulator_hosts, .. } = &mut self.inventory.placement else {
            bail!("a network on one machine has only that link simulator");
        };
        simulator_hosts.retain(|other| other != host);
        self.renew_simulated_links(host)?;
        let orphans = std::mem::take(&mut self.simulator(host)?.links);
        self.revoke_machine(&Holder::Simulator(host.into()))?;
        self.inventory.simulators.remove(host);
        self.inventory.simulator_certificates.remove(host);
        self.unsaved.simulators.remove(host);
        let request = self.request_files(&Holder::Simulator(host.into()));
        self.unsaved.removals.extend([self.layout.simulator(host).folder, request.cert, request.key]);

        for link in orphans {
            let (names, number) = (link.ends.clone(), link.number);
            ensure!(self.host_for(&link)? != host, "node {:?} is on {host} too, so `replace` it", names[0]);
            let url = self.simulate(link)?;
            for (near, far) in names.iter().zip(names.iter().rev()) {
                for device in &mut self.settings(self.node_id(near)?)?.devices {
                    if device.peer == *far && device.number == number {
                        device.url.clone_from(&url);
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether the host has a simulator, and no node any more.
    pub(super) fn has_only_a_simulator(&self, host: &str) -> bool {
        self.inventory.placement != Placement::Loopback
            && self.inventory.simulators.contains_key(host)
            && self.map.machines().all(|machine| self.host(machine) != host)
    }

    /// Gives the link to a simulator, and returns that one's URL.
    pub(super) fn simulate(&mut self, link: LinkConfig) -> Result<String> {
        let (host, number) = (self.host_for(&link)?, link.number);
        if !self.inventory.simulators.contains_key(&host) {
            self.add_simulator(&host)?;
        }
        let url = self.inventory.simulators[&host].clone();
        let simulator = self.simulator(&host)?;
        simulator.links.push(link);
        Ok(url + &simulator.path_of(number))
    }

    fn host_for(&self, link: &LinkConfig) -> Result<String> {
        Ok(match &self.inventory.placement {
            Placement::Hosts { simulator_hosts: hosts, .. } if !hosts.is_empty() => {
                hosts[link.index.unwrap_or(0) as usize % hosts.len()].clone()
            }
            _ => self.host(MachineId::first(self.node_id(&link.ends[0])?)).to_owned(),
        })
    }

    /// Sets a link's rate in the map, and that of each of its parts in their simulator.
    pub(super) fn set_rates(&mut self, link: &Link) -> Result<()> {
        let ends = link.ends.map(|end| self.name(end).to_owned());
        let is_it = |others: &[String; 2]| others.iter().all(|other| ends.contains(other));
        let burst_s = self.checked_burst_s(link)?;
        for known in self.map.links.iter_mut().filter(|known| is_it(&known.ends)) {
            (known.kbps, known.burst_s) = (link.kbps, burst_s);
        }
        for host in self.inventory.simulators.keys().cloned().collect::<Vec<_>>() {
            for simulated in
                self.simulator(&host)?.links.iter_mut().filter(|simulated| is_it(&simulated.ends))
            {
                if let Some(part) = link.parts().get(usize::from(simulated.number)) {
                    (simulated.kbps, simulated.swing, simulated.burst_s) = (part.kbps, part.swing, burst_s);
                }
            }
        }
        Ok(())
    }

    fn add_simulator(&mut self, host: &str) -> Result<()> {
        check_host(host)?;
        let port = self.take_port(host)?;
        let placement = &self.inventory.placement;
        let config = Config {
            listen: (placement.listen_ip(host), port).into(),
            cert: "links.pem".into(),
            key: "links.key".into(),
            ca: CA.into(),
            ..self.inventory.simulation.clone()
        };
        self.inventory
            .simulators
            .insert(host.into(), format!("https://{}", placement.dial_address(host, port)));
        self.unsaved.simulators.insert(host.into(), config);
        self.certify_simulator(host)
    }

    /// A simulator's settings, to be written at the next save.
    pub(super) fn simulator(&mut self, host: &str) -> Result<&mut Config> {
        Ok(match self.unsaved.simulators.entry(host.into()) {
            Entry::Occupied(edited) => edited.into_mut(),
            Entry::Vacant(unread) => unread.insert(Config::load(&self.layout.simulator(host).config())?),
        })
    }
}
