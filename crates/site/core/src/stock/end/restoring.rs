//! Handles keys that are sent again, and requests for them.

use super::End;
use crate::stock::context::Context;
use crate::stock::leftovers;
use crate::wire::RestoringMessage;

impl End {
    pub(super) fn on_restoring_message(&mut self, cx: &mut Context, message: RestoringMessage) {
        use RestoringMessage::*;
        let (env, common, shared) = (&mut *cx.env, &mut *cx.common, &mut self.shared);
        match message {
            Restore(keys, read_under, was_sent, age) => {
                self.ledger_sync.restoring.on_restore(env, common, shared, keys, (read_under, was_sent, age))
            }
            Wanted(id, takes_one_path) => {
                if common.ledger.get(shared.id, id).is_some() {
                    self.ledger_sync.restoring.forward(id, takes_one_path)
                }
            }
            Found(ids, end) => {
                leftovers::on_found(env, common, shared, &self.ledger_sync.restoring, ids, end)
            }
            Awaited(ids) => {
                leftovers::on_awaited(env, common, &mut self.ledger_sync.restoring, shared.id, &ids)
            }
        }
    }
}
