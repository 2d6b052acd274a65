//! The master's node: which relayed keys a call gets.
//!
//! Every call takes new keys from the core, which so checks its quota, its cap and that this node still serves the
//! master. If the peer is too slow for the call, those keys wait here in memory, and a later call trades its own for
//! them. So a pair has as many keys ready as it has had calls refused, and with a quick peer has none.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keybraid_types::Secret;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout, timeout_at};
use uuid::Uuid;

use crate::errand::Task;
use crate::{Failure, Gateway, Pair, Route, lock};

/// How long a call waits for its own keys before it looks for others.
const OWN_KEYS_WAIT: Duration = Duration::from_millis(50);
const MAX_WAITING_CALLS: usize = 1024;
/// A key waits here for at most this part of its lifetime.
const SHELF_LIVES_IN_A_LIFETIME: u32 = 12;
/// Each failed export costs its keys. So after this many in a row, a pair gets one try in each [`PROBE_EVERY`].
const FAILURES_BEFORE_PROBING: u32 = 16;
const PROBE_EVERY: Duration = Duration::from_millis(250);

type Keys = Vec<(Uuid, Secret)>;
/// With a signal for each arrival.
type SharedShelf = Arc<(Mutex<Shelf>, Notify)>;

/// A master's call, with the keys that the core has issued for it.
pub struct Order {
    pub keys: Keys,
    /// Its retry gets the same keys, so it can neither take another call's nor leave its own.
    pub may_repeat: bool,
    pub came: Instant,
    pub deadline: Instant,
    /// It is dropped unused if the master will never get the keys.
    pub on_relayed: Box<dyn FnOnce() + Send>,
}

/// The highest ID that a machine has given to a pair's master, in the time that it has run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Mark {
    highest: Uuid,
    covers: Duration,
}

pub struct Shelves {
    pairs: Mutex<HashMap<Pair, SharedShelf>>,
    started: Instant,
}

#[derive(Default)]
struct Shelf {
    highest: Uuid,
    /// By the first of their own IDs.
    left: BTreeMap<Uuid, Left>,
    /// Keys that were on their way then are not given out either.
    cleared: Option<Instant>,
    in_flight: usize,
    failures: u32,
    probe_at: Option<Instant>,
    /// Which of the gateway's machines to ask.
    machine: usize,
}

/// Relayed keys whose own call has ended without them.
struct Left {
    keys: Keys,
    last: Uuid,
    kind: Kind,
    came: Instant,
    _on_shelf: oneshot::Sender<()>,
}

/// The terms, and the number and size of the keys.
type Kind = (u64, usize, usize);

impl Default for Shelves {
    fn default() -> Self {
        Self { pairs: Mutex::default(), started: Instant::now() }
    }
}

impl Shelves {
    fn of(&self, pair: &Pair) -> SharedShelf {
        lock(&self.pairs).entry(pair.clone()).or_default().clone()
    }

    pub fn mark(&self, pair: &Pair) -> Mark {
        Mark { covers: self.started.elapsed(), highest: lock(&self.of(pair).0).highest }
    }

    pub fn clear(&self, pair: &Pair) {
        let shelf = self.of(pair);
        let mut shelf = lock(&shelf.0);
        shelf.left.clear();
        shelf.cleared = Some(Instant::now());
    }
}

impl Shelf {
    /// The lowest that no earlier reply of either machine has overtaken.
    fn take(&mut self, kind: Kind, Mark { highest, covers }: Mark) -> Option<Keys> {
        self.left = self.left.split_off(&highest);
        let (&first, _) = self.left.iter().find(|(_, left)| {
            left.kind == kind && left.came.elapsed() < covers && Some(left.came) > self.cleared
        })?;
        let Left { keys, last, .. } = self.left.remove(&first)?;
        self.highest = self.highest.max(last);
        Some(keys)
    }
}

impl Gateway {
    /// Before any key is taken for the call.
    pub fn check_worth_trying(&self, pair: &Pair) -> Result<(), Failure> {
        let (now, shelf) = (Instant::now(), self.state.shelves.of(pair));
        let mut shelf = lock(&shelf.0);
        let is_resting = shelf.failures >= FAILURES_BEFORE_PROBING && Some(now) < shelf.probe_at;
        if is_resting || shelf.in_flight >= MAX_WAITING_CALLS {
            return Err(Failure::UNREACHABLE);
        }
        shelf.probe_at = Some(now + PROBE_EVERY);
        Ok(())
    }

