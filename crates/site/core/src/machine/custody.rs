//! Tells an operator who is about to remove a machine what this one stores for other nodes.

use std::collections::BTreeMap;
use std::iter::successors;

use super::Machine;
use super::parts::Parts;
use crate::journal::{self, Record};
use crate::wire::{Deed, Place, Position};
use crate::{Custody, Entrusted, NodeId, Recovery, Tally};

impl Machine {
    /// It looks at every deed.
    pub fn custody(&self) -> Custody {
        let Parts { port, notes, recordings, recoveries, .. } = &self.parts;
        let mut deeds = BTreeMap::<Entrusted, Tally>::new();
        for source in (0..).map(NodeId).take(port.config.topology.node_slots()) {
            let recorded = self.recorded_deeds(source).map(|deed| (deed, true));
            let deposited = self.deposited_deeds(source).map(|deed| (deed, false));
            for (((stock, id), deed), is_recorded) in recorded.chain(deposited) {
                let (facts, heir) = (&deed.facts, deed.heir().map(|it| it.node));
                let Some(issued) = &facts.issued else { continue };
                // A finished key's deed only holds its token, and has no seal.
                let is_within = stock.destination == source && deed.seal != Deed::default().seal;
                let is_revoked = port.config.revocations.since(&issued.master, &issued.slave, facts.revoked);
                if !is_revoked && (is_within || issued.retry.is_some()) {
                    let pads = facts.wrap.iter().flat_map(|wrap| &wrap.pads);
                    let keepers = pads.map(|(stock, _)| stock.destination).collect();
                    let tally =
                        deeds.entry(Entrusted { source, is_within, is_recorded, keepers, heir }).or_default();
                    *tally = Tally {
                        count: tally.count + 1,
                        highest_serial: tally.highest_serial.max(id.serial()),
                    };
                }
            }
        }
        let has_inherited = |it: &&Recovery| {
            self.node().is_some_and(|node| node.has_inherited(it) && node.has_masks_of(it.node))
        };
        let is_closed = |it: &&Recovery| {
            recordings.is_whole(it.node, it.view)
                && notes
                    .latest(it.node)
                    .is_some_and(|view| view.name.number <= it.view.number.saturating_add(1))
        };
        Custody {
            deeds: deeds.into_iter().collect(),
            inherited: recoveries.news.all().filter(has_inherited).cloned().collect(),
            closed: recoveries.news.all().filter(is_closed).cloned().collect(),
        }
    }

    fn recorded_deeds(&self, source: NodeId) -> impl Iterator<Item = (Place, Deed)> {
        let page = move |from: &[u8]| self.parts.recordings.page(source, from, Position::default());
        let pages = successors(Some(page(&[])), move |(_, rest)| Some(page(rest.as_ref()?)));
        pages.flat_map(|(facts, _)| facts).filter_map(|(name, value)| match journal::decode(&name)? {
            Record::Deed(stock, id) => Some(((stock, id), Deed::decode(&value)?)),
            _ => None,
        })
    }

    fn deposited_deeds(&self, source: NodeId) -> impl Iterator<Item = (Place, Deed)> {
        let deposits = self.node().into_iter().flat_map(move |node| node.deposits_of(source));
        deposits.filter_map(|deposit| Some((deposit.of, Deed::decode(&deposit.deed)?)))
    }
}
