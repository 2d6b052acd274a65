//! A node that has lost its disk finds every node that has its shares or tokens, whatever has become of the links.

use keybraid_core::{Denied, Grade, Limits, MILLISECOND, NodeId, Priority, Refusal, SECOND, Served};
use keybraid_model::LinkFault;
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Delivery, DiskFate, Fault, FaultId, Request};

use super::{KEEPERS, lose_disk_and_devices_key, retry, with_spur, with_token, within_a};
use crate::moves::relocate;
use crate::net::*;

fn remove_link(net: &mut Net, a: NodeId, b: NodeId) -> [FaultId; 6] {
    let link = net.world().topology().link_index(a, b).unwrap();
    EVERY_NODE.map(|node| net.begin(Fault::Retire { link, node }))
}

fn other_call(pair: &Pair, number: u8) -> Pair {
    pair.clone().with(|request| request.retry = Some([100 + number; 16]))
}

/// The first answer that is no refusal.
fn collect(net: &mut Net, pair: &Pair, keys: &Served) -> Reply {
    let mut reply = Err(Denied::NotFound);
    net.within(10 * SECOND, |net| {
        reply = net.collect(pair, keys);
        refusal(&reply).is_none()
    });
    reply
}

#[test]
fn a_keeper_is_waited_for_by_every_run_after_its_link_is_removed() {
    for (shielded, home) in [(false, A), (true, A), (false, B)] {
        let (mut net, pair) = (Net::warm(), within_a().with(|request| request.grade.shielded = shielded));
        let keys = net.ask(&pair).unwrap();
        if home != A {
            relocate(&mut net, &mut Mover::default(), &pair.request.slave, A, home);
        }
        let pair = pair.with(|request| request.slave_node = home);
        let down = KEEPERS.map(|keeper| net.kill(keeper, DiskFate::Kept));
        let removed = KEEPERS.map(|keeper| remove_link(&mut net, A, keeper));
        for disk in [DiskFate::Empty, DiskFate::Kept] {
            net.restart(&[A], disk);
            net.wait(5 * SECOND);
            (0..10).for_each(|_| assert!(refusal(&net.collect(&pair, &keys)).is_some()));
        }
        down.into_iter().chain(removed.into_iter().flatten()).for_each(|fault| net.end(fault));
        collect(&mut net, &pair, &keys).unwrap();
    }
}

#[test]
fn a_shielded_key_waits_for_the_ring_that_a_removed_link_has_broken() {
    let mut net = Net::warm_with(&[(A, R1), (A, R2), (R1, B), (R2, B)], Limits::default());
    let pair = within_a().with(|request| request.grade.shielded = true);
    let keys = net.ask(&pair).unwrap();
    let removed = remove_link(&mut net, R1, B);
    net.restart(&[A], DiskFate::Empty);
    net.wait(15 * SECOND);
    assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::CatchingUp));
    removed.into_iter().for_each(|fault| net.end(fault));
    collect(&mut net, &pair, &keys).unwrap();
}

#[test]
fn a_retry_gets_its_keys_although_the_links_to_its_keepers_were_removed() {
    let links = [THREE_PATHS, &[(A, R4), (R3, B)]].concat();
    for (removed, pause) in [(&[R1][..], 0), (&[R2], 2 * SECOND), (&KEEPERS, 0), (&KEEPERS, 12 * SECOND)] {
        let (mut net, pair) = (Net::warm_with(&links, Limits::default()), with_token(within_a()));
        net.rekey_for(SECOND, &within_a());
        let keys = net.ask(&pair).unwrap();
        removed.iter().for_each(|keeper| _ = remove_link(&mut net, A, *keeper));
        net.restart(&[A], DiskFate::Empty);
        net.wait(pause);
        assert_eq!(retry(&mut net, &pair).keys, keys.keys);
        collect(&mut net, &pair, &keys).unwrap();
    }
}

