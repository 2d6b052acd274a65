//! Pairs that must not be refused while there is key for them. Each scenario's file says what it sets up.

use std::collections::BTreeMap;
use std::path::Path;

use keybraid_check::Report;
use keybraid_core::Priority;
use keybraid_model::{Network, Scenario};
use keybraid_sim::scenario::{Settings, simulate};

fn load(name: &str) -> Scenario {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/scenarios/refusals").join(name);
    Scenario::load(folder.join("scenario.toml")).unwrap()
}

fn run(scenario: &Scenario) -> Report {
    let report = simulate(scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty(), "{report}");
    report
}

struct Rekey {
    seed: u64,
    due_s: f64,
    pair: u32,
    sites: [String; 2],
    is_normal: bool,
    is_served: bool,
}

fn rekeys(scenario: &Scenario) -> Vec<Rekey> {
    let history = tempfile::NamedTempFile::new().unwrap();
    let settings = Settings { history: Some(history.path().into()), ..Settings::default() };
    let report = simulate(scenario, settings, |_| {}).unwrap().report;
    assert!(report.violations.is_empty(), "{report}");
    let text = std::fs::read_to_string(history.path()).unwrap();
    let rekeys = text.lines().skip(1).map(|line| {
        let [due_s, pair, from, to, class, outcome, ..] = Vec::from_iter(line.split(','))[..] else {
            panic!("{line}")
        };
        Rekey {
            seed: scenario.seed,
            due_s: due_s.parse().unwrap(),
            pair: pair.parse().unwrap(),
            sites: [from.into(), to.into()],
            is_normal: class == "normal",
            is_served: outcome == "served",
        }
    });
    rekeys.collect()
}

/// On the scenario's seed and those that follow it. Any change of timing redraws one run's count.
fn unserved_on_seeds(scenario: &Scenario, seeds: u64) -> Vec<Rekey> {
    std::thread::scope(|threads| {
        let runs = Vec::from_iter(
            (scenario.seed..scenario.seed + seeds)
                .map(|seed| threads.spawn(move || rekeys(&Scenario { seed, ..scenario.clone() }))),
        );
        runs.into_iter().flat_map(|run| run.join().unwrap()).filter(|it| !it.is_served).collect()
    })
}

