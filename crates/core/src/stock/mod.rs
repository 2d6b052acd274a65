//! One end of a stock: the end-to-end key kept between two nodes for one grade of service.

mod custody;
mod demand;
mod landing;
mod lots;
mod shipping;
mod slots;
mod source;
mod supply;
mod table;

use custody::Custody;
use landing::Landing;
use lots::Lot;
use shipping::{Purpose, Shipping};
use source::Source;
pub(crate) use table::Stocks;

use crate::channel::{Channel, Received};
use crate::desk::Asking;
use crate::env::Env;
use crate::journal::{self, Record};
use crate::ledger::{Listing, TagKey};
use crate::node::Site;
use crate::pool::Pool;
use crate::wire::{
    Binding, ChannelId, Cut, Envelope, Hello, Manifest, Message, PoolMessage, Receipt, Span, StockId,
    StockMessage, Ticket,
};
use crate::{AlarmKind, AlarmSubject, Micros, SECOND, Secret, StockStatus};

/// While issued keys are uncollected, a quiet peer is probed this often, in case it has lost them.
const KEEP_ALIVE: Micros = 2800 * crate::MILLISECOND;
/// The destination cannot tell which keys are issued, so it probes too, but less often.
const SLOW_KEEP_ALIVE: Micros = 8 * SECOND;
/// Anyone can replay a `Hello`, so a peer with a session gets this long to show that it has lost nothing.
const SEED_DELAY: Micros = 250 * crate::MILLISECOND;
const RECONNECT: Micros = SECOND / 2;
/// A stock that has been idle this long is dropped, with its key.
const IDLE_LIMIT: Micros = 3600 * SECOND;
const BAD_FRAME_ALARM: Micros = 5 * SECOND;

/// What every part of a stock works on.
struct Shared {
    id: StockId,
    channel: Channel,
    pool: Pool<Lot>,
    shipping: Shipping,
}

impl Shared {
    fn send(&mut self, message: StockMessage) {
        self.channel.send(Message::Stock(message));
    }

    fn binding(&self, keys: Vec<Cut>, tag_key: &TagKey) -> Option<Binding> {
        let secret = self.channel.secret_in_use()?;
        let hidden_tag_key = self.channel.mask(secret, keys.first()?.id.0.as_bytes(), tag_key.0)?;
        Some(Binding { secret, hidden_tag_key, keys })
    }

    fn tag_key(&self, binding: &Binding) -> Option<TagKey> {
        let first = binding.keys.first()?.id;
        self.channel.mask(binding.secret, first.0.as_bytes(), binding.hidden_tag_key).map(TagKey)
    }
}

pub(crate) struct Stock {
    shared: Shared,
    landing: Landing,
    custody: Custody,
    /// Only at the source.
    source: Option<Box<Source>>,
    next_keep_alive: Micros,
    asked_for_secret_since: Option<Micros>,
    bad_frame_until: Option<Micros>,
}

