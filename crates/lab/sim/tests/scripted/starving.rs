//! Sites whose machines are short of CPU, played as a string of pauses.

use keybraid_core::wire::{MachineMessage, Packet};
use keybraid_core::{Event, MILLISECOND, MachineId, Micros, Refusal, Role, SECOND};
use keybraid_sim::world::{Delivery, Fault, Which};

use crate::net::*;

fn covered() -> (Net, Pair) {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.world().add_standby(A);
    net.rekey_for(2 * SECOND, &pair);
    (net, pair)
}

/// Gives these machines a core for only a moment after each stall. Stalls grow to 300 ms.
fn starve(net: &mut Net, machines: &[Which], rounds: u64) {
    for stall in (1..=rounds).map(|nth: Micros| (10 * nth).min(300) * MILLISECOND) {
        for which in machines {
            let pause = net.begin(Fault::Pause(A).at(*which));
            net.wait(stall);
            net.end(pause);
            net.wait(2 * MILLISECOND);
        }
    }
}

fn takeovers(net: &mut Net) -> u64 {
    let machines = [MachineId::first(A), MachineId::first(A).partner()];
    machines.iter().map(|id| net.world().machine(*id).unwrap().status().machine.takeovers).sum()
}

#[test]
fn machines_that_starve_together_keep_their_roles_and_are_quick_again_afterwards() {
    let (mut net, pair) = covered();
    starve(&mut net, &[Which::Standby, Which::Active], 60);
    assert_eq!(takeovers(&mut net), 0);

    net.rekey_for(12 * SECOND, &pair);
    net.begin(Fault::Pause(A).at(Which::Active));
    net.rekey(&pair);
    assert_eq!(takeovers(&mut net), 1);
}

/// S11. Each roll call and new session would make other sites late in turn.
#[test]
fn a_stall_costs_no_roll_call_or_session_while_no_view_names_the_standby() {
    for (which, stall_ms) in [(Which::Active, 250), (Which::Standby, 600)] {
        let (mut net, pair) = covered();
        net.world().command(MachineId::first(A), Event::StandAlone(true));
        net.rekey_for(SECOND, &pair);
        net.sent.clear();
        let pause = net.begin(Fault::Pause(A).at(which));
        net.wait(stall_ms * MILLISECOND);
        assert_eq!(net.world().machine(MachineId::first(A).partner()).unwrap().role(), Role::Standby);
        net.end(pause);
        let calls_roll = |it: &Sent| {
            matches!(it.packet, Packet::Machine(MachineMessage::Ping { misses_partner: true, .. }))
        };
        assert!(!net.sent.iter().any(calls_roll), "{which:?} stalled");
    }
}

/// P2250. Stopping a busy node makes its machine late, and a late machine allows its disk longer.
#[test]
fn an_heir_does_not_wait_for_the_disk_that_its_partner_gave_way_for() {
    let (mut net, pair) = covered();
    let hung = net.world().resolve(A, Which::Active);
    net.begin(Fault::HungDisk(A).at(Which::Side(hung.side)));
    net.begin_asking(&pair);
    while net.world().machine(hung).unwrap().role() == Role::Active {
        net.wait(10);
    }
    let held_up = net.begin(Fault::Pause(A).at(Which::Side(hung.partner().side)));
    for _ in 0..4 {
        let pause = net.begin(Fault::Pause(A).at(Which::Side(hung.side)));
        net.wait(80 * MILLISECOND);
        net.end(pause);
        net.wait(MILLISECOND);
    }
    net.end(held_up);
    net.wait(40 * MILLISECOND);
    let roles = [hung, hung.partner()].map(|id| net.world().machine(id).unwrap().role());
    assert_eq!(roles, [Role::Waiting, Role::Active]);
    net.rekey(&pair);
}

/// So many share binds, which calls for another size break up.
#[test]
fn the_calls_that_pile_up_in_a_takeover_are_all_served() {
    let (mut net, _) = covered();
    let size = |number| if (100..110).contains(&number) { 64 } else { 32 };
    let pairs = Vec::from_iter((1..200).map(|n| Pair::new(n, A, B).with(|it| it.key_bytes = size(n))));
    net.begin(Fault::Kill(A, Default::default()).at(Which::Active));
    let calls = Vec::from_iter(pairs.iter().map(|pair| net.begin_asking(pair)));
    for (pair, call) in pairs.iter().zip(calls) {
        let keys = net.finish_asking(pair, call).unwrap().unwrap();
        net.collect(pair, &keys).unwrap();
    }
}

#[test]
fn a_healthy_standby_replaces_a_starved_partner() {
    let (mut net, _) = covered();
    starve(&mut net, &[Which::Active], 60);
    assert!(takeovers(&mut net) > 0);
}

