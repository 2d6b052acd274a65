//! A book knows a pair's past only once it has copied every other book of that pair, those of former homes too.
//!
//! It does so in each run, since its disk may be old or empty, whenever the pair's terms change, and when it has dropped
//! a damaged row. Until then it denies no key, vouches for no void, and marks the keys that it gives out. It waits for a
//! silent machine for as long as that is in the map.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Mutex};

use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use uuid::Uuid;

use crate::book::{Change, Losses, ROWS_IN_A_PAGE, Tenant};
use crate::errand::Task;
use crate::peer::Backoff;
use crate::{Failure, Gateway, Machine, Pair, Route, lock};

const PAGES_AT_ONCE: usize = 4;

#[derive(Default)]
pub struct Copies {
    pairs: Mutex<BTreeMap<Pair, Copying>>,
    /// Those that the directory names. Of any other, only the books that have its rows know.
    listed: Mutex<HashSet<Pair>>,
    /// By the machine that is asked.
    room: Mutex<HashMap<Machine, Arc<Semaphore>>>,
}

struct Copying {
    terms: u64,
    /// After any, it must all be done again.
    losses: Losses,
    is_inward: bool,
    /// By the machine that is copied.
    tasks: Vec<(String, JoinHandle<()>)>,
    counting: JoinHandle<()>,
}

impl Copying {
    fn awaited(&self) -> impl Iterator<Item = &String> {
        let is_undone = self.losses.count() > 0;
        self.tasks
            .iter()
            .filter(move |(_, task)| is_undone || !task.is_finished())
            .map(|(machine, _)| machine)
    }
}

impl Drop for Copying {
    fn drop(&mut self) {
        self.tasks.iter().for_each(|(_, task)| task.abort());
        self.counting.abort();
    }
}

impl Copies {
    /// The pairs with a foreign slave whose books this machine keeps.
    pub fn outward(&self) -> Vec<Pair> {
        lock(&self.pairs).iter().filter(|(_, it)| !it.is_inward).map(|(pair, _)| pair.clone()).collect()
    }
}

/// Only the rows of a peer's keys count, since no other hides a key.
impl Copies {
    pub fn unfinished(&self) -> usize {
        lock(&self.pairs).values().filter(|it| it.is_inward && it.awaited().next().is_some()).count()
    }

    /// Whether the book may lack some key that a peer has sent for another pair.
    pub fn lacks_another_pairs(&self, own: &Pair) -> bool {
        lock(&self.pairs)
            .iter()
            .any(|(pair, it)| pair != own && it.is_inward && it.awaited().next().is_some())
    }

    pub fn awaited(&self) -> BTreeSet<String> {
        lock(&self.pairs).values().filter(|it| it.is_inward).flat_map(Copying::awaited).cloned().collect()
    }
}

impl Gateway {
    /// After each change. `pairs` are all that the directory names with a foreign application.
    pub fn catch_up(&self, pairs: HashSet<Pair>) {
        lock(&self.state.copies.listed).clone_from(&pairs);
        let mut all = BTreeSet::from_iter(pairs);
        all.extend(lock(&self.state.copies.pairs).keys().cloned());
        for pair in all {
            match self.host.whereabouts(pair.clone()).filter(Route::is_held_here) {
                Some(route) => _ = self.has_caught_up(&route),
                None => drop(lock(&self.state.copies.pairs).remove(&pair)),
            }
        }
        self.state.registers.set(self.host.registers());
        self.state.news.notify_one();
    }

    /// Begins again after a loss. `stored` are the pairs that this book has rows of. A machine with an empty disk learns
    /// of one that is no longer listed only by being asked about it.
    pub(crate) fn keep_up(&self, mut stored: BTreeSet<Pair>) {
        let copies = &self.state.copies;
        if lock(&copies.pairs).values().any(|copying| copying.losses.count() > 0) {
            let listed = lock(&copies.listed).clone();
            self.catch_up(listed);
        }
        stored.retain(|pair| !lock(&copies.listed).contains(pair));
        for route in stored.into_iter().filter_map(|pair| self.host.whereabouts(pair)) {
            drop(self.ask_holders(&route, Change::Page { before: 0 }));
        }
    }

