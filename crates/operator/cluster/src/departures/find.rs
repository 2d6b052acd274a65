//! Finds the machines that are in force somewhere, and that the directory leaves out.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::Result;
use futures_util::future::join_all;
use keybraid_config::admin_api::EDITIONS_PATH;
use keybraid_config::{Edition, NetworkMap, NodeSettings};
use keybraid_core::MachineId;
use keybraid_etsi::Request;

use super::{Departure, Departures, Kind};
use crate::snapshot::Snapshot;
use crate::{Bundle, Deployment, Operator, Placement, Staged, Survey};

impl Departures {
    /// Compares the edited directory with its last edition, and with each earlier one that a node has in force.
    pub async fn find(deployment: &Deployment, staged: Option<&Staged>, survey: &Survey) -> Result<Self> {
        let (root, own) = (deployment.layout.root(), deployment.edition());
        let Some(last) = own else { return Ok(Self::default()) };
        let newest = staged.and_then(|staged| staged.edition.as_ref()).unwrap_or(last);
        let mut known = Vec::from_iter(deployment.last_saved_snapshot()?);
        let saved = Vec::from_iter(known.iter().flat_map(|saved| saved.map.machines()));
        known.extend(deployment.losers()?.into_iter().map(|loser| loser.held));
        known.extend(earlier_in_force(deployment, newest, survey).await?);
        let mut found = BTreeMap::new();
        for then in &known {
            let gone =
                Vec::from_iter(then.map.machines().filter_map(|it| Some((it, kind(deployment, then, it)?))));
            let Some(former) = (!gone.is_empty()).then(|| Operator::with_map(root, then.map.clone())) else {
                continue;
            };
            let former = Rc::new(former?);
            for &(machine, kind) in &gone {
                let certificate = then.certificate(machine);
                let is_revoked = |revoked| certificate.as_ref().is_some_and(|own| own.is_revoked(revoked));
                let has_partner = then.map.nodes[machine.node.index()].standby.is_some();
                let is_signed =
                    deployment.editions.all().any(|it: &Edition| is_revoked(&it.revocations.certs));
                let settings = then.file(machine, Bundle::config).and_then(|it| NodeSettings::parse(it).ok());
                let departure = Departure {
                    has_witnesses: settings.is_some_and(|it| !it.witnesses.is_empty()),
                    machine,
                    kind,
                    former: former.clone(),
                    replacements: then.inventory.machine(machine).replacements,
                    shown: None,
                    report: None,
                    doubt: None,
                    has_answered: survey.certificates.contains_key(&machine),
                    is_stray: kind == Kind::Unpaired && !is_signed && !saved.contains(&machine),
                    runs_in_place: deployment.inventory.placement == Placement::Loopback,
                    is_signed,
                    awaits_keys: Cell::new(false),
                    has_spread: is_revoked(&survey.enforced.certs),
                    survivor: Some(machine.partner())
                        .filter(|it| has_partner && gone.iter().all(|(other, _)| other != it)),
                };
                found.entry(former.describe(machine)).or_insert(departure);
            }
        }
        let asked = join_all(found.into_values().map(|departure| departure.ask(deployment))).await;
        Ok(Self {
            all: asked.into_iter().flatten().collect(),
            known,
            awaited_books: survey.awaited_books.clone(),
        })
    }
}

/// The editions before the directory's last that some machine has in force.
async fn earlier_in_force(
    deployment: &Deployment,
    newest: &Edition,
    survey: &Survey,
) -> Result<Vec<Snapshot>> {
    let (root, last) = (deployment.layout.root(), deployment.edition().map(Edition::id));
    let (mut operator, mut of_revoked) = (Operator::open(root)?, None);
    // A replaced machine may be the only one that runs, and it is not asked with the rest.
    if survey.is_unanswered() && deployment.machines().iter().any(|(_, replacements)| *replacements > 0) {
        operator =
            Operator::with_map(root, NetworkMap { revoked_certs: Default::default(), ..operator.map })?;
        of_revoked = Some(operator.survey(false).await?);
    }
    let (survey, mut held) = (of_revoked.as_ref().unwrap_or(survey), Vec::new());
    for (id, _) in newest.changes().filter(|(id, _)| Some(*id) != last && survey.holders.contains_key(*id)) {
        // A node that cannot say is left behind, and the change goes on.
        held.extend(operator.fetch(survey, id).await.and_then(|files| Snapshot::of(&files)).ok());
    }
    Ok(held)
}

/// How a machine of `then` is missing from the directory, if it is.
fn kind(deployment: &Deployment, then: &Snapshot, machine: MachineId) -> Option<Kind> {
    let (was, record) = (&then.map.nodes[machine.node.index()], then.inventory.machine(machine));
    let is_revoked =
        then.certificate(machine).is_some_and(|own| own.is_revoked(&deployment.map.revoked_certs));
    match deployment.map.nodes.get(machine.node.index()).filter(|node| node.name == was.name && !node.retired)
    {
        None => Some(Kind::Retired),
        Some(node) if node.url_of(machine.side).is_none() => Some(Kind::Unpaired),
        Some(_) => {
            let now = deployment.inventory.machine(machine);
            // A race can shut a machine out, and leave its successor unknown here.
            let is_shut_out = |map: &NetworkMap| now.keys().all(|key| map.revoked_certs.contains(key));
            let has_no_successor = is_shut_out(&deployment.map) && !is_shut_out(&then.map);
            (is_revoked
                && (now.replacements != record.replacements || now.host != record.host || has_no_successor))
                .then_some(Kind::Replaced)
        }
    }
}

impl Departure {
    /// `None` if its successor answers in its place.
    async fn ask(self, deployment: &Deployment) -> Option<Self> {
        let Ok(shown) = self.former.certificate_of(self.machine).await else {
            let doubt = if self.has_spread {
                None
            } else {
                self.former.check_is_dead(self.machine, self.survivor).await.err()
            };
            return Some(Self { doubt: doubt.map(|cause| cause.to_string()), ..self });
        };
        if self.kind == Kind::Replaced && !shown.is_revoked(&deployment.map.revoked_certs) {
            return None;
        }
        let Ok(report) = self.former.machine_status(self.machine).await else {
            return Some(Self { shown: Some(shown), ..self });
        };
        let held = self.former.call_machine(self.machine, &Request::get(EDITIONS_PATH)).await;
        let held: Vec<Edition> = held.ok().and_then(|reply| reply.json().ok()).unwrap_or_default();
        let node = &self.former.map.nodes[self.machine.node.index()].name;
        let mut revoked = held.iter().map(|edition| &edition.revocations);
        let has_heard = revoked.any(|it| shown.is_revoked(&it.certs) || it.nodes.contains(node));
        Some(Self {
            has_spread: self.has_spread || has_heard,
            report: Some(report),
            shown: Some(shown),
            ..self
        })
    }
}
