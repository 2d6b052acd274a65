//! How long a key must wait for its slave, and how long it may, while `key_lifetime_s` changes.

use std::ops::RangeInclusive;

use keybraid_core::NodeId;

use super::{Exchange, Safety};
use crate::Outage;

/// A node finds an expired key within a second, and both ends have erased it this long after its end.
const ERASURE_LAG_S: f64 = 5.0;
/// What one start can add to a key's life: the end of the last run that was not stored, and the wait for witnesses.
const LOST_BY_START_S: f64 = 2.0;
/// The other end is told a key's age this long after its issue, so a lost disk can take that much of it.
const AGE_TOLD_AFTER_S: f64 = 2.5;

#[derive(Default)]
pub(super) struct Lifetimes {
    /// Every node's before the first change.
    first_s: Option<u64>,
    /// In order, from when a node had each.
    changes: Vec<(NodeId, f64, u64)>,
    /// The like, for the longest that any of its machines had.
    longest: Vec<(NodeId, f64, u64)>,
}

impl Lifetimes {
    /// Whether every change was made at `at_s`, one of them at `node`. So no restore has brought back an old setting.
    fn changed_once_at(&self, node: NodeId, at_s: f64) -> bool {
        self.changes.iter().all(|change| change.1 == at_s)
            && self.changes.iter().any(|change| change.0 == node)
    }
}

impl Safety {
    /// From now on the node's machines have lifetimes within these.
    pub fn set_lifetime(&mut self, at_s: f64, node: NodeId, lifetimes_s: RangeInclusive<u64>) {
        let longest_s = &mut self.limits.key_lifetime_s;
        self.lifetimes.first_s.get_or_insert(*longest_s);
        *longest_s = (*longest_s).max(*lifetimes_s.end());
        self.lifetimes.changes.push((node, at_s, *lifetimes_s.start()));
        self.lifetimes.longest.push((node, at_s, *lifetimes_s.end()));
    }

    /// Call before another is set, if no machine that could store it has run the node since its last was.
    pub fn take_back_lifetime(&mut self, node: NodeId) {
        let changes = &mut self.lifetimes.changes;
        changes.iter().rposition(|(of, ..)| *of == node).map(|last| changes.remove(last));
    }

    /// When no disk may have the keys any more: after their own lifetime, and any time in which their source was out of
    /// reach. `holders` are the nodes that have them or their pads. `None` if every record of their age may be lost.
    pub fn must_be_erased_s(&self, exchange: &Exchange, holders: &[NodeId]) -> Option<f64> {
        let &Exchange { ends: (source, _), asked_s, acknowledged_s, collected_s, .. } = exchange;
        let outages = &self.outages;
        let losses = outages.crashes.iter().chain(&outages.discards);
        // A disk that was lost before the call took no record of these keys.
        let losses = losses.filter(|it| it.loses_from_s < f64::INFINITY && it.unnoticed_until_s >= asked_s);
        let losses = Vec::from_iter(losses);
        let has_lost_disk = losses.iter().any(|it| it.node == source);
        // Until the other end has been told of a key, only its deed has its lifetime. Any node may be the recorder,
        // and a site with a standby has none.
        let is_untold = losses.iter().any(|it| {
            let told_by_s = outages.reported_by_s(exchange.ends, acknowledged_s + AGE_TOLD_AFTER_S);
            it.node == source && it.at_s < told_by_s
        });
        if is_untold && outages.standbys.contains(&source)
            || has_lost_disk
                && losses.iter().any(|it| it.node != source && (is_untold || holders.contains(&it.node)))
        {
            return None;
        }
        // The other end of a key that was collected at once knows only when it was bound.
        let from_s = if has_lost_disk && collected_s.is_some() { 0.0 } else { asked_s };
        let first = (f64::NEG_INFINITY, self.lifetimes.first_s.unwrap_or(self.limits.key_lifetime_s));
        let changes = self.lifetimes.longest.iter().filter(|(node, ..)| *node == source);
        let terms = Vec::from_iter([first].into_iter().chain(changes.map(|&(_, at_s, it)| (at_s, it))));
        let in_force = terms.iter().rposition(|(at_s, _)| *at_s < from_s).unwrap_or(0);
        let lifetime_s = terms[in_force..].iter().map(|(_, length_s)| *length_s).max()? as f64;

        let starts = outages.starts.iter().filter(|(node, at_s)| holders.contains(node) && *at_s >= asked_s);
        let uncounted_s =
            starts.count() as f64 * LOST_BY_START_S + f64::from(has_lost_disk) * AGE_TOLD_AFTER_S;
        let is_in_the_way = |span: &&Outage| match has_lost_disk {
            true => holders.iter().any(|node| span.parts((source, *node))),
            false => span.parts((source, source)),
        };
        let (mut away_s, mut counted_to_s) = (0.0, asked_s);
        for span in outages.spans.iter().filter(is_in_the_way) {
            let over_s = outages.runs_again_s(span);
            away_s += (over_s - span.from_s.max(counted_to_s)).max(0.0);
            counted_to_s = counted_to_s.max(over_s);
        }
        Some(acknowledged_s + lifetime_s + away_s + uncounted_s + ERASURE_LAG_S)
    }

    /// A key has the longest lifetime that its master's node has had since it was issued, and knows of.
    pub(super) fn may_expire_s(&self, &Exchange { ends, asked_s, acknowledged_s, .. }: &Exchange) -> f64 {
        let first = (f64::NEG_INFINITY, self.lifetimes.first_s.unwrap_or(self.limits.key_lifetime_s));
        let changes = self.lifetimes.changes.iter().filter(|(node, ..)| *node == ends.0);
        let terms =
            || [first].into_iter().chain(changes.clone().map(|&(_, at_s, length_s)| (at_s, length_s)));
        // The slave's node then has the only copy, and may never hear of a rise.
        let is_lost = self.outages.lost_write(ends.0, asked_s, acknowledged_s);
        let counts = |at_s: f64, by_s: f64| {
            let is_kept = !is_lost && !self.outages.loses_setting(ends.0, at_s);
            let needs_no_disk = self.lifetimes.changed_once_at(ends.1, at_s)
                && self.outages.hears_setting(ends.1, at_s, by_s);
            self.outages.hears_setting(ends.0, at_s, by_s) && (is_kept || needs_no_disk)
        };
        let expiry_s = |issued_s: f64| {
            terms().fold(f64::INFINITY, |expiry_s, (from_s, length_s)| match issued_s + length_s as f64 {
                end_s if from_s <= issued_s => end_s,
                end_s if counts(from_s, expiry_s) => expiry_s.max(end_s),
                _ => expiry_s,
            })
        };
        let in_call =
            terms().map(|(from_s, _)| from_s).filter(|at_s| (asked_s..=acknowledged_s).contains(at_s));
        in_call.map(expiry_s).fold(expiry_s(asked_s), f64::min)
    }
}
