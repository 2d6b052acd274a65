//! Builds replies.

use std::borrow::Cow;

use http::header::{ALLOW, CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderValue, StatusCode};
use serde::Serialize;
use zeroize::Zeroizing;

use crate::Receipt;

pub type Response = http::Response<Body>;

/// A whole body, wiped once it has been sent.
pub struct Body {
    pub(crate) bytes: Zeroizing<Vec<u8>>,
    pub receipt: Option<Box<dyn Receipt>>,
}

const JSON: &str = "application/json";

/// Becomes a reply whose body is `{ "message": "…" }`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("status {}: {message}", status.as_u16())]
pub struct HttpError {
    pub status: StatusCode,
    pub message: Cow<'static, str>,
}

impl HttpError {
    pub fn new(status: StatusCode, message: impl Into<Cow<'static, str>>) -> Self {
        Self { status, message: message.into() }
    }

    pub fn bad_request(message: impl Into<Cow<'static, str>>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn unauthorized(message: impl Into<Cow<'static, str>>) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, message)
    }
}

impl From<HttpError> for Response {
    fn from(HttpError { status, message }: HttpError) -> Self {
        json(status, &serde_json::json!({ "message": message }))
    }
}

/// Adds the `Allow` that a 405 must have.
pub fn allowing(methods: &'static str, mut response: Response) -> Response {
    response.headers_mut().insert(ALLOW, HeaderValue::from_static(methods));
    response
}

/// JSON that holds key, and so must be neither copied nor cached.
pub fn secret_json(text: Zeroizing<Vec<u8>>) -> Response {
    let mut response = bytes(StatusCode::OK, JSON, text);
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

pub fn json(status: StatusCode, value: &impl Serialize) -> Response {
    match serde_json::to_vec(value) {
        Ok(text) => bytes(status, JSON, text),
        Err(cause) => HttpError::new(StatusCode::INTERNAL_SERVER_ERROR, cause.to_string()).into(),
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
    if status == StatusCode::SERVICE_UNAVAILABLE {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response
}
