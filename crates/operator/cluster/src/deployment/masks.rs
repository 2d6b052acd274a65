//! Each node's `mask.key`.
//!
//! A node's machines, and those that replace them, need the same. So it is derived from the CA's key if the directory has that in a file, and any
//! copy of the directory then makes the same. No other node may have it, whether that took the same number in a race or is in
//! another network under the same CA. Release 0.3.0 did not see to that, so its nodes get a `second-mask.key` too.

use std::path::PathBuf;

use keybraid_config::sha256_hex;
use keybraid_core::hybrid::Mixer;
use keybraid_core::wire::AFTER_0_4;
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
        (self.authority.as_ref().and_then(Authority::secret).is_some()
            && self.edition().is_some()
            && path.exists())
        .then_some(path)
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

    pub(super) fn salt_second_masks(&mut self) {
        if !self.map.formats.allows(AFTER_0_4) {
            return;
        }
        for node in self.nodes_in_service() {
            let (record, entry) = (&self.inventory.nodes[node.index()], &self.map.nodes[node.index()]);
            if record.mask_salt.is_none() && entry.second_mask_salt.is_none() {
                self.map.nodes[node.index()].second_mask_salt = Some(self.mask_salt(&entry.name));
            }
        }
    }

    pub(super) fn give_masks(&self, change: &mut Transaction, machine: MachineId) {
        let (node, bundles) = (machine.node, [machine, machine.partner()].map(|it| self.bundle(it)));
        let mut give = |[own, partners]: [PathBuf; 2], derive: &dyn Fn(&[u8]) -> String| {
            if !change.will_exist(&own) {
                let drawn = || hex::encode(rand::random::<[u8; 32]>());
                let made = self.authority.as_ref().and_then(Authority::secret).map_or_else(drawn, derive);
                let text = change.read(&partners).unwrap_or(made.into());
                change.write(own, text);
            }
        };
        give(bundles.each_ref().map(|it| it.mask_key()), &|ca| derived_mask(ca, &self.inventory, node));
        if let Some(salt) = &self.map.nodes[node.index()].second_mask_salt {
            give(bundles.each_ref().map(|it| it.second_mask_key()), &|ca| salted_mask(ca, node, Some(salt)));
        }
    }
}

pub(crate) fn derived_mask(ca: &[u8], inventory: &Inventory, node: NodeId) -> String {
    salted_mask(ca, node, inventory.nodes[node.index()].mask_salt.as_deref())
}

pub(crate) fn salted_mask(ca: &[u8], node: NodeId, salt: Option<&str>) -> String {
    let label =
        format!("keybraid mask of node {}{}", node.0, salt.map_or(String::new(), |it| format!(" {it}")));
    hex::encode(Mixer::extract(&label, ca).0.as_slice())
}
