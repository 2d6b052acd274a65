//! Applications that change node. The checker holds every pair's IDs to their order throughout.

mod kept;
mod tokens;

use keybraid_core::view::register::{self, Ballot, Verb};
use keybraid_core::wire::{MachineMessage, Message, Packet, RestoringMessage, ViewMessage};
use keybraid_core::{Denied, MILLISECOND, MachineId, NodeId, Refusal, SECOND, Served, Topology, Unsettled};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, Partition, Request, Which};

use crate::net::*;

fn tell(net: &mut Net, mover: &Mover, nodes: &[NodeId]) {
    for machine in Vec::from_iter(nodes.iter().flat_map(|node| net.world().machines_of(*node))) {
        mover.tell(net.world(), machine);
    }
    net.wait(MILLISECOND);
}

/// A whole move, of which every node hears.
pub fn relocate(net: &mut Net, mover: &mut Mover, application: &str, from: NodeId, to: NodeId) {
    mover.relocate(&application.into(), from, to);
    tell(net, mover, &EVERY_NODE);
    let has_stopped = net.world().node(from).is_none();
    mover.settle(net.world(), application, has_stopped, |_| true).unwrap();
    tell(net, mover, &EVERY_NODE);
}

/// Each restart takes a new lease, so this node's IDs end up far above the others'.
fn run_ahead(net: &mut Net, node: NodeId) {
    for _ in 0..3 {
        net.restart(&[node], DiskFate::Kept);
        net.wait(SECOND);
    }
}

fn ask_machine(net: &mut Net, machine: MachineId, pair: &Pair) -> Reply {
    let id = net.world().call_machine(machine, Request::Issue(pair.request.clone()), Delivery::Whole);
    net.finish_asking(pair, id).expect("the machine is running")
}

pub fn retire(net: &mut Net, gone: NodeId) {
    let links = net
        .world()
        .topology()
        .links()
        .iter()
        .filter(|link| ![link.ends.leader, link.ends.follower].contains(&gone))
        .copied()
        .collect();
    let mut topology = Topology::new(links, Default::default());
    topology.retired.insert(gone);
    let topology = std::sync::Arc::new(topology);
    for node in EVERY_NODE.into_iter().filter(|node| *node != gone) {
        net.world().reconfigure(node, |config| config.topology = topology.clone());
    }
}

fn is_on_a_disk(net: &Net, served: &Served) -> bool {
    EVERY_NODE.iter().any(|node| served.keys.iter().any(|(_, key)| net.disk_holds(*node, key.expose())))
}

