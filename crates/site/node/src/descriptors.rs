//! Shares out the files that the process may open, so that callers cannot take those that the store needs.

use std::os::fd::{AsFd, OwnedFd};

use anyhow::{Result, ensure};
use keybraid_config::Loaded;
use keybraid_https::ServeLimits;

/// For the store, the configuration, the log and the runtimes.
const OWN: usize = 64;
/// For each machine that this one talks to, and each device.
const FOR_EACH_PEER: usize = 4;
const MAX_PEER_HANDSHAKES: usize = 4096;
const MAX_SCRAPERS: usize = 4096;
const LEAST_FOR_CALLERS: usize = 64;
/// The kernel's table has a slot for each descriptor up to the highest.
const HIGHEST: u64 = 1 << 16;
/// Two machines have few connections to each other, and some may be closing.
const FOR_PARTNER: u64 = 16;

/// While the result is kept, a process that dies closes this socket before its callers'.
///
/// Linux closes files from the highest descriptor down, and takes 16 ms for a thousand connections. A standby takes over
/// when its partner's closes, which is one of the oldest.
pub(crate) fn close_first(socket: impl AsFd) -> Option<OwnedFd> {
    let limit = rlimit::Resource::NOFILE.get_soft().ok()?.min(HIGHEST);
    rustix::io::fcntl_dupfd_cloexec(socket, limit.checked_sub(FOR_PARTNER)? as i32).ok()
}

/// How many connections each listener may hold.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Allowance {
    pub connections: usize,
    pub handshakes: usize,
    pub peer_handshakes: usize,
    pub scrapers: usize,
}

impl Allowance {
    pub fn of(config: &Loaded) -> Result<Self> {
        let limit = usize::try_from(rlimit::Resource::NOFILE.get_soft()?).unwrap_or(usize::MAX);
        // Any node may become a peer, but a low limit is no reason to refuse one that has few.
        let for_peers = (FOR_EACH_PEER * (config.names().len() + config.devices.len())).min(limit / 2);
        let spare = limit.saturating_sub(OWN + for_peers);
        ensure!(spare >= LEAST_FOR_CALLERS, "a limit of {limit} open files is too low: allow at least 256");
        let wanted = config.settings.server.connections;
        let allowance = Self::within(spare, wanted);
        if allowance.connections < wanted {
            tracing::info!(
                "a limit of {limit} open files allows {} connections, not {wanted}",
                allowance.connections
            );
        }
        Ok(allowance)
    }

    fn within(spare: usize, connections: usize) -> Self {
        let handshakes = ServeLimits::default().handshakes.min(spare / 4);
        let (peer_handshakes, scrapers) = (MAX_PEER_HANDSHAKES.min(spare / 16), MAX_SCRAPERS.min(spare / 16));
        let connections = connections.min(spare - handshakes - peer_handshakes - scrapers);
        Self { connections, handshakes, peer_handshakes, scrapers }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::AsRawFd;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_socket_that_is_to_close_first_is_above_later_ones_and_ends_with_its_copy() {
        let (own, mut other) = UnixStream::pair().unwrap();
        let copy = close_first(&own).unwrap();
        let later = Vec::from_iter((0..100).map(|_| own.try_clone().unwrap()));
        assert!(later.iter().all(|it| it.as_raw_fd() < copy.as_raw_fd()));
        drop((own, later, copy));
        assert_eq!(other.read(&mut [0]).unwrap(), 0);
    }
}
