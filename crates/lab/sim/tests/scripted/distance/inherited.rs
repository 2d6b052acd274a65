//! A destination counts an unissued key's time from its bind, however often its source has changed machines since.

use keybraid_core::{MILLISECOND, Micros, NodeId, SECOND, Served};
use keybraid_model::LinkFault;
use keybraid_sim::world::{Crash, Fault, FaultId, Partition, Which};

use super::{EAST, TRUNKS, WEST, cities};
use crate::net::*;

const LIFETIME: Micros = 60 * SECOND;
/// When the destination drops a key that it has not seen issued.
const DROPPED_AFTER: Micros = 600 * SECOND + LIFETIME;

/// Returns when the last ready key was bound at the latest, too.
fn with_ready_keys() -> (Net, Pair, Micros) {
    let (mut net, pair) = cities(130);
    for node in [WEST, EAST] {
        net.world().reconfigure(node, |config| config.limits.key_lifetime_s = LIFETIME / SECOND);
    }
    net.within(5 * SECOND, |net| net.try_rekey(&pair).is_ok());
    net.wait(2 * SECOND);
    let bound_by = net.now();
    (net, pair, bound_by)
}

fn cut_off_east(net: &mut Net) -> FaultId {
    net.begin(Fault::Partition(Partition::of((6..12).map(NodeId).collect())))
}

fn take_over(net: &mut Net) {
    let kill = net.begin(Fault::Kill(WEST, Crash::default()).at(Which::Active));
    net.wait(2 * SECOND);
    net.end(kill);
}

fn wait_until(net: &mut Net, time: Micros) {
    net.wait(time - net.now());
    net.sent.clear();
}

fn ask_within(net: &mut Net, pair: &Pair, limit: Micros) -> Option<Served> {
    let until = net.now() + limit;
    while net.now() < until {
        match net.ask(pair) {
            Ok(keys) => return Some(keys),
            Err(_) => net.wait(20 * MILLISECOND),
        }
    }
    None
}

fn lasts_its_lifetime(net: &mut Net, pair: &Pair, keys: &Served) {
    net.wait(LIFETIME - 5 * SECOND);
    net.collect(pair, keys).expect("the key has its whole lifetime");
}

/// P3726.
#[test]
fn a_change_of_machines_does_not_renew_the_trust_in_a_silent_destination() {
    let kill = |net: &mut Net| _ = net.begin(Fault::Kill(WEST, Crash::default()).at(Which::Active));
    for change in [kill, |net: &mut Net| net.world().hand_over(WEST)] {
        for silent_ms in [0, 300, 1000, 2500, 8000] {
            let (mut net, pair) = cities(130);
            net.within(5 * SECOND, |net| net.try_rekey(&pair).is_ok());
            net.rekey_for(3 * SECOND, &pair);
            net.begin(Fault::Pause(EAST));
            let paused_at = net.now();
            net.wait(silent_ms * MILLISECOND);
            change(&mut net);
            if silent_ms <= 1000 {
                net.ask(&pair).expect("the heir has its ready keys");
            }
            // Its last word may have been on its way.
            net.wait((paused_at + 3070 * MILLISECOND).saturating_sub(net.now()));
            assert!(ask_within(&mut net, &pair, 4 * SECOND).is_none(), "after {silent_ms} ms of silence");
        }
    }
}

/// P4180.
#[test]
fn nor_does_a_beat_that_has_waited_through_the_heirs_pause() {
    let (mut net, pair) = cities(130);
    net.within(5 * SECOND, |net| net.try_rekey(&pair).is_ok());
    net.rekey_for(3 * SECOND, &pair);
    net.begin(Fault::Pause(EAST));
    let pause = net.begin(Fault::Pause(WEST).at(Which::Standby));
    net.wait(25 * MILLISECOND);
    net.begin(Fault::Kill(WEST, Crash::default()).at(Which::Active));
    net.wait(6 * SECOND);
    net.end(pause);
    for _ in 0..15 {
        assert!(net.try_ask(&pair).is_none_or(|reply| reply.is_err()));
        net.wait(200 * MILLISECOND);
    }
    assert!(net.status(WEST).machine.is_alone, "it has not taken over");
}

/// L2850.
#[test]
fn a_key_has_its_whole_lifetime_after_a_change_of_machines_during_a_cut() {
    for change in [take_over, |net: &mut Net| net.world().hand_over(WEST)] {
        let (mut net, pair, bound_by) = with_ready_keys();
        let cut = cut_off_east(&mut net);
        net.wait(90 * SECOND);
        change(&mut net);
        wait_until(&mut net, bound_by + DROPPED_AFTER - 25 * SECOND);
        net.end(cut);
        let keys = ask_within(&mut net, &pair, 30 * SECOND).expect("the pair is served after the cut");
        lasts_its_lifetime(&mut net, &pair, &keys);
    }
}

/// L2850. With no link key, a dropped key could not be sent again.
#[test]
fn an_heir_that_can_ship_nothing_issues_no_key_that_is_about_to_be_dropped() {
    let (mut net, pair, bound_by) = with_ready_keys();
    let cut = cut_off_east(&mut net);
    for (near, far) in TRUNKS {
        net.break_link(near, far, LinkFault::Corrupt);
    }
    net.wait(90 * SECOND);
    take_over(&mut net);
    wait_until(&mut net, bound_by + DROPPED_AFTER - 25 * SECOND);
    net.end(cut);
    if let Some(keys) = ask_within(&mut net, &pair, 5 * SECOND) {
        lasts_its_lifetime(&mut net, &pair, &keys);
    }
}

/// L2850. No heir knows how long its predecessors have had the key.
#[test]
fn a_key_that_has_outlasted_many_takeovers_is_sent_again_if_it_is_dropped() {
    let (mut net, pair, bound_by) = with_ready_keys();
    let cut = cut_off_east(&mut net);
    while net.now() < bound_by + DROPPED_AFTER - 30 * SECOND {
        take_over(&mut net);
        net.wait(8 * SECOND);
    }
    net.end(cut);
    let keys = ask_within(&mut net, &pair, 30 * SECOND).expect("the pair is served after the cut");
    lasts_its_lifetime(&mut net, &pair, &keys);
}
