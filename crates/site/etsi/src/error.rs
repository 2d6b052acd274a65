//! Error replies, with the messages that the standard fixes.

use std::borrow::Cow;

use http::StatusCode;
use keybraid_types::Refusal;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("status {}: {message}", status.as_u16())]
pub struct ApiError {
    pub status: StatusCode,
    pub message: Cow<'static, str>,
    /// The `keybraid_reason` of a 503.
    pub reason: Option<Refusal>,
}

impl ApiError {
    pub const SIZE_NOT_WHOLE_BYTES: Self = Self::fixed("size shall be a multiple of 8");
    pub const EXTENSION_UNSUPPORTED: Self =
        Self::fixed("not all extension_mandatory parameters are supported");
    pub const EXTENSION_UNMET: Self = Self::fixed("not all extension_mandatory request options could be met");
    pub const KEYS_NOT_FOUND: Self = Self::fixed("one or more keys specified are not found on KME");

    const fn fixed(message: &'static str) -> Self {
        Self { status: StatusCode::BAD_REQUEST, message: Cow::Borrowed(message), reason: None }
    }

    pub fn new(status: StatusCode, message: impl Into<Cow<'static, str>>) -> Self {
        Self { status, message: message.into(), reason: None }
    }

    pub fn bad_request(message: impl Into<Cow<'static, str>>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn unauthorized(message: impl Into<Cow<'static, str>>) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, message)
    }
}

impl From<Refusal> for ApiError {
    fn from(reason: Refusal) -> Self {
        let message = match reason {
            Refusal::Shortage => "not enough key is available toward this destination",
            Refusal::PeerUnreachable => "the other application's node cannot be reached",
            Refusal::CatchingUp => "this node is catching up with the rest of the network",
            Refusal::Quota => "too many of this application's keys are waiting to be collected",
            Refusal::RateLimit => "this application is asking for key faster than it is allowed to",
            Refusal::WarmingUp => "key for this pair is on its way to a far node",
            Refusal::Overloaded => "this node has too many requests in progress",
        };
        Self { reason: Some(reason), ..Self::new(StatusCode::SERVICE_UNAVAILABLE, message) }
    }
}
