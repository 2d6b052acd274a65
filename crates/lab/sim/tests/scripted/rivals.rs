//! Two processes serve as one node, and nothing has yet stopped either. The checker holds IDs to their order.

use keybraid_core::{Denied, MILLISECOND, MachineId, Micros, NodeId, SECOND, Served, Side};
use keybraid_sim::world::{Crash, Cut, Delivery, DiskFate, Fault, FaultId, Partition, Request, Which};

use crate::net::*;

const SECOND_MACHINE: Which = Which::Side(Side::Second);

fn ask_at(net: &mut Net, side: Side, pair: &Pair) -> Option<Served> {
    let (machine, request) = (MachineId { node: pair.node, side }, Request::Issue(pair.request.clone()));
    let call = net.world().call_machine(machine, request, Delivery::Whole);
    net.finish_asking(pair, call)?.ok()
}

/// `A`'s second machine is down, by this fault.
fn alone() -> (Net, FaultId) {
    let mut net = Net::warm();
    net.world().add_standby(A);
    net.wait(5 * SECOND);
    let power_cut = Fault::Kill(A, Crash { silent: true, ..Crash::default() });
    let down = net.begin(power_cut.at(SECOND_MACHINE));
    (net, down)
}

/// The first machine is cut off, by the fault that is returned. An operator says that it has stopped.
fn take_over_falsely(net: &mut Net, down: FaultId) -> FaultId {
    let cut = net.begin(Fault::Cut(A, Cut::Everyone).at(Which::Side(Side::First)));
    net.end(down);
    net.world().take_over(MachineId { node: A, side: Side::Second });
    cut
}

/// The first machine hears that it has been replaced. An operator says, truly this time, that its partner has stopped.
fn take_back(net: &mut Net) {
    net.wait(5 * SECOND);
    net.world().take_over(MachineId::first(A));
    net.wait(5 * SECOND);
}

/// Returns the second machine's key too.
fn false_take_over(pair: &Pair, wait: Micros) -> (Net, Served, FaultId) {
    let (mut net, down) = alone();
    net.rekey_for(5 * SECOND, pair);
    let cut = take_over_falsely(&mut net, down);
    net.wait(wait);
    let keys = ask_at(&mut net, Side::Second, pair).expect("the second machine serves");
    (net, keys, cut)
}

#[test]
fn ids_of_a_pair_at_one_node_rise_after_a_false_take_over() {
    let pair = Pair::new(0, A, A);
    let (mut net, ..) = false_take_over(&pair, 10 * SECOND);
    ask_at(&mut net, Side::First, &pair);
}

#[test]
fn the_machine_that_was_left_does_not_call_the_others_key_unknown() {
    let pair = Pair::new(0, A, A);
    let (mut net, keys, _) = false_take_over(&pair, 10 * SECOND);
    let call = net.world().call_machine(MachineId::first(A), pair.collection(&keys), Delivery::Whole);
    assert!(matches!(net.finish_collecting(&pair, &keys, call), Some(Err(Denied::Refused(_)))));
}

#[test]
fn ids_of_a_pair_at_two_nodes_rise_after_a_false_take_over() {
    let pair = Pair::a_to_b();
    let (mut net, ..) = false_take_over(&pair, 500 * MILLISECOND);
    ask_at(&mut net, Side::First, &pair);
}

#[test]
fn a_key_that_only_the_machine_which_stops_had_stored_can_be_collected() {
    let pair = Pair::new(0, A, A);
    let (mut net, keys, cut) = false_take_over(&pair, SECOND);
    net.begin(Fault::Kill(A, Crash::default()).at(SECOND_MACHINE));
    net.end(cut);
    take_back(&mut net);
    let reply = net.collect(&pair, &keys);
    assert!(reply.is_ok(), "the key is lost: {reply:?}");
}

fn collect_at(net: &mut Net, side: Side, pair: &Pair, keys: &Served) -> Option<Served> {
    let call =
        net.world().call_machine(MachineId { node: A, side }, pair.collection(keys), Delivery::Unconfirmed);
    net.finish_collecting(pair, keys, call)?.ok()
}

