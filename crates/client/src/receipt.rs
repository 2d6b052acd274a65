//! Keys that have been collected for a caller who may yet go without them.

use crate::sites::Borrowed;
use crate::tokens::Loan;

/// Until it is confirmed, no request shows the node that the keys were read. Dropping it is like cancelling the collection.
pub struct Receipt(Option<(Loan, Borrowed)>);

impl Receipt {
    pub(crate) fn new(loan: Loan, connection: Borrowed) -> Self {
        Self(Some((loan, connection)))
    }

    /// The application has its keys.
    pub fn confirm(mut self) {
        if let Some((loan, _connection)) = self.0.take() {
            loan.spend();
        }
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        if let Some((_loan, connection)) = self.0.take() {
            connection.reset();
        }
    }
}
