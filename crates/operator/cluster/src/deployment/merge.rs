//! Merges the editions that lost a race into the one that won.
//!
//! Their revocations hold. So does whatever keys and IDs have come to depend on: where each application has
//! lived, which numbers nodes have used, and which machines are in service.

mod stays;

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use keybraid_config::{Application, MapNode, Marks, NetworkMap, NodeSettings, Revocations, Vouched};
use keybraid_core::{LinkEnds, MachineId, NodeId, Side};
use keybraid_model::normal_name;
use keybraid_tls::{Certificate, Role, Trust};
use serde::{Deserialize, Serialize};

use super::Deployment;
use super::apply::home_of;
use super::holder::Holder;
use super::moves::last_stamp;
use crate::differences::{removal_of_standby, replacement_of};
use crate::inventory::{LOCALHOST, MachineRecord, NodeRecord};
use crate::snapshot::Snapshot;
use crate::{Bundle, changes_beyond, files};
use stays::merged;

/// One side of a race that another has won.
#[derive(Serialize, Deserialize)]
pub(crate) struct Loser {
    pub held: Snapshot,
    /// Some node has had it in force, or may have.
    pub was_in_force: bool,
    /// It is this directory's, so the keys in the bundles are for its machines.
    #[serde(default)]
    pub is_own: bool,
}

impl Loser {
    /// The winner's machines in whose place it has put others.
    pub fn replaces_of<'a>(&'a self, won: &'a Snapshot) -> impl Iterator<Item = MachineId> + 'a {
        let Snapshot { map, inventory, .. } = &self.held;
        won.map.machines().filter(move |&it| {
            has(map, it, &won.map.nodes[it.node.index()].name)
                && has_shut_out(map, inventory.machine(it), won.inventory.machine(it))
        })
    }
}

fn has(map: &NetworkMap, MachineId { node, side }: MachineId, name: &str) -> bool {
    map.nodes.get(node.index()).is_some_and(|node| {
        node.name == name && !node.retired && (side == Side::First || node.standby.is_some())
    })
}

/// Whether the side with this map and the record `own` has revoked the machine that the other side has.
fn has_shut_out(map: &NetworkMap, own: &MachineRecord, other: &MachineRecord) -> bool {
    own.replacements > other.replacements && other.keys().any(|key| map.revoked_certs.contains(key))
}

/// What a `pull` has left for the next save.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Race {
    pub losers: Vec<Loser>,
    /// The IDs of the editions, by revoked operators, of which nothing is to hold.
    pub overruled: BTreeSet<String>,
}

impl Deployment {
    pub(crate) fn race(&self) -> Result<Race> {
        let path = self.layout.losers();
        let race: Race = if path.exists() { files::read_json(&path)? } else { Race::default() };
        race.losers.iter().try_for_each(|Loser { held, .. }| held.inventory.check_covers(&held.map))?;
        Ok(race)
    }

    pub(crate) fn losers(&self) -> Result<Vec<Loser>> {
        Ok(self.race()?.losers)
    }

    /// A line for each change that lost a race and holds nonetheless, other than a revocation.
    pub fn kept_from_race(&self) -> &[String] {
        &self.unsaved.kept
    }

    pub(super) fn merge_losers(&mut self) -> Result<()> {
        let Race { losers, overruled } = self.race()?;
        for Loser { held, was_in_force, is_own } in &losers {
            // An earlier release's edition has its CRLs in this file alone.
            let won = BTreeSet::from_iter(self.trust()?.listed());
            self.map.revoked_certs.extend(Trust::from_pem(&held.ca)?.listed().filter(|it| !won.contains(it)));
            self.merge_keys(&held.inventory.keys);
            self.raise_formats(self.map.formats, held.map.formats, held.map.finalised_by);
            self.merge_machines(held, *is_own)?;
            if *was_in_force {
                self.give_up_numbers_of(&held.map)?;
            }
        }
        if !self.editions.aside.is_empty() {
            self.merge_revocations(&overruled)?;
        }
        losers.iter().try_for_each(|loser| self.merge_cas(loser))?;
        losers.iter().try_for_each(|loser| self.merge_applications(loser))?;
        losers.iter().filter(|it| it.was_in_force).try_for_each(|loser| self.merge_pins(&loser.held))?;
        if losers.is_empty() && self.editions.aside.is_empty() {
            return Ok(());
        }
        self.leave_retired_nodes();
        let enrolled = self.applications.iter().filter(|app| !app.revoked);
        for name in enrolled.flat_map(|app| [&app.node].into_iter().chain(&app.recovery)) {
            if let Ok(node) = self.node_id(name)
                && std::mem::take(&mut self.inventory.nodes[node.index()].relay_only)
            {
                self.unsaved.kept.push(format!("let {name:?} have applications"));
            }
        }
        Ok(())
    }

