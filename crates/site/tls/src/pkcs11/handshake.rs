//! rustls signs in the middle of a poll, so a slow token would hold up all else on that thread.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use tokio::sync::{Notify, Semaphore};

/// How many threads may wait for a token at once.
static TURNS: Semaphore = Semaphore::const_new(8);

/// Awaits a TLS handshake. If this process has a key in a token, each step is taken on a thread that may block.
pub async fn handshake<T: Send + 'static>(steps: impl Future<Output = T> + Send + 'static) -> T {
    let mut steps = Box::pin(steps);
    if !super::key::is_any_loaded() {
        return steps.await;
    }
    let ready = Arc::new(Ready(Notify::new()));
    loop {
        let (turn, waker) = (TURNS.acquire().await, Waker::from(ready.clone()));
        let step = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            (steps.as_mut().poll(&mut Context::from_waker(&waker)), steps)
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
