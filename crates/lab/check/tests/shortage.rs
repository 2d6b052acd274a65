//! Shortages that are small enough to solve by hand.

mod common;

use std::ops::Range;

use common::{checker, refused, scenario, served, uncollected};
use keybraid_check::report::{FairShare, Margin, ShortageReport};
use keybraid_check::{Rekey, Report};
use keybraid_core::{LinkEnds, NodeId, Refusal};

/// Pairs 0 to 7 need the link to `far`, and pair 8 does not.
const TRAFFIC: &str = r#"{ from = "a", to = "far", pairs = 2, priority = "critical" },
    { from = "a", to = "far", pairs = 3 }, { from = "b", to = "far", pairs = 3 },
    { from = "a", to = "b", pairs = 1 }"#;
/// The same with no critical pairs, for whom links would keep key.
const ONE_CLASS: &str = r#"{ from = "a", to = "far", pairs = 5 }, { from = "b", to = "far", pairs = 3 },
    { from = "a", to = "b", pairs = 1 }"#;

/// The link to `far` releases `keys(second)` in each second, and the others plenty.
fn run_with(
    traffic: &str,
    faults: &str,
    keys: impl Fn(u32) -> u64,
    rekey: impl Fn(u32, f64) -> Rekey,
) -> Report {
    run_on(traffic, faults, |second| [(0, 1, 400), (1, 2, 400), (0, 2, 400), (1, 3, keys(second))], rekey)
}

fn run_on(
    traffic: &str,
    faults: &str,
    links: impl Fn(u32) -> [(u16, u16, u64); 4],
    rekey: impl Fn(u32, f64) -> Rekey,
) -> Report {
    let mut checker = checker(traffic, faults);
    for second in 0..100 {
        for (a, b, keys) in links(second) {
            checker.link_generated(f64::from(second) + 0.5, LinkEnds::new(NodeId(a), NodeId(b)), 32 * keys);
        }
    }
    for pair in scenario(traffic, faults).pairs() {
        (0..).map_while(|n| pair.due_s(n)).for_each(|due_s| checker.rekey(rekey(pair.index, due_s)));
    }
    checker.finish(100.0).unwrap()
}

fn refusing(pairs: &[u32], time_s: Range<f64>) -> impl Fn(u32, f64) -> Rekey {
    move |pair, due_s| {
        if pairs.contains(&pair) && time_s.contains(&due_s) {
            refused(pair, due_s)
        } else {
            served(pair, due_s)
        }
    }
}

/// Against a demand of 8: 30 keys are saved by 10 s and gone by 20 s, and 90 more are lacking by 50 s.
fn slowed(second: u32) -> u64 {
    if (10..50).contains(&second) { 5 } else { 11 }
}

fn shed_and_missed(report: Report) -> (u64, u64) {
    (report.rekeys.shed, report.rekeys.missed)
}

fn shortage(pairs: &[u32], until_s: f64) -> ShortageReport {
    let report = run_with(TRAFFIC, "", slowed, refusing(pairs, 20.0..until_s));
    assert!(report.to_string().contains("on b-far"), "{report}");
    report.shortages.into_iter().next().unwrap()
}

fn is_near(found: f64, expected: f64) -> bool {
    (found - expected).abs() < 1e-6
}

#[test]
fn the_margin_is_that_of_the_tightest_moment() {
    let Margin { supply, at_s } = run_with(TRAFFIC, "", slowed, served).margin.unwrap();
    assert!(is_near(supply, 310.0 / 400.0) && at_s == 50.0, "{supply} at {at_s}");
}

#[test]
fn a_dip_that_stored_key_covers_justifies_nothing() {
    let dip = |end| move |second| if (10..end).contains(&second) { 5 } else { 11 };
    assert_eq!(shed_and_missed(run_with(ONE_CLASS, "", dip(20), refusing(&[2], 19.0..20.0))), (0, 1));
    assert_eq!(shed_and_missed(run_with(ONE_CLASS, "", dip(21), refusing(&[2], 19.0..20.0))), (1, 0));
}

