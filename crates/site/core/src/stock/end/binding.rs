//! Handles binds and their confirmations.

use super::End;
use crate::stock::context::Context;
use crate::stock::destination;
use crate::wire::BindingMessage;

impl End {
    pub(super) fn on_binding_message(&mut self, cx: &mut Context, message: BindingMessage) {
        use BindingMessage::*;
        let (env, common, shared) = (&mut *cx.env, &mut *cx.common, &mut self.shared);
        match (message, &mut self.source) {
            (Bind(keys), None) => destination::on_bind(env, common, shared, keys),
            (Renumber(moves), None) => destination::on_renumber(env, common, shared, moves),
            (Bound(id), Some(source)) => source.ready.on_bound(id),
            // These are for the other end.
            (Bind(_) | Renumber(_), Some(_)) | (Bound(_), None) => {}
        }
    }
}
