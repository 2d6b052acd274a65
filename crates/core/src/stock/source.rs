//! Serves `enc_keys` from a stock.

use std::collections::{BTreeMap, VecDeque};

use super::Shared;
use super::slots::Slots;
use super::supply::{Need, Supply};
use crate::desk::{Asking, Slot};
use crate::env::MAX_WAITING;
use crate::journal::Fence;
use crate::ledger::UNISSUED_LIFETIME;
use crate::node::Site;
use crate::{AlarmKind, AlarmSubject, MILLISECOND, Micros, Refusal, SECOND};

/// How often an overdue answer is asked for again.
const NUDGE: Micros = 40 * MILLISECOND;
/// Keys are issued without asking the destination only if it has been heard this recently.
const TRUST_SILENCE: Micros = 3 * SECOND;
/// A destination is no longer held to be unreachable once nobody has asked for it in this long.
const SUSPICION_LASTS: Micros = 3 * SECOND;
const ALARM_LASTS: Micros = 5 * SECOND;
/// The most keys that are bound ahead, and the most in one message.
const MAX_AHEAD: u32 = 32_768;
const BIND_BATCH: u32 = 512;
/// Follows a whole batch, so that requests are not held up at either node while a large lot is bound.
const BIND_PAUSE: Micros = 3 * MILLISECOND;

#[derive(Default)]
pub(super) struct Source {
    pub supply: Supply,
    pub slots: Slots,
    waiting: VecDeque<Asking>,
    /// When the connection to the destination last broke.
    pub disconnected: Option<Micros>,
    /// Since when the destination has failed to answer, and until when that matters.
    suspect: Option<(Micros, Micros)>,
    /// Until then no single-path key is bound ahead, since a pair that refuses them would discard it.
    picky_until: Micros,
    next_nudge: Micros,
    bind_paused_until: Option<Micros>,
    alarms: Vec<(AlarmKind, Micros)>,
}

