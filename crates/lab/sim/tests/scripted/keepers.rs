//! What a lone machine has acknowledged outlives its disk: keys between its own applications, and its masters' tokens.

mod deposits;
mod given_up;
mod older_deeds;
mod refused;
mod unheard;

use std::collections::BTreeMap;

use keybraid_core::wire::{Claim, Message, RelayMessage};
use keybraid_core::{
    AlarmKind, AlarmSubject, AuditEvent, Denied, Limits, MILLISECOND, NodeId, Refusal, SECOND, Secret, Served,
};
use keybraid_model::LinkFault;
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Crash, Delivery, DiskFate, Fault};

use crate::moves::relocate;
use crate::net::*;

const KEEPERS: [NodeId; 2] = [R1, R2];

fn within_a() -> Pair {
    Pair::new(0, A, A)
}

fn with_token(pair: Pair) -> Pair {
    pair.with(|request| (request.retry, request.count) = (Some([7; 16]), 3))
}

/// An empty disk, one from long before the keys, and one that is too recent for the witnesses to notice.
fn after_each_lost_disk(pair: &Pair, check: impl Fn(&mut Net, &Served)) {
    for age in [None, Some(10 * SECOND), Some(0)] {
        let mut net = Net::warm();
        net.rekey_for(SECOND, &pair.clone().with(|request| request.retry = None));
        let disk = age.map_or(DiskFate::Empty, |_| net.back_up());
        net.wait(age.unwrap_or(0));
        let keys = net.ask(pair).unwrap();
        net.restart(&[A], disk);
        check(&mut net, &keys);
    }
}

/// The first answer that is no refusal.
fn retry(net: &mut Net, pair: &Pair) -> Served {
    let mut reply = Err(Denied::NotFound);
    net.within(5 * SECOND, |net| {
        reply = net.ask(pair);
        refusal(&reply).is_none()
    });
    reply.unwrap()
}

#[test]
fn a_key_between_two_applications_of_one_node_survives_its_disk() {
    for shielded in [false, true] {
        let pair = within_a().with(|request| request.grade.shielded = shielded);
        after_each_lost_disk(&pair, |net, keys| {
            assert!(net.collect_within(5 * SECOND, &pair, keys).possible_repeat);
            net.wait(SECOND);
            assert_eq!(net.collect(&pair, keys).unwrap_err(), Denied::NotFound);
        });
    }
}

#[test]
fn no_other_disk_has_the_key_and_its_pads_go_with_it() {
    let (mut net, pair) = (Net::warm(), within_a());
    let keys = net.ask(&pair).unwrap();
    let key = keys.keys[0].1.expose();
    assert!(!keys.single_path && EVERY_NODE[1..].iter().all(|node| !net.disk_holds(*node, key)));
    net.collect(&pair, &keys).unwrap();
    net.wait(5 * SECOND);
    net.restart(&[A], DiskFate::Empty);
    net.wait(5 * SECOND);
    assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound);
}

#[test]
fn the_disks_of_the_node_and_its_keepers_may_be_lost_in_turn() {
    let (mut net, pair) = (Net::warm(), with_token(within_a()));
    let keys = net.ask(&pair).unwrap();
    for node in [R1, R2, A, R2, A] {
        net.restart(&[node], DiskFate::Empty);
        net.wait(10 * SECOND);
    }
    assert_eq!(net.ask(&pair).unwrap().keys, keys.keys);
    net.collect(&pair, &keys).unwrap();
}

#[test]
fn a_key_is_not_called_unknown_while_a_keeper_is_down() {
    for keeper in KEEPERS {
        let (mut net, pair) = (Net::warm(), within_a());
        let keys = net.ask(&pair).unwrap();
        let down = net.kill(keeper, DiskFate::Kept);
        net.restart(&[A], DiskFate::Empty);
        net.wait(10 * SECOND);
        net.rekey(&pair);
        assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::CatchingUp));
        net.end(down);
        net.collect_within(5 * SECOND, &pair, &keys);
    }
}

