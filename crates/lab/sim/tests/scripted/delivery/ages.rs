//! No restart, lost disk or move gives a key more time, and none gives it less.

use keybraid_bugs::open_bug;
use keybraid_core::wire::AFTER_0_5;
use keybraid_core::{Limits, MILLISECOND, Micros, NodeId, SECOND, Served};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, Which};

use crate::net::*;
use crate::recovery::estates::{set_lifetime, set_protocol};

pub fn is_on_a_disk(net: &Net, keys: &Served) -> bool {
    [A, B].iter().any(|node| net.disk_holds(*node, keys.keys[0].1.expose()))
}

/// Between two sites, within one, and with keys that are too large for a page.
fn each_pair(key_lifetime_s: u64, test: impl Fn(Net, Pair)) {
    for pair in [Pair::a_to_b(), Pair::new(0, A, A), Pair::a_to_b().with(|request| request.key_bytes = 256)] {
        let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s, ..Limits::default() });
        net.within(5 * SECOND, |net| net.try_rekey(&pair).is_ok());
        net.wait(2 * SECOND);
        println!("to {:?}, {} bytes", pair.request.slave_node, pair.request.key_bytes);
        test(net, pair);
    }
}

/// Two keys that are issued now, and when their lifetime is over.
struct Waiting([Served; 2], Micros);

impl Waiting {
    fn for_s(lifetime_s: u64, net: &mut Net, pair: &Pair) -> Self {
        let end = net.now() + lifetime_s * SECOND;
        let mut ask = || {
            let mut reply = None;
            net.within(2 * SECOND, |net| {
                reply = net.ask(pair).ok();
                reply.is_some()
            });
            reply.unwrap()
        };
        Self([ask(), ask()], end)
    }

    /// The slave's node, or else the keepers.
    fn other_holders(&self, net: &mut Net, pair: &Pair) -> Vec<NodeId> {
        let keepers = net.pads_of(&self.0[0]).into_iter().map(|(stock, _)| stock.destination);
        keepers.chain((pair.request.slave_node == B).then_some(B)).collect()
    }

    /// One can be collected until its end, and the other is erased within `leeway_s` of that.
    #[track_caller]
    fn assert_end(self, net: &mut Net, pair: &Pair, leeway_s: u64) {
        let Self([collected, left], end) = self;
        net.wait(end - 300 * MILLISECOND - net.now());
        net.collect(pair, &collected).expect("it has its whole lifetime");
        net.wait(leeway_s * SECOND);
        assert!(!is_on_a_disk(net, &left), "a key has outlived its end");
        assert!(net.collect(pair, &left).is_err());
    }
}

/// K2441.
#[test]
fn a_key_expires_although_its_masters_node_restarts_often() {
    each_pair(40, |mut net, pair| {
        let keys = Waiting::for_s(40, &mut net, &pair);
        for _ in 0..5 {
            net.wait(7 * SECOND);
            net.restart(&[A, B], DiskFate::Kept);
        }
        keys.assert_end(&mut net, &pair, 3 + 5);
    });
}

#[test]
fn a_key_keeps_its_age_through_takeovers() {
    each_pair(40, |mut net, pair| {
        net.world().add_standby(A);
        net.wait(3 * SECOND);
        let keys = Waiting::for_s(40, &mut net, &pair);
        for _ in 0..3 {
            net.wait(9 * SECOND);
            let down = net.begin(Fault::Kill(A, Default::default()).at(Which::Active));
            net.wait(2 * SECOND);
            net.end(down);
        }
        keys.assert_end(&mut net, &pair, 3 + 3);
    });
}

#[test]
fn a_key_keeps_its_age_through_old_and_empty_disks() {
    for (is_copied_first, loses_others) in
        [(None, false), (Some(false), false), (Some(true), false), (None, true)]
    {
        each_pair(60, |mut net, pair| {
            let before = net.back_up();
            let keys = Waiting::for_s(60, &mut net, &pair);
            net.wait(SECOND);
            let disk = is_copied_first
                .map_or(DiskFate::Empty, |is_first| if is_first { before } else { net.back_up() });
            for node in [B, R1, R2, R3] {
                net.wait(10 * SECOND);
                net.restart(&Vec::from_iter(loses_others.then_some(node)), DiskFate::Empty);
            }
            net.wait(10 * SECOND);
            net.restart(&[A], disk);
            keys.assert_end(&mut net, &pair, 4);
        });
    }
}

