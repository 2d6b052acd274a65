//! Giving nodes their witnesses, and better ones as the network changes.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use keybraid_config::{MapNode, NetworkMap, NodeSettings};
use keybraid_core::{NodeId, Refuges};
use keybraid_model::{Candidate, Candidates};

use super::Deployment;
use crate::inventory::hosts_of;
use crate::lookup::LARGE;

impl Deployment {
    pub(super) fn choose_witnesses(&mut self, nodes: impl IntoIterator<Item = NodeId>) -> Result<()> {
        let candidates = candidates(&self.map)?;
        nodes.into_iter().try_for_each(|node| self.set_witnesses(node, &candidates).map(drop))
    }

    /// Records that the nodes named will not come back, and chooses afresh for every node with no
    /// witnesses, one that is gone, or poorer voters than could be had. Returns a line for each.
    /// With no name, that goes for the operator's own lists too.
    pub fn replace_witnesses(&mut self, gone: &[String]) -> Result<Vec<String>> {
        for name in gone {
            let node = self.node_id(name)?;
            let answers = self.running.keys().any(|machine| machine.node == node);
            ensure!(!answers, "nothing was changed, since {name:?} answers. Stop it first, or retire it");
            self.map.nodes[node.index()].gone = true;
        }
        self.improve_witnesses(!gone.is_empty())
    }

    /// The same, if the edits so far change which nodes could serve as witnesses.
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
        self.improve_witnesses(true)
    }

    /// A node that is new in this change has yet to be given its witnesses.
    pub(super) fn check_can_be_recovered(&self, node: NodeId) -> Result<()> {
        anyhow::ensure!(
            self.read_settings(node.into())?.witnesses.len() >= Refuges::LEAST_WITNESSES
                || candidates(&self.map)?.witnesses(node).len() >= Refuges::LEAST_WITNESSES,
            "{:?} has under two witnesses. Add a node near it, or list far ones as `witnesses` in its node.toml",
            self.name(node)
        );
        Ok(())
    }

    /// Copies into the map the witnesses of each node that may be recovered, so that all know whose word to take for that.
    /// No list is removed, since the node may never hear of the next.
    pub(super) fn list_witnesses(&mut self) -> Result<()> {
        let guarded = self.applications.iter().filter(|app| app.recovery.is_some() && !app.revoked);
        let homes = BTreeSet::from_iter(guarded.filter_map(|app| self.node_ids.get(&app.node).copied()));
        // A delta can give any application a recovery node, and cannot change the map.
        let takes_deltas = self.applications.len() >= LARGE;
        for node in self.nodes_in_service().into_iter().filter(|node| takes_deltas || homes.contains(node)) {
            let NodeSettings { witnesses, former_witnesses, .. } = self.read_settings(node.into())?;
            let lists = &mut self.map.nodes[node.index()].witness_lists;
            for mut list in former_witnesses.into_iter().chain([witnesses]) {
                list.retain(|name| self.node_ids.contains_key(name));
                if !lists.contains(&list) {
                    lists.push(list);
                }
            }
        }
        Ok(())
    }

    /// Even if it `keeps_own` lists, it replaces one that is empty or has a witness that is gone.
    fn improve_witnesses(&mut self, keeps_own: bool) -> Result<Vec<String>> {
        let (candidates, mut lines) = (candidates(&self.map)?, Vec::new());
        let saved = self.last_saved_map()?;
        let (before, was_there) =
            (self::candidates(&saved)?, |node: &NodeId| node.index() < saved.nodes.len());
        for node in self.nodes_in_service() {
            let names = self.read_settings(node.into())?.witnesses;
            let witnesses = Vec::from_iter(names.iter().filter_map(|name| self.node_ids.get(name).copied()));
            let is_own = match &self.inventory.nodes[node.index()].chosen_witnesses {
                Some(chosen) => *chosen != witnesses,
                // Release 0.2.0 kept no record, but would have improved a list of its own already.
                None => {
                    witnesses.iter().chain([&node]).all(was_there) && before.can_improve(node, &witnesses)
                }
            };
            let is_kept = keeps_own
                && is_own
                && !witnesses.is_empty()
                && witnesses.iter().all(|it| !self.map.nodes[it.index()].is_gone());
            if !is_kept && candidates.can_improve(node, &witnesses) {
                let names = self.set_witnesses(node, &candidates)?;
                lines.push(format!("The witnesses of {:?} are now {names:?}.", self.name(node)));
            }
        }
        Ok(lines)
    }

    fn set_witnesses(&mut self, node: NodeId, candidates: &Candidates) -> Result<Vec<String>> {
        let chosen = candidates.witnesses(node);
        let names = Vec::from_iter(chosen.iter().map(|id| self.name(*id).to_owned()));
        self.inventory.nodes[node.index()].chosen_witnesses = Some(chosen);
        let settings = self.settings(node)?;
        let last = std::mem::replace(&mut settings.witnesses, names.clone());
        if !last.is_empty() && last != names && !settings.former_witnesses.contains(&last) {
            settings.former_witnesses.push(last);
        }
        Ok(names)
    }
}

fn candidates(map: &NetworkMap) -> Result<Candidates> {
    let candidate = |node: &MapNode| Candidate {
        at_km: node.at_km,
        hosts: hosts_of(node),
        has_standby: node.standby.is_some(),
        is_gone: node.is_gone(),
    };
    Ok(Candidates::new(map.topology()?, map.nodes.iter().map(candidate).collect()))
}
