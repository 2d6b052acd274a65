//! One end of a stock: the end-to-end key kept between two nodes for one grade of service.
//!
//! The [`source`] orders key, which leaves by [`shipping`] and arrives by [`landing`]. The source
//! then cuts its [`lots`] into keys, and [`custody`] keeps both nodes' copies of those in step.

mod block;
mod custody;
mod keep_alive;
mod landing;
mod lots;
mod restoring;
mod shared;
mod shipping;
mod source;
mod table;

use custody::Custody;
use keep_alive::KeepAlive;
use landing::Landing;
use shared::Shared;
use shipping::Purpose;
use source::Source;
pub(crate) use table::Stocks;

use crate::channel::Received;
use crate::desk::Asking;
use crate::env::Env;
use crate::journal::{self, Record};
use crate::site::Site;
use crate::wire::{
    Envelope, Hello, Manifest, Message, PoolMessage, Receipt, Span, StockId, StockMessage, Ticket,
};
use crate::{AlarmKind, AlarmSubject, Micros, SECOND, Secret, StockStatus};

/// A stock that has been idle this long is dropped, with its key.
const IDLE_LIMIT: Micros = 3600 * SECOND;
const BAD_FRAME_ALARM: Micros = 5 * SECOND;

pub(crate) struct Stock {
    shared: Shared,
    landing: Landing,
    custody: Custody,
    /// Only at the source.
    source: Option<Box<Source>>,
    keep_alive: KeepAlive,
    bad_frame_until: Option<Micros>,
}

impl Stock {
    pub fn new(env: &mut Env, id: StockId) -> Self {
        Self {
            source: (id.source == env.me()).then(|| Box::new(Source::new(id))),
            shared: Shared::new(env, id),
            landing: Landing::default(),
            custody: Custody::default(),
            keep_alive: KeepAlive::default(),
            bad_frame_until: None,
        }
    }

    pub fn load(&mut self, record: Record, value: &[u8]) -> Option<()> {
        match record {
            Record::Secrets(_) => self.shared.channel.load(journal::decode(value)?),
            Record::Reserve(_, span) => self.shared.pool.load(span, journal::decode(value)?)?,
            _ => return None,
        }
        Some(())
    }

    pub fn bytes(&self) -> u64 {
        let bound = self.source.as_ref().map_or(0, |source| source.bound_bytes());
        self.shared.pool.reserve_bytes() + self.shared.pool.working.bytes() + bound
    }

    pub fn status(&self, now: Micros) -> Option<StockStatus> {
        self.source.as_ref().map(|source| source.status(&self.shared, now))
    }

    pub fn issue(&mut self, site: &mut Site, asking: Asking) {
        if let Some(source) = &mut self.source {
            source.issue(site, &mut self.shared, asking);
        }
    }

    /// A request is likely to follow.
    pub fn expect(&mut self, env: &mut Env) {
        if let Some(source) = &mut self.source {
            source.hint(env);
        }
        self.connect(env);
    }

    /// Opens a session if there is none.
    pub fn connect(&mut self, env: &mut Env) {
        if !self.shared.channel.is_open() {
            self.probe(env);
        }
    }

    pub fn on_hello(&mut self, env: &mut Env, hello: &Hello) {
        self.shared.channel.on_hello(env, hello);
    }

    pub fn on_reserved(&mut self, site: &mut Site, ticket: Ticket, levels: &[u32]) {
        self.shared.shipping.on_reserved(site, &mut self.shared.channel, ticket, levels);
    }

    pub fn on_declined(&mut self, site: &mut Site, ticket: Ticket) {
        self.shared.shipping.on_declined(site, ticket);
        if let Some(source) = &mut self.source {
            source.on_declined();
        }
    }

    pub fn on_lane(&mut self, env: &mut Env, ticket: Ticket, manifest: Manifest, bytes: Secret) {
        if self.landing.on_lane(env, &mut self.shared.channel, ticket, manifest, bytes).is_err() {
            self.on_bad_frame(env);
        }
    }

    pub fn on_envelope(&mut self, site: &mut Site, envelope: Envelope, sealed: &[u8]) {
        let was_open = self.shared.channel.is_open();
        match self.shared.channel.on_envelope(&mut site.env, envelope, sealed) {
            Received::Nothing => {}
            Received::Forged => self.on_bad_frame(&mut site.env),
            Received::Opened => {
                if was_open {
                    self.shared.shipping.stall_launched();
                }
                if let Some(source) = &mut self.source {
                    source.open_session(site);
                }
                self.shared.pool.open_session(&mut self.shared.channel);
                self.custody = Custody::open(site, &mut self.shared);
            }
            Received::Messages(_, messages) => {
                for message in messages {
                    match message {
                        Message::Pool(message) => self.on_pool_message(&mut site.env, message),
                        Message::Stock(message) => self.on_stock_message(site, message),
                        Message::Link(_) | Message::Relay(_) => {}
                    }
                }
            }
        }
    }

    fn on_pool_message(&mut self, env: &mut Env, message: PoolMessage) {
        let granted = self.shared.pool.on_message(env, &self.shared.channel, message);
        if let Some(source) = &mut self.source {
            granted.into_iter().for_each(|(_, lot)| source.on_granted(lot));
        }
    }

