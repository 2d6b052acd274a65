//! What the engine tells operators.

use std::collections::BTreeSet;

use keybraid_config::admin_api::StatusReport;
use keybraid_core::wire::PROTOCOL_VERSION;
use keybraid_core::{Alarm, AlarmSubject, NodeId, Refusal, Role};
use keybraid_store::audit::Event;

use super::{Engine, Job};
use crate::metrics::word;

const RECENT: std::time::Duration = std::time::Duration::from_secs(120);

impl Engine {
    /// All but what only the API sees, which it adds.
    pub(super) fn report(&self) -> StatusReport {
        let config = self.config.clone();
        let mut status = self.machine.status();
        if super::now(self.started).micros < self.leaves_until {
            (status.ready, status.machine.is_serving) = (false, false);
        }
        if self.calls.overloaded > 0 {
            *status.counters.refusals.entry(Refusal::Overloaded).or_default() += self.calls.overloaded;
        }
        let mut mentioned = BTreeSet::from([config.core.id]);
        mentioned.extend(status.links.iter().map(|link| link.peer));
        let recent = self.alarms.iter().filter(|(_, raised)| raised.elapsed() < RECENT);
        let recent_alarms: Vec<Alarm> = recent.map(|(alarm, _)| *alarm).collect();
        mentioned.extend(status.alarms.iter().chain(&recent_alarms).flat_map(|alarm| nodes_of(alarm.about)));
        for stock in &status.stocks {
            mentioned.insert(stock.destination);
            mentioned.extend(stock.paths.iter().flat_map(|(path, _)| path.iter()));
        }
        StatusReport {
            name: config.settings.name.clone(),
            id: config.core.id,
            version: env!("CARGO_PKG_VERSION").into(),
            protocol_version: PROTOCOL_VERSION,
            uptime_s: self.started.elapsed().as_secs_f64(),
            revision: config.revision.clone(),
            certificate_expires_unix_s: config
                .trust
                .first_to_expire(&config.credentials.identity)
                .not_after_unix_s,
            expiring: Vec::new(),
            unconnected: self.peers.unconnected(),
            status,
            names: mentioned.into_iter().map(|node| (node, config.name(node).into())).collect(),
            enc_waits: Default::default(),
            dec_waits: Default::default(),
            timings: None,
            has_stale_bundle: false,
            is_unrecoverable: false,
            backers: self.machine.backers(),
            api_connections: 0,
            issued_bytes: self.calls.issued_bytes,
            refused: Default::default(),
            has_applications: config.directory.applications_here > 0,
            has_new_disk: false,
            is_copying_trail: false,
            is_fetching_entries: false,
            gateway: Default::default(),
            recent_alarms,
            nodes: config.names().len(),
            peer_connections: self.peers.connection_count(),
        }
    }

    /// A node that `runs_on` here has not changed machines: it has only had to wait for a vote.
    pub(super) fn note_role(&self, role: Role, runs_on: bool) {
        match role {
            Role::Waiting if runs_on => {
                tracing::info!("this machine has lost its standby, and asks the voters to let it serve alone")
            }
            Role::Active if runs_on && (self.machine.is_alone() || self.machine.has_heir()) => {
                tracing::info!("this machine carries on without its standby")
            }
            Role::Active if runs_on => tracing::info!("this machine has its standby back, and carries on"),
            _ => tracing::info!("this machine is now {}", word(role)),
        }
        self.disk.submit(Job::Note(Event::new("role", "the node").with("role", word(role))));
    }

    /// Until a witness's second machine votes, the loss of another witness may leave too few to name it.
    pub(super) fn note_voters(&mut self) {
        if self.machine.voting_standbys().eq(self.voting_standbys.iter().copied()) {
            return;
        }
        let before = std::mem::replace(&mut self.voting_standbys, self.machine.voting_standbys().collect());
        for machine in self.voting_standbys.iter().filter(|it| !before.contains(it)) {
            tracing::info!("{:?} now votes in place of its partner", self.config.machine_name(*machine));
        }
    }

    pub(super) fn log_alarm(&mut self, alarm: Alarm, raised: bool) {
        if raised {
            self.alarms.insert(alarm, tokio::time::Instant::now());
        }
        crate::history::log_alarm(&self.config, alarm, raised);
    }
}

fn nodes_of(subject: AlarmSubject) -> [NodeId; 2] {
    match subject {
        AlarmSubject::Link(ends) => [ends.leader, ends.follower],
        AlarmSubject::Node(node) => [node; 2],
    }
}
