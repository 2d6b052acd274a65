//! W786. A retry gets its first keys, or is refused, wherever its master has gone.

use keybraid_bugs::open_bug;

use super::*;
use crate::recovery::estates::{is_retried, retry_within, set_lifetime};

fn with_token(number: u8, pair: Pair) -> Pair {
    pair.with(|it| (it.retry, it.count) = (Some([number; 16]), 2))
}

fn at(node: NodeId, pair: &Pair) -> Pair {
    Pair { node, ..pair.clone() }
}

#[test]
fn a_token_follows_its_master_from_home_to_home() {
    for slave_node in [B, A] {
        let (mut net, mut mover) = (Net::warm(), Mover::default());
        let (mut calls, mut home) = (Vec::new(), A);
        for (number, next) in (0..).zip([R1, B, R3, A]) {
            let pair = with_token(number, Pair::new(0, home, slave_node));
            calls.push((net.ask(&pair).unwrap(), pair));
            relocate(&mut net, &mut mover, "master-0", std::mem::replace(&mut home, next), next);
            calls.iter().for_each(|(first, pair)| retry_within(&mut net, SECOND, &at(home, pair), first));
        }
        calls.iter().for_each(|(first, pair)| _ = net.collect_within(SECOND, pair, first));
    }
}

#[test]
fn a_new_home_takes_no_token_for_new_while_the_old_one_is_silent() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), with_token(7, Pair::a_to_b()));
    let first = net.ask(&pair).unwrap();
    relocate(&mut net, &mut mover, "master-0", A, R1);
    retry_within(&mut net, SECOND, &at(R1, &pair), &first);
    let outage = net.kill(A, DiskFate::Kept);
    net.restart(&[R1], DiskFate::Kept);
    net.wait(2 * SECOND);
    retry_within(&mut net, SECOND, &at(R1, &pair), &first);
    net.rekey(&with_token(8, Pair::new(0, R1, B)));

    net.restart(&[R1], DiskFate::Empty);
    net.wait(10 * SECOND);
    assert!(!is_retried(&mut net, &at(R1, &pair), &first));
    net.end(outage);
    net.wait(2 * SECOND);
    retry_within(&mut net, SECOND, &at(R1, &pair), &first);
}

#[test]
fn a_home_hands_on_the_tokens_of_one_that_has_since_stopped() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), with_token(7, Pair::a_to_b()));
    let first = net.ask(&pair).unwrap();
    relocate(&mut net, &mut mover, "master-0", A, R1);
    net.wait(SECOND);
    net.kill(A, DiskFate::Kept);
    net.wait(SECOND);
    relocate(&mut net, &mut mover, "master-0", R1, R3);
    retry_within(&mut net, SECOND, &at(R3, &pair), &first);
    net.rekey(&with_token(8, Pair::new(0, R3, B)));
}

#[test]
fn a_stopped_homes_recorder_gives_its_tokens() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), with_token(7, Pair::a_to_b()));
    let first = net.ask(&pair).unwrap();
    net.kill(A, DiskFate::Empty);
    relocate(&mut net, &mut mover, "master-0", A, R3);
    retry_within(&mut net, SECOND, &at(R3, &pair), &first);
    net.rekey(&with_token(8, Pair::new(0, R3, B)));
    net.collect_within(SECOND, &pair, &first);
}

/// Only its two machines have the token. Returns their outage.
fn leave_a_stopped_site_with_a_standby() -> (Net, Pair, Served, keybraid_sim::world::FaultId) {
    let (mut net, pair) = (Net::warm(), with_token(7, Pair::a_to_b()));
    net.world().add_standby(A);
    net.wait(5 * SECOND);
    let (first, outage) = (net.ask(&pair).unwrap(), net.kill(A, DiskFate::Kept));
    relocate(&mut net, &mut Mover::default(), "master-0", A, R3);
    (net, at(R3, &pair), first, outage)
}

#[test]
fn a_stopped_site_that_had_no_recorder_holds_up_no_token_and_gives_its_own_once_it_is_back() {
    let (mut net, pair, first, outage) = leave_a_stopped_site_with_a_standby();
    net.rekey(&with_token(8, Pair::new(0, R3, B)));
    net.end(outage);
    net.wait(5 * SECOND);
    retry_within(&mut net, SECOND, &pair, &first);
}

#[test]
fn no_retry_gets_new_keys_while_such_a_site_is_away() {
    let (mut net, pair, first, _) = leave_a_stopped_site_with_a_standby();
    open_bug("W786", "the retry lost its keys", || _ = is_retried(&mut net, &pair, &first));
}

#[test]
fn no_retry_gets_a_key_that_its_former_home_is_about_to_end_and_the_token_is_then_free() {
    for slave_node in [B, A] {
        let (mut net, pair) = (Net::warm(), with_token(7, Pair::new(0, A, slave_node)));
        set_lifetime(&mut net, &EVERY_NODE, 20);
        let (first, pair) = (net.ask(&pair).unwrap(), at(R1, &pair));
        relocate(&mut net, &mut Mover::default(), "master-0", A, R1);
        let mut last_offered = None;
        net.within(40 * SECOND, |net| {
            let has_expired = net.status(A).counters.keys_expired > 0;
            last_offered = is_retried(net, &pair, &first).then_some(net.now()).or(last_offered);
            has_expired
        });
        assert!(net.now() - last_offered.unwrap() >= SECOND / 2, "its slave had no time to collect it");
        net.within(10 * SECOND, |net| net.try_rekey(&pair).is_ok());
    }
}

#[test]
fn a_retry_gets_no_other_keys_just_after_its_own_were_finished() {
    let (mut net, pair) = (Net::warm(), with_token(7, Pair::a_to_b()));
    let first = net.ask(&pair).unwrap();
    net.collect(&Pair::a_to_b(), &first).unwrap();
    net.wait(SECOND);
    relocate(&mut net, &mut Mover::default(), "master-0", A, R1);
    is_retried(&mut net, &at(R1, &pair), &first);
}