#[test]
fn so_does_one_that_its_slave_had_at_once() {
    each_pair(40, |mut net, pair| {
        let pair = pair.with(|request| request.retry = Some([1; 16]));
        let (keys, end) = (net.rekey(&pair), net.now() + 40 * SECOND);
        net.wait(25 * SECOND);
        net.restart(&[A], DiskFate::Empty);
        net.wait(end - SECOND - net.now());
        net.collect_with(&pair, &keys, Delivery::Whole).unwrap().expect("a retry gets it");
        net.wait(6 * SECOND);
        assert!(!is_on_a_disk(&net, &keys));
    });
}

/// K2403 and K2531. The key is issued just before the restart, so only its deed has its lifetime.
#[test]
fn a_key_keeps_its_own_lifetime_although_an_earlier_key_has_a_longer_one() {
    for disk in [DiskFate::Kept, DiskFate::Empty] {
        each_pair(100, |mut net, pair| {
            let earlier = Waiting::for_s(100, &mut net, &pair);
            set_lifetime(&mut net, &EVERY_NODE, 10);
            net.wait(2 * SECOND);
            let later = Waiting::for_s(10, &mut net, &pair);
            net.restart(&[A], disk);
            later.assert_end(&mut net, &pair, 5);
            net.restart(&[A], DiskFate::Kept);
            earlier.assert_end(&mut net, &pair, 6);
        });
    }
}

#[test]
fn a_lost_disk_gives_a_key_no_lifetime_of_the_other_nodes_own() {
    each_pair(10, |mut net, pair| {
        set_lifetime(&mut net, &[B, R1, R2, R3], 900);
        let keys = Waiting::for_s(10, &mut net, &pair);
        net.wait(4 * SECOND);
        net.restart(&[A], DiskFate::Empty);
        keys.assert_end(&mut net, &pair, 4);
    });
}

#[test]
fn a_node_that_has_missed_a_fall_does_not_undo_it() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 100, ..Limits::default() });
    let pair = Pair::new(0, A, A);
    net.rekey(&Pair::a_to_b());
    net.wait(2 * SECOND);
    let cut = net.begin(Fault::Cut(B, Cut::Everyone));
    set_lifetime(&mut net, &[A], 20);
    net.wait(5 * SECOND);
    let keys = Waiting::for_s(20, &mut net, &pair);
    net.restart(&[A], DiskFate::Kept);
    net.end(cut);
    keys.assert_end(&mut net, &pair, 5);
}

#[test]
fn a_rise_that_has_come_and_gone_outlasts_any_disk() {
    for (node, is_old) in [(A, false), (A, true), (B, false)] {
        each_pair(20, |mut net, pair| {
            let keys = Waiting::for_s(60, &mut net, &pair);
            net.wait(SECOND);
            let disk = if is_old { net.back_up() } else { DiskFate::Empty };
            for lifetime_s in [60, 20] {
                set_lifetime(&mut net, &[A], lifetime_s);
                net.wait(2 * SECOND);
            }
            for lost in [(node, disk), (A, DiskFate::Kept), (A, DiskFate::Empty)] {
                net.restart(&[lost.0], lost.1);
                net.wait(12 * SECOND);
            }
            keys.assert_end(&mut net, &pair, 6);
        });
    }
}

/// L3881. The keys were near their first end when the disk was copied.
#[test]
fn an_old_disk_waits_to_hear_of_a_rise() {
    each_pair(20, |mut net, pair| {
        let keys = Waiting::for_s(90, &mut net, &pair);
        net.wait(17 * SECOND);
        let disk = net.back_up();
        for lifetime_s in [90, 20] {
            set_lifetime(&mut net, &EVERY_NODE, lifetime_s);
            net.wait(2 * SECOND);
        }
        let others = keys.other_holders(&mut net, &pair);
        let down = Vec::from_iter(others.into_iter().map(|node| net.kill(node, DiskFate::Kept)));
        net.restart(&[A], disk);
        net.wait(8 * SECOND);
        down.into_iter().for_each(|fault| net.end(fault));
        keys.assert_end(&mut net, &pair, 8 + 5);
    });
}

