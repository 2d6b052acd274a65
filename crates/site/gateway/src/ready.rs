//! The master's node: which relayed keys a call gets.
//!
//! Every call takes new keys from the core, which so checks its quota, its cap and that this node still serves the
//! master. If the peer is too slow for the call, those keys wait here in memory, and a later call trades its own for
//! them. So a pair has as many keys ready as it has had calls refused, and with a quick peer has none.
//! Keys that were taken under a token wait only for its retry.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keybraid_types::{Refusal, Secret};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout, timeout_at};
use uuid::Uuid;

use crate::errand::{Report, Task};
use crate::lines::{MAX_CONNECTIONS, PATIENCE};
use crate::messages::USUAL_LIFETIME_S;
use crate::{Company, Failure, Gateway, Pair, Route, Token, lock};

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
    pub token: Option<Token>,
    /// Its optional extensions, as a JSON object, or nothing.
    pub extension: String,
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
    #[serde(default)]
    run: Option<u64>,
}

pub struct Shelves {
    pairs: Mutex<HashMap<Pair, SharedShelf>>,
    /// By peer, the exports under way whose pairs' last had failed. Each may hold a connection for [`PATIENCE`].
    failing: Mutex<HashMap<String, usize>>,
    started: Instant,
}

#[derive(Default)]
struct Shelf {
    highest: Uuid,
    /// By the first of their own IDs.
    left: BTreeMap<Uuid, Left>,
    /// Keys that were on their way then are not given out either.
    cleared: Option<Instant>,
    /// Lately, so that they may still be on their way.
    voided: HashMap<Uuid, Instant>,
    in_flight: usize,
    failures: u32,
    /// The last of those was for a full quota abroad.
    is_quota_full: bool,
    probe_at: Option<Instant>,
    /// Which of the gateway's machines to ask.
    machine: usize,
}

/// Relayed keys whose own call has ended without them.
struct Left {
    keys: Keys,
    last: Uuid,
    kind: Kind,
    may_repeat: bool,
    came: Instant,
    _on_shelf: oneshot::Sender<()>,
}

/// The terms, the number and size of the keys, and a digest of the extensions that went with them.
type Kind = (u64, usize, usize, [u8; 32]);

impl Default for Shelves {
    fn default() -> Self {
        Self { pairs: Mutex::default(), failing: Mutex::default(), started: Instant::now() }
    }
}

impl Shelves {
    fn of(&self, pair: &Pair) -> SharedShelf {
        lock(&self.pairs).entry(pair.clone()).or_default().clone()
    }

    pub fn mark(&self, pair: &Pair, run: Option<u64>) -> Mark {
        Mark { run, covers: self.started.elapsed(), highest: lock(&self.of(pair).0).highest }
    }

    pub fn clear(&self, pair: &Pair) {
        lock(&self.of(pair).0).clear();
    }

    pub fn clear_all(&self) {
        lock(&self.pairs).values().for_each(|shelf| lock(&shelf.0).clear());
    }

    pub fn void(&self, pair: &Pair, ids: Vec<Uuid>) {
        let shelf = self.of(pair);
        let Shelf { left, voided, .. } = &mut *lock(&shelf.0);
        voided.retain(|_, when| when.elapsed() < 2 * PATIENCE);
        voided.extend(ids.into_iter().map(|id| (id, Instant::now())));
        left.retain(|_, left| !left.keys.iter().any(|(id, _)| voided.contains_key(id)));
    }
}

impl Shelf {
    fn clear(&mut self) {
        self.left.clear();
        self.cleared = Some(Instant::now());
    }

    /// The lowest that no earlier reply of either machine has overtaken.
    fn take(&mut self, kind: Kind, Mark { highest, covers, .. }: Mark) -> Option<Keys> {
        self.left.retain(|first, left| *first >= highest || left.may_repeat);
        let (&first, _) = self.left.iter().find(|(_, left)| {
            !left.may_repeat
                && left.kind == kind
                && left.came.elapsed() < covers
                && Some(left.came) > self.cleared
        })?;
        let Left { keys, last, .. } = self.left.remove(&first)?;
        self.highest = self.highest.max(last);
        Some(keys)
    }

