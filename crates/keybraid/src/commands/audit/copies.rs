//! Recorders' copies of entries. A search shows only those whose original it does not find.

use std::collections::{BTreeMap, HashSet};

use keybraid_core::{AuditEntry, AuditEvent, KeyId};

/// An entry's ID and caller, and the event of its copy. Each of the two is dated by its own machine's clock.
type Identity = (KeyId, Option<[u8; 8]>, u8);
/// With the machine that has it, and its number there.
type Found = (String, u64, AuditEntry);

#[derive(Default)]
pub struct Copies {
    originals: HashSet<Identity>,
    waiting: BTreeMap<Identity, Found>,
    /// Every node's, by number.
    names: Vec<String>,
}

impl Copies {
    pub fn add(&mut self, machine: &str, names: &[String], number: u64, copy: &AuditEntry) {
        if self.names.is_empty() {
            self.names = names.into();
        }
        let identity = identity(copy, copy.event);
        if !self.originals.contains(&identity) {
            self.waiting.entry(identity).or_insert_with(|| (machine.into(), number, copy.clone()));
        }
    }

    pub fn note_original(&mut self, entry: &AuditEntry) {
        if let Some(identity) = entry.event.copy().map(|event| identity(entry, event)) {
            self.waiting.remove(&identity);
            self.originals.insert(identity);
        }
    }

    /// Oldest first, after the nodes' names.
    pub fn without_originals(self) -> (Vec<String>, Vec<Found>) {
        let mut copies = Vec::from_iter(self.waiting.into_values());
        copies.sort_by_key(|(.., copy)| copy.unix_ms);
        (self.names, copies)
    }
}

fn identity(entry: &AuditEntry, event: AuditEvent) -> Identity {
    (entry.id, entry.certificate.map(|it| it.0), event as u8)
}