#[test]
fn a_key_that_was_read_under_a_token_is_closed_to_others_after_a_lost_disk() {
    let (mut net, pair) = (Net::warm(), with_token(within_a()));
    let keys = net.rekey(&pair);
    net.wait(SECOND);
    net.restart(&[A], DiskFate::Empty);
    net.collect_within(5 * SECOND, &pair, &keys);
    assert_eq!(net.collect(&within_a(), &keys).unwrap_err(), Denied::NotFound);
}

#[test]
fn a_slave_that_has_moved_gets_the_key_after_its_old_home_has_lost_its_disk() {
    for home in [R1, B] {
        let (mut net, pair, mut mover) = (Net::warm(), within_a(), Mover::default());
        let keys = net.ask(&pair).unwrap();
        relocate(&mut net, &mut mover, &pair.request.slave, A, home);
        net.restart(&[A], DiskFate::Empty);
        let moved = Pair::new(0, A, home);
        net.within(5 * SECOND, |net| {
            net.collect(&moved, &keys).inspect_err(|it| assert_ne!(*it, Denied::NotFound)).is_ok()
        });
    }
}

#[test]
fn a_keeper_that_loses_power_at_any_point_of_a_call_costs_no_rekey() {
    for after in (0..12).map(|step| step * MILLISECOND / 2) {
        let (mut net, pair) = (Net::warm(), within_a());
        net.rekey_for(SECOND, &pair);
        let call = net.begin_asking(&pair);
        net.wait(after);
        net.begin(Fault::Kill(R1, Crash { silent: true, ..Crash::default() }));
        let keys = net.finish_asking(&pair, call).unwrap().expect("another neighbour keeps the pad");
        net.collect(&pair, &keys).unwrap();
        (0..5).for_each(|_| _ = net.rekey(&pair));
    }
}

#[test]
fn with_one_neighbour_the_key_is_marked_or_refused() {
    let mut net = Net::warm_with(&[(A, R1), (R1, R2), (R2, R3), (R3, R1)], Limits::default());
    let refusing = Pair::new(1, A, A).with(|request| request.refuse_single_path = true);
    let shielded = Pair::new(2, A, A).with(|request| request.grade.shielded = true);
    for pair in [refusing, shielded] {
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Shortage));
    }
    let keys = net.ask(&within_a()).unwrap();
    assert!(keys.single_path);
    net.restart(&[A], DiskFate::Empty);
    assert!(net.collect_within(5 * SECOND, &within_a(), &keys).single_path);
}

#[test]
fn a_node_with_no_link_or_with_a_standby_in_step_needs_no_keeper() {
    let mut unlinked = Net::warm_with(&[(R1, R2), (R2, R3), (R3, R1)], Limits::default());
    let mut covered = Net::warm();
    covered.world().add_standby(A);
    covered.wait(5 * SECOND);
    covered.begin(Fault::Partition(keybraid_sim::world::Partition::of(vec![A])));
    for net in [&mut unlinked, &mut covered] {
        let sent = net.sent.len();
        net.rekey_for(SECOND, &within_a().with(|request| request.grade.shielded = true));
        assert_eq!(net.pad_used_since(sent), 0);
    }
}

#[test]
fn a_masters_retry_gets_the_same_keys_after_its_node_has_lost_its_disk() {
    for pair in [Pair::a_to_b(), within_a()].map(with_token) {
        after_each_lost_disk(&pair, |net, keys| {
            assert_eq!(retry(net, &pair).keys, keys.keys);
            net.restart(&[A], DiskFate::Kept);
            assert_eq!(retry(net, &pair).keys, keys.keys);
            net.collect_within(SECOND, &pair, keys);
        });
    }
}

#[test]
fn a_pairs_later_call_waits_behind_one_whose_token_is_being_stored() {
    let (mut net, plain) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(2 * SECOND, &plain);
    net.begin(Fault::SlowDisk { node: B, sync_time: 30 * MILLISECOND });
    let tokened = plain.clone().with(|request| request.retry = Some([7; 16]));
    let calls = [&tokened, &plain].map(|pair| (pair, net.begin_asking(pair)));
    let [first, second] = calls.map(|(pair, call)| net.finish_asking(pair, call).unwrap().unwrap());
    assert!(first.keys[0].0 < second.keys[0].0);
    net.collect(&tokened, &first).unwrap();
    net.collect(&plain, &second).unwrap();
}

