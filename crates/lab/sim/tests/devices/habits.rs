//! Devices that repeat keys under other names, count their IDs, hang, hold little or go dry unseen.

use keybraid_core::wire::{LinkMessage, Message};
use keybraid_core::{Alarm, AlarmKind, Limits, MILLISECOND, NodeId, SECOND};
use keybraid_model::LinkFault;
use keybraid_sim::world::{DiskFate, Fault};

use crate::net::*;
use crate::{ONE_LINK, is_dry};

const TWO_LINKS: &[(NodeId, NodeId)] = &[(A, R1), (A, R2)];

/// The part of its rate, in percent, that A's link to `far` takes in over the next 30 s.
fn percent_taken(net: &mut Net, far: NodeId) -> u64 {
    let before = net.link(A, far).intake_bytes;
    net.wait(30 * SECOND);
    100 * (net.link(A, far).intake_bytes - before) / (30 * BYTES_PER_S)
}

/// The checker would see a key go into a second block, here and in the next two.
#[test]
fn a_device_that_gets_another_number_has_its_repeats_left_out() {
    let mut net = Net::cold(ONE_LINK, Limits::default());
    net.world().device_habits(0).repeats_keys = true;
    net.wait(10 * SECOND);
    net.world().device_habits(0).number = 1;
    assert!(percent_taken(&mut net, R1) >= 90);
}

#[test]
fn devices_that_go_to_another_relay_have_their_repeats_left_out() {
    let mut net = Net::cold(TWO_LINKS, Limits::default());
    net.world().device_habits(0).repeats_keys = true;
    net.wait(10 * SECOND);
    [A, R1].into_iter().for_each(|node| _ = net.begin(Fault::Retire { link: 0, node }));
    net.restart(&[A], DiskFate::Kept);
    net.world().move_devices(0, 1);
    net.wait(5 * SECOND);
    assert!(percent_taken(&mut net, R2) >= 90);
}

#[test]
fn an_end_with_an_empty_disk_hides_nothing_under_a_key_that_comes_again() {
    for emptied in [A, R1] {
        let mut net = Net::cold(ONE_LINK, Limits::default());
        net.world().device_habits(0).repeats_keys = true;
        net.wait(20 * SECOND);
        net.restart(&[emptied], DiskFate::Empty);
        net.within(3 * SECOND, |net| net.link(emptied, if emptied == A { R1 } else { A }).intake_bytes > 0);
        assert!(percent_taken(&mut net, R1) >= 90, "the fresh keys beside the repeats are kept");
    }
}

/// Found by the fault search: the follower waited for that digest for good, and took no seed.
#[test]
fn a_link_comes_back_after_its_leader_lost_its_disk_between_naming_a_block_and_offering_it() {
    let mut net = Net::warm_with(ONE_LINK, Limits::default());
    let is_recorded = |message: &Message| matches!(message, Message::Link(LinkMessage::Recorded(_)));
    net.sent.clear();
    while !net.sent.last().is_some_and(|sent| sent.packet.messages().iter().any(is_recorded)) {
        assert!(net.step(30 * SECOND));
    }
    net.restart(&[A], DiskFate::Empty);
    net.within(3 * SECOND, |net| net.link(A, R1).intake_bytes > 0);
}

#[test]
fn two_devices_that_count_their_ids_alike_raise_an_alarm_until_each_has_a_series() {
    let mut net = Net::cold(TWO_LINKS, Limits::default());
    (0..2).for_each(|link| net.world().device_habits(link).counts_ids = true);
    let is_raised =
        |net: &mut Net| net.status(A).alarms.iter().any(|alarm| alarm.kind == AlarmKind::RepeatedIds);
    net.within(20 * SECOND, is_raised);

    (0..2).for_each(|link| net.world().device_habits(link).series = 1 + link as u64);
    net.within(60 * SECOND, |net| !is_raised(net));
    assert!(percent_taken(&mut net, R1) >= 90 && percent_taken(&mut net, R2) >= 90);
}

