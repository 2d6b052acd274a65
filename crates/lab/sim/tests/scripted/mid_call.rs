//! `A` fails between two steps of a call with a token. Its recovery node is `R4`.

mod old_disks;
mod order;

use keybraid_core::wire::{AFTER_0_4, MachineMessage, Packet, RecorderMessage};
use keybraid_core::{AlarmKind, AlarmSubject, Denied, Limits, MILLISECOND, Micros, NodeId, SECOND, Served};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Crash, Cut, Delivery, DiskFate, Fault, FaultId, Partition, Request, Which};

use crate::net::*;
use crate::recovery::estates::set_protocol;

const HEIR: NodeId = R4;
const NAMES: [&str; 3] = ["master-0", "master-1", "slave-1"];

/// Out of `A`, and within it.
fn pairs() -> [Pair; 2] {
    [Pair::a_to_b(), Pair::new(1, A, A)]
}

fn with_token(pair: &Pair) -> Pair {
    pair.clone().with(|it| it.retry = Some([7; 16]))
}

fn recovered(pair: &Pair) -> Pair {
    let slave_node = if pair.request.slave_node == A { HEIR } else { pair.request.slave_node };
    Pair { node: HEIR, ..pair.clone().with(|it| it.slave_node = slave_node) }
}

/// Every other node is 4 ms from `A` and back, so its stocks are far.
fn far() -> Net {
    let at_km = |node| [if node == A.index() { 400.0 } else { 0.0 }, 0.0];
    let mut net = Net::cold_at(THREE_PATHS, Limits::default(), at_km);
    net.wait(20 * SECOND);
    net
}

fn guard(net: &mut Net) -> Mover {
    let mut mover = Mover::default();
    NAMES.iter().for_each(|name| mover.give_refuge(&(*name).into(), A, Some(HEIR)));
    mover.tell_all(net.world());
    net.wait(2 * SECOND);
    mover
}

fn bring_back(net: &mut Net, mover: &mut Mover) {
    NAMES.iter().for_each(|name| mover.bring_back(&(*name).into()));
    mover.tell_all(net.world());
    net.wait(10 * MILLISECOND);
    NAMES.iter().for_each(|name| mover.settle(net.world(), name, false, |_| true).unwrap());
    mover.tell_all(net.world());
}

fn power_cut() -> Fault {
    Fault::Kill(A, Crash { silent: true, ..Crash::default() })
}

/// Nobody reads the reply.
fn call_active_machine(net: &mut Net, pair: &Pair) {
    let active = net.world().resolve(A, Which::Active);
    net.world().call_machine(active, Request::Issue(pair.request.clone()), Delivery::Whole);
}

/// The first answer that is no refusal.
#[track_caller]
fn retry(net: &mut Net, pair: &Pair) -> Reply {
    let mut reply = Err(Denied::NotFound);
    net.within(10 * SECOND, |net| {
        let id = net.begin_asking(pair);
        net.wait(DEADLINE);
        // The checker needs to know where keys were bound that it has not seen issued.
        let origin = net.answers[&id].iter().flatten().find_map(|it| it.keys[0].0.origin());
        let mut first = pair.clone();
        if pair.node == HEIR && origin.is_some_and(|(node, _)| node == A) {
            (first.node, first.request.slave_node) = (A, pairs()[pair.number as usize].request.slave_node);
        }
        reply = net.finish_asking(&first, id).unwrap();
        refusal(&reply).is_none()
    });
    reply
}

/// The standby is cut off, a call comes, and the active machine dies. Returns those faults, and what a retry then gets.
fn lose_machines_in_turn(net: &mut Net, pair: &Pair) -> ([FaultId; 2], Served) {
    net.rekey_for(5 * SECOND, pair);
    net.rekey(pair);
    let cut = net.begin(Fault::Cut(A, Cut::Everyone).at(Which::Standby));
    call_active_machine(net, &with_token(pair));
    net.wait(20 * MILLISECOND);
    let death = net.begin(power_cut().at(Which::Active));
    net.wait(5 * SECOND);
    ([cut, death], retry(net, &recovered(&with_token(pair))).unwrap())
}

