//! Reads an HTTP/1.x request. `httparse` knows the syntax, and this file where the message ends (RFC 9112).

use std::mem::MaybeUninit;
use std::ops::Range;

use http::{Method, StatusCode};
use keybraid_types::Secret;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use crate::input::{Input, InputError};
use crate::{HttpError, Turn};

const MAX_HEADERS: usize = 100;

/// A request with its whole body read. Its bytes are wiped when it is dropped.
pub struct HttpRequest {
    head: Head,
    bytes: Secret,
    body_end: usize,
    pub turn: Turn,
}

/// What is to become of the connection after the reply.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Afterwards {
    Keep,
    /// HTTP/1.0 keeps it only if both sides say so.
    KeepAndSaySo,
    Close,
}

pub enum Unreadable {
    /// The caller has gone, so there is nobody to tell.
    Ended,
    Refused(HttpError),
}

impl From<InputError> for Unreadable {
    fn from(cause: InputError) -> Self {
        match cause {
            InputError::Io(_) => Self::Ended,
            InputError::Malformed(why) => malformed(why),
            InputError::TooLarge(limit) => {
                let why = format!("the body is over {limit} bytes");
                Self::Refused(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, why))
            }
        }
    }
}

fn malformed(why: impl std::fmt::Display) -> Unreadable {
    Unreadable::Refused(HttpError::bad_request(format!("the request is malformed: {why}")))
}

fn too_long(why: String) -> Unreadable {
    Unreadable::Refused(HttpError::new(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, why))
}

impl HttpRequest {
    /// Reads the next one. It writes to the stream only for a caller that waits to be asked for its body.
    pub async fn read(
        input: &mut Input<impl AsyncRead + AsyncWrite + Unpin>,
        head_limit: usize,
        body_limit: usize,
    ) -> Result<Self, Unreadable> {
        let mut searched = 0;
        let head = loop {
            let bytes = &input.bytes()[..input.bytes().len().min(head_limit)];
            // Parsing at every read would cost a caller that drips its bytes far more than their number.
            let has_new_line = bytes[searched..].contains(&b'\n');
            searched = bytes.len();
            match has_new_line.then(|| Head::parse(bytes)).transpose()?.flatten() {
                Some(head) => break head,
                None if searched == head_limit => {
                    Err(too_long(format!("the head is over {head_limit} bytes")))?
                }
                None => input.more().await?,
            }
        };
        if head.body_len.is_some_and(|len| len > body_limit) {
            return Err(InputError::TooLarge(body_limit).into());
        }
        if head.awaits_go_ahead && head.body_len != Some(0) && input.bytes().len() == head.len {
            input.stream.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await.map_err(InputError::Io)?;
            input.stream.flush().await.map_err(InputError::Io)?;
        }
        let body = match head.body_len {
            Some(len) => input.reach(head.len + len).await.map(|()| (head.len + len, head.len + len)),
            None => input.join_chunks(head.len, body_limit).await,
        };
        let (body_end, end) = body.map_err(|cause| match cause {
            InputError::Io(_) => InputError::Malformed("the body is incomplete"),
            other => other,
        })?;
        Ok(Self { head, bytes: input.take(end), body_end, turn: Turn::default() })
    }

    pub fn method(&self) -> &Method {
        &self.head.method
    }

    pub fn path(&self) -> &str {
        self.text(&self.head.path)
    }

    /// Empty if there is none.
    pub fn query(&self) -> &str {
        self.text(&self.head.query)
    }

    /// The first of that name.
    pub fn header(&self, name: &str) -> Option<&[u8]> {
        let (mut headers, mut head) =
            ([const { MaybeUninit::uninit() }; MAX_HEADERS], httparse::Request::new(&mut []));
        head.parse_with_uninit_headers(self.bytes.expose(), &mut headers).ok()?;
        head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name)).map(|header| header.value)
    }

    pub fn body(&self) -> &[u8] {
        &self.bytes.expose()[self.head.len..self.body_end]
    }

    pub(crate) fn afterwards(&self) -> Afterwards {
        self.head.afterwards
    }

    fn text(&self, place: &Range<usize>) -> &str {
        str::from_utf8(&self.bytes.expose()[place.clone()]).expect("it was parsed as text")
    }
}

