//! Handles questions about a copy of the source, and their answers.

use super::End;
use crate::KeyId;
use crate::env::Env;
use crate::stock::context::Context;
use crate::stock::ledger::Ledger;
use crate::wire::CheckMessage;

impl End {
    pub fn are_owners_stored(&mut self, env: &mut Env, ledger: &Ledger, ids: &[KeyId]) -> bool {
        self.source.as_mut().is_some_and(|it| it.check.are_owners_stored(env, &mut self.shared, ledger, ids))
    }

    pub(super) fn on_check_message(&mut self, cx: &mut Context, message: CheckMessage) {
        use CheckMessage::*;
        let (common, shared) = (&mut *cx.common, &mut self.shared);
        match (message, &mut self.source) {
            (Check(asked_at), None) => shared.send(Checked(
                asked_at,
                common.ledger.accounts.highest_serial(shared.id.source).unwrap_or(0),
            )),
            (Checked(asked_at, highest), Some(source)) => {
                source.check.on_answer(asked_at);
                common.serials.on_bound_at_peer(highest);
            }
            (StoreOwners(last), None) => {
                common.ledger.store_changes(cx.env);
                shared.send(OwnersStored(last));
            }
            (OwnersStored(last), Some(source)) => source.check.on_owners_stored(last),
            (Check(_) | StoreOwners(_), Some(_)) | (Checked(..) | OwnersStored(_), None) => {}
        }
    }
}
