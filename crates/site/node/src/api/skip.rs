//! Cisco's SKIP, as an adapter on the key service.
//!
//! SKIP names key providers rather than applications, so each application is shown a provider of its
//! own, whose system ID is its SAE ID.

use keybraid_core::Secret;
use keybraid_etsi::ApiError;
use keybraid_etsi::response::error;
use keybraid_https::{HttpError, HttpRequest, Method, Response, StatusCode, response};
use keybraid_tls::Identity;
use rand::TryRngCore;
use rand::rngs::OsRng;
use serde_json::json;
use std::sync::Arc;
use std::time::Instant;

use super::adapter::{api_error, retry_name, with_receipt};
use crate::key_service::{Answer, Application, Ask, Call, CallerState, KeyService};
use crate::skip::{Request, entropy_reply, key_reply};

pub async fn serve(
    keys: &Arc<KeyService>,
    caller: &Identity,
    state: &mut CallerState,
    request: HttpRequest,
) -> Response {
    if request.method() != Method::GET {
        return response::allowing("GET", HttpError::new(StatusCode::METHOD_NOT_ALLOWED, "use GET").into());
    }
    answer(keys, caller, state, request).await.unwrap_or_else(error)
}

async fn answer(
    keys: &Arc<KeyService>,
    caller: &Identity,
    state: &mut CallerState,
    request: HttpRequest,
) -> Result<Response, ApiError> {
    let Application { name: caller, certificate } =
        keys.admit(state, caller, request.turn.waited).await.map_err(api_error)?;
    let came = Instant::now() - request.turn.waited;
    keys.admit_to_skip(&caller, came.elapsed()).await.map_err(api_error)?;
    let (peer, ask) = match Request::parse(request.path(), request.query())? {
        Request::Capabilities => return Ok(capabilities(&caller, keys.peers(&caller))),
        Request::Entropy { bytes } => return entropy(bytes),
        Request::NewKey { remote, bytes } => {
            (remote, Ask::NewKeys { count: 1, key_bytes: bytes, shielded: false, is_continued: false })
        }
        Request::Collect { remote, id } => (remote, Ask::Collect(vec![id])),
    };
    let mut turn = request.turn.clone();
    turn.waited = came.elapsed();
    let call = Call {
        caller,
        peer: peer.into(),
        certificate,
        ask,
        turn,
        retry: retry_name(request),
        shows_marks: false,
        extensions: Default::default(),
    };
    let (Answer::Keys(served) | Answer::Crossed(served, _), receipt) =
        keys.answer(state, call).await.map_err(api_error)?
    else {
        unreachable!("keys were asked for");
    };
    let (id, key) = &served.keys[0];
    Ok(with_receipt(key_reply(*id, key.expose()), receipt))
}

fn capabilities(caller: &str, peers: Option<Vec<String>>) -> Response {
    let capabilities = json!({
        "entropy": true,
        "key": true,
        "algorithm": "Keybraid trusted relay",
        "localSystemID": caller,
        "remoteSystemID": peers.unwrap_or_else(|| vec!["*".into()]),
    });
    response::json(StatusCode::OK, &capabilities)
}

fn entropy(bytes: u32) -> Result<Response, ApiError> {
    let mut random = Secret::zeroed(bytes as usize);
    let failed = |cause| ApiError::new(StatusCode::SERVICE_UNAVAILABLE, format!("no random bytes: {cause}"));
    OsRng.try_fill_bytes(random.expose_mut()).map_err(failed)?;
    Ok(entropy_reply(random.expose()))
}
