//! How messages travel between nodes, inside mutual TLS 1.3.
//!
//! Each end first sends a greeting: `KBRD`, then the oldest and the newest protocol version that it
//! speaks. After that each message is its length and its bytes. Numbers are little-endian `u32`.
//! Either end may send on a connection, whichever dialled it.

use std::io::{Error, ErrorKind, Result};
use std::ops::RangeInclusive;

use keybraid_core::MAX_MESSAGE_BYTES;
use keybraid_core::wire::PROTOCOL_VERSION;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// A dialler asks for this TLS application protocol to compare configurations, in place of all of the above.
pub const CATCH_UP_PROTOCOL: &[u8] = b"keybraid-catch-up/3";
/// Likewise, to read the audit trail of its node's other machine.
pub const TRAIL_PROTOCOL: &[u8] = b"keybraid-trail/1";
/// Likewise, to get back the audit entries that the dialler may have lost, as a node or as its recorder.
pub const RECOPY_PROTOCOL: &[u8] = b"keybraid-recopy/1";
/// Likewise, to copy its partner's history.
pub const HISTORY_PROTOCOL: &[u8] = b"keybraid-history/1";
/// Likewise, to have a witness keep where the dialler's audit trail ends.
pub const TIPS_PROTOCOL: &[u8] = b"keybraid-tips/1";
/// Likewise, to time the line. Each byte is answered with the Unix time in microseconds, as a little-endian `u64`.
pub const PING_PROTOCOL: &[u8] = b"keybraid-ping/1";
/// Likewise, to take a partner's pulse.
pub const PULSE_PROTOCOL: &[u8] = b"keybraid-pulse/1";
/// A TLS application protocol that release 0.5.0 lacks. Nothing follows the handshake.
pub const UPGRADED_PROTOCOL: &[u8] = b"keybraid-upgraded/2";

const MAGIC: [u8; 4] = *b"KBRD";

/// Exchanges greetings, and fails unless the other end speaks this protocol. `frames` follow this end's greeting at once,
/// which saves them a round trip.
pub async fn agree_version(stream: &mut (impl AsyncRead + AsyncWrite + Unpin), frames: &[u8]) -> Result<()> {
    agree_within(PROTOCOL_VERSION..=PROTOCOL_VERSION, stream, frames).await
}

/// The same, for any of these protocols.
pub async fn agree_within(
    ours: RangeInclusive<u32>,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    frames: &[u8],
) -> Result<()> {
    stream
        .write_all(&[&MAGIC, &ours.start().to_le_bytes(), &ours.end().to_le_bytes(), frames].concat())
        .await?;
    stream.flush().await?;
    if stream.read_u32().await?.to_be_bytes() != MAGIC {
        return Err(Error::new(ErrorKind::InvalidData, "the other end is not a Keybraid node"));
    }
    let theirs = stream.read_u32_le().await?..=stream.read_u32_le().await?;
    if theirs.start().max(ours.start()) <= theirs.end().min(ours.end()) {
        return Ok(());
    }
    let older = if theirs.end() < ours.start() { "the peer" } else { "this node" };
    let cause = format!(
        "no common protocol version: we speak {ours:?}, the peer {theirs:?}; upgrade {older} as the changelog says"
    );
    Err(Error::new(ErrorKind::InvalidData, cause))
}

/// A message for the connection itself, which times its round trips. No message of the core begins as it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// Microseconds by the sender's clock.
    pub sent: u64,
    /// The `sent` of the last stamp that the sender has had, plus the time since that came. Otherwise 0.
    pub echo: u64,
}

impl Stamp {
    const START: [u8; 2] = [0xff; 2];

    pub fn encode(self) -> Vec<u8> {
        [&Self::START[..], &self.sent.to_le_bytes(), &self.echo.to_le_bytes()].concat()
    }

    pub fn decode(message: &[u8]) -> Option<Self> {
        let (sent, echo) = message.strip_prefix(&Self::START)?.split_first_chunk()?;
        Some(Self { sent: u64::from_le_bytes(*sent), echo: u64::from_le_bytes(echo.try_into().ok()?) })
    }
}

/// Appends a message to bytes that are about to be written.
pub fn push_frame(buffer: &mut Vec<u8>, message: &[u8]) {
    buffer.extend((message.len() as u32).to_le_bytes());
    buffer.extend(message);
}

/// Reads one message. A closed stream gives [`ErrorKind::UnexpectedEof`]. Not cancel-safe.
pub async fn read_frame(stream: &mut (impl AsyncRead + Unpin)) -> Result<Vec<u8>> {
    let length = stream.read_u32_le().await? as usize;
    if length > MAX_MESSAGE_BYTES {
        let cause = format!("a message of {length} bytes is too long: the limit is {MAX_MESSAGE_BYTES}");
        return Err(Error::new(ErrorKind::InvalidData, cause));
    }
    let mut message = vec![0; length];
    stream.read_exact(&mut message).await?;
    Ok(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stamp_keeps_its_form_and_no_other_length_is_one() {
        let (stamp, golden) = (Stamp { sent: 1, echo: 0x0302 }, "ffff01000000000000000203000000000000");
        assert_eq!(
            (hex::encode(stamp.encode()), Stamp::decode(&stamp.encode())),
            (golden.into(), Some(stamp))
        );
        assert!((0..40).all(|length| Stamp::decode(&vec![0xff; length]).is_some() == (length == 18)));
    }
}
