//! Shows which keys have one copy, since the other node has lost its own and is yet to be sent them again.

use std::collections::{BTreeMap, BTreeSet};

use super::Stocks;
use super::end::End;
use crate::env::Env;
use crate::{AlarmKind, AlarmSubject, Holding, Micros, NodeId, SECOND};

/// After any crash a few keys that were being bound are sent again, well within this long.
const ALARM_AFTER: Micros = 2 * SECOND;

/// Since when keys shared with each node have had one copy.
pub(super) type OneCopySince = BTreeMap<NodeId, Micros>;

impl Stocks {
    /// The nodes that have lost keys of which this one has the only copy.
    pub fn owed_nodes(&self, env: &Env) -> BTreeSet<NodeId> {
        let peers = self.table.iter().filter(|end| self.owes(end)).map(|end| end.shared.channel.peer);
        peers.filter(|peer| !env.is_retired(*peer)).collect()
    }

    /// It looks at every key.
    pub fn holdings(&self, env: &Env) -> Vec<Holding> {
        let holding = |(stock, counts)| {
            let end = self.table.get(stock);
            let end = end.filter(|end| end.ledger_sync.is_in_step() && !self.owes(end) && !self.waits(end));
            let mut in_step =
                end.and_then(|end| Some([end.shared.channel.run, end.shared.channel.peer_run()?]));
            in_step.iter_mut().for_each(|runs| runs.sort());
            Holding { in_step, ..counts }
        };
        self.common.ledger.holdings(env).map(holding).chain(self.common.estates.holdings(env)).collect()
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
        peers.iter().for_each(|peer| _ = self.one_copy_since.entry(*peer).or_insert(env.now));
        self.one_copy_since.retain(|peer, since| {
            let is_raised = peers.contains(peer) && env.now >= *since + ALARM_AFTER;
            env.set_alarm(AlarmKind::OneCopy, AlarmSubject::Node(*peer), is_raised);
            peers.contains(peer)
        });
    }
}
