//! A wrapped key rests on its keepers' disks, and on no other.

use keybraid_core::Topology;

use super::*;

/// The node and every witness that is no keeper, so no view is left that names a recorder either.
fn lose_all_but_keepers(net: &mut Net, keys: &Served) {
    let keepers = Vec::from_iter(net.pads_of(keys).into_iter().map(|(stock, _)| stock.destination));
    assert!(!keepers.contains(&net.recorder(A).unwrap()));
    net.restart(
        &Vec::from_iter(EVERY_NODE.iter().copied().filter(|it| !keepers.contains(it))),
        DiskFate::Empty,
    );
}

/// Until its recorder is no neighbour.
fn settled() -> Net {
    let mut net = Net::warm();
    net.rekey_for(8 * SECOND, &within_a());
    net
}

fn collect_undenied(net: &mut Net, pair: &Pair, keys: &Served) {
    net.within(10 * SECOND, |net| {
        net.collect(pair, keys).inspect_err(|it| assert_ne!(*it, Denied::NotFound)).is_ok()
    });
}

#[test]
fn a_key_and_its_token_outlive_the_node_and_its_recorder_from_the_moment_of_the_reply() {
    for is_recent_copy in [false, true] {
        let (mut net, pair) = (settled(), with_token(within_a()));
        // The recorder's sync ends long before theirs.
        let slow = KEEPERS.map(|node| net.begin(Fault::SlowDisk { node, sync_time: 20 * MILLISECOND }));
        let (disk, recorder) = (net.back_up(), net.recorder(A).unwrap());
        let keys = net.ask(&pair).unwrap();
        let down = KEEPERS.map(|node| net.kill(node, DiskFate::Kept));
        match is_recent_copy {
            true => net.restart(&[A, recorder], disk),
            false => lose_all_but_keepers(&mut net, &keys),
        }
        slow.into_iter().chain(down).for_each(|fault| net.end(fault));
        assert_eq!(retry(&mut net, &pair).keys, keys.keys);
        collect_undenied(&mut net, &pair, &keys);
    }
}

#[test]
fn it_is_not_denied_while_its_keepers_are_down_even_if_they_are_no_longer_neighbours() {
    for is_unlinked in [false, true] {
        let (mut net, pair) = (settled(), with_token(within_a()));
        let keys = net.ask(&pair).unwrap();
        for &node in EVERY_NODE.iter().filter(|_| is_unlinked) {
            net.world().reconfigure(node, |config| {
                let mut links = config.topology.links().to_vec();
                links.retain(|it| it.ends.leader != A || !KEEPERS.contains(&it.ends.follower));
                config.topology = Topology::new(links, Default::default()).into();
            });
        }
        let down = KEEPERS.map(|node| net.kill(node, DiskFate::Kept));
        let recorder = net.recorder(A).unwrap();
        net.restart(&[A, recorder], DiskFate::Empty);
        net.wait(10 * SECOND);
        assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::CatchingUp));
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));
        down.into_iter().for_each(|fault| net.end(fault));
        assert_eq!(retry(&mut net, &pair).keys, keys.keys);
        collect_undenied(&mut net, &pair, &keys);
    }
}

#[test]
fn keepers_that_have_lost_their_disks_are_given_the_deed_again() {
    let (mut net, pair) = (settled(), within_a());
    let keys = net.ask(&pair).unwrap();
    for keeper in KEEPERS {
        net.restart(&[keeper], DiskFate::Empty);
        net.wait(10 * SECOND);
    }
    lose_all_but_keepers(&mut net, &keys);
    collect_undenied(&mut net, &pair, &keys);
}

#[test]
fn a_deposit_is_erased_with_its_key() {
    let (mut net, pair) = (settled(), within_a());
    let keys = net.ask(&pair).unwrap();
    let (_, wrap) = net.wrap_of(&keys).unwrap();
    net.wait(SECOND);
    assert!(KEEPERS.iter().all(|keeper| net.disk_holds(*keeper, &wrap.text)));
    net.collect(&pair, &keys).unwrap();
    net.wait(5 * SECOND);
    assert!(EVERY_NODE.iter().all(|node| !net.disk_holds(*node, &wrap.text)));
}

