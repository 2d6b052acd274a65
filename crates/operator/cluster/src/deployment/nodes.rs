//! Adding, draining, replacing and retiring nodes.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Error, Result, bail, ensure};
use keybraid_config::{MapNode, NodeSettings};
use keybraid_core::{MachineId, NodeId, Side};
use keybraid_model::{Link, Node, check_name, normal_name};

use super::Deployment;
use super::holder::Holder;
use crate::Placement;
use crate::inventory::{LOCALHOST, NodeRecord, address, check_host};
use crate::kubernetes::pod_named_by;
use crate::layout::{APPLICATIONS, CA, DATA, MAP, NODE_CERT, NODE_KEY, STORAGE_KEY};

/// A machine's three listening addresses.
struct Listeners {
    api: SocketAddr,
    peer: SocketAddr,
    monitor: SocketAddr,
}

impl Deployment {
    /// The number that the next node will get.
    pub fn next_node_id(&self) -> NodeId {
        NodeId(self.map.nodes.len() as u16)
    }

    /// A node comes with its first links, since its witnesses are found along them. One with none is an arbiter.
    pub fn add_node(&mut self, node: &Node, links: &[Link]) -> Result<()> {
        node.host.iter().chain(&node.standby_host).try_for_each(|host| self.check_may_use(host))?;
        let normal = normal_name(&node.name);
        let reads_alike = |other: &&String| **other != node.name && normal_name(other) == normal;
        if let Some(other) = self.node_ids.keys().find(reads_alike) {
            bail!("{:?} reads the same as the node {other:?}", node.name);
        }
        let id = self.place_node(node)?;
        for link in links {
            self.add_link(link)?;
        }
        self.choose_witnesses([id])
    }

    pub(super) fn place_node(&mut self, node: &Node) -> Result<NodeId> {
        let (id, name) = (self.next_node_id(), node.name.clone());
        check_name(&name).map_err(Error::msg)?;
        ensure!(node.at_km.iter().all(|km| km.is_finite()), "a node's place must be two numbers");
        let is_new = self.node_ids.insert(name.clone(), id).is_none();
        ensure!(is_new, "there is or was a node named {name:?}, and a name is never used again");
        self.map.nodes.push(MapNode {
            name: name.clone(),
            at_km: node.at_km,
            balancer_host: node.balancer_host.clone(),
            ..MapNode::default()
        });
        let mask_salt = Some(self.mask_salt(&name));
        self.inventory.nodes.push(NodeRecord {
            relay_only: node.relay_only,
            mask_salt,
            ..NodeRecord::default()
        });
        self.place_machine(MachineId::first(id), node.host.as_deref())?;
        if node.standby {
            self.place_standby(id, node.standby_host.as_deref())?;
        }
        Ok(id)
    }

    pub(super) fn place_machine(&mut self, machine: MachineId, host: Option<&str>) -> Result<()> {
        let name = self.map.machine_name(machine);
        let host = match self.inventory.placement {
            Placement::Loopback => LOCALHOST,
            Placement::Hosts { .. } => host.with_context(|| format!("{name:?} needs a host"))?,
        };
        let listeners = self.move_to(machine, host.into())?;
        self.unsaved.strays.extend(self.stray_mask(&name));
        let settings = NodeSettings {
            name,
            api_listen: listeners.api,
            peer_listen: listeners.peer,
            monitor_listen: Some(listeners.monitor),
            data: DATA.into(),
            map: MAP.into(),
            directory: APPLICATIONS.into(),
            ca: CA.into(),
            cert: NODE_CERT.into(),
            key: NODE_KEY.into(),
            storage_key: STORAGE_KEY.into(),
            witnesses: Vec::new(),
            former_witnesses: Vec::new(),
            limits: Default::default(),
            server: Default::default(),
            audit: Default::default(),
            dial: Default::default(),
            devices: Vec::new(),
        };
        self.unsaved.settings.insert(machine, settings);
        self.unsaved.new_disks.insert(machine);
        self.certify(&[Holder::Node(machine)])
    }

    pub(super) fn check_may_use(&self, host: &str) -> Result<()> {
        let on_loopback = self.inventory.placement == Placement::Loopback;
        ensure!(!on_loopback || host == LOCALHOST, "every node of this network runs on {LOCALHOST}");
        Ok(())
    }

    /// Gives the machine ports on `host`, and puts its addresses in the map.
    fn move_to(&mut self, machine: MachineId, host: String) -> Result<Listeners> {
        check_host(&host)?;
        if self.inventory.placement != Placement::Loopback && self.has_standby(machine.node) {
            let name = self.name(machine.node);
            ensure!(
                self.host(machine.partner()) != host,
                "{name:?} and its standby cannot both be on {host}"
            );
        }
        let (api, peer, monitor) = (self.take_port(&host)?, self.take_port(&host)?, self.take_port(&host)?);
        let placement = &self.inventory.placement;
        let (ip, monitor) = (placement.listen_ip(&host), (placement.monitor_ip(&host), monitor).into());
        let dialled = placement.dial_address(&host, peer);
        let (for_nodes, url) = self.addresses_mut(machine);
        (*for_nodes, *url) = (dialled, format!("https://{}", address(&host, api)));
        self.inventory.machine_mut(machine).host = host;
        Ok(Listeners { api: (ip, api).into(), peer: (ip, peer).into(), monitor })
    }

