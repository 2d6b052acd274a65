//! Machines and lines that stall for about as long as it takes to give up on a partner.

use keybraid_bugs::{open_bug, timing_bug};
use keybraid_model::{Conditions, Place, Target};

use super::*;

const MS: Micros = MILLISECOND;

fn lay(net: &mut Net, place: Place, round_trip_ms: f64) -> FaultId {
    net.begin(Fault::Line(Conditions { round_trip_ms, ..Conditions::default() }.at(place)))
}

/// Calls the active machine at this spacing, and awaits no answer.
fn call_for(net: &mut Net, time: Micros, every: Micros, pair: &Pair) {
    for _ in 0..time / every {
        let active = net.world().resolve(A, Which::Active);
        net.world().call_machine(active, Request::Issue(pair.request.clone()), Delivery::Whole);
        net.wait(every);
    }
}

fn is_served_within(net: &mut Net, time: Micros, pair: &Pair) -> bool {
    let until = net.now() + time;
    while net.now() < until {
        if net.try_ask(pair).is_some_and(|reply| reply.is_ok()) {
            return true;
        }
        net.wait(10 * MS);
    }
    false
}

/// Covered, with 12,800 keys in its ledger, so that a copy takes many round trips of 2 ms.
fn with_backlog() -> (Net, Pair) {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 2000.0))));
    net.world().add_standby(A);
    lay(&mut net, Place::Everywhere, 2.0);
    net.wait(5 * SECOND);
    for number in 1..=100 {
        net.ask(&Pair::new(number, A, B).with(|it| it.count = 128)).unwrap();
        net.wait(50 * MS);
    }
    net.rekey_for(2 * SECOND, &Pair::a_to_b());
    assert!(net.status(A).machine.covered);
    (net, Pair::a_to_b())
}

/// Whether the site serves on if its active machine dies this long after its standby began to stall.
/// Either way, every key that it gave must be given again to a retry, and to the slave.
fn survives_a_kill(stall: Micros, kill_after: Micros) -> bool {
    let (mut net, pair) = with_backlog();
    let with_token = |token: Micros| pair.clone().with(|it| it.retry = Some(u128::from(token).to_be_bytes()));
    let before = with_token(0);
    let (mut given, now) = (vec![(net.ask(&before).unwrap(), before)], net.now());
    net.world().plan(now + 1, stall, Fault::Pause(A).at(Which::Standby));
    let active = net.world().resolve(A, Which::Active);
    let calls = Vec::from_iter((0..kill_after / (5 * MS)).map(|_| {
        let call = with_token(net.now());
        let id = net.world().call_machine(active, Request::Issue(call.request.clone()), Delivery::Whole);
        net.wait(5 * MS);
        (id, call)
    }));
    let killed = net.begin(kill(A, DiskFate::Kept, false).at(Which::Active));
    net.wait(20 * MS + stall.saturating_sub(kill_after));
    for (id, call) in calls {
        if let Some(Ok(served)) = net.finish_asking(&call, id) {
            given.push((served, call));
        }
    }
    let survives = is_served_within(&mut net, 3 * SECOND, &pair);
    if !survives {
        net.end(killed);
        assert!(is_served_within(&mut net, 10 * SECOND, &pair));
    }
    for (served, call) in &given {
        assert_eq!(net.ask(call).unwrap().keys, served.keys);
        assert_eq!(net.collect(call, served).unwrap().keys, served.keys);
    }
    survives
}

/// S2417.
#[test]
fn a_standby_that_has_stalled_for_under_a_second_needs_no_copy_to_take_over() {
    for stall in [100, 300, 900].map(|ms| ms * MS) {
        assert!(survives_a_kill(stall, stall + 20 * MS), "after a stall of {stall} us");
    }
}

/// S2417.
#[test]
fn it_takes_over_from_a_machine_that_died_meanwhile() {
    for [stall, kill_after] in [[100, 90], [100, 100], [300, 150], [900, 500], [990, 985]] {
        assert!(survives_a_kill(stall * MS, kill_after * MS), "killed {kill_after} ms into {stall}");
    }
}

