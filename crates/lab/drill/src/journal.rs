//! What was seen from outside the nodes, in the order in which it happened.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use keybraid_check::script::News;
use keybraid_core::{KeyId, NodeId, NodeStatus};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub(crate) enum Event {
    Pair(News),
    /// Another pair's slave asked for a key that was waiting to be collected.
    WrongSlave {
        at_s: f64,
        id: KeyId,
        handed_over: bool,
    },
    Packet {
        at: Instant,
        from: NodeId,
        to: NodeId,
        bytes: Vec<u8>,
    },
    Takeover {
        at: Instant,
        machine: String,
    },
    Status {
        at: Instant,
        node: NodeId,
        status: Box<NodeStatus>,
    },
}

/// A time on the monotonic clock, which all of a machine's processes share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp(Duration);

impl Stamp {
    pub fn now() -> Self {
        Self(clock_gettime(ClockId::Monotonic).try_into().expect("that clock is never negative"))
    }

    pub fn instant(self) -> Instant {
        Instant::now() - (Self::now().0 - self.0)
    }
}

/// The reader takes events in batches on its own timer, so that writing one wakes no thread.
pub(crate) struct Journal<T = Event>(Arc<Mutex<Vec<(Stamp, T)>>>);

impl<T> Default for Journal<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T> Clone for Journal<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Journal<T> {
    fn events(&self) -> MutexGuard<'_, Vec<(Stamp, T)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn push(&self, event: T) {
        // Stamped under the lock, they stand in order.
        let mut events = self.events();
        events.push((Stamp::now(), event));
    }

    /// Puts another process's events in their places.
    pub fn merge(&self, others: impl IntoIterator<Item = (Stamp, T)>) {
        let (others, mut events) = (Vec::from_iter(others), self.events());
        events.extend(others);
        events.sort_by_key(|(at, _)| *at);
    }

    pub fn take_stamped(&self, until: Stamp) -> Vec<(Stamp, T)> {
        let mut events = self.events();
        let count = events.partition_point(|(at, _)| *at <= until);
        events.drain(..count).collect()
    }

    pub fn take_until(&self, until: Stamp) -> Vec<T> {
        self.take_stamped(until).into_iter().map(|(_, event)| event).collect()
    }

    pub fn take(&self) -> Vec<T> {
        self.take_until(Stamp::now())
    }
}

impl Journal {
    /// Takes only what the pairs have told.
    pub fn take_news(&self) -> Vec<News> {
        let (mut events, mut news) = (self.events(), Vec::new());
        for event in std::mem::take(&mut *events) {
            match event {
                (_, Event::Pair(told)) => news.push(told),
                other => events.push(other),
            }
        }
        news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_journals_events_take_their_places_and_later_ones_wait() {
        let (ours, theirs) = (Journal::default(), Journal::default());
        let in_turn = |events: [(&Journal<u8>, u8); 2]| {
            for (journal, event) in events {
                journal.push(event);
                std::thread::sleep(Duration::from_millis(1));
            }
        };
        in_turn([(&theirs, 1), (&ours, 2)]);
        let until = Stamp::now();
        std::thread::sleep(Duration::from_millis(1));
        in_turn([(&theirs, 3), (&ours, 4)]);
        ours.merge(theirs.take_stamped(Stamp::now()));
        assert_eq!([ours.take_until(until), ours.take()], [[1, 2], [3, 4]]);
    }
}
