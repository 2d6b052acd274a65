//! A stopped copy's keys are taken in if no other disk has ever had them, and only then.

use keybraid_core::Denied;
use keybraid_core::wire::RestoringMessage;

use super::*;

/// A copy of one of `A`'s machines follows while a key of the pair is issued. Every machine then goes back to before the
/// key, and serves again while the copy is cut off. Returns the key and that cut.
fn leave_a_key_with_a_copy(net: &mut Net, pair: &Pair, active: Side, is_alone: bool) -> (Served, FaultId) {
    net.rekey_for(SECOND, pair);
    let crash = Crash { disk: net.back_up(), ..Crash::default() };
    let restore = |net: &mut Net, side| net.begin(Fault::Kill(A, crash).at(Which::Side(side)));
    let mut down = vec![restore(net, active.other())];
    net.begin(copy_of(A, false).at(Which::Side(active.other())));
    net.within(5 * SECOND, |net| net.world().second_copy(A).unwrap().status().machine.covered);
    down.extend(is_alone.then(|| restore(net, active)));
    net.wait(SECOND);
    // No key of this size was bound before the backup.
    let odd = pair.clone().with(|request| request.key_bytes = 100);
    let call = match pair.node {
        A => net.world().call_copy(A, Request::Issue(odd.request.clone()), Delivery::Whole),
        _ => net.begin_asking(&odd),
    };
    let keys = net.finish_asking(&odd, call).unwrap().unwrap();
    let cut = net.begin(Fault::Cut(A, Cut::CopyFromEveryone));
    down.extend((!is_alone).then(|| restore(net, active)));
    down.extend([R1, R2, R3, R4, B].map(|node| net.begin(Fault::Kill(node, crash))));
    net.wait(100 * MILLISECOND);
    down.into_iter().for_each(|restore| net.end(restore));
    net.wait(3 * SECOND);
    net.within(10 * SECOND, |net| net.try_rekey(pair).is_ok());
    (keys, cut)
}

fn pairs() -> [Pair; 3] {
    [(A, B), (B, A), (A, A)].map(|(node, slave_node)| Pair::new(0, node, slave_node))
}

#[track_caller]
fn assert_stays_away(net: &mut Net, pair: &Pair, keys: &Served) {
    net.wait(5 * SECOND);
    assert_eq!(final_reply(net, pair, keys).err(), Some(Denied::NotFound));
}

/// The copy is of the machine that is active afterwards, or of its standby.
#[test]
fn the_key_comes_back_once_and_marked_whichever_end_the_copy_is_of() {
    for (pair, side) in pairs().into_iter().flat_map(|pair| SIDES.map(|side| (pair.clone(), side))) {
        for is_alone in [false, true] {
            println!("{:?} to {:?}, {side:?}, alone: {is_alone}", pair.node, pair.request.slave_node);
            let (mut net, _) = covered_and_active_on(side);
            let (keys, cut) = leave_a_key_with_a_copy(&mut net, &pair, side, is_alone);
            net.end(cut);
            net.wait(3 * SECOND);
            assert!(final_reply(&mut net, &pair, &keys).unwrap().possible_repeat);
            assert_stays_away(&mut net, &pair, &keys);
            net.restart(&[B], DiskFate::Kept);
            net.world().hand_over(A);
            assert_stays_away(&mut net, &pair, &keys);
            assert_eq!(net.world().second_copy(A).unwrap().role(), Role::Replaced);
        }
    }
}

#[test]
fn it_comes_back_after_both_ends_have_restarted_and_only_to_its_own_pair() {
    let ((mut net, _), pair) = (covered_and_active_on(Side::First), Pair::a_to_b());
    let (keys, cut) = leave_a_key_with_a_copy(&mut net, &pair, Side::First, false);
    for _ in 0..3 {
        net.restart(&[B], DiskFate::Kept);
        net.world().hand_over(A);
        net.wait(3 * SECOND);
        net.rekey(&pair);
    }
    net.end(cut);
    net.wait(3 * SECOND);
    assert_eq!(final_reply(&mut net, &Pair::new(1, A, B), &keys).err(), Some(Denied::WrongPair));
    final_reply(&mut net, &pair, &keys).unwrap();
}