impl Stock {
    pub fn new(env: &mut Env, id: StockId) -> Self {
        let channel = Channel::new(env, ChannelId::Stock(id));
        Self {
            source: channel.leads.then(Box::default),
            shared: Shared { id, channel, pool: Pool::new(), shipping: Shipping::default() },
            landing: Landing::default(),
            custody: Custody::default(),
            next_keep_alive: 0,
            asked_for_secret_since: None,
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
        self.working_bytes() + self.shared.pool.reserve_bytes()
    }

    fn working_bytes(&self) -> u64 {
        self.shared.pool.working.bytes() + self.source.as_ref().map_or(0, |source| source.slots.bytes())
    }

    pub fn status(&self, now: Micros) -> Option<StockStatus> {
        Some(StockStatus {
            destination: self.shared.id.destination,
            grade: self.shared.id.grade,
            reserve_bytes: self.shared.pool.reserve_bytes(),
            working_bytes: self.working_bytes(),
            demand_bytes_per_s: self.source.as_ref()?.supply.demand.per_second(now),
            paths: self.shared.shipping.last_paths.clone(),
        })
    }

    pub fn issue(&mut self, site: &mut Site, asking: Asking) {
        if let Some(source) = &mut self.source {
            source.issue(site, &mut self.shared, asking);
        }
    }

    pub fn expect(&mut self, env: &mut Env) {
        let topology = &env.config.topology;
        let rates = topology.neighbours(env.me()).iter().map(|&(_, link)| topology.links()[link].bytes_per_s);
        let slowest = rates.min().unwrap_or(0);
        self.source.iter_mut().for_each(|source| source.supply.demand.hint(env.now, slowest));
        self.connect(env);
    }

    pub fn on_disconnected(&mut self, now: Micros) {
        self.source.iter_mut().for_each(|source| source.disconnected = Some(now));
    }

    /// Opens a session if there is none.
    pub fn connect(&mut self, env: &mut Env) {
        if !self.shared.channel.is_open() {
            self.shared.channel.probe(env);
        }
    }

    pub fn probe(&mut self, env: &mut Env) {
        self.shared.channel.probe(env);
    }

    /// The next run could not tell these keys from issued ones, and would keep them until they expire.
    pub fn discard_unissued(&mut self, site: &mut Site) {
        self.source.iter_mut().for_each(|source| source.slots.discard_all(site));
    }

    pub fn discard_reserve(&mut self, env: &mut Env) {
        if self.shared.channel.leads {
            self.shared.pool.trim(env, &mut self.shared.channel, 0);
        }
    }

    pub fn on_hello(&mut self, env: &mut Env, hello: &Hello) {
        self.shared.channel.on_hello(env, hello);
    }

    fn is_shipping(&self) -> bool {
        !self.shared.shipping.is_empty()
    }

    fn ships(&self, ticket: Ticket) -> bool {
        self.shared.shipping.has(ticket.block)
    }

    pub fn on_reserved(&mut self, site: &mut Site, ticket: Ticket, levels: &[u32]) {
        self.shared.shipping.on_reserved(site, &mut self.shared.channel, ticket, levels);
    }

    pub fn on_declined(&mut self, site: &mut Site, ticket: Ticket) {
        self.shared.shipping.on_declined(site, ticket);
        self.source.iter_mut().for_each(|source| source.supply.on_declined());
    }

    pub fn on_lane(&mut self, env: &mut Env, ticket: Ticket, manifest: Manifest, bytes: Secret) {
        if self.landing.on_lane(env, &mut self.shared.channel, (ticket, manifest), bytes).is_err() {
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
                self.source.iter_mut().for_each(|source| source.open_session(site));
                self.shared.pool.open_session(&mut self.shared.channel);
                self.custody = Custody::open(site, &mut self.shared);
            }
            Received::Messages(_, messages) => {
                messages.into_iter().for_each(|message| self.on_message(site, message))
            }
        }
    }

    fn on_message(&mut self, site: &mut Site, message: Message) {
        let shared = &mut self.shared;
        match (message, &mut self.source) {
            (Message::Pool(message), source) => {
                for (_, lot) in shared.pool.on_message(&mut site.env, &shared.channel, message) {
                    source.iter_mut().for_each(|source| source.supply.lots.add(lot.clone()));
                }
            }
            (Message::Stock(StockMessage::Arrived(span, receipt)), _) => self.on_arrived(site, span, receipt),
            (Message::Stock(StockMessage::Bind(binding)), None) => {
                self.custody.on_bind(site, shared, binding)
            }
            (Message::Stock(StockMessage::Bound(id)), Some(source)) => source.slots.on_bound(id),
            (Message::Stock(StockMessage::Finished(ids)), _) => self.custody.on_finished(site, shared, ids),
            (Message::Stock(StockMessage::Restore(binding)), _) => {
                self.custody.on_restore(site, shared, binding)
            }
            (Message::Stock(StockMessage::Ledger { held, missing, complete_to }), _) => {
                let part =
                    Listing { held: held.into_iter().collect(), missing: missing.into_iter().collect() };
                self.custody.on_ledger(site, shared, part, complete_to);
            }
            _ => {}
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
            return self.custody.on_restore_arrived(site, shared, &shipment, keys);
        }
        let Some(source) = &mut self.source else { return };
        let lot = shipment.lot();
        source.supply.on_arrived();
        shared.pool.working.insert(span, shipment.cargo.key);
        match shipment.cargo.purpose {
            Purpose::Reserve => shared.pool.shelve(&mut site.env, &mut shared.channel, span, lot),
            _ => source.supply.lots.add(lot),
        }
    }

