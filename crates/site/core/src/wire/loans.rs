//! Serial numbers that a destination lends to a source with no lease.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LoanMessage {
    /// The source has no lease from its witnesses, and asks for spare serial numbers.
    Borrow,
    /// The first of those that it may use, or `None` if the destination has none to lend. Then the
    /// `KnownMoves` of the last bind under an ordinary serial.
    Lent(Option<u64>, u64),
    /// How many moves of applications the source knows of, as it makes the binds that follow.
    KnownMoves(u64),
}
