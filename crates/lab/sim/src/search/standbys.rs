//! Gives some of a seed's nodes a standby or a second copy, and draws the faults that those invite.

use std::ops::Range;

use keybraid_core::{MILLISECOND, Micros, NodeId, SECOND, Side};
use keybraid_model::{Network, Node};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::draw::{Habits, Losses, pick};
use super::feeds;
use super::mishaps::Planned;
use crate::world::{Crash, Cut, DiskFate, Fault, Partition, Which};

/// A failure is noticed, voted on and recovered from within this long.
const TAKEOVER: Micros = 120 * MILLISECOND;

struct Draw<'a> {
    network: &'a Network,
    losses: Losses,
    faults: &'a mut Vec<Planned>,
    rng: &'a mut ChaCha8Rng,
}

/// Gives some seeds' nodes standbys, and some of those networks arbiters. Faults begin until `last_fault`.
pub(super) fn give(
    network: &mut Network,
    pairs: &[Habits],
    has_drill: bool,
    last_fault: Micros,
    rng: &mut ChaCha8Rng,
) {
    // A standby's heartbeats would make the longest seeds too slow.
    if !(has_drill || rng.random_ratio(1, 3) && last_fault < 300 * SECOND) {
        return;
    }
    let (ends, share): (_, f64) = (ends(pairs), if has_drill { pick(rng, &[0.5, 0.8, 1.0]) } else { 0.3 });
    for (node, id) in network.nodes.iter_mut().zip((0..).map(NodeId)) {
        node.standby =
            id == ends[0] || rng.random_bool(if ends.contains(&id) { share.max(0.7) } else { share });
    }
    if rng.random_ratio(1, 3) {
        let voters = network.nodes.iter().filter(|node| !node.standby).count();
        for _ in voters..feeds::ENOUGH_VOTERS {
            let at_km = network.nodes.choose(rng).expect("there are four nodes").at_km;
            network.nodes.push(Node { name: network.nodes.len().to_string(), at_km, ..Node::default() });
        }
    }
}

/// The nodes that have one.
pub(super) fn of(network: &Network) -> Vec<NodeId> {
    network.node_ids().filter(|node| network.node(*node).standby).collect()
}

fn ends(pairs: &[Habits]) -> Vec<NodeId> {
    pairs.iter().flat_map(|pair| [pair.node, pair.request.slave_node]).collect()
}

/// Adds to a seed's `faults` within `window`.
pub(super) fn draw(
    network: &Network,
    pairs: &[Habits],
    window: Range<Micros>,
    losses: Losses,
    faults: &mut Vec<Planned>,
    rng: &mut ChaCha8Rng,
) {
    let (ends, paired) = (ends(pairs), of(network));
    let mut draw = Draw { network, losses, faults, rng };
    draw.narrow_to_one_machine(&paired);
    for _ in 0..draw.rng.random_range(1..=3) {
        let busy = pick(draw.rng, &ends);
        let node = if paired.contains(&busy) { Some(&busy) } else { paired.choose(draw.rng) };
        let at = draw.rng.random_range(window.clone());
        node.into_iter().for_each(|node| draw.takeover(*node, at));
    }
    if draw.rng.random_ratio(1, 5) {
        let at = draw.rng.random_range(window.clone());
        draw.faults.extend(feeds::loss(&paired, at, true, draw.rng));
    }
    let keeps_disks = !draw.faults.iter().any(|planned| planned.fault.loses_disk_of(ends[0]));
    if (keeps_disks || losses == Losses::Any)
        && draw.rng.random_ratio(1, if paired.is_empty() { 6 } else { 1 })
    {
        let at = draw.rng.random_range(window.clone());
        draw.change_witnesses(ends[0], at);
    }
    if draw.rng.random_ratio(1, 6) {
        let (node, at) = (pick(draw.rng, &ends), draw.rng.random_range(window));
        draw.second_copy(node, at);
    }
    faults.sort_by_key(|planned| planned.at);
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
            let (lasts, mut crash) = (self.length(), self.crash());
            if self.losses == Losses::Any {
                let age = pick(self.rng, &[50 * MILLISECOND, SECOND, 5 * SECOND, at]).min(at);
                let copy = DiskFate::CopyFrom(at - self.rng.random_range(1..=age));
                crash.disk = pick(self.rng, &[DiskFate::Kept, DiskFate::Kept, copy, DiskFate::Empty]);
            }
            let fault = match self.rng.random_range(0..18) {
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
                7 => Fault::Cut(node, Cut::Everyone).at(self.which()),
                8 => Fault::Cut(node, Cut::Spreading { from: at, over: lasts / 2 }).at(self.which()),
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
                // A machine that was replaced hears its partner again just as that one has restarted.
                16 => {
                    let fault = Fault::Kill(node, crash).at(Which::Active);
                    self.faults.push(Planned { at: at + SECOND - TAKEOVER, lasts: TAKEOVER / 2, fault });
                    let fault = Fault::Cut(node, Cut::Everyone).at(Which::Active);
                    self.faults.push(Planned { at, lasts: SECOND, fault });
                    continue;
                }
                _ => Fault::Partition(Partition::of(self.some_witnesses(node))),
            };
            self.faults.push(Planned { at, lasts, fault });
            at += pick(self.rng, &[0, 0, lasts / 2, lasts]) + self.rng.random_range(0..TAKEOVER);
        }
    }

    /// Each machine hears of the new list in its own time, and perhaps of a change back. A takeover may come
    /// at any step. Or it comes afterwards, just as one machine is restored with the old list.
    fn change_witnesses(&mut self, node: NodeId, at: Micros) {
        let old = self.network.candidates().witnesses(node);
        let mut new = Vec::from_iter(self.network.node_ids().filter(|other| *other != node));
        new.shuffle(self.rng);
        if self.rng.random() {
            new.sort_by_key(|other| old.contains(other));
        }
        new.truncate(pick(self.rng, &[1, 2, 3, 3, 5]));
        let lists = [new.clone(), if self.rng.random_ratio(1, 3) { old } else { new }];
        let change = Fault::Witnesses { node, lists };
        if !self.network.node(node).standby {
            let lasts = self.length();
            return self.faults.push(Planned { at, lasts, fault: change });
        }
        let (lasts, lag) = (self.length(), pick(self.rng, &[1, 1, MILLISECOND, SECOND]));
        let heard_at = [Side::First, Side::Second].map(|side| {
            let at = at + self.rng.random_range(0..lag);
            self.faults.push(Planned { at, lasts, fault: change.clone().at(Which::Side(side)) });
            at
        });
        let agreed_at = heard_at[0].max(heard_at[1]);
        // One more lost disk could be too many for a node that has this one as a witness.
        let candidates = self.network.candidates();
        let is_needed = self.network.node_ids().any(|other| {
            self.faults.iter().any(|planned| planned.fault.loses_disk_of(other))
                && candidates.witnesses(other).contains(&node)
        });
        if is_needed && self.losses == Losses::Few || self.rng.random_ratio(1, 4) {
            let within = pick(self.rng, &[MILLISECOND, 25 * MILLISECOND, SECOND]);
            let at = agreed_at + self.rng.random_range(0..within);
            return self.takeover(node, at);
        }
        let (restored_at, disk) = (agreed_at + self.length(), DiskFate::CopyFrom(at));
        let restore = Fault::Kill(node, Crash { disk, ..self.crash() }).at(self.which());
        self.faults.push(Planned { at: restored_at, lasts: TAKEOVER, fault: restore });
        self.faults.push(Planned { at: restored_at, lasts: SECOND, fault: Fault::Cut(node, Cut::Partner) });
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
