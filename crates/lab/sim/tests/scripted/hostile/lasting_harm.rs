//! One bad message from a node must do no harm that outlasts it.

use keybraid_core::planted;
use keybraid_core::wire::*;
use keybraid_core::{MILLISECOND, NodeId, SECOND};
use keybraid_sim::world::{DiskFate, Fault, Partition};

use crate::lies::*;
use crate::net::*;

/// `from` sends one message, on a link or in a stock, and is then switched off for good.
fn say_and_go(net: &mut Net, (from, to): (NodeId, NodeId), on_link: bool, message: Message) {
    let sealed = net.sent.iter().filter(|sent| (sent.from, sent.to) == (from, to)).filter_map(envelope);
    let mut sealed = sealed.filter(|sealed| matches!(sealed.channel, ChannelId::Link(_)) == on_link);
    let last = sealed.next_back().unwrap().clone();
    net.kill(from, DiskFate::Kept);
    lie(net, (from, to), last, vec![message]);
    net.wait(5 * MILLISECOND);
    planted::plant(None);
    net.wait(2 * SECOND);
}

#[test]
fn a_node_can_still_start_after_another_has_had_it_shelve_an_empty_span() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    net.rekey(&Pair::new(1, R3, B));
    net.wait(100 * MILLISECOND);
    let shelve = PoolMessage::Shelve(Span { block: 1, offset: u32::MAX, len: 0 });
    say_and_go(&mut net, (R3, B), false, Message::Pool(shelve));

    net.restart(&[B], DiskFate::Kept);
    net.wait(SECOND);
    assert!(net.world().node(B).is_some(), "B does not start");
    net.collect_within(5 * SECOND, &pair, &keys);
}

#[test]
fn links_come_back_whatever_version_a_false_report_of_them_had() {
    let highest_of_epoch = |net: &Net, reporter, peer| {
        let gossip =
            net.sent.iter().flat_map(|sent| sent.packet.messages()).filter_map(|message| match message {
                Message::Link(LinkMessage::Gossip(reports, ..)) => Some(reports),
                _ => None,
            });
        let reports = gossip.flatten().filter(|report| (report.reporter, report.peer) == (reporter, peer));
        reports.map(|report| report.version).max().unwrap() | 0x3ff_ffff
    };
    for version in [Some(u64::MAX), Some(1 << 63), Some((1 << 63) - 1), Some((3 << 61) - (1 << 28)), None] {
        // A's word is a leader's, which it repeats, and R1's and R2's word of the same links is not.
        for ends in [[(A, R1), (A, R2)], [(R1, A), (R2, A)]] {
            let (mut net, (burst, terms)) = (Net::warm(), Default::default());
            let reports = ends.map(|(reporter, peer)| {
                let version = version.unwrap_or_else(|| highest_of_epoch(&net, reporter, peer));
                LinkReport { reporter, peer, version, level: None, burst, reach: 0, terms }
            });
            let gossip = LinkMessage::Gossip(reports.into(), Vec::new(), Vec::new(), Vec::new());
            say_and_go(&mut net, (R4, B), true, Message::Link(gossip));
            net.wait(25 * SECOND);
            net.rekey_for(SECOND, &Pair::new(1, B, A));
        }
    }
}

/// A relay that sees a whole shipment can alter its secret and mend its check value, which switching that check
/// off stands for. The two ends then hold different secrets under one name.
#[test]
fn a_stock_recovers_from_a_secret_that_a_relay_has_altered() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let asking = net.begin_asking(&pair);
    (0..2)
        .for_each(|_| overhear(&mut net, |sent| matches!(sent.packet, Packet::Booked { .. }).then_some(())));
    // The altered copy must arrive first.
    let cut = net.begin(Fault::Partition(Partition { nodes: vec![A], one_way: true, stalls: true }));
    let is_it = |message: &Message| matches!(message, Message::Relay(RelayMessage::Frame(frame)) if frame.ticket.lane == 0 && frame.manifest.has_secret);
    let (relay, mut sealed) = overhear(&mut net, |sent| {
        (sent.from == A && sent.packet.messages().iter().any(is_it))
            .then_some((sent.to, envelope(sent)?.clone()))
    });
    let Body::Stream(segment) = &mut sealed.body else { unreachable!() };
    let mut check_bytes = 0;
    for message in &mut segment.messages {
        if let Message::Relay(RelayMessage::Frame(frame)) = message {
            check_bytes = frame.manifest.check_bytes;
            frame.ciphertext[usize::from(check_bytes)] ^= 1;
        }
    }
    planted::plant(Some(planted::Bug::SkipAuthentication));
    net.world().inject(A, relay, [Packet::Sealed(sealed).encode(), vec![0; TAG_BYTES]].concat());
    net.wait(MILLISECOND);
    net.end(cut);
    overhear(&mut net, |sent| match &sent.packet {
        Packet::Hello(hello) if sent.from == B && !hello.secrets.is_empty() => Some(()),
        _ => None,
    });
    planted::plant(None);
    net.finish_asking(&pair, asking);

    net.kill(relay, DiskFate::Kept);
    let mut refused = 0;
    while refused < 60 && net.try_rekey(&pair).is_err() {
        refused += 1;
        net.wait(SECOND);
    }
    // The checker has seen the relay alter its lane.
    std::mem::forget(net);
    assert!(refused <= 3, "the pair was refused for {refused} s");
    assert_eq!(check_bytes, 8, "a shorter check value would let an accident through");
}
