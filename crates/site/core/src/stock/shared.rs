//! What every part of a stock works on, at either end.

use super::ledger::{Account, StoredKey, TagKey};
use super::supply::lots::Lot;
use super::supply::shipping::{Contents, Shipping};
use crate::carrier::Carrier;
use crate::channel::Channel;
use crate::env::Env;
use crate::policy::Route;
use crate::pool::Pool;
use crate::wire::{Binding, ChannelId, KeySpans, Message, Mixing, StockId, TermsMessage};
use crate::{KeyId, MILLISECOND, MIN_KEY_BYTES, Micros, SECOND};

/// How long the source bears silence while issued keys are uncollected.
const SOURCE_PATIENCE: Micros = 2800 * MILLISECOND;
/// A call could not wait for a far destination's sign of life, so one is always at hand.
const FAR_PATIENCE: Micros = 1800 * MILLISECOND;
/// The destination cannot tell which keys are issued, so it probes too, but less often.
const DESTINATION_PATIENCE: Micros = 8 * SECOND;
/// With no session, or with keys to be sent again.
const RECOVERY_PATIENCE: Micros = SECOND / 2;

pub(super) struct Shared {
    pub id: StockId,
    pub channel: Channel,
    pub pool: Pool<Lot>,
    pub shipping: Shipping,
    /// Its last `KnownMoves`.
    pub known_moves: u64,
}

impl Shared {
    pub fn new(env: &mut Env, id: StockId) -> Self {
        let channel = Channel::new(env, ChannelId::Stock(id));
        let (shipping, known_moves) = Default::default();
        Self { id, channel, pool: Pool::new(ChannelId::Stock(id)), shipping, known_moves }
    }

    /// 0 until it has been measured.
    pub fn round_trip(&self) -> Micros {
        self.channel.liveness.round_trip.get()
    }

    /// Whether a call would notice the time that key takes to fetch.
    pub fn is_far(&self, now: Micros) -> bool {
        self.channel.liveness.round_trip.is_far(now)
    }

    /// A near node that is up would have answered by now.
    pub fn may_be_far(&self, now: Micros) -> bool {
        self.is_far(now) || !self.channel.liveness.round_trip.is_known()
    }

    pub fn send(&mut self, message: impl Into<Message>) {
        self.channel.send(message.into());
    }

    /// Returns whether this is the source, whose setting the destination must know.
    pub fn tell_lifetime(&mut self, env: &Env) -> bool {
        if self.channel.leads {
            self.send(TermsMessage::Lifetime(env.config.limits.key_lifetime_s, env.running_time.at(env.now)));
        }
        self.channel.leads
    }

    pub fn ship(&mut self, env: &mut Env, carrier: &mut Carrier, route: Route, contents: Contents) {
        self.shipping.start(env, carrier, self.id, &mut self.channel, route, contents);
    }

    /// Hides `tag_key` for the other node. `None` without a session.
    pub fn binding(&self, keys: Vec<KeySpans>, tag_key: &TagKey, mixing: Mixing) -> Option<Binding> {
        let secret = self.channel.secret_in_use()?;
        let hidden_tag_key = self.channel.mask(secret, keys.first()?.id.0.as_bytes(), tag_key.0)?;
        Some(Binding { secret, hidden_tag_key, keys, mixing })
    }

    /// `None` if the secret that hides it is no longer held.
    fn tag_key(&self, binding: &Binding) -> Option<TagKey> {
        let first = binding.keys.first()?.id;
        self.channel.mask(binding.secret, first.0.as_bytes(), binding.hidden_tag_key).map(TagKey)
    }

    /// Spends each key's bytes, even if it then turns out to be of no use.
    pub fn take_keys(&mut self, binding: &Binding) -> Vec<(KeyId, Option<StoredKey>)> {
        let (tag_key, streams) = (self.tag_key(binding), binding.mixing.streams());
        let is_hybrid = !matches!(binding.mixing, Mixing::Unmixed);
        let mut take = |key: &KeySpans, paths| {
            let mut bytes = self.pool.working.take(&key.spans)?.into_stored();
            let tag_key = tag_key.as_ref().filter(|_| bytes.len() >= MIN_KEY_BYTES as usize)?;
            streams.iter().for_each(|streams| streams.mix(key.id, bytes.expose_mut()));
            Some(StoredKey { paths, is_hybrid, ..StoredKey::new(bytes, tag_key, key.single_path) })
        };
        binding.keys_with_paths().map(|(key, paths)| (key.id, take(key, paths))).collect()
    }

    /// Whether the destination has lately said that it holds none of the source's secrets.
    pub fn is_asked_for_secret(&self, now: Micros) -> bool {
        self.channel.needs_seed(now)
            && self.channel.liveness.greeted.is_some_and(|at| now < at + SOURCE_PATIENCE)
    }

    /// Whether the next shipment must bring a secret, or no session can open.
    pub fn lacks_secret(&self, now: Micros) -> bool {
        self.channel.needs_seed(now) && !self.shipping.has_secret()
    }

    /// Probes a quiet peer while it shares unfinished keys, in case it has restarted and lost them.
    pub fn keep_alive(&mut self, env: &mut Env, account: &Account) {
        let (is_far, channel) = (self.is_far(env.now), &mut self.channel);
        let patience = match channel.leads {
            _ if !account.holds_keys() => return,
            _ if !channel.is_open() || account.tally().missing > 0 => RECOVERY_PATIENCE,
            true if is_far && env.now < channel.liveness.heard + SOURCE_PATIENCE => {
                if env.now >= channel.liveness.heard + FAR_PATIENCE {
                    channel.probe(env);
                }
                return;
            }
            true if is_far => SOURCE_PATIENCE,
            true if account.tally().issued == 0 => return,
            true => SOURCE_PATIENCE,
            false => DESTINATION_PATIENCE,
        };
        if !channel.is_open() || env.now >= channel.liveness.heard + patience {
            channel.probe_every(env, patience.min(SECOND));
        }
    }
}
