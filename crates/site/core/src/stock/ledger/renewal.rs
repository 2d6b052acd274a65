//! Decides when the node goes on to its next [mask](crate::masks), which lets both machines erase those before the present one.
//!
//! No key is wrapped anew for that. It waits until the keys under earlier masks have ended, and until each
//! recovery node has stored the next.

use std::collections::BTreeMap;

use super::Ledger;
use crate::env::{Env, UNISSUED_LIFETIME};
use crate::masks::{Epoch, MaskName, epoch_of};
use crate::{AlarmKind, AlarmSubject, Micros, NodeId, SECOND};

/// How often, within the least length of an epoch, the keys are looked through.
const REVIEWS: u64 = 32;
/// An epoch is overdue once it has outlasted a key by so many times its least length.
const OVERDUE_AFTER: u64 = 4;

#[derive(Default)]
pub(crate) struct Renewal {
    /// The view's.
    pub epoch: Epoch,
    /// For the next view.
    pub wanted: Epoch,
    /// The last that each recovery node has stored.
    pub at_heirs: BTreeMap<NodeId, MaskName>,
    began_at: Micros,
    /// When a key was last seen that might need an earlier mask.
    needed_at: Micros,
    reviewed_at: Micros,
}

impl Renewal {
    pub fn on_view(&mut self, now: Micros, epoch: Epoch) {
        if epoch != self.epoch {
            *self = Self {
                epoch,
                wanted: epoch,
                at_heirs: std::mem::take(&mut self.at_heirs),
                began_at: now,
                needed_at: now,
                reviewed_at: now,
            };
        }
    }
}

impl Ledger {
    /// Whether none is known only by its deed, or only to a keeper.
    pub fn has_every_wrapped_key(&self) -> bool {
        self.reclaiming.is_done() && self.parked.wrapped().next().is_none()
    }

    /// Whether this recovery node could open a wrap that was made for it now.
    pub fn has_mask_at(&self, env: &Env, heir: NodeId) -> bool {
        let (Some(masks), Some(stored)) = (&env.config.own_mask, self.renewal.at_heirs.get(&heir)) else {
            return false;
        };
        let epoch = self.renewal.epoch.max(masks.first());
        [epoch.saturating_add(1), epoch].into_iter().any(|epoch| masks.at(epoch).0 == *stored)
    }

    fn do_heirs_have(&self, env: &Env, epoch: Epoch) -> bool {
        let name = env.config.own_mask.as_ref().map(|masks| masks.at(epoch).0);
        let mut heirs = env.config.moves.refuges.nodes_for(env.me());
        heirs.all(|heir| env.is_retired(heir) || self.renewal.at_heirs.get(&heir) == name.as_ref())
    }

    pub(super) fn review_masks(&mut self, env: &mut Env) {
        let Renewal { epoch, began_at, needed_at, reviewed_at, .. } = self.renewal;
        let least = env.config.limits.tuning.mask_s as Micros * SECOND;
        if env.now < reviewed_at + least / REVIEWS {
            return;
        }
        self.renewal.reviewed_at = env.now;
        let masks = env.config.own_mask.as_ref();
        let present = masks.map(|masks| masks.at(epoch).0);
        let is_own = |name| masks.is_some_and(|masks| masks.named(name).is_some());
        let is_needed = env.config.own_mask.is_none()
            || !self.has_every_wrapped_key()
            || self.has_wraps()
                && self
                    .own_keys(env, None)
                    .filter_map(|(_, held)| held.stored.wrap.as_ref()?.mask)
                    .any(|name| epoch_of(name) < epoch || Some(name) != present && !is_own(name));
        let next = epoch.saturating_add(1);
        if is_needed {
            (self.renewal.needed_at, self.renewal.wanted) = (env.now, epoch);
        } else if env.now >= needed_at.max(env.started_at) + least && self.do_heirs_have(env, next) {
            self.renewal.wanted = next;
        }
        let lifetime = env.config.limits.key_lifetime_s.saturating_mul(SECOND);
        let longest = lifetime.saturating_add(UNISSUED_LIFETIME + OVERDUE_AFTER * least);
        let is_overdue =
            env.config.own_mask.is_some() && env.now.saturating_sub(began_at.max(env.started_at)) > longest;
        env.set_alarm(AlarmKind::OldMask, AlarmSubject::Node(env.me()), is_overdue);
    }
}
