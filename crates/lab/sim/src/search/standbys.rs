//! Gives some of a seed's nodes a standby or a second copy, and draws the faults that those invite.

use std::ops::Range;

use keybraid_core::{MILLISECOND, Micros, NodeId, SECOND, Side};
use keybraid_model::Network;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::draw::{Habits, pick};
use super::mishaps::Planned;
use crate::world::{Crash, Cut, DiskFate, Fault, Partition, Which};

/// A failure is noticed, voted on and recovered from within this long.
const TAKEOVER: Micros = 120 * MILLISECOND;

struct Draw<'a> {
    network: &'a Network,
    faults: &'a mut Vec<Planned>,
    rng: &'a mut ChaCha8Rng,
}

/// Adds to a seed's `faults` within `window`. Returns the nodes that have a standby.
pub(super) fn draw(
    network: &Network,
    pairs: &[Habits],
    window: Range<Micros>,
    faults: &mut Vec<Planned>,
    rng: &mut ChaCha8Rng,
) -> Vec<NodeId> {
    let ends: Vec<_> = pairs.iter().flat_map(|pair| [pair.node, pair.request.slave_node]).collect();
    // A standby's heartbeats would make the longest seeds too slow.
    let has_standbys = rng.random_ratio(2, 5) && window.end < 300 * SECOND;
    let is_paired =
        |node: &NodeId| *node == ends[0] || rng.random_bool(if ends.contains(node) { 0.7 } else { 0.3 });
    let paired: Vec<_> = network.node_ids().filter(|_| has_standbys).filter(is_paired).collect();
    let mut draw = Draw { network, faults, rng };
    draw.narrow_to_one_machine(&paired);
    for _ in 0..draw.rng.random_range(1..=3) {
        let busy = pick(draw.rng, &ends);
        let node = if paired.contains(&busy) { Some(&busy) } else { paired.choose(draw.rng) };
        let at = draw.rng.random_range(window.clone());
        node.into_iter().for_each(|node| draw.takeover(*node, at));
    }
    if draw.rng.random_ratio(1, 6) {
        let (node, at) = (pick(draw.rng, &ends), draw.rng.random_range(window));
        draw.second_copy(node, at);
    }
    faults.sort_by_key(|planned| planned.at);
    paired
}

impl Draw<'_> {
    fn narrow_to_one_machine(&mut self, paired: &[NodeId]) {
        for index in 0..self.faults.len() {
            let fault = self.faults[index].fault.clone();
            if fault.node().is_some_and(|node| paired.contains(&node)) && self.rng.random_ratio(2, 3) {
                self.faults[index].fault = fault.at(self.which());
            }
        }
    }

    /// One machine fails, and often more goes wrong before its partner has taken over or it has caught up.
    fn takeover(&mut self, node: NodeId, mut at: Micros) {
        for _ in 0..pick(self.rng, &[1, 1, 2, 3, 5]) {
            let (lasts, crash) = (self.length(), self.crash());
            let fault = match self.rng.random_range(0..17) {
                0..=2 => Fault::Kill(node, crash).at(self.which()),
                3 => Fault::KillAtWrite {
                    node,
                    after_writes: self.rng.random_range(0..4),
                    crash,
                    down_for: lasts,
                }
                .at(self.which()),
                4 | 5 => Fault::Pause(node).at(self.which()),
                6 => Fault::SlowDisk { node, sync_time: pick(self.rng, &[90, 150, 900]) * MILLISECOND }
                    .at(self.which()),
                7 | 8 => Fault::Cut(node, Cut::Everyone).at(self.which()),
                9 | 10 => Fault::Cut(node, Cut::Partner),
                11 => Fault::Cut(node, Cut::OtherNodes).at(self.which()),
                12 | 13 => Fault::HandOver(node),
                14 => {
                    self.restart_witnesses(node, at);
                    continue;
                }
                // A machine that is behind asks witnesses that have forgotten its partner.
                15 => {
                    let fault = Fault::Cut(node, Cut::OtherNodes).at(Which::Active);
                    self.faults.push(Planned { at: at + 2 * TAKEOVER, lasts: SECOND, fault });
                    self.faults.push(Planned {
                        at,
                        lasts: 2 * SECOND,
                        fault: Fault::Cut(node, Cut::Partner),
                    });
                    self.restart_witnesses(node, at + 2 * TAKEOVER);
                    continue;
                }
                _ => Fault::Partition(Partition::of(self.some_witnesses(node))),
            };
            self.faults.push(Planned { at, lasts, fault });
            at += pick(self.rng, &[0, 0, lasts / 2, lasts]) + self.rng.random_range(0..TAKEOVER);
        }
    }

    fn restart_witnesses(&mut self, node: NodeId, at: Micros) {
        for witness in self.some_witnesses(node) {
            let lasts = self.rng.random_range(1..TAKEOVER);
            self.faults.push(Planned { at, lasts, fault: Fault::Kill(witness, Crash::default()) });
        }
    }

    fn second_copy(&mut self, node: NodeId, at: Micros) {
        let fault = Fault::SecondCopy { node, copy_is_left: self.rng.random() }.at(self.which());
        let lasts = self.length();
        self.faults.push(Planned { at, lasts, fault });
    }

    fn some_witnesses(&mut self, node: NodeId) -> Vec<NodeId> {
        let mut witnesses = self.network.candidates().witnesses(node);
        witnesses.retain(|_| self.rng.random_ratio(2, 3));
        witnesses
    }

    /// The seed's other faults draw the disks that are lost.
    fn crash(&mut self) -> Crash {
        Crash { disk: DiskFate::Kept, unsynced_survives: self.rng.random(), silent: self.rng.random() }
    }

    fn which(&mut self) -> Which {
        use Which::{Active, Standby};
        pick(
            self.rng,
            &[Active, Active, Active, Standby, Which::Side(Side::First), Which::Side(Side::Second)],
        )
    }

    fn length(&mut self) -> Micros {
        let most = pick(self.rng, &[5, 120, 120, 500, 2000, 5000]) * MILLISECOND;
        self.rng.random_range(most / 4..most)
    }
}
