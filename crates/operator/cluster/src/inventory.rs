//! `inventory.json`: what the operator knows about a network beyond what its nodes are told.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use anyhow::{Context, Result, ensure};
use keybraid_config::{Fingerprint, MapNode, NetworkMap};
use keybraid_core::{MachineId, Side};
use keybraid_model::Hosts;
use keybraid_tls::{Identity, Roles, ServerName};
use serde::{Deserialize, Serialize};

use crate::Layout;
use crate::files;
use crate::lookup::Lookup;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Inventory {
    /// Of the network file that the directory was made from.
    pub network_sha256: String,
    pub placement: Placement,
    /// By host, the ports given out so far.
    pub ports: BTreeMap<String, Vec<u16>>,
    /// In the order of the map's nodes.
    pub nodes: Vec<NodeRecord>,
    /// By host, the link simulator's URL.
    pub simulators: BTreeMap<String, String>,
    /// What a new simulator's settings start from.
    pub simulation: keybraid_links::Config,
    /// How long new certificates last.
    pub valid_days: u32,
    /// The CA has changed since certificates were last all renewed.
    pub renewal_due: bool,
    /// Signing requests for an outside CA are for RSA keys.
    #[serde(default)]
    pub rsa_requests: bool,
    /// By host, every certificate that the link simulator's present machine has had.
    #[serde(default)]
    pub simulator_certificates: BTreeMap<String, Vec<Fingerprint>>,
    /// The keys of the CAs that stay trusted when the one that issues changes.
    #[serde(default)]
    pub lasting_cas: BTreeSet<Fingerprint>,
    /// What each of those may certify, once it does not issue.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub lasting_roles: BTreeMap<Fingerprint, Roles>,
    /// By its key, the certificate of each operator who has used a copy of the directory or been certified by one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub operators: BTreeMap<Fingerprint, String>,
    /// The applications that were revoked because a network file left them out. Only those can a file bring back.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub left_out: BTreeSet<String>,
    /// What a command has limited or retired. A network file leaves it so until it says the same.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub set_by_command: BTreeSet<String>,
    /// It is from a release that may have kept no such list, and no network file has agreed with it since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub commands_are_unknown: bool,
    #[serde(default)]
    pub auditors: BTreeSet<String>,
    #[serde(default)]
    pub keys: KeyRecord,
}

/// The keys that people and applications have had certificates for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct KeyRecord {
    /// By name, how each key's ID begins, and how often the name had been revoked when it got that key.
    /// If several are not revoked, the latest is also listed by its whole ID. After a race, each side's is.
    pub applications: BTreeMap<String, BTreeMap<String, u32>>,
    /// By name, oldest first.
    pub auditors: BTreeMap<String, Vec<Fingerprint>>,
    /// By an operator's key, the one that it took the place of under the same name.
    pub operators: BTreeMap<Fingerprint, Fingerprint>,
    /// Operators' keys that one copy of the directory has replaced, and that another had too.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub shared: BTreeSet<Fingerprint>,
    /// By name, when each application was last revoked.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub revoked_unix_s: BTreeMap<String, i64>,
    /// By name, the highest count of revocations that was undone. Keys may have been issued under any count up to it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub undone: BTreeMap<String, u32>,
}

