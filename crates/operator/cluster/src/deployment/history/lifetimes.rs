//! How long a node's keys may last. A fall in `key_lifetime_s` holds only for later keys, and a machine that is silent or
//! has lost its disk cannot say what the setting was. So the directory keeps the longest.

use anyhow::Result;
use keybraid_config::NodeSettings;
use keybraid_core::{Limits, MachineId, NodeId};

use crate::{Deployment, Survey};

impl Deployment {
    /// It is never less than the default. A retired node may have no settings here.
    pub(crate) fn longest_lifetime_s(&self, node: NodeId) -> u64 {
        let machines = [MachineId::first(node), MachineId::first(node).partner()];
        let present =
            machines.into_iter().flat_map(|it| self.read_settings(it)).map(|it| it.limits.key_lifetime_s);
        let past = self.inventory.nodes[node.index()].past_lifetime_s;
        present.chain(past).fold(Limits::default().key_lifetime_s, u64::max)
    }

    /// Machines know of an edit on their own disks, and of a fall that an earlier release signed.
    pub fn note_lifetimes(&mut self, survey: &Survey) {
        survey.lifetimes_s.iter().for_each(|(node, lifetime_s)| self.note_lifetime(*node, *lifetime_s));
    }

    pub(in crate::deployment) fn note_fallen_lifetimes(&mut self) -> Result<()> {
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
        if lifetime_s > Limits::default().key_lifetime_s && lifetime_s > self.longest_lifetime_s(node) {
            self.inventory.nodes[node.index()].past_lifetime_s = Some(lifetime_s);
        }
    }
}
