//! WireGuard, in the kernel or not, by way of `wg`.
//!
//! A peer's pre-shared key enters only its next handshake. To end a session, or to force a handshake, the peer is
//! removed and added again, in one call, so that no crash comes between. Its allowed IPs wait with a stand-in
//! meanwhile, so that no other peer gets their packets. A list that does not fit in that call takes more.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use ipnet::IpNet;
use serde::Deserialize;
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use zeroize::Zeroizing;

use super::firewall::Firewall;
use super::rules::{Flow, Gate, Rules, subnet, subnets};
use super::table::KEYED_GROUP;
use super::{Absent, Device, MAX_CALLS, SharedLook, run};
use crate::clock;
use crate::protocol::{Key, Trial};

/// Only a peer with a keepalive shakes hands without waiting for traffic.
const KEEPALIVE_S: &str = "25";
/// A session is renewed after 120 s, with a try every 5 s, and ends after 180.
const OVERDUE_S: u64 = 125;
const NONE: &str = "(none)";
/// Linux takes 128 KiB in one argument.
const MAX_ARGUMENT_BYTES: usize = 100_000;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub interface: String,
    /// The other end's public key.
    pub peer: String,
    /// What is reached only through the tunnel, but for `except`.
    #[serde(default)]
    subnets: Vec<String>,
    #[serde(default)]
    except: Vec<String>,
    /// WireGuard's own, if that is not `wg-quick`'s.
    pub file: Option<PathBuf>,
}

impl Settings {
    pub(crate) fn firewall_rules(&self) -> Result<Rules> {
        ensure!(
            !self.subnets.is_empty(),
            "`wireguard` needs `subnets`, a list of those at the far end, so that their traffic never leaves in clear"
        );
        let far = subnets(self.subnets.iter().map(String::as_str))?;
        let except = subnets(self.except.iter().map(String::as_str))?;
        if let Some(all) = far.iter().find(|far| far.prefix_len() == 0 && except.is_empty()) {
            bail!(
                "{all} would cut this machine off. List its own subnets, its node and the other end in `except`"
            );
        }
        let flows = vec![Flow { far, ..Flow::default() }];
        Ok(Rules { gate: Gate::WireGuard(self.interface.clone()), flows, except })
    }

    pub(crate) fn check(&self) -> Result<()> {
        let is_plain =
            self.interface.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_=+.-".contains(&byte));
        let is_name = is_plain && (1..16).contains(&self.interface.len());
        ensure!(
            is_name && !["all", "interfaces"].contains(&&*self.interface),
            "`interface` is no interface's name"
        );
        let is_key = BASE64_STANDARD.decode(&self.peer).is_ok_and(|key| key.len() == 32);
        ensure!(is_key, "`wireguard.peer` must be the other end's public key, as `wg pubkey` prints it");
        Ok(())
    }
}

pub struct Peer {
    key: Zeroizing<String>,
    endpoint: String,
    allowed_ips: String,
    /// In whole seconds of the calendar, or 0.
    handshake: u64,
    keepalive: String,
}

impl Peer {
    pub(super) fn subnets(&self) -> impl Iterator<Item = IpNet> {
        self.allowed_ips.split(',').filter_map(|text| subnet(text).ok())
    }
}

/// Reads the port and the peers that `wg show INTERFACE dump` prints. No error quotes it, since it holds keys.
pub fn parse_dump(text: &str) -> Result<(u16, HashMap<String, Peer>)> {
    let port = text.split('\t').nth(2).and_then(|port| port.parse().ok());
    let peer = |line: &str| {
        let fields: Vec<&str> = line.split('\t').collect();
        let [public, key, endpoint, allowed_ips, handshake, _, _, keepalive] = fields[..] else {
            bail!("`wg show` printed a peer with {} fields", fields.len());
        };
        let peer = Peer {
            key: Zeroizing::new(key.into()),
            endpoint: endpoint.into(),
            allowed_ips: allowed_ips.replace(NONE, ""),
            handshake: handshake.parse().context("`wg show` printed a handshake with no time")?,
            keepalive: keepalive.into(),
        };
        Ok((public.into(), peer))
    };
    Ok((port.context("`wg show` printed no port")?, text.lines().skip(1).map(peer).collect::<Result<_>>()?))
}

