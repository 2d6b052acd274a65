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
    /// Each other two nodes that the pair can be at, once one of its applications or both have been recovered.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recoveries: Vec<Placement>,
}

/// The room that a guarantee has after a recovery. Its paths avoid the homes that were left, and have no backups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The master's and the slave's.
    pub nodes: [NodeId; 2],
    /// Without any, the pair has only its own class there.
    pub bookings: Vec<Booked>,
    /// If it has none, the link that lacks room.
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
        Self {
            master,
            slave,
            bits_per_s,
            nodes,
            lanes,
            bookings: Vec::new(),
            short: None,
            recoveries: Vec::new(),
        }
    }

    /// Gives it the master's recovery node and the slave's. It keeps the room of each placement that stays.
    pub fn with_recovery(mut self, recovery: [Option<NodeId>; 2]) -> Self {
        let [masters, slaves] = [0, 1].map(|at| [self.nodes[at]].into_iter().chain(recovery[at]));
        let all = masters.flat_map(|master| slaves.clone().map(move |slave| [master, slave]));
        let placement = |nodes| {
            let held = self.recoveries.iter().find(|it| it.nodes == nodes).cloned();
            held.unwrap_or(Placement { nodes, bookings: Vec::new(), short: None })
        };
        self.recoveries = all.skip(1).map(placement).collect();
        self
    }

    /// The master's and the slave's.
    pub fn recovery_nodes(&self) -> [Option<NodeId>; 2] {
        [0, 1].map(|at| Some(self.placement([at == 0, at == 1])?.nodes[at]))
    }

    /// Where the pair is if the master, the slave or both have been recovered.
    pub fn placement(&self, recovered: [bool; 2]) -> Option<&Placement> {
        self.recoveries.iter().find(|it| [0, 1].map(|at| it.nodes[at] != self.nodes[at]) == recovered)
    }

    /// A recovery for which it has no room.
    pub fn unbooked_recovery(&self) -> Option<&Placement> {
        self.recoveries.iter().find(|it| it.bookings.is_empty())
    }

    /// The rate that it needs from the first of these nodes to each that its keys or their pads go to.
    pub(crate) fn burns(&self, nodes: [NodeId; 2]) -> u32 {
        match nodes[0] == nodes[1] {
            // A pad is half as long again as a key of 128 bits.
            true => self.bits_per_s.saturating_add(self.bits_per_s.div_ceil(2)),
            false => self.bits_per_s,
        }
    }

    /// Whether it has room after the loss of any one link.
    pub fn is_protected(&self) -> bool {
        !self.bookings.is_empty() && self.bookings.iter().all(|booked| booked.backup.is_some())
    }

    /// Those of its paths and its backups between the homes.
    pub(crate) fn home_links(&self) -> impl Iterator<Item = LinkEnds> {
        let paths = self.bookings.iter().flat_map(|booked| booked.paths.iter().chain(&booked.backup));
        paths.flat_map(|path| links_of(path))
    }

    /// All that it has room on.
    pub fn links(&self) -> impl Iterator<Item = LinkEnds> {
        self.home_links().chain(self.recoveries.iter().flat_map(Placement::links))
    }
}

