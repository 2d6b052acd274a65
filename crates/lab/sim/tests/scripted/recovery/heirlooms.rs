//! A wrap's deed also travels with its master's tokens. Whichever copy a node has, the key ends only with its pads.

use std::sync::Arc;

use keybraid_bugs::open_bug;
use keybraid_core::{AlarmKind, Revocations, Served};
use keybraid_model::{Conditions, Place};

use super::estates::{is_retried, retry_within, with_token};
use super::*;
use crate::moves::relocate;

const MASTER: &str = "master-2";
const SLAVE: &str = "slave-2";

fn at(master: NodeId, slave: NodeId, pair: &Pair) -> Pair {
    Pair { node: master, ..pair.clone().with(|it| it.slave_node = slave) }
}

fn under(token: u8, pair: &Pair) -> Pair {
    pair.clone().with(|it| it.retry = Some([token; 16]))
}

/// Only the slave of the pair within `A` has a recovery node, which is this one.
fn with_heir(heir: NodeId) -> (Net, Mover) {
    let (mut net, mut mover) = (Net::warm(), Mover::default());
    mover.give_refuge(&SLAVE.into(), A, Some(heir));
    mover.tell_all(net.world());
    net.wait(2 * SECOND);
    (net, mover)
}

/// The steps for a site that will never return.
fn lose_for_good(net: &mut Net, mover: &mut Mover, names: &[&str]) {
    destroy(net);
    net.wait(5 * SECOND);
    names.iter().for_each(|name| move_on(net, mover, name, HEIR));
    retire(net, A);
    net.wait(SECOND);
}

fn has_deposits(net: &mut Net) -> bool {
    const DEPOSIT_RECORD: u8 = 24;
    EVERY_NODE[1..].iter().any(|node| net.world().disk(*node).keys().any(|name| name[0] == DEPOSIT_RECORD))
}

fn has_wrap(net: &Net, keys: &Served) -> bool {
    net.disk_holds(HEIR, &net.wrap_of(keys).unwrap().1.text)
}

/// L3023.
#[test]
fn a_masters_older_deed_does_not_replace_a_recovered_wrap() {
    for (earlier_heir, retries) in [(Some(R2), false), (None, false), (Some(R2), true), (None, true)] {
        let (mut net, mut mover) = with_heir(R2);
        mover.give_refuge(&SLAVE.into(), A, earlier_heir);
        mover.tell_all(net.world());
        net.wait(SECOND);
        let keys = net.ask(&with_token(2)).unwrap();
        relocate(&mut net, &mut mover, MASTER, A, B);
        net.wait(SECOND);
        mover.give_refuge(&SLAVE.into(), A, Some(HEIR));
        mover.tell_all(net.world());
        net.wait(5 * SECOND);
        lose_for_good(&mut net, &mut mover, &[SLAVE]);
        // The master's home has reviewed its copy by then.
        net.wait(35 * SECOND);
        if retries {
            retry_within(&mut net, SECOND, &at(B, HEIR, &with_token(2)), &keys);
        }
        relocate(&mut net, &mut mover, MASTER, B, HEIR);
        net.wait(SECOND);
        net.collect_within(SECOND, &recovered(&pairs()[2]), &keys);
    }
}

/// K3021.
#[test]
fn an_older_deed_opens_no_key_that_its_running_source_has_closed() {
    for is_from_recovery in [false, true] {
        let ((mut net, mut mover), pair) = (with_heir(HEIR), &pairs()[2]);
        let keys = net.ask(&with_token(2)).unwrap();
        if is_from_recovery {
            let outage = net.kill(A, DiskFate::Kept);
            net.wait(5 * SECOND);
            net.end(outage);
            net.wait(5 * SECOND);
            mover.bring_back(&SLAVE.into());
            mover.tell_all(net.world());
            net.wait(MILLISECOND);
            mover.settle(net.world(), SLAVE, false, |_| true).unwrap();
            mover.tell_all(net.world());
        } else {
            relocate(&mut net, &mut mover, MASTER, A, HEIR);
        }
        net.wait(SECOND);
        net.collect_within(SECOND, &under(7, pair), &keys);
        net.wait(2 * SECOND);
        mover.give_refuge(&SLAVE.into(), A, None);
        relocate(&mut net, &mut mover, SLAVE, A, HEIR);

        let other = under(8, &recovered(pair));
        // The source's silence is no reason to believe the copy.
        let pause = net.begin(Fault::Pause(A));
        for _ in 0..5 {
            net.collect(&other, &keys).expect_err("another call got the key");
        }
        net.end(pause);
        net.within(SECOND, |net| {
            net.collect(&other, &keys).expect_err("another call got the key") == Denied::NotFound
        });
        net.wait(3 * SECOND);
        net.collect_within(SECOND, &under(7, &recovered(pair)), &keys);
    }
}