/// The second start is from a disk that the witnesses know, and that has none of the shares yet.
#[test]
fn a_retry_waits_for_as_long_as_one_of_its_keepers_is_down_and_no_other_call_does() {
    for starts in [&[DiskFate::Empty][..], &[DiskFate::Empty, DiskFate::Kept]] {
        let (mut net, pair) = (Net::warm(), with_token(within_a()));
        let keys = net.ask(&pair).unwrap();
        let down = net.kill(R1, DiskFate::Kept);
        for disk in starts {
            net.restart(&[A], *disk);
            net.wait(3 * SECOND);
        }
        net.within(5 * SECOND, |net| net.try_rekey(&other_call(&pair, 0)).is_ok());
        for number in 1..20 {
            assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));
            net.rekey(&other_call(&pair, number));
            net.wait(SECOND);
        }
        net.end(down);
        assert_eq!(retry(&mut net, &pair).keys, keys.keys);
    }
}

#[test]
fn a_retry_waits_for_keepers_that_no_link_key_reaches_while_a_spur_has_some() {
    for starts_again in [false, true] {
        let (mut net, pair) = (with_spur(10.0), with_token(within_a()));
        let keys = net.ask(&pair).unwrap();
        let cuts = KEEPERS.map(|keeper| net.break_link(A, keeper, LinkFault::Cut));
        lose_disk_and_devices_key(&mut net);
        net.wait(15 * SECOND);
        if starts_again {
            net.restart(&[A], DiskFate::Kept);
            net.wait(5 * SECOND);
        }
        for _ in 0..10 {
            assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));
        }
        net.within(5 * SECOND, |net| net.try_rekey(&other_call(&pair, 0)).is_ok());
        cuts.into_iter().for_each(|cut| net.end(cut));
        assert_eq!(retry(&mut net, &pair).keys, keys.keys);
    }
}

#[test]
fn a_neighbour_that_keeps_nothing_needs_no_link_key_to_say_so() {
    let (mut net, pair) = (with_spur(10.0), within_a());
    let finished = net.rekey(&pair);
    net.wait(5 * SECOND);
    net.break_link(A, R4, LinkFault::Cut);
    lose_disk_and_devices_key(&mut net);
    assert_eq!(collect(&mut net, &pair, &finished).unwrap_err(), Denied::NotFound);
}

#[test]
fn a_retry_gets_its_keys_after_its_slave_has_moved_and_its_node_has_lost_its_disk() {
    for (from, to) in [(B, R1), (B, A), (A, B)] {
        let (mut net, pair) = (Net::warm(), with_token(Pair::new(0, A, from)));
        let keys = net.ask(&pair).unwrap();
        relocate(&mut net, &mut Mover::default(), &pair.request.slave, from, to);
        let pair = pair.with(|request| request.slave_node = to);
        net.restart(&[A], DiskFate::Empty);
        assert_eq!(retry(&mut net, &pair).keys, keys.keys);
        collect(&mut net, &pair, &keys).unwrap();
    }
}

#[test]
fn a_retry_gets_its_keys_after_its_class_has_changed_and_its_node_has_lost_its_disk() {
    let (plain, shielded) = (Grade::default(), Grade { shielded: true, ..Grade::default() });
    let critical = Grade { priority: Priority::Critical, ..plain };
    let changes = [(B, plain, critical), (B, plain, shielded), (A, plain, critical), (A, shielded, plain)];
    for (slave_node, before, after) in changes {
        let pair = |grade| with_token(Pair::new(0, A, slave_node)).with(|request| request.grade = grade);
        let mut net = Net::warm();
        let keys = net.ask(&pair(before)).unwrap();
        net.restart(&[A], DiskFate::Empty);
        let mut reply = None;
        // The checker would take the request's grade for the keys'.
        net.within(5 * SECOND, |net| {
            reply = net.call(A, Request::Issue(pair(after).request), Delivery::Whole).and_then(Result::ok);
            reply.is_some()
        });
        assert_eq!(reply.unwrap().keys, keys.keys);
        collect(&mut net, &pair(after), &keys).unwrap();
    }
}

