//! A full link leaves a device's key where it is (L1491), and still sees whether the device works.

use keybraid_core::{AlarmKind, Limits, SECOND};
use keybraid_model::LinkFault;
use keybraid_sim::world::{DiskFate, Fault};

use crate::net::*;
use crate::{ONE_LINK, is_dry};

/// One satellite pass of 1 Mbit, and its mean rate if one comes every three hours.
const PASS_BYTES: u64 = 125_000;
const PASS_KBPS: f64 = 0.093;

fn drawn(net: &Net) -> u64 {
    net.device_keys.values().map(|key| key.len() as u64).sum()
}

/// What the node has drawn, and has neither kept nor used.
fn lost(net: &mut Net) -> u64 {
    let link = net.link(A, R1);
    drawn(net) - link.reserve_bytes - link.working_bytes - link.sent_bytes - link.received_bytes
}

/// A device that makes nothing, and holds one pass.
fn after_a_pass() -> Net {
    let mut net = Net::cold_on(&[(A, R1, PASS_KBPS)]);
    net.world().device_habits(0).large_store_bytes = Some(5 * PASS_BYTES);
    let _for_good = net.break_link(A, R1, LinkFault::Cut);
    net.world().load_devices(0, PASS_BYTES);
    net
}

/// A link that is full within 30 s, on a device with room for hours.
fn roomy() -> Net {
    let mut net = Net::cold(ONE_LINK, Limits { reserve_s: 10, ..Limits::default() });
    net.world().device_habits(0).large_store_bytes = Some(10_000 * BYTES_PER_S);
    net
}

fn was_ever_dry(net: &Net) -> bool {
    net.was_raised(AlarmKind::NoKey, about_link(A, R1))
}

#[test]
fn an_idle_link_leaves_a_pass_in_its_device_and_applications_get_it_later() {
    let mut net = after_a_pass();
    net.wait(900 * SECOND);
    net.world().load_devices(0, PASS_BYTES);
    net.wait(900 * SECOND);
    assert!(lost(&mut net) < PASS_BYTES / 50, "{} bytes are lost", lost(&mut net));

    let (pair, mut keys) = (Pair::new(0, A, R1).with(|it| it.count = 16), 0);
    for _ in 0..2000 {
        keys += net.try_rekey(&pair).map_or(0, |served| served.keys.len() as u64);
        net.wait(SECOND);
    }
    assert!(keys * 32 > 2 * PASS_BYTES * 9 / 10, "only {keys} keys");
}

#[test]
fn key_that_is_on_its_way_counts_against_the_room() {
    let mut net = after_a_pass();
    net.world().device_habits(0).far_delay = 3 * SECOND;
    net.wait(300 * SECOND);
    assert!(net.link(A, R1).full);
    assert!(lost(&mut net) < PASS_BYTES / 50, "{} bytes are lost", lost(&mut net));
}

#[test]
fn a_reserve_that_is_out_of_reach_for_a_while_is_not_drawn_a_second_time() {
    let mut net = Net::cold(THREE_PATHS, Limits::default());
    let _for_good = net.break_link(A, R1, LinkFault::Cut);
    net.world().device_habits(0).large_store_bytes = Some(100 << 20);
    net.world().load_devices(0, 20 << 20);
    net.within(900 * SECOND, |net| net.link(A, R1).reserve_bytes > 2395 * BYTES_PER_S);
    let before = net.link(A, R1).intake_bytes;
    let pauses = [R2, R3, R4, B].map(|node| net.begin(Fault::Pause(node)));
    net.wait(20 * SECOND);
    pauses.into_iter().for_each(|pause| net.end(pause));
    net.wait(10 * SECOND);
    let taken = net.link(A, R1).intake_bytes - before;
    assert!((30 * BYTES_PER_S..80 * BYTES_PER_S).contains(&taken), "{taken}");
}

#[test]
fn a_full_link_takes_a_hundredth_of_what_a_roomy_device_makes_and_sees_a_cut_at_once() {
    let mut net = roomy();
    net.wait(60 * SECOND);
    let before = drawn(&net);
    net.wait(600 * SECOND);
    assert!(drawn(&net) - before <= 6 * BYTES_PER_S, "{}", drawn(&net) - before);
    assert!(!was_ever_dry(&net));

    let cut = net.break_link(A, R1, LinkFault::Cut);
    net.within(7 * SECOND, |net| is_dry(net));
    let before = drawn(&net);
    net.wait(600 * SECOND);
    assert!(is_dry(&net) && drawn(&net) == before, "the backlog is kept");
    net.end(cut);
    net.within(4 * SECOND, |net| !is_dry(net));
}

