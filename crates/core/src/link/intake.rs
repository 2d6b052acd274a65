//! Takes blocks of key from a link's device, and confirms that both ends got the same.

use std::collections::{BTreeMap, BTreeSet};

use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use uuid::Uuid;

use crate::channel::Channel;
use crate::env::Env;
use crate::journal::{Fence, Record};
use crate::wire::{
    BlockId, Confirmation, DIGEST_BYTES, HMAC_SECRET_BYTES, LinkMessage, Message, Offer, Packet, Span,
};
use crate::{
    AlarmKind, AlarmSubject, DeviceKey, LinkEnds, MILLISECOND, Micros, NodeId, Output, SECOND, Secret,
};

const SECRET_LIFETIME: Micros = 600 * SECOND;
const SEED_RETRY: Micros = SECOND;
const HEADER_BYTES: u32 = DIGEST_BYTES + HMAC_SECRET_BYTES;
/// Diverged key may have piled up in the device, so each diverged block makes the next draw this
/// many times larger, up to the limit.
const FLUSH_GROWTH: u32 = 8;
const MAX_FLUSH: u32 = 1 << 20;
/// A device may serve a key again after a crash. This many recent blocks are remembered, each by
/// up to this many of its keys.
const REMEMBERED_BLOCKS: u8 = 64;
const REMEMBERED_KEYS: usize = 64;
/// A link has no key once it is silent for over twice its usual gap, and at least this long.
const LEAST_SILENCE: Micros = 5 * SECOND;
/// The gap assumed of a device before it has been watched. Some release key in rare bursts.
const FIRST_GAP: Micros = 15 * SECOND;

/// How much the leader should draw, and how long after the last draw.
pub(super) struct Appetite {
    pub max_bytes: u32,
    pub pause: Micros,
}

struct Block {
    offer: Offer,
    bytes: Secret,
    is_seed: bool,
}

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    /// The block's spend is on its way to disk.
    Recording(Block, Fence),
    /// Leader: waiting for the follower's confirmation.
    Offered(Block),
    /// Follower: the offer to fetch next, and whether it is a seed.
    Named(Offer, bool),
    Fetching(Offer, bool),
}

pub(super) struct Intake {
    ends: LinkEnds,
    step: Step,
    device_busy: bool,
    /// Keys that are too few to make a block yet.
    gathered: Vec<DeviceKey>,
    last_draw: Micros,
    least_draw: u32,
    next_seed: Micros,
    next_secret: Micros,
    spent: BTreeMap<u8, (u64, BTreeSet<u64>)>,
    last_yield: Micros,
    usual_gap: Micros,
    last_block_bytes: u32,
}

impl Intake {
    pub fn new(ends: LinkEnds, now: Micros) -> Self {
        Self {
            ends,
            step: Step::Idle,
            device_busy: false,
            gathered: Vec::new(),
            last_draw: 0,
            least_draw: HEADER_BYTES,
            next_seed: Micros::MAX,
            next_secret: now + SECRET_LIFETIME,
            spent: BTreeMap::new(),
            last_yield: now,
            usual_gap: FIRST_GAP,
            last_block_bytes: 0,
        }
    }

    pub fn load(&mut self, slot: u8, spent: (u64, BTreeSet<u64>)) {
        self.spent.insert(slot, spent);
    }

