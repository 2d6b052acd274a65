//! Nodes that lie, and messages that only TLS protects.

mod feigned_recovery;
mod lasting_harm;

use std::collections::BTreeSet;

use keybraid_core::view::register;
use keybraid_core::wire::*;
use keybraid_core::{KeyId, LinkEnds, MILLISECOND, NodeId, SECOND};
use keybraid_sim::world::{DiskFate, Fault, Partition};

use crate::lies::*;
use crate::net::*;

/// Every key that has been bound so far.
fn bound_slots(net: &Net) -> Vec<KeyId> {
    let bound = net.sent.iter().flat_map(|sent| sent.packet.messages()).flat_map(|message| match message {
        Message::Binding(BindingMessage::Bind(binding)) => &binding.keys[..],
        _ => &[],
    });
    bound.map(|cut| cut.id).collect()
}

/// Opens a stock between `liar` and `victim`, in which the liar claims to hold `ids`.
fn claim_in_ledger(net: &mut Net, stock: &Pair, (liar, victim): (NodeId, NodeId), ids: Vec<KeyId>) {
    net.begin_asking(stock);
    let proof = overhear(net, |sent| {
        let is_proof = |sealed: &&Envelope| {
            matches!((sealed.channel, &sealed.body), (ChannelId::Stock(_), Body::Proof { .. }))
        };
        envelope(sent).filter(|_| (sent.from, sent.to) == (liar, victim)).filter(is_proof).cloned()
    });
    let serials = BTreeSet::from_iter(ids.iter().map(|id| id.serial()));
    let steps = serials.iter().scan(0, |last, serial| Some(serial - std::mem::replace(last, *serial)));
    let keys = steps.map(|step| Listed { step, is_whole: true, ..Listed::default() }).collect();
    let listing = Listing { serials: 0..serials.last().unwrap() + 1, keys };
    let ledger = [
        LedgerMessage::Finished(ids),
        LedgerMessage::Opening(listing.serials.end),
        LedgerMessage::Newer(listing.clone()),
        LedgerMessage::Answer(Some(listing), Vec::new()),
    ];
    lie(net, (liar, victim), proof, ledger.map(Into::into).into());
    net.wait(SECOND);
}

#[test]
fn a_third_node_cannot_erase_a_pairs_keys() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    claim_in_ledger(&mut net, &Pair::new(1, R1, B), (R1, B), vec![keys.keys[0].0.untagged()]);
    assert!(net.collect(&pair, &keys).is_ok());
}

#[test]
fn a_destination_cannot_take_over_keys_bound_for_another() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(3 * SECOND, &pair);
    let slots = bound_slots(&net);
    claim_in_ledger(&mut net, &Pair::new(1, A, R1), (R1, A), slots);
    net.rekey_for(3 * SECOND, &pair);
}

/// The forgery lands before the real shipment is whole if `lane` is the first to reach B, and
/// after it otherwise.
fn a_relay_forges_a_shielded_shipment(lane: u8) {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b().with(|request| request.grade.shielded = true));
    net.rekey(&pair);
    let large = pair.clone().with(|request| request.key_bytes = 256);
    let asking = net.begin_asking(&large);
    let (relay, last, mut frame) = overhear(&mut net, |sent| {
        sent.packet.messages().iter().find_map(|message| match message {
            Message::Relay(RelayMessage::Frame(frame)) if sent.to == B && frame.ticket.lane == lane => {
                Some((sent.from, envelope(sent)?.clone(), frame.clone()))
            }
            _ => None,
        })
    });
    // B has sent no frame, so it still holds the pad that this relay gave it.
    let to_b = net.sent.iter().filter(|sent| (sent.from, sent.to) == (relay, B));
    let mut given = to_b.flat_map(|sent| sent.packet.messages()).flat_map(|message| match message {
        Message::Link(LinkMessage::Give(spans)) => &spans[..],
        _ => &[],
    });
    let len = frame.ciphertext.len() as u32;
    frame.pad = vec![Span { len, ..*given.rfind(|span| span.len >= len).unwrap() }];
    frame.manifest.lanes = 1;
    let received = net.link(B, relay).received_bytes;
    lie(&mut net, (relay, B), last, vec![Message::Relay(RelayMessage::Frame(frame))]);
    net.wait(MILLISECOND);
    assert_eq!(net.link(B, relay).received_bytes, received + 2 * u64::from(len), "the forgery must land");

    // A relay can always deny service. What it must not do is choose the slave's key.
    if let Some(Ok(keys)) = net.finish_asking(&large, asking) {
        assert_eq!(net.collect(&large, &keys).unwrap().keys, keys.keys);
    }
}

