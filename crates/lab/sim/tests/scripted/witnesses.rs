//! A source that restarts while most of its witnesses are out of reach.

mod only_two;
mod paired;
mod unrecovered;

use keybraid_core::wire::{BindingMessage, ChannelId, Message, Packet, StockId};
use keybraid_core::{KeyId, MILLISECOND, Micros, Priority, Refusal, SECOND};
use keybraid_sim::world::{DiskFate, Fault, FaultId, Noise, Partition};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::net::*;

/// Leaves A with two of its five witnesses, and one path to B.
fn isolate(net: &mut Net) -> FaultId {
    net.begin(Fault::Partition(Partition::of(vec![A, R1, B])))
}

/// So that nothing but the protocol can keep IDs rising.
fn set_clock_back(net: &mut Net) {
    net.begin(Fault::ClockJump { node: A, by_ms: -86_400_000 });
}

#[track_caller]
fn next_id(net: &mut Net, pair: &Pair, last: KeyId) -> KeyId {
    let id = net.rekey(pair).keys[0].0;
    assert!(id > last);
    id
}

#[test]
fn it_refuses_with_any_disk_and_its_ids_rise_afterwards() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let critical = pair.clone().with(|request| request.grade.priority = Priority::Critical);
    let old = net.back_up();
    let last = net.rekey(&pair).keys[0].0;
    let cut_off = isolate(&mut net);
    for disk in [DiskFate::Kept, old, DiskFate::Empty, old] {
        set_clock_back(&mut net);
        net.restart(&[A], disk);
        net.wait(4 * SECOND);
        assert!(!net.status(A).ready);
        for pair in [&critical, &pair, &critical] {
            assert_eq!(refusal(&net.ask(pair)), Some(Refusal::CatchingUp));
        }
    }

    // The witnesses never heard of those runs, and nobody else remembers them.
    net.restart(&[A, B], DiskFate::Empty);
    net.end(cut_off);
    net.wait(5 * SECOND);
    next_id(&mut net, &pair, last);
}

/// Neither node can tell its disk from an old one, so no ID is sure to be high enough.
#[test]
fn two_nodes_that_restart_together_wait_for_the_witnesses() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey(&pair);
    net.wait(SECOND);
    let old = net.back_up();
    net.restart(&[A], DiskFate::Kept);
    net.wait(2 * SECOND);
    let last = net.rekey(&pair).keys[0].0;

    let cut_off = isolate(&mut net);
    set_clock_back(&mut net);
    net.restart(&[A, B], old);
    net.wait(4 * SECOND);
    for pair in [&pair, &Pair::new(1, A, A)] {
        let asked_at = net.now();
        assert_eq!(refusal(&net.ask(pair)), Some(Refusal::CatchingUp));
        assert!(net.now() - asked_at <= 10 * MILLISECOND);
    }
    net.end(cut_off);
    net.wait(5 * SECOND);
    next_id(&mut net, &pair, last);
}

/// For this long, loses each message that A sends in the pair's stock and that `is_lost`.
fn lose_for(net: &mut Net, time: Micros, pair: &Pair, is_lost: impl Fn(&Message) -> bool) {
    let stock = ChannelId::Stock(StockId { source: A, destination: B, grade: pair.request.grade });
    let unheard = net.begin(Fault::Partition(Partition { one_way: true, ..Partition::of(vec![A]) }));
    let (until, mut seen) = (net.now() + time, net.sent.len());
    while net.step(until) {
        let Some(Sent { from, to, packet, bytes }) = net.sent.get(seen) else { continue };
        seen += 1;
        let is_in_stock = matches!(packet, Packet::Sealed(envelope) if envelope.channel == stock);
        if *from == A && !(is_in_stock && packet.messages().iter().any(&is_lost)) {
            let (to, bytes) = (*to, bytes.clone());
            net.world().inject(A, to, bytes);
        }
    }
    net.end(unheard);
}

/// That disk takes every key below its highest for finished, so none may be issued there meanwhile.
#[test]
fn no_key_is_erased_by_a_restore_to_a_bind_that_never_arrived() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey(&pair);
    net.wait(5 * SECOND);
    net.restart(&[A], DiskFate::Kept);
    net.wait(2 * SECOND);
    net.begin_asking(&pair);
    lose_for(&mut net, 100 * MILLISECOND, &pair, |message| {
        matches!(message, Message::Binding(BindingMessage::Bind(_)))
    });
    let backup = net.back_up();

    let cut_off = isolate(&mut net);
    net.restart(&[A], DiskFate::Empty);
    net.wait(8 * SECOND);
    let in_minority = net.ask(&pair);
    net.end(cut_off);
    net.wait(5 * SECOND);
    let afterwards = net.ask(&pair).unwrap();

    net.restart(&[A], backup);
    net.wait(5 * SECOND);
    for keys in in_minority.iter().chain([&afterwards]) {
        net.collect(&pair, keys).expect("the key was erased");
    }
}

