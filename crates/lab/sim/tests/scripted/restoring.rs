//! Keys that one node has lost are sent again by the other, whatever gets in the way.

use keybraid_bugs::open_bug;
use keybraid_core::wire::*;
use keybraid_core::{Alarm, AlarmKind, AlarmSubject, MILLISECOND, NodeId, Priority, Refusal, SECOND, Served};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Delivery, DiskFate, Fault};

use crate::lies::*;
use crate::moves::{relocate, retire};
use crate::net::*;

/// As when so many new secrets arrive at once that the one it was sent under is dropped.
#[test]
fn a_restore_that_cannot_be_read_is_asked_for_again() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    net.restart(&[B], DiskFate::Empty);
    let arrived = overhear(&mut net, |sent| {
        sent.packet.messages().iter().find_map(|message| match message {
            Message::Shipping(ShippingMessage::Arrived(span, _)) if span.len == 32 => Some(*span),
            _ => None,
        })
    });

    // This takes the place in the stream of A's own `Restore`, which is then taken for a repeat.
    let mut from_a = net.sent.iter().rev().filter(|sent| sent.from == A).filter_map(envelope);
    let last = from_a.find(|sealed| matches!(sealed.channel, ChannelId::Stock(_))).unwrap().clone();
    let key =
        KeySpans { id: keys.keys[0].0.untagged(), spans: vec![arrived], single_path: false, paths: None };
    let unreadable =
        Binding { secret: !last.secret, hidden_tag_key: [0; 16], keys: vec![key], mixing: Mixing::Mixed };
    lie(
        &mut net,
        (A, B),
        last,
        vec![Message::Restoring(RestoringMessage::Restore(
            unreadable,
            Vec::new(),
            false,
            Default::default(),
        ))],
    );
    net.collect_within(2 * SECOND, &pair, &keys);
}

/// They would be thrown away, and could leave a thin link no pad for the secret that a session needs.
#[test]
fn keys_are_not_sent_again_to_a_node_that_has_said_that_it_lost_its_disk_again() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b().with(|request| request.key_bytes = 1024));
    net.ask(&pair).unwrap();
    net.wait(60 * SECOND);
    net.restart(&[B], DiskFate::Empty);
    let is_restoring = |message: &Message| matches!(message, Message::Relay(RelayMessage::Frame(frame)) if !frame.manifest.has_secret);
    let last = overhear(&mut net, |sent| {
        let is_stock = |sealed: &&Envelope| matches!(sealed.channel, ChannelId::Stock(_));
        envelope(sent).filter(|_| sent.from == B).filter(is_stock).cloned()
    });
    overhear(&mut net, |sent| sent.packet.messages().iter().any(is_restoring).then_some(()));

    // B falls silent with its links still in use, and says only that it holds no secret.
    net.begin(Fault::Pause(B));
    let hello = Hello {
        channel: last.channel,
        run: 1,
        challenge: 1,
        secrets: Vec::new(),
        is_reply: false,
        asked_at: 0,
    };
    net.world().inject(B, A, Packet::Hello(hello).encode());
    net.wait(10 * MILLISECOND);
    let start = net.sent.len();
    net.wait(SECOND);
    let booked: Vec<_> = net.sent[start..]
        .iter()
        .filter(|sent| sent.from == A)
        .flat_map(|sent| sent.packet.messages())
        .filter_map(|message| match message {
            Message::Relay(RelayMessage::Book(booking)) if booking.ticket.lane == 0 => Some(booking.bytes),
            _ => None,
        })
        .collect();
    assert!(
        !booked.is_empty() && booked.iter().all(|bytes| *bytes < 900),
        "only a secret is sent: {booked:?}"
    );
}

#[test]
fn an_alarm_lasts_until_every_key_has_two_copies_again() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b().with(|request| request.key_bytes = 1024));
    let mut waiting = Vec::new();
    while waiting.len() < 600 {
        waiting.extend(net.ask(&pair));
        net.wait(SECOND / 5);
    }
    net.restart(&[B], DiskFate::Empty);
    net.wait(5 * SECOND);
    assert_eq!(net.status(A).owed_nodes, [B]);
    net.within(600 * SECOND, |net| [A, B].into_iter().all(|node| net.status(node).alarms.is_empty()));
    assert_eq!(net.status(A).owed_nodes, []);
    net.restart(&[A], DiskFate::Empty);
    for keys in waiting {
        net.collect_within(5 * SECOND, &pair, &keys);
    }
}