    pub fn erase_records(&self, env: &mut Env, peer: NodeId) {
        self.spent.keys().for_each(|&slot| env.journal.delete(Record::Intake { peer, slot }));
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.step, Step::Recording(..))
    }

    pub fn open_session(&mut self, now: Micros) {
        self.step = Step::Idle;
        self.last_yield = now;
        self.least_draw = HEADER_BYTES;
    }

    /// The peer is alive, so a seed would not be wasted.
    pub fn on_hello(&mut self, now: Micros) {
        if self.next_seed == Micros::MAX {
            self.next_seed = now.max(self.last_draw + SEED_RETRY * u64::from(self.last_draw > 0));
        }
    }

    /// What is left of the last block if it is used evenly at this rate. A device that works in
    /// bursts will release no more until then.
    pub fn bridge(&self, now: Micros, bytes_per_s: u32) -> u32 {
        let used = (now - self.last_yield).saturating_mul(bytes_per_s.into()) / SECOND;
        u64::from(self.last_block_bytes).saturating_sub(used) as u32
    }

    pub fn tick(&mut self, env: &mut Env, link_usable: bool) {
        if !link_usable {
            self.last_yield = env.now;
        } else if env.now > self.last_yield + LEAST_SILENCE.max(self.usual_gap * 5 / 2) {
            self.alarm(env, AlarmKind::NoKey, true);
        }
    }

    pub fn on_drawn(&mut self, env: &mut Env, channel: &Channel, keys: Vec<DeviceKey>, eavesdropping: bool) {
        self.device_busy = false;
        self.alarm(env, AlarmKind::Eavesdropping, eavesdropping);
        self.gathered.extend(keys);
        let parts: Vec<_> = self.gathered.iter().map(|key| key.bytes.expose()).collect();
        if parts.iter().map(|part| part.len()).sum::<usize>() < HEADER_BYTES as usize {
            return;
        }
        let bytes = Secret::concat(&parts);
        let device_ids: Vec<_> = self.gathered.drain(..).map(|key| key.id).collect();
        if let Some(recorded) = self.record_spend(env, channel.peer, &device_ids) {
            let is_seed = channel.needs_seed(env.now);
            let has_secret = is_seed || env.now >= self.next_secret;
            let block = env.random();
            let offer =
                Offer { block, device_ids, hidden_digest: hidden_digest(block, is_seed, &bytes), has_secret };
            self.step = Step::Recording(Block { offer, bytes, is_seed }, recorded);
        }
    }

    pub fn on_offer(&mut self, offer: Offer, is_seed: bool) {
        // A seed is not authenticated, so it must not displace anything.
        if !is_seed || matches!(self.step, Step::Idle) {
            self.step = Step::Named(offer, is_seed);
        }
    }

    pub fn on_fetched(&mut self, env: &mut Env, channel: &mut Channel, bytes: Option<Secret>) {
        self.device_busy = false;
        let (offer, is_seed) = match std::mem::take(&mut self.step) {
            Step::Fetching(offer, is_seed) => (offer, is_seed),
            newer => return self.step = newer,
        };
        let block = offer.block;
        let diverged = match bytes.filter(|bytes| bytes.len() >= HEADER_BYTES as usize) {
            Some(bytes) if !bool::from(hidden_digest(block, is_seed, &bytes).ct_eq(&offer.hidden_digest)) => {
                true
            }
            Some(bytes) => match self.record_spend(env, channel.peer, &offer.device_ids) {
                Some(recorded) => {
                    return self.step = Step::Recording(Block { offer, bytes, is_seed }, recorded);
                }
                None => false,
            },
            None => false,
        };
        self.on_refused(env, diverged);
        if is_seed {
            env.send(channel.peer, &Packet::SeedRefused { block, diverged });
        } else {
            let outcome = if diverged { Confirmation::Diverged } else { Confirmation::Unavailable };
            channel.send(Message::Link(LinkMessage::Confirm { block, outcome }));
        }
    }

    pub fn on_refused(&mut self, env: &mut Env, diverged: bool) {
        if diverged {
            self.least_draw = (self.least_draw * FLUSH_GROWTH).min(MAX_FLUSH);
            self.alarm(env, AlarmKind::Divergence, true);
        }
    }

    /// Returns the block's pad if both ends now hold it.
    pub fn on_confirm(
        &mut self,
        env: &mut Env,
        channel: &mut Channel,
        id: BlockId,
        outcome: Confirmation,
    ) -> Option<(Span, Secret)> {
        let block = match std::mem::take(&mut self.step) {
            Step::Offered(block) if block.offer.block == id => block,
            other => {
                self.step = other;
                return None;
            }
        };
        if outcome != Confirmation::Matches {
            self.on_refused(env, outcome == Confirmation::Diverged);
            return None;
        }
        let pad = self.accept(env, channel, &block);
        channel.adopt_secret(id);
        Some(pad)
    }

    /// Returns a block's pad if this follower has just confirmed it.
    pub fn advance(&mut self, env: &mut Env, channel: &mut Channel) -> Option<(Span, Secret)> {
        match std::mem::take(&mut self.step) {
            Step::Named(offer, is_seed) if !self.device_busy => {
                self.device_busy = true;
                env.out.push(Output::Fetch { peer: channel.peer, ids: offer.device_ids.clone() });
                self.step = Step::Fetching(offer, is_seed);
            }
            Step::Recording(block, recorded) if env.journal.is_durable(recorded) => {
                match (channel.leads, block.is_seed) {
                    (true, true) => {
                        self.install_secret(env, channel, &block);
                        self.next_seed = Micros::MAX;
                        env.send(channel.peer, &Packet::Seed(block.offer));
                    }
                    (true, false) if channel.is_open() => {
                        channel.send(Message::Link(LinkMessage::Offer(block.offer.clone())));
                        self.step = Step::Offered(block);
                    }
                    (true, false) => {}
                    (false, true) => {
                        self.install_secret(env, channel, &block);
                        channel.send_hello(env, false);
                    }
                    (false, false) => {
                        let outcome = Confirmation::Matches;
                        channel
                            .send(Message::Link(LinkMessage::Confirm { block: block.offer.block, outcome }));
                        return Some(self.accept(env, channel, &block));
                    }
                }
            }
            unchanged => self.step = unchanged,
        }
        None
    }

    /// Leader only: draws a seed if one is needed, or else key for `appetite`, if it is time.
    pub fn draw(&mut self, env: &mut Env, channel: &Channel, appetite: Option<Appetite>) {
        let (due, max_bytes) = match appetite {
            _ if channel.needs_seed(env.now) => {
                if matches!(self.step, Step::Offered(_)) {
                    self.step = Step::Idle;
                }
                (self.next_seed.max(self.last_draw + 50 * MILLISECOND), 2 * HMAC_SECRET_BYTES)
            }
            Some(appetite) => (self.last_draw + appetite.pause, appetite.max_bytes),
            None => return,
        };
        if matches!(self.step, Step::Idle) && !self.device_busy && env.now >= due {
            self.device_busy = true;
            self.last_draw = env.now;
            env.out.push(Output::Draw { peer: channel.peer, max_bytes: max_bytes.max(self.least_draw) });
        }
    }

    /// Records these device keys as spent, unless one of them already is.
    fn record_spend(&mut self, env: &mut Env, peer: NodeId, ids: &[Uuid]) -> Option<Fence> {
        let fingerprint = |id: &Uuid| id.as_u64_pair().0.rotate_left(32) ^ id.as_u64_pair().1;
        let prints: BTreeSet<u64> = ids.iter().map(fingerprint).collect();
        if prints.len() < ids.len() || self.spent.values().any(|(_, spent)| !spent.is_disjoint(&prints)) {
            return None;
        }
        let number = self.spent.values().map(|(number, _)| number.wrapping_add(1)).max().unwrap_or(0);
        let slot = (number % u64::from(REMEMBERED_BLOCKS)) as u8;
        let spent = (number, ids.iter().take(REMEMBERED_KEYS).map(fingerprint).collect());
        env.journal.put(Record::Intake { peer, slot }, &spent);
        self.spent.insert(slot, spent);
        Some(env.journal.fence())
    }

    fn install_secret(&mut self, env: &mut Env, channel: &mut Channel, block: &Block) {
        let secret = &block.bytes.expose()[DIGEST_BYTES as usize..HEADER_BYTES as usize];
        channel.install_secret(env, block.offer.block, secret);
        self.next_secret = env.now + SECRET_LIFETIME;
    }

    fn accept(&mut self, env: &mut Env, channel: &mut Channel, block: &Block) -> (Span, Secret) {
        let mut offset = DIGEST_BYTES;
        if block.offer.has_secret {
            self.install_secret(env, channel, block);
            offset = HEADER_BYTES;
        }
        // An outage is not the device's habit, so it must not raise the bar for the next alarm.
        let gap = (env.now - self.last_yield).min(self.usual_gap * 5 / 2);
        self.usual_gap = gap.max(self.usual_gap * 9 / 10);

        self.last_block_bytes = block.bytes.len() as u32;
        self.last_yield = env.now;
        self.least_draw = HEADER_BYTES;
        self.alarm(env, AlarmKind::NoKey, false);
        self.alarm(env, AlarmKind::Divergence, false);
        let pad = &block.bytes.expose()[offset as usize..];
        (Span { block: block.offer.block, offset, len: pad.len() as u32 }, Secret::copy_of(pad))
    }

    fn alarm(&self, env: &mut Env, kind: AlarmKind, raised: bool) {
        env.set_alarm(kind, AlarmSubject::Link(self.ends), raised);
    }
}

