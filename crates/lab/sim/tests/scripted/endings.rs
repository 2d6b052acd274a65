//! When a key leaves the disks: no sooner than it was promised, and no later.

use keybraid_bugs::open_bug;
use keybraid_core::{
    AuditEvent, CollectRequest, Event, Input, Limits, MILLISECOND, NodeId, Progress, SECOND, Served,
};
use keybraid_sim::world::{Crash, Delivery, DiskFate, Fault, Request};

use crate::net::*;

/// L783. The other nodes have heard of the rise, and the setting has fallen again by the next start.
#[test]
fn a_key_keeps_a_rise_of_its_lifetime_that_its_source_died_before_storing() {
    for pair in [Pair::a_to_b(), Pair::new(0, A, A)] {
        let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 10, ..Limits::default() });
        let waiting = net.ask(&pair).unwrap();
        net.wait(SECOND);
        let hung = net.begin(Fault::HungDisk(A));
        net.world().reconfigure(A, |config| config.limits.key_lifetime_s = 60);
        net.wait(20 * MILLISECOND);
        let death = net.kill(A, DiskFate::Kept);
        net.world().reconfigure(A, |config| config.limits.key_lifetime_s = 10);
        [hung, death].into_iter().for_each(|fault| net.end(fault));
        net.wait(3 * SECOND);
        let later = net.ask(&pair).unwrap();
        net.wait(30 * SECOND);
        net.collect(&pair, &waiting).expect("the key has had its longer lifetime");
        assert!(net.collect(&pair, &later).is_err(), "a later key has had it too");
    }
}

/// K726.
#[test]
fn a_node_that_is_stopped_first_reports_the_keys_that_it_has_finished() {
    for is_read_first in [true, false] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        net.rekey_for(2 * SECOND, &pair);
        let keys = net.ask(&pair).unwrap();
        net.wait(3 * SECOND);
        let stop = |net: &mut Net| {
            net.begin(Fault::Terminate(B));
            net.wait(MILLISECOND);
        };
        (!is_read_first).then(|| stop(&mut net));
        net.collect(&pair, &keys).unwrap();
        is_read_first.then(|| stop(&mut net));
        net.wait(5 * SECOND);
        assert!(!net.disk_holds(A, keys.keys[0].1.expose()), "the finished key is still stored");
    }
}

/// K726.
#[test]
fn a_node_that_is_killed_would_have_reported_them_too() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(2 * SECOND, &pair);
    let keys = net.ask(&pair).unwrap();
    net.wait(3 * SECOND);
    net.collect(&pair, &keys).unwrap();
    net.wait(100 * MILLISECOND);
    net.kill(B, DiskFate::Kept);
    net.wait(5 * SECOND);
    open_bug("K726", "still stored", || {
        assert!(!net.disk_holds(A, keys.keys[0].1.expose()), "the finished key is still stored");
    });
}

/// K726 and T781. The two slaves leave the same disks, so no rule could erase only the key that was read.
#[test]
fn a_node_that_is_back_cannot_tell_a_key_that_was_read_from_one_that_its_slave_still_wants() {
    let [(mut read, keys), (mut unread, _)] = [Delivery::Whole, Delivery::Unread].map(|delivery| {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        net.collect_with(&pair, &keys, delivery);
        net.restart(&[B], DiskFate::Kept);
        (net, keys)
    });
    assert!(EVERY_NODE.iter().all(|node| read.world().disk(*node) == unread.world().disk(*node)));
    for net in [&mut read, &mut unread] {
        net.wait(3 * SECOND);
        read_on(net, &Pair::a_to_b(), &[90]);
    }
    let again = unread.collect(&Pair::a_to_b(), &keys).expect("its master is alone with the key");
    assert!(again.possible_repeat);
    open_bug("K726", "still stored", || {
        let is_stored = [A, B].iter().any(|node| read.disk_holds(*node, keys.keys[0].1.expose()));
        assert!(!is_stored, "the key that was read is still stored");
    });
}

#[test]
fn its_peer_does_not_record_them_as_expired() {
    for outage in [5 * SECOND, 30 * SECOND] {
        let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 10, ..Limits::default() });
        net.world().trail(A.into());
        net.rekey(&Pair::a_to_b());
        let death = net.kill(B, DiskFate::Kept);
        net.wait(outage);
        net.end(death);
        net.wait(30 * SECOND);
        let events = Vec::from_iter(net.world().trail(A.into()).iter().map(|entry| entry.event));
        assert!(events.contains(&AuditEvent::Issued) && !events.contains(&AuditEvent::Expired), "{events:?}");
    }
}