#[test]
fn a_full_link_sees_that_its_far_device_has_failed() {
    let mut net = roomy();
    net.wait(60 * SECOND);
    net.world().device_habits(0).far_end_refuses = true;
    net.within(9 * SECOND, |net| is_dry(net));
    net.world().device_habits(0).far_end_refuses = false;
    net.within(4 * SECOND, |net| !is_dry(net));
}

#[test]
fn a_full_link_raises_no_false_alarm_whatever_its_rate_and_its_devices_count() {
    for kbps in [PASS_KBPS, 1.0, 20.0] {
        let limit = (kbps * 125.0 * 2400.0) as u64;
        for (has_no_count, counts_up_to, store) in [
            (false, None, 10 * limit),
            (false, None, limit / 100),
            (false, Some(0), 10 * limit),
            (false, Some(2000), 10 * limit),
            (true, None, 10 * limit),
        ] {
            let mut net = Net::cold_on(&[(A, R1, kbps)]);
            let habits = net.world().device_habits(0);
            (habits.has_no_count, habits.counts_up_to, habits.large_store_bytes) =
                (has_no_count, counts_up_to, Some(store));
            net.world().load_devices(0, limit);
            net.wait(900 * SECOND);
            let before = drawn(&net);
            net.alarms.clear();
            net.wait(900 * SECOND);
            let case = format!("{kbps} {has_no_count} {counts_up_to:?} {store}");
            assert!(net.link(A, R1).full && !was_ever_dry(&net) && !is_dry(&net), "{case}");
            assert!(drawn(&net) - before < limit / 10, "{case}: {}", drawn(&net) - before);
        }
    }
}

#[test]
fn what_must_be_discarded_is_counted_unless_the_device_would_have_dropped_it() {
    let mut uncounted = after_a_pass();
    uncounted.world().device_habits(0).has_no_count = true;
    let mut aged = Net::cold(ONE_LINK, Limits { reserve_age_s: 30, ..Limits::default() });
    for net in [&mut uncounted, &mut aged] {
        net.wait(1800 * SECOND);
        let link = net.link(A, R1);
        let held = link.reserve_bytes + link.working_bytes + link.sent_bytes + link.received_bytes;
        assert!(link.unkept_bytes > 0);
        assert_eq!(link.unkept_bytes, link.intake_bytes - held);
    }

    let mut overflowing = Net::cold(ONE_LINK, Limits { reserve_s: 10, ..Limits::default() });
    overflowing.wait(400 * SECOND);
    let before = overflowing.link(A, R1);
    overflowing.wait(100 * SECOND);
    let after = overflowing.link(A, R1);
    assert!(after.intake_bytes > before.intake_bytes && after.unkept_bytes == before.unkept_bytes);
}

#[test]
fn a_restart_costs_a_pass_little() {
    let mut net = Net::cold_on(&[(A, R1, PASS_KBPS), (R1, R2, 20.0), (R2, R3, 20.0), (R3, A, 20.0)]);
    net.world().device_habits(0).large_store_bytes = Some(5 * PASS_BYTES);
    let _for_good = net.break_link(A, R1, LinkFault::Cut);
    net.world().load_devices(0, PASS_BYTES);
    net.wait(300 * SECOND);
    net.restart(&[A], DiskFate::Kept);
    net.wait(300 * SECOND);
    let link = net.link(A, R1);
    assert!(link.full && link.intake_bytes < PASS_BYTES / 25, "{link:?}");
}

/// L1747. Key that never left memory is in no doubt.
#[test]
fn witnesses_that_restart_together_cost_only_the_reserve_and_that_is_counted() {
    for apart in [0, SECOND / 10, 2 * SECOND] {
        let mut net = Net::cold(THREE_PATHS, Limits { reserve_s: 100, ..Limits::default() });
        net.world().device_habits(0).large_store_bytes = Some(100 << 20);
        net.world().load_devices(0, 20 << 20);
        net.within(200 * SECOND, |net| net.link(A, R1).full);
        let kills = [R2, R3, R4, B].map(|node| net.kill(node, DiskFate::Kept));
        net.wait(25 * SECOND);
        let before = net.link(A, R1);
        for kill in kills {
            net.end(kill);
            net.wait(apart);
        }
        net.wait(10 * SECOND);
        let after = net.link(A, R1);
        let used = after.sent_bytes + after.received_bytes;
        assert_eq!(after.unkept_bytes, after.intake_bytes - used - after.reserve_bytes - after.working_bytes);
        let gone = after.unkept_bytes - before.unkept_bytes;
        let reserve = before.reserve_bytes;
        assert!((reserve..reserve + 10 * BYTES_PER_S).contains(&gone), "{apart}: {before:?} {after:?}");
        keybraid_bugs::open_bug("L2273", "the reserve went", || assert!(gone < reserve, "the reserve went"));
    }
}

