//! Writing a [`Deployment`]'s edits to its directory, as one transaction and one signed edition.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result};
use keybraid_config::{
    ASIDE_FILE, AppIndex, DELTAS_FILE, EDITION_FILE, Edition, Revocations, SharedFile, Vouched,
    directory_text, parse_directory,
};
use keybraid_core::{MachineId, NodeId};
use keybraid_model::first_lines;
use keybraid_tls::{Credentials, Pem};

use super::Deployment;
use super::records::Records;
use crate::cluster_file::app_entries;
use crate::differences::{self, Difference};
use crate::lookup::{LARGE, Lookup};
use crate::snapshot::Snapshot;
use crate::transaction::Transaction;
use crate::{ClusterFile, Proposal, files};

/// An edition describes its change, and those that the audit trails may lack. A node needs tens of times as much memory to enter it.
const MAX_DESCRIBED_BYTES: usize = 16 << 20;
/// A change with no more than this many is never refused for that.
const FEW_ENROLMENTS: usize = 10_000;

/// A change that has passed every check, and of which nothing is on disk yet.
pub struct Staged {
    change: Transaction,
    /// `None` if the last one stands.
    pub(crate) edition: Option<Edition>,
    /// It needs approval, and so cannot be committed.
    pub proposal: Option<Proposal>,
}

impl Deployment {
    /// Brings every bundle up to date. Running processes hear of it from an [`Operator`](crate::Operator).
    pub fn save(&mut self) -> Result<()> {
        if self.saves_deltas() {
            return self.save_delta();
        }
        let staged = self.stage()?;
        self.commit(staged)
    }

    /// The first half of [`save`](Self::save). No edit may come between it and [`commit`](Self::commit).
    pub fn stage(&mut self) -> Result<Staged> {
        assert!(!self.saves_deltas(), "a whole edition needs every application");
        if let Some(cause) = &self.failed_merge {
            anyhow::bail!("{cause:#}");
        }
        self.leave_retired_nodes();
        self.limit_earlier_cas()?;
        self.record_withdrawals()?;
        self.book_guarantees()?;
        self.list_witnesses()?;
        self.salt_second_masks();
        self.limit_lifetimes()?;
        self.pin_keys()?;
        let directory = directory_text(&self.applications);
        let stage = || {
            let change = self.stage_edits(&directory)?;
            anyhow::Ok((self.shared_files(&change, &directory)?, change))
        };
        // Each takes about as long as the others, on a large network.
        let (staged, (checked, differences)) =
            rayon::join(stage, || rayon::join(|| self.check(&directory), || self.differences_to(&directory)));
        let ((shared, records), mut change) = checked.and(staged)?;
        self.rehearse(&change, &shared[&SharedFile::Ca], &records).context("nothing was changed")?;
        let edition = self.sign(&change, &shared, &records, differences)?;
        let signed = self.layout.edition_folder();
        for (file, text) in &shared {
            change.update(signed.join(file.name()), text);
        }
        if let Some(edition) = &edition {
            self.check_crl_entries(&shared[&SharedFile::Ca])?;
            change.update(signed.join(EDITION_FILE), &edition.to_text());
            change.remove(signed.join(ASIDE_FILE));
            change.remove(signed.join(DELTAS_FILE));
        }
        if self.applications.len() >= LARGE {
            change.update(signed.join(DELTAS_FILE), "");
        }
        if self.layout.losers().exists() {
            change.remove(self.layout.losers());
        }
        self.complete_bundles(&mut change)?;
        let proposal = match edition.clone() {
            Some(edition) if self.needs_approval()? => Some(Proposal::Change { edition, files: shared }),
            _ => None,
        };
        Ok(Staged { change, edition, proposal })
    }

    /// The same for an edition that others have made. `change` puts its files in place, and `new` is what they say.
    pub(crate) fn stage_signed(
        &mut self,
        mut change: Transaction,
        edition: Edition,
        new: Snapshot,
    ) -> Result<Staged> {
        (self.applications, self.node_ids) = (new.applications()?, new.map.ids()?);
        (self.application_places, self.lookalike_places) = super::places_of(&self.applications);
        (self.map, self.inventory, self.unsaved) = (new.map, new.inventory, Default::default());
        self.authority.take_if(|_| !change.will_exist(&self.layout.authority().key));
        self.mirror_standbys(&mut change)?;
        self.stage_cluster_file(&mut change)?;
        self.complete_bundles(&mut change)?;
        Ok(Staged { change, edition: Some(edition), proposal: None })
    }

