//! WireGuard gives a missing peer's packets to any peer with a wider subnet, and the firewall cannot tell the two apart.
//! So the wider peer's allowed IPs leave out each **enclave**: a subnet of another tunnel on its interface.
//! `--check` refuses such a layout, but an agent that an upgrade restarts must still guard it.

use ipnet::IpNet;

use super::rules::{Rules, without};

pub(crate) struct Enclave {
    subnet: IpNet,
    /// Less what its tunnel excepts, and what this one names as closely.
    parts: Vec<IpNet>,
    /// This tunnel is the wider one, so any allowed IP in there is a piece of an earlier cut.
    is_enclosed: bool,
}

pub(super) fn enclaves<'a>(own: &Rules, all: impl Iterator<Item = &'a Rules>) -> Vec<Enclave> {
    let mut found = Vec::new();
    for other in all.filter(|other| other.gate == own.gate) {
        for subnet in other.far().filter(|subnet| own.far().all(|it| it != *subnet)) {
            let spared = own.far().filter(|it| subnet.contains(it)).chain(other.except.iter().copied());
            let is_enclosed = own.far().any(|it| it.contains(&subnet));
            found.push(Enclave { subnet, is_enclosed, parts: without(subnet, &Vec::from_iter(spared)) });
        }
    }
    found
}

/// No piece may outrank one of the other peers' allowed IPs, as the whole did not.
pub(super) fn around(
    enclaves: &[Enclave],
    allowed: IpNet,
    others: impl Iterator<Item = IpNet>,
) -> Vec<IpNet> {
    let inside = enclaves
        .iter()
        .filter(|it| allowed.contains(&it.subnet) || it.is_enclosed && it.subnet.contains(&allowed));
    let mut holes = Vec::from_iter(inside.flat_map(|it| &it.parts).copied());
    if !holes.is_empty() {
        holes.extend(others.filter(|it| allowed.contains(it)));
    }
    without(allowed, &holes)
}

#[cfg(test)]
mod tests {
    use super::super::rules::{Flow, Gate, subnets};
    use super::*;

    fn list(text: &str) -> Vec<IpNet> {
        subnets(text.split_whitespace()).unwrap()
    }

    /// K948.
    #[test]
    fn a_peer_gives_up_only_what_another_tunnel_names_more_closely() {
        let rules = |far, except| {
            Rules::new(
                Gate::WireGuard("wg0".into()),
                vec![Flow { far: list(far), ..Flow::default() }],
                list(except),
            )
        };
        for (own, other, except, third, allowed, left) in [
            ("10.0.0.0/8", "10.0.0.0/10", "", "", "10.0.0.0/8", "10.64.0.0/10 10.128.0.0/9"),
            ("10.0.0.0/8", "10.0.0.0/10", "", "10.0.0.0/9", "10.0.0.0/8", "10.128.0.0/9"),
            ("10.0.0.0/8", "10.0.0.0/9", "10.0.0.0/10", "", "10.0.0.0/8", "10.0.0.0/10 10.128.0.0/9"),
            ("10.0.0.0/8", "10.0.0.0/8", "", "", "10.0.0.0/8", "10.0.0.0/8"),
            ("10.0.0.0/9", "10.0.0.0/8", "", "", "10.200.0.1", "10.200.0.1"),
            ("fd00::/127", "fd00::1", "", "", "fd00::/127", "fd00::"),
        ] {
            let all = [rules(own, ""), rules(other, except)];
            let found = enclaves(&all[0], all.iter());
            assert_eq!(
                around(&found, list(allowed)[0], list(third).into_iter()),
                list(left),
                "{own} {other}"
            );
        }
    }
}
