//! Covered sites on lines that are slow, lossy or flapping. They change roles only when that helps.

use keybraid_bugs::{open_bug, timing_bug};
use keybraid_core::wire::{LedgerMessage, Message};
use keybraid_core::{Limits, MILLISECOND, MachineId, Micros, Role, SECOND, Served};
use keybraid_model::{Conditions, Place, Target};
use keybraid_sim::world::{Crash, Cut, Delivery, DiskFate, Fault, FaultId, Request, Which};

use crate::net::*;

fn covered(kbps: f64) -> (Net, Pair) {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, kbps))));
    for node in EVERY_NODE {
        net.world().reconfigure(node, |config| config.limits = Limits { reserve_s: 10, ..config.limits });
    }
    [A, B].into_iter().for_each(|node| net.world().add_standby(node));
    net.wait(8 * SECOND);
    net.rekey_for(SECOND, &Pair::a_to_b());
    (net, Pair::a_to_b())
}

fn lay(net: &mut Net, place: Place, round_trip_ms: f64, mbit_s: Option<f64>, loss: f64) -> FaultId {
    net.begin(Fault::Line(Conditions { round_trip_ms, mbit_s, loss, ..Conditions::default() }.at(place)))
}

fn changes_of_role(net: &mut Net) -> u64 {
    let machines = [A, B].map(MachineId::first).into_iter().flat_map(|first| [first, first.partner()]);
    machines.filter_map(|id| Some(net.world().machine(id)?.status().machine.takeovers)).sum()
}

/// Rekeys 20 times a second, and returns how many were missed.
fn misses_in(net: &mut Net, time: Micros, pair: &Pair) -> u32 {
    let (until, mut misses) = (net.now() + time, 0);
    while net.now() < until {
        let (began, call) = (net.now(), net.begin_asking(pair));
        // A client that turns to the other machine gives that one a whole deadline too.
        while !net.answers.contains_key(&call) && net.step(began + DEADLINE) {}
        let is_served =
            net.finish_asking(pair, call).unwrap().is_ok_and(|keys| net.collect(pair, &keys).is_ok());
        misses += u32::from(!is_served || net.now() > began + DEADLINE);
        net.wait(50 * MILLISECOND);
    }
    misses
}

#[test]
fn a_lone_node_keeps_its_recorder_when_every_line_is_long_and_lossy() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(SECOND, &pair);
    lay(&mut net, Place::Everywhere, 60.0, None, 0.05);
    let mut recorders = Vec::from_iter((0..200).map(|call| {
        _ = net.ask(&pair.clone().with(|it| (it.count, it.key_bytes, it.retry) = (128, 2, Some([call; 16]))));
        net.wait(50 * MILLISECOND);
        net.recorder(A)
    }));
    recorders.dedup();
    assert!(recorders.len() <= 6, "it has five to try: {recorders:?}");
}

#[test]
fn retries_do_not_send_the_recorder_the_same_deeds_again_and_again() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(5 * SECOND, &pair);
    let pair = pair.with(|it| (it.count, it.retry) = (20, Some([1; 16])));
    net.sent.clear();
    let id = (0..10).map(|_| net.ask(&pair).unwrap().keys[0].0.untagged()).max().unwrap();
    let sent = net.sent.iter().flat_map(|it| it.packet.deeds()).filter(|((_, it), _)| *it == id).count();
    assert_eq!(sent, 2);
}

#[test]
fn a_holder_that_answers_from_far_away_keeps_its_node_against_a_copy() {
    let mut net = Net::warm();
    lay(&mut net, Place::Everywhere, 150.0, None, 0.05);
    net.wait(30 * SECOND);
    for _ in 0..50 {
        let copy = net.begin(Fault::SecondCopy { node: A, copy_is_left: false });
        net.wait(3 * SECOND);
        assert_eq!(net.world().machine(A.into()).unwrap().role(), Role::Active);
        net.end(copy);
        net.wait(SECOND);
    }
}

/// Leaves 12,800 keys in both ledgers. Half have been read under tokens, and the rest are returned.
fn fill_ledgers(net: &mut Net) -> Vec<(Pair, Served)> {
    let mut waiting = Vec::new();
    for call in 0..100 {
        let pair = Pair::new(1 + u32::from(call % 2), A, B)
            .with(|it| (it.count, it.retry) = (128, Some([call; 16])));
        let mut keys = None;
        net.within(5 * SECOND, |net| {
            keys = net.ask(&pair).ok();
            keys.is_some()
        });
        match call % 2 {
            0 => drop(net.collect(&pair, &keys.unwrap()).unwrap()),
            _ => waiting.push((pair, keys.unwrap())),
        }
    }
    net.rekey_for(5 * SECOND, &Pair::a_to_b());
    net.sent.clear();
    waiting
}