/// L3881. The witnesses are out of reach during the rise, so they vouch for the copy.
#[test]
fn so_does_one_that_nobody_knows_to_be_old() {
    each_pair(20, |mut net, pair| {
        let keys = Waiting::for_s(90, &mut net, &pair);
        net.wait(17 * SECOND);
        let others = keys.other_holders(&mut net, &pair);
        let witnesses = EVERY_NODE.into_iter().filter(|node| *node != A && *node != others[0]);
        let cuts = Vec::from_iter(witnesses.map(|node| net.begin(Fault::Cut(node, Cut::Everyone))));
        net.wait(200 * MILLISECOND);
        let disk = net.back_up();
        set_lifetime(&mut net, &[A], 90);
        net.wait(200 * MILLISECOND);
        let (source, silent) = (net.kill(A, disk), net.kill(others[0], DiskFate::Kept));
        set_lifetime(&mut net, &[A], 20);
        cuts.into_iter().chain([source]).for_each(|fault| net.end(fault));
        net.wait(8 * SECOND);
        net.end(silent);
        keys.assert_end(&mut net, &pair, 8 + 5);
    });
}

/// Only a disk that is known to be old takes the other end's word for a rise that has come and gone.
#[test]
fn the_witnesses_note_a_rise_at_once() {
    for phase_s in 1..=4 {
        each_pair(20, |mut net, pair| {
            let keys = Waiting::for_s(60, &mut net, &pair);
            net.wait((4 + phase_s) * SECOND);
            let disk = net.back_up();
            for lifetime_s in [60, 20] {
                set_lifetime(&mut net, &[A], lifetime_s);
                net.wait(200 * MILLISECOND);
            }
            net.restart(&[A], disk);
            keys.assert_end(&mut net, &pair, 6);
        });
    }
}

#[test]
fn a_silent_end_adds_one_lifetime_at_most_however_often_the_source_starts() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 20, ..Limits::default() });
    let keys = net.ask(&Pair::a_to_b()).unwrap();
    net.kill(B, DiskFate::Kept);
    for _ in 0..5 {
        net.wait(9 * SECOND);
        net.restart(&[A], DiskFate::Kept);
    }
    net.wait(9 * SECOND);
    assert!(!net.disk_holds(A, keys.keys[0].1.expose()));
}

/// Release 0.5.0 may have run in between, so nothing that was stored of a key's age can be believed.
#[test]
fn before_finalise_a_restart_starts_a_keys_time_again_and_afterwards_none_does() {
    let nodes = [A, B];
    let mut net = Net::cold(THREE_PATHS, Limits { key_lifetime_s: 30, ..Limits::default() });
    set_protocol(&mut net, AFTER_0_5 - 1);
    net.wait(20 * SECOND);
    let pair = Pair::a_to_b();
    let Waiting(keys, _) = Waiting::for_s(30, &mut net, &pair);
    net.wait(20 * SECOND);
    net.restart(&nodes, DiskFate::Kept);
    let keys = Waiting(keys, net.now() + 30 * SECOND);
    net.wait(10 * SECOND);
    set_protocol(&mut net, AFTER_0_5);
    net.wait(10 * SECOND);
    net.restart(&nodes, DiskFate::Kept);
    keys.assert_end(&mut net, &pair, 5);
}

/// Whether any of some keys is served just after its end. Their source looks for expired ones only once a second.
fn is_served_late(by: Micros, restarts_slaves_node: bool, recovery_node: Option<NodeId>) -> bool {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 20, ..Limits::default() });
    let (pair, mut mover) = (Pair::a_to_b(), Mover::default());
    if recovery_node.is_some() {
        mover.give_refuge(&pair.request.master, A, recovery_node);
        mover.tell_all(net.world());
        net.wait(2 * SECOND);
    }
    let keys = [(); 4].map(|()| {
        net.wait(250 * MILLISECOND);
        (net.ask(&pair).unwrap(), net.now() + 20 * SECOND)
    });
    net.wait(17 * SECOND);
    // Its commit stores the running time.
    net.rekey(&pair);
    net.restart(&Vec::from_iter(restarts_slaves_node.then_some(B)), DiskFate::Kept);
    keys.iter().any(|(keys, end)| {
        net.wait(end + by - net.now());
        net.collect(&pair, keys).is_ok()
    })
}

