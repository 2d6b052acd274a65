//! Moving an application, and recording when its old node has stopped issuing keys to it.

use std::collections::{BTreeSet, HashMap};
use std::time::SystemTime;

use anyhow::{Result, ensure};
use keybraid_config::{Application, FormerHome, NodeSettings};
use keybraid_core::{Debt, NodeId, Recovery};

use super::Deployment;
use super::apply::home_of;
use crate::files;

/// A stay that has ended, but whose ceiling is not known. Until it is, the application gets no key as a master.
#[derive(Clone, Debug, PartialEq)]
pub struct OpenStay {
    pub application: String,
    /// Its place in the application's history.
    pub place: usize,
    pub node: NodeId,
    pub next_home: NodeId,
    /// Those that are in service.
    pub witnesses: Vec<NodeId>,
    /// The application's name has been revoked since, or the node retired.
    pub is_shut_out: bool,
    /// Where the application is now.
    pub home: String,
}

impl Deployment {
    /// It keeps its certificates and its terms. Moving it to where it is changes nothing.
    pub fn move_application(&mut self, name: &str, node: NodeId) -> Result<()> {
        self.set_by_command(home_of(name), true);
        self.rehouse(name, node)
    }

    pub(super) fn rehouse(&mut self, name: &str, node: NodeId) -> Result<()> {
        let (place, node) = (self.place(name)?, self.may_have_applications(node)?);
        let application = &mut self.applications[place];
        ensure!(!application.revoked, "{name:?} is revoked; `enrol` it again instead");
        relocate(application, node);
        application.evacuated_from = None;
        Ok(())
    }

    /// Moves all of a node's applications for the time being, and returns how many those are.
    pub fn evacuate(&mut self, from: NodeId, to: NodeId) -> Result<usize> {
        let (from, to) = (self.name(from).to_owned(), self.may_have_applications(to)?);
        ensure!(from != to, "{from:?} cannot be evacuated to itself");
        Ok(self.lodge(&to, |app| app.node == from))
    }

    /// Undoes that, wherever they have been evacuated to since, and any `recovery` of their home.
    pub fn bring_back(&mut self, home: NodeId, recovery: Option<&Recovery>) -> Result<usize> {
        let (home, mut count) = (self.may_have_applications(home)?, 0);
        for app in self.applications.iter_mut().filter(|app| !app.revoked && app.node == home) {
            let has_refuge = app.recovery.as_ref().is_some_and(|node| *node != home);
            if let Some(&Recovery { up_to, .. }) =
                recovery.filter(|it| has_refuge && app.recovery_since <= it.up_to)
            {
                // Another operator's clock may have been ahead of this one's.
                app.recovery_since = up_to;
                begin_stay(app, home.clone(), app.recovery.clone());
                count += 1;
            }
        }
        Ok(count + self.lodge(&home, |app| app.evacuated_from.as_ref() == Some(&home)))
    }

    fn lodge(&mut self, node: &str, is_moved: impl Fn(&Application) -> bool) -> usize {
        let mut count = 0;
        for app in self.applications.iter_mut().filter(|app| !app.revoked && is_moved(app)) {
            let home = app.evacuated_from.take().unwrap_or_else(|| app.node.clone());
            app.evacuated_from = Some(home).filter(|home| home != node);
            relocate(app, node.into());
            count += 1;
        }
        count
    }

