//! Edits the directory until it is what a network file says.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_config::sha256_hex;
use keybraid_core::{MachineId, NodeId};
use keybraid_model::{Device, DeviceEnd, Link, Network, first_lines};

use super::Deployment;
use super::links::{keep_series, keeps_a_ca};
use crate::files;
use crate::{Difference, Placement};

impl Deployment {
    /// Returns what would change. Like any edit, it takes effect with [`save`](Self::save).
    pub fn apply(&mut self, network: &Network) -> Result<Vec<Difference>> {
        let (saved_links, first_new) = (self.saved_links()?, self.next_node_id());
        if !network.name.is_empty() {
            self.map.name.clone_from(&network.name);
        }
        let mut unseen = Vec::new();
        let ids = self.apply_nodes(network, &mut unseen)?;
        if std::mem::take(&mut self.inventory.commands_are_unknown) {
            self.check_undoes_no_command(network, &ids, first_new)?;
        }
        self.apply_applications(network, &ids, &mut unseen)?;
        // Some may live where the file does not say, after `move` or `evacuate`.
        for app in self.applications.iter().filter(|app| !app.revoked) {
            if let Ok(node) = self.node_id(&app.node) {
                self.may_have_applications(node)
                    .with_context(|| format!("{:?} must move first", app.name))?;
            }
        }
        self.apply_links(network, &ids, saved_links, &mut unseen)?;
        let listed: HashSet<&NodeId> = ids.iter().collect();
        for node in self.nodes_in_service().into_iter().filter(|node| !listed.contains(node)) {
            self.retire_node(node)?;
        }
        self.choose_witnesses(ids.iter().copied().filter(|node| *node >= first_new))?;
        self.apply_guarantees(&network.guarantees, &mut unseen)?;
        self.apply_approvals(network);
        let differences = [self.differences()?, unseen].concat();
        if !differences.is_empty() {
            self.inventory.network_sha256 = sha256_hex(&network.to_toml());
        }
        Ok(differences)
    }

    /// So that `status` can tell when the network has drifted from the file.
    pub fn remember_applied(&self, file: &Path) -> Result<()> {
        let path = serde_json::to_string(&std::path::absolute(file)?)?;
        files::replace(&self.layout.applied_from(), path)
    }

    /// Returns the number of each of the file's nodes. `unseen` gets the changes that the map does not show.
    fn apply_nodes(&mut self, network: &Network, unseen: &mut Vec<Difference>) -> Result<Vec<NodeId>> {
        let mut ids = Vec::new();
        for node in &network.nodes {
            let Ok(id) = self.node_id(&node.name) else {
                ids.push(self.place_node(node)?);
                continue;
            };
            match (self.has_standby(id), node.standby) {
                (false, true) => self.place_standby(id, node.standby_host.as_deref())?,
                (true, false) => self.remove_standby(id)?,
                _ => {}
            }
            self.set_balancer(id, node.balancer_host.clone())?;
            for (side, wanted) in self.map.nodes[id.index()].sides().zip([&node.host, &node.standby_host]) {
                let machine = MachineId { node: id, side };
                let (name, host) = (self.map.machine_name(machine), self.host(machine));
                let stays = wanted.as_ref().is_none_or(|wanted| wanted == host);
                ensure!(
                    stays || self.inventory.placement == Placement::Loopback,
                    "node {name:?} is on {host}; to give it another machine, use `replace --host` first"
                );
            }
            let name = &node.name;
            self.map.nodes[id.index()].at_km = node.at_km;
            let was = std::mem::replace(&mut self.inventory.nodes[id.index()].relay_only, node.relay_only);
            unseen.extend(crate::differences::of_relay_only(name, was, node.relay_only));
            ids.push(id);
        }
        Ok(ids)
    }

    /// For a directory that does not say what commands have set, so that any limit may be one's.
    fn check_undoes_no_command(&self, network: &Network, ids: &[NodeId], first_new: NodeId) -> Result<()> {
        let mut undone = Vec::new();
        let wanted =
            network.nodes.iter().zip(ids).flat_map(|(node, id)| node.apps.iter().map(move |app| (id, app)));
        for (node, app) in wanted.filter(|(_, app)| self.is_enrolled(&app.name)) {
            let now = &self.applications[self.place(&app.name)?];
            let is_wider = |peers: &Vec<String>| {
                app.peers.as_ref().is_none_or(|new| new.iter().any(|peer| !peers.contains(peer)))
            };
            let is_higher = |cap| app.max_bits_per_s.is_none_or(|new| new > cap);
            let is_back = now.node != self.name(*node) && !now.moved_from.is_empty();
            undone.extend(now.peers.as_ref().is_some_and(is_wider).then(|| peers_of(&app.name)));
            undone.extend(now.max_bits_per_s.is_some_and(is_higher).then(|| cap_of(&app.name)));
            undone.extend(is_back.then(|| home_of(&app.name)));
        }
        let topology = self.map.topology()?;
        for [a, b] in network.links.iter().map(|link| link.ends.map(|end| ids[end.index()])) {
            let is_added = a.max(b) < first_new && topology.neighbours(a).iter().all(|(peer, _)| *peer != b);
            undone.extend(is_added.then(|| self.retirement_of(a, b)));
        }
        ensure!(
            undone.is_empty(),
            "this directory is from an earlier release, which may not have recorded what commands did. The file \
             could undo:\n{}Apply a file that agrees with the network first, such as one from `export`",
            first_lines(&undone, "  ")
        );
        Ok(())
    }

