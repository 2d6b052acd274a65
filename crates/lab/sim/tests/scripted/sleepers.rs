//! A machine with no standby sleeps while a copy of it runs, and wakes among nodes that have been restored.

use keybraid_core::{MILLISECOND, NodeId, SECOND};
use keybraid_sim::world::{DiskFate, Fault, Partition};

use crate::net::*;

/// The checker would see any pad come round again.
fn sleep_through_a_copy_and_a_restore(links: &[(NodeId, NodeId)], sleeper: NodeId) {
    let mut net = Net::warm_with(links, Default::default());
    let others = links.iter().flat_map(|(a, b)| [*a, *b]).filter(|node| *node != sleeper);
    let others = Vec::from_iter(std::collections::BTreeSet::from_iter(others));
    let large = Pair::new(0, others[0], sleeper).with(|request| request.count = 64);
    let spend = |net: &mut Net| {
        let ask = |_: &u32| {
            net.wait(100 * MILLISECOND);
            net.ask(&large).is_ok()
        };
        (0..20).filter(ask).count()
    };
    net.wait(10 * SECOND);
    net.begin(Fault::DevicesDown);
    let (backup, pause) = (net.back_up(), net.begin(Fault::Pause(sleeper)));
    // The word that it was replaced is lost.
    let deaf = net.begin(Fault::Partition(Partition { one_way: true, ..Partition::of(others.clone()) }));
    let copy = net.begin(Fault::SecondCopy { node: sleeper, copy_is_left: false });
    net.wait(300 * MILLISECOND);
    net.end(deaf);
    net.wait(SECOND);
    net.begin(Fault::Thaw { discard: false });
    assert!(spend(&mut net) > 0 || others.len() == 1, "the copy spends nothing");
    net.end(copy);
    let down = Vec::from_iter(others.iter().map(|node| net.kill(*node, backup)));
    net.end(pause);
    net.wait(100 * MILLISECOND);
    down.into_iter().for_each(|fault| net.end(fault));
    spend(&mut net);
}

#[test]
fn it_does_not_spend_a_reserve_that_it_leads() {
    sleep_through_a_copy_and_a_restore(THREE_PATHS, A);
    sleep_through_a_copy_and_a_restore(&[(A, R1)], A);
}

#[test]
fn its_word_does_not_thaw_a_reserve_that_it_follows() {
    sleep_through_a_copy_and_a_restore(THREE_PATHS, R1);
}

#[test]
fn it_does_not_vouch_as_the_only_witness() {
    sleep_through_a_copy_and_a_restore(&[(A, R1)], R1);
}

/// `A` spends key on the word of the copy and of `R4`. Then the sleeper and `R3`, which was cut off, are a majority.
#[test]
fn it_does_not_vouch_with_a_witness_that_missed_the_same_stamps() {
    for third_is_restored in [false, true] {
        let (mut net, large) = (Net::warm(), Pair::new(0, A, R1).with(|request| request.count = 64));
        let spend = |net: &mut Net| {
            for _ in 0..20 {
                _ = net.ask(&large);
                net.wait(100 * MILLISECOND);
            }
        };
        net.world().reconfigure(A, |config| config.witnesses = vec![R2, R3, R4]);
        net.wait(10 * SECOND);
        net.begin(Fault::DevicesDown);
        let pause = net.begin(Fault::Pause(R2));
        let others = vec![A, R1, R3, R4, B];
        let deaf = net.begin(Fault::Partition(Partition { one_way: true, ..Partition::of(others) }));
        let copy = net.begin(Fault::SecondCopy { node: R2, copy_is_left: false });
        net.wait(300 * MILLISECOND);
        net.end(deaf);
        net.wait(5 * SECOND);
        let cut = net.begin(Fault::Partition(Partition::of(vec![R3])));
        let (backup, before) = (net.back_up(), net.link(A, R1).reserve_bytes);
        spend(&mut net);
        assert!(net.link(A, R1).reserve_bytes < before && net.link(A, R1).frozen_bytes == 0);

        let down = [A, R1, B, R4].map(|node| net.kill(node, backup));
        [copy, pause, cut].into_iter().for_each(|fault| net.end(fault));
        down[..3 + usize::from(third_is_restored)].iter().for_each(|fault| net.end(*fault));
        spend(&mut net);
    }
}

