//! Stopped copies with many keys, at both ends, or with a network that has changed while they were cut off.

use std::sync::Arc;

use keybraid_core::wire::RestoringMessage;
use keybraid_core::{Denied, Limits};
use keybraid_sim::mover::Mover;

use super::*;
use crate::moves::relocate;

struct Story {
    net: Net,
    keys: Vec<Served>,
    cuts: Vec<FaultId>,
}

/// No key of this size is bound ahead, so no backup has one.
fn odd(pair: &Pair) -> Pair {
    pair.clone().with(|request| request.key_bytes = 17)
}

impl Story {
    /// Copies of these nodes' standbys follow during the calls. Every machine is then restored while they are cut off.
    fn of(copied: &[NodeId], calls: &[Pair]) -> Self {
        Self::on(Net::warm(), copied, calls)
    }

    fn on(mut net: Net, copied: &[NodeId], calls: &[Pair]) -> Self {
        copied.iter().for_each(|node| net.world().add_standby(*node));
        net.wait(3 * SECOND);
        net.rekey_for(SECOND, &Pair::a_to_b());
        let crash = Crash { disk: net.back_up(), ..Crash::default() };
        let restore = |net: &mut Net, node, side| net.begin(Fault::Kill(node, crash).at(Which::Side(side)));
        let mut down = Vec::new();
        for &node in copied {
            down.push(restore(&mut net, node, Side::Second));
            net.begin(copy_of(node, false).at(Which::Side(Side::Second)));
            net.within(5 * SECOND, |net| net.world().second_copy(node).unwrap().status().machine.covered);
        }
        net.wait(SECOND);
        let ask = |pair: &Pair| {
            let mut reply = Err(Denied::NotFound);
            net.within(20 * SECOND, |net| {
                net.wait(200 * MILLISECOND);
                let request = Request::Issue(pair.request.clone());
                let call = net.world().call_machine(pair.node.into(), request, Delivery::Whole);
                reply = net.finish_asking(pair, call).unwrap();
                reply.is_ok()
            });
            reply.unwrap()
        };
        let keys = calls.iter().map(ask).collect();
        let cuts = copied.iter().map(|node| net.begin(Fault::Cut(*node, Cut::CopyFromEveryone))).collect();
        down.extend(EVERY_NODE.map(|node| restore(&mut net, node, Side::First)));
        net.wait(100 * MILLISECOND);
        down.into_iter().for_each(|restore| net.end(restore));
        net.wait(5 * SECOND);
        Self { net, keys, cuts }
    }

    fn heal(&mut self) {
        self.cuts.drain(..).for_each(|cut| self.net.end(cut));
        self.net.wait(5 * SECOND);
    }

    fn reply(&mut self, pair: &Pair, call: usize) -> Reply {
        final_reply(&mut self.net, pair, &self.keys[call])
    }

    #[track_caller]
    fn assert_comes_once(&mut self, pair: &Pair, call: usize) {
        assert!(self.reply(pair, call).expect("a copy has the key").possible_repeat);
        self.net.wait(2 * SECOND);
        assert_eq!(self.reply(pair, call).err(), Some(Denied::NotFound));
    }

    fn revoke(&mut self, pair: &Pair) {
        for node in EVERY_NODE {
            self.net.world().reconfigure(node, |config| {
                Arc::make_mut(&mut config.revocations).counts.insert(pair.request.master.clone(), 1);
            });
        }
    }
}

#[test]
fn a_key_comes_back_if_both_ends_have_a_copy_whichever_is_heard_first() {
    for lead_ms in (0..260).step_by(20) {
        println!("{lead_ms} ms");
        let pair = odd(&Pair::a_to_b());
        let mut story = Story::of(&[A, B], std::slice::from_ref(&pair));
        // The two ends' words then cross.
        for node in [A, B] {
            story.net.begin(Fault::SlowDisk { node, sync_time: 40 * MILLISECOND });
        }
        let first = story.cuts.remove(0);
        story.net.end(first);
        story.net.wait(lead_ms * MILLISECOND);
        story.heal();
        story.assert_comes_once(&pair, 0);
    }
}

#[test]
fn thousands_come_back_while_another_pair_rekeys() {
    for copied in [A, B] {
        let calls = Vec::from_iter((1..=40).map(|it| odd(&Pair::new(it, A, B)).with(|it| it.count = 64)));
        let mut story = Story::of(&[copied], &calls);
        story.net.wait(20 * SECOND);
        story.heal();
        story.net.rekey_for(30 * SECOND, &Pair::a_to_b());
        for (call, pair) in calls.iter().enumerate() {
            assert!(story.reply(pair, call).unwrap().possible_repeat);
        }
    }
}

#[test]
fn a_slave_that_asks_before_its_keys_batch_has_come_is_not_denied() {
    for copied in [A, B] {
        let calls = Vec::from_iter((1..=40).map(|it| odd(&Pair::new(it, A, B)).with(|it| it.count = 64)));
        let mut story = Story::of(&[copied], &calls);
        story.net.wait(20 * SECOND);
        let first = story.net.sent.len();
        story.net.end(story.cuts.remove(0));
        let is_found = |it: &&Message| matches!(it, Message::Restoring(RestoringMessage::Found(..)));
        story.net.within(5 * SECOND, |net| {
            net.sent[first..].iter().any(|sent| sent.packet.messages().iter().any(|it| is_found(&it)))
        });
        let denial = story.net.collect(&calls[39], &story.keys[39]).err();
        assert_eq!(denial, Some(Denied::Refused(Refusal::CatchingUp)));
        story.net.wait(30 * SECOND);
        story.reply(&calls[39], 39).unwrap();
    }
}

