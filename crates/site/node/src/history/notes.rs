//! Counts keys and refusals as they happen, in memory only.

use std::sync::{Arc, Mutex, MutexGuard};

use keybraid_config::Loaded;
use keybraid_core::{AppName, AuditEntry, AuditEvent, Refusal};
use keybraid_history::{Millis, Pair, Tally};

#[derive(Clone)]
pub struct Notes(Arc<Mutex<Tally>>);

impl Notes {
    pub fn new(machine: &str) -> Self {
        Self(Arc::new(Mutex::new(Tally::new(machine.into(), rand::random(), unix_ms()))))
    }

    /// Keys are counted from the trail, where a call that is retried, or sent to both machines, has one entry.
    /// Both machines store it, and the one that `runs_the_node` counts it.
    pub fn note_trail(&self, config: &Loaded, trail: &[AuditEntry], runs_the_node: bool) {
        if trail.is_empty() {
            return;
        }
        let (mut tally, now) = (self.tally(), unix_ms());
        for key in trail.iter().filter(|key| matches!(key.event, AuditEvent::Issued | AuditEvent::Delivered))
        {
            let (names, is_slave) =
                ([key.master.clone(), key.slave.clone()], key.event == AuditEvent::Delivered);
            match runs_the_node {
                true => tally.served(now, &names, is_slave, key.key_bits, || describe(config, &names)),
                false => tally.partner_served(&names, is_slave),
            }
        }
    }

    /// By the machine that answers the call. A caller can make up any number of peers, so only enrolled ones count.
    pub fn note_refusal(
        &self,
        config: &Loaded,
        [caller, peer]: [AppName; 2],
        is_slave: bool,
        reason: Refusal,
    ) {
        if caller != peer && config.directory.find(&peer).is_some() {
            let names = if is_slave { [peer, caller] } else { [caller, peer] };
            self.tally().refused(unix_ms(), &names, is_slave, reason, || describe(config, &names));
        }
    }

    pub(super) fn tally(&self) -> MutexGuard<'_, Tally> {
        self.0.lock().expect("no holder panics")
    }
}

/// A name that has just been revoked has no site.
fn describe(config: &Loaded, names: &[AppName; 2]) -> Pair {
    let (ends, [master, slave]) = (names.each_ref().map(|name| config.directory.find(name)), names.clone());
    let sites = ends.map(|end| end.map_or("", |end| config.name(end.node)).into());
    Pair { master, slave, class: ends[0].map(|end| end.priority).unwrap_or_default(), sites }
}

pub(super) fn unix_ms() -> Millis {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as Millis
}