/// L2590. After a restart, the link has no session either, and tries for one with seeds.
#[test]
fn a_pass_stays_in_its_device_while_the_far_one_is_down_and_each_loss_is_counted() {
    for (outage_s, loses_secrets) in [(15, false), (1800, false), (1800, true)] {
        let mut net = Net::cold_on(&[(A, R1, PASS_KBPS)]);
        net.world().device_habits(0).large_store_bytes = Some(5 * PASS_BYTES);
        let _for_good = net.break_link(A, R1, LinkFault::Cut);
        net.world().load_devices(0, 1000);
        net.wait(10 * SECOND);
        net.world().device_habits(0).far_end_refuses = true;
        if loses_secrets {
            net.restart(&[R1], DiskFate::Empty);
        }
        let before = drawn(&net);
        net.world().load_devices(0, PASS_BYTES);
        net.wait(outage_s * SECOND);
        assert!(
            drawn(&net) - before < PASS_BYTES / 5,
            "{} bytes were drawn in {outage_s} s",
            drawn(&net) - before
        );

        net.world().device_habits(0).far_end_refuses = false;
        net.within(60 * SECOND, |net| net.pool_bytes(A, R1) > PASS_BYTES / 10);
        net.wait(60 * SECOND);
        // Each block also spends a few bytes on its digest.
        let (lost, counted) = (lost(&mut net), net.link(A, R1).unkept_bytes);
        assert!(
            (lost.saturating_sub(1000)..=lost).contains(&counted) && counted > 0,
            "{counted} of {lost} are counted"
        );
    }
}

/// P3745. The far end takes 120 ms for 256 bits, where the link's rate allows 128.
#[test]
fn a_slow_far_device_with_a_backlog_gives_the_links_rate() {
    let mut net = Net::cold_on(&[(A, R1, 2.0)]);
    let habits = net.world().device_habits(0);
    (habits.large_store_bytes, habits.far_time_per_byte) = (Some(1 << 20), 120_000 / 32);
    habits.slow_draw_bytes = Some(1024);
    net.world().load_devices(0, 20_000 * 32);
    net.wait(70 * SECOND);
    let before = net.link(A, R1).intake_bytes;
    let (until, pair) = (net.now() + 600 * SECOND, Pair::new(0, A, R1).with(|it| it.count = 8));
    while net.now() < until {
        let _ = net.try_rekey(&pair);
        net.wait(SECOND);
    }
    let share = (net.link(A, R1).intake_bytes - before) * 100 / (600 * 250);
    assert!(share >= 90, "the link kept {share}% of its rate");
}

/// S3861 and L3862. After an empty disk the link tries with seeds.
#[test]
fn a_doubtful_far_device_costs_four_times_the_links_rate_whichever_end_restarts() {
    for (node, disk) in [(A, DiskFate::Kept), (R1, DiskFate::Kept), (R1, DiskFate::Empty)] {
        let mut net = Net::cold(ONE_LINK, Limits::default());
        net.wait(5 * SECOND);
        let habits = net.world().device_habits(0);
        (habits.large_store_bytes, habits.slow_draw_bytes) = (Some(100 << 20), Some(16 << 10));
        (habits.far_end_is_doubtful, habits.far_delay) = (true, 5 * SECOND / 2);
        net.world().load_devices(0, 20 << 20);
        net.wait(20 * SECOND);
        net.restart(&[node], disk);
        let before = drawn(&net);
        net.wait(200 * SECOND);
        let tenths = 10 * (drawn(&net) - before) / (200 * BYTES_PER_S);
        assert!((30..50).contains(&tenths), "{node:?} {disk:?}: it drew {tenths} tenths of its rate");

        net.world().device_habits(0).far_end_is_doubtful = false;
        let before = net.link(A, R1).intake_bytes;
        net.within(20 * SECOND, |net| net.link(A, R1).intake_bytes > before);
    }
}

/// S4101. The near device serves twice the link's rate, so a flush must fill most of the time between two tries.
#[test]
fn a_slow_near_device_gains_on_a_backlog_that_the_far_one_may_lack() {
    let mut net = Net::cold(ONE_LINK, Limits::default());
    net.wait(5 * SECOND);
    let habits = net.world().device_habits(0);
    (habits.large_store_bytes, habits.slow_draw_bytes) = (Some(100 << 20), Some(BYTES_PER_S as u32));
    (habits.far_end_is_doubtful, habits.far_delay) = (true, 5 * SECOND / 2);
    net.world().load_devices(0, 20 << 20);
    let before = drawn(&net);
    net.wait(200 * SECOND);
    let tenths = 10 * (drawn(&net) - before) / (200 * BYTES_PER_S);
    assert!(tenths >= 15, "it drew {tenths} tenths of its rate");

    net.world().device_habits(0).far_end_is_doubtful = false;
    let before = net.link(A, R1).intake_bytes;
    net.within(60 * SECOND, |net| net.link(A, R1).intake_bytes > before);
}