#[test]
fn a_master_keeps_its_keys_and_its_order_wherever_it_goes() {
    let (mut net, mut mover, mut pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
    let (stayer, neighbour) = (Pair::new(1, A, B), Pair::new(2, R1, B));
    // Keys are then ready at the next home, under IDs that are too low.
    net.rekey_for(2 * SECOND, &neighbour);
    run_ahead(&mut net, A);
    for home in [R1, B, R3, A] {
        let (old, waiting) = (pair.clone(), net.ask(&pair).unwrap());
        relocate(&mut net, &mut mover, "master-0", pair.node, home);
        pair.node = home;
        assert!(net.rekey(&pair).keys[0].0 > waiting.keys[0].0);
        assert!(!net.collect(&pair, &waiting).unwrap().possible_repeat);
        assert_eq!(refusal(&net.ask(&old)), Some(Refusal::CatchingUp));
        [&stayer, &neighbour, &pair].into_iter().for_each(|pair| net.rekey_for(SECOND, pair));
    }
}

#[test]
fn the_new_home_waits_until_the_old_one_is_known_to_have_stopped() {
    let (mut net, mut mover, old, new) = (Net::warm(), Mover::default(), Pair::a_to_b(), Pair::new(0, R1, B));
    mover.relocate(&old.request.master, A, R1);
    tell(&mut net, &mover, &[R1, R2, R3, R4, B]);
    assert_eq!(mover.settle(net.world(), "master-0", false, |_| true), Err(Unsettled::MayBeIssuing));
    assert_eq!(refusal(&net.ask(&new)), Some(Refusal::CatchingUp));
    run_ahead(&mut net, A);
    net.rekey(&old);

    tell(&mut net, &mover, &[A]);
    mover.settle(net.world(), "master-0", false, |machine| [A, R2, R3, R4].contains(&machine.node)).unwrap();
    tell(&mut net, &mover, &[R1]);
    net.rekey(&new);
    net.restart(&[R1], DiskFate::Empty);
    net.within(10 * SECOND, |net| net.try_rekey(&new).is_ok());
}

/// Some witnesses have accepted a copy's proposal, and do not hear the active run's later views.
#[test]
fn a_proposal_holds_up_a_move_only_if_it_may_have_been_chosen() {
    for (accepters, settled) in [(2, Ok(())), (3, Err(Unsettled::MayBeIssuing))] {
        let (mut net, mut mover) = (Net::warm(), Mover::default());
        mover.relocate(&"master-0".into(), A, R1);
        tell(&mut net, &mover, &EVERY_NODE);
        let (question, last) =
            net.sent.iter().rev().filter(|it| it.from == A).find_map(Sent::to_voter).unwrap();
        let (after, mut next) = (last.after.clone(), last.after.clone());
        (next.name.number, next.serials.end) = (next.name.number + 1, next.serials.end + 1);
        let witnesses = Vec::from_iter(after.witnesses.iter().take(accepters).map(|it| it.machine.node));
        let request =
            register::Request { after, verb: Verb::Accept(Ballot { round: 1, run: 1 }, next.into()) };
        let message = ViewMessage::Request { question, request, has_partner: false };
        let bytes = Packet::Machine(MachineMessage::View(message.into())).encode();
        net.begin(Fault::Pause(A));
        witnesses.into_iter().for_each(|witness| net.world().inject(A, witness, bytes.clone()));
        net.wait(10 * MILLISECOND);
        assert_eq!(mover.settle(net.world(), "master-0", false, |_| true), settled);
    }
}

#[test]
fn a_dead_nodes_witnesses_say_how_high_its_ids_got() {
    let (mut net, mut mover) = (Net::warm(), Mover::default());
    let (local, moved) = (Pair::new(0, A, A), Pair::new(0, R1, R2));
    run_ahead(&mut net, A);
    // No other node has seen this ID.
    let last = net.rekey(&local).keys[0].0;
    net.kill(A, DiskFate::Empty);
    mover.relocate(&local.request.master, A, R1);
    mover.relocate(&local.request.slave, A, R2);
    let too_few = mover.settle(net.world(), "master-0", true, |machine| machine.node == R1);
    assert!(matches!(too_few, Err(Unsettled::SilentWitnesses(_))), "{too_few:?}");
    mover.settle(net.world(), "master-0", true, |_| true).unwrap();
    tell(&mut net, &mover, &EVERY_NODE);
    net.wait(4 * SECOND);
    assert!(net.rekey(&moved).keys[0].0 > last);
}

#[test]
fn a_node_between_two_runs_says_how_high_its_ids_got_since_its_witnesses_may_be_new() {
    let (mut net, mut mover) = (Net::warm(), Mover::default());
    net.world().add_standby(A);
    run_ahead(&mut net, A);
    let last = net.rekey(&Pair::new(0, A, A)).keys[0].0;
    net.begin(Fault::Partition(Partition::of(vec![A])));
    net.begin(Fault::Cut(A, Cut::Partner));
    net.restart(&[A], DiskFate::Kept);
    net.restart(&[R2], DiskFate::Empty);
    net.world().reconfigure(A, |config| config.witnesses = vec![R2]);
    mover.relocate(&"master-0".into(), A, R3);
    tell(&mut net, &mover, &EVERY_NODE);
    mover.settle(net.world(), "master-0", false, |machine| [A, R2].contains(&machine.node)).unwrap();
    tell(&mut net, &mover, &EVERY_NODE);
    net.wait(SECOND);
    assert!(net.rekey(&Pair::new(0, R3, R3)).keys[0].0 > last);
}

#[test]
fn a_slave_collects_at_its_new_home_and_every_copy_is_then_erased() {
    let (mut net, mut mover) = (Net::warm(), Mover::default());
    let mut pair = Pair::a_to_b().with(|request| request.count = 5);
    for home in [R4, A, R1, B] {
        let waiting = net.ask(&pair).unwrap();
        // After this, no node knows whose the keys are.
        net.restart(&[A], DiskFate::Kept);
        net.wait(3 * SECOND);
        relocate(&mut net, &mut mover, "slave-0", pair.request.slave_node, home);
        pair.request.slave_node = home;
        assert!(net.collect(&pair, &waiting).unwrap().possible_repeat);
        net.wait(MILLISECOND);
        assert_eq!(net.collect(&pair, &waiting).unwrap_err(), Denied::NotFound);
        assert!(!net.rekey(&pair).possible_repeat);
        net.wait(5 * SECOND);
        assert!(!is_on_a_disk(&net, &waiting));
    }
}

#[test]
fn either_copy_is_enough_and_a_shielded_key_stays_shielded() {
    for (dead, shielded) in [(A, false), (B, false), (B, true)] {
        let links = [THREE_PATHS, &[(R1, R2)]].concat();
        let (mut net, mut mover) = (Net::warm_with(&links, Default::default()), Mover::default());
        let mut pair = Pair::a_to_b().with(|request| request.grade.shielded = shielded);
        let waiting = net.ask(&pair).unwrap();
        net.kill(dead, DiskFate::Empty);
        net.wait(4 * SECOND);
        relocate(&mut net, &mut mover, &pair.request.slave, B, R1);
        pair.request.slave_node = R1;
        net.collect(&pair, &waiting).unwrap();
    }
}

#[test]
fn a_lost_reply_and_a_crash_of_the_new_home_lose_no_key() {
    let (mut net, mut mover, moved) = (Net::warm(), Mover::default(), Pair::new(0, A, R1));
    let waiting = net.ask(&Pair::a_to_b()).unwrap();
    relocate(&mut net, &mut mover, "slave-0", B, R1);
    for disk in [DiskFate::Kept, DiskFate::Empty] {
        assert!(net.collect_with(&moved, &waiting, Delivery::Broken).is_none());
        net.wait(SECOND);
        net.restart(&[R1], disk);
        net.wait(3 * SECOND);
    }
    net.collect_within(5 * SECOND, &moved, &waiting);
}

#[test]
fn a_call_that_waits_while_its_slave_moves_on_is_not_told_that_the_key_is_gone() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
    let waiting = net.ask(&pair).unwrap();
    relocate(&mut net, &mut mover, "slave-0", B, R1);
    relocate(&mut net, &mut mover, "slave-0", R1, R2);
    assert_eq!(refusal(&net.collect(&Pair::new(0, A, R1), &waiting)), Some(Refusal::CatchingUp));
    net.collect(&Pair::new(0, A, R2), &waiting).unwrap();
}

