//! One network, with `alice`, and a peer for `zoe` that does what the test says.

use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use keybraid_etsi::{ClientError, Endpoint, Key, Reply, Request, StatusCode};
use keybraid_https::{HttpRequest, ServeLimits, Server, listen, response};
use keybraid_tls::{Credentials, Trust, gateway_client, gateway_server};
use serde_json::{Value, json};
use uuid::Uuid;

use super::{operator, start_gateway};
use crate::harness::{Net, claim_ports, eventually, until};

pub const KEYS: &str = "/kmapi/v1/ext_keys";
pub const ACK: &str = "/kmapi/v1/ext_keys/ack";
pub const VOID: &str = "/kmapi/v1/ext_keys/void";

/// What it does with our keys.
#[derive(Clone, Copy)]
pub enum Habit {
    /// With this status, after this many milliseconds, and twice if by callback.
    Acknowledges(&'static str, u64),
    Silent,
    /// For good, as it does for a slave whose terms no longer allow them.
    Refuses,
}

pub struct Awkward {
    pub net: Net,
    /// Only its certificates are used.
    pub abroad: Net,
    pub habit: Arc<Mutex<Habit>>,
    pub callback: String,
    heard: Arc<Mutex<Vec<(String, Value)>>>,
    ports: UdpSocket,
}

impl Awkward {
    pub async fn start(standby: bool, settings: &str) -> Self {
        Self::start_after(standby, settings, |_| ()).await
    }

    /// `amend` is given our operator's directory before any machine starts.
    pub async fn start_after(standby: bool, settings: &str, amend: impl FnOnce(&std::path::Path)) -> Self {
        let (ports, mut net, abroad) =
            (claim_ports(), operator("alice", "zoe", standby), operator("zoe", "alice", false));
        amend(net.dir());
        let port = ports.local_addr().unwrap().port();
        start_gateway(&mut net, (&[port, port + 1][..=standby.into()], 0), &abroad, &[port + 2], settings)
            .await;
        let (habit, callback) = (
            Arc::new(Mutex::new(Habit::Acknowledges("relayed", 0))),
            format!("https://127.0.0.1:{}{ACK}", port + 2),
        );
        let peer = Self { net, abroad, habit, callback, heard: Arc::default(), ports };

        let (own, trust) = (peer.credentials("border"), Trust::load([peer.net.layout().ca()]).unwrap());
        let (habit, heard, tls) =
            (peer.habit.clone(), peer.heard.clone(), gateway_client(&own, &trust).unwrap());
        let handler = move |_, request: HttpRequest| {
            let call: Value = serde_json::from_slice(request.body()).unwrap();
            heard.lock().unwrap().push((request.path().into(), call.clone()));
            let (habit, tls) = (*habit.lock().unwrap(), tls.clone());
            async move {
                if let (KEYS, Habit::Refuses) = (request.path(), habit) {
                    return response::json(StatusCode::UNAUTHORIZED, &json!({}));
                }
                if let (KEYS, Habit::Acknowledges(status, after_ms)) = (request.path(), habit) {
                    let ids = Vec::from_iter(
                        call["keys"].as_array().unwrap().iter().map(|key| json!({ "key_id": key["key_id"] })),
                    );
                    let acks = json!([{ "key_id_container": ids, "ack_status": status, "initiator_sae_id": "alice", "target_sae_ids": ["zoe"] }]);
                    let Some(url) = call["ack_callback_url"].as_str() else {
                        return response::json(StatusCode::OK, &acks);
                    };
                    let back = Endpoint::new(url.strip_suffix(ACK).unwrap(), tls).unwrap();
                    tokio::spawn(async move {
                        tokio::time::sleep(Duration::from_millis(after_ms)).await;
                        for _ in 0..2 {
                            _ = back.send(&Request::post(ACK, acks.to_string())).await;
                        }
                    });
                }
                response::json(
                    if request.path() == ACK { StatusCode::OK } else { StatusCode::ACCEPTED },
                    &json!({}),
                )
            }
        };
        let server = Server::new(gateway_server(&own, &trust).unwrap(), ServeLimits::default());
        tokio::spawn(server.serve(listen(([127, 0, 0, 1], port + 2).into()).unwrap(), handler));
        peer.settle().await;
        peer
    }

    /// Waits for every machine's book to catch up.
    pub async fn settle(&self) {
        let operator = self.net.cluster.operator().unwrap();
        for machine in operator.map.machines() {
            let is_done = async || {
                operator.machine_status(machine).await.is_ok_and(|it| it.gateway.pairs_catching_up == 0)
            };
            until("a book catches up", is_done).await;
        }
    }

    pub fn credentials(&self, node: &str) -> Credentials {
        self.abroad.layout().node(node).identity().read().unwrap().credentials().unwrap()
    }

    pub async fn send_as(
        &self,
        own: &Credentials,
        machine: u16,
        request: &Request,
    ) -> Result<Reply, ClientError> {
        let tls = gateway_client(own, &Trust::load([self.net.layout().ca()]).unwrap()).unwrap();
        let url = format!("https://127.0.0.1:{}", self.ports.local_addr().unwrap().port() + machine);
        Endpoint::new(&url, tls).unwrap().send(request).await
    }

    pub async fn post(&self, path: &str, call: &Value) -> Reply {
        self.send_as(&self.credentials("border"), 0, &Request::post(path, call.to_string())).await.unwrap()
    }

    /// That of the first answer, once the gateway listens.
    pub async fn first_status(&self, path: &str, call: &Value) -> StatusCode {
        let (own, request) = (self.credentials("border"), Request::post(path, call.to_string()));
        eventually(async || self.send_as(&own, 0, &request).await).await.status
    }

    /// Tries again after a 503 or no answer, as the standard says.
    pub async fn insist_at(&self, machine: u16, path: &str, call: &Value) -> Reply {
        let (own, request) = (self.credentials("border"), Request::post(path, call.to_string()));
        eventually(async || match self.send_as(&own, machine, &request).await {
            Ok(reply) if reply.status != StatusCode::SERVICE_UNAVAILABLE => Ok(reply),
            other => Err(other),
        })
        .await
    }

    /// The one `ack_status` of a synchronous call.
    pub async fn outcome(&self, path: &str, call: &Value) -> String {
        let [ack]: [Value; 1] = self.insist_at(0, path, call).await.json().unwrap();
        ack["ack_status"].as_str().unwrap().into()
    }

    pub fn heard(&self, path: &str) -> Vec<Value> {
        self.heard.lock().unwrap().iter().filter(|call| call.0 == path).map(|call| call.1.clone()).collect()
    }

    pub fn was_sent(&self, key: &Key) -> bool {
        self.heard(KEYS).iter().any(|call| call["keys"].as_array().unwrap().contains(&written(key)))
    }
}

pub fn random_key(bytes: usize) -> Key {
    Key {
        id: Uuid::from_u128(rand::random()),
        bytes: Vec::from_iter((0..bytes).map(|_| rand::random())).into(),
    }
}

fn written(key: &Key) -> Value {
    json!({ "key_id": key.id, "value": BASE64_STANDARD.encode(key.bytes.expose()) })
}

pub fn sending<'a>(keys: impl IntoIterator<Item = &'a Key>) -> Value {
    json!({ "keys": Vec::from_iter(keys.into_iter().map(written)), "initiator_sae_id": "zoe", "target_sae_ids": ["alice"] })
}

pub fn voiding(key: &Key) -> Value {
    json!({ "key_ids": [key.id], "initiator_sae_id": "zoe", "target_sae_ids": ["alice"] })
}

pub fn with(mut call: Value, members: Value) -> Value {
    call.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
    call
}
