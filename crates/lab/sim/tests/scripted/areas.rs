//! Maps with areas, and stocks between cities on the mainland.

use keybraid_core::{Limits, MILLISECOND, Micros, NodeId, SECOND};
use keybraid_sim::world::{Crash, DiskFate, Fault, Which};

use crate::net::*;

fn divided(links: &[(u16, u16)], areas: &[u16], km: impl Fn(usize) -> f64, head_start: Micros) -> Net {
    let links = Vec::from_iter(links.iter().map(|&(a, b)| (NodeId(a), NodeId(b))));
    let mut net = Net::cold_at(&links, Limits::default(), |node| [km(node), 0.0]);
    net.world().divide(areas.to_vec());
    net.wait(head_start);
    net
}

#[test]
fn a_site_that_comes_back_in_the_other_part_of_a_split_city_is_served() {
    let links = [(0, 1), (1, 2), (2, 3), (0, 4), (4, 5), (5, 2)];
    let mut net = divided(&links, &[0, 0, 0, 0, 1, 2], |_| 0.0, 10 * SECOND);
    let site = net.kill(NodeId(3), DiskFate::Kept);
    net.wait(3 * SECOND);
    net.kill(NodeId(1), DiskFate::Kept);
    net.wait(SECOND);
    net.end(site);
    net.wait(5 * SECOND);
    net.rekey(&Pair::new(0, NodeId(0), NodeId(3)));
}

/// Undivided, a node passes on each trunk's first reports as they come.
#[test]
fn nodes_that_start_together_gather_their_news_of_far_trunks() {
    const NODES: u16 = 200;
    let links = Vec::from_iter((0..NODES).map(|it| (it, (it + 1) % NODES)));
    let km = |node: usize| 70.0 * node.min(usize::from(NODES) - node) as f64 + (node * node % 31) as f64;
    let [gathered, as_they_come] = [Vec::from_iter(0..NODES), vec![0; NODES.into()]].map(|areas| {
        let mut net = divided(&links, &areas, km, 3 * SECOND);
        let sent = net.status(NodeId(50)).counters.messages_sent;
        net.rekey(&Pair::new(0, NodeId(0), NodeId(30)));
        sent
    });
    assert!(3 * gathered < 2 * as_they_come, "it sent {gathered} messages, against {as_they_come}");
}

/// P300. The way through node 14, which is overseas, has the fewest hops.
#[test]
fn a_first_call_on_the_mainland_sends_no_lane_overseas() {
    let links = Vec::from_iter((0..14).map(|it| (it, (it + 1) % 14)).chain([(0, 14), (14, 1)]));
    let km = |node| if node == 14 { 14_000.0 } else { 0.0 };
    let mut net = divided(&links, &Vec::from_iter(0..15), km, 20 * SECOND);
    let began = net.now();
    assert!(!net.rekey(&Pair::new(0, NodeId(0), NodeId(1))).single_path);
    assert!(net.now() - began < 50 * MILLISECOND, "it took {} µs", net.now() - began);
}

/// Two cities 10 ms apart, whose links hold `head_start` of key, and a pair that has asked once.
fn slow_pair(head_start: Micros) -> (Net, Pair) {
    let spokes = [0, 6].into_iter().flat_map(|hub| (1..6).map(move |it| (hub, hub + it)));
    let (links, areas) =
        (Vec::from_iter(spokes.chain([(1, 7), (2, 8)])), Vec::from_iter((0..12).map(|it| it / 6)));
    let mut net = divided(&links, &areas, |node| 1000.0 * (node / 6) as f64, 0);
    net.world().add_standby(NodeId(0));
    net.wait(head_start);
    let pair = Pair::new(0, NodeId(0), NodeId(6));
    net.rekey(&pair);
    net.wait(SECOND);
    (net, pair)
}

fn keys_in_stock(net: &Net) -> u64 {
    net.status(NodeId(0)).stocks.iter().map(|stock| stock.working_bytes).sum::<u64>() / 32
}

