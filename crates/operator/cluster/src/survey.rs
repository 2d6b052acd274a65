//! Finds the editions that a directory has missed. It believes no node's word without a signature.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use keybraid_config::admin_api::{AWAITED_PATH, EDITIONS_PATH};
use keybraid_config::{
    EDITION_FILE, Edition, Editions, Head, MAX_EDITIONS, NetworkMap, Revocations, Vouched,
};
use keybraid_core::{AlarmKind, MachineId, NodeId};
use keybraid_etsi::{Endpoint, Request};
use keybraid_tls::{Trust, api_client_of_strangers};

use crate::Operator;
use crate::deployment::SkipCallers;
use crate::operator::{CALL_LIMIT, NODES_AT_ONCE};
use crate::recoveries::Recoveries;
use crate::snapshot::Snapshot;
use crate::transaction::is_same_file;
use crate::unknown_editions::ask_about;
use crate::urgent::Urgent;

#[derive(Default)]
pub struct Survey {
    /// The directory's own edition does not follow these, and none of them follows another.
    pub missed: Vec<Edition>,
    /// Likewise, but their signers are revoked, or have expired.
    pub overruled: Vec<Edition>,
    /// The IDs of the latter.
    pub(crate) expired: HashSet<String>,
    /// Those of them with revocations that the directory lacks. No machine would take these from another any more.
    pub(crate) stranded: Vec<Edition>,
    /// Machines have these in force, although they lack the approvals that the directory's rule asks for. They may have
    /// raced with that rule, or be one operator's forgeries, so they hold up no change.
    pub unapproved: Vec<Edition>,
    /// Where approvals are needed, what single operators have revoked since. It holds up no change.
    pub(crate) revoked_alone: Vec<Edition>,
    /// The IDs of those overruled that an operator of this network did sign. Anyone can show a revoked certificate.
    pub(crate) genuine: HashSet<String>,
    /// By an edition's ID, the machines that have it in force.
    pub(crate) holders: BTreeMap<String, Vec<MachineId>>,
    /// What any of the machines that answered holds revoked.
    pub(crate) enforced: Revocations,
    /// The fingerprint of the certificate of each machine that answered.
    pub(crate) certificates: BTreeMap<MachineId, String>,
    /// Those whose key is in a PKCS#11 token.
    pub(crate) in_tokens: std::collections::BTreeSet<MachineId>,
    /// The digest of the settings of each.
    pub(crate) settings: BTreeMap<MachineId, String>,
    pub(crate) recoveries: Recoveries,
    /// Some machine has yet to fetch a moved master's tokens.
    pub awaits_tokens: bool,
    pub(crate) skip_callers: SkipCallers,
    /// The longest that any key at each node may have.
    pub(crate) lifetimes_s: BTreeMap<NodeId, u64>,
    /// The nodes that are ready to serve.
    pub ready: BTreeSet<NodeId>,
    /// By a gateway's machine, those that have yet to copy other operators' keys from it.
    pub(crate) awaited_books: BTreeMap<String, Vec<MachineId>>,
    /// Machines await these, and neither this directory nor any machine that answered has their editions.
    pub(crate) lost_heads: Vec<Head>,
    pub(crate) nodes_asked: usize,
    /// Why each node that did not answer did not.
    pub silent: Vec<anyhow::Error>,
}

impl Survey {
    /// What `pull` must take before the directory makes a change.
    pub fn untaken(&self) -> Vec<Edition> {
        [&self.missed[..], &self.stranded].concat()
    }

    pub fn has_heard(&self, machine: MachineId) -> bool {
        self.certificates.contains_key(&machine)
    }

    /// Whether some machine that answered does not have this edition in force.
    pub fn lacks(&self, edition: &Edition) -> bool {
        self.holders.get(edition.id()).map_or(0, Vec::len) < self.certificates.len()
    }

    /// Whether nodes were asked, and none answered.
    pub fn is_unanswered(&self) -> bool {
        self.certificates.is_empty() && !self.silent.is_empty()
    }
}

