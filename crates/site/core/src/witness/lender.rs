//! This node's service, as a destination, to sources that have restarted without their witnesses.
//!
//! Every key that a source issues for this node is first bound here. So once this run has seen a
//! bind under some lease, it has seen every later one, and knows that the lease's spares are above
//! all the IDs that the source has issued for it. None of this is stored: a disk could be old.

use std::collections::BTreeMap;
use std::ops::Range;

use super::serials::{self, LOAN};
use crate::wire::StockId;
use crate::{KeyId, NodeId};

#[derive(Default)]
pub(crate) struct Lender {
    /// For each source, the spares that have not been lent.
    unlent: BTreeMap<NodeId, Range<u64>>,
}

impl Lender {
    pub fn on_bind(&mut self, stock: StockId, slot: KeyId) {
        // A bind under spares shows that an earlier run of this node lent some, but not how many.
        if serials::is_ordinary(slot.serial()) {
            self.unlent.entry(stock.source).or_default();
            self.move_to_lease_of(stock, slot);
        }
    }

    /// The first serial of a new loan. `highest` is the highest key that the stock has entered.
    pub fn lend(&mut self, stock: StockId, highest: KeyId) -> Option<u64> {
        self.move_to_lease_of(stock, highest);
        let unlent = self.unlent.get_mut(&stock.source).filter(|unlent| !unlent.is_empty())?;
        unlent.start += LOAN;
        Some(unlent.start - LOAN)
    }

    fn move_to_lease_of(&mut self, stock: StockId, slot: KeyId) {
        let spares = serials::spares(slot.serial(), stock.destination);
        if let Some(unlent) = self.unlent.get_mut(&stock.source).filter(|unlent| unlent.end < spares.end) {
            *unlent = spares;
        }
    }
}