#[test]
fn a_relay_cannot_put_its_own_key_into_a_shielded_stock() {
    a_relay_forges_a_shielded_shipment(0);
}

#[test]
fn a_relay_cannot_replace_shielded_key_that_has_arrived() {
    a_relay_forges_a_shielded_shipment(1);
}

/// The relay needs the destination's run, which it sees in any shipment that restores keys.
#[test]
fn a_relay_cannot_replace_shielded_key_at_its_source() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b().with(|request| request.grade.shielded = true));
    net.rekey(&pair);
    net.wait(SECOND);
    let large = pair.clone().with(|request| request.key_bytes = 256);
    let asking = net.begin_asking(&large);
    let (relay, mut frame) = overhear(&mut net, |sent| {
        sent.packet.messages().iter().find_map(|message| match message {
            Message::Relay(RelayMessage::Frame(frame)) => Some((sent.to, frame.clone())),
            _ => None,
        })
    });
    let last_from = |node| {
        let to_a = net.sent.iter().rev().filter(|sent| (sent.from, sent.to) == (node, A));
        to_a.filter_map(envelope).next().unwrap().clone()
    };
    let (last, destination_run) = (last_from(relay), last_from(B).from_run);
    let to_relay = net.sent.iter().filter(|sent| (sent.from, sent.to) == (A, relay));
    let mut given = to_relay.flat_map(|sent| sent.packet.messages()).flat_map(|message| match message {
        Message::Link(LinkMessage::Give(spans)) => &spans[..],
        _ => &[],
    });
    let len = 48;
    frame.pad = vec![Span { len, ..*given.rfind(|span| span.len >= len).unwrap() }];
    frame.ciphertext.truncate(len as usize);
    frame.path = [relay, A].into();
    frame.manifest = Manifest { run: destination_run, lanes: 1, ..frame.manifest };
    lie(&mut net, (relay, A), last, vec![Message::Relay(RelayMessage::Frame(frame))]);

    if let Some(Ok(keys)) = net.finish_asking(&large, asking) {
        assert_eq!(net.collect(&large, &keys).unwrap().keys, keys.keys);
    }
    assert_eq!(net.link(A, relay).received_bytes, u64::from(len), "the forgery must land");
}

/// `R1` answers `A`'s last question with a later view.
fn report_false_view(net: &mut Net, spoil: fn(&mut register::View)) {
    let to_witness = net.sent.iter().rev().filter(|sent| (sent.from, sent.to) == (A, R1));
    let (question, request) = to_witness.filter_map(Sent::to_voter).next().unwrap();
    let mut note = register::Note { view: request.after.clone(), ..Default::default() };
    note.view.name.number += 1;
    spoil(&mut note.view);
    let answer = ViewMessage::Answer { question, answer: register::Answer { run: 0, note }, is_stored: true };
    net.world().inject(R1, A, Packet::Machine(MachineMessage::View(answer.into())).encode());
}

#[test]
fn ids_increase_after_a_witness_reports_an_absurd_ceiling() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
    report_false_view(&mut net, |view| view.serials.end = u64::MAX);
    net.wait(10 * SECOND);
    let before = [net.rekey(&pair), net.rekey(&pair)];
    net.restart(&[A], DiskFate::Kept);
    net.wait(2 * SECOND);
    assert!(net.rekey(&pair).keys[0].0 > before[1].keys[0].0);
}

#[test]
fn one_witness_cannot_depose_an_active_run_with_a_view_that_nobody_chose() {
    for has_standby in [false, true] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        has_standby.then(|| net.world().add_standby(A));
        net.rekey_for(5 * SECOND, &pair);
        let run = net.status(A).run;
        for _ in 0..50 {
            report_false_view(&mut net, |view| view.active.iter_mut().for_each(|active| active.run += 1));
            net.rekey_for(SECOND / 5, &pair);
        }
        assert_eq!(net.status(A).run, run);
    }
}

#[test]
fn a_node_can_report_its_status_after_a_witness_reports_an_absurd_number() {
    let mut net = Net::warm();
    report_false_view(&mut net, |view| view.name.number = u64::MAX);
    net.wait(100 * MILLISECOND);
    assert!(!net.status(A).silent_witnesses.contains(&R1));
}

