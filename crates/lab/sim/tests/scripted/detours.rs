//! No request is refused while a path has key, however hard that path is to find or to cross.

use keybraid_core::{Limits, MILLISECOND, NodeId, SECOND};
use keybraid_sim::world::{Crash, DiskFate, Fault};

use crate::net::*;

/// Its links then have only what their devices have made since it went.
#[test]
fn a_node_that_comes_back_with_an_empty_disk_serves_at_once() {
    let (pair, mut refused) = (Pair::a_to_b(), Vec::new());
    for (node, silent) in [(A, false), (A, true), (B, false)] {
        for down_ms in [1000, 5000] {
            for back_ms in [0, 5, 20, 50, 100, 200, 400, 700, 1500] {
                let mut net = Net::warm();
                net.rekey_for(SECOND, &pair);
                let down =
                    net.begin(Fault::Kill(node, Crash { disk: DiskFate::Empty, silent, ..Crash::default() }));
                net.wait(down_ms * MILLISECOND);
                net.end(down);
                net.wait(back_ms * MILLISECOND + 1);
                for turn in 0..10 {
                    refused.extend(
                        net.try_rekey(&pair).err().map(|why| (node.0, silent, down_ms, back_ms, turn, why)),
                    );
                    net.wait(100 * MILLISECOND);
                }
            }
        }
    }
    assert!(refused.is_empty(), "{}: {refused:?}", refused.len());
}

/// Each hop takes 0.6 ms, so a request has time to go the long way round only once.
#[test]
fn a_far_pair_is_served_from_its_first_rekey() {
    const NODES: u16 = 200;
    let ring: Vec<_> = (0..NODES).map(|place| (NodeId(place), NodeId((place + 1) % NODES))).collect();
    let mut refused = Vec::new();
    for head_start_s in [3, 20] {
        let mut net = Net::cold_at(&ring, Limits::default(), |place| [(place % 2) as f64 * 100.0, 0.0]);
        net.wait(head_start_s * SECOND);
        for hops in [19, 35, 47] {
            let pair = Pair::new(hops.into(), A, NodeId(hops));
            for turn in 0..5 {
                let reply = net.try_rekey(&pair).map(|served| served.single_path);
                refused.extend((reply != Ok(false)).then_some((head_start_s, hops, turn, reply)));
                net.wait(SECOND);
            }
        }
    }
    assert_eq!(refused, []);
}
