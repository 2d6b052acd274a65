//! A run, or a master's next home, serves before it has fetched a backlog.

mod bystanders;
mod lost_disks;

use keybraid_core::wire::{DepositMessage, Message, Packet, ReclaimMessage};
use keybraid_core::{
    Custody, Holding, LARGE_COMMIT_BYTES, MachineId, Micros, NodeId, SECOND, Secret, Served,
};
use keybraid_model::{Conditions, Place};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Crash, DiskFate, Fault, Which};

use crate::moves::relocate;
use crate::net::*;

fn with_token(pair: &Pair, token: u128) -> Pair {
    pair.clone().with(|it| it.retry = Some(token.to_be_bytes()))
}

fn rich() -> Net {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 2000.0))));
    net.wait(5 * SECOND);
    net
}

/// 9,600 keys, which nobody collects. The lines to `A` then get this long.
fn leave_backlog(net: &mut Net, pair: &Pair, round_trip_ms: f64) -> Vec<(Pair, Served)> {
    let calls = (0..75).map(|token| {
        let call = with_token(pair, token).with(|it| it.count = 128);
        net.wait(SECOND / 10);
        (call.clone(), net.ask(&call).unwrap())
    });
    let calls = calls.collect();
    net.begin(Fault::Line(Conditions { round_trip_ms, ..Conditions::default() }.at(Place::Sites(vec![A]))));
    net.wait(3 * SECOND);
    calls
}

/// How long it takes until a call with a new token is served.
fn time_to_serve(net: &mut Net, pair: &Pair) -> Micros {
    let (began, call) = (net.now(), with_token(pair, net.now().into()));
    net.within(60 * SECOND, |net| net.try_ask(&call).is_some_and(|reply| reply.is_ok()));
    net.now() - began
}

/// How many deposits have been fetched, and how many made.
fn deposits_since(net: &Net, first: usize) -> (usize, usize) {
    let fetched = |sent: &Sent| match &sent.packet {
        Packet::Reclaim(ReclaimMessage::Reclaimed { deposits, .. }) => deposits.len(),
        _ => 0,
    };
    let messages = net.sent[first..].iter().flat_map(|sent| sent.packet.messages());
    let made = messages.filter(|it| matches!(it, Message::Deposit(DepositMessage::Keep { .. })));
    (net.sent[first..].iter().map(fetched).sum(), made.count())
}

/// P1400.
#[test]
fn a_change_of_role_neither_fetches_deposits_nor_makes_them_again() {
    let (mut net, pair) = (rich(), Pair::new(0, A, A));
    net.world().add_standby(A);
    net.wait(3 * SECOND);
    let calls = leave_backlog(&mut net, &Pair::new(1, A, A), 4.0);
    for is_crash in [false, false, true] {
        let first = net.sent.len();
        match is_crash {
            true => _ = net.begin(Fault::Kill(A, Crash::default()).at(Which::Active)),
            false => net.world().hand_over(A),
        }
        net.wait(SECOND / 20);
        assert!(time_to_serve(&mut net, &pair) < DEADLINE - SECOND / 20);
        net.wait(5 * SECOND);
        assert_eq!(deposits_since(&net, first), (0, 2));
    }
    calls.iter().step_by(9).for_each(|(call, keys)| assert_eq!(net.ask(call).unwrap().keys, keys.keys));
}

#[test]
fn a_restart_fetches_only_the_deposits_that_its_disk_lacks() {
    let (mut net, pair) = (rich(), Pair::new(0, A, A));
    leave_backlog(&mut net, &Pair::new(1, A, A), 4.0);
    let backup = net.back_up();
    let later = net.ask(&pair).unwrap();
    let first = net.sent.len();
    net.restart(&[A], backup);
    net.wait(10 * SECOND);
    assert_eq!(deposits_since(&net, first).0, 2);
    net.collect_within(SECOND, &pair, &later);
}

#[test]
fn a_keeper_that_has_lost_its_disk_gets_its_deposits_again() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
    let keys = net.ask(&pair).unwrap();
    let (first, keeper) = (net.sent.len(), net.pads_of(&keys)[0].0.destination);
    net.restart(&[keeper], DiskFate::Empty);
    net.wait(10 * SECOND);
    assert_eq!(deposits_since(&net, first).1, 1);
}