#[test]
fn a_replayed_hello_costs_an_idle_stock_no_key() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey(&pair);
    net.wait(5 * SECOND);
    let channel = ChannelId::Stock(StockId { source: A, destination: B, grade: pair.request.grade });
    let hello = Packet::Hello(Hello {
        channel,
        run: 1,
        challenge: 1,
        secrets: Vec::new(),
        is_reply: false,
        asked_at: 0,
    });
    let start = net.sent.len();
    for _ in 0..600 {
        net.world().inject(B, A, hello.encode());
        net.wait(100 * MILLISECOND);
    }
    assert_eq!(net.pad_used_since(start), 0);
}

#[test]
fn a_block_of_pad_cannot_be_passed_off_as_a_seed() {
    let mut net = Net::warm();
    let is_to_r1 = |sent: &Sent| (sent.from, sent.to) == (A, R1);
    let offer_in = |sent: &Sent| {
        sent.packet.messages().iter().find_map(|message| match message {
            Message::Link(LinkMessage::Offer(offer)) if is_to_r1(sent) => Some(offer.clone()),
            _ => None,
        })
    };
    let naming_in = |sent: &Sent| {
        sent.packet.messages().iter().find_map(|message| match message {
            Message::Link(LinkMessage::Name(naming)) if is_to_r1(sent) => Some(naming.clone()),
            _ => None,
        })
    };
    // The next block is due 2 s after this one, and only the attacker will hear it named and offered.
    overhear(&mut net, offer_in);
    net.wait(1900 * MILLISECOND);
    net.begin(Fault::Partition(Partition::of(vec![R1])));
    let from_r1 = net.sent.iter().rev().filter(|sent| (sent.from, sent.to) == (R1, A));
    let last = from_r1.filter_map(envelope).next().unwrap().clone();
    let naming = overhear(&mut net, naming_in);

    // The follower takes its keys as a seed, and the leader is told that it took them as pad.
    net.world().inject(A, R1, Packet::SeedNamed(naming).encode());
    let recorded = overhear(&mut net, |sent| match &sent.packet {
        Packet::SeedRecorded(recorded) if sent.from == R1 => Some(recorded.clone()),
        _ => None,
    });
    assert!(recorded.repeats.is_empty());
    lie(&mut net, (R1, A), last, vec![Message::Link(LinkMessage::Recorded(recorded))]);
    let offer = overhear(&mut net, offer_in);

    // Both ends hold the same bytes, so only the kind in the digest can tell them apart.
    net.world().inject(A, R1, Packet::Seed(offer.clone()).encode());
    let is_refused_by_digest = overhear(&mut net, |sent| match &sent.packet {
        Packet::SeedRefused { block, diverged, .. } => Some(*block == offer.block && *diverged),
        Packet::Hello(hello) if hello.secrets.contains(&offer.block) => Some(false),
        _ => None,
    });
    assert!(is_refused_by_digest);
}

/// Found by the independent audit: each such key cost one request, so a pair was refused for seconds.
#[test]
fn keys_that_the_destination_could_not_bind_cost_no_request() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(3 * SECOND, &pair);
    let report = overhear(&mut net, |sent| {
        let in_stock = |sealed: &&Envelope| matches!(sealed.channel, ChannelId::Stock(_));
        envelope(sent).filter(|_| (sent.from, sent.to) == (B, A)).filter(in_stock).cloned()
    });
    net.wait(MILLISECOND);
    let finished = LedgerMessage::Finished(bound_slots(&net));
    lie(&mut net, (B, A), report, vec![finished.into()]);
    net.wait(MILLISECOND);
    net.rekey(&pair);
}

/// A pair that never repeats a size leaves key unbound in the source's working pool.
#[test]
fn a_destination_cannot_crash_the_source_by_discarding_its_stock() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    for key_bytes in 20..40 {
        net.rekey_for(100 * MILLISECOND, &pair.clone().with(|request| request.key_bytes = key_bytes));
    }
    let report = overhear(&mut net, |sent| {
        let in_stock = |sealed: &&Envelope| matches!(sealed.channel, ChannelId::Stock(_));
        envelope(sent).filter(|_| (sent.from, sent.to) == (B, A)).filter(in_stock).cloned()
    });
    net.wait(MILLISECOND);
    let arrived =
        net.sent.iter().flat_map(|sent| sent.packet.messages()).filter_map(|message| match message {
            Message::Shipping(ShippingMessage::Arrived(span, _)) => Some(*span),
            _ => None,
        });
    let byte_by_byte =
        |span: Span| (0..span.len).map(move |at| Span { offset: span.offset + at, len: 1, ..span });
    let discard = PoolMessage::Discard(arrived.flat_map(byte_by_byte).collect());
    lie(&mut net, (B, A), report, vec![Message::Pool(discard)]);
    net.wait(MILLISECOND);
    let _ = net.ask(&pair.with(|request| request.key_bytes = 16));
    assert!(net.world().node(A).is_some());
    net.rekey(&Pair::new(1, A, R1));
}