    /// What an earlier try under the same token has left.
    fn take_again(&mut self, kind: Kind, first: Uuid) -> Option<Keys> {
        let left =
            self.left.remove(&first).filter(|left| left.kind == kind && Some(left.came) > self.cleared)?;
        self.highest = self.highest.max(left.last);
        Some(left.keys)
    }

    /// The report on an export of `count` keys. Fails with [`Failure::NotFound`] if they are void.
    fn on_report(
        &mut self,
        report: Result<Report, Failure>,
        count: usize,
        machine: usize,
    ) -> Result<Report, Failure> {
        let report = report.and_then(|it| match it.are_void {
            true => Err(Failure::NotFound),
            false
                if it.relayed.len() != count || it.relayed.iter().any(|id| self.voided.contains_key(id)) =>
            {
                Err(Failure::UNSURE)
            }
            false => Ok(it),
        });
        self.in_flight -= 1;
        self.is_quota_full = matches!(report, Err(Failure::Refused(Refusal::Quota)));
        (self.failures, self.machine) = match report {
            Ok(_) | Err(Failure::NotFound) => (0, machine),
            Err(_) => (self.failures.saturating_add(1), machine + 1),
        };
        report
    }

    /// `failing` counts its peer's exports under way whose pairs' last had failed.
    fn admit(&mut self, now: Instant, failing: usize) -> Result<(), Failure> {
        let is_resting = self.failures >= FAILURES_BEFORE_PROBING && Some(now) < self.probe_at;
        // A pair that has only begun to fail is likelier to be served, so the others cannot crowd it out.
        let is_crowded_out = match self.failures {
            0 => false,
            1..FAILURES_BEFORE_PROBING => failing >= MAX_CONNECTIONS * 3 / 4,
            FAILURES_BEFORE_PROBING.. => failing >= MAX_CONNECTIONS / 2,
        };
        if is_resting || is_crowded_out || self.in_flight >= MAX_WAITING_CALLS {
            return Err(if self.is_quota_full {
                Failure::Refused(Refusal::Quota)
            } else {
                Failure::UNREACHABLE
            });
        }
        self.probe_at = Some(now + PROBE_EVERY);
        Ok(())
    }
}

impl Gateway {
    /// Before any key is taken for the call.
    pub fn check_worth_trying(&self, route: &Route) -> Result<(), Failure> {
        let (now, shelf) = (Instant::now(), self.state.shelves.of(&route.pair));
        let failing = lock(&self.state.shelves.failing).get(&route.peer).copied().unwrap_or(0);
        lock(&shelf.0).admit(now, failing)
    }

