//! Giving a node a second machine, and taking it away.

use anyhow::{Context, Result, ensure};
use keybraid_config::NodeSettings;
use keybraid_core::{MachineId, NodeId, Side};

use super::Deployment;
use super::holder::Holder;
use crate::files;
use crate::inventory::check_host;
use crate::transaction::Transaction;

fn standby_of(node: NodeId) -> MachineId {
    MachineId { node, side: Side::Second }
}

impl Deployment {
    pub fn has_standby(&self, node: NodeId) -> bool {
        self.map.nodes[node.index()].standby.is_some()
    }

    pub fn add_standby(&mut self, node: NodeId, host: Option<&str>) -> Result<()> {
        let name = self.name(node);
        ensure!(!self.has_standby(node), "{name:?} has a standby already");
        host.into_iter().try_for_each(|host| self.check_may_use(host))?;
        self.place_standby(node, host)
    }

    pub(super) fn place_standby(&mut self, node: NodeId, host: Option<&str>) -> Result<()> {
        if self.is_changing_authority() {
            self.check_keeps_its_ca(MachineId::first(node))?;
        }
        self.addresses_mut(standby_of(node));
        self.map.ids()?;
        self.place_machine(standby_of(node), host)
    }

    /// On a running network, its [`Departures`](crate::Departures) must be made safe before this is saved.
    pub fn remove_standby(&mut self, node: NodeId) -> Result<()> {
        ensure!(self.has_standby(node), "{:?} has no standby", self.name(node));
        let standby = standby_of(node);
        let request = self.request_files(&Holder::Node(standby));
        self.shut_out(standby)?;
        self.forget_dialling(standby)?;
        self.unsaved.settings.remove(&standby);
        self.unsaved.removals.extend([self.bundle(standby).folder, request.cert, request.key]);
        self.map.nodes[node.index()].standby = None;
        Ok(())
    }

    /// Renews the certificates of the node's machines, if they are to name a new host. Under approvals each machine
    /// must ask for its own.
    pub fn set_balancer(&mut self, node: NodeId, host: Option<String>) -> Result<()> {
        host.iter().try_for_each(|host| check_host(host))?;
        let entry = &mut self.map.nodes[node.index()];
        let (old, sides) = (std::mem::replace(&mut entry.balancer_host, host.clone()), entry.sides());
        let machines = Vec::from_iter(sides.map(|side| MachineId { node, side }));
        let Some(host) = host.filter(|host| old.as_ref() != Some(host)) else { return Ok(()) };
        if self.needs_approval()? {
            return Ok(());
        }
        let mut holders = Vec::new();
        for machine in machines {
            let is_named =
                self.certificate_of(&Holder::Node(machine))?.is_some_and(|it| it.names_host(&host));
            if !(is_named && self.has_another_ca(machine)?) {
                self.check_keeps_its_ca(machine)?;
                holders.push(Holder::Node(machine));
            }
        }
        self.certify(&holders)
    }

    /// Whether its certificate is good, and is not from the CA that would issue its next.
    fn has_another_ca(&self, machine: MachineId) -> Result<bool> {
        let holder = Holder::Node(machine);
        Ok(self.certificate_of(&holder)?.is_some()
            && self.first_shut_out(vec![holder], &self.issuer_trust()?)?.is_some())
    }

    /// Only the operator knows when a site's applications trust another CA, and says so by renewing.
    fn check_keeps_its_ca(&self, machine: MachineId) -> Result<()> {
        let name = self.map.machine_name(machine);
        ensure!(
            !self.has_another_ca(machine)?,
            "the site of {name:?} would get a certificate from another CA than it has, which its applications may not \
             trust yet. Give them the new ca.pem, and run `keybraid admin renew --node {name}` first"
        );
        Ok(())
    }

    /// The nodes in service that have a standby.
    pub fn paired_nodes(&self) -> Vec<NodeId> {
        self.map
            .machines()
            .filter(|machine| machine.side == Side::Second)
            .map(|standby| standby.node)
            .collect()
    }

    /// A standby must act as its node would, so all but its name, addresses and files follow the node's.
    pub(super) fn mirror_standbys(&self, change: &mut Transaction) -> Result<()> {
        for node in self.paired_nodes() {
            let [from, to] = [MachineId::first(node), standby_of(node)].map(|machine| self.bundle(machine));
            let read = |path: std::path::PathBuf| {
                let text = change.read(&path).with_context(|| format!("cannot read {}", path.display()))?;
                NodeSettings::parse(&text).with_context(|| path.display().to_string())
            };
            let (first, own) = (read(from.config())?, read(to.config())?);
            for device in &first.devices {
                for path in [&device.ca, &device.cert, &device.key].into_iter().flatten() {
                    let (original, copy) = (from.folder.join(path), to.folder.join(path));
                    match files::descends(path) {
                        true if change.will_exist(&original) => change.link(&original, copy),
                        // It is outdated, or is held by the machines alone.
                        true if copy.exists() => drop(change.set_aside(&copy)),
                        _ => {}
                    }
                }
            }
            let NodeSettings { witnesses, former_witnesses, limits, server, audit, devices, .. } = first;
            let mirrored =
                NodeSettings { witnesses, former_witnesses, limits, server, audit, devices, ..own };
            change.update(to.config(), &mirrored.to_text()?);
        }
        Ok(())
    }
}
