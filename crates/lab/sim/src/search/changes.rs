//! An operator's changes to the terms of keys, among a seed's faults: a longer lifetime, and a name that is
//! revoked and enrolled again. News of that reaches each machine in its own time.

use std::ops::Range;
use std::sync::Arc;

use keybraid_core::{AppName, Limits, MILLISECOND, MachineId, Micros, NodeId, Revocations, SECOND};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::draw::{Habits, pick};
use crate::agenda::Agenda;
use crate::lab::Lab;

#[derive(Clone, Debug)]
pub(super) enum Change {
    RaiseLifetime(u64),
    Revoke(AppName),
    Tell(MachineId),
}

pub(super) fn draw(
    seed: u64,
    limits: Limits,
    pairs: &[Habits],
    window: Range<Micros>,
) -> Vec<(Micros, Change)> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(31);
    let mut changes = Vec::new();
    if limits.key_lifetime_s < Limits::default().key_lifetime_s && rng.random() {
        changes.push(Change::RaiseLifetime(limits.key_lifetime_s + rng.random_range(2..10)));
    }
    for _ in 0..pick(&mut rng, &[0, 0, 0, 0, 0, 0, 0, 0, 1, 3]) {
        let request = &pairs[rng.random_range(0..pairs.len())].request;
        changes.push(Change::Revoke(pick(&mut rng, &[&request.master, &request.slave]).clone()));
    }
    changes.into_iter().map(|change| (rng.random_range(window.start..=window.end), change)).collect()
}

pub(super) struct Changing {
    /// What the operator has signed.
    pub revocations: Revocations,
    steps: Agenda<Change>,
    rng: ChaCha8Rng,
}

impl Changing {
    pub fn new(seed: u64, changes: &[(Micros, Change)]) -> Self {
        let (mut steps, mut rng) = (Agenda::new(), ChaCha8Rng::seed_from_u64(seed));
        rng.set_stream(32);
        changes.iter().for_each(|(at, change)| steps.add(*at, change.clone()));
        Self { revocations: Revocations::default(), steps, rng }
    }

    pub fn next_at(&self) -> Micros {
        self.steps.next_at()
    }

    pub fn act(&mut self, lab: &mut Lab) {
        let Some((now, step)) = self.steps.take_due(lab.world.now()) else { return };
        let nodes = (0..lab.world.topology().node_slots() as u16).map(NodeId);
        let machines = Vec::from_iter(nodes.flat_map(|node| lab.world.machines_of(node)));
        match step {
            Change::RaiseLifetime(lifetime_s) => {
                for machine in machines {
                    lab.world
                        .reconfigure_machine(machine, |config| config.limits.key_lifetime_s = lifetime_s);
                }
                lab.safety.raise_lifetime(lab.now_s(), lifetime_s);
            }
            Change::Revoke(name) => {
                *self.revocations.0.entry(name).or_default() += 1;
                for machine in machines {
                    let within = pick(&mut self.rng, &[MILLISECOND, 100 * MILLISECOND, 2 * SECOND]);
                    self.steps.add(now + self.rng.random_range(0..within), Change::Tell(machine));
                }
            }
            Change::Tell(machine) => {
                let revocations = Arc::new(self.revocations.clone());
                lab.world.reconfigure_machine(machine, |config| config.revocations = revocations);
            }
        }
    }
}
