//! Keys that a master of ours has made for a peer's slave. The master gets a key only after `relayed`, and its
//! retry sends the same key again. Only their IDs are stored, so that either side can void them.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use futures_util::future::OptionFuture;
use keybraid_etsi::StatusCode;
use keybraid_types::{Refusal, Secret};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;

use crate::bindings::{Label, Token};
use crate::book::{Change, Duty, Entry};
use crate::errand::{Report, Task};
use crate::lines::{Answer, PATIENCE, Post};
use crate::messages::{Ack, Extension, KEYS_PATH, Keys, Status, VOID_PATH, Void};
use crate::peer::{Backoff, PERSISTENCE, Peer, is_final};
use crate::planted::{self, Bug};
use crate::{Crossing, Failure, Gateway, Kind, Pair, Route, lock};

/// A key that the peer has accepted is sent again if no acknowledgement has come in this time.
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// It bounds what a peer can have stored by stating a long lifetime.
const MOST_KEEP_S: u64 = 60 * 86_400;
const QUOTA: Failure = Failure::Refused(Refusal::Quota);

#[derive(Default)]
pub struct Exports {
    /// By the ID that the peer knows.
    batches: Mutex<BTreeMap<Uuid, Arc<Batch>>>,
    /// The pairs whose last batch failed.
    failing: Mutex<HashSet<Pair>>,
}

/// What a master's node asks to have sent.
pub struct Parcel {
    own_ids: Vec<Uuid>,
    may_repeat: bool,
    extension: Extension,
}

impl Parcel {
    pub fn new(own_ids: Vec<Uuid>, may_repeat: bool, extension: &str) -> Result<Self, Failure> {
        Ok(Self { own_ids, may_repeat, extension: Extension::parse(extension)? })
    }
}

/// The keys of one call of the master's.
struct Batch {
    pair: Pair,
    ids: Vec<Uuid>,
    may_repeat: bool,
    /// The IDs that are not yet relayed.
    awaited: Mutex<HashSet<Uuid>>,
    outcome: SetOnce<Result<(), Failure>>,
    label: Label,
    /// As the peer has stated it.
    lifetime_s: OnceLock<u64>,
}

impl Batch {
    /// Returns whether it has failed, now or before.
    fn fail(&self, failure: Failure) -> bool {
        _ = self.outcome.set(Err(failure));
        self.outcome.get() != Some(&Ok(()))
    }

    fn on_relayed(&self, id: Uuid) {
        let mut awaited = lock(&self.awaited);
        if awaited.remove(&id) && awaited.is_empty() {
            _ = self.outcome.set(Ok(()));
        }
    }

    async fn outcome(&self) -> Result<(), Failure> {
        self.outcome.wait().await.clone()
    }
}

impl Exports {
    fn batch(&self, pair: &Pair, id: Uuid) -> Option<Arc<Batch>> {
        lock(&self.batches).get(&id).filter(|batch| batch.pair == *pair).cloned()
    }

    /// One about a key that nobody waits for is late or repeated, and is ignored.
    pub fn acknowledge(&self, pair: &Pair, ack: &Ack) {
        for id in ack.ids() {
            match (self.batch(pair, id), ack.ack_status) {
                (None, _) | (_, Status::FailedToVoid) => {}
                (Some(batch), Status::Relayed) => {
                    ack.lifetime_s().into_iter().for_each(|stated| _ = batch.lifetime_s.set(stated));
                    batch.on_relayed(id)
                }
                (Some(batch), _) => _ = batch.fail(Failure::UNREACHABLE),
            }
        }
    }

    /// The peer voids backwards. That succeeds only for a key that no master can have, or get.
    pub fn void(&self, pair: &Pair, mut ids: Vec<Uuid>) -> Vec<(Uuid, Status)> {
        let status = |id: Uuid| match self.batch(pair, id) {
            Some(batch) if batch.fail(Failure::UNREACHABLE) && !batch.may_repeat => (id, Status::Voided),
            _ => (id, Status::FailedToVoid),
        };
        if ids.is_empty() {
            ids.extend(
                lock(&self.batches).iter().filter(|(_, batch)| batch.pair == *pair).map(|(id, _)| *id),
            );
        }
        let mut outcomes = Vec::from_iter(ids.into_iter().map(status));
        outcomes.truncate(crate::messages::MAX_IDS);
        outcomes
    }
}