    /// The node that a network file lists it under, which an evacuation does not change.
    pub(super) fn usual_home<'a>(&self, app: &'a Application) -> &'a str {
        app.evacuated_from.as_ref().filter(|home| self.node_id(home).is_ok()).unwrap_or(&app.node)
    }

    /// The node's name, if so.
    pub(super) fn may_have_applications(&self, node: NodeId) -> Result<String> {
        let (name, relay_only) = (self.name(node), self.inventory.nodes[node.index()].relay_only);
        ensure!(!relay_only, "{name:?} is `relay_only`, so it cannot have applications");
        Ok(name.into())
    }

    /// Whether the name's present holder is at this node, or has been. A node that lost a race is not in the map.
    pub(crate) fn has_lived_at(&self, name: &str, node: NodeId) -> bool {
        let Some(node) = self.map.nodes.get(node.index()).map(|it| it.name.as_str()) else { return false };
        let application = self.place(name).map(|place| &self.applications[place]);
        application.is_ok_and(|app| {
            !app.revoked
                && (app.node == node || app.moved_from.iter().any(|stay| stay.node == node && !stay.revoked))
        })
    }

    /// Every home, past or present, of the applications that have left this node.
    pub(crate) fn homes_of_those_from(&self, node: NodeId) -> BTreeSet<NodeId> {
        let left = self.applications.iter().filter(|app| self.has_lived_at(&app.name, node));
        let homes = left.flat_map(|app| app.moved_from.iter().map(|stay| &stay.node).chain([&app.node]));
        homes.filter_map(|home| self.node_ids.get(home).copied()).collect()
    }

    /// Those whose node a race has retired. They get no key until they are moved.
    pub fn homeless(&self) -> impl Iterator<Item = &Application> {
        self.applications.iter().filter(|app| !app.revoked && self.node_id(&app.node).is_err())
    }

    pub fn open_stays(&self) -> Vec<OpenStay> {
        let (mut stays, mut witnesses) = (Vec::new(), HashMap::<NodeId, Vec<NodeId>>::new());
        for application in self.applications.iter().filter(|application| !application.revoked) {
            for (place, stay) in application.moved_from.iter().enumerate() {
                let Some(&node) = self.node_ids.get(&stay.node).filter(|_| stay.ceiling.is_none()) else {
                    continue;
                };
                let next = application.moved_from.get(place + 1).map_or(&application.node, |next| &next.node);
                let Some(&next_home) = self.node_ids.get(next) else { continue };
                stays.push(OpenStay {
                    application: application.name.clone(),
                    place,
                    node,
                    next_home,
                    witnesses: witnesses.entry(node).or_insert_with(|| self.witnesses_of(node)).clone(),
                    is_shut_out: stay.revoked || self.map.nodes[node.index()].retired,
                    home: application.node.clone(),
                });
            }
        }
        stays
    }

    pub fn close_stay(&mut self, stay: &OpenStay, ceiling: u64, debt: Option<Debt>) -> Result<()> {
        let place = self.place(&stay.application)?;
        let home = &mut self.applications[place].moved_from[stay.place];
        (home.ceiling, home.debt) = (Some(ceiling), debt);
        Ok(())
    }

    /// This directory may have no bundle for a retired node, and then any node may have been its witness.
    fn witnesses_of(&self, node: NodeId) -> Vec<NodeId> {
        let settings = files::parse(&self.layout.node(self.name(node)).config(), NodeSettings::parse);
        match settings {
            Ok(settings) => settings.witnesses.iter().filter_map(|name| self.node_id(name).ok()).collect(),
            Err(_) => self.nodes_in_service(),
        }
    }
}

pub(super) fn relocate(application: &mut Application, node: String) {
    if application.node != node {
        begin_stay(application, node, application.recovery.clone());
    }
}

pub(super) fn set_recovery(application: &mut Application, recovery: Option<String>) {
    if application.recovery != recovery {
        begin_stay(application, application.node.clone(), recovery);
    }
}

/// The last one ends by way of its recovery site, which may have served it without this directory's knowledge.
pub(super) fn begin_stay(application: &mut Application, node: String, recovery: Option<String>) {
    for next in std::mem::replace(&mut application.recovery, recovery).into_iter().chain([node]) {
        if application.node != next {
            let left = std::mem::replace(&mut application.node, next);
            application.moved_from.push(FormerHome { node: left, ceiling: None, revoked: false, debt: None });
        }
    }
    if application.recovery.is_some() {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        application.recovery_since = unix_ms.max(application.recovery_since.saturating_add(1));
    }
}
