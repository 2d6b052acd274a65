//! The manners of the least helpful real devices, all at once.

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, STANDARD_NO_PAD, URL_SAFE, URL_SAFE_NO_PAD};
use keybraid_core::Secret;
use keybraid_https::response::{allowing, bytes, json};
use keybraid_https::{Response, StatusCode};
use serde_json::json;
use uuid::Uuid;

/// The far end has each key this long after the near end issued it.
pub const LATE_S: f64 = 0.02;
/// A link's first answer takes this long, and then one in each period.
pub const STALL_S: f64 = 3.5;
pub const STALL_PERIOD_S: f64 = 60.0;

/// It knows an ID by this text alone.
pub fn id_text(id: &Uuid) -> String {
    id.to_string().to_uppercase()
}

/// Each key is in one of the ordinary spellings of base64.
pub fn keys<'a>(keys: impl IntoIterator<Item = (Uuid, &'a Secret)>) -> Response {
    let spell = |(id, key): (Uuid, &Secret)| {
        let choice = usize::from(id.as_bytes()[15]);
        let mut text =
            [STANDARD, STANDARD_NO_PAD, URL_SAFE, URL_SAFE_NO_PAD][choice % 4].encode(key.expose());
        if choice % 3 == 0 {
            text.insert_str(text.len() / 2, "\r\n");
        }
        json!({ "key_ID": id_text(&id), "key": text })
    };
    json(StatusCode::OK, &json!({ "keys": keys.into_iter().map(spell).collect::<Vec<_>>() }))
}

pub fn only_get() -> Response {
    allowing("GET", page(StatusCode::METHOD_NOT_ALLOWED, "Use GET"))
}

/// One of the codes that real devices use: with a web page, with no body, or for 200 with no keys.
pub fn refusal(now_s: f64, codes: &[StatusCode], words: &str) -> Response {
    match codes[(now_s * 1e6) as usize % codes.len()] {
        StatusCode::OK => keys([]),
        code @ (StatusCode::UNAUTHORIZED | StatusCode::GATEWAY_TIMEOUT) => {
            bytes(code, "text/plain", Vec::new())
        }
        code => page(code, words),
    }
}

fn page(code: StatusCode, words: &str) -> Response {
    let html =
        format!("<html><style>h1 {{ color: red }}</style>\r\n<h1>{code}</h1>\r\n<p>{words}</p></html>");
    bytes(code, "text/html", html.into_bytes())
}
