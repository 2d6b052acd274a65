//! Which traffic is a tunnel's, as the [firewall](super::firewall) needs to know it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use anyhow::{Context, Result};
use ipnet::IpNet;

use crate::file_keys::FileKeys;

/// An agent gives each child a `reqid` from here up. strongSwan counts its own from 1.
pub(super) const FIRST_REQID: u32 = 1 << 31;

/// A device, whose tunnels share one lease.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Gate {
    Ipsec,
    WireGuard(String),
}

pub(crate) struct Rules {
    pub gate: Gate,
    pub flows: Vec<Flow>,
    /// Parts of the far subnets that are reached outside the tunnel.
    pub except: Vec<IpNet>,
}

impl Rules {
    pub fn far(&self) -> impl Iterator<Item = IpNet> {
        self.flows.iter().flat_map(|flow| flow.far.iter().copied())
    }
}

/// An IPsec child's traffic, or a WireGuard peer's.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Flow {
    /// WireGuard has none.
    pub child: String,
    /// Nor these. A packet's source says nothing there, since that follows the route.
    pub near: Vec<IpNet>,
    pub far: Vec<IpNet>,
    /// What ties a child's policies to its sessions in the kernel, or 0 if that is not known.
    pub reqid: u32,
}

impl Flow {
    /// Whether some packet is in both.
    pub fn meets(&self, other: &Self) -> bool {
        let overlap = |ours: &[IpNet], theirs: &[IpNet]| {
            ours.iter().any(|one| theirs.iter().any(|it| one.contains(it) || it.contains(one)))
        };
        overlap(&self.far, &other.far) && (self.child.is_empty() || overlap(&self.near, &other.near))
    }

    /// Whether each packet of the other is in this one.
    pub fn covers(&self, other: &Self) -> bool {
        let holds = |ours: &[IpNet], theirs: &[IpNet]| theirs.iter().all(|it| without(*it, ours).is_empty());
        holds(&self.near, &other.near) && holds(&self.far, &other.far)
    }
}

/// What is [unsafe](crate::check) on one device.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Verdict {
    /// Each says what to use instead.
    pub refusals: Vec<String>,
    /// The packets that could go under another key, by the tunnel that they are meant for.
    pub barred: BTreeMap<String, BTreeSet<Flow>>,
    /// For the other ends to compare with theirs.
    pub file_keys: FileKeys,
}

impl Verdict {
    pub fn refuse(&mut self, tunnel: &str, why: &str, barred: impl IntoIterator<Item = Flow>) {
        self.refusals.push(format!("tunnel {tunnel:?}: {why}"));
        barred.into_iter().for_each(|flow| self.bar(tunnel, flow));
    }

    pub fn bar(&mut self, tunnel: &str, flow: Flow) {
        self.barred.entry(tunnel.into()).or_default().insert(flow);
    }
}

pub(crate) fn is_inside(inner: &IpNet, outer: &IpNet) -> bool {
    inner != outer && outer.contains(inner)
}

/// As in TOML.
pub(crate) fn listed(subnets: &[IpNet]) -> String {
    format!("{:?}", Vec::from_iter(BTreeSet::from_iter(subnets).into_iter().map(IpNet::to_string)))
}

pub(super) fn subnet(text: &str) -> Result<IpNet> {
    Ok(match text.split_once('/') {
        Some((address, bits)) => IpNet::new(address.parse()?, bits.parse()?)?.trunc(),
        None => text.parse::<IpAddr>()?.into(),
    })
}

pub(crate) fn subnets<'a>(texts: impl Iterator<Item = &'a str>) -> Result<Vec<IpNet>> {
    let advice = "For ports or ranges, set `firewall = false` and write your own rules";
    texts.map(|text| subnet(text).with_context(|| format!("{text:?} is no plain subnet. {advice}"))).collect()
}

pub(crate) fn without(subnet: IpNet, holes: &[IpNet]) -> Vec<IpNet> {
    if holes.iter().any(|hole| hole.contains(&subnet)) {
        return Vec::new();
    }
    let inside = Vec::from_iter(holes.iter().copied().filter(|hole| subnet.contains(hole)));
    match subnet.subnets(subnet.prefix_len() + 1) {
        Ok(halves) if !inside.is_empty() => halves.flat_map(|half| without(half, &inside)).collect(),
        _ => vec![subnet],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_plain_subnets_reach_the_rules() {
        for text in
            ["10.0.0.0/8[tcp/80]", "10.0.0.1-10.0.0.9", "10.0.0.0/33", "10.0.0.0/8; flush ruleset", ""]
        {
            assert!(subnet(text).is_err(), "{text}");
        }
    }
}
