//! The keys that each holder has had, so that a revocation covers them all.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use keybraid_config::Fingerprint;
use keybraid_tls::{Identity, Role, key_id, now_unix_s, read_pem};

use super::Deployment;
use super::holder::Holder;
use crate::inventory::{Inventory, KeyRecord};
use crate::transaction::Transaction;
use crate::{Layout, files};

/// Every node is sent the record, which has a line for each application. A key that matches by chance is only refused.
const KEY_DIGITS: usize = 16;

/// By how its ID begins, each key that an application had when it was revoked, with that application.
pub(super) struct DeadKeys(HashMap<String, String>);

impl DeadKeys {
    pub fn holder_of(&self, key_id: &str) -> Option<&String> {
        self.0.get(&key_id[..KEY_DIGITS])
    }
}

impl Deployment {
    /// Notes the key of a holder's new certificate, and of the one that it replaces, which may be from before keys were noted.
    pub(super) fn note_key(&mut self, holder: &Holder, new: &Identity) {
        let old = self.certificate_of(holder).ok().flatten();
        match holder {
            Holder::Application(place) => {
                let old = old.map(|old| self.as_recorded(*place, &old));
                let app = &self.applications[*place];
                let keys = self.inventory.keys.applications.entry(app.name.clone()).or_default();
                for (key, times) in
                    old.into_iter().chain([(new.key_id[..KEY_DIGITS].into(), app.times_revoked())])
                {
                    keys.entry(key).or_insert(times);
                }
                keys.retain(|key, _| key.len() == KEY_DIGITS);
                if keys.values().filter(|times| **times >= app.times_revoked()).count() > 1 {
                    keys.insert(new.key_id.clone(), app.times_revoked());
                }
            }
            Holder::Auditor(name) => {
                let keys = self.inventory.keys.auditors.entry(name.clone()).or_default();
                keys.extend(old.map(|old| old.key_id).filter(|_| keys.is_empty()));
                keys.retain(|key| *key != new.key_id);
                keys.push(new.key_id.clone());
                if self.map.withdrawn.auditors.count(name) > 0 {
                    self.map.only_auditor_keys.entry(name.clone()).or_default().insert(new.key_id.clone());
                }
            }
            Holder::Operator => {
                let earlier = old.filter(|old| old.name == new.name && old.key_id != new.key_id);
                let Some(Identity { key_id, .. }) = earlier else { return };
                if files::read(&self.layout.shared_operator_key()).is_ok_and(|shared| *shared == key_id) {
                    self.inventory.keys.shared.insert(key_id.clone());
                }
                self.inventory.keys.operators.insert(new.key_id.clone(), key_id);
            }
            Holder::Node(_) | Holder::Simulator(_) => {}
        }
    }

    /// False if another copy of the directory may have given the holder a later key. `pull` brings no application's
    /// certificate, so of several keys that are not revoked, the record has the whole ID of the latest too.
    pub(super) fn is_latest_key(&self, holder: &Holder, own: &Identity) -> bool {
        let Holder::Application(place) = holder else { return true };
        let (app, (own_key, own_times)) = (&self.applications[*place], self.as_recorded(*place, own));
        let mut keys = self.inventory.keys.applications.get(&app.name).cloned().unwrap_or_default();
        keys.entry(own_key).or_insert(own_times);
        keys.retain(|_, times| *times >= app.times_revoked());
        let longest = keys.keys().map(String::len).max();
        keys.retain(|key, _| Some(key.len()) == longest);
        !keys.is_empty() && keys.keys().all(|key| own.key_id.starts_with(key))
    }

    /// Has this directory remember that another copy has its operator's key, if `is_shared` says so of that key's ID.
    pub(crate) fn mark_key_if_shared(
        &self,
        change: &mut Transaction,
        is_shared: impl Fn(&str) -> bool,
    ) -> Result<()> {
        if let Some(own) = self.certificate_of(&Holder::Operator)?.filter(|own| is_shared(&own.key_id)) {
            change.update(self.layout.shared_operator_key(), &own.key_id);
        }
        Ok(())
    }

    /// A certificate from an application's own CA works without being installed, so only the nodes know its key.
    pub(super) fn note_revocations(&mut self, names: &BTreeMap<String, u32>) {
        let record = &mut self.inventory.keys;
        record.revoked_unix_s.extend(names.keys().map(|name| (name.clone(), now_unix_s())));
        let callers = self.unsaved.in_use.values().flat_map(|report| &report.callers);
        for caller in callers.filter(|caller| caller.role == Role::Application) {
            if let Some(((name, times), key)) =
                names.get_key_value(&*caller.name).zip(caller.key_id.get(..KEY_DIGITS))
            {
                record.applications.entry(name.clone()).or_default().entry(key.into()).or_insert(times - 1);
            }
        }
    }

    pub(super) fn note_undone(&mut self, name: &str, times: u32) {
        let known = self.inventory.keys.undone.entry(name.into()).or_default();
        *known = times.max(*known);
    }

    /// Whether such notes are all that sets the inventory apart from this text. A change lists the revocations instead.
    pub(super) fn only_notes_revocations_since(&self, old: &str) -> bool {
        let (Ok(mut old), now) = (serde_json::from_str::<Inventory>(old), &self.inventory) else {
            return false;
        };
        if old.keys.revoked_unix_s == now.keys.revoked_unix_s {
            return false;
        }
        old.keys.revoked_unix_s.clone_from(&now.keys.revoked_unix_s);
        old.keys.applications.clone_from(&now.keys.applications);
        serde_json::to_string(&old).ok() == serde_json::to_string(now).ok()
    }

