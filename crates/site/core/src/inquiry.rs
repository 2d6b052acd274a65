//! Works out how high an application's IDs got at a node that it has left.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::planted::{self, Bug};
use crate::quorum::{self, Memory};
use crate::{Debt, MachineId, Moves, NodeId, serials};

/// What one machine can say of an application's stay at some node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    /// Where the application went after each of the stays that it knows to have ended.
    pub next_homes: Vec<NodeId>,
    /// The recovery node that it knows the application to have.
    pub refuge: Option<NodeId>,
    /// Above every serial number of that node's which it has a record of. `None` unless it is the active machine.
    pub ceiling: Option<u64>,
    /// Its own ceiling covers its earlier runs, since its witnesses have given it a lease.
    pub is_leased: bool,
    /// Keys that may be the application's to collect, and of which no other node has a copy. It may be too many.
    pub sole_copies: u64,
    /// Where the serials of that node's last view end, by its own note. `None` if it could be no voter for that node.
    pub noted_ceiling: Option<u64>,
    /// The same for the last view that it knows to be chosen, and not just proposed.
    pub chosen_ceiling: u64,
    /// The number and the witnesses of that view. They may not yet be those of the node's settings.
    pub witnesses: Option<(u64, Vec<NodeId>)>,
    /// What the application owes at the sender's node.
    pub debt: Option<Debt>,
    /// The sender, if it has any of that node's deeds.
    pub recorder: Option<MachineId>,
    /// The number of the view in which it was last sent any. `None` from release 0.5.0.
    #[serde(default)]
    pub recorded_in: Option<u64>,
    /// The recorders of the view that `witnesses` is from.
    #[serde(default)]
    pub named_recorders: Vec<MachineId>,
    /// That view names the sender's run as a witness.
    #[serde(default)]
    pub is_named: bool,
    /// `None` from release 0.5.0.
    #[serde(default)]
    pub sender: Option<MachineId>,
}

impl Testimony {
    /// What a machine that is not running its node can say.
    pub(crate) fn of_configuration(moves: &Moves, application: &str) -> Self {
        let homes = moves.of(application).into_iter();
        let homes =
            homes.flat_map(|history| history.earlier.iter().map(|stay| stay.node).chain([history.home]));
        let refuge = moves.refuges.of(application).map(|it| it.node);
        Self { next_homes: homes.skip(1).collect(), refuge, ..Self::default() }
    }

    /// Two operators may each move an application to another node. Only the one that its old node names may begin.
    pub fn knows_of_move(&self, place: usize, next_home: NodeId) -> bool {
        self.next_homes.get(place) == Some(&next_home)
    }
}

/// Why a stay's ceiling cannot be given yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unsettled {
    /// One of the node's machines has not said that it knows of the move.
    MayBeIssuing,
    /// Without these witnesses, no majority can say whether another run has had a later lease.
    SilentWitnesses(Vec<NodeId>),
}

/// All that has been heard about one stay.
pub struct Inquiry<'a> {
    pub node: NodeId,
    /// Its place in the application's history.
    pub place: usize,
    pub next_home: NodeId,
    /// How many machines the node has, and the witnesses of its settings.
    pub machines: usize,
    pub witnesses: &'a [NodeId],
    /// The nodes that are not waited for.
    pub retired: &'a BTreeSet<NodeId>,
    /// From any machines that answered.
    pub heard: &'a [(NodeId, Testimony)],
    /// An operator's word that the node issues no more keys to the application.
    pub has_stopped: bool,
    pub unix_ms: u64,
}

