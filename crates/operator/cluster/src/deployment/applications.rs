//! Enrolling and revoking applications, and who may pair with whom.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Context, Error, Result, bail, ensure};
use keybraid_config::Application;
use keybraid_core::NodeId;
use keybraid_core::wire::AFTER_0_4;
use keybraid_model::{App, check_name, normal_name};

use super::Deployment;
use super::apply::{cap_of, peers_of, terms_set_by_commands};
use super::moves::{begin_stay, set_recovery};
use crate::IdentityFiles;

const NEEDS_PEERS: &str = "is behind a gateway, so it must name its peers";

impl Deployment {
    /// A revoked name may be enrolled again, at any node. Its earlier certificates stay dead.
    pub fn enrol(&mut self, node: NodeId, app: App) -> Result<()> {
        let peers = app.peers.clone();
        let place = self.list(node, app)?;
        self.check_peers(peers.as_deref())?;
        self.certify_applications(&[place])
    }

    pub(super) fn enrol_all(
        &mut self,
        apps: Vec<(NodeId, App)>,
        pair_apps: Vec<(NodeId, App)>,
    ) -> Result<()> {
        let mut list_all = |apps: Vec<_>| -> Result<Vec<usize>> {
            apps.into_iter().map(|(node, app)| self.list(node, app)).collect()
        };
        let (places, pair_places) = (list_all(apps)?, list_all(pair_apps)?);
        self.certify_applications(&places)?;
        self.certify_pairs(&pair_places)
    }

    /// Puts an application in the directory, and returns its place there.
    pub(super) fn list(&mut self, node: NodeId, mut app: App) -> Result<usize> {
        self.respell_terms(&mut app);
        let name = app.name.clone();
        check_name(&name).map_err(Error::msg)?;
        let node = self.may_have_applications(node)?;
        self.check_terms(&app, &node)?;
        self.inventory.left_out.remove(&name);
        // Its terms start afresh, so no command has set them.
        terms_set_by_commands(&name).for_each(|what| self.set_by_command(what, false));
        let next = self.applications.len();
        let place = *self.application_places.entry(name.clone()).or_insert(next);
        let other = self.lookalike_places.insert(normal_name(&name), place).filter(|other| *other != place);
        if let Some(other) = other.map(|other| &self.applications[other]).filter(|other| !other.revoked) {
            bail!("{name:?} reads the same as {:?}, which is already enrolled", other.name);
        }
        let (stamp, is_finalised) = (self.next_stamp(), self.map.formats.allows(AFTER_0_4));
        let entry = with_terms(Application { node, ..Default::default() }, app, stamp);
        if place != next && !self.saves_deltas() {
            self.end_guarantees_of_the_revoked();
        }
        match self.applications.get_mut(place) {
            None => {
                let IdentityFiles { cert, key } = self.layout.application(&name);
                // Without the CA's key, nothing is written there yet.
                let is_in_the_way =
                    |path: &PathBuf| self.authority.is_some() && self.edition().is_some() && path.exists();
                let strays = Vec::from_iter([cert, key].into_iter().filter(is_in_the_way));
                self.unsaved.strays.extend(strays);
                // No node has served it, so it has no stay to end.
                self.applications.push(Application { moved_from: Vec::new(), ..entry });
            }
            Some(old) => {
                ensure!(old.revoked, "{:?} is already enrolled, at {:?}", old.name, old.node);
                // Its pairs' IDs must go on rising, but the keys of its old homes are not the newcomer's.
                begin_stay(old, entry.node.clone(), entry.recovery.clone(), stamp);
                old.moved_from.iter_mut().for_each(|stay| stay.revoked = true);
                *old = Application {
                    moved_from: std::mem::take(&mut old.moved_from),
                    recovery_since: old.recovery_since,
                    only_certs: Some(Vec::new()),
                    revoked_before: old.times_revoked(),
                    was_foreign: old.was_foreign
                        || is_finalised && old.behind.is_some() && entry.behind.is_none(),
                    ..entry
                };
            }
        }
        self.shut_out_other_forms(place);
        Ok(place)
    }

    pub(super) fn set_terms(&mut self, place: usize, app: App) {
        self.applications[place] = with_terms(self.applications[place].clone(), app, self.next_stamp());
    }

    /// As a network file would have it, and so without peers that are revoked.
    pub(super) fn terms_of(&self, entry: &Application) -> App {
        let Application {
            name,
            priority,
            shielded,
            refuse_single_path,
            accept_single_path,
            short_keys,
            behind,
            version_4_ids,
            recovery,
            max_bits_per_s,
            mut peers,
            ..
        } = entry.clone();
        peers.iter_mut().for_each(|peers| peers.retain(|peer| self.is_enrolled(peer)));
        let recovery = recovery.filter(|node| node != self.usual_home(entry) && self.node_id(node).is_ok());
        App {
            name,
            priority,
            shielded,
            refuse_single_path,
            accept_single_path: accept_single_path && !refuse_single_path,
            short_keys,
            behind,
            version_4_ids,
            recovery,
            max_bits_per_s,
            peers,
        }
    }

