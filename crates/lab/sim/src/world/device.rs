//! The link devices: what each yields, and its ETSI 014 store.

use std::collections::VecDeque;

use foldhash::HashMap;
use keybraid_core::{DeviceKey, DeviceKeyId, DeviceState, Input, LinkEnds, Micros, NodeId, SECOND, Secret};
use keybraid_model::{LinkFault, LinkYield, Scenario};
use rand::{Rng, RngCore};
use uuid::Uuid;

use super::{Fault, LOCAL_DELAY, Notice, Process, World};
use crate::seconds;

/// A device keeps this many seconds of its mean yield, or a few bursts if they are longer.
const STORE_S: f64 = 300.0;
/// The latest that a device's eavesdropping alarm may come.
const ALARM_DELAY: Micros = 2 * SECOND;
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
        let kept = made.min(self.capacity - self.store.iter().map(|stored| stored.bytes).sum::<u64>());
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

    pub(super) fn draw(&mut self, process: Process, peer: NodeId, max_bytes: u32) {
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
        while let Some(stored) = device.store.front_mut().filter(|_| wanted > 0) {
            let is_small = device.habits.repeats_keys && keys.len() < MAX_SMALL_KEYS;
            let most = if is_small { wanted.min(SMALL_KEY_BYTES) } else { wanted };
            let (taken, diverged) = (stored.bytes.min(most), stored.diverged);
            (stored.bytes, wanted) = (stored.bytes - taken, wanted - taken);
            device.store.pop_front_if(|stored| stored.bytes == 0);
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
        let device =
            DeviceState { number: 0, store_bytes: device.capacity, eavesdropping: alarmed && !device.down };
        self.give(2 * LOCAL_DELAY, process, Input::Drawn { peer, device, keys });
    }

    pub(super) fn fetch(&mut self, process: Process, peer: NodeId, ids: &[DeviceKeyId]) {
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
        self.give(2 * LOCAL_DELAY + far_delay, process, Input::Fetched { peer, bytes });
    }
}
