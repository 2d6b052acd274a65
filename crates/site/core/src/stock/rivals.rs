//! Finds out whether a copy of this node may have delivered a key. Its reply must be marked then.
//!
//! A second member rules that out. Without one, the node asks while that reply is being committed. For a pair of its own,
//! it asks its witnesses. Otherwise it asks the key's source, which has one session at a time, and with which a copy opens
//! one as soon as it starts.

use super::Stocks;
use super::check::Check;
use super::shared::Shared;
use crate::env::Env;
use crate::wire::StockId;
use crate::{KeyId, MILLISECOND, Micros};

/// Longer than a takeover at the other node, and short enough to leave a rekey its 200 ms.
const ANSWER_WITHIN: Micros = 100 * MILLISECOND;

/// A destination's, for one session.
pub(super) struct Rivals {
    pub check: Check,
    /// A copy may have had a session since the keys up to this one were bound.
    earlier_keys: KeyId,
}

impl Default for Rivals {
    fn default() -> Self {
        Self::open(KeyId::default())
    }
}

impl Rivals {
    pub fn open(earlier_keys: KeyId) -> Self {
        Self { check: Check::default(), earlier_keys }
    }

    fn may_have_had(&self, env: &Env, shared: &Shared, untagged: KeyId, since: Micros) -> Option<bool> {
        let (channel, liveness) = (&shared.channel, &shared.channel.liveness);
        if untagged <= self.earlier_keys {
            Some(true)
        } else if self.check.covers(env, since) {
            Some(false)
        } else {
            (!channel.is_open() || liveness.is_cut_off() || liveness.is_suspect(env.now)).then_some(true)
        }
    }
}

impl Stocks {
    /// Whether a copy may have delivered any of these keys by `since`. `None` while an answer is awaited.
    /// They must have been bound by this run, as their destination.
    pub fn may_be_delivered_by_copy(&mut self, env: &mut Env, ids: &[KeyId], since: Micros) -> Option<bool> {
        let mut is_awaited = false;
        for id in ids {
            match self.copy_may_have_had(env, *id, since) {
                Some(true) => return Some(true),
                verdict => is_awaited |= verdict.is_none(),
            }
        }
        match is_awaited {
            true => env.reached(since + ANSWER_WITHIN + env.slack).then_some(true),
            false => Some(false),
        }
    }

    fn copy_may_have_had(&mut self, env: &mut Env, id: KeyId, since: Micros) -> Option<bool> {
        let Some(stock) = StockId::holding(id, env.me()) else { return Some(true) };
        if stock.source == env.me() {
            return match env.tenure.confirm_since(since) {
                true => Some(self.common.serials.may_be_anothers(id.serial())),
                false => (!env.tenure.may_grant()).then_some(true),
            };
        }
        let Some(end) = self.table.get(stock) else { return Some(true) };
        let verdict = end.rivals.may_have_had(env, &end.shared, id.untagged(), since);
        if verdict.is_none() && end.rivals.check.is_due(env, since) {
            let end = self.table.activate(env, stock);
            end.rivals.check.ask(env, &mut end.shared, since);
            // Later calls do not wait for a source that has fallen silent.
            end.shared.channel.liveness.expect_answer(env.now, ANSWER_WITHIN + env.slack);
        }
        verdict
    }
}