#[test]
fn status_comes_to_count_keys_for_a_pair_at_one_node() {
    for links in [THREE_PATHS, &[(A, R1), (R1, R2)], &[(R1, R2)]] {
        let (mut net, pair) = (Net::warm_with(links, Limits::default()), within_a());
        net.within(5 * SECOND, |net| {
            net.world().ask_status(A, &pair.request);
            net.world().node(A).unwrap().stock_bytes(A, pair.request.grade) >= 32
        });
        net.rekey(&pair);
    }
}

/// A ring through `A`, which also has the spur `R4` on a link of this rate.
fn with_spur(kbps: f64) -> Net {
    let mut net =
        Net::cold_on(&[(A, R1, 20.0), (A, R2, 20.0), (R1, R3, 20.0), (R2, R3, 20.0), (A, R4, kbps)]);
    net.wait(10 * SECOND);
    net
}

fn lose_disk_and_devices_key(net: &mut Net) {
    let down = net.begin(Fault::DevicesDown);
    net.restart(&[A], DiskFate::Empty);
    net.end(down);
}

#[test]
fn a_spur_holds_up_no_call_of_a_shielded_pair_after_a_lost_disk() {
    let (mut net, pair) = (with_spur(10.0), within_a().with(|request| request.grade.shielded = true));
    let finished = net.rekey(&pair);
    let pair = with_token(pair);
    let keys = net.ask(&pair).unwrap();
    net.wait(5 * SECOND);
    net.restart(&[A], DiskFate::Empty);
    assert_eq!(retry(&mut net, &pair).keys, keys.keys);
    net.rekey(&pair.clone().with(|request| request.retry = Some([8; 16])));
    assert_eq!(net.collect(&pair, &finished).unwrap_err(), Denied::NotFound);
}

#[test]
fn a_spur_whose_link_is_dry_holds_up_calls_with_a_token_only_for_a_while() {
    let (mut net, pair) = (with_spur(10.0), with_token(within_a()));
    net.break_link(A, R4, LinkFault::Cut);
    lose_disk_and_devices_key(&mut net);
    net.within(15 * SECOND, |net| net.try_rekey(&pair).is_ok());
}

#[test]
fn a_retry_waits_for_keepers_whose_links_come_back_late() {
    let (mut net, pair) = (with_spur(10.0), with_token(within_a()));
    let keys = net.ask(&pair).unwrap();
    let cuts = [R1, R2, R4].map(|neighbour| net.break_link(A, neighbour, LinkFault::Cut));
    lose_disk_and_devices_key(&mut net);
    for _ in 0..100 {
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));
    }
    cuts.into_iter().for_each(|cut| net.end(cut));
    assert_eq!(retry(&mut net, &pair).keys, keys.keys);
}

#[test]
fn a_neighbour_with_one_path_marks_no_key_while_two_others_have_two() {
    let spur = with_spur(40.0);
    let ring = [(A, R1, 20.0), (A, R2, 20.0), (R1, R3, 20.0), (R2, R3, 20.0)];
    let mut cut_off = Net::cold_on(&[&ring[..], &[(A, R4, 40.0), (R4, R3, 20.0)]].concat());
    cut_off.break_link(R4, R3, LinkFault::Cut);
    cut_off.wait(10 * SECOND);
    for mut net in [spur, cut_off] {
        for _ in 0..50 {
            assert!(!net.rekey(&within_a()).single_path);
            net.wait(200 * MILLISECOND);
        }
    }
}

#[test]
fn one_neighbours_slow_disk_costs_no_rekey() {
    for (links, has_spare) in [(&[(A, R1), (A, R2), (R1, R3), (R2, R3)][..], false), (THREE_PATHS, true)] {
        for sync_ms in [60, 70, 100, 300] {
            let (mut net, pair) = (Net::warm_with(links, Limits::default()), within_a());
            net.rekey_for(3 * SECOND, &pair);
            net.begin(Fault::SlowDisk { node: R1, sync_time: sync_ms * MILLISECOND });
            for _ in 0..30 {
                let mut calls = [(); 3].map(|()| {
                    net.wait(45 * MILLISECOND);
                    net.begin_asking(&pair)
                });
                // One that starts again is answered after those that came later.
                net.wait(DEADLINE);
                calls.sort_by_key(|call| Some(net.answers[call].as_ref()?.as_ref().ok()?.keys[0].0));
                for call in calls {
                    let keys = net.finish_asking(&pair, call).unwrap().expect("its own node is sound");
                    assert!(!keys.single_path || !has_spare && sync_ms > 60, "{sync_ms} ms");
                    net.collect(&pair, &keys).unwrap();
                }
            }
        }
    }
}

