//! Guaranteed pairs beside an overload of the highest class.

use keybraid_core::{Guarantee, Priority};
use keybraid_model::{Fault, FaultKind, LinkFault, Network, Scenario, Traffic};
use keybraid_sim::generate::{Recipe, Shape};
use keybraid_sim::scenario::{Settings, simulate};

fn guaranteed(mut scenario: Scenario, load: f64) -> Scenario {
    scenario.traffic.iter_mut().for_each(|traffic| traffic.guaranteed = true);
    scenario.with_load(load).unwrap()
}

fn fits(scenario: &Scenario) -> bool {
    scenario.guarantees().iter().all(Guarantee::is_protected)
}

/// After the worst loss of a link its bound is 776 kbit/s, and its day's traffic is 768.
#[test]
fn tidewater_admits_two_thirds_of_its_bound_after_a_loss() {
    let at = |load| guaranteed(Scenario::load("steady").unwrap(), load);
    assert!(fits(&at(0.675)) && !fits(&at(0.71)));
}

#[test]
fn no_guaranteed_key_is_refused_through_cuts_in_an_overload() {
    let recipe = Recipe {
        nodes: 14,
        pairs: Some(200),
        seed: 11,
        supply: 0.6,
        head_start_s: 2.0,
        duration_s: 100.0,
        ..Recipe::new(Shape::Mesh)
    };
    let flood = recipe.generate().unwrap();
    let loads = (1..50).rev().map(|percent| guaranteed(flood.clone(), f64::from(percent) / 100.0));
    let mut scenario = loads.into_iter().find(fits).unwrap();
    // The links that most guarantees rest on.
    let all = scenario.guarantees();
    let mut links = Vec::from_iter(scenario.network.links.iter().map(|link| link.link_ends()).zip(0..));
    links.sort_by_cached_key(|(ends, _)| {
        all.iter().flat_map(Guarantee::links).filter(|it| it == ends).count()
    });
    for ((_, link), at_s) in links.into_iter().rev().zip([10.0, 40.0, 70.0]) {
        scenario.faults.push(Fault {
            at_s,
            for_s: Some(28.0),
            kind: FaultKind::Link { link, fault: LinkFault::Cut },
        });
    }
    scenario
        .traffic
        .extend(flood.traffic.iter().map(|it| Traffic { priority: Priority::Critical, ..it.clone() }));
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    let refused =
        |class| report.refused.iter().filter(|it| it.priority == class).map(|it| it.refused).sum::<u64>();
    assert!(refused(Priority::Critical) > 5000 && refused(Priority::Guaranteed) == 0, "{report}");
    assert!(report.violations.is_empty() && report.rekeys.late + report.rekeys.failed == 0, "{report}");
}

/// The link beyond the first has filled during its cut, which makes their path cheap.
#[test]
fn nor_through_a_cut_that_follows_a_repair() {
    let link =
        |relay| format!("{{ ends = ['w', '{relay}'], kbps = 20 }}, {{ ends = ['{relay}', 'e'], kbps = 20 }}");
    let nodes = ["w", "e", "n", "s", "m"].map(|name| format!("{{ name = '{name}' }}")).join(", ");
    let network = format!("node = [{nodes}]\nlink = [{}]", ["n", "s", "m"].map(link).join(", "));
    let rest = "duration_s = 125
        devices = {}
        traffic = [
          { from = 'w', to = 'e', pairs = 60, guaranteed = true, start_s = 5 },
          { from = 'w', to = 'e', pairs = 1, key_bits = 4096, guaranteed = true, start_s = 5 },
          { from = 'w', to = 'e', pairs = 10, guaranteed = true, shielded = true, start_s = 5 },
          { from = 'w', to = 'e', pairs = 25, key_bits = 4096, priority = 'critical' },
          { from = 'e', to = 'w', pairs = 25, key_bits = 4096, priority = 'critical' },
        ]
        fault = [
          { at_s = 25, kind = 'link-cut', link = ['w', 'n'], for_s = 25 },
          { at_s = 62, kind = 'link-cut', link = ['m', 'e'], for_s = 60 },
        ]";
    for seed in 1..=3 {
        let network = Network::parse(&network, "network.toml").unwrap();
        let scenario = Scenario::parse_on(network, &format!("seed = {seed}\n{rest}")).unwrap();
        let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
        assert!(report.refused.iter().all(|it| it.priority == Priority::Critical), "{report}");
        assert!(report.violations.is_empty() && report.rekeys.refused > 3000, "{report}");
    }
}
