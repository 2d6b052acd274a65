//! The requests and replies of Cisco's Secure Key Integration Protocol (draft-cisco-skip-02).

use keybraid_core::{KeyId, MAX_KEY_BYTES, MIN_KEY_BYTES};
use keybraid_etsi::ApiError;
use keybraid_https::response::secret_json;
use keybraid_https::{Response, StatusCode};
use uuid::Uuid;
use zeroize::Zeroizing;

const DEFAULT_BYTES: u32 = 32;

/// `remote` is the `remoteSystemID`.
#[derive(Debug, PartialEq, Eq)]
pub enum Request {
    Capabilities,
    NewKey { remote: String, bytes: u32 },
    Collect { remote: String, id: KeyId },
    Entropy { bytes: u32 },
}

impl Request {
    /// Unknown parameters and stray slashes are ignored, but for one that leaves a `keyId` empty.
    pub fn parse(path: &str, query: &str) -> Result<Self, ApiError> {
        let parameter = |wanted: &str| {
            let mut pairs = form_urlencoded::parse(query.as_bytes());
            pairs.find(|(name, _)| name == wanted).map(|(_, value)| value.into_owned())
        };
        let remote = || parameter("remoteSystemID").ok_or(ApiError::bad_request("remoteSystemID is missing"));
        let bytes = |name| parameter(name).map_or(Ok(DEFAULT_BYTES), |bits| whole_bytes(name, &bits));
        match Vec::from_iter(path.split('/').filter(|part| !part.is_empty()))[..] {
            ["capabilities"] => Ok(Self::Capabilities),
            ["key"] if path.ends_with('/') => Err(ApiError::bad_request("the keyId is empty")),
            ["key"] => Ok(Self::NewKey { remote: remote()?, bytes: bytes("size")? }),
            ["key", id] => {
                let id =
                    Uuid::try_parse(id).map_err(|_| ApiError::bad_request("a keyId is 32 hex digits"))?;
                Ok(Self::Collect { remote: remote()?, id: KeyId(id) })
            }
            ["entropy"] => Ok(Self::Entropy { bytes: bytes("minentropy")? }),
            _ => Err(ApiError::new(StatusCode::NOT_FOUND, "no such path")),
        }
    }
}

fn whole_bytes(name: &str, bits: &str) -> Result<u32, ApiError> {
    let (least, most) = (MIN_KEY_BYTES * 8, MAX_KEY_BYTES * 8);
    match bits.parse::<u32>() {
        Ok(bits) if bits % 8 == 0 && (least..=most).contains(&bits) => Ok(bits / 8),
        _ => {
            Err(ApiError::bad_request(format!("{name} is in bits: a multiple of 8, from {least} to {most}")))
        }
    }
}

pub(crate) fn key_reply(id: KeyId, key: &[u8]) -> Response {
    with_secret(&format!(r#""keyId":"{}","key""#, id.0.simple()), key)
}

pub(crate) fn entropy_reply(random: &[u8]) -> Response {
    with_secret(&format!(r#""minentropy":{},"randomStr""#, random.len() * 8), random)
}

/// An object whose last value is `secret` in hex. The buffer never grows, so it leaves no copy behind.
fn with_secret(members: &str, secret: &[u8]) -> Response {
    let (head, tail) = (format!("{{{members}:\""), b"\"}");
    let mut json = Zeroizing::new(vec![0; head.len() + 2 * secret.len() + tail.len()]);
    let (before, rest) = json.split_at_mut(head.len());
    let (digits, after) = rest.split_at_mut(2 * secret.len());
    before.copy_from_slice(head.as_bytes());
    hex::encode_to_slice(secret, digits).expect("room was made for the digits");
    after.copy_from_slice(tail);
    secret_json(json)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_id_is_not_a_request_for_a_new_key() {
        assert!(Request::parse("/key/", "remoteSystemID=alice").is_err());
        assert!(matches!(Request::parse("//key", "remoteSystemID=alice"), Ok(Request::NewKey { .. })));
    }
}
