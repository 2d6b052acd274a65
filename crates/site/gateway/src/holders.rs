//! The machines of the gateway and of the slave's node each have a book. They need no vote, since a fate never changes
//! back: the run that was sent a key can give it out, and a key is void or unknown only on the word of all.

use std::collections::HashMap;
use std::future::pending;
use std::time::Duration;

use futures_util::StreamExt;
use keybraid_types::Secret;
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use crate::book::{Change, Entry, Fate, Row};
use crate::errand::{Answers, Task};
use crate::import::{GRACE, in_errands};
use crate::planted::{self, Bug};
use crate::{Failure, Gateway, Machine, Pair, Route};

/// A peer may repeat a key for as long as its own lifetime, however short ours is.
pub const LEAST_KEEP_S: u32 = 7200;

const SECOND_COPY_WAIT: Duration = Duration::from_millis(100);

impl Route {
    pub(crate) fn holders(&self) -> impl Iterator<Item = &Machine> {
        self.home
            .iter()
            .chain(self.gateway.iter().filter(|machine| !self.home.contains(machine)))
            .chain(&self.keepers)
    }

    /// Its pair, and its peer.
    pub(crate) fn names(&self) -> (&Pair, &str) {
        (&self.pair, &self.peer)
    }

    /// This machine is one of its gateway's.
    pub(crate) fn is_served_here(&self) -> bool {
        self.gateway.iter().any(|machine| machine.is_this_one)
    }

    pub(crate) fn is_held_here(&self) -> bool {
        self.holders().any(|machine| machine.is_this_one)
    }

    /// How long an ID is remembered, at the least.
    pub(crate) fn keep_s(&self) -> u32 {
        self.key_lifetime_s.saturating_mul(2).try_into().unwrap_or(u32::MAX).max(LEAST_KEEP_S)
    }
}

impl Gateway {
    /// Each holder's answer as it comes.
    pub(crate) fn ask_holders(&self, route: &Route, change: Change) -> Answers {
        self.ask_each(&Vec::from_iter(route.holders().cloned()), route, &Task::Book(change))
    }

    /// Has one other holder do this, the gateway's partner for choice. It tries the next when one is slow, and goes on
    /// after [`SECOND_COPY_WAIT`] with nobody waiting.
    pub(crate) fn tell_another(&self, route: &Route, task: Task) -> impl Future<Output = ()> + use<> {
        let mut others = Vec::from_iter(route.holders().filter(|it| !it.is_this_one).cloned());
        others.sort_by_key(|it| (self.lines_to(it, &route.peer).is_silent(), !route.gateway.contains(it)));
        let (gateway, route) = (self.clone(), route.clone());
        let telling = tokio::spawn(async move {
            let mut answers = Answers::new();
            for machine in others {
                answers.extend(gateway.ask_each(&[machine], &route, &task));
                if let Ok(Some((_, Ok(_)))) = timeout(SECOND_COPY_WAIT / 2, answers.next()).await {
                    return;
                }
            }
            while let Some((_, Err(_))) = answers.next().await {}
        });
        async { _ = timeout(SECOND_COPY_WAIT, telling).await }
    }

    /// At the slave's node: the entries for these IDs, in their order. Collect their pads, and then [`open`](Self::open) them.
    pub async fn look_up(&self, route: &Route, ids: &[Uuid]) -> Result<Vec<Entry>, Failure> {
        let try_claim = || self.claim(route, ids, !planted::has(Bug::ClaimFirst));
        let outcome = try_claim().await;
        let has_missed_claim = match &outcome {
            // A void may have come to this book before it heard of a claim.
            Err(Failure::NotFound) => self.recall_claims(route, ids, pending()).await?,
            // A twin's pad may have been claimed while this machine was out of reach. The reply is marked in any case.
            Ok(entries) if entries.iter().any(|it| it.has_twin) && self.has_caught_up(route) => {
                self.recall_claims(route, ids, sleep(GRACE)).await?
            }
            _ => false,
        };
        if has_missed_claim { try_claim().await } else { outcome }
    }