/// P2790.
#[test]
fn beside_critical_pairs_those_that_ask_for_under_half_of_a_share_are_served() {
    let (normal, critical): (Vec<_>, Vec<_>) =
        rekeys(&load("quiet-pairs")).into_iter().partition(|it| it.is_normal);
    let mut stocks = BTreeMap::<_, [u32; 2]>::new();
    for Rekey { sites, is_served, .. } in normal.into_iter().filter(|it| it.due_s >= 30.0) {
        let [asked, served] = stocks.entry(sites).or_default();
        (*asked, *served) = (*asked + 1, *served + u32::from(is_served));
    }
    let mut greedy =
        Vec::from_iter(stocks.values().filter(|[asked, _]| *asked >= 80).map(|[_, served]| *served));
    greedy.sort_unstable();
    let quiet = stocks.values().filter(|[asked, _]| 2 * asked < greedy[greedy.len() / 2]);
    let [asked, served] = quiet.fold([0, 0], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    assert!(asked > 500 && 100 * served >= 99 * asked, "{served} of {asked}");
    let unserved = critical.iter().filter(|it| !it.is_served).count();
    assert!(critical.len() > 500 && unserved == 0, "{unserved} of {} critical rekeys", critical.len());
}

/// P2791. The rush ends at 70 s.
#[test]
fn next_to_nothing_is_refused_from_15_s_after_a_rush() {
    let unserved = unserved_on_seeds(&load("after-a-rush"), 8);
    let [after_5_s, after_15_s] = [75.0, 85.0].map(|at| unserved.iter().filter(|it| it.due_s > at).count());
    assert!(unserved.len() > 8000 && after_15_s <= 80, "{after_15_s} of {} are late", unserved.len());
    keybraid_bugs::open_bug("P2791", "after the rush", || {
        assert_eq!(after_5_s, 0, "rekeys are refused over 5 s after the rush")
    });
}

/// P2792.
#[test]
fn bulk_takes_a_longer_path_whose_key_nobody_wants() {
    let report = run(&load("spare-path"));
    assert_eq!(report.rekeys.served, report.rekeys.asked, "{report}");
}

/// P2793. The six modest pairs come first.
#[test]
fn modest_pairs_with_large_keys_are_served_in_a_shortage() {
    let scenario = load("large-keys");
    let unserved = unserved_on_seeds(&scenario, 5);
    let seeds =
        Vec::from_iter(unserved.iter().filter(|it| it.pair < 6 && it.due_s >= 30.0).map(|it| it.seed));
    let on_the_first = seeds.iter().filter(|seed| **seed == scenario.seed).count();
    assert!(seeds.len() <= 5 && on_the_first <= 1, "one is refused on each of the seeds {seeds:?}");
}

/// P2795.
#[test]
fn a_shortage_on_lines_of_30_ms_is_told_at_once_and_makes_no_rekey_late() {
    let report = run(&load("long-lines"));
    assert!(report.rekeys.shed > 1000 && report.rekeys.late + report.refusals.over_10_ms == 0, "{report}");
}

/// P2796.
#[test]
fn bulk_that_starts_beside_critical_pairs_on_full_links_is_served() {
    let report = run(&load("full-links"));
    assert_eq!(report.rekeys.served, report.rekeys.asked, "{report}");
}

/// S3593. No normal key has crossed the links when the pair starts, so nothing there tells of its class.
#[test]
fn a_flood_of_bulk_leaves_room_for_a_normal_pair_with_large_keys() {
    let network = "node = [{ name = 'w' }, { name = 'n' }, { name = 's' }, { name = 'e' }]
        link = [{ ends = ['w', 'n'], kbps = 14 }, { ends = ['e', 'n'], kbps = 14 },
                { ends = ['w', 's'], kbps = 14 }, { ends = ['e', 's'], kbps = 14 }]";
    for shielded in [false, true] {
        let text = format!(
            "head_start_s = 2\nduration_s = 90
            traffic = [{{ from = 'w', to = 'e', pairs = 10, rekey_hz = 20, priority = 'bulk', shielded = {shielded} }},
                       {{ from = 'n', to = 's', pairs = 10, rekey_hz = 20, priority = 'bulk', shielded = {shielded} }},
                       {{ from = 'e', to = 'w', pairs = 1, rekey_hz = 0.2, key_bits = 8192, shielded = {shielded}, start_s = 30 }}]"
        );
        let report =
            run(&Scenario::parse_on(Network::parse(network, "network.toml").unwrap(), &text).unwrap());
        assert!(report.rekeys.refused > 1000, "{report}");
        assert!(report.refused.iter().all(|it| it.priority == Priority::Bulk), "{report}");
    }
}

#[test]
fn in_a_deep_overload_of_a_whole_network_each_flow_would_get_most_of_its_share() {
    let report = run(&load("deep-overload"));
    let shares = report.shortages.iter().flat_map(|shortage| &shortage.site_shares);
    let least = shares.filter(|it| it.share_bits >= 10_000).map(|it| it.fraction).fold(1.0, f64::min);
    keybraid_bugs::open_bug("P3640", "of its share", || {
        assert!(least >= 0.6, "one got {least} of its share")
    });
}

#[test]
fn bulk_that_starts_beside_critical_pairs_on_thin_links_would_be_served() {
    let scenario = load("thin-links");
    let reports = [1, 2, 3].map(|seed| run(&Scenario { seed, ..scenario.clone() }));
    let refused: u64 = reports.iter().map(|it| it.rekeys.refused).sum();
    keybraid_bugs::open_bug("P3641", "are refused", || assert_eq!(refused, 0, "rekeys are refused"));
}
