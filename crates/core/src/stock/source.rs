//! Serves `enc_keys` from a stock: cuts keys, binds them at both nodes, then replies.

use std::collections::VecDeque;

use super::Shared;
use super::supply::{Need, Supply};
use crate::desk::Asking;
use crate::journal::Fence;
use crate::ledger::Ending;
use crate::node::Site;
use crate::wire::{Binding, Cut, StockMessage};
use crate::{AlarmKind, AlarmSubject, KeyId, MILLISECOND, Micros, Refusal, SECOND};

/// How often an overdue answer is asked for again.
const NUDGE: Micros = 40 * MILLISECOND;
/// A destination is no longer held to be unreachable once nobody has asked for it in this long.
const SUSPICION_LASTS: Micros = 3 * SECOND;
const ALARM_LASTS: Micros = 5 * SECOND;

struct Bind {
    asking: Asking,
    ids: Vec<KeyId>,
    written: Fence,
}

#[derive(Default)]
pub(super) struct Source {
    pub supply: Supply,
    waiting: VecDeque<Asking>,
    binding: VecDeque<Bind>,
    /// The destination holds every key up to this one durably.
    confirmed: KeyId,
    /// Since when the destination has failed to answer, and until when that matters.
    suspect: Option<(Micros, Micros)>,
    next_nudge: Micros,
    alarms: Vec<(AlarmKind, Micros)>,
}

