//! `A` is lost, and its applications go to `R4`.

mod backlogs;
pub mod estates;
mod finished;
mod heirlooms;
mod keepers;
mod masks;
mod recorders;
mod returns;

use keybraid_core::wire::{MachineMessage, Packet};
use keybraid_core::{Denied, Event, Line, MILLISECOND, NodeId, Refusal, SECOND, Side};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Crash, Delivery, DiskFate, Fault, FaultId, Partition, Request, Which};

use crate::moves::retire;
use crate::net::*;

const HEIR: NodeId = R4;

/// Out of `A`, into it and within it.
fn pairs() -> [Pair; 3] {
    [Pair::new(0, A, B), Pair::new(1, B, A), Pair::new(2, A, A)]
}

fn recovered(pair: &Pair) -> Pair {
    let place = |node| if node == A { HEIR } else { node };
    Pair { node: place(pair.node), ..pair.clone().with(|it| it.slave_node = place(it.slave_node)) }
}

const NAMES: [&str; 4] = ["master-0", "slave-1", "master-2", "slave-2"];

fn guarded(has_standby: bool) -> (Net, Mover) {
    guarded_on(THREE_PATHS, has_standby)
}

fn guarded_on(links: &[(NodeId, NodeId)], has_standby: bool) -> (Net, Mover) {
    let (mut net, mut mover) = (Net::warm_with(links, Default::default()), Mover::default());
    if has_standby {
        net.world().add_standby(A);
    }
    NAMES.iter().for_each(|name| mover.give_refuge(&(*name).into(), A, Some(HEIR)));
    mover.tell_all(net.world());
    net.wait(2 * SECOND);
    (net, mover)
}

fn destroy(net: &mut Net) -> FaultId {
    net.begin(Fault::Kill(A, Crash { silent: true, disk: DiskFate::Empty, ..Crash::default() }))
}

fn bring_back(net: &mut Net, mover: &mut Mover) {
    NAMES.iter().for_each(|name| mover.bring_back(&(*name).into()));
    mover.tell_all(net.world());
    net.wait(MILLISECOND);
    NAMES.iter().for_each(|name| mover.settle(net.world(), name, false, |_| true).unwrap());
    mover.tell_all(net.world());
}

fn is_recovered(net: &Net, at: NodeId) -> bool {
    !net.status(at).recoveries.is_empty()
}

#[test]
fn a_destroyed_sites_keys_are_collected_and_its_ids_rise() {
    for has_standby in [false, true] {
        let (mut net, _) = guarded(has_standby);
        let waiting = pairs().map(|pair| (net.ask(&pair).unwrap(), recovered(&pair)));
        assert_eq!(refusal(&net.ask(&waiting[0].1)), Some(Refusal::CatchingUp));
        destroy(&mut net);
        net.wait(3 * SECOND);
        assert!(!is_recovered(&net, HEIR));
        net.wait(1200 * MILLISECOND);
        for (keys, pair) in &waiting {
            net.collect_within(SECOND, pair, keys);
            assert!(net.rekey(pair).keys[0].0 > keys.keys[0].0);
        }
    }
}

#[test]
fn a_retry_at_the_recovery_node_gets_the_same_keys_even_after_that_and_the_recorder_have_restarted() {
    let (mut net, _) = guarded(true);
    let asked = [0, 2]
        .map(|pair| pairs()[pair].clone().with(|it| (it.retry, it.count) = (Some([pair as u8; 16]), 2)));
    let (first, recorder) = (asked.each_ref().map(|pair| net.ask(pair).unwrap()), net.recorder(A).unwrap());
    destroy(&mut net);
    net.wait(5 * SECOND);
    net.restart(&[recorder, HEIR], DiskFate::Kept);
    net.wait(2 * SECOND);
    for (pair, first) in asked.iter().zip(first) {
        assert_eq!(net.ask(&recovered(pair)).unwrap().keys, first.keys);
    }
}

