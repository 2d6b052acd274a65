//! Moves some of a seed's applications, among its faults. News of each step reaches each node in its own time.

use std::collections::BTreeMap;
use std::ops::Range;

use keybraid_core::{AppName, Config, MILLISECOND, MachineId, Micros, NodeId, SECOND};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::coverage::{Coverage, Reached};
use super::draw::{Habits, pick};
use super::losses::Guarded;
use super::mishaps::Planned;
use super::settings::SETTINGS_SEEDS;
use crate::agenda::Agenda;
use crate::mover::Mover;
use crate::world::World;

const ASK_AGAIN_AFTER: Micros = 100 * MILLISECOND;

#[derive(Clone, Debug)]
pub(super) struct Move {
    pub at: Micros,
    pub application: AppName,
    /// Where it was enrolled.
    pub first_home: NodeId,
    pub to: NodeId,
}

/// Only within the ring, where any two nodes can serve any request. Each comes just before or during a fault.
pub(super) fn draw(
    seed: u64,
    ring: &[NodeId],
    pairs: &[Habits],
    faults: &[Planned],
    window: Range<Micros>,
) -> Vec<Move> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(19);
    let is_on_ring = |pair: &&Habits| ring.contains(&pair.node) && ring.contains(&pair.request.slave_node);
    let movable: Vec<_> = pairs.iter().filter(is_on_ring).collect();
    let homes: Vec<_> = movable.iter().flat_map(|pair| [pair.node, pair.request.slave_node]).collect();
    let count = if movable.is_empty() { 0 } else { pick(&mut rng, &[0, 0, 0, 0, 0, 0, 1, 2, 5]) };
    let draw_one = |_| {
        let pair = pick(&mut rng, &movable);
        let (application, first_home) = match rng.random() {
            true => (pair.request.master.clone(), pair.node),
            false => (pair.request.slave.clone(), pair.request.slave_node),
        };
        let at = faults
            .choose(&mut rng)
            .map_or(window.start, |fault| fault.at + rng.random_range(0..=fault.lasts));
        let at = at.saturating_sub(rng.random_range(0..300 * MILLISECOND)).clamp(window.start, window.end);
        let among = if rng.random() { &homes } else { ring };
        Move { at, application, first_home, to: pick(&mut rng, among) }
    };
    (0..count).map(draw_one).collect()
}

enum Step {
    Begin(Move),
    Tell(NodeId),
    TellOne(MachineId),
    Settle(AppName),
}

pub(super) struct Moving {
    mover: Mover,
    /// The recovery nodes that the operator has signed, and those that any application has ever had.
    refuges: BTreeMap<AppName, NodeId>,
    guarded: Option<Guarded>,
    steps: Agenda<Step>,
    healed_at: Micros,
    /// A node's two machines each hear in their own time too.
    tells_apart: bool,
    rng: ChaCha8Rng,
}

impl Moving {
    pub fn new(seed: u64, moves: &[Move], healed_at: Micros) -> Self {
        let (mut steps, mut rng) = (Agenda::new(), ChaCha8Rng::seed_from_u64(seed));
        rng.set_stream(20);
        moves.iter().for_each(|planned| steps.add(planned.at, Step::Begin(planned.clone())));
        let mut mover = Mover::default();
        mover.has_clock = true;
        let (refuges, guarded) = Default::default();
        Self { mover, refuges, guarded, steps, healed_at, tells_apart: seed >= SETTINGS_SEEDS, rng }
    }

    pub fn guard(&mut self, world: &mut World, guarded: &Guarded) {
        guarded
            .refuges
            .iter()
            .for_each(|(name, node)| self.mover.give_refuge(name, guarded.site, Some(*node)));
        (self.refuges, self.guarded) = (guarded.refuges.iter().cloned().collect(), Some(guarded.clone()));
        self.mover.tell_all(world);
    }

    /// Whether it may have been moved without the operator.
    pub fn may_be_recovered(&self, application: &str) -> bool {
        self.guarded.iter().flat_map(|it| &it.refuges).any(|(name, _)| name == application)
    }

    /// Whether its recovery node has taken it over.
    pub fn is_recovered(&self, world: &World, application: &str) -> bool {
        let is_home =
            |node: &NodeId| world.node(*node).is_some_and(|it| it.moves().home(application) == Some(*node));
        self.refuges.get(application).is_some_and(is_home)
    }

    /// Returns whether that is a move. A stay with a recovery node ends by way of that, and only a return keeps it.
    fn relocate(&mut self, application: &AppName, from: NodeId, to: NodeId) -> bool {
        let refuge = self.refuges.get(application).copied();
        let mut homes = Vec::from_iter([from].into_iter().chain(refuge).chain([to]));
        homes.dedup();
        homes.array_windows().for_each(|[from, to]| self.mover.relocate(application, *from, *to));
        if refuge.is_some() {
            self.mover.give_refuge(application, to, refuge.filter(|_| from == to));
            self.refuges.retain(|name, _| name != application || from == to);
        }
        homes.len() > 1
    }

