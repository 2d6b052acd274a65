//! Watches a connection beneath hyper, to cut off slow callers and to see when a reply has left.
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
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};

use super::{TlsStream, lock};
use crate::response::{Body, Receipt};

/// The state of the current request and reply, shared by the service and the stream.
#[derive(Clone, Default)]
pub(super) struct Exchange(Arc<Mutex<Progress>>);

#[derive(Default)]
struct Progress {
    request_began: Option<Instant>,
    /// For replies that hyper holds and has not flushed.
    receipts: Vec<Receipt>,
}

impl Exchange {
    pub fn request_read(&self) {
        lock(&self.0).request_began = None;
    }

    pub fn outgoing(&self, body: Body) -> Outgoing {
        Outgoing { body: Some(body), exchange: self.clone() }
    }
}

pub(super) struct Outgoing {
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
            lock(&self.exchange.0).receipts.extend(receipt);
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

pub(super) struct Watched {
    stream: TlsStream,
    exchange: Exchange,
    patience: Duration,
    read_timer: Option<Pin<Box<Sleep>>>,
    write_timer: Option<Pin<Box<Sleep>>>,
}

impl Watched {
    pub fn new(stream: TlsStream, exchange: Exchange, patience: Duration) -> Self {
        Self { stream, exchange, patience, read_timer: None, write_timer: None }
    }

    /// Fails a write that has been held up for too long since the last whole flush.
    fn limit_write<T>(&mut self, cx: &mut Context<'_>, poll: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if poll.is_ready() {
            return poll;
        }
        expire(self.write_timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(self.patience))), cx)
    }
}

fn expire<T>(timer: &mut Pin<Box<Sleep>>, cx: &mut Context<'_>) -> Poll<io::Result<T>> {
    timer.as_mut().poll(cx).map(|()| Err(io::ErrorKind::TimedOut.into()))
}

impl AsyncRead for Watched {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let poll = Pin::new(&mut this.stream).poll_read(cx, buf);
        let began = &mut lock(&this.exchange.0).request_began;
        match (&poll, *began) {
            (Poll::Pending, Some(began)) => {
                let timer = || Box::pin(tokio::time::sleep_until(began + this.patience));
                return expire(this.read_timer.get_or_insert_with(timer), cx);
            }
            (Poll::Pending, None) => this.read_timer = None,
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
            lock(&self.exchange.0).receipts.drain(..).for_each(|mut receipt| receipt.settle(true));
        }
        self.limit_write(cx, poll)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_shutdown(cx);
        self.limit_write(cx, poll)
    }
}