    /// Keys that the peer has relayed, under the IDs that the slave will know.
    pub async fn export(&self, route: &Route, order: Order) -> Result<Keys, Failure> {
        let (shelf, deadline, may_repeat) =
            (self.state.shelves.of(&route.pair), order.deadline, order.may_repeat);
        let (last, key) = order.keys.iter().max_by_key(|(id, _)| *id).ok_or(Failure::UNSURE)?;
        let (last, kind) = (*last, (route.terms, order.keys.len(), key.len()));
        let (machine, highest) = {
            let shelf = lock(&shelf.0);
            (shelf.machine % route.gateway.len(), shelf.highest)
        };
        let mut own = self.send_out(route, machine, order, (last, kind));
        let others = async {
            tokio::time::sleep(OWN_KEYS_WAIT.min(deadline.duration_since(Instant::now()) / 2)).await;
            let mut mark = None;
            loop {
                let arrival = shelf.1.notified();
                if mark.is_none() && !lock(&shelf.0).left.is_empty() {
                    mark = Some(self.joint_mark(route, highest).await?);
                }
                if let Some(keys) = mark.and_then(|mark| lock(&shelf.0).take(kind, mark)) {
                    return Some(keys);
                }
                arrival.await;
            }
        };
        let either = async {
            tokio::select! {
                outcome = &mut own => outcome.unwrap_or(Err(Failure::UNSURE)).inspect(|_| {
                    let mut shelf = lock(&shelf.0);
                    shelf.highest = shelf.highest.max(last);
                }),
                Some(keys) = others, if !may_repeat => Ok(keys),
            }
        };
        timeout_at(deadline, either).await.unwrap_or_else(|_| {
            lock(&shelf.0).machine = machine + 1;
            Err(Failure::UNREACHABLE)
        })
    }

    /// `None` if this machine has a partner that does not answer.
    async fn joint_mark(&self, route: &Route, highest: Uuid) -> Option<Mark> {
        let Some(partner) = route.home.iter().find(|machine| !machine.is_this_one) else {
            return Some(Mark { highest, covers: Duration::MAX });
        };
        let theirs = self.ask(partner, route, Task::Mark).await.ok()?.mark;
        Some(Mark { highest: highest.max(theirs.highest), ..theirs })
    }

    /// Keys go to only one of the gateway's machines, since the other might void what this one has relayed.
    fn send_out(
        &self,
        route: &Route,
        machine: usize,
        order: Order,
        (last, kind): (Uuid, Kind),
    ) -> oneshot::Receiver<Result<Keys, Failure>> {
        let Order { keys, may_repeat, came, on_relayed, .. } = order;
        let (ids, keys): (Vec<Uuid>, Vec<Secret>) = keys.into_iter().unzip();
        let (first, shelf) =
            (ids.iter().fold(last, |least, id| least.min(*id)), self.state.shelves.of(&route.pair));
        let asking = self.ask(&route.gateway[machine], route, Task::Export { ids, may_repeat });
        let ((caller, own), shelf_life) =
            (oneshot::channel(), Duration::from_secs(route.key_lifetime_s) / SHELF_LIVES_IN_A_LIFETIME);
        lock(&shelf.0).in_flight += 1;
        tokio::spawn(async move {
            let relayed = asking
                .await
                .and_then(|it| Some(it.relayed).filter(|ids| ids.len() == keys.len()).ok_or(Failure::UNSURE));
            {
                let mut shelf = lock(&shelf.0);
                shelf.in_flight -= 1;
                (shelf.failures, shelf.machine) = match relayed {
                    Ok(_) => (0, machine),
                    Err(_) => (shelf.failures.saturating_add(1), machine + 1),
                };
            }
            let outcome = relayed.inspect(|_| on_relayed()).map(|ids| ids.into_iter().zip(keys).collect());
            if let (Err(Ok(keys)), false) = (caller.send(outcome), may_repeat) {
                let (_on_shelf, taken) = oneshot::channel();
                {
                    let left = &mut lock(&shelf.0).left;
                    left.insert(first, Left { keys, last, kind, came, _on_shelf });
                    if left.len() > MAX_WAITING_CALLS {
                        left.pop_first();
                    }
                }
                shelf.1.notify_waiters();
                if timeout(shelf_life, taken).await.is_err() {
                    lock(&shelf.0).left.remove(&first);
                }
            }
        });
        own
    }
}
