//! Reads the bytes of HTTP/1.x messages into a buffer that is wiped, for servers and clients alike.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;

use keybraid_types::Secret;
use tokio::io::{AsyncRead, ReadBuf};

/// Enough for a message with one key, so that most need one read.
const FIRST_BUFFER_BYTES: usize = 384;
const MAX_LINE_BYTES: usize = 16 << 10;
/// The room that a body needs beyond its size, if it comes in chunks.
pub const CHUNKING_ALLOWANCE: usize = 2 * MAX_LINE_BYTES + 2;

#[derive(Debug, thiserror::Error)]
pub enum InputError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{0}")]
    Malformed(&'static str),
    #[error("it is over {0} bytes")]
    TooLarge(usize),
}

/// Places in it count from the start of the current message.
pub struct Input<S> {
    pub stream: S,
    buffer: Secret,
    filled: usize,
    max_bytes: usize,
}

impl<S: AsyncRead + Unpin> Input<S> {
    pub fn new(stream: S, max_bytes: usize) -> Self {
        Self::after(Secret::default(), stream, max_bytes)
    }

    /// `early` has been read from the stream already.
    pub fn after(early: Secret, stream: S, max_bytes: usize) -> Self {
        Self { stream, filled: early.len(), buffer: early, max_bytes }
    }

    /// All that has been read and not taken.
    pub fn bytes(&self) -> &[u8] {
        &self.buffer.expose()[..self.filled]
    }

    /// Gives up the buffer. What came after `end` begins the next message.
    pub fn take(&mut self, end: usize) -> Secret {
        let rest = Secret::copy_of(&self.bytes()[end..]);
        self.filled = rest.len();
        std::mem::replace(&mut self.buffer, rest)
    }

    pub async fn more(&mut self) -> Result<(), InputError> {
        let read = poll_fn(|cx| {
            self.make_room(self.filled + 1)?;
            let mut room = ReadBuf::new(&mut self.buffer.expose_mut()[self.filled..]);
            let count = Pin::new(&mut self.stream).poll_read(cx, &mut room)?.map(|()| room.filled().len());
            // A buffer that waited with an idle connection would have left the cache.
            if count.is_pending() && self.filled == 0 {
                self.buffer = Secret::default();
            }
            count.map(Ok::<_, InputError>)
        });
        match read.await? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the server closed the connection"))?,
            count => self.filled += count,
        }
        Ok(())
    }

    pub async fn reach(&mut self, end: usize) -> Result<(), InputError> {
        self.make_room(end)?;
        while self.filled < end {
            self.more().await?;
        }
        Ok(())
    }

    fn make_room(&mut self, bytes: usize) -> Result<(), InputError> {
        if bytes > self.max_bytes {
            return Err(InputError::TooLarge(self.max_bytes));
        }
        if bytes > self.buffer.len() {
            let wanted = bytes.max(self.buffer.len() * 2).max(FIRST_BUFFER_BYTES);
            let mut larger = Secret::zeroed(wanted.min(self.max_bytes));
            if self.filled > 0 {
                larger.expose_mut()[..self.filled].copy_from_slice(self.bytes());
            }
            self.buffer = larger;
        }
        Ok(())
    }

    /// Reads a line, and returns where the next begins.
    async fn line(&mut self, start: usize) -> Result<usize, InputError> {
        let mut searched = start;
        loop {
            let end = self.filled.min(start + MAX_LINE_BYTES);
            match self.bytes()[searched..end].iter().position(|&byte| byte == b'\n') {
                Some(len) => return Ok(searched + len + 1),
                None if end - start == MAX_LINE_BYTES => Err(InputError::Malformed("a line is too long"))?,
                None => self.more().await?,
            }
            searched = end;
        }
    }

    /// Moves a body's chunks together in place. Returns the end of the body and of the message.
    pub async fn join_chunks(&mut self, start: usize, limit: usize) -> Result<(usize, usize), InputError> {
        let (mut body_end, mut at) = (start, start);
        loop {
            // Or a body in chunks of one byte would take six times its size.
            if at - body_end > MAX_LINE_BYTES {
                self.buffer.expose_mut().copy_within(at..self.filled, body_end);
                (self.filled, at) = (self.filled - (at - body_end), body_end);
            }
            let data = self.line(at).await?;
            let line = &self.bytes()[at..data];
            let len = match httparse::parse_chunk_size(line) {
                Ok(httparse::Status::Complete((_, len))) if line[0].is_ascii_hexdigit() => len,
                _ => return Err(InputError::Malformed("a chunk has no size")),
            };
            if len == 0 {
                at = data;
                break;
            }
            if len > (limit - (body_end - start)) as u64 {
                return Err(InputError::TooLarge(limit));
            }
            let data_end = data + len as usize;
            at = data_end + 2;
            self.reach(at).await?;
            if self.bytes()[data_end..at] != *b"\r\n" {
                return Err(InputError::Malformed("a chunk is longer than it says"));
            }
            self.buffer.expose_mut().copy_within(data..data_end, body_end);
            body_end += data_end - data;
        }
        // Trailers, up to an empty line.
        loop {
            let next = self.line(at).await?;
            match self.bytes()[at..next] {
                [b'\r', b'\n'] => return Ok((body_end, next)),
                [.., b'\r', b'\n'] => at = next,
                _ => return Err(InputError::Malformed("a line after the last chunk has no carriage return")),
            }
        }
    }
}
