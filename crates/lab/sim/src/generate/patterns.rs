//! Kinds of traffic that are harder to serve than the steady kind.

use clap::ValueEnum;
use keybraid_core::{NodeId, Priority};
use keybraid_model::{Scenario, Traffic};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

pub(crate) const SLOW_HZ: f64 = 1.0 / 120.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Pattern {
    /// A fifth of the traffic rekeys only every 120 s
    Slow,
    /// A fifth starts a third of the way through, with no stock
    Cold,
    /// A third asks all at the same instant
    Aligned,
    /// Half way through, the busiest site's pairs all move to a standby site
    Failover,
    /// A tenth asks less often for keys of 1,024 to 8,192 bits
    LargeKeys,
    /// A tenth is critical, and for the middle third bulk traffic as great as all the rest joins in
    BulkFlood,
    /// A twentieth is shielded
    Shielded,
}

impl Pattern {
    pub(crate) fn apply(self, scenario: &mut Scenario, rng: &mut ChaCha8Rng) {
        let third_s = (scenario.duration_s / 3.0).round();
        // The first entry is left alone, so that some traffic is always steady.
        let mut change = |share: f64, change: &dyn Fn(&mut Traffic, &mut ChaCha8Rng)| {
            for traffic in &mut scenario.traffic[1..] {
                if rng.random_bool(share) {
                    change(traffic, rng);
                }
            }
        };
        match self {
            Self::Slow => change(0.2, &|traffic, _| traffic.rekey_hz = SLOW_HZ),
            Self::Cold => change(0.2, &|traffic, _| traffic.start_s = traffic.start_s.max(third_s)),
            Self::Aligned => change(1.0 / 3.0, &|traffic, _| traffic.aligned = true),
            Self::Shielded => {
                let topology = scenario.network.topology();
                let has_two_links = |site| topology.neighbours(site).len() > 1;
                change(0.05, &|it, _| it.shielded = has_two_links(it.from) && has_two_links(it.to));
            }
            Self::LargeKeys => change(0.1, &|traffic, rng| {
                let key_bits = 1024 << rng.random_range(0..4);
                if traffic.rekey_hz != SLOW_HZ {
                    traffic.rekey_hz *= f64::from(traffic.key_bits) / f64::from(key_bits);
                }
                traffic.key_bits = key_bits;
            }),
            Self::Failover => fail_over(scenario),
            Self::BulkFlood => {
                change(0.1, &|traffic, _| traffic.priority = Priority::Critical);
                flood(scenario, third_s, rng);
            }
        }
    }
}

/// The standby is the site with the most link key to spare for its traffic, of the five nearest.
fn fail_over(scenario: &mut Scenario) {
    let (network, half_s) = (&scenario.network, (scenario.duration_s / 2.0).round());
    let mut pairs = vec![0; network.nodes.len()];
    for traffic in &scenario.traffic {
        [traffic.from, traffic.to].iter().for_each(|end| pairs[end.index()] += traffic.pairs);
    }
    let mut sites: Vec<_> = network.node_ids().filter(|node| !network.node(*node).relay_only).collect();
    let busiest = *sites.iter().max_by_key(|site| pairs[site.index()]).expect("every shape has sites");
    sites.retain(|site| *site != busiest);
    sites.sort_by(|a, b| network.distance_km(busiest, *a).total_cmp(&network.distance_km(busiest, *b)));
    let kbps = |site| {
        network.links.iter().filter(|link| link.ends.contains(site)).map(|link| link.kbps).sum::<f64>()
    };
    let room = |site| kbps(site) / f64::from(pairs[site.index()] + pairs[busiest.index()]);
    let standby =
        *sites.iter().take(5).max_by(|a, b| room(a).total_cmp(&room(b))).expect("and more than one");

    let moved = |end: NodeId| if end == busiest { standby } else { end };
    let mut restarted = Vec::new();
    for traffic in &mut scenario.traffic {
        if [traffic.from, traffic.to].contains(&busiest) && traffic.is_active(half_s) {
            let (from, to) = (moved(traffic.from), moved(traffic.to));
            restarted.push(Traffic { from, to, start_s: half_s, ..traffic.clone() });
            traffic.stop_s = Some(half_s);
        }
    }
    scenario.traffic.extend(restarted);
}

fn flood(scenario: &mut Scenario, third_s: f64, rng: &mut ChaCha8Rng) {
    let usual: f64 = scenario.traffic.iter().map(Traffic::bits_per_s).sum();
    let hosts: Vec<_> = scenario.traffic.choose_multiple(rng, scenario.traffic.len().div_ceil(20)).collect();
    let bulk = |host: &&Traffic| {
        let (start_s, stop_s, priority, key_bits) = (third_s, Some(2.0 * third_s), Priority::Bulk, 4096);
        let bulk = Traffic { start_s, stop_s, priority, key_bits, ..Traffic::new(host.from, host.to, 2) };
        Traffic { rekey_hz: super::rounded(usual / hosts.len() as f64 / bulk.bits_per_s(), 3), ..bulk }
    };
    let flood: Vec<_> = hosts.iter().map(bulk).collect();
    scenario.traffic.extend(flood);
}