#[test]
fn a_site_that_was_cut_off_issues_nothing_until_its_applications_are_brought_back() {
    let (mut net, mut mover) = guarded(true);
    let (pair, unguarded) = (Pair::a_to_b(), Pair::new(7, A, B));
    for _ in 0..2 {
        net.rekey(&pair);
        let cut = net.begin(Fault::Partition(Partition::of(vec![A])));
        net.within(5 * SECOND, |net| {
            assert!(net.ask(&pair).is_err());
            is_recovered(net, HEIR)
        });
        let waiting = pairs().map(|pair| (net.ask(&recovered(&pair)).unwrap(), pair));
        net.end(cut);
        net.within(5 * SECOND, |net| {
            assert!(net.ask(&pair).is_err());
            net.ask(&unguarded).is_ok()
        });
        net.wait(SECOND);
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));

        NAMES.iter().for_each(|name| mover.bring_back(&(*name).into()));
        mover.tell_all(net.world());
        net.wait(MILLISECOND);
        NAMES.iter().for_each(|name| mover.settle(net.world(), name, false, |_| true).unwrap());
        mover.tell_all(net.world());
        for (keys, pair) in &waiting {
            net.rekey(pair);
            net.collect_within(SECOND, pair, keys);
        }
        assert!(EVERY_NODE.iter().all(|node| !is_recovered(&net, *node)));
    }
}

#[test]
fn a_site_restarts_after_a_blackout_without_either_machine() {
    for missing in [Side::First, Side::Second] {
        let (mut net, _) = guarded(true);
        // A witness stores that the view with the standby was chosen only as it votes for the next.
        net.wait(4 * SECOND);
        let waiting = pairs().map(|pair| (net.ask(&pair).unwrap(), pair));
        net.begin(Fault::Kill(A, Crash::default()).at(Which::Side(missing)));
        net.restart(&EVERY_NODE, DiskFate::Kept);
        net.wait(5 * SECOND);
        for (keys, pair) in &waiting {
            net.collect_within(SECOND, pair, keys);
            net.rekey(pair);
        }
        assert!(!is_recovered(&net, HEIR));
    }
}

#[test]
fn losing_one_machine_and_the_recorder_costs_no_rekey_and_moves_nobody() {
    for which in [Which::Active, Which::Standby] {
        let (mut net, _) = guarded(true);
        let recorder = net.recorder(A).unwrap();
        let pair = Pair::new(0, A, if recorder == R1 { R2 } else { R1 });
        net.rekey_for(SECOND, &pair);
        net.kill(recorder, DiskFate::Kept);
        net.begin(Fault::Kill(A, Crash::default()).at(which));
        for _ in 0..60 {
            net.rekey(&pair);
            net.wait(100 * MILLISECOND);
        }
        assert!(!is_recovered(&net, pair.request.slave_node));
    }
}

#[test]
fn nobody_is_moved_while_the_recorder_or_most_witnesses_hear_the_site() {
    for with_recorder in [true, false] {
        let (mut net, _) = guarded(true);
        let recorder = net.recorder(A).unwrap();
        let others = EVERY_NODE.into_iter().filter(|node| *node != recorder);
        let side = if with_recorder { vec![A, recorder] } else { others.take(4).collect() };
        net.begin(Fault::Partition(Partition::of(side)));
        net.wait(10 * SECOND);
        assert!(EVERY_NODE.iter().all(|node| !is_recovered(&net, *node)));
    }
}

#[test]
fn a_recorder_confirms_nothing_more_in_the_view_that_it_has_ended() {
    let (mut net, _) = guarded(false);
    net.rekey(&Pair::a_to_b());
    let is_recorders = |sent: &&Sent| matches!(sent.packet, Packet::Machine(MachineMessage::Recorder(_)));
    let record = net.sent.iter().filter(is_recorders).rfind(|sent| sent.from == A).unwrap();
    let (recorder, bytes) = (record.to, record.bytes.clone());
    let confirms = |net: &mut Net| {
        let (seen, from) = (net.sent.len(), Line { machine: A.into(), serial: 0 });
        net.world().command(recorder.into(), Event::Message { from, bytes: bytes.clone() });
        net.wait(MILLISECOND);
        net.sent[seen..].iter().filter(is_recorders).any(|sent| (sent.from, sent.to) == (recorder, A))
    };
    net.begin(Fault::Pause(A));
    net.wait(2 * SECOND);
    assert!(confirms(&mut net));
    net.within(3 * SECOND, |net| is_recovered(net, HEIR));
    assert!(!confirms(&mut net));
}