/// A ring so large that the pair's first shipment does not reserve.
fn far_pair() -> (Net, Pair) {
    Net::across_ring(40)
}

/// A second launch would put another secret under the first one's name.
#[test]
fn a_relay_cannot_have_an_unreserved_shipment_sent_twice() {
    let (mut net, pair) = far_pair();
    let (start, asking) = (net.sent.len(), net.begin_asking(&pair));
    let block = overhear(&mut net, |sent| {
        sent.packet.messages().iter().find_map(|message| match message {
            Message::Relay(RelayMessage::Frame(frame)) => Some(frame.ticket.block),
            _ => None,
        })
    });
    for lane in 0..2 {
        let booked = Packet::Booked { ticket: Ticket { block, lane }, levels: Vec::new() };
        net.world().inject(R1, A, booked.encode());
    }
    net.finish_asking(&pair, asking);
    let frames = net.frames_since(start);
    assert_eq!(frames.iter().filter(|(_, frame)| frame.ticket.block == block).count(), 40, "one a link");
}

#[test]
fn an_unreserved_shipment_stays_off_a_quarantined_link() {
    let (mut net, pair) = far_pair();
    let (start, asking) = (net.sent.len(), net.begin_asking(&pair));
    net.world().inject(NodeId(11), NodeId(10), vec![0xff]);
    net.finish_asking(&pair, asking);
    let crossed = |near, far| {
        let link = LinkEnds::new(NodeId(near), NodeId(far));
        net.frames_since(start).iter().any(|(used, _)| *used == link)
    };
    assert!(crossed(9, 10) && !crossed(10, 11));
}

#[test]
fn relays_that_decline_every_booking_and_report_plenty_get_only_a_few_tries() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(3 * SECOND, &pair);
    let held = net.world().node(A).unwrap().stock_bytes(B, pair.request.grade) as u32;
    let mut last = [R1, R2, R3].map(|relay| {
        let to_a = net.sent.iter().filter(|sent| (sent.from, sent.to) == (relay, A)).filter_map(envelope);
        let mut on_link = to_a.filter(|sealed| matches!(sealed.channel, ChannelId::Link(_)));
        (relay, on_link.next_back().unwrap().clone())
    });
    [R1, R2, R3].into_iter().for_each(|relay| _ = net.begin(Fault::Pause(relay)));

    // It lacks less than a whole lot, so the source has a smaller shipment to fall back on.
    let large = pair.with(|request| request.count = held / request.key_bytes + 1);
    let (mut seen, asking) = (net.sent.len(), net.begin_asking(&large));
    let (until, mut declined) = (net.now() + 10 * MILLISECOND, std::collections::BTreeSet::new());
    while net.step(until) {
        let new = net.sent[std::mem::replace(&mut seen, net.sent.len())..].iter();
        let bookings: Vec<_> = (new.filter(|sent| sent.from == A))
            .flat_map(|sent| sent.packet.messages().iter().map(|message| (sent.to, message.clone())))
            .collect();
        for (to, message) in bookings {
            let Message::Relay(RelayMessage::Book(Booking { ticket, path, .. })) = message else { continue };
            if declined.insert(ticket) {
                let (_, last) = last.iter_mut().find(|(relay, _)| *relay == to).unwrap();
                let decline =
                    RelayMessage::Declined { ticket, path, levels: vec![1 << 20; 2], is_down: false };
                lie(&mut net, (to, A), last.clone(), vec![Message::Relay(decline)]);
                let Body::Stream(segment) = &mut last.body else { unreachable!() };
                segment.messages.push(Message::Unknown);
            }
        }
    }
    assert!((6..=24).contains(&declined.len()), "{} bookings", declined.len());
    assert_eq!(refusal(&net.finish_asking(&large, asking).unwrap()), Some(keybraid_core::Refusal::Shortage));
}