/// K789. Its keeper could have made up all of it.
#[test]
fn a_key_with_one_pad_and_no_mask_keeps_its_token_but_a_node_with_a_mask_gives_it_to_no_retry() {
    for gets_mask in [false, true] {
        let mut net = Net::warm_with(&[(A, R1), (R1, R2), (R2, R3), (R3, R1)], Limits::default());
        let (pair, own) = (with_token(within_a()), net.world().config(A).own_mask.clone());
        net.world().reconfigure(A, |config| config.own_mask = None);
        net.restart(&[A], DiskFate::Kept);
        let keys = retry(&mut net, &pair);
        let down = net.kill(A, DiskFate::Empty);
        net.world().reconfigure(A, |config| config.own_mask = own.filter(|_| gets_mask));
        net.end(down);
        net.wait(10 * SECOND);
        for disk in [DiskFate::Kept, DiskFate::Empty, DiskFate::Kept] {
            match gets_mask {
                true => assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp)),
                false => assert_eq!(retry(&mut net, &pair).keys, keys.keys),
            }
            net.restart(&[A], disk);
            net.wait(10 * SECOND);
        }
        collect_undenied(&mut net, &pair, &keys);
    }
}

/// K789. The recorder is left with all of the deed that the key's destination could have made.
#[test]
fn no_retry_gets_a_key_on_the_seal_of_its_slaves_former_home() {
    let (mut net, pair) = (Net::warm(), with_token(Pair::a_to_b()));
    let keys = net.ask(&pair).unwrap();
    relocate(&mut net, &mut Mover::default(), &pair.request.slave, B, R1);
    let (pair, recorder) = (pair.with(|request| request.slave_node = R1), net.recorder(A).unwrap());
    let outages = [net.kill(A, DiskFate::Empty), net.kill(recorder, DiskFate::Kept)];
    for (name, value) in net.world().records_mut(recorder.into()).unwrap() {
        let is_its_own = keys.keys.iter().any(|(id, _)| name.ends_with(id.untagged().0.as_bytes()));
        if name[0] == RECORDED_RECORD && is_its_own {
            let mut bytes = value.expose().to_vec();
            // Only a flag and the lifetime follow the voucher.
            *bytes.iter_mut().nth_back(3).unwrap() ^= 1;
            *value = Secret::copy_of(&bytes);
        }
    }
    outages.into_iter().for_each(|fault| net.end(fault));
    for _ in 0..2 {
        net.wait(10 * SECOND);
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));
        net.restart(&[A], DiskFate::Empty);
    }
    collect_undenied(&mut net, &pair, &keys);
}

/// The slave has moved between the two calls.
#[test]
fn no_later_call_of_the_pair_overtakes_one_that_waits_for_its_keepers() {
    let (mut net, pairs) = (settled(), [within_a(), Pair::a_to_b()]);
    net.rekey_for(SECOND, &Pair::new(1, A, B));
    _ = KEEPERS.map(|node| net.begin(Fault::SlowDisk { node, sync_time: 40 * MILLISECOND }));
    let calls = pairs.each_ref().map(|pair| {
        net.wait(5 * MILLISECOND);
        net.begin_asking(pair)
    });
    net.wait(25 * MILLISECOND);
    assert!(calls.iter().all(|call| !net.answers.contains_key(call)));
    let [first, second] = [0, 1].map(|nth| net.finish_asking(&pairs[nth], calls[nth]).unwrap().unwrap());
    assert!(first.keys[0].0 < second.keys[0].0);
}

