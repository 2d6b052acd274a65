//! What the last edition holds, and merging editions that raced.

use anyhow::Result;
use keybraid_core::NodeId;
use keybraid_node::config::{
    Application, Edition, MapNode, NetworkMap, Revocations, SharedFile, parse_directory,
};

use super::{Deployment, Records};
use crate::inventory::{LOCALHOST, MachineRecord, NodeRecord};

impl Deployment {
    /// The last edition that this directory signed or took from the nodes.
    pub fn edition(&self) -> Option<&Edition> {
        self.editions.in_force.as_ref()
    }

    pub(super) fn last_saved(&self, file: SharedFile) -> Option<String> {
        self.layout.saved_file(self.edition(), file)
    }

    pub(super) fn last_saved_applications(&self) -> Result<Vec<Application>> {
        let text = self.last_saved(SharedFile::Directory).unwrap_or_default();
        parse_directory(&text).map(|line| Ok(line?.1)).collect()
    }

    /// Empty for a network that is being made.
    pub(super) fn last_saved_map(&self) -> Result<NetworkMap> {
        let text = self.last_saved(SharedFile::Map).filter(|_| self.layout.is_provisioned());
        text.map_or(Ok(NetworkMap::default()), |text| NetworkMap::parse(&text))
    }

    pub(super) fn last_saved_records(&self) -> Result<Option<Records>> {
        Ok(self.last_saved(SharedFile::Records).map(|text| serde_json::from_str(&text)).transpose()?)
    }

    /// Revokes all that the editions set aside did, unless their signer is revoked.
    pub(super) fn merge_revocations(&mut self) -> Result<()> {
        let mut all = Revocations::default();
        self.editions.all().for_each(|edition| all.add(&edition.revocations));
        let believed = self.editions.aside.iter().filter(|edition| !edition.has_signer_in(&all));
        for edition in believed.cloned().collect::<Vec<_>>() {
            let Revocations { certs, nodes, applications } = &edition.revocations;
            self.map.revoked_certs.extend(certs.iter().cloned());
            for name in nodes {
                match self.node_ids.get(name) {
                    Some(node) => self.retire_with_applications(*node)?,
                    None => self.list_as_retired(name),
                }
            }
            for (name, &times) in applications {
                let next = self.applications.len();
                let place = *self.application_places.entry(name.clone()).or_insert(next);
                if place == next {
                    let node = self.name(NodeId(0)).to_owned();
                    self.applications.push(Application { name: name.clone(), node, ..Default::default() });
                }
                let app = &mut self.applications[place];
                if app.times_revoked() < times {
                    (app.revoked, app.revoked_before) = (true, times - 1);
                }
            }
        }
        Ok(())
    }

    /// A node's number is in the ID of every key that it issues. So a number that some nodes have given
    /// to a node of their own is never used again, even by the node that has it here.
    pub(crate) fn give_up_numbers_of(&mut self, other: &NetworkMap) -> Result<()> {
        for (theirs, place) in other.nodes.iter().zip(0..) {
            match self.map.nodes.get(usize::from(place)) {
                Some(ours) if ours.name == theirs.name => {}
                Some(_) => self.retire_with_applications(NodeId(place))?,
                None => self.list_as_retired(&format!("{} (lost as number {place})", theirs.name)),
            }
        }
        Ok(())
    }

    fn retire_with_applications(&mut self, node: NodeId) -> Result<()> {
        let MapNode { name, retired: false, .. } = self.map.nodes[node.index()].clone() else {
            return Ok(());
        };
        self.applications.iter_mut().filter(|app| app.node == name).for_each(|app| app.revoked = true);
        self.retire_node(node)
    }

    fn list_as_retired(&mut self, name: &str) {
        self.node_ids.insert(name.into(), self.next_node_id());
        let url = format!("https://{LOCALHOST}");
        self.map.nodes.push(MapNode { name: name.into(), url, retired: true, ..MapNode::default() });
        self.inventory.nodes.push(NodeRecord {
            first: MachineRecord { host: LOCALHOST.into(), ..Default::default() },
            ..Default::default()
        });
    }
}