#[test]
fn half_of_the_stored_key_and_no_more_may_be_kept_for_critical_pairs() {
    // 15 of the 30 saved keys may be kept, so 105 are lacking and 215 can be served.
    let report = run_with(TRAFFIC, "", slowed, refusing(&[2, 3, 4, 5, 6, 7], 15.0..50.0));
    assert_eq!(shed_and_missed(report), (105 + 22, 83));
}

#[test]
fn key_that_comes_late_is_a_shortage_although_there_is_enough_in_all() {
    let bursts = |second| if second % 20 == 19 { 400 } else { 0 };
    assert_eq!(shed_and_missed(run_with(TRAFFIC, "", bursts, refusing(&[2], 0.0..40.0))), (24, 16));
}

#[test]
fn only_a_prompt_refusal_of_a_pair_that_needs_the_scarce_link_is_shed() {
    let run = |pairs: &[u32], time_s| shed_and_missed(run_with(TRAFFIC, "", slowed, refusing(pairs, time_s)));
    assert_eq!(run(&[2], 0.0..9.0), (0, 9));
    assert_eq!(run(&[2, 3, 5], 20.0..60.0), (3 * 35, 3 * 5));
    assert_eq!(run(&[8], 20.0..50.0), (0, 30));
    let slow = |pair, due_s| Rekey { wait_ms: 300.0, ..refusing(&[2], 20.0..50.0)(pair, due_s) };
    assert_eq!(shed_and_missed(run_with(TRAFFIC, "", slowed, slow)), (0, 30));
    let lost = |pair, due_s| {
        if pair == 2 && (20.0..50.0).contains(&due_s) {
            uncollected(pair, due_s)
        } else {
            served(pair, due_s)
        }
    };
    assert_eq!(shed_and_missed(run_with(TRAFFIC, "", slowed, lost)), (0, 30));
}

#[test]
fn early_refusals_may_save_only_what_the_shortage_will_lack_and_two_seconds_of_the_link() {
    // The link is dry at 85 s, and 15 keys are lacking by 90 s. It makes 10 in two seconds.
    let lacking_15 = |second| [260, 5, 11][usize::from(second > 0) + usize::from(second >= 90)];
    let run = |time_s| shed_and_missed(run_with(ONE_CLASS, "", lacking_15, refusing(&[2, 3, 4], time_s)));
    assert_eq!(run(10.0..18.0), (24, 0));
    assert_eq!(run(10.0..30.0), (25, 35));
}

#[test]
fn no_more_is_shed_than_the_shortage_lacks_and_a_tenth_of_what_it_leaves() {
    // From 10 s to 50 s, 230 keys can be served and 90 cannot.
    let run = |pairs: &[u32]| shed_and_missed(run_with(ONE_CLASS, "", slowed, refusing(pairs, 20.0..50.0)));
    assert_eq!(run(&[2, 3, 5]), (90, 0));
    assert_eq!(run(&[2, 3, 4, 5, 6, 7]), (90 + 23, 67));
}

#[test]
fn refusals_linger_no_faster_than_the_shortage_allowed_them() {
    let blackout_after = |pair, due_s| {
        refusing(if due_s < 50.0 { &[2, 3, 5] } else { &[2, 3, 4, 5, 6, 7] }, 20.0..55.0)(pair, due_s)
    };
    // It allowed 113 in 30 s, which is 19 in 5 s.
    assert_eq!(shed_and_missed(run_with(ONE_CLASS, "", slowed, blackout_after)), (90 + 19, 11));
}

#[test]
fn a_pair_of_sites_is_owed_half_of_its_fair_share() {
    // From 21 s its share is 1.5 keys a second, and the first 10 s are for settling. Its last 3 keys are spared.
    assert_eq!(
        shed_and_missed(run_with(TRAFFIC, "", slowed, refusing(&[2, 3, 4], 20.0..50.0))),
        (90 - 11, 11)
    );
}