impl Inquiry<'_> {
    /// The stay's [`debt`](crate::Stay::debt). Only the node itself knows it.
    pub fn debt(&self) -> Option<Debt> {
        self.heard.iter().filter(|(node, _)| *node == self.node).filter_map(|(_, said)| said.debt).max()
    }

    /// The stay's [`recorders`](crate::Stay::recorders). One that is silent may have tokens all the same.
    pub fn recorders(&self) -> Option<Vec<MachineId>> {
        let has_answered = self.heard.iter().any(|(node, said)| *node == self.node && said.is_leased);
        let view = |said: &Testimony| said.witnesses.as_ref().map(|(number, _)| *number);
        let latest = self.heard.iter().filter_map(|(_, said)| view(said)).max();
        let of_latest = self.heard.iter().filter(|(_, said)| view(said) == latest);
        let mut recorders =
            BTreeSet::from_iter(of_latest.flat_map(|(_, said)| &said.named_recorders).copied());
        // One that only an earlier view names was freed once another had a whole copy. Any other may be a later view's.
        let names_any = !recorders.is_empty();
        recorders.extend(self.heard.iter().filter_map(|(_, said)| {
            let is_earlier = said.recorded_in.is_some_and(|number| Some(number) < latest);
            said.recorder.filter(|it| !(names_any && (is_earlier || said.named_recorders.contains(it))))
        }));
        recorders.extend(self.forgetful_witnesses());
        (self.has_stopped && !has_answered).then(|| recorders.into_iter().collect())
    }

    /// Those that may have helped to choose a later view than any that is known, and so another recorder. As recorders
    /// they are not whole, which puts the stay in doubt. One that is only silent is left out, or every retry would wait for it.
    fn forgetful_witnesses(&self) -> Vec<MachineId> {
        let voters =
            |node| self.heard.iter().filter(move |(it, said)| *it == node && said.noted_ceiling.is_some());
        let memory = |said: &Testimony| match said.witnesses {
            None => Memory::Blank,
            Some(_) if said.is_named => Memory::Unbroken,
            Some(_) => Memory::Stored,
        };
        let best = |node| voters(node).map(|(_, said)| said).max_by_key(|said| memory(said));
        let hiding = quorum::could_hide_successor(self.latest_witnesses().unwrap_or_default(), |node| {
            best(node).map_or(Memory::Blank, memory)
        });
        let machine = |node: NodeId| match best(node) {
            Some(said) => Some(said.sender.unwrap_or(node.into())),
            None => self.retired.contains(&node).then(|| node.into()),
        };
        hiding.into_iter().filter_map(machine).collect()
    }

    fn latest_witnesses(&self) -> Option<&[NodeId]> {
        let latest = self.heard.iter().filter_map(|(_, said)| said.witnesses.as_ref()).max();
        latest.map(|(_, list)| list.as_slice())
    }

    /// The stay's [`ceiling`](crate::Stay::ceiling). It rests on what a restart of the node would.
    pub fn ceiling(&self) -> Result<u64, Unsettled> {
        let own = self
            .heard
            .iter()
            .filter(|(node, said)| *node == self.node && said.knows_of_move(self.place, self.next_home));
        if own.clone().count() < self.machines && !self.has_stopped && !planted::has(Bug::MoveUnfenced) {
            return Err(Unsettled::MayBeIssuing);
        }
        let ceilings = self.heard.iter().filter_map(|(_, said)| said.ceiling.max(said.noted_ceiling));
        let highest = ceilings.max().unwrap_or(0);
        let lease =
            own.clone().filter(|(_, said)| said.is_leased).filter_map(|(_, said)| said.noted_ceiling).max();
        let voters = self.heard.iter().filter(|(_, said)| said.noted_ceiling.is_some());
        // A later lease is a copy's, which may not know of the move. A proposal that most have not accepted is none.
        let is_latest = lease.map(|end| {
            voters.clone().all(|(_, said)| said.chosen_ceiling <= end)
                && self
                    .has_majority(voters.clone().filter(|(_, said)| said.noted_ceiling <= Some(end)))
                    .is_ok()
                || voters.clone().all(|(_, said)| said.noted_ceiling <= Some(end))
        });
        if is_latest == Some(false) && !self.has_stopped {
            return Err(Unsettled::MayBeIssuing);
        }
        self.has_majority(voters)?;
        Ok(if is_latest == Some(true) { highest } else { highest.max(serials::clock_bound(self.unix_ms)) })
    }

    fn has_majority<'a>(
        &self,
        voters: impl Iterator<Item = &'a (NodeId, Testimony)>,
    ) -> Result<(), Unsettled> {
        let answered: BTreeSet<_> = voters.map(|(node, _)| *node).collect();
        // A majority of any earlier list would have named its successor.
        for list in self.latest_witnesses().into_iter().chain([self.witnesses]) {
            let asked = list.iter().copied().filter(|node| !self.retired.contains(node));
            let silent = Vec::from_iter(asked.clone().filter(|node| !answered.contains(node)));
            if !silent.is_empty() && silent.len() >= quorum::half(asked.count()) {
                return Err(Unsettled::SilentWitnesses(silent));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S3077. The second witness has deeds, and has accepted view 9, which names only the first as recorder.
    #[test]
    fn a_machine_whose_deeds_are_from_before_the_last_view_is_no_recorder() {
        let witnesses = [1, 2, 3].map(NodeId);
        let recorders = |recorded_in| {
            let mut heard = witnesses.map(|node| {
                let said = Testimony {
                    noted_ceiling: Some(0),
                    witnesses: Some((9, witnesses.to_vec())),
                    named_recorders: vec![witnesses[0].into()],
                    is_named: true,
                    ..Testimony::default()
                };
                (node, said)
            });
            (heard[1].1.recorder, heard[1].1.recorded_in) = (Some(witnesses[1].into()), recorded_in);
            let inquiry = Inquiry {
                node: NodeId(0),
                place: 0,
                next_home: NodeId(4),
                machines: 1,
                witnesses: &witnesses,
                retired: &BTreeSet::new(),
                heard: &heard,
                has_stopped: true,
                unix_ms: 0,
            };
            inquiry.recorders().unwrap().len()
        };
        assert_eq!([Some(8), Some(10), None].map(recorders), [1, 2, 2]);
    }
}