#[test]
fn witnesses_that_restart_in_turn_cost_no_reserve() {
    let mut net = Net::warm();
    net.begin(Fault::DevicesDown);
    net.wait(3 * SECOND);
    let before = net.link(A, R1).reserve_bytes;
    for witness in [R2, R3, R4, B, R2, R3, R4] {
        net.restart(&[witness], DiskFate::Kept);
        net.wait(100 * MILLISECOND);
    }
    assert!(before > 0 && net.link(A, R1).reserve_bytes == before);
}

#[test]
fn a_node_that_was_cut_off_waits_for_the_witnesses_that_did_not_restart() {
    let mut net = Net::warm_with(&[(A, R1), (A, R2), (R1, R3), (R2, R3)], Default::default());
    net.begin(Fault::DevicesDown);
    net.wait(3 * SECOND);
    let before = net.link(A, R1).reserve_bytes;
    let cut = net.begin(Fault::Partition(Partition::of(vec![A])));
    net.wait(12 * SECOND);
    net.restart(&[R2], DiskFate::Kept);
    net.wait(2 * SECOND);
    let late = net.begin(Fault::Pause(R3));
    net.end(cut);
    net.wait(3 * SECOND);
    net.end(late);
    net.wait(10 * SECOND);
    assert!(before > 0);
    assert_eq!(net.link(A, R1).reserve_bytes, before);
}

/// Only the reserves are left. Returns how much `A` has with `R1`.
fn with_three_witnesses() -> (Net, u64) {
    let mut net = Net::warm();
    net.world().reconfigure(A, |config| config.witnesses = vec![R3, R4, B]);
    net.wait(5 * SECOND);
    net.begin(Fault::DevicesDown);
    net.wait(3 * SECOND);
    let reserve = net.link(A, R1).reserve_bytes;
    assert!(reserve > 0);
    (net, reserve)
}

/// `B` is slow to be reached, as if its dial had backed off.
#[test]
fn a_cut_of_any_length_leaves_a_witness_its_time_to_answer() {
    for cut_for in (8..24).map(|halves| halves * SECOND / 2) {
        let (mut net, before) = with_three_witnesses();
        let cut = net.begin(Fault::Partition(Partition::of(vec![A])));
        net.restart(&[R3], DiskFate::Kept);
        net.wait(cut_for);
        let late = net.begin(Fault::Pause(B));
        net.end(cut);
        net.wait(2 * SECOND);
        net.end(late);
        net.wait(10 * SECOND);
        assert_eq!(net.link(A, R1).reserve_bytes, before, "after a cut of {cut_for} µs");
    }
}

#[test]
fn a_witness_that_died_long_ago_is_not_waited_for_again_when_a_quorum_returns() {
    let (mut net, pair) = (with_three_witnesses().0, Pair::new(0, A, A));
    net.kill(B, DiskFate::Kept);
    for _ in 0..14 {
        net.wait(SECOND / 2);
        net.rekey(&pair);
    }
    let down = net.kill(net.recorder(A).unwrap(), DiskFate::Kept);
    for _ in 0..14 {
        assert!(net.ask(&pair).is_err());
        net.wait(SECOND / 2);
    }
    net.end(down);
    net.wait(SECOND);
    net.rekey(&pair);
}

/// No other traffic passes between `A` and these, and each has witnesses that answer sooner.
#[test]
fn witnesses_that_each_restart_once_the_last_is_ready_cost_no_reserve() {
    let at_km = |node| [if node == A.index() { 2000.0 } else { 0.0 }, 0.0];
    let mut net = Net::cold_at(THREE_PATHS, Default::default(), at_km);
    for node in EVERY_NODE {
        let list = if node == A { vec![R4, B, R2] } else { vec![if node == R1 { R3 } else { R1 }] };
        net.world().reconfigure(node, |config| config.witnesses = list);
    }
    net.wait(20 * SECOND);
    net.begin(Fault::DevicesDown);
    net.wait(3 * SECOND);
    let before = net.link(A, R1).reserve_bytes;
    for witness in [R4, B, R2] {
        let down = net.kill(witness, DiskFate::Kept);
        net.end(down);
        net.within(SECOND, |net| net.status(witness).ready);
    }
    net.wait(10 * SECOND);
    assert!(before > 0);
    assert_eq!(net.link(A, R1).reserve_bytes, before);
}
