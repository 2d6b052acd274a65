//! An nftables table, by which the kernel keeps the tunnels safe with no agent and no device running.
//!
//! It drops a tunnel's traffic that is about to leave in clear. And a device passes traffic only under a **lease**: a
//! set's elements, which time out as its oldest key passes its greatest age. An agent that is running has replaced
//! that key or stopped its tunnel by then, and has renewed the lease for the rest.
//!
//! The kernel cannot see WireGuard's keys, so it goes by the agent's word. A lease covers only an interface that the
//! agent has put in its group, which one that is made anew is not in. And since another key can enter only by a
//! handshake, those pass only while an agent is there to watch the keys.
//!
//! The table's present contents prove nothing, since saved rules can bring back an old one. So it is always written whole.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use sha2::{Digest, Sha256};
use tokio::net::lookup_host;
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;
use tracing::warn;

use super::rules::{Flow, Gate, Rules};
use super::table::{self, Moment};
use super::{connections, run};
use crate::clock;
use crate::config::Config;
use crate::protocol::{Millis, SECOND};

/// That also restores the table, since a reload of the machine's own rules removes every one.
const RENEW_EVERY: Millis = SECOND;
/// While a running agent is stopping one tunnel, it keeps the lease this far ahead, for at most this long.
const STOPPING_LEAD: Millis = 3 * SECOND;
const LONGEST_STOP: Millis = 10 * SECOND;
/// A kernel with a quick tick takes no timeout of months.
const LONGEST_LEASE: Millis = 20 * 86_400 * SECOND;
/// Handshakes pass for this long after each renewal.
const WATCHED_FOR: Millis = 10 * SECOND;
const LOOK_UP_EVERY: Duration = Duration::from_secs(5);
const PREFIX: &str = "keybraid_";

/// What a tunnel's device may have.
#[derive(Default)]
pub(crate) struct Keys {
    /// When the oldest passes its age.
    pub expiry: Option<Millis>,
    /// The IPsec children that are up under the one in use.
    pub children: BTreeSet<Flow>,
}

#[derive(Default)]
struct Lease {
    /// When each tunnel's oldest key that may be in use passes its age.
    expiries: HashMap<String, Millis>,
    /// By tunnel, as in [`Keys`].
    children: HashMap<String, BTreeSet<Flow>>,
    /// What the kernel was last given.
    until: Millis,
    /// Where a WireGuard device was last seen to listen.
    port: Option<u16>,
    /// What the device may not pass even under it.
    barred: BTreeSet<Flow>,
}

impl Lease {
    fn set(&mut self, tunnel: &str, Keys { expiry, children }: Keys) {
        self.expiries.remove(tunnel);
        self.expiries.extend(expiry.map(|expiry| (tunnel.into(), expiry)));
        self.children.insert(tunnel.into(), children);
    }

    fn due(&self, now: Millis) -> Millis {
        let first = self.expiries.values().min();
        first.map_or(0, |&first| {
            (now + STOPPING_LEAD).clamp(first, first + LONGEST_STOP).min(now + LONGEST_LEASE)
        })
    }
}

type Leases = BTreeMap<Gate, Lease>;

pub(crate) struct Firewall {
    /// They name the table: digests of where the agent's file and its `state` are, of its name, and of what it guards.
    /// Agents in containers can share the first two, but not the others. So a table with one of each is an earlier run's.
    marks: [String; 4],
    tunnels: BTreeMap<String, Rules>,
    /// The ports of the connections that the machine had opened before the table. It can open none in clear afterwards.
    dialled_from: Mutex<Option<BTreeSet<u16>>>,
    leases: Mutex<Leases>,
    /// Where each host that the agent calls was last found.
    called: watch::Sender<HashMap<String, Vec<SocketAddr>>>,
    needs_dns: bool,
}

