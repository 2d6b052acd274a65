//! How often a call wakes an engine, which is most of what it costs a quiet network.

use keybraid_core::{MILLISECOND, NodeId, SECOND};

use crate::net::*;

/// The fewest for a rekey, since other work adds its own.
fn polls(standbys: &[NodeId]) -> u64 {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    standbys.iter().for_each(|node| net.world().add_standby(*node));
    net.rekey_for(5 * SECOND, &pair);
    let rekey = |_| {
        net.wait(7 * MILLISECOND);
        let before = net.world().work.polls;
        net.rekey(&pair);
        net.world().work.polls - before
    };
    (0..100).map(rekey).min().unwrap()
}

/// Each call is polled as it comes, as its entry reaches the second member, and as that answers.
const WITHOUT_SYNCS: u64 = 2 * 3;

#[test]
fn no_sync_wakes_a_lone_machine_or_its_recorder() {
    assert_eq!(polls(&[]), WITHOUT_SYNCS);
}

#[test]
fn no_sync_wakes_an_active_machine_or_its_standby() {
    assert_eq!(polls(&[A, B]), WITHOUT_SYNCS);
}
