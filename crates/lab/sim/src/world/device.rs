//! The link devices: what each yields, and its ETSI 014 store.

use std::collections::VecDeque;

use foldhash::HashMap;
use keybraid_core::{
    DeviceKey, DeviceKeyId, DeviceState, Input, LinkEnds, MAX_KEYS_PER_DRAW, MILLISECOND, Micros, NodeId,
    SECOND, Secret,
};
use keybraid_model::{DeviceSizes, LinkFault, LinkYield, Scenario};
use rand::{Rng, RngCore};
use uuid::Uuid;

use super::{Fault, LOCAL_DELAY, Notice, Process, World};
use crate::seconds;

/// A device keeps this many seconds of its mean yield, or a few bursts if they are longer.
const STORE_S: f64 = 300.0;
/// The latest that a device's eavesdropping alarm may come.
const ALARM_DELAY: Micros = 2 * SECOND;
/// What a device of a real size takes over each request.
const REQUEST_TIME: Micros = 2 * MILLISECOND;
/// A device that repeats itself serves up to 100 keys of this size at a time. With them come the last
/// few of the reply before, and one from further back.
const SMALL_KEY_BYTES: u64 = 16;
const MAX_SMALL_KEYS: usize = 100;
const REPEATED_KEYS: usize = 8;
const REPEATS_FROM_LAST: usize = 4096;

/// How a link's devices differ from ideal ones.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceHabits {
    pub repeats_keys: bool,
    /// How much longer the far end takes to answer.
    pub far_delay: Micros,
    pub far_end_refuses: bool,
    /// The link has a second device, which never has key.
    pub has_dry_twin: bool,
}

pub(super) struct Device {
    habits: DeviceHabits,
    sizes: Option<DeviceSizes>,
    /// What it may serve again, with the far end's copies.
    served: VecDeque<(DeviceKey, Secret)>,
    is_twins_turn: bool,
    link: LinkEnds,
    source: LinkYield,
    capacity: u64,
    /// Oldest first. The bits themselves are drawn when the leader takes them.
    store: VecDeque<Stored>,
    /// The follower's copies of keys that the leader has taken.
    unfetched: HashMap<DeviceKeyId, Secret>,
    diverging: bool,
    eavesdropped_since: Option<Micros>,
    down: bool,
}

#[derive(Clone, Debug)]
pub struct LinkKey {
    pub id: Uuid,
    pub bytes: Secret,
}

struct Stored {
    bytes: u64,
    diverged: bool,
}

impl Device {
    pub fn new(scenario: &Scenario, index: usize) -> Self {
        let link = &scenario.network.links[index];
        let store_bytes = link.bits_per_s() / 8.0 * STORE_S.max(8.0 * scenario.burst_s);
        Self {
            habits: DeviceHabits::default(),
            sizes: scenario.devices,
            served: VecDeque::new(),
            is_twins_turn: false,
            link: link.link_ends(),
            source: scenario.link_yield(index),
            capacity: store_bytes.ceil() as u64,
            store: VecDeque::new(),
            unfetched: HashMap::default(),
            diverging: false,
            eavesdropped_since: None,
            down: false,
        }
    }

    fn generate(&mut self, now: Micros, notices: &mut VecDeque<Notice>) {
        let made = self.source.release(seconds(now));
        let kept = made.min(self.capacity - self.stored_bytes());
        if made > 0 && !self.diverging {
            notices.push_back(Notice::Generated { link: self.link, bytes: made });
            notices.extend((kept < made).then_some(Notice::Dropped { link: self.link, bytes: made - kept }));
        }
        match self.store.back_mut() {
            Some(last) if last.diverged == self.diverging => last.bytes += kept,
            _ if kept > 0 => self.store.push_back(Stored { bytes: kept, diverged: self.diverging }),
            _ => {}
        }
    }

    fn stored_bytes(&self) -> u64 {
        self.store.iter().map(|stored| stored.bytes).sum()
    }

    /// Removes the bytes of the next key, for a draw that has `keys` and lacks `wanted` bytes. Returns how
    /// many, and whether any of them diverged.
    fn take_key(&mut self, keys: usize, wanted: u64) -> Option<(u64, bool)> {
        let front = self.store.front()?.bytes;
        let bytes = match self.sizes.map(|sizes| u64::from(sizes.key_bytes())) {
            Some(size) => {
                Some(size).filter(|_| size <= self.stored_bytes() && (size <= wanted || keys == 0))?
            }
            None if self.habits.repeats_keys && keys < MAX_SMALL_KEYS => {
                front.min(wanted).min(SMALL_KEY_BYTES)
            }
            None => front.min(wanted),
        };
        let (mut lacking, mut diverged) = (bytes, false);
        while let Some(stored) = self.store.front_mut().filter(|_| lacking > 0) {
            let taken = stored.bytes.min(lacking);
            (stored.bytes, lacking, diverged) =
                (stored.bytes - taken, lacking - taken, diverged || stored.diverged);
            self.store.pop_front_if(|stored| stored.bytes == 0);
        }
        (bytes > 0).then_some((bytes, diverged))
    }

    /// How long it takes to serve so many keys. A device of a real size is asked for its status first.
    fn time_for(&self, keys: usize) -> Micros {
        let requests = |sizes: DeviceSizes| 1 + keys.div_ceil(sizes.max_keys_per_request() as usize) as u64;
        self.sizes.map_or(2 * LOCAL_DELAY, |sizes| requests(sizes) * REQUEST_TIME)
    }

