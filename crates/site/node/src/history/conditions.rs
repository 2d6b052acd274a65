//! What the history keeps of a status.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_config::Loaded;
use keybraid_config::admin_api::StatusReport;
use keybraid_core::{Alarm, AlarmSubject, LinkEnds, NodeId};
use keybraid_history::{Condition, NO_COVER, Name};

use crate::metrics::word;

/// A full link may discard a little all the time, so the history gets each link's sum at most this often.
const UNKEPT_EVERY_S: f64 = 3600.0;

/// By neighbour: when the history was last told of key that the link could not keep, and the total by then.
#[derive(Default)]
pub(super) struct Unkept(BTreeMap<NodeId, (Option<f64>, u64)>);

impl Unkept {
    pub fn news(&mut self, config: &Loaded, report: &StatusReport) -> Vec<Condition> {
        let news = |link: &keybraid_core::LinkStatus| {
            let bytes = self.untold(link.peer, report.uptime_s, link.unkept_bytes)?;
            Some(Condition::Discarded { peer: config.name(link.peer).into(), bytes })
        };
        report.status.links.iter().filter_map(news).collect()
    }

    fn untold(&mut self, peer: NodeId, now_s: f64, total: u64) -> Option<u64> {
        let (told_s, told) = self.0.entry(peer).or_default();
        // A link that is made anew counts from 0.
        if total < *told {
            *told = 0;
        }
        let is_due = total > *told && told_s.is_none_or(|then_s| now_s >= then_s + UNKEPT_EVERY_S);
        is_due.then(|| {
            *told_s = Some(now_s);
            total - std::mem::replace(told, total)
        })
    }
}

/// An alarm that was not among the last status's `recent` ones has come since, even if it has cleared.
pub(super) fn conditions(config: &Loaded, report: &StatusReport, recent: &[Alarm]) -> BTreeSet<Condition> {
    let (status, name) = (&report.status, |node: NodeId| Name::from(config.name(node)));
    let ends = |link: LinkEnds| [name(link.leader), name(link.follower)];
    let mut all = BTreeSet::from([Condition::Role(word(status.machine.role).into())]);
    all.extend(status.machine.is_serving.then_some(Condition::Serving));
    if status.machine.has_standby && status.machine.is_serving && !status.machine.covered {
        all.insert(Condition::Alarm { kind: NO_COVER.into(), about: vec![name(config.core.id)] });
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// L1491
    #[test]
    fn each_byte_that_a_link_could_not_keep_is_told_once_and_at_most_hourly() {
        let mut unkept = Unkept::default();
        let totals = [(1.0, 0), (2.0, 500), (3.0, 900), (3602.0, 1000), (7300.0, 1000), (7400.0, 70)];
        let told = totals.map(|(now_s, total)| unkept.untold(NodeId(1), now_s, total));
        assert_eq!(told, [None, Some(500), None, Some(500), None, Some(70)]);
    }
}
