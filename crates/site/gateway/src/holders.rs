//! The machines of the gateway and of the slave's node each have a book. They need no vote, since a fate never changes
//! back: the run that was sent a key can give it out, and a key is void or unknown only on the word of all.

use std::collections::BTreeMap;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use uuid::Uuid;

use crate::book::{Change, Entry, Fate, Row};
use crate::errand::Task;
use crate::messages::{MAX_IDS, Status};
use crate::{Failure, Gateway, Machine, Route};

impl Route {
    pub(crate) fn holders(&self) -> impl Iterator<Item = &Machine> {
        self.home
            .iter()
            .chain(self.gateway.iter().filter(|machine| !self.home.contains(machine)))
            .chain(&self.keepers)
    }

    pub(crate) fn is_held_here(&self) -> bool {
        self.holders().any(|machine| machine.is_this_one)
    }

    /// How long an ID is remembered.
    pub(crate) fn keep_s(&self) -> u32 {
        self.key_lifetime_s.saturating_mul(2).try_into().unwrap_or(u32::MAX)
    }
}

impl Gateway {
    /// Each holder's answer as it comes.
    pub(crate) fn ask_holders(
        &self,
        route: &Route,
        change: &Change,
    ) -> FuturesUnordered<impl Future<Output = (Machine, Result<Vec<Row>, Failure>)> + use<>> {
        let ask = |machine: &Machine| {
            let (machine, report) = (machine.clone(), self.ask(machine, route, Task::Book(change.clone())));
            async move { (machine, report.await.map(|report| report.rows)) }
        };
        route.holders().map(ask).collect()
    }

    /// At the slave's node: the entries for these IDs, in their order. From now on no void of them succeeds.
    pub async fn claim(&self, route: &Route, ids: &[Uuid]) -> Result<Vec<Entry>, Failure> {
        let has_caught_up = self.has_caught_up(route);
        let mut entries = self.claim_anywhere(route, ids, has_caught_up).await?;
        if route.gateway.iter().any(|machine| machine.is_this_one) {
            self.claim_elsewhere(route, ids).await?;
        }
        entries.iter_mut().for_each(|entry| entry.has_twin |= !has_caught_up);
        Ok(entries)
    }

    /// A gateway fills its own book, so a row there does not show that a void would reach this run.
    async fn claim_elsewhere(&self, route: &Route, ids: &[Uuid]) -> Result<(), Failure> {
        let mut answers = self.ask_holders(route, &Change::Claim { ids: ids.to_vec(), is_checked: false });
        let (mut unconfirmed, mut voided, mut silence) = (ids.to_vec(), Vec::new(), None);
        while let Some((machine, answer)) = answers.next().await {
            let rows = answer.map_err(|failure| silence = Some(failure)).unwrap_or_default();
            for row in rows.iter().filter(|_| !machine.is_this_one) {
                match row.entry {
                    Some(_) => unconfirmed.retain(|id| *id != row.id),
                    None => voided.push(row.id),
                }
            }
            if unconfirmed.is_empty() {
                return Ok(());
            }
        }
        let is_voided = unconfirmed.iter().any(|id| voided.contains(id));
        silence.or(is_voided.then_some(Failure::NotFound)).map_or(Ok(()), Err)
    }

    async fn claim_anywhere(
        &self,
        route: &Route,
        ids: &[Uuid],
        has_caught_up: bool,
    ) -> Result<Vec<Entry>, Failure> {
        let change = |is_checked: bool| Change::Claim { ids: ids.to_vec(), is_checked };
        // Even a book that has caught up may be a second copy, which no void reaches. So it claims alone only what
        // this run was sent.
        let own = self.state.book.apply(&route.pair, change(false)).await?;
        if own.iter().any(|row| row.entry.is_none()) {
            return Err(Failure::NotFound);
        }
        if let Some(entries) = claimed(ids, &own) {
            return Ok(entries);
        }
        // A void that succeeded is in every book, so it takes two old disks to hide one from two books.
        let is_alive = |id: &Uuid, rows: &[Row], are_all: bool| {
            let fates = Vec::from_iter(rows.iter().filter(|row| row.id == *id).map(|row| row.fate));
            let is_held = fates.iter().all(|fate| matches!(fate, Fate::Stale | Fate::Copied));
            let is_sure = are_all && has_caught_up && !fates.is_empty()
                || fates.iter().filter(|fate| **fate == Fate::Stale).count() >= 2;
            fates.contains(&Fate::Claimed) || is_held && is_sure
        };
        let if_alive = |rows: &[Row], are_all: bool| {
            ids.iter().all(|id| is_alive(id, rows, are_all)).then(|| claimed(ids, rows))
        };
        match self.gather(route, change(false), if_alive).await {
            Ok(Some(entries)) => Ok(entries),
            Ok(None) => self.gather(route, change(true), |rows, _| claimed(ids, rows)).await,
            Err(Failure::NotFound) if !has_caught_up => Err(Failure::UNSURE),
            Err(failure) => Err(failure),
        }
    }

    /// Until the rows so far, and whether they are all, let `conclude` give something.
    async fn gather<T>(
        &self,
        route: &Route,
        change: Change,
        conclude: impl Fn(&[Row], bool) -> Option<T>,
    ) -> Result<T, Failure> {
        let (mut answers, mut rows, mut silence) = (self.ask_holders(route, &change), Vec::new(), None);
        while let Some((_, answer)) = answers.next().await {
            rows.extend(answer.map_err(|failure| silence = Some(failure)).unwrap_or_default());
            if let Some(conclusion) = conclude(&rows, answers.is_empty() && silence.is_none()) {
                return Ok(conclusion);
            }
        }
        Err(silence.unwrap_or(Failure::NotFound))
    }

    /// With no IDs it voids all of the pair's keys, and reports on up to [`MAX_IDS`] of them.
    pub(crate) async fn void_inward(
        &self,
        route: &Route,
        mut ids: Vec<Uuid>,
    ) -> Result<Vec<(Uuid, Status)>, Failure> {
        if ids.is_empty() {
            ids = self.fates(route, Change::VoidAll).await?.into_keys().rev().take(MAX_IDS).collect();
        }
        let fates = self.fates(route, Change::Void { ids, keep_s: route.keep_s() }).await?;
        Ok(fates.into_iter().map(|(id, fates)| (id, verdict(&fates))).collect())
    }

    pub(crate) async fn fates(
        &self,
        route: &Route,
        change: Change,
    ) -> Result<BTreeMap<Uuid, Vec<Fate>>, Failure> {
        let (mut answers, mut fates) = (self.ask_holders(route, &change), BTreeMap::<Uuid, Vec<Fate>>::new());
        while let Some((_, rows)) = answers.next().await {
            rows?.into_iter().for_each(|row| fates.entry(row.id).or_default().push(row.fate));
        }
        Ok(fates)
    }
}

fn claimed(ids: &[Uuid], rows: &[Row]) -> Option<Vec<Entry>> {
    ids.iter()
        .map(|id| rows.iter().find(|row| row.id == *id && row.fate == Fate::Claimed)?.entry.clone())
        .collect()
}

/// A book that lacks what another has may have been lost, with a claim in it.
fn verdict(fates: &[Fate]) -> Status {
    let all = |wanted: Fate| fates.iter().all(|fate| *fate == wanted);
    match (all(Fate::Voided), all(Fate::Barred)) {
        (true, _) => Status::Voided,
        (_, true) => Status::NotPresent,
        _ => Status::FailedToVoid,
    }
}
