//! Giving nodes their witnesses, and better ones as the network changes.

use anyhow::{Result, ensure};
use keybraid_config::{MapNode, NetworkMap};
use keybraid_core::NodeId;
use keybraid_model::{Candidate, Candidates};

use super::Deployment;
use crate::inventory::hosts_of;

impl Deployment {
    pub(super) fn choose_witnesses(&mut self, nodes: impl IntoIterator<Item = NodeId>) -> Result<()> {
        let candidates = self.candidates()?;
        nodes.into_iter().try_for_each(|node| self.set_witnesses(node, &candidates).map(drop))
    }

    /// Records that the nodes named will not come back, and chooses afresh for every node with no
    /// witnesses, one that is gone, or poorer voters than could be had. Returns a line for each.
    pub fn replace_witnesses(&mut self, gone: &[String]) -> Result<Vec<String>> {
        for name in gone {
            let node = self.node_id(name)?;
            let answers = self.running.keys().any(|machine| machine.node == node);
            ensure!(!answers, "nothing was changed, since {name:?} answers. Stop it first, or retire it");
            self.map.nodes[node.index()].gone = true;
        }
        self.improve_witnesses(self.nodes_in_service())
    }

    /// The same, if the edits so far change which nodes could serve as witnesses. Other edits leave alone a
    /// list that was chosen by hand.
    pub fn review_witnesses(&mut self) -> Result<Vec<String>> {
        let shape = |map: &NetworkMap| {
            let node = |node: &MapNode| (node.is_gone(), node.standby.is_some(), hosts_of(node));
            (
                Vec::from_iter(map.nodes.iter().map(node)),
                Vec::from_iter(map.links.iter().map(|link| link.ends.clone())),
            )
        };
        if shape(&self.last_saved_map()?) == shape(&self.map) {
            return Ok(Vec::new());
        }
        self.improve_witnesses(self.nodes_in_service())
    }

    fn improve_witnesses(&mut self, nodes: Vec<NodeId>) -> Result<Vec<String>> {
        let (candidates, mut lines) = (self.candidates()?, Vec::new());
        for node in nodes {
            let names = self.read_settings(node.into())?.witnesses;
            let witnesses = Vec::from_iter(names.iter().filter_map(|name| self.node_ids.get(name).copied()));
            if candidates.can_improve(node, &witnesses) {
                let names = self.set_witnesses(node, &candidates)?;
                lines.push(format!("The witnesses of {:?} are now {names:?}.", self.name(node)));
            }
        }
        Ok(lines)
    }

    fn set_witnesses(&mut self, node: NodeId, candidates: &Candidates) -> Result<Vec<String>> {
        let names = Vec::from_iter(candidates.witnesses(node).into_iter().map(|id| self.name(id).to_owned()));
        self.settings(node)?.witnesses.clone_from(&names);
        Ok(names)
    }

    fn candidates(&self) -> Result<Candidates> {
        let candidate = |node: &MapNode| Candidate {
            at_km: node.at_km,
            hosts: hosts_of(node),
            has_standby: node.standby.is_some(),
            is_gone: node.is_gone(),
        };
        Ok(Candidates::new(self.map.topology()?, self.map.nodes.iter().map(candidate).collect()))
    }
}
