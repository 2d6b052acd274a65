//! A world whose wire and devices the safety checker watches. The search and scripted tests use it.

use keybraid_check::{Digest, Issued, Safety, ViolationKind};
use keybraid_core::wire::Packet;
use keybraid_core::{IssueRequest, Limits, Micros, NodeId, Served};
use keybraid_model::Scenario;

use crate::seconds;
use crate::world::{Notice, World};

pub struct Lab {
    pub world: World,
    pub safety: Safety,
}

impl Lab {
    pub fn new(scenario: &Scenario, limits: Limits) -> Self {
        let names = scenario.network.nodes.iter().map(|node| node.name.clone()).collect();
        Self { world: World::new(scenario, limits), safety: Safety::new(names, true) }
    }

    /// As [`World::run_until`]. A [`Notice::Sent`] comes with its packet decoded.
    pub fn run_until(&mut self, until: Micros) -> Option<(Notice, Option<Packet>)> {
        let notice = self.world.run_until(until)?;
        let at_s = seconds(self.world.now());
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
        let sized = served.keys.iter().filter(|(_, key)| key.len() == request.key_bytes as usize);
        if sized.count() != request.count as usize || served.keys.len() != request.count as usize {
            self.fail(
                ViolationKind::KeyMismatch,
                format!("pair {pair} did not get the keys that it asked for"),
            );
        }
        if served.single_path && request.refuse_single_path {
            self.fail(
                ViolationKind::UnmarkedSinglePath,
                format!("pair {pair} got a single-path key that it refuses"),
            );
        }
        for (id, key) in &served.keys {
            self.safety.issued(Issued {
                at_s: seconds(self.world.now()),
                pair,
                id: *id,
                digest: Digest::of(key.expose()),
                key_bytes: request.key_bytes,
                ends: (node, request.slave_node),
                single_path: served.single_path,
                shielded: request.grade.shielded,
                retry: is_retry,
            });
        }
    }

    /// Checks the keys that `pair`'s slave got.
    pub fn collected(&mut self, pair: u32, served: &Served) {
        for (id, key) in &served.keys {
            self.safety.collected(seconds(self.world.now()), pair, *id, Digest::of(key.expose()));
        }
    }

    pub fn fail(&mut self, kind: ViolationKind, detail: String) {
        self.safety.violation(seconds(self.world.now()), kind, detail);
    }
}