#[test]
fn a_slave_that_loses_a_reply_at_each_home_has_its_time_to_ask_again_at_the_second() {
    let (mut net, mut mover, pair, moved) =
        (Net::warm(), Mover::default(), Pair::a_to_b(), Pair::new(0, A, A));
    let waiting = net.ask(&pair).unwrap();
    net.collect_with(&pair, &waiting, Delivery::Unread);
    relocate(&mut net, &mut mover, "slave-0", B, A);
    for delivery in [Delivery::Unread, Delivery::Whole] {
        net.wait(2500 * MILLISECOND);
        assert!(net.collect_with(&moved, &waiting, delivery).is_none_or(|reply| reply.is_ok()));
    }
    net.wait(5 * SECOND);
    assert!(!is_on_a_disk(&net, &waiting));
}

#[test]
fn an_unread_reply_at_the_old_home_does_not_end_a_key_that_the_new_home_has_asked_for() {
    let (mut net, mut mover, pair, moved) =
        (Net::warm(), Mover::default(), Pair::a_to_b(), Pair::new(0, A, R1));
    let waiting = net.ask(&pair).unwrap();
    net.collect_with(&pair, &waiting, Delivery::Unread);
    relocate(&mut net, &mut mover, "slave-0", B, R1);
    net.wait(2 * SECOND);
    net.collect_with(&moved, &waiting, Delivery::Unread);
    net.wait(2 * SECOND);
    net.restart(&[R1], DiskFate::Empty);
    net.collect_within(5 * SECOND, &moved, &waiting);
    net.wait(5 * SECOND);
    assert!(!is_on_a_disk(&net, &waiting));
}

