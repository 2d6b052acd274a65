//! A slave that cannot be told that a key took one path.

use keybraid_core::{AuditEvent, CollectRequest, Denied, Limits, MILLISECOND, Refusal, SECOND, Served};
use keybraid_model::LinkFault;
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, Request};

use crate::net::*;

fn collect_blind(net: &mut Net, keys: &Served) -> Reply {
    collect_blind_as(net, &Pair::a_to_b(), keys)
}

fn collect_blind_as(net: &mut Net, pair: &Pair, keys: &Served) -> Reply {
    let Request::Collect(request) = pair.collection(keys) else { unreachable!() };
    net.call(
        pair.request.slave_node,
        Request::Collect(CollectRequest { is_blind: true, ..request }),
        Delivery::Whole,
    )
    .unwrap()
}

fn one_path() -> Net {
    Net::warm_with(&[(A, R1), (R1, B), (R1, R2), (R2, R3), (R3, R4)], Limits::default())
}

#[test]
fn its_master_is_refused_from_its_first_call_on_unless_it_accepts_such_keys() {
    let (mut net, pair) = (one_path(), Pair::a_to_b());
    collect_blind(&mut net, &Served::default()).unwrap();
    for _ in 0..2 {
        net.wait(3 * SECOND);
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Shortage));
        net.restart(&[A, B], DiskFate::Kept);
    }
    net.wait(5 * SECOND);
    assert!(net.rekey(&Pair::new(1, A, B)).single_path);
    assert!(net.rekey(&pair.with(|request| request.slave_accepts_single_path = true)).single_path);
}

#[test]
fn a_key_that_it_is_refused_is_not_recorded_as_delivered() {
    let (mut net, pair) = (one_path(), Pair::a_to_b());
    net.world().trail(B.into());
    let keys = net.ask(&pair).unwrap();
    assert_eq!(collect_blind(&mut net, &keys).unwrap_err(), Denied::SinglePath);
    net.wait(SECOND);
    assert!(net.world().trail(B.into()).iter().all(|entry| entry.event != AuditEvent::Delivered));
    assert!(!net.collect(&pair, &keys).unwrap().possible_repeat);
}

#[test]
fn it_is_still_spared_after_any_nodes_crash_or_both_ends_lose_their_disks() {
    for (nodes, disk) in [(&EVERY_NODE[..], DiskFate::Kept), (&[A, B], DiskFate::Empty)] {
        let mut net = one_path();
        collect_blind(&mut net, &Served::default()).unwrap();
        net.restart(nodes, disk);
        net.within(20 * SECOND, |net| net.try_rekey(&Pair::new(1, A, B)).is_ok());
        assert_eq!(refusal(&net.ask(&Pair::a_to_b())), Some(Refusal::Shortage));
    }
}

/// The call waits for the other end of its stock to store the key.
#[test]
fn it_is_spared_by_a_call_that_came_before_the_news() {
    for (home, other_end) in [(B, B), (A, R1)] {
        let (mut net, pair) = (one_path(), Pair::new(0, A, home).with(|request| request.key_bytes = 48));
        assert!(net.rekey(&Pair::new(1, A, home)).single_path);
        net.wait(SECOND);
        net.begin(Fault::SlowDisk { node: other_end, sync_time: 30 * MILLISECOND });
        let call = net.begin_asking(&pair);
        net.wait(10 * MILLISECOND);
        collect_blind_as(&mut net, &pair, &Served::default()).unwrap();
        assert_eq!(refusal(&net.finish_asking(&pair, call).unwrap()), Some(Refusal::Shortage));
    }
}

#[test]
fn a_blind_masters_key_is_not_sent_again_over_one_path_for_a_call_that_came_before_the_news() {
    let mut net = Net::warm_with(&[(A, R1), (R1, B), (A, R2), (R2, B)], Limits::default());
    let pair = Pair::a_to_b();
    let as_slave = Pair::new(1, B, A).with(|request| request.slave = pair.request.master.clone());
    collect_blind_as(&mut net, &as_slave, &Served::default()).unwrap();
    net.wait(3 * SECOND);
    let keys = net.ask(&pair).unwrap();
    net.break_link(R2, B, LinkFault::Cut);
    let down = net.begin(Fault::DevicesDown);
    net.restart(&[B], DiskFate::Empty);
    net.wait(3 * SECOND);
    net.end(down);
    for _ in 0..50 {
        assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::CatchingUp));
    }
}

/// The two nodes are in touch at its first call, or only once its own has restarted.
#[test]
fn it_is_spared_while_no_relay_can_pass_the_news_on() {
    for restarts in [false, true] {
        let (mut net, other) = (one_path(), Pair::new(1, A, B));
        for _ in 0..50 {
            net.rekey(&other);
            net.wait(50 * MILLISECOND);
        }
        net.kill(R1, DiskFate::Kept);
        let cut = restarts.then(|| net.begin(Fault::Cut(A, Cut::Everyone)));
        collect_blind(&mut net, &Served::default()).unwrap();
        if let Some(cut) = cut {
            net.restart(&[B], DiskFate::Kept);
            net.end(cut);
            net.wait(5 * SECOND);
        }
        assert_eq!(refusal(&net.ask(&Pair::a_to_b())), Some(Refusal::Shortage));
    }
}

/// L1100.
#[test]
fn beside_a_standby_a_sole_keeper_takes_no_key_from_it() {
    let (mut net, pair) = (one_path(), Pair::new(0, A, A));
    net.world().add_standby(A);
    net.wait(5 * SECOND);
    let issued = [(); 3].map(|()| (net.ask(&pair).unwrap(), net.wait(5 * SECOND)).0);
    for keys in issued {
        assert_eq!(collect_blind_as(&mut net, &pair, &keys).unwrap().keys, keys.keys);
    }
}

#[test]
fn there_the_keys_of_a_slave_that_is_known_to_take_one_path_outlive_both_disks() {
    for is_enrolled_so in [false, true] {
        let mut net = one_path();
        let pair = Pair::new(0, A, A).with(|it| it.slave_accepts_single_path = is_enrolled_so);
        net.world().add_standby(A);
        net.wait(5 * SECOND);
        net.rekey(&Pair::new(is_enrolled_so.into(), A, A));
        net.wait(SECOND);
        let keys = net.ask(&pair).unwrap();
        net.restart(&[A], DiskFate::Empty);
        net.wait(10 * SECOND);
        assert!(net.collect_within(5 * SECOND, &pair, &keys).single_path);
    }
}

#[test]
fn a_sole_keeper_would_take_no_key_from_it_once_the_standby_is_gone() {
    let (mut net, pair) = (one_path(), Pair::new(0, A, A));
    net.world().add_standby(A);
    net.wait(5 * SECOND);
    let keys = net.ask(&pair).unwrap();
    net.world().remove_standby(A);
    net.wait(10 * SECOND);
    let denial = collect_blind_as(&mut net, &pair, &keys).err();
    keybraid_bugs::open_bug("L1100", "Some(SinglePath)", || assert_eq!(denial, None));
}
