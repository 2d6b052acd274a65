//! One end of a key link: its session, its pools and its health.

mod balance;
mod intake;
mod outbound;

use intake::Intake;
use outbound::Outbound;

use crate::channel::{Channel, Received};
use crate::decay::Fading;
use crate::env::Env;
use crate::journal::{self, Record};
use crate::pool::Pool;
use crate::wire::{
    Beat, ChannelId, Envelope, Hello, LinkMessage, LinkReport, Message, Offer, RelayMessage, Reservation,
    Span, Ticket,
};
use crate::{AlarmKind, AlarmSubject, DeviceKey, LinkSpec, LinkStatus, MILLISECOND, Micros, SECOND, Secret};

const BEAT_EVERY: Micros = 500 * MILLISECOND;
/// A neighbour this silent is routed around. Nothing else depends on it.
const SUSPECT_AFTER: Micros = 1600 * MILLISECOND;
const DOWN_ALARM_AFTER: Micros = 3 * SECOND;
/// A frame that failed its tag is sent again and again at no cost in key, so the link comes back
/// this long after the last failure.
const QUARANTINE: Micros = 5 * SECOND;

/// What a link's messages hold for the rest of the node.
pub(crate) enum Incoming {
    Relay(RelayMessage),
    Gossip(Vec<LinkReport>),
    WantsGossip,
}

pub(crate) struct Link {
    pub spec: LinkSpec,
    /// Reports to pass to this neighbour with the next segment.
    pub gossip: Vec<LinkReport>,
    /// Something has happened that [`advance`](Self::advance) should look at.
    pub stirred: bool,
    channel: Channel,
    pool: Pool<()>,
    intake: Intake,
    outbound: Outbound,
    sending: Fading<5>,
    peer_beat: Beat,
    last_sent: Micros,
    next_gift: Micros,
    quarantined_until: Micros,
    disconnected: bool,
    intake_bytes: u64,
    sent_bytes: u64,
    received_bytes: u64,
}

impl Link {
    pub fn new(env: &mut Env, spec: LinkSpec) -> Self {
        Self {
            spec,
            gossip: Vec::new(),
            stirred: true,
            channel: Channel::new(env, ChannelId::Link(spec.ends)),
            pool: Pool::new(),
            intake: Intake::new(spec.ends, env.now),
            outbound: Outbound::default(),
            sending: Fading::default(),
            peer_beat: Beat::default(),
            next_gift: 0,
            last_sent: 0,
            quarantined_until: 0,
            disconnected: false,
            intake_bytes: 0,
            sent_bytes: 0,
            received_bytes: 0,
        }
    }

    pub fn load(&mut self, record: Record, value: &[u8]) -> Option<()> {
        match record {
            Record::Secrets(_) => self.channel.load(journal::decode(value)?),
            Record::Reserve(_, span) => self.pool.load(span, journal::decode(value)?)?,
            Record::Intake { slot, .. } => self.intake.load(slot, journal::decode(value)?),
            _ => return None,
        }
        Some(())
    }

    /// Erases everything stored for a link that has been retired.
    pub fn retire(mut self, env: &mut Env) {
        self.pool.trim(env, &mut self.channel, 0);
        self.intake.erase_records(env, self.channel.peer);
        env.journal.delete(Record::Secrets(self.channel.id));
        let subjects = [AlarmSubject::Link(self.spec.ends), AlarmSubject::Node(self.channel.peer)];
        let raised: Vec<_> =
            env.alarms.iter().filter(|alarm| subjects.contains(&alarm.about)).copied().collect();
        raised.into_iter().for_each(|alarm| env.set_alarm(alarm.kind, alarm.about, false));
    }

    pub fn leads(&self) -> bool {
        self.channel.leads
    }

    pub fn is_usable(&self, now: Micros) -> bool {
        self.pool.is_reconciled()
            && now < self.channel.heard + SUSPECT_AFTER
            && !self.disconnected
            && now >= self.quarantined_until
            && !self.peer_beat.quarantined
    }

    /// The key that is left for new shipments, in both directions together.
    pub fn level(&self, env: &Env) -> u32 {
        let locked = if self.leads() { !env.may_grant } else { self.peer_beat.reserve_locked };
        let held = match locked {
            true => self.pool.working.bytes().saturating_sub(self.pool.granting_bytes()),
            false => self.pool.working.bytes() + self.pool.reserve_bytes(),
        };
        let committed = u64::from(self.outbound.committed()) + u64::from(self.peer_beat.committed);
        u32::try_from(held.saturating_sub(committed)).unwrap_or(u32::MAX)
    }

