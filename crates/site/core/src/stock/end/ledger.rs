//! Handles the other end's ledger and its reports.

use super::End;
use crate::stock::context::Context;
use crate::stock::ledger_sync::LedgerSync;
use crate::wire::LedgerMessage;

impl End {
    pub(super) fn on_ledger_message(&mut self, cx: &mut Context, message: LedgerMessage) {
        use LedgerMessage::*;
        let (env, common, shared) = (&mut *cx.env, &mut *cx.common, &mut self.shared);
        match (message, &mut self.source) {
            (Finished(ids), _) => LedgerSync::on_finished(env, &mut common.ledger, shared, ids),
            (Ledger { held, missing, complete_to }, source) => {
                self.ledger_sync.on_ledger(env, common, shared, (held, missing), complete_to);
                // Shipping an unissued key again would cost as much as a new one, and hold up issued ones.
                if let Some(source) = source.as_mut().filter(|_| complete_to.is_some()) {
                    let is_lost = |id| self.ledger_sync.restoring.owes(id);
                    source.ready.discard_where(env, &mut common.ledger, is_lost);
                }
            }
            (ReadUnder(keys), _) => {
                keys.into_iter().for_each(|(id, token)| _ = common.ledger.on_read_under(shared.id, id, token))
            }
            (Recount, _) => self.ledger_sync.on_recount(env, &mut common.ledger, shared),
            (Collected(ids), _) => {
                ids.into_iter().for_each(|id| common.ledger.on_sent_elsewhere(shared.id, id))
            }
            (Recounted, _) => self.ledger_sync.on_recounted(env, &mut common.ledger, shared),
            (Dropped(keys), Some(_)) => self.ledger_sync.on_dropped(env, &mut common.ledger, shared, keys),
            // These are for the other end.
            (Dropped(_), None) => {}
        }
    }
}
