//! Keys that have been collected for a caller who may yet go without them.

use crate::sites::Borrowed;
use crate::tokens::Loan;

/// Until it is confirmed, no request shows the node that the keys were read. Dropping it is like cancelling the collection.
pub struct Receipt {
    loan: Option<Loan>,
    connection: Option<Borrowed>,
}

impl Receipt {
    pub(crate) fn new(loan: Loan, connection: Borrowed) -> Self {
        Self { loan: Some(loan), connection: Some(connection) }
    }

    /// The application has its keys.
    pub fn confirm(mut self) {
        self.loan.take().into_iter().for_each(Loan::spend);
        self.connection = None;
    }

    /// Frees the socket. The keys can still be confirmed, but the node will not be shown that they were read.
    pub fn reset_connection(&mut self) {
        self.connection.take().into_iter().for_each(Borrowed::reset);
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        self.reset_connection();
    }
}