/// K3024.
#[test]
fn a_masters_deed_revives_no_key_that_was_finished_after_a_recovery() {
    for are_keepers_away in [false, true] {
        let ((mut net, mut mover), pair) = (with_heir(HEIR), recovered(&pairs()[2]));
        // This one keeps the mask at the recovery node.
        net.ask(&pairs()[2]).unwrap();
        let keys = net.ask(&with_token(2)).unwrap();
        relocate(&mut net, &mut mover, MASTER, A, B);
        net.wait(SECOND);
        lose_for_good(&mut net, &mut mover, &[SLAVE]);
        net.collect_within(SECOND, &pair, &keys);
        let keepers = net.pads_of(&keys).into_iter().map(|(stock, _)| stock.destination);
        let away =
            Vec::from_iter(keepers.filter(|_| are_keepers_away).map(|it| net.kill(it, DiskFate::Kept)));
        net.wait(2 * SECOND);
        assert!(!has_wrap(&net, &keys));
        if are_keepers_away {
            net.restart(&[HEIR], DiskFate::Kept);
        }
        net.wait(13 * SECOND);
        away.into_iter().for_each(|outage| net.end(outage));
        net.wait(2 * SECOND);
        relocate(&mut net, &mut mover, MASTER, B, HEIR);
        net.wait(SECOND);
        net.within(SECOND, |net| {
            net.collect(&pair, &keys).expect_err("a finished key came back") == Denied::NotFound
        });
    }
}

#[test]
fn keepers_erase_the_pads_of_a_key_that_was_finished_without_its_site() {
    for home in [HEIR, B] {
        let (mut net, mut mover) = with_heir(HEIR);
        let keys = net.ask(&pairs()[2]).unwrap();
        lose_for_good(&mut net, &mut mover, &[MASTER, SLAVE]);
        move_on(&mut net, &mut mover, SLAVE, home);
        assert!(has_deposits(&mut net));
        net.collect_within(SECOND, &at(HEIR, home, &pairs()[2]), &keys);
        net.within(5 * SECOND, |net| !has_deposits(net));
    }
}

/// K2503.
#[test]
fn a_revocation_erases_a_lost_sites_wraps_and_pads() {
    for (name, is_retired, restarts) in [(MASTER, true, false), (SLAVE, true, true), (MASTER, false, false)] {
        let (mut net, mut mover) = guarded(false);
        let keys = [pairs()[2].clone(), with_token(2)].map(|pair| net.ask(&pair).unwrap());
        if is_retired {
            lose_for_good(&mut net, &mut mover, &NAMES);
        } else {
            destroy(&mut net);
            net.wait(5 * SECOND);
        }
        assert!(has_deposits(&mut net) && keys.iter().all(|keys| has_wrap(&net, keys)));
        let down = Vec::from_iter(
            EVERY_NODE[1..].iter().filter(|_| restarts).map(|it| net.kill(*it, DiskFate::Kept)),
        );
        let revocations = Arc::new(Revocations { counts: [(name.into(), 1)].into(), ..Default::default() });
        for node in EVERY_NODE {
            net.world().reconfigure(node, |it| it.revocations = revocations.clone());
        }
        down.into_iter().for_each(|outage| net.end(outage));
        net.within(5 * SECOND, |net| !has_deposits(net) && keys.iter().all(|keys| !has_wrap(net, keys)));
    }
}

