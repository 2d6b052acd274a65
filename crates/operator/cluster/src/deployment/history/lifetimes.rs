//! How long a node's keys may last. A fall in `key_lifetime_s` holds only for later keys, and a machine that is silent or
//! has lost its disk cannot say what the setting was. So the directory keeps the longest, and signs it in the
//! map. No machine takes a longer one.

use anyhow::Result;
use keybraid_config::NodeSettings;
use keybraid_core::wire::AFTER_0_4;
use keybraid_core::{Limits, MachineId, NodeId};

use crate::{Deployment, Survey};

impl Deployment {
    /// `None` if its machines may have been given a longer one than the directory knows.
    pub(crate) fn longest_lifetime_s(&self, node: NodeId) -> Option<u64> {
        let is_known =
            self.map.formats.allows(AFTER_0_4) && !self.inventory.nodes[node.index()].is_lifetime_unknown;
        is_known.then(|| self.longest_known_s(node))
    }

    /// It is never less than the default. A retired node may have no settings here.
    fn longest_known_s(&self, node: NodeId) -> u64 {
        let machines = [MachineId::first(node), MachineId::first(node).partner()];
        let present =
            machines.into_iter().flat_map(|it| self.read_settings(it)).map(|it| it.limits.key_lifetime_s);
        let past = self.inventory.nodes[node.index()].past_lifetime_s;
        present.chain(past).fold(Limits::default().key_lifetime_s, u64::max)
    }

    /// Machines know of what was set on their own disks, or signed, under an earlier release.
    pub fn note_lifetimes(&mut self, survey: &Survey) {
        for (&node, &lifetime_s) in &survey.lifetimes_s {
            self.note_lifetime(node, lifetime_s);
            self.inventory.nodes[node.index()].is_lifetime_unknown = false;
        }
    }

    /// Call as an upgrade from release 0.4.0 is finalised, before those that answer are noted.
    pub(super) fn doubt_lifetimes(&mut self) {
        for node in self.nodes_in_service() {
            self.inventory.nodes[node.index()].is_lifetime_unknown = true;
        }
    }

    pub(in crate::deployment) fn limit_lifetimes(&mut self) -> Result<()> {
        self.note_fallen_lifetimes()?;
        if self.map.formats.allows(AFTER_0_4) {
            for node in self.nodes_in_service() {
                let longest_s = self.longest_lifetime_s(node).unwrap_or(u64::MAX);
                self.map.nodes[node.index()].longest_key_lifetime_s =
                    Some(longest_s).filter(|it| *it > Limits::default().key_lifetime_s);
            }
        }
        Ok(())
    }

    fn note_fallen_lifetimes(&mut self) -> Result<()> {
        let signed = self.last_saved_records()?.unwrap_or_default();
        for machine in Vec::from_iter(self.map.machines()) {
            let path = self.bundle(machine).config();
            let text = path.strip_prefix(self.layout.root()).ok().and_then(|path| signed.get(path));
            // Most have the default, and a large network's take long to parse.
            if let Some(text) = text.filter(|text| text.contains("key_lifetime_s")) {
                self.note_lifetime(machine.node, NodeSettings::parse(text)?.limits.key_lifetime_s);
            }
        }
        Ok(())
    }

    fn note_lifetime(&mut self, node: NodeId, lifetime_s: u64) {
        if lifetime_s > Limits::default().key_lifetime_s && lifetime_s > self.longest_known_s(node) {
            self.inventory.nodes[node.index()].past_lifetime_s = Some(lifetime_s);
        }
    }
}
