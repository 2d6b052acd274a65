//! Which applications may go to a **recovery node** if their home is lost, and which have.
//!
//! The operator signs each [`Refuge`] ahead of need. The home's witnesses choose the [`Recovery`], and together the two
//! make a [move](crate::Moves).

use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::names::Incarnation;
use crate::{MachineId, NodeId};

/// Where one application goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refuge {
    pub home: NodeId,
    pub node: NodeId,
    /// It is higher for each stay that the operator begins, so no recovery ends a later one.
    pub stamp: u64,
}

/// A node has been fenced, and issues nothing more to the applications that this covers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Recovery {
    pub node: NodeId,
    /// It covers the refuges with stamps up to this, and so all that an earlier one did.
    pub up_to: u64,
    /// Above every serial number that they have had there.
    pub ceiling: u64,
    /// These have the node's facts, the latest last.
    pub recorders: Vec<MachineId>,
    pub witnesses: Vec<MachineId>,
    /// The one that it ends.
    pub view: Incarnation,
}

impl Recovery {
    pub fn covers(&self, refuge: Refuge) -> bool {
        refuge.home == self.node && refuge.stamp <= self.up_to
    }
}

/// Copies share all that they have in common.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Refuges {
    by_name: RedBlackTreeMapSync<SmolStr, Refuge>,
    /// Each under its home.
    by_stamp: RedBlackTreeSetSync<(NodeId, u64, SmolStr)>,
    counts: RedBlackTreeMapSync<(NodeId, NodeId), u32>,
    /// Only those that cover any.
    recoveries: RedBlackTreeMapSync<NodeId, Recovery>,
}

impl Refuges {
    /// No other node would believe a sole witness that a site is lost.
    pub const LEAST_WITNESSES: usize = 2;

    pub fn of(&self, application: &str) -> Option<Refuge> {
        self.by_name.get(application).copied()
    }

    pub fn set(&mut self, application: SmolStr, refuge: Option<Refuge>) {
        if let Some(Refuge { home, node, stamp }) = self.of(&application) {
            self.by_name.remove_mut(&application);
            self.by_stamp.remove_mut(&(home, stamp, application.clone()));
            match self.counts[&(home, node)] {
                1 => _ = self.counts.remove_mut(&(home, node)),
                count => self.counts.insert_mut((home, node), count - 1),
            }
        }
        if let Some(refuge @ Refuge { home, node, stamp }) = refuge {
            self.by_stamp.insert_mut((home, stamp, application.clone()));
            self.by_name.insert_mut(application, refuge);
            self.counts.insert_mut((home, node), self.counts.get(&(home, node)).map_or(1, |count| count + 1));
        }
    }

    /// The one that has moved this application, until the operator ends that stay.
    pub fn recovery_of(&self, application: &str) -> Option<&Recovery> {
        let refuge = self.of(application)?;
        self.recoveries.get(&refuge.home).filter(|recovery| recovery.covers(refuge))
    }

    pub fn recoveries(&self) -> impl Iterator<Item = &Recovery> {
        self.recoveries.values()
    }

    /// The highest stamp of those that are still at `home`.
    pub fn guard(&self, home: NodeId) -> Option<u64> {
        self.last_stamp(home).filter(|stamp| self.recoveries.get(&home).is_none_or(|it| it.up_to < *stamp))
    }

    /// The same, with those that a recovery has moved.
    pub(crate) fn last_stamp(&self, home: NodeId) -> Option<u64> {
        // Every poll asks, and even an empty range is allocated.
        self.by_stamp.first()?;
        let (at, stamp, _) = self.by_stamp.range(..(home, u64::MAX, SmolStr::default())).next_back()?;
        (*at == home).then_some(*stamp)
    }

    /// The recovery nodes of `home`'s applications.
    pub(crate) fn nodes_for(&self, home: NodeId) -> impl Iterator<Item = NodeId> {
        self.counts
            .range((home, NodeId(0))..)
            .map_while(move |((at, node), _)| (*at == home).then_some(*node))
    }

    /// The nodes whose applications have a recovery node, once for each of those.
    pub fn homes(&self) -> impl Iterator<Item = NodeId> {
        self.counts.keys().map(|(home, _)| *home)
    }

    /// The applications whose recovery node this is.
    pub(crate) fn sheltered_by(&self, node: NodeId) -> impl Iterator<Item = &SmolStr> {
        let homes = self.counts.keys().filter(move |(_, it)| *it == node);
        homes
            .flat_map(|(home, _)| self.at(*home))
            .filter(move |(_, it)| it.node == node)
            .map(|(name, _)| name)
    }

    /// Those of one home's applications, by their stamps.
    pub(crate) fn at(&self, home: NodeId) -> impl Iterator<Item = (&SmolStr, Refuge)> {
        let from_there = self.by_stamp.range((home, 0, SmolStr::default())..);
        from_there.map_while(move |(at, _, name)| (*at == home).then(|| (name, self.by_name[name])))
    }

    /// Returns those that it covers.
    pub(crate) fn recover(&mut self, recovery: &Recovery) -> Vec<(SmolStr, Refuge)> {
        let refuges = self.at(recovery.node).map(|(name, refuge)| (name.clone(), refuge));
        let covered = Vec::from_iter(refuges.take_while(|(_, refuge)| recovery.covers(*refuge)));
        if !covered.is_empty() {
            self.recoveries.insert_mut(recovery.node, recovery.clone());
        }
        covered
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Moves;

    const HOME: NodeId = NodeId(1);

    #[test]
    fn a_recovery_moves_only_the_stays_that_its_home_knew_of() {
        let mut moves = Moves::default();
        for (name, home, node, stamp) in [("early", 1, 2, 5), ("late", 1, 3, 9), ("elsewhere", 2, 1, 1)] {
            moves.refuges.set(name.into(), Some(Refuge { home: NodeId(home), node: NodeId(node), stamp }));
        }
        let (recorders, witnesses) = Default::default();
        moves.recover(&Recovery {
            node: HOME,
            up_to: 5,
            ceiling: 70,
            recorders,
            witnesses,
            view: Incarnation::default(),
        });
        assert_eq!(
            ["early", "late", "elsewhere"].map(|it| Some(moves.of(it)?.home)),
            [Some(NodeId(2)), None, None]
        );
        assert_eq!(moves.floor(("early", NodeId(2)), ("late", HOME)), Some(70));
        assert_eq!(moves.floor(("early", HOME), ("late", HOME)), None);
        assert_eq!(moves.refuges.guard(HOME), Some(9));
        moves.refuges.set("late".into(), None);
        assert_eq!(
            (moves.refuges.guard(HOME), Vec::from_iter(moves.refuges.nodes_for(HOME))),
            (None, vec![NodeId(2)])
        );
    }
}
