//! Keys that a master of ours has made for a peer's slave. Nothing about them is stored: the master gets a key only
//! after `relayed`, and its retry sends the same key again.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keybraid_etsi::{Request, StatusCode};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use uuid::{Builder, Uuid, Version};

use crate::messages::{Ack, KEYS_PATH, Keys, Status, VOID_PATH, Void};
use crate::peer::{Backoff, PERSISTENCE, Peer};
use crate::{Crossing, Failure, Gateway, Pair, Route, lock};

/// A key that the peer has accepted is sent again if no acknowledgement has come in this time.
const RESEND_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Exports {
    /// By the ID that the peer knows.
    batches: Mutex<HashMap<Uuid, Arc<Batch>>>,
}

/// The keys of one call of the master's.
struct Batch {
    pair: Pair,
    ids: Vec<Uuid>,
    may_repeat: bool,
    /// The IDs that are not yet relayed. It never changes once it is empty or has failed.
    awaited: watch::Sender<Result<HashSet<Uuid>, Failure>>,
}

impl Batch {
    /// Returns whether it has failed, now or before.
    fn fail(&self, failure: Failure) -> bool {
        self.awaited.send_modify(|awaited| {
            if awaited.as_ref().is_ok_and(|ids| !ids.is_empty()) {
                *awaited = Err(failure);
            }
        });
        self.awaited.borrow().is_err()
    }

    async fn outcome(&self) -> Result<(), Failure> {
        let mut awaited = self.awaited.subscribe();
        let ended = awaited.wait_for(|awaited| awaited.as_ref().map_or(true, HashSet::is_empty)).await;
        ended.expect("the batch has the sender").clone().map(drop)
    }
}

impl Exports {
    fn batch(&self, pair: &Pair, id: Uuid) -> Option<Arc<Batch>> {
        lock(&self.batches).get(&id).filter(|batch| batch.pair == *pair).cloned()
    }

    /// One about a key that nobody waits for is late or repeated, and is ignored.
    pub fn acknowledge(&self, pair: &Pair, ack: &Ack) {
        for id in ack.key_id_container.iter().map(|key| key.0.key_id) {
            match (self.batch(pair, id), ack.ack_status) {
                (None, _) | (_, Status::FailedToVoid) => {}
                (Some(batch), Status::Relayed) => {
                    batch.awaited.send_modify(|awaited| _ = awaited.as_mut().map(|ids| ids.remove(&id)))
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
        own_ids: Vec<Uuid>,
        may_repeat: bool,
    ) -> Result<Vec<Uuid>, Failure> {
        let peer = self.state.peers.get(&route.peer).ok_or(Failure::UNREACHABLE)?.clone();
        let ids = Vec::from_iter(own_ids.iter().map(|id| label(&peer, *id)));
        let batch = {
            let mut batches = lock(&self.state.exports.batches);
            match ids.iter().find_map(|id| batches.get(id)) {
                Some(batch) if batch.pair == route.pair && batch.ids == ids => batch.clone(),
                Some(_) => return Err(Failure::UNSURE),
                None => {
                    let room = peer
                        .outward
                        .clone()
                        .try_acquire_many_owned(ids.len() as u32)
                        .or(Err(Failure::OVERLOADED))?;
                    let awaited = watch::Sender::new(Ok(ids.iter().copied().collect()));
                    let batch =
                        Arc::new(Batch { pair: route.pair.clone(), ids: ids.clone(), may_repeat, awaited });
                    batches.extend(ids.iter().map(|id| (*id, batch.clone())));
                    let (gateway, own) = (self.clone(), batch.clone());
                    tokio::spawn(async move {
                        gateway.see_through(&route, &peer, &own, own_ids).await;
                        drop(room);
                    });
                    batch
                }
            }
        };
        batch.outcome().await.map(|()| ids)
    }

    async fn see_through(&self, route: &Route, peer: &Peer, batch: &Batch, own_ids: Vec<Uuid>) {
        let (began, mut may_be_kept) = (Instant::now(), false);
        let sending = async {
            let keys = self.host.clone().collect(route.pair.clone(), own_ids, batch.may_repeat).await?;
            let crossing = |id: Uuid| Crossing { kind: "exported", id: label(peer, id), own_id: Some(id) };
            self.host.record(route, keys.iter().map(|(id, _)| crossing(*id)).collect()).await?;
            let keys = keys.into_iter().map(|(id, key)| (label(peer, id), key)).collect();
            let request = Request::post(KEYS_PATH, Keys::encode(&route.pair, keys, peer.own_callback()));
            self.send(peer, batch, &request, &mut may_be_kept).await
        };
        let outcome = timeout(PERSISTENCE, sending).await.unwrap_or(Err(Failure::UNREACHABLE));
        let has_failed = outcome.is_err_and(|failure| batch.fail(failure));
        // The master has probably been refused, and its retry should not have to wait for the peer again.
        if batch.may_repeat && !has_failed && began.elapsed() > Duration::from_millis(100) {
            sleep(2 * RESEND_AFTER).await;
        }
        // A key that may repeat may have reached its master by an earlier try, so it is left to expire.
        if has_failed && may_be_kept && !batch.may_repeat {
            let request =
                Request::post(VOID_PATH, Void::encode(&route.pair, batch.ids.clone(), peer.own_callback()));
            let voiding = async {
                while peer.call(&request).await.is_none_or(|reply| reply.status.is_server_error()) {
                    sleep(RESEND_AFTER).await;
                }
            };
            _ = timeout(PERSISTENCE, voiding).await;
        }
        batch.ids.iter().for_each(|id| drop(lock(&self.state.exports.batches).remove(id)));
    }

    async fn send(
        &self,
        peer: &Peer,
        batch: &Batch,
        request: &Request,
        may_be_kept: &mut bool,
    ) -> Result<(), Failure> {
        let mut backoff = Backoff::FIRST;
        loop {
            let was_in_doubt = std::mem::replace(may_be_kept, true);
            let reply = peer.call(request).await;
            let status = reply.as_ref().map(|reply| reply.status);
            if let Some(StatusCode::BAD_REQUEST | StatusCode::UNAUTHORIZED) = status {
                *may_be_kept = was_in_doubt;
                return Err(Failure::UNREACHABLE);
            }
            let acks = reply
                .filter(|reply| reply.status == StatusCode::OK)
                .and_then(|reply| Ack::parse_all(reply.body()).ok());
            acks.iter().flatten().for_each(|ack| self.state.exports.acknowledge(&batch.pair, ack));
            let pause = async {
                match status {
                    Some(StatusCode::ACCEPTED) => sleep(RESEND_AFTER).await,
                    _ => backoff.pause().await,
                }
            };
            tokio::select! {
                outcome = batch.outcome() => return outcome,
                () = pause => {}
            }
        }
    }
}

fn label(peer: &Peer, id: Uuid) -> Uuid {
    match peer.settings.version_4_ids {
        true => Builder::from_u128(id.as_u128()).with_version(Version::Random).into_uuid(),
        false => id,
    }
}