impl Gateway {
    pub(crate) async fn pass_on(
        &self,
        route: Route,
        parcel: Parcel,
        token: Option<Token>,
    ) -> Result<Report, Failure> {
        let first = parcel.own_ids.iter().copied().min().unwrap_or_default();
        let peer = self.state.peers.get(&route.peer).ok_or(Failure::UNREACHABLE)?;
        let label = self.label(&route, peer).await?;
        let (batch, is_new) = self.batch_of(&route, (peer.clone(), label), parcel)?;
        let binding = OptionFuture::from(token.map(|token| self.bind_token(&route, token, first)));
        let relaying = async {
            batch.outcome().await?;
            self.bind_label(&route, batch.label).await
        };
        let mut outcome = tokio::try_join!(relaying, async { binding.await.transpose() }).map(drop);
        // The peer may have voided them since it said `relayed`.
        if !is_new && outcome.is_ok() {
            let rows = self.state.book.apply(&route, Change::Look(batch.ids.clone()), false).await?;
            outcome = rows.iter().all(|row| row.entry.is_some()).then_some(()).ok_or(Failure::NotFound);
        }
        match outcome {
            Ok(()) => Ok(Report {
                relayed: batch.ids.clone(),
                lifetime_s: batch.lifetime_s.get().copied(),
                ..Report::default()
            }),
            Err(Failure::NotFound) => Ok(Report { are_void: true, ..Report::default() }),
            Err(failure) => Err(failure),
        }
    }

    /// The one that is under way, or else a new one, and whether it is.
    fn batch_of(
        &self,
        route: &Route,
        (peer, label): (Arc<Peer>, Label),
        Parcel { own_ids, may_repeat, extension }: Parcel,
    ) -> Result<(Arc<Batch>, bool), Failure> {
        let exports = &self.state.exports;
        let ids = Vec::from_iter(own_ids.iter().map(|id| label.of(*id)));
        let mut batches = lock(&exports.batches);
        if let Some(batch) = ids.iter().find_map(|id| batches.get(id)) {
            let is_same = batch.pair == route.pair && batch.ids == ids;
            return is_same.then(|| (batch.clone(), false)).ok_or(Failure::UNSURE);
        }
        let room = peer.room_for_ours(ids.len(), lock(&exports.failing).contains(&route.pair))?;
        let awaited = Mutex::new(ids.iter().copied().collect());
        let batch = Arc::new(Batch {
            pair: route.pair.clone(),
            ids,
            may_repeat,
            awaited,
            outcome: SetOnce::new(),
            label,
            lifetime_s: OnceLock::new(),
        });
        batches.extend(batch.ids.iter().map(|id| (*id, batch.clone())));
        let (gateway, route, own) = (self.clone(), route.clone(), batch.clone());
        tokio::spawn(async move {
            gateway.see_through(&route, &peer, &own, own_ids, extension).await;
            drop(room);
        });
        Ok((batch, true))
    }

