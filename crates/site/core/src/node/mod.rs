//! The node: passes each input to the part that handles it, and gathers what they decide.

mod load;
mod packets;

use crate::desk::{Collections, Issuance};
use crate::env::Env;
use crate::journal;
use crate::relay::RelayEvent;
use crate::site::Site;
use crate::stock::Stocks;
use crate::wire::StockId;
use crate::witness::Notary;
use crate::{
    Batch, Config, DamagedRecord, Grade, Input, MILLISECOND, Micros, NodeId, NodeStatus, Now, Output,
    RecordKey, SECOND, Secret,
};

const TICK: Micros = 200 * MILLISECOND;
const EXPIRE_EVERY: Micros = SECOND;

pub struct Node {
    site: Site,
    stocks: Stocks,
    notary: Notary,
    issuance: Issuance,
    collections: Collections,
    next_tick: Micros,
    next_expiry: Micros,
    /// A sync has finished or a witness has spoken, so whatever waits for those should look again.
    progress: bool,
}

impl Node {
    /// Starts from every record in the store. `rng` supplies end-to-end key.
    pub fn new(
        config: Config,
        stored: Vec<(RecordKey, Secret)>,
        rng: Box<dyn rand::CryptoRng + Send>,
        now: Now,
    ) -> Result<Self, DamagedRecord> {
        let mut node = Self {
            site: Site::new(Env::new(config, rng, now)),
            stocks: Stocks::default(),
            notary: Notary::default(),
            issuance: Issuance::default(),
            collections: Collections::default(),
            next_tick: now.micros,
            next_expiry: now.micros,
            progress: true,
        };
        for (key, value) in stored {
            journal::decode(&key)
                .and_then(|record| node.load(record, value.expose()))
                .ok_or(DamagedRecord(key))?;
        }
        Ok(node)
    }

    /// Takes one input. Call [`poll`](Self::poll) after one or several.
    pub fn handle(&mut self, now: Now, input: Input) {
        self.set_time(now);
        let Self { site, stocks, .. } = self;
        let Site { env, relay, witnesses, .. } = site;
        match input {
            Input::Message { from, bytes } => self.on_packet(from, &bytes),
            Input::Connected(peer) => {
                if let Some(link) = relay.link(peer) {
                    link.on_connection(env, true);
                }
                stocks.on_connected(env, peer);
                witnesses.on_connected(env, peer);
                self.progress = true;
            }
            Input::Disconnected(peer) => {
                if let Some(link) = relay.link(peer) {
                    link.on_connection(env, false);
                }
                stocks.on_disconnected(env.now, peer);
            }
            Input::Synced => {
                env.journal.synced();
                self.progress = true;
            }
            Input::Drawn { peer, keys, eavesdropping } => {
                if let Some(link) = relay.link(peer) {
                    link.on_drawn(env, keys, eavesdropping);
                }
            }
            Input::Fetched { peer, bytes } => {
                if let Some(link) = relay.link(peer) {
                    link.on_fetched(env, bytes);
                }
            }
            Input::Issue(id, request) => self.issuance.submit(env.now, id, request),
            Input::Collect(id, request) => self.collections.submit(site, stocks, id, request),
            Input::Replied { request, completed } => self.collections.on_replied(site, request, completed),
            Input::Expect { node, grade } if node != env.me() => {
                stocks.stir(env, StockId { source: env.me(), destination: node, grade }).expect(env);
            }
            Input::Expect { .. } => {}
            Input::Reconfigure(config) => {
                assert_eq!(config.id, env.me(), "a node keeps its number");
                env.config = config;
                relay.reconfigure(env);
            }
        }
    }

    /// Runs due timers and appends everything that there is to do.
    pub fn poll(&mut self, now: Now, out: &mut Vec<Output>) {
        self.set_time(now);
        let timer = self.site.env.now >= self.wake_at();
        if timer {
            self.site.env.wake = Micros::MAX;
        }
        if self.site.env.now >= self.next_tick {
            self.tick();
        }
        if std::mem::take(&mut self.progress) || timer {
            self.review_waiting();
        }
        self.issuance.advance(&mut self.site, &mut self.stocks);
        self.collections.advance(&mut self.site, &mut self.stocks);
        self.move_key();
        self.commit(out);
        for output in self.site.env.out.drain(..) {
            if let Output::Reply(id, _) = output {
                self.issuance.on_reply(id);
            }
            out.push(output);
        }
    }