#[test]
fn it_comes_back_although_either_end_crashes_at_any_step() {
    for (node, delay_ms) in [A, B].into_iter().flat_map(|it| (0..100).step_by(8).map(move |ms| (it, ms))) {
        println!("{node:?}, after {delay_ms} ms");
        let ((mut net, _), pair) = (covered_and_active_on(Side::First), Pair::a_to_b());
        let (keys, cut) = leave_a_key_with_a_copy(&mut net, &pair, Side::First, false);
        let is_found = |sent: &Sent| {
            sent.packet
                .messages()
                .iter()
                .any(|it| matches!(it, Message::Restoring(RestoringMessage::Found(..))))
        };
        net.begin(Fault::SlowDisk { node, sync_time: 30 * MILLISECOND });
        let (first, deadline) = (net.sent.len(), net.now() + 5 * SECOND);
        net.end(cut);
        while !net.sent[first..].iter().any(is_found) {
            assert!(net.step(deadline), "no key was found");
        }
        net.wait(delay_ms * MILLISECOND);
        net.restart(&[node], DiskFate::Kept);
        net.wait(5 * SECOND);
        final_reply(&mut net, &pair, &keys).unwrap();
    }
}

#[test]
fn a_key_that_was_finished_after_the_copy_was_made_stays_finished() {
    for pair in pairs() {
        let (mut net, _) = covered_and_active_on(Side::First);
        net.rekey_for(SECOND, &pair);
        let keys = net.ask(&pair).unwrap();
        net.wait(SECOND);
        net.begin(copy_of(A, false).at(Which::Standby));
        net.wait(SECOND);
        assert_eq!(net.world().second_copy(A).unwrap().role(), Role::Replaced);
        net.collect(&pair, &keys).unwrap();
        assert_stays_away(&mut net, &pair, &keys);
        // The other end, or the keepers of its pads, still know that it has ended.
        let down = SIDES.map(|side| {
            net.begin(
                Fault::Kill(A, Crash { disk: DiskFate::Empty, ..Crash::default() }).at(Which::Side(side)),
            )
        });
        net.wait(100 * MILLISECOND);
        down.into_iter().for_each(|kill| net.end(kill));
        net.wait(3 * SECOND);
        net.within(10 * SECOND, |net| net.try_rekey(&pair).is_ok());
        assert_stays_away(&mut net, &pair, &keys);
    }
}

/// L1700. So the copy is not stopped. It takes that machine's place, and its disk is overwritten.
#[test]
fn it_comes_back_although_the_copys_original_has_died_meanwhile() {
    for pair in pairs() {
        let (mut net, _) = covered_and_active_on(Side::First);
        let (keys, cut) = leave_a_key_with_a_copy(&mut net, &pair, Side::First, false);
        net.begin(Fault::Kill(A, Crash::default()).at(Which::Side(Side::Second)));
        net.wait(SECOND);
        net.end(cut);
        net.wait(5 * SECOND);
        assert!(final_reply(&mut net, &pair, &keys).expect("the copy's disk had the key").possible_repeat);
        assert_stays_away(&mut net, &pair, &keys);
    }
}