fn read_under_token(net: &mut Net, pair: &Pair, keys: &Served) {
    let Request::Collect(mut request) = pair.collection(keys) else { panic!("it collects") };
    request.retry = Some([7; 16]);
    net.call(B, Request::Collect(request), Delivery::Whole).unwrap().unwrap();
}

/// The slave's node restarts between these spells.
fn read_on(net: &mut Net, pair: &Pair, spells_s: &[u64]) {
    for (number, seconds) in spells_s.iter().enumerate() {
        if number > 0 {
            net.restart(&[pair.request.slave_node], DiskFate::Kept);
            net.wait(3 * SECOND);
        }
        for _ in 0..*seconds {
            net.rekey(pair);
            net.wait(SECOND);
        }
    }
}

/// K795.
#[test]
fn a_key_that_was_read_under_a_token_is_finished_in_a_minute_across_restarts() {
    for spells_s in [&[40, 40][..], &[25; 4]] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        read_under_token(&mut net, &pair, &keys);
        read_on(&mut net, &pair, spells_s);
        assert!(!net.disk_holds(B, keys.keys[0].1.expose()), "the key is still stored");
    }
}

#[test]
fn a_retry_just_before_a_restart_still_starts_that_minute_again() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    for spells_s in [&[55][..], &[0, 55]] {
        read_under_token(&mut net, &pair, &keys);
        read_on(&mut net, &pair, spells_s);
    }
    read_under_token(&mut net, &pair, &keys);
}

#[test]
fn the_runs_add_up_for_a_key_from_before_its_slave_moved_unless_he_asks_again() {
    for asks_again in [false, true] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        read_under_token(&mut net, &pair, &keys);
        crate::moves::relocate(&mut net, &mut Default::default(), "slave-0", B, R1);
        net.wait(3 * SECOND);
        let pair = pair.with(|it| it.slave_node = R1);
        read_on(&mut net, &pair, &[50]);
        if asks_again {
            net.collect_within(SECOND, &pair.clone().with(|it| it.retry = Some([7; 16])), &keys);
        }
        read_on(&mut net, &pair, &[0, 50]);
        assert_eq!(net.disk_holds(B, keys.keys[0].1.expose()), asks_again);
    }
}

#[test]
fn runs_of_a_few_seconds_add_up_too() {
    for stop in [Fault::Terminate(B), Fault::Kill(B, Crash::default())] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        read_under_token(&mut net, &pair, &keys);
        let runs = if matches!(stop, Fault::Terminate(_)) { 14 } else { 30 };
        for _ in 0..runs {
            read_on(&mut net, &pair, &[4]);
            let down = net.begin(stop.clone());
            net.wait(SECOND);
            net.end(down);
            net.wait(3 * SECOND);
        }
        assert!(!net.disk_holds(B, keys.keys[0].1.expose()), "the key is still stored after {stop:?}");
    }
}

/// The slave reads on for 25 s at each of these homes.
fn read_on_and_move(homes: &[NodeId], mut on_arrival: impl FnMut(&mut Net, &Pair, &Served)) -> bool {
    let (mut net, mut pair, mut mover) = (Net::warm(), Pair::a_to_b(), Default::default());
    let keys = net.ask(&pair).unwrap();
    read_under_token(&mut net, &pair, &keys);
    read_on(&mut net, &pair, &[25]);
    for &home in homes {
        crate::moves::relocate(&mut net, &mut mover, "slave-0", pair.request.slave_node, home);
        pair.request.slave_node = home;
        on_arrival(&mut net, &pair, &keys);
        net.wait(3 * SECOND);
        read_on(&mut net, &pair, &[25]);
    }
    net.wait(5 * SECOND);
    EVERY_NODE.iter().any(|node| net.disk_holds(*node, keys.keys[0].1.expose()))
}

#[test]
fn the_minute_follows_a_slave_that_moves() {
    assert!(read_on_and_move(&[R1], |_, _, _| {}), "the key was finished early");
    for homes in [[R1, R2], [R1, B], [A, R1]] {
        assert!(!read_on_and_move(&homes, |_, _, _| {}), "the key is still stored after {homes:?}");
    }
}