/// Both disks are too recent for the witnesses to notice.
#[test]
fn a_node_that_has_restarted_with_its_recorder_takes_no_token_for_new_while_a_keeper_is_silent() {
    let (mut net, pair) = (settled(), with_token(within_a()));
    let (disk, recorder) = (net.back_up(), net.recorder(A).unwrap());
    let keys = net.ask(&pair).unwrap();
    let down = KEEPERS.map(|node| net.kill(node, DiskFate::Kept));
    net.restart(&[A, recorder], disk);
    net.within(10 * SECOND, |net| net.try_rekey(&within_a()).is_ok());
    for _ in 0..10 {
        assert!(refusal(&net.ask(&pair)).is_some(), "it got other keys");
        net.wait(SECOND);
    }
    down.into_iter().for_each(|fault| net.end(fault));
    assert_eq!(retry(&mut net, &pair).keys, keys.keys);
}

#[test]
fn a_keeper_that_stays_silent_after_a_blackout_holds_up_tokens_for_one_lifetime() {
    let (mut net, pair) = (settled(), with_token(within_a()));
    net.rekey(&pair.clone().with(|it| it.retry = Some([1; 16])));
    crate::recovery::estates::set_lifetime(&mut net, &EVERY_NODE, 5);
    // W2851. Earlier keys may have had a longer one than the setting.
    crate::recovery::estates::sign_lifetime(&mut net, A, 20);
    net.kill(KEEPERS[0], DiskFate::Kept);
    black_out_all_but(&mut net, KEEPERS[0]);
    net.within(10 * SECOND, |net| net.try_rekey(&within_a()).is_ok());
    net.wait(10 * SECOND);
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));
    net.within(12 * SECOND, |net| net.try_rekey(&pair).is_ok());
}

fn black_out_all_but(net: &mut Net, down: NodeId) {
    net.restart(&Vec::from_iter(EVERY_NODE.into_iter().filter(|node| *node != down)), DiskFate::Kept);
}

#[test]
fn one_that_was_down_before_the_blackout_holds_up_none() {
    let mut net = settled();
    net.rekey(&within_a().with(|it| it.retry = Some([1; 16])));
    net.kill(KEEPERS[0], DiskFate::Kept);
    net.wait(5 * SECOND);
    for number in [2, 3] {
        black_out_all_but(&mut net, KEEPERS[0]);
        net.within(10 * SECOND, |net| {
            net.try_rekey(&within_a().with(|it| it.retry = Some([number; 16]))).is_ok()
        });
        net.wait(5 * SECOND);
    }
}

/// The disks were copied while the keepers were down.
#[test]
fn unless_it_has_been_back_since_the_disks_time() {
    let (mut net, pair) = (settled(), with_token(within_a()));
    let down = KEEPERS.map(|node| net.kill(node, DiskFate::Kept));
    net.wait(5 * SECOND);
    let disk = net.back_up();
    down.into_iter().for_each(|fault| net.end(fault));
    net.wait(5 * SECOND);
    let (keys, recorder) = (retry(&mut net, &pair), net.recorder(A).unwrap());
    let down = KEEPERS.map(|node| net.kill(node, DiskFate::Kept));
    net.restart(&[A, recorder], disk);
    for _ in 0..10 {
        net.wait(SECOND);
        assert!(refusal(&net.ask(&pair)).is_some(), "it got other keys");
    }
    down.into_iter().for_each(|fault| net.end(fault));
    assert_eq!(retry(&mut net, &pair).keys, keys.keys);
}

#[test]
fn one_that_has_answered_since_holds_up_none_after_a_later_restart() {
    let (mut net, pair) = (settled(), with_token(within_a()));
    net.rekey(&pair.clone().with(|it| it.retry = Some([1; 16])));
    net.restart(&EVERY_NODE, DiskFate::Kept);
    net.wait(20 * SECOND);
    let recorder = net.recorder(A);
    net.kill(KEEPERS.into_iter().find(|node| Some(*node) != recorder).unwrap(), DiskFate::Kept);
    net.restart(&[A], DiskFate::Kept);
    net.within(5 * SECOND, |net| net.try_rekey(&pair).is_ok());
}
