//! Handles what a lone source has its destination store.

use super::End;
use crate::stock::context::Context;
use crate::wire::MemoMessage;

impl End {
    pub(super) fn on_memo_message(&mut self, cx: &mut Context, message: MemoMessage) {
        use MemoMessage::*;
        let (env, common, shared) = (&mut *cx.env, &mut *cx.common, &mut self.shared);
        match (message, &mut self.source) {
            (Owners(keys), None) => {
                keys.into_iter().for_each(|key| common.ledger.on_owner(env, shared.id, key))
            }
            (Memos(memos), _) => self.ledger_sync.on_memos(env, &mut common.ledger, shared, memos),
            (MemosStored(ids), _) => {
                self.ledger_sync.on_memos_stored(env.now, &mut common.ledger, shared, ids)
            }
            // These are for the other end.
            (Owners(_), Some(_)) => {}
        }
    }
}