/// K612.
#[test]
fn a_standby_issues_no_key_that_a_retry_has_had_at_the_recovery_node() {
    for pair in pairs() {
        let mut net = far();
        net.world().add_standby(A);
        guard(&mut net);
        let ([cut, _], keys) = lose_machines_in_turn(&mut net, &pair);
        net.end(cut);
        net.wait(3 * SECOND);
        let other = Pair::new(7, A, B).with(|it| it.count = 8);
        for _ in 0..20 {
            let served = retry(&mut net, &other).unwrap();
            assert!(served.keys.iter().all(|(_, key)| *key != keys.keys[0].1), "two pairs have one key");
        }
        net.collect_within(SECOND, &recovered(&pair), &keys);
    }
}

/// L613.
#[test]
fn a_site_returns_with_every_key_that_a_retry_has_had_at_the_recovery_node() {
    for pair in pairs() {
        let mut net = far();
        net.world().add_standby(A);
        let mut mover = guard(&mut net);
        let (faults, keys) = lose_machines_in_turn(&mut net, &pair);
        let blackout = net.begin(power_cut());
        faults.into_iter().chain([blackout]).for_each(|fault| net.end(fault));
        net.wait(5 * SECOND);
        bring_back(&mut net, &mut mover);
        net.collect_within(SECOND, &pair, &keys);
    }
}

/// `A` loses power and its disk when only the first part of a batch's deeds has reached its recorder.
fn half_recorded(pair: &Pair) -> (Net, Pair, FaultId) {
    let (mut net, batch) = (Net::warm(), pair.clone().with(|it| it.count = 128));
    guard(&mut net);
    for _ in 0..4 {
        net.rekey(&batch);
        net.wait(3 * SECOND);
    }
    let (recorder, until) = (net.recorder(A).unwrap(), net.now() + DEADLINE);
    call_active_machine(&mut net, &with_token(&batch));
    let confirms = |sent: &Sent| {
        sent.from == recorder && matches!(sent.packet, Packet::Machine(MachineMessage::Recorder(_)))
    };
    let before = net.sent.len();
    // Only a batch within the site waits for that.
    while pair.request.slave_node == A && !net.sent[before..].iter().any(confirms) {
        assert!(net.step(until), "the recorder confirms the run");
    }
    let (cut, seen) = (net.begin(Fault::Cut(recorder, Cut::Inbound)), net.sent.len());
    let has_deeds = |sent: &Sent| sent.from == A && !sent.packet.deeds().is_empty();
    net.within(DEADLINE, |net| net.sent[seen..].iter().any(has_deeds));
    let death = net.begin(Fault::Kill(A, Crash { silent: true, disk: DiskFate::Empty, ..Crash::default() }));
    net.end(cut);
    let lost = Vec::from_iter(net.sent.drain(seen..).filter(|it| (it.from, it.to) == (A, recorder)));
    let first_part = lost.iter().position(has_deeds).unwrap();
    assert!(lost[first_part].packet.deeds().len() < 128);
    lost.into_iter().take(first_part + 1).for_each(|it| net.world().inject(A, recorder, it.bytes));
    net.wait(SECOND);
    (net, with_token(&batch), death)
}

#[track_caller]
fn assert_served_once(net: &mut Net, call: &Pair) {
    let keys = retry(net, call).expect("the call is valid");
    assert_eq!(retry(net, call).unwrap().keys, keys.keys);
    net.collect_within(10 * SECOND, call, &keys);
}

/// W603.
#[test]
fn a_batch_that_was_half_recorded_is_served_at_the_recovery_node() {
    for pair in pairs() {
        let (mut net, call, _) = half_recorded(&pair);
        net.wait(5 * SECOND);
        assert_served_once(&mut net, &recovered(&call));
    }
}

