//! What relays and keepers can learn of a key, or do to it.

mod attacker;
mod masks;
pub mod renewal;

use attacker::Attacker;
use keybraid_core::hybrid::Mixer;
use keybraid_core::planted::{self, Bug};
use keybraid_core::wire::*;
use keybraid_core::{AlarmKind, MILLISECOND, MachineId, NodeId, SECOND, Served};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{DiskFate, Fault, Noise};

use crate::lies::*;
use crate::moves::relocate;
use crate::net::*;

/// A run, its keys, and the nodes that the attacker does not run.
type Story = (Net, Served, Vec<NodeId>);

fn large(pair: Pair) -> Pair {
    pair.with(|request| (request.count, request.key_bytes) = (8, 128))
}

fn keeping_trails(mut net: Net) -> Net {
    let nodes = net.world().topology().node_slots() as u16;
    (0..nodes).for_each(|node| _ = net.world().trail(MachineId::first(NodeId(node))));
    net
}

fn relayed() -> Story {
    let mut net = keeping_trails(Net::warm());
    let keys = net.ask(&large(Pair::a_to_b())).unwrap();
    (net, keys, vec![A, B])
}

fn shielded() -> Story {
    let mut net = keeping_trails(Net::warm());
    let keys = net.ask(&large(Pair::a_to_b()).with(|request| request.grade.shielded = true)).unwrap();
    (net, keys, vec![A, B])
}

fn sent_again() -> Story {
    let (mut net, keys, ends) = relayed();
    for node in [B, A] {
        net.restart(&[node], DiskFate::Empty);
        net.wait(10 * SECOND);
        assert!(net.disk_holds(node, keys.keys[0].1.expose()));
    }
    (net, keys, ends)
}

fn following_a_slave() -> Story {
    let (mut net, keys, _) = relayed();
    relocate(&mut net, &mut Mover::default(), "slave-0", B, R4);
    net.collect_within(5 * SECOND, &Pair::new(0, A, R4), &keys);
    (net, keys, vec![A, B, R4])
}

/// With how many times each key travels, at least.
const STORIES: [(fn() -> Story, usize); 7] = [
    (relayed, 1),
    (shielded, 1),
    (sent_again, 3),
    (following_a_slave, 2),
    (masks::with_two_keepers, 1),
    (masks::with_a_sole_keeper, 1),
    (masks::with_no_other_node, 1),
];

/// A blind guess gets one byte in 256 right.
const BY_CHANCE: f64 = 4.0 / 256.0;

#[test]
fn all_other_nodes_together_recover_no_key_with_all_the_link_key() {
    for (story, journeys) in STORIES {
        let (net, keys, trusted) = story();
        let attacker = Attacker { trusted: &trusted, has_pad: true, own_mask: None };
        assert!(attacker.share_recovered(&net, &keys, journeys) < BY_CHANCE);
        attacker.assert_sees_no_secret(&net, &keys);
    }
}

#[test]
fn they_recover_every_key_once_the_mixing_is_taken_out() {
    planted::plant(Some(Bug::SkipMixing));
    for (story, journeys) in STORIES {
        let (net, keys, trusted) = story();
        assert_eq!(
            Attacker { trusted: &trusted, has_pad: true, own_mask: None }
                .share_recovered(&net, &keys, journeys),
            1.0
        );
        // The checker too sees that a keeper has the key.
        std::mem::forget(net);
    }
}

#[test]
fn whoever_has_every_mixer_still_needs_the_pad() {
    for (story, journeys) in STORIES {
        let (mut net, keys, _) = story();
        let own_mask = net.world().config(A).own_mask.clone();
        let share = |has_pad| {
            Attacker { trusted: &[], has_pad, own_mask: own_mask.clone() }
                .share_recovered(&net, &keys, journeys)
        };
        assert!(share(false) < BY_CHANCE);
        assert_eq!(share(true), 1.0);
    }
}

#[test]
fn the_trail_says_that_a_key_is_hybrid_wherever_it_has_been() {
    for (story, _) in STORIES {
        let (mut net, keys, trusted) = story();
        let trails = trusted.iter().flat_map(|node| net.world().trail(MachineId::first(*node)).to_vec());
        let entries = Vec::from_iter(trails);
        assert!(entries.len() >= keys.keys.len());
        assert!(entries.iter().all(|entry| entry.hybrid));
    }
}