    /// The nodes where a foreign application has ever lived.
    pub(crate) fn all_gateways(&self) -> BTreeSet<NodeId> {
        let foreign = self.applications.iter().filter(|app| app.behind.is_some() || app.was_foreign);
        let homes = foreign.flat_map(|app| app.moved_from.iter().map(|stay| &stay.node).chain([&app.node]));
        homes
            .filter_map(|home| (0..).map(NodeId).zip(&self.map.nodes).find(|(_, it)| it.name == *home))
            .map(|it| it.0)
            .collect()
    }

    pub(super) fn is_enrolled(&self, name: &str) -> bool {
        self.application_places.get(name).is_some_and(|place| !self.applications[*place].revoked)
    }

    /// Nodes refuse the application from now on, and close its connections.
    pub fn revoke(&mut self, name: &str) -> Result<()> {
        let place = self.place(name)?;
        self.applications[place].revoked = true;
        self.inventory.left_out.remove(name);
        Ok(())
    }

    /// `None` lets the application pair with any other.
    pub fn restrict(&mut self, name: &str, peers: Option<Vec<String>>) -> Result<()> {
        self.check_peers(peers.as_deref())?;
        let place = self.place(name)?;
        ensure!(peers.is_some() || self.applications[place].behind.is_none(), "{name:?} {NEEDS_PEERS}");
        self.set_by_command(peers_of(name), peers.is_some());
        self.applications[place].peers = peers;
        Ok(())
    }

    /// `None` lets the application ask for key at any rate.
    pub fn cap(&mut self, name: &str, max_bits_per_s: Option<NonZeroU32>) -> Result<()> {
        let place = self.place(name)?;
        self.set_by_command(cap_of(name), max_bits_per_s.is_some());
        self.applications[place].max_bits_per_s = max_bits_per_s;
        Ok(())
    }

    pub(super) fn check_terms(&self, app: &App, home: &str) -> Result<()> {
        if app.behind.is_some() {
            ensure!(app.peers.is_some(), "{:?} {NEEDS_PEERS}", app.name);
            ensure!(
                !app.shielded && !app.refuse_single_path && app.recovery.is_none(),
                "{:?} is behind a gateway, so it cannot have `shielded`, `refuse_single_path` or `recovery`",
                app.name
            );
        }
        if self.is_enrolled(&app.name) {
            ensure!(
                self.applications[self.place(&app.name)?].behind == app.behind,
                "{:?} is already enrolled, and its keys cannot follow a change of `behind`: revoke it first",
                app.name
            );
        }
        self.check_form(app)?;
        let Some(recovery) = &app.recovery else { return Ok(()) };
        ensure!(recovery != home, "{:?} needs a recovery site other than its own node, {home:?}", app.name);
        self.check_may_recover(&app.name, recovery)?;
        let earlier = self.place(&app.name).ok().map(|place| &self.applications[place]);
        // A network that has such an application already must still be able to apply its file.
        if earlier.is_none_or(|it| it.recovery != app.recovery) {
            self.check_can_be_recovered(self.node_id(home)?)
                .with_context(|| format!("{:?} cannot have a recovery site", app.name))?;
        }
        Ok(())
    }

    pub(super) fn check_may_recover(&self, name: &str, node: &str) -> Result<()> {
        let site = self.node_id(node).and_then(|node| self.may_have_applications(node));
        site.map(drop).with_context(|| format!("the recovery site of {name:?}"))
    }

    fn check_peers(&self, peers: Option<&[String]>) -> Result<()> {
        peers.into_iter().flatten().try_for_each(|peer| self.place(peer).map(drop))
    }

    pub(super) fn place(&self, name: &str) -> Result<usize> {
        let place = self.application_places.get(name).copied();
        place.with_context(|| format!("there is no application named {name:?}"))
    }
}

fn with_terms(mut entry: Application, app: App, stamp: u64) -> Application {
    let App {
        name,
        priority,
        shielded,
        refuse_single_path,
        accept_single_path,
        short_keys,
        behind,
        version_4_ids,
        recovery,
        max_bits_per_s,
        peers,
    } = app;
    set_recovery(&mut entry, recovery, stamp);
    // Its masters are refused from now on, but may hold keys that it was to get.
    let accept_single_path = accept_single_path || refuse_single_path && entry.accept_single_path;
    Application {
        name,
        priority,
        shielded,
        refuse_single_path,
        accept_single_path,
        short_keys,
        behind,
        version_4_ids,
        max_bits_per_s,
        peers,
        ..entry
    }
}
