//! No key outlives its end. Once the network has recovered, each is looked for as soon as it must be gone.

use keybraid_check::{Excuse, ViolationKind};
use keybraid_core::{KeyId, MachineId, NodeId};

use super::disks::holds;
use super::order::Order;
use crate::lab::Lab;

/// Keys with a longer lifetime are not waited for.
const LONGEST_LIFETIME_S: u64 = 60;
/// A key whose end came during a fault has this long after the recovery, since its witnesses must note that end.
const CATCHING_UP_S: f64 = 10.0;

struct Doomed {
    erased_by_s: f64,
    ends: (NodeId, NodeId),
    id: KeyId,
}

/// The keys that are still stored, the first to end last.
pub(super) struct Ages(Vec<Doomed>);

fn holder(lab: &Lab, ends: (NodeId, NodeId), id: KeyId) -> Option<MachineId> {
    let mut machines = [ends.0, ends.1].into_iter().flat_map(|node| lab.world.machines_of(node));
    machines.find(|machine| holds(&lab.world, *machine, ends, id))
}

impl Ages {
    pub fn of(orders: &[Order], lab: &mut Lab) -> Self {
        let mut keys = Vec::new();
        let is_waited_for = lab.safety.limits.key_lifetime_s <= LONGEST_LIFETIME_S;
        for order in orders.iter().filter(|order| is_waited_for && !order.ids.is_empty()) {
            let (exchange, ends) = (order.exchange(), order.exchange().ends);
            let Some(&id) = order.ids.iter().find(|id| holder(lab, ends, **id).is_some()) else { continue };
            let keepers = lab.safety.pads(id).iter().map(|(stock, _)| stock.destination);
            let holders = Vec::from_iter([ends.0, ends.1].into_iter().chain(keepers));
            match lab.safety.must_be_erased_s(&exchange, &holders) {
                Some(at_s) => {
                    keys.push(Doomed { erased_by_s: at_s.max(lab.now_s() + CATCHING_UP_S), ends, id })
                }
                None => lab.safety.use_excuse(Excuse::AgeLostWithDisks),
            }
        }
        keys.sort_by(|a, b| b.erased_by_s.total_cmp(&a.erased_by_s));
        Self(keys)
    }

    /// Looks for those that must be gone by now. Returns whether any is still to be waited for.
    pub fn check(&mut self, lab: &mut Lab) -> bool {
        while let Some(&Doomed { erased_by_s, ends, id }) = self.0.last() {
            match holder(lab, ends, id) {
                Some(_) if lab.now_s() < erased_by_s => return true,
                Some(machine) => lab.fail(ViolationKind::Outlived, format!("{machine:?} still stores {id}")),
                None => {}
            }
            self.0.pop();
        }
        false
    }
}
