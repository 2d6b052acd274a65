//! How packets, messages and stored records become bytes, in a way that lets them grow.
//!
//! The encoding is postcard's. Two rules let neighbouring releases read each other:
//!
//! - A new field goes last in its packet, message or record. An older reader ignores it. From an older
//!   writer it reads as zero: `0`, `false`, `None`, empty, or an enum's first variant.
//! - A new kind goes last in its enum. An older node skips a packet or message of that kind.

use postcard::Error;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Secret;

/// The most that a writer's missing fields may take, as zeros.
const ROOM_TO_GROW: [u8; 64] = [0; 64];

#[derive(Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// It is of a kind that this release does not know.
    UnknownKind,
    Malformed,
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    match postcard::from_bytes(bytes) {
        Ok(value) => Ok(value),
        // Serde reports an unknown variant as a custom error, and nothing else here does.
        Err(Error::SerdeDeCustom) => Err(Unreadable::UnknownKind),
        Err(_) => {
            let extended = Secret::concat(&[bytes, &ROOM_TO_GROW]);
            postcard::from_bytes(extended.expose()).map_err(|_| Unreadable::Malformed)
        }
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(192)).expect("writing to a Vec cannot fail")
}

pub(crate) fn size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting cannot fail")
}

/// Sizes the buffer first, since one that grew would leave copies of key behind.
pub fn encode_secret(value: &impl Serialize) -> Secret {
    let mut bytes = Secret::zeroed(size(value));
    postcard::to_slice(value, bytes.expose_mut()).expect("the buffer was sized to fit");
    bytes
}

/// Gives each item of a list its own length, so that it can grow. An unreadable one becomes the default.
pub(crate) mod each_framed {
    use serde::{Deserialize, Deserializer, Serializer};
    use serde_bytes::{ByteBuf, Bytes};

    use super::*;

    pub fn serialize<S: Serializer>(items: &[impl Serialize], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(items.iter().map(|item| ByteBuf::from(encode(item))))
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned + Default>(
        deserializer: D,
    ) -> Result<Vec<T>, D::Error> {
        let items = Vec::<&Bytes>::deserialize(deserializer)?;
        Ok(items.into_iter().map(|item| decode(item).unwrap_or_default()).collect())
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    enum Old {
        #[default]
        Unknown,
        Known(u32),
    }

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    enum New {
        #[default]
        Unknown,
        Known(u32, Option<String>),
        Added(u8),
    }

    #[derive(Serialize, Deserialize)]
    struct List<T: Serialize + DeserializeOwned + Default>(#[serde(with = "each_framed", bound = "")] Vec<T>);

    #[test]
    fn an_older_and_a_newer_release_read_each_other() {
        let new = List(vec![New::Known(7, Some("more".into())), New::Added(1), New::Known(8, None)]);
        assert_eq!(
            decode::<List<Old>>(&encode(&new)).unwrap().0,
            [Old::Known(7), Old::Unknown, Old::Known(8)]
        );
        assert_eq!(decode(&encode(&Old::Known(7))), Ok(New::Known(7, None)));
        assert_eq!(decode::<Old>(&encode(&New::Added(1))), Err(Unreadable::UnknownKind));
    }
}