/// The run that found them down has numbered a higher key, which must not hide this one from the next run.
#[test]
fn a_deposit_is_fetched_although_its_keepers_were_down_for_a_whole_run() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
    net.ask(&pair).unwrap();
    net.wait(3 * SECOND);
    let backup = net.back_up();
    let keys = net.ask(&pair).unwrap();
    let keepers = Vec::from_iter(net.pads_of(&keys).iter().map(|pad| pad.0.destination));
    let recorder = net.recorder(A).unwrap();
    let down = net.kill(A, backup);
    net.restart(&[recorder], DiskFate::Empty);
    // They are needed for the vote, so they go just as it has been won.
    net.end(down);
    while !net.world().node(A).is_some_and(|node| node.status().ready) {
        assert!(net.step(net.now() + 10 * SECOND));
    }
    let outages = Vec::from_iter(keepers.iter().map(|keeper| net.begin(Fault::Pause(*keeper))));
    net.within(20 * SECOND, |net| net.ask(&Pair::new(1, A, A)).is_ok());
    net.wait(SECOND);
    let down = net.kill(A, DiskFate::Kept);
    outages.into_iter().for_each(|outage| net.end(outage));
    net.wait(SECOND);
    net.end(down);
    net.wait(10 * SECOND);
    net.collect_within(SECOND, &pair, &keys);
}

#[test]
fn a_master_that_moves_with_many_tokens_is_served_under_a_new_one_at_once_and_never_under_an_old() {
    let mut net = rich();
    let calls = leave_backlog(&mut net, &Pair::a_to_b(), 20.0);
    relocate(&mut net, &mut Mover::default(), "master-0", A, R1);
    assert!(time_to_serve(&mut net, &Pair::new(0, R1, B)) < SECOND / 2);
    for (call, keys) in calls.iter().rev().step_by(20) {
        let (retry, mut reply) = (Pair { node: R1, ..call.clone() }, None);
        net.within(60 * SECOND, |net| {
            reply = net.ask(&retry).ok();
            reply.is_some()
        });
        assert_eq!(reply.unwrap().keys, keys.keys);
    }
}

#[test]
fn a_hand_over_loses_none_of_thousands_of_ready_keys() {
    let (mut net, pair) = (rich(), Pair::a_to_b().with(|it| it.count = 128));
    net.world().add_standby(A);
    net.wait(3 * SECOND);
    for _ in 0..200 {
        net.wait(SECOND / 50);
        net.rekey(&pair);
    }
    net.wait(3 * SECOND);
    let ready = |net: &Net| net.status(A).stocks.iter().map(|it| it.working_bytes).sum::<u64>();
    let (before, uncollected) = (ready(&net), net.status(A).uncollected_keys);
    assert!(before > 2048 * 32, "only {before} bytes are ready");
    // The second comes before the first heir has made them all ready.
    for pause in [SECOND / 100, 3 * SECOND] {
        net.world().hand_over(A);
        net.wait(pause);
    }
    assert!(ready(&net) >= before, "{} of {before} bytes are left", ready(&net));
    assert_eq!(net.status(A).uncollected_keys, uncollected);
    net.rekey_for(SECOND, &pair);
}

/// Returns how many steps it took.
fn take_census(net: &mut Net, node: NodeId, with_custody: bool) -> (usize, Vec<Holding>, Option<Custody>) {
    let mut census = net.world().machine(node.into()).unwrap().begin_census(with_custody);
    for steps in 1.. {
        if let Some((holdings, custody)) = net.world().machine(node.into()).unwrap().count(&mut census) {
            return (steps, holdings.unwrap(), custody);
        }
        net.rekey(&Pair::new(2, A, B));
    }
    unreachable!()
}

/// P2823.
#[test]
fn a_backlog_is_counted_in_short_steps_and_whole_although_the_node_serves_between_them() {
    let mut net = rich();
    leave_backlog(&mut net, &Pair::a_to_b(), 0.0);
    for node in [A, B] {
        let (steps, holdings, custody) = take_census(&mut net, node, false);
        assert_eq!((steps, holdings.iter().map(|it| it.issued).sum()), (1, 9600u64));
        assert!(custody.is_none());
    }

    leave_backlog(&mut net, &Pair::new(1, A, A).with(|it| it.revoked = [0, 1]), 0.0);
    let (steps, holdings, _) = take_census(&mut net, A, false);
    let own = holdings.iter().find(|it| it.destination == A).unwrap();
    assert!(steps >= 9600 / 512, "it took {steps} steps");
    assert_eq!((own.issued, own.unwrapped, holdings.iter().map(|it| it.pads).sum()), (9600, 0, 2 * 9600u64));

    let recorder = net.recorder(A).unwrap();
    let (steps, _, custody) = take_census(&mut net, recorder, true);
    let recorded = custody.unwrap().deeds.into_iter().filter(|(kind, _)| kind.is_recorded);
    assert!(steps >= 2 * 9600 / 1024, "it took {steps} steps");
    // The rekeys between its steps have no tokens.
    assert_eq!(recorded.map(|(_, tally)| tally.count).sum::<u64>(), 2 * 9600);
}

