//! What the history keeps of a status.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_config::Loaded;
use keybraid_config::admin_api::StatusReport;
use keybraid_core::{Alarm, AlarmSubject, LinkEnds, NodeId};
use keybraid_history::timings::Timings;
use keybraid_history::{Condition, NO_COVER, Name, RAN_LATE, SLOW_SYNC};

use crate::metrics::word;

/// A full link may discard a little all the time, so the history gets each link's sum at most this often.
const UNKEPT_EVERY_S: f64 = 3600.0;

/// By neighbour.
#[derive(Default)]
pub(super) struct Unkept(BTreeMap<NodeId, Told>);

/// When the history was last told of key that a link could not keep, the total by then, and the part in doubt.
#[derive(Default)]
struct Told {
    at_s: Option<f64>,
    total: u64,
    doubted: u64,
}

impl Unkept {
    pub fn news(&mut self, config: &Loaded, report: &StatusReport) -> Vec<Condition> {
        let news = |link: &keybraid_core::LinkStatus| {
            let (told, peer) = (self.0.entry(link.peer).or_default(), config.name(link.peer));
            if let bytes @ 1.. = told.newly_doubted(link.discarded_bytes) {
                tracing::warn!(
                    "discarded {bytes} bytes of the reserve with {peer:?}, since the witnesses cannot show that they \
                     are unspent: most of them have restarted together, or this disk is old"
                );
            }
            let bytes = told.untold(report.uptime_s, link.unkept_bytes)?;
            Some(Condition::Discarded { peer: peer.into(), bytes })
        };
        report.status.links.iter().filter_map(news).collect()
    }
}

impl Told {
    /// A reserve that is given up is told at once.
    fn newly_doubted(&mut self, lately: u64) -> u64 {
        let more = lately.saturating_sub(std::mem::replace(&mut self.doubted, lately));
        self.at_s.take_if(|_| more > 0);
        more
    }

    fn untold(&mut self, now_s: f64, total: u64) -> Option<u64> {
        // A link that is made anew counts from 0.
        if total < self.total {
            self.total = 0;
        }
        let is_due = total > self.total && self.at_s.is_none_or(|then_s| now_s >= then_s + UNKEPT_EVERY_S);
        is_due.then(|| {
            self.at_s = Some(now_s);
            total - std::mem::replace(&mut self.total, total)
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
    all
}

/// What a second has had that could explain a takeover.
pub(super) fn delays(report: &StatusReport, second: &Timings) -> impl Iterator<Item = Condition> + use<> {
    const COSTS_A_ROLE_MS: f64 = 50.0;
    let has_partner = report.status.machine.has_standby;
    let longest = [(RAN_LATE, second.wakes.longest_ms), (SLOW_SYNC, second.syncs.longest_ms)].into_iter();
    let long = longest.filter(move |(_, ms)| has_partner && *ms >= COSTS_A_ROLE_MS);
    long.map(|(kind, _)| Condition::Alarm { kind: kind.into(), about: Vec::new() })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// L1491
    #[test]
    fn each_byte_that_a_link_could_not_keep_is_told_once_and_at_most_hourly() {
        let mut link = Told::default();
        let totals = [(1.0, 0), (2.0, 500), (3.0, 900), (3602.0, 1000), (7300.0, 1000), (7400.0, 70)];
        let told = totals.map(|(now_s, total)| link.untold(now_s, total));
        assert_eq!(told, [None, Some(500), None, Some(500), None, Some(70)]);
        assert_eq!((link.newly_doubted(900), link.untold(7401.0, 970)), (900, Some(900)));
        assert_eq!((link.newly_doubted(900), link.untold(7402.0, 980)), (0, None));
    }
}
