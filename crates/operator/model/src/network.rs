//! The network file: nodes, their applications, and links.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::num::NonZeroU32;
use std::path::Path;

use keybraid_core::{Grade, LinkEnds, LinkSpec, NodeId, Priority, Topology};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::builtin::Kind;
use crate::device::Device;
use crate::guarantees::WantedRate;
use crate::names::{check_name, normal_name};
use crate::source::{FileError, Mistake, Source, each, exactly_two, in_range, require};
use crate::write::{is_default, write_key, write_list};

/// Keeps a link's bytes per second within 32 bits.
const MAX_KBPS: f64 = 10_000_000.0;
/// By default, no key is kept in a reserve for longer.
const MAX_BURST_S: f64 = 86_400.0;
/// A fibre that was cut would raise no alarm for hours.
pub const MIXED_BURSTS: &str = "these nodes already have a link, and all its devices need the same `burst_s`";

/// A node's [`NodeId`] is its index in `nodes`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Network {
    pub name: String,
    pub nodes: Vec<Node>,
    pub links: Vec<Link>,
    pub guarantees: Vec<WantedRate>,
    /// How many of `operators` must sign each change, if more than one.
    pub approvals: Option<usize>,
    /// By name, the SHA-256 of each one's public key.
    pub operators: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    #[serde(default, deserialize_with = "exactly_two")]
    pub at_km: [f64; 2],
    #[serde(default, skip_serializing_if = "is_default")]
    pub relay_only: bool,
    /// The name or address of the node's own machine.
    pub host: Option<String>,
    /// It has a second machine. In a file, `standby_host` implies this. Its pairs then keep rekeying when a machine
    /// fails: none of 492,000 rekeys was missed as 48 sites each lost one. It is off since it takes a second machine,
    /// and 3.4 cores for Tidewater in place of 1.8. Turn it on where a site must not stop. See
    /// `journal/decisions/standby-machines.md`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub standby: bool,
    pub standby_host: Option<String>,
    /// The name or address of a load balancer in front of its machines.
    pub balancer_host: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub apps: Vec<App>,
}

/// In a file, either a table or just the name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct App {
    /// Its SAE ID.
    pub name: String,
    #[serde(default, skip_serializing_if = "is_default", deserialize_with = "Priority::of_application")]
    pub priority: Priority,
    #[serde(default, skip_serializing_if = "is_default")]
    pub shielded: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub refuse_single_path: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub accept_single_path: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub short_keys: bool,
    pub max_bits_per_s: Option<NonZeroU32>,
    /// The only applications it may pair with. `None` allows all.
    pub peers: Option<Vec<String>>,
    /// The node that takes it over if its own is lost.
    pub recovery: Option<String>,
    /// If it is another operator's, the peer of its node's gateway that it lives behind.
    pub behind: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub version_4_ids: bool,
}

/// `N` is how nodes are named: by number, or in a file by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link<N = NodeId> {
    /// In the file's order.
    #[serde(deserialize_with = "exactly_two", bound(deserialize = "N: Deserialize<'de>"))]
    pub ends: [N; 2],
    pub kbps: f64,
    #[serde(default)]
    pub swing: f64,
    /// The seconds between its bursts, if they are rare, as a satellite's passes are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub burst_s: Option<f64>,
    /// Real equipment. Without it, the link is simulated.
    pub device: Option<Device>,
    /// A file may join two nodes several times. They then have one link, with the sum of these
    /// rates, fed by the devices of each. Empty if they are joined once.
    #[serde(skip, default = "Vec::new")]
    pub parts: Vec<Link>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NetworkFile {
    #[serde(default)]
    name: String,
    node: Vec<Node>,
    #[serde(default)]
    link: Vec<Link<String>>,
    #[serde(default)]
    guarantee: Vec<WantedRate>,
    approvals: Option<usize>,
    #[serde(default)]
    operators: BTreeMap<String, String>,
}

