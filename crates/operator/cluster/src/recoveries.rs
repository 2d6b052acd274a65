//! Which applications are served at their recovery nodes. No file of the directory says so, only the machines.

use std::collections::BTreeMap;

use keybraid_core::{NodeId, Recovery};

/// By lost node, and by the node that says so, the stamp up to which its applications have left.
#[derive(Clone, Debug, Default)]
pub(crate) struct Recoveries(BTreeMap<NodeId, BTreeMap<NodeId, u64>>);

impl Recoveries {
    pub fn hear(&mut self, from: NodeId, recoveries: &[Recovery]) {
        for Recovery { node, up_to, .. } in recoveries {
            let known = self.0.entry(*node).or_default().entry(from).or_default();
            *known = *up_to.max(known);
        }
    }

    /// On the word of either node that may be serving the application, or of any two others.
    pub fn up_to(&self, home: NodeId, refuge: NodeId) -> Option<u64> {
        let said = self.0.get(&home)?;
        let mut all = Vec::from_iter(said.values());
        all.sort_unstable();
        [said.get(&home), said.get(&refuge), all.into_iter().nth_back(1)].into_iter().max()?.copied()
    }
}
