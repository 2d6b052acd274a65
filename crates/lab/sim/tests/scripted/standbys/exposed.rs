//! Keys and tokens whose only other copy is, or was to be, on the standby.

use keybraid_core::{Denied, MILLISECOND, Micros, SECOND, Served};
use keybraid_sim::world::{Cut, DiskFate, Fault, FaultId, Which};

use super::{covered, kill};
use crate::net::*;

fn with_token(pair: Pair) -> Pair {
    pair.with(|request| request.retry = Some([7; 16]))
}

/// The first answer that is no refusal.
fn settled(net: &mut Net, mut call: impl FnMut(&mut Net) -> Reply) -> Reply {
    let mut reply = Err(Denied::NotFound);
    net.within(10 * SECOND, |net| {
        reply = call(net);
        refusal(&reply).is_none()
    });
    reply
}

/// The active machine loses its disk before its partner, on which `fault` lies, has caught up.
fn lose_active_disk(net: &mut Net, fault: FaultId) {
    net.wait(5 * SECOND);
    let down = [(DiskFate::Kept, Which::Standby), (DiskFate::Empty, Which::Active)]
        .map(|(disk, which)| net.begin(kill(A, disk, false).at(which)));
    net.wait(100 * MILLISECOND);
    [fault].into_iter().chain(down).for_each(|fault| net.end(fault));
    net.wait(5 * SECOND);
}

fn assert_kept(net: &mut Net, pair: &Pair, keys: &Served) {
    if pair.request.retry.is_some() {
        assert_eq!(settled(net, |net| net.ask(pair)).unwrap().keys, keys.keys);
    }
    settled(net, |net| net.collect(pair, keys)).expect("the key was acknowledged");
}

#[test]
fn a_call_that_is_made_as_the_standby_fails_is_served_in_time_and_outlives_one_disk() {
    let local = Pair::new(1, A, A);
    for pair in [local.clone(), with_token(local), with_token(Pair::a_to_b())] {
        for fault in [Fault::Pause(A), kill(A, DiskFate::Kept, true), Fault::HungDisk(A)] {
            let (mut net, _) = covered();
            net.rekey(&pair.clone().with(|request| request.retry = None));
            let fault = net.begin(fault.at(Which::Standby));
            let keys = net.ask(&pair).unwrap();
            lose_active_disk(&mut net, fault);
            assert_kept(&mut net, &pair, &keys);
        }
    }
}

/// The standby stores the call's first keys, and never hears that the call started again.
#[test]
fn a_retry_gets_the_keys_that_its_call_started_again_for() {
    for (count, cut_after) in [(1, 4), (3, 4), (1, 12), (3, 12)] {
        let ((mut net, _), pair) = (covered(), with_token(Pair::new(1, A, A)).with(|it| it.count = count));
        net.rekey(&pair.clone().with(|request| request.retry = None));
        net.wait(SECOND);
        net.begin(Fault::SlowDisk { node: A, sync_time: 8 * MILLISECOND }.at(Which::Standby));
        let call = net.begin_asking(&pair);
        net.wait(cut_after * MILLISECOND);
        let cut = net.begin(Fault::Cut(A, Cut::Everyone).at(Which::Standby));
        let keys = net.finish_asking(&pair, call).unwrap().unwrap();
        net.wait(SECOND);
        let down = [(DiskFate::Kept, Which::Standby), (DiskFate::Empty, Which::Active)]
            .map(|(disk, which)| net.begin(kill(A, disk, false).at(which)));
        net.wait(100 * MILLISECOND);
        [cut].into_iter().chain(down).for_each(|fault| net.end(fault));
        assert_eq!(settled(&mut net, |net| net.ask(&pair)).unwrap().keys, keys.keys);
        net.restart(&[A], DiskFate::Kept);
        assert_kept(&mut net, &pair, &keys);
    }
}

