//! Handles loans of serial numbers.

use super::End;
use crate::stock::context::Context;
use crate::stock::destination;
use crate::wire::LoanMessage;

impl End {
    pub(super) fn on_loan_message(&mut self, cx: &mut Context, message: LoanMessage) {
        use LoanMessage::*;
        let (env, common, shared) = (&mut *cx.env, &mut *cx.common, &mut self.shared);
        match (message, &mut self.source) {
            (Borrow, None) => {
                shared.is_loan_wanted = true;
                destination::lend(env, common, shared)
            }
            (KnownMoves(count), None) => {
                shared.known_moves = count;
                destination::lend(env, common, shared)
            }
            (Lent(first, moves), Some(source)) => {
                source.loan.on_lent(&mut common.serials, shared.id.destination, first, moves)
            }
            // These are for the other end.
            (Borrow | KnownMoves(_), Some(_)) | (Lent(..), None) => {}
        }
    }
}