    /// Revokes all that the editions set aside did, except those that the operator has overruled.
    pub(super) fn merge_revocations(&mut self, overruled: &BTreeSet<String>) -> Result<()> {
        let ours = Revocations::of(&self.map, &self.applications);
        let mut all = ours.clone();
        for edition in &self.editions.aside {
            match overruled.contains(edition.id()) {
                // Nodes let go of its revocations only for one that revokes its signer's own certificate.
                true if !edition.has_signer_in(&all) => _ = all.certs.insert(edition.signer().key_id.clone()),
                true => {}
                false => all.add(&edition.revocations),
            }
        }
        let dropped = self.editions.aside.iter().filter(|edition| overruled.contains(edition.id()));
        for (name, times) in Vec::from_iter(dropped.flat_map(|it| it.revocations.applications.clone())) {
            let kept = all.applications.get(&name).copied().unwrap_or(0);
            if times > kept {
                // A thief can neither use up a name's counts, nor tell which comes next after trying to.
                self.note_undone(&name, times.min(kept.saturating_add(rand::random_range(1 << 16..1 << 24))));
            }
        }
        self.map.revoked_certs.clone_from(&all.certs);
        self.map.withdrawn.clone_from(&all.withdrawn);
        for name in all.nodes.difference(&ours.nodes) {
            match self.node_ids.get(name) {
                Some(node) => self.take_out_of_service(*node)?,
                None => self.list_as_retired(name),
            }
        }
        for (name, &times) in &all.applications {
            let next = self.applications.len();
            let place = *self.application_places.entry(name.clone()).or_insert(next);
            if place == next {
                let node = self.name(NodeId(0)).to_owned();
                self.applications.push(Application { name: name.clone(), node, ..Default::default() });
            }
            let app = &mut self.applications[place];
            if app.times_revoked() < times {
                (app.revoked, app.revoked_before) = (true, times - 1);
                self.inventory.left_out.remove(name);
            }
        }
        all.withdrawn.auditors.beyond(&ours.withdrawn.auditors).for_each(|name| self.dismiss_auditor(name));
        // Either side may have given the link a new generation first.
        let retired = all.withdrawn.links.difference(&ours.withdrawn.links);
        let retired = BTreeSet::from_iter(retired.map(|(ends, _)| ends));
        for link in self.map.links.clone() {
            let (a, b) = (self.node_id(&link.ends[0])?, self.node_id(&link.ends[1])?);
            if retired.contains(&link.identity().0) {
                self.withdraw_link(a, b)?;
            } else if all.has_retired(&link) {
                self.discard_pad(LinkEnds::new(a, b))?;
            }
        }
        self.merge_removals(overruled)?;
        self.merge_ca_roles(&all, &ours.withdrawn.ca_roles)
    }

    /// For a side that no node has in force, and whose files are therefore unknown. It has revoked only the keys that it
    /// knew a machine by.
    fn merge_removals(&mut self, overruled: &BTreeSet<String>) -> Result<()> {
        for lost in self.editions.aside.clone().into_iter().filter(|it| !overruled.contains(it.id())) {
            let changes = changes_beyond(std::slice::from_ref(&lost), self.edition());
            let lists = |line: &String| changes.iter().any(|change| change.what.contains(line));
            for machine in Vec::from_iter(self.map.machines()) {
                let keys = Vec::from_iter(self.inventory.machine(machine).keys().cloned());
                let removal = removal_of_standby(self.name(machine.node));
                let replacement = replacement_of(&self.map.machine_name(machine));
                // A successor's record has its predecessor's last key too.
                let is_news =
                    |key: &String| self.edition().is_none_or(|won| !won.revocations.certs.contains(key));
                let is_hit = keys.iter().any(|key| lost.revocations.certs.contains(key) && is_news(key));
                if !is_hit {
                    continue;
                } else if machine.side == Side::Second && lists(&removal) {
                    self.unsaved.kept.push(removal);
                    self.remove_standby(machine.node)?;
                } else if lists(&replacement) && !self.unsaved.kept.contains(&replacement) {
                    self.map.revoked_certs.extend(keys);
                }
            }
        }
        Ok(())
    }

