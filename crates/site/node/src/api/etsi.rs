//! ETSI GS QKD 014, as an adapter on the key service.

use std::sync::Arc;

use keybraid_core::KeyId;
use keybraid_etsi::hints::IF_PARTNER_SILENT;
use keybraid_etsi::{Action, ApiError, ContainerExtension, KeyLimits, Status, extension, response};
use keybraid_https::{HttpRequest, Response};
use keybraid_tls::Identity;

use super::adapter::{api_error, retry_name, with_receipt};
use crate::key_service::{Answer, Application, Ask, Call, CallerState, KeyService, Supply};

const LIMITS: KeyLimits = KeyLimits::NODE;

pub async fn serve(
    keys: &Arc<KeyService>,
    caller: &Identity,
    state: &mut CallerState,
    request: HttpRequest,
) -> Response {
    match keys.admit(state, caller, request.turn.waited).await {
        Ok(caller) => answer(keys, caller, state, request).await.unwrap_or_else(response::error_to_own),
        Err(rejection) => response::error(api_error(rejection)),
    }
}

async fn answer(
    keys: &Arc<KeyService>,
    Application { name: caller, certificate }: Application,
    state: &mut CallerState,
    request: HttpRequest,
) -> Result<Response, ApiError> {
    let path = request.path().strip_prefix(IF_PARTNER_SILENT).unwrap_or(request.path());
    let keybraid_etsi::Call { peer, action } =
        keybraid_etsi::Call::parse(request.method(), path, request.query(), request.body(), &LIMITS)?;
    let mut extensions = Default::default();
    let ask = match action {
        Action::Status => Ask::Supply,
        Action::EncKeys(wanted) => {
            extensions = wanted.unknown;
            let shielded = wanted.mandatory.contains(&extension::SHIELDED);
            Ask::NewKeys { count: wanted.count, key_bytes: wanted.key_bytes, shielded, is_continued: false }
        }
        Action::DecKeys(ids) => Ask::Collect(ids.into_iter().map(KeyId).collect()),
    };
    let call = Call {
        caller: caller.clone(),
        peer: peer.as_str().into(),
        certificate,
        ask,
        turn: request.turn.clone(),
        retry: retry_name(request),
        shows_marks: true,
        extensions,
    };
    let (answer, receipt) = keys.answer(state, call).await.map_err(api_error)?;
    let (served, gateway, of_keys) = match answer {
        Answer::Supply(supply) => return Ok(response::status(status(supply, caller.to_string(), peer))),
        Answer::Keys(served) => (served, false, Default::default()),
        Answer::Crossed(served, of_keys) => (served, true, of_keys),
    };
    let is_shielded = |id: &KeyId| id.origin().is_some_and(|(_, grade)| grade.shielded);
    let extension = ContainerExtension {
        single_path: served.single_path,
        possible_repeat: served.possible_repeat,
        shielded: !gateway && served.keys.iter().all(|(id, _)| is_shielded(id)),
        gateway,
    };
    let keys = served.keys.iter().map(|(id, key)| (id.0, key));
    Ok(with_receipt(response::extended_keys(keys, extension, &of_keys), receipt))
}

fn status(supply: Supply, master_sae_id: String, slave_sae_id: String) -> Status {
    let stored = supply.stock_bytes / u64::from(LIMITS.default_bytes);
    Status {
        source_kme_id: supply.node,
        target_kme_id: supply.peer_node,
        master_sae_id,
        slave_sae_id,
        key_size: LIMITS.default_bytes * 8,
        stored_key_count: stored.try_into().unwrap_or(u32::MAX),
        max_key_count: supply.quota_keys,
        max_key_per_request: LIMITS.max_per_request.min(supply.quota_keys),
        max_key_size: LIMITS.max_bytes * 8,
        min_key_size: supply.min_key_bytes * 8,
        max_sae_id_count: 0,
        status_extension: None,
    }
}
