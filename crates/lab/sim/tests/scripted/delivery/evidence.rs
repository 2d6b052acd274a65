//! Evidence that a reply was read is kept with the key, wherever that goes.

use keybraid_core::{
    AuditEvent, Denied, Event, Input, MILLISECOND, MachineId, NodeId, Progress, SECOND, Served,
};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Delivery, DiskFate};

use crate::moves::relocate;
use crate::net::*;

fn under(token: u8, pair: &Pair) -> Pair {
    pair.clone().with(|request| request.retry = Some([token; 16]))
}

fn report(net: &mut Net, machine: MachineId, keys: &Served, progress: Progress) {
    let ids = keys.keys.iter().map(|(id, _)| *id).collect();
    net.world().command(machine, Event::Node(Input::Replied { ids, progress }));
}

fn move_slave(net: &mut Net, to: NodeId) -> Pair {
    relocate(net, &mut Mover::default(), "slave-0", B, to);
    Pair::new(0, A, to)
}

#[track_caller]
fn assert_only_token_gets(net: &mut Net, pair: &Pair, keys: &Served) {
    let is_final = |reply: Reply| {
        assert!(reply.is_err(), "a call without the token got the key");
        refusal(&reply).is_none()
    };
    net.within(10 * SECOND, |net| is_final(net.collect(pair, keys)));
    net.within(10 * SECOND, |net| net.collect(&under(1, pair), keys).is_ok());
    assert_eq!(net.collect(&under(2, pair), keys).unwrap_err(), Denied::NotFound);
}

#[test]
fn only_its_token_gets_a_key_after_a_restart_with_any_disk() {
    for fate in 0..3 {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        let old = net.back_up();
        net.collect(&under(1, &pair), &keys).unwrap();
        net.wait(5 * SECOND);
        net.restart(&[B], [DiskFate::Kept, old, DiskFate::Empty][fate]);
        net.wait(MILLISECOND);
        assert_only_token_gets(&mut net, &pair, &keys);
    }
}

#[test]
fn only_its_token_gets_a_key_at_a_new_home_whichever_home_it_was_read_at() {
    for is_read_first in [true, false] {
        let mut net = Net::warm();
        let keys = net.ask(&Pair::a_to_b()).unwrap();
        if is_read_first {
            net.collect(&under(1, &Pair::a_to_b()), &keys).unwrap();
            net.wait(2 * SECOND);
        }
        let moved = move_slave(&mut net, R1);
        if !is_read_first {
            net.within(5 * SECOND, |net| net.collect(&under(1, &moved), &keys).is_ok());
            net.wait(2 * SECOND);
            net.restart(&[R1], DiskFate::Kept);
            net.wait(MILLISECOND);
        }
        assert_only_token_gets(&mut net, &moved, &keys);
    }
}

#[test]
fn evidence_counts_before_during_and_after_a_hand_over() {
    for after_us in [0, 100, 500, 1000, 2000, 5000, SECOND] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        net.world().add_standby(B);
        net.wait(2 * SECOND);
        let keys = net.ask(&pair).unwrap();
        net.collect_with(&pair, &keys, Delivery::Unconfirmed).unwrap().unwrap();
        net.world().hand_over(B);
        net.wait(after_us);
        report(&mut net, B.into(), &keys, Progress::Read);
        net.wait(SECOND);
        assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound, "{after_us} µs");
    }
}

#[test]
fn evidence_for_one_reply_does_not_cost_a_token_its_retry() {
    for (first, second, read) in
        [(Some(1), None, Progress::ReadUnder([1; 16])), (None, Some(1), Progress::Read)]
    {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        for token in [first, second] {
            net.collect_with(
                &token.map_or(pair.clone(), |token| under(token, &pair)),
                &keys,
                Delivery::Unread,
            );
        }
        net.wait(MILLISECOND);
        report(&mut net, B.into(), &keys, read);
        assert_only_token_gets(&mut net, &pair, &keys);
    }
}

#[test]
fn a_crash_just_after_a_moved_slave_has_a_key_leaves_it_in_the_trail() {
    for home in [R1, A] {
        let mut net = Net::warm();
        let keys = net.ask(&Pair::a_to_b()).unwrap();
        let moved = move_slave(&mut net, home);
        net.world().trail(home.into());
        net.within(5 * SECOND, |net| net.collect(&moved, &keys).is_ok());
        net.restart(&[home], DiskFate::Kept);
        net.wait(2 * SECOND);
        let trail = net.world().trail(home.into());
        assert!(trail.iter().any(|entry| entry.id == keys.keys[0].0 && entry.event == AuditEvent::Delivered));
    }
}

#[test]
fn a_disk_that_was_found_to_be_old_delivers_nothing_after_a_second_restart_either() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let [read, waiting] = [(); 2].map(|()| net.ask(&pair).unwrap());
    let old = net.back_up();
    net.collect(&pair, &read).unwrap();
    net.wait(10 * SECOND);
    let down = net.kill(A, DiskFate::Kept);
    for disk in [old, DiskFate::Kept] {
        net.restart(&[B], disk);
        net.wait(10 * SECOND);
        assert!(refusal(&net.collect(&pair, &read)).is_some());
    }
    net.end(down);
    net.collect_within(10 * SECOND, &pair, &waiting);
    assert_eq!(net.collect(&pair, &read).unwrap_err(), Denied::NotFound);
}
