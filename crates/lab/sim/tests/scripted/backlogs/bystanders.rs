//! Whatever becomes of a backlog, other pairs miss nothing on lines of 10 Mbit/s, and no role changes.
//!
//! `BACKLOG_BATCHES` sets its size, in batches of 128 keys.

use std::sync::Arc;

use keybraid_core::wire::{ForwardingMessage, LedgerMessage, Message};
use keybraid_core::{Denied, MILLISECOND, Micros, NodeId, Revocations, SECOND, Served};
use keybraid_model::{Conditions, Place};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Delivery, DiskFate, Fault, Partition};

use super::with_token;
use crate::moves::relocate;
use crate::net::*;
use crate::recovery::estates::set_lifetime;

struct Backlog {
    net: Net,
    /// The first batch and the last.
    samples: [Served; 2],
    keys: usize,
    /// Each size of the backlog is given this long to end, and a few times more.
    patience: Micros,
    bystanders: Vec<Pair>,
}

impl Backlog {
    /// The pair's master takes the keys under tokens. If they `are_read`, so does its slave.
    fn of(pair: &Pair, are_read: bool, prepare: impl FnOnce(&mut Net)) -> Self {
        let batches = std::env::var("BACKLOG_BATCHES").map_or(250, |it| it.parse::<u64>().unwrap());
        Self::of_size(batches, pair, are_read, prepare)
    }

    fn of_size(batches: u64, pair: &Pair, are_read: bool, prepare: impl FnOnce(&mut Net)) -> Self {
        let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 4000.0))));
        for node in EVERY_NODE {
            net.world().reconfigure(node, |config| {
                (config.limits.quota_keys, config.limits.reserve_s) = (1 << 21, 2)
            });
        }
        net.wait(3 * SECOND);
        prepare(&mut net);
        net.wait(3 * SECOND);
        let mut calls = (0..batches).map(|token| {
            let call = with_token(pair, token.into()).with(|it| it.count = 128);
            net.wait(25 * MILLISECOND);
            net.sent.clear();
            if are_read { net.rekey(&call) } else { net.ask(&call).unwrap() }
        });
        let samples = [calls.next().unwrap(), calls.reduce(|_, later| later).unwrap()];
        net.wait(4 * SECOND);
        let bystanders =
            vec![Pair::new(7, A, B), Pair::new(8, A, A), Pair::new(9, R1, A), Pair::new(6, B, A)];
        Self { net, samples, keys: 128 * batches as usize, patience: batches * 40 * MILLISECOND, bystanders }
    }

    fn slow_lines(&mut self, round_trip_ms: f64) {
        let conditions = Conditions { round_trip_ms, mbit_s: Some(10.0), ..Conditions::default() };
        self.net.begin(Fault::Line(conditions.at(Place::Everywhere)));
        for _ in 0..30 {
            self.bystanders.iter().for_each(|pair| _ = self.net.try_rekey(pair));
            self.net.wait(100 * MILLISECOND);
        }
    }

    /// Each bystander rekeys about ten times a second, and must be served in time.
    #[track_caller]
    fn watch(&mut self, time: Micros) {
        let roles = |net: &mut Net| {
            let first = |node: NodeId| {
                net.world().machine(node.into()).map(|it| (it.role(), it.status().machine.takeovers))
            };
            EVERY_NODE.map(first)
        };
        let (until, before) = (self.net.now() + time, roles(&mut self.net));
        while self.net.now() < until {
            for pair in &self.bystanders {
                self.net.rekey(pair);
                self.net.wait(25 * MILLISECOND);
            }
        }
        assert_eq!(roles(&mut self.net), before);
    }

    #[track_caller]
    fn watch_until_erased(&mut self, limit: Micros) {
        let began = self.net.now();
        let is_stored = |it: &Self| {
            let is_at = |node: &NodeId| {
                it.samples.iter().any(|keys| it.net.disk_holds(*node, keys.keys[0].1.expose()))
            };
            [A, B].iter().any(is_at)
        };
        while is_stored(self) {
            assert!(self.net.now() < began + limit, "the keys are still stored");
            self.net.sent.clear();
            self.watch(SECOND.max(self.patience / 4));
        }
        println!("{} keys were erased within {} s", self.keys, (self.net.now() - began) / SECOND);
        // Their tokens and deeds go later.
        self.watch(5 * SECOND);
    }

    /// Returns the pair's next holders.
    fn revoke(&mut self, pair: &Pair) -> Pair {
        let counts = [(pair.request.master.clone(), 1)].into_iter().collect();
        let revocations = Arc::new(Revocations { counts, ..Default::default() });
        for node in EVERY_NODE {
            self.net.world().reconfigure(node, |config| config.revocations = revocations.clone());
        }
        self.net.wait(MILLISECOND);
        pair.clone().with(|it| it.revoked = [1, 0])
    }
}

