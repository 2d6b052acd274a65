//! ETSI GS QKD 020's messages, as V1.1.1 has them.

use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use keybraid_types::{MAX_KEY_BYTES, Secret};
use serde::de::{DeserializeOwned, Error, MapAccess, Visitor, value::MapAccessDeserializer};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value};
use uuid::Uuid;

use crate::{Failure, Pair};

pub const VERSIONS_PATH: &str = "/kmapi/versions";
pub const KEYS_PATH: &str = "/kmapi/v1/ext_keys";
pub const ACK_PATH: &str = "/kmapi/v1/ext_keys/ack";
pub const VOID_PATH: &str = "/kmapi/v1/ext_keys/void";

/// In one call, or one acknowledgement.
pub const MAX_IDS: usize = 1024;
pub const MIN_KEY_BYTES: u32 = 16;
/// For one key, its call's included. It bounds what a peer can have stored.
pub const MAX_EXTENSION_BYTES: usize = 2048;
/// The standard says nothing of how long a peer keeps a key. A Keybraid that keeps it for any other time says so.
pub(crate) const USUAL_LIFETIME_S: u64 = 3600;
const LIFETIME: &str = "keybraid_key_lifetime_s=";
/// The standard's `failed to void` does not say whether the key has been collected, or still can be.
const VOID_GOES_ON: &str = "keybraid_void_goes_on";
/// A void's extension, between Keybraids alone: no master may use these keys, so no slave's retry may have them either.
const WITHDRAWS: &str = "keybraid_even_if_collected";
pub(crate) const UNCONFIRMED: &str = "key_ids is empty, and all_confirmation is not true";

#[derive(Debug, Serialize, Deserialize)]
pub struct Keys {
    pub keys: Vec<Object<Key>>,
    pub initiator_sae_id: String,
    pub target_sae_ids: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "present")]
    pub ack_callback_url: Option<String>,
    #[serde(default, skip_serializing)]
    pub extension_mandatory: Extension,
    #[serde(default, skip_serializing_if = "Extension::is_empty")]
    pub extension_optional: Extension,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Key {
    #[serde(with = "uuid::serde::hyphenated")]
    pub key_id: Uuid,
    #[serde(serialize_with = "encode_key", deserialize_with = "keybraid_etsi::decode_key")]
    pub value: Secret,
    #[serde(default, skip_serializing)]
    pub extension: Extension,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Void {
    pub key_ids: Vec<Uuid>,
    pub initiator_sae_id: String,
    pub target_sae_ids: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "present")]
    pub ack_callback_url: Option<String>,
    #[serde(default, skip_serializing)]
    pub all_confirmation: bool,
    #[serde(default, skip_serializing_if = "Extension::is_empty")]
    pub extension: Extension,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ack {
    pub key_id_container: Vec<Object<AckedKey>>,
    pub ack_status: Status,
    pub initiator_sae_id: String,
    pub target_sae_ids: Vec<String>,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub message: String,
    #[serde(default, skip_serializing)]
    pub extension: Extension,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AckedKey {
    pub key_id: Uuid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    Relayed,
    Failed,
    Voided,
    #[serde(rename = "failed to void")]
    FailedToVoid,
    #[serde(rename = "key not present")]
    NotPresent,
}

/// None of its members is known. Their values stay as they were written.
#[derive(Debug, Default, Serialize)]
pub struct Extension(pub BTreeMap<String, Box<RawValue>>);

impl<'de> Deserialize<'de> for Extension {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let members = BTreeMap::deserialize(deserializer)?;
        match members.len() {
            1..=1024 => Ok(Self(members)),
            _ => Err(D::Error::custom("an extension needs 1 to 1024 members")),
        }
    }
}

impl Extension {
    /// No text is no extension.
    pub(crate) fn parse(text: &str) -> Result<Self, Failure> {
        if text.is_empty() { Ok(Self::default()) } else { parse(text.as_bytes()) }
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Of a master's optional extensions, those whose names the standard allows: `E`, an enterprise number and `_`, and
/// then any. A peer may refuse the call for another.
pub fn to_pass_on(mut members: Map<String, Value>) -> Result<String, Failure> {
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    members.retain(|name, _| {
        name.strip_prefix('E')
            .and_then(|rest| rest.split_once('_'))
            .is_some_and(|(number, _)| is_number(number))
    });
    // A Keybraid of release 0.5.0 counts the name that they come under.
    check_size(json_of(&members).len(), MAX_EXTENSION_BYTES - r#"{"extension_optional":}"#.len())?;
    Ok(json_of(&members))
}

/// An empty object is no text.
fn json_of(members: &impl Serialize) -> String {
    Some(serde_json::to_string(members).expect("they are plain data"))
        .filter(|text| text != "{}")
        .unwrap_or_default()
}

fn check_size(bytes: usize, most: usize) -> Result<(), Failure> {
    require(bytes <= most, format_args!("a key's extensions may take {most} bytes across a gateway"))
}

/// Read only from a JSON object. Serde would also take its members' values in an array.
#[derive(Debug, Serialize)]
pub struct Object<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Members<T>(std::marker::PhantomData<T>);
        impl<'de, T: Deserialize<'de>> Visitor<'de> for Members<T> {
            type Value = T;

            fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str("an object")
            }

            fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<T, A::Error> {
                T::deserialize(MapAccessDeserializer::new(members))
            }
        }
        deserializer.deserialize_map(Members(std::marker::PhantomData)).map(Self)
    }
}

