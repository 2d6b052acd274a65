//! Handles questions about a copy of the source, and their answers.

use super::End;
use crate::stock::context::Context;
use crate::wire::CheckMessage;

impl End {
    pub(super) fn on_check_message(&mut self, cx: &mut Context, message: CheckMessage) {
        use CheckMessage::*;
        let (common, shared) = (&mut *cx.common, &mut self.shared);
        match (message, &mut self.source) {
            (Check(asked_at), None) => {
                shared.send(Checked(asked_at, common.ledger.highest_serial(shared.id.source).unwrap_or(0)))
            }
            (Checked(asked_at, highest), Some(source)) => {
                source.check.on_answer(asked_at);
                common.serials.on_bound_at_peer(highest);
            }
            (Check(_), Some(_)) | (Checked(..), None) => {}
        }
    }
}
