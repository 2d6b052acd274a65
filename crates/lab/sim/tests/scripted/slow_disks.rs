//! Commits overlap, so a call waits for little more than its own sync.

use keybraid_core::{AuditEvent, MILLISECOND, MachineId, Micros, NodeId, SECOND, Served, Side};
use keybraid_model::{Conditions, Place};
use keybraid_sim::search::{SLOW_DISK_SEEDS, Trial};
use keybraid_sim::world::{Crash, Cut, Delivery, DiskFate, Fault, Request, Which};

use crate::net::*;

const SYNC: Micros = 70 * MILLISECOND;

fn slow(standbys: &[NodeId]) -> (Net, Vec<Pair>) {
    let (mut net, pairs) = (Net::warm(), Vec::from_iter((0..12).map(|number| Pair::new(number, A, B))));
    standbys.iter().for_each(|node| net.world().add_standby(*node));
    pairs.iter().for_each(|pair| net.rekey_for(SECOND, pair));
    pairs.iter().cycle().take(200).for_each(|pair| _ = net.rekey(pair));
    net.wait(SECOND);
    net.world().sync_time = SYNC;
    net.wait(SECOND);
    (net, pairs)
}

#[test]
fn a_rekey_is_in_time_wherever_in_another_calls_sync_it_comes() {
    for standbys in [&[][..], &[A, B]] {
        let (mut net, pairs) = slow(standbys);
        for offset in (0..SYNC).step_by(3 * MILLISECOND as usize) {
            let other = net.begin_asking(&pairs[1]);
            net.wait(offset);
            let began = net.now();
            net.rekey(&pairs[0]);
            assert!(net.now() - began < 2 * SYNC + 45 * MILLISECOND);
            net.finish_asking(&pairs[1], other).unwrap().unwrap();
        }
        assert!(standbys.iter().all(|node| net.status(*node).machine.covered));
    }
}

#[test]
fn a_power_cut_with_several_commits_in_flight_loses_no_entry_and_no_key_that_left() {
    for unsynced_survives in [false, true] {
        let (mut net, pairs) = slow(&[]);
        let machine = MachineId::first(A);
        net.world().trail(machine);
        let ask = |pair| {
            net.wait(11 * MILLISECOND);
            (pair, net.begin_asking(pair))
        };
        let calls = Vec::from_iter(pairs.iter().map(ask));
        let down = net.begin(Fault::Kill(A, Crash { unsynced_survives, ..Crash::default() }));
        let served: Vec<(&Pair, Served)> = calls
            .into_iter()
            .filter_map(|(pair, id)| Some((pair, net.finish_asking(pair, id)?.ok()?)))
            .collect();
        assert!((4..8).contains(&served.len()), "{} were served", served.len());
        net.end(down);
        for (pair, keys) in served {
            assert!(net.world().trail(machine).iter().any(|entry| entry.id == keys.keys[0].0));
            net.collect_within(2 * SECOND, pair, &keys);
        }
    }
}

/// No key of its size is bound ahead.
fn odd_pair() -> Pair {
    Pair::new(99, A, B).with(|request| request.key_bytes = 48)
}

#[test]
fn a_rekey_is_in_time_although_its_key_must_first_be_bound() {
    for standbys in [&[][..], &[A, B]] {
        slow(standbys).0.rekey(&odd_pair());
    }
}

#[test]
fn a_key_that_is_issued_beside_its_bind_does_not_leave_before_its_destination_has_stored_it() {
    let ((mut net, _), machine) = (slow(&[]), MachineId::first(A));
    net.world().trail(machine);
    let (pair, call) = (odd_pair(), net.begin_asking(&odd_pair()));
    net.wait(SYNC / 2);
    net.begin(Fault::HungDisk(B));
    assert!(refusal(&net.finish_asking(&pair, call).unwrap()).is_some());
    net.wait(SECOND);
    let entries = net.world().trail(machine).iter().filter(|entry| entry.master == pair.request.master);
    assert_eq!(Vec::from_iter(entries.map(|entry| entry.event)), [AuditEvent::Issued, AuditEvent::Expired]);
}

/// Its standby stored the commit at once, which says nothing of who leads by the time that its own disk has.
#[test]
fn a_machine_that_is_taken_over_from_during_its_sync_sends_no_id_below_its_successors() {
    for sync_time in [90, 120, 150, 180].map(|ms| ms * MILLISECOND) {
        let (mut net, pair, active) = (Net::warm(), Pair::a_to_b(), MachineId::first(A));
        let ask = |net: &mut Net, machine| {
            net.world().call_machine(machine, Request::Issue(pair.request.clone()), Delivery::Whole)
        };
        net.world().add_standby(A);
        net.rekey_for(5 * SECOND, &pair);
        net.wait(300 * MILLISECOND);
        net.begin(Fault::SlowDisk { node: A, sync_time }.at(Which::Side(Side::First)));
        let earlier = ask(&mut net, active);
        net.wait(3 * MILLISECOND);
        net.begin(Fault::Cut(A, Cut::Everyone).at(Which::Side(Side::First)));
        let later = ask(&mut net, active.partner());
        net.finish_asking(&pair, later).unwrap().unwrap();
        assert!(
            refusal(&net.finish_asking(&pair, earlier).unwrap()).is_some(),
            "with syncs of {sync_time} µs"
        );
    }
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "with syncs of")]
fn trusting_a_word_that_came_before_the_own_sync_ended_is_caught() {
    keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::TrustOldWord));
    a_machine_that_is_taken_over_from_during_its_sync_sends_no_id_below_its_successors();
}

