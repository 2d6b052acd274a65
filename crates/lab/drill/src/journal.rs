//! What was seen from outside the nodes, in the order in which it happened.

use std::sync::{Arc, Mutex, PoisonError};

use keybraid_check::{Digest, Rekey};
use keybraid_core::{KeyId, NodeId, NodeStatus};
use tokio::time::Instant;

pub(crate) enum Event {
    Rekey {
        rekey: Rekey,
        /// How long after it could have begun the generator began it.
        lag_ms: f64,
        /// Why it was refused or failed.
        cause: Option<String>,
    },
    /// The slave got a key after its rekey had failed.
    Collected(KeyId, Digest),
    Unanswered {
        node: NodeId,
        sent_s: f64,
        gave_up_s: f64,
    },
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

    pub fn take(&self) -> Vec<Event> {
        let mut events = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let next = Vec::with_capacity(events.len());
        std::mem::replace(&mut events, next)
    }
}