/// The calls come twenty times as often as before, so they use up the keys that were ready.
#[test]
fn a_cut_that_reaches_the_partner_first_would_not_stop_a_site_that_needs_new_keys() {
    let (mut net, pair) = covered();
    let active = net.world().resolve(A, Which::Active);
    net.begin(Fault::Cut(A, Cut::Partner));
    call_for(&mut net, 150 * MS, 5 * MS, &pair);
    net.begin(Fault::Cut(A, Cut::Everyone).at(Which::Active));
    net.wait(3 * SECOND);
    let role = machine(&mut net, active.partner()).role;
    open_bug("S3620", "the site has stopped", || assert_eq!(role, Role::Active, "the site has stopped"));
}

/// P52. The standby passes calls on until it gives up.
#[test]
fn a_standby_that_speaks_but_hears_nothing_holds_up_a_reply_no_longer_than_a_silent_one() {
    let (mut net, pair) = covered();
    let (active, began) = (net.world().resolve(A, Which::Active), net.now());
    let call = |net: &mut Net, to| {
        net.world().call_machine(to, Request::Issue(pair.request.clone()), Delivery::Whole)
    };
    call(&mut net, active);
    net.wait(5 * MS);
    net.begin(Fault::Cut(A, Cut::Inbound).at(Which::Standby));
    let held = call(&mut net, active);
    while !net.answers.contains_key(&held) {
        net.wait(5 * MS);
        call(&mut net, active.partner());
    }
    assert!(net.now() <= began + 75 * MS, "it took {} us", net.now() - began);
}

/// Its active machine has 500 calls a second, and often runs 12 ms late.
fn busy() -> (Net, Pair) {
    let (mut net, pair) = with_backlog();
    for _ in 0..50 {
        let now = net.now();
        net.world().plan(now + 1, 12 * MS, Fault::Pause(A).at(Which::Active));
        call_for(&mut net, 30 * MS, 2 * MS, &pair);
    }
    (net, pair)
}

/// P2435.
#[test]
fn a_busy_machine_that_stalls_for_85_ms_keeps_its_role() {
    let (mut net, pair) = busy();
    let (active, now) = (net.world().resolve(A, Which::Active), net.now());
    net.world().plan(now + 1, 85 * MS, Fault::Pause(A).at(Which::Active));
    call_for(&mut net, SECOND, 2 * MS, &pair);
    assert_eq!(net.world().resolve(A, Which::Active), active);
    assert!(net.status(A).machine.covered);
}

#[test]
fn a_busy_machine_that_runs_late_would_be_replaced_as_soon_as_any() {
    let (mut net, _) = busy();
    let (active, began) = (net.world().resolve(A, Which::Active), net.now());
    net.begin(Fault::Pause(A).at(Which::Active));
    while machine(&mut net, active.partner()).role == Role::Standby {
        net.wait(MS);
    }
    let took = net.now() - began;
    assert!(took < 100 * MS, "{took} us");
    open_bug("P2430", "it took", || assert!(took < 75 * MS, "it took {took} us"));
}

/// For how long replies wait for a standby that is back from a long pause, while it is still loading and so no cover.
fn loads_as_a_member(mut net: Net) -> Micros {
    let standby = net.world().resolve(A, Which::Standby);
    let paused = net.begin(Fault::Pause(A).at(Which::Standby));
    net.wait(2 * SECOND);
    net.end(paused);
    let mut loading = 0;
    for _ in 0..2000 {
        net.wait(MS);
        let is_member = machine(&mut net, standby).role == Role::Standby;
        loading = match (is_member, net.status(A).machine.covered) {
            (true, true) => return loading,
            (true, false) => loading + MS,
            (false, _) => 0,
        };
    }
    panic!("it is no cover");
}

#[test]
fn a_machine_that_comes_back_would_not_load_its_unchanged_keys_again() {
    let (mut net, _) = covered();
    lay(&mut net, Place::Everywhere, 2.0);
    let (few, many) = (loads_as_a_member(net), loads_as_a_member(with_backlog().0));
    open_bug("P3420", "it loaded", || assert!(many < few + 5 * MS, "it loaded for {many} us, against {few}"));
}

/// All that is sent over these lines in the next 60 ms arrives at the end of that. Returns whether the site stayed covered.
fn hold(net: &mut Net, place: &Place, pair: &Pair) -> bool {
    let mut is_covered = true;
    for ms in 0..150_u32 {
        let line = (ms < 60).then(|| lay(net, place.clone(), f64::from(2 * (60 - ms))));
        if ms % 25 == 0 {
            call_for(net, MS, MS, pair);
        } else {
            net.wait(MS);
        }
        line.into_iter().for_each(|line| net.end(line));
        is_covered &= net.status(A).machine.covered;
    }
    is_covered
}