/// P2820.
#[test]
fn a_revocation_holds_at_once_and_its_erasing_stops_nobody() {
    for (pair, round_trip_ms) in [(Pair::a_to_b(), 0.0), (Pair::a_to_b(), 30.0), (Pair::new(0, A, A), 0.0)] {
        let mut backlog = Backlog::of(&pair, false, |_| {});
        backlog.slow_lines(round_trip_ms);
        let heirs = backlog.revoke(&pair);
        assert_eq!(backlog.net.collect(&heirs, &backlog.samples[1]).unwrap_err(), Denied::NotFound);
        backlog.watch_until_erased(2 * backlog.patience);
    }
}

/// P2820.
#[test]
fn a_peer_that_was_cut_off_through_a_revocation_is_not_flooded_as_it_returns() {
    let mut backlog = Backlog::of(&Pair::a_to_b(), false, |_| {});
    backlog.slow_lines(0.0);
    backlog.bystanders.retain(|pair| ![pair.node, pair.request.slave_node].contains(&B));
    let cut = backlog.net.begin(Fault::Partition(Partition::of(vec![B])));
    backlog.net.wait(3 * SECOND);
    backlog.revoke(&Pair::a_to_b());
    backlog.watch(backlog.patience);
    assert!(!backlog.net.disk_holds(A, backlog.samples[1].keys[0].1.expose()));
    backlog.net.end(cut);
    backlog.watch(backlog.patience);
    backlog.bystanders.push(Pair::new(7, A, B));
    backlog.watch_until_erased(backlog.patience);
}

/// Collects one of the keys at a time, until it is told that they are gone. Returns when it last asked and was served.
#[track_caller]
fn last_served(net: &mut Net, pair: &Pair, keys: &Served) -> Option<Micros> {
    let mut last = None;
    for key in keys.keys.iter().rev() {
        let (asked_at, one) = (net.now(), Served { keys: vec![key.clone()], ..Served::default() });
        match net.collect(pair, &one) {
            Ok(_) => last = Some(asked_at),
            Err(Denied::NotFound) => return last,
            Err(_) => {}
        }
        net.wait(200 * MILLISECOND);
    }
    panic!("the keys never ended");
}

/// K3094. Between sites only the source knows a key's age, so the slave's node must be told in time.
#[test]
fn no_key_outlives_its_lifetime_behind_a_revoked_backlog() {
    for (slave_node, leeway) in [(A, 0), (B, 1500 * MILLISECOND)] {
        let (bulky, pair) =
            (Pair::new(0, A, slave_node), Pair::new(1, A, slave_node).with(|it| it.count = 128));
        let mut backlog = Backlog::of_size(750, &bulky, false, |_| {});
        backlog.slow_lines(0.0);
        set_lifetime(&mut backlog.net, &EVERY_NODE, 10);
        backlog.net.wait(SECOND);
        let keys = backlog.net.ask(&pair).unwrap();
        let ends_at = backlog.net.now() + 10 * SECOND;
        backlog.net.wait(9 * SECOND);
        backlog.revoke(&bulky);
        let last = last_served(&mut backlog.net, &pair, &keys).expect("the keys wait");
        assert!(last < ends_at + leeway, "a key was served {} ms late", (last - ends_at) / MILLISECOND);
    }
}

/// Lets a backlog expire at once, and returns two seconds later.
fn just_expired(pair: &Pair, prepare: impl FnOnce(&mut Net)) -> Backlog {
    let mut backlog = Backlog::of(pair, false, |net| {
        set_lifetime(net, &EVERY_NODE, 30);
        prepare(net);
    });
    backlog.net.restart_with_ages_lost(&[A]);
    let ends_at = backlog.net.now() + 30 * SECOND;
    backlog.net.wait(15 * SECOND);
    backlog.slow_lines(0.0);
    backlog.net.wait(ends_at + 2 * SECOND - backlog.net.now());
    backlog
}

