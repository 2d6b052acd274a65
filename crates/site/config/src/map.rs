//! `map.json`: every node and link. It is JSON because each node reads it at every start.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use keybraid_core::{Guarantee, Guarantees, LinkEnds, LinkSpec, MachineId, NodeId, Side, Topology};
use keybraid_tls::Trust;
use serde::{Deserialize, Serialize};

use super::approvals::Approvals;
use super::formats::Formats;
use super::text::{Fingerprint, is_default, parse_known, without_bom};
use super::withdrawn::Withdrawn;

/// A node's first machine has the node's name, and its second has that name with this ending.
pub const STANDBY_SUFFIX: &str = ".standby";
/// That of the operator's whole directory. It is kept in the map, since every release refuses to rewrite a map
/// with a member that it does not know. Format 2 keeps out the commands that signed no heads, and knew no deltas.
pub const MAP_FORMAT: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NetworkMap {
    /// 0 if it is from before [`MAP_FORMAT`], or was written by hand. Nodes do not use this.
    #[serde(default, skip_serializing_if = "is_default")]
    pub format: u32,
    /// The directory had an earlier format, and some machine has yet to be seen with this one. Until then an earlier
    /// release's command could give that machine an edition with no head.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_upgrading: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub formats: Formats,
    /// The formats of the release whose `finalise` last raised those. A running machine takes no rise without it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub finalised_by: Option<Formats>,
    pub name: String,
    /// A node's place in this list is its [`NodeId`], so nodes are appended and never removed.
    pub nodes: Vec<MapNode>,
    pub links: Vec<MapLink>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub guarantees: Vec<Guarantee>,
    /// Certificates of any role that are no longer accepted.
    #[serde(default, skip_serializing_if = "is_default")]
    pub revoked_certs: BTreeSet<Fingerprint>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub withdrawn: Withdrawn,
    /// The only keys that are accepted of an auditor who was revoked, and has been added again.
    #[serde(default, skip_serializing_if = "is_default")]
    pub only_auditor_keys: BTreeMap<String, BTreeSet<Fingerprint>>,
    /// With it, no one operator can change the network or pose as a holder. It is off since it takes three operators,
    /// and holders who make their own keys. Turn it on where no one person may be trusted with keys.
    /// See `journal/decisions/approvals.md`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub approvals: Option<Approvals>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MapNode {
    pub name: String,
    /// The `host:port` that other nodes dial.
    pub address: String,
    /// Where applications and operators reach it. Nodes use this only for pairs that cross a gateway.
    #[serde(default)]
    pub url: String,
    #[serde(default)]
    pub at_km: [f64; 2],
    /// Relays for others only where there is no other way.
    #[serde(default, skip_serializing_if = "is_default")]
    pub drained: bool,
    /// Has no links, and its certificate is refused.
    #[serde(default, skip_serializing_if = "is_default")]
    pub retired: bool,
    /// An operator has said that it will not come back, so it is nobody's witness.
    #[serde(default, skip_serializing_if = "is_default")]
    pub gone: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub standby: Option<MapStandby>,
    /// A load balancer in front of its machines, which their certificates name too. Nodes do not use this.
    #[serde(default, skip_serializing_if = "is_default")]
    pub balancer_host: Option<String>,
    /// Its present and former lists of witnesses, if it may be recovered. Others believe a quorum of any that says it was.
    #[serde(default, skip_serializing_if = "is_default")]
    pub witness_lists: Vec<Vec<String>>,
    /// It needs a [second mask](keybraid_core::masks), which the operator derives with this.
    #[serde(default, skip_serializing_if = "is_default")]
    pub second_mask_salt: Option<String>,
    /// The most that its machines may have as `key_lifetime_s`, if that is over the default.
    #[serde(default, skip_serializing_if = "is_default")]
    pub longest_key_lifetime_s: Option<u64>,
}

/// Where a node's second machine is. The members are as in [`MapNode`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MapStandby {
    pub address: String,
    pub url: String,
}

impl MapNode {
    pub fn is_gone(&self) -> bool {
        self.gone || self.retired
    }

    pub fn sides(&self) -> impl Iterator<Item = Side> + use<> {
        [Side::First].into_iter().chain(self.standby.as_ref().map(|_| Side::Second))
    }

    /// The name in that machine's certificate, and of its bundle.
    pub fn machine_name(&self, side: Side) -> String {
        match side {
            Side::First => self.name.clone(),
            Side::Second => format!("{}{STANDBY_SUFFIX}", self.name),
        }
    }

    pub fn address_of(&self, side: Side) -> Option<&str> {
        match side {
            Side::First => Some(&self.address),
            Side::Second => Some(&self.standby.as_ref()?.address),
        }
    }