/// The active machine's disk hangs this long `after` a call, and the machine then dies. Returns that death.
fn cut_short(net: &mut Net, pair: &Pair, after: Micros) -> FaultId {
    net.rekey(&pair.clone().with(|request| request.retry = None));
    net.wait(SECOND);
    net.begin(Fault::SlowDisk { node: A, sync_time: 8 * MILLISECOND }.at(Which::Active));
    net.begin_asking(pair);
    net.wait(after);
    let hung = net.begin(Fault::HungDisk(A).at(Which::Active));
    net.wait(5 * MILLISECOND);
    let down = net.begin(kill(A, DiskFate::Kept, false).at(Which::Active));
    net.end(hung);
    down
}

/// The death falls in the call's commit, and after its reply.
#[test]
fn a_local_key_that_only_the_standby_stored_outlives_its_disk_once_a_retry_has_had_it() {
    for (count, after) in [(1, 0), (3, 0), (1, 8), (3, 8), (1, 24)] {
        let ((mut net, _), pair) = (covered(), with_token(Pair::new(1, A, A)).with(|it| it.count = count));
        let down = cut_short(&mut net, &pair, after * MILLISECOND);
        // The retry falls within the takeover, and must still be served in time.
        let keys = net.ask(&pair).unwrap();
        lose_active_disk(&mut net, down);
        assert_kept(&mut net, &pair, &keys);
    }
}

/// The disk is from between the call's commit and its reply. The keys are wrapped before a retry has them.
#[test]
fn a_lone_machine_with_an_old_disk_gives_a_retry_its_first_keys_and_they_outlive_that_disk_too() {
    for (count, starts_again) in [(1, false), (3, false), (1, true), (3, true)] {
        let ((mut net, _), pair) = (covered(), with_token(Pair::new(1, A, A)).with(|it| it.count = count));
        net.rekey(&pair.clone().with(|request| request.retry = None));
        net.wait(SECOND);
        let slow = net.begin(Fault::SlowDisk { node: A, sync_time: 8 * MILLISECOND });
        let call = net.begin_asking(&pair);
        net.wait(12 * MILLISECOND);
        let old_disk = net.back_up();
        let keys = net.finish_asking(&pair, call).unwrap().unwrap();
        net.end(slow);
        net.rekey_for(10 * SECOND, &Pair::a_to_b());

        let partner_down = net.begin(kill(A, DiskFate::Empty, false).at(Which::Standby));
        let (left, down) =
            (net.world().resolve(A, Which::Active), net.begin(kill(A, old_disk, false).at(Which::Active)));
        net.end(down);
        net.wait(SECOND);
        net.world().take_over(left);
        net.within(5 * SECOND, |net| net.try_rekey(&Pair::new(2, A, A)).is_ok());
        if starts_again {
            net.wait(10 * SECOND);
            let down = net.begin(kill(A, DiskFate::Kept, false).at(Which::Active));
            net.end(down);
            net.within(10 * SECOND, |net| net.try_rekey(&Pair::new(2, A, A)).is_ok());
        }
        assert_eq!(net.ask(&pair).unwrap().keys, keys.keys);
        assert_eq!(net.pads_of(&keys).len(), 2);
        lose_active_disk(&mut net, partner_down);
        assert_kept(&mut net, &pair, &keys);
    }
}

/// The keys were made after the loss, so no lost history can have issued them.
#[test]
fn a_takeover_some_time_after_a_lost_disk_holds_up_no_retry_of_a_later_call() {
    for (count, after) in [(1, 0), (3, 0), (1, 8), (3, 8), (1, 24)] {
        let ((mut net, _), pair) = (covered(), with_token(Pair::new(1, A, A)).with(|it| it.count = count));
        net.restart(&[A], DiskFate::Empty);
        net.wait(SECOND);
        let first = net.world().resolve(A, Which::Active);
        net.world().take_over(first);
        net.wait(20 * SECOND);
        let down = cut_short(&mut net, &pair, after * MILLISECOND);
        let keys = settled(&mut net, |net| net.ask(&pair)).unwrap();
        lose_active_disk(&mut net, down);
        assert_kept(&mut net, &pair, &keys);
    }
}

