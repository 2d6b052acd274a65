//! Who else may be answering this node's applications.

use super::{Machine, State};
use crate::wire::{Incarnation, RunId};

/// For as long as it stays the same, the node gives keys to no other run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Company {
    pub run: RunId,
    /// The one that this machine is in session with.
    pub partner: Option<RunId>,
    term: Term,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Term {
    Active(Incarnation),
    Following { session: u64 },
}

impl Machine {
    /// `None` while it has no role.
    pub fn company(&self) -> Option<Company> {
        let (partner, term) = match &self.state {
            State::Active(active) => (active.standbys_run(), Term::Active(active.incarnation)),
            State::Following(following) => (Some(following.active), Term::Following { session: following.session }),
            State::Waiting(_) => return None,
        };
        Some(Company { run: self.parts.port.run, partner, term })
    }
}
