//! Keeps the rule of two-person control, and the keys that it pins, in step with each edit.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use keybraid_config::{Approvals, Edition, MAX_APPROVALS, MAX_EDITIONS, NetworkMap, Revocations, Vouched};
use keybraid_model::{Network, first_lines};
use keybraid_tls::{Identity, Pins, Trust};

use super::Deployment;
use super::ahead::{sign_ahead, went_ahead};
use super::holder::Holder;
use crate::snapshot::Snapshot;
use crate::transaction::Transaction;
use crate::{Operator, Placement, Survey};

impl Deployment {
    /// The edit that turns the rule on needs none, and the one that turns it off does.
    pub fn needs_approval(&self) -> Result<bool> {
        Ok(!self.rules_in_force()?.is_empty())
    }

    /// The one last saved, and that of each side of a race. A machine takes the next edition only under its own.
    pub(crate) fn rules_in_force(&self) -> Result<Vec<Approvals>> {
        let lost = self.losers()?.into_iter().filter(|it| it.was_in_force).map(|it| it.held.map);
        Ok(lost.chain([self.last_saved_map()?]).filter_map(|map| map.approvals).collect())
    }

    /// Fails if the edit changes the rule while a machine is silent.
    pub fn check_rule_reaches_all(&self, survey: &Survey) -> Result<()> {
        self.check_all_can_take(&self.map, survey)
    }

    /// A machine that missed a new rule would go on obeying one operator, or refuse all that is signed under that.
    pub(crate) fn check_all_can_take(&self, new: &NetworkMap, survey: &Survey) -> Result<()> {
        let old = self.last_saved_map()?;
        let [was, is] = [&old, new].map(|map| map.approvals.as_ref().map(|it| (it.needed, &it.operators)));
        let silent = old.machines().filter(|it| !survey.has_heard(*it));
        let silent = Vec::from_iter(silent.map(|it| format!("{:?}", old.machine_name(it))));
        ensure!(
            was == is || silent.is_empty(),
            "nothing was changed, since a change of `approvals` or `operators` must reach every machine. Bring back or \
             remove these first:\n{}",
            first_lines(&silent, "  ").trim_end()
        );
        Ok(())
    }

    pub(super) fn apply_approvals(&mut self, network: &Network) {
        let (old, operators) = (self.map.approvals.take().unwrap_or_default(), network.operators.clone());
        self.map.approvals = network.approvals.map(|needed| Approvals { needed, operators, ..old });
    }

    /// For an edit that needs approval in any case, since each of these would make a proposal of a mere `sync`.
    pub fn note_holders(&mut self) {
        self.note_own_certificate();
        self.map.approvals.iter_mut().for_each(|rule| _ = rule.auditors.get_or_insert_default());
    }

    /// A damaged one is reported where it is needed, and `renew` can replace it.
    pub(super) fn note_own_certificate(&mut self) {
        let is_renewed = self.unsaved.files.iter().any(|(path, _)| *path == self.layout.operator().cert);
        if let (Ok(Some(own)), false) = (self.certificate_of(&Holder::Operator), is_renewed) {
            self.inventory.operators.insert(own.key_id.clone(), own.to_pem());
        }
    }

    /// Nodes take any good certificate for a listed key. So its operator need not wait for the proposal that records it.
    pub fn save_own_certificate(&self) -> Result<()> {
        let (path, mut change) = (self.layout.operator().cert, Transaction::default());
        let renewed = self.unsaved.files.iter().filter(|(it, _)| *it == path);
        renewed.for_each(|(_, text)| change.write(path.clone(), text.clone()));
        change.commit(self.layout.root())
    }

    /// A machine or application may be using a key that the side which lost a race approved.
    pub(super) fn merge_pins(&mut self, theirs: &Snapshot) -> Result<()> {
        let (Some(mut rule), Some(lost)) = (self.map.approvals.clone(), &theirs.map.approvals) else {
            return Ok(());
        };
        let mut keep = |kind: &str, name: String, ours: &mut Pins, lost: &Pins| {
            for key in
                lost.get(&name).into_iter().flatten().filter(|it| !self.map.revoked_certs.contains(*it))
            {
                if ours.entry(name.clone()).or_default().insert(key.clone()) {
                    self.unsaved.kept.push(format!("accept key {key:.16} of {kind} {name:?}"));
                }
            }
        };
        for machine in self.map.machines() {
            keep("node", self.map.machine_name(machine), &mut rule.machines, &lost.machines);
        }
        for app in theirs.applications()? {
            let ours = self.application_places.get(&app.name).map(|place| &self.applications[*place]);
            if ours.is_some_and(|ours| !ours.revoked && ours.times_revoked() == app.times_revoked()) {
                keep("application", app.name, &mut rule.applications, &lost.applications);
            }
        }
        self.map.approvals = Some(rule);
        Ok(())
    }

