//! Who else may be answering this node's applications.

use super::{Machine, State};
use crate::Company;

impl Machine {
    /// `None` while it has no role.
    pub fn company(&self) -> Option<Company> {
        let (partner, term) = match &self.state {
            State::Active(active) => (active.standbys_run(), active.incarnation.number),
            State::Following(following) => (Some(following.active), following.session),
            State::Waiting(_) => return None,
        };
        let (is_alone, absences) = (self.is_alone() && partner.is_none(), self.parts.port.absences);
        Some(Company { run: self.parts.port.run, partner, term, is_alone, absences })
    }
}