    pub fn url_of(&self, side: Side) -> Option<&str> {
        match side {
            Side::First => Some(&self.url),
            Side::Second => Some(&self.standby.as_ref()?.url),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MapLink {
    pub ends: [String; 2],
    pub kbps: f64,
    /// The seconds between its bursts, if they are rare.
    #[serde(default, skip_serializing_if = "is_default")]
    pub burst_s: Option<f64>,
    /// Changes whenever a device leaves the link. Nodes then erase all the key that came from it or crossed it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub generation: u32,
}

impl MapLink {
    /// Its ends in order, and its generation. A link that is added again has another.
    pub fn identity(&self) -> ([String; 2], u32) {
        let mut ends = self.ends.clone();
        ends.sort();
        (ends, self.generation)
    }
}

impl NetworkMap {
    /// Skips members that a later release has added, so that nodes can be upgraded one by one.
    pub fn parse(text: &str) -> Result<Self> {
        Ok(serde_json::from_str(without_bom(text))?)
    }

    /// Skips nothing: for a map that may have been typed, or that is to be written again.
    pub fn parse_known(text: &str) -> Result<Self> {
        let format = Self::parse(text)?.format;
        ensure!(format <= MAP_FORMAT, "it has format {format}, and needs a later release of Keybraid");
        parse_known(without_bom(text))
    }

    pub fn to_text(&self) -> String {
        serde_json::to_string_pretty(self).expect("a map is plain data") + "\n"
    }

    /// These CAs, less what it revokes and with any machines' keys that it pins.
    pub fn narrow(&self, cas: &Trust) -> Result<Trust> {
        let trust = cas.without(&self.revoked_certs)?;
        Ok(self.approvals.iter().try_fold(trust, |trust, rule| trust.pinning(&rule.machines))?)
    }

    /// Each node's number by its name.
    pub fn ids(&self) -> Result<HashMap<String, NodeId>> {
        ensure!(self.nodes.len() <= usize::from(NodeId::MAX) + 1, "the map has too many nodes");
        let mut ids = HashMap::with_capacity(self.nodes.len());
        for (node, id) in self.nodes.iter().zip(0..) {
            let is_new = ids.insert(node.name.clone(), NodeId(id)).is_none();
            ensure!(is_new, "node {:?} is listed twice", node.name);
        }
        for standby in self.machines().filter(|machine| machine.side == Side::Second) {
            let name = self.machine_name(standby);
            ensure!(!ids.contains_key(&name), "{name:?} names both a node and another node's standby");
        }
        Ok(ids)
    }

    /// Checks that a node can go from `old` to this.
    pub fn check_follows(&self, old: &Self) -> Result<()> {
        check_numbers_are_kept(&old.nodes, &self.nodes, &self.ids()?)
    }

    /// Those of the nodes that are not retired.
    pub fn machines(&self) -> impl Iterator<Item = MachineId> {
        let in_service = self.nodes.iter().zip(0..).filter(|(node, _)| !node.retired);
        in_service.flat_map(|(node, id)| node.sides().map(move |side| MachineId { node: NodeId(id), side }))
    }

    pub fn machine_name(&self, machine: MachineId) -> String {
        self.nodes[machine.node.index()].machine_name(machine.side)
    }

    /// A linear search.
    pub fn machine_named(&self, name: &str) -> Result<MachineId> {
        let found = self.machines().find(|machine| self.machine_name(*machine) == name);
        found.with_context(|| format!("there is no node or standby named {name:?}"))
    }

    pub fn topology(&self) -> Result<Topology> {
        let ids = self.ids()?;
        let in_service = |name: &String| {
            let id = ids.get(name).filter(|id| !self.nodes[id.index()].retired);
            id.copied().with_context(|| format!("a link names {name:?}, which is unknown or retired"))
        };
        let mut seen = HashSet::new();
        let mut links = Vec::with_capacity(self.links.len());
        for MapLink { ends: [a, b], kbps, burst_s, generation } in &self.links {
            let ends = LinkEnds::new(in_service(a)?, in_service(b)?);
            ensure!(a != b, "a link joins {a:?} to itself");
            ensure!(seen.insert(ends), "{a:?} and {b:?} have two links");
            ensure!(*kbps > 0.0, "the link between {a:?} and {b:?} needs a rate above zero");
            links.push(LinkSpec {
                ends,
                bytes_per_s: (kbps * 125.0).round().max(1.0) as u32,
                burst_s: burst_s.unwrap_or(0.0).round() as u32,
                generation: *generation,
            });
        }
        let drained = self.nodes.iter().filter(|node| node.drained).map(|node| ids[&node.name]);
        let mut topology = Topology::new(links, drained.collect());
        topology
            .retired
            .extend((0..).zip(&self.nodes).filter(|(_, node)| node.retired).map(|(id, _)| NodeId(id)));
        let lifetimes =
            self.nodes.iter().filter_map(|node| Some((ids[&node.name], node.longest_key_lifetime_s?)));
        topology.longest_lifetimes_s.extend(lifetimes);
        for node in self.nodes.iter().filter(|node| !node.witness_lists.is_empty()) {
            let id_of = |name: &String| {
                ids.get(name)
                    .copied()
                    .with_context(|| format!("{:?} has an unknown witness, {name:?}", node.name))
            };
            let lists = node.witness_lists.iter().map(|list| list.iter().map(id_of).collect());
            topology.witness_lists.insert(ids[&node.name], lists.collect::<Result<_>>()?);
        }
        let is_node = |id: &NodeId| id.index() < self.nodes.len();
        for it in &self.guarantees {
            let short = it.recoveries.iter().filter_map(|placement| placement.short).chain(it.short);
            let links = it.links().chain(short).flat_map(|link| [link.leader, link.follower]);
            let recovery_nodes = it.recoveries.iter().flat_map(|placement| placement.nodes);
            ensure!(
                links.chain(it.nodes).chain(recovery_nodes).all(|id| is_node(&id)),
                "a guarantee for {:?} names an unknown node",
                it.master
            );
        }
        topology.guarantees = Guarantees::new(&self.guarantees);
        Ok(topology)
    }
}

/// A node's number is in the ID of every key that it issues. `ids` are those of `new`.
pub(super) fn check_numbers_are_kept(
    old: &[MapNode],
    new: &[MapNode],
    ids: &HashMap<String, NodeId>,
) -> Result<()> {
    // After a race, a retired node may hold the number that another had here.
    let kept = |(was, is): (&MapNode, &MapNode)| {
        was.name == is.name || is.retired && ids.get(&was.name).is_none_or(|id| new[id.index()].retired)
    };
    ensure!(
        old.len() <= new.len() && old.iter().zip(new).all(kept),
        "the map may append or retire nodes, but not remove or move them"
    );
    Ok(())
}
