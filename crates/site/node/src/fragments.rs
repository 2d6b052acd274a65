//! What had come of a piece when its connection broke. Each peer has one at most, which only that peer may finish,
//! since nothing proves a part of a piece.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use keybraid_core::MachineId;

/// A piece's name, and how the reply with it began.
type Kept = BTreeMap<MachineId, (String, Vec<u8>)>;

#[derive(Default)]
pub struct Fragments(Mutex<Kept>);

/// It is kept when it is dropped, as a peer's next call stops its last.
pub struct Fragment<'a> {
    all: &'a Fragments,
    peer: MachineId,
    name: &'a str,
    pub bytes: Vec<u8>,
}

impl Fragments {
    pub fn name(&self, peer: MachineId) -> Option<String> {
        self.kept().get(&peer).map(|(name, _)| name.clone())
    }

    pub fn resume<'a>(&'a self, peer: MachineId, name: &'a str) -> Fragment<'a> {
        let kept = self.kept().remove(&peer).filter(|(kept, _)| kept == name);
        Fragment { all: self, peer, name, bytes: kept.unwrap_or_default().1 }
    }

    pub fn clear(&self) {
        self.kept().clear();
    }

    fn kept(&self) -> MutexGuard<'_, Kept> {
        self.0.lock().expect("no holder panics")
    }
}

impl Drop for Fragment<'_> {
    fn drop(&mut self) {
        // Each of the two machines may have called the other.
        let mut kept = self.all.kept();
        if self.bytes.len() > kept.get(&self.peer).map_or(0, |(_, bytes)| bytes.len()) {
            kept.insert(self.peer, (self.name.into(), std::mem::take(&mut self.bytes)));
        }
    }
}