    /// Returns whether another book has any, of those that answer before `patience` ends.
    async fn recall_claims(
        &self,
        route: &Route,
        ids: &[Uuid],
        patience: impl Future<Output = ()>,
    ) -> Result<bool, Failure> {
        let others = route.holders().chain(&route.former).filter(|machine| !machine.is_this_one);
        let answers =
            self.ask_each(&Vec::from_iter(others.cloned()), route, &Task::Book(Change::Look(ids.to_vec())));
        let answers: Vec<_> = answers.take_until(patience).collect().await;
        let reports = answers.into_iter().filter_map(|(_, report)| report.ok());
        let rows = reports.flat_map(|report| report.rows);
        let claimed = Vec::from_iter(rows.filter(|row| row.fate == Fate::Claimed && row.entry.is_some()));
        if claimed.is_empty() {
            return Ok(false);
        }
        self.state.book.apply(route, Change::Merge(claimed), false).await.map(|_| true)
    }

    /// Turns the pads into the peer's keys, and returns whether the slave may have had any under another pad. From now on
    /// no void of them succeeds. It comes last, so that a call which is refused claims nothing.
    pub async fn open(
        &self,
        route: &Route,
        entries: &[Entry],
        pads: &mut [(Uuid, Secret)],
    ) -> Result<bool, Failure> {
        for (id, key) in pads {
            let entry = entries.iter().find(|entry| entry.pad == *id && entry.hidden.len() == key.len());
            let entry = entry.ok_or(Failure::NotFound)?;
            key.xor(entry.hidden.expose());
            *id = entry.id;
        }
        let ids = Vec::from_iter(entries.iter().map(|entry| entry.id));
        let claimed = self.claim(route, &ids, false).await?;
        // So that a later void leaves it for a retry at whichever machine then serves.
        for some in in_errands(entries) {
            let row = |entry: &Entry| Row {
                id: entry.id,
                fate: Fate::Claimed,
                entry: Some(entry.clone()),
                pad: Some(entry.pad),
                place: 0,
                keep_s: route.keep_s(),
            };
            drop(self.ask_holders(route, Change::Merge(some.iter().map(row).collect())));
        }
        Ok(entries
            .iter()
            .zip(claimed)
            .any(|(then, now)| then.has_twin || now.has_twin || then.pad != now.pad))
    }

    async fn claim(&self, route: &Route, ids: &[Uuid], is_trial: bool) -> Result<Vec<Entry>, Failure> {
        let has_caught_up = self.has_caught_up(route);
        let mut entries = self.claim_anywhere(route, ids, has_caught_up, is_trial).await?;
        if route.is_served_here() {
            self.claim_elsewhere(route, ids, is_trial).await?;
        }
        entries.iter_mut().for_each(|entry| entry.has_twin |= !has_caught_up);
        Ok(entries)
    }

