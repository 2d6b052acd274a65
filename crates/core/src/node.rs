//! The node: passes each input to the part that handles it, and gathers what they decide.

use crate::desk::{Collections, Issuance, Replies};
use crate::env::Env;
use crate::journal::{self, Record};
use crate::ledger::{BoundKey, Ledger};
use crate::relay::{Relay, RelayEvent};
use crate::stock::Stocks;
use crate::wire::{ChannelId, Packet, StockId, WitnessMessage};
use crate::witness::{Notary, Witnesses};
use crate::{
    Batch, Config, DamagedRecord, Grade, Input, MILLISECOND, Micros, NodeId, NodeStatus, Now, Output,
    RecordKey, SECOND, Secret,
};

const TICK: Micros = 200 * MILLISECOND;
const EXPIRE_EVERY: Micros = SECOND;

/// The parts of a node that stocks and requests work on.
pub(crate) struct Site {
    pub env: Env,
    pub relay: Relay,
    pub ledger: Ledger,
    pub witnesses: Witnesses,
    pub replies: Replies,
}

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
        let mut env = Env::new(config, rng, now);
        let (relay, witnesses) = (Relay::new(&mut env), Witnesses::new(&mut env));
        let mut node = Self {
            site: Site { env, relay, ledger: Ledger::default(), witnesses, replies: Replies::default() },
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
            Input::Message { from, bytes } => self.on_message(from, &bytes),
            Input::Connected(peer) => {
                relay.link(peer).into_iter().for_each(|link| link.on_connection(env, true));
                stocks.on_connected(env, peer);
                witnesses.on_connected(env, peer);
                self.progress = true;
            }
            Input::Disconnected(peer) => {
                relay.link(peer).into_iter().for_each(|link| link.on_connection(env, false));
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
        let Self { site, stocks, .. } = self;
        self.issuance.advance(site, stocks);
        self.collections.advance(site, stocks);
        loop {
            site.relay.advance(&mut site.env);
            for event in std::mem::take(&mut site.relay.events) {
                match event {
                    RelayEvent::Declined(ticket) => {
                        stocks
                            .stir_shipper(ticket)
                            .into_iter()
                            .for_each(|stock| stock.on_declined(site, ticket));
                    }
                    RelayEvent::Landed(ticket, manifest, bytes) => {
                        if peer_in(manifest.stock, site.env.me()).is_some() {
                            stocks.stir(&mut site.env, manifest.stock).on_lane(
                                &mut site.env,
                                ticket,
                                manifest,
                                bytes,
                            );
                        }
                    }
                }
            }
            if !stocks.advance(site) {
                break;
            }
        }
        site.relay.links.values_mut().for_each(|link| link.flush(&mut site.env));
        if site.env.journal.awaits_witnesses() {
            // A new stamp joins the same commit as the erasure that it is to cover.
            site.witnesses.advance(&mut site.env);
        }
        if let Some(batch) = site.env.journal.take_batch(site.env.now) {
            site.env.counters.commits += 1;
            out.push(Output::Commit(batch));
        }
        for output in &site.env.out {
            if let Output::Reply(id, _) = output {
                self.issuance.on_reply(*id);
            }
        }
        out.append(&mut site.env.out);
    }

    /// Ends the run. Commit the batch after any that is outstanding: it holds the writes that
    /// nothing was waiting for, such as audit entries and erasures.
    pub fn stop(mut self) -> Batch {
        self.stocks.stir_where(|_, stock| {
            stock.discard_unissued(&mut self.site);
            false
        });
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
            ready: witnesses.serials.has(1),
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

    fn load(&mut self, record: Record, value: &[u8]) -> Option<()> {
        let Site { env, relay, ledger, witnesses, .. } = &mut self.site;
        let link_peer = match record {
            Record::Secrets(ChannelId::Link(ends)) | Record::Reserve(ChannelId::Link(ends), _) => {
                if ends.leader == env.me() { ends.follower } else { ends.leader }
            }
            Record::Intake { peer, .. } => peer,
            Record::Secrets(ChannelId::Stock(id)) | Record::Reserve(ChannelId::Stock(id), _) => {
                return self.stocks.stir(env, id).load(record, value);
            }
            Record::OwnNote => return journal::decode(value).map(|note| witnesses.load(note)),
            Record::WitnessNote(node) => {
                return journal::decode(value).map(|note| self.notary.load(node, note));
            }
            Record::Watermark(stock) => {
                return journal::decode(value).map(|id| ledger.load_watermark(stock, id));
            }
            Record::Key(id) => {
                let bound: BoundKey = journal::decode(value)?;
                if peer_in(bound.stock, env.me()).is_some() {
                    self.stocks.stir(env, bound.stock);
                }
                ledger.load(env, id, bound);
                return Some(());
            }
        };
        match relay.link(link_peer) {
            Some(link) => link.load(record, value)?,
            // The link was retired while this node was down.
            None => env.journal.delete(record),
        }
        Some(())
    }

    fn on_message(&mut self, from: NodeId, bytes: &[u8]) {
        let Self { site, stocks, .. } = self;
        let Site { env, relay, witnesses, .. } = site;
        let me = env.me();
        let is_link = |channel| channel == ChannelId::Link(crate::LinkEnds::new(me, from));
        match Packet::decode(bytes).map(|(packet, _)| packet) {
            Some(Packet::Sealed(envelope)) if is_link(envelope.channel) => {
                relay.on_envelope(env, from, envelope, bytes)
            }
            Some(Packet::Sealed(envelope)) if let Some(id) = stock_with(envelope.channel, me, from) => {
                stocks.stir(env, id).on_envelope(site, envelope, bytes);
            }
            Some(Packet::Hello(hello)) if is_link(hello.channel) => {
                relay.link(from).into_iter().for_each(|link| link.on_hello(env, &hello));
            }
            Some(Packet::Hello(hello)) if let Some(id) = stock_with(hello.channel, me, from) => {
                stocks.stir(env, id).on_hello(env, &hello);
            }
            Some(Packet::Seed(offer)) => {
                if let Some(link) = relay.link(from) {
                    link.on_seed(offer);
                }
            }
            Some(Packet::SeedRefused { diverged, .. }) => {
                relay.link(from).into_iter().for_each(|link| link.on_seed_refused(env, diverged));
            }
            Some(Packet::Reserved { ticket, levels }) => {
                stocks
                    .stir_shipper(ticket)
                    .into_iter()
                    .for_each(|stock| stock.on_reserved(site, ticket, &levels));
            }
            Some(Packet::Witness(message)) => {
                match message {
                    WitnessMessage::Ask { run } => self.notary.answer(env, from, run),
                    WitnessMessage::Record { run, note } => self.notary.record(env, from, run, note),
                    WitnessMessage::Answer { run, note, first_hand } => {
                        witnesses.on_answer(env, from, run, note, first_hand)
                    }
                    WitnessMessage::Recorded { run, note } => witnesses.on_recorded(env, from, run, note),
                }
                self.progress = true;
            }
            // No node sends this, so it was altered on the way.
            _ => relay.link(from).into_iter().for_each(|link| link.quarantine(env)),
        }
    }

    fn tick(&mut self) {
        let Self { site, stocks, .. } = self;
        self.next_tick = site.env.now + TICK;
        site.relay.links.values_mut().for_each(|link| link.tick(&mut site.env));
        site.witnesses.tick(&mut site.env);
        if site.env.now >= self.next_expiry {
            self.next_expiry = site.env.now + EXPIRE_EVERY;
            site.relay.links.values_mut().for_each(|link| link.expire(&mut site.env));
            site.ledger.expire(&mut site.env);
            stocks.expire(site);
            site.replies.expire(site.env.now);
            self.collections.expire(site.env.now);
        }
        stocks.stir_where(|_, stock| stock.tick(site));
    }

    fn review_waiting(&mut self) {
        let Site { env, relay, witnesses, .. } = &mut self.site;
        if witnesses.judge(env) {
            relay.links.values_mut().for_each(|link| link.discard_reserve(env));
            self.stocks.stir_where(|_, stock| {
                stock.discard_reserve(env);
                true
            });
        }
        witnesses.advance(env);
        self.notary.advance(env);
        relay.links.values_mut().for_each(|link| link.stirred |= link.is_waiting());
        self.stocks.stir_waiting();
    }
}

/// The other end of a stock that `me` shares with another node.
fn peer_in(stock: StockId, me: NodeId) -> Option<NodeId> {
    match (stock.source == me, stock.destination == me) {
        (true, false) => Some(stock.destination),
        (false, true) => Some(stock.source),
        _ => None,
    }
}

fn stock_with(channel: ChannelId, me: NodeId, peer: NodeId) -> Option<StockId> {
    match channel {
        ChannelId::Stock(stock) if peer_in(stock, me) == Some(peer) => Some(stock),
        _ => None,
    }
}
