//! Answers a peer's four calls.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use keybraid_https::response::{allowing, json};
use keybraid_https::{HttpRequest, Response, StatusCode, listen};
use keybraid_tls::Identity;
use keybraid_types::Refusal;
use serde_json::json;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

use crate::book::{Duty, Tenant};
use crate::import::{Intake, Offer};
use crate::lines::Post;
use crate::messages::{
    ACK_PATH, Ack, KEYS_PATH, Key, Keys, MAX_IDS, Object, Status, UNCONFIRMED, VERSIONS_PATH, VOID_PATH, Void,
};
use crate::peer::{Backoff, PERSISTENCE, Peer};
use crate::planted::{self, Bug};
use crate::{Failure, Gateway, Pair, Route, lock};

/// A call that takes longer gets 503, and goes on. Another Keybraid waits a little longer than this.
const DEADLINE: Duration = Duration::from_millis(1800);
/// An asynchronous void that has not reached every holder by then is acknowledged as `failed to void`.
const VOID_DEADLINE: Duration = Duration::from_secs(1);
const NO_CONFIRMATION: &str = "no-key-ids-or-confirmation";
const UNSUPPORTED_EXTENSION: &str = "unsupported-mandatory-extension";

/// An RFC 9457 object: its status, the end of its `type`, and its cause.
pub struct Problem(StatusCode, &'static str, String);

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        let (status, kind) = match &failure {
            Failure::Invalid(why) if why == UNCONFIRMED => (StatusCode::BAD_REQUEST, NO_CONFIRMATION),
            Failure::Invalid(_) => (StatusCode::BAD_REQUEST, "invalid-parameter"),
            Failure::Forbidden(_) => (StatusCode::UNAUTHORIZED, "unauthorized"),
            Failure::Refused(Refusal::Shortage) => {
                (StatusCode::SERVICE_UNAVAILABLE, "insufficient-key-material")
            }
            Failure::Refused(_) | Failure::NotFound => {
                (StatusCode::SERVICE_UNAVAILABLE, "server-side-general-error")
            }
        };
        Self(status, kind, failure.to_string())
    }
}

impl From<Problem> for Response {
    fn from(Problem(status, kind, mut cause): Problem) -> Self {
        cause.truncate(cause.floor_char_boundary(1024));
        let mut details = json!({ "cause": cause });
        // The standard names these two.
        match kind {
            NO_CONFIRMATION => details["no_all_confirmation"] = cause.into(),
            UNSUPPORTED_EXTENSION => details["unsupported_mandatory_extension"] = cause.into(),
            _ => {}
        }
        let (kind, title) =
            (format!("https://qkd.etsi.org/gs020-interop-kms/{kind}"), kind.replace('-', " "));
        json(status, &json!({ "type": kind, "status": status.as_u16(), "title": title, "details": details }))
    }
}

impl Gateway {
    /// Listens for each peer.
    pub fn start(&self) -> anyhow::Result<()> {
        tokio::spawn(self.clone().do_chores());
        for (name, peer) in &self.state.peers {
            let address = peer.settings.listen;
            let listener =
                listen(address).with_context(|| format!("cannot listen for peer {name:?} on {address}"))?;
            tokio::spawn(close_lapsed(peer.clone()));
            let (gateway, server, peer) = (self.clone(), peer.server.clone(), peer.clone());
            let serve = move |caller, request| gateway.clone().serve_peer(peer.clone(), caller, request);
            tokio::spawn(server.serve(listener, serve));
            tracing::info!("this machine is a gateway to {name:?}, on https://{address}");
        }
        Ok(())
    }

    async fn serve_peer(self, peer: Arc<Peer>, caller: Arc<Identity>, request: HttpRequest) -> Response {
        let misplaced = |status: StatusCode, cause: &str| {
            Response::from(Problem(status, "invalid-parameter", cause.into()))
        };
        let answer = match (request.method().as_str(), request.path()) {
            _ if !peer.is(&caller) => {
                Err(Failure::Forbidden(format!("{caller} is not this port's peer")).into())
            }
            ("GET", VERSIONS_PATH) => {
                Ok(json(StatusCode::OK, &json!({ "versions": ["v1"], "capabilities": ["synchronous_mode"] })))
            }
            ("POST", path @ (KEYS_PATH | VOID_PATH | ACK_PATH)) => {
                self.on_post(&peer, Post::new(path, request.body().to_vec())).await
            }
            (_, VERSIONS_PATH) => Ok(allowing("GET", misplaced(StatusCode::METHOD_NOT_ALLOWED, "use GET"))),
            (_, KEYS_PATH | VOID_PATH | ACK_PATH) => {
                Ok(allowing("POST", misplaced(StatusCode::METHOD_NOT_ALLOWED, "use POST")))
            }
            _ => Ok(misplaced(StatusCode::NOT_FOUND, "no such path")),
        };
        if let Err(Problem(StatusCode::UNAUTHORIZED, _, why)) = &answer {
            self.host.note_refused(format!("{caller} of peer {:?}", peer.settings.name), why);
        }
        answer.unwrap_or_else(Response::from)
    }

