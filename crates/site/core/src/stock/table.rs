//! This node's end of every stock, and which of them have something to do.

use std::collections::{BTreeMap, BTreeSet};

use super::end::End;
use crate::env::Env;
use crate::wire::{StockId, Ticket};
use crate::{Grade, NodeId, Priority};

#[derive(Default)]
pub(super) struct Table {
    ends: BTreeMap<StockId, End>,
    /// Those that have had news since they last ran.
    active: BTreeSet<StockId>,
    /// Those that wait for a sync, the witnesses or a timer.
    waiting: BTreeSet<StockId>,
    /// Those with shipments on their way out.
    shipping: BTreeSet<StockId>,
}

impl Table {
    pub fn get(&self, id: StockId) -> Option<&End> {
        self.ends.get(&id)
    }

    pub fn has_any_from(&self, source: NodeId, destination: NodeId) -> bool {
        let grade = Grade { priority: Priority::Guaranteed, shielded: false };
        let next = self.ends.range(StockId { source, destination, grade }..).next();
        next.is_some_and(|(id, _)| (id.source, id.destination) == (source, destination))
    }

    pub fn iter(&self) -> impl Iterator<Item = &End> {
        self.ends.values()
    }

    /// This node's end of the stock, made if need be. It will run at the next poll.
    pub fn activate(&mut self, env: &mut Env, id: StockId) -> &mut End {
        if id.source == env.me() {
            env.tenure.want_second();
        }
        self.active.insert(id);
        self.ends.entry(id).or_insert_with(|| End::new(env, id))
    }

    pub fn activate_waiting(&mut self) {
        self.active.extend(&self.waiting);
    }

    pub fn activate_shipper(&mut self, ticket: Ticket) -> Option<&mut End> {
        let ships =
            |id: &&StockId| self.ends.get(id).is_some_and(|end| end.shared.shipping.has(ticket.block));
        let id = *self.shipping.iter().find(ships)?;
        self.active.insert(id);
        self.ends.get_mut(&id)
    }

    /// Applies `action` to every end, and activates those for which it returns true.
    pub fn each(&mut self, mut action: impl FnMut(&mut End) -> bool) {
        self.active.extend(self.ends.iter_mut().filter_map(|(id, end)| action(end).then_some(*id)));
    }

    /// The same for the stocks between two nodes.
    pub fn each_between(&mut self, [a, b]: [NodeId; 2], mut action: impl FnMut(&mut End) -> bool) {
        let grades =
            |(source, destination)| Grade::all().map(move |grade| StockId { source, destination, grade });
        for id in BTreeSet::from_iter([(a, b), (b, a)].into_iter().flat_map(grades)) {
            self.active.extend(self.ends.get_mut(&id).is_some_and(&mut action).then_some(id));
        }
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&mut End) -> bool) {
        self.ends.retain(|_, end| keep(end));
    }

    /// Returns whether any end was active.
    pub fn run_active(&mut self, mut run: impl FnMut(&mut End)) -> bool {
        let any = !self.active.is_empty();
        while let Some(id) = self.active.pop_first() {
            let Some(end) = self.ends.get_mut(&id) else { continue };
            run(end);
            for (set, is_member) in
                [(&mut self.waiting, end.is_waiting()), (&mut self.shipping, !end.shared.shipping.is_empty())]
            {
                _ = if is_member { set.insert(id) } else { set.remove(&id) };
            }
        }
        any
    }
}
