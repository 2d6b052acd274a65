//! Messages on the connections that do not carry the core's: each is its length and its JSON.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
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
    send_rest(stream, message, 0).await
}

/// Leaves out the first `from` bytes, which came on an earlier connection.
pub async fn send_rest(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &(impl Serialize + ?Sized),
    from: usize,
) -> Result<()> {
    let json = serde_json::to_vec(message)?;
    let json = json.get(from..).unwrap_or_default();
    for piece in [&u32::try_from(json.len())?.to_le_bytes()[..], json].concat().chunks(PIECE_BYTES) {
        unless_stalled(stream.write_all(piece)).await?;
    }
    unless_stalled(stream.flush()).await
}

pub async fn receive<T: DeserializeOwned + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: u32,
) -> Result<T> {
    receive_rest(stream, max_bytes, &mut Vec::new()).await
}

/// `begun` has what came of the message before. If the connection breaks, it is left with all that has come.
pub async fn receive_rest<T: DeserializeOwned + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: u32,
    begun: &mut Vec<u8>,
) -> Result<T> {
    let length = begun.len().saturating_add(unless_stalled(stream.read_u32_le()).await? as usize);
    if length > max_bytes as usize {
        begun.clear();
        bail!("a message of {length} bytes is over the limit of {max_bytes}");
    }
    while begun.len() < length {
        let bytes = PIECE_BYTES.min(length - begun.len());
        let read = unless_stalled((&mut *stream).take(bytes as u64).read_to_end(begun)).await?;
        ensure!(read == bytes, std::io::Error::from(std::io::ErrorKind::UnexpectedEof));
    }
    let json = std::mem::take(begun);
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

    #[tokio::test]
    async fn a_message_arrives_though_each_connection_breaks_after_one_byte_of_it() {
        let (message, mut begun) = ("a \"quoted\" é\n", Vec::new());
        for left in (0..serde_json::to_vec(message).unwrap().len()).rev() {
            let mut sent = Vec::new();
            send_rest(&mut sent, message, begun.len()).await.unwrap();
            let received = receive_rest::<String>(&mut &sent[..5], 100, &mut begun).await;
            assert_eq!(received.ok().as_deref(), (left == 0).then_some(message));
        }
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
