//! Decides which of a node's two machines may serve without the other. There is no clock here.
//!
//! A witness grants one machine at a time. A machine is alone once a strict majority has granted
//! one claim of its own. Grants are given back only by agreement of both machines, so they also
//! keep a machine whose disk has fallen behind from taking over.
//!
//! The simulator's `tests/models/views.rs` checks these rules in every order of events on a small model.

use std::collections::BTreeSet;

use crate::planted::{self, Bug};
use crate::quorum::majority;
use crate::wire::{Motion, Tally};
use crate::{NodeId, Side};

/// What a witness remembers of one node. It is never stored, since a disk could be old.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Vote {
    /// Changes with every claim and every change, so that a late motion undoes nothing.
    token: u64,
    /// By side, whether that machine may be relying on this witness.
    granted: [bool; 2],
    /// The claim that took the grant, unless another has relied on it since.
    taken_by: Option<u64>,
}

impl Vote {
    /// An earlier run of the witness may have granted either machine, so both must first say that
    /// they do not rely on it. `token` is random.
    pub fn new(token: u64) -> Self {
        Self { token, granted: [!planted::has(Bug::VoteAfterRestart); 2], taken_by: None }
    }

    pub fn decide(&mut self, from: Side, motion: Motion) -> Tally {
        let (own, other) = (from as usize, from.other() as usize);
        let (before, mut claim) = (self.granted, None);
        match motion {
            Motion::Claim { claim: this, only_if_held }
                if !self.granted[other] && (self.granted[own] || !only_if_held) =>
            {
                let is_first = !self.granted[own] || self.taken_by == Some(this);
                (self.granted[own], self.taken_by, claim) = (true, is_first.then_some(this), Some(this));
            }
            Motion::Withdraw { claim } if self.taken_by == Some(claim) => {
                (self.granted[own], self.taken_by) = (false, None);
            }
            Motion::Release { token } if token == self.token && self.granted[own] => {
                (self.granted[own], self.taken_by) = (false, None);
            }
            Motion::Hold { token } if token == self.token => {
                (self.granted[own], self.granted[other], self.taken_by) = (true, false, None);
            }
            Motion::Close { nonce } => (self.granted, self.taken_by, claim) = ([true; 2], None, Some(nonce)),
            _ => {}
        }
        if claim.is_some() || self.granted != before {
            self.token = self.token.wrapping_add(1);
        }
        Tally { token: self.token, granted: self.granted, claim }
    }
}

/// What a machine wants of its witnesses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Stance {
    /// Nothing. It keeps whatever an earlier run of it was granted.
    #[default]
    Watching,
    /// It gives its grants back. The partner must have said, since this machine last claimed or was
    /// alone, that it has no claim under way.
    Releasing,
    Claiming {
        /// Random.
        claim: u64,
        /// Its disk is empty, so it may carry on only if the partner's is known to be behind.
        only_if_held: bool,
        granted_by: BTreeSet<NodeId>,
    },
    /// It has won, so the partner cannot be serving, and this machine may say so for it.
    Alone,
}

impl Stance {
    /// What to send a witness unprompted.
    pub fn motion(&self) -> Motion {
        match *self {
            Self::Claiming { claim, only_if_held, .. } => Motion::Claim { claim, only_if_held },
            _ => Motion::Ask,
        }
    }

    /// Takes a new stance. Returns what every witness should be told, if that ends a claim.
    pub fn change(&mut self, new: Self) -> Option<Motion> {
        match std::mem::replace(self, new) {
            Self::Claiming { claim, .. } => Some(Motion::Withdraw { claim }),
            _ => None,
        }
    }

    /// Takes one answer from one of so many `witnesses`. Returns what to tell that one next.
    pub fn hear(&mut self, side: Side, from: NodeId, tally: Tally, witnesses: usize) -> Option<Motion> {
        if let Self::Claiming { claim, granted_by, .. } = self
            && tally.claim == Some(*claim)
            && granted_by.insert(from)
            && granted_by.len() + usize::from(planted::has(Bug::HalfIsMajority)) >= majority(witnesses)
        {
            *self = Self::Alone;
        }
        let (is_ours, is_theirs) = (tally.granted[side as usize], tally.granted[side.other() as usize]);
        match self {
            Self::Releasing if is_ours => Some(Motion::Release { token: tally.token }),
            Self::Alone if is_theirs || !is_ours => Some(Motion::Hold { token: tally.token }),
            _ => None,
        }
    }
}
