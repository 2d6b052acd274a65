//! Counts packets, to catch nodes that set each other off without end.

use std::ops::Range;

use keybraid_core::{Micros, NodeId};

use super::mishaps::Planned;
use crate::world::Fault;

/// The most with which a node answers one greeting.
const ANSWERS: usize = 3;

/// A node that wakes answers at one instant all that has waited for it. So each packet to a sleeper pays for its own
/// answers when it is sent, and no more packets pass in all than if each paid for itself.
pub(super) struct Storms {
    pauses: Vec<Pause>,
}

struct Pause {
    node: NodeId,
    time: Range<Micros>,
    paid_for: usize,
}

impl Storms {
    pub fn new(faults: &[Planned]) -> Self {
        let pause = |it: &Planned| match *it.fault.kind() {
            Fault::Pause(node) => Some(Pause { node, time: it.at..it.over_by(), paid_for: 0 }),
            _ => None,
        };
        Self { pauses: faults.iter().filter_map(pause).collect() }
    }

    /// How many packets this one counts as.
    pub fn weigh(&mut self, now: Micros, from: NodeId, to: NodeId) -> usize {
        let mut weight = 1;
        let wakes = |it: &&mut Pause| it.node == from && it.time.end == now && it.paid_for > 0;
        if let Some(pause) = self.pauses.iter_mut().find(wakes) {
            (pause.paid_for, weight) = (pause.paid_for - 1, 0);
        }
        let sleeps = self.pauses.iter_mut().filter(|it| it.node == to && it.time.contains(&now));
        if let Some(pause) = sleeps.max_by_key(|it| it.time.end) {
            (pause.paid_for, weight) = (pause.paid_for + ANSWERS, weight + ANSWERS);
        }
        weight
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_answers_that_were_paid_for_are_free_and_only_as_the_sleeper_wakes() {
        let (sleeper, peer) = (NodeId(0), NodeId(1));
        let mut storms = Storms::new(&[Planned { at: 10, lasts: 10, fault: Fault::Pause(sleeper) }]);
        assert_eq!([9, 10].map(|now| storms.weigh(now, peer, sleeper)), [1, 4]);
        assert_eq!([storms.weigh(20, peer, sleeper), storms.weigh(21, sleeper, peer)], [1, 1]);
        assert_eq!([(); 4].map(|()| storms.weigh(20, sleeper, peer)), [0, 0, 0, 1]);
    }
}
