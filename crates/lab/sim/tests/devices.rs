//! Devices that repeat key, are slow or yield nothing, in virtual time.

#[path = "devices/habits.rs"]
mod habits;
#[allow(dead_code, reason = "the other scripts use the rest")]
#[path = "scripted/net.rs"]
mod net;
#[path = "devices/replaced.rs"]
mod replaced;
#[path = "devices/stored.rs"]
mod stored;

use keybraid_core::{Alarm, AlarmKind, Limits, MILLISECOND, NodeId, SECOND};
use keybraid_model::{DeviceSizes, Link, LinkFault, Network, Node, Scenario};
use keybraid_sim::lab::Lab;
use keybraid_sim::world::{DiskFate, Fault};
use net::*;

const ONE_LINK: &[(NodeId, NodeId)] = &[(A, R1)];

fn is_dry(net: &Net) -> bool {
    net.status(A).alarms.contains(&Alarm { kind: AlarmKind::NoKey, about: about_link(A, R1) })
}

#[test]
fn keys_that_a_device_serves_again_are_left_out_and_the_rest_are_taken() {
    let mut net = Net::cold(ONE_LINK, Limits::default());
    net.world().device_habits(0).repeats_keys = true;
    net.wait(20 * SECOND);
    let taken = net.link(A, R1).intake_bytes;
    assert!((17 * BYTES_PER_S..=20 * BYTES_PER_S).contains(&taken), "{taken}");

    // The checker would see a key go into a second block.
    net.restart(&[A, R1], DiskFate::Kept);
    net.wait(5 * SECOND);
    let retired = [A, R1].map(|node| net.begin(Fault::Retire { link: 0, node }));
    net.restart(&[A, R1], DiskFate::Kept);
    net.wait(SECOND);
    retired.into_iter().for_each(|fault| net.end(fault));
    net.wait(5 * SECOND);
    assert!(net.link(A, R1).intake_bytes > BYTES_PER_S);
}

#[test]
fn a_link_whose_far_device_never_yields_raises_an_alarm_although_it_never_came_up() {
    let mut net = Net::cold(ONE_LINK, Limits::default());
    net.world().device_habits(0).far_end_refuses = true;
    net.within(45 * SECOND, |net| is_dry(net));
    assert!(!net.link(A, R1).usable);
    net.world().device_habits(0).far_end_refuses = false;
    net.within(5 * SECOND, |net| !is_dry(net));
}

#[test]
fn a_link_comes_up_although_its_far_device_takes_seconds_over_a_seed() {
    for far_delay in [3500 * MILLISECOND, 7 * SECOND, 10_500 * MILLISECOND] {
        let mut net = Net::cold(ONE_LINK, Limits::default());
        net.world().device_habits(0).far_delay = far_delay;
        net.within(5 * far_delay, |net| net.link(A, R1).intake_bytes > 0);
    }
}

#[test]
fn one_dry_device_of_two_raises_an_alarm_until_it_is_removed_and_costs_the_other_nothing() {
    let mut net = Net::cold(ONE_LINK, Limits::default());
    net.world().device_habits(0).has_dry_twin = true;
    net.wait(60 * SECOND);
    assert!(is_dry(&net) && net.link(A, R1).intake_bytes > 54 * BYTES_PER_S);
    net.world().device_habits(0).has_dry_twin = false;
    net.within(125 * SECOND, |net| !is_dry(net));
}

/// Its status is the same as that of a small store which is full and is being refilled.
#[test]
fn a_links_supply_is_unknown_while_its_devices_count_has_stopped_below_its_backlog() {
    let mut net = Net::cold(ONE_LINK, Limits { reserve_s: 10, ..Limits::default() });
    net.wait(60 * SECOND);
    assert!(net.link(A, R1).full && !net.link(A, R1).is_supply_unknown);
    net.world().device_habits(0).recounts_every = 1000 * SECOND;
    net.wait(340 * SECOND);
    assert!(net.link(A, R1).full && !net.was_raised(AlarmKind::NoKey, about_link(A, R1)));
    let _cut = net.break_link(A, R1, LinkFault::Cut);
    net.wait(60 * SECOND);
    assert!(net.link(A, R1).is_supply_unknown, "it is called sound a minute after the cut");
    keybraid_bugs::open_bug("W799", "raises no alarm", || assert!(is_dry(&net), "the cut raises no alarm"));
}

/// What one link of this rate has taken in after so many seconds.
fn taken_in(seconds: u64, kbps: f64, devices: Option<DeviceSizes>) -> u64 {
    let nodes = ["a", "b"].map(|name| Node { name: name.into(), ..Node::default() }).into();
    let network = Network {
        name: "fast".into(),
        nodes,
        links: vec![Link::simulated(A, R1, kbps, 0.0)],
        ..Network::default()
    };
    let mut lab = Lab::new(&Scenario { devices, ..Scenario::new(network, 0.0) }, Limits::default());
    while lab.run_until(seconds * SECOND).is_some() {}
    lab.world.node(A).unwrap().status().links[0].intake_bytes
}

#[test]
fn an_empty_pool_fills_at_the_rate_of_a_fast_link() {
    let taken = taken_in(1, 200_000.0, None);
    assert!(taken >= 16 << 20, "only {taken} bytes, which is less than the reserve holds");
}

#[test]
fn a_device_of_small_keys_is_drawn_again_at_once_while_it_has_more() {
    let taken = taken_in(10, 4000.0, Some(DeviceSizes::USUAL));
    assert!(taken >= 4_500_000, "only {taken} bytes of 5,000,000");
}

/// Bugs can be planted only with debug assertions on.
#[cfg(debug_assertions)]
#[test]
fn the_fault_search_catches_a_node_that_forgets_device_keys_or_keeps_those_of_a_device_that_has_left() {
    use keybraid_check::ViolationKind::{PadReused, UnknownPad};
    use keybraid_core::planted::{Bug, plant};
    use keybraid_sim::search::Trial;

    let violations = |seed| Trial::draw(seed).run(None).violations;
    for (bug, kind) in [(Bug::ForgetDeviceKeys, PadReused), (Bug::KeepOldDevicesKey, UnknownPad)] {
        plant(Some(bug));
        let seed = (0..2000).find(|seed| violations(*seed).iter().any(|found| found.kind == kind));
        plant(None);
        assert_eq!(violations(seed.expect("some seed shows the bug")), []);
    }
}
