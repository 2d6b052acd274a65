//! Handles the other end's ledger and its reports.

use super::End;
use crate::stock::context::Context;
use crate::stock::sync::ledger_sync::{CLAIMS_PER_MESSAGE, LedgerSync};
use crate::wire::LedgerMessage;

impl End {
    pub(super) fn on_ledger_message(&mut self, cx: &mut Context, message: LedgerMessage) {
        use LedgerMessage::*;
        let (env, common, shared) = (&mut *cx.env, &mut *cx.common, &mut self.shared);
        match (message, &mut self.source) {
            (Finished(ids), _) => LedgerSync::on_finished(env, &mut common.ledger, shared, ids),
            (Opening(end), source) => {
                self.ledger_sync.comparison.iter_mut().for_each(|it| it.on_opening(end));
                // Shipping an unissued key again would cost as much as a new one, and hold up issued ones.
                if let Some(source) = source {
                    source.ready.on_destinations_end(env, &mut common.ledger, end);
                } else {
                    let account = common.ledger.account(shared.id);
                    account.add_forgotten(account.end()..end);
                    LedgerSync::send_forgotten(&mut common.ledger, shared);
                }
            }
            (Newer(listing), _) => self.ledger_sync.on_newer(env, &mut common.ledger, shared, &listing),
            (More, _) => self.ledger_sync.comparison.iter_mut().for_each(|it| it.on_more()),
            (Ask(serials), _) => {
                if let Some(comparison) = &self.ledger_sync.comparison {
                    comparison.on_asked(env, &mut common.ledger, shared, serials);
                }
            }
            (Answer(listing, sums), source) => {
                let owes_more = self.ledger_sync.on_answer(env, &mut common.ledger, shared, listing, sums);
                if let Some(source) = source.as_mut().filter(|_| owes_more) {
                    source
                        .ready
                        .discard_where(env, &mut common.ledger, |id| self.ledger_sync.restoring.owes(id));
                }
            }
            (Compared, _) => self.ledger_sync.is_peer_in_step = true,
            (ReadUnder(keys), _) => keys
                .into_iter()
                .for_each(|(id, token)| common.ledger.on_reported(env, (shared.id, id), Some(token))),
            (Recount, _) => self.ledger_sync.on_recount(env, &mut common.ledger, shared),
            (Collected(ids), _) => {
                ids.into_iter().for_each(|id| common.ledger.on_reported(env, (shared.id, id), None))
            }
            (Recounted, _) => self.ledger_sync.on_recounted(env, &mut common.ledger, shared),
            (Dropped(keys), Some(_)) => self.ledger_sync.on_dropped(env, &mut common.ledger, shared, keys),
            (Owners(keys), None) => {
                keys.into_iter().for_each(|key| common.ledger.on_owner(env, shared.id, key))
            }
            (Owners(keys), Some(_)) => {
                keys.into_iter().for_each(|key| common.ledger.on_owner_returned(env, shared.id, key))
            }
            (Whose(ids), _) => ids
                .into_iter()
                .take(CLAIMS_PER_MESSAGE)
                .for_each(|id| _ = common.ledger.accounts.tell_owner_again(shared.id, id)),
            (Skipped(ranges), _) => {
                if let Some(comparison) = &self.ledger_sync.comparison {
                    comparison.on_skipped(env, &mut common.ledger, shared, &ranges);
                }
            }
            (Laxer(ids), None) => ids.into_iter().for_each(|id| common.ledger.on_laxer(env, (shared.id, id))),
            (Expiring(up_to), None) => common.ledger.on_expiring(shared.id, up_to),
            (AskExpired(ids), Some(_)) => shared.send(common.ledger.on_asked_if_expired(env, shared.id, ids)),
            (Expired(answers), None) => common.ledger.on_expired(env, shared.id, answers),
            (Forgotten(ranges), Some(_)) => common.ledger.accounts.on_forgotten(env, shared.id, ranges),
            (Ages(ages), _) => common.ledger.on_ages(env, shared.id, ages),
            (AskAges(from), _) => common
                .ledger
                .on_asked_for_ages(env, shared.id, from)
                .into_iter()
                .for_each(|it| shared.send(it)),
            (AgesTold(rest), _) => common.ledger.on_ages_told(env, shared.id, rest),
            // These are for the other end.
            (Dropped(_) | AskExpired(_) | Forgotten(_), None)
            | (Laxer(_) | Expiring(_) | Expired(_), Some(_)) => {}
        }
    }
}