    /// Fails for a certificate from before the application's last revocation, since no node need have seen its key.
    /// CAs date new ones back too, so it passes if the directory knows that its key has come since.
    pub(super) fn check_follows_revocation(&self, place: usize, new: &Identity) -> Result<()> {
        let (app, record) = (&self.applications[place], &self.inventory.keys);
        let begins = new.certificate().not_before_unix_s;
        let noted = record.applications.get(&app.name).and_then(|keys| keys.get(&new.key_id[..KEY_DIGITS]));
        let requested =
            read_pem(&self.request_files(&Holder::Application(place)).key).and_then(|it| key_id(&it));
        ensure!(
            record.revoked_unix_s.get(&app.name).is_none_or(|revoked| begins >= *revoked)
                || noted == Some(&app.times_revoked())
                || requested.is_ok_and(|key| key == new.key_id),
            "it dates from before application {:?} was revoked. Have the CA certify a new key. If it has just done \
             so, and dated the certificate back, add --force",
            app.name
        );
        Ok(())
    }

    /// The entry for the certificate that is in an application's file.
    fn as_recorded(&self, place: usize, own: &Identity) -> (String, u32) {
        let app = &self.applications[place];
        let is_dead =
            app.revoked || app.only_certs.as_ref().is_some_and(|only| !only.contains(&own.fingerprint));
        (own.key_id[..KEY_DIGITS].into(), app.times_revoked() - u32::from(is_dead))
    }

    pub(super) fn dead_keys(&self) -> DeadKeys {
        let mut dead = HashMap::new();
        for (app, place) in self.applications.iter().zip(0..).filter(|(app, _)| app.times_revoked() > 0) {
            let mut keys = self.inventory.keys.applications.get(&app.name).cloned().unwrap_or_default();
            let own = self.certificate_of(&Holder::Application(place)).ok().flatten();
            if let Some((key, times)) = own.map(|own| self.as_recorded(place, &own)) {
                keys.entry(key).or_insert(times);
            }
            keys.retain(|_, times| *times < app.times_revoked());
            dead.extend(keys.into_keys().map(|key| (key, app.name.clone())));
        }
        DeadKeys(dead)
    }

    /// Whether this is the auditor's latest key, or the directory knows of none. The one in its own folder counts too,
    /// since `pull` brings no later certificate.
    pub(super) fn is_auditors_latest(&self, name: &str, key_id: &Fingerprint) -> Result<bool> {
        let recorded = self.inventory.keys.auditors.get(name).and_then(|keys| keys.last().cloned());
        let in_file = self.certificate_of(&Holder::Auditor(name.into()))?.map(|own| own.key_id);
        Ok(in_file.as_ref() == Some(key_id) || recorded.or(in_file).is_none_or(|latest| latest == *key_id))
    }

    /// Once the name has a new mark, which shuts out the keys that are not on record too.
    pub(super) fn dismiss_auditor(&mut self, name: &str) {
        // Or the next renewal would let them back in.
        self.inventory.auditors.remove(name);
        self.map.only_auditor_keys.remove(name);
        self.map.revoked_certs.extend(self.inventory.keys.auditors.remove(name).into_iter().flatten());
    }

    /// Earlier releases revoked only an auditor's last key, and left their folder.
    pub(super) fn revoke_former_auditors(&mut self) {
        for folder in std::fs::read_dir(self.layout.root().join("auditors")).into_iter().flatten().flatten() {
            let own = Layout::new(&folder.path()).and_then(|folder| Ok(read_pem(&folder.auditor().cert)?));
            if let Ok(own) = own.and_then(|pem| Ok(Identity::from_pem(&pem)?))
                && own.certificate().is_among(&self.map.revoked_certs)
                && !self.inventory.auditors.contains(&*own.name)
            {
                self.map.withdrawn.auditors.draw(&own.name);
            }
        }
    }

    /// The keys that an operator had before this one, and apart from those, the ones that another copy may use still.
    pub(super) fn earlier_operator_keys(&self, key_id: &Fingerprint) -> (Vec<Fingerprint>, Vec<Fingerprint>) {
        let record = &self.inventory.keys.operators;
        let earlier = std::iter::successors(record.get(key_id), |key| record.get(*key)).take(record.len());
        earlier.filter(|key| !self.map.revoked_certs.contains(*key)).cloned().partition(|key| {
            !self.inventory.operators.contains_key(key) && !self.inventory.keys.shared.contains(key)
        })
    }

    /// Adds those that the losing side of a race gave out.
    pub(super) fn merge_keys(&mut self, theirs: &KeyRecord) {
        let KeyRecord { applications, auditors, operators, shared, revoked_unix_s, undone } = theirs;
        undone.iter().for_each(|(name, times)| self.note_undone(name, *times));
        let ours = &mut self.inventory.keys;
        for (name, keys) in applications {
            let known = ours.applications.entry(name.clone()).or_default();
            keys.iter().for_each(|(key, times)| _ = known.entry(key.clone()).or_insert(*times));
        }
        for (name, keys) in auditors {
            let known = ours.auditors.entry(name.clone()).or_default();
            let is_new = |key: &&Fingerprint| !known.contains(key) && !self.map.revoked_certs.contains(*key);
            known.splice(..0, Vec::from_iter(keys.iter().filter(is_new).cloned()));
        }
        ours.operators.extend(operators.clone());
        ours.shared.extend(shared.clone());
        for (name, time) in revoked_unix_s {
            let known = ours.revoked_unix_s.entry(name.clone()).or_default();
            *known = *time.max(known);
        }
    }
}