    async fn see_through(
        &self,
        route: &Route,
        peer: &Peer,
        batch: &Batch,
        own_ids: Vec<Uuid>,
        extension: Extension,
    ) {
        let (exports, began, mut may_be_kept) = (&self.state.exports, Instant::now(), false);
        let sending = async {
            let keys = self.collect_and_enter(route, batch, &own_ids).await?;
            let keys = keys.into_iter().map(|(id, key)| (batch.label.of(id), key)).collect();
            let request =
                Post::new(KEYS_PATH, Keys::encode(&route.pair, keys, extension, peer.own_callback()));
            self.send(route, peer, batch, &request, &mut may_be_kept).await
        };
        let outcome = timeout(PERSISTENCE, sending).await.unwrap_or(Err(Failure::UNREACHABLE));
        let has_failed = outcome.is_err_and(|failure| batch.fail(failure));
        match has_failed {
            true => lock(&exports.failing).insert(route.pair.clone()),
            false => lock(&exports.failing).remove(&route.pair),
        };
        let abroad_s = batch.lifetime_s.get().map(|stated| stated.saturating_mul(2).min(MOST_KEEP_S) as u32);
        if let Some(keep_s) = abroad_s.filter(|keep_s| *keep_s > route.keep_s()) {
            _ = self.enter(route, &batch.ids, &own_ids, keep_s).await;
        }
        // The master has probably been refused, and its retry should not have to wait for the peer again.
        if batch.may_repeat && !has_failed && began.elapsed() > Duration::from_millis(100) {
            sleep(2 * RESEND_AFTER).await;
        }
        // A key that may repeat may have reached its master by an earlier try, so it is left to expire.
        if has_failed && may_be_kept && !batch.may_repeat {
            let is_taken = match peer.lines_for_voids.try_acquire() {
                Ok(_line) => self.ask_to_void(peer, &route.pair, batch.ids.clone()).await == Ok(true),
                Err(_) => false,
            };
            if !is_taken {
                _ = self.state.book.owe(route, Duty::Void(batch.ids.clone())).await;
            }
        }
        batch.ids.iter().for_each(|id| drop(lock(&exports.batches).remove(id)));
    }

    /// Nothing is stored of an ID until the core has shown that it is the pair's. If a look does that, all the commits run
    /// side by side.
    async fn collect_and_enter(
        &self,
        route: &Route,
        batch: &Batch,
        own_ids: &[Uuid],
    ) -> Result<Vec<(Uuid, Secret)>, Failure> {
        let pads = self.host.clone().pads(route.pair.clone(), own_ids.to_vec()).await.unwrap_or_default();
        let are_known = pads.unfinished.iter().filter(|pad| !pad.bytes.is_empty()).count() == own_ids.len();
        let collecting = self.host.clone().collect(route.pair.clone(), own_ids.to_vec(), batch.may_repeat);
        let entering = async {
            let crossing =
                |id: &Uuid| Crossing { kind: Kind::Exported, id: batch.label.of(*id), own_id: Some(*id) };
            tokio::try_join!(
                self.enter(route, &batch.ids, own_ids, route.keep_s()),
                self.record(route, own_ids.iter().map(crossing).collect()),
                self.check_no_alias(route, batch, own_ids)
            )
        };
        let (keys, entered) = match are_known {
            true => tokio::join!(collecting, entering),
            false => (Ok(collecting.await?), entering.await),
        };
        keys.and_then(|keys| entered.and(Ok(keys)))
    }

    /// Fails with [`Failure::NotFound`] if an earlier try has sent these keys under their other IDs. None can have once
    /// the form is in the enrolment.
    async fn check_no_alias(&self, route: &Route, batch: &Batch, own_ids: &[Uuid]) -> Result<(), Failure> {
        if !batch.may_repeat || self.is_form_enrolled() {
            return Ok(());
        }
        let rows = self.recall(route, own_ids.iter().map(|id| batch.label.other().of(*id)).collect()).await?;
        rows.iter().all(|row| row.pad.is_none()).then_some(()).ok_or(Failure::NotFound)
    }

    /// No key leaves before its ID is in the register, and its row is stored here and at a second machine if one answers.
    /// Fails with [`Failure::NotFound`] if the peer has voided any.
    async fn enter(&self, route: &Route, ids: &[Uuid], own_ids: &[Uuid], keep_s: u32) -> Result<(), Failure> {
        let entry = |(id, own): (&Uuid, &Uuid)| Entry {
            id: *id,
            pad: *own,
            revoked: Some(route.revoked),
            ..Entry::default()
        };
        let put = Change::Put { entries: ids.iter().zip(own_ids).map(entry).collect(), keep_s };
        let copy = self.tell_another(route, Task::Book(put.clone()));
        let registering = self.once_finalised(self.register_own(route, ids.to_vec(), keep_s));
        let (rows, (), registered) =
            tokio::join!(self.state.book.apply(route, put, false), copy, registering);
        let rows = registered.and(rows)?;
        if self.host.is_revoked(&route.pair, route.revoked) {
            return Err(Failure::UNSURE);
        }
        rows.iter().all(|row| row.entry.is_some()).then_some(()).ok_or(Failure::NotFound)
    }

