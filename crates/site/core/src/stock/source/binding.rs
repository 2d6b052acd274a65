//! Turns stock into bound keys: for the requests that wait, and ahead of those to come.

use std::collections::BTreeMap;

use super::Source;
use super::supply::Need;
use crate::desk::Asking;
use crate::site::Site;
use crate::stock::Shared;
use crate::{MILLISECOND, Micros, Refusal};

/// The most keys that are bound ahead, and the most in one message.
const MAX_AHEAD: u32 = 32_768;
const BATCH: u32 = 512;
/// Follows a whole batch, so that requests are not held up at either node while a large lot is bound.
const PAUSE: Micros = 3 * MILLISECOND;
/// Keeps sums of bytes far from overflowing.
const MAX_NEED_BYTES: u32 = 1 << 30;

impl Source {
    /// Binds keys for the waiting requests, orders what is lacking, and refuses those that
    /// nothing is coming for.
    pub(super) fn provide_for_waiting(&mut self, site: &mut Site, shared: &mut Shared, reconciled: bool) {
        let mut lacking = self.bind_for_waiting(site, shared, reconciled);
        let mut need = Need::default();
        for (asking, keys) in self.waiting.iter().zip(&lacking) {
            need.bytes = (need.bytes + keys * asking.request.key_bytes).min(MAX_NEED_BYTES);
            need.keys += keys;
        }
        // Keys bound in a session that the destination has lost will never be confirmed.
        if need.keys == 0 && !shared.channel.needs_seed(site.env.now) {
            return;
        }
        let outcome = self.supply.meet(site, shared, need, reconciled);
        let only_one_path = self.supply.second_path.is_given_up(site.env.now);
        if only_one_path {
            lacking = self.bind_for_waiting(site, shared, reconciled);
        }
        let mut expected = self.supply.expected(site, shared);
        for (asking, keys) in std::mem::take(&mut self.waiting).into_iter().zip(lacking) {
            let bytes = keys * asking.request.key_bytes;
            let refusal = match outcome {
                _ if keys > 0 && only_one_path && asking.request.refuse_single_path => {
                    Some(Refusal::Shortage)
                }
                Err(Refusal::PeerUnreachable) if bytes > expected => {
                    self.reach.explain_no_path(&mut site.env, &mut shared.channel, asking.arrived())
                }
                Err(refusal) if bytes > expected => Some(refusal),
                _ => None,
            };
            match refusal {
                Some(refusal) => self.refuse(site, &asking, refusal),
                None => {
                    expected = expected.saturating_sub(bytes);
                    self.waiting.push_back(asking);
                }
            }
        }
    }

    /// While requests are all of one size, whole lots are bound as soon as they arrive.
    pub(super) fn provide_ahead(&mut self, site: &mut Site, shared: &mut Shared) {
        let now = site.env.now;
        let key_bytes = self.supply.demand.last_key_bytes();
        if self.supply.demand.is_predictable(now)
            && self.bind_paused_until.is_none()
            && self.slots.count(key_bytes) + BATCH <= MAX_AHEAD
            && site.witnesses.serials.has(shared.id.destination, BATCH)
        {
            let allow_single = self.supply.second_path.is_given_up(now) && now >= self.picky_until;
            let next = || self.supply.lots.cut(key_bytes, allow_single);
            let pieces: Vec<_> = std::iter::from_fn(next).take(BATCH as usize).collect();
            if pieces.len() == BATCH as usize {
                self.bind_paused_until = Some(now + PAUSE);
                site.env.wake_at(now + PAUSE);
            }
            if !pieces.is_empty() {
                self.slots.bind(site, shared, key_bytes, pieces);
            }
        }
        self.supply.top_up(site, shared, key_bytes * self.slots.count(key_bytes));
    }

    /// Returns, for each waiting request, how many of its keys could not be bound.
    fn bind_for_waiting(&mut self, site: &mut Site, shared: &mut Shared, reconciled: bool) -> Vec<u32> {
        let only_one_path = self.supply.second_path.is_given_up(site.env.now);
        let mut unclaimed_by_size = BTreeMap::new();
        let provide = |Asking { request, .. }: &Asking| {
            let unclaimed = unclaimed_by_size
                .entry(request.key_bytes)
                .or_insert_with(|| self.slots.count(request.key_bytes));
            let lacking = request.count.saturating_sub(*unclaimed);
            *unclaimed = unclaimed.saturating_sub(request.count);
            let allow_single = only_one_path && !request.refuse_single_path;
            if lacking > 0
                && reconciled
                && site.witnesses.serials.has(shared.id.destination, lacking)
                && let Some(pieces) = self.supply.lots.cut_batch(lacking, request.key_bytes, allow_single)
            {
                self.slots.bind(site, shared, request.key_bytes, pieces);
                return 0;
            }
            lacking
        };
        self.waiting.iter().map(provide).collect()
    }
}
