//! What a link's leader knows of each device that feeds the link, and the alarms that follow.

use std::collections::BTreeMap;

use super::cadence::Cadence;
use crate::{DeviceKey, DeviceState, Micros, SECOND};

/// Even a dead device answers a draw, with no keys. One that has not for this long was removed.
const REMOVED_AFTER: Micros = 120 * SECOND;

struct Device {
    eavesdropping: bool,
    last_answer: Micros,
    cadence: Cadence,
    /// Keys that are too few to make a block yet.
    gathered: Vec<DeviceKey>,
}

#[derive(Default)]
pub(super) struct Devices(BTreeMap<u8, Device>);

impl Devices {
    /// Returns all that has been gathered from this device.
    pub fn on_drawn(&mut self, now: Micros, state: DeviceState, keys: Vec<DeviceKey>) -> &mut Vec<DeviceKey> {
        self.0.retain(|&number, device| number == state.number || now < device.last_answer + REMOVED_AFTER);
        let device = self.0.entry(state.number).or_insert_with(|| Device {
            eavesdropping: false,
            last_answer: now,
            cadence: Cadence::new(now),
            gathered: Vec::new(),
        });
        (device.eavesdropping, device.last_answer) = (state.eavesdropping, now);
        device.gathered.extend(keys);
        &mut device.gathered
    }

    pub fn cadence(&mut self, number: u8) -> Option<&mut Cadence> {
        self.0.get_mut(&number).map(|device| &mut device.cadence)
    }

    pub fn excuse_silence(&mut self, now: Micros) {
        self.0.values_mut().for_each(|device| device.cadence.excuse_silence(now));
    }

    pub fn is_any_overdue(&self, now: Micros) -> bool {
        self.0.values().any(|device| device.cadence.is_overdue(now))
    }

    pub fn is_any_eavesdropped(&self) -> bool {
        self.0.values().any(|device| device.eavesdropping)
    }
}
