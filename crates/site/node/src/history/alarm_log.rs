//! Alarms, as lines of the log.

use keybraid_config::Loaded;
use keybraid_core::{Alarm, AlarmKind, AlarmSubject};

use crate::metrics::word;

/// With fields, for a collector. An alarm about a link has a `peer`, which is its other end.
pub fn log_alarm(config: &Loaded, Alarm { kind, about }: Alarm, raised: bool) {
    let (node, peer) = match about {
        AlarmSubject::Link(ends) => (config.name(ends.leader), Some(config.name(ends.follower))),
        AlarmSubject::Node(node) => (config.name(node), None),
    };
    let subject = peer.map_or(format!("node {node:?}"), |peer| format!("the link from {node:?} to {peer:?}"));
    let (alarm, machine) = (word(kind), &config.settings.name);
    if raised {
        tracing::warn!(alarm, raised, machine, node, peer, "alarm {alarm} raised for {subject}");
    } else {
        tracing::info!(alarm, raised, machine, node, peer, "alarm {alarm} cleared for {subject}");
    }
}

/// The engine logs its own alarms as they come. These show only in a status.
pub(super) fn log_changes(config: &Loaded, before: &[Alarm], now: &[Alarm]) {
    use AlarmKind::*;
    let is_ours = |it: &&Alarm| {
        matches!(it.kind, ConfigConflict | ConfigBehind | NoMask | CertificateExpiring | TrailGap | HsmDown)
    };
    for (these, others, raised) in [(now, before, true), (before, now, false)] {
        let changed = these.iter().filter(is_ours).filter(|alarm| !others.contains(alarm));
        changed.for_each(|alarm| log_alarm(config, *alarm, raised));
    }
}
