//! Judges the pairs of a lost site that have a recovery node. No other check does, since a node that is down excuses them.

use std::collections::BTreeMap;

use keybraid_core::{KeyId, NodeId, Refusal};
use keybraid_model::{FaultKind, Pair, Scenario};

use crate::{Outages, Outcome, Rekey, ViolationKind};

const RECOVERED_WITHIN_S: f64 = 10.0;

pub(crate) struct LostSites {
    lost_at_s: BTreeMap<NodeId, f64>,
    other_faults: Outages,
    /// By pair, how long after the loss it first rekeyed again.
    resumed_after_s: BTreeMap<u32, Option<f64>>,
    uncollected: BTreeMap<KeyId, f64>,
    /// The rekeys that fell due once the time for a recovery was over, and those of them that met a shortage.
    later: u64,
    short: u64,
    violations: Vec<(f64, ViolationKind, String)>,
}

impl LostSites {
    pub fn of(scenario: &Scenario) -> Self {
        let (mut rest, mut lost_at_s) = (scenario.clone(), BTreeMap::new());
        rest.faults.retain(|fault| match fault.kind {
            FaultKind::SiteLoss { node } => {
                lost_at_s
                    .entry(node)
                    .and_modify(|at_s: &mut f64| *at_s = at_s.min(fault.at_s))
                    .or_insert(fault.at_s);
                false
            }
            _ => true,
        });
        let (resumed_after_s, uncollected, later, short, violations) = Default::default();
        Self {
            lost_at_s,
            other_faults: Outages::of(&rest),
            resumed_after_s,
            uncollected,
            later,
            short,
            violations,
        }
    }

    pub fn rekey(&mut self, pair: &Pair, rekey: &Rekey) {
        let Some((ends, lost_s)) = self.after_loss(pair) else { return };
        self.uncollected.extend(rekey.uncollected_id().map(|id| (id, rekey.due_s)));
        let (after_s, end_s) = (rekey.due_s - lost_s, rekey.due_s + rekey.wait_ms / 1e3);
        if after_s < 0.0 || self.other_faults.excuses(ends, rekey.due_s, end_s) {
            return;
        }
        let (is_served, is_late) = (rekey.outcome == Outcome::Served, after_s >= RECOVERED_WITHIN_S);
        if is_served || is_late {
            let resumed = self.resumed_after_s.entry(pair.index).or_default();
            *resumed = resumed.or(is_served.then_some(end_s - lost_s));
        }
        let is_short = rekey.refusal == Some(Refusal::Shortage);
        self.later += u64::from(is_late);
        self.short += u64::from(is_late && is_short);
        if is_late && !is_served && !is_short {
            let detail = format!("pair {} missed a rekey {after_s:.1} s after its site was lost", pair.index);
            self.violations.push((rekey.due_s, ViolationKind::Hang, detail));
        }
    }

    pub fn collected(&mut self, id: KeyId) {
        self.uncollected.remove(&id);
    }

    /// The violations, and a sentence for the report.
    pub fn finish(mut self) -> (Vec<(f64, ViolationKind, String)>, Option<String>) {
        let lost = |(id, at_s)| (at_s, ViolationKind::NeverCollected, format!("{id} was lost with its site"));
        self.violations.extend(self.uncollected.into_iter().map(lost));
        let (pairs, resumed) = (self.resumed_after_s.len(), self.resumed_after_s.values().flatten());
        let note = format!(
            "{} of {pairs} pairs rekeyed again after losing a site, the last of them after {:.1} s. Of their {} rekeys \
             from {RECOVERED_WITHIN_S} s on, {} met a shortage.",
            resumed.clone().count(),
            resumed.fold(0.0, |most, after_s| after_s.max(most)),
            self.later,
            self.short,
        );
        (self.violations, (pairs > 0).then_some(note))
    }

    /// Where the pair's applications then are, and when the later of their homes was lost. `None` unless one was.
    fn after_loss(&self, pair: &Pair) -> Option<((NodeId, NodeId), f64)> {
        let lost_s = |node: &NodeId| self.lost_at_s.get(node).copied();
        let end = |home, recovery| [home].into_iter().chain(recovery).find(|node| lost_s(node).is_none());
        let last_s = [pair.from, pair.to].iter().filter_map(lost_s).reduce(f64::max)?;
        Some(((end(pair.from, pair.recovery[0])?, end(pair.to, pair.recovery[1])?), last_s))
    }
}