/// S2822.
#[test]
fn a_standby_stores_a_large_copy_in_parts_and_is_as_it_was_if_it_dies_between_them() {
    [false, true].into_iter().for_each(copy_in_parts);
}

/// S3090. A crash between two parts would leave a record that release 0.5.0 cannot read.
#[test]
fn until_finalise_it_stores_that_at_once() {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 20_000.0))));
    EVERY_NODE.iter().for_each(|node| net.world().reconfigure(*node, |config| config.limits.reserve_s = 1));
    crate::recovery::estates::set_protocol(&mut net, keybraid_core::wire::AFTER_0_5 - 1);
    net.wait(3 * SECOND);
    for _ in 0..75 {
        net.wait(SECOND / 10);
        net.sent.clear();
        net.ask(&Pair::a_to_b().with(|it| (it.count, it.key_bytes) = (128, 1024))).unwrap();
    }
    net.world().add_standby(A);
    let (standby, deadline) = (MachineId::first(A).partner(), net.now() + 20 * SECOND);
    let stored = |net: &mut Net| net.world().machine_disk(standby).values().map(Secret::len).sum::<usize>();
    while stored(&mut net) < LARGE_COMMIT_BYTES {
        assert!(net.now() < deadline, "nothing was stored");
        net.wait(100);
    }
    assert!(stored(&mut net) >= 75 * 128 * 1024, "only a part was stored");
}

fn copy_in_parts(has_old_disk: bool) {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 20_000.0))));
    EVERY_NODE.iter().for_each(|node| net.world().reconfigure(*node, |config| config.limits.reserve_s = 1));
    net.wait(3 * SECOND);
    let pair = Pair::a_to_b().with(|it| (it.count, it.key_bytes) = (128, 1024));
    let absence = has_old_disk.then(|| {
        net.world().add_standby(A);
        net.wait(3 * SECOND);
        net.ask(&pair).unwrap();
        let absence = net.begin(Fault::Kill(A, Crash::default()).at(Which::Standby));
        net.wait(3 * SECOND);
        absence
    });
    let batches = Vec::from_iter((0..75).map(|_| {
        net.wait(SECOND / 10);
        net.sent.clear();
        net.ask(&pair).unwrap()
    }));
    let standby = MachineId::first(A).partner();
    let stored = |net: &mut Net| net.world().machine_disk(standby).values().map(Secret::len).sum::<usize>();
    let before = if has_old_disk { stored(&mut net) } else { 0 };
    let await_part = |net: &mut Net| {
        let deadline = net.now() + 20 * SECOND;
        while stored(net) < before + LARGE_COMMIT_BYTES {
            assert!(net.now() < deadline, "no part was stored");
            net.wait(100);
        }
        assert!(stored(net) < before + LARGE_COMMIT_BYTES * 9 / 8);
    };
    match absence {
        Some(absence) => net.end(absence),
        None => net.world().add_standby(A),
    }
    await_part(&mut net);
    let down = net.begin(Fault::Kill(A, Crash::default()).at(Which::Standby));
    let pause = net.begin(Fault::Pause(A).at(Which::Active));
    net.end(down);
    net.within(SECOND, |net| stored(net).abs_diff(before) < 1 << 14);
    net.end(pause);
    await_part(&mut net);
    net.within(20 * SECOND, |net| net.world().machine(A.into()).unwrap().status().machine.covered);
    net.begin(Fault::Kill(A, Crash::default()).at(Which::Active));
    net.wait(SECOND);
    net.restart(&[B], DiskFate::Empty);
    net.wait(3 * SECOND);
    [0, 74].into_iter().for_each(|batch| _ = net.collect_within(10 * SECOND, &pair, &batches[batch]));
}
