//! When the trail was last found to have lost entries. Asking waits for no disk.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

use super::AuditReader;

#[derive(Clone, Default)]
pub struct LastLoss(Arc<Mutex<Option<Instant>>>);

impl LastLoss {
    pub fn note(&self) {
        *self.0.lock() = Some(Instant::now());
    }
}

impl AuditReader {
    /// To damage, or to an old disk that a [`Tip`](super::Tip) has shown up.
    pub fn last_found_loss(&self) -> Option<Instant> {
        *self.0.last_loss.0.lock()
    }
}
