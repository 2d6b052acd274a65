//! What was seen from outside the nodes, in the order in which it happened.

use std::sync::{Arc, Mutex, PoisonError};

use keybraid_check::script::News;
use keybraid_core::{KeyId, NodeId, NodeStatus};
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

/// The reader takes events in batches on its own timer, so that writing one wakes no thread.
#[derive(Clone, Default)]
pub(crate) struct Journal(Arc<Mutex<Vec<Event>>>);

impl Journal {
    pub fn push(&self, event: Event) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).push(event);
    }

    /// Takes only what the pairs have told.
    pub fn take_news(&self) -> Vec<News> {
        let (mut events, mut news) = (self.0.lock().unwrap_or_else(PoisonError::into_inner), Vec::new());
        for event in std::mem::take(&mut *events) {
            match event {
                Event::Pair(told) => news.push(told),
                other => events.push(other),
            }
        }
        news
    }

    pub fn take(&self) -> Vec<Event> {
        let mut events = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let next = Vec::with_capacity(events.len());
        std::mem::replace(&mut events, next)
    }
}
