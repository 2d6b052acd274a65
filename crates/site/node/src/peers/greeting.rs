//! What this machine has revoked, as it says in the first message of every connection.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex};

use keybraid_config::Loaded;
use keybraid_core::Revocations;
use keybraid_core::wire::{EditionsMessage, Packet};

use crate::current::Current;

/// The names can be many, and seldom change.
type HashedNames = Option<(Arc<Revocations>, u64)>;

#[derive(Clone)]
pub struct Greeter {
    pub(super) config: Current,
    names: Arc<Mutex<HashedNames>>,
}

impl Greeter {
    pub fn new(config: Current) -> Self {
        Self { config, names: Arc::default() }
    }

    pub fn greeting(&self) -> Vec<u8> {
        let config: Arc<Loaded> = self.config.borrow().clone();
        let (ids, checksum) = (config.revision.editions.clone(), self.checksum(&config));
        Packet::Editions(EditionsMessage::Greeting(config.me(), ids, checksum)).encode()
    }

    /// Of all that shuts out an application: revoked names and certificates, and the CAs with their CRLs. If two builds work
    /// it out differently, calls only wait for the edition itself.
    pub fn checksum(&self, config: &Loaded) -> u64 {
        let revocations = &config.core.revocations;
        let known = self.names.lock().expect("no holder panics").clone();
        let names = known.filter(|(known, _)| Arc::ptr_eq(known, revocations)).map(|(_, names)| names);
        let names = names.unwrap_or_else(|| {
            let names = hash(revocations.counts.iter());
            *self.names.lock().expect("no holder panics") = Some((revocations.clone(), names));
            names
        });
        hash([(names, hash(config.revoked_certs()), &config.revision.ca)])
    }
}

fn hash(items: impl IntoIterator<Item: Hash>) -> u64 {
    let mut hasher = DefaultHasher::new();
    items.into_iter().for_each(|item| item.hash(&mut hasher));
    hasher.finish()
}
