//! Keeps the `dec_keys` calls that a caller has stopped waiting for, so that its retry can read their replies.
//!
//! A node erases a key 3 s after it has written it to a connection. From then on that connection has the only
//! copy, and a caller that is short of CPU may well take longer than that to ask again.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};

use super::{ClientError, Connection, Reply, Request};

/// Each holds a connection open. Beyond this many, the oldest is closed.
const MAX_KEPT: usize = 32;

type Ended = (Connection, Result<Reply, ClientError>);

/// It is not polled while it is kept. The reply stays with the kernel, so the node does not take it for read.
struct Call {
    request: Arc<Request>,
    exchange: Pin<Box<dyn Future<Output = Ended> + Send>>,
}

/// Clones share their calls.
#[derive(Clone, Default)]
pub(super) struct Unread(Arc<Mutex<VecDeque<Call>>>);

impl Unread {
    /// Makes the call. If that is dropped before it ends, it is kept here.
    pub fn send(&self, mut connection: Connection, request: &Request) -> impl Future<Output = Ended> {
        let request = Arc::new(request.clone());
        let sent = request.clone();
        let exchange = Box::pin(async move {
            let outcome = connection.send(&sent).await;
            (connection, outcome)
        });
        Awaited { call: Some(Call { request, exchange }), unread: self }
    }

    /// Returns once a kept call for the same keys has them, which may be never.
    pub fn recover(&self, request: &Request) -> impl Future<Output = Reply> {
        let mut earlier: Vec<_> =
            self.take(request).into_iter().map(|call| Awaited { call: Some(call), unread: self }).collect();
        poll_fn(move |cx| {
            for awaited in earlier.iter_mut().filter(|awaited| awaited.call.is_some()) {
                if let Poll::Ready((_, Ok(reply))) = Pin::new(awaited).poll(cx)
                    && reply.status.is_success()
                {
                    return Poll::Ready(reply);
                }
            }
            Poll::Pending
        })
    }

    /// The caller has these keys.
    pub fn close(&self, request: &Request) {
        self.take(request);
    }

    fn take(&self, request: &Request) -> VecDeque<Call> {
        let mut calls = self.calls();
        let (taken, others) = calls.drain(..).partition(|call| call.request.asks_the_same_as(request));
        *calls = others;
        taken
    }

    fn calls(&self) -> MutexGuard<'_, VecDeque<Call>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct Awaited<'a> {
    /// `None` once it has ended.
    call: Option<Call>,
    unread: &'a Unread,
}

impl Future for Awaited<'_> {
    type Output = Ended;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Ended> {
        let ended = ready!(self.call.as_mut().expect("it has not ended").exchange.as_mut().poll(cx));
        self.call = None;
        Poll::Ready(ended)
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        let Some(call) = self.call.take() else { return };
        let mut calls = self.unread.calls();
        if calls.len() == MAX_KEPT {
            calls.pop_front();
        }
        calls.push_back(call);
    }
}