/// Whether its slave can then have the last keys.
fn is_served_late(pair: &Pair, prepare: impl FnOnce(&mut Net)) -> bool {
    let mut backlog = just_expired(pair, prepare);
    last_served(&mut backlog.net, pair, &backlog.samples[1]).is_some()
}

/// K3094.
#[test]
fn nor_do_the_last_keys_of_a_backlog_within_a_site() {
    assert!(!is_served_late(&Pair::new(0, A, A), |_| {}));
}

/// K3220.
#[test]
fn nor_do_those_of_a_backlog_between_sites() {
    assert!(!is_served_late(&Pair::a_to_b(), |_| {}));
}

#[test]
fn nor_do_those_that_a_recovery_node_could_offer() {
    assert!(!is_served_late(&Pair::a_to_b(), |net| {
        let mut mover = Mover::default();
        mover.give_refuge(&"master-0".into(), A, Some(R4));
        mover.tell_all(net.world());
    }));
}

#[test]
fn the_rest_of_an_expired_backlog_is_served_once_it_has_been_given_longer() {
    for has_source_failed in [false, true] {
        let pair = Pair::a_to_b();
        let Backlog { mut net, samples, .. } = just_expired(&pair, |_| {});
        set_lifetime(&mut net, &[A], 60);
        net.sent.clear();
        if has_source_failed {
            net.kill(A, DiskFate::Kept);
            assert!(net.collect(&pair, &samples[1]).is_err(), "its destination had not been warned");
            net.collect_within(1500 * MILLISECOND, &pair, &samples[1]);
        } else {
            net.collect(&pair, &samples[1]).unwrap();
            let is_question = |it: &Message| matches!(it, Message::Ledger(LedgerMessage::AskExpired(_)));
            let mut messages = net.sent.iter().flat_map(|sent| sent.packet.messages());
            assert!(messages.any(is_question), "its destination had not been warned");
        }
    }
}

fn expire(pair: &Pair, prepare: impl FnOnce(&mut Net)) {
    let lifetime_s = 30 + std::env::var("BACKLOG_BATCHES").map_or(0, |it| it.parse::<u64>().unwrap() / 25);
    let mut backlog = Backlog::of(pair, false, |net| {
        for node in EVERY_NODE {
            net.world().reconfigure(node, |config| config.limits.key_lifetime_s = lifetime_s);
        }
        prepare(net);
    });
    backlog.net.restart_with_ages_lost(&[A]);
    backlog.net.restart(&[B], DiskFate::Kept);
    backlog.net.wait((lifetime_s - 8) * SECOND);
    backlog.slow_lines(0.0);
    backlog.watch_until_erased(15 * SECOND + 4 * backlog.patience);
}

/// P2820.
#[test]
fn an_expiry_stops_nobody() {
    expire(&Pair::a_to_b(), |_| {});
}

/// P2820.
#[test]
fn an_expiry_stops_nobody_although_a_recovery_node_could_offer_the_keys() {
    for pair in [Pair::a_to_b(), Pair::new(0, A, A)] {
        expire(&pair, |net| {
            let mut mover = Mover::default();
            ["master-0", "slave-0"][..1 + usize::from(pair.request.slave_node == A)]
                .iter()
                .for_each(|name| mover.give_refuge(&(*name).into(), A, Some(R4)));
            mover.tell_all(net.world());
        });
    }
}

fn strays_named(net: &Net) -> usize {
    let count = |message: &Message| match message {
        Message::Forwarding(ForwardingMessage::Strays(claims)) => claims.len(),
        _ => 0,
    };
    net.sent.iter().flat_map(|sent| sent.packet.messages()).map(count).sum()
}

/// S2821.
#[test]
fn a_moved_slaves_read_keys_are_named_once_and_finished_as_it_reads_on() {
    let mut backlog = Backlog::of(&Pair::a_to_b(), true, |_| {});
    backlog.bystanders.push(Pair::new(5, A, R1));
    backlog.slow_lines(0.0);
    relocate(&mut backlog.net, &mut Mover::default(), "slave-0", B, R1);
    backlog.watch(20 * SECOND + backlog.patience);
    assert_eq!(strays_named(&backlog.net), backlog.keys);
    backlog.bystanders.push(Pair::new(0, A, R1));
    backlog.watch_until_erased(65 * SECOND + 6 * backlog.patience);
}

