//! Pairs within a site whose keepers and recorder are all 150 ms away, so that a first try seldom has the time.

use keybraid_bugs::timing_bug;
use keybraid_core::{Grade, Limits, MILLISECOND, Micros, Priority, RequestId, SECOND};
use keybraid_model::{Conditions, Place};
use keybraid_sim::search::Trial;
use keybraid_sim::world::Fault;

use crate::net::*;

/// Begins an order at each gap for 30 s, under a token of its own, and tries it up to four times. Returns how many of those
/// from the last 20 s were served, and how many there were.
fn served_within_four_tries(net: &mut Net, pair: &Pair, gap: Micros) -> (usize, usize) {
    let (orders, step) = ((30 * SECOND / gap) as usize, (300 * MILLISECOND).div_ceil(gap) as usize);
    let mut tries = vec![Vec::new(); orders];
    let is_served = |net: &Net, calls: &[RequestId]| {
        calls.iter().any(|it| matches!(net.answers.get(it), Some(Some(Ok(_)))))
    };
    for turn in 0..orders + 3 * step {
        for order in (0..4).filter_map(|nth| turn.checked_sub(nth * step)).filter(|it| *it < orders) {
            if !is_served(net, &tries[order]) {
                let call = pair.clone().with(|it| it.retry = Some((order as u128).to_be_bytes()));
                tries[order].push(net.begin_asking(&call));
            }
        }
        net.wait(gap);
        net.sent.clear();
    }
    net.wait(DEADLINE);
    let counted = &tries[orders / 3..];
    (counted.iter().filter(|calls| is_served(net, calls)).count(), counted.len())
}

/// S420.
#[test]
fn most_of_the_largest_batches_are_served_within_four_tries_on_lossy_lines() {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 400.0))));
    let line = Conditions { round_trip_ms: 150.0, loss: 0.01, mbit_s: Some(10.0), ..Conditions::default() };
    net.begin(Fault::Line(line.at(Place::Sites(vec![A]))));
    net.wait(10 * SECOND);
    let pair = Pair::new(1, A, A).with(|it| (it.count, it.key_bytes) = (128, 3));
    let (served, orders) = served_within_four_tries(&mut net, &pair, 600 * MILLISECOND);
    assert!(2 * served > orders, "{served} of {orders} were served");
}

/// S88. The links make enough for about 45 such keys in 20 s.
#[test]
fn a_shielded_pair_that_asks_for_too_much_still_gets_what_the_links_make() {
    let served = |round_trip_ms, gap_ms: u64| {
        let ring = [A, R1, R2, R3, R4, B];
        let mut net = Net::cold_on(&Vec::from_iter((0..6).map(|it| (ring[it], ring[(it + 1) % 6], 40.0))));
        net.begin(Fault::Line(Conditions { round_trip_ms, ..Conditions::default() }.at(Place::Everywhere)));
        net.wait(10 * SECOND);
        let grade = Grade { priority: Priority::Critical, shielded: true };
        let pair = Pair::new(1, A, A).with(|it| (it.key_bytes, it.grade) = (1024, grade));
        served_within_four_tries(&mut net, &pair, gap_ms * MILLISECOND).0
    };
    let controls = [served(2.0, 60), served(150.0, 300)];
    assert!(controls.iter().all(|served| *served >= 30), "{controls:?}");
    let starved = served(150.0, 60);
    assert!(starved >= 30, "only {starved} were served");
}

/// S2212. Only the keepers are far, and no call has the time for their syncs. One try may have to fetch the pads first.
#[test]
fn a_next_try_with_no_token_is_served_if_the_recorder_is_near() {
    let mut net =
        Net::warm_with(&[(A, R1), (R1, R3), (R3, R4), (R4, B), (B, R2), (R2, A)], Limits::default());
    let line = Conditions { round_trip_ms: 150.0, ..Conditions::default() };
    net.begin(Fault::Line(line.at(Place::Sites(vec![R1, R2]))));
    net.world().sync_time = 50 * MILLISECOND;
    net.wait(20 * SECOND);
    let (pair, mut served) = (Pair::new(1, A, A), Vec::new());
    for _ in 0..60 {
        net.wait(300 * MILLISECOND);
        served.push(net.ask(&pair).map(|keys| net.collect(&pair, &keys).unwrap()).is_ok());
    }
    assert!(net.recorder(A).is_some_and(|it| ![R1, R2].contains(&it)), "the test stages nothing");
    assert!(served[20..].windows(3).all(|tries| tries.contains(&true)), "{served:?}");
}

#[test]
fn five_seeds_of_s2424_and_the_last_of_s88_pass() {
    for seed in [
        10_996_916_278_093,
        8_798_193_022_912,
        10_995_199_397_774,
        1_101_311_629_911,
        35_186_172_090_967,
        8_797_393_024_317,
    ] {
        assert_eq!(Trial::draw(seed).run(None).violations, [], "seed {seed}");
    }
}

/// Whether a seed shows its bug moves with any change of timing.
#[test]
fn the_other_seeds_of_s2424_would_pass() {
    for seed in [10_996_916_279_895, 77_203_038, 77_206_291] {
        timing_bug("S2424", "gets no keys", || assert_eq!(Trial::draw(seed).run(None).violations, []));
    }
}