impl Operator {
    /// With any CAs that the silent machines' editions introduce, and any keys that they approve, since those machines may have
    /// moved to one. `None` if there are none.
    pub(crate) async fn with_new_identities(&self, survey: &Survey) -> Result<Option<Self>> {
        let (revoked, before) = (Revocations::of(&self.map, &[]), self.cas.without(&self.map.revoked_certs)?);
        let tls = api_client_of_strangers(&self.layout.operator().read()?.credentials()?, &before)?;
        let ask = async |machine: MachineId| {
            let url = self.map.nodes[machine.node.index()].url_of(machine.side)?;
            let (endpoint, request) = (Endpoint::new(url, tls.clone()).ok()?, Request::get(EDITIONS_PATH));
            let reply = tokio::time::timeout(CALL_LIMIT, endpoint.send(&request)).await.ok()?.ok()?;
            Some((machine, reply.json::<Vec<Edition>>().ok()?.into_iter().next()?))
        };
        let silent = self.map.machines().filter(|machine| !survey.certificates.contains_key(machine));
        let shown: Vec<_> = stream::iter(silent).map(ask).buffered(NODES_AT_ONCE).collect().await;
        let shown = BTreeMap::from_iter(shown.iter().flatten().map(|it| (it.1.id(), it)));
        let own = self.layout.editions()?;
        let after = shown.values().fold(before.clone(), |trust, (_, edition)| {
            edition.leads_on_from(own.network(), &trust, &revoked)
        });
        let mut map = self.map.clone();
        if let Some(rule) = &mut map.approvals {
            let unpinned = NetworkMap { approvals: None, ..self.map.clone() };
            let unpinned = Self::trusting(self.layout.clone(), unpinned, after.clone())?;
            for (machine, edition) in
                shown.values().filter(|(_, it)| own.is_news(it) && it.was_signed_under(&after))
            {
                if rule.lacking(edition.signers(), &revoked.certs) == 0
                    && let Ok((_, files)) = unpinned.fetch_from(*machine, edition.id()).await
                {
                    let new = Snapshot::of(&files)?;
                    for machine in new.map.machines() {
                        let keys = new.inventory.machine(machine).keys().cloned();
                        let name = new.map.machine_name(machine);
                        let pinned = new
                            .map
                            .approvals
                            .as_ref()
                            .map(|it| it.machines.get(&name).cloned().unwrap_or_default());
                        rule.machines
                            .entry(name)
                            .or_default()
                            .extend(pinned.unwrap_or_else(|| keys.collect()));
                    }
                }
            }
        }
        let is_same = after.ca_roles() == before.ca_roles() && after.authorities() == before.authorities();
        let is_same = is_same && map.approvals == self.map.approvals;
        (!is_same).then(|| Self::trusting(self.layout.clone(), map, after)).transpose()
    }

    async fn lost_heads(&self, behind: Vec<MachineId>, own: &Editions, missed: &[Edition]) -> Vec<Head> {
        let ask =
            async |machine| self.call_machine(machine, &Request::get(AWAITED_PATH)).await.ok()?.json().ok();
        let awaited: Vec<Option<Vec<Head>>> =
            stream::iter(behind).map(ask).buffered(NODES_AT_ONCE).collect().await;
        let is_lost = |head: &Head| {
            let trust = head.leads_on_from(own.network(), &self.cas, &Revocations::default());
            head.was_signed_under(&trust)
                && !head.signer().is_revoked(&self.map.revoked_certs)
                && !own.all().chain(missed).any(|edition| edition.covers(head))
        };
        let lost = awaited
            .into_iter()
            .flatten()
            .flat_map(|heads| heads.into_iter().take(MAX_EDITIONS))
            .filter(is_lost);
        BTreeMap::from_iter(lost.map(|head| (head.id.clone(), head))).into_values().collect()
    }