#[test]
fn it_starts_again_if_he_asks_his_new_home_for_the_key_even_before_a_restart() {
    for restarts in [false, true] {
        let is_kept = read_on_and_move(&[R1, R2], |net, pair, keys| {
            if pair.request.slave_node == R1 {
                net.collect_within(SECOND, &pair.clone().with(|it| it.retry = Some([7; 16])), keys);
                if restarts {
                    net.restart(&[R1], DiskFate::Kept);
                }
            }
        });
        assert!(is_kept, "the key was finished early");
    }
}

/// K1520. The source fails before it has told the destination whose the key is.
#[test]
fn a_slave_that_is_back_moves_on_from_a_key_whose_owner_his_home_never_heard() {
    for (away, disk) in
        [(A, DiskFate::Kept), (R1, DiskFate::Kept), (A, DiskFate::Empty), (R1, DiskFate::Empty)]
    {
        let (mut net, pair, mut mover) = (Net::warm(), Pair::a_to_b(), Default::default());
        let with_token = |home| Pair::new(0, A, home).with(|it| it.retry = Some([7; 16]));
        let keys = net.ask(&with_token(B)).unwrap();
        net.restart(&[A], disk);
        net.wait(10 * SECOND);
        crate::moves::relocate(&mut net, &mut mover, "slave-0", B, away);
        net.collect_within(5 * SECOND, &with_token(away), &keys);
        net.wait(3 * SECOND);
        crate::moves::relocate(&mut net, &mut mover, "slave-0", away, B);
        net.wait(3 * SECOND);
        read_on(&mut net, &pair, &[75]);
        let is_stored = EVERY_NODE.iter().any(|node| net.disk_holds(*node, keys.keys[0].1.expose()));
        assert!(!is_stored, "the key is still stored");
    }
}

#[test]
fn another_slaves_return_does_not_start_it_again() {
    let (mut net, pair, mut mover) = (Net::warm(), Pair::a_to_b(), Default::default());
    let keys = net.ask(&pair).unwrap();
    read_under_token(&mut net, &pair, &keys);
    for (from, to) in [(B, R1), (R1, B), (B, R1)] {
        read_on(&mut net, &pair, &[25]);
        crate::moves::relocate(&mut net, &mut mover, "slave-1", from, to);
    }
    assert!(!net.disk_holds(B, keys.keys[0].1.expose()), "the key is still stored");
}

#[test]
fn they_add_up_for_a_key_that_a_gateway_has_read() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    read_under_token(&mut net, &pair, &keys);
    for _ in 0..2 {
        assert!(net.disk_holds(B, keys.keys[0].1.expose()));
        for _ in 0..20 {
            let pair = [pair.request.master.clone(), pair.request.slave.clone()];
            net.world().command(B.into(), Event::Node(Input::MoveOn { pair }));
            net.wait(2 * SECOND);
        }
        net.restart(&[B], DiskFate::Kept);
        net.wait(3 * SECOND);
    }
    assert!(!net.disk_holds(B, keys.keys[0].1.expose()), "the key is still stored");
}

/// K1361. B is the gateway, and dies before it has reported its reading.
#[test]
fn a_key_that_has_crossed_leaves_the_disks_although_its_gateway_forgets_reading_it() {
    for (has_token, fate) in [(false, DiskFate::Kept), (false, DiskFate::Empty), (true, DiskFate::Empty)] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        let ids = keys.keys.iter().map(|(id, _)| *id).collect();
        let progress = if has_token { Progress::ReadUnder([7; 16]) } else { Progress::Read };
        match has_token {
            true => read_under_token(&mut net, &pair, &keys),
            false => drop(net.collect(&pair, &keys).unwrap()),
        }
        let death = net.kill(B, fate);
        net.world().command(A.into(), Event::Node(Input::Replied { ids, progress }));
        net.end(death);
        net.wait(6 * SECOND);
        let is_stored = |net: &mut Net| [A, B].map(|node| net.disk_holds(node, keys.keys[0].1.expose()));
        assert_eq!(is_stored(&mut net), [has_token; 2], "only a retry can want it");
        for _ in 0..35 {
            let pair = [pair.request.master.clone(), pair.request.slave.clone()];
            net.world().command(B.into(), Event::Node(Input::MoveOn { pair }));
            net.wait(2 * SECOND);
        }
        assert_eq!(is_stored(&mut net), [false; 2], "the key is still stored");
    }
}

