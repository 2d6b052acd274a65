//! Word that calls are queueing, for those who add to the queue: the sources of slaves' keys, and the standby.

use std::collections::HashMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use keybraid_core::NodeId;
use keybraid_core::wire::Busy;

/// A shorter queue is as good as none.
const WORTH_TELLING: Duration = Duration::from_millis(10);
const TELL_EVERY: Duration = Duration::from_millis(15);
const WORD_LASTS: Duration = Duration::from_millis(60);

#[derive(Default)]
pub struct BusyNodes {
    told: Mutex<HashMap<NodeId, Instant>>,
    heard: Mutex<HashMap<NodeId, (Instant, Duration)>>,
    /// Keeps a node off the lock while nobody is busy.
    has_heard: AtomicBool,
}

impl BusyNodes {
    /// What to tell `source`, now that a call for one of its keys has met this backlog.
    pub(super) fn word_for(&self, now: Instant, source: NodeId, backlog: Duration) -> Option<Busy> {
        if backlog < WORTH_TELLING {
            return None;
        }
        let mut told = self.told.lock().expect("never poisoned");
        if told.get(&source).is_some_and(|at| now < *at + TELL_EVERY) {
            return None;
        }
        told.insert(source, now);
        let waited_ms = backlog.as_millis().try_into().unwrap_or(u16::MAX);
        Some(Busy { waited_ms, pressure_percent: 0 })
    }

    pub(super) fn hear(&self, now: Instant, node: NodeId, Busy { waited_ms, .. }: Busy) {
        let waited = Duration::from_millis(waited_ms.into());
        let mut heard = self.heard.lock().expect("never poisoned");
        heard.insert(node, (now, waited));
        self.has_heard.store(true, Ordering::Relaxed);
    }

    /// Unless its word has lapsed.
    pub fn told_at(&self, node: NodeId) -> Option<Instant> {
        let at = self.heard.lock().expect("never poisoned").get(&node)?.0;
        Some(at).filter(|at| at.elapsed() < WORD_LASTS)
    }

    pub fn backlog_at(&self, node: NodeId, now: impl FnOnce() -> Instant) -> Duration {
        if !self.has_heard.load(Ordering::Relaxed) {
            return Duration::ZERO;
        }
        let (now, mut heard) = (now(), self.heard.lock().expect("never poisoned"));
        heard.retain(|_, (at, _)| now < *at + WORD_LASTS);
        self.has_heard.store(!heard.is_empty(), Ordering::Relaxed);
        heard.get(&node).map_or(Duration::ZERO, |(_, backlog)| *backlog)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn word_of_a_queue_is_spaced_out_concerns_only_its_sender_and_lapses() {
        let ([source, destination], now) = (<[BusyNodes; 2]>::default(), Instant::now());
        let backlog = Duration::from_millis(40);
        let word = destination.word_for(now, NodeId(0), backlog).unwrap();
        assert!(destination.word_for(now, NodeId(0), backlog).is_none());

        source.hear(now, NodeId(1), word);
        assert_eq!(source.backlog_at(NodeId(1), || now), backlog);
        assert_eq!(source.backlog_at(NodeId(2), || now), Duration::ZERO);
        assert_eq!(source.backlog_at(NodeId(1), || now + WORD_LASTS), Duration::ZERO);
    }
}
