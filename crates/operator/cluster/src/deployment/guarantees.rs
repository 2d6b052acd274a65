//! Guaranteed rates. Only a new or a higher one is ever refused: a move, a revocation or a link's retirement may be urgent.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use anyhow::{Error, Result, ensure};
use keybraid_config::NetworkMap;
use keybraid_core::{Guarantee, Lanes, LinkEnds, NodeId};
use keybraid_model::{GuaranteeReport, WantedRate, check_promised, why_unprotected};

use super::Deployment;
use crate::Difference;

type Pair = [String; 2];

fn pair_of(guarantee: &Guarantee) -> Pair {
    [guarantee.master.clone(), guarantee.slave.clone()]
}

fn subject([master, slave]: &Pair) -> String {
    format!("the guarantee from {master:?} to {slave:?}")
}

impl Deployment {
    /// A rate of 0 ends it.
    pub fn guarantee(&mut self, pair: Pair, bits_per_s: u32) -> Result<()> {
        for name in &pair {
            self.place(name)?;
            ensure!(bits_per_s == 0 || self.is_enrolled(name), "application {name:?} is revoked");
        }
        ensure!(pair[0] != pair[1], "a guarantee is for two applications");
        self.set_by_command(subject(&pair), bits_per_s > 0);
        self.set_rates_of([(pair, bits_per_s)].into())
    }

    /// Makes them those of a network file, but for a scenario's pairs and what a command has set.
    pub(super) fn apply_guarantees(
        &mut self,
        wanted: &[WantedRate],
        unseen: &mut Vec<Difference>,
    ) -> Result<()> {
        let (mut rates, of_scenario) = (rates_of(wanted), self.pair_names()?);
        for held in self.map.guarantees.clone().iter().filter(|it| !of_scenario.contains(&it.master)) {
            let pair = pair_of(held);
            let rate = rates.entry(pair.clone()).or_insert(0);
            if self.leaves(subject(&pair), *rate == held.bits_per_s, "guarantee", unseen) {
                *rate = held.bits_per_s;
            }
        }
        self.set_rates_of(rates)
    }

    pub(super) fn add_guarantees(&mut self, wanted: &[WantedRate]) -> Result<()> {
        // In their own order, so that a network fits exactly if its plan does.
        let new = |it: &WantedRate| self.unbooked([it.master.clone(), it.slave.clone()], it.bits_per_s.get());
        self.map.guarantees = wanted.iter().filter_map(new).collect();
        self.book_guarantees()?;
        check_promised(&self.map.guarantees, |node| self.name(node).into()).map_err(Error::msg)
    }

    fn set_rates_of(&mut self, mut rates: BTreeMap<Pair, u32>) -> Result<()> {
        let mut promised = BTreeSet::new();
        for held in &mut self.map.guarantees {
            if let Some(rate) = rates.remove(&pair_of(held)) {
                promised.extend((rate > held.bits_per_s).then(|| pair_of(held)));
                held.bits_per_s = rate;
            }
        }
        for (pair, rate) in rates {
            self.map.guarantees.extend(self.unbooked(pair.clone(), rate));
            promised.insert(pair);
        }
        // Nor may a new rate take the room that another has for a recovery.
        if !promised.is_empty() {
            let is_safe = |it: &&Guarantee| {
                !it.recoveries.is_empty() && why_unprotected(it, |_| String::new()).is_none()
            };
            promised.extend(self.map.guarantees.iter().filter(is_safe).map(pair_of));
        }
        self.book_guarantees()?;
        let promised = self.map.guarantees.iter().filter(|it| promised.contains(&pair_of(it)));
        check_promised(promised, |node| self.name(node).into()).map_err(Error::msg)
    }

    /// `None` if it has ended, as it does with either application or its node.
    fn unbooked(&self, pair: Pair, bits_per_s: u32) -> Option<Guarantee> {
        let enrolled =
            |name: &String| Some(&self.applications[self.place(name).ok()?]).filter(|it| !it.revoked);
        let (a, b) = (enrolled(&pair[0])?, enrolled(&pair[1])?);
        let nodes = [self.node_id(&a.node).ok()?, self.node_id(&b.node).ok()?];
        let lanes = Lanes::of(a.shielded || b.shielded, a.refuse_single_path || b.refuse_single_path);
        let recovery = [a, b].map(|it| self.node_id(it.recovery.as_ref()?).ok());
        (bits_per_s > 0).then(|| Guarantee::new(pair, nodes, lanes, bits_per_s).with_recovery(recovery))
    }

