//! A trail's end, which another machine remembers. A trail that no longer has it is on an old or empty disk.

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{AuditReader, Hash, Stored};
use crate::StoreError;
use crate::seal::TAG_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    /// Stands for the storage key. A machine that replaces another has a new one, and owes nothing.
    owner: [u8; TAG_BYTES],
    trail: Uuid,
    end: u64,
    hash: Hash,
}

impl AuditReader {
    /// Returns the durable end. If the trail has lost an `earlier` one, it first records that.
    pub fn tip(&self, earlier: Option<Tip>) -> Result<Tip, StoreError> {
        let back = self.0.back.lock();
        let (rows, owner) = (back.database.trail(), self.0.sealer.tag(&"a trail's owner"));
        let tip = Tip { owner, trail: rows.head.id, end: rows.head.end, hash: rows.head.hash };
        let Some(earlier) = earlier.filter(|it| it.owner == owner && *it != tip) else { return Ok(tip) };
        let last = earlier.end.checked_sub(1).map_or(Ok(None), |last| rows.holding(last));
        let is_forked = last
            .map_err(StoreError::sqlite(&back.database.path))?
            .is_some_and(|row| row.hash != earlier.hash);
        drop(back);
        if earlier.trail != tip.trail || earlier.end > tip.end || is_forked {
            tracing::warn!("this machine's disk is old or empty: its audit trail has lost entries");
            // The status says already that a disk is new.
            if earlier.trail == tip.trail {
                self.0.last_loss.note();
            }
            self.0.commit(&[], vec![Stored::RolledBack(crate::unix_ms())])?;
        }
        Ok(tip)
    }
}
