//! Messages on the connections that do not carry the core's: each is its length and its JSON.

use anyhow::{Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAX_MESSAGE_BYTES: u32 = 64 << 20;

pub async fn send(stream: &mut (impl AsyncWrite + Unpin), message: &(impl Serialize + ?Sized)) -> Result<()> {
    let json = serde_json::to_vec(message)?;
    stream.write_all(&[&u32::try_from(json.len())?.to_le_bytes()[..], &json].concat()).await?;
    Ok(stream.flush().await?)
}

pub async fn receive<T: DeserializeOwned + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
) -> Result<T> {
    let (length, mut json) = (stream.read_u32_le().await?, Vec::new());
    ensure!(length <= MAX_MESSAGE_BYTES, "a message of {length} bytes is too long");
    stream.take(length.into()).read_to_end(&mut json).await?;
    // Reading an edition checks its signature, which is too slow for the thread that serves keys.
    let parse = move || Ok(serde_json::from_slice(&json)?);
    if length < 256 { parse() } else { tokio::task::spawn_blocking(parse).await? }
}
