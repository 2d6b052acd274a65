//! Reads a request as one of the standard's three calls.
//!
//! Real clients send unknown members and parameters, nulls, empty bodies and stray slashes. All of
//! those are accepted, unless ignoring one would give the caller something that it did not ask for.

use std::collections::HashSet;

use http::{Method, StatusCode};
use keybraid_https::HttpRequest;
use keybraid_types::{MAX_KEY_BYTES, MAX_KEYS_PER_REQUEST, MIN_KEY_BYTES};
use serde_json::{Map, Value};
use uuid::Uuid;

use crate::ApiError;

/// What a key manager serves.
#[derive(Clone, Copy, Debug)]
pub struct KeyLimits {
    pub default_bytes: u32,
    pub min_bytes: u32,
    pub max_bytes: u32,
    pub max_per_request: u32,
    /// The extensions that it knows. Each is a flag.
    pub extensions: &'static [&'static str],
}

impl KeyLimits {
    /// What a node serves to applications.
    pub const NODE: Self = Self {
        default_bytes: 32,
        min_bytes: MIN_KEY_BYTES,
        max_bytes: MAX_KEY_BYTES,
        max_per_request: MAX_KEYS_PER_REQUEST,
        extensions: &[crate::extension::SHIELDED],
    };
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    /// The SAE ID in the path: the other party.
    pub peer: String,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Status,
    EncKeys(KeyRequest),
    /// At least one ID, all distinct, and within the limit.
    DecKeys(Vec<Uuid>),
}

/// A key request within the limits, with defaults filled in.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyRequest {
    pub count: u32,
    pub key_bytes: u32,
    /// The known extensions that were set to `true`, in `extension_mandatory` and `extension_optional`.
    pub mandatory: Vec<&'static str>,
    pub optional: Vec<&'static str>,
    /// The other members of `extension_optional`.
    pub unknown: Members,
}

type Members = Map<String, Value>;

impl Call {
    pub fn of(request: &HttpRequest, limits: &KeyLimits) -> Result<Self, ApiError> {
        Self::parse(request.method(), request.path(), request.query(), request.body(), limits)
    }

    pub fn parse(
        method: &Method,
        path: &str,
        query: &str,
        body: &[u8],
        limits: &KeyLimits,
    ) -> Result<Self, ApiError> {
        let no_such_path = || ApiError::new(StatusCode::NOT_FOUND, "no such path");
        let rest = ["api", "v1", "keys"]
            .iter()
            .try_fold(path, |rest, part| rest.trim_start_matches('/').strip_prefix(part)?.strip_prefix('/'));
        let rest = rest.ok_or_else(no_such_path)?;
        // The last slash, since one client leaves the slashes in an SAE ID as they are.
        let (peer, name) = rest.trim_end_matches('/').rsplit_once('/').ok_or_else(no_such_path)?;
        let peer = percent_encoding::percent_decode_str(peer.trim_end_matches('/')).decode_utf8();
        let peer = peer.map_err(|_| ApiError::bad_request("the SAE ID is not UTF-8"))?.into_owned();

        // A HEAD must not spend a key that its reply cannot carry.
        if method != Method::GET && method != Method::POST {
            return Err(ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "use GET or POST"));
        }
        let action = match name {
            "status" => Action::Status,
            "enc_keys" => Action::EncKeys(key_request(&members(query, body)?, limits)?),
            "dec_keys" => Action::DecKeys(key_ids(&members(query, body)?, limits)?),
            _ => return Err(no_such_path()),
        };
        Ok(Self { peer, action })
    }
}

/// The body's members, and then the query's as if they were in the body. Nulls are dropped.
fn members(query: &str, body: &[u8]) -> Result<Members, ApiError> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii();
    let mut members = match body {
        b"" | b"null" => Members::new(),
        _ => serde_json::from_slice(body)
            .map_err(|cause| ApiError::bad_request(format!("the body is not a JSON object: {cause}")))?,
    };
    members.retain(|_, value| !value.is_null());

    let mut ids = Vec::new();
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        if name == "key_ID" {
            ids.push(value.into());
        } else {
            members.entry(name).or_insert(value.into());
        }
    }
    if !ids.is_empty() {
        members.entry("key_IDs").or_insert(Value::Array(ids));
    }
    Ok(members)
}