    fn apply_applications(
        &mut self,
        network: &Network,
        ids: &[NodeId],
        unseen: &mut Vec<Difference>,
    ) -> Result<()> {
        let wanted =
            network.nodes.iter().zip(ids).flat_map(|(node, id)| node.apps.iter().map(|app| (*id, app)));
        let names: HashSet<&str> = wanted.clone().map(|(_, app)| app.name.as_str()).collect();
        let pairs = self.pair_names()?;
        for app in self.applications.iter_mut().filter(|app| !app.revoked && !pairs.contains(&app.name)) {
            app.revoked = !names.contains(app.name.as_str());
            self.inventory.left_out.extend(app.revoked.then(|| app.name.clone()));
        }
        let mut enrolled = Vec::new();
        for (node, app) in wanted.clone() {
            if self.is_enrolled(&app.name) {
                self.check_terms(app, self.name(node))?;
                let is_there = self.usual_home(&self.applications[self.place(&app.name)?]) == self.name(node);
                if !self.leaves(home_of(&app.name), is_there, "move", unseen) && !is_there {
                    self.rehouse(&app.name, node)?;
                }
            } else if self.place(&app.name).is_err() || self.inventory.left_out.contains(&app.name) {
                enrolled.push(self.list(node, app.clone())?);
            } else {
                let advice = "take it out of the file, or `enrol` it again";
                unseen.push(Difference::new(format!("leave application {:?} revoked: {advice}", app.name)));
            }
        }
        for (_, app) in wanted {
            let (place, mut app) = (self.place(&app.name)?, app.clone());
            let (now, is_revoked) =
                (self.terms_of(&self.applications[place]), self.applications[place].revoked);
            // A file may still list a revoked peer, or may not. If not, the name's next holder must be no peer.
            let agrees = [&now.peers, &self.applications[place].peers].contains(&&app.peers);
            if self.leaves(peers_of(&app.name), agrees, "unrestrict", unseen) {
                app.peers.clone_from(&self.applications[place].peers);
            }
            if self.leaves(cap_of(&app.name), now.max_bits_per_s == app.max_bits_per_s, "uncap", unseen) {
                app.max_bits_per_s = now.max_bits_per_s;
            }
            let has_terms = app.accept_single_path || app.refuse_single_path;
            if self.leaves(single_path_terms_of(&app.name), has_terms, "accept_single_path", unseen) {
                app.refuse_single_path = now.refuse_single_path;
            }
            if now != app && !is_revoked {
                self.set_terms(place, app);
            } else if !is_revoked {
                self.applications[place].peers = app.peers;
            }
        }
        self.certify_applications(&enrolled)
    }

    fn apply_links(
        &mut self,
        network: &Network,
        ids: &[NodeId],
        saved: Vec<Link>,
        unseen: &mut Vec<Difference>,
    ) -> Result<()> {
        let mut saved: HashMap<_, Link> = saved.into_iter().map(|link| (link.link_ends(), link)).collect();
        for link in &network.links {
            let mut link = link.clone();
            link.ends = link.ends.map(|end| ids[end.index()]);
            link.parts.iter_mut().for_each(|part| part.ends = part.ends.map(|end| ids[end.index()]));
            let [a, b] = link.ends;
            let subject = format!("link {:?} to {:?}", self.name(a), self.name(b));
            if saved.contains_key(&link.link_ends()) {
                self.set_by_command(self.retirement_of(a, b), false);
            }
            match saved.remove(&link.link_ends()) {
                None if self.leaves(self.retirement_of(a, b), false, "add-link", unseen) => {}
                None => self.add_link(&link)?,
                Some(old) if devices_of(&old)? != devices_of(&link)? => {
                    let kept = if all_stay(&old, &link)? { self.generation(&link) } else { None };
                    let was = self.settings(a)?.devices.clone();
                    self.retire_link(a, b)?;
                    match kept {
                        Some(generation) => {
                            self.add_link_in(&link, generation)?;
                            unseen.push(Difference::new(format!("change the devices of {subject}")));
                        }
                        None => self.add_link(&link)?,
                    }
                    keep_series(&was, &self.settings(a)?.devices)?;
                }
                Some(old) => {
                    let rates =
                        |link: &Link| Vec::from_iter(link.parts().iter().map(|part| (part.kbps, part.swing)));
                    // A sum of several devices' rates may be rounded differently.
                    if (old.kbps - link.kbps).abs() > 1e-9 * link.kbps || old.burst_s != link.burst_s {
                        self.set_rates(&link)?;
                    } else if link.device.is_none() && rates(&old) != rates(&link) {
                        self.set_rates(&link)?;
                        unseen.push(Difference::new(format!("change how {subject} is simulated")));
                    }
                }
            }
        }
        // The file has caught up with each retired link that it no longer lists.
        let listed = network.links.iter().map(|link| link.ends.map(|end| ids[end.index()]));
        let listed: HashSet<_> = listed.map(|[a, b]| self.retirement_of(a, b)).collect();
        self.inventory.set_by_command.retain(|what| !what.starts_with(RETIREMENT) || listed.contains(what));
        saved.values().try_for_each(|link| self.retire_link(link.ends[0], link.ends[1]))
    }