#[test]
fn a_slave_that_comes_back_has_not_moved_on_from_a_key_that_it_asked_for_elsewhere() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
    let waiting = net.ask(&pair).unwrap();
    net.collect_with(&pair, &waiting, Delivery::Unread);
    net.rekey(&pair);
    relocate(&mut net, &mut mover, "slave-0", B, R1);
    net.wait(60 * SECOND);
    net.collect_with(&Pair::new(0, A, R1), &waiting, Delivery::Unread);
    relocate(&mut net, &mut mover, "slave-0", R1, B);
    net.rekey(&pair);
    net.wait(2 * SECOND);
    net.collect(&pair, &waiting).expect("it was asked for two seconds ago");
}

#[test]
fn keys_wait_for_a_silent_holder_and_are_gone_once_it_is_retired() {
    let (mut net, mut mover, moved) = (Net::warm(), Mover::default(), Pair::new(0, A, R1));
    let [first, second] = [(); 2].map(|()| net.ask(&Pair::new(0, A, A)).unwrap());
    assert_eq!(net.world().node(A).unwrap().testimony("slave-0", A).sole_copies, 2);
    let cut_off = net.begin(Fault::Partition(Partition::of(vec![A])));
    relocate(&mut net, &mut mover, "slave-0", A, R1);
    assert_eq!(refusal(&net.collect(&moved, &first)), Some(Refusal::PeerUnreachable));
    net.end(cut_off);
    net.within(10 * SECOND, |net| net.collect(&moved, &first).is_ok());

    net.kill(A, DiskFate::Empty);
    retire(&mut net, A);
    assert_eq!(net.collect(&moved, &second).unwrap_err(), Denied::NotFound);
}

/// Each holder lacks the key when it is asked, but never both at once.
#[test]
fn a_key_that_passes_from_one_holder_to_the_other_while_it_is_sought_is_not_called_unknown() {
    let (mut net, mut mover, moved) = (Net::warm(), Mover::default(), Pair::new(0, A, R1));
    let [resident, neighbour] = [A, B].map(|node| Pair::new(1 + node.0 as u32, node, R1));
    [Pair::new(9, A, B), resident, neighbour].iter().for_each(|pair| _ = net.rekey(pair));
    net.wait(SECOND);
    let old_disk = net.back_up();
    // No key of this size has been bound ahead.
    let waiting = net.ask(&Pair::a_to_b().with(|request| request.key_bytes = 48)).unwrap();
    relocate(&mut net, &mut mover, "slave-0", B, R1);
    let source_is_down = net.kill(A, DiskFate::Kept);
    net.restart(&[B], old_disk);
    net.wait(SECOND);
    assert_eq!(refusal(&net.collect(&moved, &waiting)), Some(Refusal::PeerUnreachable));
    net.end(source_is_down);
    net.within(SECOND, |net| net.disk_holds(B, waiting.keys[0].1.expose()));
    let old_home_is_paused = net.begin(Fault::Pause(B));
    net.restart(&[A], old_disk);
    net.wait(200 * MILLISECOND);
    assert_eq!(refusal(&net.collect(&moved, &waiting)), Some(Refusal::PeerUnreachable));
    net.end(old_home_is_paused);
    net.within(5 * SECOND, |net| net.collect(&moved, &waiting).is_ok());
}

#[test]
fn a_moved_slave_is_soon_told_of_a_key_that_went_with_both_disks() {
    let (mut net, mut mover, moved) = (Net::warm(), Mover::default(), Pair::new(0, A, R1));
    let waiting = net.ask(&Pair::a_to_b()).unwrap();
    relocate(&mut net, &mut mover, "slave-0", B, R1);
    net.restart(&[A, B], DiskFate::Empty);
    net.wait(3 * SECOND);
    net.within(2 * SECOND, |net| net.collect(&moved, &waiting).err() == Some(Denied::NotFound));
}

