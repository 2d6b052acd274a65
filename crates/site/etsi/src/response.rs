//! Builds a key manager's replies.

use std::borrow::{Borrow, Cow};
use std::collections::BTreeMap;

use http::StatusCode;
use keybraid_https::Response;
use keybraid_https::response::{allowing, json, secret_json};
use keybraid_types::{Refusal, Secret};
use serde::Serialize;
use uuid::Uuid;

use crate::messages::encode_container;
use crate::{ApiError, ContainerExtension, Status};

/// A key container.
pub fn keys<K: Borrow<Secret>>(
    keys: impl IntoIterator<Item = (Uuid, K)>,
    extension: ContainerExtension,
) -> Response {
    extended_keys(keys, extension, &BTreeMap::new())
}

/// `of_keys` has the `key_extension` of some, which must be the text of a JSON object.
pub fn extended_keys<K: Borrow<Secret>>(
    keys: impl IntoIterator<Item = (Uuid, K)>,
    extension: ContainerExtension,
    of_keys: &BTreeMap<Uuid, String>,
) -> Response {
    let keys: Vec<_> = keys.into_iter().collect();
    let exposed: Vec<_> = keys.iter().map(|(id, key)| (*id, key.borrow().expose())).collect();
    secret_json(encode_container(&exposed, extension, of_keys))
}

/// Brings the counts within what every known client accepts.
pub fn status(mut status: Status) -> Response {
    status.max_key_count = status.max_key_count.min(i32::MAX as u32);
    status.stored_key_count = status.stored_key_count.min(status.max_key_count);
    json(StatusCode::OK, &status)
}

#[derive(Serialize)]
struct ErrorBody {
    #[serde(skip_serializing_if = "Option::is_none")]
    details: Option<[Detail; 1]>,
    message: Cow<'static, str>,
}

#[derive(Serialize)]
enum Detail {
    #[serde(rename = "keybraid_reason")]
    Reason(Refusal),
    #[serde(rename = "keybraid_served_here")]
    ServedHere(bool),
}

/// Every error has a JSON `message`, since one client cannot read a 401 without it.
pub fn error(error: impl Into<ApiError>) -> Response {
    let error = error.into();
    let detail = error.reason.map(Detail::Reason);
    detailed(error, detail)
}

/// For a caller whom this site serves. A 401 says so, since no other site will overrule it.
pub fn error_to_own(error: ApiError) -> Response {
    match error.status {
        StatusCode::UNAUTHORIZED => detailed(error, Some(Detail::ServedHere(true))),
        _ => self::error(error),
    }
}

fn detailed(ApiError { status, message, .. }: ApiError, detail: Option<Detail>) -> Response {
    let body = ErrorBody { details: detail.map(|detail| [detail]), message };
    let response = json(status, &body);
    if status == StatusCode::METHOD_NOT_ALLOWED { allowing("GET, POST", response) } else { response }
}