    pub fn commit(&mut self, Staged { change, edition, proposal }: Staged) -> Result<()> {
        if let Some(proposal) = proposal {
            anyhow::bail!(proposal.put_forward(&self.layout)?);
        }
        change.commit(self.layout.root())?;
        self.unsaved = Default::default();
        if edition.is_some() {
            (self.editions.in_force, self.editions.aside) = (edition, Vec::new());
        }
        if let Err(cause) = Lookup::write(&self.layout, &self.inventory, &self.applications) {
            tracing::warn!("the next change will be slow: {cause:#}");
        }
        Ok(())
    }

    /// Brings every bundle into line with the last edition. Any edit by hand, or race, waits for the next change.
    pub(crate) fn complete(&mut self) -> Result<()> {
        if self.edition().is_none() {
            return self.save();
        }
        let mut change = Transaction::default();
        self.mirror_standbys(&mut change)?;
        self.stage_cluster_file(&mut change)?;
        self.complete_bundles(&mut change)?;
        change.commit(self.layout.root())
    }

    /// A new network takes no file's place, be it one that it writes now or one that its processes will.
    pub(super) fn check_nothing_is_in_the_way(&self, staged: &Staged) -> Result<()> {
        let layout = &self.layout;
        let mut later = vec![layout.dashboard_url()];
        for bundle in self.map.machines().map(|machine| self.bundle(machine)) {
            later.extend([bundle.data(), bundle.storage_key(), bundle.log()]);
        }
        later.extend(self.inventory.simulators.keys().map(|host| layout.simulator(host).log()));
        later.push(layout.cluster_file());
        let found = staged.change.destroys().chain(later.iter().filter(|path| path.exists()));
        let found = BTreeSet::from_iter(found.map(|path| path.display().to_string()));
        anyhow::ensure!(
            found.is_empty(),
            "nothing was changed, since a new network would overwrite:\n{}Name another directory",
            first_lines(&Vec::from_iter(found), "  ")
        );
        Ok(())
    }

    /// What the edits so far change in the map and the applications.
    pub fn differences(&self) -> Result<Vec<Difference>> {
        self.differences_to(&directory_text(&self.applications))
    }

    /// `directory` is the applications' text. Only the lines that have changed are parsed.
    fn differences_to(&self, directory: &str) -> Result<Vec<Difference>> {
        let mut found = differences::of_maps(&self.last_saved_map()?, &self.map);
        let saved = self.last_saved(SharedFile::Directory).unwrap_or_default();
        let (mut old_lines, mut old, mut new) = (saved.lines(), Vec::new(), Vec::new());
        for (line, app) in directory.lines().zip(&self.applications) {
            let old_line = old_lines.next();
            if old_line != Some(line) {
                old.extend(old_line);
                new.push(app.clone());
            }
        }
        old.extend(old_lines);
        let old: Result<Vec<_>> = old.into_iter().flat_map(parse_directory).map(|line| Ok(line?.1)).collect();
        found.extend(differences::of_applications(&old?, &new));
        Ok(found)
    }

    fn stage_edits(&self, directory: &str) -> Result<Transaction> {
        let (layout, unsaved, mut change) = (&self.layout, &self.unsaved, Transaction::default());
        for bundle in &unsaved.shut_out {
            change.remove(bundle.data());
            change.remove(bundle.storage_key());
        }
        self.stage_files(&mut change);
        for (machine, settings) in &unsaved.settings {
            change.update(self.bundle(*machine).config(), &settings.to_text()?);
        }
        self.mirror_standbys(&mut change)?;
        for host in self.inventory.simulators.keys() {
            let (path, edited) = (layout.simulator(host).config(), unsaved.simulators.get(host).cloned());
            let mut settings = edited.map_or_else(|| keybraid_links::Config::load(&path), Ok)?;
            if unsaved.simulators.contains_key(host) || settings.revoked_certs != self.map.revoked_certs {
                settings.revoked_certs = self.map.revoked_certs.clone();
                change.update(path, &settings.to_toml()?);
            }
        }
        change.update(layout.map(), &self.map.to_text());
        change.update(layout.applications(), directory);
        // Written even if it is the same, since `up` watches its time.
        change.write(layout.inventory(), self.inventory.to_text()?);
        self.stage_cluster_file(&mut change).map(|()| change)
    }

