//! strongSwan gives a packet to the live child whose two subnets together are smallest, and to a guard only if there is none.
//! That can be a wider tunnel's child, so the firewall follows the same choice, and drops what would go astray.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;

use super::rules::{Flow, Rules, without};

/// Some of a live child's packets.
pub(super) struct Way {
    pub near: Vec<IpNet>,
    pub far: Vec<IpNet>,
    /// This end's file gives the child's tunnel those destinations as closely. The other end's has no say.
    pub is_rightful: bool,
}

/// The ways to `wanted`, whose subnets are of one size, in strongSwan's order. Either may win a tie, so the wrong one comes first.
pub(super) fn ways(wanted: &[IpNet], tunnels: &[&Rules], children_up: &[BTreeSet<Flow>]) -> Vec<Way> {
    let matters = |subnet: &IpNet| wanted.iter().any(|it| it.contains(subnet) || subnet.contains(it));
    let mut ways = Vec::new();
    for (rules, children) in tunnels.iter().zip(children_up) {
        for live in children {
            for (far_bits, far) in by_size(live.far.iter().copied().filter(matters)) {
                let named =
                    Vec::from_iter(rules.far().filter(|it| it.prefix_len() >= wanted[0].prefix_len()));
                let astray = Vec::from_iter(far.iter().flat_map(|it| without(*it, &named)).filter(matters));
                for (near_bits, near) in by_size(live.near.iter().copied()) {
                    for (far, is_rightful) in [(astray.clone(), false), (far.clone(), true)] {
                        ways.push((near_bits + far_bits, Way { near: near.clone(), far, is_rightful }));
                    }
                }
            }
        }
    }
    ways.sort_by_key(|(bits, way)| (Reverse(*bits), way.is_rightful));
    ways.into_iter().map(|(_, way)| way).collect()
}

/// By the length of their prefixes.
pub(super) fn by_size(subnets: impl Iterator<Item = IpNet>) -> BTreeMap<u16, Vec<IpNet>> {
    let mut groups = BTreeMap::<u16, Vec<IpNet>>::new();
    subnets.for_each(|it| groups.entry(it.prefix_len().into()).or_default().push(it));
    groups
}