/// W440.
#[test]
fn a_recorder_drops_no_fact_for_another_nodes_view() {
    let ((mut net, _), pair) = (guarded(false), pairs()[2].clone().with(|it| it.retry = Some([7; 16])));
    net.restart(&[B], DiskFate::Kept);
    net.wait(2 * SECOND);
    let (keys, recorder) = (net.ask(&pair).unwrap(), net.recorder(A).unwrap());
    let bytes = net.sent.iter().rfind(|it| it.from == B && it.to_voter().is_some()).unwrap().bytes.clone();
    destroy(&mut net);
    net.world()
        .command(recorder.into(), Event::Message { from: Line { machine: A.into(), serial: 0 }, bytes });
    net.wait(5 * SECOND);
    assert_eq!(net.ask(&recovered(&pair)).unwrap().keys, keys.keys);
}

/// An operator moves one that has been recovered, and vouches that `A` has stopped. Its stay there ends by way of `HEIR`.
fn move_on(net: &mut Net, mover: &mut Mover, name: &str, to: NodeId) {
    let home = mover.history(name).map(|history| history.home);
    if home.is_none() {
        mover.give_refuge(&name.into(), A, None);
        mover.relocate(&name.into(), A, HEIR);
    }
    if home.unwrap_or(HEIR) != to {
        mover.relocate(&name.into(), home.unwrap_or(HEIR), to);
    }
    mover.tell_all(net.world());
    net.wait(MILLISECOND);
    mover.settle(net.world(), name, true, |_| true).unwrap();
    mover.tell_all(net.world());
}

#[test]
fn retiring_a_recovered_site_loses_none_of_its_keys() {
    let (mut net, mut mover) = guarded(true);
    let waiting = pairs().map(|pair| (net.ask(&pair).unwrap(), recovered(&pair)));
    destroy(&mut net);
    net.wait(5 * SECOND);
    NAMES.iter().for_each(|name| move_on(&mut net, &mut mover, name, HEIR));
    retire(&mut net, A);
    for (keys, pair) in &waiting {
        net.wait(SECOND);
        net.collect_within(SECOND, pair, keys);
    }
    for pause in [SECOND, 10 * SECOND] {
        net.wait(pause);
        for (keys, pair) in &waiting {
            assert_eq!(net.collect(pair, keys).unwrap_err(), Denied::NotFound);
        }
    }
}

#[test]
fn a_retry_whose_slave_has_left_the_recovery_node_gets_its_key_from_the_site() {
    let (mut net, mut mover) = guarded(true);
    let pair = pairs()[2].clone().with(|it| it.retry = Some([7; 16]));
    let first = net.ask(&pair).unwrap();
    let cut = net.begin(Fault::Partition(Partition::of(vec![A])));
    net.wait(5 * SECOND);
    net.end(cut);
    net.wait(5 * SECOND);
    move_on(&mut net, &mut mover, "slave-2", B);
    let pair = recovered(&pair).with(|it| it.slave_node = B);
    net.within(3 * SECOND, |net| net.ask(&pair).inspect(|again| assert_eq!(again.keys, first.keys)).is_ok());
}

#[test]
fn a_key_within_a_lost_site_follows_its_slave_beyond_the_recovery_node() {
    // Some of these are keepers.
    for home in EVERY_NODE.into_iter().filter(|node| ![A, HEIR].contains(node)) {
        let (mut net, mut mover) = guarded(true);
        let [early, late] = [(); 2].map(|()| net.ask(&pairs()[2]).unwrap());
        destroy(&mut net);
        net.wait(5 * SECOND);
        move_on(&mut net, &mut mover, "slave-2", home);
        let pair = recovered(&pairs()[2]).with(|it| it.slave_node = home);
        net.collect_within(SECOND, &pair, &early);
        retire(&mut net, A);
        net.collect_within(SECOND, &pair, &late);
    }
}

