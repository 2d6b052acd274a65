//! rustls signs in the middle of a poll, so a slow token would hold up all else on that thread.

use std::cell::RefCell;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};

use tokio::sync::{Notify, Semaphore};

/// How many threads may wait for a token at once. Its [queue](super::queue) can choose only among these.
static TURNS: Semaphore = Semaphore::const_new(64);

thread_local! {
    /// While this thread takes a step. It is dead once that handshake has been dropped.
    static CALLER: RefCell<Option<Weak<()>>> = const { RefCell::new(None) };
}

/// Whether anyone still wants what this thread is doing.
pub(super) fn is_awaited() -> bool {
    CALLER.with_borrow(|caller| caller.as_ref().is_none_or(|it| it.strong_count() > 0))
}

/// Awaits a TLS handshake. If this process has a key in a token, each step is taken on a thread that may block.
pub async fn handshake<T: Send + 'static>(steps: impl Future<Output = T> + Send + 'static) -> T {
    let mut steps = Box::pin(steps);
    if !super::key::is_any_loaded() {
        return steps.await;
    }
    let (ready, alive) = (Arc::new(Ready(Notify::new())), Arc::new(()));
    loop {
        let (turn, waker) = (TURNS.acquire().await, Waker::from(ready.clone()));
        let caller = Arc::downgrade(&alive);
        let step = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            CALLER.set(Some(caller));
            let polled = steps.as_mut().poll(&mut Context::from_waker(&waker));
            CALLER.set(None);
            (polled, steps)
        });
        match step.await {
            Ok((Poll::Ready(outcome), _)) => return outcome,
            Ok((Poll::Pending, rest)) => steps = rest,
            Err(ended) if ended.is_panic() => std::panic::resume_unwind(ended.into_panic()),
            // The runtime is stopping, and will drop this too.
            Err(_) => return std::future::pending().await,
        }
        ready.0.notified().await;
    }
}

struct Ready(Notify);

impl Wake for Ready {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}