/// A's one link gives 3.2 kB a second. Three of its stocks each have 14 kB uncollected, and 16 kB sent but not seen read.
#[test]
fn a_site_on_a_thin_link_serves_again_within_30_s_of_losing_its_disk() {
    let run = |destinations: &[_]| {
        let mut net = Net::cold_on(&[(A, R1, 25.4), (R1, R2, 99.0), (R2, R3, 99.0), (R3, R1, 99.0)]);
        net.wait(100 * SECOND);
        for (number, &destination) in (1..).zip(destinations) {
            let pair = Pair::new(number, A, destination)
                .with(|request| (request.count, request.key_bytes) = (16, 64));
            for batch in 0..30 {
                let keys = net.ask(&pair).unwrap();
                if batch < 16 {
                    net.collect_with(&pair, &keys, Delivery::Unconfirmed);
                }
                net.wait(SECOND / 2);
            }
        }
        net.restart(&[A], DiskFate::Empty);
        let live = Pair::new(0, A, R3).with(|request| (request.count, request.key_bytes) = (5, 302));
        for call in 1..=17 {
            net.wait(2 * SECOND);
            let reply = net.ask(&live);
            reply.iter().for_each(|keys| _ = net.collect(&live, keys).unwrap());
            assert!(call < 15 || refusal(&reply) != Some(Refusal::Shortage), "it still has a shortage");
            assert!(call < 15 || reply.is_ok());
        }
    };
    run(&[]);
    run(&[R1, R2, R3]);
}

/// The link makes 3.2 kB a second, and 128 kB of keys are uncollected.
#[test]
fn a_thin_link_serves_live_calls_while_it_carries_second_copies() {
    let refusal_after = |disk| {
        let mut net = Net::cold_on(&[(A, R1, 25.4), (R1, R2, 99.0), (R2, R3, 99.0), (R3, R1, 99.0)]);
        let batch = Pair::new(1, A, R2).with(|it| (it.count, it.key_bytes) = (16, 64));
        net.wait(10 * SECOND);
        for _ in 0..125 {
            net.ask(&batch).unwrap();
            net.wait(SECOND / 2);
        }
        net.restart(&[A], disk);
        net.wait(30 * SECOND);
        refusal(&net.ask(&batch))
    };
    assert_eq!(refusal_after(DiskFate::Kept), None);
    assert_eq!(refusal_after(DiskFate::Empty), None);
}

/// The same, if the keys are those of three stocks.
#[test]
fn a_thin_link_would_serve_live_calls_while_it_carries_the_second_copies_of_several_stocks() {
    let mut net = Net::cold_on(&[(A, R1, 25.4), (R1, R2, 99.0), (R2, R3, 99.0), (R3, R1, 99.0)]);
    let batches = [(1, R1), (2, R2), (3, R3)]
        .map(|(number, to)| Pair::new(number, A, to).with(|it| (it.count, it.key_bytes) = (16, 64)));
    net.wait(10 * SECOND);
    for batch in batches.iter().cycle().take(150) {
        net.ask(batch).unwrap();
        net.wait(SECOND / 2);
    }
    net.restart(&[A], DiskFate::Empty);
    net.wait(30 * SECOND);
    let refused = refusal(&net.ask(&batches[1]));
    open_bug("S3642", "Some(Shortage)", || assert_eq!(refused, None));
}

/// A critical pair within a site with a standby has left 100 kB of keys, which cost no link key. Its slave moves, and asks for
/// them over two links that make 1.6 kB a second.
#[test]
fn a_thin_link_would_serve_lower_classes_while_keys_follow_a_slave() {
    let refusal_after = |moves: bool| {
        let mut net = Net::cold_on(&[
            (A, R1, 12.6),
            (A, R2, 12.6),
            (R1, R3, 99.0),
            (R2, R3, 99.0),
            (R3, R4, 99.0),
            (R4, B, 99.0),
        ]);
        net.world().add_standby(A);
        let mut critical = Pair::new(1, A, A).with(|it| {
            (it.key_bytes, it.grade.priority, it.grade.shielded) = (1024, Priority::Critical, true)
        });
        let normal = Pair::new(0, A, R3).with(|it| (it.key_bytes, it.grade.shielded) = (1024, true));
        net.wait(10 * SECOND);
        let mut waiting = Vec::from_iter((0..100).map(|_| net.ask(&critical).unwrap()));
        if moves {
            relocate(&mut net, &mut Mover::default(), &critical.request.slave, A, R3);
            critical.request.slave_node = R3;
        }
        let (until, mut reply) = (net.now() + 30 * SECOND, None);
        while net.now() < until {
            let calls = Vec::from_iter(waiting.iter().map(|keys| {
                net.world().call(critical.request.slave_node, critical.collection(keys), Delivery::Whole)
            }));
            net.wait(SECOND);
            let mut answers = calls.into_iter().map(|call| net.answers.remove(&call).flatten().unwrap());
            waiting.retain(|_| answers.next().unwrap().is_err());
            reply = Some(net.ask(&normal));
        }
        assert!(waiting.len() < 90, "the slave's keys do not come");
        refusal(&reply.unwrap())
    };
    assert_eq!(refusal_after(false), None);
    let refused = refusal_after(true);
    open_bug("S60", "Some(Shortage)", || assert_eq!(refused, None));
}