pub(crate) async fn dump(interface: &str) -> Result<(u16, HashMap<String, Peer>)> {
    parse_dump(&run("wg", &["show", interface, "dump"], "").await?)
}

/// Nobody has its private key.
pub(super) fn stand_in_for(peer: &str) -> String {
    BASE64_STANDARD.encode(Sha256::digest(peer))
}

pub(crate) struct Interface {
    name: String,
    peers: SharedLook<HashMap<String, Peer>>,
    is_marked: SharedLook<bool>,
    calls: Semaphore,
    firewall: Arc<Firewall>,
}

impl Interface {
    pub fn new(name: &str, firewall: Arc<Firewall>) -> Self {
        Self {
            name: name.into(),
            peers: SharedLook::new(),
            is_marked: SharedLook::new(),
            calls: Semaphore::new(MAX_CALLS),
            firewall,
        }
    }

    async fn list_peers(&self) -> Result<HashMap<String, Peer>> {
        let (port, peers) = dump(&self.name).await?;
        self.firewall.note_port(&self.name, port).await;
        Ok(peers)
    }

    /// The mark goes with the interface, as its keys do.
    async fn mark_as_keyed(&self) -> Result<()> {
        if self.firewall.guards(&self.name) {
            run("ip", &["link", "set", "dev", &self.name, "group", KEYED_GROUP], "").await?;
        }
        Ok(())
    }

    async fn may_pass_traffic(&self) -> Result<bool> {
        let look = async {
            let link = run("ip", &["-Numeric", "link", "show", "dev", &self.name], "").await?;
            Ok(link.contains(&format!(" group {KEYED_GROUP}")))
        };
        Ok(!self.firewall.guards(&self.name) || *self.is_marked.get(look).await?)
    }

    /// Takes them from whichever peer has them.
    async fn allow_ips(&self, peer: &str, ips: &str) -> Result<()> {
        let _turn = self.calls.acquire().await?;
        // A file cannot say that there are none.
        if ips.is_empty() {
            return self.wg("set", &["peer", peer, "allowed-ips", ""], "").await.map(drop);
        }
        self.wg("addconf", &["/dev/stdin"], &format!("[Peer]\nPublicKey = {peer}\nAllowedIPs = {ips}\n"))
            .await
            .map(drop)
    }

    async fn wg(&self, verb: &str, words: &[&str], input: &str) -> Result<Zeroizing<String>> {
        run("wg", &[&[verb, &self.name], words].concat(), input).await
    }
}

pub(crate) struct WireGuard {
    pub interface: Arc<Interface>,
    pub peer: String,
    pub is_master: bool,
}

impl WireGuard {
    async fn look<T>(&self, read: impl FnOnce(&Peer) -> T) -> Result<T> {
        self.look_at_both(|peer, _| read(peer)).await
    }

    /// With its stand-in, if a reset was cut short.
    async fn look_at_both<T>(&self, read: impl FnOnce(&Peer, Option<&Peer>) -> T) -> Result<T> {
        let Interface { name, peers, .. } = &*self.interface;
        let peers = peers.get(self.interface.list_peers()).await?;
        let peer = peers
            .get(&self.peer)
            .ok_or_else(|| anyhow!(Absent(format!("{name} has no peer {}", self.peer))))?;
        Ok(read(peer, peers.get(&stand_in_for(&self.peer))))
    }

    /// Ends the session, if the peer still has one of these keys.
    pub async fn give_up(&self, keys: &[Key]) -> Result<()> {
        match self.look(|peer| keys.iter().any(|key| peer.key == encoded(key))).await? {
            true => self.settle(None, None).await,
            false => Ok(()),
        }
    }

    async fn is_as_settled(&self, keep: Option<&Key>) -> Result<bool> {
        match keep {
            Some(key) => Ok(self.look(|peer| peer.key == encoded(key)).await?
                && self.interface.may_pass_traffic().await?),
            None => self.look(|peer| *peer.key != NONE && peer.handshake == 0).await,
        }
    }