    /// A peer that refuses is tried only for as long as the master's node listens.
    async fn send(
        &self,
        route: &Route,
        peer: &Peer,
        batch: &Batch,
        request: &Post,
        may_be_kept: &mut bool,
    ) -> Result<(), Failure> {
        let (began, mut backoff, mut machine) = (Instant::now(), Backoff::FIRST, peer.preferred());
        loop {
            let was_in_doubt = std::mem::replace(may_be_kept, true);
            let reply = peer.call(&mut machine, request, |status| status.is_success()).await;
            let status = reply.as_ref().map(|reply| reply.status);
            if status.is_some_and(is_final) {
                *may_be_kept = was_in_doubt;
                batch.fail(Failure::UNREACHABLE);
                // Its slave's terms may have narrowed, and it would then be refused the ready keys too.
                _ = self.unshelve(route, &[]).await;
                return Err(Failure::UNREACHABLE);
            }
            // It will take one batch in a while, which must be one that a master still waits for.
            if reply.as_ref().is_some_and(is_quota_full) {
                return Err(QUOTA);
            }
            acks_in(reply).iter().for_each(|ack| self.state.exports.acknowledge(&batch.pair, ack));
            let pause = async {
                match status {
                    Some(StatusCode::ACCEPTED) => sleep(RESEND_AFTER).await,
                    _ => backoff.pause().await,
                }
            };
            tokio::select! {
                biased;
                outcome = batch.outcome() => return outcome,
                () = pause => {}
            }
            if status != Some(StatusCode::ACCEPTED) && began.elapsed() >= PATIENCE {
                return Err(Failure::UNREACHABLE);
            }
        }
    }

    /// Tries each of the peer's machines once. Returns whether one has taken the call or refused it for good, and fails
    /// if all are silent.
    pub(crate) async fn ask_to_void(
        &self,
        peer: &Peer,
        pair: &Pair,
        ids: Vec<Uuid>,
    ) -> Result<bool, Failure> {
        // We void only keys that are revoked, or that no master has had. Another vendor may refuse an extension.
        let withdraws = !peer.settings.machines.is_empty() && !planted::has(Bug::SpareClaimed);
        let request = Post::new(VOID_PATH, Void::encode(pair, ids, withdraws, peer.own_callback()));
        let mut machine = peer.preferred();
        let is_answer = |status: StatusCode| status.is_success() || is_final(status);
        let mut outcome = Err(Failure::UNREACHABLE);
        for _ in &peer.settings.urls {
            match peer.call(&mut machine, &request, is_answer).await {
                Some(reply) if is_answer(reply.status) => {
                    for ack in acks_in(Some(reply)) {
                        self.settle_voids(peer, pair.clone(), &ack).await?;
                    }
                    return Ok(true);
                }
                Some(_) => outcome = Ok(false),
                None => {}
            }
        }
        outcome
    }

    /// Returns whether it was the answer to a void that was owed.
    pub(crate) async fn settle_voids(&self, peer: &Peer, pair: Pair, ack: &Ack) -> Result<bool, Failure> {
        if !ack.ends_a_void() {
            return Ok(false);
        }
        let (peer, ids) = (peer.settings.name.clone(), Vec::from_iter(ack.ids()));
        self.state.book.run(move |table| table.settle_voids(&pair, &peer, &ids)).await
    }
}

/// As a Keybraid says it. The standard has no such cause.
fn is_quota_full(reply: &Answer) -> bool {
    reply.status == StatusCode::SERVICE_UNAVAILABLE
        && serde_json::from_slice::<serde_json::Value>(reply.body.expose())
            .is_ok_and(|problem| problem["details"]["cause"] == QUOTA.to_string())
}

fn acks_in(reply: Option<Answer>) -> Vec<Ack> {
    let reply = reply.filter(|reply| reply.status == StatusCode::OK);
    reply.and_then(|reply| Ack::parse_all(reply.body.expose()).ok()).unwrap_or_default()
}
