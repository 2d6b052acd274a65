//! One caller's connection to the node's interface.

use std::hash::BuildHasher;
use std::sync::{Arc, LazyLock};

use hashbrown::DefaultHashBuilder;
use keybraid_core::Refusal;
use keybraid_etsi::hints::{IF_PARTNER_SILENT, PAUSE_MS};
use keybraid_https::{Handler, HttpRequest, Response};
use keybraid_tls::Identity;

use super::Api;
use crate::key_service::CallerState;

pub(super) struct Connection {
    pub api: Arc<Api>,
    pub caller: Arc<Identity>,
    pub state: CallerState,
}

impl Handler for Connection {
    async fn answer(&mut self, request: HttpRequest) -> Response {
        let Self { api, caller, state } = self;
        let mut response = match api.keys.sheds_unread(state, digest(&request), &request.turn) {
            true => keybraid_etsi::response::error(Refusal::Overloaded),
            // The allocator's latest block is in the cache, and room in this connection's task would not be.
            false => Box::pin(api.route(caller, state, request)).await,
        };
        if let Some(pause_ms) = api.keys.finish(state).await {
            response.hint = Some((PAUSE_MS, pause_ms as usize));
        }
        response
    }
}

/// A collision could only get the caller itself refused. A conditional try has none, since it may have to be declined.
fn digest(request: &HttpRequest) -> Option<u64> {
    static HASHER: LazyLock<DefaultHashBuilder> = LazyLock::new(DefaultHashBuilder::default);
    let path = Some(request.path()).filter(|path| !path.starts_with(IF_PARTNER_SILENT))?;
    Some(HASHER.hash_one((request.method(), path, request.query(), request.body())))
}
