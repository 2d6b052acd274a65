//! What `--check` has against a WireGuard interface, as its own file has it and as it is now.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use anyhow::Result;
use zeroize::Zeroizing;

use super::allowed_ips::AllowedIps;
use super::rules::{Flow, Rules, Verdict, listed, without};
use super::wireguard::{Peer, Settings, stand_in_for};
use super::wireguard_file::{File, Flaw};
use crate::file_keys::FileKeys;

pub(crate) fn judge(
    tunnels: &[(String, Settings, Rules)],
    live: &HashMap<String, Peer>,
    others_keys: &FileKeys,
    verdict: &mut Verdict,
) {
    // A stand-in has its peer's allowed IPs during a rekey.
    let stood_for = HashMap::<_, _>::from_iter(live.keys().map(|key| (stand_in_for(key), key)));
    let live = AllowedIps::from_iter(live.iter().flat_map(|(key, peer)| {
        let owner = *stood_for.get(key).unwrap_or(&key);
        peer.subnets().map(move |it| (it, &**owner))
    }));
    let mut by_file = BTreeMap::<PathBuf, Vec<_>>::new();
    for tunnel @ (_, Settings { interface, file, .. }, _) in tunnels {
        let path = file.clone().unwrap_or_else(|| format!("/etc/wireguard/{interface}.conf").into());
        by_file.entry(path).or_default().push(tunnel);
    }
    for (path, tunnels) in by_file {
        let (file, path) = (read(&path), path.display());
        let filed = file.iter().flat_map(|file| &file.peers);
        let filed = AllowedIps::from_iter(
            filed.flat_map(|it| it.allowed_ips.iter().map(|subnet| (*subnet, &*it.public_key))),
        );
        for (name, Settings { peer, .. }, rules) in tunnels {
            let guarded_within = |outer: &dyn Fn(&ipnet::IpNet) -> bool| {
                let far = rules.far().filter(outer).flat_map(|far| without(far, &rules.except));
                Some(Flow { far: far.collect(), ..Flow::default() })
            };
            let own_key = file.as_ref().ok().and_then(|file| file.mark(peer));
            verdict.file_keys.extend(own_key.map(|mark| (name.clone(), mark)));
            match file.as_ref().map(|file| file.flaw(peer, others_keys.get(name).copied())) {
                Ok(None) => {}
                Ok(Some(Flaw { advice, is_certain })) => {
                    let barred = guarded_within(&|_| true).filter(|_| is_certain);
                    verdict.refuse(name, &format!("in {path}, {advice}"), barred);
                }
                // The file is only a guess until it is named.
                Err(cause) => {
                    let why = format!(
                        "cannot read {path}: {cause:#}. Name WireGuard's own file in `wireguard.file`, or /dev/null \
                         if none has this peer"
                    );
                    verdict.refuse(name, &why, None);
                }
            }
            let wider = [&filed, &live].into_iter().flat_map(|allowed| allowed.wider(peer, rules));
            for (subnet, owner) in BTreeSet::from_iter(wider) {
                let inside = Vec::from_iter(rules.far().filter(|far| subnet.contains(far)));
                let why = format!(
                    "peer {owner} would get its packets if its own peer went. Give that another interface, or in its \
                     `AllowedIPs` replace {subnet} with {}",
                    listed(&without(subnet, &inside))
                );
                verdict.refuse(name, &why, guarded_within(&|far| subnet.contains(far)));
            }
        }
    }
}

fn read(path: &Path) -> Result<File> {
    // `wg` takes a comment in any encoding.
    let bytes = Zeroizing::new(std::fs::read(path)?);
    File::parse(&Zeroizing::new(String::from_utf8_lossy(&bytes).into_owned()))
}
