//! A peer's voids. Each is stored before it is begun, and names its keys or the highest of their pads. So it can be
//! repeated until every holder has heard it, and never touches a later key.

use std::collections::BTreeMap;

use futures_util::StreamExt;
use futures_util::future::join_all;
use uuid::Uuid;

use crate::book::{Change, Duty, Fate, Row};
use crate::errand::Task;
use crate::messages::{MAX_IDS, Status};
use crate::{Crossing, Failure, Gateway, Kind, Machine, Route};

/// A void that has been stored.
pub struct Accepted {
    /// Those that the peer will hear about.
    pub ids: Vec<Uuid>,
    is_of_all: bool,
}

impl Gateway {
    /// With no IDs it is of all the pair's keys, and reports on the latest [`MAX_IDS`].
    pub(crate) async fn accept_void(&self, route: &Route, mut ids: Vec<Uuid>) -> Result<Accepted, Failure> {
        let is_of_all = ids.is_empty();
        if is_of_all {
            let latest = self.latest_keys(route).await?;
            if let Some(highest) = latest.first().and_then(|row| row.pad) {
                self.state.book.owe(route, Duty::EndUpTo(highest)).await?;
            }
            ids.extend(latest.iter().map(|row| row.id));
        }
        if !ids.is_empty() {
            self.state.book.owe(route, Duty::End(ids.clone())).await?;
        }
        Ok(Accepted { ids, is_of_all })
    }

    /// Every key is in the book of one of the gateway's machines, and a relayed one in one of the slave's too.
    async fn latest_keys(&self, route: &Route) -> Result<Vec<Row>, Failure> {
        let (change, has_caught_up) = (Change::Unvoided { up_to: Uuid::max() }, self.has_caught_up(route));
        if route.gateway.len() == 1 && has_caught_up {
            return self.state.book.apply(route, change, has_caught_up).await;
        }
        match self.ask_enough(route, change).await? {
            (rows, true) => Ok(latest(rows)),
            _ => Err(Failure::UNSURE),
        }
    }

    pub(crate) async fn void(&self, route: &Route, void: &Accepted) -> Result<Vec<(Uuid, Status)>, Failure> {
        let outcomes = if route.is_inward {
            let rows = self.end(route, void.ids.clone()).await?;
            rows.into_iter().map(|(id, rows)| (id, verdict(&rows))).collect()
        } else {
            // First, so that no retry can send them again.
            let change = Change::Void { ids: void.ids.clone(), keep_s: route.keep_s() };
            self.state.book.apply(route, change.clone(), false).await?;
            drop(self.ask_holders(route, change));
            let named = if void.is_of_all { &[][..] } else { &void.ids };
            let outcomes = self.state.exports.void(&route.pair, named.to_vec());
            self.unshelve(route, named).await.map(|()| outcomes)?
        };
        let voided = outcomes.iter().filter(|(_, status)| *status == Status::Voided);
        let crossings =
            Vec::from_iter(voided.map(|&(id, _)| Crossing { kind: Kind::Voided, id, own_id: None }));
        if !crossings.is_empty() {
            self.record(route, crossings).await?;
        }
        Ok(outcomes)
    }

    /// With no IDs it takes all of the pair's ready keys, as it does at a machine that will not take only some.
    pub(crate) async fn unshelve(&self, route: &Route, ids: &[Uuid]) -> Result<(), Failure> {
        let clear = async |machine| {
            if ids.is_empty() || self.ask(machine, route, Task::Unshelve(ids.to_vec())).await.is_err() {
                self.ask(machine, route, Task::ClearShelf).await?;
            }
            Ok(())
        };
        join_all(Vec::from_iter(route.home.iter().map(clear))).await.into_iter().collect()
    }

    /// Drops the unclaimed ones from every book that answers, and gives up their pads. Returns each key's rows, if all
    /// have answered.
    pub(crate) async fn end(
        &self,
        route: &Route,
        ids: Vec<Uuid>,
    ) -> Result<BTreeMap<Uuid, Vec<Row>>, Failure> {
        let (all, silent) = self.ask_all(route, Change::Void { ids, keep_s: route.keep_s() }).await;
        let mut rows = BTreeMap::<Uuid, Vec<Row>>::new();
        all.into_iter().for_each(|row| rows.entry(row.id).or_default().push(row));
        // Only the slave's node is sure to know of a claim.
        let has_heard_home = route.home.iter().any(|machine| !silent.contains(machine));
        let is_unclaimed = |rows: &&Vec<Row>| rows.iter().all(|row| row.fate != Fate::Claimed);
        let unclaimed =
            rows.values().filter(is_unclaimed).flatten().filter(|_| route.is_inward && has_heard_home);
        let mut pads = Vec::from_iter(unclaimed.filter_map(|row| row.pad));
        pads.sort_unstable();
        pads.dedup();
        for pads in pads.chunks(MAX_IDS) {
            let task = Task::GiveUp(pads.to_vec());
            // The foreign application may have moved.
            drop(self.ask_each(&route.former, route, &task));
            self.ask_node(route, &route.gateway, task).await?;
        }
        silent.is_empty().then_some(rows).ok_or(Failure::UNSURE)
    }

    pub(crate) async fn end_up_to(&self, route: &Route, mut up_to: Uuid) -> Result<(), Failure> {
        let mut outcome = Ok(());
        loop {
            let (rows, silent) = self.ask_all(route, Change::Unvoided { up_to }).await;
            let rows = latest(rows);
            outcome = outcome.and(silent.is_empty().then_some(()).ok_or(Failure::UNSURE));
            let Some(lower) = rows.last().and_then(|row| row.pad?.min(up_to).as_u128().checked_sub(1)) else {
                return outcome;
            };
            let ids = Vec::from_iter(rows.iter().map(|row| row.id));
            self.state.book.owe(route, Duty::End(ids.clone())).await?;
            _ = self.end(route, ids).await;
            up_to = Uuid::from_u128(lower);
        }
    }

    /// The rows of the holders that answer, and the holders that do not.
    async fn ask_all(&self, route: &Route, change: Change) -> (Vec<Row>, Vec<Machine>) {
        let (mut answers, mut rows, mut silent) = (self.ask_holders(route, change), Vec::new(), Vec::new());
        while let Some((machine, report)) = answers.next().await {
            match report {
                Ok(report) => rows.extend(report.rows),
                Err(_) => silent.push(machine),
            }
        }
        (rows, silent)
    }
}

fn latest(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort_by_key(|row| std::cmp::Reverse(row.pad));
    rows.dedup_by_key(|row| row.pad);
    rows.truncate(MAX_IDS);
    rows
}

/// A book that lacks what another has may have been lost, with a claim in it.
fn verdict(rows: &[Row]) -> Status {
    let all = |wanted: Fate| rows.iter().all(|row| row.fate == wanted);
    match (all(Fate::Voided), all(Fate::Barred)) {
        (true, _) => Status::Voided,
        (_, true) => Status::NotPresent,
        _ => Status::FailedToVoid,
    }
}
