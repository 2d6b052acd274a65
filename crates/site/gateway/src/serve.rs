//! Answers a peer's four calls.

use std::sync::Arc;

use anyhow::Context;
use futures_util::future::try_join_all;
use keybraid_etsi::Request;
use keybraid_https::response::{allowing, bytes, json};
use keybraid_https::{HttpRequest, Response, StatusCode, listen};
use keybraid_tls::Identity;
use keybraid_types::Refusal;
use serde_json::json;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use uuid::Uuid;

use crate::book::Row;
use crate::errand::Task;
use crate::messages::{ACK_PATH, Ack, KEYS_PATH, Keys, MAX_IDS, VERSIONS_PATH, VOID_PATH, Void};
use crate::peer::{Backoff, PERSISTENCE, Peer};
use crate::{Crossing, Failure, Gateway, Pair, Route};

/// An RFC 9457 object: its status, the end of its `type`, and its cause.
pub struct Problem(StatusCode, &'static str, String);

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        let (status, kind) = match failure {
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
        let (kind, title) =
            (format!("https://qkd.etsi.org/gs020-interop-kms/{kind}"), kind.replace('-', " "));
        json(
            status,
            &json!({ "type": kind, "status": status.as_u16(), "title": title, "details": { "cause": cause } }),
        )
    }
}

/// What is left to do once a call has been accepted.
enum Work {
    Relay(Vec<Row>),
    Void(Vec<Uuid>),
}

impl Gateway {
    /// Listens for each peer.
    pub fn start(&self) -> anyhow::Result<()> {
        self.state.book.resume();
        for (name, peer) in &self.state.peers {
            let address = peer.settings.listen;
            let listener =
                listen(address).with_context(|| format!("cannot listen for peer {name:?} on {address}"))?;
            let (gateway, server, peer) = (self.clone(), peer.server.clone(), peer.clone());
            // A task of its own, so that a caller that hangs up cannot leave a key half stored.
            tokio::spawn(server.serve(listener, move |caller, request| {
                let serving = tokio::spawn(gateway.clone().serve_peer(peer.clone(), caller, request));
                async { serving.await.unwrap_or_else(|_| Problem::from(Failure::OVERLOADED).into()) }
            }));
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
            ("POST", KEYS_PATH) => self.on_keys(&peer, request.body()).await,
            ("POST", VOID_PATH) => self.on_void(&peer, request.body()).await,
            ("POST", ACK_PATH) => self.on_acks(&peer, request.body()),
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

    /// A peer speaks only for its own applications. It is not told which of ours exist.
    fn route_for(&self, peer: &Peer, initiator: &str, targets: &[String]) -> Result<Route, Problem> {
        let [target] = targets else {
            return Err(Problem(
                StatusCode::SERVICE_UNAVAILABLE,
                "key-routing-error",
                "a key can have only one target".into(),
            ));
        };
        match self.host.route(Pair { master: initiator.into(), slave: target.clone() }) {
            Ok(route)
                if route.peer == peer.settings.name
                    && route.gateway.iter().any(|machine| machine.is_this_one) =>
            {
                Ok(route)
            }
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
        let callback = call.ack_callback_url.map(|url| peer.machine_at(&url)).transpose()?;
        if let Some(name) = call.extension_mandatory.0.first() {
            let cause = format!("{name:?} is not supported");
            return Err(Problem(StatusCode::SERVICE_UNAVAILABLE, "unsupported-mandatory-extension", cause));
        }
        let room = peer.admit(call.keys.len())?;
        let rows = self
            .take_in(&route, call.keys.into_iter().map(|key| (key.0.key_id, key.0.value)).collect())
            .await?;
        self.conclude(peer, route, Work::Relay(rows), callback, room).await
    }

    async fn on_void(&self, peer: &Arc<Peer>, body: &[u8]) -> Result<Response, Problem> {
        let call = Void::parse(body)?;
        let route = self.route_for(peer, &call.initiator_sae_id, &call.target_sae_ids)?;
        let callback = call.ack_callback_url.map(|url| peer.machine_at(&url)).transpose()?;
        let room = peer.admit(if call.key_ids.is_empty() { MAX_IDS } else { call.key_ids.len() })?;
        self.conclude(peer, route, Work::Void(call.key_ids), callback, room).await
    }

    fn on_acks(&self, peer: &Peer, body: &[u8]) -> Result<Response, Problem> {
        let acks = Ack::parse_all(body)?;
        let routes = acks.iter().map(|ack| self.route_for(peer, &ack.initiator_sae_id, &ack.target_sae_ids));
        for (route, ack) in routes.collect::<Result<Vec<Route>, Problem>>()?.iter().zip(&acks) {
            self.state.exports.acknowledge(&route.pair, ack);
        }
        Ok(empty(StatusCode::OK))
    }

    /// A synchronous call gets one try. If all of an asynchronous one's fail, nothing is acknowledged, and the
    /// standard has the peer try again or void.
    async fn conclude(
        &self,
        peer: &Arc<Peer>,
        route: Route,
        work: Work,
        callback: Option<usize>,
        room: OwnedSemaphorePermit,
    ) -> Result<Response, Problem> {
        let Some(machine) = callback else {
            return Ok(json(StatusCode::OK, &self.attempt(&route, &work).await?));
        };
        let (gateway, peer) = (self.clone(), peer.clone());
        tokio::spawn(timeout(PERSISTENCE, async move {
            let (_room, mut backoff) = (room, Backoff::FIRST);
            let acks = loop {
                match gateway.attempt(&route, &work).await {
                    Ok(acks) => break acks,
                    Err(_) => backoff.pause().await,
                }
            };
            let request = Request::post(ACK_PATH, serde_json::to_vec(&acks).expect("they are plain data"));
            while peer.call_machine(machine, &request).await.is_none_or(|reply| !reply.status.is_success()) {
                backoff.pause().await;
            }
        }));
        Ok(empty(StatusCode::ACCEPTED))
    }

    async fn attempt(&self, route: &Route, work: &Work) -> Result<Vec<Ack>, Failure> {
        let outcomes = match work {
            Work::Relay(rows) => self.relay(route, rows).await?,
            Work::Void(ids) if route.is_inward => self.void_inward(route, ids.clone()).await?,
            Work::Void(ids) => {
                let outcomes = self.state.exports.void(&route.pair, ids.clone());
                try_join_all(Vec::from_iter(
                    route.home.iter().map(|machine| self.ask(machine, route, Task::ClearShelf)),
                ))
                .await?;
                outcomes
            }
        };
        let voided = outcomes.iter().filter(|(_, status)| *status == crate::messages::Status::Voided);
        let crossings = Vec::from_iter(voided.map(|&(id, _)| Crossing { kind: "voided", id, own_id: None }));
        if !crossings.is_empty() {
            self.host.record(route, crossings).await?;
        }
        Ok(Ack::group(&route.pair, outcomes))
    }
}

fn empty(status: StatusCode) -> Response {
    bytes(status, "application/json", Vec::new())
}