/// P2502.
#[test]
fn a_retry_gets_a_lost_sites_key_wherever_its_pair_has_moved() {
    for (master, slave) in [(B, B), (B, HEIR), (HEIR, B), (R1, B), (R2, R1)] {
        for is_retired in [true, false] {
            println!("{master:?} and {slave:?}, retired: {is_retired}");
            let (mut net, mut mover) = guarded(false);
            let first = net.ask(&with_token(2)).unwrap();
            destroy(&mut net);
            net.wait(5 * SECOND);
            NAMES.iter().for_each(|name| move_on(&mut net, &mut mover, name, HEIR));
            if is_retired {
                retire(&mut net, A);
            }
            move_on(&mut net, &mut mover, MASTER, master);
            move_on(&mut net, &mut mover, SLAVE, slave);
            let retry = at(master, slave, &with_token(2));
            retry_within(&mut net, 5 * SECOND, &retry, &first);
            net.collect_within(SECOND, &at(master, slave, &pairs()[2]), &first);
            // Its token is free once it is finished.
            net.wait(10 * SECOND);
            net.within(10 * SECOND, |net| net.ask(&retry).is_ok_and(|next| next.keys != first.keys));
        }
    }
}

#[test]
fn so_it_does_if_the_two_have_different_recovery_nodes() {
    let (mut net, mut mover) = with_heir(HEIR);
    mover.give_refuge(&MASTER.into(), A, Some(B));
    mover.tell_all(net.world());
    net.wait(2 * SECOND);
    let (first, pair) = (net.ask(&with_token(2)).unwrap(), at(B, HEIR, &with_token(2)));
    destroy(&mut net);
    net.wait(5 * SECOND);
    retry_within(&mut net, 5 * SECOND, &pair, &first);
    net.collect_within(SECOND, &pair, &first);
}

/// P3025.
#[test]
fn a_moved_masters_retry_gets_its_key_from_the_source_if_the_slaves_site_is_lost() {
    let ((mut net, mut mover), pair) = (guarded(false), with_token(1));
    let first = net.ask(&pair).unwrap();
    relocate(&mut net, &mut mover, "master-1", B, R1);
    destroy(&mut net);
    net.wait(5 * SECOND);
    let pair = at(R1, HEIR, &pair);
    retry_within(&mut net, 5 * SECOND, &pair, &first);
    net.collect_within(SECOND, &pair, &first);
}

/// W3020.
#[test]
fn a_recovery_brings_the_tokens_that_the_site_had_from_a_retired_home() {
    let ((mut net, mut mover), pair) = ((Net::warm(), Mover::default()), under(7, &Pair::new(0, R2, B)));
    let first = net.ask(&pair).unwrap();
    relocate(&mut net, &mut mover, "master-0", R2, A);
    retry_within(&mut net, 2 * SECOND, &at(A, B, &pair), &first);
    net.kill(R2, DiskFate::Kept);
    retire(&mut net, R2);
    net.wait(10 * SECOND);
    // So it has no token from the site itself.
    let outage = net.kill(HEIR, DiskFate::Kept);
    mover.give_refuge(&"master-0".into(), A, Some(HEIR));
    mover.tell_all(net.world());
    net.wait(5 * SECOND);
    destroy(&mut net);
    net.end(outage);
    net.within(15 * SECOND, |net| is_recovered(net, HEIR));
    retry_within(&mut net, 5 * SECOND, &at(HEIR, B, &pair), &first);
}

#[test]
fn a_retry_gets_a_lost_sites_key_although_one_keeper_has_no_deposit() {
    open_bug("P3200", "the retry still waits", || {
        let (mut net, mut mover) = with_heir(HEIR);
        mover.give_refuge(&MASTER.into(), A, Some(B));
        mover.tell_all(net.world());
        net.wait(2 * SECOND);
        // Its pads are then bound ahead.
        net.rekey_for(2 * SECOND, &pairs()[2]);
        let earlier = net.ask(&pairs()[2]).unwrap();
        net.wait(SECOND);
        let keepers = net.pads_of(&earlier).into_iter().map(|(stock, _)| stock.destination);
        let keeper = { keepers }.find(|it| Some(*it) != net.recorder(A)).unwrap();
        net.begin(Fault::Line(
            Conditions { loss: 1.0, ..Conditions::default() }.at(Place::Between(vec![A], vec![keeper])),
        ));
        let (first, pair) = (net.ask(&with_token(2)).unwrap(), at(B, HEIR, &with_token(2)));
        destroy(&mut net);
        net.wait(5 * SECOND);
        let is_served = (0..30).any(|_| {
            net.wait(SECOND);
            is_retried(&mut net, &pair, &first)
        });
        net.collect_within(SECOND, &pair, &first);
        assert!(is_served, "the retry still waits");
    });
}