#[test]
fn no_share_is_owed_from_key_that_came_after_a_repair() {
    let traffic = r#"{ from = "a", to = "b", pairs = 8 }, { from = "b", to = "far", pairs = 8 }"#;
    let slow = r#"{ at_s = 0, kind = "link-slow", link = ["b", "far"], factor = 0.01, for_s = 80 }"#;
    let links = |second| [(0, 1, 2), (1, 2, 400), (0, 2, 2), (1, 3, if second < 80 { 1 } else { 100 })];
    let rekey = |pair, due_s| {
        if pair < 4 || (pair > 8 && due_s < 80.0) { refused(pair, due_s) } else { served(pair, due_s) }
    };
    assert_eq!(shed_and_missed(run_on(traffic, slow, links, rekey)), (400 + 560, 0));
}

#[test]
fn exactly_fair_shares_are_no_miss_where_they_fill_a_second_link() {
    // `far` gets 6 keys, of which 2 are due to `a`. That leaves 3 of the 5 that `a` has for its traffic to `b`.
    let traffic = r#"{ from = "a", to = "far", pairs = 2 }, { from = "b", to = "far", pairs = 10 },
        { from = "a", to = "b", pairs = 4 }"#;
    let run = |keys_of_a: u64| {
        let links = |_| [(0, 1, keys_of_a - 1), (1, 2, 400), (0, 2, 1), (1, 3, 6)];
        shed_and_missed(run_on(traffic, "", links, refusing(&[2, 3, 4, 5, 6, 7, 12], 0.0..100.0)))
    };
    assert_eq!([run(5), run(7)], [(700, 0), (600, 100)]);
}

#[test]
fn a_bystander_is_shed_only_if_overheads_leave_it_less_than_it_asks_and_it_gets_its_share() {
    // As above. With 6 keys at `a`, its traffic to `b` fills the links exactly, so it is due 3.82 of its 4.
    let traffic = r#"{ from = "a", to = "far", pairs = 2 }, { from = "b", to = "far", pairs = 10 },
        { from = "a", to = "b", pairs = 4 }"#;
    let missed = |keys_of_a: u64, bystanders: &[u32], one_in: u32| {
        let links = |_| [(0, 1, keys_of_a - 1), (1, 2, 400), (0, 2, 1), (1, 3, 6)];
        let rekey = |pair, due_s| match due_s as u32 % one_in == one_in - 1 && bystanders.contains(&pair) {
            true => refused(pair, due_s),
            false => refusing(&[2, 3, 4, 5, 6, 7], 0.0..100.0)(pair, due_s),
        };
        run_on(traffic, "", links, rekey).rekeys.missed
    };
    assert_eq!(missed(6, &[12], 10), 0);
    assert_eq!(missed(7, &[12], 10), 10, "a needless refusal passes");
    assert!(missed(6, &[12, 13], 1) >= 80, "half of a share passes");
}

#[test]
fn a_shortage_elsewhere_justifies_no_refusal_that_stored_key_covers() {
    // `b` lacks 6 keys a second for `far`. Pairs 12 to 15 have a link of their own, which is cut, slow or just enough.
    let traffic = r#"{ from = "b", to = "far", pairs = 12 }, { from = "a", to = "b", pairs = 4 }"#;
    for (stored, inflow, bystanders) in [(1000, 0, 4), (1000, 2, 2), (80, 4, 2)] {
        let links =
            |second| [(0, 1, if second == 0 { stored } else { inflow }), (1, 2, 400), (0, 2, 0), (1, 3, 6)];
        let pairs = Vec::from_iter((0..6).chain(12..12 + bystanders));
        let rekey = |pair, due_s| refusing(&pairs, if pair < 12 { 0.0 } else { 40.0 }..100.0)(pair, due_s);
        let expected = (600, 60 * u64::from(bystanders));
        assert_eq!(shed_and_missed(run_on(traffic, "", links, rekey)), expected, "{stored} and {inflow}");
    }
}

#[test]
fn nor_does_an_earlier_shortage_of_the_same_pairs() {
    // The link of pairs 12 to 15 gives nothing until 40 s, and then all that they will ask for.
    let traffic = r#"{ from = "b", to = "far", pairs = 12 }, { from = "a", to = "b", pairs = 4 }"#;
    let links = |second| [(0, 1, if second == 40 { 300 } else { 0 }), (1, 2, 400), (0, 2, 0), (1, 3, 6)];
    let rekey = |pair, due_s| match pair {
        0..6 => refused(pair, due_s),
        12.. if !(41.0..70.0).contains(&due_s) => refused(pair, due_s),
        _ => served(pair, due_s),
    };
    assert_eq!(run_on(traffic, "", links, rekey).rekeys.missed, 4 * 30);
}