fn frame_in(sent: &Sent) -> Option<&Frame> {
    sent.packet.messages().iter().find_map(|message| match message {
        Message::Relay(RelayMessage::Frame(frame)) => Some(frame),
        _ => None,
    })
}

/// Loses all that `A` sends as its next shipment leaves, and returns that, for the script to deliver.
fn intercept_launch(net: &mut Net) -> Vec<(NodeId, Packet, Vec<u8>)> {
    (0..2).for_each(|_| overhear(net, |sent| matches!(sent.packet, Packet::Booked { .. }).then_some(())));
    let (start, lossy) = (net.sent.len(), net.begin(Fault::Noise(Noise { loss: 1.0, ..Noise::default() })));
    (0..2).for_each(|_| overhear(net, |sent| frame_in(sent).map(drop)));
    net.end(lossy);
    let from_a = net.sent[start..].iter().filter(|sent| sent.from == A);
    from_a.map(|sent| (sent.to, sent.packet.clone(), sent.bytes.clone())).collect()
}

/// A stock with a session, and a call that needs a shipment.
fn about_to_ship() -> (Net, Pair) {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey(&pair);
    net.wait(SECOND);
    (net, pair.with(|request| request.key_bytes = 200))
}

#[test]
fn an_altered_lane_is_dropped_and_an_alarm_names_its_path() {
    let (mut net, pair) = about_to_ship();
    let (asking, mut links) = (net.begin_asking(&pair), Vec::new());
    for (to, mut packet, mut bytes) in intercept_launch(&mut net) {
        if let Packet::Sealed(Envelope { body: Body::Stream(segment), .. }) = &mut packet {
            for message in &mut segment.messages {
                if let Message::Relay(RelayMessage::Frame(frame)) = message {
                    links.extend(frame.path.windows(2).map(|hop| about_link(hop[0], hop[1])));
                    *frame.ciphertext.last_mut().unwrap() ^= frame.ticket.lane;
                    frame.manifest.check_bytes = 1;
                }
            }
            bytes = [packet.encode(), vec![0; TAG_BYTES]].concat();
        }
        net.world().inject(A, to, bytes);
    }
    // The relays take the altered lanes, and pass them on under their own tags.
    planted::plant(Some(Bug::SkipAuthentication));
    (0..2).for_each(|_| overhear(&mut net, |sent| frame_in(sent).filter(|_| sent.from != A).map(drop)));
    planted::plant(None);

    let keys = net.finish_asking(&pair, asking).unwrap().unwrap();
    net.collect(&pair, &keys).unwrap();
    let alarms = net.status(B).alarms.into_iter().filter(|alarm| alarm.kind == AlarmKind::BadPath);
    links.sort();
    assert_eq!(Vec::from_iter(alarms.map(|alarm| alarm.about)), links);
    net.wait(61 * SECOND);
    assert_eq!(net.status(B).alarms, []);
    // The checker has seen the relays alter their lanes.
    std::mem::forget(net);
}

#[test]
fn a_shipment_waits_for_a_waybill_that_is_lost_or_altered_and_blames_no_path() {
    let (mut net, pair) = about_to_ship();
    let asking = net.begin_asking(&pair);
    for (to, packet, mut bytes) in intercept_launch(&mut net) {
        *bytes.last_mut().unwrap() ^= u8::from(matches!(packet, Packet::Hybrid(_)));
        net.world().inject(A, to, bytes);
    }
    let (start, left_at) = (net.sent.len(), net.now());
    let keys = net.finish_asking(&pair, asking).unwrap().unwrap();
    assert!(net.now() < left_at + 20 * MILLISECOND, "the call waited for another shipment");
    net.collect(&pair, &keys).unwrap();
    assert!(
        net.sent[start..].iter().any(|it| matches!(it.packet, Packet::Hybrid(HybridMessage::AskWaybill(_))))
    );
    assert!(net.alarms.is_empty(), "{:?}", net.alarms);
}