    fn on_bad_frame(&mut self, env: &mut Env) {
        self.bad_frame_until = Some(env.now + BAD_FRAME_ALARM);
        env.set_alarm(AlarmKind::BadFrame, AlarmSubject::Node(self.shared.channel.peer), true);
    }

    /// Runs slow timers. Returns whether [`advance`](Self::advance) has anything to do.
    pub fn tick(&mut self, site: &mut Site) -> bool {
        let (shared, now) = (&mut self.shared, site.env.now);
        shared.channel.tick(now);
        let account = site.ledger.find_account(shared.id);
        let has_reports = account.is_some_and(|account| !account.to_report.is_empty());
        let patience =
            account.filter(|account| account.keys > 0).and_then(|account| match shared.channel.leads {
                _ if !shared.channel.is_open() || account.missing > 0 => Some(RECONNECT),
                true => (account.issued > 0).then_some(KEEP_ALIVE),
                false => Some(SLOW_KEEP_ALIVE),
            });
        if let Some(patience) = patience
            && (!shared.channel.is_open() || now >= shared.channel.heard + patience)
            && now >= self.next_keep_alive
        {
            self.next_keep_alive = now + patience.min(SECOND);
            shared.channel.probe(&mut site.env);
        }
        let is_hinted =
            |source: &Source| self.custody.reconciled && source.supply.has_hint(now, source.slots.bytes());
        let has_chores =
            self.source.as_deref().is_some_and(|source| source.has_chores() || is_hinted(source));
        if self.bad_frame_until.take_if(|until| now >= *until).is_some() {
            site.env.set_alarm(AlarmKind::BadFrame, AlarmSubject::Node(shared.channel.peer), false);
        }
        has_reports
            || shared.channel.has_output()
            || !shared.shipping.is_empty()
            || self.custody.has_chores()
            || has_chores
            || self.is_asked_for_secret(now)
    }

    /// Discards old key. Returns false if the stock itself has been idle for too long to keep.
    pub fn expire(&mut self, site: &mut Site) -> bool {
        self.source.iter_mut().for_each(|source| source.slots.expire(site));
        let (shared, env) = (&mut self.shared, &mut site.env);
        self.landing.expire(env.now);
        shared.pool.expire(env, &mut shared.channel);
        let holds_keys = site.ledger.find_account(shared.id).is_some_and(|account| account.keys > 0);
        let in_use = self.source.as_ref().is_some_and(|source| source.is_waiting() || source.has_chores());
        if holds_keys || in_use || env.now < shared.channel.last_sign() + IDLE_LIMIT {
            return true;
        }
        shared.pool.trim(env, &mut shared.channel, 0);
        env.journal.delete(Record::Secrets(shared.channel.id));
        site.ledger.account(shared.id).reconciled = false;
        false
    }

    fn is_asked_for_secret(&self, now: Micros) -> bool {
        self.shared.channel.needs_seed(now)
            && self.shared.channel.greeted.is_some_and(|at| now < at + KEEP_ALIVE)
    }

    /// Returns whether it must run again after the next sync, witness's answer or timer.
    pub fn advance(&mut self, site: &mut Site) -> bool {
        let now = site.env.now;
        self.asked_for_secret_since =
            self.is_asked_for_secret(now).then(|| self.asked_for_secret_since.unwrap_or(now));
        let shared = &mut self.shared;
        for (span, receipt, key) in self.landing.take_from(shared.channel.peer_run()).collect::<Vec<_>>() {
            // A second block of the same name is a relay's, and must not replace the first.
            if !shared.pool.holds(span.block) {
                shared.pool.working.insert(span, key);
                shared.send(StockMessage::Arrived(span, receipt));
            }
        }
        match &mut self.source {
            Some(source) => {
                source.advance(site, shared, self.custody.reconciled);
                match self.asked_for_secret_since {
                    Some(since) if shared.channel.is_open() && now < since + SEED_DELAY => {
                        shared.channel.probe(&mut site.env)
                    }
                    Some(_) => source.supply.seed(site, shared),
                    None => {}
                }
            }
            None => shared.shipping.check_progress(site, false),
        }
        shared.pool.advance(&site.env, &mut shared.channel);
        self.custody.advance(site, shared);
        shared.channel.flush(&mut site.env, None);
        shared.pool.is_waiting()
            || self.custody.is_waiting()
            || self.source.as_ref().is_some_and(|source| source.is_waiting())
    }
}
