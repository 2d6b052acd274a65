//! Finds out whether a copy of this node may have delivered a key. Its reply must be marked then.
//!
//! A copy serves only once it has sealed the second member, so that member's confirmation rules it out. A node that
//! lacks one marks every key, unless it is guarded or has an heir, and so gives out none.

use super::Stocks;
use crate::env::Env;
use crate::wire::StockId;
use crate::{KeyId, MILLISECOND, Micros};

/// Longer than a change of recorder, and short enough to leave a rekey its 200 ms.
const ANSWER_WITHIN: Micros = 100 * MILLISECOND;

impl Stocks {
    /// Whether a copy may have delivered any of these keys by `since`. `None` while an answer is awaited.
    /// They must have been bound by this run, as their destination.
    pub fn may_be_delivered_by_copy(&mut self, env: &mut Env, ids: &[KeyId], since: Micros) -> Option<bool> {
        if env.tenure.is_fenced() && !env.tenure.confirm_since(since) {
            None
        } else if ids.iter().any(|id| self.may_be_anothers(env, *id)) {
            Some(true)
        } else if env.tenure.confirm_since(since) {
            Some(false)
        } else {
            (env.tenure.lacks_second() || env.reached(since + ANSWER_WITHIN + env.slack)).then_some(true)
        }
    }

    /// Whether another run may have had it before this one was admitted.
    fn may_be_anothers(&self, env: &Env, id: KeyId) -> bool {
        match StockId::holding(id, env.me()) {
            Some(stock) if stock.source == env.me() => self.common.serials.may_be_anothers(id.serial()),
            stock => {
                stock.and_then(|it| self.table.get(it)).is_none_or(|end| id.untagged() <= end.earlier_keys)
            }
        }
    }
}