/// The first machine is still cut off when it is asked, or is all that is left.
#[test]
fn a_key_that_both_machines_deliver_is_marked_as_a_repeat() {
    for (pair, is_back) in
        [Pair::new(0, B, A), Pair::new(0, A, A)].iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut net, down) = alone();
        net.rekey_for(5 * SECOND, pair);
        let keys = net.ask(pair).unwrap();
        let cut = take_over_falsely(&mut net, down);
        net.within(5 * SECOND, |net| collect_at(net, Side::Second, pair, &keys).is_some());
        if is_back {
            net.begin(Fault::Kill(A, Crash::default()).at(SECOND_MACHINE));
            net.end(cut);
            take_back(&mut net);
        }
        let again = collect_at(&mut net, Side::First, pair, &keys).expect("the key is not finished");
        assert!(again.possible_repeat, "the repeat is not marked");
    }
}

#[test]
fn no_call_waits_for_a_silent_source_or_is_marked_for_it() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    net.begin(Fault::Pause(A));
    let asked_at = net.now();
    assert!(!net.collect(&pair, &keys).unwrap().possible_repeat);
    assert!(net.now() < asked_at + 10 * MILLISECOND);
}

#[test]
fn only_the_first_call_waits_for_silent_witnesses_and_none_is_marked_once_they_answer() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let [first, second, third] = [(); 3].map(|()| net.ask(&pair).unwrap());
    let pauses = [R1, R2, R3, R4].map(|node| net.begin(Fault::Pause(node)));
    for (keys, limit) in [(first, 110 * MILLISECOND), (second, 10 * MILLISECOND)] {
        let asked_at = net.now();
        assert!(net.collect(&pair, &keys).unwrap().possible_repeat);
        assert!(net.now() < asked_at + limit);
    }
    pauses.into_iter().for_each(|pause| net.end(pause));
    net.wait(10 * MILLISECOND);
    assert!(!net.collect(&pair, &third).unwrap().possible_repeat);
}

/// These nodes get standbys, which are in step for `work` and then lose power by the faults that are returned.
fn alone_after<T>(net: &mut Net, nodes: &[NodeId], work: impl FnOnce(&mut Net) -> T) -> (T, Vec<FaultId>) {
    nodes.iter().for_each(|node| net.world().add_standby(*node));
    net.wait(5 * SECOND);
    let done = work(net);
    let down = nodes.iter().map(|node| {
        net.begin(Fault::Kill(*node, Crash { silent: true, ..Crash::default() }).at(SECOND_MACHINE))
    });
    let down = Vec::from_iter(down);
    net.wait(2 * SECOND);
    (done, down)
}

/// The first machines sleep while their partners, on an operator's false word, do `work` and stop.
fn while_asleep<T>(
    net: &mut Net,
    nodes: &[NodeId],
    down: Vec<FaultId>,
    work: impl FnOnce(&mut Net) -> T,
) -> (T, Vec<FaultId>) {
    let sleep = |node: &NodeId| [Fault::Pause(*node), Fault::Cut(*node, Cut::Everyone)];
    let asleep = Vec::from_iter(
        nodes.iter().flat_map(sleep).map(|fault| net.begin(fault.at(Which::Side(Side::First)))),
    );
    down.into_iter().for_each(|fault| net.end(fault));
    nodes.iter().for_each(|&node| net.world().take_over(MachineId { node, side: Side::Second }));
    let done = work(net);
    nodes.iter().for_each(|node| _ = net.begin(Fault::Kill(*node, Crash::default()).at(SECOND_MACHINE)));
    (done, asleep)
}

/// The second machine delivers on the word of these witnesses, which the first then cannot reach.
#[test]
fn a_repeat_is_marked_although_the_other_machine_never_reached_the_source() {
    let is_unmarked_repeat = |witnesses: &[NodeId]| {
        let (mut net, pair) = (Net::warm(), Pair::new(0, B, A));
        let (keys, down) = alone_after(&mut net, &[A], |net| net.ask(&pair).unwrap());
        let apart = net.begin(Fault::Partition(Partition::of([&[A], witnesses].concat())));
        let (first, asleep) = while_asleep(&mut net, &[A], down, |net| {
            net.wait(5 * SECOND);
            collect_at(net, Side::Second, &pair, &keys)
        });
        witnesses.iter().for_each(|witness| _ = net.kill(*witness, DiskFate::Kept));
        asleep.into_iter().chain([apart]).for_each(|fault| net.end(fault));
        net.wait(SECOND);
        let again = collect_at(&mut net, Side::First, &pair, &keys).expect("the key is not finished");
        first.is_some() && !again.possible_repeat
    };
    assert!(!is_unmarked_repeat(&[R3]));
    assert!(!is_unmarked_repeat(&[R2, R3, R4]));
}