#[test]
fn a_batch_that_was_half_recorded_is_served_at_home() {
    for pair in pairs() {
        let (mut net, call, death) = half_recorded(&pair);
        net.end(death);
        assert_served_once(&mut net, &call);
    }
}

#[test]
fn a_batch_that_was_half_collected_gets_no_new_keys() {
    for (pair, disk) in pairs().iter().flat_map(|it| [(it, DiskFate::Kept), (it, DiskFate::Empty)]) {
        let (mut net, call) = (Net::warm(), with_token(pair).with(|it| it.count = 4));
        guard(&mut net);
        let mut first = net.ask(&call).unwrap();
        first.keys.truncate(2);
        net.collect(pair, &first).unwrap();
        net.wait(10 * SECOND);
        let recorder = net.recorder(A).unwrap();
        net.restart(&[recorder], DiskFate::Kept);
        net.wait(5 * SECOND);
        net.restart(&[A], disk);
        net.wait(10 * SECOND);
        assert_eq!(retry(&mut net, &call).unwrap_err(), Denied::NotFound);
        net.begin(power_cut());
        net.wait(5 * SECOND);
        assert_eq!(retry(&mut net, &recovered(&call)).unwrap_err(), Denied::NotFound);
    }
}

#[track_caller]
fn assert_gets_no_keys(net: &mut Net, call: &Pair) {
    for _ in 0..10 {
        assert!(net.ask(call).is_err(), "the retry got a second set of keys");
        net.wait(SECOND);
    }
}

const KEY_RECORD: u8 = 5;
/// The last protocol under which a key with a token has such a record.
pub const WITH_OWN_RECORDS: u32 = AFTER_0_4 - 1;

/// W906. Both disks are left with what release 0.3.0 would have stored.
#[test]
fn nor_does_one_of_release_0_3_0_whose_collected_keys_have_no_deed() {
    for (pair, is_recovered) in pairs().iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut net, call) = (Net::warm(), with_token(pair).with(|it| it.count = 4));
        set_protocol(&mut net, WITH_OWN_RECORDS);
        guard(&mut net);
        let mut first = net.ask(&call).unwrap();
        first.keys.truncate(2);
        net.collect(pair, &first).unwrap();
        net.wait(10 * SECOND);
        set_protocol(&mut net, AFTER_0_4);
        let machines = [A, net.recorder(A).unwrap()];
        let outages = machines.map(|node| net.kill(node, DiskFate::Kept));
        for (node, (id, _)) in machines.iter().flat_map(|node| first.keys.iter().map(move |it| (*node, it))) {
            let records = net.world().records_mut(node.into()).unwrap();
            records.retain(|name, _| !name.ends_with(id.untagged().0.as_bytes()));
        }
        for (name, value) in net.world().records_mut(A.into()).unwrap() {
            if name[0] == KEY_RECORD {
                // Each of the last eight fields is a varint, and the first of them is `shows_endings`.
                let mut ends = (0..value.len()).rev().filter(|at| value.expose()[*at] < 0x80);
                let shows_endings = ends.nth(7).unwrap();
                value.expose_mut()[shows_endings] = 0;
            }
        }
        outages.into_iter().for_each(|fault| net.end(fault));
        net.wait(10 * SECOND);
        match is_recovered {
            true => _ = net.begin(power_cut()),
            false => net.restart(&[A], DiskFate::Empty),
        }
        net.wait(5 * SECOND);
        assert_gets_no_keys(&mut net, &if is_recovered { recovered(&call) } else { call });
    }
}

