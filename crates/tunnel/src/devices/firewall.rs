//! An nftables table, by which the kernel keeps the tunnels safe with no agent and no device running.
//!
//! It drops a tunnel's traffic that is about to leave in clear. And a device passes traffic only under a **lease**: a
//! set's elements, which time out as its oldest key passes its greatest age. An agent that is running has replaced
//! that key or stopped its tunnel by then, and has renewed the lease for the rest.
//!
//! The kernel cannot see WireGuard's keys, so it goes by the agent's word. A lease covers only an interface that the
//! agent has put in its group, which one that is made anew is not in. And since another key can enter only by a
//! handshake, those pass only while an agent is there to watch the keys.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::Mutex;
use tokio::time::sleep;
use tracing::warn;

use super::rules::{Gate, Rules};
use super::run;
use crate::clock;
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
/// The group of the WireGuard interfaces that an agent has keyed.
pub(super) const KEYED_GROUP: &str = "27490";

/// Address translation can move a packet into a tunnel's subnets or out of them, so it is judged on both sides.
const HOOKS: &str = "
    chain before_nat { type filter hook postrouting priority 0; jump outward; }
    chain after_nat { type filter hook postrouting priority 200; jump outward; }
    chain arriving { type filter hook prerouting priority -300; jump inward; }
";
const SPARED_OUTWARD: &str = r#"
    oifname "lo" return
    fib saddr type local meta l4proto esp return
    fib saddr type local udp sport { 500, 4500 } return
    icmpv6 type { nd-neighbor-solicit, nd-neighbor-advert } return
"#;
const SPARED_INWARD: &str = r#"
    iifname "lo" return
    fib daddr type local meta l4proto esp return
    fib daddr type local udp dport { 500, 4500 } return
    icmpv6 type { nd-neighbor-solicit, nd-neighbor-advert } return
"#;
/// WireGuard's initiations and responses.
const UNWATCHED_HANDSHAKES: &str = "udp dport @wireguard_ports @th,64,32 { 0x01000000, 0x02000000 } \
    meta nfproto != @watched fib daddr type local counter drop";

#[derive(Default)]
struct Lease {
    /// When each tunnel's oldest key that may be in use passes its age.
    expiries: HashMap<String, Millis>,
    /// What the kernel was last given.
    until: Millis,
    /// Where a WireGuard device was last seen to listen.
    port: Option<u16>,
}

impl Lease {
    fn set(&mut self, tunnel: &str, expiry: Option<Millis>) {
        self.expiries.remove(tunnel);
        self.expiries.extend(expiry.map(|expiry| (tunnel.into(), expiry)));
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
    table: String,
    /// Its sets and chains.
    contents: String,
    gates: HashMap<String, Gate>,
    leases: Mutex<Leases>,
}

impl Firewall {
    /// With the tunnels that it guards, by name.
    pub fn new(agent: &str, tunnels: Vec<(String, Rules)>) -> Self {
        let agent = agent.replace(|letter: char| !letter.is_ascii_alphanumeric(), "_");
        let leases =
            Leases::from_iter(tunnels.iter().map(|(_, rules)| (rules.gate.clone(), Lease::default())));
        Self {
            table: format!("keybraid_{agent}"),
            contents: contents(&leases, &tunnels),
            gates: tunnels.into_iter().map(|(name, rules)| (name, rules.gate)).collect(),
            leases: Mutex::new(leases),
        }
    }

    /// Keeps every tunnel shut until its agent runs. A table that has its rules already stays.
    pub async fn shut(&self) -> Result<()> {
        if self.has_rules().await { Ok(()) } else { self.raise(|_| None).await }
    }

    /// A table that has been flushed keeps its chains and sets.
    async fn has_rules(&self) -> bool {
        let chain = run("nft", &["list", "chain", "inet", &self.table, "before_nat"], "").await;
        chain.is_ok_and(|text| text.contains("jump outward"))
    }

    /// Replaces what the last run of this agent left. With nothing to guard, that is only removed.
    pub async fn raise(&self, expiry_of: impl Fn(&str) -> Option<Millis>) -> Result<()> {
        if self.gates.is_empty() {
            // There may be no such table, or no `nft` at all.
            let _ = run("nft", &["delete", "table", "inet", &self.table], "").await;
            return Ok(());
        }
        let mut leases = self.leases.lock().await;
        for (tunnel, gate) in &self.gates {
            leases.get_mut(gate).expect("each has one").set(tunnel, expiry_of(tunnel));
        }
        self.write(&mut leases, self.whole()).await
    }

    /// From now on the tunnel uses no key that passes its age before then, or none at all.
    pub async fn allow(&self, tunnel: &str, expiry: Option<Millis>) -> Result<()> {
        let Some(gate) = self.gates.get(tunnel) else { return Ok(()) };
        self.leases.lock().await.get_mut(gate).expect("each has one").set(tunnel, expiry);
        // The lock is fair, so the tunnels that are waiting for it now share one renewal.
        let mut leases = self.leases.lock().await;
        let (lease, now) = (&leases[gate], clock::now());
        // A longer lease can mostly wait for the next renewal.
        if lease.until == lease.due(now) || (now + 2 * RENEW_EVERY..lease.due(now)).contains(&lease.until) {
            return Ok(());
        }
        self.renew(&mut leases).await
    }

