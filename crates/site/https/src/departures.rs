//! Connections that ended while requests were waiting, and have yet to be given back to the system.
//!
//! That costs about as much as a request, and callers leave in thousands at once. So it is spread out, since no caller
//! waits for it.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::Notify;

use crate::lock;

/// This takes a few hundredths of a core.
const ONE_EVERY: Duration = Duration::from_millis(1);

pub(crate) struct Departures<S> {
    streams: Mutex<VecDeque<S>>,
    has_any: Notify,
}

impl<S> Departures<S> {
    pub fn new() -> Self {
        Self { streams: Mutex::default(), has_any: Notify::new() }
    }

    pub fn add(&self, stream: S) {
        lock(&self.streams).push_back(stream);
        self.has_any.notify_one();
    }

    /// Returns whether there was one. Call it for each new connection too, so that these never add to the open files.
    pub fn close_one(&self) -> bool {
        let oldest = lock(&self.streams).pop_front();
        oldest.is_some()
    }

    pub async fn keep_closing(&self) -> Infallible {
        loop {
            self.has_any.notified().await;
            while self.close_one() {
                tokio::time::sleep(ONE_EVERY).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_leaves_at_once_is_closed_gradually_and_in_full() {
        let (departures, stream) = (Departures::new(), Arc::new(()));
        (0..100).for_each(|_| departures.add(stream.clone()));
        let mut closing = std::pin::pin!(departures.keep_closing());
        let _ = timeout(10 * ONE_EVERY, &mut closing).await;
        assert!((85..95).contains(&Arc::strong_count(&stream)));
        let _ = timeout(200 * ONE_EVERY, closing).await;
        assert_eq!(Arc::strong_count(&stream), 1);
    }
}
