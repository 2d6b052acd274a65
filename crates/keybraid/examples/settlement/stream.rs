//! What the two ends of the settlement stream share: their options, and the format of a message.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use keybraid_client::{Client, Error, Key, Uuid};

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

/// The stream waits out a refusal, or a node that is down.
pub async fn insist<F: Future<Output = Result<Key, Error>>>(ask: impl Fn() -> F) -> Result<Key, Error> {
    loop {
        match ask().await {
            Err(error) if error.is_temporary() => eprintln!("still no key: {error}"),
            outcome => return outcome,
        }
    }
}

/// The receiver answers a stream's first message with this at once, and then with a challenge on a line of its own.
/// Only the first key is new to it: each later one counts only as part of that stream. So if that one may have been
/// collected before, the stream may be a recording, and the challenge is random. Otherwise it is nil.
pub const WAIT: &str = "wait\n";

/// One line of JSON on the wire. The first has no payment, since it cannot be sealed with the challenge.
/// The last has none either, so a cut cannot pass for the end.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Message {
    pub key_id: Uuid,
    /// Counts from 0 through the whole stream. It is the nonce, so no key sees one twice.
    pub sequence: u64,
    #[serde(with = "hex")]
    pub ciphertext: Vec<u8>,
}

pub struct Cipher {
    /// The ID of the stream's first key, and the challenge. Every message is sealed with it, so two streams cannot be spliced.
    pub stream: [Uuid; 2],
    pub key_id: Uuid,
    pub aead: LessSafeKey,
}

impl Cipher {
    pub fn new(stream: [Uuid; 2], key: Key) -> Result<Self> {
        let aead = UnboundKey::new(&AES_256_GCM, key.bytes.expose())
            .map_err(|_| anyhow!("the key is not 256 bits"))?;
        Ok(Self { stream, key_id: key.id, aead: LessSafeKey::new(aead) })
    }

    pub fn nonce_and_aad(&self, sequence: u64) -> (Nonce, Aad<Vec<u8>>) {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&sequence.to_be_bytes());
        (Nonce::assume_unique_for_key(nonce), Aad::from(self.stream.map(Uuid::into_bytes).concat()))
    }
}
