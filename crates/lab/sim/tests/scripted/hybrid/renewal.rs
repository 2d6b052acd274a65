//! A node's masks are renewed and erased, and no key is lost for that.

use keybraid_core::masks::{Epoch, Masks, epoch_of};
use keybraid_core::{AlarmKind, Denied, Tuning};
use keybraid_sim::world::{Crash, Fault};

use super::*;

/// Makes an epoch last two seconds at least. Returns the masks of its bundle.
pub fn hurry(net: &mut Net) -> Option<Masks> {
    let mut tuning = Tuning::USUAL;
    tuning.set("mask_s", 2.0).unwrap();
    net.world().reconfigure(A, |config| config.limits.tuning = Box::leak(Box::new(tuning)));
    let bundle = net.world().config(A).own_mask.clone();
    net.within(60 * SECOND, |net| first_mask(net) >= 3);
    bundle
}

pub fn first_mask(net: &mut Net) -> Epoch {
    net.world().config(A).own_mask.as_ref().unwrap().first()
}

#[test]
fn a_nodes_mask_gives_a_key_away_only_until_that_is_finished() {
    let (mut net, pair) = (keeping_trails(Net::warm()), large(Pair::new(0, A, A)));
    hurry(&mut net);
    let keys = net.ask(&pair).unwrap();
    let share = |net: &mut Net| {
        let own_mask = net.world().config(A).own_mask.clone();
        Attacker { trusted: &[A], has_pad: true, own_mask }.share_recovered(net, &keys, 1)
    };
    net.wait(20 * SECOND);
    assert_eq!(share(&mut net), 1.0);
    net.collect_within(SECOND, &pair, &keys);
    net.wait(20 * SECOND);
    assert!(share(&mut net) < BY_CHANCE);
}

#[test]
fn a_waiting_key_keeps_its_mask_through_restarts_and_lost_disks() {
    for (disk, is_from_bundle) in [(DiskFate::Kept, false), (DiskFate::Empty, false), (DiskFate::Empty, true)]
    {
        let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
        let bundle = hurry(&mut net);
        let keys = net.ask(&pair).unwrap();
        let epoch = epoch_of(net.wrap_of(&keys).unwrap().1.mask.unwrap());
        net.wait(20 * SECOND);
        let outage = net.kill(A, disk);
        if is_from_bundle {
            net.world().reconfigure(A, |config| config.own_mask = bundle);
        }
        net.end(outage);
        net.wait(20 * SECOND);
        assert_eq!(first_mask(&mut net), epoch);
        net.restart(&[A], DiskFate::Empty);
        net.collect_within(5 * SECOND, &pair, &keys);
        net.within(20 * SECOND, |net| first_mask(net) > epoch);
    }
}

#[test]
fn no_mask_is_erased_while_a_lost_key_waits_for_its_keeper() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
    hurry(&mut net);
    let keys = net.ask(&pair).unwrap();
    let outage = net.kill(net.pads_of(&keys)[0].0.destination, DiskFate::Kept);
    net.wait(5 * SECOND);
    net.restart(&[A], DiskFate::Empty);
    net.wait(30 * SECOND);
    net.end(outage);
    net.collect_within(10 * SECOND, &pair, &keys);
}

#[test]
fn an_old_disk_whose_masks_are_erased_revives_no_finished_key() {
    for is_keeper_away in [false, true] {
        let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
        hurry(&mut net);
        let keys = net.ask(&pair).unwrap();
        let (keeper, backup) = (net.pads_of(&keys)[0].0.destination, net.back_up());
        net.collect_within(SECOND, &pair, &keys);
        net.wait(20 * SECOND);
        let outage = is_keeper_away.then(|| net.kill(keeper, DiskFate::Kept));
        net.restart(&[A], backup);
        for _ in 0..50 {
            assert!(net.collect(&pair, &keys).is_err());
            net.wait(SECOND / 10);
        }
        outage.into_iter().for_each(|outage| net.end(outage));
        let before = first_mask(&mut net);
        net.within(30 * SECOND, |net| first_mask(net) > before + 1);
        assert_eq!(net.collect(&pair, &keys).err(), Some(Denied::NotFound));
    }
}

#[test]
fn a_renewal_that_waits_for_a_silent_neighbour_raises_an_alarm() {
    let mut net = Net::warm();
    hurry(&mut net);
    net.world().reconfigure(A, |config| config.limits.key_lifetime_s = 10);
    let is_raised = |net: &mut Net| net.status(A).alarms.iter().any(|it| it.kind == AlarmKind::OldMask);
    let outage = net.kill(R1, DiskFate::Kept);
    net.wait(5 * SECOND);
    net.restart(&[A], DiskFate::Kept);
    net.wait(600 * SECOND);
    assert!(!is_raised(&mut net));
    net.within(30 * SECOND, is_raised);
    net.end(outage);
    net.within(30 * SECOND, |net| !is_raised(net));
}

/// K793.
#[test]
fn the_runs_of_a_node_that_keeps_restarting_add_up() {
    let mut net = Net::warm();
    let mut tuning = Tuning::USUAL;
    tuning.set("mask_s", 32.0).unwrap();
    net.world().reconfigure(A, |config| config.limits.tuning = Box::leak(Box::new(tuning)));
    for _ in 0..15 {
        net.wait(10 * SECOND);
        net.restart(&[A], DiskFate::Kept);
    }
    assert!(first_mask(&mut net) > 0);
}

#[test]
fn so_do_runs_that_are_each_a_tiny_part_of_an_epoch() {
    let mut net = Net::warm();
    let mut tuning = Tuning::USUAL;
    tuning.set("mask_s", 400.0).unwrap();
    net.world().reconfigure(A, |config| config.limits.tuning = Box::leak(Box::new(tuning)));
    for _ in 0..100 {
        net.wait(12 * SECOND);
        net.restart(&[A], DiskFate::Kept);
        net.sent.clear();
    }
    assert!(first_mask(&mut net) > 0);
}

#[test]
fn so_do_runs_of_a_few_seconds() {
    for (stop, runs) in [(Fault::Terminate(A), 110), (Fault::Kill(A, Crash::default()), 220)] {
        let mut net = Net::warm();
        let mut tuning = Tuning::USUAL;
        tuning.set("mask_s", 400.0).unwrap();
        net.world().reconfigure(A, |config| config.limits.tuning = Box::leak(Box::new(tuning)));
        for _ in 0..runs {
            net.wait(8 * SECOND);
            let down = net.begin(stop.clone());
            net.wait(SECOND);
            net.end(down);
            net.sent.clear();
        }
        assert!(first_mask(&mut net) > 0, "the mask was never renewed after {stop:?}");
    }
}

/// S2423.
#[test]
fn a_retry_gets_a_key_that_had_outlived_two_masks_when_its_node_lost_its_disk() {
    let is_served = |renewals: Epoch| {
        let (mut net, call) = (Net::warm(), Pair::a_to_b().with(|it| it.retry = Some([1; 16])));
        hurry(&mut net);
        let (keys, first) = (net.ask(&call).unwrap(), first_mask(&mut net));
        net.within(60 * SECOND, |net| first_mask(net) >= first + renewals);
        crate::moves::relocate(&mut net, &mut Default::default(), &call.request.slave, B, R1);
        let call = call.with(|it| it.slave_node = R1);
        net.restart(&[A], DiskFate::Empty);
        (0..30).any(|_| {
            net.wait(SECOND);
            crate::recovery::estates::is_retried(&mut net, &call, &keys)
        })
    };
    assert!(is_served(0));
    assert!(is_served(3), "it was refused for 30 s");
}