#[test]
fn a_device_whose_far_end_hangs_holds_up_no_other() {
    let mut net = Net::cold(ONE_LINK, Limits::default());
    net.world().device_habits(0).has_hung_twin = true;
    net.within(3 * SECOND, |net| net.link(A, R1).intake_bytes > 0);
    for _ in 0..15 {
        let before = net.link(A, R1).intake_bytes;
        net.within(2500 * MILLISECOND, |net| net.link(A, R1).intake_bytes > before);
    }
    net.within(45 * SECOND, |net| is_dry(net));
}

#[test]
fn small_stores_at_both_ends_give_the_whole_rate_and_do_again_after_a_stall() {
    let mut net = Net::cold(ONE_LINK, Limits::default());
    net.world().device_habits(0).small_store_bytes = Some(BYTES_PER_S * 3 / 5);
    net.wait(10 * SECOND);
    assert!(percent_taken(&mut net, R1) >= 90);
    let pause = net.begin(Fault::Pause(R1));
    net.wait(1500 * MILLISECOND);
    net.end(pause);
    assert!(percent_taken(&mut net, R1) >= 90);
}

#[test]
fn a_small_store_at_only_the_far_end_gives_the_whole_rate_and_does_again_after_a_stall() {
    for holds_backlog in [false, true] {
        let mut net = Net::cold(ONE_LINK, Limits::default());
        let habits = net.world().device_habits(0);
        (habits.far_store_bytes, habits.far_end_holds_backlog) = (Some(BYTES_PER_S * 3 / 5), holds_backlog);
        net.wait(10 * SECOND);
        assert!(percent_taken(&mut net, R1) >= 90);
        for node in [R1, A] {
            let kill = net.kill(node, DiskFate::Kept);
            net.wait(20 * SECOND);
            net.end(kill);
            net.wait(5 * SECOND);
            assert!(percent_taken(&mut net, R1) >= 90, "{holds_backlog} {node:?}");
        }
    }
}

#[test]
fn a_small_far_store_holds_back_no_other_device() {
    let mut net = Net::cold(ONE_LINK, Limits::default());
    let habits = net.world().device_habits(0);
    (habits.has_dry_twin, habits.twin_far_store_bytes) = (true, Some(100));
    net.wait(10 * SECOND);
    assert!(percent_taken(&mut net, R1) >= 90);
}

#[test]
fn a_backlog_that_the_far_device_has_lost_is_thrown_away() {
    for far_disk in [DiskFate::Kept, DiskFate::Empty] {
        let mut net = Net::cold(ONE_LINK, Limits::default());
        net.world().device_habits(0).far_delay = 2 * SECOND;
        net.wait(10 * SECOND);
        let kill = net.kill(R1, far_disk);
        net.wait(250 * SECOND);
        net.world().empty_far_device(0);
        net.end(kill);
        net.within(25 * SECOND, |net| net.link(R1, A).intake_bytes > 0);
        net.world().device_habits(0).far_delay = 0;
        assert!(percent_taken(&mut net, R1) >= 90, "{far_disk:?}");
    }
}

#[test]
fn a_slow_device_is_soon_back_after_its_far_end_has_denied_every_key_for_a_while() {
    let mut net = Net::cold(ONE_LINK, Limits::default());
    net.world().device_habits(0).slow_draw_bytes = Some(BYTES_PER_S as u32 * 3 / 4);
    net.wait(10 * SECOND);
    let kill = net.kill(R1, DiskFate::Kept);
    net.wait(250 * SECOND);
    net.end(kill);
    net.within(10 * SECOND, |net| net.link(R1, A).intake_bytes > 0);
    let habits = net.world().device_habits(0);
    (habits.far_end_lacks, habits.far_delay) = (true, 2500 * MILLISECOND);
    net.wait(20 * SECOND);
    let habits = net.world().device_habits(0);
    (habits.far_end_lacks, habits.far_delay) = (false, 0);
    let before = net.link(R1, A).intake_bytes;
    net.within(9 * SECOND, |net| net.link(R1, A).intake_bytes > before);
}

#[test]
fn a_far_device_that_only_fails_for_a_while_costs_no_backlog() {
    let mut net = Net::cold(ONE_LINK, Limits { reserve_s: 10, ..Limits::default() });
    net.wait(400 * SECOND);
    let drawn = |net: &Net| net.device_keys.values().map(|key| key.len() as u64).sum::<u64>();
    let before = drawn(&net);
    net.world().device_habits(0).far_end_refuses = true;
    net.rekey(&Pair::new(0, A, R1).with(|it| it.count = 128));
    net.wait(10 * SECOND);
    assert!((1..100 * BYTES_PER_S).contains(&(drawn(&net) - before)), "{}", drawn(&net) - before);
}

