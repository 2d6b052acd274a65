//! Takes blocks of key from a link's device, and confirms that both ends got the same.
//!
//! The leader draws a block, records it as spent and offers it. The follower fetches the same keys,
//! compares the digest, records them too and confirms. One block is under way at a time.

use super::block::{Block, HEADER_BYTES, Kind, Pad};
use super::cadence::Cadence;
use super::devices::Devices;
use super::spent::SpentKeys;
use crate::channel::Channel;
use crate::env::Env;
use crate::journal::Pending;
use crate::policy::pools::Appetite;
use crate::wire::{BlockId, Confirmation, HMAC_SECRET_BYTES, LinkMessage, Message, Offer, Packet, RunId};
use crate::{
    AlarmKind, AlarmSubject, DeviceKey, DeviceState, LinkEnds, MILLISECOND, Micros, Output, SECOND, Secret,
};

const SECRET_LIFETIME: Micros = 600 * SECOND;
const SEED_BYTES: u32 = 2 * HMAC_SECRET_BYTES;
/// Anyone can forge the `Hello` that earns a seed, so seeds are this far apart.
const SEED_RETRY: Micros = SECOND;
/// A follower whose device is slow would have each seed replaced before it had fetched it. So after
/// this many that go unanswered the gap doubles with each, up to the limit.
const PROMPT_SEEDS: u32 = 3;
const MAX_SEED_DOUBLINGS: u32 = 4;
/// How often a device that has too little key for a seed is asked again.
const SEED_POLL: Micros = 50 * MILLISECOND;
/// Diverged key may have piled up in the device, so each diverged block makes the next draw this
/// many times larger, up to the limit.
const FLUSH_GROWTH: u32 = 8;
const MAX_FLUSH: u32 = 1 << 20;

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    /// Follower: waiting for the device to be free.
    Named(Offer, Kind),
    /// Follower: waiting for the device's answer.
    Fetching(Offer, Kind),
    /// The block's spend is on its way to disk.
    Recording(Pending<Block>),
    /// Leader: waiting for the follower's confirmation.
    Offered(Block),
}

pub(super) struct Intake {
    pub spent: SpentKeys,
    pub cadence: Cadence,
    ends: LinkEnds,
    step: Step,
    device_busy: bool,
    devices: Devices,
    last_draw: Option<Micros>,
    last_seed: Option<Micros>,
    awaits_timer: bool,
    awaits_denial: bool,
    least_draw: u32,
    /// `None` until the peer has shown that it is alive, or a seed would be wasted.
    next_seed: Option<Micros>,
    /// The run of the peer that seeds have gone to, and how many of them it has not answered.
    unanswered_seeds: (RunId, u32),
    next_secret: Micros,
}

impl Intake {
    pub fn new(ends: LinkEnds, spent: SpentKeys, now: Micros) -> Self {
        Self {
            spent,
            cadence: Cadence::new(now),
            ends,
            step: Step::Idle,
            device_busy: false,
            devices: Devices::default(),
            last_draw: None,
            last_seed: None,
            awaits_timer: false,
            awaits_denial: false,
            least_draw: HEADER_BYTES,
            next_seed: None,
            unanswered_seeds: (0, 0),
            next_secret: now + SECRET_LIFETIME,
        }
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.step, Step::Recording(..)) || self.awaits_timer || self.awaits_denial
    }

    pub fn open_session(&mut self, now: Micros) {
        self.step = Step::Idle;
        self.excuse_silence(now);
        self.unanswered_seeds.1 = 0;
        self.least_draw = HEADER_BYTES;
        // The pool may be empty, so what the device holds is wanted at once.
        self.last_draw = None;
    }

    /// Returns a block's pad if this follower has just confirmed it.
    pub fn advance(&mut self, env: &mut Env, channel: &mut Channel) -> Option<Pad> {
        self.awaits_denial = channel.awaits_denial(env);
        match std::mem::take(&mut self.step) {
            Step::Named(offer, kind) if !self.device_busy => self.fetch(env, channel, offer, kind),
            Step::Recording(block) => match env.journal.release(block) {
                Ok(block) if channel.leads => self.offer(env, channel, block),
                Ok(block) => return self.confirm(env, channel, &block),
                Err(block) => self.step = Step::Recording(block),
            },
            unchanged => self.step = unchanged,
        }
        None
    }

    /// Either end has learnt that a block's two copies differ.
    pub fn on_diverged(&mut self, env: &mut Env) {
        self.least_draw = (self.least_draw * FLUSH_GROWTH).min(MAX_FLUSH);
        self.alarm(env, AlarmKind::Divergence, true);
    }

    /// Both ends hold this block.
    fn accept(&mut self, env: &mut Env, channel: &mut Channel, block: &Block) -> Pad {
        if block.offer.has_secret {
            self.install_secret(env, channel, block);
        }
        self.least_draw = HEADER_BYTES;
        self.alarm(env, AlarmKind::Divergence, false);
        block.pad()
    }

    /// Learns the habits of the link, and of the device that this pad came from.
    pub fn on_pad(&mut self, env: &mut Env, pad: &Pad, bytes_per_s: u32) {
        self.cadence.on_block(env.now, pad.span.len, bytes_per_s);
        if let Some(cadence) = self.devices.cadence(pad.device) {
            cadence.on_block(env.now, pad.span.len, bytes_per_s);
        }
        self.alarm(env, AlarmKind::NoKey, self.devices.is_any_overdue(env.now));
    }

    /// `None` if any of the block's keys has been taken before.
    fn record(&mut self, env: &mut Env, block: Block) -> Option<Step> {
        self.spent.record(&mut env.journal, &block).then(|| Step::Recording(env.journal.once_durable(block)))
    }

    fn install_secret(&mut self, env: &mut Env, channel: &mut Channel, block: &Block) {
        channel.install_secret(env, block.id(), block.secret());
        self.next_secret = env.now + SECRET_LIFETIME;
    }

    fn alarm(&self, env: &mut Env, kind: AlarmKind, raised: bool) {
        env.set_alarm(kind, AlarmSubject::Link(self.ends), raised);
    }
}