    fn repeat(&mut self, rng: &mut impl Rng) -> Vec<DeviceKey> {
        self.served.drain(..self.served.len().saturating_sub(REPEATS_FROM_LAST));
        let older = (!self.served.is_empty()).then(|| &self.served[rng.random_range(0..self.served.len())]);
        let again = self.served.iter().rev().take(REPEATED_KEYS).chain(older);
        again
            .map(|(key, far_copy)| {
                self.unfetched.insert(key.id.clone(), far_copy.clone());
                key.clone()
            })
            .collect()
    }

    fn lose_all(&mut self, notices: &mut VecDeque<Notice>) {
        let bytes = self.store.drain(..).filter(|stored| !stored.diverged).map(|stored| stored.bytes).sum();
        notices.push_back(Notice::Dropped { link: self.link, bytes });
        self.unfetched.clear();
    }
}

impl World {
    /// `link` indexes the network's links.
    pub fn device_habits(&mut self, link: usize) -> &mut DeviceHabits {
        &mut self.devices[link].habits
    }

    /// Keeps to the stated limit: a node cannot know a key that it took on a disk that it has lost.
    pub(super) fn excuse_repeats(&mut self, node: NodeId) {
        self.devices
            .iter_mut()
            .filter(|device| device.link.leader == node)
            .for_each(|device| device.served.clear());
    }

    /// Gives notice of the key that devices have made since they were last asked.
    pub fn flush_devices(&mut self) {
        self.devices.iter_mut().for_each(|device| device.generate(self.now, &mut self.notices));
    }

    /// Brings a device into line with the faults now active.
    pub(super) fn refresh_device(&mut self, index: usize) {
        let faults = self.faults.values().filter_map(|fault| match fault {
            Fault::Link { link, fault } if *link == index => Some(*fault),
            _ => None,
        });
        let faults: Vec<_> = faults.collect();
        let device = &mut self.devices[index];
        device.generate(self.now, &mut self.notices);
        device.down = self.faults.values().any(|fault| *fault == Fault::DevicesDown);
        device.diverging = faults.contains(&LinkFault::Diverge);
        device.eavesdropped_since =
            faults.contains(&LinkFault::Eavesdrop).then(|| device.eavesdropped_since.unwrap_or(self.now));
        let factor: f64 = faults.iter().map(|fault| fault.yield_factor()).product();
        device.source.set_factor(seconds(self.now), if device.down { 0.0 } else { factor });
        if device.down {
            device.lose_all(&mut self.notices);
        }
    }

    pub(super) fn draw(&mut self, process: Process, peer: NodeId, max_bytes: u32, _skip: &[u8]) {
        // Neither copy of a node knows what the other has taken.
        if self.second_copy(process.node).is_some() {
            self.excuse_repeats(process.node);
        }
        let Some(index) = self.topology.link_index(process.node, peer).filter(|_| process.node < peer) else {
            return self
                .misbehaved(process.node, format!("it drew from a link to {peer:?} that it does not lead"));
        };
        let device = &mut self.devices[index];
        device.generate(self.now, &mut self.notices);
        device.is_twins_turn = device.habits.has_dry_twin && !device.is_twins_turn;
        if device.is_twins_turn {
            let device = DeviceState { number: 1, ..DeviceState::default() };
            return self.give(2 * LOCAL_DELAY, process, Input::Drawn { peer, device, keys: Vec::new() });
        }
        let (mut keys, mut wanted) = (device.repeat(&mut self.rng), u64::from(max_bytes));
        while keys.len() < MAX_KEYS_PER_DRAW
            && let Some((taken, diverged)) = device.take_key(keys.len(), wanted)
        {
            wanted = wanted.saturating_sub(taken);
            let mut key =
                LinkKey { id: Uuid::from_u128(self.rng.random()), bytes: Secret::zeroed(taken as usize) };
            self.rng.fill_bytes(key.bytes.expose_mut());
            let mut far_copy = key.bytes.clone();
            if diverged {
                super::tamper::flip_a_bit(far_copy.expose_mut(), &mut self.rng);
            }
            let id = DeviceKeyId::from(key.id.to_string());
            let served = DeviceKey { id: id.clone(), bytes: key.bytes.clone() };
            device.served.extend(device.habits.repeats_keys.then(|| (served.clone(), far_copy.clone())));
            device.unfetched.insert(id, far_copy);
            keys.push(served);
            self.notices.push_back(Notice::Drawn { link: device.link, key, diverged });
        }
        let alarmed = device.eavesdropped_since.is_some_and(|since| self.now >= since + ALARM_DELAY);
        let has_more = keys.len() >= MAX_KEYS_PER_DRAW && wanted > 0 && !device.store.is_empty();
        let (delay, eavesdropping) = (device.time_for(keys.len()), alarmed && !device.down);
        let device = DeviceState {
            number: 0,
            store_bytes: device.capacity,
            eavesdropping,
            has_more,
            ..Default::default()
        };
        self.give(delay, process, Input::Drawn { peer, device, keys });
    }

    pub(super) fn fetch(
        &mut self,
        process: Process,
        peer: NodeId,
        device: u8,
        block: u64,
        ids: &[DeviceKeyId],
    ) {
        let Some(index) = self.topology.link_index(process.node, peer).filter(|_| process.node > peer) else {
            return self.misbehaved(
                process.node,
                format!("it fetched from a link to {peer:?} that it does not follow"),
            );
        };
        let keys: Option<Vec<_>> = ids.iter().map(|id| self.devices[index].unfetched.remove(id)).collect();
        let bytes = keys.map(|keys| Secret::concat(&keys.iter().map(Secret::expose).collect::<Vec<_>>()));
        let DeviceHabits { far_delay, far_end_refuses, .. } = self.devices[index].habits;
        let bytes = bytes.filter(|_| !far_end_refuses);
        self.give(
            self.devices[index].time_for(ids.len()) + far_delay,
            process,
            Input::Fetched { peer, device, block, bytes },
        );
    }
}
