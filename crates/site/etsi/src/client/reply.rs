//! Reads an HTTP/1.x reply into a buffer that is wiped.

use std::io;
use std::ops::Range;

use http::StatusCode;
use keybraid_types::Secret;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncReadExt};

use super::ClientError;
use crate::{ApiError, KeyContainer};

/// Enough for a reply with one key, so that most need one read.
const FIRST_BUFFER_BYTES: usize = 384;
const MAX_HEAD_BYTES: usize = 16 << 10;
const MAX_REPLY_BYTES: usize = 256 << 20;
const MAX_MESSAGE_CHARS: usize = 1000;

pub struct Reply {
    pub status: StatusCode,
    pub retry_after_s: Option<u32>,
    pub(super) keep_alive: bool,
    buffer: Secret,
    body: Range<usize>,
}

impl Reply {
    pub fn body(&self) -> &[u8] {
        &self.buffer.expose()[self.body.clone()]
    }

    /// Turns any status but a success into the server's error.
    pub fn success(&self) -> Result<&Self, ApiError> {
        if self.status.is_success() {
            return Ok(self);
        }
        let body: Value = serde_json::from_slice(self.body()).unwrap_or_default();
        let message = body["message"].as_str().or(self.status.canonical_reason()).unwrap_or_default();
        let printable = message.chars().map(|c| if c.is_control() { ' ' } else { c });
        let reason = serde_json::from_value(body["details"][0]["keybraid_reason"].clone()).ok();
        Err(ApiError { status: self.status, message: printable.take(MAX_MESSAGE_CHARS).collect(), reason })
    }

    /// How any server explains a refusal, even in HTML, as one short line that is safe to log.
    pub fn words(&self) -> String {
        super::words::words(self.body())
    }

    pub fn keys(&self) -> Result<KeyContainer, ClientError> {
        self.json()
    }

    pub fn json<T: DeserializeOwned>(&self) -> Result<T, ClientError> {
        // serde's own message can quote the text, which may be key.
        serde_json::from_slice(self.success()?.body()).map_err(|cause| {
            malformed(format!("unexpected JSON at line {}, column {}", cause.line(), cause.column()))
        })
    }

    /// Reads one reply from any stream.
    pub async fn read(stream: impl AsyncRead + Unpin) -> Result<Self, ClientError> {
        let mut input = Input { stream, buffer: Secret::zeroed(FIRST_BUFFER_BYTES), filled: 0 };
        let mut start = 0;
        let head = loop {
            match Head::parse(input.from(start))? {
                Some(head) if head.status.is_informational() => start += head.len,
                Some(head) => break head,
                None if input.filled > MAX_HEAD_BYTES => return Err(malformed("its headers are too long")),
                None => input.more().await?,
            }
        };
        start += head.len;
        let (body_end, end) = match head.framing {
            Framing::Length(len) => {
                let end = start.saturating_add(len);
                input.reach(end).await?;
                (end, end)
            }
            Framing::Chunked => input.join_chunks(start).await?,
            Framing::UntilClosed => loop {
                match input.more().await {
                    Err(ClientError::Io(cause)) if cause.kind() == io::ErrorKind::UnexpectedEof => {
                        break (input.filled, usize::MAX);
                    }
                    outcome => outcome?,
                }
            },
        };
        Ok(Self {
            status: head.status,
            retry_after_s: head.retry_after_s,
            keep_alive: head.keep_alive && end == input.filled,
            buffer: input.buffer,
            body: start..body_end,
        })
    }
}

impl std::fmt::Debug for Reply {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Reply({}, {} bytes)", self.status, self.body.len())
    }
}

fn malformed(cause: impl ToString) -> ClientError {
    ClientError::Malformed(cause.to_string())
}

enum Framing {
    Length(usize),
    Chunked,
    UntilClosed,
}

struct Head {
    len: usize,
    status: StatusCode,
    framing: Framing,
    keep_alive: bool,
    retry_after_s: Option<u32>,
}