/// A digest of the block, under its own first bytes as a one-time pad. It covers `is_seed`, so
/// that an offer of pad cannot be replayed as a seed.
fn hidden_digest(block: BlockId, is_seed: bool, bytes: &Secret) -> [u8; DIGEST_BYTES as usize] {
    let (mask, rest) = bytes.expose().split_at(DIGEST_BYTES as usize);
    let digest = Sha256::new()
        .chain_update(block.to_le_bytes())
        .chain_update([is_seed.into()])
        .chain_update(rest)
        .finalize();
    std::array::from_fn(|index| digest[index] ^ mask[index])
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::{Config, Now};

    #[test]
    fn a_key_that_the_device_serves_again_is_not_taken_again() {
        let (id, peer) = (NodeId(0), NodeId(1));
        let config =
            Config { id, topology: Default::default(), witnesses: vec![], limits: Default::default() };
        let rng = Box::new(rand_chacha::ChaCha8Rng::seed_from_u64(0));
        let mut env = Env::new(config, rng, Now { micros: 0, unix_ms: 0 });
        let mut intake = Intake::new(LinkEnds::new(id, peer), 0);
        let mut takes = |ids: &[u128]| {
            let ids: Vec<_> = ids.iter().copied().map(Uuid::from_u128).collect();
            intake.record_spend(&mut env, peer, &ids).is_some()
        };
        assert!(takes(&[1, 2]));
        assert!(!takes(&[3, 3]), "twice in one block");
        assert!((1..REMEMBERED_BLOCKS).all(|block| takes(&[100 + u128::from(block)])));
        assert!(!takes(&[4, 2]), "in the oldest block that is remembered");
    }
}