/// The link key that each byte of 500 lost shielded keys costs on each link, if those are dry and make so much.
fn cost_of_resending(kbps: f64) -> f64 {
    let mut net = Net::cold_on(&[(A, R1, kbps), (A, R2, kbps), (R1, R3, kbps), (R2, R3, kbps)]);
    net.wait(30 * SECOND);
    let pair = Pair::new(0, A, R3)
        .with(|it| (it.grade.shielded, it.grade.priority, it.count) = (true, Priority::Critical, 10));
    for _ in 0..50 {
        net.within(600 * SECOND, |net| net.ask(&pair).is_ok());
    }
    let sent = net.sent.len();
    net.restart(&[R3], DiskFate::Empty);
    net.wait((300.0 / kbps) as u64 * SECOND);
    net.pad_used_since(sent) as f64 / (4.0 * 32.0 * 500.0)
}

/// P140.
#[test]
fn shielded_keys_go_again_in_large_shipments_however_thin_the_links() {
    let [usual, thin] = [12.0, 0.5].map(cost_of_resending);
    assert!((1.0..1.2).contains(&usual), "{usual}");
    assert!(thin < 1.2, "they cost {thin} times their size");
}

#[test]
fn a_moved_slaves_backlog_leaves_little_link_key_idle_and_starves_no_modest_pair() {
    let mut net =
        Net::cold_on(&[(A, R1), (R1, B), (A, R2), (R2, B), (B, R3), (R3, R4)].map(|(a, b)| (a, b, 20.0)));
    // With a standby, keys within the node cost no link key.
    net.world().add_standby(A);
    net.wait(8 * SECOND);
    let mut pair = Pair::new(1, A, A).with(|it| (it.count, it.key_bytes) = (16, 128));
    let mut waiting = Vec::from_iter((0..200).map(|_| net.ask(&pair).unwrap()));
    let (modest, mut mover) = (Pair::a_to_b(), Mover::default());
    net.rekey(&modest);
    relocate(&mut net, &mut mover, "slave-1", A, B);
    mover.tell_all(net.world());
    pair.request.slave_node = B;
    let moved_at = net.now();
    while net.now() < moved_at + 30 * SECOND {
        waiting.pop_if(|keys| net.collect(&pair, keys).is_ok());
        // The first keys go at any price.
        assert!(
            net.try_rekey(&modest).is_ok() || net.now() < moved_at + SECOND,
            "at {}",
            net.now() - moved_at
        );
        net.wait(50 * MILLISECOND);
    }
    let idle = [R1, R2].map(|relay| net.pool_bytes(A, relay).min(net.pool_bytes(relay, B)));
    assert!(!waiting.is_empty() && idle.iter().all(|bytes| *bytes < 3 * BYTES_PER_S), "{idle:?}");
}

#[test]
fn a_key_would_outlive_the_disks_of_both_of_its_nodes_in_turn() {
    let denial = |gap| {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        let outage = net.kill(B, DiskFate::Empty);
        net.wait(SECOND);
        net.end(outage);
        net.wait(gap);
        net.restart(&[A], DiskFate::Empty);
        net.wait(20 * SECOND);
        net.collect(&pair, &keys).err()
    };
    assert_eq!(denial(10 * SECOND), None);
    let denial = denial(0);
    open_bug("L2444", "Some(NotFound)", || assert_eq!(denial, None));
}

/// A site that has died is retired while a key waits, and the slave's calls go to `home`.
fn with_a_dead_end_retired(dead: NodeId, home: NodeId) -> (Net, Pair, Served) {
    let (mut net, mut mover) = (Net::warm(), Mover::default());
    let keys = net.ask(&Pair::a_to_b()).unwrap();
    net.wait(3 * SECOND);
    net.kill(dead, DiskFate::Empty);
    if home != B {
        relocate(&mut net, &mut mover, "slave-0", B, home);
    }
    retire(&mut net, dead);
    net.wait(20 * SECOND);
    (net, Pair::new(0, A, home), keys)
}

/// L3902.
#[test]
fn an_alarm_is_raised_while_a_key_waits_whose_other_end_has_retired() {
    for (dead, left, home) in [(B, A, R1), (A, B, B)] {
        let (mut net, pair, keys) = with_a_dead_end_retired(dead, home);
        let alarm = Alarm { kind: AlarmKind::OneCopy, about: AlarmSubject::Node(left) };
        assert!(net.status(left).alarms.contains(&alarm));
        net.collect_within(5 * SECOND, &pair, &keys);
        net.within(5 * SECOND, |net| !net.status(left).alarms.contains(&alarm));
    }
}

#[test]
fn such_a_key_would_be_sent_to_a_second_disk() {
    let (net, _, keys) = with_a_dead_end_retired(B, R1);
    let disks =
        [A, R1, R2, R3, R4].iter().filter(|node| net.disk_holds(**node, keys.keys[0].1.expose())).count();
    open_bug("L4043", "one disk", || assert!(disks > 1, "the key is on one disk"));
}