/// W907. Only the slave's node has seen the collection.
#[test]
fn nor_does_one_that_was_collected_while_its_home_went_back_to_before_the_call() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b().with(|it| it.count = 4));
    net.rekey_for(3 * SECOND, &pair);
    net.wait(SECOND);
    let (disk, call) = (net.back_up(), with_token(&pair));
    let mut first = net.ask(&call).unwrap();
    // The witnesses then know that the copy is old.
    net.restart(&[A], DiskFate::Kept);
    net.wait(5 * SECOND);
    let outage = net.kill(A, disk);
    first.keys.truncate(2);
    net.collect(&pair, &first).unwrap();
    net.wait(SECOND);
    let pause = net.begin(Fault::Pause(B));
    net.end(outage);
    net.wait(3 * SECOND);
    net.end(pause);
    net.wait(10 * SECOND);
    net.restart(&[A], DiskFate::Kept);
    assert_gets_no_keys(&mut net, &call);
}

#[test]
fn nor_does_one_whose_other_keys_are_slow_to_come_back() {
    let (mut net, pair) = (Net::warm(), Pair::new(1, A, A));
    let call = with_token(&pair).with(|it| it.count = 4);
    let mut first = net.ask(&call).unwrap();
    let keeper = net.pads_of(&first)[0].0.destination;
    first.keys.truncate(2);
    net.collect(&pair, &first).unwrap();
    net.wait(10 * SECOND);
    let outage = net.kill(keeper, DiskFate::Kept);
    net.restart(&[A], DiskFate::Empty);
    net.wait(10 * SECOND);
    net.end(outage);
    assert_gets_no_keys(&mut net, &call);
}

/// One slow sync has the call refused after it has taken its keys.
fn refuse(net: &mut Net, pair: &Pair) -> Pair {
    net.rekey_for(2 * SECOND, pair);
    let slow = net.begin(Fault::SlowDisk { node: A, sync_time: 220 * MILLISECOND });
    assert!(refusal(&net.ask(&with_token(pair))).is_some());
    net.end(slow);
    net.wait(2 * SECOND);
    assert_eq!(net.status(A).uncollected_keys, 1);
    with_token(pair)
}

/// L600.
#[test]
fn a_site_that_returns_keeps_a_refused_calls_key_that_a_retry_has_had_elsewhere() {
    let cut = Fault::Partition(Partition::of(vec![A]));
    for (pair, fault) in pairs().iter().flat_map(|it| [(it, power_cut()), (it, cut.clone())]) {
        let mut net = Net::warm();
        guard(&mut net);
        let call = recovered(&refuse(&mut net, pair));
        let fault = net.begin(fault);
        net.wait(15 * SECOND);
        let keys = retry(&mut net, &call).unwrap();
        net.end(fault);
        net.wait(30 * SECOND);
        net.collect_within(SECOND, &call, &keys);
    }
}

/// L600. That release's record ends with the promise and two marks.
#[test]
fn so_it_does_if_release_0_3_0_had_withdrawn_that_key() {
    const WITHDRAWN: u8 = 2;
    let mut net = Net::warm();
    set_protocol(&mut net, WITH_OWN_RECORDS);
    guard(&mut net);
    let call = recovered(&refuse(&mut net, &Pair::a_to_b()));
    let outage = net.begin(power_cut());
    set_protocol(&mut net, AFTER_0_4);
    net.wait(15 * SECOND);
    let keys = retry(&mut net, &call).unwrap();
    let id = keys.keys[0].0.untagged();
    let mut records = net.world().records_mut(A.into()).unwrap().iter_mut();
    let (_, value) =
        records.find(|(name, _)| name[0] == KEY_RECORD && name.ends_with(id.0.as_bytes())).unwrap();
    *value = keybraid_core::Secret::concat(&[&value.expose()[..value.len() - 7], &[WITHDRAWN, 1, 0]]);
    net.end(outage);
    net.wait(30 * SECOND);
    net.collect_within(SECOND, &call, &keys);
}

