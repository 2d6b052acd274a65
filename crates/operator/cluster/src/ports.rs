//! Loopback ports that stay ours while the processes that listen on them stop and start.
//!
//! They lie outside the range from which the system numbers outgoing connections. Clusters keep out of each
//! other's way by holding the UDP port of the same number, which no crash can leave held.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use anyhow::{Context, Result};

/// Above the ports of most well-known services.
const PORTS: RangeInclusive<u16> = 11_000..=u16::MAX;

/// Systems differ: Linux's default is 32768 to 60999, but some containers start at 16000.
static OUTGOING: LazyLock<RangeInclusive<u16>> = LazyLock::new(|| {
    let setting = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    match setting.split_whitespace().flat_map(str::parse).collect::<Vec<u16>>()[..] {
        [first, last] => first..=last,
        _ => 49_152..=u16::MAX,
    }
});

pub(crate) struct PortClaim {
    pub port: u16,
    _held: UdpSocket,
}

impl PortClaim {
    pub fn of(port: u16) -> std::io::Result<Self> {
        let held = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
        Ok(Self { port, _held: held })
    }

    /// One more for a cluster that has been given `taken`.
    pub fn beside(taken: &[u16]) -> Result<Self> {
        let mut ports = candidates(&OUTGOING, taken.last().copied()).filter(|port| !taken.contains(port));
        let claim = ports.find_map(|port| Self::of(port).ok());
        claim.context("cannot open a loopback port: all are taken, or too many files are open")
    }
}

/// Every port, with those that outgoing connections may take last. A cluster's ports run on from a
/// random one: nothing guards them while it is stopped, and two runs overlap far less often than two
/// scatterings would.
fn candidates(outgoing: &RangeInclusive<u16>, after: Option<u16>) -> impl Iterator<Item = u16> + use<> {
    let (mut risky, mut safe): (Vec<u16>, Vec<u16>) = PORTS.partition(|port| outgoing.contains(port));
    for ports in [&mut safe, &mut risky] {
        let start = match after {
            Some(after) => ports.partition_point(|port| *port <= after),
            None => rand::random_range(0..=ports.len()),
        };
        ports.rotate_left(start);
    }
    safe.into_iter().chain(risky)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_that_outgoing_connections_may_take_come_last() {
        for outgoing in [32_768..=60_999, 16_384..=32_767, 16_000..=65_535, 1024..=65_535] {
            let ports: Vec<u16> = candidates(&outgoing, None).collect();
            assert_eq!(ports.len(), PORTS.len());
            assert!(ports.is_sorted_by_key(|port| outgoing.contains(port)));
            assert_eq!(candidates(&outgoing, Some(12_000)).next(), Some(12_001));
        }
    }

    #[test]
    fn a_claimed_port_can_be_listened_on_but_not_claimed_again() {
        let claim = PortClaim::beside(&[]).unwrap();
        assert!(PortClaim::of(claim.port).is_err());
        assert_ne!(PortClaim::beside(&[claim.port - 1]).unwrap().port, claim.port);
        TcpListener::bind((Ipv4Addr::LOCALHOST, claim.port)).unwrap();
    }
}
