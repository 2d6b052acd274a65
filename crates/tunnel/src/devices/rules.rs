//! What the [firewall](super::firewall) is to do for one tunnel, in nftables' words.

use std::net::IpAddr;

use anyhow::{Context, Result, ensure};

/// A device, whose tunnels share one lease.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Gate {
    Ipsec,
    WireGuard(String),
}

pub(crate) struct Rules {
    pub gate: Gate,
    /// They drop what the tunnel should take away, and what it would bring.
    pub outward: String,
    pub inward: String,
}

#[derive(Clone, Copy)]
struct Subnet {
    address: IpAddr,
    bits: u8,
}

impl Subnet {
    fn parse(text: &str) -> Result<Self> {
        let (address, bits) =
            text.split_once('/').map_or((text, None), |(address, bits)| (address, Some(bits)));
        let address: IpAddr = address.parse()?;
        let most = if address.is_ipv4() { 32 } else { 128 };
        let bits = bits.map_or(Ok(most), str::parse)?;
        ensure!(bits <= most, "the prefix is too long");
        Ok(Self { address, bits })
    }

    fn family(self) -> &'static str {
        if self.address.is_ipv4() { "ip" } else { "ip6" }
    }
}

impl std::fmt::Display for Subnet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}/{}", self.address, self.bits)
    }
}

fn parse_all<'a>(texts: impl Iterator<Item = &'a str>) -> Result<Vec<Subnet>> {
    let advice = "For ports or ranges, set `firewall = false` and write your own rules";
    texts
        .map(|text| Subnet::parse(text).with_context(|| format!("{text:?} is no plain subnet. {advice}")))
        .collect()
}

impl Rules {
    pub(super) fn new(gate: Gate) -> Self {
        Self { gate, outward: String::new(), inward: String::new() }
    }

    /// Adds an IPsec child's selectors.
    pub(super) fn between<'a>(
        mut self,
        local: impl Iterator<Item = &'a str>,
        remote: impl Iterator<Item = &'a str>,
    ) -> Result<Self> {
        let local = parse_all(local)?;
        for far in parse_all(remote)? {
            let (ip, own) = (far.family(), local.iter().filter(|own| own.family() == far.family()));
            for (rules, here, there) in
                [(&mut self.outward, "saddr", "daddr"), (&mut self.inward, "daddr", "saddr")]
            {
                // The site's own subnets may lie inside the far one, as they do in 0.0.0.0/0.
                let inside = own.clone().filter(|own| own.bits > far.bits);
                let spared = String::from_iter(inside.map(|own| format!("{ip} {there} != {own} ")));
                rules.extend(
                    own.clone()
                        .map(|own| format!("{ip} {here} {own} {ip} {there} {far} {spared}counter drop\n")),
                );
            }
        }
        Ok(self)
    }

    /// Adds all traffic to these subnets. Its source says nothing, since that follows the route.
    pub(super) fn to<'a>(
        mut self,
        subnets: impl Iterator<Item = &'a str>,
        except: impl Iterator<Item = &'a str>,
    ) -> Result<Self> {
        let except = parse_all(except)?;
        for far in parse_all(subnets)? {
            ensure!(
                far.bits > 0 || !except.is_empty(),
                "{far} would cut this machine off. List its own subnets, its node and the other end in `except`"
            );
            let (ip, except) = (far.family(), except.iter().filter(|it| it.family() == far.family()));
            let spared = String::from_iter(except.map(|it| format!("{ip} daddr != {it} ")));
            self.outward += &format!("{ip} daddr {far} {spared}counter drop\n");
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(local: &[&str], remote: &[&str]) -> Result<String> {
        Ok(Rules::new(Gate::Ipsec).between(local.iter().copied(), remote.iter().copied())?.outward)
    }

    #[test]
    fn a_site_inside_the_far_subnet_is_spared_and_one_around_it_is_not() {
        assert_eq!(
            of(&["10.1.0.0/16"], &["0.0.0.0/0"]).unwrap(),
            "ip saddr 10.1.0.0/16 ip daddr 0.0.0.0/0 ip daddr != 10.1.0.0/16 counter drop\n"
        );
        assert_eq!(
            of(&["10.0.0.0/8", "fd01::/64"], &["10.2.0.0/16", "fd02::1"]).unwrap(),
            "ip saddr 10.0.0.0/8 ip daddr 10.2.0.0/16 counter drop\n\
             ip6 saddr fd01::/64 ip6 daddr fd02::1/128 counter drop\n"
        );
    }

    #[test]
    fn only_plain_subnets_reach_the_rules() {
        for text in
            ["10.0.0.0/8[tcp/80]", "10.0.0.1-10.0.0.9", "10.0.0.0/33", "10.0.0.0/8; flush ruleset", ""]
        {
            assert!(of(&["10.1.0.0/16"], &[text]).is_err(), "{text}");
        }
    }
}