/// The site is cut off and has no keeper. No disk is left that has heard of the reading, so the key looks just like one that still waits.
#[test]
fn a_local_key_that_comes_back_with_both_machines_old_disks_is_marked() {
    let ((mut net, _), pair) = (covered(), Pair::new(1, A, A));
    let cut = net.begin(Fault::Partition(keybraid_sim::world::Partition::of(vec![A])));
    let [read, waiting] = [(); 2].map(|()| net.ask(&pair).unwrap());
    net.wait(SECOND);
    let disks = net.back_up();
    net.collect(&pair, &read).unwrap();
    net.wait(10 * SECOND);
    net.restart(&[A], disks);
    net.end(cut);
    net.wait(5 * SECOND);
    for keys in [read, waiting] {
        assert!(settled(&mut net, |net| net.collect(&pair, &keys)).unwrap().possible_repeat);
    }
}

#[test]
fn with_keepers_it_is_refused_and_one_that_waits_is_served() {
    let ((mut net, _), pair) = (covered(), Pair::new(1, A, A));
    let [read, waiting] = [(); 2].map(|()| net.ask(&pair).unwrap());
    net.wait(SECOND);
    let disks = net.back_up();
    net.collect(&pair, &read).unwrap();
    net.wait(10 * SECOND);
    net.restart(&[A], disks);
    net.wait(5 * SECOND);
    assert_eq!(settled(&mut net, |net| net.collect(&pair, &read)).unwrap_err(), Denied::NotFound);
    assert_kept(&mut net, &pair, &waiting);
}

#[test]
fn a_token_that_the_standby_had_outlives_the_disk_once_the_standby_is_removed() {
    for slaves_node_is_down in [false, true] {
        let ((mut net, _), pair) = (covered(), with_token(Pair::a_to_b()));
        let keys = net.ask(&pair).unwrap();
        let down = slaves_node_is_down.then(|| net.kill(B, DiskFate::Kept));
        net.wait(SECOND);
        net.world().remove_standby(A);
        net.wait(5 * SECOND);
        assert_eq!(net.ask(&pair).unwrap().keys, keys.keys);
        down.into_iter().for_each(|down| net.end(down));
        net.wait(3 * SECOND);
        net.restart(&[A], DiskFate::Empty);
        assert_kept(&mut net, &pair, &keys);
    }
}

#[test]
fn a_local_key_that_a_dead_standby_had_gets_another_second_copy() {
    let ((mut net, _), pair) = (covered(), Pair::new(1, A, A));
    let keys = net.ask(&pair).unwrap();
    net.world().remove_standby(A);
    net.wait(60 * SECOND);
    net.restart(&[A], DiskFate::Empty);
    let reply = settled(&mut net, |net| net.collect(&pair, &keys));
    assert!(reply.is_ok(), "the key is gone");
}

/// S1352. The key needs two pads, and the site is left alone with one keeper.
#[test]
fn a_retry_that_can_get_no_pads_raises_no_storm() {
    let (mut net, _) = covered();
    let pair = with_token(Pair::new(1, A, A)).with(|it| it.refuse_single_path = true);
    net.rekey(&pair.clone().with(|it| it.retry = None));
    let pauses = [R1, R2, R3].map(|node| net.begin(Fault::Pause(node)));
    let keys = net.ask(&pair).unwrap();
    assert!(net.wrap_of(&keys).is_none());
    net.begin(kill(A, DiskFate::Kept, false).at(Which::Standby));
    pauses.into_iter().for_each(|pause| net.end(pause));
    net.wait(MILLISECOND);
    let down = [R2, R3, B].map(|node| net.kill(node, DiskFate::Kept));
    for _ in 0..4 {
        let before = net.sent.len();
        assert!(refusal(&net.ask(&pair)).is_some());
        let packets = net.sent.len() - before;
        assert!(packets < 300, "a storm of {packets} packets");
        net.wait(300 * MILLISECOND);
    }
    down.into_iter().for_each(|fault| net.end(fault));
    assert_kept(&mut net, &pair, &keys);
}

#[cfg(debug_assertions)]
#[test]
#[should_panic = "a storm of"]
fn it_would_if_it_ordered_them_at_each_packet() {
    keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::OrderAtEachPacket));
    a_retry_that_can_get_no_pads_raises_no_storm();
}