    /// Pins each holder's key when the rule is turned on, and from then on those that an edit installs.
    pub(super) fn pin_keys(&mut self) -> Result<()> {
        let Some(rule) = self.map.approvals.clone() else { return Ok(()) };
        let before = self.last_saved_map()?.approvals;
        self.check_enough_operators(&rule, before.as_ref())?;
        let is_first = before.is_none();
        let written = BTreeMap::from_iter(self.unsaved.files.iter().map(|(path, text)| (path, text)));
        ensure!(
            !written.contains_key(&self.layout.authority().key),
            "nothing was changed, since a proposal keeps no secret. Add a CA whose key stays outside the directory"
        );
        let (mut machines, mut applications, mut mistakes) = (Pins::new(), Pins::new(), Vec::new());
        let mut outdated = Vec::new();
        for holder in self.holders() {
            let (files, name) = (self.files_of(&holder), self.subject(&holder).name);
            let is_made =
                [&files.key, &self.request_files(&holder).key].iter().any(|it| written.contains_key(it));
            let mut is_here = is_made || is_first && files.key.exists();
            let (old, pins) = match &holder {
                // It makes its own key once it has its bundle.
                Holder::Node(machine) if self.unsaved.new_disks.contains(machine) => continue,
                Holder::Node(_) => {
                    // Under `up`, the bundle is the node's own folder.
                    is_here &= is_made || self.inventory.placement != Placement::Loopback;
                    (rule.machines.get(&name), &mut machines)
                }
                Holder::Application(place) => {
                    let before = self.edition().and_then(|last| last.revocations.applications.get(&name));
                    let is_same = self.applications[*place].times_revoked() == before.copied().unwrap_or(0);
                    (rule.applications.get(&name).filter(|_| is_same), &mut applications)
                }
                Holder::Operator | Holder::Auditor(_) | Holder::Simulator(_) => {
                    // A proposal keeps no secret.
                    mistakes.extend((is_made && !is_first).then(|| self.describe(&holder)));
                    continue;
                }
            };
            let new = match written.get(&files.cert) {
                Some(pem) => Some(Identity::from_pem(pem)?),
                None if is_first => self.certificate_of(&holder)?.inspect(|own| {
                    outdated.extend((!self.is_latest_key(&holder, own)).then(|| self.describe(&holder)));
                }),
                None => None,
            };
            mistakes.extend((is_here || is_first && new.is_none()).then(|| self.describe(&holder)));
            let keys = old.into_iter().flatten().cloned().chain(new.map(|it| it.key_id));
            pins.insert(name, keys.filter(|key| !self.map.revoked_certs.contains(key)).collect());
        }
        ensure!(
            mistakes.is_empty(),
            "nothing was changed, since with approvals each of these must make its own key:\n{}Have each run \
             `keybraid request`, and give the request to `sign`, or the certificate to `install-cert`",
            first_lines(&mistakes, "  ")
        );
        ensure!(
            outdated.is_empty(),
            "nothing was changed, since this directory may lack the latest certificate of each of these:\n{}Give the \
             one that each uses to `install-cert`",
            first_lines(&outdated, "  ")
        );
        if is_first && self.inventory.placement != Placement::Loopback {
            self.check_has_no_machines_keys()?;
        }
        [&mut machines, &mut applications]
            .into_iter()
            .for_each(|pins| pins.retain(|_, keys| !keys.is_empty()));
        let auditors = (is_first || rule.auditors.is_some()).then(|| self.auditors_keys()).transpose()?;
        self.map.approvals = Some(Approvals { machines, applications, auditors, ..rule });
        Ok(())
    }

    /// Those on record, or for an auditor from before there was one, that in their folder.
    fn auditors_keys(&self) -> Result<Pins> {
        let (mut pins, before) =
            (Pins::new(), self.map.approvals.as_ref().and_then(|it| it.auditors.as_ref()));
        for name in &self.inventory.auditors {
            let mut keys =
                BTreeSet::from_iter(self.inventory.keys.auditors.get(name).into_iter().flatten().cloned());
            keys.extend(before.and_then(|it| it.get(name)).into_iter().flatten().cloned());
            if keys.is_empty() && self.map.withdrawn.auditors.count(name) == 0 {
                keys.extend(self.certificate_of(&Holder::Auditor(name.clone()))?.map(|own| own.key_id));
            }
            keys.retain(|key| !self.map.revoked_certs.contains(key));
            pins.extend((!keys.is_empty()).then(|| (name.clone(), keys)));
        }
        Ok(pins)
    }

    /// One would open a stolen disk, and the others draw link key.
    fn check_has_no_machines_keys(&self) -> Result<()> {
        let mut found = Vec::new();
        for machine in self.map.machines() {
            let (bundle, devices) = (self.bundle(machine), self.read_settings(machine)?.devices);
            let keys = devices.into_iter().flat_map(|it| it.key).filter(|key| key.is_relative());
            let keys = keys.map(|key| bundle.folder.join(key)).chain([bundle.storage_key()]);
            let is_here = |key: &PathBuf| key.exists() || self.unsaved.files.iter().any(|(it, _)| it == key);
            found.extend(keys.filter(is_here).map(|key| key.display().to_string()));
        }
        ensure!(
            found.is_empty(),
            "nothing was changed, since with approvals only its machine may have each of these:\n{}Check that it has a \
             copy, and delete this one",
            first_lines(&found, "  ")
        );
        Ok(())
    }

