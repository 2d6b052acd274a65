//! Messages on the connections that do not carry the core's: each is its length and its JSON.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Semaphore;

use super::within;

/// A message may take any time, so long as each piece of it takes no longer than this.
pub const STALL_LIMIT: Duration = Duration::from_secs(60);
const PIECE_BYTES: usize = 64 << 10;

/// Parsing takes several times a message's size, and goes on even if its reader has been stopped.
static PARSERS: Semaphore = Semaphore::const_new(1);

pub async fn send(stream: &mut (impl AsyncWrite + Unpin), message: &(impl Serialize + ?Sized)) -> Result<()> {
    let json = serde_json::to_vec(message)?;
    for piece in [&u32::try_from(json.len())?.to_le_bytes()[..], &json].concat().chunks(PIECE_BYTES) {
        unless_stalled(stream.write_all(piece)).await?;
    }
    unless_stalled(stream.flush()).await
}

pub async fn receive<T: DeserializeOwned + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: u32,
) -> Result<T> {
    let (length, mut json) = (unless_stalled(stream.read_u32_le()).await?, Vec::new());
    ensure!(length <= max_bytes, "a message of {length} bytes is over the limit of {max_bytes}");
    while let start = json.len()
        && start < length as usize
    {
        json.resize((start + PIECE_BYTES).min(length as usize), 0);
        unless_stalled(stream.read_exact(&mut json[start..])).await?;
    }
    if length < 256 {
        return Ok(serde_json::from_slice(&json)?);
    }
    // Reading an edition checks its signature, which is too slow for the thread that serves keys.
    let turn = PARSERS.acquire().await?;
    Ok(tokio::task::spawn_blocking(move || (serde_json::from_slice(&json), drop(turn))).await?.0?)
}

async fn unless_stalled<T>(piece: impl Future<Output = std::io::Result<T>>) -> Result<T> {
    within(STALL_LIMIT, async { Ok(piece.await?) }).await
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Sends a message of ten pieces over a line that pauses this long after each half of one.
    async fn carry_with(pause: Duration) -> (Result<()>, Result<String>) {
        let [(mut sender, mut near), (mut far, mut receiver)] = [(); 2].map(|()| tokio::io::duplex(1024));
        tokio::spawn(async move {
            while let Ok(1..) = tokio::io::copy(&mut (&mut near).take(PIECE_BYTES as u64 / 2), &mut far).await
            {
                sleep(pause).await;
            }
        });
        let message = "x".repeat(10 * PIECE_BYTES);
        tokio::join!(async move { send(&mut sender, &message).await }, receive(&mut receiver, u32::MAX))
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_message_arrives_and_one_that_stalls_ends() {
        let (sent, received) = carry_with(STALL_LIMIT / 3).await;
        assert!(sent.is_ok() && received.is_ok_and(|message| message.len() == 10 * PIECE_BYTES));
        let began = Instant::now();
        let (sent, received) = carry_with(STALL_LIMIT * 9).await;
        assert!(sent.is_err() && received.is_err() && began.elapsed() < 2 * STALL_LIMIT);
    }
}