/// A quorum admits the copy, and the original then reaches none of it.
#[test]
fn and_although_a_copy_never_did() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, B, A));
    let keys = net.ask(&pair).unwrap();
    let apart = net.begin(Fault::Partition(Partition::of(vec![A, R2, R3, R4])));
    let asleep = net.begin(Fault::Pause(A));
    // The word that it was replaced is lost.
    let deaf = net.begin(Fault::Partition(Partition { one_way: true, ..Partition::of(vec![R2, R3, R4]) }));
    let copy = net.begin(Fault::SecondCopy { node: A, copy_is_left: false });
    net.wait(300 * MILLISECOND);
    net.end(deaf);
    net.within(5 * SECOND, |net| {
        let call = net.world().call_copy(A, pair.collection(&keys), Delivery::Unconfirmed);
        net.finish_collecting(&pair, &keys, call).unwrap().is_ok()
    });
    [R2, R3, R4].into_iter().for_each(|witness| _ = net.kill(witness, DiskFate::Kept));
    [copy, asleep, apart].into_iter().for_each(|fault| net.end(fault));
    net.wait(SECOND);
    let again = collect_at(&mut net, Side::First, &pair, &keys).expect("the key is not finished");
    assert!(again.possible_repeat, "the repeat is not marked");
}

/// The first machines wake to find only each other. The threat model states this limit.
#[test]
fn ids_fall_only_if_the_slaves_node_was_falsely_taken_over_too() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let ((), down) = alone_after(&mut net, &[A, B], |net| net.rekey_for(5 * SECOND, &pair));
    let (earlier, asleep) = while_asleep(&mut net, &[A, B], down, |net| {
        net.wait(2 * SECOND);
        ask_at(net, Side::Second, &pair).expect("the second machines serve")
    });
    net.begin(Fault::Partition(Partition::of(vec![A, B])));
    asleep.into_iter().for_each(|fault| net.end(fault));
    net.wait(100 * MILLISECOND);
    // The checker is not told of this call.
    let last = net.call(A, Request::Issue(pair.request.clone()), Delivery::Whole);
    let has_fallen = last.unwrap().is_ok_and(|last| last.keys[0].0 < earlier.keys[0].0);
    keybraid_bugs::open_bug("L15", "an ID fell", || assert!(!has_fallen, "an ID fell"));
}

/// The first machine, its recorder and a keeper sleep through an operator's word, and wake to find only each other.
#[test]
fn ids_would_not_fall_after_a_false_take_over_that_no_recorder_heard() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
    let ((), down) = alone_after(&mut net, &[A], |net| net.rekey_for(5 * SECOND, &pair));
    net.rekey_for(5 * SECOND, &pair);
    let recorder = net.recorder(A).unwrap();
    let pause = net.begin(Fault::Pause(recorder));
    let deaf = net.begin(Fault::Partition(Partition::of(vec![recorder, R1])));
    let (earlier, asleep) = while_asleep(&mut net, &[A], down, |net| {
        net.wait(2 * SECOND);
        ask_at(net, Side::Second, &pair).expect("the second machine serves")
    });
    net.begin(Fault::Partition(Partition::of(vec![A, recorder, R1])));
    asleep.into_iter().chain([pause, deaf]).for_each(|fault| net.end(fault));
    // The checker is not told of these calls.
    let has_fallen = (0..20).any(|_| {
        net.wait(50 * MILLISECOND);
        let last = net.call(A, Request::Issue(pair.request.clone()), Delivery::Whole);
        last.unwrap().is_ok_and(|last| last.keys[0].0 < earlier.keys[0].0)
    });
    keybraid_bugs::open_bug("L15", "an ID fell", || assert!(!has_fallen, "an ID fell"));
}
