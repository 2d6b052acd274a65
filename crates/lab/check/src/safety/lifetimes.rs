//! How long a key must wait for its slave, while `key_lifetime_s` changes.

use std::ops::RangeInclusive;

use keybraid_core::NodeId;

use super::{Exchange, Safety};

#[derive(Default)]
pub(super) struct Lifetimes {
    /// Every node's before the first change.
    first_s: Option<u64>,
    /// In order, from when a node had each.
    changes: Vec<(NodeId, f64, u64)>,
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
    }

    /// Call before another is set, if no machine that could store it has run the node since its last was.
    pub fn take_back_lifetime(&mut self, node: NodeId) {
        let changes = &mut self.lifetimes.changes;
        changes.iter().rposition(|(of, ..)| *of == node).map(|last| changes.remove(last));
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
