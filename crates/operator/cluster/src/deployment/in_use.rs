//! The certificates that are really in use, which may not be the directory's, and whom an edit would cut off.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use keybraid_config::admin_api::{CallerRecord, CertificatesReport};
use keybraid_core::MachineId;
use keybraid_model::first_lines;
use keybraid_tls::{Identity, Role, Trust, key_id, read_pem};

use super::Deployment;
use super::holder::Holder;
use crate::{Operator, Survey};

impl Deployment {
    /// Takes in each certificate that was renewed on its node, so that no later change puts the older
    /// one back, and `replace` revokes it. Returns a line for each.
    pub async fn take_renewals(&mut self, survey: &Survey) -> Result<Vec<String>> {
        self.running.clone_from(&survey.settings);
        self.unsaved.in_tokens.clone_from(&survey.in_tokens);
        let (mut lines, mut opened) = (Vec::new(), None);
        for (&machine, fingerprint) in &survey.certificates {
            let holder = Holder::Node(machine);
            let Some(ours) = self.certificate_of(&holder)? else { continue };
            let record = self.inventory.machine(machine);
            if ours.fingerprint == *fingerprint || !record.has_had(&ours) {
                // One that was put in the bundle by hand is the newer.
                if !record.has_had(&ours) {
                    self.note(&holder, &ours.to_pem())?;
                    self.inventory.machine_mut(machine).fingerprints.insert(fingerprint.clone());
                }
                continue;
            }
            let operator = match &opened {
                Some(operator) => operator,
                None => opened.insert(Operator::open(self.layout.root())?),
            };
            let Ok(shown) = operator.certificate_of(machine).await else { continue };
            let files = self.files_of(&holder);
            let has_other_key =
                read_pem(&files.key).and_then(|key| key_id(&key)).is_ok_and(|id| id != shown.key_id);
            // A machine gives up no key in a token for one in a file.
            let is_refused = ours.key_id != shown.key_id
                && survey.in_tokens.contains(&machine)
                && !shown.is_revoked(&self.map.revoked_certs)
                && (operator.certificate_reports(|it| *it == machine).await.values())
                    .any(|held| !held.key_ids.contains(&ours.key_id));
            let is_renewed = record.was_renewed_in_place(&shown, &ours);
            if is_renewed || is_refused {
                self.note(&holder, &shown.to_pem())?;
                if has_other_key {
                    self.unsaved.removals.push(files.key);
                }
                self.unsaved.files.push((files.cert, shown.to_pem().into()));
                lines.push(match is_renewed {
                    true => format!("Kept the certificate that {shown} was given on its own machine."),
                    false => format!(
                        "{shown} has its key in a token, so it keeps its certificate. Dropped the one that was made \
                         while it did not answer: run `renew --node {}`.",
                        shown.name
                    ),
                });
                self.unsaved.renewed_in_place.insert(machine, shown);
            }
        }
        Ok(lines)
    }

    /// Asks the nodes who calls them and which keys they hold, for a revocation or an edit of the certificates or CAs.
    /// With a survey, it asks only those that answered it.
    pub async fn ask_what_is_in_use(&mut self, survey: Option<&Survey>) -> Result<()> {
        let is_asked = |machine: &MachineId| survey.is_none_or(|it| it.certificates.contains_key(machine));
        self.unsaved.in_use = Operator::shared(&self.layout)?.certificate_reports(is_asked).await;
        Ok(())
    }

    /// Whether the edits do, be it by a command, a file or by hand.
    pub fn revokes_an_application(&self) -> bool {
        let signed = |name| self.edition().and_then(|last| last.revocations.applications.get(name).copied());
        self.edition().is_some()
            && self.applications.iter().any(|app| app.times_revoked() > signed(&app.name).unwrap_or(0))
    }

    /// Asks each node that the edits retire whether a key of its can still be waiting. Its slaves' nodes cannot tell.
    pub async fn note_keys_left_behind(&mut self, survey: &Survey) -> Result<()> {
        let answered = BTreeSet::from_iter(survey.certificates.keys().map(|machine| machine.node));
        for node in answered {
            if !self.map.nodes.get(node.index()).is_some_and(|it| it.retired) {
                continue;
            }
            let with_slaves =
                Vec::from_iter(self.all_homes().into_iter().filter(|it| !self.map.nodes[it.index()].retired));
            let operator = Operator::open(self.layout.root())?;
            self.inventory.nodes[node.index()].left_no_keys =
                operator.has_no_keys_out(node, &with_slaves).await;
        }
        Ok(())
    }

    /// Fails, and names them, if the edits so far may cut anybody off.
    pub fn check_nobody_is_cut_off(&self) -> Result<()> {
        let all = &self.unsaved.cut_off;
        if all.is_empty() {
            return Ok(());
        }
        let list = first_lines(all, "  ");
        bail!("nothing was changed, since this may cut off:\n{list}See to them first, or add --yes")
    }

