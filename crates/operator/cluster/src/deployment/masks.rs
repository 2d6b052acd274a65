//! Each node's `mask.key`.
//!
//! A node's machines, and those that replace them, need the same. So it is derived from the CA's key if it can be, and any
//! copy of the directory then makes the same. No other node may have it, whether that took the same number in a race or is in
//! another network under the same CA.

use std::path::PathBuf;

use keybraid_config::sha256_hex;
use keybraid_core::hybrid::Mixer;
use keybraid_core::{MachineId, NodeId};
use keybraid_tls::Authority;

use super::Deployment;
use crate::inventory::Inventory;
use crate::snapshot::Snapshot;
use crate::transaction::Transaction;

const SALT_DIGITS: usize = 32;

impl Deployment {
    /// Two operators who race to add one node give it the same, since either's bundle may be the one installed.
    pub(super) fn mask_salt(&self, node: &str) -> String {
        let network = self.editions.network().map_or_else(rand::random, u128::from);
        sha256_hex(&format!("{network} {node}"))[..SALT_DIGITS].into()
    }

    /// One that is in a new machine's folder was derived for a node that lost a race.
    pub(super) fn stray_mask(&self, machine: &str) -> Option<PathBuf> {
        let path = self.layout.node(machine).mask_key();
        (self.authority.is_some() && self.edition().is_some() && path.exists()).then_some(path)
    }

    /// Those of the machines that another directory has added.
    pub(crate) fn stray_masks(&self, new: &Snapshot) -> Vec<PathBuf> {
        let is_known = |it: &MachineId| {
            let own = self.map.nodes.get(it.node.index());
            own.is_some_and(|own| {
                own.name == new.map.nodes[it.node.index()].name && own.url_of(it.side).is_some()
            })
        };
        let added = new.map.machines().filter(|it| !is_known(it));
        added.filter_map(|it| self.stray_mask(&new.map.machine_name(it))).collect()
    }

    pub(super) fn give_mask_key(&self, change: &mut Transaction, machine: MachineId) {
        let [own, partners] = [machine, machine.partner()].map(|it| self.bundle(it).mask_key());
        if change.will_exist(&own) {
            return;
        }
        let drawn = || hex::encode(rand::random::<[u8; 32]>());
        let made =
            self.authority.as_ref().map_or_else(drawn, |ca| derived_mask(ca, &self.inventory, machine.node));
        let text = change.read(&partners).unwrap_or(made.into());
        change.write(own, text);
    }
}

pub(crate) fn derived_mask(ca: &Authority, inventory: &Inventory, node: NodeId) -> String {
    let salt =
        inventory.nodes[node.index()].mask_salt.as_ref().map_or(String::new(), |salt| format!(" {salt}"));
    let label = format!("keybraid mask of node {}{salt}", node.0);
    hex::encode(Mixer::extract(&label, ca.pem().key.as_bytes()).0.as_slice())
}