#[test]
fn retries_that_a_node_refused_while_it_was_cut_off_do_not_end_its_wait_for_a_former_home() {
    for (from, keeps_asking) in [(B, true), (B, false), (A, true)] {
        let (mut net, pair) = (Net::warm(), with_token(Pair::new(0, A, from)));
        let keys = net.ask(&pair).unwrap();
        relocate(&mut net, &mut Mover::default(), &pair.request.slave, from, R3);
        let pair = pair.with(|request| request.slave_node = R3);
        let [r1, r2, r3, r4, b] = [R1, R2, R3, R4, B].map(|node| net.kill(node, DiskFate::Kept));
        net.restart(&[A], DiskFate::Empty);
        let wait = |net: &mut Net, time| {
            let until = net.now() + time;
            while net.now() < until {
                assert!(!keeps_asking || refusal(&net.ask(&pair)).is_some());
                net.wait(20 * MILLISECOND);
            }
        };
        assert!(refusal(&net.ask(&pair)).is_some());
        wait(&mut net, 3 * SECOND);
        [r3, r4]
            .into_iter()
            .chain((from == B).then_some([r1, r2]).into_iter().flatten())
            .for_each(|it| net.end(it));
        wait(&mut net, 700 * MILLISECOND);
        assert!(refusal(&net.ask(&pair)).is_some());
        [r1, r2, b].into_iter().for_each(|down| net.end(down));
        assert_eq!(retry(&mut net, &pair).keys, keys.keys);
    }
}

#[test]
fn the_wait_for_a_former_home_is_not_spent_while_the_pair_can_get_no_key() {
    for (from, to) in [(B, R3), (A, R3), (B, A)] {
        for pause in [3 * SECOND, 3500 * MILLISECOND] {
            let (mut net, pair) = (Net::warm(), with_token(Pair::new(0, A, from)));
            let keys = net.ask(&pair).unwrap();
            relocate(&mut net, &mut Mover::default(), &pair.request.slave, from, to);
            let pair = pair.with(|request| request.slave_node = to);
            // Too few witnesses are left.
            let down = [R1, R2, R4, B].map(|node| net.kill(node, DiskFate::Kept));
            net.restart(&[A, R3], DiskFate::Empty);
            let until = net.now() + pause;
            while net.now() < until {
                assert!(refusal(&net.ask(&pair)).is_some());
                net.wait(20 * MILLISECOND);
            }
            let (others, holders) =
                if from == B { (&down[..3], &down[3..]) } else { (&down[2..], &down[..2]) };
            others.iter().for_each(|it| net.end(*it));
            let until = net.now() + 500 * MILLISECOND;
            while net.now() < until {
                assert!(refusal(&net.ask(&pair)).is_some(), "it got other keys: {from:?} {to:?} {pause}");
                net.wait(20 * MILLISECOND);
            }
            holders.iter().for_each(|it| net.end(*it));
            assert_eq!(retry(&mut net, &pair).keys, keys.keys);
        }
    }
}

#[test]
fn another_pairs_call_does_not_spend_the_wait_for_a_former_home() {
    let (mut net, mut mover) = (Net::warm(), Mover::default());
    let [(pair, keys), (other, _)] = [(0, R3), (1, R1)].map(|(number, to)| {
        let pair = other_call(&Pair::new(number, A, B), number as u8);
        let keys = net.ask(&pair).unwrap();
        relocate(&mut net, &mut mover, &pair.request.slave, B, to);
        (pair.with(|request| request.slave_node = to), keys)
    });
    let [home, former] = [R3, B].map(|node| net.kill(node, DiskFate::Kept));
    net.restart(&[A], DiskFate::Empty);
    retry(&mut net, &other_call(&other, 2));
    net.end(home);
    net.within(5 * SECOND, |net| net.try_rekey(&Pair::new(2, A, R3)).is_ok());
    assert!(refusal(&net.ask(&pair)).is_some(), "it got other keys");
    net.end(former);
    assert_eq!(retry(&mut net, &pair).keys, keys.keys);
}

