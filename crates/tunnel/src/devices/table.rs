//! The [firewall](super::firewall)'s table, in nftables' words.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::net::SocketAddr;
use std::time::Duration;

use ipnet::IpNet;

use super::rules::{FIRST_REQID, Flow, Gate, Rules};

/// The group of the WireGuard interfaces that an agent has keyed.
pub(super) const KEYED_GROUP: &str = "27490";

/// Address translation can move a packet into a tunnel's subnets or out of them, so it is judged on both sides.
/// One that the kernel has wrapped keeps its overlay as `iif`, and only before translation does its source show it to be ours.
const HOOKS: &str = "
    chain before_nat { type filter hook postrouting priority 0; policy accept; jump outward;
        iif != 0 fib saddr type local jump own; }
    chain after_nat { type filter hook postrouting priority 200; policy accept; jump outward; iif 0 jump own; }
    chain arriving { type filter hook prerouting priority -300; policy accept; jump inward; }
";
const NEIGHBOURS: &str = "icmpv6 type { nd-neighbor-solicit, nd-neighbor-advert }";
/// With ESP in the kernel, and in user space.
const BY_IPSEC: [&str; 2] = ["rt ipsec exists", r#"oifname "ipsec0""#];
const FROM_IPSEC: [&str; 2] = ["meta ipsec exists", r#"iifname "ipsec0""#];
/// WireGuard's initiations and responses.
const HANDSHAKE: &str = "@th,64,32 { 0x01000000, 0x02000000 } fib daddr type local";
/// What takes its source from no route: answers, and what the machine says on its own link.
const NEVER_TUNNELLED: &str = "
    icmp type != echo-request return
    icmpv6 type != echo-request return
    fib daddr type { broadcast, multicast } return
    ip6 daddr fe80::/10 return
    udp sport 68 udp dport 67 return
";

/// What changes from one writing of the table to the next.
pub(super) struct Moment<'a> {
    /// Since 1970.
    pub today: Duration,
    /// How long each device may go on passing traffic.
    pub leases: BTreeMap<&'a Gate, Duration>,
    /// How long handshakes may.
    pub watched: Duration,
    pub wireguard_ports: BTreeSet<u16>,
    /// The agent's node and peers.
    pub called: BTreeSet<SocketAddr>,
    pub needs_dns: bool,
    /// The ports of the machine's own connections from before the table, whose packets are no answers.
    pub dialled_from: BTreeSet<u16>,
    /// Those of the IPsec children that are up under a key in use.
    pub reqids: BTreeSet<u32>,
    pub barred: Vec<(&'a Gate, &'a Flow)>,
}

/// Replaces every rule and lease of the table. Its hooks stay, since a packet could pass between old ones and new.
pub(super) fn script(name: &str, tunnels: &[&Rules], moment: &Moment) -> String {
    let mut table = Table { today: moment.today, chains: BTreeMap::new(), leases: BTreeMap::new() };
    table.add("own", beneath_ipsec("oif", "saddr", "sport") + NEVER_TUNNELLED);
    let unless_dialled = if moment.dialled_from.is_empty() {
        String::new()
    } else {
        format!("tcp sport != {}", set(&moment.dialled_from))
    };
    table.add("own", format!("tcp flags & (syn | ack) != syn {unless_dialled} return"));
    if !moment.wireguard_ports.is_empty() {
        let ports = set(&moment.wireguard_ports);
        table.add("own", format!("udp sport {ports} return"));
        for lapsed in table.lease("watched".into(), moment.watched) {
            table.add("inward", format!("udp dport {ports} {HANDSHAKE} {lapsed} drop"));
        }
    }
    for (nth, (gate, &left)) in moment.leases.iter().enumerate() {
        table.gate(gate, format!("lease_{nth}"), left);
    }
    table.add("outward", format!("oifname \"lo\" accept\n{NEIGHBOURS} accept"));
    table.wireguard(tunnels);
    table.bar(&moment.barred);
    table.foreign_sessions(tunnels, &moment.reqids);
    BY_IPSEC.iter().for_each(|taken| table.add("outward", format!("{taken} accept")));
    table.ipsec(tunnels, moment);
    for gate in moment.leases.keys() {
        if let Gate::WireGuard(interface) = gate {
            table.add("outward", format!("oifname {interface:?} accept"));
        }
    }
    table.script(name)
}

struct Table {
    today: Duration,
    chains: BTreeMap<String, String>,
    leases: BTreeMap<String, Duration>,
}

impl Table {
    fn add(&mut self, chain: &str, rules: impl Display) {
        *self.chains.entry(chain.into()).or_default() += &format!("{rules}\n");
    }

    /// Returns the two signs that it has lapsed. Nobody can set the timer. But that stands still in a suspension, and
    /// starts again when saved rules are loaded, so the calendar ends it too.
    fn lease(&mut self, name: String, left: Duration) -> [String; 2] {
        let end = (self.today + left).as_secs() + 1;
        let signs = [format!("meta nfproto != @{name}"), format!("meta time > {end}")];
        self.leases.insert(name, left);
        signs
    }

    fn gate(&mut self, gate: &Gate, lease: String, left: Duration) {
        let signs = self.lease(lease, left);
        for (chain, side) in [("outward", "oif"), ("inward", "iif")] {
            match gate {
                Gate::Ipsec => {
                    signs.iter().for_each(|sign| self.add(chain, format!("{sign} jump ipsec_{chain}")))
                }
                Gate::WireGuard(interface) => {
                    for sign in signs.iter().chain([&format!("{side}group != {KEYED_GROUP}")]) {
                        self.add(chain, format!("{side}name {interface:?} {sign} drop"));
                    }
                }
            }
        }
    }

    /// What is bound for a WireGuard tunnel's subnet leaves by no other way, but a tunnel's that names it as closely.
    fn wireguard(&mut self, tunnels: &[&Rules]) {
        if tunnels.iter().all(|rules| rules.gate == Gate::Ipsec) {
            return;
        }
        let (mut ways_out, mut drops) = (Vec::new(), Vec::new());
        for (nth, rules) in tunnels.iter().enumerate() {
            for Flow { far, .. } in &rules.flows {
                let Gate::WireGuard(interface) = &rules.gate else {
                    ways_out.extend(BY_IPSEC.map(|taken| (&far[..], format!("{taken} return"))));
                    continue;
                };
                let chain = format!("tunnel_{nth}");
                self.add(&chain, closest_first("daddr", &[(&rules.except, "return")]) + "drop");
                ways_out.push((far, format!("oifname {interface:?} return")));
                drops.push((&far[..], format!("jump {chain}")));
            }
        }
        self.add("wireguard", closest_first("daddr", &[ways_out, drops].concat()));
        self.add("outward", "jump wireguard");
    }

    /// What IPsec carries of it counts as in clear.
    fn bar(&mut self, barred: &[(&Gate, &Flow)]) {
        for (nth, (gate, Flow { near, far, .. })) in barred.iter().enumerate() {
            for (way, side, here, there) in
                [("outward", "oif", "saddr", "daddr"), ("inward", "iif", "daddr", "saddr")]
            {
                if let Gate::WireGuard(interface) = gate {
                    self.add(way, closest_first(there, &[(far, format!("{side}name {interface:?} drop"))]));
                } else {
                    let chain = format!("barred_{nth}_{way}");
                    self.add(&chain, closest_first(there, &[(far, format!("jump ipsec_{way}"))]));
                    self.add(way, closest_first(here, &[(near, format!("jump {chain}"))]));
                }
            }
        }
    }

    /// What the kernel gives to a session that is no agent's counts as in clear. ESP in user space has no `reqid`.
    fn foreign_sessions(&mut self, tunnels: &[&Rules], live: &BTreeSet<u32>) {
        if tunnels.iter().all(|rules| rules.gate != Gate::Ipsec) {
            return;
        }
        // The file may choose one, and a session may be from before the agent gave any.
        let in_file = tunnels.iter().flat_map(|rules| &rules.flows).map(|flow| &flow.reqid);
        let others = BTreeSet::from_iter(in_file.chain(live).filter(|it| (1..FIRST_REQID).contains(it)));
        for (chain, way) in [("outward", "out"), ("inward", "in")] {
            let reqid = format!("ipsec {way} reqid");
            let unless =
                if others.is_empty() { String::new() } else { format!("{reqid} != {}", set(&others)) };
            self.add(chain, format!("{reqid} & {FIRST_REQID} == 0 {unless} jump ipsec_{chain}"));
        }
    }

    fn ipsec(&mut self, tunnels: &[&Rules], moment: &Moment) {
        self.add("outward", "jump ipsec_outward");
        self.add("ipsec_outward", beneath_ipsec("oif", "saddr", "sport"));
        self.add("ipsec_inward", beneath_ipsec("iif", "daddr", "dport"));
        for called in &moment.called {
            let spared = format!("tcp dport {} return", called.port());
            self.add("own", closest_first("daddr", &[(&[called.ip().to_canonical().into()], spared)]));
        }
        let ipsec = tunnels.iter().filter(|rules| rules.gate == Gate::Ipsec);
        let flows = ipsec.flat_map(|rules| rules.flows.iter().map(|flow| (flow, &rules.except)));
        let (mut afar, mut at_home) = (Vec::new(), Vec::new());
        for (nth, (Flow { near, far, .. }, except)) in flows.enumerate() {
            for (way, here, there, signs) in
                [("outward", "saddr", "daddr", BY_IPSEC), ("inward", "daddr", "saddr", FROM_IPSEC)]
            {
                let chain = format!("child_{nth}_{way}");
                self.add(
                    &chain,
                    closest_first(there, &signs.map(|sign| (&except[..], format!("{sign} return")))),
                );
                // The site's own subnets may lie inside a far one, as they do in 0.0.0.0/0.
                self.add(&chain, closest_first(there, &[(far, "drop"), (near, "return")]));
                self.add(&format!("ipsec_{way}"), closest_first(here, &[(near, format!("jump {chain}"))]));
            }
            // The machine's own packets have a source in `near` only by strongSwan's route, which goes with it.
            let chain = format!("child_{nth}_own");
            afar.push((&far[..], format!("jump {chain}")));
            // Any other part of `near` may lie beyond another tunnel, as at a hub.
            let inside = near.iter().filter(|near| far.iter().any(|far| far.contains(*near)));
            at_home.extend(inside.map(|near| (std::slice::from_ref(near), "return".to_owned())));
            self.add(&chain, closest_first("daddr", &[(except, "return")]));
            if moment.needs_dns && far.iter().any(|far| far.prefix_len() == 0) {
                self.add(&chain, "meta l4proto { tcp, udp } th dport 53 return");
            }
            self.add(&chain, "drop");
        }
        self.add("own", closest_first("daddr", &[afar, at_home].concat()));
    }

    /// Elements are given with their set, since `add element` first reads those of every table on the machine.
    fn script(&self, name: &str) -> String {
        let [mut emptied, mut contents] = [const { String::new() }; 2];
        for (lease, left) in &self.leases {
            let head = format!("set {lease} {{ type nf_proto; flags timeout;");
            emptied += &format!("table inet {name} {{ {head} }}; }}\nflush set inet {name} {lease}\n");
            if !left.is_zero() {
                let timeout = format!("timeout {}s{}ms", left.as_secs(), left.subsec_millis());
                contents += &format!("{head} elements = {{ ipv4 {timeout}, ipv6 {timeout} }}; }}\n");
            }
        }
        contents.extend(self.chains.iter().map(|(chain, rules)| format!("chain {chain} {{\n{rules}}}\n")));
        format!(
            "add table inet {name}\nflush table inet {name}\n{emptied}table inet {name} {{\n{contents}{HOOKS}}}\n"
        )
    }
}

/// What IPsec itself needs.
fn beneath_ipsec(side: &str, address: &str, port: &str) -> String {
    format!(
        r#"{side}name "lo" return
        fib {address} type local meta l4proto esp return
        fib {address} type local udp {port} {{ 500, 4500 }} return
        {NEIGHBOURS} return"#
    )
}

fn set(elements: &BTreeSet<impl ToString>) -> String {
    format!("{{ {} }}", Vec::from_iter(elements.iter().map(ToString::to_string)).join(", "))
}

fn family(subnet: &IpNet) -> &'static str {
    if subnet.addr().is_ipv4() { "ip" } else { "ip6" }
}