    /// Where the edit would put devices' keys, which a proposal leaves out.
    pub fn keys_left_out(&self) -> impl Iterator<Item = &PathBuf> {
        self.unsaved.files.iter().map(|(path, _)| path).filter(|path| path.ends_with("client.key"))
    }

    /// Nobody could undo a rule that too few can sign under. While it stays the same, the signatures on the change show
    /// that enough have renewed.
    fn check_enough_operators(&self, rule: &Approvals, before: Option<&Approvals>) -> Result<()> {
        ensure!((2..=MAX_APPROVALS).contains(&rule.needed), "`approvals` can be 1 to {MAX_APPROVALS}");
        let trust = self.trust()?;
        let known = self.inventory.operators.values().filter_map(|pem| Identity::from_pem(pem).ok());
        let is_same = before.is_some_and(|it| (it.needed, &it.operators) == (rule.needed, &rule.operators));
        let known =
            Vec::from_iter(known.filter(|it| trust.accepts(it) || is_same && trust.once_accepted(it)));
        ensure!(
            rule.lacking(&known, &self.map.revoked_certs) == 0,
            "nothing was changed, since fewer than {} of the `operators` would have a good certificate. These do:\n{}",
            rule.needed,
            first_lines(
                &Vec::from_iter(known.iter().map(|it| format!("{:?} = {:?}", it.name, it.key_id))),
                "  "
            )
        );
        Ok(())
    }

    /// Takes into the next edition what single operators have revoked. Like that, a recovery is known only to the nodes.
    pub fn take_revocations(&mut self, survey: &Survey) -> Result<()> {
        self.recoveries.clone_from(&survey.recoveries);
        if survey.revoked_alone.is_empty() {
            return Ok(());
        }
        Vec::from_iter(self.likely_revocations(survey))
            .into_iter()
            .for_each(|it| self.editions.set_aside(it));
        self.merge_revocations(&self.race()?.overruled)
    }

    /// One that no command would make stays at the nodes. Or it could spoil the change that revokes its signer.
    fn likely_revocations(&self, survey: &Survey) -> impl Iterator<Item = Edition> {
        let is_likely = |(name, times): (&String, &u32)| {
            let known = self.application_places.get(name).map(|place| &self.applications[*place]);
            known.is_some_and(|app| times.saturating_sub(app.times_revoked()) as usize <= MAX_EDITIONS)
        };
        survey
            .revoked_alone
            .iter()
            .filter(move |it| it.revocations.applications.iter().all(is_likely))
            .cloned()
    }

    /// Fails if an edition leaves out one operator's revocation, and no machine could take that afterwards.
    pub(crate) fn check_strands_no_revocation(
        &self,
        edition: &Edition,
        new: &Snapshot,
        survey: &Survey,
    ) -> Result<()> {
        let trust = Trust::from_pem(&new.ca)?;
        for alone in self.likely_revocations(survey) {
            ensure!(
                alone.revocations.check_kept_by(&edition.revocations).is_ok()
                    || alone.has_signer_in(&edition.revocations)
                    || new
                        .map
                        .approvals
                        .as_ref()
                        .is_some_and(|rule| rule.outlasts_its_signer(&alone, &trust)),
                "{} has revoked an application since this was proposed. Propose it again",
                alone.signer()
            );
        }
        Ok(())
    }

    /// Has each machine enforce the edit's revocations of applications, on one operator's word. Only the nodes keep
    /// them until the next approved change or `pull`. It gives one outcome for each machine.
    pub async fn revoke_alone(
        &mut self,
        names: &BTreeSet<String>,
        survey: &Survey,
    ) -> Result<Vec<Result<()>>> {
        self.record_revoked_applications();
        let named = Vec::from_iter(self.applications.iter().filter(|app| names.contains(&app.name)).cloned());
        let mut revoked = Revocations::of(&self.map, &named).of_applications_beyond(&Revocations::default());
        let what = names.iter().map(|name| format!("revoke application {name:?}")).collect();
        let own = self.operator_credentials(&Transaction::default())?;
        let held = survey.revoked_alone.iter().chain(&survey.missed).chain(&self.editions.aside);
        let is_sent = |it: &&Edition| it.revocations.check_kept_by(&survey.enforced).is_ok();
        let mut earlier = Vec::from_iter(held.filter(|it| went_ahead(it, &own)).filter(is_sent).cloned());
        let needs_approval = self.needs_approval()?;
        earlier.retain(|it| it.only_revokes_applications() == needs_approval);
        earlier.iter().for_each(|it| revoked.add(&it.revocations));
        let edition = match needs_approval {
            true => Edition::revoking_alone(&own, what, revoked)?,
            false => sign_ahead(&own, &earlier, what, revoked)?,
        };
        let operator = Operator::open(self.layout.root())?;
        let calls = operator.map.machines().map(|machine| operator.tell_revocations(machine, &edition));
        Ok(futures_util::future::join_all(calls).await)
    }
}