    /// It counts from the next renewal.
    pub async fn note_port(&self, interface: &str, port: u16) {
        if let Some(lease) = self.leases.lock().await.get_mut(&Gate::WireGuard(interface.into())) {
            lease.port = Some(port);
        }
    }

    pub fn guards(&self, interface: &str) -> bool {
        self.gates.values().any(|gate| matches!(gate, Gate::WireGuard(name) if name == interface))
    }

    pub async fn keep_up(self: Arc<Self>) {
        loop {
            sleep(Duration::from_millis(RENEW_EVERY)).await;
            if !self.gates.is_empty()
                && let Err(cause) = self.renew(&mut *self.leases.lock().await).await
            {
                warn!("{cause:#}");
            }
        }
    }

    async fn renew(&self, leases: &mut Leases) -> Result<()> {
        if self.write(leases, String::new()).await.is_ok() && self.has_rules().await {
            return Ok(());
        }
        self.write(leases, self.whole()).await
    }

    fn whole(&self) -> String {
        let table = format!("table inet {}", self.table);
        format!("add {table}\ndelete {table}\n{table} {{{}}}\n", self.contents)
    }

    /// The leases follow `script` in one transaction, so that no packet finds anything missing.
    async fn write(&self, leases: &mut Leases, mut script: String) -> Result<()> {
        let now = clock::now();
        let left = leases.values().map(|lease| lease.due(now).saturating_sub(now));
        let timed = left.enumerate().map(|(nth, left)| (format!("lease_{nth}"), left));
        for (name, left) in timed.chain([("watched".into(), WATCHED_FOR)]) {
            let set = format!("inet {} {name}", self.table);
            script += &format!("flush set {set}\n");
            if left > 0 {
                let timeout = format!("timeout {}s{}ms", left / SECOND, left % SECOND);
                script += &format!("add element {set} {{ ipv4 {timeout}, ipv6 {timeout} }}\n");
            }
        }
        let ports = format!("inet {} wireguard_ports", self.table);
        script += &format!("flush set {ports}\n");
        for port in leases.values().filter_map(|lease| lease.port) {
            script += &format!("add element {ports} {{ {port} }}\n");
        }
        run("nft", &["-f", "-"], &script).await.context("cannot write the tunnels' firewall")?;
        leases.values_mut().for_each(|lease| lease.until = lease.due(now));
        Ok(())
    }
}

fn contents(leases: &Leases, tunnels: &[(String, Rules)]) -> String {
    let [mut parts, mut leaving, mut arriving, mut ipsec, mut interfaces, mut wireguard] =
        [const { String::new() }; 6];
    for (nth, gate) in leases.keys().enumerate() {
        let own = || tunnels.iter().map(|(_, rules)| rules).filter(|rules| rules.gate == *gate);
        let outward = String::from_iter(own().map(|rules| &*rules.outward));
        let has_lapsed = format!("meta nfproto != @lease_{nth}");
        parts += &format!("set lease_{nth} {{ type nf_proto; flags timeout; }}\n");
        match gate {
            Gate::Ipsec => {
                let inward = String::from_iter(own().map(|rules| &*rules.inward));
                parts += &format!("chain ipsec_outward {{{SPARED_OUTWARD}{outward}}}\n");
                parts += &format!("chain ipsec_inward {{{SPARED_INWARD}{inward}}}\n");
                leaving += &format!("{has_lapsed} jump ipsec_outward\n");
                arriving += &format!("{has_lapsed} jump ipsec_inward\n");
                ipsec += "jump ipsec_outward\n";
            }
            Gate::WireGuard(name) => {
                for (rules, side) in [(&mut leaving, "oif"), (&mut arriving, "iif")] {
                    *rules += &format!("{side}name {name:?} {has_lapsed} counter drop\n");
                    *rules += &format!("{side}name {name:?} {side}group != {KEYED_GROUP} counter drop\n");
                }
                interfaces += &format!(", {name:?}");
                wireguard += &outward;
            }
        }
    }
    format!(
        r#"{HOOKS}{parts}
        set watched {{ type nf_proto; flags timeout; }}
        set wireguard_ports {{ type inet_service; }}
        chain inward {{
            {UNWATCHED_HANDSHAKES}
            {arriving}
        }}
        chain outward {{
            {leaving}
            rt ipsec exists accept
            oifname "ipsec0" accept
            {ipsec}
            oifname {{ "lo"{interfaces} }} accept
            icmpv6 type {{ nd-neighbor-solicit, nd-neighbor-advert }} accept
            {wireguard}
        }}
        "#
    )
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
