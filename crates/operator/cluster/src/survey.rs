//! Finds the editions that a directory has missed. It believes no node's word without a signature.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use keybraid_core::MachineId;
use keybraid_etsi::Request;
use keybraid_node::admin_api::EDITIONS_PATH;
use keybraid_node::config::{EDITION_FILE, Edition, Editions, Revocations};
use keybraid_tls::Trust;

use crate::Operator;
use crate::transaction::is_same_file;

/// A node holds one edition for each side in a race.
const MAX_FROM_A_NODE: usize = 16;

#[derive(Default)]
pub struct Survey {
    /// The directory's own edition does not follow these, and none of them follows another.
    pub missed: Vec<Edition>,
    /// Likewise, but their signers are revoked.
    pub overruled: Vec<Edition>,
    /// By an edition's ID, the machines that have it in force.
    pub(crate) holders: BTreeMap<String, Vec<MachineId>>,
    /// The fingerprint of the certificate of each machine that answered.
    pub(crate) certificates: BTreeMap<MachineId, String>,
    /// The digest of the settings of each.
    pub(crate) settings: BTreeMap<MachineId, String>,
    pub(crate) nodes_asked: usize,
    /// Why each node that did not answer did not.
    pub silent: Vec<anyhow::Error>,
}

impl Survey {
    /// Whether nodes were asked, and none answered.
    pub fn is_unanswered(&self) -> bool {
        self.certificates.is_empty() && !self.silent.is_empty()
    }
}

impl Operator {
    /// Looks in the bundles, which nodes under `up` write to, and unless `offline` asks every node.
    pub async fn survey(&self, offline: bool) -> Result<Survey> {
        let (own, mut survey) = (Editions::read(&self.layout.edition_folder())?, Survey::default());
        let trust = Trust::load([self.layout.ca()])?.without(&self.map.revoked_certs)?;
        let mut found = Vec::new();
        for machine in self.map.machines() {
            let path = self.layout.node(&self.map.machine_name(machine)).folder.join(EDITION_FILE);
            if !is_same_file(&path, &self.layout.edition_folder().join(EDITION_FILE)) {
                found.extend(std::fs::read_to_string(path).ok().and_then(|text| Edition::parse(&text).ok()));
            }
        }
        let reports = if offline { Vec::new() } else { self.statuses().await };
        survey.nodes_asked = self.node_ids().count();
        let mut known: HashSet<String> =
            own.in_force.iter().flat_map(Edition::changes).map(|(id, _)| id.into()).collect();
        for (machine, report) in reports {
            let Ok(report) = report.map_err(|cause| survey.silent.push(cause)) else { continue };
            survey.certificates.insert(machine, report.revision.certificate);
            survey.settings.insert(machine, report.revision.settings);
            let ids = report.revision.editions;
            if let Some(in_force) = ids.first().filter(|_| report.revision.edition > 0) {
                survey.holders.entry(in_force.clone()).or_default().push(machine);
            }
            if !ids.iter().all(|id| known.contains(id)) {
                let reply = self.call_machine(machine, &Request::get(EDITIONS_PATH)).await;
                let mut held: Vec<Edition> =
                    reply.ok().and_then(|reply| reply.json().ok()).unwrap_or_default();
                held.truncate(MAX_FROM_A_NODE);
                // Or one node could hide an edition, by offering it first with a spoilt certificate.
                known.extend(
                    held.iter()
                        .filter(|edition| edition.is_signed_under(&trust))
                        .map(|edition| edition.id().into()),
                );
                found.extend(held);
            }
        }

        let mut revoked = Revocations { certs: self.map.revoked_certs.clone(), ..Default::default() };
        // An expired key could sign anything, under any date. But most nodes took this one in time.
        let is_widely_held = |edition: &Edition| {
            2 * survey.holders.get(edition.id()).map_or(0, Vec::len) > self.map.machines().count()
        };
        found.retain(|edition| {
            edition.has_signer_in(&revoked)
                || edition.is_signed_under(&trust)
                || is_widely_held(edition) && edition.was_signed_under(&trust)
        });
        let believed: Vec<_> = found.iter().filter(|edition| !edition.has_signer_in(&revoked)).collect();
        believed.iter().for_each(|edition| revoked.add(&edition.revocations));
        let (overruled, believed): (Vec<_>, Vec<_>) =
            found.into_iter().partition(|edition| edition.has_signer_in(&revoked));

        let mut news = Editions { in_force: own.in_force, aside: Vec::new() };
        believed.into_iter().for_each(|edition| news.set_aside(edition));
        for edition in overruled {
            if news.is_news(&edition) && !survey.overruled.iter().any(|seen| seen.id() == edition.id()) {
                survey.overruled.push(edition);
            }
        }
        // A pull that was interrupted has already taken these.
        news.aside.retain(|edition| !own.aside.iter().any(|taken| taken.id() == edition.id()));
        Ok(Survey { missed: news.aside, ..survey })
    }
}