/// The leader's part.
impl Intake {
    pub fn on_hello(&mut self, now: Micros, run: RunId) {
        if run != self.unanswered_seeds.0 {
            self.unanswered_seeds = (run, 0);
        }
        let gap = SEED_RETRY << self.unanswered_seeds.1.saturating_sub(PROMPT_SEEDS).min(MAX_SEED_DOUBLINGS);
        let due = self.last_seed.map_or(now, |last| now.max(last + gap));
        self.next_seed = Some(self.next_seed.map_or(due, |planned| planned.min(due)));
    }

    pub fn on_seed_refused(&mut self) {
        self.unanswered_seeds.1 = 0;
    }

    pub fn draw_seed(&mut self, env: &mut Env, channel: &Channel) {
        // Without a secret in common, no confirmation can come.
        if matches!(self.step, Step::Offered(_)) {
            self.step = Step::Idle;
        }
        self.awaits_timer = false;
        if self.next_seed.is_some_and(|due| env.now >= due) {
            self.draw(env, channel, Appetite { max_bytes: SEED_BYTES, pause: SEED_POLL, is_punctual: true });
        }
    }

    pub fn draw(&mut self, env: &mut Env, channel: &Channel, appetite: Appetite) {
        let (is_free, due) = (
            matches!(self.step, Step::Idle) && !self.device_busy,
            self.last_draw.map_or(0, |last| last + appetite.pause),
        );
        self.awaits_timer = is_free && appetite.is_punctual && !env.reached(due);
        if is_free && env.now >= due {
            self.device_busy = true;
            self.last_draw = Some(env.now);
            let max_bytes = appetite.max_bytes.max(self.least_draw);
            env.out.push(Output::Draw { peer: channel.peer, max_bytes, skip: Vec::new() });
        }
    }

    pub fn on_drawn(&mut self, env: &mut Env, channel: &Channel, device: DeviceState, keys: Vec<DeviceKey>) {
        self.device_busy = false;
        self.last_draw = self.last_draw.filter(|_| !device.has_more);
        if keys.is_empty() {
            self.cadence.on_empty_draw(env.now);
        }
        let gathered = self.devices.on_drawn(env.now, device, keys);
        self.spent.drop_repeats(device.number, gathered);
        let parts: Vec<_> = gathered.iter().map(|key| key.bytes.expose()).collect();
        if parts.iter().map(|part| part.len()).sum::<usize>() >= HEADER_BYTES as usize {
            let bytes = Secret::concat(&parts);
            let ids = std::mem::take(gathered).into_iter().map(|key| key.id).collect();
            let kind = if channel.needs_seed(env.now) { Kind::Seed } else { Kind::Pad };
            self.last_seed = if kind == Kind::Seed { Some(env.now) } else { self.last_seed };
            let mut block = Block::new(kind, env.random(), device, ids, bytes);
            block.offer.has_secret |= env.now >= self.next_secret;
            self.step = self.record(env, block).unwrap_or_default();
        }
        self.alarm(env, AlarmKind::Eavesdropping, self.devices.is_any_eavesdropped());
    }