    /// Retires a link so that a network file which still lists it does not bring it back.
    pub fn withdraw_link(&mut self, a: NodeId, b: NodeId) -> Result<()> {
        self.set_by_command(self.retirement_of(a, b), true);
        self.retire_link(a, b)
    }

    /// By `retire-link`, and so for its own sake. A file may only be putting another in its place.
    pub(super) fn has_withdrawn_link(&self, ends: &[String; 2]) -> bool {
        let [Ok(a), Ok(b)] = ends.each_ref().map(|end| self.node_id(end)) else { return false };
        self.inventory.set_by_command.contains(&self.retirement_of(a, b))
    }

    fn retirement_of(&self, a: NodeId, b: NodeId) -> String {
        let (a, b) = (self.name(a), self.name(b));
        format!("{RETIREMENT} {:?} to {:?}", a.min(b), a.max(b))
    }

    pub(super) fn set_by_command(&mut self, what: String, is_set: bool) {
        let all = &mut self.inventory.set_by_command;
        _ = if is_set { all.insert(what) } else { all.remove(&what) };
    }

    /// Whether a command has set `what`, and the file has yet to agree. The command may have been urgent.
    pub(super) fn leaves(
        &mut self,
        what: String,
        file_agrees: bool,
        undo: &str,
        unseen: &mut Vec<Difference>,
    ) -> bool {
        let is_left = !file_agrees && self.inventory.set_by_command.contains(&what);
        if is_left {
            unseen.push(Difference::new(format!(
                "leave {what} as it is: make the file agree, or use `{undo}`"
            )));
        }
        self.set_by_command(what, is_left);
        is_left
    }
}

const RETIREMENT: &str = "the retirement of link";

pub(crate) fn terms_set_by_commands(application: &str) -> impl Iterator<Item = String> {
    [peers_of, cap_of, home_of, single_path_terms_of].into_iter().map(|what| what(application))
}

pub(super) fn peers_of(application: &str) -> String {
    format!("the restriction of application {application:?}")
}

pub(super) fn home_of(application: &str) -> String {
    format!("the move of application {application:?}")
}

pub(super) fn single_path_terms_of(application: &str) -> String {
    format!("the `refuse_single_path` of SKIP application {application:?}")
}

pub(super) fn cap_of(application: &str) -> String {
    format!("the cap of application {application:?}")
}

/// In a form that compares equal whichever end comes first, and wherever the devices' files are.
fn devices_of(link: &Link) -> Result<Vec<Option<Device>>> {
    let comparable = |part: &Link| {
        let Some(mut device) = part.device.clone() else { return Ok(None) };
        if part.ends[0] > part.ends[1] {
            device.ends.reverse();
        }
        // A key goes with its certificate, and may be held elsewhere.
        device.ends.iter_mut().for_each(|end| end.key.clear());
        for path in device.ends.iter_mut().map(|end| &mut end.cert).chain([&mut device.ca]) {
            *path = sha256_hex(&files::read_certificates(path)?).into();
        }
        Ok(Some(device))
    };
    link.parts().iter().map(comparable).collect()
}

/// Whether each of the old link's devices keeps its place in the new. Its limits, the certificate that a node shows
/// it and all but one of its CAs may change.
fn all_stay(old: &Link, new: &Link) -> Result<bool> {
    let ends_of = |link| {
        let ends = |device: Device| device.ends.map(|end| DeviceEnd { cert: PathBuf::new(), ..end });
        devices_of(link).map(|all| Vec::from_iter(all.into_iter().map(|device| device.map(ends))))
    };
    for (old, new) in old.parts().iter().zip(new.parts()) {
        if let (Some(old), Some(new)) = (&old.device, &new.device)
            && !keeps_a_ca(&files::read_certificates(&old.ca)?, &files::read_certificates(&new.ca)?)?
        {
            return Ok(false);
        }
    }
    Ok(ends_of(new)?.starts_with(&ends_of(old)?))
}