    fn on_stock_message(&mut self, site: &mut Site, message: StockMessage) {
        let Self { shared, custody, .. } = self;
        match (message, &mut self.source) {
            (StockMessage::Arrived(span, receipt), _) => self.on_arrived(site, span, receipt),
            (StockMessage::Bind(binding), None) => custody.on_bind(site, shared, binding),
            (StockMessage::Bound(slot), Some(source)) => source.on_bound(slot),
            (StockMessage::Finished(slots), _) => custody.on_finished(site, shared, slots),
            (StockMessage::Restore(binding), _) => custody.on_restore(site, shared, binding),
            (StockMessage::Ledger { held, missing, complete_to }, _) => {
                custody.on_ledger(site, shared, held, missing, complete_to)
            }
            (StockMessage::Borrow, None) => custody.on_borrow(site, shared),
            (StockMessage::Lent(first), Some(source)) => source.on_lent(site, shared, first),
            // These are for the other end.
            (StockMessage::Bind(_) | StockMessage::Borrow, Some(_))
            | (StockMessage::Bound(_) | StockMessage::Lent(_), None) => {}
        }
    }

    fn on_arrived(&mut self, site: &mut Site, span: Span, receipt: Receipt) {
        let shared = &mut self.shared;
        let Some(shipment) = shared.shipping.on_arrived(site, span, receipt) else {
            shared.channel.send(Message::Pool(PoolMessage::Discard(vec![span])));
            if shared.shipping.has(span.block) {
                self.on_bad_frame(&mut site.env);
            }
            return;
        };
        shared.channel.adopt_secret(shipment.block);
        if let Purpose::Restore(keys) = &shipment.cargo.purpose {
            self.custody.restoring.on_arrived(site, shared, &shipment, keys);
        } else if let Some(source) = &mut self.source {
            source.on_arrived(&mut site.env, shared, shipment);
        }
    }

    fn on_bad_frame(&mut self, env: &mut Env) {
        self.bad_frame_until = Some(env.now + BAD_FRAME_ALARM);
        env.set_alarm(AlarmKind::BadFrame, AlarmSubject::Node(self.shared.channel.peer), true);
    }

    fn on_disconnected(&mut self, now: Micros) {
        if let Some(source) = &mut self.source {
            source.on_disconnected(now);
        }
    }

    fn probe(&mut self, env: &mut Env) {
        self.shared.channel.probe(env);
    }

    /// The next run could not tell these keys from issued ones, and would keep them until they expire.
    fn discard_unissued(&mut self, site: &mut Site) {
        if let Some(source) = &mut self.source {
            source.discard_unissued(site);
        }
    }

    fn discard_reserve(&mut self, env: &mut Env) {
        if self.shared.channel.leads {
            self.shared.pool.trim(env, &mut self.shared.channel, 0);
        }
    }

    fn is_shipping(&self) -> bool {
        !self.shared.shipping.is_empty()
    }

    fn ships(&self, ticket: Ticket) -> bool {
        self.shared.shipping.has(ticket.block)
    }

    /// Whether it must run again after the next sync, witness's answer or timer.
    fn is_waiting(&self) -> bool {
        self.shared.pool.is_waiting()
            || self.custody.is_waiting()
            || self.source.as_ref().is_some_and(|source| source.is_waiting())
    }

    /// Runs slow timers. Returns whether [`advance`](Self::advance) has anything to do.
    fn tick(&mut self, site: &mut Site) -> bool {
        let (shared, now) = (&mut self.shared, site.env.now);
        shared.channel.tick(now);
        let account = site.ledger.find_account(shared.id);
        if let Some(account) = account {
            self.keep_alive.tick(&mut site.env, &mut shared.channel, account);
        }
        if self.bad_frame_until.take_if(|until| now >= *until).is_some() {
            site.env.set_alarm(AlarmKind::BadFrame, AlarmSubject::Node(shared.channel.peer), false);
        }
        let has_work =
            |source: &Source| source.has_chores() || (self.custody.reconciled && source.has_hint(now));
        account.is_some_and(|account| !account.to_report.is_empty())
            || shared.channel.has_output()
            || shared.is_asked_for_secret(now)
            || !shared.shipping.is_empty()
            || self.custody.has_chores()
            || self.source.as_deref().is_some_and(has_work)
    }

    /// Discards old key. Returns false if the stock itself has been idle for too long to keep.
    fn expire(&mut self, site: &mut Site) -> bool {
        if let Some(source) = &mut self.source {
            source.expire(site);
        }
        let (shared, env) = (&mut self.shared, &mut site.env);
        self.landing.expire(env.now);
        shared.pool.expire(env, &mut shared.channel);
        let in_use = self.source.as_ref().is_some_and(|source| source.is_waiting() || source.has_chores());
        if in_use || env.now < shared.channel.last_sign() + IDLE_LIMIT || site.ledger.holds_keys(shared.id) {
            return true;
        }
        shared.pool.trim(env, &mut shared.channel, 0);
        env.journal.delete(Record::Secrets(shared.channel.id));
        site.ledger.account(shared.id).reconciled = false;
        false
    }

    fn advance(&mut self, site: &mut Site) {
        let shared = &mut self.shared;
        for block in self.landing.take_from(shared.channel.peer_run()) {
            let (span, key) = block.key();
            // A second block of the same name is a relay's, and must not replace the first, whichever
            // end shipped that.
            if !shared.pool.holds(span.block) && !shared.shipping.has(span.block) {
                shared.pool.working.insert(span, key);
                shared.send(StockMessage::Arrived(span, block.receipt()));
            }
        }
        match &mut self.source {
            Some(source) => source.advance(site, shared, self.custody.reconciled),
            None => shared.shipping.check_progress(site, false),
        }
        shared.pool.advance(&site.env, &mut shared.channel);
        self.custody.advance(site, shared);
        shared.channel.flush(&mut site.env, None);
    }
}