    fn offer(&mut self, env: &mut Env, channel: &mut Channel, block: Block) {
        match block.kind {
            Kind::Seed => {
                self.install_secret(env, channel, &block);
                self.next_seed = None;
                self.unanswered_seeds.1 = self.unanswered_seeds.1.saturating_add(1);
                env.send(channel.peer, &Packet::Seed(block.offer));
            }
            Kind::Pad if channel.is_open() => {
                channel.send(Message::Link(LinkMessage::Offer(block.offer.clone())));
                self.step = Step::Offered(block);
            }
            Kind::Pad => {}
        }
    }

    /// Returns the block's pad if both ends now hold it.
    pub fn on_confirm(
        &mut self,
        env: &mut Env,
        channel: &mut Channel,
        id: BlockId,
        outcome: Confirmation,
    ) -> Option<Pad> {
        match std::mem::take(&mut self.step) {
            Step::Offered(block) if block.id() == id => match outcome {
                Confirmation::Matches => {
                    let pad = self.accept(env, channel, &block);
                    channel.adopt_secret(id);
                    return Some(pad);
                }
                Confirmation::Diverged => self.on_diverged(env),
                Confirmation::Unavailable => {}
            },
            unchanged => self.step = unchanged,
        }
        None
    }

    /// Nothing could be drawn until now, so the silence was not the devices'.
    pub fn excuse_silence(&mut self, now: Micros) {
        self.cadence.excuse_silence(now);
        self.devices.excuse_silence(now);
    }

    /// Raises `no-key` if the link, or any one of its devices, has yielded nothing for too long.
    pub fn watch_devices(&self, env: &mut Env) {
        if self.cadence.is_overdue(env.now) || self.devices.is_any_overdue(env.now) {
            self.alarm(env, AlarmKind::NoKey, true);
        }
    }
}

/// The follower's part.
impl Intake {
    pub fn on_offer(&mut self, offer: Offer, kind: Kind) {
        // A seed is not authenticated, so it must not displace anything.
        if kind == Kind::Pad || matches!(self.step, Step::Idle) {
            self.step = Step::Named(offer, kind);
        }
    }

    fn fetch(&mut self, env: &mut Env, channel: &Channel, offer: Offer, kind: Kind) {
        self.device_busy = true;
        env.out.push(Output::Fetch {
            peer: channel.peer,
            device: offer.device,
            block: offer.block,
            ids: offer.device_ids.clone(),
        });
        self.step = Step::Fetching(offer, kind);
    }

    pub fn on_fetched(&mut self, env: &mut Env, channel: &mut Channel, bytes: Option<Secret>) {
        self.device_busy = false;
        match std::mem::take(&mut self.step) {
            Step::Fetching(offer, kind) => {
                let id = offer.block;
                match self.check_and_record(env, offer, kind, bytes) {
                    Ok(recording) => self.step = recording,
                    Err(outcome) => refuse(env, channel, id, kind, outcome),
                }
            }
            newer => self.step = newer,
        }
    }

    fn check_and_record(
        &mut self,
        env: &mut Env,
        offer: Offer,
        kind: Kind,
        bytes: Option<Secret>,
    ) -> Result<Step, Confirmation> {
        let bytes = bytes.filter(|bytes| bytes.len() >= HEADER_BYTES as usize);
        let block = Block { kind, offer, bytes: bytes.ok_or(Confirmation::Unavailable)? };
        if !block.matches_offer() {
            self.on_diverged(env);
            return Err(Confirmation::Diverged);
        }
        self.record(env, block).ok_or(Confirmation::Unavailable)
    }

    fn confirm(&mut self, env: &mut Env, channel: &mut Channel, block: &Block) -> Option<Pad> {
        match block.kind {
            Kind::Seed => {
                self.install_secret(env, channel, block);
                channel.send_hello(env, false);
                None
            }
            Kind::Pad => {
                let outcome = Confirmation::Matches;
                channel.send(Message::Link(LinkMessage::Confirm { block: block.id(), outcome }));
                Some(self.accept(env, channel, block))
            }
        }
    }
}

fn refuse(env: &mut Env, channel: &mut Channel, block: BlockId, kind: Kind, outcome: Confirmation) {
    match kind {
        Kind::Seed => {
            let diverged = outcome == Confirmation::Diverged;
            env.send(channel.peer, &Packet::SeedRefused { block, diverged });
        }
        Kind::Pad => channel.send(Message::Link(LinkMessage::Confirm { block, outcome })),
    }
}
