//! A lost site's deeds last as long as their keys, and only a holder's word ends one.

use std::sync::Arc;

use keybraid_core::wire::AFTER_0_4;
use keybraid_core::{Micros, Served};

use super::*;

pub fn with_token(pair: usize) -> Pair {
    pairs()[pair].clone().with(|it| it.retry = Some([pair as u8; 16]))
}

/// Retries until it is served, which must be with the first keys.
#[track_caller]
pub fn retry_within(net: &mut Net, limit: Micros, pair: &Pair, first: &Served) {
    net.within(limit, |net| is_retried(net, pair, first));
}

/// Whether a retry is served. It must get the first keys or a refusal.
#[track_caller]
pub fn is_retried(net: &mut Net, pair: &Pair, first: &Served) -> bool {
    let reply = net.ask(pair);
    let is_served = refusal(&reply).is_none();
    assert!(!is_served || reply.is_ok_and(|again| again.keys == first.keys), "the retry lost its keys");
    is_served
}

pub fn set_lifetime(net: &mut Net, nodes: &[NodeId], seconds: u64) {
    nodes.iter().for_each(|node| net.world().reconfigure(*node, |it| it.limits.key_lifetime_s = seconds));
}

/// The map allows `node` no longer a lifetime. An operator's never has less than an hour, which would take long to run.
pub fn sign_lifetime(net: &mut Net, node: NodeId, seconds: u64) {
    for told in EVERY_NODE {
        net.world().reconfigure(told, |it| {
            _ = Arc::make_mut(&mut it.topology).longest_lifetimes_s.insert(node, seconds)
        });
    }
}

pub fn set_protocol(net: &mut Net, protocol: u32) {
    for node in EVERY_NODE {
        net.world().reconfigure(node, |it| Arc::make_mut(&mut it.topology).protocol = Some(protocol));
    }
}

fn heirlooms(net: &mut Net) -> usize {
    const HEIRLOOM_RECORD: u8 = 27;
    net.world().disk(HEIR).keys().filter(|name| name[0] == HEIRLOOM_RECORD).count()
}

/// L780.
#[test]
fn a_recovery_nodes_own_lifetime_ends_no_key_or_token() {
    for lowered in [&[HEIR][..], &EVERY_NODE] {
        let (mut net, _) = guarded(false);
        let calls = [0, 2].map(with_token).map(|pair| (net.ask(&pair).unwrap(), recovered(&pair)));
        set_lifetime(&mut net, lowered, 8);
        destroy(&mut net);
        net.wait(50 * SECOND);
        for (first, pair) in &calls {
            retry_within(&mut net, SECOND, pair, first);
            net.collect_within(SECOND, pair, first);
        }
    }
}

/// L780.
#[test]
fn a_key_stays_closed_to_other_tokens_for_as_long_as_its_wrap_lasts() {
    let ((mut net, mut mover), pair) = (guarded(false), recovered(&with_token(2)));
    let keys = net.ask(&pairs()[2]).unwrap();
    set_lifetime(&mut net, &[HEIR], 8);
    destroy(&mut net);
    net.wait(5 * SECOND);
    NAMES.iter().for_each(|name| move_on(&mut net, &mut mover, name, HEIR));
    retire(&mut net, A);
    net.collect_within(SECOND, &pair, &keys);
    net.wait(40 * SECOND);
    net.restart(&[HEIR], DiskFate::Kept);
    net.wait(3 * SECOND);
    assert_eq!(net.collect(&recovered(&pairs()[2]), &keys).unwrap_err(), Denied::NotFound);
    net.collect_within(SECOND, &pair, &keys);
}

#[test]
fn an_estate_is_erased_once_its_keys_have_expired_and_their_site_is_retired() {
    let (mut net, _) = guarded(false);
    set_lifetime(&mut net, &EVERY_NODE, 20);
    net.wait(SECOND);
    let calls = [0, 2].map(with_token).map(|pair| (net.ask(&pair).unwrap(), recovered(&pair)));
    destroy(&mut net);
    net.wait(10 * SECOND);
    assert_eq!(heirlooms(&mut net), 2);
    // A holder cannot see a key issued, and so keeps it for ten minutes more.
    net.wait(700 * SECOND);
    // W932. The site may have raised their lifetime unheard, so nobody can say yet that they have ended.
    assert!(calls.iter().all(|(first, pair)| !is_retried(&mut net, pair, first)));
    net.rekey(&calls[0].1.clone().with(|it| it.retry = Some([9; 16])));
    retire(&mut net, A);
    net.wait(40 * SECOND);
    assert_eq!(heirlooms(&mut net), 0);
    for (first, pair) in &calls {
        assert_ne!(net.rekey(pair).keys, first.keys);
    }
}

#[test]
fn a_batch_that_is_partly_finished_keeps_its_token_until_all_is() {
    let ((mut net, _), pair) = (guarded(false), with_token(2).with(|it| it.count = 2));
    let (first, pair) = (net.ask(&pair).unwrap(), recovered(&pair));
    destroy(&mut net);
    net.wait(5 * SECOND);
    let replies = Vec::from_iter(first.keys.iter().map(|key| {
        let one = Served { keys: vec![key.clone()], ..Served::default() };
        net.collect_within(SECOND, &recovered(&pairs()[2]), &one);
        net.wait(10 * SECOND);
        net.ask(&pair).map(|_| ())
    }));
    assert_eq!(replies, [Err(Denied::NotFound), Ok(())]);
}

