//! A source that has restarted without its witnesses borrows serials from each destination.
//!
//! Every key that a source issues is first bound at its destination. So once one run of that has seen a
//! bind under some lease, it has seen every later one, and knows that the lease's spares are above
//! all the IDs that the source has issued for it. None of this is stored: a disk could be old.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{self as serials, LOAN, Serials};
use crate::wire::StockId;
use crate::{KeyId, NodeId};

/// The source's side, for one session.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Loan {
    #[default]
    NotAsked,
    Asked,
    /// The destination had none of use to lend.
    Refused,
}

impl Loan {
    /// Whether to send `Borrow` now.
    pub fn should_ask(&mut self, serials: &Serials, destination: NodeId) -> bool {
        let asks = *self == Self::NotAsked && serials.wants_loan(destination);
        if asks {
            *self = Self::Asked;
        } else if *self == Self::Refused && !serials.wants_loan(destination) {
            // Another stock has since had a loan, so the destination may have more.
            *self = Self::NotAsked;
        }
        asks
    }

    pub fn on_lent(&mut self, serials: &mut Serials, destination: NodeId, first: Option<u64>, moves: u64) {
        if *self == Self::Asked {
            let is_of_use = first.is_some_and(|first| serials.borrow(destination, first, moves));
            *self =
                if is_of_use && !serials.wants_loan(destination) { Self::NotAsked } else { Self::Refused };
        }
    }
}

/// The destination's side.
#[derive(Default)]
pub(crate) struct Lender {
    /// For each source, the spares that have not been lent.
    unlent: BTreeMap<NodeId, Range<u64>>,
    /// How many moves each source knew of at its last ordinary bind. The spares are above all that it had
    /// issued by then, for any destination, so they suit the slaves that it knew to have come here.
    known_moves: BTreeMap<NodeId, u64>,
}

impl Lender {
    pub fn on_bind(&mut self, stock: StockId, id: KeyId, known_moves: u64) {
        // A bind under spares shows that an earlier run of this node lent some, but not how many.
        if serials::is_ordinary(id.serial()) {
            self.unlent.entry(stock.source).or_default();
            self.known_moves.insert(stock.source, known_moves);
            self.move_to_lease_of(stock, id);
        }
    }

    /// The first serial of a new loan. `highest` is the highest key that the stock has entered.
    pub fn lend(&mut self, stock: StockId, highest: KeyId) -> Option<u64> {
        self.move_to_lease_of(stock, highest);
        let unlent = self.unlent.get_mut(&stock.source).filter(|unlent| !unlent.is_empty())?;
        unlent.start += LOAN;
        Some(unlent.start - LOAN)
    }

    pub fn known_moves(&self, source: NodeId) -> u64 {
        self.known_moves.get(&source).copied().unwrap_or(0)
    }

    fn move_to_lease_of(&mut self, stock: StockId, id: KeyId) {
        let spares = serials::spares(id.serial(), stock.destination);
        if let Some(unlent) = self.unlent.get_mut(&stock.source).filter(|unlent| unlent.end < spares.end) {
            *unlent = spares;
        }
    }
}
