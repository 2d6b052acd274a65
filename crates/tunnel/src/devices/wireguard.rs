//! WireGuard, in the kernel or not, by way of `wg`.
//!
//! A peer's pre-shared key enters only its next handshake. To end a session, or to force a handshake, the peer is
//! removed and added again, in one call, so that no crash comes between. Its allowed IPs wait with a stand-in
//! meanwhile, or a peer with a wider subnet would get its packets. A list that does not fit in that call takes more.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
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

use super::allowed_ips::AllowedIps;
use super::enclaves::{Enclave, around};
use super::firewall::Firewall;
use super::rules::{Flow, Gate, Rules, listed, subnet, subnets, without};
use super::table::KEYED_GROUP;
use super::wireguard_file::File;
use super::{Absent, Device, MAX_CALLS, SharedLook, run};
use crate::clock;
use crate::protocol::{Key, Trial};
use crate::records::WireGuardPeer;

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
        Ok(Rules::new(Gate::WireGuard(self.interface.clone()), flows, except))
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
    fn subnets(&self) -> impl Iterator<Item = IpNet> {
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

fn allowed_ips(peers: &HashMap<String, Peer>) -> AllowedIps<'_> {
    peers.iter().flat_map(|(key, peer)| peer.subnets().map(move |it| (it, &**key))).collect()
}

/// An interface as its own file has it, and as it is now if it is there.
pub(crate) struct Setup {
    path: PathBuf,
    file: Result<File>,
    live: HashMap<String, Peer>,
}

impl Setup {
    pub async fn read(Settings { interface, file, .. }: &Settings) -> Self {
        let path = file.clone().unwrap_or_else(|| format!("/etc/wireguard/{interface}.conf").into());
        let read = |path: &Path| File::parse(&Zeroizing::new(std::fs::read_to_string(path)?));
        let dump = run("wg", &["show", interface, "dump"], "").await.and_then(|text| parse_dump(&text));
        Self { file: read(&path), path, live: dump.map(|(_, peers)| peers).unwrap_or_default() }
    }

    /// Why a tunnel to this peer could pass traffic under no key of its own.
    pub fn refusals(&self, peer: &str, rules: &Rules) -> Vec<String> {
        let (path, mut all) = (self.path.display(), Vec::new());
        match &self.file {
            Ok(file) => all.extend(file.refusal(peer).map(|why| format!("in {path}, {why}"))),
            Err(cause) => all.push(format!(
                "cannot read {path}: {cause:#}. Name WireGuard's own file in `wireguard.file`, or /dev/null if none has this peer"
            )),
        }
        let filed = self.file.iter().flat_map(|file| &file.peers);
        let filed =
            filed.flat_map(|it| it.allowed_ips.iter().map(|subnet| (*subnet, &*it.public_key))).collect();
        let live = allowed_ips(&self.live);
        let wider = [&filed, &live].into_iter().flat_map(|allowed| allowed.wider(peer, rules));
        for (subnet, owner) in BTreeSet::from_iter(wider) {
            let inside = Vec::from_iter(rules.far().filter(|far| subnet.contains(far)));
            all.push(format!(
                "peer {owner} would get its packets if its own peer went. Give that another interface, or in its \
                 `AllowedIPs` replace {subnet} with {}",
                listed(&without(subnet, &inside))
            ));
        }
        all
    }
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

    pub async fn list_peers(&self) -> Result<HashMap<String, Peer>> {
        let (port, peers) = parse_dump(&self.wg("show", &["dump"], "").await?)?;
        self.firewall.note(&self.name, port, &allowed_ips(&peers)).await;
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
    /// Every tunnel's.
    pub enclaves: Arc<HashMap<WireGuardPeer, Vec<Enclave>>>,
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
        Ok(read(peer, peers.get(&self.stand_in())))
    }

    /// Nobody has its private key.
    fn stand_in(&self) -> String {
        BASE64_STANDARD.encode(Sha256::digest(&self.peer))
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

    fn enclaves_of(&self, peer: &str) -> &[Enclave] {
        self.enclaves.get(&[self.interface.name.clone(), peer.into()]).map_or(&[], Vec::as_slice)
    }

    async fn leave_enclaves(&self) -> Result<()> {
        let enclaves = self.enclaves_of(&self.peer);
        if enclaves.is_empty() {
            return Ok(());
        }
        let peers = self.interface.peers.get(self.interface.list_peers()).await?;
        // The others cut by the same look, so only what they will keep counts.
        let kept_inside = |outer: IpNet| {
            peers.iter().filter(|it| *it.0 != self.peer).flat_map(move |(key, peer)| {
                let inside = peer.subnets().filter(move |it| outer.contains(it));
                inside.flat_map(|it| around(self.enclaves_of(key), it, std::iter::empty()))
            })
        };
        let allowed = Vec::from_iter(peers.get(&self.peer).into_iter().flat_map(Peer::subnets));
        let left = Vec::from_iter(allowed.iter().flat_map(|it| around(enclaves, *it, kept_inside(*it))));
        if left != allowed {
            let list = Vec::from_iter(left.iter().map(IpNet::to_string)).join(",");
            self.interface.allow_ips(&self.peer, &list).await?;
        }
        Ok(())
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
        let (stand_in, remove) = (self.stand_in(), ["peer", &self.peer, "remove"]);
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
        // At once, so that the two share a look.
        let (left, is_sound) = tokio::join!(self.leave_enclaves(), self.is_as_settled(keep));
        is_sound.and_then(|is_sound| if is_sound { left.map(|()| true) } else { Ok(false) })
    }
}

fn encoded(key: &Key) -> Zeroizing<String> {
    Zeroizing::new(BASE64_STANDARD.encode(key.expose()))
}