#[test]
fn a_call_that_is_refused_for_want_of_a_lease_burns_no_key() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let last = net.rekey(&pair).keys[0].0;
    let cut_off = isolate(&mut net);
    net.restart(&[A], DiskFate::Kept);
    net.wait(5 * SECOND);
    let start = net.sent.len();
    let refused = refusal(&net.ask(&pair));
    assert_eq!((refused, net.pad_used_since(start)), (Some(Refusal::CatchingUp), 0));
    net.end(cut_off);
    net.wait(5 * SECOND);
    next_id(&mut net, &pair, last);
}

/// Returns how many calls were refused for want of a lease. The checker would see an ID go back, or a slot bound twice.
fn storm_in_a_minority(seed: u64) -> usize {
    let (mut net, mut rng) = (Net::warm(), ChaCha8Rng::seed_from_u64(seed));
    let (mut disks, mut cut_off) = (vec![DiskFate::Kept, DiskFate::Empty], None);
    let loss = *[0.0, 0.1].choose(&mut rng).unwrap();
    net.begin(Fault::Noise(Noise { loss, duplicate: loss, reorder: loss, replay: loss, forge: 0.0 }));
    let mut refused = 0;
    for _ in 0..60 {
        let priority = *[Priority::Critical, Priority::Normal].choose(&mut rng).unwrap();
        let (number, slave_node) = *[(0, B), (0, B), (1, R1)].choose(&mut rng).unwrap();
        let pair = Pair::new(number, A, slave_node).with(|request| request.grade.priority = priority);
        let asking = net.begin_asking(&pair);
        // Often in the middle of a bind.
        net.wait(rng.random_range(0..4 * MILLISECOND));
        let disk = *disks.choose(&mut rng).unwrap();
        match rng.random_range(0..16) {
            0..=3 => net.restart(&[A], disk),
            4 => net.restart(&[B], disk),
            5 => net.restart(&[A, B], disk),
            6 => disks.push(net.back_up()),
            7 => set_clock_back(&mut net),
            8 | 9 => match cut_off.take() {
                Some(partition) => net.end(partition),
                None => cut_off = Some(isolate(&mut net)),
            },
            _ => {}
        }
        let reply = net.finish_asking(&pair, asking);
        let lacks_lease = net.world().node(A).is_some_and(|it| it.node().is_some() && !it.status().ready);
        refused += usize::from(lacks_lease && reply.as_ref().and_then(refusal) == Some(Refusal::CatchingUp));
        net.wait(rng.random_range(0..SECOND));
    }
    refused
}

#[test]
fn ids_increase_whatever_restarts_in_and_out_of_a_minority() {
    let refused: usize = (0..200).map(storm_in_a_minority).sum();
    assert!(refused >= 200, "only {refused} calls came while there was no lease");
}

/// Found by the independent audit. The stock's reserve is out of reach too, and must not be waited for.
#[test]
fn a_destination_with_no_path_to_it_is_a_shortage_and_says_so_at_once() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.wait(30 * SECOND);
    net.rekey_for(40 * SECOND, &pair);
    assert!(net.status(A).stocks[0].reserve_bytes > 0);
    net.begin(Fault::Partition(Partition::of(vec![A, B])));
    net.within(5 * SECOND, |net| net.try_rekey(&pair).is_err());
    for _ in 0..5 {
        net.wait(2 * SECOND);
        let asked_at = net.now();
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Shortage));
        assert!(net.now() - asked_at <= 10 * MILLISECOND);
    }
    net.begin(Fault::Pause(B));
    net.wait(SECOND);
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::PeerUnreachable));
}

#[test]
fn little_piles_up_for_a_witness_that_is_paused_for_long() {
    let mut net = Net::warm();
    let pause = net.begin(Fault::Pause(R1));
    net.wait(20 * SECOND);
    net.sent.clear();
    net.wait(60 * SECOND);
    let is_note = |sent: &&Sent| (sent.from, sent.to) == (A, R1) && sent.to_voter().is_some();
    let notes = net.sent.iter().filter(is_note).count();
    assert!((1..=16).contains(&notes), "{notes}");
    net.end(pause);
    net.within(5 * SECOND, |net| net.status(A).silent_witnesses.is_empty());
}
