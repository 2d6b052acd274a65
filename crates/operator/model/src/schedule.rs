//! The pairs that a traffic list stands for, and when each of their rekeys falls due.

use keybraid_core::{Grade, NodeId, Priority};
use rand::Rng;

use crate::scenario::Scenario;
use crate::seeded::{Purpose, stream};

/// Two applications that rekey periodically.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pair {
    /// Counts from 0 through the traffic list, as in a history.
    pub index: u32,
    /// The master's node.
    pub from: NodeId,
    pub to: NodeId,
    /// The master's recovery node, and the slave's.
    pub recovery: [Option<NodeId>; 2],
    /// The one in which it should be served.
    pub grade: Grade,
    /// Its applications' own.
    pub priority: Priority,
    pub key_bits: u32,
    pub first_due_s: f64,
    pub period_s: f64,
    /// Each rekey but the first is put off by up to this long, as the scenario's seed decides.
    pub jitter_s: f64,
    pub seed: u64,
    /// How many rekeys fall due before the traffic stops or the run ends.
    pub rekeys: u64,
}

impl Pair {
    /// When rekey number `rekey`, counting from 0, falls due. `None` after the last.
    pub fn due_s(&self, rekey: u64) -> Option<f64> {
        let draw = || stream(self.seed, Purpose::Jitter, self.index.into(), rekey).random::<f64>();
        let late_s = if self.jitter_s > 0.0 && rekey > 0 { self.jitter_s * draw() } else { 0.0 };
        (rekey < self.rekeys).then_some(self.first_due_s + rekey as f64 * self.period_s + late_s)
    }

    pub fn is_guaranteed(&self) -> bool {
        self.grade.priority == Priority::Guaranteed
    }

    pub fn master_name(&self) -> String {
        format!("pair-{}-master", self.index)
    }

    pub fn slave_name(&self) -> String {
        format!("pair-{}-slave", self.index)
    }
}

impl Scenario {
    /// Every pair, in order. Aligned pairs first ask at `start_s`, and others at a seeded moment of
    /// their first period.
    pub fn pairs(&self) -> Vec<Pair> {
        let mut phases = stream(self.seed, Purpose::RequestPhase, 0, 0);
        let entries = self.traffic.iter().flat_map(|traffic| (0..traffic.pairs).map(move |_| traffic));
        let pairs = entries.zip(0..).map(|(traffic, index)| {
            let (period_s, phase) = (1.0 / traffic.rekey_hz, phases.random::<f64>());
            let first_due_s = traffic.start_s + if traffic.aligned { 0.0 } else { phase * period_s };
            let stop_s = traffic.stop_s.map_or(self.duration_s, |stop_s| stop_s.min(self.duration_s));
            let jitter_s = traffic.jitter * period_s;
            // The allowance keeps rounding from adding a rekey at the very moment of the stop.
            let rekeys = ((stop_s - jitter_s - first_due_s) / period_s - 1e-9).ceil() as u64;
            let (from, to, grade, key_bits) = (traffic.from, traffic.to, traffic.grade(), traffic.key_bits);
            let recovery = [from, to].map(|home| {
                let sites = self.recovery.iter().find(|sites| sites.node == home)?;
                Some(sites.at[index as usize % sites.at.len()])
            });
            Pair {
                index,
                recovery,
                from,
                to,
                grade,
                priority: traffic.priority,
                key_bits,
                first_due_s,
                period_s,
                jitter_s,
                seed: self.seed,
                rekeys,
            }
        });
        pairs.collect()
    }
}