#[test]
fn a_device_is_drawn_from_while_its_far_end_fetches_the_last_block() {
    let mut net = Net::cold(ONE_LINK, Limits::default());
    net.world().device_habits(0).far_delay = 5 * SECOND;
    net.within(20 * SECOND, |net| net.link(A, R1).intake_bytes > 0);
    net.wait(100 * MILLISECOND);
    let drawn = net.device_keys.len();
    net.wait(3 * SECOND);
    assert!(net.device_keys.len() > drawn);
}

#[test]
fn an_eavesdropper_that_only_the_followers_device_reports_raises_the_alarm() {
    let mut net = Net::warm_with(ONE_LINK, Limits::default());
    net.world().device_habits(0).only_far_end_alarms = true;
    let alarm = Alarm { kind: AlarmKind::Eavesdropping, about: about_link(A, R1) };
    let tap = net.break_link(A, R1, LinkFault::Eavesdrop);
    net.within(5 * SECOND, |net| net.status(R1).alarms.contains(&alarm));
    net.end(tap);
    net.within(5 * SECOND, |net| !net.status(R1).alarms.contains(&alarm));
}

#[test]
fn a_cut_raises_an_alarm_although_the_device_has_a_backlog() {
    let mut net = Net::cold(ONE_LINK, Limits { reserve_s: 10, ..Limits::default() });
    net.wait(400 * SECOND);
    assert!(net.link(A, R1).full && !net.was_raised(AlarmKind::NoKey, about_link(A, R1)));
    let cut = net.break_link(A, R1, LinkFault::Cut);
    net.within(10 * SECOND, |net| is_dry(net));
    for _ in 0..50 {
        net.wait(200 * MILLISECOND);
        assert!(is_dry(&net), "key from the backlog does not clear it");
    }
    net.end(cut);
    net.within(5 * SECOND, |net| !is_dry(net));
}

#[test]
fn what_a_device_makes_is_told_from_the_backlog_that_a_rush_draws_on() {
    let mut net = Net::cold(ONE_LINK, Limits { reserve_s: 10, ..Limits::default() });
    net.wait(200 * SECOND);
    let (before, pair) = (net.link(A, R1), Pair::new(0, A, R1).with(|it| it.count = 16));
    for _ in 0..200 {
        net.rekey(&pair);
        net.wait(100 * MILLISECOND);
    }
    let after = net.link(A, R1);
    let percent = |bytes: u64| 100 * bytes / (20 * BYTES_PER_S);
    assert!(percent(after.intake_bytes - before.intake_bytes) > 150);
    let made = percent(after.made_bytes.unwrap() - before.made_bytes.unwrap());
    assert!((90..=115).contains(&made), "{made}");
}

#[test]
fn a_count_that_is_seldom_refreshed_hides_no_cut_and_raises_no_alarm_in_a_rush() {
    let mut net = Net::cold(ONE_LINK, Limits { reserve_s: 10, ..Limits::default() });
    net.world().device_habits(0).recounts_every = 10 * SECOND;
    net.wait(400 * SECOND);
    let (before, pair) = (net.link(A, R1), Pair::new(0, A, R1).with(|it| it.count = 16));
    for _ in 0..400 {
        net.rekey(&pair);
        net.wait(100 * MILLISECOND);
    }
    net.wait(20 * SECOND);
    let made = net.link(A, R1).made_bytes.unwrap() - before.made_bytes.unwrap();
    assert!((80..=125).contains(&(100 * made / (60 * BYTES_PER_S))), "{made}");
    assert!(!net.was_raised(AlarmKind::NoKey, about_link(A, R1)));

    let cut = net.break_link(A, R1, LinkFault::Cut);
    net.within(35 * SECOND, |net| is_dry(net));
    for _ in 0..150 {
        net.wait(200 * MILLISECOND);
        assert!(is_dry(&net), "key from the backlog does not clear it");
    }
    net.end(cut);
    net.within(15 * SECOND, |net| !is_dry(net));
}