/// Rules that try the smallest subnets first, and those of one size in the order given.
fn closest_first(field: &str, cases: &[(&[IpNet], impl Display)]) -> String {
    let mut rules = BTreeMap::<_, BTreeSet<&IpNet>>::new();
    for (nth, (subnets, _)) in cases.iter().enumerate() {
        for subnet in *subnets {
            rules.entry((Reverse(subnet.prefix_len()), nth, family(subnet))).or_default().insert(subnet);
        }
    }
    rules
        .iter()
        .map(|((_, nth, family), subnets)| format!("{family} {field} {} {}\n", set(subnets), cases[*nth].1))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::super::rules::subnets;
    use super::*;

    fn of(near: &[&str], far: &[&str]) -> String {
        let [near, far] = [near, far].map(|texts| subnets(texts.iter().copied()).unwrap());
        closest_first("daddr", &[(&far, "drop"), (&near, "return")])
    }

    #[test]
    fn a_site_inside_the_far_subnet_is_spared_and_one_around_it_is_not() {
        assert_eq!(
            of(&["10.1.0.0/16"], &["0.0.0.0/0"]),
            "ip daddr { 10.1.0.0/16 } return\nip daddr { 0.0.0.0/0 } drop\n"
        );
        assert_eq!(
            of(&["10.0.0.0/8", "fd02::1"], &["10.2.0.0/16", "fd02::1"]),
            "ip6 daddr { fd02::1/128 } drop\nip6 daddr { fd02::1/128 } return\n\
             ip daddr { 10.2.0.0/16 } drop\nip daddr { 10.0.0.0/8 } return\n"
        );
    }
}
