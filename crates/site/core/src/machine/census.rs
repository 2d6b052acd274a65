//! Tells an operator who is about to remove a machine which keys this one holds, and what it stores for other nodes.
//!
//! A backlog is counted in short steps, between which the machine serves. Whatever it held throughout is counted.

use std::collections::BTreeMap;

use serde_bytes::ByteBuf;

use super::Machine;
use super::parts::Parts;
use super::replication::recorder::{Page, Period};
use crate::journal::{self, Record};
use crate::stock::KeyCount;
use crate::wire::{Deed, Place, RunId};
use crate::{Custody, Entrusted, Holding, Node, NodeId, Recorded, Recovery, Role, Tally};

/// A count that is under way. Pass it to [`Machine::count`] until that has the outcome.
pub struct Census {
    /// The active run that it began with, if any.
    run: Option<RunId>,
    /// `None` if they are not wanted. It has the recoveries as they were at the start.
    custody: Option<Custody>,
    deeds: BTreeMap<Entrusted, Tally>,
    /// The node whose deeds are next, and which of them.
    next: Option<(NodeId, Next)>,
    keys: KeyCount,
}

enum Next {
    Recorded(ByteBuf),
    Deposited(Option<Place>),
}

impl Machine {
    /// Its custody takes the longest, since every deed must be read.
    pub fn begin_census(&self, with_custody: bool) -> Census {
        Census {
            run: self.active_node().map(Node::run),
            custody: with_custody.then(|| self.recoveries_in_custody()),
            deeds: BTreeMap::new(),
            next: with_custody.then(|| (NodeId(0), Next::Recorded(ByteBuf::new()))),
            keys: KeyCount::default(),
        }
    }

    /// Takes a step of about a millisecond. The last returns the holdings if the machine is active, and its custody if that was wanted.
    pub fn count(&self, census: &mut Census) -> Option<(Option<Vec<Holding>>, Option<Custody>)> {
        if census.run != self.active_node().map(Node::run) {
            *census = self.begin_census(census.custody.is_some());
        }
        // Most nodes have left nothing here.
        while let Some((source, next)) = census.next.take() {
            let has_more = self.count_deeds(census, source, next);
            if has_more {
                return None;
            }
        }
        let holdings = match self.active_node() {
            Some(node) => Some(node.count_holdings(&mut census.keys)?),
            None => None,
        };
        // A recovery that became whole meanwhile may have deeds that came too late to be counted.
        let now = self.recoveries_in_custody();
        let custody = census.custody.take().map(|mut custody| {
            custody.inherited.retain(|it| now.inherited.contains(it));
            custody.closed.retain(|it| now.closed.contains(it));
            for recorded in custody.recorded.iter_mut().flatten() {
                recorded.is_whole &= self.parts.recordings.is_whole(recorded.node, Period::Stopped);
            }
            Custody { deeds: std::mem::take(&mut census.deeds).into_iter().collect(), ..custody }
        });
        Some((holdings, custody))
    }

    fn active_node(&self) -> Option<&Node> {
        self.node().filter(|_| self.role() == Role::Active)
    }

    /// Counts one page of them. Returns whether it had any.
    fn count_deeds(&self, census: &mut Census, source: NodeId, next: Next) -> bool {
        let is_recorded = matches!(next, Next::Recorded(_));
        let (deeds, rest) = match next {
            Next::Recorded(from) => {
                let Page { facts, rest, .. } = self.parts.recordings.page(source, Period::Stopped, &from);
                let deeds = facts.iter().map(|(name, value)| match journal::decode(name)? {
                    Record::Deed(stock, id) => Some(((stock, id), Deed::decode(value)?)),
                    _ => None,
                });
                (Vec::from_iter(deeds), Some(rest.map_or(Next::Deposited(None), Next::Recorded)))
            }
            Next::Deposited(from) => {
                let (deposits, rest) =
                    self.node().map(|node| node.deposits_of(source, from)).unwrap_or_default();
                let deeds = deposits.iter().map(|deposit| Some((deposit.of, Deed::decode(&deposit.deed)?)));
                (Vec::from_iter(deeds), rest.map(|from| Next::Deposited(Some(from))))
            }
        };
        let config = &self.parts.port.config;
        census.next = match rest {
            Some(rest) => Some((source, rest)),
            None if source.index() + 1 < config.topology.node_slots() => {
                Some((NodeId(source.0 + 1), Next::Recorded(ByteBuf::new())))
            }
            None => None,
        };
        for ((stock, id), deed) in deeds.iter().flatten() {
            let (facts, heir) = (&deed.facts, deed.heir().map(|it| it.node));
            let Some(issued) = &facts.issued else { continue };
            // A finished key's deed only holds its token, and has no seal.
            let is_within = stock.destination == source && deed.seal != Deed::default().seal;
            let is_revoked = facts.record().is_dead(&config.revocations);
            if !is_revoked && (is_within || issued.retry.is_some()) {
                let pads = facts.wrap.iter().flat_map(|wrap| &wrap.pads);
                let keepers = pads.map(|(stock, _)| stock.destination).collect();
                let tally = census
                    .deeds
                    .entry(Entrusted { source, is_within, is_recorded, keepers, heir })
                    .or_default();
                *tally =
                    Tally { count: tally.count + 1, highest_serial: tally.highest_serial.max(id.serial()) };
            }
        }
        !deeds.is_empty()
    }

    /// It has no deeds.
    fn recoveries_in_custody(&self) -> Custody {
        let Parts { port, notes, recordings, recoveries, .. } = &self.parts;
        let has_inherited = |it: &&Recovery| {
            self.node().is_some_and(|node| node.has_inherited(it) && node.has_masks_of(it.node))
        };
        let is_closed = |it: &&Recovery| {
            recordings.is_whole(it.node, Period::Recovered(it.view))
                && notes
                    .latest(it.node)
                    .is_some_and(|view| view.name.number <= it.view.number.saturating_add(1))
        };
        let recorded = (0..).map(NodeId).take(port.config.topology.node_slots()).filter_map(|node| {
            let view = notes.latest(node)?;
            let is_whole = recordings.is_whole(node, Period::Stopped);
            Some(Recorded {
                node,
                view: view.name.number,
                recorders: view.recorders.machines().collect(),
                witnesses: view.witnesses.iter().map(|it| it.machine).collect(),
                is_named: view.names_witness(port.me(), port.run),
                is_whole,
            })
        });
        Custody {
            deeds: Vec::new(),
            recorded: Some(recorded.collect()),
            inherited: recoveries.news.all().filter(has_inherited).cloned().collect(),
            closed: recoveries.news.all().filter(is_closed).cloned().collect(),
        }
    }
}
