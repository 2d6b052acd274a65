//! Takes blocks of key from a link's devices, and confirms that both ends got the same.
//!
//! | The [`leader`]                               | The [`follower`]                                            |
//! |----------------------------------------------|-------------------------------------------------------------|
//! | draws keys, records them as spent, names them | leaves out those it has had, fetches and records the rest   |
//! | offers a digest of the rest                  | compares the digest, and confirms                           |
//!
//! So no byte is used, even to hide a digest, until both ends' records have passed it. Each device has one
//! block under way at a time, and waits for no other device.

mod follower;
mod leader;

use std::collections::BTreeMap;

use follower::Following;
use leader::{Leading, Pace};

use super::block::{Block, HEADER_BYTES, Kind, Pad, bytes_in};
use super::cadence::Cadence;
use super::devices::{Devices, FLUSH_GROWTH, MAX_FLUSH};
use crate::carrier::spent::{Origin, SpentKeys};
use crate::channel::Channel;
use crate::env::Env;
use crate::wire::Naming;
use crate::{AlarmKind, AlarmSubject, DeviceKey, DeviceState, LinkSpec, Micros, SECOND};

const SECRET_LIFETIME: Micros = 600 * SECOND;

pub(super) struct Intake {
    pub cadence: Cadence,
    pub spec: LinkSpec,
    pub devices: Devices,
    /// The blocks under way, by their device's number.
    leading: BTreeMap<u8, Leading>,
    /// A seed is not authenticated, so it has a place of its own, where it can neither displace pad nor wait for it.
    following: BTreeMap<(u8, Kind), Following>,
    pace: Pace,
    awaits_denial: bool,
    least_draw: u32,
    next_secret: Micros,
    /// What has been drawn, less the repeats and what has become a seed or pad.
    staked_bytes: u64,
}

impl Intake {
    pub fn new(spec: LinkSpec, now: Micros) -> Self {
        Self {
            cadence: Cadence::new(now),
            spec,
            devices: Devices::default(),
            leading: BTreeMap::new(),
            following: BTreeMap::new(),
            pace: Pace::default(),
            awaits_denial: false,
            least_draw: HEADER_BYTES,
            next_secret: now + SECRET_LIFETIME,
            staked_bytes: 0,
        }
    }

    pub fn respecify(&mut self, spec: LinkSpec) {
        (self.spec, self.cadence.stated_period) = (spec, spec.stated_period());
        self.devices.expect_bursts(spec.stated_period());
    }

    pub fn is_waiting(&self) -> bool {
        self.leading.values().any(Leading::awaits_disk)
            || self.following.values().any(Following::awaits_disk)
            || self.pace.awaits_timer
            || self.awaits_denial
    }

    pub fn open_session(&mut self, now: Micros) {
        self.leading.clear();
        self.devices.all().for_each(|device| device.told = None);
        self.following.values_mut().for_each(Following::abandon);
        self.excuse_silence(now);
        self.least_draw = HEADER_BYTES;
        self.pace.open_session();
    }

    /// Moves on the blocks that were waiting for the disk or for their device.
    pub fn advance(&mut self, env: &mut Env, channel: &mut Channel, spent: &mut SpentKeys) {
        self.awaits_denial = channel.awaits_denial(env);
        self.name_recorded(env, channel);
        self.follow(env, channel, spent);
        self.tell_stores(channel);
    }

    pub fn on_drawn(&mut self, env: &mut Env, device: DeviceState, keys: Vec<DeviceKey>) {
        // The answer of a device that has since left the link.
        if device.generation != self.spec.generation {
            return;
        }
        if keys.is_empty() && self.spec.ends.leader == env.me() {
            self.cadence.on_empty_draw(env.now);
        }
        self.staked_bytes += bytes_in(&keys) as u64;
        self.devices.on_drawn(env.now, device, keys, self.spec.bytes_per_s);
        self.devices.expect_bursts(self.spec.stated_period());
        self.alarm(env, AlarmKind::Eavesdropping, self.devices.is_any_eavesdropped());
    }

    /// What the leader has drawn and given up, since the far end did not confirm it.
    pub fn unconfirmed_bytes(&self) -> u64 {
        let under_way =
            self.leading.values().map(Leading::bytes).sum::<u64>() + self.devices.gathered_bytes();
        let under_way = under_way + self.pace.seed_bytes();
        self.staked_bytes.saturating_sub(under_way)
    }

    /// Either end has learnt that a block's two copies differ.
    fn on_diverged(&mut self, env: &mut Env) {
        self.flush_more();
        self.alarm(env, AlarmKind::Divergence, true);
    }

    fn flush_more(&mut self) {
        self.least_draw = (self.least_draw * FLUSH_GROWTH).min(MAX_FLUSH);
    }

    /// Both ends hold this block.
    fn accept(&mut self, env: &mut Env, channel: &mut Channel, block: &Block) -> Pad {
        if block.offer.has_secret {
            self.install_secret(env, channel, block);
        }
        self.least_draw = HEADER_BYTES;
        self.alarm(env, AlarmKind::Divergence, false);
        let (pad, bytes_per_s) = (block.pad(), self.spec.bytes_per_s);
        self.cadence.on_block(env.now, pad.span.len, bytes_per_s);
        if channel.leads {
            self.staked_bytes -= block.bytes.len() as u64;
            let device = self.devices.get(block.offer.device).into_iter();
            device.for_each(|device| device.on_pad(env.now, pad.span.len, bytes_per_s));
            self.alarm(env, AlarmKind::NoKey, self.devices.is_any_overdue(env.now));
        }
        pad
    }

    fn origin(&self, channel: &Channel, naming: &Naming) -> Origin {
        let &Naming { device, series, .. } = naming;
        Origin { peer: channel.peer, device, link_generation: self.spec.generation, series }
    }

    fn install_secret(&mut self, env: &mut Env, channel: &mut Channel, block: &Block) {
        channel.install_secret(env, block.id(), block.secret());
        self.next_secret = env.now + SECRET_LIFETIME;
    }

    fn alarm(&self, env: &mut Env, kind: AlarmKind, raised: bool) {
        env.set_alarm(kind, AlarmSubject::Link(self.spec.ends), raised);
    }
}

/// Removes and returns the items at these places, which are in order.
fn strike<T>(items: &mut Vec<T>, places: &[u32]) -> Vec<T> {
    let mut all = 0..;
    items.extract_if(.., |_| all.next().is_some_and(|place| places.binary_search(&place).is_ok())).collect()
}