#[test]
fn a_pair_that_needs_two_pads_waits_for_a_slow_keeper() {
    let mut net = Net::warm_with(&[(A, R1), (A, R2), (R1, R3), (R2, R3)], Limits::default());
    let pair = within_a().with(|request| request.refuse_single_path = true);
    net.rekey_for(3 * SECOND, &pair);
    net.begin(Fault::SlowDisk { node: R1, sync_time: 70 * MILLISECOND });
    net.rekey_for(3 * SECOND, &pair);
}

#[test]
fn calls_that_a_slow_disk_refused_do_not_fill_the_quota() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 16, ..Limits::default() });
    let call =
        |number| Pair::a_to_b().with(|request| (request.retry, request.count) = (Some([number; 16]), 8));
    net.rekey_for(2 * SECOND, &Pair::a_to_b());
    let slow = net.begin(Fault::SlowDisk { node: A, sync_time: 220 * MILLISECOND });
    for number in 0..120 {
        assert!(refusal(&net.ask(&call(number))).is_some());
        net.wait(300 * MILLISECOND);
    }
    net.end(slow);
    net.wait(SECOND);
    let retried = net.ask(&call(119)).unwrap();
    net.wait(15 * SECOND);
    net.rekey(&call(120));
    net.collect(&call(119), &retried).unwrap();
    net.restart(&[A], DiskFate::Kept);
    net.wait(SECOND);
    net.rekey(&call(0));
}

#[test]
fn an_old_disk_does_not_bring_back_a_key_that_was_read() {
    for pair in [within_a(), with_token(within_a())] {
        let mut net = Net::warm();
        let keys = net.ask(&pair).unwrap();
        net.wait(SECOND);
        let disk = net.back_up();
        net.collect(&pair, &keys).unwrap();
        net.wait(10 * SECOND);
        let down = KEEPERS.map(|keeper| net.kill(keeper, DiskFate::Kept));
        net.restart(&[A], disk);
        net.wait(SECOND);
        // The recorder still has the deed of a key that was read under a token.
        let denied = pair.request.retry.map_or(Denied::Refused(Refusal::CatchingUp), |_| Denied::NotFound);
        assert_eq!(net.collect(&within_a(), &keys).unwrap_err(), denied);
        down.into_iter().for_each(|fault| net.end(fault));
        net.wait(5 * SECOND);
        assert_eq!(net.collect(&within_a(), &keys).unwrap_err(), Denied::NotFound);
    }
}

/// Both pads of a shielded key cross every link of a ring, and the links never have enough for both at once.
#[test]
fn a_call_that_lacks_one_pad_does_not_waste_the_other() {
    let mut net = Net::cold_on(&[(A, R1, 30.0), (R1, R2, 60.0), (R2, R3, 50.0), (R3, A, 20.0)]);
    let pair = within_a().with(|request| (request.grade.shielded, request.key_bytes) = (true, 1024));
    let mut served = 0;
    while net.now() < 40 * SECOND {
        served += u32::from(net.try_rekey(&pair).is_ok());
        net.wait(20 * MILLISECOND);
    }
    // The slowest link has made enough for 48.
    assert!(served >= 24, "only {served} keys");
}

#[test]
fn the_trail_names_the_key_whose_pads_are_sent_again() {
    for (wiped, sender) in [(A, R1), (R1, A)] {
        let mut net = Net::warm();
        let keys = net.ask(&within_a()).unwrap();
        // A keeper is not told what its pad is for.
        let pad = net.pads_of(&keys).into_iter().find(|(stock, _)| stock.destination == sender);
        let untagged = pad.map_or(keys.keys[0].0.untagged(), |(_, id)| id);
        net.world().trail(sender.into());
        net.restart(&[wiped], DiskFate::Empty);
        net.wait(10 * SECOND);
        let trail = net.world().trail(sender.into());
        assert!(trail.iter().any(|entry| entry.event == AuditEvent::Resent && entry.id == untagged));
    }
}

