//! The TCP connections that the machine has opened, as `ss` lists them.

use std::collections::BTreeSet;
use std::net::IpAddr;

use anyhow::Result;

use super::run;

/// The ports from which it has connections to a `wanted` address.
pub(super) async fn dialled_from(wanted: impl Fn(IpAddr) -> bool) -> Result<BTreeSet<u16>> {
    Ok(dialled_in(&run("ss", &["--no-header", "--tcp", "--all", "--numeric"], "").await?, wanted))
}

fn dialled_in(list: &str, wanted: impl Fn(IpAddr) -> bool) -> BTreeSet<u16> {
    let (mut listening, mut connected) = (BTreeSet::new(), BTreeSet::new());
    for line in list.lines() {
        let [state, _, _, own, peer, ..] = Vec::from_iter(line.split_whitespace())[..] else { continue };
        let port = own.rsplit(':').next().and_then(|port| port.parse::<u16>().ok());
        let host =
            peer.rsplit_once(':').and_then(|(host, _)| host.trim_matches(['[', ']']).parse::<IpAddr>().ok());
        if state == "LISTEN" {
            listening.extend(port);
        } else if host.is_some_and(|host| wanted(host.to_canonical())) {
            connected.extend(port);
        }
    }
    &connected - &listening
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_that_was_accepted_or_leads_elsewhere_is_left_out() {
        let list = "LISTEN 0 128 *:22 *:*
            ESTAB 0 0 192.0.2.1:22 10.2.0.1:40000
            ESTAB 0 0 192.0.2.1:40001 10.2.0.1:514
            FIN-WAIT-1 0 9 [::ffff:192.0.2.1]%wire:40002 [::ffff:10.2.0.1]:514
            ESTAB 0 0 192.0.2.1:40003 10.3.0.1:514";
        assert_eq!(dialled_in(list, |host| host == IpAddr::from([10, 2, 0, 1])), [40001, 40002].into());
        for end in 0..list.len() {
            assert!(dialled_in(&list[..end], |_| true).len() <= 3);
        }
    }
}
