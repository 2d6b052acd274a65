//! What a machine says that it can do is what it can do.

use keybraid_core::{MILLISECOND, MachineId, NodeStatus, Refusal, SECOND};
use keybraid_sim::world::{Delivery, DiskFate, Fault, Partition, Request, Which};

use crate::net::*;

/// Whether it has a lease, and whether it answers calls.
fn claims(status: NodeStatus) -> (bool, bool) {
    (status.ready, status.machine.is_serving)
}

#[test]
fn a_machine_whose_disk_hangs_is_neither_ready_nor_serving() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey(&pair);
    let hang = net.begin(Fault::HungDisk(A));
    let _ = net.ask(&pair);
    net.wait(3 * SECOND);
    let status = net.status(A);
    assert!(status.machine.writes.1 < status.machine.writes.0);
    assert_eq!(claims(status), (false, false));
    net.end(hang);
    net.wait(SECOND);
    assert_eq!(claims(net.status(A)), (true, true));
}

#[test]
fn nor_is_one_whose_every_sync_outlasts_a_call_and_it_spends_no_key() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let said = |net: &mut Net| claims(net.world().machine(MachineId::first(A)).unwrap().status());
    net.rekey(&pair);
    let slow = net.begin(Fault::SlowDisk { node: A, sync_time: 300 * MILLISECOND });
    (0..5).for_each(|_| assert!(net.ask(&pair).is_err()));
    net.wait(3 * SECOND);
    let expired = net.status(A).counters.keys_expired;
    for _ in 0..30 {
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Overloaded));
        assert_eq!(said(&mut net), (false, false));
        net.wait(70 * MILLISECOND);
    }
    assert_eq!(net.status(A).counters.keys_expired, expired);
    net.end(slow);
    net.wait(350 * MILLISECOND);
    assert_eq!(said(&mut net), (true, true));
    net.rekey(&pair);
}

/// How many of 570 calls are refused, once the site has had time to leave a disk behind.
fn refused_with(slow: Which, slow_ms: u64, quick_ms: u64) -> u32 {
    println!("{slow:?} takes {slow_ms} ms, and the other {quick_ms}");
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.world().add_standby(A);
    net.rekey_for(3 * SECOND, &pair);
    let slow = net.world().resolve(A, slow);
    let [fault, _] = [(slow, slow_ms), (slow.partner(), quick_ms)].map(|(machine, ms)| {
        net.begin(Fault::SlowDisk { node: A, sync_time: ms * MILLISECOND }.at(Which::Side(machine.side)))
    });
    let mut refused = 0;
    for round in 0..200 {
        let calls = [(); 3].map(|()| {
            net.wait(20 * MILLISECOND);
            let request = Request::Issue(pair.request.clone());
            net.world().call_machine(slow.partner(), request, Delivery::Whole)
        });
        for call in calls {
            match net.finish_asking(&pair, call).unwrap() {
                Ok(keys) => assert!(net.collect(&pair, &keys).is_ok()),
                Err(_) => refused += u32::from(round >= 10),
            }
        }
    }
    net.end(fault);
    net.within(2 * SECOND, |net| net.world().machine(slow.partner()).unwrap().status().machine.covered);
    refused
}

#[test]
fn one_disk_that_is_a_little_too_slow_costs_a_covered_site_no_calls() {
    let cases = [(105, 15), (97, 2), (110, 35)].map(|ms| [(Which::Standby, ms), (Which::Active, ms)]);
    for (slow, (slow_ms, quick_ms)) in cases.concat() {
        let refused = refused_with(slow, slow_ms, quick_ms);
        assert!(refused <= 3, "{refused} were refused");
    }
}

#[test]
fn nor_does_it_if_the_other_disk_takes_half_as_long() {
    assert!(refused_with(Which::Standby, 55, 55) <= 3);
    for (slow, (slow_ms, quick_ms)) in
        [(110, 55), (110, 85), (160, 70)].map(|ms| [(Which::Standby, ms), (Which::Active, ms)]).concat()
    {
        let refused = refused_with(slow, slow_ms, quick_ms);
        assert!(refused <= 3, "{refused} were refused");
    }
}

/// The voters answer from memory, but a new run gets no lease from them.
#[test]
fn giving_way_for_a_slow_disk_does_not_stop_a_pair_within_the_node() {
    let served = [vec![], vec![R3, R4]].map(|hung| {
        let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
        net.world().reconfigure(A, |config| config.witnesses = vec![R3, R4, B]);
        net.world().add_standby(A);
        net.rekey_for(3 * SECOND, &pair);
        hung.into_iter().for_each(|voter| _ = net.begin(Fault::HungDisk(voter)));
        let slow = net.world().resolve(A, Which::Active);
        for (machine, ms) in [(slow, 97), (slow.partner(), 10)] {
            let fault = Fault::SlowDisk { node: A, sync_time: ms * MILLISECOND };
            net.begin(fault.at(Which::Side(machine.side)));
        }
        let mut serves = || {
            net.wait(250 * MILLISECOND);
            net.ask(&pair).is_ok()
        };
        (0..4).for_each(|_| _ = serves());
        (0..20).filter(|_| serves()).count()
    });
    assert_eq!(served[0], 20);
    assert!(served[1] > 0, "the pair got no key for 5 s");
}

