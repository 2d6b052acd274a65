//! Chooses the connections to hold open ahead of need.
//!
//! A first request for a destination would otherwise wait for a handshake, and many at once cost
//! more than the keys that they ask for.

use std::collections::BTreeSet;
use std::time::Duration;

use keybraid_config::Loaded;
use keybraid_core::{MachineId, NodeId, Role};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{PeerEvent, PeerEvents};
use crate::current::Current;

/// In a larger network a node talks to few of the others, and a connection to each costs megabytes.
const MAX_NODES: usize = 100;
/// Leaves the cores to other work when many nodes start together.
const BETWEEN_NODES: Duration = Duration::from_millis(100);
/// Well within the time that a connection takes to fall idle.
const BETWEEN_ROUNDS: Duration = Duration::from_secs(60);

pub async fn connect_ahead(config: Current, mut role: watch::Receiver<Role>, events: PeerEvents) {
    loop {
        let wanted = wanted(&config.borrow());
        role.mark_unchanged();
        for peer in wanted {
            sleep(BETWEEN_NODES).await;
            let _ = events.send(PeerEvent::Wanted(peer)).await;
        }
        // A machine that was cut off has lost its connections, and shows it by a change of role.
        if let Ok(Err(_stopped)) = timeout(BETWEEN_ROUNDS, role.changed()).await {
            return;
        }
    }
}

/// Those that a takeover needs most come first: the node's own, its witnesses' and its neighbours'. Distant
/// standbys are wanted too, or a takeover at every site would begin with a handshake between each two.
pub(super) fn wanted(config: &Loaded) -> Vec<MachineId> {
    let (core, mut seen) = (&config.core, BTreeSet::new());
    let neighbours = core.topology.neighbours(core.id).iter().map(|(node, _)| *node);
    let near = [core.id].into_iter().chain(core.witnesses.iter().copied()).chain(neighbours);
    let near = near.flat_map(|node| config.other_machines(node));
    let far = others(core.id, core.topology.node_slots()).flat_map(|node| config.other_machines(node));
    near.chain(far).filter(|machine| seen.insert(*machine)).collect()
}

/// Each node begins with the one after it, so that two seldom dial each other at once.
fn others(me: NodeId, nodes: usize) -> impl Iterator<Item = NodeId> {
    let steps = if nodes <= MAX_NODES { 1..nodes } else { 0..0 };
    steps.map(move |step| NodeId(((me.index() + step) % nodes) as u16))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_other_node_is_wanted_unless_the_network_is_large() {
        assert!(others(NodeId(2), 4).eq([3, 0, 1].map(NodeId)));
        assert_eq!(others(NodeId(0), MAX_NODES).count(), MAX_NODES - 1);
        assert_eq!(others(NodeId(0), MAX_NODES + 1).count(), 0);
    }
}
