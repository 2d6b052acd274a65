//! A peer's voids. Each is stored before it is begun, and names its keys or the highest of their pads. So it can be
//! repeated until every holder has heard it, and never touches a later key.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join_all, try_join_all};
use tokio::time::timeout;
use uuid::Uuid;

use crate::book::{Change, Duty, Fate, IDS_IN_A_VOID, Row};
use crate::errand::Task;
use crate::messages::{MAX_IDS, Status};
use crate::planted::{self, Bug};
use crate::{Crossing, Failure, Gateway, Kind, Machine, Route};

/// How long a void of all waits for every holder to list its keys.
const LISTING_WAIT: Duration = Duration::from_millis(400);

/// A void that has been stored.
pub struct Accepted {
    /// Those that the peer will hear about.
    pub ids: Vec<Uuid>,
    of_all: Option<Extent>,
    /// It ends claimed keys too.
    withdraws: bool,
}

/// Which keys a void of all covers.
struct Extent {
    highest_pad: Option<Uuid>,
    /// Otherwise a holder may still have a key with a higher pad, which an earlier void has ended only at the others.
    has_heard_all: bool,
}

impl Gateway {
    /// With no IDs it is of all the pair's keys, and reports on the latest [`MAX_IDS`].
    pub(crate) async fn accept_void(
        &self,
        route: &Route,
        withdraws: bool,
        mut ids: Vec<Uuid>,
    ) -> Result<Accepted, Failure> {
        let (mut of_all, withdraws) = (None, withdraws && route.is_inward);
        if ids.is_empty() {
            let listing = timeout(LISTING_WAIT, self.ask_all(route, Change::Unvoided { up_to: Uuid::max() }));
            let (known, listed) = tokio::join!(self.latest_keys(route), listing);
            let has_heard_all = listed.as_ref().is_ok_and(|(_, silent)| silent.is_empty());
            let latest = latest([known?, listed.unwrap_or_default().0].concat());
            let highest_pad = latest.first().and_then(|row| row.pad);
            if let Some(highest) = highest_pad {
                self.state.book.owe(route, Duty::EndUpTo(highest)).await?;
            }
            ids.extend(latest.iter().map(|row| row.id));
            of_all = Some(Extent { highest_pad, has_heard_all });
        }
        if !ids.is_empty() {
            let duties =
                [Duty::End(ids.clone())].into_iter().chain(withdraws.then(|| Duty::Withdraw(ids.clone())));
            try_join_all(duties.map(|duty| self.state.book.owe(route, duty))).await?;
        }
        Ok(Accepted { ids, of_all, withdraws })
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
            let rows = match void.withdraws {
                true => self.withdraw(route, void.ids.clone()).await?,
                false => self.end(route, void.ids.clone()).await?,
            };
            rows.into_iter().map(|(id, rows)| (id, verdict(&rows))).collect()
        } else {
            // First, so that no retry can send them again.
            let change = Change::Void { ids: void.ids.clone(), keep_s: route.keep_s() };
            self.state.book.apply(route, change.clone(), false).await?;
            drop(self.ask_holders(route, change));
            let named = if void.of_all.is_some() { &[][..] } else { &void.ids };
            let outcomes = self.state.exports.void(&route.pair, named.to_vec());
            self.unshelve(route, named).await.map(|()| outcomes)?
        };
        let voided = outcomes.iter().filter(|(_, status)| *status == Status::Voided);
        let crossings =
            Vec::from_iter(voided.map(|&(id, _)| Crossing { kind: Kind::Voided, id, own_id: None }));
        if !crossings.is_empty() {
            self.record(route, crossings).await?;
        }
        if let Some(extent) =
            void.of_all.as_ref().filter(|_| route.is_inward && !planted::has(Bug::AnswerEarly))
        {
            if let Some(highest) = extent.highest_pad {
                self.end_up_to(route, highest).await?;
            }
            extent.has_heard_all.then_some(()).ok_or(Failure::UNSURE)?;
        }
        Ok(outcomes)
    }

    /// Like [`end`](Self::end), and then drops the claimed ones too.
    pub(crate) async fn withdraw(
        &self,
        route: &Route,
        ids: Vec<Uuid>,
    ) -> Result<BTreeMap<Uuid, Vec<Row>>, Failure> {
        let (rows, has_heard_all) = self.end_where_heard(route, ids).await?;
        let claimed = rows.values().filter_map(|rows| rows.iter().find(|row| row.fate == Fate::Claimed));
        let withdrawn = Vec::from_iter(claimed.map(|row| Row { entry: None, ..row.clone() }));
        let tell = |some: &[Row]| self.ask_all(route, Change::Merge(some.to_vec()));
        let answers = join_all(Vec::from_iter(withdrawn.chunks(IDS_IN_A_VOID).map(tell))).await;
        let have_all_heard = answers.iter().all(|(_, silent)| silent.is_empty());
        (has_heard_all && have_all_heard).then_some(rows).ok_or(Failure::UNSURE)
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
        let (rows, has_heard_all) = self.end_where_heard(route, ids).await?;
        has_heard_all.then_some(rows).ok_or(Failure::UNSURE)
    }

    /// The same, with the rows of those that have answered, and whether all have.
    async fn end_where_heard(
        &self,
        route: &Route,
        ids: Vec<Uuid>,
    ) -> Result<(BTreeMap<Uuid, Vec<Row>>, bool), Failure> {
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
        Ok((rows, silent.is_empty()))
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
            outcome = outcome.and(self.end(route, ids).await.map(drop));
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
