//! What the two ends of the settlement stream share: their options, and the format of a message.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use keybraid_client::{Client, Key, Uuid};

#[derive(clap::Args)]
pub struct Application {
    /// The address of this application's Keybraid node, or of both its machines with a comma between
    #[arg(long)]
    url: String,
    #[arg(long)]
    ca: PathBuf,
    #[arg(long)]
    cert: PathBuf,
    #[arg(long)]
    key: PathBuf,
    /// The other application's SAE ID
    #[arg(long)]
    pub peer: String,
}

impl Application {
    pub fn client(&self) -> Result<Client> {
        Ok(Client::open(&self.url, &self.ca, &self.cert, &self.key)?)
    }
}

/// One line of JSON on the wire. An empty plaintext ends the stream, so a cut cannot pass for the end.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Message {
    pub key_id: Uuid,
    /// Counts from 0 through the whole stream. It is the nonce, so no key sees one twice.
    pub sequence: u64,
    #[serde(with = "hex")]
    pub ciphertext: Vec<u8>,
}

pub struct Cipher {
    pub key_id: Uuid,
    pub aead: LessSafeKey,
}

impl Cipher {
    pub fn new(key: Key) -> Result<Self> {
        let aead = UnboundKey::new(&AES_256_GCM, key.bytes.expose())
            .map_err(|_| anyhow!("the key is not 256 bits"))?;
        Ok(Self { key_id: key.id, aead: LessSafeKey::new(aead) })
    }

    pub fn nonce_and_aad(&self, sequence: u64) -> (Nonce, Aad<Uuid>) {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&sequence.to_be_bytes());
        (Nonce::assume_unique_for_key(nonce), Aad::from(self.key_id))
    }
}
