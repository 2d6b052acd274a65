//! Paths, shortage, priorities and the size of stocks.

mod ample;
mod hitches;
mod recovery;

use std::collections::{BTreeMap, BTreeSet};

use keybraid_core::wire::Packet;
use keybraid_core::{AlarmKind, AlarmSubject, Grade, Limits, MILLISECOND, NodeId, Priority, Refusal, SECOND};
use keybraid_model::LinkFault;
use keybraid_sim::world::DiskFate;

use crate::net::*;

/// Two paths from A to B that share no link, but both pass through R2.
const BOW_TIE: &[(NodeId, NodeId)] = &[(A, R1), (R1, R2), (A, R2), (R2, B), (R2, R3), (R3, R4), (R4, B)];

fn shielded() -> Pair {
    Pair::a_to_b().with(|request| request.grade.shielded = true)
}

#[test]
fn a_key_takes_one_path_only_if_it_must_and_then_says_so() {
    let mut net = Net::warm();
    let down = [R1, R2].map(|relay| net.kill(relay, DiskFate::Kept));
    net.wait(2 * SECOND);
    let picky = Pair::new(1, A, B).with(|request| request.refuse_single_path = true);
    assert!(net.rekey(&Pair::a_to_b()).single_path);
    assert!(net.was_raised(AlarmKind::SinglePath, AlarmSubject::Node(B)));
    assert_eq!(refusal(&net.ask(&picky)), Some(Refusal::Shortage));

    net.end(down[0]);
    net.wait(2 * SECOND);
    assert!(!net.rekey(&picky).single_path);
}

#[test]
fn no_relay_sees_both_shares_of_a_shielded_key() {
    let mut net = Net::warm();
    net.rekey_for(10 * SECOND, &shielded());
    let mut lanes = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (_, frame) in net.frames_since(0) {
        lanes.entry(frame.ticket.block).or_default().insert(frame.ticket.lane, frame);
    }
    assert!(!lanes.is_empty());
    for lanes in lanes.values() {
        let [first, second] = [lanes[&0], lanes[&1]];
        assert_eq!(first.ciphertext.len(), second.ciphertext.len());
        assert_eq!(
            first.path.iter().filter(|node| second.path.contains(node)).collect::<BTreeSet<_>>(),
            [&A, &B].into()
        );
    }
}

#[test]
fn with_one_path_to_a_wiped_destination_a_shielded_key_is_refused_at_once() {
    let mut net = Net::warm();
    net.rekey_for(5 * SECOND, &shielded());
    [R1, R2].into_iter().for_each(|relay| _ = net.kill(relay, DiskFate::Kept));
    net.restart(&[B], DiskFate::Empty);
    net.wait(5 * SECOND);
    for _ in 0..20 {
        let asked_at = net.now();
        assert_eq!(refusal(&net.ask(&shielded())), Some(Refusal::Shortage));
        assert!(net.now() - asked_at < 10 * MILLISECOND, "asked at {asked_at}, refused at {}", net.now());
        net.wait(100 * MILLISECOND);
    }
}

#[test]
fn a_stock_that_has_only_just_opened_refuses_at_once() {
    let mut net = Net::warm();
    let pair = Pair::new(1, R1, R2).with(|request| request.key_bytes = 1024);
    net.rekey(&pair);
    let (asked_at, too_much) = (net.now(), pair.with(|request| request.count = 128));
    assert_eq!(refusal(&net.ask(&too_much)), Some(Refusal::Shortage));
    assert!(net.now() - asked_at < 10 * MILLISECOND, "asked at {asked_at}, refused at {}", net.now());
}

#[test]
fn a_shielded_key_is_refused_rather_than_downgraded() {
    let mut net = Net::warm_with(BOW_TIE, Limits::default());
    assert_eq!(refusal(&net.ask(&shielded())), Some(Refusal::Shortage));
    assert_eq!(net.pad_used_since(0), 0);
    assert!(!net.rekey(&Pair::new(1, A, B)).single_path);
}

#[test]
fn a_drained_network_refuses_at_once_and_recovers_within_five_seconds() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b().with(|request| request.key_bytes = 256));
    let cuts = [R1, R2, R3].map(|relay| net.break_link(A, relay, LinkFault::Cut));
    net.within(60 * SECOND, |net| net.try_rekey(&pair).is_err());
    for _ in 0..100 {
        net.wait(200 * MILLISECOND);
        _ = net.try_rekey(&pair);
    }
    let asked_at = net.now();
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Shortage));
    assert!(net.now() - asked_at <= 10 * MILLISECOND);
    assert!(net.was_raised(AlarmKind::Shortage, AlarmSubject::Node(B)));
    net.rekey(&Pair::new(1, R1, B));

    cuts.into_iter().for_each(|cut| net.end(cut));
    net.wait(5 * SECOND);
    net.rekey_for(10 * SECOND, &pair);
}

#[test]
fn a_dry_link_downstream_wastes_no_pad_upstream() {
    let mut net = Net::cold(THREE_PATHS, Limits::default());
    net.wait(SECOND);
    [R1, R2, R4].into_iter().for_each(|relay| _ = net.break_link(relay, B, LinkFault::Cut));
    net.wait(20 * SECOND);
    let large = Pair::a_to_b().with(|request| request.key_bytes = 1024);
    net.within(5 * SECOND, |net| net.try_rekey(&large).is_err());
    let start = net.sent.len();
    // A refused stock's floor falls, and it takes what was left.
    for _ in 0..20 {
        _ = net.try_rekey(&large);
        net.wait(SECOND);
    }
    for _ in 0..50 {
        assert!(net.ask(&large).is_err());
        net.wait(100 * MILLISECOND);
    }
    let frames = net.frames_since(start);
    let reaches_b = |ticket| frames.iter().any(|(link, frame)| frame.ticket == ticket && link.follower == B);
    assert!(frames.iter().all(|(_, frame)| reaches_b(frame.ticket)));
}

