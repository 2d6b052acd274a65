//! How machines bring one another's editions up to date, without I/O.
//!
//! Two machines each say a [`Word`], and then each takes what it lacks by a [`Transfer`]. [`Rounds`] says when to call
//! whom, and the [`Gate`] whether applications may be served meanwhile. Between those calls, the [`Relay`] brings deltas.

mod gate;
mod hearsay;
mod relay;
mod rounds;
#[cfg(test)]
mod search;
mod transfer;

use arrayvec::{ArrayString, ArrayVec};
use serde::{Deserialize, Serialize};

use super::editions::MAX_EDITIONS;
use super::head::Head;
pub use gate::{Gate, Heard};
pub use relay::{Reaction, Relay, Unread};
pub use rounds::{Call, Rounds};
pub use transfer::{Offer, Pieces, Step, Transfer};

/// An edition's.
type Id = ArrayString<64>;

/// What each machine says first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Word {
    /// The IDs of its editions.
    pub holds: ArrayVec<Id, MAX_EDITIONS>,
    /// Of those and their bases, and of the editions that it awaits.
    pub heads: ArrayVec<Head, { 2 * MAX_EDITIONS }>,
    /// Editions with no head that it awaits, since a contact holds them.
    pub hearsay: ArrayVec<Id, MAX_EDITIONS>,
    pub is_behind: bool,
    /// How much longer it gives its own contacts to speak.
    pub starting_ms: u32,
}

impl Word {
    fn holds(&self, id: &str) -> bool {
        let is_its_base =
            |held: &str| self.head(held).and_then(|it| it.delta.as_ref()).is_some_and(|it| it.base == id);
        self.holds.iter().any(|held| held == id || is_its_base(held))
    }

    fn head(&self, id: &str) -> Option<&Head> {
        self.heads.iter().find(|head| head.id == id)
    }
}
