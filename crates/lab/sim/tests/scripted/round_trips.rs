//! How many round trips and messages a call takes, on lines like those between separate machines.

use keybraid_bugs::open_bug;
use keybraid_core::wire::{AFTER_0_5, MachineMessage, Packet};
use keybraid_core::{MILLISECOND, MachineId, Micros, NodeId, RequestId, SECOND, Side};
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, Noise, Request, Which};

use crate::net::*;
use crate::recovery::estates::{retry_within, set_protocol};

const TRIP: Micros = 2400;
const SYNC: Micros = 700;

fn apart(standbys: &[NodeId]) -> Net {
    let mut net = Net::warm();
    standbys.iter().for_each(|node| net.world().add_standby(*node));
    net.world().set_round_trip(TRIP);
    net.world().sync_time = SYNC;
    net.rekey_for(5 * SECOND, &Pair::a_to_b());
    net
}

fn with_token(number: u8) -> Pair {
    Pair::a_to_b().with(|it| it.retry = Some([number; 16]))
}

#[derive(Debug, PartialEq)]
struct Cost {
    took: Micros,
    to_partners: u64,
    /// Both ways.
    with_recorders: usize,
}

impl Cost {
    fn of<T>(net: &mut Net, call: impl FnOnce(&mut Net) -> T) -> (Self, T) {
        let (began, to_partners, sent) = (net.now(), net.world().work.to_partners, net.sent.len());
        let answer = call(net);
        let is_of_recorder = |it: &&Sent| matches!(it.packet, Packet::Machine(MachineMessage::Recorder(_)));
        let cost = Self {
            took: net.now() - began,
            to_partners: net.world().work.to_partners - to_partners,
            with_recorders: net.sent[sent..].iter().filter(is_of_recorder).count(),
        };
        (cost, answer)
    }

    /// The median time, and the fewest messages, since other work adds its own.
    fn typical(mut costs: Vec<Self>) -> Self {
        costs.sort_by_key(|it| it.took);
        Self {
            took: costs[costs.len() / 2].took,
            to_partners: costs.iter().map(|it| it.to_partners).min().unwrap(),
            with_recorders: costs.iter().map(|it| it.with_recorders).min().unwrap(),
        }
    }
}

/// Of `enc_keys` and of `dec_keys`, when no calls overlap.
fn costs(net: &mut Net, pair: impl Fn(u8) -> Pair) -> [Cost; 2] {
    let (mut asks, mut collections) = (Vec::new(), Vec::new());
    for pair in (0..101).map(pair) {
        net.wait(7 * MILLISECOND);
        let (cost, keys) = Cost::of(net, |net| net.ask(&pair).unwrap());
        asks.push(cost);
        collections.push(Cost::of(net, |net| net.collect(&pair, &keys).unwrap()).0);
    }
    [asks, collections].map(Cost::typical)
}

/// The application's round trip, and the standby's with its sync.
const ONE_WORD: Cost = Cost { took: 2 * TRIP + SYNC, to_partners: 2, with_recorders: 0 };

#[test]
fn the_standbys_report_of_a_commit_confirms_its_replies() {
    assert_eq!(costs(&mut apart(&[A, B]), |_| Pair::a_to_b()), [ONE_WORD, ONE_WORD]);
}

/// The commit and the deed go to the standby, which reports its receipt, its own sync and then the recorder's.
const THROUGH_STANDBY: Cost = Cost { took: 3 * TRIP + SYNC, to_partners: 4, with_recorders: 2 };
/// The standby's receipt, the recorder's sync and the standby's confirmation are each asked for in turn.
const DIRECT: Cost = Cost { took: 4 * TRIP + SYNC, to_partners: 5, with_recorders: 2 };

#[test]
fn a_token_takes_one_more_trip() {
    assert_eq!(costs(&mut apart(&[A, B]), with_token), [THROUGH_STANDBY, ONE_WORD]);
}

#[test]
fn or_two_until_the_upgrade_is_finalised() {
    let mut net = apart(&[A, B]);
    set_protocol(&mut net, AFTER_0_5 - 1);
    assert_eq!(costs(&mut net, with_token), [DIRECT, ONE_WORD]);
    set_protocol(&mut net, AFTER_0_5);
    assert_eq!(costs(&mut net, |number| with_token(number + 128)), [THROUGH_STANDBY, ONE_WORD]);
}

/// A site with a standby, whose recorder has its tokens.
fn recorded() -> Net {
    let mut net = apart(&[A]);
    net.rekey(&with_token(255));
    net.rekey_for(SECOND, &Pair::a_to_b());
    net
}

fn has_sent_deed_since(net: &Net, index: usize) -> bool {
    net.sent[index..].iter().any(|it| it.from == A && !it.packet.deeds().is_empty())
}

#[test]
fn a_standby_that_cannot_reach_the_recorder_costs_few_calls_any_time_and_none_its_token() {
    let mut net = recorded();
    let (recorder, cut) = (net.recorder(A), net.begin(Fault::Cut(A, Cut::OtherNodes).at(Which::Standby)));
    let slow = (0..200).filter(|number| {
        net.wait(10 * MILLISECOND);
        Cost::of(&mut net, |net| net.rekey(&with_token(*number))).0.took > 25 * MILLISECOND
    });
    assert!(matches!(slow.count(), 1..=6));
    assert_eq!(net.recorder(A), recorder);
    net.end(cut);
    net.wait(11 * SECOND);
    net.rekey(&Pair::a_to_b());
    assert_eq!(Cost::of(&mut net, |net| net.ask(&with_token(200))).0.took, THROUGH_STANDBY.took);

    let cut = net.begin(Fault::Cut(A, Cut::OtherNodes).at(Which::Standby));
    let keys = net.ask(&with_token(201)).unwrap();
    net.restart(&[A], DiskFate::Empty);
    net.end(cut);
    retry_within(&mut net, 10 * SECOND, &with_token(201), &keys);
}

