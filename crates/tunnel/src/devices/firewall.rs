//! An nftables table that drops the traffic of IPsec tunnels which is about to leave in clear.
//!
//! strongSwan's own policies end with it, and at each reload. The table outlives it, and the agent too.

use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;
use tracing::warn;

use super::run;

/// A reload of the machine's own rules removes every table.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Address translation can move a packet into a tunnel's subnets or out of them, so it is judged on both sides.
const CHAINS: &str = r#"
    chain before_nat { type filter hook postrouting priority 0; jump guard; }
    chain after_nat { type filter hook postrouting priority 200; jump guard; }
    chain guard {
        rt ipsec exists accept
        oifname { "lo", "ipsec0" } accept
        fib saddr type local meta l4proto esp accept
        fib saddr type local udp sport { 500, 4500 } accept
        icmpv6 type { nd-neighbor-solicit, nd-neighbor-advert } accept
"#;

#[derive(Clone, Copy)]
struct Subnet {
    address: IpAddr,
    bits: u8,
}

impl Subnet {
    fn parse(text: &str) -> Result<Self> {
        let (address, bits) =
            text.split_once('/').map_or((text, None), |(address, bits)| (address, Some(bits)));
        let address: IpAddr = address.parse()?;
        let most = if address.is_ipv4() { 32 } else { 128 };
        let bits = bits.map_or(Ok(most), str::parse)?;
        ensure!(bits <= most, "the prefix is too long");
        Ok(Self { address, bits })
    }

    fn family(self) -> &'static str {
        if self.address.is_ipv4() { "ip" } else { "ip6" }
    }
}

impl std::fmt::Display for Subnet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}/{}", self.address, self.bits)
    }
}

/// The rules for one child's selectors.
pub(super) fn rules<'a>(
    local: impl Iterator<Item = &'a str>,
    remote: impl Iterator<Item = &'a str>,
) -> Result<String> {
    let parse = |text: &str| {
        Subnet::parse(text).with_context(|| {
            format!("{text:?} is no plain subnet. For ports or ranges, set `firewall = false` and write your own rules")
        })
    };
    let local: Vec<Subnet> = local.map(parse).collect::<Result<_>>()?;
    let mut rules = String::new();
    for to in remote.map(parse) {
        let (to, mut spared) = (to?, String::new());
        let (ip, sources) = (to.family(), local.iter().filter(|from| from.family() == to.family()));
        // The site's own subnets may lie inside the far one, as they do in 0.0.0.0/0.
        spared.extend(
            sources.clone().filter(|own| own.bits > to.bits).map(|own| format!("{ip} daddr != {own} ")),
        );
        rules.extend(sources.map(|from| format!("{ip} saddr {from} {ip} daddr {to} {spared}counter drop\n")));
    }
    Ok(rules)
}

pub(crate) struct Firewall {
    table: String,
    rules: String,
}

impl Firewall {
    /// Replaces what the last run of this agent left. With no rules, that is only removed.
    pub async fn raise(agent: &str, rules: String) -> Result<Option<Self>> {
        let table =
            format!("keybraid_{}", agent.replace(|letter: char| !letter.is_ascii_alphanumeric(), "_"));
        if rules.is_empty() {
            // There may be no such table, or no `nft` at all.
            let _ = run("nft", &["delete", "table", "inet", &table], "").await;
            return Ok(None);
        }
        let firewall = Self { table, rules };
        firewall.write().await.context("cannot keep IPsec traffic from leaving in clear")?;
        Ok(Some(firewall))
    }

    pub async fn keep_up(self) {
        loop {
            sleep(LOOK_EVERY).await;
            if run("nft", &["list", "chain", "inet", &self.table, "before_nat"], "").await.is_err()
                && let Err(cause) = self.write().await
            {
                warn!("cannot restore the firewall: {cause:#}");
            }
        }
    }

    /// In one transaction, so that no packet finds it missing.
    async fn write(&self) -> Result<()> {
        let Self { table, rules } = self;
        let table = format!("table inet {table}");
        run("nft", &["-f", "-"], &format!("add {table}\ndelete {table}\n{table} {{{CHAINS}{rules}}}\n}}\n"))
            .await
            .map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(local: &[&str], remote: &[&str]) -> Result<String> {
        rules(local.iter().copied(), remote.iter().copied())
    }

    #[test]
    fn a_site_inside_the_far_subnet_is_spared_and_one_around_it_is_not() {
        assert_eq!(
            of(&["10.1.0.0/16"], &["0.0.0.0/0"]).unwrap(),
            "ip saddr 10.1.0.0/16 ip daddr 0.0.0.0/0 ip daddr != 10.1.0.0/16 counter drop\n"
        );
        assert_eq!(
            of(&["10.0.0.0/8", "fd01::/64"], &["10.2.0.0/16", "fd02::1"]).unwrap(),
            "ip saddr 10.0.0.0/8 ip daddr 10.2.0.0/16 counter drop\n\
             ip6 saddr fd01::/64 ip6 daddr fd02::1/128 counter drop\n"
        );
    }

    #[test]
    fn only_plain_subnets_reach_the_rules() {
        for text in
            ["10.0.0.0/8[tcp/80]", "10.0.0.1-10.0.0.9", "10.0.0.0/33", "10.0.0.0/8; flush ruleset", ""]
        {
            assert!(of(&["10.1.0.0/16"], &[text]).is_err(), "{text}");
        }
    }
}