#[test]
fn a_trial_of_each_kind_gives_no_wrong_answer() {
    for seed in SLOW_DISK_SEEDS..SLOW_DISK_SEEDS + 21 {
        assert_eq!(Trial::draw(seed).run(None).violations, [], "seed {seed}");
    }
}

/// S460.
#[test]
fn every_pair_is_served_in_the_end() {
    assert_eq!(Trial::draw(SLOW_DISK_SEEDS + 355).run(None).violations, []);
}

/// S460.
#[test]
fn a_pair_within_a_node_is_served_on_slow_disks_with_a_far_recorder() {
    let is_served = |round_trip_ms, sync_ms| {
        let mut net = Net::warm();
        net.rekey_for(2 * SECOND, &Pair::a_to_b());
        net.begin(Fault::Line(Conditions { round_trip_ms, ..Conditions::default() }.at(Place::Everywhere)));
        net.world().sync_time = sync_ms * MILLISECOND;
        (0..60).any(|_| {
            net.wait(SECOND);
            net.ask(&Pair::new(0, A, A)).is_ok() && net.now() > 30 * SECOND
        })
    };
    assert!(is_served(150.0, 1) && is_served(0.0, 60));
    assert!(is_served(150.0, 60), "it gets no keys");
}

#[test]
fn no_reply_has_keys_whose_bind_was_undone_during_its_sync() {
    let undoings: [fn(&mut Net); 2] = [
        |net| net.restart(&[B], DiskFate::Kept),
        |net| {
            (0..THREE_PATHS.len()).for_each(|link| net.world().replace_devices(link));
            EVERY_NODE.into_iter().for_each(|node| net.world().tell_generations(node.into()));
        },
    ];
    let mut lost = Vec::new();
    for (number, undo) in undoings.into_iter().enumerate() {
        for (has_standby, after_ms) in [false, true].into_iter().flat_map(|it| [(it, 10), (it, 40), (it, 90)])
        {
            let (mut net, pair) = (Net::warm(), Pair::a_to_b());
            if has_standby {
                net.world().add_standby(A);
            }
            net.rekey_for(3 * SECOND, &pair);
            net.begin(Fault::SlowDisk { node: A, sync_time: SYNC });
            for _ in 0..3 {
                _ = net.try_rekey(&pair);
                net.wait(300 * MILLISECOND);
            }
            // No key of this size is ready.
            let call = net.begin_asking(&pair.clone().with(|it| it.key_bytes = 24));
            net.wait(after_ms * MILLISECOND);
            undo(&mut net);
            net.wait(5 * SECOND);
            if let Some(Ok(keys)) = net.finish_asking(&pair.clone().with(|it| it.key_bytes = 24), call)
                && !net.collect(&pair, &keys).is_ok_and(|it| it.keys == keys.keys)
            {
                lost.push((number, has_standby, after_ms));
            }
            net.within(20 * SECOND, |net| net.try_rekey(&pair).is_ok());
        }
    }
    assert_eq!(lost, []);
}

/// A real machine counts the time for which a call has queued.
#[test]
fn a_call_that_queues_behind_a_long_turn_is_refused_in_time() {
    let ask_behind = |bytes| {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        net.rekey_for(SECOND, &pair);
        net.begin(Fault::SlowDisk { node: A, sync_time: 500 * MILLISECOND });
        net.world().inject(B, A, vec![0xff; bytes]);
        net.wait(5 * MILLISECOND);
        assert!(refusal(&net.ask(&pair)).is_some());
    };
    ask_behind(100);
    ask_behind(4_000_000);
}

#[test]
fn a_pairs_second_call_waits_for_no_bind() {
    let mut net = Net::warm();
    net.world().sync_time = 60 * MILLISECOND;
    let other = Pair::new(1, A, R4);
    net.within(5 * SECOND, |net| net.ask(&other).is_ok());
    let [_, second] = [1, 2].map(|token| {
        net.wait(SECOND);
        let asked = net.now();
        net.ask(&Pair::a_to_b().with(|it| it.retry = Some([token; 16]))).unwrap();
        net.now() - asked
    });
    assert!(second < 90 * MILLISECOND, "it took {second} µs");
}
