//! Loopback ports that stay ours while the processes that listen on them stop and start.
//!
//! They lie below the range from which systems number outgoing connections. Clusters keep out of each
//! other's way by holding the UDP port of the same number, which no crash can leave held.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};

const PORTS: Range<u16> = 11_000..32_768;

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

    /// Searches from a random port, to be unlikely to take one of a cluster that is stopped for now.
    pub fn any(is_wanted: impl Fn(u16) -> bool) -> Result<Self> {
        let start = rand::random_range(PORTS);
        let mut ports = (start..PORTS.end).chain(PORTS.start..start).filter(|port| is_wanted(*port));
        ports.find_map(|port| Self::of(port).ok()).with_context(|| {
            format!("cannot open a loopback port in {PORTS:?}: all are taken, or too many files are open")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claimed_port_can_be_listened_on_but_not_claimed_again() {
        let claim = PortClaim::any(|_| true).unwrap();
        assert!(PortClaim::of(claim.port).is_err());
        assert!(PortClaim::any(|port| port == claim.port).is_err());
        TcpListener::bind((Ipv4Addr::LOCALHOST, claim.port)).unwrap();
    }
}