/// The master's call, and that of the gateway at `pair`'s other node.
fn export(net: &mut Net, pair: &Pair) -> Served {
    let keys = net.ask(&pair.clone().with(|it| it.is_export = true)).unwrap();
    let Request::Collect(request) = pair.collection(&keys) else { panic!("it collects") };
    let request = Request::Collect(CollectRequest { is_export: true, ..request });
    net.call(pair.request.slave_node, request, Delivery::Whole).unwrap().unwrap();
    keys
}

/// K1361. Neither node has stored the reading.
#[test]
fn it_leaves_them_although_its_masters_node_dies_too() {
    use DiskFate::{Empty, Kept};
    for (gateway, fates) in [(B, [Kept, Kept]), (B, [Kept, Empty]), (B, [Empty, Kept]), (A, [Kept, Kept])] {
        for retry in [None, Some([7; 16])] {
            let mut net = Net::warm();
            let keys = export(&mut net, &Pair::new(0, A, gateway).with(|it| it.retry = retry));
            let deaths = [net.kill(A, fates[0]), net.kill(B, fates[1])];
            deaths.into_iter().for_each(|death| net.end(death));
            let is_stored =
                |net: &Net| EVERY_NODE.iter().any(|node| net.disk_holds(*node, keys.keys[0].1.expose()));
            net.wait(55 * SECOND);
            assert!(is_stored(&net), "a retry could still want the key");
            net.wait(15 * SECOND);
            assert!(!is_stored(&net), "the key is still stored after {fates:?} under {retry:?}");
        }
    }
}

#[test]
fn each_try_gives_such_a_key_another_minute() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b().with(|it| it.retry = Some([7; 16])));
    let keys = export(&mut net, &pair);
    for _ in 0..2 {
        net.restart(&[A, B], DiskFate::Kept);
        for _ in 0..2 {
            net.wait(55 * SECOND);
            assert_eq!(net.ask(&pair).unwrap().keys, keys.keys);
            net.collect_with(&pair, &keys, Delivery::Broken);
        }
    }
    assert_eq!(export(&mut net, &pair).keys, keys.keys);
}

/// K1521. Only a key's source names it to its slave's next home, and this one holds no key as it starts.
#[test]
fn a_slave_that_has_moved_moves_on_from_a_key_whose_source_then_loses_its_disk() {
    for home in [A, R1] {
        let (mut net, pair, mut mover) = (Net::warm(), Pair::a_to_b(), Default::default());
        let keys = net.ask(&pair).unwrap();
        read_under_token(&mut net, &pair, &keys);
        net.wait(3 * SECOND);
        crate::moves::relocate(&mut net, &mut mover, "slave-0", B, home);
        net.restart(&[A], DiskFate::Empty);
        net.wait(10 * SECOND);
        read_on(&mut net, &Pair::new(0, A, home), &[90]);
        let is_stored = EVERY_NODE.iter().any(|node| net.disk_holds(*node, keys.keys[0].1.expose()));
        assert!(!is_stored, "the key is still stored");
    }
}

/// K1521. No deed is left, so only the destination knows whose the key is.
#[test]
fn it_moves_on_although_every_recorder_has_lost_its_disk_too() {
    for (home, is_read_first) in [(A, true), (R1, true), (R1, false)] {
        let (mut net, pair, mut mover) = (Net::warm(), Pair::a_to_b(), Default::default());
        let keys = net.ask(&pair).unwrap();
        if is_read_first {
            read_under_token(&mut net, &pair, &keys);
        }
        net.wait(3 * SECOND);
        let recorder = net.recorder(A).unwrap();
        assert_ne!(recorder, B);
        net.restart(&[A, recorder], DiskFate::Empty);
        net.wait(10 * SECOND);
        if !is_read_first {
            read_under_token(&mut net, &pair, &keys);
        }
        crate::moves::relocate(&mut net, &mut mover, "slave-0", B, home);
        net.wait(10 * SECOND);
        read_on(&mut net, &Pair::new(0, A, home), &[90]);
        let is_stored = EVERY_NODE.iter().any(|node| net.disk_holds(*node, keys.keys[0].1.expose()));
        assert!(!is_stored, "the key is still stored");
    }
}