impl Placement {
    pub(crate) fn links(&self) -> impl Iterator<Item = LinkEnds> {
        self.bookings.iter().flat_map(Booked::working_links)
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

    /// A pair is in one place at a time, so on each link it books only the most that any placement needs.
    pub fn add_whole(&mut self, guarantee: &Guarantee, sign: i64) {
        guarantee.bookings.iter().for_each(|booked| self.add(booked, sign));
        let at_home = Self::of(&guarantee.bookings);
        let mut most = BTreeMap::<LinkEnds, i64>::new();
        for (link, load) in guarantee.recoveries.iter().flat_map(|it| Self::of(&it.bookings).0) {
            most.entry(link).and_modify(|most| *most = load.usual.max(*most)).or_insert(load.usual);
        }
        for (link, most) in most {
            let own = at_home.0.get(&link).cloned().unwrap_or_default();
            let (more, load) = ((most - own.usual).max(0), self.0.entry(link).or_default());
            load.usual += sign * more;
            for (lost, backup) in own.backups {
                *load.backups.entry(lost).or_default() -= sign * backup.min(more);
            }
            load.worst = load.backups.values().copied().fold(0, i64::max);
        }
    }

    fn of(bookings: &[Booked]) -> Self {
        let mut loads = Self::default();
        bookings.iter().for_each(|booked| loads.add(booked, 1));
        loads
    }

    /// After whichever loss is worst for this link.
    pub fn bits_per_s(&self, link: LinkEnds) -> i64 {
        self.0.get(&link).map_or(0, |load| load.usual + load.worst)
    }
}

/// All of a network's guarantees, as its nodes look them up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Guarantees {
    /// Those that have room, by each node that the master can be at, and then its name.
    by_master: BTreeMap<NodeId, BTreeMap<String, Vec<Rate>>>,
    bits_per_s: BTreeMap<LinkEnds, u64>,
    pairs: BTreeMap<LinkEnds, u32>,
    /// The masters' homes of those that are not protected, or have no room for a recovery.
    unprotected: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Rate {
    slave: String,
    bits_per_s: u32,
    lanes: Lanes,
    masters_home: NodeId,
    /// The master's and the slave's nodes, wherever it has room.
    between: Vec<[NodeId; 2]>,
}

impl Guarantees {
    pub fn new(all: &[Guarantee]) -> Self {
        let (mut new, mut loads) = (Self::default(), Loads::default());
        for guarantee in all {
            let [home, _] = guarantee.nodes;
            loads.add_whole(guarantee, 1);
            for link in BTreeSet::from_iter(guarantee.links()) {
                *new.pairs.entry(link).or_default() += 1;
            }
            if !guarantee.is_protected() || guarantee.unbooked_recovery().is_some() {
                new.unprotected.insert(home);
            }
            if guarantee.bookings.is_empty() || guarantee.bits_per_s == 0 {
                continue;
            }
            let Guarantee { master, slave, bits_per_s, nodes, lanes, recoveries, .. } = guarantee;
            let booked = recoveries.iter().filter(|it| !it.bookings.is_empty()).map(|it| it.nodes);
            let between = booked.chain([*nodes]).collect();
            let rate = Rate {
                slave: slave.clone(),
                bits_per_s: *bits_per_s,
                lanes: *lanes,
                masters_home: home,
                between,
            };
            for node in BTreeSet::from_iter(recoveries.iter().map(|it| it.nodes[0]).chain([home])) {
                new.by_master.entry(node).or_default().entry(master.clone()).or_default().push(rate.clone());
            }
        }
        new.bits_per_s = loads.0.keys().map(|link| (*link, loads.bits_per_s(*link) as u64)).collect();
        new
    }

    /// The pair's rate, if it has room between these nodes for keys that are shielded or not.
    pub fn rate(&self, [master, slave]: [&str; 2], nodes: [NodeId; 2], shielded: bool) -> Option<u32> {
        let found = self.by_master.get(&nodes[0])?.get(master)?.iter().find(|it| it.slave == slave)?;
        (found.between.contains(&nodes) && (!shielded || found.lanes == Lanes::Shielded))
            .then_some(found.bits_per_s)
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
    /// either application leaves its backups behind.
    pub(crate) fn is_at_risk(&self, node: NodeId, moves: &Moves) -> bool {
        let is_recovered = |name: &str| moves.refuges.recovery_of(name).is_some();
        let is_away = |master: &str, rate: &Rate| {
            (is_recovered(master) || is_recovered(&rate.slave))
                && (rate.masters_home == node || moves.home(master) == Some(node))
        };
        let mut masters = self.by_master.get(&node).into_iter().flatten();
        self.unprotected.contains(&node)
            || moves.refuges.recoveries().next().is_some()
                && masters.any(|(master, rates)| rates.iter().any(|rate| is_away(master, rate)))
    }
}