impl Source {
    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty() || self.slots.is_binding() || self.bind_paused_until.is_some()
    }

    pub fn has_chores(&self) -> bool {
        self.suspect.is_some() || !self.alarms.is_empty()
    }

    pub fn issue(&mut self, site: &mut Site, shared: &mut Shared, asking: Asking) {
        let now = site.env.now;
        self.review_suspicion(shared, now);
        if let Some((_, until)) = &mut self.suspect {
            *until = now + SUSPICION_LASTS;
            return site.env.refuse(asking.id, Refusal::PeerUnreachable);
        }
        if self.waiting.len() >= MAX_WAITING {
            return site.env.refuse(asking.id, Refusal::Overloaded);
        }
        if !self.is_answering(shared, now) {
            shared.channel.probe(&mut site.env);
        }
        self.supply.demand.asked(now, asking.request.count, asking.request.key_bytes);
        if asking.request.refuse_single_path {
            self.picky_until = now + UNISSUED_LIFETIME;
        }
        self.waiting.push_back(asking);
    }

    /// The old session's stock is gone at the other end, or in doubt there.
    pub fn open_session(&mut self, site: &mut Site) {
        self.supply.lots = Default::default();
        self.slots.discard_all(site);
    }

    /// `reconciled` means that this session has compared ledgers, so keys may be bound.
    pub fn advance(&mut self, site: &mut Site, shared: &mut Shared, reconciled: bool) {
        self.review_suspicion(shared, site.env.now);
        self.slots.advance(site);
        if self.is_answering(shared, site.env.now) {
            self.serve_waiting(site);
        }
        self.refuse_overdue(site, shared);
        shared.shipping.check_progress(site, !self.waiting.is_empty());
        if !self.waiting.is_empty() && site.witnesses.serials.has(crate::MAX_KEYS_PER_REQUEST) {
            self.provide_for_waiting(site, shared, reconciled);
        }
        self.bind_paused_until.take_if(|until| site.env.reached(*until));
        if reconciled && self.suspect.is_none() {
            self.provide_ahead(site, shared);
        }
        self.nudge(site, shared);
        let (now, destination) = (site.env.now, AlarmSubject::Node(shared.id.destination));
        for (kind, _) in self.alarms.extract_if(.., |(_, until)| now >= *until) {
            site.env.set_alarm(kind, destination, false);
        }
    }

    fn is_answering(&self, shared: &Shared, now: Micros) -> bool {
        let heard = shared.channel.heard;
        shared.channel.is_open()
            && now < heard + TRUST_SILENCE
            && self.disconnected.is_none_or(|at| heard > at)
    }

    fn review_suspicion(&mut self, shared: &Shared, now: Micros) {
        self.suspect =
            self.suspect.filter(|&(since, until)| shared.channel.last_sign() <= since && now < until);
    }

    fn serve_waiting(&mut self, site: &mut Site) {
        for _ in 0..self.waiting.len() {
            let Some(asking) = self.waiting.pop_front() else { break };
            let (request, now) = (&asking.request, site.env.now);
            if asking.exceeds_quota(site) {
                site.env.refuse(asking.id, Refusal::Quota);
                continue;
            }
            // A pair that mixes sizes or grades can overtake the keys that were bound ahead.
            let last = site.replies.last_slot(request);
            if self.slots.discard_while(site, request.key_bytes, |slot| slot.id <= last) > 0 {
                self.supply.demand.stop_binding_ahead(now);
            }
            let wants_two_paths = request.refuse_single_path || self.supply.has_two_paths();
            let unfit = |slot: &Slot| (slot.single_path && wants_two_paths) || slot.is_stale(now);
            let Some(slots) = self.slots.take(site, request.key_bytes, request.count, unfit) else {
                self.waiting.push_back(asking);
                continue;
            };
            if slots.iter().any(|slot| slot.single_path) {
                self.raise(site, &asking, AlarmKind::SinglePath);
            }
            self.supply.demand.served(now, asking.bytes());
            site.replies.issue(&mut site.env, &mut site.ledger, asking, slots, Fence::default());
        }
    }

    fn refuse_overdue(&mut self, site: &mut Site, shared: &Shared) {
        while let Some(asking) = self.waiting.pop_front_if(|asking| site.env.reached(asking.deadline)) {
            let refusal = if !site.witnesses.serials.has(crate::MAX_KEYS_PER_REQUEST) {
                Refusal::CatchingUp
            } else if site.env.journal.is_stalled(site.env.now) {
                Refusal::Overloaded
            } else {
                if shared.channel.last_sign() <= asking.arrived() {
                    self.suspect = Some((site.env.now, site.env.now + SUSPICION_LASTS));
                }
                Refusal::PeerUnreachable
            };
            site.env.refuse(asking.id, refusal);
        }
    }

    /// Binds keys for the waiting requests, orders what is lacking, and refuses those that
    /// nothing is coming for.
    fn provide_for_waiting(&mut self, site: &mut Site, shared: &mut Shared, reconciled: bool) {
        let mut unprovided = self.bind_for_waiting(site, shared, reconciled);
        let lacking = self.waiting.iter().zip(&unprovided).filter(|(_, keys)| **keys > 0);
        let need = lacking.fold(Need::default(), |need, (asking, keys)| Need {
            bytes: (need.bytes + keys * asking.request.key_bytes).min(1 << 30),
            keys: need.keys + keys,
        });
        if need.keys == 0 {
            return;
        }
        let outcome = self.supply.meet(site, shared, need, reconciled);
        let only_one_path = self.supply.only_one_path(site.env.now);
        if only_one_path {
            unprovided = self.bind_for_waiting(site, shared, reconciled);
        }
        let mut expected = self.supply.expected(shared);
        for (asking, keys) in std::mem::take(&mut self.waiting).into_iter().zip(unprovided) {
            let bytes = keys * asking.request.key_bytes;
            let refusal = match outcome {
                _ if keys > 0 && only_one_path && asking.request.refuse_single_path => Refusal::Shortage,
                Err(refusal) if bytes > expected => refusal,
                _ => {
                    expected = expected.saturating_sub(bytes);
                    self.waiting.push_back(asking);
                    continue;
                }
            };
            if refusal == Refusal::Shortage {
                self.raise(site, &asking, AlarmKind::Shortage);
            }
            site.env.refuse(asking.id, refusal);
        }
    }

    /// Returns, for each waiting request, how many of its keys could not be bound.
    fn bind_for_waiting(&mut self, site: &mut Site, shared: &mut Shared, reconciled: bool) -> Vec<u32> {
        let mut unclaimed = BTreeMap::new();
        let mut unprovided = Vec::with_capacity(self.waiting.len());
        for Asking { request, .. } in &self.waiting {
            let have =
                unclaimed.entry(request.key_bytes).or_insert_with(|| self.slots.count(request.key_bytes));
            let mut lacking = request.count.saturating_sub(*have);
            *have = have.saturating_sub(request.count);
            let allow_single = !request.refuse_single_path && self.supply.only_one_path(site.env.now);
            if lacking > 0
                && reconciled
                && site.witnesses.serials.has(lacking)
                && let Some(pieces) = self.supply.lots.cut_batch(lacking, request.key_bytes, allow_single)
            {
                self.slots.bind(site, shared, request.key_bytes, pieces);
                lacking = 0;
            }
            unprovided.push(lacking);
        }
        unprovided
    }

    /// While requests are all of one size, whole lots are bound as soon as they arrive.
    fn provide_ahead(&mut self, site: &mut Site, shared: &mut Shared) {
        let now = site.env.now;
        let key_bytes = self.supply.demand.last_key_bytes();
        if self.supply.demand.is_predictable(now)
            && self.bind_paused_until.is_none()
            && self.slots.count(key_bytes) + BIND_BATCH <= MAX_AHEAD
            && site.witnesses.serials.has(BIND_BATCH)
        {
            let allow_single = self.supply.only_one_path(now) && now >= self.picky_until;
            let next = || self.supply.lots.cut(key_bytes, allow_single);
            let pieces: Vec<_> = std::iter::from_fn(next).take(BIND_BATCH as usize).collect();
            if pieces.len() == BIND_BATCH as usize {
                self.bind_paused_until = Some(now + BIND_PAUSE);
                site.env.reached(now + BIND_PAUSE);
            }
            if !pieces.is_empty() {
                self.slots.bind(site, shared, key_bytes, pieces);
            }
        }
        self.supply.top_up(site, shared, key_bytes * self.slots.count(key_bytes));
    }

    fn nudge(&mut self, site: &mut Site, shared: &mut Shared) {
        let due = match self.waiting.front() {
            Some(asking) => site.env.reached((asking.arrived() + NUDGE).max(self.next_nudge)),
            None => self.suspect.is_some() && site.env.now >= self.next_nudge + 4 * NUDGE,
        };
        if due {
            self.next_nudge = site.env.now + NUDGE;
            site.env.reached(self.next_nudge);
            shared.channel.probe(&mut site.env);
        }
    }

    fn raise(&mut self, site: &mut Site, asking: &Asking, kind: AlarmKind) {
        self.alarms.retain(|(raised, _)| *raised != kind);
        self.alarms.push((kind, site.env.now + ALARM_LASTS));
        site.env.set_alarm(kind, AlarmSubject::Node(asking.request.slave_node), true);
    }
}