impl Firewall {
    /// A guard may be unable to read the agent's `name`.
    pub fn new(config: &Config, name: Option<&str>, is_agent: bool) -> Result<Self> {
        let mut tunnels = BTreeMap::new();
        for tunnel in &config.tunnels {
            let Some(mut rules) = tunnel.firewall_rules()? else { continue };
            rules.flows.extend(tunnel.left_out.iter().cloned());
            tunnels.insert(tunnel.name.clone(), rules);
        }
        let guarded =
            tunnels.values().map(|it| (&it.gate, Vec::from_iter(it.flows.iter().map(|flow| &flow.far))));
        let guarded = digest(format!("{:?}", BTreeSet::from_iter(guarded)).as_bytes());
        let holder = name.map_or(guarded.clone(), |name| digest(name.as_bytes()));
        let leases = tunnels.values().map(|rules| (rules.gate.clone(), Lease::default())).collect();
        Ok(Self {
            marks: [mark_of(&config.file), mark_of(&config.state), holder, guarded],
            dialled_from: Mutex::default(),
            tunnels,
            leases: Mutex::new(leases),
            called: watch::Sender::default(),
            needs_dns: is_agent && config.has_host_names(),
        })
    }

    /// Replaces what the last run of this agent left. With nothing to guard, that is only removed.
    pub async fn raise(&self, keys_of: impl Fn(&str) -> Keys) -> Result<()> {
        let mut leases = self.leases.lock().await;
        for (tunnel, Rules { gate, .. }) in &self.tunnels {
            leases.get_mut(gate).expect("each has one").set(tunnel, keys_of(tunnel));
        }
        let written = self.renew(&mut leases).await;
        // There may be no `nft` at all.
        if self.tunnels.is_empty() { Ok(()) } else { written }
    }

    /// From now on the tunnel uses no other.
    pub async fn allow(&self, tunnel: &str, keys: Keys) -> Result<()> {
        let Some(Rules { gate, .. }) = self.tunnels.get(tunnel) else { return Ok(()) };
        self.leases.lock().await.get_mut(gate).expect("each has one").set(tunnel, keys);
        // The lock is fair, so the tunnels that are waiting for it now share one renewal.
        let mut leases = self.leases.lock().await;
        let (lease, now) = (&leases[gate], clock::now());
        // A longer lease can mostly wait for the next renewal.
        let can_wait =
            lease.until == lease.due(now) || (now + 2 * RENEW_EVERY..lease.due(now)).contains(&lease.until);
        if can_wait {
            return Ok(());
        }
        self.renew(&mut leases).await
    }

    /// It counts from the next renewal.
    pub(super) async fn note_port(&self, interface: &str, port: u16) {
        if let Some(lease) = self.leases.lock().await.get_mut(&Gate::WireGuard(interface.into())) {
            lease.port = Some(port);
        }
    }

    /// From now on the device passes none of these packets, in place of those that were [barred](crate::check).
    pub async fn bar(&self, gate: &Gate, barred: BTreeSet<Flow>) -> Result<()> {
        let mut leases = self.leases.lock().await;
        let lease = leases.get_mut(gate).expect("each has one");
        let has_changed = lease.barred != barred;
        lease.barred = barred;
        // With no lease nothing passes, or the table has yet to be raised.
        if has_changed && lease.until > 0 { self.renew(&mut leases).await } else { Ok(()) }
    }

    pub fn guards(&self, interface: &str) -> bool {
        self.tunnels.values().any(|rules| matches!(&rules.gate, Gate::WireGuard(name) if name == interface))
    }

    pub async fn keep_up(self: Arc<Self>) {
        loop {
            sleep(Duration::from_millis(RENEW_EVERY)).await;
            if !self.tunnels.is_empty()
                && let Err(cause) = self.renew(&mut *self.leases.lock().await).await
            {
                warn!("{cause:#}");
            }
        }
    }

    /// Keeps a way open to a `HOST:PORT` that the agent calls, which may lie in an IPsec tunnel's far subnets.
    pub async fn spare(self: Arc<Self>, host: String) {
        loop {
            if let Ok(found) = lookup_host(&host).await {
                self.called.send_modify(|called| drop(called.insert(host.clone(), found.collect())));
            }
            sleep(LOOK_UP_EVERY).await;
        }
    }

