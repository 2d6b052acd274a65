//! Says in plain words why a phase's traffic cannot be carried.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_model::{Network, Traffic, first_few};

use crate::flow::{Flow, Solution};
use crate::phase::Phase;

const MOST_LISTED: usize = 8;

/// Sentences on the worst shortage: its cause, then what would end it.
pub(crate) fn explain(phase: &Phase, flow: &Flow, solution: &Solution) -> Vec<String> {
    let scarce_price = solution.scarce_price();
    let costs = flow.needs().zip(&solution.costs);
    let needy: BTreeSet<_> =
        costs.filter(|(_, cost)| **cost >= scarce_price).map(|((need, _), _)| need).collect();
    let traffic: Vec<_> = phase.entries().filter(|traffic| phase.needs_any(traffic, &needy)).collect();
    let network = &phase.scenario.network;
    let mut sentences = if solution.bound.upper == 0.0 {
        no_route(network, &traffic)
    } else {
        too_little_key(network, &traffic, flow, solution)
    };
    let dead = flow.dead_links_across(solution);
    if !dead.is_empty() {
        sentences.insert(1, format!("Out of use in this phase: {}.", link_list(network, &dead)));
    }
    sentences
}

fn no_route(network: &Network, traffic: &[&Traffic]) -> Vec<String> {
    let causes = [
        (false, "no chain of working links joins", "Repair or add a link, or remove that traffic."),
        (
            true,
            "no two paths with no relay in common join",
            "Repair or add a link, or do not shield that traffic.",
        ),
    ];
    let mut sentences = Vec::new();
    for (shielded, cause, remedy) in causes {
        let stranded: Vec<_> =
            traffic.iter().copied().filter(|traffic| traffic.shielded == shielded).collect();
        let ends = |t: &&Traffic| format!("{} to {}", network.node(t.from).name, network.node(t.to).name);
        if !stranded.is_empty() {
            let (pairs, ends) =
                (pair_count(&stranded), list(BTreeSet::from_iter(stranded.iter().map(ends)).into_iter()));
            let want =
                format!("{pairs} can get no fresh key, only any that is in reserve, because {cause} {ends}.");
            sentences.extend([want, remedy.into()]);
        }
    }
    sentences
}

fn too_little_key(network: &Network, traffic: &[&Traffic], flow: &Flow, solution: &Solution) -> Vec<String> {
    let (scarce, supply) = (solution.scarce_links(), solution.bound.lower);
    let given = scarce.iter().map(|link| flow.capacities()[*link]).sum::<f64>() / 1000.0;
    let asked = traffic.iter().map(|traffic| traffic.bits_per_s()).sum::<f64>() / 1000.0;
    let needed = given / supply;
    let (pairs, links) = (pair_count(traffic), link_list(network, &scarce));
    let mut sentences = vec![format!(
        "There is {given:.1} kbit/s of key on {links}, and {asked:.1} kbit/s is wanted by {pairs} with no way round."
    )];
    if needed > 1.05 * asked {
        let crossings = needed / asked;
        sentences.push(format!(
            "Every hop burns link key, and a key crosses {crossings:.1} of those links on average, so that takes {needed:.1} kbit/s."
        ));
    }
    let mut pairs_at = BTreeMap::new();
    for traffic in traffic {
        [traffic.from, traffic.to]
            .into_iter()
            .for_each(|end| *pairs_at.entry(end).or_insert(0) += traffic.pairs);
    }
    if let Some((site, pairs)) = pairs_at.into_iter().max_by_key(|(_, pairs)| *pairs) {
        sentences
            .push(format!("The site with most of those pairs is {} ({pairs}).", network.node(site).name));
    }
    // Extra key does most good on the dearest link.
    let worth: f64 = scarce.iter().map(|link| solution.prices[*link] * flow.capacities()[*link]).sum();
    let dearest = solution.prices.iter().copied().fold(0.0, f64::max);
    sentences.push(format!(
        "To fit, those links need at least {:.1} kbit/s more, or every pair must rekey at most {:.3} times as often.",
        worth / dearest * (1.0 / solution.bound.upper - 1.0) / 1000.0,
        (supply * 1000.0).floor() / 1000.0,
    ));
    sentences
}

fn pair_count(traffic: &[&Traffic]) -> String {
    pairs(traffic.iter().map(|traffic| traffic.pairs).sum())
}

pub(crate) fn pairs(count: u32) -> String {
    format!("{count} pair{}", if count == 1 { "" } else { "s" })
}

fn link_list(network: &Network, links: &[usize]) -> String {
    list(links.iter().map(|link| link_label(network.link_names(&network.links[*link]))))
}

pub(crate) fn link_label([a, b]: [&str; 2]) -> String {
    format!("{a}–{b}")
}

/// The first few items, and how many more there are.
pub(crate) fn list(items: impl Iterator<Item = String>) -> String {
    first_few(&Vec::from_iter(items), MOST_LISTED)
}