#[test]
fn a_shortage_falls_on_lower_classes_first() {
    let mut net = Net::warm();
    // Each class asks for two thirds of what A's links make.
    let key_bytes = (2 * BYTES_PER_S / 10) as u32;
    let pair = |(priority, number)| {
        Pair::new(number, A, B).with(|request| {
            (request.grade, request.key_bytes) = (Grade { priority, shielded: false }, key_bytes)
        })
    };
    let pairs = [(Priority::Bulk, 0), (Priority::Normal, 1), (Priority::Critical, 2)].map(pair);
    let mut served = [0; 3];
    for round in 0..900 {
        let next = net.now() + 100 * MILLISECOND;
        for (pair, served) in pairs.iter().zip(&mut served) {
            *served += u32::from(net.try_rekey(pair).is_ok() && round >= 600);
        }
        net.wait(next.saturating_sub(net.now()));
    }
    let [bulk, normal, critical] = served;
    assert_eq!((bulk, critical), (0, 300));
    assert!(normal >= 120, "normal traffic gets most of what is left, not {normal}");
}

#[test]
fn stock_for_a_quiet_destination_stays_small() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey(&pair);
    net.wait(60 * SECOND);
    assert!(net.pad_used_since(0) <= 16 * 32, "one request ships little");

    net.rekey_for(30 * SECOND, &pair);
    net.wait(5 * SECOND);
    let start = net.sent.len();
    net.wait(600 * SECOND);
    assert_eq!(net.pad_used_since(start), 0);
    let stock = net.world().node(A).unwrap().stock_bytes(B, Grade::default());
    assert!(stock <= 20 * 320, "{stock} bytes is over 20 s of its busiest demand");
}

#[test]
fn a_status_call_stocks_its_destination_only_once() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.wait(20 * SECOND);
    net.world().ask_status(A, &pair.request);
    net.wait(5 * SECOND);
    assert!(net.world().node(A).unwrap().stock_bytes(B, Grade::default()) >= 32);

    let start = net.sent.len();
    net.wait(700 * SECOND);
    assert_eq!(net.pad_used_since(start), 0);
}

/// Found on separate machines, where reserving first made far pairs late.
#[test]
fn only_a_far_pairs_first_shipment_goes_unreserved() {
    let (mut net, pair) = Net::across_ring(40);
    let booked = |net: &Net| net.sent.iter().any(|sent| matches!(sent.packet, Packet::Booked { .. }));
    assert!(!net.rekey(&pair).single_path);
    assert!(!booked(&net));
    net.rekey_for(SECOND, &pair);
    assert!(booked(&net));
}

#[test]
fn a_node_that_starts_late_is_used_as_soon_as_its_links_have_key() {
    let ring = [(A, R1), (R1, R2), (R2, B), (B, R4), (R4, R3), (R3, A)];
    for late in EVERY_NODE {
        let mut net = Net::cold(&ring, Limits::default());
        let down = net.kill(late, DiskFate::Kept);
        net.wait(2500 * MILLISECOND);
        net.end(down);
        net.within(10 * SECOND, |net| {
            ring.iter().all(|&(a, b)| net.pool_bytes(a, b).min(net.pool_bytes(b, a)) >= 2 * BYTES_PER_S)
        });
        net.rekey_for(2 * SECOND, &Pair::a_to_b());
    }
}

#[test]
fn a_stock_refills_between_bursts_of_requests_and_not_during_them() {
    let (mut net, mut during) = (Net::warm(), 0);
    let pairs = Vec::from_iter((0..5).map(|number| Pair::new(number, A, B)));
    let ahead_of_need = |net: &Net| {
        let counters = net.status(A).counters;
        counters.shipments - counters.urgent_shipments
    };
    for _ in 0..300 {
        let before = ahead_of_need(&net);
        pairs.iter().for_each(|pair| drop(net.rekey(pair)));
        during += ahead_of_need(&net) - before;
        net.wait(1013 * MILLISECOND);
    }
    let all = ahead_of_need(&net);
    assert!(all >= 10 && 4 * during <= all, "{during} of {all}");
}

/// Its second lane needs a fifth of the thin link, which another site floods.
#[test]
fn a_flood_elsewhere_takes_no_second_lane_from_a_pair_that_needs_one() {
    let mut net = Net::cold_on(&[(A, R1, 100.0), (R1, R3, 100.0), (A, R2, 2.0), (R2, R3, 2.0)]);
    net.wait(8 * SECOND);
    let picky = Pair::new(0, A, R3).with(|it| it.refuse_single_path = true);
    let (greedy, mut refused) = (Pair::new(1, R2, R3), [0, 0]);
    for turn in 0..1500 {
        refused[0] += u32::from(net.try_rekey(&picky).is_err());
        refused[1] += u32::from(turn % 3 > 0 && net.try_rekey(&greedy).is_err());
        net.wait(20 * MILLISECOND);
    }
    assert!(refused[0] == 0 && refused[1] > 500, "{refused:?}");
}
