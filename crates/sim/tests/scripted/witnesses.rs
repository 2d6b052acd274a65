//! A source that restarts while most of its witnesses are out of reach.

use keybraid_core::wire::{Message, StockMessage};
use keybraid_core::{IssueRequest, KeyId, MILLISECOND, Priority, Refusal, SECOND};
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
fn a_destination_that_ran_throughout_stands_in_for_the_witnesses() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let critical = pair.clone().with(|request| request.grade.priority = Priority::Critical);
    let old = net.back_up();
    let mut last = net.rekey(&pair).keys[0].0;
    let cut_off = isolate(&mut net);
    for disk in [DiskFate::Kept, old, DiskFate::Empty, old] {
        set_clock_back(&mut net);
        net.restart(&[A], disk);
        net.wait(4 * SECOND);
        assert!(!net.status(A).ready);
        for pair in [&critical, &pair, &critical] {
            last = next_id(&mut net, pair, last);
        }
    }

    // The witnesses never heard of those runs, and nobody else remembers them.
    net.restart(&[A, B], DiskFate::Empty);
    net.end(cut_off);
    net.wait(5 * SECOND);
    next_id(&mut net, &pair, last);
}

#[test]
fn borrowed_ids_are_renewed_and_give_way_to_a_lease() {
    let small_keys = |request: &mut IssueRequest| (request.count, request.key_bytes) = (100, 2);
    let (mut net, pair) = (Net::warm(), Pair::a_to_b().with(small_keys));
    let mut last = net.rekey(&pair).keys[0].0;
    let cut_off = isolate(&mut net);
    net.restart(&[A], DiskFate::Kept);
    net.wait(4 * SECOND);
    for _ in 0..100 {
        last = next_id(&mut net, &pair, last);
        net.wait(200 * MILLISECOND);
    }
    net.end(cut_off);
    net.within(5 * SECOND, |net| net.status(A).ready);
    for _ in 0..100 {
        last = next_id(&mut net, &pair, last);
        net.wait(200 * MILLISECOND);
    }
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

/// Returns how many loans were made. The checker would see an ID go back, or a slot bound twice.
fn storm_in_a_minority(seed: u64) -> usize {
    let (mut net, mut rng) = (Net::warm(), ChaCha8Rng::seed_from_u64(seed));
    let (mut disks, mut cut_off) = (vec![DiskFate::Kept, DiskFate::Empty], None);
    let loss = *[0.0, 0.1].choose(&mut rng).unwrap();
    net.begin(Fault::Noise(Noise { loss, duplicate: loss, reorder: loss, replay: loss, forge: 0.0 }));
    for _ in 0..60 {
        let priority = *[Priority::Critical, Priority::Normal].choose(&mut rng).unwrap();
        let (number, slave_node) = *[(0, B), (0, B), (1, R1)].choose(&mut rng).unwrap();
        let pair = Pair::new(number, A, slave_node).with(|request| request.grade.priority = priority);
        let asking = net.begin_asking(&pair);
        // Often in the middle of a loan or a bind.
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
        net.finish_asking(&pair, asking);
        net.wait(rng.random_range(0..SECOND));
    }
    let is_loan = |message: &&Message| matches!(message, Message::Stock(StockMessage::Lent(Some(_))));
    net.sent.iter().flat_map(|sent| sent.packet.messages()).filter(is_loan).count()
}

#[test]
fn ids_increase_whatever_restarts_in_and_out_of_a_minority() {
    let loans: usize = (0..200).map(storm_in_a_minority).sum();
    assert!(loans >= 200, "only {loans} loans were put to the test");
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
