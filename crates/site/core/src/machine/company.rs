//! Who else may be answering this node's applications, or has a part in each answer.

use super::{Machine, MachineId, State};
use crate::{Company, Side};

impl Machine {
    /// The standby and the recorder that its replies wait for, while it runs the node.
    pub fn backers(&self) -> Vec<MachineId> {
        let State::Active(active) = &self.state else { return Vec::new() };
        let standby = active.standbys_run().map(|_| self.parts.port.me().partner());
        standby.into_iter().chain(self.parts.election.view().recorders.member.map(|it| it.machine)).collect()
    }

    /// The second machines that vote for their nodes, in the last view that it knows.
    pub fn voting_standbys(&self) -> impl Iterator<Item = MachineId> {
        let machines = self.parts.election.view().witnesses.iter().map(|it| it.machine);
        machines.filter(|it| it.side == Side::Second)
    }

    /// Whether the last view that it knows names this run as the active one, even if it has stepped down since.
    pub fn is_named_active(&self) -> bool {
        self.parts.is_active(self.parts.port.run)
    }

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