#[test]
fn keys_within_the_node_and_to_each_peer_come_back_together() {
    let ends = [(A, A), (A, B), (A, R1), (A, R2), (A, R3), (B, A), (A, A), (A, B), (A, R1), (A, R2)];
    let calls = Vec::from_iter((1..).zip(ends).map(|(it, (from, to))| odd(&Pair::new(it, from, to))));
    let mut story = Story::of(&[A], &calls);
    story.heal();
    calls.iter().enumerate().for_each(|(call, pair)| story.assert_comes_once(pair, call));
}

#[test]
fn a_pair_that_was_revoked_during_the_cut_gets_nothing_and_nor_does_its_names_next_holder() {
    for (from, to) in [(A, B), (B, A), (A, A)] {
        let calls = [1, 2].map(|it| odd(&Pair::new(it, from, to)));
        let mut story = Story::of(&[A], &calls);
        story.revoke(&calls[0]);
        story.heal();
        story.net.collect(&calls[0], &story.keys[0]).unwrap_err();
        story.reply(&calls[0].clone().with(|request| request.revoked = [1, 0]), 0).unwrap_err();
        story.assert_comes_once(&calls[1], 1);
    }
}

#[test]
fn more_revoked_keys_than_a_copy_sends_at_once_hide_no_other() {
    for (from, to) in [(A, B), (B, A), (A, A)] {
        println!("{from:?} to {to:?}");
        let mut calls = vec![odd(&Pair::new(1, from, to)).with(|it| it.count = 64); 9];
        calls.push(odd(&Pair::new(2, from, to)));
        let mut story = Story::of(&[A], &calls);
        story.revoke(&calls[0]);
        story.heal();
        story.assert_comes_once(&calls[9], 9);
    }
}

#[test]
fn a_key_follows_a_slave_that_moved_during_the_cut() {
    for (from, to) in [(A, B), (B, A), (A, A)] {
        let pair = odd(&Pair::new(1, from, to));
        let mut story = Story::of(&[A], std::slice::from_ref(&pair));
        relocate(&mut story.net, &mut Mover::default(), "slave-1", to, R1);
        story.heal();
        story.assert_comes_once(&pair.with(|request| request.slave_node = R1), 0);
    }
}

#[test]
fn a_key_that_has_come_back_expires_and_stays_away() {
    for (from, to) in [(A, B), (B, A), (A, A)] {
        let pair = odd(&Pair::new(1, from, to));
        let net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 20, ..Limits::default() });
        let mut story = Story::on(net, &[A], std::slice::from_ref(&pair));
        // The key gets a whole lifetime from its return.
        story.net.wait(60 * SECOND);
        story.heal();
        let key = story.keys[0].keys[0].1.clone();
        assert!(story.net.disk_holds(to, key.expose()));
        story.net.wait(700 * SECOND);
        assert_eq!(story.reply(&pair, 0).err(), Some(Denied::NotFound));
    }
}

/// K3662. The first key is 15 s old by the time that the last is issued.
#[test]
fn a_key_that_comes_back_keeps_its_age() {
    let pair = odd(&Pair::new(1, A, B));
    let net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 20, ..Limits::default() });
    let mut story = Story::on(net, &[A], &vec![pair.clone(); 75]);
    story.heal();
    story.net.wait(10 * SECOND);
    assert!(story.reply(&pair, 74).is_ok());
    assert!(story.reply(&pair, 0).is_err(), "it has had a whole lifetime again");
}

/// Only one node goes back, to before the key or to empty disks, so its peers know that the key has ended.
#[test]
fn a_finished_key_stays_away_if_one_node_alone_goes_back() {
    for (from, to) in [(A, B), (B, A), (A, A)] {
        for (goes_back, is_empty) in [(A, false), (A, true), (B, false), (B, true)] {
            println!("{from:?} to {to:?}, {goes_back:?}, empty: {is_empty}");
            let ((mut net, _), pair) = (covered_and_active_on(Side::First), odd(&Pair::new(1, from, to)));
            let backup = net.back_up();
            let crash = Crash { disk: if is_empty { DiskFate::Empty } else { backup }, ..Crash::default() };
            net.wait(SECOND);
            let keys = net.ask(&pair).unwrap();
            net.wait(SECOND);
            net.begin(copy_of(A, false).at(Which::Standby));
            net.wait(SECOND);
            net.collect(&pair, &keys).unwrap();
            net.wait(3 * SECOND);
            let machines = Vec::from_iter(net.world().machines_of(goes_back));
            let down = Vec::from_iter(
                machines.iter().map(|it| net.begin(Fault::Kill(goes_back, crash).at(Which::Side(it.side)))),
            );
            net.wait(100 * MILLISECOND);
            down.into_iter().for_each(|kill| net.end(kill));
            for _ in 0..2 {
                net.wait(5 * SECOND);
                assert_eq!(final_reply(&mut net, &pair, &keys).err(), Some(Denied::NotFound));
                net.within(10 * SECOND, |net| net.try_rekey(&pair).is_ok());
            }
        }
    }
}

/// K2852.
#[test]
fn a_revocation_erases_keys_that_have_come_back() {
    for (copied, slave_node) in [(A, B), (B, B), (A, A)] {
        let pair = odd(&Pair::new(0, A, slave_node));
        // By the last call, the destination has been told whose the first key is.
        let mut story = Story::of(&[copied], &vec![pair.clone(); 15]);
        story.heal();
        let key = story.keys[0].keys[0].1.clone();
        let is_stored = |net: &Net| [A, B].iter().any(|node| net.disk_holds(*node, key.expose()));
        assert!(is_stored(&story.net));
        story.revoke(&pair);
        story.net.within(5 * SECOND, |net| !is_stored(net));
    }
}