/// L628.
#[test]
fn an_old_disk_keeps_a_refused_calls_key_that_a_retry_has_had_since() {
    let mut net = Net::warm();
    let call = refuse(&mut net, &Pair::a_to_b());
    let old_disk = net.back_up();
    let keys = net.ask(&call).unwrap();
    net.wait(6 * SECOND);
    let outage = net.kill(net.recorder(A).unwrap(), DiskFate::Kept);
    net.restart(&[A], old_disk);
    net.wait(2 * SECOND);
    net.world().take_over(A.into());
    net.wait(2 * SECOND);
    net.end(outage);
    net.wait(30 * SECOND);
    net.collect_within(SECOND, &call, &keys);
}

/// K820. One lost message makes the standby take a copy of several parts, while it is still a member.
#[test]
fn a_standby_has_a_commit_that_was_made_during_its_copy() {
    for after in (19_500..20_700).step_by(100) {
        let (mut net, [pair, local]) = (far(), pairs());
        net.world().add_standby(A);
        net.wait(2 * SECOND);
        for _ in 0..4 {
            net.ask(&local.clone().with(|it| (it.count, it.key_bytes) = (128, 1024))).unwrap();
        }
        net.begin(Fault::SlowDisk { node: A, sync_time: 12 * MILLISECOND });
        net.rekey_for(3 * SECOND, &pair);
        net.rekey(&local);
        let cut = net.begin(Fault::Cut(A, Cut::Partner));
        call_active_machine(&mut net, &local);
        net.wait(MILLISECOND);
        net.end(cut);
        net.wait(after);
        let active = net.world().resolve(A, Which::Active);
        let call = net.world().call_machine(active, Request::Issue(pair.request.clone()), Delivery::Whole);
        let keys = net.finish_asking(&pair, call).unwrap().unwrap();
        net.begin(power_cut().at(Which::Active));
        net.wait(SECOND);
        net.rekey_for(2 * SECOND, &Pair::new(7, A, B));
        net.collect(&pair, &keys).unwrap();
        assert!(!net.was_raised(AlarmKind::RolledBack, AlarmSubject::Node(A)));
    }
}

/// The original sleeps while its copy serves and stops, and wakes with a call waiting. Returns whether IDs rise.
fn wake_after_a_copy(sleep: Micros) -> bool {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(3 * SECOND, &pair);
    let copy = net.begin(Fault::SecondCopy { node: A, copy_is_left: false });
    let cut = net.begin(Fault::Cut(A, Cut::OriginalFromEveryone));
    let pause = net.begin(Fault::Pause(A));
    net.wait(sleep);
    let call = net.world().call_copy(A, Request::Issue(pair.request.clone()), Delivery::Whole);
    let copys = net.finish_asking(&pair, call).unwrap().unwrap();
    [cut, copy].into_iter().for_each(|fault| net.end(fault));
    net.begin_asking(&with_token(&pair));
    net.wait(MILLISECOND);
    net.end(pause);
    net.wait(5 * SECOND);
    retry(&mut net, &with_token(&pair)).unwrap().keys[0].0 > copys.keys[0].0
}

/// W560.
#[test]
fn a_run_that_has_been_replaced_ties_no_key_to_a_token() {
    let do_ids_rise = || [SECOND / 2, SECOND, 2 * SECOND].into_iter().all(wake_after_a_copy);
    assert!(do_ids_rise());
    #[cfg(debug_assertions)]
    {
        keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::TakeUnconfirmed));
        assert!(!do_ids_rise(), "the test stages nothing");
    }
}

/// The same with a standby, a recovery node or both, and for keys within the site. Any machine may serve meanwhile.
#[test]
fn one_second_copy_makes_no_id_fall_under_a_token() {
    assert_eq!((0..64).find(|case| !do_ids_rise_after_a_copy(*case)), None);
    #[cfg(debug_assertions)]
    {
        keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::TakeUnconfirmed));
        assert!(!(0..64).all(do_ids_rise_after_a_copy), "the test stages nothing");
    }
}