/// The new home drops what it is told before it has heard of the move.
#[test]
fn they_are_named_again_to_a_home_that_hears_late_of_the_move() {
    let (mut backlog, mut mover) = (Backlog::of(&Pair::a_to_b(), true, |_| {}), Mover::default());
    mover.relocate(&"slave-0".into(), B, R1);
    [A, B].into_iter().for_each(|node| mover.tell(backlog.net.world(), node.into()));
    backlog.net.wait(backlog.patience);
    mover.tell_all(backlog.net.world());
    backlog.net.wait(MILLISECOND);
    mover.settle(backlog.net.world(), "slave-0", false, |_| true).unwrap();
    mover.tell_all(backlog.net.world());
    backlog.net.wait(backlog.patience);
    backlog.bystanders = vec![Pair::new(0, A, R1)];
    backlog.watch_until_erased(65 * SECOND + 2 * backlog.patience);
}

#[test]
fn a_slave_that_moves_on_from_all_of_it_at_once_stops_nobody() {
    for pair in [Pair::a_to_b(), Pair::new(0, A, A)] {
        let mut backlog = Backlog::of(&pair, true, |_| {});
        // A pause counts for so little that the rest of the minute must follow the last key.
        backlog.slow_lines(0.0);
        backlog.bystanders.push(pair);
        backlog.watch_until_erased(65 * SECOND + 2 * backlog.patience);
    }
}

#[test]
fn a_lost_disk_stops_no_pair_of_the_other_end() {
    for (lost, other) in [(B, A), (A, B)] {
        for are_read in [false, true] {
            let mut backlog = Backlog::of(&Pair::a_to_b(), are_read, |_| {});
            backlog.bystanders = vec![Pair::new(8, other, other), Pair::new(9, R1, other)];
            backlog.slow_lines(0.0);
            backlog.net.restart(&[lost], DiskFate::Empty);
            backlog.net.wait(SECOND);
            backlog.watch(20 * SECOND);
        }
    }
}

#[test]
fn a_new_standby_stops_nobody() {
    let mut backlog = Backlog::of(&Pair::a_to_b(), false, |_| {});
    backlog.slow_lines(0.0);
    backlog.net.world().add_standby(A);
    backlog.watch(10 * SECOND);
    assert!(backlog.net.world().machine(A.into()).unwrap().status().machine.covered);
}

/// P3004. Each slave names its next batch as soon as it has had the last, and the same again if that was refused.
#[test]
fn slaves_that_all_collect_their_backlogs_at_once_stop_nobody() {
    for round_trip_ms in [0.0, 20.0] {
        let mut backlog = Backlog::of(&Pair::a_to_b(), false, |_| {});
        let mut slaves = Vec::from_iter((10..74).map(|number| {
            let pair = Pair::new(number, A, B).with(|it| it.count = 128);
            let batches = [(); 4].map(|()| {
                backlog.net.wait(25 * MILLISECOND);
                backlog.net.ask(&pair).unwrap()
            });
            (pair, Vec::from(batches), None)
        }));
        backlog.slow_lines(round_trip_ms);
        let (net, bystander) = (&mut backlog.net, Pair::new(7, A, B));
        let began = net.now();
        while slaves.iter().any(|(_, batches, _)| !batches.is_empty()) {
            assert!(net.now() < began + 8 * SECOND, "the slaves are not served");
            for (pair, batches, call) in &mut slaves {
                if let Some(id) = call.take_if(|id| net.answers.contains_key(id)) {
                    let is_served = net.finish_collecting(pair, &batches[0], id).unwrap().is_ok();
                    batches.drain(..usize::from(is_served));
                }
                if let (None, Some(keys)) = (&call, batches.first()) {
                    *call = Some(net.world().call(B, pair.collection(keys), Delivery::Whole));
                }
            }
            net.rekey(&bystander);
        }
        println!("they took {} ms", (net.now() - began) / MILLISECOND);
    }
}
