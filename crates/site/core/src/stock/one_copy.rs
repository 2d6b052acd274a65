//! Shows which keys have one copy, since the other node has lost its own and is yet to be sent them again, or has retired.

use std::collections::{BTreeMap, BTreeSet};

use super::Stocks;
use super::context::Common;
use super::end::End;
use super::ledger::Wraps;
use crate::env::Env;
use crate::wire::{Place, StockId};
use crate::{AlarmKind, AlarmSubject, Holding, KeyId, Micros, NodeId, SECOND};

/// After any crash a few keys that were being bound are sent again, well within this long.
const ALARM_AFTER: Micros = 2 * SECOND;

/// That takes about a millisecond.
const WRAPS_PER_STEP: usize = 512;

/// A count of the holdings that is under way.
#[derive(Default)]
pub(crate) struct KeyCount {
    next: Next,
    own: BTreeMap<StockId, Wraps>,
    inherited: BTreeMap<StockId, Wraps>,
}

/// Where that goes on: among lost nodes' deeds, and then among the keys within this node.
#[derive(Clone, Copy)]
enum Next {
    Estates(KeyId),
    Own(Option<Place>),
}

impl Default for Next {
    fn default() -> Self {
        Self::Estates(KeyId::default())
    }
}

/// Since when keys shared with each node have had one copy.
pub(super) type OneCopySince = BTreeMap<NodeId, Micros>;

impl Stocks {
    /// The nodes that have lost keys of which this one has the only copy.
    pub fn owed_nodes(&self, env: &Env) -> BTreeSet<NodeId> {
        let peers = self.table.iter().filter(|end| self.owes(end)).map(|end| end.shared.channel.peer);
        peers.filter(|peer| !env.is_retired(*peer)).collect()
    }

    /// Takes a step of the count, and returns its outcome after the last. It misses no key that was here throughout.
    pub fn count_holdings(&self, env: &Env, count: &mut KeyCount) -> Option<Vec<Holding>> {
        let Common { ledger, estates, .. } = &self.common;
        if let Next::Estates(from) = count.next {
            count.next = estates
                .count_wraps(env, from, WRAPS_PER_STEP, &mut count.inherited)
                .map_or(Next::Own(None), Next::Estates);
        }
        let Next::Own(last) = count.next else { return None };
        if last.is_none() {
            ledger.count_parked_wraps(&mut count.own);
        }
        if let last @ Some(_) = ledger.count_wraps(env, last, WRAPS_PER_STEP, &mut count.own) {
            count.next = Next::Own(last);
            return None;
        }
        let holding = |(stock, counts)| {
            let end = self.table.get(stock);
            let end = end.filter(|end| end.ledger_sync.is_in_step() && !self.owes(end) && !self.waits(end));
            let mut in_step =
                end.and_then(|end| Some([end.shared.channel.run, end.shared.channel.peer_run()?]));
            in_step.iter_mut().for_each(|runs| runs.sort());
            Holding { in_step, ..counts }
        };
        let inherited = count.inherited.iter().map(|(stock, wraps)| wraps.holding_of(*stock));
        Some(ledger.holdings(env, &count.own).map(holding).chain(inherited).collect())
    }

    fn owes(&self, End { shared, ledger_sync, .. }: &End) -> bool {
        let ledger = &self.common.ledger;
        // With no link key for a new secret, the ledgers cannot even be compared.
        shared.channel.may_be_forgotten()
            && ledger.find_account(shared.id).is_some_and(|it| it.tally().whole > 0)
            || ledger_sync.restoring.owed().any(|id| ledger.get(shared.id, id).is_some())
    }

    fn waits(&self, end: &End) -> bool {
        self.common.ledger.find_account(end.shared.id).is_some_and(|it| it.tally().missing > 0)
    }

    /// Both nodes raise it, since only the one that waits knows when a key has been stored.
    pub(super) fn review_copies(&mut self, env: &mut Env) {
        let mut peers = self.owed_nodes(env);
        peers.extend(self.table.iter().filter(|end| self.waits(end)).map(|end| end.shared.channel.peer));
        peers.extend(self.passes.as_ref().filter(|passes| passes.is_exposed).map(|_| env.me()));
        let Common { ledger, estates, .. } = &self.common;
        peers.extend(
            (ledger.has_keys_of_retired(env) || estates.has_wraps_of_retired(env)).then_some(env.me()),
        );
        peers.iter().for_each(|peer| _ = self.one_copy_since.entry(*peer).or_insert(env.now));
        self.one_copy_since.retain(|peer, since| {
            let is_raised = peers.contains(peer) && env.now >= *since + ALARM_AFTER;
            env.set_alarm(AlarmKind::OneCopy, AlarmSubject::Node(*peer), is_raised);
            peers.contains(peer)
        });
    }
}
