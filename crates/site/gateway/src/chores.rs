//! What a machine with a book does unasked: it voids revoked keys, sees its duties through, and forgets dead rows.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::sleep;
use uuid::Uuid;

use crate::book::{Duty, Queue, Row, Tenant};
use crate::messages::{Ack, MAX_IDS};
use crate::{Failure, Gateway, Pair};

pub const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Between two tries of a queue that keeps failing.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(8);
const MOVE_ON_EVERY: Duration = Duration::from_secs(2);
/// Stored voids leave at a quarter of a Keybraid's usual `max_keys_per_s`.
const PAUSE_PER_VOIDED_ID: Duration = Duration::from_millis(2);

impl Gateway {
    pub(crate) async fn do_chores(self) {
        tokio::spawn(self.clone().keep_registers());
        self.state.book.exists().await;
        tokio::spawn(self.clone().keep_reading_labels());
        tokio::spawn(self.clone().keep_sweeping());
        tokio::spawn(self.clone().keep_moving_on());
        let mut workers = HashMap::<Queue, JoinHandle<()>>::new();
        let mut evictions = HashMap::<Tenant, JoinHandle<_>>::new();
        loop {
            let tenants = self.state.book.run(|table| table.tenants()).await.unwrap_or_default();
            self.keep_up(tenants.iter().map(|tenant| tenant.pair.clone()).collect());
            evictions.retain(|_, eviction| !eviction.is_finished());
            for tenant in tenants.into_iter().filter(|it| self.host.is_revoked(&it.pair, it.revoked)) {
                evictions.entry(tenant.clone()).or_insert_with(|| tokio::spawn(self.clone().evict(tenant)));
            }
            workers.retain(|_, worker| !worker.is_finished());
            for queue in self.state.book.run(|table| table.queues()).await.unwrap_or_default() {
                workers.entry(queue.clone()).or_insert_with(|| tokio::spawn(self.clone().work_off(queue)));
            }
            tokio::select! {
                biased;
                () = sleep(LOOK_EVERY) => {}
                () = self.state.news.notified() => {}
            }
        }
    }

    async fn work_off(self, queue: Queue) {
        let mut pause = LOOK_EVERY;
        while self.go_through(&queue).await != Ok(0) {
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// Tries each duty once, and returns how many there were.
    async fn go_through(&self, queue: &Queue) -> Result<usize, Failure> {
        let (mut after, mut count, one_void) = (0, 0, Mutex::new(()));
        loop {
            let own = queue.clone();
            let duties = self.state.book.run(move |table| table.duties(&own, after)).await?;
            let Some((last, _)) = duties.last() else { return Ok(count) };
            (after, count) = (*last, count + duties.len());
            let attempt = async |(place, duty): (i64, Option<Duty>)| {
                // So that each pair has one void in each round of the peer's share.
                let _only = match duty {
                    Some(Duty::Void(_)) => Some(one_void.lock().await),
                    _ => None,
                };
                match duty {
                    Some(duty) if !self.perform(queue, &duty).await? => return Ok(()),
                    Some(_) => {}
                    None => tracing::error!("crossings.db has lost a duty to {:?} by damage", queue.peer),
                }
                self.state.book.run(move |table| table.settle(place)).await
            };
            let outcomes = join_all(Vec::from_iter(duties.into_iter().map(attempt))).await;
            // Later voids still help at the holders that answer, but a silent peer would fail them all.
            if let Some(failure) = outcomes.into_iter().find_map(Result::err) {
                match queue.calls_peer {
                    true => return Err(failure),
                    false => sleep(LOOK_EVERY).await,
                }
            }
        }
    }

    /// Returns whether that has settled it.
    async fn perform(&self, queue: &Queue, duty: &Duty) -> Result<bool, Failure> {
        let peer = || self.state.peers.get(&queue.peer).ok_or(Failure::UNREACHABLE);
        match duty {
            Duty::End(_) | Duty::EndUpTo(_) | Duty::Withdraw(_) => {
                self.state.endings.run(self.end_again(&queue.pair, duty)).await.map(|()| true)
            }
            // Only one of the peer's machines can be told, so its silence must hold up no void.
            Duty::Acknowledge { callback, outcomes, goes_on } => {
                let acks = Ack::of_void(&queue.pair, outcomes.clone(), *goes_on);
                Ok(peer()?.acknowledge(callback, &acks).await.is_ok())
            }
            Duty::Void(ids) => {
                let asking = self.ask_to_void(peer()?, &queue.pair, ids.clone());
                peer()?
                    .own_voids
                    .run_spaced(PAUSE_PER_VOIDED_ID * ids.len() as u32, asking)
                    .await
                    .map(|_| false)
            }
        }
    }

    async fn end_again(&self, pair: &Pair, duty: &Duty) -> Result<(), Failure> {
        match (duty, self.host.whereabouts(pair.clone())) {
            (Duty::End(ids), Some(route)) if route.is_inward => self.end(&route, ids.clone()).await.map(drop),
            (Duty::End(ids), Some(route)) => {
                let (ended, cleared) =
                    tokio::join!(self.end(&route, ids.clone()), self.unshelve(&route, ids));
                ended.and(cleared)
            }
            (Duty::EndUpTo(pad), Some(route)) => self.end_up_to(&route, *pad).await,
            (Duty::Withdraw(ids), Some(route)) => self.withdraw(&route, ids.clone()).await.map(drop),
            // A pair with no route has been revoked, which has ended its pads.
            _ => Ok(()),
        }
    }

    /// The core would keep an exported key until its pair had spent a minute on newer ones.
    async fn keep_moving_on(self) {
        while !self.state.peers.is_empty() {
            sleep(MOVE_ON_EVERY).await;
            self.state.copies.outward().iter().for_each(|pair| self.host.move_on(pair));
        }
    }

    async fn keep_sweeping(self) {
        loop {
            let due = self.state.book.run(|table| table.due()).await.unwrap_or_default();
            let (has_more, mut by_pair) = (due.len() == MAX_IDS, BTreeMap::<Pair, Vec<Row>>::new());
            due.into_iter().for_each(|(pair, row)| by_pair.entry(pair).or_default().push(row));
            let sweeps = Vec::from_iter(by_pair.into_iter().map(|(pair, rows)| self.sweep(pair, rows)));
            if !(join_all(sweeps).await.iter().all(Result::is_ok) && has_more) {
                sleep(LOOK_EVERY).await;
            }
        }
    }

    /// A row that hides a key stays until its pad is known to have ended, since a lifetime can be raised.
    async fn sweep(&self, pair: Pair, mut rows: Vec<Row>) -> Result<(), Failure> {
        if let Some(route) = self.host.whereabouts(pair.clone()).filter(|route| route.is_inward) {
            let pad = |row: &Row| row.entry.as_ref().map(|entry| entry.pad);
            let found = self.find_pads(&route, rows.iter().filter_map(pad).collect()).await;
            let may_live = |pad: Uuid| found.as_ref().map_or(true, |found| found.contains_key(&pad));
            let kept = Vec::from_iter(rows.extract_if(.., |row| pad(row).is_some_and(may_live)));
            self.state.book.run(move |table| table.prolong(&kept, route.keep_s())).await?;
        }
        self.state.book.run(move |table| table.forget(&pair, &rows)).await
    }
}