#[test]
fn a_key_within_a_lost_site_that_was_read_at_one_home_is_finished_at_the_next() {
    let (mut net, mut mover) = guarded(true);
    let waiting = [HEIR, B, R1, HEIR].map(|home| (home, net.ask(&pairs()[2]).unwrap()));
    destroy(&mut net);
    net.wait(5 * SECOND);
    NAMES.iter().for_each(|name| move_on(&mut net, &mut mover, name, HEIR));
    retire(&mut net, A);
    for (place, (home, keys)) in waiting.iter().enumerate() {
        move_on(&mut net, &mut mover, "slave-2", *home);
        let pair = recovered(&pairs()[2]).with(|it| it.slave_node = *home);
        net.collect_within(SECOND, &pair, keys);
        for (_, read) in &waiting[..place] {
            assert_eq!(net.collect(&pair, read).unwrap_err(), Denied::NotFound);
        }
        net.wait(SECOND);
        net.restart(&[HEIR], DiskFate::Kept);
        net.wait(6 * SECOND);
    }
}

#[test]
fn a_recovery_node_counts_a_lost_sites_wraps_and_their_pads_until_they_are_collected() {
    let (mut net, _) = guarded(true);
    let keys = net.ask(&pairs()[2]).unwrap();
    destroy(&mut net);
    net.wait(5 * SECOND);
    let held = |net: &mut Net| {
        let all = net.world().machine(HEIR.into()).unwrap().node().unwrap().holdings();
        all.iter().fold((0, 0), |(wraps, pads), it| (wraps + it.issued, pads + it.pads))
    };
    assert_eq!(held(&mut net), (1, 2));
    net.collect_within(SECOND, &recovered(&pairs()[2]), &keys);
    net.within(10 * SECOND, |net| held(net) == (0, 0));
}

#[test]
fn a_recovery_node_that_loses_its_disk_denies_no_key_and_has_each_once_the_site_is_back() {
    for is_destroyed in [false, true] {
        let (mut net, _) = guarded(true);
        let pair = pairs()[2].clone().with(|it| it.retry = Some([7; 16]));
        let (keys, pair) = (net.ask(&pair).unwrap(), recovered(&pair));
        let lost = if is_destroyed {
            destroy(&mut net)
        } else {
            net.begin(Fault::Partition(Partition::of(vec![A])))
        };
        net.wait(5 * SECOND);
        net.restart(&[HEIR], DiskFate::Empty);
        net.wait(5 * SECOND);
        assert!(refusal(&net.collect(&pair, &keys)).is_some());
        // So the site has heard of its recovery before it reaches that node.
        let cut = net.begin(Fault::Partition(Partition::of(vec![HEIR])));
        net.end(lost);
        net.wait(5 * SECOND);
        net.restart(&[HEIR], DiskFate::Kept);
        net.end(cut);
        net.within(10 * SECOND, |net| {
            net.ask(&pair).inspect(|again| assert_eq!(again.keys, keys.keys)).is_ok()
        });
        net.collect_within(SECOND, &pair, &keys);
    }
}

#[test]
fn a_retrys_second_reply_that_is_not_sent_erases_no_key_at_the_recovery_node() {
    let (mut net, _) = guarded(true);
    let pair = Pair::new(0, A, HEIR).with(|it| it.retry = Some([7; 16]));
    let (keys, pair) = (net.ask(&pair).unwrap(), recovered(&pair));
    // The slave's node is told whose it is, but not its token.
    net.wait(4 * SECOND);
    destroy(&mut net);
    net.wait(5 * SECOND);
    assert_eq!(net.ask(&pair).unwrap().keys, keys.keys);
    net.call(HEIR, Request::Issue(pair.request.clone()), Delivery::Broken);
    net.wait(SECOND);
    net.collect(&pair, &keys).expect("the key was acknowledged");
}