    /// Ends the run. Commit the batch after any that is outstanding: it holds the writes that
    /// nothing was waiting for, such as audit entries and erasures.
    pub fn stop(mut self) -> Batch {
        self.stocks.discard_unissued(&mut self.site);
        self.site.env.journal.into_batch()
    }

    /// When to call [`poll`](Self::poll) again if no input comes first.
    pub fn wake_at(&self) -> Micros {
        self.next_tick.min(self.site.env.wake)
    }

    /// Bytes of key in stock for a destination, for ETSI `status`.
    pub fn stock_bytes(&self, destination: NodeId, grade: Grade) -> u64 {
        self.stocks
            .get(StockId { source: self.site.env.me(), destination, grade })
            .map_or(0, |stock| stock.bytes())
    }

    pub fn status(&self) -> NodeStatus {
        let Site { env, relay, ledger, witnesses, .. } = &self.site;
        NodeStatus {
            ready: witnesses.serials.is_leased(),
            links: relay.links.values().map(|link| link.status(env.now)).collect(),
            stocks: self.stocks.iter().filter_map(|stock| stock.status(env.now)).collect(),
            alarms: env.alarms.iter().copied().collect(),
            uncollected_keys: ledger.uncollected(),
            counters: env.counters.clone(),
        }
    }

    fn set_time(&mut self, now: Now) {
        self.site.env.now = self.site.env.now.max(now.micros);
        self.site.env.unix_ms = now.unix_ms;
    }

    /// Runs the links and the stocks in turn, until neither has more for the other.
    fn move_key(&mut self) {
        loop {
            self.site.relay.advance(&mut self.site.env);
            for event in std::mem::take(&mut self.site.relay.events) {
                self.on_relay_event(event);
            }
            if !self.stocks.advance(&mut self.site) {
                break;
            }
        }
        for link in self.site.relay.links.values_mut() {
            link.flush(&mut self.site.env);
        }
    }

    fn on_relay_event(&mut self, event: RelayEvent) {
        let Self { site, stocks, .. } = self;
        match event {
            RelayEvent::Declined(ticket) => {
                if let Some(stock) = stocks.stir_shipper(ticket) {
                    stock.on_declined(site, ticket);
                }
            }
            RelayEvent::Landed(ticket, manifest, bytes) => {
                let env = &mut site.env;
                if manifest.stock.peer_of(env.me()).is_some() {
                    stocks.stir(env, manifest.stock).on_lane(env, ticket, manifest, bytes);
                }
            }
        }
    }

    fn commit(&mut self, out: &mut Vec<Output>) {
        let Site { env, witnesses, .. } = &mut self.site;
        if env.journal.awaits_witnesses() {
            // A new stamp joins the same commit as the erasure that it is to cover.
            witnesses.advance(env);
        }
        if let Some(batch) = env.journal.take_batch(env.now) {
            env.counters.commits += 1;
            out.push(Output::Commit(batch));
        }
    }

    fn tick(&mut self) {
        let Self { site, stocks, .. } = self;
        self.next_tick = site.env.now + TICK;
        site.relay.links.values_mut().for_each(|link| link.tick(&mut site.env));
        site.witnesses.tick(&mut site.env);
        self.collections.tick(site);
        if site.env.now >= self.next_expiry {
            self.next_expiry = site.env.now + EXPIRE_EVERY;
            site.relay.links.values_mut().for_each(|link| link.expire(&mut site.env));
            site.ledger.expire(&mut site.env);
            stocks.expire(site);
            site.replies.expire(site.env.now);
        }
        stocks.tick(site);
    }

    fn review_waiting(&mut self) {
        let Site { env, relay, witnesses, .. } = &mut self.site;
        if witnesses.judge(env) {
            relay.links.values_mut().for_each(|link| link.discard_reserve(env));
            self.stocks.discard_reserves(env);
        }
        witnesses.advance(env);
        self.notary.advance(env);
        relay.links.values_mut().for_each(|link| link.stirred |= link.is_waiting());
        self.stocks.stir_waiting();
    }
}