fn keys_listed(net: &Net) -> usize {
    let count = |message: &Message| match message {
        Message::Ledger(LedgerMessage::Newer(it) | LedgerMessage::Answer(Some(it), _)) => it.keys.len(),
        _ => 0,
    };
    net.sent.iter().flat_map(|sent| sent.packet.messages()).map(count).sum()
}

#[test]
fn a_change_of_role_on_a_slow_line_lists_few_keys_misses_nothing_and_sets_off_no_other() {
    let (mut net, pair) = covered(400.0);
    let waiting = fill_ledgers(&mut net);
    lay(&mut net, Place::Between(vec![A], vec![B]), 8.0, Some(2.0), 0.0);
    let before = changes_of_role(&mut net);
    for node in [A, B, A, B] {
        net.world().hand_over(node);
        assert_eq!(misses_in(&mut net, 2 * SECOND, &pair), 0);
    }
    assert_eq!(changes_of_role(&mut net), before + 4);
    assert!(keys_listed(&net) < 1000, "{} were listed", keys_listed(&net));
    for node in [A, B] {
        net.begin(Fault::Kill(node, Crash { silent: true, ..Crash::default() }).at(Which::Active));
        assert_eq!(misses_in(&mut net, 2 * SECOND, &pair), 0);
    }
    waiting.iter().for_each(|(pair, keys)| drop(net.collect(pair, keys).unwrap()));
}

#[test]
fn a_site_that_has_lost_both_disks_is_sent_each_id_once_and_gets_every_key_back() {
    let (mut net, _) = covered(400.0);
    let waiting = fill_ledgers(&mut net);
    lay(&mut net, Place::Between(vec![A], vec![B]), 20.0, Some(10.0), 0.0);
    let both = [Which::Standby, Which::Active].map(|which| {
        net.begin(Fault::Kill(B, Crash { disk: DiskFate::Empty, ..Crash::default() }).at(which))
    });
    net.wait(SECOND);
    both.into_iter().for_each(|kill| net.end(kill));
    net.wait(20 * SECOND);
    assert!((12_800..13_000).contains(&keys_listed(&net)), "{} were listed", keys_listed(&net));
    waiting.iter().for_each(|(pair, keys)| drop(net.collect(pair, keys).unwrap()));
}

#[test]
fn an_heir_to_a_restored_disk_gives_a_retry_its_first_key() {
    let (mut net, plain) = covered(400.0);
    fill_ledgers(&mut net);
    let standby = net.begin(Fault::Kill(A, Crash::default()).at(Which::Standby));
    misses_in(&mut net, 5 * SECOND, &plain);
    let crash = Crash { disk: net.back_up(), ..Crash::default() };
    let pair = plain.with(|it| it.retry = Some([200; 16]));
    let first = net.ask(&pair).unwrap();
    let active = net.begin(Fault::Kill(A, crash).at(Which::Active));
    let cut = lay(&mut net, Place::Between(vec![A], vec![B]), 0.0, None, 1.0);
    net.wait(SECOND / 10);
    [active, standby].into_iter().for_each(|kill| net.end(kill));
    net.wait(3 * SECOND);
    let before = changes_of_role(&mut net);
    net.world().hand_over(A);
    net.wait(SECOND);
    assert_eq!(changes_of_role(&mut net), before + 1);
    lay(&mut net, Place::Between(vec![A], vec![B]), 8.0, Some(2.0), 0.0);
    net.end(cut);
    net.within(5 * SECOND, |net| net.ask(&pair).map(|again| assert_eq!(again.keys, first.keys)).is_ok());
}

#[test]
fn machines_that_lose_the_other_nodes_in_turn_each_give_way() {
    let (mut net, pair) = covered(20.0);
    for turn in 0..3 {
        let cut = net.begin(Fault::Cut(A, Cut::OtherNodes).at(Which::Active));
        assert_eq!(misses_in(&mut net, 3 * SECOND, &pair), 0, "in turn {turn}");
        net.end(cut);
        assert_eq!(misses_in(&mut net, 10 * SECOND, &pair), 0, "after turn {turn}");
    }
}

#[test]
fn a_neighbour_that_flaps_changes_no_role() {
    for down_ms in [60, 300, 1100, 2500] {
        let (mut net, pair) = covered(20.0);
        lay(&mut net, Place::Everywhere, 8.0, Some(2.0), 0.0);
        net.rekey_for(SECOND, &pair);
        let before = changes_of_role(&mut net);
        for round in 0..12 {
            let cut = lay(&mut net, Place::Sites(vec![R1]), 0.0, None, 1.0);
            misses_in(&mut net, (down_ms + 17 * round) * MILLISECOND, &pair);
            net.end(cut);
            misses_in(&mut net, (300 + 600 * round) * MILLISECOND, &pair);
        }
        assert_eq!(changes_of_role(&mut net), before, "with cuts of {down_ms} ms");
    }
}

