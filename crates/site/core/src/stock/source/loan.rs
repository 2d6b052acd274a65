//! Borrows serial numbers from the destination, for as long as the witnesses have leased none.

use crate::site::Site;
use crate::stock::Shared;
use crate::wire::StockMessage;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Loan {
    #[default]
    NotAsked,
    Asked,
    /// The destination had none of use to lend.
    Refused,
}

impl Loan {
    pub fn ask_if_needed(&mut self, site: &Site, shared: &mut Shared) {
        match (*self, site.witnesses.serials.wants_loan(shared.id.destination)) {
            (Self::NotAsked, true) => {
                *self = Self::Asked;
                shared.send(StockMessage::Borrow);
            }
            // Another stock has since had a loan, so the destination may have more.
            (Self::Refused, false) => *self = Self::NotAsked,
            _ => {}
        }
    }

    pub fn on_lent(&mut self, site: &mut Site, shared: &Shared, first: Option<u64>) {
        let (serials, destination) = (&mut site.witnesses.serials, shared.id.destination);
        let is_of_use = first.is_some_and(|first| serials.borrow(destination, first));
        *self = if is_of_use && !serials.wants_loan(destination) { Self::NotAsked } else { Self::Refused };
    }
}