struct Head {
    len: usize,
    method: Method,
    path: Range<usize>,
    query: Range<usize>,
    /// `None` if it comes in chunks.
    body_len: Option<usize>,
    awaits_go_ahead: bool,
    afterwards: Afterwards,
}

impl Head {
    fn parse(bytes: &[u8]) -> Result<Option<Self>, Unreadable> {
        let (mut headers, mut head) =
            ([const { MaybeUninit::uninit() }; MAX_HEADERS], httparse::Request::new(&mut []));
        let len = match head.parse_with_uninit_headers(bytes, &mut headers) {
            Ok(httparse::Status::Complete(len)) => len,
            Ok(httparse::Status::Partial) => return Ok(None),
            Err(httparse::Error::TooManyHeaders) => {
                Err(too_long(format!("it has over {MAX_HEADERS} headers")))?
            }
            Err(cause) => return Err(malformed(cause)),
        };
        let is_old = head.version == Some(0);
        let (mut length, mut is_chunked, mut awaits_go_ahead) = (None, false, false);
        let (mut says_close, mut says_keep) = (false, false);
        for httparse::Header { name, value } in &*head.headers {
            let is = |wanted: &str| value.eq_ignore_ascii_case(wanted.as_bytes());
            if name.eq_ignore_ascii_case("content-length") {
                let stated = whole_number(value).ok_or_else(|| malformed("its length is not a number"))?;
                if length.replace(stated).is_some_and(|earlier| earlier != stated) {
                    return Err(malformed("it states two lengths"));
                }
            } else if name.eq_ignore_ascii_case("transfer-encoding") {
                if is_old || !is("chunked") || std::mem::replace(&mut is_chunked, true) {
                    return Err(malformed("the only transfer encoding is HTTP/1.1's \"chunked\""));
                }
            } else if name.eq_ignore_ascii_case("connection") {
                for option in value.split(|byte| *byte == b',').map(<[u8]>::trim_ascii) {
                    says_close |= option.eq_ignore_ascii_case(b"close");
                    says_keep |= option.eq_ignore_ascii_case(b"keep-alive");
                }
            } else if name.eq_ignore_ascii_case("expect") {
                awaits_go_ahead = !is_old && is("100-continue");
            }
        }
        // A proxy in front may have gone by the other of the two.
        let is_ambiguous = is_chunked && length.is_some();
        let afterwards = match is_old {
            _ if says_close || is_ambiguous || is_old && !says_keep => Afterwards::Close,
            true => Afterwards::KeepAndSaySo,
            false => Afterwards::Keep,
        };
        let method = Method::from_bytes(head.method.unwrap_or_default().as_bytes()).map_err(malformed)?;
        let [path, query] = split_target(head.path.unwrap_or_default()).map(|part| {
            let start = part.as_ptr().addr() - bytes.as_ptr().addr();
            start..start + part.len()
        });
        let body_len = (!is_chunked).then_some(length.unwrap_or(0));
        Ok(Some(Self { len, method, path, query, body_len, awaits_go_ahead, afterwards }))
    }
}

/// Digits only, since `parse` would take a sign.
fn whole_number(text: &[u8]) -> Option<usize> {
    str::from_utf8(text).ok().filter(|text| !text.starts_with('+'))?.parse().ok()
}

/// The path and the query, as parts of `target`, which may be a whole URL.
fn split_target(target: &str) -> [&str; 2] {
    let target = target.split_once('#').map_or(target, |(before, _)| before);
    let (url, query) = target.split_once('?').unwrap_or(target.split_at(target.len()));
    let after_scheme = (!url.starts_with('/')).then(|| url.split_once("://")).flatten();
    [after_scheme.map_or(url, |(_, rest)| &rest[rest.find('/').unwrap_or(rest.len())..]), query]
}
