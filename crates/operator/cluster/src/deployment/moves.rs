//! Moving an application, and recording when its old node has stopped issuing keys to it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::SystemTime;

use anyhow::{Result, ensure};
use keybraid_config::{Application, FormerHome, NodeSettings};
use keybraid_core::NodeId;

use super::Deployment;
use super::apply::home_of;
use crate::{Finding, files};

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
    /// Its recovery node there.
    pub refuge: Option<NodeId>,
}

/// By node, how many applications go there.
pub type Lodged = BTreeMap<String, usize>;

impl Deployment {
    /// It keeps its certificates and its terms. Moving it to where it is served changes nothing.
    pub fn move_application(&mut self, name: &str, node: NodeId) -> Result<()> {
        self.set_by_command(home_of(name), true);
        self.rehouse(name, node)
    }

    pub(super) fn rehouse(&mut self, name: &str, node: NodeId) -> Result<()> {
        let (place, node) = (self.place(name)?, self.may_have_applications(node)?);
        ensure!(!self.applications[place].revoked, "{name:?} is revoked; `enrol` it again instead");
        self.send_to(place, node);
        self.applications[place].evacuated_from = None;
        Ok(())
    }

    /// Moves all that a node serves or is the home of, for the time being. Returns how many go to each node.
    ///
    /// A client knows its recovery node's address. So an application that is served there stays there, and one whose
    /// recovery node is among `standing_in` goes there.
    pub fn evacuate(&mut self, from: NodeId, to: NodeId, standing_in: &BTreeSet<NodeId>) -> Result<Lodged> {
        let (from, to) = (self.name(from).to_owned(), self.may_have_applications(to)?);
        ensure!(from != to, "{from:?} cannot be evacuated to itself");
        Ok(self.lodge(|this, app| {
            let stands_in = |node: &&str| this.node_id(node).is_ok_and(|it| standing_in.contains(&it));
            match this.served_at(app) {
                node if node != from => (app.node == from).then(|| node.into()),
                _ => Some(refuge_of(app).filter(stands_in).unwrap_or(&to).into()),
            }
        }))
    }

    /// Undoes that, wherever they have been evacuated to since, and any recovery of their home.
    pub fn bring_back(&mut self, home: NodeId) -> Result<Lodged> {
        let home = self.may_have_applications(home)?;
        Ok(self.lodge(|this, app| {
            let belongs = app.node == home || this.usual_home(app) == home;
            (belongs && (this.served_at(app) != home || app.node != home)).then(|| home.clone())
        }))
    }

    fn lodge(&mut self, destination: impl Fn(&Self, &Application) -> Option<String>) -> Lodged {
        let mut lodged = Lodged::new();
        for place in 0..self.applications.len() {
            let app = &self.applications[place];
            let Some(node) = destination(self, app).filter(|_| !app.revoked) else { continue };
            self.applications[place].evacuated_from =
                Some(self.usual_home(app).to_owned()).filter(|home| *home != node);
            *lodged.entry(node.clone()).or_default() += 1;
            self.send_to(place, node);
        }
        lodged
    }

    fn send_to(&mut self, place: usize, node: String) {
        let recovered = self.recovery_of(&self.applications[place]);
        let stamp = self.next_stamp().max(recovered.map_or(0, |up_to| up_to.saturating_add(1)));
        let app = &mut self.applications[place];
        if app.node != node || recovered.is_some() {
            begin_stay(app, node, app.recovery.clone(), stamp);
        }
    }

