//! Builds the server's replies.

use std::borrow::Borrow;

use http::header::{CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderValue, StatusCode};
use keybraid_core::Secret;
use serde::Serialize;
use serde_json::json;
use uuid::Uuid;
use zeroize::Zeroizing;

use crate::messages::encode_container;
use crate::{ApiError, ContainerExtension, Status};

pub type Response = http::Response<Body>;

/// A whole body, wiped once it has been sent.
pub struct Body {
    pub(crate) bytes: Zeroizing<Vec<u8>>,
    pub(crate) receipt: Option<Receipt>,
}

/// Reports, exactly once, whether a reply was wholly written to the caller's connection. If it is
/// dropped anywhere on the way, it reports `false`.
pub struct Receipt(Option<Box<dyn FnOnce(bool) + Send>>);

impl Receipt {
    pub fn new(report: impl FnOnce(bool) + Send + 'static) -> Self {
        Self(Some(Box::new(report)))
    }

    pub fn attach(self, mut response: Response) -> Response {
        response.body_mut().receipt = Some(self);
        response
    }

    pub(crate) fn settle(&mut self, written: bool) {
        if let Some(report) = self.0.take() {
            report(written);
        }
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        self.settle(false);
    }
}

const JSON: &str = "application/json";

/// A key container.
pub fn keys<K: Borrow<Secret>>(
    keys: impl IntoIterator<Item = (Uuid, K)>,
    extension: ContainerExtension,
) -> Response {
    let keys: Vec<_> = keys.into_iter().collect();
    let exposed: Vec<_> = keys.iter().map(|(id, key)| (*id, key.borrow().expose())).collect();
    let mut response = bytes(StatusCode::OK, JSON, encode_container(&exposed, extension));
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

/// Brings the counts within what every known client accepts.
pub fn status(mut status: Status) -> Response {
    status.max_key_count = status.max_key_count.min(i32::MAX as u32);
    status.stored_key_count = status.stored_key_count.min(status.max_key_count);
    json(StatusCode::OK, &status)
}

/// Every error has a JSON `message`, since one client cannot read a 401 without it.
pub fn error(error: impl Into<ApiError>) -> Response {
    let ApiError { status, message, reason } = error.into();
    let mut body = json!({ "message": message });
    if let Some(reason) = reason {
        body["details"] = json!([{ "keybraid_reason": reason }]);
    }
    let mut response = json(status, &body);
    if status == StatusCode::SERVICE_UNAVAILABLE {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response
}

pub fn json(status: StatusCode, value: &impl Serialize) -> Response {
    match serde_json::to_vec(value) {
        Ok(text) => bytes(status, JSON, text),
        Err(cause) => error(ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, cause.to_string())),
    }
}

pub fn bytes(
    status: StatusCode,
    content_type: &'static str,
    body: impl Into<Zeroizing<Vec<u8>>>,
) -> Response {
    let mut response = Response::new(Body { bytes: body.into(), receipt: None });
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