#[test]
fn only_the_slaves_own_signed_home_is_sent_its_key() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
    let waiting = net.ask(&pair).unwrap();
    let start = net.sent.len();

    // Another slave has moved from the same node.
    relocate(&mut net, &mut mover, "slave-1", B, R1);
    let other = Pair::new(0, A, R1).with(|request| request.slave = "slave-1".into());
    assert_eq!(net.collect(&other, &waiting).unwrap_err(), Denied::WrongPair);

    // Only R2 says that the slave lives there.
    let mut lie = Mover::default();
    lie.relocate(&pair.request.slave, B, R2);
    tell(&mut net, &lie, &[R2]);
    assert!(refusal(&net.collect(&Pair::new(0, A, R2), &waiting)).is_some());

    // The name has a new holder.
    mover.relocate(&pair.request.slave, B, R3);
    mover.enrol_again("slave-0");
    tell(&mut net, &mover, &EVERY_NODE);
    assert_eq!(net.collect(&Pair::new(0, A, R3), &waiting).unwrap_err(), Denied::NotFound);

    let mut messages = net.sent[start..].iter().flat_map(|sent| sent.packet.messages());
    assert!(!messages.any(|message| matches!(message, Message::Restoring(RestoringMessage::Restore(..)))));
}

/// R1 saw no bind under A's last lease, so it does not know how high the pair's IDs have got.
#[test]
fn a_moved_slave_gets_no_lower_id_when_the_masters_node_restarts_without_witnesses() {
    for has_bound_since in [false, true] {
        let (mut net, mut mover) = (Net::warm(), Mover::default());
        let (moved, resident) = (Pair::new(0, A, R1), Pair::new(1, A, R1));
        net.rekey(&resident);
        run_ahead(&mut net, A);
        let last = net.rekey(&Pair::a_to_b()).keys[0].0;
        relocate(&mut net, &mut mover, "slave-0", B, R1);
        if has_bound_since {
            net.rekey(&resident);
        }
        let cut_off = net.begin(Fault::Partition(Partition::of(vec![A, R1])));
        net.restart(&[A], DiskFate::Empty);
        net.wait(4 * SECOND);
        for pair in [&resident, &moved] {
            assert_eq!(refusal(&net.ask(pair)), Some(Refusal::CatchingUp));
        }
        net.end(cut_off);
        net.wait(5 * SECOND);
        assert!(net.rekey(&moved).keys[0].0 > last);
    }
}

/// A no longer knows that the slave has left R1.
#[test]
fn a_node_that_is_restored_to_before_a_move_issues_no_lower_id() {
    for (has_heard, has_bound_since) in [(true, false), (false, true)] {
        let (mut net, mut mover) = (Net::warm(), Mover::default());
        let (unmoved, resident) = (Pair::new(0, A, R1), Pair::new(1, A, R1));
        net.rekey(&unmoved);
        let old_disk = net.back_up();
        net.wait(MILLISECOND);
        mover.relocate(&"slave-0".into(), R1, B);
        tell(&mut net, &mover, if has_heard { &[A, R1, B] } else { &[A, B] });
        if has_bound_since {
            net.rekey(&resident);
        }
        run_ahead(&mut net, A);
        let last = net.rekey(&Pair::a_to_b()).keys[0].0;

        let cut_off = net.begin(Fault::Partition(Partition::of(vec![A, R1])));
        let behind = net.begin(Fault::OldSettings { node: A, has_old_map: false });
        net.restart(&[A], old_disk);
        for _ in 0..40 {
            net.wait(100 * MILLISECOND);
            assert!(net.ask(&unmoved).iter().all(|served| served.keys[0].0 > last), "the ID went back");
        }
        net.end(behind);
        net.end(cut_off);
        net.within(SECOND, |net| net.try_rekey(&resident).is_ok());
    }
}

#[test]
fn nor_does_it_from_a_former_home_that_never_heard_of_the_move() {
    let ids_rise = |told: &[NodeId]| {
        let (mut net, mut mover, unmoved) = (Net::warm(), Mover::default(), Pair::new(0, A, R1));
        net.rekey(&unmoved);
        let old_disk = net.back_up();
        net.wait(MILLISECOND);
        mover.relocate(&"slave-0".into(), R1, B);
        tell(&mut net, &mover, told);
        run_ahead(&mut net, A);
        let last = net.rekey(&Pair::a_to_b()).keys[0].0;

        net.begin(Fault::Partition(Partition::of(vec![A, R1])));
        net.begin(Fault::OldSettings { node: A, has_old_map: false });
        net.restart(&[A], old_disk);
        (0..40).all(|_| {
            net.wait(100 * MILLISECOND);
            // The checker is not told of this call.
            let reply = net.call(A, Request::Issue(unmoved.request.clone()), Delivery::Whole).unwrap();
            reply.iter().all(|served| served.keys[0].0 > last)
        })
    };
    assert!(ids_rise(&[A, R1, B]));
    assert!(ids_rise(&[A, B]));
}