    /// In a task of its own, so that a caller that hangs up cannot leave a key half stored.
    pub(crate) async fn on_post(
        &self,
        peer: &Arc<Peer>,
        Post { path, body }: Post,
    ) -> Result<Response, Problem> {
        let (gateway, peer) = (self.clone(), peer.clone());
        let serving = tokio::spawn(async move {
            match &*path {
                KEYS_PATH => gateway.on_keys(&peer, body.expose()).await,
                VOID_PATH => gateway.on_void(&peer, body.expose()).await,
                _ => gateway.on_acks(&peer, body.expose()).await,
            }
        });
        timeout(DEADLINE, serving).await.ok().and_then(Result::ok).unwrap_or(Err(Failure::OVERLOADED.into()))
    }

    /// A peer speaks only for its own applications. It is not told which of ours exist. A pair that has moved to another
    /// gateway lives on, so the peer must hear nothing final.
    fn route_for(&self, peer: &Peer, initiator: &str, targets: &[String]) -> Result<Route, Problem> {
        Ok(served_here(self.route_by_any_gateway(peer, initiator, targets)?)?)
    }

    fn route_by_any_gateway(
        &self,
        peer: &Peer,
        initiator: &str,
        targets: &[String],
    ) -> Result<Route, Problem> {
        let [target] = targets else {
            return Err(Problem(
                StatusCode::SERVICE_UNAVAILABLE,
                "key-routing-error",
                "a key can have only one target".into(),
            ));
        };
        match self.host.route(Pair { master: initiator.into(), slave: target.clone() }) {
            Ok(route) if route.peer == peer.settings.name => Ok(route),
            _ => {
                Err(Failure::Forbidden(format!("{initiator:?} and {target:?} are no pair of this peer's"))
                    .into())
            }
        }
    }

    async fn on_keys(&self, peer: &Arc<Peer>, body: &[u8]) -> Result<Response, Problem> {
        let call = Keys::parse(body)?;
        let route = self.route_for(peer, &call.initiator_sae_id, &call.target_sae_ids)?;
        if !route.is_inward {
            return Err(Failure::Forbidden(format!("{:?} is not this peer's", route.pair.master)).into());
        }
        call.ack_callback_url.iter().try_for_each(|url| peer.machine_at(url).map(drop))?;
        if let Some(name) = call.extension_mandatory.0.keys().next() {
            let cause = format!("{name:?} is not supported");
            return Err(Problem(StatusCode::SERVICE_UNAVAILABLE, UNSUPPORTED_EXTENSION, cause));
        }
        let is_failing = lock(&self.state.imports.failing).contains(&route.pair);
        let (extensions, room) = (call.extensions()?, peer.admit(call.keys.len(), is_failing)?);
        let offer =
            |(Object(key), extension): (Object<Key>, _)| Offer { id: key.key_id, key: key.value, extension };
        let intake = self.take_in(&route, call.keys.into_iter().zip(extensions).map(offer).collect()).await?;
        peer.charge(intake.rows.len(), is_failing);
        let Some(callback) = call.ack_callback_url else {
            return Ok(json(StatusCode::OK, &self.try_relay(&route, &intake).await?));
        };
        // If every try fails, nothing is acknowledged, and the standard has the peer try again or void.
        let (gateway, peer) = (self.clone(), peer.clone());
        tokio::spawn(timeout(PERSISTENCE, async move {
            let (_room, mut backoff) = (room, Backoff::FIRST);
            // Each try finds the outcome afresh, so that no `relayed` is sent after a void or a revocation.
            let attempt =
                async || peer.acknowledge(&callback, &gateway.try_relay(&route, &intake).await?).await;
            while attempt().await.is_err() {
                backoff.pause().await;
            }
        }));
        Ok(empty(StatusCode::ACCEPTED))
    }

    async fn try_relay(&self, route: &Route, intake: &Intake) -> Result<Vec<Ack>, Failure> {
        let (outcomes, failing) = (self.relay(route, intake).await, &self.state.imports.failing);
        match outcomes {
            Ok(_) => lock(failing).remove(&route.pair),
            Err(_) => lock(failing).insert(route.pair.clone()),
        };
        let acks = Ack::group(&route.pair, outcomes?);
        Ok(acks.into_iter().map(|ack| ack.stating(route.key_lifetime_s)).collect())
    }

