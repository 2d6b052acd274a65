//! An operator's changes, among a seed's faults: another lifetime, a name that is revoked and enrolled again,
//! a link's devices that are replaced or renumbered, and guarantees.
//! News of that reaches each machine in its own time.

use std::ops::Range;
use std::sync::Arc;

use keybraid_core::wire::BlockId;
use keybraid_core::{
    AppName, Guarantee, Guarantees, Lanes, Limits, LinkEnds, MILLISECOND, MachineId, Micros, NodeId,
    Revocations, SECOND,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::draw::{Habits, pick};
use crate::agenda::Agenda;
use crate::lab::Lab;

/// A machine that was paused has read its news this long after the last fault.
const RESUMED_WITHIN: Micros = 10 * MILLISECOND;

#[derive(Clone, Debug)]
pub(super) enum Change {
    /// At every machine at once.
    RaiseLifetime(u64),
    SetLifetime(u64),
    TellLifetime(MachineId),
    AdvanceClock {
        node: NodeId,
        by_ms: u64,
    },
    Revoke(AppName),
    Tell(MachineId),
    /// `link` counts round the network's links. Every machine has heard `by` then.
    ReplaceDevices {
        link: usize,
        by: Micros,
    },
    RenumberDevices {
        link: usize,
    },
    TellGenerations(MachineId),
    /// These blocks came from devices that every machine knows to have left.
    Distrust(LinkEnds, Vec<BlockId>),
    /// Takes the place of any earlier ones.
    Guarantee(Vec<Guarantee>),
    TellGuarantees(MachineId),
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
    let timed = changes.into_iter().map(|change| (rng.random_range(window.start..=window.end), change));
    timed
        .chain(draw_devices(seed, window.clone()))
        .chain(draw_guarantees(seed, pairs, window.clone()))
        .collect()
}

/// Many are for less than their pairs ask, whose calls then go back and forth between two stocks.
fn draw_guarantees(seed: u64, pairs: &[Habits], window: Range<Micros>) -> Vec<(Micros, Change)> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(150);
    // One seed in eleven, and none that a test of an older bug replays.
    let count = if seed % 11 == 6 { rng.random_range(1..=2) } else { 0 };
    let change = |number| {
        let guarantee = |Habits { node, request, gap, .. }: &Habits| {
            let asked = u64::from(8 * request.count * request.key_bytes) * SECOND / gap;
            let rate = (asked * pick(&mut rng, &[0, 1, 2, 4]) / 3).min(4000) as u32;
            let names = [&request.master, &request.slave].map(ToString::to_string);
            let lanes = Lanes::of(request.grade.shielded, request.refuse_single_path);
            (rate > 0).then(|| Guarantee::new(names, [*node, request.slave_node], lanes, rate))
        };
        let all = pairs.iter().filter_map(guarantee).collect();
        (
            if number == 0 { window.start } else { rng.random_range(window.start..=window.end) },
            Change::Guarantee(all),
        )
    };
    (0..count).map(change).collect()
}

fn draw_devices(seed: u64, window: Range<Micros>) -> Vec<(Micros, Change)> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(41);
    let count = pick(&mut rng, &[0, 0, 0, 0, 0, 0, 0, 0, 1, 3]);
    let change = |_| {
        let link = rng.random_range(0..1000);
        let change = match rng.random_ratio(1, 3) {
            true => Change::RenumberDevices { link },
            false => Change::ReplaceDevices { link, by: window.end },
        };
        (rng.random_range(window.start..=window.end), change)
    };
    (0..count).map(change).collect()
}

pub(super) struct Changing {
    /// What the operator has signed.
    pub revocations: Revocations,
    lifetime_s: u64,
    guarantees: Guarantees,
    steps: Agenda<Change>,
    rng: ChaCha8Rng,
}

impl Changing {
    pub fn new(seed: u64, changes: &[(Micros, Change)]) -> Self {
        let (mut steps, mut rng) = (Agenda::new(), ChaCha8Rng::seed_from_u64(seed));
        rng.set_stream(32);
        changes.iter().for_each(|(at, change)| steps.add(*at, change.clone()));
        Self {
            revocations: Revocations::default(),
            lifetime_s: 0,
            guarantees: Guarantees::default(),
            steps,
            rng,
        }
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
                self.lifetime_s = lifetime_s;
                machines.into_iter().for_each(|machine| self.tell_lifetime(lab, machine));
            }
            Change::SetLifetime(lifetime_s) => {
                self.lifetime_s = lifetime_s;
                self.announce(now..Micros::MAX, machines, Change::TellLifetime);
            }
            Change::TellLifetime(machine) => self.tell_lifetime(lab, machine),
            Change::AdvanceClock { node, by_ms } => lab.world.advance_clock(node, by_ms),
            Change::Revoke(name) => {
                let [count, _] = self.revocations.of(&name, "");
                self.revocations.counts.insert(name, count + 1);
                self.announce(now..Micros::MAX, machines, Change::Tell);
            }
            Change::ReplaceDevices { link, by } => {
                let link = link % lab.world.topology().links().len();
                let ends = lab.world.topology().links()[link].ends;
                lab.world.replace_devices(link);
                self.announce(now..by, machines, Change::TellGenerations);
                self.steps.add(by + RESUMED_WITHIN, Change::Distrust(ends, lab.safety.link_blocks(ends)));
            }
            Change::RenumberDevices { link } => {
                let link = link % lab.world.topology().links().len();
                lab.world.device_habits(link).number += 1;
            }
            Change::TellGenerations(machine) => lab.world.tell_generations(machine),
            Change::Distrust(link, blocks) => lab.safety.distrust(link, blocks),
            Change::Guarantee(mut all) => {
                keybraid_core::book(lab.world.topology(), &mut all);
                self.guarantees = Guarantees::new(&all);
                self.announce(now..Micros::MAX, machines, Change::TellGuarantees);
            }
            Change::TellGuarantees(machine) => lab.world.reconfigure_machine(machine, |config| {
                Arc::make_mut(&mut config.topology).guarantees = self.guarantees.clone();
            }),
            Change::Tell(machine) => {
                let revocations = Arc::new(self.revocations.clone());
                lab.world.reconfigure_machine(machine, |config| config.revocations = revocations);
            }
        }
    }

    /// Each machine hears in its own time, and by the end of `window`.
    fn announce(&mut self, window: Range<Micros>, machines: Vec<MachineId>, tell: fn(MachineId) -> Change) {
        for machine in machines {
            let within = pick(&mut self.rng, &[MILLISECOND, 100 * MILLISECOND, 2 * SECOND]);
            let at = window.start + self.rng.random_range(0..within);
            self.steps.add(at.min(window.end), tell(machine));
        }
    }

    fn tell_lifetime(&self, lab: &mut Lab, machine: MachineId) {
        lab.world.reconfigure_machine(machine, |config| config.limits.key_lifetime_s = self.lifetime_s);
    }
}