/// P301.
#[test]
fn slow_pairs_get_keys_ahead_only_once_the_links_have_some_to_spare() {
    let (mut net, _) = slow_pair(5 * SECOND);
    (1..30).for_each(|number| _ = net.rekey(&Pair::new(number, NodeId(0), NodeId(6))));
    net.wait(SECOND);
    assert!(keys_in_stock(&net) < 10, "it holds {} keys", keys_in_stock(&net));
    net.wait(30 * SECOND);
    assert!(keys_in_stock(&net) >= 30, "it holds {} keys", keys_in_stock(&net));
}

/// P302.
#[test]
fn a_new_pair_gets_the_only_key_that_a_takeover_has_carried_over() {
    let (mut net, _) = slow_pair(25 * SECOND);
    assert_eq!(keys_in_stock(&net), 1);
    let before = net.sent.len();
    net.begin(Fault::Kill(NodeId(0), Crash::default()).at(Which::Active));
    net.wait(SECOND);
    assert_eq!(net.pad_used_since(before), 0, "the takeover cost link key");
    net.rekey(&Pair::new(1, NodeId(0), NodeId(6)));
}

#[test]
fn a_slow_pair_would_get_95_percent_of_the_link_key_that_it_costs() {
    let (mut net, pair) = slow_pair(25 * SECOND);
    let before = net.sent.len();
    for _ in 0..8 {
        net.wait(45 * SECOND);
        net.rekey(&pair);
    }
    net.wait(SECOND);
    let (least, used) = (8 * 32 * 3, net.pad_used_since(before));
    keybraid_bugs::open_bug("P303", "bytes of pad", || {
        assert!(95 * used <= 100 * least, "{used} bytes of pad")
    });
}

#[test]
fn a_far_pair_is_served_while_only_its_source_has_an_undivided_map() {
    let mut net = divided(&[(0, 1), (1, 2), (2, 3), (3, 4)], &[0, 0, 1, 2, 2], |_| 0.0, 10 * SECOND);
    net.world().reconfigure_original(NodeId(0).into(), |config| {
        std::sync::Arc::make_mut(&mut config.topology).divide(|_| 0)
    });
    net.wait(5 * SECOND);
    net.rekey(&Pair::new(0, NodeId(1), NodeId(4)));
    let refused = refusal(&net.ask(&Pair::new(1, NodeId(0), NodeId(4))));
    assert_eq!(refused, None);
}

/// A city is 600 km from the next, as on a continent of a hundred.
#[test]
fn a_first_call_would_be_served_across_the_whole_mainland() {
    const HOPS: u16 = 12;
    let links = Vec::from_iter((0..2 * HOPS).map(|it| (it, (it + 1) % (2 * HOPS))));
    let km = |node: usize| 600.0 * node.min(usize::from(2 * HOPS) - node) as f64;
    let mut net = divided(&links, &Vec::from_iter(0..2 * HOPS), km, 30 * SECOND);
    let pair = Pair::new(0, NodeId(0), NodeId(HOPS));
    let first = refusal(&net.ask(&pair));
    net.wait(SECOND);
    net.rekey(&pair);
    keybraid_bugs::open_bug("P2439", "Some(WarmingUp)", || assert_eq!(first, None));
}

#[test]
fn most_calls_over_young_links_would_find_their_keys_in_stock() {
    let [young, older] = [10, 25].map(|head_start_s| {
        let (mut net, _) = slow_pair(head_start_s * SECOND);
        let waits_for_a_shipment = |number: &u32| {
            let began = net.now();
            net.rekey(&Pair::new(*number, NodeId(0), NodeId(6)));
            net.now() > began + 10 * MILLISECOND
        };
        (1..=30).filter(waits_for_a_shipment).count()
    });
    assert!(older <= 15, "{older} of 30 waited although the links were older");
    keybraid_bugs::open_bug("P2438", "a shipment each", || {
        assert!(young <= 15, "{young} of 30 calls waited for a shipment each")
    });
}
