//! Watches a connection beneath hyper, to cut off slow callers and to follow each reply for its
//! [`Receipt`].
//!
//! A timer is set only when a caller really stalls, so a prompt request and an idle connection
//! cost none.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{Instant, Sleep, timeout};

use crate::evidence::{Receipt, closes_in_order, last_asked};
use crate::response::Body;
use crate::{TlsStream, lock};

/// The state of the current request and reply, shared by the service and the stream.
#[derive(Clone, Default)]
pub(crate) struct Exchange(Arc<Mutex<Progress>>);

#[derive(Default)]
struct Progress {
    request_began: Option<Instant>,
    /// For replies that hyper holds and has not flushed.
    unwritten: Vec<Box<dyn Receipt>>,
    /// For the last reply, until there is evidence that it was read.
    unconfirmed: Option<Box<dyn Receipt>>,
    /// The caller has not waited for some reply, so nothing that it does next is evidence.
    runs_ahead: bool,
}

impl Exchange {
    pub fn request_read(&self) {
        let mut progress = lock(&self.0);
        // Nothing has arrived since the last request, so this one came with it.
        progress.runs_ahead |= progress.request_began.take().is_none();
        if let Some(receipt) = progress.unconfirmed.take().filter(|_| !progress.runs_ahead) {
            receipt.read();
        }
    }

    pub fn outgoing(&self, body: Body) -> Outgoing {
        Outgoing { body: Some(body), exchange: self.clone() }
    }
}

pub(crate) struct Outgoing {
    body: Option<Body>,
    exchange: Exchange,
}

impl hyper::body::Body for Outgoing {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        Poll::Ready(self.body.take().map(|Body { bytes, receipt }| {
            lock(&self.exchange.0).unwritten.extend(receipt);
            Ok(Frame::data(Bytes::from_owner(bytes)))
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.body.as_ref().map_or(0, |body| body.bytes.len() as u64))
    }
}

pub(crate) struct Watched {
    stream: TlsStream,
    exchange: Exchange,
    patience: Duration,
    read_timer: Option<Pin<Box<Sleep>>>,
    write_timer: Option<Pin<Box<Sleep>>>,
    /// Reading has reached the end, or failed.
    ended: bool,
    /// When the request came whose reply last had a receipt.
    asked_at: Option<std::time::Instant>,
}

impl Watched {
    pub fn new(stream: TlsStream, exchange: Exchange, patience: Duration) -> Self {
        Self { stream, exchange, patience, read_timer: None, write_timer: None, ended: false, asked_at: None }
    }

    /// Ends the connection once hyper has finished with it.
    pub async fn close(&mut self) {
        let unconfirmed = lock(&self.exchange.0).unconfirmed.take();
        if let Some((receipt, asked_at)) = unconfirmed.zip(self.asked_at)
            && timeout(self.patience, closes_in_order(&mut self.stream, asked_at, self.ended)).await
                == Ok(true)
        {
            receipt.read();
        }
        if self.write_timer.is_none() {
            let _ = timeout(self.patience, self.stream.shutdown()).await;
        }
    }

    /// Looks for anything that the caller sent before it could have seen the reply. This costs a
    /// further system call only if something has come.
    fn note_whether_ahead(&mut self, cx: &mut Context<'_>) {
        let mut progress = lock(&self.exchange.0);
        if !progress.unwritten.is_empty() {
            self.asked_at = last_asked(&self.stream);
            progress.runs_ahead |= match Pin::new(&mut self.stream).poll_fill_buf(cx) {
                Poll::Pending => false,
                Poll::Ready(Ok(bytes)) => !is_line_ends(bytes),
                Poll::Ready(Err(_)) => true,
            };
        }
    }

    /// Fails a write that has been held up for too long since the last whole flush.
    fn limit_write<T>(&mut self, cx: &mut Context<'_>, poll: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if poll.is_ready() {
            return poll;
        }
        expire(self.write_timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(self.patience))), cx)
    }
}

/// Some callers send a stray one after a request. It begins nothing.
fn is_line_ends(bytes: &[u8]) -> bool {
    !bytes.is_empty() && bytes.iter().all(|byte| matches!(byte, b'\r' | b'\n'))
}

fn expire<T>(timer: &mut Pin<Box<Sleep>>, cx: &mut Context<'_>) -> Poll<io::Result<T>> {
    timer.as_mut().poll(cx).map(|()| Err(io::ErrorKind::TimedOut.into()))
}

impl AsyncRead for Watched {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let filled = buf.filled().len();
        let poll = Pin::new(&mut this.stream).poll_read(cx, buf);
        let arrived = &buf.filled()[filled..];
        this.ended |= poll.is_ready() && arrived.is_empty();
        let began = &mut lock(&this.exchange.0).request_began;
        match (&poll, *began) {
            (Poll::Pending, Some(began)) => {
                let timer = || Box::pin(tokio::time::sleep_until(began + this.patience));
                return expire(this.read_timer.get_or_insert_with(timer), cx);
            }
            (Poll::Pending, None) => this.read_timer = None,
            (Poll::Ready(_), None) if is_line_ends(arrived) => {}
            (Poll::Ready(_), None) => (*began, this.read_timer) = (Some(Instant::now()), None),
            (Poll::Ready(_), Some(_)) => {}
        }
        poll
    }
}

impl AsyncWrite for Watched {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.note_whether_ahead(cx);
        let poll = Pin::new(&mut self.stream).poll_write_vectored(cx, bufs);
        self.limit_write(cx, poll)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    // hyper flushes only once it has written all that it holds.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_flush(cx);
        if let Poll::Ready(Ok(())) = poll {
            self.write_timer = None;
            let Progress { unwritten, unconfirmed, runs_ahead, .. } = &mut *lock(&self.exchange.0);
            for mut receipt in unwritten.drain(..) {
                receipt.written();
                *unconfirmed = (!*runs_ahead).then_some(receipt);
            }
        }
        self.limit_write(cx, poll)
    }

    // Left to `close`.
    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(cx)
    }
}