    pub fn next_at(&self) -> Micros {
        self.steps.next_at()
    }

    pub fn act(&mut self, world: &mut World, coverage: &mut Coverage) {
        let Some((now, step)) = self.steps.take_due(world.now()) else { return };
        match step {
            Step::Begin(Move { application, first_home, to, .. }) => {
                let from = self.home(&application, first_home);
                if self.relocate(&application, from, to) {
                    self.steps
                        .add(now + self.rng.random_range(0..ASK_AGAIN_AFTER), Step::Settle(application));
                    self.announce(world);
                }
            }
            Step::Tell(node) => self.tell(world, node),
            Step::TellOne(machine) => self.mover.tell(world, machine),
            Step::Settle(application) => {
                let open = self.mover.open_stays(&application);
                // The word is true: a node that comes back catches up before it serves.
                let has_stopped = open.iter().all(|node| world.node(*node).is_none());
                if has_stopped {
                    open.iter().for_each(|node| self.tell(world, *node));
                }
                let is_silent = |_: &NodeId| now < self.healed_at && self.rng.random_ratio(1, 4);
                let silent: Vec<_> = nodes(world).filter(is_silent).collect();
                let answers = |machine: MachineId| !silent.contains(&machine.node);
                if self.mover.settle(world, &application, has_stopped, answers).is_err() {
                    return self.steps.add(now + ASK_AGAIN_AFTER, Step::Settle(application));
                }
                coverage.add(Reached::Moved);
                coverage.add_if(has_stopped && !open.is_empty(), Reached::MovedFromStoppedNode);
                self.announce(world);
            }
        }
    }

    pub fn times_moved(&self, application: &str) -> usize {
        self.mover.history(application).map_or(0, |history| history.earlier.len())
    }

    /// The node that the master calls, and where that takes the slave to be. It may be any that still admits it.
    pub fn ends(&mut self, world: &World, pair: &Habits) -> Option<(NodeId, NodeId)> {
        let request = &pair.request;
        if self.may_be_recovered(&request.master) {
            let node = self.any_that_admits(world, &request.master)?;
            return Some((node, home_as_known(world.config(node), &request.slave, request.slave_node)));
        }
        // It is not sent to a node that has been restored to before its last move, until that has caught up.
        let admits = |node: &NodeId| {
            let (config, latest) = (world.config(*node), world.latest_config(*node));
            home_as_known(config, &request.master, pair.node) == *node
                && config.moves.of(&request.master) == latest.moves.of(&request.master)
        };
        let node = match self.mover.history(&request.master) {
            Some(_) => *Vec::from_iter(nodes(world).filter(admits)).choose(&mut self.rng)?,
            None => pair.node,
        };
        Some((node, home_as_known(world.config(node), &request.slave, request.slave_node)))
    }

    /// The slave's node, once that has heard of its last move.
    pub fn slave_node(&mut self, world: &World, pair: &Habits) -> Option<NodeId> {
        if self.may_be_recovered(&pair.request.slave) {
            return self.any_that_admits(world, &pair.request.slave);
        }
        let (slave, node) = (&pair.request.slave, self.home(&pair.request.slave, pair.request.slave_node));
        let known = world.config(node).moves.of(slave).map_or(0, |history| history.earlier.len());
        (known == self.times_moved(slave)).then_some(node)
    }

    /// Such a client tries all its addresses. A site that is cut off admits it, and so does its recovery node.
    fn any_that_admits(&mut self, world: &World, application: &str) -> Option<NodeId> {
        let admits = |node: &NodeId| {
            let mut machines = world.machines_of(*node).filter_map(|machine| world.machine(machine));
            machines.any(|machine| machine.moves().home(application) == Some(*node))
        };
        Vec::from_iter(nodes(world).filter(admits)).choose(&mut self.rng).copied()
    }

    /// Where the operator has put it.
    pub fn home(&self, application: &str, first_home: NodeId) -> NodeId {
        self.mover.history(application).map_or(first_home, |history| history.home)
    }

    fn announce(&mut self, world: &World) {
        let steps = match self.tells_apart {
            true => Vec::from_iter(nodes(world).flat_map(|node| world.machines_of(node)).map(Step::TellOne)),
            false => nodes(world).map(Step::Tell).collect(),
        };
        for step in steps {
            let within = pick(&mut self.rng, &[MILLISECOND, MILLISECOND, 100 * MILLISECOND, 2 * SECOND]);
            self.steps.add(world.now() + self.rng.random_range(0..within), step);
        }
    }

    fn tell(&self, world: &mut World, node: NodeId) {
        world.machines_of(node).for_each(|machine| self.mover.tell(world, machine));
    }
}

fn nodes(world: &World) -> impl Iterator<Item = NodeId> + use<> {
    (0..world.topology().node_slots() as u16).map(NodeId)
}

fn home_as_known(config: &Config, application: &str, first_home: NodeId) -> NodeId {
    config.moves.of(application).map_or(first_home, |history| history.home)
}
