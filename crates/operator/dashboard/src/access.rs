//! Who may use the dashboard.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use subtle::ConstantTimeEq;

const SAFETY_HEADERS: [(HeaderName, &str); 4] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "same-origin"),
    (header::CACHE_CONTROL, "no-store"),
];

/// Turns away whatever another site's page makes a browser send.
pub async fn require_own_page(request: Request, next: Next) -> Response {
    let host = text(&request, header::HOST);
    let mut response = if !is_direct(host) {
        (StatusCode::FORBIDDEN, "Use the dashboard's IP address, or localhost.").into_response()
    } else if request.headers().get(header::ORIGIN).is_some_and(|origin| *origin != format!("http://{host}"))
    {
        (StatusCode::FORBIDDEN, "Requests from other pages are refused.").into_response()
    } else {
        next.run(request).await
    };
    response
        .headers_mut()
        .extend(SAFETY_HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

/// The token travels in a header, which unlike a cookie a browser never adds by itself.
pub async fn require_token(State(token): State<Arc<str>>, request: Request, next: Next) -> Response {
    let given = text(&request, header::AUTHORIZATION).strip_prefix("Bearer ").unwrap_or("");
    if given.as_bytes().ct_eq(token.as_bytes()).into() {
        return next.run(request).await;
    }
    (StatusCode::UNAUTHORIZED, "Open the whole address that Keybraid printed, with its #token.")
        .into_response()
}

/// Any other name could be a stranger's, pointed at this address to pass for the same origin.
fn is_direct(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        authority.host() == "localhost" || authority.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

fn text(request: &Request, name: HeaderName) -> &str {
    request.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or("")
}
