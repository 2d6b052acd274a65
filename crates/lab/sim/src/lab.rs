//! A world whose wire and devices the safety checker watches. The search and scripted tests use it.

use std::collections::BTreeSet;

use keybraid_check::{Digest, Safety, ViolationKind};
use keybraid_core::wire::Packet;
use keybraid_core::{IssueRequest, Limits, Micros, NodeId, Served};
use keybraid_model::Scenario;

use crate::seconds;
use crate::world::{Notice, World};

pub struct Lab {
    pub world: World,
    pub safety: Safety,
    /// The nodes that have had no chance to store their lifetimes since those last changed.
    yet_to_store: BTreeSet<NodeId>,
}

impl Lab {
    pub fn new(scenario: &Scenario, limits: Limits) -> Self {
        let names = scenario.network.nodes.iter().map(|node| node.name.clone()).collect();
        let mut safety = Safety::new(names, true);
        safety.limits = limits;
        let world = World::new(scenario, limits);
        world.masks().for_each(|(node, masks)| safety.masks(node, masks));
        Self { world, safety, yet_to_store: BTreeSet::new() }
    }

    pub fn now_s(&self) -> f64 {
        seconds(self.world.now())
    }

    /// As [`World::run_until`]. A [`Notice::Sent`] comes with its packet decoded.
    pub fn run_until(&mut self, until: Micros) -> Option<(Notice, Option<Packet>)> {
        let notice = self.world.run_until(until)?;
        let at_s = self.now_s();
        self.yet_to_store.retain(|node| !self.world.can_store(*node));
        match &notice {
            Notice::Sent { from, to, bytes } => {
                if let Some((packet, _)) = Packet::decode(bytes) {
                    self.safety.decoded(at_s, *from, *to, &packet);
                    return Some((notice, Some(packet)));
                }
                self.safety.packet(at_s, *from, *to, bytes);
            }
            Notice::Drawn { link, key, diverged } => {
                self.safety.link_key(*link, key.id, key.bytes.expose(), *diverged)
            }
            Notice::LifetimeChanged(node) => {
                if self.yet_to_store.remove(node) {
                    self.safety.take_back_lifetime(*node);
                }
                self.safety.set_lifetime(at_s, *node, self.world.lifetimes_s(*node));
                self.yet_to_store.extend((!self.world.can_store(*node)).then_some(*node));
            }

            Notice::Misbehaved(node, what) => {
                self.fail(ViolationKind::Driver, format!("node {}: {what}", node.0))
            }
            _ => {}
        }
        Some((notice, None))
    }

    /// Checks the keys that `pair`'s master got from `node`. `is_retry` if it has sent this
    /// `Idempotency-Key` before.
    pub fn issued(
        &mut self,
        pair: u32,
        node: NodeId,
        request: &IssueRequest,
        served: &Served,
        is_retry: bool,
    ) {
        self.world.masks().for_each(|(node, masks)| self.safety.masks(node, masks));
        let has_link = !self.world.config(node).topology.neighbours(node).is_empty();
        match has_link && !self.world.has_standby(node) {
            true => self.safety.lone_nodes.insert(node),
            false => self.safety.lone_nodes.remove(&node),
        };
        self.safety.served(self.now_s(), (pair, node), request, served, is_retry);
    }

    /// Checks the keys that `pair`'s slave got.
    pub fn collected(&mut self, pair: u32, served: &Served) {
        for (id, key) in &served.keys {
            self.safety.collected(self.now_s(), pair, *id, Digest::of(key.expose()));
        }
    }

    pub fn fail(&mut self, kind: ViolationKind, detail: String) {
        self.safety.violation(self.now_s(), kind, detail);
    }
}
