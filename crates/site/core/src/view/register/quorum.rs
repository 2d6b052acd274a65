//! Which sets of voters may choose a view's successor.

use std::collections::BTreeSet;

use super::{Member, View, Witness};
use crate::MachineId;
use crate::planted::{self, Bug};
use crate::quorum::is_quorum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Quorum {
    /// Most of the named runs, or the active run's if there are no witnesses. Any two share a run, so the lineage goes on.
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
        // A recorder's quorum has none of the machines, so they are then no voter that every quorum shares.
        let is_whole =
            !self.machines.is_empty() && self.machines.iter().all(has) && self.recorders.guard.is_none();
        let (is_named, is_wide) = if self.witnesses.is_empty() {
            (self.active.is_some_and(|active| runs.contains(&active)), is_whole)
        } else {
            let can_spare = |spared: &Witness| self.most(|it| it != spared && has(&it.machine));
            let is_wide = ((is_whole || planted::has(Bug::AnyMajority)) && self.most(|it| has(&it.machine)))
                || self.witnesses.iter().all(can_spare)
                || self.witnesses.iter().all(|it| has(&it.machine));
            (self.has_named(runs), is_wide)
        };
        is_named.then_some(Quorum::Named).or(is_wide.then_some(Quorum::Wide))
    }

    /// The same for a recorder, which may choose a guarded view's successor without the node's machines.
    pub fn recorders_quorum(&self, runs: &BTreeSet<Member>) -> Option<Quorum> {
        (self.recorders.guard.is_some() && self.has_named(runs)).then_some(Quorum::Named)
    }

    fn has_named(&self, runs: &BTreeSet<Member>) -> bool {
        self.most(|it| it.run.is_some_and(|run| runs.contains(&Member { machine: it.machine, run })))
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
            active: Some(Member { machine: own[0], run: NAMED }),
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
    fn a_wide_quorum_shares_two_witnesses_with_a_recorders() {
        for (machines, witnesses) in [1, 2].into_iter().flat_map(|own| (3..=6).map(move |count| (own, count)))
        {
            let view = &mut view(machines, witnesses);
            view.recorders.guard = Some(1);
            let (view, sets) = (&*view, 0..1u32 << view.voters().count());
            let named = |set: u32| {
                let voters = view.voters().enumerate().filter(|(index, _)| set >> index & 1 == 1);
                voters.map(|(_, machine)| Member { machine, run: NAMED }).collect()
            };
            let recorders =
                Vec::from_iter(sets.clone().filter(|set| view.recorders_quorum(&named(*set)).is_some()));
            let wide = sets.filter(|set| quorum(view, *set, RESTARTED).is_some());
            let shared = wide.flat_map(|wide| recorders.iter().map(move |it| (wide & it).count_ones()));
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
    fn with_no_witnesses_only_the_active_run_continues_a_lineage() {
        assert_eq!(quorum(&view(2, 0), 0b01, NAMED), Some(Quorum::Named));
        assert_eq!(quorum(&view(2, 0), 0b10, NAMED), None);
        assert_eq!(quorum(&view(2, 0), 0b01, RESTARTED), None);
        assert_eq!(quorum(&view(2, 0), 0b11, RESTARTED), Some(Quorum::Wide));
        assert_eq!(quorum(&view(1, 0), 0b1, RESTARTED), Some(Quorum::Wide));
    }
}