    /// Looks in the bundles, which nodes under `up` write to, and unless `offline` asks every node.
    pub async fn survey(&self, offline: bool) -> Result<Survey> {
        let (own, mut survey) = (self.layout.editions()?, Survey::default());
        let mut revoked = Revocations::of(&self.map, &[]);
        let (cas, listed) = (Trust::load([self.layout.ca()])?, revoked.clone());
        let trust = cas.without(&self.map.revoked_certs)?;
        // Its signer may have expired or left the list since. Each approver is shown what it revokes.
        let is_alone =
            |edition: &Edition| self.map.approvals.is_some() && edition.only_revokes_applications();
        let is_trusted = |edition: &Edition| {
            edition.is_signed_under(&trust)
                || is_alone(edition) && edition.was_signed_under(&trust)
                || edition.is_signed_under(&edition.leads_on_from(own.network(), &trust, &listed))
        };
        let mut found = Vec::new();
        for machine in self.map.machines() {
            let path = self.layout.node(&self.map.machine_name(machine)).folder.join(EDITION_FILE);
            if !is_same_file(&path, &self.layout.edition_folder().join(EDITION_FILE)) {
                found.extend(std::fs::read_to_string(path).ok().and_then(|text| Edition::parse(&text).ok()));
            }
        }
        let reports = if offline { Vec::new() } else { self.statuses().await };
        survey.nodes_asked = self.node_ids().count();
        let mut known: HashSet<String> = own.in_force.iter().map(|own| own.id().into()).collect();
        known.extend(own.in_force.iter().flat_map(Edition::deltas).map(|delta| delta.after().into()));
        let history: HashSet<&str> = own.all().flat_map(Edition::changes).map(|(id, _)| id).collect();
        let (mut is_own_held, mut behind) = (false, Vec::new());
        let shown = reports.iter().filter_map(|(machine, report)| {
            Some((*machine, report.as_ref().ok()?.revision.editions.as_slice()))
        });
        let ask = async |machine| {
            let mut held: Vec<Edition> =
                self.call_machine(machine, &Request::get(EDITIONS_PATH)).await?.json()?;
            held.truncate(MAX_EDITIONS);
            Ok(held)
        };
        // Or one node could hide an edition, by offering it first with a spoilt certificate.
        let vouched = |held: &Result<Vec<Edition>>| {
            held.iter().flatten().filter(|it| is_trusted(it)).map(|it| it.id().into()).collect()
        };
        let mut answers = ask_about(&Vec::from_iter(shown), known, ask, vouched).await;
        for (machine, report) in reports {
            // One that has something that this directory lacks counts as silent unless it says what.
            let said =
                report.and_then(|it| Ok((it, answers.remove(&machine).transpose()?.unwrap_or_default())));
            let Ok((report, held)) = said.map_err(|cause| survey.silent.push(cause)) else { continue };
            for name in report.gateway.awaited_books {
                survey.awaited_books.entry(name).or_default().push(machine);
            }
            behind.extend(
                report.status.alarms.iter().any(|it| it.kind == AlarmKind::ConfigBehind).then_some(machine),
            );
            survey.awaits_tokens |= !report.status.awaited_tokens.is_empty();
            survey.skip_callers.hear(machine.node, report.status.skip_callers);
            survey.lifetimes_s.extend(report.status.longest_lifetime_s.map(|it| (machine.node, it)));
            survey.ready.extend(report.status.ready.then_some(machine.node));
            survey.recoveries.hear(machine.node, &report.status.recoveries);
            survey.in_tokens.extend(report.revision.is_in_token.then_some(machine));
            survey.certificates.insert(machine, report.revision.certificate);
            survey.settings.insert(machine, report.revision.settings);
            let ids = report.revision.editions;
            if let Some(in_force) = ids.first().filter(|_| report.revision.edition > 0) {
                survey.holders.entry(in_force.clone()).or_default().push(machine);
            }
            is_own_held |= own.in_force.iter().any(|own| ids.iter().any(|id| id == own.id()));
            for edition in held.iter().filter(|it| history.contains(it.id()) || is_trusted(it)) {
                survey.enforced.add(&edition.revocations);
            }
            found.extend(held);
        }
        own.in_force.iter().filter(|_| is_own_held).for_each(|own| survey.enforced.add(&own.revocations));

        // An expired key could sign anything, under any date. But most nodes took this one in time.
        let is_widely_held = |edition: &Edition| {
            2 * survey.holders.get(edition.id()).map_or(0, Vec::len) > self.map.machines().count()
        };
        let is_signed_under = |edition: &Edition, trust: &Trust, revoked: &Revocations| {
            edition.is_signed_under(trust) || {
                let trust = edition.leads_on_from(own.network(), trust, revoked);
                edition.is_signed_under(&trust)
                    || (is_widely_held(edition) || is_alone(edition)) && edition.was_signed_under(&trust)
            }
        };
        // As it would be had nobody been revoked, by a key, a CRL or the loss of a CA's role.
        let nothing = Revocations::default();
        let ever = own.in_force.iter().fold(cas.without_lists()?, |cas, own| own.widen(cas, &nothing));
        let is_genuine = |edition: &Edition| is_signed_under(edition, &ever, &nothing);

        let sent_ahead = Urgent::read(&self.layout)?.ids;
        found.retain(|edition| sent_ahead.iter().all(|id| id != edition.id()));
        found.retain(|edition| own.in_force.as_ref().is_none_or(|own| !own.supersedes(edition)));
        // Or the next approved change would build on it unseen. But most nodes may have come to another rule.
        if let Some(rule) = &self.map.approvals {
            let lacks_approval = |it: &mut Edition| {
                rule.lacking(it.signers(), &nothing.certs) > 0
                    && !it.only_revokes_applications()
                    && !is_widely_held(it)
            };
            let is_held = |it: &Edition| {
                survey.holders.contains_key(it.id())
                    && it.was_signed_under(&trust)
                    && !it.has_signer_in(&listed)
            };
            let unapproved = found.extract_if(.., lacks_approval).filter(is_held);
            survey.unapproved =
                BTreeMap::from_iter(unapproved.map(|it| (it.id().to_owned(), it))).into_values().collect();
        }
        let (believed, mut overruled): (Vec<_>, Vec<_>) =
            found.into_iter().partition(|edition| is_signed_under(edition, &trust, &listed));
        believed.iter().for_each(|edition| revoked.add(&edition.revocations));
        let (also, believed): (Vec<_>, Vec<_>) =
            believed.into_iter().partition(|edition| edition.has_signer_in(&revoked));
        overruled.extend(also);
        let revokes_more = |edition: &Edition| {
            own.all().all(|own| edition.revocations.check_kept_by(&own.revocations).is_err())
        };
        // Some machine will take no edition that does not follow it, or enforces a revocation that only it has.
        let has_expired = |edition: &Edition| {
            (survey.holders.contains_key(edition.id()) || revokes_more(edition))
                && !edition.has_signer_in(&revoked)
                && edition.was_signed_under(&edition.leads_on_from(own.network(), &trust, &listed))
        };
        survey.expired = overruled.iter().filter(|it| has_expired(it)).map(|it| it.id().into()).collect();
        let is_genuine = |edition: &Edition| is_genuine(edition) || has_expired(edition);
        let is_known = |edition: &Edition| edition.has_signer_in(&revoked) || is_genuine(edition);
        if let Some(edition) = overruled.iter().find(|edition| is_widely_held(edition) && !is_known(edition))
        {
            bail!(
                "nothing was changed, since most nodes have {edition}, under a CA that this directory does not trust \
                 for operators. If that is right, copy ca.pem here from a directory that is up to date, and run `pull`"
            );
        }
        overruled.retain(is_known);
        // One with the same ID may have come with a spoilt certificate.
        overruled.sort_by_cached_key(|edition| !is_genuine(edition));
        let genuine =
            overruled.iter().filter(|edition| is_genuine(edition)).map(|it| it.id().into()).collect();

        let mut news = Editions { in_force: own.in_force.clone(), ..Editions::default() };
        believed.into_iter().for_each(|edition| news.set_aside(edition));
        for edition in overruled {
            if news.is_news(&edition) && !survey.overruled.iter().any(|seen| seen.id() == edition.id()) {
                survey.overruled.push(edition);
            }
        }
        let is_stranded = |it: &&Edition| survey.expired.contains(it.id()) && revokes_more(it);
        survey.stranded = survey.overruled.iter().filter(is_stranded).cloned().collect();
        // A pull that was interrupted has already taken these.
        news.aside.retain(|edition| !own.aside.iter().any(|taken| taken.id() == edition.id()));
        let (revoked_alone, missed): (_, Vec<_>) = news.aside.into_iter().partition(is_alone);
        let lost_heads = self.lost_heads(behind, &own, &missed).await;
        Ok(Survey { missed, revoked_alone, genuine, lost_heads, ..survey })
    }
}
