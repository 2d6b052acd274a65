//! One site with a standby, whose masters have their slaves at many other sites.

use keybraid_core::NodeId;
use keybraid_model::{Link, Network, Node, Scenario, Traffic};

pub(super) const HUB: &str = "hub";
pub(super) const CORES: usize = 8;
/// The load that is offered by default.
pub(super) const REKEYS_PER_CORE_S: f64 = 3000.0;
const SITES: u16 = 32;
const PAIRS: u32 = 11_000;
/// Two connections for a master and one for its slave.
const FILES_PER_PAIR: u64 = 3;
const SPARE_FILES: u64 = 1000;
/// How many pairs in a hundred make what share of the rekeys. A pair's rekeys follow one another, so busier ones would
/// measure only the wait.
const MIX: [(u32, f64); 3] = [(5, 0.2), (25, 0.5), (70, 0.3)];
const HEAD_START_S: f64 = 5.0;

/// As many of [`PAIRS`] as one generator can hold connections for.
pub(super) fn pairs_within(open_files: u64) -> u32 {
    PAIRS.min((open_files.saturating_sub(SPARE_FILES) / FILES_PER_PAIR).try_into().unwrap_or(PAIRS))
}

/// A wheel, so that each site has a second path.
pub(super) fn scenario(pairs: u32, rekeys_per_s: f64, duration_s: f64) -> Scenario {
    let (hub, sites) = (NodeId(0), (1..=SITES).map(NodeId));
    let members = sites.clone().map(|site| Node { name: format!("m{}", site.0), ..Node::default() });
    let nodes = [Node { name: HUB.into(), standby: true, ..Node::default() }].into_iter().chain(members);
    let site_rekeys_per_s = rekeys_per_s / f64::from(SITES);
    // Four times what the keys need, so that only the machines set the limit.
    let link = |from, to| Link::simulated(from, to, 4.0 * 0.256 * site_rekeys_per_s, 0.0);
    let links = sites.clone().flat_map(|site| [link(hub, site), link(site, NodeId(site.0 % SITES + 1))]);
    let traffic = |site| {
        MIX.map(|(percent, share)| {
            let count = (pairs * percent).div_ceil(100 * u32::from(SITES)).max(1);
            Traffic {
                rekey_hz: share * site_rekeys_per_s / f64::from(count),
                ..Traffic::new(hub, site, count)
            }
        })
    };
    let network =
        Network { name: HUB.into(), nodes: nodes.collect(), links: links.collect(), ..Network::default() };
    let traffic = sites.flat_map(traffic).collect();
    Scenario { traffic, head_start_s: HEAD_START_S, ..Scenario::new(network, duration_s) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_offers_the_rate_unevenly_and_its_connections_fit() {
        for open_files in [20_000, 1 << 20] {
            let traffic = scenario(pairs_within(open_files), 10_000.0, 1.0).traffic;
            let pairs: u32 = traffic.iter().map(|it| it.pairs).sum();
            let rate: f64 = traffic.iter().map(|it| f64::from(it.pairs) * it.rekey_hz).sum();
            assert!((rate - 10_000.0).abs() < 1.0 && traffic[0].rekey_hz > 8.0 * traffic[2].rekey_hz);
            assert!(u64::from(pairs) * FILES_PER_PAIR + 256 <= open_files);
            assert_eq!(pairs >= PAIRS, open_files > 40_000);
        }
    }
}