    /// Fails if the edits move an application from a node that answers to one that does not.
    pub fn check_moves(&self, survey: &Survey) -> Result<()> {
        let answers = |name: &str| survey.certificates.keys().any(|machine| self.name(machine.node) == name);
        // `up` starts a new node by itself.
        let is_started_for_us = |name: &String| {
            self.inventory.placement == crate::Placement::Loopback
                && !self.layout.node(name).config().exists()
        };
        for was in self.last_saved_applications()?.iter().filter(|was| !was.revoked) {
            let Some(now) = self.place(&was.name).ok().map(|place| &self.applications[place]) else {
                continue;
            };
            if was.moved_from.len() != now.moved_from.len()
                && answers(self.served_at(was))
                && !answers(&now.node)
                && !is_started_for_us(&now.node)
            {
                bail!(
                    "nothing was changed, since {:?} would lose its service at {:?}, and {:?} does not answer. \
                     Add and start that node first, and then move the application",
                    was.name,
                    self.served_at(was),
                    now.node
                );
            }
        }
        Ok(())
    }

    /// Notes those outside the directory whom the present CAs accept, and `new` does not.
    pub(super) fn note_cut_off_by(&mut self, new: &Trust) -> Result<()> {
        let now = self.trust()?.refusing(&self.map.revoked_certs)?;
        let certifies = |trust: &Trust, ca_key_id: &String, role| {
            let mut cas = trust.authorities().iter().filter(|ca| ca.key_id == *ca_key_id);
            cas.any(|ca| trust.roles_of(ca).is_none_or(|roles| roles.contains(&role)))
        };
        let is_lost = |ca_key_id, role| certifies(&now, ca_key_id, role) && !certifies(new, ca_key_id, role);

        let mut lines = BTreeSet::new();
        let is_unlisted = |trust: &Trust, it: &CallerRecord| {
            it.role == Role::Application
                && trust.ids_of(&it.ca_key_id).is_some_and(|ids| !ids.contains(&it.name))
        };
        let is_left_out = |it: &CallerRecord| is_unlisted(new, it) && !is_unlisted(&now, it);
        for caller in self.current_callers().filter(|it| is_lost(&it.ca_key_id, it.role) || is_left_out(it)) {
            let CallerRecord { role, name, .. } = caller;
            lines.insert(format!("{role} {name:?}, which still calls with a certificate from that CA"));
        }
        for other in self.operators()?.iter().filter(|other| now.accepts(other) && !new.accepts(other)) {
            lines.insert(format!(
                "{other}, who has yet to renew their certificate (key {:.16})",
                other.key_id
            ));
        }
        if now.authorities().iter().any(|ca| is_lost(&ca.key_id, Role::Operator)) {
            let unknown = self.unknown_operators()?.into_iter();
            lines.extend(
                unknown
                    .map(|name| format!("{name}, who once made a change, under a CA that is not on record")),
            );
        }
        self.unsaved.cut_off.extend(lines);
        Ok(())
    }

    /// Each caller's latest connection to any machine, and all that are open.
    fn current_callers(&self) -> impl Iterator<Item = &CallerRecord> {
        let all = self.unsaved.in_use.values().flat_map(|report| &report.callers);
        let (open, mut past): (Vec<_>, Vec<_>) = all.partition(|caller| caller.is_connected);
        past.sort_by_key(|caller| caller.unix_ms);
        let latest: BTreeMap<_, _> =
            past.into_iter().map(|caller| ((caller.role, &caller.name), caller)).collect();
        latest.into_values().chain(open).filter(|caller| {
            !self.map.revoked_certs.contains(&caller.key_id)
                && (caller.role != Role::Application || self.is_enrolled(&caller.name))
        })
    }

    pub(super) fn operators(&self) -> Result<Vec<Identity>> {
        Ok(self.inventory.operators.values().map(|pem| Identity::from_pem(pem)).collect::<Result<_, _>>()?)
    }

    /// Those who signed an edition before operators' certificates were kept, and none since.
    pub(super) fn unknown_operators(&self) -> Result<BTreeSet<String>> {
        let known: BTreeSet<_> = self.operators()?.iter().map(Identity::to_string).collect();
        let changes = self.edition().into_iter().flat_map(|edition| edition.changes());
        let unknown = changes.filter_map(|(_, change)| change.signer()).filter(|(name, key)| {
            !known.contains(*name) && !self.map.revoked_certs.iter().any(|revoked| revoked.starts_with(key))
        });
        Ok(unknown.map(|(name, _)| name.into()).collect())
    }

    /// The private keys that a machine has, if it says.
    pub(super) fn keys_on(&self, machine: MachineId) -> Option<&[String]> {
        self.unsaved.in_use.get(&machine).map(|report: &CertificatesReport| &report.key_ids[..])
    }
}
