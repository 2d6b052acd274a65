//! Messages on the connections that do not carry the core's: each is its length and its JSON.

use anyhow::{Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Semaphore;

/// Parsing takes several times a message's size, and goes on even if its reader has been stopped.
static PARSERS: Semaphore = Semaphore::const_new(1);

pub async fn send(stream: &mut (impl AsyncWrite + Unpin), message: &(impl Serialize + ?Sized)) -> Result<()> {
    let json = serde_json::to_vec(message)?;
    stream.write_all(&[&u32::try_from(json.len())?.to_le_bytes()[..], &json].concat()).await?;
    Ok(stream.flush().await?)
}

pub async fn receive<T: DeserializeOwned + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: u32,
) -> Result<T> {
    let (length, mut json) = (stream.read_u32_le().await?, Vec::new());
    ensure!(length <= max_bytes, "a message of {length} bytes is over the limit of {max_bytes}");
    stream.take(length.into()).read_to_end(&mut json).await?;
    if length < 256 {
        return Ok(serde_json::from_slice(&json)?);
    }
    // Reading an edition checks its signature, which is too slow for the thread that serves keys.
    let turn = PARSERS.acquire().await?;
    Ok(tokio::task::spawn_blocking(move || (serde_json::from_slice(&json), drop(turn))).await?.0?)
}
