//! A source that restarts while most of its witnesses are out of reach.

use keybraid_bugs::open_bug;
use keybraid_core::wire::{BindingMessage, ChannelId, LoanMessage, Message, Packet, StockId};
use keybraid_core::{IssueRequest, KeyId, MILLISECOND, Micros, Priority, Refusal, SECOND};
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

/// An unlisted key below a stock's highest counts as finished, so one bound there could not be restored.
#[test]
fn a_loan_to_one_stock_does_not_take_another_below_its_highest_key() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let critical = Pair::new(1, A, B).with(|request| request.grade.priority = Priority::Critical);
    net.rekey(&pair);
    net.wait(5 * SECOND);
    net.restart(&[A], DiskFate::Kept);
    net.wait(2 * SECOND);

    // Only A's disk learns of a bind under its new lease.
    let start = net.sent.len();
    net.begin_asking(&pair);
    lose_for(&mut net, 100 * MILLISECOND, &pair, |message| {
        matches!(message, Message::Binding(BindingMessage::Bind(_)))
    });
    isolate(&mut net);
    net.restart(&[A], DiskFate::Kept);

    // So until that stock borrows, B lends the old lease's spares.
    let is_borrow = |message: &Message| matches!(message, Message::Loan(LoanMessage::Borrow));
    lose_for(&mut net, 2 * SECOND, &pair, is_borrow);
    for asker in [&critical, &pair] {
        net.begin_asking(asker);
        lose_for(&mut net, SECOND, &pair, is_borrow);
    }
    net.wait(6 * SECOND);
    net.rekey(&pair);
    // The other stock must go on to renew that loan by itself.
    let critical = critical.with(|request| (request.count, request.key_bytes) = (100, 2));
    for _ in 0..40 {
        net.rekey(&critical);
        net.wait(200 * MILLISECOND);
    }

    let messages = net.sent[start..].iter().flat_map(|sent| sent.packet.messages());
    let firsts = messages.filter_map(|message| match message {
        Message::Binding(BindingMessage::Bind(binding)) => Some(binding.keys[0].id),
        _ => None,
    });
    let bound: Vec<_> = firsts.filter(|id| id.origin() == Some((A, pair.request.grade))).collect();
    assert!(bound.iter().all(|id| *id >= bound[0]), "{bound:?}");
}

/// A issues a key on a loan, and then goes back to a disk that has a bind under a later lease.
fn collect_a_borrowed_id_after_a_restore(is_bind_lost: bool) -> Reply {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey(&pair);
    net.wait(5 * SECOND);
    net.restart(&[A], DiskFate::Kept);
    net.wait(2 * SECOND);
    net.begin_asking(&pair);
    let is_lost =
        |message: &Message| is_bind_lost && matches!(message, Message::Binding(BindingMessage::Bind(_)));
    lose_for(&mut net, 100 * MILLISECOND, &pair, is_lost);
    let backup = net.back_up();

    let cut_off = isolate(&mut net);
    net.restart(&[A], DiskFate::Empty);
    net.wait(8 * SECOND);
    let keys = net.ask(&pair).expect("B lends serials");

    net.end(cut_off);
    net.restart(&[A], backup);
    net.wait(5 * SECOND);
    net.collect(&pair, &keys)
}

#[test]
fn a_key_with_a_borrowed_id_outlives_a_restore_of_its_source() {
    collect_a_borrowed_id_after_a_restore(false).unwrap();
}

#[test]
fn a_key_with_a_borrowed_id_outlives_a_restore_to_a_bind_that_never_arrived() {
    open_bug("L86", "the key was erased: NotFound", || {
        collect_a_borrowed_id_after_a_restore(true).expect("the key was erased");
    });
}

/// R1's spares are all below B's, so no key bound with them could be issued to this pair.
#[test]
fn a_slave_that_moves_to_lower_spares_waits_for_a_lease_and_burns_no_key() {
    let (mut net, before, after) = (Net::warm(), Pair::a_to_b(), Pair::new(0, A, R1));
    net.rekey(&after);
    net.rekey(&before);
    let cut_off = isolate(&mut net);
    net.restart(&[A], DiskFate::Kept);
    net.wait(4 * SECOND);
    let last = net.rekey(&before).keys[0].0;
    net.wait(SECOND);
    let start = net.sent.len();
    let refused = refusal(&net.ask(&after));
    assert_eq!((refused, net.pad_used_since(start)), (Some(Refusal::CatchingUp), 0));
    net.end(cut_off);
    net.wait(5 * SECOND);
    next_id(&mut net, &after, last);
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
    let is_loan = |message: &&Message| matches!(message, Message::Loan(LoanMessage::Lent(Some(_), _)));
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

#[test]
fn little_piles_up_for_a_witness_that_is_paused_for_long() {
    let mut net = Net::warm();
    let pause = net.begin(Fault::Pause(R1));
    net.wait(20 * SECOND);
    net.sent.clear();
    net.wait(60 * SECOND);
    let is_note = |sent: &&Sent| (sent.from, sent.to) == (A, R1) && matches!(sent.packet, Packet::Witness(_));
    let notes = net.sent.iter().filter(is_note).count();
    assert!((1..=16).contains(&notes), "{notes}");
    net.end(pause);
    net.within(5 * SECOND, |net| net.status(A).silent_witnesses.is_empty());
}
