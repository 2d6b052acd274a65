//! Draws a seed's faults. They aim at the nodes that applications use, and often overlap.

use std::ops::Range;

use keybraid_core::{MILLISECOND, Micros, NodeId, SECOND, Topology};
use keybraid_model::{Candidates, LinkFault, Network};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::draw::{Habits, Losses, pick};
use crate::world::{Crash, DiskFate, Fault, Noise, Partition};

pub(super) struct Planned {
    pub at: Micros,
    pub lasts: Micros,
    pub fault: Fault,
}

impl Planned {
    pub fn over_by(&self) -> Micros {
        let down_for =
            if let Fault::KillAtWrite { down_for, .. } = *self.fault.kind() { down_for } else { 0 };
        self.at + self.lasts + down_for
    }
}

pub(super) struct Mishaps<'a> {
    /// Without arbiters.
    nodes: Vec<NodeId>,
    topology: Topology,
    candidates: Candidates,
    pairs: &'a [Habits],
    slowness: u64,
    losses: Losses,
    rng: &'a mut ChaCha8Rng,
    /// Nodes that will lose or roll back a disk.
    losers: Vec<NodeId>,
    planned: Vec<Planned>,
}

impl<'a> Mishaps<'a> {
    /// Faults begin within `window`, apart from those that strike during a recovery.
    pub fn draw(
        network: &Network,
        pairs: &'a [Habits],
        window: Range<Micros>,
        slowness: u64,
        losses: Losses,
        rng: &'a mut ChaCha8Rng,
    ) -> Vec<Planned> {
        let topology = network.topology();
        let nodes = network.node_ids().filter(|node| !topology.neighbours(*node).is_empty()).collect();
        let mut all = Self {
            nodes,
            topology,
            candidates: network.candidates(),
            pairs,
            slowness,
            losses,
            rng,
            losers: Vec::new(),
            planned: Vec::new(),
        };
        for _ in 0..all.rng.random_range(3..=8) {
            // Two faults a moment apart find what two a second apart do not.
            let at = match all.planned.choose(all.rng).filter(|_| all.rng.random_ratio(1, 3)) {
                Some(other) => {
                    (other.at + pick(all.rng, &[0, other.lasts]) + all.rng.random_range(0..20 * MILLISECOND))
                        .min(window.end)
                }
                None => all.rng.random_range(window.clone()),
            };
            all.add_one(at);
        }
        all.planned.sort_by_key(|planned| planned.at);
        all.planned
    }

    fn add_one(&mut self, at: Micros) {
        let (lasts, node) = (self.length(), self.node());
        let fault = match self.rng.random_range(0..29) {
            0..=5 => {
                let disk = self.disk_fate(at);
                return self.kill(at, lasts, &[node], disk);
            }
            6 | 7 => {
                let (partner, disk) = (self.partner(node), self.disk_fate(at));
                return self.kill(at, lasts, &[node, partner], disk);
            }
            8 => return self.kill(at, lasts, &self.nodes.clone(), DiskFate::Kept),
            9..=11 => self.kill_at_write(node, at, 30),
            12 => Fault::DiskFull(node),
            13 => Fault::SlowDisk { node, sync_time: pick(self.rng, &[20, 60, 400]) * MILLISECOND },
            14 | 15 => Fault::Pause(node),
            16 => Fault::ClockJump {
                node,
                by_ms: pick(self.rng, &[1_500, 600_000, 200_000_000]) * pick(self.rng, &[-1, 1]),
            },
            17..=19 => Fault::Partition(self.partition(node)),
            20 => Fault::DevicesDown,
            21 | 22 => {
                let [loss, duplicate, reorder, replay, forge] =
                    [(); 5].map(|()| pick(self.rng, &[0.0, 0.02, 0.2]));
                Fault::Noise(Noise { loss, duplicate, reorder, replay, forge })
            }
            25 => return self.retire_a_link(at, lasts, node),
            23 | 24 => return self.restore_after_drought(at, lasts, node),
            _ => {
                let (_, link) = pick(self.rng, self.topology.neighbours(node));
                let factor = self.rng.random_range(0.0..0.5);
                let fault = pick(self.rng, &LinkFault::all(factor));
                // A device's alarm takes this long.
                let lasts = if fault == LinkFault::Eavesdrop { lasts + 2 * SECOND } else { lasts };
                return self.planned.push(Planned { at, lasts, fault: Fault::Link { link, fault } });
            }
        };
        self.planned.push(Planned { at, lasts, fault });
    }

    /// Each node hears of the change, and of its undoing, at its own time.
    fn retire_a_link(&mut self, at: Micros, lasts: Micros, end: NodeId) {
        let (far_end, link) = pick(self.rng, self.topology.neighbours(end));
        // To retire a node's last link is to retire the node, and the keys that only it holds.
        let is_spare = |end| self.topology.neighbours(end).len() > 1;
        let is_first = !self.planned.iter().any(|planned| matches!(planned.fault, Fault::Retire { .. }));
        if !(is_first && is_spare(end) && is_spare(far_end)) {
            return;
        }
        for &node in &self.nodes {
            let [late, lasts] = [(); 2].map(|()| self.rng.random_range(1..=lasts));
            self.planned.push(Planned { at: at + late, lasts, fault: Fault::Retire { link, node } });
        }
    }

