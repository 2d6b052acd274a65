//! The JSON bodies of successful replies.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, general_purpose};
use keybraid_types::Secret;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::{Map, Value};
use uuid::Uuid;
use zeroize::Zeroizing;

/// The names of Keybraid's extensions.
pub mod extension {
    /// In a key request: serve a shielded key or none.
    pub const SHIELDED: &str = "keybraid_shielded";
    /// In a device's status: `true` while it suspects an eavesdropper.
    pub const EAVESDROPPING: &str = "keybraid_eavesdropping";
    /// In a key request to a device: fewer and shorter keys will do. A device that honours this
    /// says so in its status, which saves asking how much it has before each draw.
    pub const PARTIAL: &str = "keybraid_partial";
}

/// Sizes are in bits. When reading, a missing field counts as zero, since devices leave some out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    #[serde(rename = "source_KME_ID", deserialize_with = "unless_odd")]
    pub source_kme_id: String,
    #[serde(rename = "target_KME_ID", deserialize_with = "unless_odd")]
    pub target_kme_id: String,
    #[serde(rename = "master_SAE_ID", deserialize_with = "unless_odd")]
    pub master_sae_id: String,
    #[serde(rename = "slave_SAE_ID", deserialize_with = "unless_odd")]
    pub slave_sae_id: String,
    #[serde(deserialize_with = "count")]
    pub key_size: u32,
    #[serde(deserialize_with = "count")]
    pub stored_key_count: u32,
    #[serde(deserialize_with = "count")]
    pub max_key_count: u32,
    #[serde(deserialize_with = "count")]
    pub max_key_per_request: u32,
    #[serde(deserialize_with = "count")]
    pub max_key_size: u32,
    #[serde(deserialize_with = "count")]
    pub min_key_size: u32,
    #[serde(rename = "max_SAE_ID_count", deserialize_with = "count")]
    pub max_sae_id_count: u32,
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "unless_odd")]
    pub status_extension: Option<Map<String, Value>>,
}

impl Status {
    /// Whether `status_extension` sets this name to `true`.
    pub fn flag(&self, name: &str) -> bool {
        self.status_extension.as_ref().and_then(|members| members.get(name)) == Some(&Value::Bool(true))
    }
}

/// A member of another type counts as missing, so that it does not hide the others.
fn unless_odd<'de, D: Deserializer<'de>, T: DeserializeOwned + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(serde_json::from_value(Value::deserialize(deserializer)?).unwrap_or_default())
}

/// Any JSON number, clamped.
fn count<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    Ok(unless_odd::<_, f64>(deserializer)? as u32)
}

/// A device's IDs are read as text, since they must go back exactly as they came.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Key<Id = Uuid> {
    #[serde(rename = "key_ID")]
    pub id: Id,
    #[serde(rename = "key", deserialize_with = "decode_key")]
    pub bytes: Secret,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct KeyContainer {
    // The standard's table has the capital, and its example does not.
    #[serde(alias = "Keys")]
    pub keys: Vec<Key>,
    #[serde(rename = "key_container_extension", default, deserialize_with = "or_default")]
    pub extension: ContainerExtension,
}

/// The one member of a device's key container that is used, so that no other can spoil it.
#[derive(Deserialize)]
pub struct Batch {
    #[serde(alias = "Keys")]
    pub keys: Option<Vec<Key<String>>>,
}

/// What a node says about the keys in a reply. Flags that are not set are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ContainerExtension {
    #[serde(rename = "keybraid_single_path", skip_serializing_if = "std::ops::Not::not")]
    pub single_path: bool,
    #[serde(rename = "keybraid_possible_repeat", skip_serializing_if = "std::ops::Not::not")]
    pub possible_repeat: bool,
    #[serde(rename = "keybraid_shielded", skip_serializing_if = "std::ops::Not::not")]
    pub shielded: bool,
    #[serde(rename = "keybraid_gateway", skip_serializing_if = "std::ops::Not::not")]
    pub gateway: bool,
}

fn or_default<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ContainerExtension, D::Error> {
    Ok(Option::deserialize(deserializer)?.unwrap_or_default())
}

/// Writes padded text, and reads it with or without padding.
const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    general_purpose::PAD.with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

/// Base64 may also come in the alphabet for URLs, and broken into lines.
fn standard_spelling(text: &str) -> Zeroizing<Vec<u8>> {
    let standard = |byte| match byte {
        b'-' => b'+',
        b'_' => b'/',
        other => other,
    };
    let mut symbols = Zeroizing::new(text.bytes().map(standard).collect::<Vec<_>>());
    symbols.retain(|byte| !byte.is_ascii_whitespace());
    symbols
}

/// Reads base64, and leaves no copy behind.
pub fn decode_key<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Secret, D::Error> {
    struct Base64;
    impl de::Visitor<'_> for Base64 {
        type Value = Secret;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("a key in base64")
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<Secret, E> {
            let mut bytes = Secret::zeroed(base64::decoded_len_estimate(text.len()));
            let decoded = (BASE64.decode_slice(text, bytes.expose_mut()))
                .or_else(|_| BASE64.decode_slice(standard_spelling(text), bytes.expose_mut()));
            match decoded {
                Ok(len @ 1..) => Ok(Secret::copy_of(&bytes.expose()[..len])),
                _ => Err(E::custom("a key is empty or not base64")),
            }
        }
    }
    deserializer.deserialize_str(Base64)
}

/// Written by hand into one buffer that never grows, so that no copy of a key is left behind.
pub(crate) fn encode_container(
    keys: &[(Uuid, &[u8])],
    extension: ContainerExtension,
    of_keys: &BTreeMap<Uuid, String>,
) -> Zeroizing<Vec<u8>> {
    const KEY_EXTENSION: &str = r#","key_extension":"#;
    const BYTES_AROUND_A_KEY: usize = r#"{"key_ID":"","key":""},"#.len() + uuid::fmt::Hyphenated::LENGTH;
    let text_len = |key: &[u8]| key.len().div_ceil(3) * 4;

    let (head, mut tail) = (br#"{"keys":["#, b"]".to_vec());
    if extension != ContainerExtension::default() {
        tail.extend(br#","key_container_extension":"#);
        serde_json::to_writer(&mut tail, &extension).expect("flags are valid JSON");
    }
    tail.push(b'}');

    let extension_len = |id| of_keys.get(id).map_or(0, |text| KEY_EXTENSION.len() + text.len());
    let keys_len: usize =
        keys.iter().map(|(id, key)| BYTES_AROUND_A_KEY + text_len(key) + extension_len(id)).sum();
    let mut json = Zeroizing::new(Vec::with_capacity(head.len() + keys_len + tail.len()));
    json.extend(head);
    for (index, (id, key)) in keys.iter().enumerate() {
        if index > 0 {
            json.push(b',');
        }
        json.extend(br#"{"key_ID":""#);
        json.extend(id.hyphenated().encode_lower(&mut Uuid::encode_buffer()).as_bytes());
        json.extend(br#"","key":""#);
        let start = json.len();
        json.resize(start + text_len(key), 0);
        BASE64.encode_slice(key, &mut json[start..]).expect("room was made for the text");
        json.push(b'"');
        if let Some(text) = of_keys.get(id) {
            json.extend(KEY_EXTENSION.bytes().chain(text.bytes()));
        }
        json.push(b'}');
    }
    json.extend(tail);
    json
}
