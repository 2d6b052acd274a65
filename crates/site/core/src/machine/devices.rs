//! Keeps one order at a time at each link's device, although the node that gave it may have stopped.

use std::collections::{BTreeMap, BTreeSet};

use super::api::Action;
use super::port::Port;
use crate::{NodeId, Output};

#[derive(Default)]
pub(super) struct DeviceOrders {
    outstanding: BTreeSet<NodeId>,
    /// Devices that are busy for an earlier incarnation, each with any order that waits for it.
    inherited: BTreeMap<NodeId, Option<Output>>,
}

impl DeviceOrders {
    pub fn give(&mut self, port: &mut Port, peer: NodeId, order: Output) {
        match self.inherited.get_mut(&peer) {
            Some(next) => *next = Some(order),
            None => {
                self.outstanding.insert(peer);
                port.out.push(Action::Node(order));
            }
        }
    }

    /// Returns whether the answer is for the node that is running.
    pub fn on_answer(&mut self, port: &mut Port, peer: NodeId) -> bool {
        let Some(next) = self.inherited.remove(&peer) else {
            self.outstanding.remove(&peer);
            return true;
        };
        next.into_iter().for_each(|order| self.give(port, peer, order));
        false
    }

    pub fn on_node_stopped(&mut self) {
        let busy = std::mem::take(&mut self.outstanding).into_iter().chain(self.inherited.keys().copied());
        self.inherited = busy.map(|peer| (peer, None)).collect();
    }
}
