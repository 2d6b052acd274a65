//! WireGuard gives a packet to the peer with the closest allowed IP. So if a tunnel's peer goes, one with a wider
//! subnet gets its packets, and the firewall cannot tell the two apart.

use std::collections::HashMap;
use std::iter::successors;

use ipnet::IpNet;

use super::rules::{Rules, without};

/// Whose public key each has, on one interface.
pub(super) struct AllowedIps<'a>(HashMap<IpNet, &'a str>);

impl<'a> FromIterator<(IpNet, &'a str)> for AllowedIps<'a> {
    fn from_iter<T: IntoIterator<Item = (IpNet, &'a str)>>(all: T) -> Self {
        Self(HashMap::from_iter(all))
    }
}

impl AllowedIps<'_> {
    /// Those that hold `subnet`, the closest first.
    fn around(&self, subnet: IpNet) -> impl Iterator<Item = (IpNet, &str)> {
        successors(Some(subnet), IpNet::supernet).filter_map(|it| Some((it, *self.0.get(&it)?)))
    }

    /// Other peers' allowed IPs that would take some of the tunnel's packets if its `peer` went.
    pub fn wider(&self, peer: &str, rules: &Rules) -> Vec<(IpNet, &str)> {
        let guarded = rules.far().filter(|far| !without(*far, &rules.except).is_empty());
        let wider = |far: IpNet| self.around(far).filter(move |(it, owner)| *it != far && *owner != peer);
        guarded.flat_map(wider).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::super::rules::{Flow, Gate, subnet, subnets};
    use super::*;

    /// K948
    #[test]
    fn a_wider_peer_is_found_whether_or_not_it_has_the_packets_yet() {
        let list = |text: &str| subnets(text.split_whitespace()).unwrap();
        for (allowed, except, is_wider) in [
            (&[("10.2.0.0/16", "office"), ("10.2.7.0/24", "plant")][..], "", true),
            (&[("10.2.0.0/16", "office"), ("10.2.6.0/23", "plant")], "", true),
            (&[("0.0.0.0/0", "office")], "", true),
            (&[("10.2.0.0/16", "office"), ("10.2.7.0/25", "plant")], "10.2.7.192/26", true),
            (&[("10.2.0.0/16", "plant"), ("10.2.7.9", "lab"), ("::/0", "office")], "", false),
            (&[("10.2.7.0/24", "spare")], "", false),
        ] {
            let all =
                AllowedIps::from_iter(allowed.iter().map(|(text, peer)| (subnet(text).unwrap(), *peer)));
            let flows = vec![Flow { far: list("10.2.7.0/24"), ..Flow::default() }];
            let rules = Rules { gate: Gate::WireGuard("wg0".into()), flows, except: list(except) };
            assert_eq!(!all.wider("plant", &rules).is_empty(), is_wider, "{allowed:?}");
        }
    }
}