/// The former home is back within its second.
fn assert_waits_for(net: &mut Net, former: FaultId, pair: &Pair, keys: &Served) {
    let until = net.now() + 500 * MILLISECOND;
    while net.now() < until {
        assert!(refusal(&net.ask(pair)).is_some(), "it got other keys");
        net.wait(20 * MILLISECOND);
    }
    net.end(former);
    assert_eq!(retry(net, pair).keys, keys.keys);
}

#[test]
fn nor_does_a_call_for_a_slave_that_has_always_been_at_the_new_home() {
    for home in [R1, A] {
        let (mut net, pair) = (Net::warm(), with_token(Pair::a_to_b()));
        let keys = net.ask(&pair).unwrap();
        relocate(&mut net, &mut Mover::default(), &pair.request.slave, B, home);
        let former = net.kill(B, DiskFate::Kept);
        net.restart(&[A], DiskFate::Empty);
        retry(&mut net, &other_call(&Pair::new(1, A, home), 0));
        net.wait(2 * SECOND);
        assert_waits_for(&mut net, former, &pair.with(|request| request.slave_node = home), &keys);
    }
}

#[test]
fn a_second_start_after_a_lost_disk_waits_for_a_former_home_too() {
    for shielded in [false, true] {
        let pair = with_token(Pair::a_to_b()).with(|request| request.grade.shielded = shielded);
        let mut net = Net::warm();
        let keys = net.ask(&pair).unwrap();
        relocate(&mut net, &mut Mover::default(), &pair.request.slave, B, A);
        let former = net.kill(B, DiskFate::Kept);
        for disk in [DiskFate::Empty, DiskFate::Kept] {
            net.restart(&[A], disk);
            net.wait(3 * SECOND);
        }
        assert_waits_for(&mut net, former, &pair.with(|request| request.slave_node = A), &keys);
    }
}

#[test]
fn a_start_waits_for_no_silent_neighbour_once_the_lost_disks_keys_have_expired() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 30, ..Limits::default() });
    net.restart(&[A], DiskFate::Empty);
    net.wait(640 * SECOND);
    net.kill(R3, DiskFate::Kept);
    net.restart(&[A], DiskFate::Kept);
    net.wait(3 * SECOND);
    net.rekey(&with_token(within_a()));
}

/// K609.
#[test]
fn a_key_is_marked_if_its_pads_come_back_over_one_path() {
    let (mut net, pair) = (Net::warm(), within_a());
    let keys = net.ask(&pair).unwrap();
    _ = [R2, R3].map(|other| remove_link(&mut net, A, other));
    net.restart(&[A], DiskFate::Empty);
    assert!(!keys.single_path && collect(&mut net, &pair, &keys).unwrap().single_path);
}

#[test]
fn a_new_token_would_be_served_soon_after_a_blackout_in_which_a_neighbour_has_died() {
    let is_served = |stays_down: bool| {
        let (mut net, pair) = (Net::warm(), within_a());
        net.rekey_for(2 * SECOND, &pair);
        if stays_down {
            net.kill(R3, DiskFate::Kept);
        }
        net.restart(&EVERY_NODE, DiskFate::Kept);
        net.wait(300 * SECOND);
        net.rekey(&pair);
        (0..3).any(|_| {
            net.wait(2 * SECOND);
            net.ask(&other_call(&pair, 0)).is_ok()
        })
    };
    assert!(is_served(false));
    let is_served = is_served(true);
    keybraid_bugs::open_bug("S2453", "five minutes", || {
        assert!(is_served, "it is refused after five minutes")
    });
}