    pub fn guards_ipsec(&self) -> bool {
        self.tunnels.values().any(|rules| rules.gate == Gate::Ipsec)
    }

    /// In one transaction, so that no packet finds anything missing.
    async fn renew(&self, leases: &mut Leases) -> Result<()> {
        let write = async {
            // `list tables` would first read every set's elements.
            let chains = run("nft", &["list", "chains", "inet"], "").await?;
            let earlier =
                chains.lines().filter_map(|line| line.strip_suffix(" {")).filter(|it| self.is_left_over(it));
            // A guard, an agent or a reload may have deleted one since, and only what exists can be deleted.
            let mut script = String::from_iter(earlier.map(|table| format!("add {table}\ndelete {table}\n")));
            let name = format!("{PREFIX}{}", self.marks.join("_"));
            let dialled_from = self.dialled_from(chains.contains(&name)).await?;
            let now = clock::now();
            if !self.tunnels.is_empty() {
                let tunnels = self.tunnels.values();
                script +=
                    &table::script(&name, &Vec::from_iter(tunnels), &self.moment(leases, now, dialled_from));
            }
            run("nft", &["-f", "-"], &script).await.map(|_| now)
        };
        let now = write.await.context("cannot write the tunnels' firewall")?;
        leases.values_mut().for_each(|lease| lease.until = lease.due(now));
        Ok(())
    }

    async fn dialled_from(&self, has_table: bool) -> Result<BTreeSet<u16>> {
        let mut known = self.dialled_from.lock().await;
        let ports = match known.as_ref().filter(|_| has_table) {
            _ if !self.guards_ipsec() => BTreeSet::new(),
            Some(ports) if ports.is_empty() => BTreeSet::new(),
            Some(ports) => ports & &connections::dialled_from().await?,
            None => connections::dialled_from().await?,
        };
        Ok(known.insert(ports).clone())
    }

    fn is_left_over(&self, table: &str) -> bool {
        let Some(name) = table.strip_prefix(&format!("table inet {PREFIX}")) else { return false };
        let [file, state, holder, guarded] =
            std::array::from_fn(|at| name.split('_').nth(at) == Some(&*self.marks[at]));
        let is_in_use = file && state && holder && guarded && !self.tunnels.is_empty();
        !is_in_use && (file || state) && (holder || guarded)
    }

    fn moment<'a>(&self, leases: &'a Leases, now: Millis, dialled_from: BTreeSet<u16>) -> Moment<'a> {
        let left = |lease: &Lease| Duration::from_millis(lease.due(now).saturating_sub(now));
        Moment {
            today: clock::unix(now),
            leases: leases.iter().map(|(gate, lease)| (gate, left(lease))).collect(),
            watched: Duration::from_millis(WATCHED_FOR),
            wireguard_ports: leases.values().filter_map(|lease| lease.port).collect(),
            called: BTreeSet::from_iter(self.called.borrow().values().flatten().copied()),
            needs_dns: self.needs_dns,
            dialled_from,
            reqids: leases
                .values()
                .flat_map(|it| it.children.values())
                .flatten()
                .map(|it| it.reqid)
                .collect(),
            barred: leases
                .iter()
                .flat_map(|(gate, it)| it.barred.iter().map(move |flow| (gate, flow)))
                .collect(),
        }
    }
}

pub(crate) fn mark_of(path: &Path) -> String {
    digest(PathBuf::from_iter(path.components()).as_os_str().as_bytes())
}

fn digest(bytes: &[u8]) -> String {
    hex::encode(&Sha256::digest(bytes)[..4])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_ends_with_the_oldest_key_unless_a_running_agent_is_stopping_that() {
        let expiries = [("office".into(), 100 * SECOND), ("plant".into(), 900 * SECOND)].into();
        let lease = Lease { expiries, ..Lease::default() };
        assert_eq!([0, 97, 100, 500].map(|now| lease.due(now * SECOND) / SECOND), [100, 100, 103, 110]);
        assert_eq!(Lease::default().due(SECOND), 0);
    }
}