    pub fn bridge(&self, now: Micros) -> u32 {
        self.intake.bridge(now, self.spec.bytes_per_s)
    }

    pub fn status(&self, now: Micros) -> LinkStatus {
        LinkStatus {
            peer: self.channel.peer,
            usable: self.is_usable(now),
            reserve_bytes: self.pool.reserve_bytes(),
            working_bytes: self.pool.working.bytes(),
            intake_bytes: self.intake_bytes,
            sent_bytes: self.sent_bytes,
            received_bytes: self.received_bytes,
        }
    }

    pub fn send(&mut self, message: RelayMessage) {
        self.channel.send(Message::Relay(message));
    }

    pub fn ask_for_gossip(&mut self) {
        self.channel.send(Message::Link(LinkMessage::AskGossip));
    }

    pub fn send_now(&mut self) {
        self.channel.send_now();
    }

    /// Sets pad aside, as soon as there is some. See [`next_settled`](Self::next_settled).
    pub fn reserve(&mut self, now: Micros, reservation: Reservation) {
        if reservation.bytes > self.outbound.spare() {
            self.channel.send_now();
        }
        self.outbound.park(now, reservation);
    }

    pub fn next_settled(&mut self, now: Micros) -> Option<(Reservation, bool)> {
        self.outbound.next_settled(now)
    }

    pub fn release(&mut self, ticket: Ticket) -> bool {
        self.outbound.release(ticket)
    }

    /// Encrypts under the pad held for `ticket`, or under spare pad if that hold has lapsed.
    pub fn encrypt(&mut self, now: Micros, ticket: Ticket, plain: &Secret) -> Option<(Vec<Span>, Vec<u8>)> {
        // A frame that holds no reservation is a new shipment, which an unusable link refuses.
        if !self.outbound.release(ticket) && !self.is_usable(now) {
            return None;
        }
        let spans = self.outbound.take(plain.len() as u32)?;
        let mut text = self.pool.working.take(&spans)?;
        text.xor(plain.expose());
        self.sending.add(now, plain.len() as u32);
        self.sent_bytes += plain.len() as u64;
        Some((spans, text.expose().to_vec()))
    }

    pub fn decrypt(&mut self, spans: &[Span], ciphertext: &[u8]) -> Option<Secret> {
        let mut text = self.pool.working.take(spans).filter(|pad| pad.len() == ciphertext.len())?;
        text.xor(ciphertext);
        self.received_bytes += ciphertext.len() as u64;
        Some(text)
    }

    pub fn discard_reserve(&mut self, env: &mut Env) {
        if self.leads() {
            self.pool.trim(env, &mut self.channel, 0);
        }
    }

    pub fn quarantine(&mut self, env: &mut Env) {
        if env.now >= self.quarantined_until {
            self.channel.send_now();
        }
        self.quarantined_until = env.now + QUARANTINE;
        env.set_alarm(AlarmKind::BadFrame, AlarmSubject::Link(self.spec.ends), true);
    }

    pub fn on_connection(&mut self, env: &mut Env, open: bool) {
        // Only a first failure probes, or each refused dial would cause the next at once.
        if open || !self.disconnected {
            self.channel.probe(env);
        }
        self.disconnected |= !open;
    }

    pub fn on_hello(&mut self, env: &mut Env, hello: &Hello) {
        self.channel.on_hello(env, hello);
        self.intake.on_hello(env.now);
    }

    pub fn on_seed(&mut self, offer: Offer) {
        if !self.leads() {
            self.intake.on_offer(offer, true);
        }
    }

    pub fn on_seed_refused(&mut self, env: &mut Env, diverged: bool) {
        if self.channel.needs_seed(env.now) {
            self.intake.on_refused(env, diverged);
        }
    }

    pub fn on_drawn(&mut self, env: &mut Env, keys: Vec<DeviceKey>, eavesdropping: bool) {
        self.intake.on_drawn(env, &self.channel, keys, eavesdropping);
    }

    pub fn on_fetched(&mut self, env: &mut Env, bytes: Option<Secret>) {
        self.intake.on_fetched(env, &mut self.channel, bytes);
    }

