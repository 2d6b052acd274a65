//! Tampered links, and forged, replayed, lost and repeated packets.

use std::collections::BTreeSet;

use keybraid_core::wire::{Message, RelayMessage, ShippingMessage, Span};
use keybraid_core::{AlarmKind, Limits, LinkEnds, MILLISECOND, SECOND};
use keybraid_model::LinkFault;
use keybraid_sim::world::{DiskFate, Fault, Noise};

use crate::net::*;

/// The fault raises its alarm, no rekey notices, and the link comes back by itself.
fn link_recovers_from(fault: LinkFault, kind: AlarmKind) {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b().with(|request| request.key_bytes = 64));
    net.rekey_for(30 * SECOND, &pair);
    let fault = net.break_link(A, R1, fault);
    net.rekey_for(40 * SECOND, &pair);
    assert!(net.was_raised(kind, about_link(A, R1)));
    assert!(net.alarms.iter().all(|alarm| alarm.about == about_link(A, R1)), "{:?}", net.alarms);

    net.end(fault);
    let (taken_in, start) = (net.link(A, R1).intake_bytes, net.sent.len());
    net.rekey_for(25 * SECOND, &pair);
    net.rekey(&Pair::new(1, A, R1));
    assert!(net.link(A, R1).intake_bytes > taken_in);
    assert!(net.frames_since(start).iter().any(|(link, _)| *link == LinkEnds::new(A, R1)));
    assert_eq!([net.status(A).alarms, net.status(R1).alarms], [[], []]);
}

#[test]
fn a_cut_link_raises_no_key() {
    link_recovers_from(LinkFault::Cut, AlarmKind::NoKey);
}

#[test]
fn an_eavesdropped_link_raises_eavesdropping() {
    link_recovers_from(LinkFault::Eavesdrop, AlarmKind::Eavesdropping);
}

#[test]
fn a_diverging_link_raises_divergence() {
    link_recovers_from(LinkFault::Diverge, AlarmKind::Divergence);
}

#[test]
fn altered_frames_raise_bad_frame() {
    link_recovers_from(LinkFault::Corrupt, AlarmKind::BadFrame);
}

/// Each call is for more than its stock holds, so it needs a link at that moment.
#[test]
fn altering_frames_on_each_link_by_turns_refuses_nothing() {
    let mut net = Net::warm_with(&[(A, R1), (R1, B), (A, R2), (R2, B)], Limits::default());
    let mut pair = Pair::a_to_b();
    for relay in [R1, R2].repeat(3) {
        let fault = net.break_link(relay, B, LinkFault::Corrupt);
        for _ in 0..4 {
            let held = net.world().node(A).unwrap().stock_bytes(B, pair.request.grade) as u32;
            pair.request.count = (held / pair.request.key_bytes + 1).min(128);
            net.rekey(&pair);
            net.wait(500 * MILLISECOND);
        }
        assert!(!net.link(B, relay).usable, "no frame was altered");
        net.end(fault);
        net.wait(500 * MILLISECOND);
    }
}

#[test]
fn a_link_that_has_just_had_a_bad_frame_is_only_a_last_resort() {
    // Each end in turn has the bad frame, since only one of them reports the link's terms.
    for (from, to) in [(A, R1), (R1, A)] {
        let mut net = Net::warm();
        net.world().inject(from, to, vec![0xff]);
        net.wait(SECOND);
        assert!(net.link(A, R1).usable && net.link(R1, A).usable);
        let lanes_on_it = |net: &mut Net, pair| {
            let start = net.sent.len();
            net.rekey(&pair);
            let frames =
                net.frames_since(start).into_iter().filter(|(link, _)| *link == LinkEnds::new(A, R1));
            BTreeSet::from_iter(frames.map(|(_, frame)| frame.ticket.lane))
        };
        assert_eq!(lanes_on_it(&mut net, Pair::new(1, A, R1)), [1].into());
        net.wait(6 * SECOND);
        assert_eq!(lanes_on_it(&mut net, Pair::new(2, R1, A)), [0].into());
    }
}

#[test]
fn junk_and_forgeries_drain_no_pool() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey(&pair);
    THREE_PATHS.iter().for_each(|&(a, b)| _ = net.break_link(a, b, LinkFault::Cut));
    net.wait(5 * SECOND);
    let pools = |net: &Net| {
        THREE_PATHS
            .iter()
            .flat_map(|&(a, b)| [net.pool_bytes(a, b), net.pool_bytes(b, a)])
            .collect::<Vec<_>>()
    };
    let before = pools(&net);

    let real: Vec<_> = net.sent.iter().map(|sent| (sent.from, sent.to, sent.bytes.clone())).collect();
    for (index, (from, to, mut bytes)) in real.into_iter().enumerate() {
        let at = index % (bytes.len() - 1) + 1;
        bytes[at] ^= 1 << (index % 8);
        net.world().inject(from, to, bytes);
        net.world().inject(from, to, vec![0xff; index % 100]);
        net.wait(MILLISECOND);
    }
    assert!(net.was_raised(AlarmKind::BadFrame, about_link(A, R1)));
    net.wait(30 * SECOND);
    assert_eq!(pools(&net), before);
    net.rekey_for(2 * SECOND, &pair);
}

#[test]
fn replaying_all_traffic_backwards_does_no_harm() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(5 * SECOND, &pair);
    net.restart(&[A, R1], DiskFate::Kept);
    net.wait(2 * SECOND);
    net.rekey_for(5 * SECOND, &pair);
    let (keys, pool) = (net.ask(&pair).unwrap(), net.pool_bytes(A, R1));

    let recorded: Vec<_> = net.sent.iter().map(|sent| (sent.from, sent.to, sent.bytes.clone())).collect();
    recorded.into_iter().rev().for_each(|(from, to, bytes)| net.world().inject(from, to, bytes));
    net.rekey_for(5 * SECOND, &pair);
    assert!(net.collect(&pair, &keys).is_ok());
    assert!(net.pool_bytes(A, R1) >= pool);
    assert!(!net.alarms.iter().any(|alarm| alarm.kind == AlarmKind::RolledBack));
}

#[test]
fn lost_and_repeated_messages_cost_no_link_key() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(5 * SECOND, &pair);
    let noise =
        net.begin(Fault::Noise(Noise { loss: 0.1, duplicate: 0.1, reorder: 0.1, ..Noise::default() }));
    let mut served = 0;
    for _ in 0..1200 {
        served += u32::from(net.try_rekey(&pair).is_ok());
        net.wait(50 * MILLISECOND);
    }
    net.end(noise);
    net.wait(10 * SECOND);
    assert!(served > 1100, "{served}");

    // Every shipment that burnt pad became stock, although some frames had to be sent twice.
    let messages = || net.sent.iter().flat_map(|sent| sent.packet.messages());
    let frames = net.frames_since(0);
    assert!(messages().filter(|message| is_frame(message)).count() > frames.len());
    let arrived: Vec<Span> = messages().filter_map(arrival).collect();
    assert!(frames.iter().all(|(_, frame)| arrived.iter().any(|span| span.block == frame.ticket.block)));
    for &(a, b) in THREE_PATHS {
        let link = net.link(a, b);
        assert_eq!(link.intake_bytes, net.pool_bytes(a, b) + link.sent_bytes + link.received_bytes);
    }
}

fn is_frame(message: &Message) -> bool {
    matches!(message, Message::Relay(RelayMessage::Frame(_)))
}

fn arrival(message: &Message) -> Option<Span> {
    match message {
        Message::Shipping(ShippingMessage::Arrived(span, _)) => Some(*span),
        _ => None,
    }
}