/// K3201. The slave goes to her recovery node, or to one that is handed the wrap.
#[test]
fn an_older_deed_opens_no_key_that_was_closed_at_a_site_that_is_not_recovered() {
    for (home, is_read) in [(HEIR, true), (HEIR, false), (B, true), (B, false)] {
        let ((mut net, mut mover), pair) = (with_heir(HEIR), &pairs()[2]);
        let keys = net.ask(&with_token(2)).unwrap();
        relocate(&mut net, &mut mover, MASTER, A, HEIR);
        net.wait(SECOND);
        if is_read {
            net.collect_within(SECOND, &under(7, pair), &keys);
        }
        net.wait(2 * SECOND);
        destroy(&mut net);
        move_on(&mut net, &mut mover, SLAVE, HEIR);
        if home != HEIR {
            relocate(&mut net, &mut mover, SLAVE, HEIR, home);
        }
        let pair = at(HEIR, home, pair);
        for _ in (0..5).filter(|_| is_read) {
            net.collect(&under(8, &pair), &keys).expect_err("another call got the key");
        }
        net.collect_within(5 * SECOND, &under(7, &pair), &keys);
    }
}

/// A key within `A` waits under a token as that is lost for good. Returns one of its keepers too.
fn with_a_retired_sites_key() -> (Net, Served, NodeId) {
    let (mut net, mut mover) = guarded(false);
    let first = net.ask(&with_token(2)).unwrap();
    let mut keepers = net.pads_of(&first).into_iter().map(|(stock, _)| stock.destination);
    let keeper = keepers.find(|node| *node != HEIR).unwrap();
    lose_for_good(&mut net, &mut mover, &NAMES);
    (net, first, keeper)
}

/// L4121.
#[test]
fn a_keepers_lost_disk_frees_no_token_of_a_key_that_its_slave_can_still_have() {
    let (mut net, first, keeper) = with_a_retired_sites_key();
    let retry = at(HEIR, HEIR, &with_token(2));
    net.collect_within(5 * SECOND, &retry, &first);
    net.restart(&[keeper], DiskFate::Empty);
    for _ in 0..45 {
        net.wait(SECOND);
        is_retried(&mut net, &retry, &first);
    }
    // The token is free once its slave has moved on, and the key is finished.
    for _ in 0..70 {
        net.wait(SECOND);
        net.rekey(&at(HEIR, HEIR, &pairs()[2]));
    }
    net.within(40 * SECOND, |net| net.ask(&retry).is_ok_and(|next| next.keys != first.keys));
}

#[test]
fn an_alarm_is_raised_while_a_key_from_within_a_retired_site_waits() {
    let (mut net, keys, _) = with_a_retired_sites_key();
    let is_raised = |net: &mut Net| net.status(HEIR).alarms.iter().any(|it| it.kind == AlarmKind::OneCopy);
    net.within(5 * SECOND, is_raised);
    net.collect_within(5 * SECOND, &at(HEIR, HEIR, &pairs()[2]), &keys);
    net.within(5 * SECOND, |net| !is_raised(net));
}

#[test]
fn such_a_key_would_outlive_one_keepers_disk() {
    let (mut net, keys, keeper) = with_a_retired_sites_key();
    net.wait(20 * SECOND);
    net.restart(&[keeper], DiskFate::Empty);
    let mut reply = Err(Denied::NotFound);
    net.within(20 * SECOND, |net| {
        reply = net.collect(&at(HEIR, HEIR, &pairs()[2]), &keys);
        refusal(&reply).is_none()
    });
    open_bug("L4043", "the key was lost", || assert!(reply.is_ok(), "the key was lost"));
}