/// A standby is left out of the restore. Its cover does not wait for the key's other end, and the key outlasts its restart.
#[test]
fn a_key_that_a_copy_has_overwritten_waits_on_that_disk_for_its_other_end() {
    for (takes_over, outage) in
        [(false, SECOND), (true, SECOND), (false, 700 * SECOND), (false, 4300 * SECOND)]
    {
        let ((mut net, _), pair) = (covered_and_active_on(Side::First), Pair::a_to_b());
        net.rekey_for(SECOND, &pair);
        let crash = Crash { disk: net.back_up(), ..Crash::default() };
        let keys = net.ask(&pair.clone().with(|request| request.key_bytes = 100)).unwrap();
        let kill = |side, crash| Fault::Kill(A, crash).at(Which::Side(side));
        let away = net.begin(kill(Side::Second, Crash::default()));
        let restores =
            EVERY_NODE.map(|node| net.begin(Fault::Kill(node, crash).at(Which::Side(Side::First))));
        net.wait(100 * MILLISECOND);
        restores.into_iter().for_each(|restore| net.end(restore));
        net.within(20 * SECOND, |net| {
            net.world().take_over(A.into());
            net.try_rekey(&pair).is_ok()
        });
        let other_end = net.kill(B, DiskFate::Kept);
        // W2851. A fall holds only for later keys.
        if outage == 700 * SECOND {
            net.world().reconfigure(A, |config| config.limits.key_lifetime_s = 20);
        }
        net.end(away);
        for _ in 0..2 {
            net.within(10 * SECOND, |net| net.status(A).machine.covered);
            let restart = net.begin(kill(Side::Second, Crash::default()));
            net.wait(SECOND);
            net.end(restart);
        }
        net.within(10 * SECOND, |net| net.status(A).machine.covered);
        if takes_over {
            net.begin(kill(Side::First, Crash::default()));
        }
        net.wait(outage);
        net.end(other_end);
        net.wait(5 * SECOND);
        assert_eq!(final_reply(&mut net, &pair, &keys).is_ok(), outage < 3600 * SECOND);
        assert_stays_away(&mut net, &pair, &keys);
        let (key, second) = (keys.keys[0].1.expose(), MachineId { node: A, side: Side::Second });
        let holds = |value: &keybraid_core::Secret| value.expose().windows(key.len()).any(|it| it == key);
        assert!(!net.world().machine_disk(second).values().any(holds), "the key is still stored");
    }
}

#[test]
fn it_comes_back_after_twenty_runs_of_each_end() {
    let ((mut net, _), pair) = (covered_and_active_on(Side::First), Pair::a_to_b());
    let (keys, cut) = leave_a_key_with_a_copy(&mut net, &pair, Side::First, false);
    for run in 0..20 {
        net.restart(&[B], DiskFate::Kept);
        net.world().hand_over(A);
        net.wait(3 * SECOND);
        net.rekey(&pair.clone().with(|request| request.key_bytes = 40 + run));
    }
    net.end(cut);
    net.wait(3 * SECOND);
    final_reply(&mut net, &pair, &keys).unwrap();
}

/// The other end then learns of the later keys from a comparison, and not from their bind.
#[test]
fn it_comes_back_although_the_other_end_has_missed_the_first_bind() {
    let ((mut net, _), pair) = (covered_and_active_on(Side::First), Pair::a_to_b());
    let (keys, cut) = leave_a_key_with_a_copy(&mut net, &pair, Side::First, false);
    net.rekey(&pair.clone().with(|request| request.key_bytes = 40));
    net.restart(&[B], DiskFate::Empty);
    net.wait(10 * SECOND);
    net.end(cut);
    net.wait(3 * SECOND);
    final_reply(&mut net, &pair, &keys).unwrap();
}

#[test]
fn it_comes_back_although_its_source_has_been_retired() {
    let ((mut net, _), pair) = (covered_and_active_on(Side::First), Pair::new(0, B, A));
    let (keys, cut) = leave_a_key_with_a_copy(&mut net, &pair, Side::First, false);
    net.kill(B, DiskFate::Kept);
    crate::moves::retire(&mut net, B);
    net.end(cut);
    net.wait(3 * SECOND);
    assert!(final_reply(&mut net, &pair, &keys).unwrap().possible_repeat);
    assert_stays_away(&mut net, &pair, &keys);
}
