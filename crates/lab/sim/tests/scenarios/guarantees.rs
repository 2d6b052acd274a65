//! Guaranteed pairs beside an overload of the highest class.

use keybraid_core::{Guarantee, Priority};
use keybraid_model::{Fault, FaultKind, LinkFault, Scenario, Traffic};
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