#[test]
fn an_overload_of_two_bottlenecks_may_not_shed_more_than_a_tenth_of_the_fair_total() {
    // `a` and `far` each have 100 keys a second, so 50 are due to each pair of sites, and 150 in all.
    let traffic = r#"{ from = "a", to = "far", pairs = 50 }, { from = "b", to = "far", pairs = 100 },
        { from = "a", to = "b", pairs = 60 }"#;
    let missed = |each: u32| {
        let links = |_| [(0, 1, 99), (1, 2, 400), (0, 2, 1), (1, 3, 100)];
        let pairs = Vec::from_iter((50 + each..150).chain(150 + each..210));
        run_on(traffic, "", links, refusing(&pairs, 0.0..100.0)).rekeys.missed
    };
    assert_eq!(missed(50), 0);
    assert!(missed(35) > 0);
    assert!(missed(40) > 0, "a router that serves 130 of the 150 passes");
    assert_eq!(missed(45), 0, "it may lose a tenth");
}

#[test]
fn a_lull_does_not_take_back_the_tenth_that_a_router_may_lose() {
    // Against a demand of 80, each of two shortages lacks 2 keys a second. The router refuses 6.
    let traffic = r#"{ from = "a", to = "far", pairs = 80 }"#;
    let is_lull = |second| (60..70).contains(&second);
    let keys = |second| if is_lull(second) { 81 } else { 78 };
    let rekey = |pair, due_s| {
        refusing(if is_lull(due_s as u32) { &[] } else { &[0, 1, 2, 3, 4, 5] }, 0.0..100.0)(pair, due_s)
    };
    assert_eq!(shed_and_missed(run_with(traffic, "", keys, rekey)), (540, 0));
}

#[test]
fn a_class_is_not_shed_while_a_lower_one_is_served_over_the_same_links() {
    let run = |pairs: &[u32]| shed_and_missed(run_with(TRAFFIC, "", slowed, refusing(pairs, 20.0..50.0)));
    assert_eq!(run(&[0, 2, 3]), (60, 30));
    // Now the link cannot carry even the two critical pairs.
    let trickle = |second| if second < 50 { 1 } else { 11 };
    let run = |pairs: &[u32]| shed_and_missed(run_with(TRAFFIC, "", trickle, refusing(pairs, 0.0..50.0)));
    assert_eq!(run(&[0, 2, 3, 4, 5, 6, 7]), (7 * 50, 0));
    assert_eq!(run(&[0, 1, 3, 4, 5, 6, 7]), (6 * 50, 50));
}

#[test]
fn bulk_is_shed_when_the_inflow_falls_short_and_it_has_had_a_tenth_of_what_is_stored() {
    let traffic =
        r#"{ from = "a", to = "far", pairs = 5 }, { from = "a", to = "far", pairs = 3, priority = "bulk" }"#;
    let stored = |second| if second == 0 { 1000 } else { slowed(second) };
    let run = |pairs: &[u32], time_s| shed_and_missed(run_with(traffic, "", stored, refusing(pairs, time_s)));
    // The link holds 1,019 keys at 10 s, and 3 fewer each second. By 46 s bulk has had a tenth of them, and is
    // judged as if there had been none.
    let with_none = run_with(traffic, "", slowed, refusing(&[5, 6, 7], 46.0..50.0));
    assert_eq!(run(&[5, 6, 7], 46.0..50.0), shed_and_missed(with_none));
    assert!(run(&[5, 6, 7], 46.0..50.0).0 > 0);
    assert_eq!(run(&[5, 6, 7], 10.0..50.0), (29, 91));
    assert_eq!(run(&[5, 6, 7], 60.0..70.0), (0, 30));
    // The 40 normal refusals are all misses. Bulk could have had 22 keys that they left over, and 2 of those stored.
    let report = run_with(traffic, "", slowed, refusing(&[0, 5, 6, 7], 10.0..50.0));
    assert_eq!(shed_and_missed(report), (120 - 24, 40 + 24));
}