/// Which machines the processes run on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// This one, on free loopback ports.
    #[default]
    Loopback,
    /// Each node's `host`.
    Hosts {
        /// Each host's processes take ports from here up.
        base_port: u16,
        /// Where metrics and health checks listen. They ask for no certificate.
        monitor_ip: IpAddr,
        /// Simulated links are spread over these. If there are none, each is on its first end's host.
        simulator_hosts: Vec<String>,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeRecord {
    #[serde(flatten)]
    pub first: MachineRecord,
    pub relay_only: bool,
    /// It retired with every key that it had issued finished, so what others still hold of its stock is nobody's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub left_no_keys: bool,
    /// The witnesses that were last chosen for it. Any other list in its settings is the operator's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chosen_witnesses: Option<Vec<keybraid_core::NodeId>>,
    /// Sets its mask apart from that of any other node with its number. One from release 0.3.0 or before has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mask_salt: Option<String>,
    /// The longest `key_lifetime_s` that it is known to have had, if that may exceed the one in its settings.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub past_lifetime_s: Option<u64>,
    /// It has not answered since release 0.4.0, under which it may have been given any `key_lifetime_s` by hand.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_lifetime_unknown: bool,
    /// Of its latest standby. The map says whether it still has that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby: Option<MachineRecord>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MachineRecord {
    pub host: String,
    /// How many machines it has been before this one.
    pub replacements: u32,
    /// Every certificate that the present one has had.
    pub certificates: Vec<Fingerprint>,
    /// That list names their keys. This tells apart those of one key.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub fingerprints: BTreeSet<Fingerprint>,
    /// The keys that it may have been given by changes that lost a race.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub raced: BTreeSet<Fingerprint>,
}

impl MachineRecord {
    /// Every key that the present machine may hold.
    pub fn keys(&self) -> impl Iterator<Item = &Fingerprint> {
        self.certificates.iter().chain(&self.raced)
    }

    pub fn has_had(&self, certificate: &Identity) -> bool {
        certificate.certificate().is_among(&self.certificates.iter().cloned().collect())
    }

    /// Whether the certificate that the machine shows was put there after `ours`, which its bundle has.
    pub fn was_renewed_in_place(&self, shown: &Identity, ours: &Identity) -> bool {
        let began = |it: &Identity| it.certificate().not_before_unix_s;
        let is_new = match shown.key_id == ours.key_id {
            true => shown.not_after_unix_s > ours.not_after_unix_s || began(shown) >= began(ours),
            false => !self.has_had(shown),
        };
        is_new && self.has_had(ours) && !self.fingerprints.contains(&shown.fingerprint)
    }
}

impl Inventory {
    pub fn read(layout: &Layout) -> Result<Self> {
        layout.require_provisioned()?;
        let inventory: Self = files::read_json(&layout.inventory())?;
        inventory.check(layout).with_context(|| layout.inventory().display().to_string())?;
        Ok(inventory)
    }

    /// It may lack all that concerns applications, which is most of a large one.
    pub fn of_machines(layout: &Layout) -> Result<Self> {
        Lookup::open(layout).map_or_else(|| Self::read(layout), |lookup| Ok(lookup.inventory))
    }

    pub fn to_text(&self) -> Result<String> {
        Ok(serde_json::to_string_pretty(self)? + "\n")
    }

    /// Checks that each of the map's machines has a record.
    pub fn check_covers(&self, map: &NetworkMap) -> Result<()> {
        let (known, listed) = (self.nodes.len(), map.nodes.len());
        ensure!(known == listed, "inventory.json has {known} nodes but map.json has {listed}");
        for (node, record) in map.nodes.iter().zip(&self.nodes) {
            let is_known = node.standby.is_none() || record.standby.is_some();
            ensure!(is_known, "map.json gives {:?} a standby that inventory.json lacks", node.name);
        }
        Ok(())
    }

    /// A second machine must have a record.
    pub fn machine(&self, machine: MachineId) -> &MachineRecord {
        let node = &self.nodes[machine.node.index()];
        match machine.side {
            Side::First => &node.first,
            Side::Second => node.standby.as_ref().expect("checked when the directory was read"),
        }
    }

    pub fn machine_mut(&mut self, machine: MachineId) -> &mut MachineRecord {
        let node = &mut self.nodes[machine.node.index()];
        match machine.side {
            Side::First => &mut node.first,
            Side::Second => node.standby.get_or_insert_default(),
        }
    }

    fn check(&self, layout: &Layout) -> Result<()> {
        ensure!(self.valid_days > 0, "`valid_days` must be at least 1");
        let mut machines = self.nodes.iter().flat_map(|node| [&node.first].into_iter().chain(&node.standby));
        machines.try_for_each(|machine| check_host(&machine.host))?;
        self.simulators.keys().try_for_each(|host| {
            let config = layout.simulator(host).config();
            ensure!(
                config.exists(),
                "it lists a link simulator on {host:?}, but there is no {}",
                config.display()
            );
            Ok(())
        })
    }
}

/// As the map's URLs have them. Under [`Placement::Loopback`], each process stands for a machine of its own.
pub(crate) fn hosts_of(node: &MapNode) -> Hosts {
    [Side::First, Side::Second].map(|side| {
        let (host, _port) = node.url_of(side)?.strip_prefix("https://")?.rsplit_once(':')?;
        (host != LOCALHOST).then(|| host.into())
    })
}

pub(crate) fn check_host(host: &str) -> Result<()> {
    ensure!(ServerName::try_from(host).is_ok(), "{host:?} is not a DNS name or an IP address");
    Ok(())
}

/// The one host of [`Placement::Loopback`].
pub(crate) const LOCALHOST: &str = "localhost";

impl Placement {
    /// A host that is a loopback address listens only there, so several can share a machine's ports.
    pub(crate) fn listen_ip(&self, host: &str) -> IpAddr {
        match (self, host.parse::<IpAddr>()) {
            (Self::Loopback, _) => Ipv4Addr::LOCALHOST.into(),
            (_, Ok(ip)) if ip.is_loopback() => ip,
            (_, Ok(IpAddr::V4(_))) => Ipv4Addr::UNSPECIFIED.into(),
            // A name may stand for addresses of either family, and this listens on both.
            _ => Ipv6Addr::UNSPECIFIED.into(),
        }
    }

    pub(crate) fn monitor_ip(&self, host: &str) -> IpAddr {
        let own = self.listen_ip(host);
        match *self {
            Self::Hosts { monitor_ip, .. } if !(own.is_loopback() && monitor_ip.is_loopback()) => monitor_ip,
            _ => own,
        }
    }

    /// What our own processes dial. On loopback it needs no name look-up.
    pub(crate) fn dial_address(&self, host: &str, port: u16) -> String {
        address(if *self == Self::Loopback { "127.0.0.1" } else { host }, port)
    }

    /// The names in a server's certificate.
    pub(crate) fn server_names<'a>(&self, host: &'a str) -> Vec<&'a str> {
        if *self == Self::Loopback { vec![host, "127.0.0.1"] } else { vec![host] }
    }
}

pub(crate) fn address(host: &str, port: u16) -> String {
    if is_ipv6(host) { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

fn is_ipv6(host: &str) -> bool {
    host.parse::<Ipv6Addr>().is_ok()
}