/// Each machine runs for a moment in every 240 ms, so a call that needs both takes longer than a master's may.
#[test]
fn a_starved_site_serves_its_slaves_late_and_refuses_only_masters() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, B, A));
    net.world().add_standby(A);
    net.rekey_for(2 * SECOND, &pair);
    let keys = Vec::from_iter((0..10).map(|_| net.ask(&pair).unwrap()));
    let machines = [Which::Standby, Which::Active];
    // A reply's sync fits in the moment for which each machine runs.
    net.begin(Fault::SlowDisk { node: A, sync_time: 10 });
    starve(&mut net, &machines, 12);
    let mut pauses = machines.map(|which| net.begin(Fault::Pause(A).at(which)));
    let mut take_turns = |net: &mut Net| {
        for (pause, which) in pauses.iter_mut().zip(machines) {
            net.wait(120 * MILLISECOND);
            net.end(*pause);
            net.wait(50);
            *pause = net.begin(Fault::Pause(A).at(which));
        }
    };
    for keys in &keys {
        let call = net.world().call(A, pair.collection(keys), Delivery::Whole);
        (0..4).for_each(|_| take_turns(&mut net));
        net.finish_collecting(&pair, keys, call).unwrap().expect("the slave gets the key");
    }
    let master = Pair::new(1, A, B);
    let call = net.begin_asking(&master);
    (0..4).for_each(|_| take_turns(&mut net));
    assert_eq!(refusal(&net.finish_asking(&master, call).unwrap()), Some(Refusal::Overloaded));
}

/// S797. Both machines have been waking 40 ms late when the active one stops.
fn pause_after_lateness(net: &mut Net) {
    for which in [Which::Standby, Which::Active].repeat(40) {
        let pause = net.begin(Fault::Pause(A).at(which));
        net.wait(40 * MILLISECOND);
        net.end(pause);
        net.wait(2 * MILLISECOND);
        net.begin_asking(&Pair::new(9, A, B));
    }
    net.begin(Fault::Pause(A).at(Which::Active));
}

/// A client may have waited half a second for the other machine, and gives up after one.
#[test]
fn a_starved_standby_keeps_no_slave_waiting_for_a_partner_that_has_stopped() {
    let (mut net, _) = covered_with_pulses();
    let pair = Pair::new(1, B, A);
    let keys = net.ask(&pair).unwrap();
    pause_after_lateness(&mut net);
    net.wait(300 * MILLISECOND);
    let standby = net.world().resolve(A, Which::Standby);
    let call = net.world().call_machine(standby, pair.collection(&keys), Delivery::Whole);
    for _ in 0..6 {
        let pause = net.begin(Fault::Pause(A).at(Which::Standby));
        net.wait(30 * MILLISECOND);
        net.end(pause);
        net.wait(25 * MILLISECOND);
    }
    assert!(net.answers.contains_key(&call), "it is still waiting");
    assert_eq!(refusal(&net.finish_collecting(&pair, &keys, call).unwrap()), Some(Refusal::CatchingUp));
    net.wait(5 * SECOND);
    net.collect(&pair, &keys).unwrap();
}

#[test]
fn a_standby_that_has_been_running_late_takes_over_in_time() {
    let (mut net, _) = covered();
    pause_after_lateness(&mut net);
    let (before, began) = (takeovers(&mut net), net.now());
    net.within(6 * SECOND, |net| takeovers(net) > before);
    let took = net.now() - began;
    assert!(took <= DEADLINE, "it took {took} µs");
}

fn covered_with_pulses() -> (Net, Pair) {
    let (mut net, pair) = covered();
    [MachineId::first(A), MachineId::first(A).partner()]
        .into_iter()
        .for_each(|it| net.world().keep_pulse(it));
    (net, pair)
}

/// S11
#[test]
fn a_long_turn_at_either_machine_changes_no_role_and_costs_no_rekey() {
    let (mut net, pair) = covered_with_pulses();
    for which in [Which::Active, Which::Standby] {
        let (turn, call) = (net.begin(Fault::Pause(A).at(which)), net.begin_asking(&pair));
        net.wait(130 * MILLISECOND);
        net.end(turn);
        for _ in 0..50 {
            net.wait(MILLISECOND);
            assert!(net.status(A).machine.covered, "it lost its cover");
        }
        net.finish_asking(&pair, call).unwrap().unwrap();
        net.rekey_for(10 * SECOND, &pair);
    }
    assert_eq!(takeovers(&mut net), 0);
}

#[test]
fn a_pulse_does_not_keep_a_healthy_standby_from_an_engine_that_stays_behind() {
    let (mut net, _) = covered_with_pulses();
    net.begin(Fault::Pause(A).at(Which::Active));
    net.wait(DEADLINE);
    assert_eq!(takeovers(&mut net), 1);
}