#[test]
fn a_refusal_is_shed_only_as_a_shortage_and_if_most_come_at_once() {
    let run = |change: &dyn Fn(Rekey) -> Rekey| {
        let rekey = refusing(&[2, 3, 5], 20.0..50.0);
        let changed = |pair, due_s| match rekey(pair, due_s) {
            it if it.key_id.is_none() => change(it),
            it => it,
        };
        shed_and_missed(run_with(TRAFFIC, "", slowed, changed))
    };
    let slow_below =
        |pair: u32| move |it: Rekey| Rekey { wait_ms: if it.pair < pair { 199.0 } else { 2.0 }, ..it };
    assert_eq!([3, 4, 6].map(|pair| run(&slow_below(pair))), [(90, 0), (30, 60), (0, 90)]);
    let giving = |reason| run(&|it| Rekey { refusal: Some(reason), ..it });
    assert_eq!(
        [Refusal::Shortage, Refusal::Overloaded, Refusal::Quota].map(giving),
        [(90, 0), (0, 90), (0, 90)]
    );
}

#[test]
fn key_that_a_full_store_dropped_is_no_supply() {
    let run = |dropped_keys: u64| {
        let mut checker = checker(TRAFFIC, "");
        for (a, b) in [(0, 1), (1, 2), (0, 2)] {
            checker.link_generated(-1.0, LinkEnds::new(NodeId(a), NodeId(b)), 1 << 20);
        }
        checker.link_generated(-1.0, LinkEnds::new(NodeId(1), NodeId(3)), 32 * 1000);
        checker.link_dropped(-1.0, LinkEnds::new(NodeId(1), NodeId(3)), 32 * dropped_keys);
        for (due_s, pair) in
            (0..100).flat_map(|second| (0..9).map(move |pair| (f64::from(second) + 0.5, pair)))
        {
            checker.rekey(refusing(&[0, 1, 2, 3, 4, 5, 6, 7], 50.0..100.0)(pair, due_s));
        }
        shed_and_missed(checker.finish(100.0).unwrap())
    };
    assert_eq!([run(0), run(600)], [(0, 400), (400, 0)]);
}

#[test]
fn a_second_shortage_starts_from_what_the_first_left() {
    // The first leaves nothing. By 70 s 60 keys are saved, which last until 90 s.
    let twice = |second| if second >= 70 { 5 } else { slowed(second) };
    let rekey =
        |pair, due_s| refusing(&[2, 3, 5], if due_s < 55.0 { 20.0..50.0 } else { 60.0..100.0 })(pair, due_s);
    let report = run_with(ONE_CLASS, "", twice, rekey);
    let times: Vec<_> = report.shortages.iter().map(|s| [s.from_s, s.dry_s, s.to_s]).collect();
    assert_eq!(times, [[10.0, 20.0, 50.0], [70.0, 90.0, 100.0]]);
    // The second lacks 30 keys, and could have served 210.
    assert_eq!(shed_and_missed(report), (90 + 30 + 21, 69));
}

#[test]
fn key_behind_a_dead_relay_is_no_supply() {
    let traffic = r#"{ from = "a", to = "far", pairs = 1 }, { from = "a", to = "c,\"é", pairs = 1 }"#;
    let kill = r#"{ at_s = 10, kind = "node-kill", node = "b", for_s = 20 }"#;
    assert_eq!(shed_and_missed(run_with(traffic, kill, |_| 11, refusing(&[0], 10.0..40.0))), (25, 5));
    assert_eq!(shed_and_missed(run_with(traffic, kill, |_| 11, refusing(&[1], 10.0..40.0))), (0, 30));
}

#[test]
fn a_pair_that_can_never_be_shielded_excuses_no_other() {
    let traffic =
        r#"{ from = "a", to = "far", pairs = 1, shielded = true }, { from = "a", to = "far", pairs = 1 }"#;
    assert_eq!(shed_and_missed(run_with(traffic, "", |_| 11, refusing(&[0, 1], 0.0..100.0))), (100, 100));
}