    /// The machine's `address` and `url` in the map.
    pub(super) fn addresses_mut(&mut self, machine: MachineId) -> (&mut String, &mut String) {
        let node = &mut self.map.nodes[machine.node.index()];
        match machine.side {
            Side::First => (&mut node.address, &mut node.url),
            Side::Second => {
                let standby = node.standby.get_or_insert_default();
                (&mut standby.address, &mut standby.url)
            }
        }
    }

    /// A drained node relays for others only where there is no other way.
    pub fn set_drained(&mut self, name: &str, drained: bool) -> Result<()> {
        let node = self.node_id(name)?;
        self.map.nodes[node.index()].drained = drained;
        Ok(())
    }

    /// Shuts an old machine out, with any link simulator on it,
    /// and makes its bundle ready for a new one with an empty disk.
    /// Returns the simulator's bundle, if that must be installed again.
    pub fn replace_machine(
        &mut self,
        machine: MachineId,
        new_host: Option<String>,
    ) -> Result<Option<PathBuf>> {
        let old_host = self.host(machine).to_owned();
        if let Some(host) = new_host.filter(|host| host != self.host(machine)) {
            self.check_may_use(&host)?;
            let Listeners { api, peer, monitor } = self.move_to(machine, host)?;
            self.forget_dialling(machine)?;
            let settings = self.machine_settings(machine)?;
            (settings.api_listen, settings.peer_listen, settings.monitor_listen) = (api, peer, Some(monitor));
        }
        self.map.nodes[machine.node.index()].gone = false;
        self.shut_out(machine)?;
        self.unsaved.new_disks.insert(machine);
        // The new bundle has these files, wherever the old machine kept its own.
        let settings = self.machine_settings(machine)?;
        (settings.cert, settings.key) = (NODE_CERT.into(), NODE_KEY.into());
        // Moving it beside the data would undo what it is kept apart for.
        if settings.storage_key.as_os_str() != STORAGE_KEY {
            let place = settings.storage_key.display();
            tracing::warn!(
                "on the new machine, move the bundle's {STORAGE_KEY} to {place}, which its node.toml names"
            );
        }
        self.certify(&[Holder::Node(machine)])?;
        if self.has_only_a_simulator(&old_host) {
            self.retire_simulator(&old_host)?;
        }
        if !self.inventory.simulators.contains_key(&old_host) {
            return Ok(None);
        }
        self.revoke_machine(&Holder::Simulator(old_host.clone()))?;
        self.certify_simulator(&old_host)?;
        Ok((self.inventory.placement != Placement::Loopback).then(|| self.layout.simulator(&old_host).folder))
    }

    /// Gives every bundle a new storage key, unless approvals leave that to its machine.
    pub(crate) fn expect_empty_disks(&mut self) -> Result<()> {
        if self.inventory.placement == Placement::Loopback || !self.needs_approval()? {
            // A pod's Secret is made from its bundle, so a new key there would replace the one that opens its volume.
            let machines =
                Vec::from_iter(self.map.machines().filter(|it| pod_named_by(self.host(*it)).is_none()));
            self.unsaved.new_disks.extend(machines);
        }
        Ok(())
    }

    /// Removes the node's links too. Its name and number are never used again.
    pub fn retire_node(&mut self, node: NodeId) -> Result<()> {
        let name = self.name(node).to_owned();
        if let Some(app) = self.applications.iter().find(|app| app.node == name && !app.revoked) {
            bail!("{name:?} still serves {:?}; move or revoke its applications first", app.name);
        }
        if let Some(app) =
            self.applications.iter().find(|app| app.recovery.as_ref() == Some(&name) && !app.revoked)
        {
            bail!(
                "{name:?} is the recovery site of {:?}; `apply` a file that names another, or none, first",
                app.name
            );
        }
        self.take_out_of_service(node)
    }

    /// The same, but any applications there are left without a home until they are moved.
    pub(super) fn take_out_of_service(&mut self, node: NodeId) -> Result<()> {
        if self.map.nodes[node.index()].retired {
            return Ok(());
        }
        for &(peer, _) in self.map.topology()?.neighbours(node) {
            self.retire_link(node, peer)?;
        }
        if self.has_standby(node) {
            self.remove_standby(node)?;
        }
        self.map.nodes[node.index()].retired = true;
        // One that still has other nodes' links may well be running. If not, the operator retires it.
        let host = self.host(MachineId::first(node)).to_owned();
        if self.has_only_a_simulator(&host) && self.simulator(&host)?.links.is_empty() {
            self.retire_simulator(&host)?;
        }
        self.shut_out(MachineId::first(node))
    }

    /// Drops every `[dial]` line for a machine that is gone from there.
    pub(super) fn forget_dialling(&mut self, gone: MachineId) -> Result<()> {
        let name = self.map.machine_name(gone);
        for machine in Vec::from_iter(self.map.machines().filter(|machine| *machine != gone)) {
            if self.read_settings(machine)?.dial.contains_key(&name) {
                self.machine_settings(machine)?.dial.remove(&name);
            }
        }
        Ok(())
    }

    /// Revokes the machine's certificates, and drops our copy of the key to its disk.
    pub(super) fn shut_out(&mut self, machine: MachineId) -> Result<()> {
        self.unsaved.shut_out.push(self.bundle(machine));
        self.inventory.machine_mut(machine).replacements += 1;
        self.revoke_machine(&Holder::Node(machine))
    }
}