    /// Its recovery node if the machines have said that it went there, and otherwise its home.
    pub(super) fn served_at<'a>(&self, app: &'a Application) -> &'a str {
        refuge_of(app).filter(|_| self.recovery_of(app).is_some()).unwrap_or(&app.node)
    }

    /// The highest stamp that a recovery covers, if it covers the application's present stay.
    fn recovery_of(&self, app: &Application) -> Option<u64> {
        let (home, refuge) = (self.node_ids.get(&app.node)?, self.node_ids.get(refuge_of(app)?)?);
        self.recoveries.up_to(*home, *refuge).filter(|up_to| app.recovery_since <= *up_to)
    }

    /// Nodes compare the stamps of all of a site's applications, and any operator's clock may have been ahead.
    pub(super) fn next_stamp(&self) -> u64 {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        unix_ms.max(self.last_stamp.saturating_add(1))
    }

    /// Ends every edit and merge, so that nothing sends an application to a node that is retired.
    pub(super) fn leave_retired_nodes(&mut self) {
        let (stamp, nodes) = (self.next_stamp(), &self.map.nodes);
        let retired = BTreeSet::from_iter(nodes.iter().filter(|it| it.retired).map(|it| &it.name));
        for app in self.applications.iter_mut().filter(|app| !app.revoked) {
            app.evacuated_from.take_if(|home| retired.contains(home));
            if let Some(node) = app.recovery.as_ref().filter(|node| retired.contains(node)) {
                let name = &app.name;
                self.unsaved
                    .kept
                    .push(format!("leave {name:?} with no recovery node, since {node:?} is retired"));
                set_recovery(app, None, stamp);
            }
        }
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

    /// Whether the node may have served the name's present holder. A node that lost a race is not in the map.
    pub(crate) fn has_lived_at(&self, name: &str, node: NodeId) -> bool {
        self.place(name).is_ok_and(|place| self.homes_of(&self.applications[place]).any(|it| it == node))
    }

    /// Every node that may have served an application which is not revoked.
    pub(crate) fn all_homes(&self) -> BTreeSet<NodeId> {
        self.applications.iter().flat_map(|app| self.homes_of(app)).collect()
    }

    /// The same, for the applications that this node may have served.
    pub(crate) fn homes_of_those_from(&self, node: NodeId) -> BTreeSet<NodeId> {
        let left = self.applications.iter().filter(|app| self.homes_of(app).any(|it| it == node));
        left.flat_map(|app| self.homes_of(app)).collect()
    }

    /// A recovery needs no operator, so its node counts at any time.
    fn homes_of<'a>(&'a self, app: &'a Application) -> impl Iterator<Item = NodeId> + 'a {
        let former = app.moved_from.iter().filter(|stay| !stay.revoked).map(|stay| &stay.node);
        let all = former.chain([&app.node]).chain(&app.recovery).filter(|_| !app.revoked);
        all.filter_map(|home| self.node_ids.get(home).copied())
    }

    /// Those whose node a race has retired. They get no key until they are moved.
    pub fn homeless(&self) -> impl Iterator<Item = &Application> {
        self.applications.iter().filter(|app| !app.revoked && self.node_id(&app.node).is_err())
    }

    pub fn open_stays(&self) -> Vec<OpenStay> {
        self.stays(|stay| stay.ceiling.is_none())
    }

    /// Those that have their ceilings, but whose tokens a later home would await from that node alone.
    pub fn stays_without_recorders(&self) -> Vec<OpenStay> {
        let mut stays = self.stays(|stay| stay.ceiling.is_some() && stay.recorders.is_none());
        stays.retain(|stay| !stay.is_shut_out);
        stays
    }

    fn stays(&self, is_wanted: impl Fn(&FormerHome) -> bool) -> Vec<OpenStay> {
        let (mut stays, mut witnesses) = (Vec::new(), HashMap::<NodeId, Vec<NodeId>>::new());
        for application in self.applications.iter().filter(|application| !application.revoked) {
            for (place, stay) in application.moved_from.iter().enumerate() {
                let Some(&node) = self.node_ids.get(&stay.node).filter(|_| is_wanted(stay)) else {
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
                    refuge: refuge_of(application).and_then(|it| self.node_ids.get(it).copied()),
                });
            }
        }
        stays
    }

    pub fn close_stay(&mut self, stay: &OpenStay, ceiling: u64, finding: &Finding) -> Result<()> {
        let (place, node) = (self.place(&stay.application)?, self.name(stay.node));
        let line = match self.applications[place].moved_from[stay.place].ceiling {
            None => format!("vouch that node {node:?} has stopped"),
            Some(_) => format!("let the recorders of node {node:?} stand in for it"),
        };
        self.unsaved.vouched.extend(finding.is_vouched.then_some(line));
        let home = &mut self.applications[place].moved_from[stay.place];
        if home.ceiling.is_none() {
            (home.ceiling, home.debt) = (Some(ceiling), finding.debt);
        }
        home.recorders = finding.recorders.clone();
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

/// Its recovery node, unless it lives there.
pub(super) fn refuge_of(application: &Application) -> Option<&str> {
    application.recovery.as_deref().filter(|node| *node != application.node)
}

/// The highest `recovery_since`.
pub(crate) fn last_stamp(applications: &[Application]) -> u64 {
    applications.iter().map(|app| app.recovery_since).max().unwrap_or(0)
}

pub(super) fn relocate(application: &mut Application, node: String, stamp: u64) {
    if application.node != node {
        begin_stay(application, node, application.recovery.clone(), stamp);
    }
}

pub(super) fn set_recovery(application: &mut Application, recovery: Option<String>, stamp: u64) {
    if application.recovery != recovery {
        begin_stay(application, application.node.clone(), recovery, stamp);
    }
}

/// The last one ends by way of its recovery site, which may have served it without this directory's knowledge.
pub(super) fn begin_stay(application: &mut Application, node: String, recovery: Option<String>, stamp: u64) {
    let by_way_of = std::mem::replace(&mut application.recovery, recovery);
    let stays = application.moved_from.len();
    pass_through(application, by_way_of.into_iter().chain([node]));
    // A home that has not heard of the recovery node would serve on beside it. So it must testify, as after a move.
    if application.moved_from.len() == stays && refuge_of(application).is_some() {
        end_stay(application);
    }
    if application.recovery.is_some() {
        application.recovery_since = stamp;
    }
}

pub(super) fn pass_through(application: &mut Application, nodes: impl IntoIterator<Item = String>) {
    for next in nodes {
        if application.node != next {
            end_stay(application);
            application.node = next;
        }
    }
}

pub(super) fn end_stay(application: &mut Application) {
    let node = application.node.clone();
    application.moved_from.push(FormerHome {
        node,
        ceiling: None,
        revoked: false,
        debt: None,
        recorders: None,
    });
}