    /// With no fresh key, nodes spend their reserves. Then two go back to disks that still hold them.
    fn restore_after_drought(&mut self, at: Micros, lasts: Micros, node: NodeId) {
        let (drought, partner) = (self.rng.random_range(SECOND..4 * SECOND), self.partner(node));
        self.planned.push(Planned { at, lasts: drought + lasts + 2 * SECOND, fault: Fault::DevicesDown });
        self.kill(at + drought, lasts, &[node, partner], DiskFate::CopyFrom(at));
    }

    /// Kills `nodes` at one instant, and perhaps another node at one of the writes that recovery takes.
    fn kill(&mut self, at: Micros, lasts: Micros, nodes: &[NodeId], disk: DiskFate) {
        let staggered = self.rng.random();
        for &node in nodes {
            let crash = self.crash(node, disk);
            let lasts = if staggered { self.rng.random_range(1..=lasts) } else { lasts };
            self.planned.push(Planned { at, lasts, fault: Fault::Kill(node, crash) });
        }
        if self.rng.random_ratio(1, 3) {
            let restarted = pick(self.rng, nodes);
            let victim = if self.rng.random() { restarted } else { self.partner(restarted) };
            let fault = self.kill_at_write(victim, at + lasts, 8);
            self.planned.push(Planned { at: at + lasts, lasts: SECOND / 2, fault });
        }
    }

    fn kill_at_write(&mut self, node: NodeId, at: Micros, within_writes: u32) -> Fault {
        let disk = if self.rng.random_ratio(1, 4) { self.disk_fate(at) } else { DiskFate::Kept };
        let (crash, down_for) = (self.crash(node, disk), self.length().min(SECOND));
        Fault::KillAtWrite { node, after_writes: self.rng.random_range(0..within_writes), crash, down_for }
    }

    fn disk_fate(&mut self, at: Micros) -> DiskFate {
        let age = pick(self.rng, &[50 * MILLISECOND, SECOND, 5 * SECOND, at]).min(at);
        let copy = DiskFate::CopyFrom(at - self.rng.random_range(1..=age));
        pick(self.rng, &[DiskFate::Kept, DiskFate::Kept, copy, copy, DiskFate::Empty])
    }

    fn crash(&mut self, node: NodeId, disk: DiskFate) -> Crash {
        let disk = if disk == DiskFate::Kept || self.losses == Losses::Any || self.may_lose_disk(node) {
            disk
        } else {
            DiskFate::Kept
        };
        Crash { disk, unsynced_survives: self.rng.random(), silent: self.rng.random_ratio(1, 3) }
    }

    /// Whether most of each loser's witnesses would keep their disks.
    fn may_lose_disk(&mut self, node: NodeId) -> bool {
        self.losers.push(node);
        let within_limit = self.losers.iter().all(|loser| {
            let witnesses = self.candidates.witnesses(*loser);
            2 * witnesses.iter().filter(|witness| self.losers.contains(witness)).count() < witnesses.len()
        });
        if !within_limit {
            self.losers.pop();
        }
        within_limit
    }

    fn partition(&mut self, node: NodeId) -> Partition {
        let mut inside = vec![node];
        if self.rng.random() {
            inside.extend(self.nodes.iter().filter(|other| **other != node && self.rng.random_ratio(1, 3)));
        }
        let one_way = self.rng.random_ratio(2, 5);
        if self.rng.random() && inside.len() < self.nodes.len() {
            inside = self.nodes.iter().copied().filter(|other| !inside.contains(other)).collect();
        }
        Partition { nodes: inside, one_way, stalls: self.rng.random_ratio(1, 3) }
    }

    fn length(&mut self) -> Micros {
        let most = pick(self.rng, &[20, 20, 300, 300, 1000, 1000, 2500, 2500, 10_000]) * MILLISECOND;
        self.rng.random_range(most / 4..most) * pick(self.rng, &[1, self.slowness, self.slowness])
    }

    fn node(&mut self) -> NodeId {
        let pair = &self.pairs[self.rng.random_range(0..self.pairs.len())];
        let any = pick(self.rng, &self.nodes);
        pick(self.rng, &[pair.node, pair.request.slave_node, any])
    }

    /// The other end of one of `node`'s links or pairs.
    fn partner(&mut self, node: NodeId) -> NodeId {
        let ends = self
            .pairs
            .iter()
            .flat_map(|pair| [(pair.node, pair.request.slave_node), (pair.request.slave_node, pair.node)]);
        let mut partners: Vec<_> =
            ends.filter(|&(near, far)| near == node && far != node).map(|(_, far)| far).collect();
        partners.push(pick(self.rng, self.topology.neighbours(node)).0);
        pick(self.rng, &partners)
    }
}
