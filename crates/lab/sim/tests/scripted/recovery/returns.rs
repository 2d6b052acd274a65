//! The applications come home, or were somewhere else before.

use super::estates::{retry_within, with_token};
use super::*;
use crate::moves::relocate;

/// W786.
#[test]
fn a_retry_at_home_gets_the_keys_that_the_recovery_node_gave() {
    let (mut net, mut mover) = guarded(false);
    let loss = destroy(&mut net);
    net.wait(5 * SECOND);
    let calls = [0, 2].map(|pair| (net.ask(&recovered(&with_token(pair))).unwrap(), pair));
    net.end(loss);
    net.wait(10 * SECOND);
    bring_back(&mut net, &mut mover);
    for (first, pair) in calls {
        retry_within(&mut net, SECOND, &with_token(pair), &first);
        net.collect_within(SECOND, &pairs()[pair], &first);
    }
}

/// W786.
#[test]
fn a_recovery_waits_for_no_earlier_home() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), with_token(0));
    let first = net.ask(&Pair { node: R1, ..pair.clone() }).unwrap();
    relocate(&mut net, &mut mover, "master-0", R1, A);
    net.wait(SECOND);
    net.kill(R1, DiskFate::Kept);
    mover.give_refuge(&"master-0".into(), A, Some(HEIR));
    mover.tell_all(net.world());
    net.wait(10 * SECOND);
    destroy(&mut net);
    net.wait(6 * SECOND);
    retry_within(&mut net, SECOND, &recovered(&pair), &first);
}

/// K609.
#[test]
fn a_key_is_marked_at_home_if_a_retry_has_had_its_pads_over_one_path() {
    let (mut net, mut mover) = guarded(false);
    let (first, outage) = (net.ask(&with_token(2)).unwrap(), net.kill(A, DiskFate::Kept));
    net.wait(5 * SECOND);
    net.within(SECOND, |net| net.ask(&recovered(&with_token(2))).is_ok_and(|it| it.single_path));
    net.end(outage);
    net.wait(10 * SECOND);
    bring_back(&mut net, &mut mover);
    assert!(!first.single_path && net.collect_within(SECOND, &pairs()[2], &first).single_path);
}
