//! What a master's retry gets is stored first, and its token outlives its keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use keybraid_core::wire::{LedgerMessage, Message};
use keybraid_core::{Limits, MILLISECOND, Refusal, SECOND, Served};
use keybraid_sim::world::{Cut, DiskFate, Fault};

use crate::net::*;

const LIFETIME: u64 = 30 * SECOND;

fn issue() -> (Net, Pair, Served) {
    let mut net =
        Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: LIFETIME / SECOND, ..Limits::default() });
    net.within(5 * SECOND, |net| net.try_rekey(&Pair::a_to_b()).is_ok());
    let pair = Pair::a_to_b().with(|request| request.retry = Some([1; 16]));
    let keys = net.ask(&pair).unwrap();
    (net, pair, keys)
}

#[test]
fn every_retry_waits_for_a_commit_of_its_own() {
    let (mut net, pair, keys) = issue();
    assert_eq!(net.ask(&pair).unwrap().keys, keys.keys);
    let slow = net.begin(Fault::SlowDisk { node: A, sync_time: 220 * MILLISECOND });
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Overloaded));
    net.end(slow);
    // Its master has seen them, so they are not given up as a refused call's are.
    net.wait(20 * SECOND);
    assert_eq!(net.ask(&pair).unwrap().keys, keys.keys);
    net.collect(&pair, &keys).unwrap();
}

#[test]
fn a_revocation_that_only_the_slaves_node_knows_of_gives_no_retry_new_keys() {
    let (mut net, pair, keys) = issue();
    net.wait(4 * SECOND);
    let down = net.kill(B, DiskFate::Kept);
    let revocations = Arc::new(BTreeMap::from([(pair.request.slave.clone(), 1)]).into());
    net.world().reconfigure(B, |config| config.revocations = Arc::clone(&revocations));
    let cut = net.begin(Fault::Cut(B, Cut::Everyone));
    net.end(down);
    net.wait(3 * SECOND);
    net.end(cut);
    net.within(5 * SECOND, |net| net.status(A).uncollected_keys == 0);
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));
    net.wait(SECOND);
    assert!(!net.disk_holds(A, keys.keys[0].1.expose()));
}

#[test]
fn a_retry_as_the_lifetime_ends_gets_only_keys_that_its_slave_can_collect() {
    let mut outcomes = Vec::new();
    for step in 0..28 {
        let (mut net, pair, first) = issue();
        net.wait(LIFETIME - SECOND + step * SECOND / 4);
        let reply = net.ask(&pair);
        net.wait(300 * MILLISECOND);
        reply.iter().for_each(|keys| _ = net.collect(&pair, keys).expect("the retry's key has ended"));
        outcomes.push(reply.ok().map(|keys| keys.keys == first.keys));
    }
    outcomes.dedup();
    assert_eq!(outcomes, [Some(true), None, Some(false)]);
}

#[test]
fn nor_does_a_crash_bring_back_a_key_that_the_slaves_node_was_told_to_erase() {
    let (mut net, pair, first) = issue();
    let id = first.keys[0].0.untagged();
    let ends_it = |message: &Message| matches!(message, Message::Ledger(LedgerMessage::Finished(ids)) if ids.contains(&id));
    let until = net.now() + 2 * LIFETIME;
    while !net.sent.last().is_some_and(|sent| sent.packet.messages().iter().any(ends_it)) {
        assert!(net.step(until), "it never ended");
    }
    net.wait(MILLISECOND);
    let cut = net.begin(Fault::Cut(B, Cut::Everyone));
    net.restart(&[A], DiskFate::Kept);
    net.wait(2 * SECOND);
    assert!(refusal(&net.ask(&pair)).is_some(), "the retry got an erased key");
    net.end(cut);
    net.wait(10 * SECOND);
    net.rekey(&pair);
}

#[test]
fn a_token_outlives_its_expired_keys_through_a_restart() {
    let gets_new_keys = |restarted: &[_]| {
        let (mut net, pair, first) = issue();
        net.wait(LIFETIME - SECOND);
        net.within(5 * SECOND, |net| !net.disk_holds(A, first.keys[0].1.expose()));
        net.restart(restarted, DiskFate::Kept);
        net.wait(SECOND);
        net.ask(&pair).is_ok()
    };
    assert!(!gets_new_keys(&[]));
    assert!(!gets_new_keys(&[A]), "the retry got new keys too soon");
}
