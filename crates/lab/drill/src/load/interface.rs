//! How a pair words its calls, and reads their replies.

use keybraid_check::Digest;
use keybraid_core::KeyId;
use keybraid_etsi::{ClientError, Request};
use serde::Deserialize;

use super::application::{Application, Fetched};

#[derive(Clone, Copy, Debug, Default)]
pub enum Interface {
    #[default]
    Etsi,
    /// It has no batches, and its replies cannot mark a key.
    Skip,
}

#[derive(Deserialize)]
struct SkipKey {
    #[serde(rename = "keyId")]
    id: String,
    key: String,
}

impl Interface {
    pub(super) fn new_keys(self, slave: &str, count: u32, key_bits: u32) -> Request {
        match self {
            Self::Etsi => Request::enc_keys(slave, count, key_bits),
            Self::Skip => Request::get(&format!("/key?remoteSystemID={slave}&size={key_bits}")),
        }
    }

    pub(super) fn collect(self, master: &str, ids: &[KeyId]) -> Request {
        match self {
            Self::Etsi => Request::dec_keys(master, ids),
            Self::Skip => Request::get(&format!("/key/{}?remoteSystemID={master}", ids[0].0.simple())),
        }
    }

    /// A call whose reply must hold keys.
    pub(super) async fn fetch(
        self,
        caller: &mut Application,
        request: &Request,
    ) -> Result<Fetched, ClientError> {
        if let Self::Etsi = self {
            return caller.fetch(request).await;
        }
        let SkipKey { id, key } = caller.call(request).await?.json()?;
        let id = id.parse().map_err(|_| ClientError::Malformed("its keyId is no ID".into()))?;
        let key = hex::decode(key).map_err(|_| ClientError::Malformed("its key is not in hex".into()))?;
        Ok(Fetched {
            ids: vec![KeyId(id)],
            digest: Digest::of(&key),
            single_path: false,
            possible_repeat: false,
        })
    }
}