#[test]
fn without_a_record_of_the_links_their_key_comes_from_the_scenario() {
    let cut = r#"{ at_s = 10, kind = "link-cut", link = ["b", "far"], for_s = 40 }"#;
    let mut checker = checker(TRAFFIC, cut);
    for (due_s, pair) in (0..100).flat_map(|second| (0..9).map(move |pair| (f64::from(second) + 0.5, pair))) {
        checker.rekey(refusing(&[0, 1, 2, 3, 4, 5, 6, 7], 10.0..60.0)(pair, due_s));
    }
    let report = checker.finish(100.0).unwrap();
    // The link had saved about 30 keys by the cut, which were never served. Half of them could be kept for the critical pairs.
    assert_eq!((report.shortages[0].to_s, report.rekeys.shed, report.rekeys.missed), (50.0, 336, 64));
}

#[test]
fn a_fair_shortage_measures_well() {
    let fair = shortage(&[2, 3, 5], 52.0);
    assert_eq!((fair.first_refusal_s.floor(), fair.refused, fair.refused_elsewhere), (20.0, 90, 0));
    assert_eq!((fair.common_end.as_deref(), fair.class_inversion_s), (Some("far"), 0.0));
    assert!(is_near(fair.delivered_share.unwrap(), 1.0) && is_near(fair.supply, 5.0 / 8.0), "{fair:?}");
    assert_eq!(fair.recovery_s.map(f64::floor), Some(1.0));
    let shares: Vec<_> = fair.site_shares.iter().map(|s| (s.sites.join(" "), s.fraction)).collect();
    assert_eq!(shares, [("a far".into(), 1.0 / 1.5), ("b far".into(), 2.0 / 1.5)]);
}

#[test]
fn each_measure_of_a_shortage_can_go_wrong() {
    assert_eq!(shortage(&[2, 3, 4], 50.0).least_fair_share.unwrap().fraction, 0.0);
    let critical_first =
        |pair, due_s| refusing(if due_s < 50.0 { &[0] } else { &[2] }, 20.0..51.0)(pair, due_s);
    assert_eq!(run_with(TRAFFIC, "", slowed, critical_first).shortages[0].class_inversion_s, 30.0);
    assert!(is_near(shortage(&[2, 3, 4, 5, 6, 7], 50.0).delivered_share.unwrap(), 0.4));
    assert_eq!(shortage(&[2, 3, 5], 70.0).recovery_s.map(f64::floor), Some(19.0));
    assert_eq!(shortage(&[5, 6, 8], 50.0).refused_elsewhere, 30);
}

#[test]
fn a_greedy_application_is_due_only_what_the_modest_ones_leave() {
    let traffic =
        r#"{ from = "a", to = "far", pairs = 2 }, { from = "a", to = "far", pairs = 1, rekey_hz = 20 }"#;
    let report = run_with(traffic, "", |_| 10, refusing(&[0], 0.0..100.0));
    let in_keys_a_second = |share: &FairShare| (share.pair, share.share_bits / 256 / 99, share.fraction);
    let shares: Vec<_> = report.shortages[0].application_shares.iter().map(in_keys_a_second).collect();
    assert_eq!(shares, [(Some(0), 1, 0.0), (Some(2), 8, 2.5)]);
}

#[test]
fn the_report_of_a_shortage_says_who_went_without_and_why() {
    let rekey = |pair, due_s| {
        let rekey = refusing(&[2, 5, 6], 20.0..50.0)(pair, due_s);
        Rekey { refusal: rekey.key_id.is_none().then_some(Refusal::Shortage), ..rekey }
    };
    let report = run_with(TRAFFIC, "", slowed, rekey);
    assert!(report.passed());
    assert!(
        report
            .verdict()
            .starts_with("DEGRADED: did not serve 90 rekeys for lack of link key (10.00% of all)")
    );
    assert_eq!(report.refusal_reasons, [(Refusal::Shortage, 90)].into());
    let (text, html) = (report.to_string(), report.html());
    assert!(text.contains("shed: refused at once") && !text.contains("excused:"), "{text}");
    assert!(text.contains("90 in class normal, between 2 pairs of sites: shortage"), "{text}");
    let row = ["b", "far", "normal", "shortage", "60", "20.0%", "shed", "20 to 50"].join("</td><td>");
    assert!(html.contains(&row), "{html}");
}