    /// Keys that the peer has relayed, under the IDs that the slave will know.
    pub async fn export(&self, route: &Route, order: Order) -> Result<Keys, Failure> {
        let (shelf, deadline, may_repeat) =
            (self.state.shelves.of(&route.pair), order.deadline, order.token.is_some());
        let (last, key) = order.keys.iter().max_by_key(|(id, _)| *id).ok_or(Failure::UNSURE)?;
        let (last, kind) =
            (*last, (route.terms, order.keys.len(), key.len(), Sha256::digest(&order.extension).into()));
        let (machine, highest) = {
            let shelf = lock(&shelf.0);
            (shelf.machine % route.gateway.len(), shelf.highest)
        };
        let first = order.keys.iter().fold(last, |least, (id, _)| least.min(*id));
        let mut own = self.send_out(route, machine, order, ([first, last], kind));
        let others = async {
            tokio::time::sleep(OWN_KEYS_WAIT.min(deadline.duration_since(Instant::now()) / 2)).await;
            let mut mark = None;
            loop {
                let arrival = shelf.1.notified();
                if may_repeat && let Some(keys) = lock(&shelf.0).take_again(kind, first) {
                    return Some(keys);
                }
                if !may_repeat && mark.is_none() && !lock(&shelf.0).left.is_empty() {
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
                biased;
                outcome = &mut own => outcome.unwrap_or(Err(Failure::UNSURE)).inspect(|_| {
                    let mut shelf = lock(&shelf.0);
                    shelf.highest = shelf.highest.max(last);
                }),
                Some(keys) = others => Ok(keys),
            }
        };
        match timeout_at(deadline, either).await {
            Ok(Err(Failure::NotFound)) => Err(Failure::UNREACHABLE),
            Ok(outcome) => outcome,
            Err(_) => {
                lock(&shelf.0).machine = machine + 1;
                Err(Failure::UNREACHABLE)
            }
        }
    }

    /// For the time in which only this run and its partner's have served. `None` if that one does not answer, or a copy does.
    async fn joint_mark(&self, route: &Route, highest: Uuid) -> Option<Mark> {
        let Company { partner, since, .. } = self.host.company()?;
        let mut mark = Mark { highest, covers: Duration::MAX, run: None };
        if partner.is_some() {
            let machine = route.home.iter().find(|machine| !machine.is_this_one)?;
            mark =
                Some(self.ask(machine, route, Task::Mark).await.ok()?.mark).filter(|it| it.run == partner)?;
        }
        let covers = mark.covers.min(Instant::from_std(since).elapsed());
        Some(Mark { highest: highest.max(mark.highest), covers, run: None })
    }

    /// Keys go to only one of the gateway's machines, since the other might void what this one has relayed.
    fn send_out(
        &self,
        route: &Route,
        machine: usize,
        order: Order,
        ([first, last], kind): ([Uuid; 2], Kind),
    ) -> oneshot::Receiver<Result<Keys, Failure>> {
        let Order { keys, token, extension, came, on_relayed, .. } = order;
        let may_repeat = token.is_some();
        let (ids, keys): (Vec<Uuid>, Vec<Secret>) = keys.into_iter().unzip();
        let (shelf, mut machines) = (self.state.shelves.of(&route.pair), route.gateway.clone());
        machines.rotate_left(machine);
        machines.sort_by_key(|machine| self.lines_to(machine, &route.peer).is_silent());
        let machine = route.gateway.iter().position(|it| *it == machines[0]).unwrap_or(machine);
        let asking = self.ask_first_running(
            machines,
            route.names(),
            Task::Export { ids, may_repeat, token, extension },
        );
        let ((caller, own), own_lifetime_s) = (oneshot::channel(), route.key_lifetime_s);
        lock(&shelf.0).in_flight += 1;
        let (state, peer, failing) =
            (self.state.clone(), route.peer.clone(), usize::from(lock(&shelf.0).failures > 0));
        *lock(&state.shelves.failing).entry(peer.clone()).or_default() += failing;
        tokio::spawn(async move {
            let report = asking.await;
            *lock(&state.shelves.failing).entry(peer).or_default() -= failing;
            let (_on_shelf, taken) = oneshot::channel();
            // Under one lock, so that no void comes between the check and the shelf.
            let lifetime_s = {
                let mut shelf = lock(&shelf.0);
                let report = shelf.on_report(report, keys.len(), machine).inspect(|_| on_relayed());
                let stated_s = report.as_ref().ok().and_then(|it| it.lifetime_s);
                let outcome = report.map(|it| it.relayed.into_iter().zip(keys).collect());
                let Err(Ok(keys)) = caller.send(outcome) else { return };
                shelf.left.insert(first, Left { keys, last, kind, may_repeat, came, _on_shelf });
                if shelf.left.len() > MAX_WAITING_CALLS {
                    shelf.left.pop_first();
                }
                own_lifetime_s.min(stated_s.unwrap_or(USUAL_LIFETIME_S))
            };
            shelf.1.notify_waiters();
            if timeout(Duration::from_secs(lifetime_s) / SHELF_LIVES_IN_A_LIFETIME, taken).await.is_err() {
                lock(&shelf.0).left.remove(&first);
            }
        });
        own
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// P3096.
    #[test]
    fn a_resting_pair_is_refused_for_a_full_quota_while_that_was_its_last_failure() {
        let (mut shelf, now) = (Shelf::default(), Instant::now());
        for failure in [Failure::Refused(Refusal::Quota), Failure::UNREACHABLE] {
            for _ in 0..FAILURES_BEFORE_PROBING {
                let _ = shelf.admit(now, 0);
                shelf.in_flight += 1;
                assert!(shelf.on_report(Err(failure.clone()), 1, 0).is_err());
            }
            assert_eq!(shelf.admit(now, 0), Err(failure));
        }
    }
}