#[test]
fn a_standby_that_hears_of_a_move_first_does_not_let_its_partner_issue() {
    let (mut net, mut mover, moved) = (Net::warm(), Mover::default(), Pair::new(0, R1, B));
    net.world().add_standby(R1);
    run_ahead(&mut net, A);
    net.rekey(&Pair::a_to_b());
    mover.relocate(&moved.request.master, A, R1);
    tell(&mut net, &mover, &[A, B]);
    mover.settle(net.world(), "master-0", false, |_| true).unwrap();

    let standby = net.world().resolve(R1, Which::Standby);
    mover.tell(net.world(), standby);
    assert_eq!(refusal(&ask_machine(&mut net, standby, &moved)), Some(Refusal::CatchingUp));
    tell(&mut net, &mover, &[R1]);
    net.wait(100 * MILLISECOND);
    ask_machine(&mut net, standby, &moved).unwrap();
}

#[test]
fn a_slave_that_asks_again_at_its_masters_node_does_not_bring_the_key_back() {
    let (mut net, mut mover, mut pair) = (Net::warm(), Mover::default(), Pair::new(0, B, A));
    net.rekey_for(SECOND, &pair);
    let waiting = net.ask(&pair).unwrap();
    relocate(&mut net, &mut mover, "slave-0", A, B);
    pair.request.slave_node = B;
    net.collect(&pair, &waiting).unwrap();
    // The old home has yet to hear that the key is finished.
    for _ in 0..5 {
        net.wait(10 * MILLISECOND);
        assert_eq!(net.collect(&pair, &waiting).unwrap_err(), Denied::NotFound);
    }
    net.wait(5 * SECOND);
    assert!(!is_on_a_disk(&net, &waiting));
}

#[test]
fn an_old_disk_gives_up_a_key_whose_other_end_is_retired_as_a_possible_repeat() {
    for (application, gone, stays) in [("master-0", A, B), ("slave-0", B, A)] {
        let (mut net, mut mover, mut pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
        let waiting = net.ask(&pair).unwrap();
        relocate(&mut net, &mut mover, application, gone, R2);
        pair.request.slave_node = if gone == B { R2 } else { B };
        net.wait(3 * SECOND);
        net.kill(gone, DiskFate::Empty);
        retire(&mut net, gone);
        let old = net.back_up();
        net.wait(10 * SECOND);
        net.restart(&[stays], old);
        net.wait(3 * SECOND);
        assert!(net.collect_within(5 * SECOND, &pair, &waiting).possible_repeat);
    }
}

/// The operator reaches only the original, which knows nothing of its copy's lease.
#[test]
fn a_move_takes_no_ceiling_from_an_original_that_its_copy_has_outdone() {
    let (mut net, mut mover, mut pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
    net.rekey_for(SECOND, &pair);
    let cut = net.begin(Fault::Cut(A, Cut::OriginalFromEveryone));
    let copy = net.begin(Fault::SecondCopy { node: A, copy_is_left: false });
    net.wait(SECOND);
    let call = net.world().call_copy(A, Request::Issue(pair.request.clone()), Delivery::Whole);
    let last = net.finish_asking(&pair, call).unwrap().unwrap();
    net.end(copy);
    mover.relocate(&"master-0".into(), A, R1);
    tell(&mut net, &mover, &EVERY_NODE);
    let unwitnessed = mover.settle(net.world(), "master-0", false, |machine| machine.node == A);
    assert!(matches!(unwitnessed, Err(Unsettled::SilentWitnesses(_))), "{unwitnessed:?}");
    assert_eq!(mover.settle(net.world(), "master-0", false, |_| true), Err(Unsettled::MayBeIssuing));
    net.end(cut);
    net.within(10 * SECOND, |net| mover.settle(net.world(), "master-0", false, |_| true).is_ok());
    tell(&mut net, &mover, &EVERY_NODE);
    pair.node = R1;
    assert!(net.rekey(&pair).keys[0].0 > last.keys[0].0);
}
