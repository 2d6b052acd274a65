//! What the lines in force do to each packet.

use std::collections::BTreeMap;

use keybraid_core::{MILLISECOND, MachineId, Micros};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{Conditions, Line, Place};
use crate::seeded::{Purpose, stream};

/// A line with a rate limit drops a packet once its queue is over both of these.
const QUEUE_TIME: Micros = 50 * MILLISECOND;
const QUEUE_BYTES: usize = 24_000;

/// One direction between two machines.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub from: MachineId,
    pub to: MachineId,
    /// What a packet takes over perfect lines.
    pub delay: Micros,
}

impl Route {
    /// What light takes in a straight fibre between two places.
    pub fn fibre_delay([ax, ay]: [f64; 2], [bx, by]: [f64; 2]) -> Micros {
        const MICROS_PER_KM: f64 = 5.0;
        (((ax - bx).powi(2) + (ay - by).powi(2)).sqrt() * MICROS_PER_KM) as Micros
    }

    pub fn back(self) -> Self {
        Self { from: self.to, to: self.from, ..self }
    }
}

pub struct Lines {
    laid: BTreeMap<u64, Laid>,
    rng: ChaCha8Rng,
}

struct Laid {
    line: Line,
    /// The machines whose interfaces it is.
    struck: Vec<MachineId>,
    /// When each queue will be empty, in microseconds: the outward ones, and the inward.
    empty_at: [BTreeMap<MachineId, f64>; 2],
}

impl Laid {
    /// The outward and the inward queue that a packet joins. Each is named by one of the machines behind it.
    fn queues(&self, Route { from, to, .. }: Route) -> [Option<MachineId>; 2] {
        let site = |end: MachineId| (from.node != to.node).then(|| MachineId::first(end.node));
        match &self.line.place {
            Place::Everywhere => [from, to].map(site),
            Place::Sites(nodes) => [from, to].map(|end| site(end).filter(|_| nodes.contains(&end.node))),
            Place::Between(near, far) => [(near, far), (far, near)].map(|(near, far)| {
                (near.contains(&from.node) && far.contains(&to.node)).then(|| MachineId::first(near[0]))
            }),
            Place::Interface(..) => [from, to].map(|end| self.struck.contains(&end).then_some(end)),
        }
    }
}

impl Lines {
    pub fn new(seed: u64) -> Self {
        Self { laid: BTreeMap::new(), rng: stream(seed, Purpose::Lines, 0, 0) }
    }

    /// `struck` are the machines that [`Place::target`] stands for at this moment.
    pub fn lay(&mut self, id: u64, line: Line, struck: Vec<MachineId>) {
        self.laid.insert(id, Laid { line, struck, empty_at: Default::default() });
    }

    pub fn lift(&mut self, id: u64) {
        self.laid.remove(&id);
    }

    pub fn are_perfect(&self, route: Route) -> bool {
        self.along(route).next().is_none()
    }

    /// With no jitter and no queue.
    pub fn least_delay(&self, route: Route) -> Micros {
        route.delay + self.along(route).map(|line| one_way(line.round_trip_ms)).sum::<Micros>()
    }

    /// When a packet that is sent now arrives, unless it is lost.
    pub fn carry(&mut self, now: Micros, route: Route, bytes: usize) -> Option<Micros> {
        let (mut leaves_at, mut delay) = (now, route.delay);
        for laid in self.laid.values_mut() {
            let (queues, conditions) = (laid.queues(route), laid.line.conditions);
            if queues == [None; 2] {
                continue;
            }
            for (queue, empty_at) in queues.into_iter().zip(&mut laid.empty_at) {
                let Some((queue, mbit_s)) = queue.zip(conditions.mbit_s) else { continue };
                let time_for = |bytes: usize| 8.0 * bytes as f64 / mbit_s;
                let empty_at = empty_at.entry(queue).or_default();
                if *empty_at - now as f64 > time_for(QUEUE_BYTES).max(QUEUE_TIME as f64) {
                    return None;
                }
                *empty_at = empty_at.max(now as f64) + time_for(bytes);
                leaves_at = leaves_at.max(*empty_at as Micros);
            }
            if self.rng.random_bool(conditions.loss) {
                return None;
            }
            delay += one_way(conditions.round_trip_ms + conditions.jitter_ms * self.rng.random::<f64>());
        }
        Some(leaves_at + delay)
    }

    fn along(&self, route: Route) -> impl Iterator<Item = Conditions> {
        let crossed = self.laid.values().filter(move |laid| laid.queues(route) != [None; 2]);
        crossed.map(|laid| laid.line.conditions)
    }
}

fn one_way(round_trip_ms: f64) -> Micros {
    (round_trip_ms / 2.0 * MILLISECOND as f64) as Micros
}