/// Of 40 such holds, 3 s apart, those that cost the site its cover or changed its roles.
fn costly_holds(place: Place) -> Vec<Micros> {
    let (mut net, pair) = covered();
    let is_costly = |round: &Micros| {
        net.rekey_for(3 * SECOND, &pair);
        net.wait(round * 7 * MS % (20 * MS));
        let active = net.world().resolve(A, Which::Active);
        !hold(&mut net, &place, &pair) || net.world().resolve(A, Which::Active) != active
    };
    (0..40).filter(is_costly).collect()
}

fn places() -> [Place; 2] {
    [Place::Interface(A, Target::Active), Place::Interface(A, Target::Standby)]
}

/// S2416.
#[test]
fn lines_that_have_held_messages_for_60_ms_cost_no_cover_when_they_do_so_again() {
    let costly = places().map(costly_holds);
    assert!(costly.iter().flatten().all(|round| *round == 0), "{costly:?}");
}

#[test]
fn nor_would_the_first_time() {
    let costly = places().map(costly_holds);
    open_bug("S2416", "it lost its cover", || assert!(costly.iter().all(Vec::is_empty), "it lost its cover"));
}

/// How many of the calls that come 100 times a second for this long get no key.
fn misses_in(net: &mut Net, time: Micros, pair: &Pair) -> usize {
    let calls = Vec::from_iter((0..time / (10 * MS)).map(|_| {
        net.wait(10 * MS);
        net.begin_asking(pair)
    }));
    net.wait(DEADLINE);
    calls.iter().filter(|call| !matches!(net.answers.get(call), Some(Some(Ok(_))))).count()
}

/// The audit's two cases, on a small network.
#[test]
fn a_long_pause_and_two_empty_disks_would_cost_nothing_once_they_are_over() {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 26.0))));
    let pair = Pair::a_to_b();
    net.wait(10 * SECOND);
    assert_eq!(misses_in(&mut net, 5 * SECOND, &pair), 0);
    let pause = net.begin(Fault::Pause(B));
    misses_in(&mut net, 12 * SECOND, &pair);
    net.end(pause);
    let after_pause = misses_in(&mut net, 5 * SECOND, &pair);
    net.restart(&[R1, R2], DiskFate::Empty);
    misses_in(&mut net, 10 * SECOND, &pair);
    let misses = [after_pause, misses_in(&mut net, 10 * SECOND, &pair)];
    timing_bug("P2434", "calls were refused", || assert_eq!(misses, [0, 0], "calls were refused"));
}

/// S3703. Each part takes half a second or more, as at 10 Mbit/s once TCP has to repeat a packet.
#[test]
fn a_copy_ends_although_each_part_is_slow_to_come() {
    let (mut net, _) = with_backlog();
    // The reserves would grow faster than the line can carry them. As it is they take it most of a minute.
    net.begin(Fault::DevicesDown);
    let standby = net.begin(kill(A, DiskFate::Empty, false).at(Which::Standby));
    net.wait(SECOND);
    net.end(standby);
    let thin = Conditions { mbit_s: Some(2.0), ..Conditions::default() };
    net.begin(Fault::Line(thin.at(Place::Interface(A, Target::Standby))));
    let began = net.now();
    net.within(60 * SECOND, |net| net.status(A).machine.covered);
    println!("the copy took {} ms", (net.now() - began) / MS);
}

#[test]
fn so_it_does_while_the_links_make_key() {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 100.0))));
    net.world().add_standby(A);
    net.wait(60 * SECOND);
    let standby = net.begin(kill(A, DiskFate::Empty, false).at(Which::Standby));
    net.wait(SECOND);
    net.end(standby);
    let thin = Conditions { mbit_s: Some(2.0), ..Conditions::default() };
    net.begin(Fault::Line(thin.at(Place::Interface(A, Target::Standby))));
    let standby = net.world().resolve(A, Which::Standby);
    net.within(30 * SECOND, |net| machine(net, standby).role == Role::Standby);
}
