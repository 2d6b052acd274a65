//! strongSwan gives a packet to the live child whose two subnets together are smallest, and to a guard only if there is none.
//! That can be a wider tunnel's child, so the firewall follows the same choice, and drops what would go astray.
//! It cannot do so for every ranking, so `--check` refuses each [layout](crate::layout) that needs it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;

use super::rules::{Flow, Rules, without};

/// Some of a live child's packets.
pub(super) struct Way {
    pub near: Vec<IpNet>,
    pub far: Vec<IpNet>,
    /// This end's file gives the child's tunnel those destinations as closely, or makes it win. The other end's has no say.
    pub is_rightful: bool,
}

/// The ways to `wanted`, whose subnets are of one size, in strongSwan's order. Either may win a tie, so the wrong one comes first.
/// `own_bits` is the rank of the child that wants them, if its tunnel is up.
pub(super) fn ways(
    wanted: &[IpNet],
    own_bits: Option<u16>,
    tunnels: &[&Rules],
    children_up: &[BTreeSet<Flow>],
) -> Vec<Way> {
    let matters = |subnet: &IpNet| wanted.iter().any(|it| it.contains(subnet) || subnet.contains(it));
    let mut ways = Vec::new();
    for (rules, children) in tunnels.iter().zip(children_up) {
        for live in children {
            for (far_bits, far) in by_size(live.far.iter().copied().filter(matters)) {
                for (near_bits, near) in by_size(live.near.iter().copied()) {
                    let wins = |flow: &Flow, far: &IpNet| {
                        let is_enough = |it: &&IpNet| own_bits.is_some_and(|own| bits(it) + bits(far) >= own);
                        near.iter().all(|live| flow.near.iter().filter(is_enough).any(|it| it.contains(live)))
                    };
                    let named = Vec::from_iter(rules.flows.iter().flat_map(|flow| {
                        flow.far.iter().copied().filter(|it| bits(it) >= bits(&wanted[0]) || wins(flow, it))
                    }));
                    let astray =
                        Vec::from_iter(far.iter().flat_map(|it| without(*it, &named)).filter(matters));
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
    subnets.for_each(|it| groups.entry(bits(&it)).or_default().push(it));
    groups
}

fn bits(subnet: &IpNet) -> u16 {
    subnet.prefix_len().into()
}