/// The standard has no `null`.
fn present<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    String::deserialize(deserializer).map(Some)
}

pub(crate) fn encode_key<S: Serializer>(key: &Secret, serializer: S) -> Result<S::Ok, S::Error> {
    let text = Secret::from(BASE64_STANDARD.encode(key.expose()).into_bytes());
    serializer.serialize_str(str::from_utf8(text.expose()).expect("base64 is text"))
}

pub(crate) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(body).map_err(|cause| Failure::Invalid(cause.to_string()))
}

fn require(holds: bool, rule: impl ToString) -> Result<(), Failure> {
    holds.then_some(()).ok_or_else(|| Failure::Invalid(rule.to_string()))
}

fn check_names(initiator: &String, targets: &[String]) -> Result<(), Failure> {
    require(!targets.is_empty(), "target_sae_ids is empty")?;
    let fits = |name: &String| (1..=64).contains(&name.chars().count());
    require(targets.iter().chain([initiator]).all(fits), "an SAE ID needs 1 to 64 characters")
}

/// Whether the standard allows this SAE ID.
pub fn is_sae_id(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~:/?#[]@!$&'()*+,;=%".contains(&byte);
    (1..=64).contains(&name.len()) && name.bytes().all(is_allowed)
}

impl Keys {
    pub fn parse(body: &[u8]) -> Result<Self, Failure> {
        let Object::<Self>(call) = parse(body)?;
        check_names(&call.initiator_sae_id, &call.target_sae_ids)?;
        require((1..=MAX_IDS).contains(&call.keys.len()), format_args!("a call needs 1 to {MAX_IDS} keys"))?;
        let ids = std::collections::HashSet::<Uuid>::from_iter(call.keys.iter().map(|key| key.0.key_id));
        require(ids.len() == call.keys.len(), "a key_id is given twice")?;
        let fits = |key: &Object<Key>| {
            (MIN_KEY_BYTES as usize..=MAX_KEY_BYTES as usize).contains(&key.0.value.len())
        };
        require(
            call.keys.iter().all(fits),
            format_args!("a key needs {MIN_KEY_BYTES} to {MAX_KEY_BYTES} bytes"),
        )?;
        Ok(call)
    }

    /// What each key's slave is to get with it: the key's own `extension`, and the call's `extension_optional`.
    pub fn extensions(&self) -> Result<Vec<String>, Failure> {
        let of_key = |Object(key): &Object<Key>| {
            let both = [("extension", &key.extension), ("extension_optional", &self.extension_optional)];
            check_size(both.iter().map(|(_, it)| json_of(it).len()).sum(), MAX_EXTENSION_BYTES)?;
            Ok(json_of(&BTreeMap::from_iter(both.into_iter().filter(|(_, it)| !it.is_empty()))))
        };
        self.keys.iter().map(of_key).collect()
    }

    /// In one buffer that never grows, so that no copy of a key is left behind.
    pub(crate) fn encode(
        pair: &Pair,
        keys: Vec<(Uuid, Secret)>,
        extension_optional: Extension,
        ack_callback_url: Option<String>,
    ) -> Vec<u8> {
        let room: usize = keys.iter().map(|(_, key)| 64 + 2 * key.len()).sum();
        let key = |(key_id, value)| Object(Key { key_id, value, extension: Extension::default() });
        let call = Self {
            keys: keys.into_iter().map(key).collect(),
            initiator_sae_id: pair.master.clone(),
            target_sae_ids: vec![pair.slave.clone()],
            ack_callback_url,
            extension_mandatory: Extension::default(),
            extension_optional,
        };
        let mut body = Vec::with_capacity(room + 2048 + MAX_EXTENSION_BYTES);
        serde_json::to_writer(&mut body, &call).expect("a call is plain data");
        body
    }
}

impl Void {
    pub fn parse(body: &[u8]) -> Result<Self, Failure> {
        let Object::<Self>(call) = parse(body)?;
        check_names(&call.initiator_sae_id, &call.target_sae_ids)?;
        require(call.key_ids.len() <= MAX_IDS, format_args!("a call may name {MAX_IDS} keys"))?;
        require(!call.key_ids.is_empty() || call.all_confirmation, UNCONFIRMED)?;
        Ok(call)
    }