fn do_ids_rise_after_a_copy(case: u8) -> bool {
    let [has_standby, is_guarded, is_within, is_paused, is_copy_stopped, is_long] =
        std::array::from_fn(|bit| case >> bit & 1 == 1);
    let (mut net, pair) = (far(), pairs()[usize::from(is_within)].clone());
    if has_standby {
        net.world().add_standby(A);
    }
    let _mover = is_guarded.then(|| guard(&mut net));
    net.wait(3 * SECOND);
    net.rekey_for(2 * SECOND, &pair);
    let original = net.world().resolve(A, Which::Active);
    let at_original = |fault: Fault| fault.at(Which::Side(original.side));
    let copy = net.begin(at_original(Fault::SecondCopy { node: A, copy_is_left: false }));
    let cut = net.begin(at_original(Fault::Cut(A, Cut::OriginalFromEveryone)));
    let pause = is_paused.then(|| net.begin(at_original(Fault::Pause(A))));
    net.wait(if is_long { 2 * SECOND } else { SECOND / 2 });
    let (mut token, mut highest) = (100, None);
    net.within(5 * SECOND, |net| {
        token += 1;
        let other = pair.clone().with(|it| it.retry = Some([token; 16]));
        let request = Request::Issue(other.request.clone());
        let call = match has_standby && token % 2 == 0 {
            true => net.world().call_machine(original.partner(), request, Delivery::Whole),
            false => net.world().call_copy(A, request, Delivery::Whole),
        };
        highest = net.finish_asking(&other, call).and_then(Result::ok).map(|it| it.keys[0].0);
        highest.is_some()
    });
    if is_copy_stopped {
        net.end(copy);
    }
    net.world().call_machine(original, Request::Issue(with_token(&pair).request), Delivery::Whole);
    net.wait(MILLISECOND);
    [cut].into_iter().chain(pause).for_each(|fault| net.end(fault));
    net.wait(2 * SECOND);
    if !is_copy_stopped {
        net.end(copy);
    }
    net.world().restart_replaced();
    net.wait(3 * SECOND);
    Some(retry(&mut net, &with_token(&pair)).unwrap().keys[0].0) > highest
}

/// S1501. A deed with no token goes to the recorder beside its commit. The heir lacks that, and fetches the deed since the
/// recorder has just been replaced.
#[test]
fn an_heir_believes_no_deed_of_a_key_that_it_has_ready() {
    let mut fetches = 0;
    for after in [15, 20, 25, 30, 35].map(|ms| ms * MILLISECOND) {
        let (mut net, pair, next) = (far(), Pair::a_to_b(), Pair::new(7, A, B));
        net.world().add_standby(A);
        guard(&mut net);
        net.rekey_for(5 * SECOND, &pair);
        net.rekey_for(SECOND, &next);
        net.wait(SECOND);
        let active = net.world().resolve(A, Which::Active);
        let recorder = net.world().machine(active).unwrap().status().machine.recorder.unwrap();
        let mute = net.begin(Fault::Cut(recorder, Cut::Outbound));
        call_active_machine(&mut net, &pair);
        net.wait(after);
        let cut = net.begin(Fault::Cut(A, Cut::Partner));
        (0..30).for_each(|_| call_active_machine(&mut net, &pair));
        net.wait(35 * MILLISECOND);
        let since = net.sent.len();
        net.begin(power_cut().at(Which::Side(active.side)));
        [cut, mute].into_iter().for_each(|fault| net.end(fault));
        net.within(5 * SECOND, |net| {
            let call = net.world().call_machine(
                active.partner(),
                Request::Issue(next.request.clone()),
                Delivery::Whole,
            );
            net.finish_asking(&next, call).unwrap().is_ok_and(|keys| net.collect(&next, &keys).is_ok())
        });
        net.rekey_for(SECOND, &next);
        let has_facts = |it: &&Sent| {
            let Packet::Machine(MachineMessage::Recorder(message)) = &it.packet else { return false };
            matches!(&**message, RecorderMessage::Sealed { facts, .. } if !facts.is_empty())
        };
        fetches += net.sent[since..].iter().filter(has_facts).count();
    }
    assert!(fetches > 0, "the test stages nothing");
}
