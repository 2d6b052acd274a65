//! The link devices: what each yields, and its ETSI 014 store.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use keybraid_core::{
    DeviceKey, DeviceKeyId, DeviceState, DrawSizes, FetchFailure, Input, LinkEnds, LinkSpec,
    MAX_KEYS_PER_DRAW, MILLISECOND, MachineId, Micros, NodeId, SECOND, Secret, Topology,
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
const SMALL_STORE_PERIOD: Micros = 200 * MILLISECOND;
const SLOW_DRAW_TIME: Micros = SECOND / 2;
/// A node gives up a fetch that takes longer.
const FETCH_TIMEOUT: Micros = 60 * SECOND;
/// The number of a link's second device.
const TWIN: u8 = u8::MAX;

/// How a link's devices differ from ideal ones.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceHabits {
    pub repeats_keys: bool,
    /// How much longer the far end takes to answer.
    pub far_delay: Micros,
    /// And for each byte.
    pub far_time_per_byte: Micros,
    pub far_end_refuses: bool,
    /// The far end serves its status, and no key.
    pub far_end_is_doubtful: bool,
    /// The far end says that it has no such key, whatever is asked.
    pub far_end_lacks: bool,
    /// The near end serves only this much in a draw, which takes half a second.
    pub slow_draw_bytes: Option<u32>,
    /// The link has a second device, which never has key.
    pub has_dry_twin: bool,
    /// What that device holds at the far end, if it says.
    pub twin_far_store_bytes: Option<u64>,
    /// The link has a second device, whose far end takes 10 s to fail.
    pub has_hung_twin: bool,
    /// Each end holds only this much. The far one drops the oldest.
    pub small_store_bytes: Option<u64>,
    /// Only the far end is small. It drops the oldest of the keys that have been drawn, or of all that were made.
    pub far_store_bytes: Option<u64>,
    pub far_end_holds_backlog: bool,
    /// Its IDs count from 1.
    pub counts_ids: bool,
    /// Its status has no count, or counts no further than this.
    pub has_no_count: bool,
    pub counts_up_to: Option<u64>,
    /// It has room for this much.
    pub large_store_bytes: Option<u64>,
    /// Its status refreshes the count only this often.
    pub recounts_every: Micros,
    /// Only the follower's end reports an eavesdropper.
    pub only_far_end_alarms: bool,
    /// As the nodes' settings give them.
    pub number: u8,
    pub series: u64,
}

pub(super) struct Device {
    habits: DeviceHabits,
    sizes: Option<DeviceSizes>,
    /// What it may serve again.
    served: VecDeque<Served>,
    keys_served: u128,
    /// What its status counts, and until when.
    count: (u64, Micros),
    /// Those of `unfetched`, oldest first, while the store is small.
    unfetched_ids: VecDeque<DeviceKeyId>,
    link: LinkEnds,
    source: LinkYield,
    capacity: u64,
    /// Oldest first. The bits themselves are drawn when the leader takes them.
    store: VecDeque<Stored>,
    /// The follower's copies of keys that the leader has taken.
    unfetched: HashMap<DeviceKeyId, Secret>,
    /// How much of the oldest key in `store` the far end has lost.
    far_lost_bytes: u64,
    /// A slow device is not asked again before it has answered.
    busy_until: Micros,
    diverging: bool,
    eavesdropped_since: Option<Micros>,
    down: bool,
}

#[derive(Clone, Debug)]
pub struct LinkKey {
    pub id: Uuid,
    pub bytes: Secret,
}

struct Served {
    key: DeviceKey,
    far_copy: Secret,
    /// By the leader, and by the follower.
    is_remembered: [bool; 2],
}

struct Stored {
    bytes: u64,
    diverged: bool,
}

impl Device {
    pub fn new(scenario: &Scenario, index: usize) -> Self {
        let link = &scenario.network.links[index];
        let store_bytes =
            link.bits_per_s() / 8.0 * STORE_S.max(8.0 * link.burst_s.unwrap_or(scenario.burst_s));
        Self {
            habits: DeviceHabits::default(),
            sizes: scenario.devices,
            served: VecDeque::new(),
            keys_served: 0,
            count: (0, 0),
            unfetched_ids: VecDeque::new(),
            link: link.link_ends(),
            source: scenario.link_yield(index),
            capacity: store_bytes.ceil() as u64,
            store: VecDeque::new(),
            unfetched: HashMap::default(),
            far_lost_bytes: 0,
            busy_until: 0,
            diverging: false,
            eavesdropped_since: None,
            down: false,
        }
    }