    /// Takes from each CA the roles that the other side took from it. `known` are the withdrawals that ours has seen.
    fn merge_ca_roles(&mut self, all: &Revocations, known: &Marks) -> Result<()> {
        if all.withdrawn.ca_roles == *known {
            return Ok(());
        }
        let (trust, issuer) = (self.trust()?, self.issuer_certificates()?.swap_remove(0).key_id);
        let (mut ca_roles, left) = (trust.ca_roles(), all.narrow(&trust, known)?.ca_roles());
        for ca_role @ (key_id, role) in trust.ca_roles().difference(&left) {
            ca_roles.remove(ca_role);
            let shut_out = self.first_shut_out(self.essential_holders(), &trust.with_ca_roles(&ca_roles)?)?;
            if shut_out.is_some() || *key_id == issuer {
                ca_roles.insert(ca_role.clone());
                self.unsaved
                    .kept
                    .push(format!("trust CA {key_id:.16} for the {role} role, which the network runs on"));
            } else if let Some(roles) = self.inventory.lasting_roles.get_mut(key_id) {
                roles.remove(role);
            }
        }
        if ca_roles != trust.ca_roles() {
            self.stage_trust(&trust.with_ca_roles(&ca_roles)?);
        }
        Ok(())
    }

    /// Trusts for nodes each CA from which the other side has given a certificate to a machine that stays. Nothing could
    /// reach that machine otherwise. A CA that the winner has withdrawn stays out.
    fn merge_cas(&mut self, Loser { held, was_in_force, .. }: &Loser) -> Result<()> {
        let theirs = Trust::from_pem(&held.ca)?.without_lists()?.refusing(&self.map.revoked_certs)?;
        let theirs = Revocations::of(&self.map, &[]).narrow(&theirs, &held.map.withdrawn.ca_roles)?;
        for machine in Vec::from_iter(self.map.machines()) {
            let (raced, is_replaced) =
                (&self.inventory.machine(machine).raced, self.unsaved.replaced_in_race.contains(&machine));
            if !is_replaced && (raced.is_empty() || !was_in_force)
                || !has(&held.map, machine, self.name(machine.node))
            {
                continue;
            }
            let (trust, own) = (self.trust()?, held.certificate(machine));
            let own = own.filter(|own| (is_replaced || raced.contains(&own.key_id)) && !trust.accepts(own));
            let Some(own) = own else { continue };
            let certifies = |ca: &&Certificate| theirs.only(|it| it == *ca).is_ok_and(|it| it.accepts(&own));
            let Some(Certificate { key_id, .. }) = theirs.authorities().iter().find(certifies) else {
                continue;
            };
            let added = theirs.with_ca_roles(&[(key_id.clone(), Role::Node)].into())?;
            self.stage_trust(&trust.and(&added)?.with_ca_roles(&(&trust.ca_roles() | &added.ca_roles()))?);
            self.unsaved
                .kept
                .push(format!("trust CA {key_id:.16} for the node role, which the network runs on"));
        }
        Ok(())
    }

    /// A machine that either side has shut out, or that the winner lacks, loses the keys that both gave it.
    fn merge_machines(&mut self, theirs: &Snapshot, is_own: bool) -> Result<()> {
        for machine in theirs.map.machines() {
            let record = theirs.inventory.machine(machine);
            let keys = record.keys().cloned().chain(theirs.certificate(machine).map(|own| own.key_id));
            if !has(&self.map, machine, &theirs.map.nodes[machine.node.index()].name) {
                self.map.revoked_certs.extend(keys);
                continue;
            }
            let ours = self.inventory.machine(machine);
            if has_shut_out(&theirs.map, record, ours) {
                self.take_machine(machine, theirs, is_own)?;
            } else if has_shut_out(&self.map, ours, record) || ours.host != record.host {
                self.map.revoked_certs.extend(keys);
            } else {
                let unknown = Vec::from_iter(keys.filter(|key| !ours.certificates.contains(key)));
                self.inventory.machine_mut(machine).raced.extend(unknown);
            }
        }
        for standby in self.paired_nodes().into_iter().map(|node| MachineId::first(node).partner()) {
            let name = self.name(standby.node);
            let is_dropped = has(&theirs.map, standby.partner(), name) && !has(&theirs.map, standby, name);
            let record =
                theirs.inventory.nodes.get(standby.node.index()).and_then(|node| node.standby.as_ref());
            if is_dropped
                && record.is_some_and(|it| has_shut_out(&theirs.map, it, self.inventory.machine(standby)))
            {
                self.unsaved.kept.push(format!("remove the standby of {name:?}"));
                self.remove_standby(standby.node)?;
            }
        }
        for (host, keys) in &theirs.inventory.simulator_certificates {
            match self.inventory.simulator_certificates.get_mut(host) {
                Some(ours) => {
                    ours.extend(Vec::from_iter(keys.iter().filter(|key| !ours.contains(key)).cloned()))
                }
                None if self.inventory.simulators.contains_key(host) => {}
                None => self.map.revoked_certs.extend(keys.iter().cloned()),
            }
        }
        Ok(())
    }