/// W3530. The standby is cut off from the recorder, and its report comes at about the end of the wait for that.
/// Both disks are lost just after the reply.
fn ask_with_late_report(hold_up: impl Fn(&mut Net, &Pair) -> RequestId) {
    let (mut net, call) = (recorded(), with_token(1));
    net.rekey(&Pair::a_to_b());
    let cut = net.begin(Fault::Cut(A, Cut::OtherNodes).at(Which::Standby));
    let asking = hold_up(&mut net, &call);
    let keys = net.finish_asking(&call, asking).unwrap().unwrap();
    net.restart(&[A], DiskFate::Empty);
    net.end(cut);
    retry_within(&mut net, 10 * SECOND, &call, &keys);
}

#[test]
fn nor_does_a_reply_leave_ahead_of_its_deed_if_the_sites_disks_are_slow() {
    ask_with_late_report(|net, call| {
        for side in [Side::First, Side::Second] {
            net.begin(Fault::SlowDisk { node: A, sync_time: 65 * MILLISECOND }.at(Which::Side(side)));
        }
        net.begin_asking(call)
    });
}

#[test]
fn or_if_the_standby_stalls() {
    ask_with_late_report(|net, call| {
        let (pause, asking) = (net.begin(Fault::Pause(A).at(Which::Standby)), net.begin_asking(call));
        net.wait(45 * MILLISECOND);
        net.end(pause);
        asking
    });
}

#[test]
fn a_deed_that_the_standby_has_not_had_leaves_only_once_that_is_dropped_and_to_the_same_recorder() {
    let mut net = recorded();
    net.rekey(&with_token(0));
    net.wait(10 * MILLISECOND);
    let (recorder, sent) = (net.recorder(A), net.sent.len());
    net.begin(Fault::Pause(A).at(Which::Standby));
    let call = net.world().call_machine(A.into(), Request::Issue(with_token(1).request), Delivery::Whole);
    while !net.world().machine(A.into()).is_some_and(|it| it.is_alone() || it.has_heir()) {
        assert!(!has_sent_deed_since(&net, sent), "a deed has passed the standby");
        net.wait(TRIP / 10);
    }
    let (Cost { took, .. }, answer) = Cost::of(&mut net, |net| net.finish_asking(&with_token(1), call));
    assert!(answer.unwrap().is_ok() && took <= 2 * (TRIP + SYNC), "it took {took} µs more");
    net.rekey_for(SECOND, &Pair::a_to_b());
    assert_eq!(net.recorder(A), recorder);
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "a deed has passed the standby")]
fn sending_it_again_any_sooner_is_caught() {
    keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::ResendUnreceived));
    a_deed_that_the_standby_has_not_had_leaves_only_once_that_is_dropped_and_to_the_same_recorder();
}

#[test]
fn a_machine_with_no_standby_asks_its_recorder_once() {
    let once = || Cost { took: 2 * TRIP + SYNC, to_partners: 0, with_recorders: 2 };
    assert_eq!(costs(&mut apart(&[]), |_| Pair::a_to_b()), [once(), once()]);
}

#[test]
fn and_soon_again_on_a_line_that_loses_messages() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(5 * SECOND, &pair);
    net.begin(Fault::Noise(Noise { loss: 0.1, ..Noise::default() }));
    let waits = (0..1000).map(|_| {
        net.wait(50 * MILLISECOND);
        Cost::of(&mut net, |net| net.ask(&pair)).0.took
    });
    let mean = waits.sum::<Micros>() / 1000;
    assert!(mean < 4 * MILLISECOND, "the mean call took {mean} µs");
}

/// The active machine is paused `after` a call was made, and then cut off. Returns its answer, once its heir has served.
fn answer_after_takeover(net: &mut Net, after: Micros) -> Reply {
    let (pair, active, first) = (Pair::a_to_b(), MachineId::first(A), Which::Side(Side::First));
    let ask = |net: &mut Net, machine| {
        net.world().call_machine(machine, Request::Issue(pair.request.clone()), Delivery::Whole)
    };
    net.rekey(&pair);
    let earlier = ask(net, active);
    net.wait(after);
    let pause = net.begin(Fault::Pause(A).at(first));
    net.wait(TRIP);
    net.begin(Fault::Cut(A, Cut::Everyone).at(first));
    let later = ask(net, active.partner());
    net.finish_asking(&pair, later).unwrap().unwrap();
    net.end(pause);
    // The scripts' checker would take the two calls to have come one after the other.
    net.within(DEADLINE, |net| net.answers.contains_key(&earlier));
    net.answers.remove(&earlier).flatten().unwrap()
}

#[test]
fn a_report_that_waited_through_a_pause_confirms_nothing() {
    let answer = answer_after_takeover(&mut apart(&[A]), ONE_WORD.took - TRIP / 4);
    assert!(refusal(&answer).is_some());
}

/// Its own disk is the slower one, so it asks for a confirmation, which is on its way as the pause begins.
#[test]
fn a_call_that_overlaps_a_takeover_would_get_no_keys_from_the_old_machine() {
    let (mut net, sync_time) = (apart(&[A]), 2 * TRIP);
    net.begin(Fault::SlowDisk { node: A, sync_time }.at(Which::Side(Side::First)));
    let answer = answer_after_takeover(&mut net, 2 * TRIP + sync_time - TRIP / 4);
    open_bug("W3300", "it gave keys", || assert!(answer.is_err(), "it gave keys after its heir had"));
}
