//! ETSI GS QKD 014 for applications: who may ask for what, and the question that it puts to the core.

use keybraid_core::{CollectRequest, Denied, Grade, IssueRequest, KeyId, RetryToken};
use keybraid_etsi::{
    Action, ApiError, ContainerExtension, HttpRequest, KeyLimits, Response, Status, extension, response,
};
use keybraid_tls::Identity;
use sha2::{Digest, Sha256};

use super::Api;
use crate::engine::Call;

const LIMITS: KeyLimits = KeyLimits::NODE;

impl Api {
    pub(super) async fn serve_application(
        &self,
        caller: &Identity,
        request: HttpRequest,
    ) -> Result<Response, ApiError> {
        let config = self.config();
        let own =
            config.admit_application(caller).map_err(|cause| ApiError::unauthorized(cause.to_string()))?;
        let call = keybraid_etsi::Call::of(&request, &LIMITS)?;
        let other = config.directory.find(&call.peer);
        let other =
            other.ok_or_else(|| ApiError::bad_request(format!("no SAE is called {:?}", call.peer)))?;
        if !config.directory.may_pair(own, other) {
            return Err(ApiError::unauthorized(format!("{caller} may not pair with {:?}", call.peer)));
        }
        let grade = Grade { priority: own.priority, shielded: own.shielded || other.shielded };
        let retry = retry_token(&request, &caller.name, &call);
        drop(request);

        let question = match call.action {
            Action::Status => {
                let stored =
                    self.engine.stock_bytes(other.node, grade).await / u64::from(LIMITS.default_bytes);
                return Ok(response::status(Status {
                    source_kme_id: config.settings.name.clone(),
                    target_kme_id: config.name(other.node).into(),
                    master_sae_id: caller.name.to_string(),
                    slave_sae_id: call.peer,
                    key_size: LIMITS.default_bytes * 8,
                    stored_key_count: stored.try_into().unwrap_or(u32::MAX),
                    max_key_count: config.core.limits.quota_keys,
                    max_key_per_request: LIMITS.max_per_request,
                    max_key_size: LIMITS.max_bytes * 8,
                    min_key_size: LIMITS.min_bytes * 8,
                    max_sae_id_count: 0,
                    status_extension: None,
                }));
            }
            Action::EncKeys(wanted) => Call::Issue(IssueRequest {
                master: caller.name.clone(),
                slave: call.peer.into(),
                slave_node: other.node,
                grade: Grade {
                    shielded: grade.shielded || wanted.mandatory.contains(&extension::SHIELDED),
                    ..grade
                },
                count: wanted.count,
                key_bytes: wanted.key_bytes,
                refuse_single_path: own.refuse_single_path || other.refuse_single_path,
                retry,
            }),
            // Any node can tag a key for any pair, but only the master's own has seen its certificate.
            Action::DecKeys(ids)
                if ids.iter().filter_map(|id| KeyId(*id).origin()).any(|(node, _)| node != other.node) =>
            {
                return Err(Denied::WrongPair.into());
            }
            Action::DecKeys(ids) => Call::Collect(CollectRequest {
                master: call.peer.into(),
                slave: caller.name.clone(),
                ids: ids.into_iter().map(KeyId).collect(),
                retry,
            }),
        };
        let (served, receipt) = self.engine.call(question).await?;
        let extension = ContainerExtension {
            single_path: served.single_path,
            possible_repeat: served.possible_repeat,
            shielded: served.keys.iter().all(|(id, _)| id.origin().is_some_and(|(_, grade)| grade.shielded)),
        };
        let response = response::keys(served.keys.iter().map(|(id, key)| (id.0, key)), extension);
        Ok(match receipt {
            Some(receipt) => receipt.attach(response),
            None => response,
        })
    }
}

/// It covers what the request means and not how it is written, so a retry may use another method.
fn retry_token(request: &HttpRequest, caller: &str, call: &keybraid_etsi::Call) -> Option<RetryToken> {
    let header = request.headers().get("idempotency-key").filter(|header| !header.is_empty())?;
    let asked = match &call.action {
        Action::Status => return None,
        Action::EncKeys(wanted) => format!("{} of {} {:?}", wanted.count, wanted.key_bytes, wanted.mandatory),
        Action::DecKeys(ids) => format!("{ids:?}"),
    };
    let mut digest = Sha256::new();
    for part in [header.as_bytes(), caller.as_bytes(), call.peer.as_bytes(), asked.as_bytes()] {
        digest.update((part.len() as u64).to_le_bytes());
        digest.update(part);
    }
    digest.finalize().first_chunk().copied()
}