#[test]
fn a_machine_holds_on_only_while_it_is_just_slowish_and_a_pair_would_lose_its_lease() {
    let within = Pair::new(0, A, A);
    for (pair, hung, slow_ms, holds_on) in [
        (&within, &[R3, R4][..], 97, true),
        (&within, &[R3], 97, false),
        (&within, &[R3], 5000, false),
        (&Pair::a_to_b(), &[R3, R4], 97, true),
    ] {
        println!("to {:?}, with {hung:?} hung and syncs of {slow_ms} ms", pair.request.slave_node);
        let mut net = Net::warm();
        net.world().reconfigure(A, |config| config.witnesses = vec![R3, R4, B]);
        net.world().add_standby(A);
        net.rekey_for(3 * SECOND, pair);
        let hangs = Vec::from_iter(hung.iter().map(|voter| net.begin(Fault::HungDisk(*voter))));
        let slow = net.world().resolve(A, Which::Active);
        for (machine, ms) in [(slow, slow_ms), (slow.partner(), 10)] {
            let fault = Fault::SlowDisk { node: A, sync_time: ms * MILLISECOND };
            net.begin(fault.at(Which::Side(machine.side)));
        }
        let is_active_after = |net: &mut Net, calls| {
            for _ in 0..calls {
                let request = Request::Issue(pair.request.clone());
                let call = net.world().call_machine(slow.partner(), request, Delivery::Whole);
                net.finish_asking(pair, call);
                net.wait(100 * MILLISECOND);
            }
            net.world().resolve(A, Which::Active) == slow
        };
        assert_eq!(is_active_after(&mut net, if holds_on { 20 } else { 2 }), holds_on);
        hangs.into_iter().for_each(|hang| net.end(hang));
        assert!(!is_active_after(&mut net, 10));
    }
}

/// With no voters, neither machine can go on without the other's disk.
#[test]
fn nor_is_its_partner_while_commits_wait_for_it() {
    for which in [Which::Standby, Which::Active] {
        let (mut net, pair, first) = (Net::warm(), Pair::a_to_b(), MachineId::first(A));
        net.world().reconfigure(A, |config| config.witnesses = vec![R3, R4, B]);
        net.world().add_standby(A);
        net.rekey_for(3 * SECOND, &pair);
        [R3, R4].into_iter().for_each(|voter| _ = net.kill(voter, DiskFate::Kept));
        net.wait(6 * SECOND);
        let hang = net.begin(Fault::HungDisk(A).at(which));
        assert!(net.ask(&pair).is_err());
        net.wait(SECOND);
        for _ in 0..16 {
            assert!(net.ask(&pair).is_err());
            for machine in [first, first.partner()] {
                let said = claims(net.world().machine(machine).unwrap().status());
                assert_eq!(said, (false, false), "{machine:?}, with {which:?} hung");
            }
            net.wait(SECOND / 4);
        }
        net.end(hang);
        net.within(5 * SECOND, |net| net.ask(&pair).is_ok());
        net.wait(SECOND / 10);
        assert!(
            [first, first.partner()].iter().all(|it| claims(net.world().machine(*it).unwrap().status()).1)
        );
    }
}

#[test]
fn a_node_with_no_lease_answers_calls_and_is_not_ready() {
    for together in [vec![A, R1, B], vec![A]] {
        let mut net = Net::warm();
        net.rekey(&Pair::a_to_b());
        net.begin(Fault::Partition(Partition::of(together)));
        net.restart(&[A], DiskFate::Kept);
        net.wait(4 * SECOND);
        assert_eq!(claims(net.status(A)), (false, true));
        assert!(net.ask(&Pair::a_to_b()).is_err());
    }
}

#[test]
fn a_machine_among_a_minority_of_its_witnesses_refuses_to_hand_over_and_serves_on() {
    let (mut net, pair, first) = (Net::warm(), Pair::a_to_b(), MachineId::first(A));
    net.world().add_standby(A);
    net.rekey_for(2 * SECOND, &pair);
    net.begin(Fault::Partition(Partition::of(vec![A, B])));
    net.begin(Fault::HandOver(A));
    net.wait(4 * SECOND);
    net.ask(&pair).unwrap();
    assert_eq!(net.world().resolve(A, Which::Active), first);
}

#[test]
fn a_standby_too_waits_for_the_nodes_that_it_is_a_witness_for() {
    let (mut net, first) = (Net::warm(), MachineId::first(A));
    net.world().add_standby(A);
    net.rekey_for(2 * SECOND, &Pair::a_to_b());
    net.kill(B, DiskFate::Kept);
    net.restart(&[A], DiskFate::Kept);
    let mut claims_after = |time| {
        net.wait(time);
        [first, first.partner()].map(|machine| claims(net.world().machine(machine).unwrap().status()))
    };
    assert_eq!(claims_after(2 * SECOND), [(false, true); 2]);
    assert_eq!(claims_after(3 * SECOND), [(true, true); 2]);
}
