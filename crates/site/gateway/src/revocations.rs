//! A revoked name's keys are voided abroad. Every book that has one keeps it until the peer has acknowledged that, so no
//! lost disk undoes a revocation.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;
use uuid::Uuid;

use crate::book::{IDS_IN_A_VOID, Tenant};
use crate::chores::LONGEST_PAUSE;
use crate::errand::{Report, Task};
use crate::holders::LEAST_KEEP_S;
use crate::planted::{self, Bug};
use crate::{Failure, Gateway, Machine, Pair};

/// A pair's latest keys are the likeliest to be waiting, so every pair has a few voided before any has many.
const FIRST_PAGE: usize = 8;
/// About as long as a peer takes over one void.
const FIRST_PAUSE: Duration = Duration::from_millis(250);

enum Page {
    Empty,
    Dropped,
    /// It stays in this book, since the peer has yet to acknowledge it.
    Owed,
}

impl Gateway {
    /// The peers that have yet to acknowledge a void, be it stored or due for a revoked name's key.
    pub async fn peers_owing(&self) -> Result<BTreeSet<String>, Failure> {
        if !self.state.book.has_file() {
            return Ok(BTreeSet::new());
        }
        // In one turn of the book, since an eviction turns the one into the other.
        let (tenants, queues) =
            self.state.book.run(|table| Ok((table.tenants()?, table.queues_of_voids()?))).await?;
        let revoked = tenants.into_iter().filter(|it| self.host.is_revoked(&it.pair, it.revoked));
        Ok(revoked.map(|it| it.peer).chain(queues.into_iter().map(|it| it.peer)).collect())
    }

    /// Ends once the book has no key of this one's.
    pub(crate) async fn evict(self, tenant: Tenant) -> Result<(), Failure> {
        if planted::has(Bug::ForgetRevocation) || planted::has(Bug::IgnoreCounts) {
            return Ok(());
        }
        let (mut count, mut pause) = (FIRST_PAGE, FIRST_PAUSE);
        loop {
            match self.state.evictions.run(self.evict_page(&tenant, count)).await? {
                Page::Empty => return Ok(()),
                Page::Dropped => pause = FIRST_PAUSE,
                Page::Owed => {
                    sleep(pause).await;
                    pause = LONGEST_PAUSE.min(2 * pause);
                }
            }
            count = IDS_IN_A_VOID.min(2 * count);
        }
    }

    /// Of its latest `count` keys.
    async fn evict_page(&self, tenant: &Tenant, count: usize) -> Result<Page, Failure> {
        let (book, own) = (&self.state.book, tenant.clone());
        let ids = book.run(move |table| table.keys_of(&own, count)).await?;
        if ids.is_empty() {
            return Ok(Page::Empty);
        }
        let own = tenant.clone();
        if self.state.peers.contains_key(&tenant.peer) {
            self.void_abroad(own, ids).await?;
        } else if self.are_void_abroad(tenant, &ids).await {
            book.run(move |table| table.evict(&own, &ids, 0)).await?;
        } else {
            return Ok(Page::Owed);
        }
        Ok(Page::Dropped)
    }

    /// It has a gateway see to that.
    async fn are_void_abroad(&self, tenant: &Tenant, ids: &[Uuid]) -> bool {
        let Tenant { pair, peer, revoked } = tenant;
        let task = Task::Evict { peer: peer.clone(), revoked: *revoked, ids: ids.to_vec() };
        let ask = |machine: Machine| self.ask_first_running(vec![machine], (pair, peer), task.clone());
        let others = self.host.haunts(pair).into_iter().filter(|machine| !machine.is_this_one);
        let mut answers = FuturesUnordered::from_iter(others.map(ask));
        while let Some(answer) = answers.next().await {
            if answer.is_ok_and(|report| !report.is_owed) {
                return true;
            }
        }
        false
    }

    pub(crate) async fn serve_eviction(
        &self,
        caller: &str,
        tenant: Tenant,
        ids: Vec<Uuid>,
    ) -> Result<Report, Failure> {
        let may_ask = self.state.peers.contains_key(&tenant.peer)
            && self.host.is_revoked(&tenant.pair, tenant.revoked)
            && self.host.haunts(&tenant.pair).iter().any(|machine| machine.name == caller);
        match may_ask {
            true => Ok(Report { is_owed: self.void_abroad(tenant, ids).await?, ..Report::default() }),
            false => Err(Failure::Forbidden(format!("{caller:?} may not have this machine void those keys"))),
        }
    }

    /// The peer has voided these IDs of a revoked pair. Their keys may yet come, once it is enrolled again.
    pub(crate) async fn bar(&self, pair: &Pair, peer: &str, ids: &[Uuid]) -> Result<(), Failure> {
        let ask = |machine| self.ask_first_running(vec![machine], (pair, peer), Task::Bar(ids.to_vec()));
        try_join_all(Vec::from_iter(self.host.haunts(pair).into_iter().map(ask))).await.map(drop)
    }

    pub(crate) async fn serve_bar(
        &self,
        caller: &str,
        pair: Pair,
        ids: Vec<Uuid>,
    ) -> Result<Report, Failure> {
        let is_among = |machines: Vec<Machine>| machines.iter().any(|machine| machine.name == caller);
        if !is_among(self.state.registers.gateways()) || !is_among(self.host.haunts(&pair)) {
            return Err(Failure::Forbidden(format!("{caller:?} was not that pair's gateway")));
        }
        let peer = self.host.peer_of_revoked(&pair).ok_or(Failure::UNSURE)?;
        self.state.book.run(move |table| table.bar(&pair, &peer, &ids, LEAST_KEEP_S)).await?;
        Ok(Report::default())
    }

    /// Returns whether the peer has yet to acknowledge some of the pair's voids.
    async fn void_abroad(&self, tenant: Tenant, ids: Vec<Uuid>) -> Result<bool, Failure> {
        let is_owed = self.state.book.run(move |table| table.evict_abroad(&tenant, &ids, LEAST_KEEP_S)).await;
        self.state.news.notify_one();
        is_owed
    }
}
