//! What the history keeps of a status.

use std::collections::BTreeSet;

use keybraid_config::Loaded;
use keybraid_config::admin_api::StatusReport;
use keybraid_core::{Alarm, AlarmSubject, LinkEnds, NodeId};
use keybraid_history::{Condition, Name};

use crate::metrics::word;

/// An alarm that was not among the last status's `recent` ones has come since, even if it has cleared.
pub(super) fn conditions(config: &Loaded, report: &StatusReport, recent: &[Alarm]) -> BTreeSet<Condition> {
    let (status, name) = (&report.status, |node: NodeId| Name::from(config.name(node)));
    let ends = |link: LinkEnds| [name(link.leader), name(link.follower)];
    let mut all = BTreeSet::from([Condition::Role(word(status.machine.role).into())]);
    all.extend(status.machine.is_serving.then_some(Condition::Serving));
    for alarm in status.alarms.iter().chain(report.recent_alarms.iter().filter(|it| !recent.contains(it))) {
        let about = match alarm.about {
            AlarmSubject::Link(link) => ends(link).into(),
            AlarmSubject::Node(node) => vec![name(node)],
        };
        all.insert(Condition::Alarm { kind: word(alarm.kind).into(), about });
    }
    all.extend(
        status.scarce.iter().map(|(site, link)| Condition::Scarce { site: name(*site), link: ends(*link) }),
    );
    let poorer = status.links.iter().filter(|link| link.discarded_bytes > 0);
    all.extend(
        poorer.map(|link| Condition::Discarded { peer: name(link.peer), bytes: link.discarded_bytes }),
    );
    all
}