    /// A gateway fills its own book, so a row there does not show that a void would reach this run.
    async fn claim_elsewhere(&self, route: &Route, ids: &[Uuid], is_trial: bool) -> Result<(), Failure> {
        let mut answers =
            self.ask_holders(route, Change::Claim { ids: ids.to_vec(), is_checked: false, is_trial });
        let (mut unconfirmed, mut voided, mut silence) = (ids.to_vec(), Vec::new(), None);
        while let Some((machine, answer)) = answers.next().await {
            let rows = answer.map_err(|failure| silence = Some(failure)).unwrap_or_default().rows;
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
        is_trial: bool,
    ) -> Result<Vec<Entry>, Failure> {
        let change = |is_checked: bool| Change::Claim { ids: ids.to_vec(), is_checked, is_trial };
        // Even a book that has caught up may be a second copy, which no void reaches. So it claims alone only what
        // this run was sent.
        let own = self.state.book.apply(route, change(false), has_caught_up).await?;
        if own.iter().any(|row| row.entry.is_none()) {
            return Err(Failure::NotFound);
        }
        if let Some(entries) = claimed(ids, &own) {
            return Ok(entries);
        }
        let if_alive = |heard: &Heard, are_all: bool| {
            ids.iter()
                .all(|id| claimed(&[*id], &own).is_some() || heard.is_alive(*id, are_all && has_caught_up))
                .then(|| claimed(ids, &heard.rows))
        };
        match self.gather(route, change(false), if_alive).await {
            Ok(Some(entries)) => Ok(entries),
            Ok(None) => self.gather(route, change(true), |heard, _| claimed(ids, &heard.rows)).await,
            Err(Failure::NotFound) if !has_caught_up || !self.has_caught_up(route) => Err(Failure::UNSURE),
            Err(failure) => Err(failure),
        }
    }

    /// Until the answers so far, and whether they are those of all holders, let `conclude` give something.
    async fn gather<T>(
        &self,
        route: &Route,
        change: Change,
        conclude: impl Fn(&Heard, bool) -> Option<T>,
    ) -> Result<T, Failure> {
        let mut answers = self.ask_each(&route.former, route, &Task::Book(change.clone()));
        answers.extend(self.ask_holders(route, change));
        let (mut heard, mut unheard, mut silence) = (Heard::default(), route.holders().count(), None);
        while unheard > 0
            && let Some((machine, answer)) = answers.next().await
        {
            let is_holder = !route.former.contains(&machine);
            unheard -= usize::from(is_holder && answer.is_ok());
            let rows = answer.map_err(|failure| silence = Some(failure)).unwrap_or_default().rows;
            heard.elsewhere.extend(rows.iter().filter(|_| !machine.is_this_one).cloned());
            heard.rows.extend(rows.into_iter().filter(|_| is_holder));
            if let Some(id) = heard.disputed() {
                tracing::error!("two machines' crossings.db differ about key {id}, so one is damaged");
                return Err(Failure::UNSURE);
            }
            if let Some(conclusion) = conclude(&heard, unheard == 0) {
                return Ok(conclusion);
            }
        }
        Err(silence.filter(|_| unheard > 0).unwrap_or(Failure::NotFound))
    }
}

/// What the books that have answered say of some IDs.
#[derive(Default)]
struct Heard {
    /// Those of the holders.
    rows: Vec<Row>,
    /// Those of other machines, former holders too.
    elsewhere: Vec<Row>,
}

impl Heard {
    /// A void that succeeded is in every book, and has ended the pad. So any other machine's row will do, and the core
    /// has the last word. A row with no counts is from a time when voids left their pads, so it needs two disks that were
    /// sent it, or all.
    fn is_alive(&self, id: Uuid, are_all: bool) -> bool {
        let fates = Vec::from_iter(self.rows.iter().filter(|row| row.id == id).map(|row| row.fate));
        let entries = |rows: &'_ [Row]| {
            Vec::from_iter(
                rows.iter()
                    .filter(|row| row.id == id)
                    .map(|row| row.entry.as_ref().map(|entry| entry.revoked)),
            )
        };
        let (holders, others) = (entries(&self.rows), entries(&self.elsewhere));
        let is_sure = are_all
            || others.iter().flatten().any(Option::is_some)
            || fates.contains(&Fate::Claimed)
            || fates.iter().filter(|fate| **fate == Fate::Stale).count() >= 2;
        is_sure && !holders.is_empty() && holders.iter().chain(&others).all(Option::is_some)
    }

    /// A key that two books have under one pad, with different bytes. No checksum covers a row of release 0.3.0.
    fn disputed(&self) -> Option<Uuid> {
        let (mut entries, mut first) =
            (self.rows.iter().chain(&self.elsewhere).flat_map(|row| &row.entry), HashMap::new());
        let differs = |entry: &&'_ Entry| {
            *first.entry(entry.pad).or_insert_with(|| entry.hidden.clone()) != entry.hidden
        };
        entries.find(differs).map(|entry| entry.id)
    }
}

fn claimed(ids: &[Uuid], rows: &[Row]) -> Option<Vec<Entry>> {
    ids.iter()
        .map(|id| rows.iter().find(|row| row.id == *id && row.fate == Fate::Claimed)?.entry.clone())
        .collect()
}