    /// If it has yet to begin, it does.
    pub(crate) fn has_caught_up(&self, route: &Route) -> bool {
        let (mut all, losses) = (lock(&self.state.copies.pairs), self.state.book.losses());
        if let Some(copying) =
            all.get(&route.pair).filter(|it| it.terms == route.terms && it.losses.count() == 0)
        {
            return copying.awaited().next().is_none();
        }
        // The caller's route may be the earlier one.
        let latest = self.host.whereabouts(route.pair.clone());
        if latest.is_some_and(|latest| latest.terms == route.terms) && route.is_held_here() {
            let others = route.holders().chain(&route.former).filter(|machine| !machine.is_this_one);
            let copy = |machine: &Machine| {
                (machine.name.clone(), tokio::spawn(self.clone().copy_book(route.clone(), machine.clone())))
            };
            let (terms, tasks) = (route.terms, others.map(copy).collect());
            let counting = tokio::spawn(self.clone().count_old_rows(route.clone()));
            all.insert(
                route.pair.clone(),
                Copying { terms, losses, is_inward: route.is_inward, tasks, counting },
            );
        }
        false
    }

    /// A row with no counts is under the rules of release 0.3.0. It needs those no longer once every book has been heard
    /// and none has voided it. If its pad lives, neither name has been revoked since.
    async fn count_old_rows(self, route: Route) {
        let (mut next, mut backoff) = (route.is_inward.then_some(0), Backoff::FIRST);
        while let Some(after) = next {
            match self.count_page(&route, after).await {
                Ok(more) => next = more,
                Err(_) => backoff.pause().await,
            }
        }
    }

    /// Returns where the next one begins.
    async fn count_page(&self, route: &Route, after: i64) -> Result<Option<i64>, Failure> {
        self.has_caught_up(route).then_some(()).ok_or(Failure::UNSURE)?;
        let tenant = Tenant { pair: route.pair.clone(), peer: route.peer.clone(), revoked: route.revoked };
        let pair = route.pair.clone();
        let rows = self.state.book.run(move |table| table.uncounted(&pair, after)).await?;
        let pads = self.find_pads(route, rows.iter().filter_map(|row| row.pad).collect()).await?;
        let live = rows.iter().filter(|row| row.pad.is_some_and(|pad| pads.contains_key(&pad)));
        let ids = Vec::from_iter(live.map(|row| row.id));
        self.state.book.run(move |table| table.count(&tenant, &ids)).await?;
        Ok(rows.last().map(|row| row.place))
    }

    async fn copy_book(self, route: Route, machine: Machine) {
        let (mut next, mut backoff) = (Some(i64::MAX), Backoff::FIRST);
        while let Some(before) = next {
            match self.copy_page(&route, &machine, before).await {
                Ok(more) => next = more,
                Err(_) => backoff.pause().await,
            }
        }
    }

    /// Returns where the next one begins.
    async fn copy_page(&self, route: &Route, machine: &Machine, before: i64) -> Result<Option<i64>, Failure> {
        let new = || Arc::new(Semaphore::new(PAGES_AT_ONCE));
        let room = lock(&self.state.copies.room).entry(machine.clone()).or_insert_with(new).clone();
        let _turn = room.acquire().await;
        let mut rows = self.ask(machine, route, Task::Book(Change::Page { before })).await?.rows;
        let next = rows.get(ROWS_IN_A_PAGE - 1).map(|last| last.place);
        // A gateway drops a revoked key before the peer has voided it, so only an eviction may drop it here.
        let dropped = rows.iter().filter(|row| row.entry.is_none()).map(|row| row.id).collect();
        let own = self.state.book.apply(route, Change::Look(dropped), false).await?;
        let revoked = own.iter().flat_map(|row| &row.entry).filter(|entry| self.is_revoked(route, entry));
        let revoked = HashSet::<Uuid>::from_iter(revoked.map(|entry| entry.id));
        rows.retain(|row| !revoked.contains(&row.id));
        self.state.book.apply(route, Change::Merge(rows), false).await?;
        Ok(next)
    }
}