    /// Those that a delta has ended. Their rates stay booked until the next whole edition.
    pub fn guarantees_of_the_revoked(&self) -> Vec<Pair> {
        let is_revoked = |name: &String| self.place(name).is_ok_and(|place| self.applications[place].revoked);
        self.map.guarantees.iter().map(pair_of).filter(|pair| pair.iter().any(is_revoked)).collect()
    }

    /// Or whoever is next enrolled under the name would have them.
    pub(super) fn end_guarantees_of_the_revoked(&mut self) {
        let ended = BTreeSet::from_iter(self.guarantees_of_the_revoked());
        self.map.guarantees.retain(|it| !ended.contains(&pair_of(it)));
        ended.iter().for_each(|pair| self.set_by_command(subject(pair), false));
    }

    /// Follows whatever has happened to their applications and their links.
    pub(super) fn book_guarantees(&mut self) -> Result<()> {
        if self.map.guarantees.is_empty() {
            return Ok(());
        }
        let mut all = Vec::new();
        for held in std::mem::take(&mut self.map.guarantees) {
            match self.unbooked(pair_of(&held), held.bits_per_s) {
                Some(new) if (new.nodes, new.lanes) == (held.nodes, held.lanes) => {
                    all.push(held.with_recovery(new.recovery_nodes()));
                }
                Some(new) => all.push(new),
                None => self.set_by_command(subject(&pair_of(&held)), false),
            }
        }
        keybraid_core::book(&self.map.topology()?, &mut all);
        self.map.guarantees = all;
        Ok(())
    }

    pub fn guarantees(&self) -> &[Guarantee] {
        &self.map.guarantees
    }

    /// A sentence for each that has changed since they were `old`.
    pub fn guarantee_changes(&self, old: &[Guarantee]) -> Vec<Difference> {
        differences(old, &self.map)
    }

    /// As a network file would have them.
    pub(super) fn wanted_rates(&self) -> Result<Vec<WantedRate>> {
        let of_scenario = self.pair_names()?;
        let wanted = |it: &Guarantee| {
            let [master, slave] = pair_of(it);
            Some(WantedRate { master, slave, bits_per_s: NonZeroU32::new(it.bits_per_s)? })
        };
        Ok(self
            .map
            .guarantees
            .iter()
            .filter(|it| !of_scenario.contains(&it.master))
            .filter_map(wanted)
            .collect())
    }
}

fn rates_of(wanted: &[WantedRate]) -> BTreeMap<Pair, u32> {
    wanted.iter().map(|it| ([it.master.clone(), it.slave.clone()], it.bits_per_s.get())).collect()
}

/// The `failing` links, by their ends' names, do not give what is booked on them.
pub fn guarantee_report(
    map: &NetworkMap,
    failing: &[[&str; 2]],
    recovered: &BTreeSet<String>,
) -> Result<GuaranteeReport> {
    let ids = map.ids()?;
    let link = |[a, b]: &[&str; 2]| Some(LinkEnds::new(*ids.get(*a)?, *ids.get(*b)?));
    let name = |node: NodeId| map.nodes[node.index()].name.clone();
    Ok(GuaranteeReport::new(
        &map.topology()?,
        &map.guarantees,
        &failing.iter().filter_map(link).collect(),
        recovered,
        name,
    ))
}

/// Says nothing of one that has only moved to other paths.
pub(crate) fn differences(old: &[Guarantee], new: &NetworkMap) -> Vec<Difference> {
    let mut ended = BTreeMap::from_iter(old.iter().map(|it| (pair_of(it), it)));
    let mut found = Vec::new();
    let standing =
        |it: &Guarantee| (it.bookings.is_empty(), it.is_protected() && it.unbooked_recovery().is_none());
    for it in &new.guarantees {
        let (was, subject) = (ended.remove(&pair_of(it)), subject(&pair_of(it)));
        if was.is_none_or(|was| was.bits_per_s != it.bits_per_s) {
            found.push(format!("set {subject} at {} bits a second", it.bits_per_s));
        }
        if was.is_some_and(|was| standing(was) != standing(it)) {
            let name = |node: NodeId| new.nodes[node.index()].name.clone();
            found.push(match why_unprotected(it, name) {
                None => format!("protect {subject} again"),
                Some(cause) if it.bookings.is_empty() => format!("suspend {subject}: {cause}"),
                Some(cause) => format!("put {subject} at risk: {cause}"),
            });
        }
    }
    found.extend(ended.keys().map(|pair| format!("end {}", subject(pair))));
    found.into_iter().map(Difference::new).collect()
}
