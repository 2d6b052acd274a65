//! What links yield, and when pairs ask.

use keybraid_core::NodeId;
use keybraid_model::{LinkYield, Network, Scenario, Traffic};
use proptest::prelude::*;

fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len() as f64;
    values.sum::<f64>() / count
}

#[test]
fn the_rate_has_its_mean_and_swing_and_wanders_over_ten_seconds() {
    let link = LinkYield::new(1, 0, 8.0, 0.15, 0.1);
    let rates: Vec<_> =
        (0..200_000).map(f64::from).map(|s| link.bytes_between(s, s + 1.0) / 1000.0 - 1.0).collect();
    let covariance = |lag: usize| mean(rates.iter().zip(&rates[lag..]).map(|(a, b)| a * b));
    let correlation_time_s = (1..40).map(covariance).sum::<f64>() / covariance(0) + 0.5;
    assert!(mean(rates.iter().copied()).abs() < 0.005);
    assert!((covariance(0).sqrt() - 0.15).abs() < 0.005);
    assert!((correlation_time_s - 10.0).abs() < 1.0, "{correlation_time_s}");
}

#[test]
fn bursts_keep_their_period_and_are_out_of_step() {
    let mut links = [0, 1].map(|link| LinkYield::new(1, link, 8.0, 0.0, 20.0));
    assert!((links[0].next_burst_s() - links[1].next_burst_s()).abs() > 0.01);
    let link = &mut links[0];
    let first_s = link.next_burst_s();
    assert_eq!(link.release(first_s - 0.001), 0);
    assert_eq!(link.release(first_s), (1000.0 * first_s) as u64);
    assert_eq!(link.release(first_s + 19.9), 0);
    assert!(link.release(first_s + 20.1).abs_diff(20_000) <= 1);
}

#[test]
fn faults_scale_the_yield_from_the_moment_they_start() {
    let mut link = LinkYield::new(1, 0, 8.0, 0.0, 20.0);
    let start_s = link.next_burst_s();
    link.release(start_s);
    link.set_factor(start_s + 10.0, 0.1);
    assert!(link.release(start_s + 21.0).abs_diff(11_000) <= 1);
    link.set_factor(start_s + 30.0, 0.0);
    assert_eq!(link.release(start_s + 81.0), 0);
    link.set_factor(start_s + 95.0, 1.0);
    assert!(link.release(start_s + 101.0).abs_diff(5000) <= 1);
}

fn scenario(traffic: Traffic, seed: u64) -> Scenario {
    Scenario { seed, traffic: vec![traffic], ..Scenario::new(Network::default(), 100.0) }
}

#[test]
fn load_multiplies_the_rekeys_and_only_aligned_pairs_ask_together() {
    let usual = Traffic::new(NodeId(0), NodeId(1), 50);
    let pairs = scenario(usual.clone(), 1).with_load(1.5).unwrap().pairs();
    assert!(pairs.iter().zip(0..).all(|(pair, index)| pair.rekeys == 150 && pair.index == index));
    assert!(pairs.windows(2).all(|two| two[0].first_due_s != two[1].first_due_s));
    assert_ne!(scenario(usual.clone(), 1).pairs(), scenario(usual.clone(), 2).pairs());

    let aligned = scenario(Traffic { aligned: true, start_s: 10.0, rekey_hz: 10.0, ..usual }, 1);
    assert!(aligned.pairs().iter().all(|pair| pair.due_s(0) == Some(10.0) && pair.rekeys == 900));
    for load in [0.0, -1.0, f64::NAN, f64::INFINITY] {
        assert!(aligned.clone().with_load(load).is_err());
    }
}

#[test]
fn jitter_varies_each_gap_by_up_to_its_fraction_and_keeps_the_rate() {
    let pairs = scenario(Traffic { jitter: 0.2, ..Traffic::new(NodeId(0), NodeId(1), 20) }, 1).pairs();
    let mut gaps = Vec::new();
    for pair in pairs {
        let times = Vec::from_iter((0..).map_while(|rekey| pair.due_s(rekey)));
        assert!(times.len() >= 99 && times.iter().all(|due_s| *due_s < 100.0));
        gaps.extend(times.windows(2).map(|two| two[1] - two[0]));
    }
    gaps.sort_by(f64::total_cmp);
    assert!((0.8..0.83).contains(&gaps[0]) && (1.17..1.2).contains(&gaps[gaps.len() - 1]));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn polling_does_not_change_the_yield(
        seed: u64, swing in 0.0..1.0, burst_s in 0.01..30.0, mut polls in prop::collection::vec(0.0..300.0, 0..100),
    ) {
        let mut polled = LinkYield::new(seed, 3, 20.0, swing, burst_s);
        let at_once = polled.clone().release(300.0);
        polls.sort_by(f64::total_cmp);
        let in_steps: u64 = polls.into_iter().chain([300.0]).map(|now_s| polled.release(now_s)).sum();
        prop_assert!(in_steps.abs_diff(at_once) <= 1);
    }

    #[test]
    fn rekeys_fill_their_window_and_no_more(
        seed: u64, rekey_hz in 0.005..50.0, start_s in 0.0..120.0, lasts_s in 0.0..120.0, aligned: bool,
    ) {
        let stop_s = Some(start_s + lasts_s);
        let traffic = Traffic { rekey_hz, start_s, stop_s, aligned, ..Traffic::new(NodeId(0), NodeId(1), 1) };
        let (pair, end_s) = (scenario(traffic, seed).pairs()[0], f64::min(start_s + lasts_s, 100.0));
        prop_assert!((0..).map_while(|rekey| pair.due_s(rekey)).all(|due_s| (start_s..end_s).contains(&due_s)));
        prop_assert!(pair.first_due_s + pair.rekeys as f64 * pair.period_s >= end_s - 1e-6);
    }
}
