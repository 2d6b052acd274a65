//! `covered` is true: whichever single fault strikes either machine, the site serves on with no operator.

use keybraid_core::{MILLISECOND, Micros, Role, SECOND};
use keybraid_sim::world::{Crash, Cut, Fault, Which};

use crate::net::*;

/// When the fault strikes, counted from 30 ms before a handover. Its steps take a few syncs and round trips.
const DURING_HANDOVER: [Micros; 9] = [0, 29_000, 30_000, 30_050, 30_150, 30_250, 30_500, 31_000, 33_000];

fn covered() -> Net {
    let mut net = Net::cold(THREE_PATHS, Default::default());
    net.world().add_standby(A);
    net.wait(6 * SECOND);
    assert!(net.status(A).machine.covered);
    net
}

/// Rekeys without a pause to speak of. Some may be refused, but a key that is issued must reach its slave.
fn load(net: &mut Net, time: Micros, pairs: &[Pair]) {
    let until = net.now() + time;
    while net.now() < until {
        for pair in pairs {
            if let Some(Ok(keys)) = net.try_ask(pair) {
                net.collect_within(2 * SECOND, pair, &keys);
            }
        }
        net.wait(20 * MILLISECOND);
    }
}

fn survives(fault: Fault) {
    let times = || [None].into_iter().chain(DURING_HANDOVER.map(Some));
    for (which, is_loaded) in
        [Which::Active, Which::Standby].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for (starts_on_second, at) in times().flat_map(|at| [(false, at), (true, at)]) {
            println!("{which:?}, loaded: {is_loaded}, on the second: {starts_on_second}, at {at:?}");
            let (mut net, pairs) = (covered(), [Pair::a_to_b(), Pair::new(1, B, A), Pair::new(2, A, A)]);
            if starts_on_second {
                net.world().hand_over(A);
            }
            let busy = if is_loaded { &pairs[..] } else { &[] };
            load(&mut net, SECOND / 2, busy);
            assert!(net.status(A).machine.covered);
            let waiting = pairs.each_ref().map(|pair| is_loaded.then(|| net.ask(pair).unwrap()));

            let (now, struck) = (net.now(), net.world().resolve(A, which));
            net.world().plan(now + at.unwrap_or(0), 8 * SECOND, fault.clone().at(Which::Side(struck.side)));
            if at.is_some() {
                net.world().plan(now + 30 * MILLISECOND, 1, Fault::HandOver(A));
            }
            load(&mut net, SECOND, busy);
            for (pair, keys) in pairs.iter().zip(waiting) {
                keys.into_iter().for_each(|keys| drop(net.collect(pair, &keys).unwrap()));
                net.rekey_for(SECOND / 2, pair);
            }
            // An idle disk shows its fault only at the next stamp.
            net.wait((now + 7 * SECOND).saturating_sub(net.now()));
            pairs.iter().for_each(|pair| drop(net.rekey(pair)));
            assert_eq!(net.world().machine(struck.partner()).unwrap().role(), Role::Active);
            assert!(!net.status(A).machine.covered);
            net.within(5 * SECOND, |net| net.status(A).machine.covered);
        }
    }
}

#[test]
fn a_kill() {
    survives(Fault::Kill(A, Crash::default()));
}

#[test]
fn a_power_cut() {
    survives(Fault::Kill(A, Crash { silent: true, ..Crash::default() }));
}

#[test]
fn a_pause() {
    survives(Fault::Pause(A));
}

#[test]
fn a_signal_to_stop() {
    survives(Fault::Terminate(A));
}

#[test]
fn a_cut_of_what_it_receives() {
    survives(Fault::Cut(A, Cut::Inbound));
}

#[test]
fn a_cut_of_what_it_sends() {
    survives(Fault::Cut(A, Cut::Outbound));
}

#[test]
fn a_cut_both_ways() {
    survives(Fault::Cut(A, Cut::Everyone));
}

#[test]
fn a_full_disk() {
    survives(Fault::DiskFull(A));
}

#[test]
fn a_hung_disk() {
    survives(Fault::HungDisk(A));
}

/// The partner is silent for a moment, as one is that loads a large ledger. The faulty machine must not win meanwhile.
#[test]
fn a_machine_that_could_not_serve_takes_no_vote_while_its_partner_is_held_up() {
    for fault in [Fault::Terminate(A), Fault::HungDisk(A), Fault::DiskFull(A), Fault::Cut(A, Cut::Inbound)] {
        for (which, after_ms) in
            [Which::Active, Which::Standby].into_iter().flat_map(|it| [(it, 1), (it, 20)])
        {
            println!("{fault:?} at {which:?}, {after_ms} ms before");
            let (mut net, pair) = (covered(), Pair::a_to_b());
            net.rekey_for(SECOND, &pair);
            let healthy = net.world().resolve(A, which).partner();
            net.begin(fault.clone().at(which));
            net.wait(after_ms * MILLISECOND);
            let pause = net.begin(Fault::Pause(A).at(Which::Side(healthy.side)));
            net.wait(200 * MILLISECOND);
            net.end(pause);
            net.wait(SECOND);
            net.rekey_for(SECOND, &pair);
        }
    }
}

/// Its ballot is at every voter, and which of two equal rounds wins is a matter of chance.
#[test]
fn an_heir_that_dies_in_its_ballot_holds_nobody_up() {
    for (turns, after) in (0..2).flat_map(|turns| (300..3000).step_by(150).map(move |after| (turns, after))) {
        let (mut net, pair) = (covered(), Pair::a_to_b());
        (0..turns).for_each(|_| net.world().hand_over(A));
        net.rekey_for(SECOND, &pair);
        let heir = net.world().resolve(A, Which::Standby);
        net.world().hand_over(A);
        net.wait(after);
        net.begin(Fault::Kill(A, Crash { silent: true, ..Crash::default() }).at(Which::Side(heir.side)));
        net.wait(115 * MILLISECOND);
        let survivor = net.world().machine(heir.partner()).unwrap();
        assert_eq!(survivor.role(), Role::Active, "after {turns} turns and {after} µs");
    }
}