/// K3660.
#[test]
fn a_slaves_node_serves_no_key_past_its_end_that_it_has_yet_to_be_told_of() {
    assert!(!is_served_late(20 * MILLISECOND, false, None));
}

/// K3661. Its own count lacks the tenth of a second for which it was down.
#[test]
fn nor_does_one_that_has_just_started() {
    assert!(!is_served_late(400 * MILLISECOND, true, None));
}

#[test]
fn nor_would_it_in_the_time_that_it_has_not_counted() {
    let is_served = is_served_late(20 * MILLISECOND, true, None);
    open_bug("K4041", "past its end", || assert!(!is_served, "a key was served past its end"));
}

#[test]
fn nor_if_the_master_has_a_recovery_node() {
    assert!(!is_served_late(400 * MILLISECOND, false, Some(R4)));
    let is_served = is_served_late(400 * MILLISECOND, true, Some(R4));
    open_bug("K4041", "past its end", || assert!(!is_served, "a key was served past its end"));
}

/// Whether a key within `A` outlives its end on an old disk, beside keys for these nodes that have a longer lifetime.
fn takes_anothers_lifetime(others: &[NodeId]) -> bool {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 100, ..Limits::default() });
    (1..)
        .zip(others)
        .for_each(|(number, node)| _ = Waiting::for_s(100, &mut net, &Pair::new(number, A, *node)));
    set_lifetime(&mut net, &EVERY_NODE, 10);
    net.wait(2 * SECOND);
    let pair = Pair::new(0, A, A);
    let Waiting([keys, _], _) = Waiting::for_s(10, &mut net, &pair);
    net.wait(500 * MILLISECOND);
    let disk = net.back_up();
    // So its keepers are never told its age.
    net.restart(&[A], DiskFate::Kept);
    net.wait(5 * SECOND);
    net.restart(&[A], disk);
    net.wait(15 * SECOND);
    net.collect(&pair, &keys).is_ok()
}

/// K4120.
#[test]
fn an_old_disk_gives_a_key_within_a_site_no_lifetime_of_a_far_nodes_keys() {
    assert!(!takes_anothers_lifetime(&[B]));
}

#[test]
fn nor_would_it_give_it_that_of_a_keepers() {
    let is_served = takes_anothers_lifetime(&[R1, R2, R3]);
    open_bug("K4042", "past its end", || assert!(!is_served, "a key was served past its end"));
}

/// The keys take the links longer to send again than they have left.
#[test]
fn a_key_would_end_on_time_although_its_source_has_yet_to_get_it_back() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 100, ..Limits::default() });
    let pair = Pair::a_to_b().with(|request| (request.count, request.key_bytes) = (2, 1024));
    let Waiting([first, _], end) = Waiting::for_s(100, &mut net, &pair);
    for _ in 0..80 {
        net.wait(SECOND);
        net.ask(&pair).unwrap();
    }
    net.wait(end - 2 * SECOND - net.now());
    net.restart(&[A], DiskFate::Empty);
    net.wait(10 * SECOND);
    let is_stored = is_on_a_disk(&net, &first);
    open_bug("K4040", "outlived", || assert!(!is_stored, "a key has outlived its end"));
}

/// P3900. The source is down, so it is as silent as one of release 0.5.0.
#[test]
fn before_finalise_no_call_waits_for_such_a_question() {
    for (protocol, is_served) in [(AFTER_0_5 - 1, true), (AFTER_0_5, false)] {
        let mut net = Net::cold(THREE_PATHS, Limits { key_lifetime_s: 10, ..Limits::default() });
        set_protocol(&mut net, protocol);
        net.wait(20 * SECOND);
        let pair = Pair::a_to_b();
        let keys = net.ask(&pair).unwrap();
        net.wait(4 * SECOND);
        net.kill(A, DiskFate::Kept);
        net.wait(8 * SECOND);
        assert_eq!(net.collect(&pair, &keys).is_ok(), is_served);
    }
}
