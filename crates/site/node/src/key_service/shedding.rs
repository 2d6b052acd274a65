//! Which calls for new keys a machine refuses when it cannot keep up.
//!
//! A refusal costs a fraction of a rekey. So refusing whatever has queued for too long holds the queue at
//! that length, and leaves all the remaining time to the calls that are served. A slave is never refused,
//! since its master has the key already.

use std::time::Duration;

use keybraid_core::Priority;
use keybraid_https::Backlog;

/// A queue that has not ended by then is no burst, and no stall that the machine is making up for.
const STANDING_AFTER: Duration = Duration::from_millis(400);

pub(super) fn is_shed(Backlog { waited, has_lasted }: Backlog, priority: Priority) -> bool {
    // A standing queue must be well short of the 50 ms after which a client asks the other machine too.
    let patience_ms = match (priority, has_lasted >= STANDING_AFTER) {
        (Priority::Critical, _) => 140,
        (Priority::Normal, false) => 100,
        (Priority::Bulk, false) => 70,
        (Priority::Normal, true) => 20,
        (Priority::Bulk, true) => 10,
    };
    waited > Duration::from_millis(patience_ms)
}