#[test]
fn the_pads_of_keys_that_were_sent_give_way_after_a_lost_disk() {
    for wiped in [R1, A] {
        let (mut net, batch) = (Net::warm(), within_a().with(|request| request.count = 16));
        for _ in 0..200 {
            let keys = net.ask(&batch).unwrap();
            net.collect_with(&batch, &keys, Delivery::Unconfirmed).unwrap().unwrap();
            net.wait(SECOND);
        }
        net.restart(&[wiped], DiskFate::Empty);
        let start = net.sent.len();
        net.wait(60 * SECOND);
        let mut essential = BTreeMap::new();
        for message in net.sent[start..].iter().flat_map(|sent| sent.packet.messages()) {
            if let Message::Relay(RelayMessage::Book(booking)) = message
                && booking.claim == Claim::Essential
            {
                essential.insert(booking.ticket, booking.bytes);
            }
        }
        // Each keeper has 102,400 bytes of pads.
        let bytes: u32 = essential.into_values().sum();
        assert!(bytes < 20_000, "{bytes} bytes went at any price");
        net.within(600 * SECOND, |net| {
            [A, R1, R2].into_iter().all(|node| net.status(node).owed_nodes.is_empty())
        });
    }
}

#[test]
fn shortage_is_raised_for_a_refused_call_and_not_for_a_refused_pad() {
    for is_refused in [false, true] {
        let mut net = Net::cold_on(&[(A, R1, 20.0), (A, R2, 20.0)]);
        net.break_link(A, R2, LinkFault::Cut);
        net.wait(10 * SECOND);
        let pair = within_a().with(|request| request.refuse_single_path = is_refused);
        for _ in 0..20 {
            assert_eq!(refusal(&net.try_rekey(&pair)), is_refused.then_some(Refusal::Shortage));
            net.wait(200 * MILLISECOND);
        }
        let is_raised = |node| net.was_raised(AlarmKind::Shortage, AlarmSubject::Node(node));
        assert_eq!(KEEPERS.into_iter().any(is_raised), is_refused);
    }
}

/// Flips a bit of these bytes on the node's disk.
fn alter(net: &mut Net, node: NodeId, bytes: &[u8]) {
    let down = net.kill(node, DiskFate::Kept);
    let find = |value: &Secret| value.expose().windows(bytes.len()).position(|run| run == bytes);
    let (name, at) =
        net.world().disk(node).iter().find_map(|(name, value)| Some((name.clone(), find(value)?))).unwrap();
    net.world().record_mut(node.into(), &name).unwrap().expose_mut()[at] ^= 1;
    net.end(down);
}

#[test]
fn a_keeper_that_alters_its_pad_or_a_recorder_its_deed_gives_no_pair_different_keys() {
    for (shielded, is_recorder) in [(true, false), (false, false), (true, true), (false, true)] {
        let (mut net, pair) = (Net::warm(), within_a().with(|request| request.grade.shielded = shielded));
        let keys = net.ask(&pair).unwrap();
        let (recorder, wrap) = net.wrap_of(&keys).unwrap();
        net.wait(SECOND);
        let (stock, pad) = wrap.pads[0];
        let down = net.kill(A, DiskFate::Empty);
        match is_recorder {
            true => alter(&mut net, recorder, &wrap.text[20..]),
            false => {
                let bytes = keybraid_sim::search::key_on_disk(net.world(), stock, pad).unwrap();
                alter(&mut net, stock.destination, &bytes[4..])
            }
        }
        net.end(down);
        net.wait(10 * SECOND);
        let reply = net.call(A, pair.collection(&keys), Delivery::Whole).unwrap();
        // The keepers' deposits are still as they were made.
        assert_eq!(reply.map(|it| it.keys), if is_recorder { Ok(keys.keys) } else { Err(Denied::NotFound) });
        // The checker takes an altered deed that goes back to its recorder for a second use of its pads.
        is_recorder.then(|| std::mem::forget(net));
    }
}
