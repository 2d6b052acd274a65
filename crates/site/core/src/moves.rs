//! Where applications have lived, as the operator has signed it.
//!
//! A move takes two changes. The first names the new home, and stops the master's keys everywhere.
//! The second gives the [ceiling](Stay::ceiling) of the old home's serial numbers, and the new home issues
//! above it. Keys stay where they are, until the slave asks its new home for them. A [`Recovery`] is both at once.

use std::collections::BTreeSet;
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::planted::{self, Bug};
use crate::{MachineId, NodeId, Recovery, Refuge, Refuges};

/// A time that an application spent at a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stay {
    pub node: NodeId,
    /// No ID that the node issued to the application has a serial number this high. `None` until it is known.
    pub ceiling: Option<u64>,
    /// The name has been revoked since, so the keys of this stay are not its present holder's.
    pub is_revoked: bool,
    /// What it owed under its cap as it left, which is known with the ceiling.
    pub debt: Option<Debt>,
    /// If the node was silent and an operator vouched for it, the machines that may have had its deeds then.
    pub recorders: Option<Vec<MachineId>>,
}

/// The bits that a master has asked for beyond its cap, and the rate at which they are paid off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Debt {
    pub bits: u64,
    pub bits_per_s: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    pub home: NodeId,
    /// Oldest first.
    pub earlier: Vec<Stay>,
}

impl History {
    /// The nodes, perhaps its present one among them, that may have keys from before it moved.
    pub fn former_homes(&self) -> impl Iterator<Item = NodeId> {
        self.earlier.iter().filter(|stay| !stay.is_revoked).map(|stay| stay.node)
    }

    /// From the stay in which `node` issued it this serial number.
    pub(crate) fn homes_since(&self, node: NodeId, serial: u64) -> impl Iterator<Item = NodeId> {
        let is_before = move |stay: &&Stay| stay.node != node || stay.ceiling.is_some_and(|it| it <= serial);
        let stays = self.earlier.iter().filter(|stay| !stay.is_revoked).skip_while(is_before);
        stays.map(|stay| stay.node).chain([self.home])
    }

    /// Whether it has lived anywhere but there and at its present home, since it first lived at `node`.
    pub(crate) fn has_strayed(&self, node: NodeId) -> bool {
        let mut since = self.earlier.iter().map(|stay| stay.node).skip_while(|it| *it != node);
        since.any(|it| it != node && it != self.home)
    }

    /// Its last stay at `node`, and where it went from there. After a recovery, that is its recovery node.
    pub(crate) fn departure_from(&self, node: NodeId) -> Option<(&Stay, NodeId)> {
        let place = self.earlier.iter().rposition(|stay| stay.node == node).filter(|_| self.home != node)?;
        Some((&self.earlier[place], self.earlier.get(place + 1).map_or(self.home, |next| next.node)))
    }

    /// Whether no former home can still give out its keys. One that has yet to hear of the move would not mark them.
    pub(crate) fn is_settled(&self) -> bool {
        self.earlier.iter().all(|stay| stay.is_revoked || stay.ceiling.is_some())
    }

    /// Its home, and those that have yet to testify.
    fn concerned(&self) -> BTreeSet<NodeId> {
        let unsettled = self.earlier.iter().filter(|stay| stay.ceiling.is_none());
        unsettled.map(|stay| stay.node).chain([self.home]).collect()
    }

    pub(crate) fn floor(&self) -> Option<u64> {
        self.earlier.iter().try_fold(0, |floor, stay| Some(stay.ceiling?.max(floor)))
    }
}

/// Only the applications that have ever changed node. Copies share all that they have in common.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Moves {
    histories: RedBlackTreeMapSync<SmolStr, Arc<History>>,
    /// The same, under each node that is [concerned](History::concerned).
    by_node: RedBlackTreeMapSync<(NodeId, SmolStr), Arc<History>>,
    count: u64,
    pub refuges: Refuges,
}

impl FromIterator<(SmolStr, History)> for Moves {
    fn from_iter<Histories: IntoIterator<Item = (SmolStr, History)>>(histories: Histories) -> Self {
        let mut moves = Self::default();
        let moved = histories.into_iter().filter(|(_, history)| !history.earlier.is_empty());
        moved.for_each(|(name, history)| moves.insert(name, history));
        moves
    }
}

impl Moves {
    pub fn of(&self, application: &str) -> Option<&History> {
        self.histories.get(application).map(Arc::as_ref)
    }

    pub fn insert(&mut self, application: SmolStr, history: History) {
        if let Some(old) = self.histories.get(&application) {
            self.count -= old.earlier.len() as u64;
            old.concerned()
                .into_iter()
                .for_each(|node| _ = self.by_node.remove_mut(&(node, application.clone())));
        }
        let history = Arc::new(history);
        self.count += history.earlier.len() as u64;
        for node in history.concerned() {
            self.by_node.insert_mut((node, application.clone()), history.clone());
        }
        self.histories.insert_mut(application, history);
    }

