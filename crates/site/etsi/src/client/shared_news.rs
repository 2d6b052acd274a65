//! What several applications in one process know of a node's machines.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

const FRESH_FOR: Duration = Duration::from_millis(30);

/// When each machine last answered any of them. One that is answering others is busy, and not gone.
pub struct SharedNews {
    epoch: Instant,
    fresh_until_us: [AtomicU64; 2],
}

impl Default for SharedNews {
    fn default() -> Self {
        Self { epoch: Instant::now(), fresh_until_us: Default::default() }
    }
}

impl SharedNews {
    pub(super) fn note_answer(&self, is_second: bool) {
        let until = self.epoch.elapsed() + FRESH_FOR;
        self.fresh_until_us[usize::from(is_second)].store(until.as_micros() as u64, Ordering::Relaxed);
    }

    pub(super) fn is_answering(&self, is_second: bool) -> bool {
        let until_us = self.fresh_until_us[usize::from(is_second)].load(Ordering::Relaxed);
        self.epoch.elapsed() < Duration::from_micros(until_us)
    }
}