    /// Puts the machine by which the other side replaced ours in its place.
    fn take_machine(&mut self, machine: MachineId, theirs: &Snapshot, is_own: bool) -> Result<()> {
        self.revoke_machine(&Holder::Node(machine))?;
        self.unsaved.replaced_in_race.insert(machine);
        let (record, node) = (theirs.inventory.machine(machine), &theirs.map.nodes[machine.node.index()]);
        if record.host != self.host(machine) {
            self.forget_dialling(machine)?;
            let ports = self.inventory.ports.entry(record.host.clone()).or_default();
            ports.extend(theirs.inventory.ports.get(&record.host).into_iter().flatten());
            ports.sort();
            ports.dedup();
            let new =
                NodeSettings::parse(theirs.file(machine, Bundle::config).context("a bundle is missing")?)?;
            let own = self.machine_settings(machine)?;
            (own.api_listen, own.peer_listen, own.monitor_listen) =
                (new.api_listen, new.peer_listen, new.monitor_listen);
            let (address, url) = self.addresses_mut(machine);
            *address = node.address_of(machine.side).unwrap_or_default().into();
            *url = node.url_of(machine.side).unwrap_or_default().into();
        }
        *self.inventory.machine_mut(machine) = record.clone();
        if let Some(cert) = theirs.file(machine, |bundle| bundle.identity().cert) {
            let (bundle, new) = (self.bundle(machine), theirs.certificate(machine));
            let identity = bundle.identity();
            // Unless this directory made the new one, what it holds is the old machine's.
            self.unsaved.strays.extend(
                [identity.key, bundle.storage_key()].into_iter().filter(|path| !is_own && path.exists()),
            );
            self.unsaved.files.push((identity.cert, cert.clone().into()));
            self.unsaved.renewed_in_place.extend(new.map(|new| (machine, new)));
        }
        self.unsaved.kept.push(replacement_of(&self.map.machine_name(machine)));
        Ok(())
    }

    fn merge_applications(&mut self, Loser { held, was_in_force, .. }: &Loser) -> Result<()> {
        let (numbers, applications) = (held.map.ids()?, held.applications()?);
        self.last_stamp = self.last_stamp.max(last_stamp(&applications));
        for mut theirs in applications {
            // A node that has given up its number is known by that number.
            for node in stays::nodes_named_by(&mut theirs).filter(|_| *was_in_force) {
                *node = self.name(*numbers.get(node).context("an application is at an unknown node")?).into();
            }
            let name = theirs.name.clone();
            let Some(&place) = self.application_places.get(&name) else {
                if *was_in_force && !self.lookalike_places.contains_key(&normal_name(&name)) {
                    self.unsaved.kept.push(format!("enrol application {name:?} at {:?}", theirs.node));
                    self.application_places.insert(name.clone(), self.applications.len());
                    self.lookalike_places.insert(normal_name(&name), self.applications.len());
                    self.applications.push(theirs);
                }
                continue;
            };
            let ours = &self.applications[place];
            let merged = merged(ours.clone(), theirs, *was_in_force, self.next_stamp(), |node| {
                self.node_id(node).is_ok()
            });
            if !merged.revoked && (ours.revoked || ours.node != merged.node) {
                let (verb, to) = if ours.revoked { ("enrol", "at") } else { ("move", "to") };
                self.unsaved.kept.push(format!("{verb} application {name:?} {to} {:?}", merged.node));
                self.set_by_command(home_of(&name), true);
            }
            self.applications[place] = merged;
        }
        Ok(())
    }

    /// A node's number is in the ID of every key that it issues. So a number that some nodes have given
    /// to a node of their own is never used again, even by the node that has it here.
    fn give_up_numbers_of(&mut self, other: &NetworkMap) -> Result<()> {
        for (theirs, place) in other.nodes.iter().zip(0..) {
            match self.map.nodes.get(usize::from(place)) {
                Some(ours) if ours.name == theirs.name => {}
                Some(_) => self.take_out_of_service(NodeId(place))?,
                None => self.list_as_retired(&format!("{} (lost as number {place})", theirs.name)),
            }
        }
        Ok(())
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