    pub(crate) fn withdraws(&self) -> bool {
        self.extension.0.get(WITHDRAWS).is_some_and(|value| value.get() == "true")
    }

    pub(crate) fn encode(
        pair: &Pair,
        key_ids: Vec<Uuid>,
        withdraws: bool,
        ack_callback_url: Option<String>,
    ) -> Vec<u8> {
        let (initiator_sae_id, target_sae_ids) = (pair.master.clone(), vec![pair.slave.clone()]);
        let mark = withdraws.then(|| (WITHDRAWS.into(), RawValue::TRUE.to_owned()));
        let (all_confirmation, extension) = (false, Extension(mark.into_iter().collect()));
        let call =
            Self { key_ids, initiator_sae_id, target_sae_ids, ack_callback_url, all_confirmation, extension };
        serde_json::to_vec(&call).expect("a call is plain data")
    }
}

impl Ack {
    pub fn parse_all(body: &[u8]) -> Result<Vec<Self>, Failure> {
        let acks = Vec::from_iter(parse::<Vec<Object<Self>>>(body)?.into_iter().map(|ack| ack.0));
        require(acks.len() <= MAX_IDS, format_args!("a call may have {MAX_IDS} acknowledgements"))?;
        for ack in &acks {
            check_names(&ack.initiator_sae_id, &ack.target_sae_ids)?;
            require(
                ack.key_id_container.len() <= MAX_IDS,
                format_args!("an acknowledgement may name {MAX_IDS} keys"),
            )?;
            require(ack.message.chars().count() <= 4096, "a message may have 4096 characters")?;
        }
        Ok(acks)
    }

    pub(crate) fn group(pair: &Pair, mut outcomes: Vec<(Uuid, Status)>) -> Vec<Self> {
        outcomes.sort_by_key(|(_, status)| *status);
        let ack = |alike: &[(Uuid, Status)]| Self {
            key_id_container: alike.iter().map(|&(key_id, _)| Object(AckedKey { key_id })).collect(),
            ack_status: alike.first().map_or(Status::Voided, |(_, status)| *status),
            initiator_sae_id: pair.master.clone(),
            target_sae_ids: vec![pair.slave.clone()],
            message: String::new(),
            extension: Extension::default(),
        };
        // The standard wants at least one.
        outcomes.chunk_by(|a, b| a.1 == b.1).chain(outcomes.is_empty().then_some(&[][..])).map(ack).collect()
    }

    pub(crate) fn of_void(pair: &Pair, outcomes: Vec<(Uuid, Status)>, goes_on: bool) -> Vec<Self> {
        let message = if goes_on { VOID_GOES_ON } else { "" };
        Self::group(pair, outcomes).into_iter().map(|ack| Self { message: message.into(), ..ack }).collect()
    }

    /// Whether it is the last word on a void.
    pub(crate) fn ends_a_void(&self) -> bool {
        !matches!(self.ack_status, Status::Relayed | Status::Failed) && self.message != VOID_GOES_ON
    }

    pub(crate) fn stating(self, lifetime_s: u64) -> Self {
        match self.ack_status == Status::Relayed && lifetime_s != USUAL_LIFETIME_S {
            true => Self { message: format!("{LIFETIME}{lifetime_s}"), ..self },
            false => self,
        }
    }

    pub(crate) fn lifetime_s(&self) -> Option<u64> {
        self.message.strip_prefix(LIFETIME)?.parse().ok()
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = Uuid> {
        self.key_id_container.iter().map(|key| key.0.key_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// P2591.
    #[test]
    fn an_extension_that_a_master_may_send_is_one_that_any_keybraid_takes() {
        let text = |bytes: usize| format!(r#"{{"E1_a":"{}"}}"#, "x".repeat(bytes - r#"{"E1_a":""}"#.len()));
        let is_sent = |bytes| to_pass_on(serde_json::from_str(&text(bytes)).unwrap()).is_ok();
        let taken = |bytes| {
            let (pair, keys) =
                (Pair { master: "a".into(), slave: "b".into() }, vec![(Uuid::nil(), Secret::zeroed(32))]);
            let body = Keys::encode(&pair, keys, Extension::parse(&text(bytes)).unwrap(), None);
            Keys::parse(&body).unwrap().extensions().ok().map(|texts| texts[0].len())
        };
        assert_eq!([2025, 2026].map(is_sent), [true, false]);
        assert_eq!([2025, 2048, 2049].map(taken), [Some(MAX_EXTENSION_BYTES), Some(2071), None]);
    }
}
