//! Spares calls within a guaranteed rate from being shed as their class. The engine, which they have yet to reach, keeps
//! the count that decides their key.

use std::sync::Mutex;
use std::time::Instant;

use keybraid_core::{Allowances, Config, Micros, Priority, RequestId};

use crate::engine::KeyRequest;

pub(super) struct GuaranteedCalls {
    began: Instant,
    /// With how many calls they have counted.
    allowances: Mutex<(Allowances, u64)>,
}

impl Default for GuaranteedCalls {
    fn default() -> Self {
        Self { began: Instant::now(), allowances: Mutex::default() }
    }
}

impl GuaranteedCalls {
    /// `None` for a call that no guarantee covers.
    pub fn rank(&self, config: &Config, request: &KeyRequest, came: Instant) -> Option<Priority> {
        let (KeyRequest::Issue(request), guarantees) = (request, &config.topology.guarantees) else {
            return None;
        };
        // Other pairs' calls take no lock.
        guarantees.rate(
            [&request.master, &request.slave],
            [config.id, request.slave_node],
            request.grade.shielded,
        )?;
        let now = came.saturating_duration_since(self.began).as_micros() as Micros;
        let (allowances, calls) = &mut *self.allowances.lock().expect("no holder panics");
        *calls += 1;
        allowances
            .cover(guarantees, (config.id, now), RequestId(*calls), request)
            .then_some(Priority::Guaranteed)
    }
}
