//! Changes the list of witnesses, which is on the disk. The settings say only which is wanted.
//!
//! Quorums of two lists need not overlap, so a list that was simply left would vouch for a backup
//! whose key has been spent under the next, and lease the same serial numbers. So:
//!
//! 1. The wanted witnesses are told all that the others are, until a quorum of them can vouch.
//! 2. The disk names them. The former list still counts too, until it has noted its successor. That
//!    closes it: it calls any earlier disk old, and sends its run on to the new list.
//! 3. The disk drops the former list.

use std::collections::BTreeSet;

use super::Witnesses;
use crate::NodeId;
use crate::env::Env;
use crate::planted::{self, Bug};
use crate::pool::Ruling;
use crate::quorum::is_quorum;
use crate::wire::Roster;

/// Far more changes than an old disk can have missed, and too few for a false report to use the terms up.
const MOST_BEHIND: u64 = 1 << 32;

impl Roster {
    pub(crate) fn lists(&self) -> impl Iterator<Item = &Vec<NodeId>> {
        self.former.iter().chain([&self.list])
    }

    /// No node is its own witness, so a roster that names it is another's.
    pub(super) fn names(&self, node: NodeId) -> bool {
        self.lists().any(|list| list.contains(&node))
    }

    /// A roster with this list, which closes all those of `earlier`.
    fn succeeding(earlier: &[&Self], list: Vec<NodeId>) -> Self {
        let lists = earlier.iter().flat_map(|roster| roster.lists()).filter(|other| **other != list);
        let former = BTreeSet::from_iter(lists.cloned()).into_iter().collect();
        Self { term: earlier.iter().map(|roster| roster.term + 1).max().unwrap_or(0), list, former }
    }
}

impl Witnesses {
    /// All that are told of this node: those that count, and those that are to.
    pub(super) fn members(&self, env: &Env) -> BTreeSet<NodeId> {
        self.roster.lists().flatten().chain(&env.config.witnesses).copied().collect()
    }

    /// Whether `holds` is true of a quorum of every list that counts.
    pub(super) fn is_quorum(&self, holds: impl Fn(NodeId) -> bool) -> bool {
        let is_waived = |witness| self.has_given_up && self.gone.contains(&witness);
        is_quorum(&self.roster.list, &holds)
            && self.roster.former.iter().all(|list| is_quorum(list, |it| holds(it) || is_waived(it)))
    }

    /// Takes the roster that a witness holds. Returns whether another run changed it, which this disk knows nothing of.
    pub(super) fn on_roster(&mut self, me: NodeId, from: NodeId, theirs: Option<Roster>) -> bool {
        let Some(theirs) = theirs.filter(|it| it.term < self.roster.term + MOST_BEHIND && !it.names(me))
        else {
            return false;
        };
        self.answers.terms.insert(from, theirs.term);
        let is_unknown = theirs.term >= self.roster.term
            && theirs != self.roster
            && !planted::has(Bug::LeaveWitnessesUntold);
        if is_unknown {
            self.roster = match theirs.term > self.roster.term && !self.has_begun {
                true => theirs,
                false => Roster::succeeding(&[&self.roster, &theirs], theirs.list.clone()),
            };
        }
        is_unknown
    }

    /// Puts the wanted list in force, if it is ready. A list that cannot be closed is left only on an operator's
    /// word that its witnesses are gone. They may not be, so no key that they could vouch for is ever spent.
    pub(super) fn review_roster(&mut self, env: &mut Env) -> Option<Ruling> {
        if planted::has(Bug::LeaveWitnessesUntold) {
            self.roster.list.clone_from(&env.config.witnesses);
        }
        let (now, wanted, answers) = (env.now, &env.config.witnesses, &self.answers);
        let is_lost = |list: &Vec<NodeId>| {
            !is_quorum(list, |it| !answers.is_silent(now, it))
                && is_quorum(list, |it| answers.is_present(now, it) || self.gone.contains(&it))
        };
        let moves = *wanted != self.roster.list && is_quorum(wanted, |it| answers.is_present(now, it));
        let gives_up = moves && is_lost(&self.roster.list)
            || !self.has_given_up && self.roster.former.iter().any(is_lost);
        let can_vouch = |it| answers.is_trusted(it) && answers.has_noted(it, |kept| kept.first_hand);
        let is_ready = self.has_begun && self.roster.former.is_empty() && is_quorum(wanted, can_vouch);
        if moves && (gives_up || is_ready) {
            self.roster = Roster::succeeding(&[&self.roster], wanted.clone());
            self.write(env);
        }
        gives_up.then(|| {
            self.has_given_up = true;
            self.begin_lineage(env);
            Ruling::Abandoned
        })
    }

    /// Call once every list has noted the highest serial ceiling that any has reported.
    pub(super) fn drop_closed_lists(&mut self, env: &mut Env) {
        if !self.roster.former.is_empty() && self.is_quorum(|witness| self.has_roster(witness)) {
            self.roster =
                Roster { term: self.roster.term + 1, list: self.roster.list.clone(), former: vec![] };
            self.has_given_up = false;
            self.write(env);
        }
    }

    pub(super) fn has_roster(&self, witness: NodeId) -> bool {
        self.answers.terms.get(&witness) == Some(&self.roster.term)
            && self.answers.latest.contains_key(&witness)
    }
}