impl Network {
    /// Loads a file, or the built-in `tidewater`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        Self::from_source(&Source::open(path.as_ref(), Kind::Network, None)?)
    }

    /// Parses `text` as if it were the file at `path`.
    pub fn parse(text: &str, path: impl AsRef<Path>) -> Result<Self, FileError> {
        Self::from_source(&Source::new(path.as_ref(), text))
    }

    pub(crate) fn from_source(source: &Source) -> Result<Self, FileError> {
        source.parse::<NetworkFile>()?.resolve(source.folder()).map_err(|mistake| source.locate(mistake))
    }

    pub fn to_toml(&self) -> String {
        let mut text = String::new();
        write_key(&mut text, "name", &self.name);
        if let Some(approvals) = self.approvals {
            write_key(&mut text, "approvals", approvals);
            write_key(&mut text, "operators", &self.operators);
        }
        write_list(&mut text, "node", &self.nodes);
        let named = |link: &Link| link.clone().with_ends(self.link_names(link));
        write_list(&mut text, "link", self.links.iter().flat_map(Link::parts).map(named));
        if !self.guarantees.is_empty() {
            write_list(&mut text, "guarantee", &self.guarantees);
        }
        text
    }

    /// Gives a standby to every node that is not `relay_only`, or an arbiter: one with no links and no applications.
    pub fn add_standbys(&mut self) {
        let topology = self.topology();
        for (node, id) in self.nodes.iter_mut().zip((0..=u16::MAX).map(NodeId)) {
            let is_arbiter = topology.neighbours(id).is_empty() && node.apps.is_empty();
            node.standby |= !node.relay_only && !is_arbiter;
        }
    }

    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id.index()]
    }

    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u16).map(NodeId)
    }

    /// A linear search.
    pub fn node_id(&self, name: &str) -> Option<NodeId> {
        self.node_ids().find(|id| self.node(*id).name == name)
    }

    /// A linear search, in either order. [`Topology::link_index`] gives the same index faster.
    pub fn link_index(&self, a: NodeId, b: NodeId) -> Option<usize> {
        self.links.iter().position(|link| link.link_ends() == LinkEnds::new(a, b))
    }

    pub fn link_names(&self, link: &Link) -> [&str; 2] {
        link.ends.map(|end| self.node(end).name.as_str())
    }

    pub fn distance_km(&self, a: NodeId, b: NodeId) -> f64 {
        let (a, b) = (self.node(a).at_km, self.node(b).at_km);
        (a[0] - b[0]).hypot(a[1] - b[1])
    }

    /// Links keep their indices, and no node is drained.
    pub fn topology(&self) -> Topology {
        Topology::new(self.links.iter().map(Link::spec).collect(), BTreeSet::new())
    }
}

impl App {
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), ..Self::default() }
    }

    pub fn grade(&self) -> Grade {
        Grade { priority: self.priority, shielded: self.shielded }
    }
}

impl Serialize for App {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if *self == Self::named(&self.name) {
            serializer.serialize_str(&self.name)
        } else {
            Self::serialize(self, serializer)
        }
    }
}

// An untagged enum would lose the cause and the line of a mistake inside the table.
impl<'de> Deserialize<'de> for App {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct NameOrTable;

        impl<'de> de::Visitor<'de> for NameOrTable {
            type Value = App;

            fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.write_str("an application's name, or a table with `name`")
            }

            fn visit_str<E>(self, name: &str) -> Result<App, E> {
                Ok(App::named(name))
            }

            fn visit_map<M: de::MapAccess<'de>>(self, table: M) -> Result<App, M::Error> {
                App::deserialize(de::value::MapAccessDeserializer::new(table))
            }
        }

        deserializer.deserialize_any(NameOrTable)
    }
}

impl<N> Link<N> {
    fn with_ends<M>(self, ends: [M; 2]) -> Link<M> {
        let Self { kbps, swing, burst_s, device, parts, .. } = self;
        Link { ends, kbps, swing, burst_s, device, parts }
    }

    /// Checks `kbps`, `swing` and `burst_s` as a file's are.
    pub fn check(&self) -> Result<(), String> {
        self.check_rate().map_err(|mistake| mistake.cause)
    }

    fn check_rate(&self) -> Result<(), Mistake> {
        in_range("kbps", self.kbps, 0.001..=MAX_KBPS)?;
        self.burst_s.map_or(Ok(()), |burst_s| in_range("burst_s", burst_s, 10.0..=MAX_BURST_S))?;
        in_range("swing", self.swing, 0.0..=1.0)
    }

    pub fn bits_per_s(&self) -> f64 {
        self.kbps * 1000.0
    }
}

impl Link {
    pub fn simulated(a: NodeId, b: NodeId, kbps: f64, swing: f64) -> Self {
        Self { ends: [a, b], kbps, swing, burst_s: None, device: None, parts: Vec::new() }
    }

    /// One for each pair of devices.
    pub fn parts(&self) -> &[Self] {
        if self.parts.is_empty() { std::slice::from_ref(self) } else { &self.parts }
    }

    fn add_part(&mut self, part: Self) -> Result<(), Mistake> {
        require(self.device.is_some() == part.device.is_some(), "ends", || {
            "these nodes already have a link, and real and simulated key cannot be mixed".into()
        })?;
        require(self.burst_s == part.burst_s, "burst_s", || MIXED_BURSTS.into())?;
        if self.parts.is_empty() {
            self.parts.push(self.clone());
        }
        self.kbps += part.kbps;
        self.parts.push(part);
        self.check_rate()
    }

    pub fn link_ends(&self) -> LinkEnds {
        LinkEnds::new(self.ends[0], self.ends[1])
    }

    pub fn spec(&self) -> LinkSpec {
        LinkSpec {
            ends: self.link_ends(),
            bytes_per_s: (self.bits_per_s() / 8.0).round().max(1.0) as u32,
            burst_s: self.burst_s.unwrap_or(0.0).round() as u32,
            generation: 0,
        }
    }
}

/// Finds nodes by name in constant time, so that loading stays linear.
pub(crate) struct Names(HashMap<String, NodeId>);

impl Names {
    pub fn of(nodes: &[Node]) -> Self {
        Self(nodes.iter().zip(0..).map(|(node, id)| (normal_name(&node.name), NodeId(id))).collect())
    }

