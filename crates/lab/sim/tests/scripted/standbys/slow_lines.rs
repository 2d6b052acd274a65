//! One of a site's machines is slow to reach for seconds on end, as on a host that is short of CPU, but never silent.

use std::collections::BTreeMap;

use keybraid_core::{RequestId, Served};
use keybraid_model::{Conditions, Place, Target};

use super::*;

const MS: Micros = MILLISECOND;

fn lay(net: &mut Net, place: Place, round_trip_ms: f64, jitter_ms: f64) -> FaultId {
    net.begin(Fault::Line(Conditions { round_trip_ms, jitter_ms, ..Conditions::default() }.at(place)))
}

/// Fifty pairs rekey once a second for this long, half in each direction. Returns how many were missed.
fn misses_in(net: &mut Net, time: Micros) -> usize {
    let pairs = Vec::from_iter((0..25).flat_map(|it| [Pair::new(2 * it, A, B), Pair::new(2 * it + 1, B, A)]));
    let until = net.now() + time;
    let mut under_way = BTreeMap::<RequestId, (Micros, &Pair, Option<Served>)>::new();
    let mut misses = 0;
    for ms in 0.. {
        if net.now() >= until && under_way.is_empty() {
            break;
        } else if net.now() < until && ms % 20 == 0 {
            let pair = &pairs[ms / 20 % 50];
            under_way.insert(net.begin_asking(pair), (net.now(), pair, None));
        }
        net.wait(MS);
        let answered = Vec::from_iter(under_way.extract_if(.., |id, _| net.answers.contains_key(id)));
        for (id, (began, pair, keys)) in answered {
            if let Some(keys) = keys {
                let is_served = matches!(net.finish_collecting(pair, &keys, id), Some(Ok(_)));
                misses += usize::from(!is_served || net.now() > began + DEADLINE);
            } else if let Some(Ok(keys)) = net.finish_asking(pair, id) {
                let id = net.world().call(pair.request.slave_node, pair.collection(&keys), Delivery::Whole);
                under_way.insert(id, (began, pair, Some(keys)));
            } else {
                misses += 1;
            }
        }
    }
    misses
}

fn busy() -> Net {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 200.0))));
    [A, B].into_iter().for_each(|node| net.world().add_standby(node));
    lay(&mut net, Place::Everywhere, 3.0, 1.0);
    net.wait(8 * SECOND);
    misses_in(&mut net, 5 * SECOND);
    net
}

/// The misses of 1,250 rekeys, in five spells of 5 s. After each, the site must be covered again.
fn misses_in_spells(target: Target, (round_trip_ms, jitter_ms): (f64, f64)) -> usize {
    let (mut net, mut misses) = (busy(), 0);
    for _ in 0..5 {
        assert_eq!(misses_in(&mut net, SECOND), 0);
        let spell = lay(&mut net, Place::Interface(A, target), round_trip_ms, jitter_ms);
        misses += misses_in(&mut net, 5 * SECOND);
        net.end(spell);
        net.within(5 * SECOND, |net| net.status(A).machine.covered);
        net.wait(2 * SECOND);
        net.sent.clear();
    }
    misses
}

const LINES: [(f64, f64); 4] = [(110.0, 0.0), (180.0, 0.0), (10.0, 130.0), (20.0, 200.0)];

/// P3800.
#[test]
fn a_standby_on_a_slow_line_is_left_out_until_that_is_quick_again() {
    let misses = LINES.map(|line| misses_in_spells(Target::Standby, line));
    assert!(misses.iter().all(|it| *it <= 12), "{misses:?}");
}

#[test]
fn an_active_machine_on_a_slow_line_gives_way_and_stays_out() {
    let misses = LINES.map(|line| misses_in_spells(Target::Active, line));
    assert!(misses.iter().all(|it| *it <= 12), "{misses:?}");
}

#[test]
fn it_hands_over_although_its_line_became_slow_by_degrees() {
    let mut net = busy();
    let slow = net.world().resolve(A, Which::Active);
    for _ in 0..12 {
        let target =
            if net.world().resolve(A, Which::Active) == slow { Target::Active } else { Target::Standby };
        lay(&mut net, Place::Interface(A, target), 10.0, 0.0);
        misses_in(&mut net, 2 * SECOND);
    }
    assert_eq!((net.world().resolve(A, Which::Active), misses_in(&mut net, 2 * SECOND)), (slow.partner(), 0));
}

#[test]
fn neither_is_blamed_if_every_line_is_slow() {
    let mut net = busy();
    for _ in 0..8 {
        lay(&mut net, Place::Everywhere, 10.0, 0.0);
        misses_in(&mut net, 2 * SECOND);
    }
    let active = net.world().resolve(A, Which::Active);
    for _ in 0..10 {
        misses_in(&mut net, SECOND);
        assert_eq!(net.world().resolve(A, Which::Active), active);
        assert_eq!(machine(&mut net, active.partner()).role, Role::Standby);
    }
}
