//! Handles the other end's lifetimes and callers.

use super::End;
use crate::stock::context::Context;
use crate::wire::TermsMessage;

impl End {
    pub(super) fn on_terms_message(&mut self, cx: &mut Context, message: TermsMessage) {
        use TermsMessage::*;
        let (env, common, shared) = (&mut *cx.env, &mut *cx.common, &mut self.shared);
        match (message, &mut self.source) {
            (Upgraded(last_key, counts), _) => common.ledger.on_upgraded(shared.id, last_key, counts),
            (Lifetime(lifetime_s, at), None) => common.ledger.on_lifetime(env, shared.id, lifetime_s, at),
            (Lifetime(lifetime_s, at), Some(_)) => {
                common.ledger.on_former_lifetime(env, shared.id, lifetime_s, at)
            }
            (LongestLifetime(lifetime_s), _) => common.ledger.on_longest_lifetime(shared.id, lifetime_s),
            (Blind(name, revoked), Some(_)) => env.blind.hear(&mut env.journal, (name, revoked)),
            // This is for the other end.
            (Blind(..), None) => {}
        }
    }
}
