//! Borrows serial numbers from the destination, for as long as the witnesses have leased none.

use crate::site::Site;
use crate::stock::Shared;
use crate::wire::StockMessage;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Loan {
    #[default]
    NotAsked,
    Asked,
    /// The destination has none to lend in this session.
    Refused,
}

impl Loan {
    pub fn ask_if_needed(&mut self, site: &Site, shared: &mut Shared) {
        if *self == Self::NotAsked && site.witnesses.serials.wants_loan(shared.id.destination) {
            *self = Self::Asked;
            shared.send(StockMessage::Borrow);
        }
    }

    pub fn on_lent(&mut self, site: &mut Site, shared: &Shared, first: Option<u64>) {
        let (serials, destination) = (&mut site.witnesses.serials, shared.id.destination);
        let is_of_use = first.is_some_and(|first| serials.borrow(destination, first));
        *self = if is_of_use && !serials.wants_loan(destination) { Self::NotAsked } else { Self::Refused };
    }
}
