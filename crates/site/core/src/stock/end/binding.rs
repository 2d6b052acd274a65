//! Handles binds and their confirmations.

use super::End;
use crate::KeyId;
use crate::stock::context::Context;
use crate::stock::destination;
use crate::wire::BindingMessage;

impl End {
    /// Whether the destination has confirmed the binds of these keys of this session.
    pub fn are_bound(&self, ids: &[KeyId]) -> bool {
        self.source.as_ref().is_some_and(|source| ids.iter().all(|id| source.ready.is_confirmed(*id)))
    }

    pub(super) fn on_binding_message(&mut self, cx: &mut Context, message: BindingMessage) {
        use BindingMessage::*;
        let (env, common, shared) = (&mut *cx.env, &mut *cx.common, &mut self.shared);
        match (message, &mut self.source) {
            (Bind(keys), None) => destination::on_bind(env, common, shared, keys),
            (Renumber(moves), None) => destination::on_renumber(env, common, shared, moves),
            (Awaited, None) if shared.channel.holds_messages() => env.journal.urge_heir(),
            (Awaited, _) => {}
            (Bound(id), Some(source)) => source.ready.on_bound(id),
            // These are for the other end.
            (Bind(_) | Renumber(_), Some(_)) | (Bound(_), None) => {}
        }
    }
}
