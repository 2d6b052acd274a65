//! The source's end of a stock: serves `enc_keys` from it, and keeps it supplied.

mod binding;
mod demand;
mod loan;
mod reach;
mod second_path;
mod slots;
mod supply;
mod top_up;

use std::collections::{BTreeMap, VecDeque};

use loan::Loan;
use reach::Reach;
use slots::Slots;
use supply::Supply;

use super::Shared;
use super::lots::{Lot, Lots};
use super::shipping::{Purpose, Shipment};
use crate::desk::{Asking, Slot};
use crate::env::{Env, MAX_WAITING};
use crate::journal::Fence;
use crate::ledger::UNISSUED_LIFETIME;
use crate::site::Site;
use crate::wire::StockId;
use crate::{
    AlarmKind, AlarmSubject, KeyId, MAX_KEYS_PER_REQUEST, MILLISECOND, Micros, Refusal, SECOND, StockStatus,
};

/// How often an overdue answer is asked for again.
const NUDGE: Micros = 40 * MILLISECOND;
const NUDGE_SUSPECT: Micros = 4 * NUDGE;
const ALARM_LASTS: Micros = 5 * SECOND;
/// Anyone can replay a `Hello`, so a peer with a session gets this long to show that it has lost nothing.
const SEED_DELAY: Micros = 250 * MILLISECOND;

pub(super) struct Source {
    supply: Supply,
    slots: Slots,
    reach: Reach,
    loan: Loan,
    waiting: VecDeque<Asking>,
    /// Until then no single-path key is bound ahead, since a pair that refuses them would discard it.
    picky_until: Micros,
    next_nudge: Micros,
    bind_paused_until: Option<Micros>,
    asked_for_secret_since: Option<Micros>,
    /// The alarms about this destination, and when each clears.
    alarms: BTreeMap<AlarmKind, Micros>,
}

impl Source {
    pub fn new(stock: StockId) -> Self {
        Self {
            supply: Supply::default(),
            slots: Slots::new(stock),
            reach: Reach::default(),
            loan: Loan::default(),
            waiting: VecDeque::new(),
            picky_until: 0,
            next_nudge: 0,
            bind_paused_until: None,
            asked_for_secret_since: None,
            alarms: BTreeMap::new(),
        }
    }

    pub fn status(&self, shared: &Shared, now: Micros) -> StockStatus {
        StockStatus {
            destination: shared.id.destination,
            grade: shared.id.grade,
            reserve_bytes: shared.pool.reserve_bytes(),
            working_bytes: shared.pool.working.bytes() + self.slots.bytes(),
            demand_bytes_per_s: self.supply.demand.per_second(now),
            paths: shared.shipping.last_paths.clone(),
        }
    }

    pub fn bound_bytes(&self) -> u64 {
        self.slots.bytes()
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty() || self.slots.is_binding() || self.bind_paused_until.is_some()
    }

    pub fn has_chores(&self) -> bool {
        self.reach.is_suspect() || !self.alarms.is_empty()
    }

    /// Whether key should be shipped on the strength of `status` calls alone.
    pub fn has_hint(&self, now: Micros) -> bool {
        self.supply.has_hint(now, self.slots.bytes())
    }

    pub fn hint(&mut self, env: &Env) {
        let topology = &env.config.topology;
        let rates = topology.neighbours(env.me()).iter().map(|&(_, link)| topology.links()[link].bytes_per_s);
        self.supply.demand.hint(env.now, rates.min().unwrap_or(0));
    }

