//! L1350. An older deed ends no key while a keeper may have a later one.

use super::*;
use crate::recovery::estates::retry_within;

/// `A` loses every disk, and its recorder goes back to `older`. The keepers answer at once, or only after a while.
fn assert_outlives(mut net: Net, (pair, keys): (&Pair, &Served), older: DiskFate, are_keepers_late: bool) {
    let recorder = net.recorder(A).unwrap();
    let keepers = Vec::from_iter(net.pads_of(keys).into_iter().map(|(stock, _)| stock.destination));
    assert!(keepers.len() == 2 && !keepers.contains(&recorder), "the test stages nothing");
    let losses = [net.kill(A, DiskFate::Empty), net.kill(recorder, older)];
    let late = keepers.iter().filter(|_| are_keepers_late).map(|keeper| net.begin(Fault::Pause(*keeper)));
    let late = Vec::from_iter(late);
    net.wait(100 * MILLISECOND);
    losses.into_iter().for_each(|fault| net.end(fault));
    for _ in (0..10).filter(|_| are_keepers_late) {
        net.wait(SECOND);
        assert!(refusal(&net.ask(pair)).is_some(), "a retry got other keys");
    }
    late.into_iter().for_each(|fault| net.end(fault));
    retry_within(&mut net, 10 * SECOND, pair, keys);
    net.collect_within(SECOND, pair, keys);
}

/// Beside a standby, with no key on its links.
fn issue_bare(pair: &Pair) -> (Net, Served, [keybraid_sim::world::FaultId; 3]) {
    let mut net = Net::warm();
    let cuts = [R1, R2, R3].map(|keeper| net.break_link(A, keeper, LinkFault::Cut));
    lose_disk_and_devices_key(&mut net);
    net.world().add_standby(A);
    net.wait(10 * SECOND);
    let keys = retry(&mut net, pair);
    net.wait(5 * SECOND);
    assert!(net.wrap_of(&keys).is_none(), "the test stages nothing");
    (net, keys, cuts)
}

#[test]
fn a_deed_from_before_a_key_was_wrapped_does_not_end_it() {
    for are_keepers_late in [false, true] {
        let pair = with_token(within_a());
        let (mut net, keys, cuts) = issue_bare(&pair);
        let older = net.back_up();
        cuts.into_iter().for_each(|cut| net.end(cut));
        net.within(20 * SECOND, |net| net.wrap_of(&keys).is_some());
        net.wait(SECOND);
        assert_outlives(net, (&pair, &keys), older, are_keepers_late);
    }
}

#[test]
fn nor_does_one_with_a_pad_at_a_keeper_that_has_retired() {
    let (mut net, pair) = (Net::warm(), with_token(within_a()));
    net.rekey_for(8 * SECOND, &within_a());
    let keys = net.ask(&pair).unwrap();
    net.wait(SECOND);
    let older = net.back_up();
    net.kill(R1, DiskFate::Empty);
    crate::moves::retire(&mut net, R1);
    net.within(5 * SECOND, |net| net.pads_of(&keys).iter().all(|(stock, _)| stock.destination != R1));
    net.wait(SECOND);
    assert_outlives(net, (&pair, &keys), older, false);
}

#[test]
fn the_token_of_a_key_that_no_keeper_has_is_free_once_all_have_answered() {
    let pair = with_token(within_a());
    let (mut net, keys, cuts) = issue_bare(&pair);
    let down = net.kill(R3, DiskFate::Kept);
    net.restart(&[A], DiskFate::Empty);
    cuts.into_iter().for_each(|cut| net.end(cut));
    net.wait(10 * SECOND);
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));
    net.end(down);
    net.wait(10 * SECOND);
    // The checker would hold the retry to its first keys.
    let again = net.call(A, keybraid_sim::world::Request::Issue(pair.request), Delivery::Whole);
    assert_ne!(again.unwrap().unwrap().keys, keys.keys);
}