    /// Moves the applications that it covers to their recovery nodes. Call it once for each node.
    pub(crate) fn recover(&mut self, recovery: &Recovery) {
        let ceiling = Some(recovery.ceiling);
        for (name, Refuge { home, node, .. }) in self.refuges.recover(recovery) {
            let mut earlier = self.of(&name).map_or_else(Vec::new, |history| history.earlier.clone());
            earlier.push(Stay { node: home, ceiling, is_revoked: false, debt: None, recorders: None });
            self.insert(name, History { home: node, earlier });
        }
    }

    /// `None` for one that has only ever been able to call one node.
    pub fn home(&self, application: &str) -> Option<NodeId> {
        self.of(application).map(|history| history.home).or_else(|| Some(self.refuges.of(application)?.home))
    }

    /// Whether it last left `node` without that one's word: by a recovery, or because an operator vouched for that.
    pub(crate) fn has_fled(&self, application: &str, node: NodeId) -> bool {
        let departure = self.of(application).and_then(|history| history.departure_from(node));
        departure.is_some_and(|(stay, _)| stay.recorders.is_some())
            || self.refuges.recovery_of(application).is_some_and(|it| it.node == node)
    }

    /// Those that have moved, and whose home or recovery node this is.
    pub(crate) fn served_by(&self, node: NodeId) -> impl Iterator<Item = (&SmolStr, &History)> {
        let sheltered = self.refuges.sheltered_by(node).filter_map(|name| Some((name, self.of(name)?)));
        self.at(node).chain(sheltered.filter(move |(_, history)| history.home != node))
    }

    pub(crate) fn is_served_by(&self, application: &str, node: NodeId) -> bool {
        self.home(application) == Some(node) || self.refuges.of(application).is_some_and(|it| it.node == node)
    }

    /// Whether any application that has left `home` has lived at `node`, or may have. It looks at every move.
    pub(crate) fn has_sheltered(&self, node: NodeId, home: NodeId) -> bool {
        let mut left = self.histories.values().filter(|it| it.former_homes().any(|former| former == home));
        left.any(|it| it.home == node || it.former_homes().any(|former| former == node))
    }

    /// It only grows, so two nodes with the same count know of the same moves, unless their editions have raced.
    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    /// The lowest serial number that `node` may issue to this pair. `None` if it may issue nothing,
    /// because these are not their homes, or the master's last one may still be issuing.
    pub(crate) fn floor(
        &self,
        (master, node): (&str, NodeId),
        (slave, slave_node): (&str, NodeId),
    ) -> Option<u64> {
        let is_elsewhere = |name, node| self.home(name).is_some_and(|home| home != node);
        if is_elsewhere(slave, slave_node) || is_elsewhere(master, node) {
            return None;
        }
        match self.of(master) {
            Some(master) if !planted::has(Bug::IgnoreOldHome) => master.floor(),
            _ => Some(0),
        }
    }

    /// The highest floor of the applications at this node.
    pub(crate) fn highest_floor(&self, node: NodeId) -> u64 {
        self.at(node).filter_map(|(_, history)| history.floor()).max().unwrap_or(0)
    }

    /// The debt with which each application last came to this node, and how many stays it had had by then.
    pub(crate) fn debts_brought_to(&self, node: NodeId) -> impl Iterator<Item = (&SmolStr, usize, Debt)> {
        self.concerning(node).filter_map(move |(name, History { home, earlier })| {
            let last_here = earlier.iter().rposition(|stay| stay.node == node);
            // A former home needs it only for its testimony.
            let unsettled = last_here.filter(|stay| earlier[*stay].ceiling.is_none());
            let stays = if *home == node { earlier.len() } else { unsettled? };
            Some((name, stays, earlier[..stays].last().filter(|stay| !stay.is_revoked)?.debt?))
        })
    }

    pub(crate) fn has_brought_any_to(&self, node: NodeId) -> bool {
        self.at(node).next().is_some()
    }

    /// Whether an application has come back to this node since `before`.
    pub(crate) fn has_returns(&self, node: NodeId, before: &Self) -> bool {
        self.at(node).any(|(name, history)| {
            let stays_before = before.of(name).map_or(0, |history| history.earlier.len());
            history.earlier.len() > stays_before && history.former_homes().any(|home| home == node)
        })
    }

    fn at(&self, node: NodeId) -> impl Iterator<Item = (&SmolStr, &History)> {
        self.concerning(node).filter(move |(_, history)| history.home == node)
    }

    fn concerning(&self, node: NodeId) -> impl Iterator<Item = (&SmolStr, &History)> {
        let from_here = self.by_node.range((node, SmolStr::default())..);
        from_here.map_while(move |((at, name), history)| (*at == node).then_some((name, &**history)))
    }
}
