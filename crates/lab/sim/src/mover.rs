//! An operator who moves applications, in the steps that `admin move` takes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keybraid_core::{AppName, History, Inquiry, MachineId, Moves, NodeId, Refuge, Refuges, Stay, Unsettled};

use crate::world::World;

/// What the operator has signed. Each machine learns of it only when it is told.
#[derive(Default)]
pub struct Mover {
    histories: BTreeMap<AppName, History>,
    refuges: Refuges,
    /// The homes of all that have had one.
    guarded: BTreeSet<NodeId>,
    stamps: u64,
    /// Without one, the ceilings rest on the records alone.
    pub has_clock: bool,
}

impl Mover {
    pub fn relocate(&mut self, application: &AppName, from: NodeId, to: NodeId) {
        let new = || History { home: from, earlier: Vec::new() };
        let history = self.histories.entry(application.clone()).or_insert_with(new);
        history.earlier.push(Stay {
            node: from,
            ceiling: None,
            is_revoked: false,
            debt: None,
            recorders: None,
        });
        history.home = to;
    }

    pub fn give_refuge(&mut self, application: &AppName, home: NodeId, node: Option<NodeId>) {
        self.stamps += 1;
        self.guarded.extend(node.and(Some(home)));
        self.refuges.set(application.clone(), node.map(|node| Refuge { home, node, stamp: self.stamps }));
    }

    /// As `evacuate --back` does. The stay ends by way of the recovery node, whether or not that has served it.
    pub fn bring_back(&mut self, application: &AppName) {
        if let Some(Refuge { home, node, .. }) = self.refuges.of(application) {
            self.relocate(application, home, node);
            self.relocate(application, node, home);
            self.give_refuge(application, home, Some(node));
        }
    }

    pub fn history(&self, application: &str) -> Option<&History> {
        self.histories.get(application)
    }

    /// The nodes that it has left, and whose ceilings are not known yet.
    pub fn open_stays(&self, application: &str) -> Vec<NodeId> {
        let stays = self.history(application).into_iter().flat_map(|history| &history.earlier);
        stays.filter(|stay| stay.ceiling.is_none()).map(|stay| stay.node).collect()
    }

    /// The name of an application that has moved is revoked, and enrolled again where it is.
    pub fn enrol_again(&mut self, application: &str) {
        let stays = self.histories.get_mut(application).into_iter().flat_map(|history| &mut history.earlier);
        stays.for_each(|stay| stay.is_revoked = true);
    }

    /// As `--stopped` does for stays that had ended in order.
    pub fn vouch_for_earlier_stays(&mut self, application: &str, recorders: &[MachineId]) {
        let stays = self.histories.get_mut(application).into_iter().flat_map(|history| &mut history.earlier);
        stays.for_each(|stay| stay.recorders = Some(recorders.to_vec()));
    }

    pub fn tell(&self, world: &mut World, machine: MachineId) {
        let mut moves = Moves::from_iter(self.histories.clone());
        moves.refuges = self.refuges.clone();
        let lists = BTreeMap::from_iter(self.guarded.iter().map(|&home| (home, world.witness_lists(home))));
        world.reconfigure_machine(machine, |config| {
            config.moves = Arc::new(moves);
            if config.topology.witness_lists != lists {
                Arc::make_mut(&mut config.topology).witness_lists = lists;
            }
        });
    }

    pub fn tell_all(&self, world: &mut World) {
        for node in world.node_ids() {
            world.machines_of(node).for_each(|machine| self.tell(world, machine));
        }
    }

    /// Asks the machines that are running and that `answers` allows, and records the ceilings that follow.
    pub fn settle(
        &mut self,
        world: &World,
        application: &str,
        has_stopped: bool,
        answers: impl Fn(MachineId) -> bool,
    ) -> Result<(), Unsettled> {
        let asked: Vec<_> =
            world.node_ids().flat_map(|node| world.machines_of(node)).filter(|id| answers(*id)).collect();
        let Some(history) = self.histories.get_mut(application) else { return Ok(()) };
        let homes = Vec::from_iter(history.earlier.iter().map(|stay| stay.node).chain([history.home]));
        for (place, stay) in history.earlier.iter_mut().enumerate().filter(|(_, stay)| stay.ceiling.is_none())
        {
            let ask = |id: &MachineId| Some((id.node, world.machine(*id)?.testimony(application, stay.node)));
            let inquiry = Inquiry {
                node: stay.node,
                place,
                next_home: homes[place + 1],
                machines: world.machines_of(stay.node).count(),
                witnesses: &world.config(stay.node).witnesses,
                retired: &Default::default(),
                heard: &Vec::from_iter(asked.iter().filter_map(ask)),
                has_stopped,
                unix_ms: if self.has_clock { world.unix_ms() } else { 0 },
            };
            (stay.ceiling, stay.debt) = (Some(inquiry.ceiling()?), inquiry.debt());
            stay.recorders = inquiry.recorders();
        }
        Ok(())
    }
}
