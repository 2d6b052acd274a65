//! Two Unicode spellings of a name are one name. The directory keeps the one that it was first given.

use std::collections::HashMap;

use keybraid_model::{App, Network, normal_name};

use super::Deployment;

impl Deployment {
    /// Turns a name that an operator has typed into the directory's spelling, if it has such an application.
    pub fn respell(&self, name: &mut String) {
        let exact = self.application_places.get(name).filter(|place| !self.applications[**place].revoked);
        let normal = normal_name(name);
        let known = exact.or(self.lookalike_places.get(&normal)).or(self.application_places.get(name));
        known.into_iter().for_each(|place| name.clone_from(&self.applications[*place].name));
    }

    /// The same for the nodes and gateways' peers that an application's terms name.
    pub(super) fn respell_terms(&self, app: &mut App) {
        if let Some(node) = app.recovery.as_ref().and_then(|name| self.node_id(name).ok()) {
            app.recovery = Some(self.name(node).into());
        }
        let known = self.place(&app.name).ok().and_then(|place| self.applications[place].behind.as_ref());
        if let Some((peer, known)) = app.behind.as_mut().zip(known)
            && normal_name(peer) == normal_name(known)
        {
            peer.clone_from(known);
        }
    }

    /// The same for every node and application of a network file.
    pub fn respell_network(&self, network: &mut Network) {
        let nodes: HashMap<_, _> =
            self.map.nodes.iter().map(|node| (normal_name(&node.name), &node.name)).collect();
        for wanted in &mut network.guarantees {
            [&mut wanted.master, &mut wanted.slave].into_iter().for_each(|name| self.respell(name));
        }
        for node in &mut network.nodes {
            nodes.get(&normal_name(&node.name)).into_iter().for_each(|known| node.name.clone_from(known));
            for app in &mut node.apps {
                app.peers.iter_mut().flatten().chain([&mut app.name]).for_each(|name| self.respell(name));
                self.respell_terms(app);
            }
        }
    }
}
