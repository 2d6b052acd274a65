//! A book knows a pair's past only once it has copied every other book of that pair, those of former homes too.
//!
//! It does so in each run, since its disk may be old or empty, and whenever the pair's terms change. Until then it
//! denies no key, voids none, and marks those that it gives out.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::book::{Change, ROWS_IN_A_PAGE};
use crate::errand::Task;
use crate::peer::Backoff;
use crate::{Failure, Gateway, Machine, Pair, Route, lock};

const PAGES_AT_ONCE: usize = 4;

#[derive(Default)]
pub struct Copies {
    pairs: Mutex<HashMap<Pair, Copying>>,
    /// By the machine that is asked.
    room: Mutex<HashMap<String, Arc<Semaphore>>>,
}

struct Copying {
    terms: u64,
    task: JoinHandle<()>,
}

impl Drop for Copying {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Copies {
    pub fn unfinished(&self) -> usize {
        lock(&self.pairs).values().filter(|copying| !copying.task.is_finished()).count()
    }
}

impl Gateway {
    /// `pairs` are all that have a foreign master.
    pub fn catch_up(&self, pairs: impl Iterator<Item = Pair>) {
        let mut all = lock(&self.state.copies.pairs);
        let mut before = std::mem::take(&mut *all);
        for route in pairs.filter_map(|pair| self.host.route(pair).ok()).filter(Route::is_held_here) {
            let kept = before.remove(&route.pair).filter(|copying| copying.terms == route.terms);
            all.insert(route.pair.clone(), kept.unwrap_or_else(|| self.begin_copying(route)));
        }
    }

    pub(crate) fn has_caught_up(&self, route: &Route) -> bool {
        let all = lock(&self.state.copies.pairs);
        all.get(&route.pair).is_some_and(|copying| copying.terms == route.terms && copying.task.is_finished())
    }

    fn begin_copying(&self, route: Route) -> Copying {
        let (gateway, terms) = (self.clone(), route.terms);
        let task = tokio::spawn(async move {
            let others = route.holders().chain(&route.former).filter(|machine| !machine.is_this_one);
            let copies = Vec::from_iter(others.map(|machine| gateway.copy_book(&route, machine)));
            // By then, every key that a silent machine had has expired.
            _ = timeout(Duration::from_secs(route.keep_s().into()), join_all(copies)).await;
        });
        Copying { terms, task }
    }

    async fn copy_book(&self, route: &Route, machine: &Machine) {
        let (mut next, mut backoff) = (Some(i64::MAX), Backoff::FIRST);
        while let Some(before) = next {
            match self.copy_page(route, machine, before).await {
                Ok(more) => next = more,
                Err(_) => backoff.pause().await,
            }
        }
    }

    /// Returns where the next one begins.
    async fn copy_page(&self, route: &Route, machine: &Machine, before: i64) -> Result<Option<i64>, Failure> {
        let new = || Arc::new(Semaphore::new(PAGES_AT_ONCE));
        let room = lock(&self.state.copies.room).entry(machine.name.clone()).or_insert_with(new).clone();
        let _turn = room.acquire().await;
        let rows = self.ask(machine, route, Task::Book(Change::Page { before })).await?.rows;
        let next = rows.get(ROWS_IN_A_PAGE - 1).map(|last| last.place);
        self.state.book.apply(&route.pair, Change::Merge(rows)).await?;
        Ok(next)
    }
}