    pub(super) fn stage_cluster_file(&self, change: &mut Transaction) -> Result<()> {
        let layout = &self.layout;
        if layout.is_provisioned() && layout.cluster_file().exists() {
            let mut running = ClusterFile::read(layout.root())?;
            running.apps.retain(|name, _| self.saves_deltas() && !self.application_places.contains_key(name));
            running.apps.extend(app_entries(layout, &self.applications, |cert| change.will_exist(cert)));
            change.write(layout.cluster_file(), running.to_text()?);
        }
        Ok(())
    }

    pub(super) fn stage_files(&self, change: &mut Transaction) {
        self.unsaved.strays.iter().for_each(|path| drop(change.set_aside(path)));
        self.unsaved.removals.iter().for_each(|path| change.remove(path.clone()));
        for (path, text) in &self.unsaved.files {
            change.write(path.clone(), text.clone());
        }
    }

    /// Checked as a node will check them, since they may have been edited by hand.
    fn check(&self, directory: &str) -> Result<()> {
        self.map.topology()?;
        let index = AppIndex::build(directory, [], &self.node_ids, NodeId(0));
        index.map(drop).with_context(|| self.layout.applications().display().to_string())
    }

    fn shared_files(
        &self,
        change: &Transaction,
        directory: &str,
    ) -> Result<(BTreeMap<SharedFile, String>, Records)> {
        let ca = self.layout.ca();
        let trusted = change.read(&ca).with_context(|| format!("cannot read {}", ca.display()))?;
        keybraid_tls::Trust::from_pem(&trusted).with_context(|| ca.display().to_string())?;
        anyhow::ensure!(!files::has_private_key(&trusted), "{} holds a private key", ca.display());
        let records = self.records(change)?;
        let shared = [
            (SharedFile::Map, self.map.to_text()),
            (SharedFile::Directory, directory.to_owned()),
            (SharedFile::Ca, trusted.to_string()),
            (SharedFile::Records, serde_json::to_string(&records)? + "\n"),
        ];
        Ok((shared.into(), records))
    }

    /// The next edition. `None` if nothing has changed, or if no operator has a certificate yet.
    fn sign(
        &self,
        change: &Transaction,
        shared: &BTreeMap<SharedFile, String>,
        records: &Records,
        differences: Result<Vec<Difference>>,
    ) -> Result<Option<Edition>> {
        let last = self.editions.in_force.as_ref();
        // A node that is behind takes nothing whose signer has since expired, so that is signed afresh.
        let trust = keybraid_tls::Trust::from_pem(&shared[&SharedFile::Ca])?;
        let is_same = last.is_some_and(|last| {
            last.deltas_bytes() == 0
                && last.is_signed_under(&trust)
                && shared.iter().all(|(file, text)| last.has(*file, text))
        });
        if is_same
            && self.editions.aside.is_empty()
            && self.unsaved.files.is_empty()
            && !self.can_shorten_for_pods()?
        {
            return Ok(None);
        }
        if last.is_none() && !change.will_exist(&self.layout.operator().cert) {
            return Ok(None);
        }
        let mut what: Vec<String> = Vec::new();
        if self.layout.is_provisioned() {
            what.extend(self.editions.aside.iter().map(|raced| format!("merge the revocations of {raced}")));
            let is_replaced = |it: &&MachineId| {
                self.unsaved.shut_out.iter().any(|old| old.folder == self.bundle(**it).folder)
            };
            let replaced = self.unsaved.new_disks.iter().filter(is_replaced);
            what.extend(
                replaced.map(|machine| differences::replacement_of(&self.map.machine_name(*machine))),
            );
            what.extend(differences?.into_iter().map(|difference| difference.text));
            what.extend(self.unsaved.vouched.clone());
            what.extend(self.rewritten(&shared[&SharedFile::Ca], records)?);
        }
        if last.is_none() {
            what.insert(0, "sign the first edition".into());
        } else if what.is_empty() {
            what.push("sign the same files again".into());
        }
        let parents: Vec<Edition> = self.editions.all().cloned().collect();
        let revocations = Revocations::of(&self.map, &self.applications);
        let signer = self.operator_credentials(change)?;
        let edition = Edition::sign_abridged(&signer, &parents, what, shared, revocations, self.entered)?;
        check_describable(&edition).map(|()| Some(edition))
    }