#[test]
fn nor_does_the_sites_own_line() {
    let (mut net, pair) = covered(20.0);
    let before = changes_of_role(&mut net);
    for round in 1..12 {
        let cut = lay(&mut net, Place::Sites(vec![A]), 0.0, None, 1.0);
        misses_in(&mut net, 270 * round * MILLISECOND, &pair);
        net.end(cut);
        misses_in(&mut net, 700 * round * MILLISECOND, &pair);
    }
    assert_eq!(changes_of_role(&mut net), before);
}

#[test]
fn nor_do_lines_that_are_far_or_lose_a_packet_in_a_hundred() {
    for round_trip_ms in [2.0, 8.0, 28.0, 60.0] {
        let (mut net, pair) = covered(20.0);
        let before = changes_of_role(&mut net);
        lay(&mut net, Place::Everywhere, round_trip_ms, Some(10.0), 0.01);
        misses_in(&mut net, 120 * SECOND, &pair);
        assert_eq!(changes_of_role(&mut net), before, "at {round_trip_ms} ms");
    }
}

/// In how many of 60 spells of loss at one machine that one ended up active, and how many rekeys were missed.
fn lossy_spells(target: Target, loss: f64) -> (u32, u32) {
    let (mut net, pair) = covered(20.0);
    let (mut wins, mut misses) = (0, 0);
    for _ in 0..60 {
        let which = if target == Target::Active { Which::Active } else { Which::Standby };
        let lossy = net.world().resolve(A, which);
        let spell = lay(&mut net, Place::Interface(A, target), 0.0, None, loss);
        misses += misses_in(&mut net, 2 * SECOND, &pair);
        wins += u32::from(net.world().resolve(A, Which::Active) == lossy);
        net.end(spell);
        net.wait(7 * SECOND);
        assert!(net.status(A).machine.covered);
        net.sent.clear();
    }
    (wins, misses)
}

#[test]
fn a_lossy_standby_never_takes_the_node() {
    let [slight, heavy, (wins, misses)] = [0.05, 0.2, 0.4].map(|loss| lossy_spells(Target::Standby, loss));
    assert_eq!((slight, heavy.0, wins), ((0, 0), 0, 0));
    assert!(heavy.1 + misses <= 1, "P52 is far rarer than that");
}

/// It takes a run of bad luck, which about one spell in a thousand has if they come this often. This stops at the first.
#[test]
fn no_spell_of_loss_at_a_standby_would_cost_a_rekey() {
    let (mut net, pair) = covered(20.0);
    let costly = (0..20_000).find(|_| {
        let spell = lay(&mut net, Place::Interface(A, Target::Standby), 0.0, None, 0.4);
        let misses = misses_in(&mut net, SECOND, &pair);
        net.end(spell);
        net.within(10 * SECOND, |net| net.status(A).machine.covered);
        net.wait(3 * SECOND);
        net.sent.clear();
        misses > 0
    });
    open_bug("P52", "was missed", || assert_eq!(costly, None, "a rekey was missed"));
}

#[test]
fn a_lossy_active_machine_loses_it() {
    // One draw can cost three rekeys. These six cost eight when every reply waited for a confirmation of its own.
    let draws = [0.6, 0.6001, 0.6002, 0.6003, 0.6004, 0.6005].map(|loss| lossy_spells(Target::Active, loss));
    let (wins, misses) = draws.iter().fold((0, 0), |sum, draw| (sum.0 + draw.0, sum.1 + draw.1));
    assert!(wins == 0 && misses <= 8, "P51 is rarer than that: {draws:?}");
    timing_bug("P51", "were late", || assert_eq!(misses, 0, "rekeys were late: {draws:?}"));
    let (_, misses) = lossy_spells(Target::Active, 0.2);
    open_bug("P51", "were missed", || assert_eq!(misses, 0, "rekeys were missed"));
}

/// An idle machine asks its standby for few answers, so it is the last to know.
#[test]
fn a_lossy_standby_does_not_take_an_idle_node_even_for_a_moment() {
    let takeovers = [0.2, 0.3, 0.4, 0.5].map(|loss| {
        let (mut net, _) = covered(20.0);
        for round in 0..200 {
            let spell = lay(&mut net, Place::Interface(A, Target::Standby), 0.0, None, loss);
            net.wait(SECOND);
            net.end(spell);
            net.within(10 * SECOND, |net| net.status(A).machine.covered);
            net.wait((500 + round) * MILLISECOND);
            net.sent.clear();
        }
        changes_of_role(&mut net)
    });
    assert_eq!(takeovers, [0; 4]);
}