fn key_request(members: &Members, limits: &KeyLimits) -> Result<KeyRequest, ApiError> {
    let count = whole_number(members, "number")?.unwrap_or(1);
    if !(1..=limits.max_per_request).contains(&count) {
        return Err(ApiError::bad_request(format!("number shall be from 1 to {}", limits.max_per_request)));
    }
    let bits = whole_number(members, "size")?.unwrap_or(limits.default_bytes * 8);
    if bits % 8 != 0 {
        return Err(ApiError::SIZE_NOT_WHOLE_BYTES);
    }
    let (least, most) = (limits.min_bytes * 8, limits.max_bytes * 8);
    if !(least..=most).contains(&bits) {
        return Err(ApiError::bad_request(format!("size shall be from {least} to {most}")));
    }
    // The second name is not the standard's, but one client uses it.
    for name in ["additional_slave_SAE_IDs", "additional_target_sae_ids"] {
        if members.get(name).is_some_and(|ids| !ids.as_array().is_some_and(Vec::is_empty)) {
            return Err(ApiError::bad_request(
                "additional_slave_SAE_IDs is not supported: a key goes to one pair",
            ));
        }
    }

    let known = |name: &str| limits.extensions.iter().copied().find(|known| *known == name);
    let mut request = KeyRequest { count, key_bytes: bits / 8, ..KeyRequest::default() };
    for (name, value) in extensions(members, "extension_mandatory")? {
        let name = known(name).ok_or(ApiError::EXTENSION_UNSUPPORTED)?;
        if value.as_bool().ok_or(ApiError::EXTENSION_UNMET)? {
            request.mandatory.push(name);
        }
    }
    for (name, value) in items(members, "extension_optional").iter().filter_map(Value::as_object).flatten() {
        match known(name) {
            Some(name) => request.optional.extend((*value == Value::Bool(true)).then_some(name)),
            None => _ = request.unknown.insert(name.clone(), value.clone()),
        }
    }
    Ok(request)
}

fn whole_number(members: &Members, name: &str) -> Result<Option<u32>, ApiError> {
    let Some(value) = members.get(name) else { return Ok(None) };
    match value.as_f64().or_else(|| value.as_str()?.parse().ok()) {
        Some(number) if number >= 0.0 && number.fract() == 0.0 => Ok(Some(number as u32)),
        _ => Err(ApiError::bad_request(format!("{name} shall be a whole number"))),
    }
}

/// The name and value pairs of a list of objects, or of a lone object as one client sends it.
fn extensions<'a>(members: &'a Members, name: &str) -> Result<Vec<(&'a String, &'a Value)>, ApiError> {
    let mut pairs = Vec::new();
    for item in items(members, name) {
        let object = item.as_object();
        pairs.extend(
            object.ok_or_else(|| ApiError::bad_request(format!("{name} shall be an array of objects")))?,
        );
    }
    Ok(pairs)
}

fn items<'a>(members: &'a Members, name: &str) -> &'a [Value] {
    match members.get(name) {
        Some(Value::Array(items)) => items,
        Some(lone) => std::slice::from_ref(lone),
        None => &[],
    }
}

fn key_ids(members: &Members, limits: &KeyLimits) -> Result<Vec<Uuid>, ApiError> {
    let (items, most) = (items(members, "key_IDs"), limits.max_per_request);
    if items.is_empty() || items.len() > most as usize {
        return Err(ApiError::bad_request(format!("key_IDs shall list from 1 to {most} keys")));
    }
    let parse = |item: &Value| {
        let text = item.get("key_ID").unwrap_or(item).as_str();
        let text = text.ok_or_else(|| ApiError::bad_request("each of key_IDs shall have a key_ID"))?;
        Uuid::try_parse(text).map_err(|_| ApiError::bad_request("each key_ID shall be a UUID"))
    };
    let ids: Vec<Uuid> = items.iter().map(parse).collect::<Result<_, _>>()?;
    if ids.len() > 1 && ids.iter().collect::<HashSet<_>>().len() < ids.len() {
        return Err(ApiError::bad_request("key_IDs shall not list a key twice"));
    }
    Ok(ids)
}