    /// Whether the same files, signed again, would leave out a description that may not fit in a pod's Secret.
    /// Under approvals that waits for the next change, since `sync` proposes nothing.
    fn can_shorten_for_pods(&self) -> Result<bool> {
        let mut changes = self.edition().into_iter().flat_map(Edition::changes);
        Ok(changes.any(|(_, change)| change.number <= self.entered && change.is_long())
            && !self.needs_approval()?
            && crate::kubernetes::has_pods(self.layout.root())?)
    }

    pub(crate) fn operator_credentials(&self, change: &Transaction) -> Result<Credentials> {
        let own = self.layout.operator();
        let read = |path: &Path| change.read(path).with_context(|| format!("cannot read {}", path.display()));
        let pem = Pem { cert: read(&own.cert)?.to_string(), key: read(&own.key)? };
        pem.credentials().with_context(|| format!("{} with {}", own.cert.display(), own.key.display()))
    }

    /// Gives each bundle the files that they all share, and each new machine a storage key.
    fn complete_bundles(&self, change: &mut Transaction) -> Result<()> {
        let (signed, machines) = (self.layout.edition_folder(), Vec::from_iter(self.map.machines()));
        let share = |change: &mut Transaction, names: &[&str], folder: &Path| {
            names.iter().for_each(|name| change.link(&signed.join(name), folder.join(name)));
        };
        let mut of_nodes = SharedFile::ALL.map(SharedFile::name).to_vec();
        of_nodes.extend(
            [EDITION_FILE, DELTAS_FILE].into_iter().filter(|name| change.will_exist(&signed.join(name))),
        );
        let nodes = machines.iter().map(|machine| (self.host(*machine), self.bundle(*machine)));
        nodes.clone().for_each(|(_, bundle)| share(change, &of_nodes, &bundle.folder));
        // Any other machine has a key already, which a new one must not be copied over.
        for machine in machines.iter().filter(|machine| self.unsaved.new_disks.contains(machine)) {
            change.write(self.bundle(*machine).storage_key(), hex::encode(rand::random::<[u8; 32]>()));
        }
        self.map.machines().for_each(|machine| self.give_masks(change, machine));
        let auditors = self.inventory.auditors.iter().map(|name| self.layout.of_auditor(name).root().into());
        for folder in auditors.chain([self.layout.load_kit()]) {
            share(change, &[SharedFile::Ca.name(), SharedFile::Map.name()], &folder);
        }

        let simulators =
            self.inventory.simulators.keys().map(|host| (host.as_str(), self.layout.simulator(host)));
        simulators.clone().for_each(|(_, bundle)| share(change, &[SharedFile::Ca.name()], &bundle.folder));
        let mut list = String::new();
        for (host, bundle) in simulators.chain(nodes) {
            let folder = bundle.folder.strip_prefix(self.layout.root())?;
            list += &format!("{host}\t{}\t{}\n", bundle.command, folder.display());
        }
        change.update(self.layout.bundle_list(), &list);
        Ok(())
    }
}

/// The audit trails name every enrolment, and learn of it from the edition.
fn check_describable(edition: &Edition) -> Result<()> {
    let enrolments = edition.change.what.iter().filter(|line| line.starts_with("enrol ")).count();
    let bytes: usize = edition.changes().flat_map(|(_, change)| &change.what).map(String::len).sum();
    anyhow::ensure!(
        enrolments <= FEW_ENROLMENTS || bytes <= MAX_DESCRIBED_BYTES,
        "nothing was changed, since one edition cannot name {enrolments} enrolments for the audit trails: with the changes \
         before it that takes {} MiB, and it has room for {}. Enrol fewer at a time, or use `keybraid admin batch`",
        bytes.div_ceil(1 << 20),
        MAX_DESCRIBED_BYTES >> 20
    );
    Ok(())
}
