//! How large a page of facts a node that serves asks for. Its calls queue behind each.

use super::PAGE_BYTES;
use crate::{MILLISECOND, Micros};

const LEAST_BYTES: u32 = 2 << 10;
/// A page may take this much longer than the quickest did, or a quarter of that one's time.
const QUEUE: Micros = 15 * MILLISECOND;

pub(in crate::machine) struct PageSize {
    pub bytes: u32,
    quickest: Micros,
}

/// The largest, for a fetch whose first page is small whatever is asked.
impl Default for PageSize {
    fn default() -> Self {
        Self { bytes: PAGE_BYTES as u32, quickest: Micros::MAX }
    }
}

impl PageSize {
    pub fn least() -> Self {
        Self { bytes: LEAST_BYTES, ..Self::default() }
    }

    pub fn on_page(&mut self, took: Micros) {
        self.quickest = self.quickest.min(took);
        let (queued, allowed) = (took - self.quickest, QUEUE.max(self.quickest / 4));
        if queued > allowed {
            self.bytes = (self.bytes / 2).max(LEAST_BYTES);
        } else if queued < allowed / 3 {
            self.bytes = (self.bytes * 2).min(PAGE_BYTES as u32);
        }
    }
}