/// Offers queue on the line, and the leader gives up on one before its answer comes. With no link key for shares, a key
/// within the node is served only once both disks have it.
#[test]
fn answers_to_one_session_do_not_count_for_the_next_from_the_same_offer() {
    for round_trip_ms in [320.0, 360.0, 400.0, 500.0] {
        let (mut net, pair) = (Net::cold(THREE_PATHS, Limits::default()), Pair::new(0, A, A));
        net.begin(Fault::DevicesDown);
        net.world().add_standby(A);
        net.wait(SECOND);
        let slow = lay(&mut net, Place::Interface(A, Target::Standby), round_trip_ms, None, 0.0);
        for _ in 0..1000 {
            let (active, request) =
                (net.world().resolve(A, Which::Active), Request::Issue(pair.request.clone()));
            let call = net.world().call_machine(active, request, Delivery::Whole);
            if let Some(Ok(keys)) = net.finish_asking(&pair, call) {
                let key = keys.keys[0].1.expose();
                let mut records = net.world().machine_disk(active.partner()).values();
                assert!(
                    records.any(|it| it.expose().windows(key.len()).any(|it| it == key)),
                    "it has one copy"
                );
            }
            net.wait(13 * MILLISECOND);
        }
        net.end(slow);
        net.within(5 * SECOND, |net| net.try_rekey(&pair).is_ok());
    }
}

#[test]
fn one_of_two_copies_stops_although_their_witnesses_are_far_off() {
    let mut net = Net::warm();
    lay(&mut net, Place::Everywhere, 160.0, None, 0.0);
    net.begin(Fault::SecondCopy { node: A, copy_is_left: false });
    net.wait(3 * SECOND);
    let roles = [net.world().machine(A.into()).unwrap().role(), net.world().second_copy(A).unwrap().role()];
    assert!(roles.contains(&Role::Active) && roles.contains(&Role::Replaced), "{roles:?}");
}

#[test]
fn a_busy_site_is_served_though_its_recorder_is_far() {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 400.0))));
    lay(&mut net, Place::Sites(vec![A]), 150.0, None, 0.0);
    net.wait(10 * SECOND);
    let pair = Pair::a_to_b().with(|it| it.key_bytes = 4);
    let calls = Vec::from_iter((0..7000).map(|_| {
        net.wait(MILLISECOND);
        net.begin_asking(&pair)
    }));
    net.wait(DEADLINE);
    let refused = calls[6000..].iter().filter(|call| !matches!(net.answers[call], Some(Ok(_))));
    assert_eq!(refused.count(), 0);
}

#[test]
fn large_batches_leave_a_lossy_line_to_the_recorder_to_other_pairs() {
    let served_beside = |count: u32| {
        let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 400.0))));
        net.world().reconfigure(A, |config| config.limits.quota_keys = 100_000);
        lay(&mut net, Place::Sites(vec![A]), 100.0, None, 0.01);
        net.wait(10 * SECOND);
        let calls = Vec::from_iter((0..300_u128).map(|call| {
            net.wait(50 * MILLISECOND);
            let retry = Some(call.to_be_bytes());
            net.begin_asking(
                &Pair::new(1, A, R4).with(|it| (it.count, it.key_bytes, it.retry) = (count, 4, retry)),
            );
            net.begin_asking(&Pair::a_to_b())
        }));
        net.wait(DEADLINE);
        calls[200..].iter().filter(|call| matches!(net.answers[call], Some(Ok(_)))).count()
    };
    let [beside_small, beside_large] = [1, 128].map(served_beside);
    assert!(beside_small >= 50, "{beside_small} of 100 were served");
    assert!(beside_large >= 50, "it is starved: {beside_large} of 100");
}

/// Eight pairs take a batch on each second's tick, and either end of the line to the recorder stalls during one.
#[test]
fn one_pause_is_not_taken_for_a_full_line() {
    for pauses_recorder in [false, true] {
        let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 1000.0))));
        lay(&mut net, Place::Sites(vec![A]), 40.0, None, 0.0);
        net.wait(6 * SECOND);
        let pairs = Vec::from_iter((0..8).map(|number| Pair::new(number, A, B).with(|it| it.count = 128)));
        for second in 0..14 {
            let calls = Vec::from_iter(pairs.iter().map(|pair| net.begin_asking(pair)));
            if second == 7 {
                let (at, paused) = (net.now(), if pauses_recorder { net.recorder(A).unwrap() } else { A });
                net.world().plan(at + 10 * MILLISECOND, 200 * MILLISECOND, Fault::Pause(paused));
            }
            net.wait(SECOND);
            let served = calls.iter().filter(|call| matches!(net.answers[call], Some(Ok(_)))).count();
            assert!(second < 9 || served == 8, "{served} were served at {second} s");
        }
    }
}