impl Source {
    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty() || !self.binding.is_empty()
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
        if self.waiting.len() + self.binding.len() >= crate::env::MAX_WAITING {
            return site.env.refuse(asking.id, Refusal::Overloaded);
        }
        if !shared.channel.is_open() {
            shared.channel.probe(&mut site.env);
        }
        self.supply.demand.asked(now, asking.request.count, asking.request.key_bytes);
        self.waiting.push_back(asking);
    }

    pub fn on_bound(&mut self, id: KeyId) {
        self.confirmed = self.confirmed.max(id);
    }

    /// The old session's stock is gone, so its unconfirmed binds start again with fresh key.
    pub fn open_session(&mut self, site: &mut Site) {
        self.supply.lots = Default::default();
        while let Some(bind) = self.binding.pop_back() {
            self.waiting.push_front(abort(site, bind));
        }
    }

    pub fn advance(&mut self, site: &mut Site, shared: &mut Shared, ready: bool) {
        self.review_suspicion(shared, site.env.now);
        self.reply_to_bound(site);
        self.refuse_overdue(site, shared);
        if ready {
            self.bind_waiting(site, shared);
        }
        shared.shipping.check_progress(site, !self.waiting.is_empty());
        if let Some(first) =
            self.waiting.front().filter(|first| site.witnesses.serials.has(first.request.count))
        {
            let add = |need: Need, asking: &Asking| Need {
                bytes: need
                    .bytes
                    .saturating_add(asking.request.count * asking.request.key_bytes)
                    .min(1 << 30),
                keys: need.keys + asking.request.count,
            };
            let picky = first.request.refuse_single_path;
            let mut outcome = self.supply.meet(site, shared, self.waiting.iter().fold(Need::default(), add));
            if picky && self.supply.only_one_path(site.env.now) {
                outcome = Err(Refusal::Shortage);
            }
            if ready {
                self.bind_waiting(site, shared);
            }
            if let Err(refusal) = outcome {
                self.refuse_unservable(site, shared, ready, refusal);
            }
        } else if ready && self.suspect.is_none() {
            self.supply.top_up(site, shared);
        }
        self.nudge(site, shared);
        let (now, destination) = (site.env.now, AlarmSubject::Node(shared.id.destination));
        for (kind, _) in self.alarms.extract_if(.., |(_, until)| now >= *until) {
            site.env.set_alarm(kind, destination, false);
        }
    }

    fn review_suspicion(&mut self, shared: &Shared, now: Micros) {
        self.suspect = self.suspect.filter(|&(since, until)| shared.last_sign() <= since && now < until);
    }

    /// Replies go out in the order of their IDs.
    fn reply_to_bound(&mut self, site: &mut Site) {
        let confirmed = self.confirmed;
        while let Some(bind) = self.binding.pop_front_if(|bind| {
            bind.ids.last().is_some_and(|last| *last <= confirmed)
                && site.env.journal.is_durable(bind.written)
        }) {
            bind.asking.acknowledge(site, &bind.ids);
        }
    }

    fn refuse_overdue(&mut self, site: &mut Site, shared: &Shared) {
        let mut overdue = Vec::new();
        while let Some(bind) = self.binding.pop_front_if(|bind| site.env.reached(bind.asking.deadline)) {
            let slow_disk = !site.env.journal.is_durable(bind.written);
            overdue.push((
                abort(site, bind),
                if slow_disk { Refusal::Overloaded } else { Refusal::PeerUnreachable },
            ));
        }
        while let Some(asking) = self.waiting.pop_front_if(|asking| site.env.reached(asking.deadline)) {
            let leased = site.witnesses.serials.has(asking.request.count);
            overdue.push((asking, if leased { Refusal::PeerUnreachable } else { Refusal::CatchingUp }));
        }
        for (asking, refusal) in overdue {
            if refusal == Refusal::PeerUnreachable && shared.last_sign() <= asking.arrived() {
                self.suspect = Some((site.env.now, site.env.now + SUSPICION_LASTS));
            }
            site.env.refuse(asking.id, refusal);
        }
    }

    fn bind_waiting(&mut self, site: &mut Site, shared: &mut Shared) {
        while let Some(asking) = self.waiting.pop_front() {
            if let Err(asking) = self.bind(site, shared, asking) {
                return self.waiting.push_front(asking);
            }
        }
    }

    /// No more key can be had, but what is here or on its way may do for some of the requests.
    fn refuse_unservable(&mut self, site: &mut Site, shared: &mut Shared, ready: bool, refusal: Refusal) {
        let mut expected = self.supply.expected(shared);
        for asking in std::mem::take(&mut self.waiting) {
            let bytes = asking.request.count * asking.request.key_bytes;
            let unserved =
                if ready && self.waiting.is_empty() { self.bind(site, shared, asking) } else { Err(asking) };
            let Err(asking) = unserved else {
                expected = expected.saturating_sub(bytes);
                continue;
            };
            if expected >= bytes
                && !(asking.request.refuse_single_path && self.supply.only_one_path(site.env.now))
            {
                expected -= bytes;
                self.waiting.push_back(asking);
            } else {
                site.env.refuse(asking.id, refusal);
                if refusal == Refusal::Shortage {
                    self.raise(site, shared, AlarmKind::Shortage);
                }
            }
        }
    }

    fn bind(&mut self, site: &mut Site, shared: &mut Shared, asking: Asking) -> Result<(), Asking> {
        let (request, now) = (&asking.request, site.env.now);
        let allow_single = !request.refuse_single_path && self.supply.only_one_path(now);
        if !site.witnesses.serials.has(request.count) {
            return Err(asking);
        }
        let Some(pieces) = self.supply.lots.cut_batch(request.count, request.key_bytes, allow_single) else {
            return Err(asking);
        };
        self.supply.demand.served(now, request.count * request.key_bytes);
        let mut keys = Vec::with_capacity(pieces.len());
        for piece in pieces {
            let key = shared.pool.working.take(&piece.spans).expect("lots name only key in the working pool");
            let id = asking.enter(site, key, piece.single_path, piece.paths);
            if piece.single_path {
                self.raise(site, shared, AlarmKind::SinglePath);
            }
            keys.push(Cut { id, spans: piece.spans, single_path: piece.single_path });
        }
        let ids = keys.iter().map(|cut| cut.id).collect();
        shared.send(StockMessage::Bind(Binding {
            master: request.master.clone(),
            slave: request.slave.clone(),
            keys,
        }));
        self.binding.push_back(Bind { asking, ids, written: site.env.journal.fence() });
        Ok(())
    }

    fn nudge(&mut self, site: &mut Site, shared: &mut Shared) {
        let oldest = self.binding.front().map(|bind| &bind.asking).or(self.waiting.front());
        let due = match oldest {
            Some(asking) => site.env.reached((asking.arrived() + NUDGE).max(self.next_nudge)),
            None => self.suspect.is_some() && site.env.now >= self.next_nudge + 4 * NUDGE,
        };
        if due {
            self.next_nudge = site.env.now + NUDGE;
            site.env.reached(self.next_nudge);
            shared.channel.probe(&mut site.env);
        }
    }

    fn raise(&mut self, site: &mut Site, shared: &Shared, kind: AlarmKind) {
        self.alarms.retain(|(raised, _)| *raised != kind);
        self.alarms.push((kind, site.env.now + ALARM_LASTS));
        site.env.set_alarm(kind, AlarmSubject::Node(shared.id.destination), true);
    }
}

fn abort(site: &mut Site, bind: Bind) -> Asking {
    bind.ids.iter().for_each(|id| site.ledger.finish(&mut site.env, *id, Ending::Aborted));
    bind.asking
}
