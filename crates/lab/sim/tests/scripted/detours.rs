//! No request is refused while a path has key, however hard that path is to find or to cross.

use keybraid_core::{Limits, MILLISECOND, NodeId, SECOND};
use keybraid_sim::world::{Crash, DiskFate, Fault};

use crate::net::*;

const SIDE: u16 = 4;

/// Each node is joined to the next in its row and in its column, and the edges wrap round.
fn torus() -> Vec<(NodeId, NodeId)> {
    let node = |row: u16, column: u16| NodeId(row % SIDE * SIDE + column % SIDE);
    let cells = (0..SIDE * SIDE).map(|cell| (cell / SIDE, cell % SIDE));
    cells.flat_map(|(r, c)| [(node(r, c), node(r, c + 1)), (node(r, c), node(r + 1, c))]).collect()
}

fn is_joined(links: &[(NodeId, NodeId)], without: &[NodeId], pair: &Pair) -> bool {
    let mut reached = vec![pair.node];
    for _ in links {
        for (near, far) in links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
            if reached.contains(&near) && !reached.contains(&far) && !without.contains(&far) {
                reached.push(far);
            }
        }
    }
    reached.contains(&pair.request.slave_node)
}

#[test]
fn a_request_finds_its_way_round_relays_that_went_silent_together() {
    let (links, pair) = (torus(), Pair::new(0, A, NodeId(10)));
    let relays: Vec<_> = (1..SIDE * SIDE).map(NodeId).filter(|node| *node != NodeId(10)).collect();
    let mut refused = Vec::new();
    // An odd stride visits sets of every shape.
    for set in (0u32..1 << relays.len()).step_by(53).filter(|set| (2..=6).contains(&set.count_ones())) {
        let silent: Vec<_> =
            (0..).zip(&relays).filter(|(bit, _)| set >> bit & 1 == 1).map(|(_, n)| *n).collect();
        if is_joined(&links, &silent, &pair) {
            let mut net = Net::cold(&links, Limits::default());
            net.wait(5 * SECOND + u64::from(set % 200) * MILLISECOND);
            silent.iter().for_each(|relay| _ = net.begin(Fault::Pause(*relay)));
            refused.extend(net.try_rekey(&pair).err().map(|why| (silent, why)));
        }
    }
    assert!(refused.is_empty(), "{}: {refused:?}", refused.len());
}

/// Its links then have only what their devices have made since it went.
#[test]
fn a_node_that_comes_back_with_an_empty_disk_serves_at_once() {
    let (pair, mut refused) = (Pair::a_to_b(), Vec::new());
    for (node, silent) in [(A, false), (A, true), (B, false), (B, true)] {
        for down_ms in [10, 100, 1000, 5000] {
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
