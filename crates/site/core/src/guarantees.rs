//! The rates that an operator has guaranteed, and the room that each has on the links.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{LinkEnds, Moves, NodeId};

/// A rate for one pair of applications. A map keeps it in this form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guarantee {
    pub master: String,
    pub slave: String,
    pub bits_per_s: u32,
    /// The master's and the slave's.
    pub nodes: [NodeId; 2],
    pub lanes: Lanes,
    /// Their rates add up to the guarantee's, or within a site to that of its pads. Without any, the pair has only its own class.
    pub bookings: Vec<Booked>,
    /// If it is not [protected](Self::is_protected), the link that lacks room or a way around it.
    pub short: Option<LinkEnds>,
}

/// The paths that a pair needs at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lanes {
    One,
    /// It refuses keys that took one path.
    Two,
    /// Two with no relay in common.
    Shielded,
}

/// Shows that there is room. Shipments still take whichever paths are cheapest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Booked {
    pub bits_per_s: u32,
    pub paths: Vec<Vec<NodeId>>,
    /// Takes the place of any one of them.
    pub backup: Option<Vec<NodeId>>,
}

impl Lanes {
    pub fn of(shielded: bool, refuses_single_path: bool) -> Self {
        match (shielded, refuses_single_path) {
            (true, _) => Self::Shielded,
            (false, true) => Self::Two,
            (false, false) => Self::One,
        }
    }
}

impl Guarantee {
    /// With no room booked yet.
    pub fn new([master, slave]: [String; 2], nodes: [NodeId; 2], lanes: Lanes, bits_per_s: u32) -> Self {
        Self { master, slave, bits_per_s, nodes, lanes, bookings: Vec::new(), short: None }
    }

    /// The rate that it needs to each node that its keys or their pads go to.
    pub(crate) fn burns(&self) -> u32 {
        match self.nodes[0] == self.nodes[1] {
            // A pad is half as long again as a key of 128 bits.
            true => self.bits_per_s.saturating_add(self.bits_per_s.div_ceil(2)),
            false => self.bits_per_s,
        }
    }

    /// Whether it has room after the loss of any one link.
    pub fn is_protected(&self) -> bool {
        !self.bookings.is_empty() && self.bookings.iter().all(|booked| booked.backup.is_some())
    }

    /// Those of its paths and its backups.
    pub fn links(&self) -> impl Iterator<Item = LinkEnds> {
        let paths = self.bookings.iter().flat_map(|booked| booked.paths.iter().chain(&booked.backup));
        paths.flat_map(|path| links_of(path))
    }
}

impl Booked {
    /// The links whose loss calls on the backup.
    pub(crate) fn working_links(&self) -> impl Iterator<Item = LinkEnds> {
        self.paths.iter().flat_map(|path| links_of(path))
    }
}

pub(crate) fn links_of(path: &[NodeId]) -> impl Iterator<Item = LinkEnds> {
    path.array_windows().map(|&[a, b]| LinkEnds::new(a, b))
}

/// What is booked on one link, in bits a second.
#[derive(Clone, Default)]
pub(crate) struct Load {
    pub usual: i64,
    /// What the loss of each other link would add.
    pub backups: BTreeMap<LinkEnds, i64>,
    /// The largest of those.
    pub worst: i64,
}

#[derive(Clone, Default)]
pub(crate) struct Loads(pub BTreeMap<LinkEnds, Load>);

impl Loads {
    /// A `sign` of -1 takes it away again.
    pub fn add(&mut self, booked: &Booked, sign: i64) {
        let bits = sign * i64::from(booked.bits_per_s);
        booked.working_links().for_each(|link| self.0.entry(link).or_default().usual += bits);
        for link in booked.backup.iter().flat_map(|path| links_of(path)) {
            let load = self.0.entry(link).or_default();
            booked.working_links().for_each(|lost| *load.backups.entry(lost).or_default() += bits);
            load.worst = load.backups.values().copied().fold(0, i64::max);
        }
    }

    /// After whichever loss is worst for this link.
    pub fn bits_per_s(&self, link: LinkEnds) -> i64 {
        self.0.get(&link).map_or(0, |load| load.usual + load.worst)
    }
}

/// All of a network's guarantees, as its nodes look them up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Guarantees {
    /// Those that have room, by the master's node and then its name.
    by_master: BTreeMap<NodeId, BTreeMap<String, Vec<Guarantee>>>,
    bits_per_s: BTreeMap<LinkEnds, u64>,
    pairs: BTreeMap<LinkEnds, u32>,
    /// The masters' nodes of those that are not protected.
    unprotected: BTreeSet<NodeId>,
}

impl Guarantees {
    pub fn new(all: &[Guarantee]) -> Self {
        let (mut new, mut loads) = (Self::default(), Loads::default());
        for guarantee in all {
            let [home, _] = guarantee.nodes;
            guarantee.bookings.iter().for_each(|booked| loads.add(booked, 1));
            for link in BTreeSet::from_iter(guarantee.links()) {
                *new.pairs.entry(link).or_default() += 1;
            }
            new.unprotected.extend((!guarantee.is_protected()).then_some(home));
            if !guarantee.bookings.is_empty() && guarantee.bits_per_s > 0 {
                let of_master = new.by_master.entry(home).or_default().entry(guarantee.master.clone());
                of_master.or_default().push(Guarantee { bookings: Vec::new(), ..guarantee.clone() });
            }
        }
        new.bits_per_s = loads.0.keys().map(|link| (*link, loads.bits_per_s(*link) as u64)).collect();
        new
    }

    /// The pair's rate, if it has room between these nodes for keys that are shielded or not.
    pub fn rate(&self, [master, slave]: [&str; 2], nodes: [NodeId; 2], shielded: bool) -> Option<u32> {
        let found = self.by_master.get(&nodes[0])?.get(master)?.iter().find(|it| it.slave == slave)?;
        (found.nodes == nodes && (!shielded || found.lanes == Lanes::Shielded)).then_some(found.bits_per_s)
    }

    /// The most that the link must carry for them, after the loss of any other.
    pub fn bits_per_s_on(&self, link: LinkEnds) -> u64 {
        self.bits_per_s.get(&link).copied().unwrap_or(0)
    }

    /// How many have a path or a backup over the link.
    pub(crate) fn pairs_on(&self, link: LinkEnds) -> u32 {
        self.pairs.get(&link).copied().unwrap_or(0)
    }

    /// Whether none has any room.
    pub(crate) fn is_empty(&self) -> bool {
        self.bits_per_s.is_empty()
    }

    /// Whether a master that lives at this node, or was recovered to it, has one that is not protected. A recovery of
    /// either application leaves its paths behind.
    pub(crate) fn is_at_risk(&self, node: NodeId, moves: &Moves) -> bool {
        let refuges = &moves.refuges;
        let is_recovered = |name: &String| refuges.recovery_of(name).is_some();
        let of_masters_at = |home| self.by_master.get(&home).into_iter().flat_map(|it| it.values().flatten());
        self.unprotected.contains(&node)
            || refuges.recoveries().next().is_some()
                && of_masters_at(node).any(|it| is_recovered(&it.master) || is_recovered(&it.slave))
            || refuges.recoveries().any(|lost| {
                refuges.nodes_for(lost.node).any(|heir| heir == node)
                    && of_masters_at(lost.node).any(|it| moves.home(&it.master) == Some(node))
            })
    }
}