    pub fn issue(&mut self, site: &mut Site, shared: &mut Shared, asking: Asking) {
        let now = site.env.now;
        self.reach.review(&shared.channel, now);
        if self.reach.is_suspect() {
            self.reach.suspect(now);
            return site.env.refuse(asking.id, Refusal::PeerUnreachable);
        }
        if self.waiting.len() >= MAX_WAITING {
            return site.env.refuse(asking.id, Refusal::Overloaded);
        }
        if !self.reach.is_answering(&shared.channel, now) {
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
        self.supply.lots = Lots::default();
        self.loan = Loan::default();
        self.discard_unissued(site);
    }

    pub fn discard_unissued(&mut self, site: &mut Site) {
        self.slots.discard_all(site);
    }

    pub fn expire(&mut self, site: &mut Site) {
        self.slots.expire(site);
    }

    pub fn on_disconnected(&mut self, now: Micros) {
        self.reach.on_disconnected(now);
    }

    pub fn on_declined(&mut self) {
        self.supply.declines += 1;
    }

    pub fn on_arrived(&mut self, env: &mut Env, shared: &mut Shared, shipment: Shipment) {
        let (span, lot) = (shipment.span(), shipment.lot());
        self.supply.declines = 0;
        shared.pool.working.insert(span, shipment.cargo.key);
        match shipment.cargo.purpose {
            Purpose::Reserve => shared.pool.shelve(env, &mut shared.channel, span, lot),
            _ => self.supply.lots.add(lot),
        }
    }

    pub fn on_granted(&mut self, lot: Lot) {
        self.supply.lots.add(lot);
    }

    pub fn on_bound(&mut self, slot: KeyId) {
        self.slots.on_bound(slot);
    }

    pub fn on_lent(&mut self, site: &mut Site, shared: &Shared, first: Option<u64>) {
        if self.loan == Loan::Asked {
            self.loan.on_lent(site, shared, first);
        }
    }

    /// `reconciled` means that this session has compared ledgers, so keys may be bound.
    pub fn advance(&mut self, site: &mut Site, shared: &mut Shared, reconciled: bool) {
        let now = site.env.now;
        self.reach.review(&shared.channel, now);
        self.slots.advance(site);
        if self.reach.is_answering(&shared.channel, now) {
            self.serve_waiting(site);
        }
        self.refuse_overdue(site, shared);
        shared.shipping.check_progress(site, !self.waiting.is_empty());
        if reconciled {
            self.loan.ask_if_needed(site, shared);
        }
        if self.loan == Loan::Refused && site.witnesses.are_overdue(now) && !has_serials(site, shared) {
            self.waiting.drain(..).for_each(|asking| site.env.refuse(asking.id, Refusal::CatchingUp));
        }
        // A session may need a first shipment, and a loan needs a session.
        if !self.waiting.is_empty() && (has_serials(site, shared) || !reconciled) {
            self.provide_for_waiting(site, shared, reconciled);
        }
        self.bind_paused_until.take_if(|until| site.env.reached(*until));
        if reconciled && !self.reach.is_suspect() {
            self.provide_ahead(site, shared);
        }
        self.nudge(site, shared);
        for (kind, _) in self.alarms.extract_if(.., |_, until| now >= *until) {
            site.env.set_alarm(kind, AlarmSubject::Node(shared.id.destination), false);
        }
        self.seed_if_asked(site, shared);
    }

    fn serve_waiting(&mut self, site: &mut Site) {
        for _ in 0..self.waiting.len() {
            let Some(asking) = self.waiting.pop_front() else { break };
            let (request, now) = (&asking.request, site.env.now);
            if asking.exceeds_quota(site) {
                site.env.refuse(asking.id, Refusal::Quota);
                continue;
            }
            let last = site.replies.last_slot(request);
            // Its slave has moved here, and every key bound for it would be discarded.
            if site.witnesses.serials.is_above_loan(request.slave_node, last.serial()) {
                site.env.refuse(asking.id, Refusal::CatchingUp);
                continue;
            }
            // A pair that mixes sizes or grades can overtake the keys that were bound ahead.
            if self.slots.is_overtaken(request.key_bytes, last) {
                self.supply.demand.stop_binding_ahead(now);
            }
            let wants_two_paths = request.refuse_single_path || self.supply.second_path.is_found();
            let unfit =
                |slot: &Slot| slot.id <= last || slot.is_stale(now) || (slot.single_path && wants_two_paths);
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
            let refusal = if site.env.journal.is_stalled(site.env.now) {
                Refusal::Overloaded
            } else if shared.channel.last_sign() <= asking.arrived() {
                self.reach.suspect(site.env.now);
                Refusal::PeerUnreachable
            } else if !has_serials(site, shared) {
                Refusal::CatchingUp
            } else if self.slots.is_binding() {
                // The destination answers, but has not stored the key.
                Refusal::Overloaded
            } else {
                Refusal::Shortage
            };
            self.refuse(site, &asking, refusal);
        }
    }

    fn refuse(&mut self, site: &mut Site, asking: &Asking, refusal: Refusal) {
        if refusal == Refusal::Shortage {
            self.raise(site, asking, AlarmKind::Shortage);
        }
        site.env.refuse(asking.id, refusal);
    }

    fn nudge(&mut self, site: &mut Site, shared: &mut Shared) {
        let due = match self.waiting.front() {
            Some(asking) => site.env.reached((asking.arrived() + NUDGE).max(self.next_nudge)),
            None => self.reach.is_suspect() && site.env.now >= self.next_nudge + NUDGE_SUSPECT,
        };
        if due {
            self.next_nudge = site.env.now + NUDGE;
            site.env.wake_at(self.next_nudge);
            shared.channel.probe(&mut site.env);
        }
    }

    /// A destination that has lost its secrets asks for one, so that it can get its keys back.
    fn seed_if_asked(&mut self, site: &mut Site, shared: &mut Shared) {
        let now = site.env.now;
        if !shared.is_asked_for_secret(now) {
            self.asked_for_secret_since = None;
            return;
        }
        let since = *self.asked_for_secret_since.get_or_insert(now);
        match shared.channel.is_open() && now < since + SEED_DELAY {
            true => shared.channel.probe(&mut site.env),
            false => self.supply.seed(site, shared),
        }
    }

    fn raise(&mut self, site: &mut Site, asking: &Asking, kind: AlarmKind) {
        self.alarms.insert(kind, site.env.now + ALARM_LASTS);
        site.env.set_alarm(kind, AlarmSubject::Node(asking.request.slave_node), true);
    }
}

fn has_serials(site: &Site, shared: &Shared) -> bool {
    site.witnesses.serials.has(shared.id.destination, MAX_KEYS_PER_REQUEST)
}