    pub fn on_envelope(&mut self, env: &mut Env, envelope: Envelope, sealed: &[u8]) -> Vec<Incoming> {
        match self.channel.on_envelope(env, envelope, sealed) {
            Received::Nothing => {}
            Received::Forged => self.quarantine(env),
            Received::Opened => {
                self.pool.open_session(&mut self.channel);
                self.intake.open_session(env.now);
                self.outbound = Outbound::default();
                self.peer_beat = Beat::default();
                self.ask_for_gossip();
            }
            Received::Messages(beat, messages) => {
                if let Some(beat) = beat {
                    self.peer_beat = beat;
                    self.disconnected = false;
                }
                return messages.into_iter().filter_map(|message| self.on_message(env, message)).collect();
            }
        }
        Vec::new()
    }

    fn on_message(&mut self, env: &mut Env, message: Message) -> Option<Incoming> {
        match message {
            Message::Relay(message) => return Some(Incoming::Relay(message)),
            Message::Link(LinkMessage::Gossip(reports)) => return Some(Incoming::Gossip(reports)),
            Message::Link(LinkMessage::AskGossip) => return Some(Incoming::WantsGossip),
            Message::Link(LinkMessage::Offer(offer)) if !self.leads() => self.intake.on_offer(offer, false),
            Message::Link(LinkMessage::Confirm { block, outcome }) => {
                let pad = self.intake.on_confirm(env, &mut self.channel, block, outcome);
                self.take_in(pad);
            }
            Message::Link(LinkMessage::Give(spans)) => {
                spans.into_iter().for_each(|span| self.outbound.add(span))
            }
            Message::Pool(message) => {
                for (span, ()) in self.pool.on_message(env, &self.channel, message) {
                    self.outbound.add(span);
                }
            }
            Message::Link(LinkMessage::Offer(_)) | Message::Stock(_) => {}
        }
        None
    }

    /// New pad is the leader's until it gives some away.
    fn take_in(&mut self, pad: Option<(Span, Secret)>) {
        if let Some((span, bytes)) = pad {
            self.intake_bytes += u64::from(span.len);
            self.pool.working.insert(span, bytes);
            if self.leads() {
                self.outbound.add(span);
            }
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.stirred = true;
        self.channel.tick(env.now);
        self.outbound.expire(env.now);
        if env.now >= self.last_sent + BEAT_EVERY {
            self.last_sent = env.now;
            match self.channel.is_open() {
                true => self.channel.send_now(),
                false => self.channel.probe(env),
            }
        }
        if self.leads() {
            let usable = self.is_usable(env.now);
            self.intake.tick(env, usable);
        }
        let silent = env.now >= self.channel.last_sign() + DOWN_ALARM_AFTER;
        env.set_alarm(AlarmKind::PeerDown, AlarmSubject::Node(self.channel.peer), silent);
        if self.quarantined_until > 0 && env.now >= self.quarantined_until {
            env.set_alarm(AlarmKind::BadFrame, AlarmSubject::Link(self.spec.ends), false);
        }
    }

    pub fn expire(&mut self, env: &mut Env) {
        self.pool.expire(env, &mut self.channel);
    }

    /// Whether a sync or a witness's answer could let this link move on.
    pub fn is_waiting(&self) -> bool {
        self.pool.is_waiting() || self.intake.is_waiting()
    }

    pub fn advance(&mut self, env: &mut Env) {
        let pad = self.intake.advance(env, &mut self.channel);
        self.take_in(pad);
        if self.pool.is_reconciled() {
            self.balance(env);
        }
        self.pool.advance(env, &mut self.channel);
        if self.leads() {
            let appetite = self.is_usable(env.now).then(|| self.appetite(env));
            self.intake.draw(env, &self.channel, appetite);
        }
    }

    pub fn flush(&mut self, env: &mut Env) {
        if self.channel.has_output() {
            if !self.gossip.is_empty() {
                self.channel.send(Message::Link(LinkMessage::Gossip(std::mem::take(&mut self.gossip))));
            }
            self.last_sent = env.now;
            let beat = Beat {
                committed: self.outbound.committed(),
                target: self.target(env.now),
                quarantined: env.now < self.quarantined_until,
                reserve_locked: !env.may_grant,
            };
            self.channel.flush(env, Some(beat));
        }
    }
}