    /// The session goes on.
    async fn set(&self, key: &Key) -> Result<()> {
        // `wg set` would add a peer that is missing.
        self.look(|_| ()).await?;
        self.change(&[], key, &[]).await
    }

    async fn reset(&self, key: &Key) -> Result<()> {
        let settings = |peer: &Peer, stand_in: Option<&Peer>| {
            let lists =
                [peer].into_iter().chain(stand_in).map(|it| &*it.allowed_ips).filter(|it| !it.is_empty());
            (peer.endpoint.clone(), Vec::from_iter(lists).join(","), peer.keepalive.clone())
        };
        let (endpoint, allowed_ips, keepalive) = self.look_at_both(settings).await?;
        let keepalive = if self.is_master && keepalive == "off" { KEEPALIVE_S } else { &keepalive };
        let (stand_in, remove) = (stand_in_for(&self.peer), ["peer", &self.peer, "remove"]);
        let (dismiss, mut rest) = (["peer", &stand_in, "remove"], vec!["persistent-keepalive", keepalive]);
        if endpoint != NONE {
            rest.extend(["endpoint", &endpoint]);
        }
        if allowed_ips.len() <= MAX_ARGUMENT_BYTES {
            let list = ["allowed-ips", &allowed_ips];
            let first = [&["peer", &stand_in], &list[..], &remove].concat();
            return self.change(&first, key, &[&rest, &list[..], &dismiss].concat()).await;
        }
        self.interface.allow_ips(&stand_in, &allowed_ips).await?;
        self.change(&remove, key, &rest).await?;
        self.interface.allow_ips(&self.peer, &allowed_ips).await?;
        self.interface.wg("set", &dismiss, "").await.map(drop)
    }

    async fn change(&self, first: &[&str], key: &Key, rest: &[&str]) -> Result<()> {
        let words = [first, &["peer", &self.peer, "preshared-key", "/dev/stdin"], rest].concat();
        let _turn = self.interface.calls.acquire().await?;
        self.interface.wg("set", &words, &encoded(key)).await?;
        self.interface.mark_as_keyed().await
    }
}

impl Device for WireGuard {
    /// The slave takes up to a second over each.
    const MAX_ROUNDS: usize = 128;

    async fn load(&self, trial: &Trial) -> Result<()> {
        if trial.starts_session {
            ensure!(
                self.look(|peer| peer.endpoint != NONE).await?,
                "the end with `connect` needs its peer's endpoint"
            );
            return self.reset(&trial.held.key).await;
        }
        self.set(&trial.held.key).await?;
        // Only a handshake in a later second is known to be under this key.
        let next_second = Duration::from_secs(clock::unix(trial.began).as_secs() + 1);
        sleep(next_second.saturating_sub(clock::unix(clock::now())) + Duration::from_millis(5)).await;
        Ok(())
    }

    async fn try_out(&self, trial: &Trial) -> Result<bool> {
        // Such a peer is as new as its key.
        let after = if trial.starts_session { 0 } else { clock::unix(trial.began).as_secs() };
        self.look(|peer| peer.key == encoded(&trial.held.key) && peer.handshake > after).await
    }

    async fn settle(&self, keep: Option<&Key>, withdrawn: Option<&Key>) -> Result<()> {
        let Some(keep) = keep else {
            let unknown = Key::random(&mut rand::rng());
            return self.reset(&unknown).await;
        };
        match self.look_at_both(|peer, stand_in| stand_in.is_none().then(|| peer.key.clone())).await? {
            Some(key) if key == encoded(keep) => self.interface.mark_as_keyed().await,
            Some(key) if Some(&key) == withdrawn.map(encoded).as_ref() => self.set(keep).await,
            _ => self.reset(keep).await,
        }
    }

    async fn is_stalled(&self) -> Result<bool> {
        self.look(|peer| clock::unix(clock::now()).as_secs() >= peer.handshake + OVERDUE_S).await
    }

    async fn audit(&self, keep: Option<&Key>) -> Result<bool> {
        self.is_as_settled(keep).await
    }
}

fn encoded(key: &Key) -> Zeroizing<String> {
    Zeroizing::new(BASE64_STANDARD.encode(key.expose()))
}
