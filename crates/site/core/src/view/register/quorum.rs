//! Which sets of voters may choose a view's successor.

use std::collections::BTreeSet;

use super::{Member, View, Witness};
use crate::MachineId;
use crate::planted::{self, Bug};
use crate::quorum::is_quorum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Quorum {
    /// Most of the named runs, or the leader's if there are no witnesses. Any two share a run, so the lineage goes on.
    Named,
    /// Any runs of enough voters to share two with every other quorum, so that one may have forgotten. Failing that
    /// many, it is every witness. It begins a lineage.
    Wide,
}

impl View {
    /// The best quorum that these runs make.
    pub fn quorum(&self, runs: &BTreeSet<Member>) -> Option<Quorum> {
        let has = |machine: &MachineId| runs.iter().any(|it| it.machine == *machine);
        if !self.machines.is_empty() && !self.machines.iter().any(has) {
            return None;
        }
        let is_whole = !self.machines.is_empty() && self.machines.iter().all(has);
        let (is_named, is_wide) = if self.witnesses.is_empty() {
            (self.leader.is_some_and(|leader| runs.contains(&leader)), is_whole)
        } else {
            let is_named =
                |it: &Witness| it.run.is_some_and(|run| runs.contains(&Member { machine: it.machine, run }));
            let can_spare = |spared: &Witness| self.most(|it| it != spared && has(&it.machine));
            let is_wide = ((is_whole || planted::has(Bug::AnyMajority)) && self.most(|it| has(&it.machine)))
                || self.witnesses.iter().all(can_spare)
                || self.witnesses.iter().all(|it| has(&it.machine));
            (self.most(is_named), is_wide)
        };
        is_named.then_some(Quorum::Named).or(is_wide.then_some(Quorum::Wide))
    }

    fn most(&self, holds: impl Fn(&Witness) -> bool) -> bool {
        let nodes = Vec::from_iter(self.witnesses.iter().map(|it| it.machine.node));
        is_quorum(&nodes, |node| self.witnesses.iter().any(|it| it.machine.node == node && holds(it)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, Side};

    const NAMED: u64 = 1;
    const RESTARTED: u64 = 2;

    fn view(machines: usize, witnesses: u16) -> View {
        let own = [Side::First, Side::Second].map(|side| MachineId { node: NodeId(0), side });
        let witness =
            |node| Witness { machine: MachineId { node: NodeId(node), side: Side::First }, run: Some(NAMED) };
        View {
            leader: Some(Member { machine: own[0], run: NAMED }),
            machines: own[..machines].to_vec(),
            witnesses: (1..=witnesses).map(witness).collect(),
            ..View::default()
        }
    }

    /// `set` has a bit for each voter, the node's own machines lowest.
    fn quorum(view: &View, set: u32, run: u64) -> Option<Quorum> {
        let voters = view.voters().enumerate().filter(|(index, _)| set >> index & 1 == 1);
        view.quorum(&voters.map(|(_, machine)| Member { machine, run }).collect())
    }

    #[test]
    fn a_wide_quorum_shares_two_voters_with_any_other() {
        for (machines, witnesses) in (1..=6).map(|count| (1, count)).chain((3..=6).map(|count| (2, count))) {
            let view = &view(machines, witnesses);
            let quorums =
                |run| (0..1 << view.voters().count()).filter(move |set| quorum(view, *set, run).is_some());
            let all = Vec::from_iter(quorums(NAMED));
            let shared =
                quorums(RESTARTED).flat_map(|wide| all.iter().map(move |it| (wide & it).count_ones()));
            assert_eq!(shared.min(), Some(2), "{machines} machines and {witnesses} witnesses");
        }
    }

    #[test]
    fn after_a_blackout_a_whole_site_needs_three_of_five_and_half_a_site_four() {
        assert_eq!(quorum(&view(1, 5), 0b11100 << 1 | 0b1, RESTARTED), Some(Quorum::Wide));
        assert_eq!(quorum(&view(2, 5), 0b11100 << 2 | 0b11, RESTARTED), Some(Quorum::Wide));
        assert_eq!(quorum(&view(2, 5), 0b11100 << 2 | 0b10, RESTARTED), None);
        assert_eq!(quorum(&view(2, 5), 0b11110 << 2 | 0b10, RESTARTED), Some(Quorum::Wide));
    }

    #[test]
    fn a_sole_witness_that_restarts_is_a_wide_quorum() {
        assert_eq!(quorum(&view(2, 1), 0b110, NAMED), Some(Quorum::Named));
        assert_eq!(quorum(&view(2, 1), 0b110, RESTARTED), Some(Quorum::Wide));
    }

    #[test]
    fn with_no_witnesses_only_the_leaders_run_continues_a_lineage() {
        assert_eq!(quorum(&view(2, 0), 0b01, NAMED), Some(Quorum::Named));
        assert_eq!(quorum(&view(2, 0), 0b10, NAMED), None);
        assert_eq!(quorum(&view(2, 0), 0b01, RESTARTED), None);
        assert_eq!(quorum(&view(2, 0), 0b11, RESTARTED), Some(Quorum::Wide));
        assert_eq!(quorum(&view(1, 0), 0b1, RESTARTED), Some(Quorum::Wide));
    }
}