    pub fn id(&self, key: &'static str, name: &str) -> Result<NodeId, Mistake> {
        let id = self.0.get(&normal_name(name)).copied();
        id.ok_or_else(|| Mistake::at(key, format!("there is no node named {name:?}")))
    }
}

impl NetworkFile {
    fn resolve(mut self, folder: &Path) -> Result<Network, Mistake> {
        self.node.iter_mut().for_each(|node| node.standby |= node.standby_host.is_some());
        let most = usize::from(NodeId::MAX) + 1;
        require((1..=most).contains(&self.node.len()), "node", || {
            format!("a network has 1 to {most} nodes, not {}", self.node.len())
        })?;
        let (mut node_names, mut app_names) = (HashMap::new(), HashMap::new());
        each("node", &self.node, |node| {
            claim_name(&node.name, "node", &mut node_names)?;
            node.at_km.iter().try_for_each(|km| in_range("at_km", *km, -1e6..=1e6))?;
            for (key, host) in [
                ("host", &node.host),
                ("standby_host", &node.standby_host),
                ("balancer_host", &node.balancer_host),
            ] {
                require(host.as_ref().is_none_or(|host| is_host(host)), key, || {
                    format!("`{key}` must be a DNS name or an IP address, without a port")
                })?;
            }
            require(!node.relay_only || node.apps.is_empty(), "apps", || {
                format!("{:?} is `relay_only`, so it cannot have applications", node.name)
            })?;
            each("apps", &node.apps, |app| claim_name(&app.name, "application", &mut app_names))
        })?;
        each("node", &self.node, |node| {
            each("apps", &node.apps, |app| {
                let unknown = app
                    .peers
                    .iter()
                    .flatten()
                    .find(|peer| app_names.get(&normal_name(peer)) != Some(&peer.as_str()));
                let mistake = |peer| Mistake::at("peers", format!("there is no application named {peer:?}"));
                unknown.map(mistake).map_or(Ok(()), Err)
            })
        })?;
        let mut pairs = BTreeSet::new();
        let guarantees = each("guarantee", self.guarantee, |wanted| {
            let known = |key, name: &str| {
                let found = app_names.get(&normal_name(name)).map(|known| known.to_string());
                found.ok_or_else(|| Mistake::at(key, format!("there is no application named {name:?}")))
            };
            let (master, slave) = (known("master", &wanted.master)?, known("slave", &wanted.slave)?);
            require(master != slave, "slave", || "a guarantee is for two applications".into())?;
            require(pairs.insert([master.clone(), slave.clone()]), "master", || {
                format!("{master:?} already has a guarantee to {slave:?}")
            })?;
            Ok(WantedRate { master, slave, ..wanted })
        })?;

        let (names, mut places, mut links) = (Names::of(&self.node), HashMap::new(), Vec::<Link>::new());
        each("link", self.link, |mut link| {
            let [a, b] = &link.ends;
            let ends = [names.id("ends", a)?, names.id("ends", b)?];
            require(a != b, "ends", || format!("a link cannot join {a:?} to itself"))?;
            link.check_rate()?;
            if let Some(device) = &mut link.device {
                device.resolve(folder).map_err(|mistake| mistake.under("device"))?;
            }
            let link = link.with_ends(ends);
            let place = *places.entry(link.link_ends()).or_insert(links.len());
            match links.get_mut(place) {
                Some(first) => first.add_part(link)?,
                None => links.push(link),
            }
            Ok(())
        })?;
        let (approvals, operators) = (check_approvals(self.approvals, &self.operators)?, self.operators);
        Ok(Network { name: self.name, nodes: self.node, links, guarantees, approvals, operators })
    }
}

fn check_approvals(
    needed: Option<usize>,
    operators: &BTreeMap<String, String>,
) -> Result<Option<usize>, Mistake> {
    require(needed != Some(0), "approvals", || "a change needs at least one operator".into())?;
    let Some(needed @ 2..) = needed else {
        return require(operators.is_empty(), "operators", || "this needs `approvals = 2`".into())
            .map(|()| None);
    };
    for (name, key) in operators {
        let is_digest = key.len() == 64 && key.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
        require(is_digest, "operators", || {
            format!("the key of {name:?} must be 64 hex digits, in lower case")
        })?;
    }
    require(BTreeSet::from_iter(operators.values()).len() > needed, "approvals", || {
        format!(
            "this needs more than {needed} `operators` with keys of their own, so that one key can be lost"
        )
    })?;
    Ok(Some(needed))
}

/// `taken` has each name by its normal form.
fn claim_name<'a>(name: &'a str, what: &str, taken: &mut HashMap<String, &'a str>) -> Result<(), Mistake> {
    check_name(name).map_err(|cause| Mistake::at("name", cause))?;
    let other = taken.insert(normal_name(name), name);
    require(other.is_none(), "name", || {
        format!("another {what} is already named {:?}", other.unwrap_or(name))
    })
}

fn is_host(host: &str) -> bool {
    let is_dns = host.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
    host.parse::<std::net::IpAddr>().is_ok()
        || is_dns && host.starts_with(|c: char| c.is_ascii_alphanumeric())
}
