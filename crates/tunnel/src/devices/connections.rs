//! The TCP connections that the machine has opened, as `ss` lists them.

use std::collections::BTreeSet;

use anyhow::Result;

use super::run;

/// The ports from which it has them.
pub(super) async fn dialled_from() -> Result<BTreeSet<u16>> {
    Ok(dialled_in(&run("ss", &["--no-header", "--tcp", "--all", "--numeric"], "").await?))
}

fn dialled_in(list: &str) -> BTreeSet<u16> {
    let (mut listening, mut connected) = (BTreeSet::new(), BTreeSet::new());
    for line in list.lines() {
        let [state, _, _, own, ..] = Vec::from_iter(line.split_whitespace())[..] else { continue };
        let port = own.rsplit(':').next().and_then(|port| port.parse::<u16>().ok());
        if state == "LISTEN" { &mut listening } else { &mut connected }.extend(port);
    }
    &connected - &listening
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_that_was_accepted_is_left_out() {
        let list = "LISTEN 0 128 *:22 *:*
            ESTAB 0 0 192.0.2.1:22 10.2.0.1:40000
            ESTAB 0 0 192.0.2.1:40001 10.2.0.1:514
            FIN-WAIT-1 0 9 [::ffff:192.0.2.1]%wire:40002 [::ffff:10.2.0.1]:514";
        assert_eq!(dialled_in(list), [40001, 40002].into());
        for end in 0..list.len() {
            assert!(dialled_in(&list[..end]).len() <= 3);
        }
    }
}