/// L623.
#[test]
fn no_retry_gets_a_key_that_its_site_is_about_to_end() {
    for pair in [0, 2] {
        let (mut net, _) = guarded(false);
        set_lifetime(&mut net, &EVERY_NODE, 20);
        let (first, pair) = (net.ask(&with_token(pair)).unwrap(), recovered(&with_token(pair)));
        let outage = net.kill(A, DiskFate::Kept);
        net.wait(5 * SECOND);
        net.end(outage);
        net.wait(SECOND);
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

/// L821.
#[test]
fn a_retry_ends_no_wrap_whose_slave_has_moved_on() {
    let (mut net, mut mover) = guarded(false);
    let first = net.ask(&with_token(2)).unwrap();
    destroy(&mut net);
    net.wait(5 * SECOND);
    NAMES.iter().for_each(|name| move_on(&mut net, &mut mover, name, HEIR));
    retire(&mut net, A);
    move_on(&mut net, &mut mover, "slave-2", B);
    let pair = recovered(&with_token(2)).with(|it| it.slave_node = B);
    for _ in 0..10 {
        is_retried(&mut net, &pair, &first);
        net.wait(SECOND);
    }
    net.collect_within(SECOND, &pair, &first);
}

/// W610.
#[test]
fn a_site_that_is_back_on_an_empty_disk_disowns_no_key() {
    for protocol in [AFTER_0_4 - 1, AFTER_0_4] {
        let (mut net, mut mover) = guarded(false);
        set_protocol(&mut net, protocol);
        mover.give_refuge(&"slave-2".into(), A, None);
        mover.tell_all(net.world());
        net.wait(SECOND);
        let (first, recorder) = (net.ask(&with_token(2)).unwrap(), net.recorder(A).unwrap());
        let (pair, loss) = (Pair { node: HEIR, ..with_token(2) }, destroy(&mut net));
        net.wait(6 * SECOND);
        let pause = net.begin(Fault::Pause(recorder));
        net.end(loss);
        for _ in 0..20 {
            is_retried(&mut net, &pair, &first);
            net.wait(SECOND / 2);
        }
        net.end(pause);
        retry_within(&mut net, 10 * SECOND, &pair, &first);
    }
}

/// S601.
#[test]
fn a_large_retry_crosses_once_however_seldom_its_master_asks() {
    for pair in [0, 2] {
        let (mut net, _) = guarded(false);
        let pair = with_token(pair).with(|it| (it.count, it.key_bytes) = (128, 192));
        net.wait(200 * SECOND);
        net.within(20 * SECOND, |net| net.ask(&pair).is_ok());
        let first = net.ask(&pair).unwrap();
        destroy(&mut net);
        net.wait(5 * SECOND);
        let (seen, pair) = (net.sent.len(), recovered(&pair));
        net.within(30 * SECOND, |net| {
            net.wait(4 * SECOND);
            is_retried(net, &pair, &first)
        });
        // At most two pads, over two links each.
        assert!(net.pad_used_since(seen) < 5 * 128 * 192);
    }
}

#[test]
fn a_recovery_node_erases_its_copy_of_a_key_that_has_been_collected() {
    let (mut net, _) = guarded(false);
    let (first, pair) = (net.ask(&with_token(0)).unwrap(), recovered(&with_token(0)));
    destroy(&mut net);
    for _ in 0..2 {
        net.wait(5 * SECOND);
        retry_within(&mut net, SECOND, &pair, &first);
    }
    assert_eq!(heirlooms(&mut net), 1);
    net.collect(&pairs()[0], &first).unwrap();
    net.wait(40 * SECOND);
    assert_eq!(heirlooms(&mut net), 0);
}

/// S3076. The recorder can no longer say that it has all, but the recovery node was given all while it could.
#[test]
fn a_whole_estate_stands_for_its_site_after_an_evacuation() {
    for (home, disk) in [(HEIR, DiskFate::Kept), (R3, DiskFate::Kept), (HEIR, DiskFate::Empty)] {
        let (mut net, mut mover) = guarded(false);
        let (first, recorder) = (net.ask(&with_token(0)).unwrap(), net.recorder(A).unwrap());
        destroy(&mut net);
        net.wait(5 * SECOND);
        net.restart(&[recorder, HEIR], disk);
        net.wait(10 * SECOND);
        move_on(&mut net, &mut mover, "master-0", HEIR);
        move_on(&mut net, &mut mover, "master-0", home);
        let pair = Pair { node: home, ..with_token(0) };
        // The recorder may be the key's destination, which then has the only copy.
        match (disk, recorder) {
            (DiskFate::Empty, B) => _ = is_retried(&mut net, &pair, &first),
            _ => retry_within(&mut net, SECOND, &pair, &first),
        }
        net.rekey(&pair.with(|it| it.retry = Some([9; 16])));
        assert_eq!(net.status(home).doubted_tokens, []);
    }
}

#[test]
fn one_that_is_not_whole_does_not() {
    let (mut net, mut mover) = guarded(false);
    let (first, recorder) = (net.ask(&with_token(0)).unwrap(), net.recorder(A).unwrap());
    let outage = net.kill(HEIR, DiskFate::Kept);
    destroy(&mut net);
    net.wait(5 * SECOND);
    net.restart(&[recorder], DiskFate::Empty);
    net.end(outage);
    net.wait(10 * SECOND);
    assert!(is_recovered(&net, HEIR));
    move_on(&mut net, &mut mover, "master-0", HEIR);
    for _ in 0..10 {
        is_retried(&mut net, &recovered(&with_token(0)), &first);
        assert!(net.ask(&recovered(&with_token(0)).with(|it| it.retry = Some([9; 16]))).is_err());
        net.wait(SECOND);
    }
}