impl Head {
    fn parse(bytes: &[u8]) -> Result<Option<Self>, ClientError> {
        let mut headers = [httparse::EMPTY_HEADER; 48];
        let mut head = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(len) = head.parse(bytes).map_err(malformed)? else { return Ok(None) };
        let header = |name: &str| {
            let found = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
            Some(str::from_utf8(found.value).unwrap_or_default().trim())
        };
        let is = |name, value: &str| header(name).is_some_and(|found| found.eq_ignore_ascii_case(value));

        let status = StatusCode::from_u16(head.code.unwrap_or_default()).map_err(malformed)?;
        let framing = match header("content-length") {
            _ if status == StatusCode::NO_CONTENT => Framing::Length(0),
            _ if is("transfer-encoding", "chunked") => Framing::Chunked,
            Some(len) => Framing::Length(len.parse().map_err(|_| malformed("its length is not a number"))?),
            None => Framing::UntilClosed,
        };
        let keep_alive = head.version == Some(1) && !is("connection", "close");
        let retry_after_s = header("retry-after").and_then(|seconds| seconds.parse().ok());
        Ok(Some(Self { len, status, framing, keep_alive, retry_after_s }))
    }
}

struct Input<S> {
    stream: S,
    buffer: Secret,
    filled: usize,
}

impl<S: AsyncRead + Unpin> Input<S> {
    fn from(&self, start: usize) -> &[u8] {
        &self.buffer.expose()[start..self.filled]
    }

    async fn more(&mut self) -> Result<(), ClientError> {
        if self.filled == self.buffer.len() {
            self.grow(self.filled + 1)?;
        }
        match self.stream.read(&mut self.buffer.expose_mut()[self.filled..]).await? {
            0 => {
                return Err(
                    io::Error::new(io::ErrorKind::UnexpectedEof, "the server closed the connection").into()
                );
            }
            count => self.filled += count,
        }
        Ok(())
    }

    async fn reach(&mut self, end: usize) -> Result<(), ClientError> {
        if end > self.buffer.len() {
            self.grow(end)?;
        }
        while self.filled < end {
            self.more().await?;
        }
        Ok(())
    }

    fn grow(&mut self, at_least: usize) -> Result<(), ClientError> {
        if at_least > MAX_REPLY_BYTES {
            return Err(malformed(format!("it is over {MAX_REPLY_BYTES} bytes")));
        }
        let mut larger = Secret::zeroed(at_least.max(self.buffer.len() * 2).min(MAX_REPLY_BYTES));
        larger.expose_mut()[..self.filled].copy_from_slice(self.from(0));
        self.buffer = larger;
        Ok(())
    }

    /// Reads a line, and returns where the next begins.
    async fn line(&mut self, start: usize) -> Result<usize, ClientError> {
        loop {
            match self.from(start).iter().position(|&byte| byte == b'\n') {
                Some(len) => return Ok(start + len + 1),
                None if self.filled - start > MAX_HEAD_BYTES => return Err(malformed("a line is too long")),
                None => self.more().await?,
            }
        }
    }

    /// Moves the chunks together in place. Returns the end of the body and of the reply.
    async fn join_chunks(&mut self, start: usize) -> Result<(usize, usize), ClientError> {
        let (mut body_end, mut at) = (start, start);
        loop {
            let data = self.line(at).await?;
            let Ok(httparse::Status::Complete((_, len))) = httparse::parse_chunk_size(self.from(at)) else {
                return Err(malformed("a chunk has no size"));
            };
            if len == 0 {
                at = data;
                break;
            }
            let data_end = data.saturating_add(usize::try_from(len).unwrap_or(usize::MAX));
            self.reach(data_end).await?;
            self.buffer.expose_mut().copy_within(data..data_end, body_end);
            body_end += data_end - data;
            at = self.line(data_end).await?;
        }
        // Trailers, up to an empty line.
        loop {
            let next = self.line(at).await?;
            if next - at <= 2 {
                return Ok((body_end, next));
            }
            at = next;
        }
    }
}