    async fn on_void(&self, peer: &Arc<Peer>, body: &[u8]) -> Result<Response, Problem> {
        let call = Void::parse(body)?;
        call.ack_callback_url.iter().try_for_each(|url| peer.machine_at(url).map(drop))?;
        let route = match self.route_for(peer, &call.initiator_sae_id, &call.target_sae_ids) {
            Ok(route) => route,
            Err(problem) => match self.route_of_earlier_keys(peer, &call).await? {
                Some(route) => served_here(route)?,
                None => return self.on_void_with_no_route(peer, call).await?.ok_or(problem),
            },
        };
        let _room = admit_void(peer, &call)?;
        let void = self.accept_void(&route, call.withdraws(), call.key_ids).await?;
        let Some(callback) = call.ack_callback_url else {
            return Ok(json(StatusCode::OK, &Ack::group(&route.pair, self.void(&route, &void).await?)));
        };
        let outcomes = timeout(VOID_DEADLINE, self.void(&route, &void)).await.ok().and_then(Result::ok);
        let goes_on = outcomes.is_none();
        let outcomes =
            outcomes.unwrap_or_else(|| void.ids.iter().map(|id| (*id, Status::FailedToVoid)).collect());
        let (gateway, peer) = (self.clone(), peer.clone());
        let acks = Ack::of_void(&route.pair, outcomes.clone(), goes_on);
        let duty = Duty::Acknowledge { callback: callback.clone(), outcomes, goes_on };
        let place = self.state.book.owe(&route, duty).await?;
        tokio::spawn(async move {
            peer.acknowledge(&callback, &acks).await?;
            gateway.state.book.run(move |table| table.settle(place)).await
        });
        Ok(empty(StatusCode::ACCEPTED))
    }

    /// Keys outlive a restriction that parts their pair. Only a peer that has shared some learns that the pair exists, so
    /// the registers are asked whatever the names, and their silence gets 503 for any.
    async fn route_of_earlier_keys(&self, peer: &Peer, call: &Void) -> Result<Option<Route>, Failure> {
        let [slave] = &call.target_sae_ids[..] else { return Ok(None) };
        let (pair, name) =
            (Pair { master: call.initiator_sae_id.clone(), slave: slave.clone() }, &peer.settings.name);
        if self.host.peer_of_revoked(&pair).as_ref() == Some(name) {
            return Ok(None);
        }
        let route = self.host.whereabouts(pair.clone()).filter(|route| route.peer == *name);
        let revoked = route.as_ref().map(|route| route.revoked).unwrap_or_default();
        let tenant = Tenant { pair, peer: name.clone(), revoked };
        let has_had_keys = self.state.book.run(|table| table.tenants()).await?.contains(&tenant)
            || !planted::has(Bug::DenyUnknownPair) && {
                let _room = peer.admit_void(&tenant, 1)?;
                self.has_had_keys((&tenant.pair, name), revoked).await?
            };
        Ok(route.filter(|_| has_had_keys))
    }

    /// A pair's keys have ended with its revocation. The peer must hear that, or it would go on asking and warning.
    /// Those of a pair that has moved to another gateway live on, so it must hear nothing final.
    async fn on_void_with_no_route(&self, peer: &Arc<Peer>, call: Void) -> Result<Option<Response>, Failure> {
        let [slave] = &call.target_sae_ids[..] else { return Ok(None) };
        let pair = Pair { master: call.initiator_sae_id.clone(), slave: slave.clone() };
        if self.host.route(pair.clone()).is_ok_and(|route| route.peer == peer.settings.name) {
            return Err(Failure::UNREACHABLE);
        }
        if self.host.peer_of_revoked(&pair).as_ref() != Some(&peer.settings.name) {
            return Ok(None);
        }
        let room = admit_void(peer, &call)?;
        self.bar(&pair, &peer.settings.name, &call.key_ids).await?;
        let acks = Ack::group(&pair, call.key_ids.iter().map(|id| (*id, Status::FailedToVoid)).collect());
        let Some(callback) = call.ack_callback_url else { return Ok(Some(json(StatusCode::OK, &acks))) };
        let peer = peer.clone();
        tokio::spawn(async move { (peer.acknowledge(&callback, &acks).await, room).0 });
        Ok(Some(empty(StatusCode::ACCEPTED)))
    }

    /// One that is refused spoils no other. The answer to a void is welcome although its pair has been revoked.
    async fn on_acks(&self, peer: &Peer, body: &[u8]) -> Result<Response, Problem> {
        let mut outcome = Ok(empty(StatusCode::OK));
        for ack in Ack::parse_all(body)? {
            let pair = Pair { master: ack.initiator_sae_id.clone(), slave: ack.target_sae_ids[0].clone() };
            let was_owed = self.settle_voids(peer, pair, &ack).await?;
            match self.route_by_any_gateway(peer, &ack.initiator_sae_id, &ack.target_sae_ids) {
                Ok(route) => self.state.exports.acknowledge(&route.pair, &ack),
                Err(_) if was_owed => {}
                Err(problem) => outcome = Err(problem),
            }
        }
        outcome
    }
}

fn served_here(route: Route) -> Result<Route, Failure> {
    route.is_served_here().then_some(route).ok_or(Failure::UNREACHABLE)
}

fn admit_void(peer: &Peer, call: &Void) -> Result<OwnedSemaphorePermit, Failure> {
    let count = if call.key_ids.is_empty() { MAX_IDS } else { call.key_ids.len() };
    peer.admit_void((&call.initiator_sae_id, &call.target_sae_ids, &call.key_ids), count)
}

async fn close_lapsed(peer: Arc<Peer>) {
    loop {
        sleep(Duration::from_secs(1)).await;
        peer.server.close_where(|caller| peer.has_lapsed(caller));
    }
}

fn empty(status: StatusCode) -> Response {
    json(status, &json!({}))
}