    fn generate(&mut self, now: Micros, notices: &mut VecDeque<Notice>) {
        let made = self.source.release(seconds(now));
        let kept = made.min(self.capacity().saturating_sub(self.stored_bytes()));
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

    fn capacity(&self) -> u64 {
        self.habits.small_store_bytes.or(self.habits.large_store_bytes).unwrap_or(self.capacity)
    }

    fn keep_for_far_end(&mut self, id: DeviceKeyId, copy: Secret) {
        if self.far_lost_bytes > 0 {
            self.far_lost_bytes = self.far_lost_bytes.saturating_sub(copy.len() as u64);
            return;
        }
        self.unfetched.insert(id.clone(), copy);
        if let Some(most) = self.habits.small_store_bytes.or(self.habits.far_store_bytes) {
            let backlog = if self.habits.far_end_holds_backlog { self.stored_bytes() } else { 0 };
            self.unfetched_ids.push_back(id);
            while self.unfetched.values().map(|key| key.len() as u64).sum::<u64>() + backlog > most
                && let Some(oldest) = self.unfetched_ids.pop_front()
            {
                self.unfetched.remove(&oldest);
            }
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
            .map(|Served { key, far_copy, .. }| {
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

    /// Adds key to both of a link's devices at once, as a satellite's pass or a courier does.
    pub fn load_devices(&mut self, link: usize, bytes: u64) {
        let device = &mut self.devices[link];
        device.generate(self.now, &mut self.notices);
        device.store.push_back(Stored { bytes, diverged: false });
        self.notices.push_back(Notice::Generated { link: device.link, bytes });
    }

    /// The far device restarts empty, and the near one keeps its backlog.
    pub fn empty_far_device(&mut self, link: usize) {
        let device = &mut self.devices[link];
        device.generate(self.now, &mut self.notices);
        device.far_lost_bytes = device.stored_bytes();
        device.unfetched.clear();
    }

    /// Gives the link its next generation. Each machine has yet to be [told](Self::tell_generations).
    pub fn replace_devices(&mut self, link: usize) {
        let mut links = self.topology.links().to_vec();
        links[link].generation += 1;
        self.topology = Arc::new(Topology::new(links, Default::default()));
    }

    pub fn tell_generations(&mut self, machine: MachineId) {
        let all = self.topology.clone();
        self.reconfigure_machine(machine, |config| {
            let is_known =
                |link: &&LinkSpec| config.topology.link_index(link.ends.leader, link.ends.follower).is_some();
            let links = all.links().iter().filter(is_known).copied().collect();
            config.topology = Arc::new(Topology::new(links, Default::default()));
        });
    }

    /// Moves the devices of one link to another, with the keys that they may serve again.
    pub fn move_devices(&mut self, from: usize, to: usize) {
        self.devices[to].served = std::mem::take(&mut self.devices[from].served);
        self.devices[to].habits = std::mem::take(&mut self.devices[from].habits);
    }

    /// This node may have lost its record of the keys that it has taken. Devices go on repeating each one until both
    /// ends of their link have, when nothing could know it again.
    pub(super) fn on_record_lost(&mut self, node: NodeId) {
        for Device { link, served, unfetched, .. } in &mut self.devices {
            let Some(end) = [link.leader, link.follower].iter().position(|end| *end == node) else {
                continue;
            };
            served.retain_mut(|served| {
                served.is_remembered[end] = false;
                let is_known = served.is_remembered.contains(&true);
                if !is_known {
                    unfetched.remove(&served.key.id);
                }
                is_known
            });
        }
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

    pub(super) fn draw(&mut self, process: Process, peer: NodeId, sizes: &DrawSizes) {
        // Neither copy of a node knows what the other has taken.
        for end in [process.node, peer] {
            if self.second_copy(end).is_some() {
                self.on_record_lost(end);
            }
        }
        let leads = process.node < peer;
        let Some(index) = self.topology.link_index(process.node, peer).filter(|_| leads || sizes.usual == 0)
        else {
            return self
                .misbehaved(process.node, format!("it drew from a link to {peer:?} that it does not lead"));
        };
        let generation =
            self.hosts[process.host].settings.in_force().topology.generation(process.node, peer).unwrap_or(0);
        let device = &mut self.devices[index];
        device.generate(self.now, &mut self.notices);
        let DeviceHabits { number, series, has_dry_twin, has_hung_twin, .. } = device.habits;
        let alarmed = device.eavesdropped_since.is_some_and(|since| self.now >= since + ALARM_DELAY);
        let eavesdropping = alarmed && !device.down && !(leads && device.habits.only_far_end_alarms);
        let state = DeviceState { number, generation, series, eavesdropping, ..DeviceState::default() };
        if !leads {
            let DeviceHabits { far_store_bytes: far, twin_far_store_bytes, .. } = device.habits;
            if let Some(store_bytes) = twin_far_store_bytes {
                let device = DeviceState { number: TWIN, store_bytes, ..state };
                self.give(LOCAL_DELAY, process, Input::Drawn { peer, device, keys: Vec::new() });
            }
            let state = DeviceState {
                store_bytes: far.unwrap_or(0),
                draw_every: far.map(|_| SMALL_STORE_PERIOD),
                ..state
            };
            return self.give(
                2 * LOCAL_DELAY,
                process,
                Input::Drawn { peer, device: state, keys: Vec::new() },
            );
        }
        if (has_dry_twin || has_hung_twin) && sizes.of(TWIN).is_some() {
            let key = || DeviceKey { id: format!("twin {}", self.now).into(), bytes: Secret::zeroed(256) };
            let (device, keys) =
                (DeviceState { number: TWIN, ..state }, Vec::from_iter(has_hung_twin.then(key)));
            self.give(LOCAL_DELAY, process, Input::Drawn { peer, device, keys });
        }
        let Some(max_bytes) = sizes.of(number).filter(|_| self.now >= self.devices[index].busy_until) else {
            return;
        };
        let device = &mut self.devices[index];
        let held = device.stored_bytes();
        if self.now >= device.count.1 {
            let counted = held.min(device.habits.counts_up_to.unwrap_or(u64::MAX));
            device.count = (counted, self.now + device.habits.recounts_every);
        }
        let slow_bytes = device.habits.slow_draw_bytes.unwrap_or(u32::MAX);
        let mut wanted = u64::from(max_bytes.min(slow_bytes));
        // A draw of nothing only reads the status.
        let mut keys = if max_bytes > 0 { device.repeat(&mut self.rng) } else { Vec::new() };
        while max_bytes > 0
            && keys.len() < MAX_KEYS_PER_DRAW
            && let Some((taken, diverged)) = device.take_key(keys.len(), wanted)
        {
            wanted = wanted.saturating_sub(taken);
            device.keys_served += 1;
            let id = if device.habits.counts_ids { device.keys_served } else { self.rng.random() };
            let mut key = LinkKey { id: Uuid::from_u128(id), bytes: Secret::zeroed(taken as usize) };
            self.rng.fill_bytes(key.bytes.expose_mut());
            let mut far_copy = key.bytes.clone();
            if diverged {
                super::tamper::flip_a_bit(far_copy.expose_mut(), &mut self.rng);
            }
            let id = DeviceKeyId::from(key.id.to_string());
            let served = DeviceKey { id: id.clone(), bytes: key.bytes.clone() };
            let again =
                || Served { key: served.clone(), far_copy: far_copy.clone(), is_remembered: [true; 2] };
            device.served.extend(device.habits.repeats_keys.then(again));
            device.keep_for_far_end(id, far_copy);
            keys.push(served);
            self.notices.push_back(Notice::Drawn { link: device.link, key, diverged });
        }
        let state = DeviceState {
            store_bytes: device.capacity(),
            stored_bytes: (!device.habits.has_no_count)
                .then(|| device.count.0.saturating_sub(held - device.stored_bytes())),
            draw_every: device.habits.small_store_bytes.map(|_| SMALL_STORE_PERIOD),
            has_more: (keys.len() >= MAX_KEYS_PER_DRAW && wanted > 0 || slow_bytes < max_bytes)
                && !device.store.is_empty(),
            ..state
        };
        let mut delay = device.time_for(keys.len());
        if device.habits.slow_draw_bytes.is_some() {
            (delay, device.busy_until) = (SLOW_DRAW_TIME, self.now + SLOW_DRAW_TIME);
        }
        self.give(delay, process, Input::Drawn { peer, device: state, keys });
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
        if device == TWIN {
            return self.give(
                10 * SECOND,
                process,
                Input::Fetched { peer, device, block, bytes: Err(FetchFailure::Other) },
            );
        }
        let keys: Option<Vec<_>> = ids.iter().map(|id| self.devices[index].unfetched.remove(id)).collect();
        let bytes = keys.map(|keys| Secret::concat(&keys.iter().map(Secret::expose).collect::<Vec<_>>()));
        let DeviceHabits { far_delay, far_time_per_byte, far_end_refuses, far_end_lacks, .. } =
            self.devices[index].habits;
        let for_bytes = bytes.as_ref().map_or(0, |bytes| bytes.len() as u64 * far_time_per_byte);
        let bytes = if far_end_refuses || for_bytes > FETCH_TIMEOUT {
            Err(FetchFailure::Other)
        } else if self.devices[index].habits.far_end_is_doubtful {
            Err(FetchFailure::Doubtful)
        } else {
            bytes.filter(|_| !far_end_lacks).ok_or(FetchFailure::Lacking)
        };
        self.give(
            self.devices[index].time_for(ids.len()) + far_delay + for_bytes.min(FETCH_TIMEOUT),
            process,
            Input::Fetched { peer, device, block, bytes },
        );
    }
}
