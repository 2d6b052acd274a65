//! The later editions that other machines have shown to one that has just started. It serves no application until they
//! have arrived, since any may revoke that application, and one with a large CRL can take many seconds.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use keybraid_core::MachineId;

use crate::config::Editions;

/// An ID proves nothing, so a machine that is slow, dying or lying is waited for no longer than this.
pub const WAIT_LIMIT: Duration = Duration::from_secs(60);

pub struct Shown {
    until: Instant,
    /// The IDs that each machine had when the two first compared, until it has sent all that goes with them.
    owed: Mutex<BTreeMap<MachineId, Vec<String>>>,
}

impl Shown {
    pub fn new(started: Instant) -> Self {
        Self { until: started + WAIT_LIMIT, owed: Mutex::default() }
    }

    /// Only the first time counts. What a machine shows later is a new change, and service goes on through those.
    pub fn note(&self, peer: MachineId, ids: Vec<String>) {
        self.owed().entry(peer).or_insert(ids);
    }

    /// The peer has no more to send, whether or not its editions could be taken.
    pub fn settle(&self, peer: MachineId) {
        self.owed().insert(peer, Vec::new());
    }

    /// Whether one of them, or its files, has yet to come from anywhere.
    pub fn is_awaited(&self, now: Instant, held: &Editions) -> bool {
        let lacks = |id: &String| !held.has_heard_of(id) || held.later().any(|later| later.id() == id);
        now < self.until && self.owed().values().flatten().any(lacks)
    }

    fn owed(&self) -> MutexGuard<'_, BTreeMap<MachineId, Vec<String>>> {
        self.owed.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use keybraid_core::NodeId;

    use super::*;

    #[test]
    fn each_machine_is_waited_for_once_and_not_for_good() {
        let (started, held) = (Instant::now(), Editions::default());
        let (shown, [first, second]) = (Shown::new(started), [1, 2].map(NodeId).map(MachineId::first));
        shown.note(first, vec!["later".into()]);
        shown.settle(second);
        shown.note(second, vec!["a new change".into()]);
        assert!(shown.is_awaited(started + WAIT_LIMIT / 2, &held));
        assert!(!shown.is_awaited(started + WAIT_LIMIT, &held));
        shown.settle(first);
        assert!(!shown.is_awaited(started, &held));
    }
}