#[test]
fn a_recovery_node_has_the_masks_of_keys_from_both_epochs() {
    for has_standby in [false, true] {
        let ((mut net, _), pair) = (guarded(has_standby), &pairs()[2]);
        crate::hybrid::renewal::hurry(&mut net);
        let first = net.ask(pair).unwrap();
        net.wait(10 * SECOND);
        let second = net.ask(pair).unwrap();
        assert_ne!(net.wrap_of(&first).unwrap().1.mask, net.wrap_of(&second).unwrap().1.mask);
        destroy(&mut net);
        net.wait(5 * SECOND);
        [first, second].iter().for_each(|keys| _ = net.collect_within(SECOND, &recovered(pair), keys));
    }
}

#[test]
fn no_mask_is_used_that_an_absent_recovery_node_lacks() {
    let ((mut net, _), pair) = (guarded(false), &pairs()[2]);
    crate::hybrid::renewal::hurry(&mut net);
    let outage = net.kill(HEIR, DiskFate::Kept);
    net.wait(20 * SECOND);
    let keys = net.ask(pair).unwrap();
    destroy(&mut net);
    net.end(outage);
    net.wait(10 * SECOND);
    net.collect_within(5 * SECOND, &recovered(pair), &keys);
}

#[test]
fn a_recovery_node_keeps_a_keys_mask_while_the_site_is_back_and_renews_its_own() {
    let ((mut net, _), pair) = (guarded(false), pairs()[2].clone().with(|it| it.retry = Some([7; 16])));
    crate::hybrid::renewal::hurry(&mut net);
    let keys = net.ask(&pair).unwrap();
    let cut = net.begin(Fault::Partition(Partition::of(vec![A])));
    net.wait(6 * SECOND);
    net.end(cut);
    net.wait(30 * SECOND);
    assert_eq!(net.ask(&recovered(&pair)).unwrap().keys, keys.keys);
    net.collect_within(SECOND, &recovered(&pair), &keys);
}

#[test]
fn a_recovery_node_fetches_the_wraps_from_a_recorder_that_was_silent_until_after_an_evacuation() {
    let (mut net, mut mover) = guarded(true);
    // Their deeds fill several pages.
    let calls = Vec::from_iter((0..40).map(|number| {
        let pair = pairs()[2].clone().with(|it| (it.retry, it.count) = (Some([number; 16]), 4));
        net.wait(SECOND);
        (net.ask(&pair).unwrap(), recovered(&pair))
    }));
    let recorder = net.recorder(A).unwrap();
    assert_ne!(recorder, HEIR);
    let heir = net.begin(Fault::Pause(HEIR));
    destroy(&mut net);
    net.wait(6 * SECOND);
    let silence = net.begin(Fault::Pause(recorder));
    net.end(heir);
    net.within(10 * SECOND, |net| is_recovered(net, HEIR));
    for name in NAMES {
        mover.give_refuge(&name.into(), A, None);
        mover.relocate(&name.into(), A, HEIR);
    }
    mover.tell_all(net.world());
    net.wait(SECOND);
    NAMES.iter().for_each(|name| mover.settle(net.world(), name, true, |it| it.node != recorder).unwrap());
    mover.tell_all(net.world());
    net.wait(5 * SECOND);
    assert_eq!(net.status(HEIR).awaited_facts, [(A, recorder)]);
    net.wait(20 * SECOND);
    assert_eq!(refusal(&net.ask(&calls[0].1)), Some(Refusal::CatchingUp));

    net.end(silence);
    net.within(20 * SECOND, |net| net.status(HEIR).awaited_facts.is_empty());
    estates::retry_within(&mut net, 5 * SECOND, &calls[0].1, &calls[0].0);
    retire(&mut net, A);
    for (keys, pair) in &calls {
        net.collect_within(5 * SECOND, pair, keys);
    }
}
