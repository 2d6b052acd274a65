//! The devices that feed one link: [`Output::Draw`] and [`Output::Fetch`] in, their answers out.
//!
//! Every device is asked at once, and each answer serves one draw. So a slow or dead device holds up
//! no other, and each block comes from one device.
//!
//! [`Output::Draw`]: keybraid_core::Output::Draw
//! [`Output::Fetch`]: keybraid_core::Output::Fetch

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use keybraid_core::{DeviceKey, DeviceKeyId, DeviceState, Input, NodeId};
use keybraid_etsi::Endpoint;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::Device;
use crate::task::{Answer, Order};

/// A link has one block under way at a time. So while it has other devices, one that has failed a
/// fetch is passed over for this many times as long as that took.
const REST: u32 = 4;

/// A device that is replaced, removed or dropped still answers the order that it has.
pub struct Feed {
    devices: BTreeMap<u8, mpsc::UnboundedSender<Order>>,
    desk: Arc<Mutex<Desk>>,
}

/// Where the devices' answers meet the core's orders.
struct Desk {
    peer: NodeId,
    give: Box<dyn Fn(Input) + Send>,
    is_draw_open: bool,
    /// Devices whose answer to a draw the core has not yet had.
    asked: BTreeSet<u8>,
    drawn: VecDeque<(DeviceState, Vec<DeviceKey>)>,
    resting_until: BTreeMap<u8, Instant>,
}

impl Feed {
    /// Each order gets exactly one answer, through `give`.
    pub fn new(peer: NodeId, give: impl Fn(Input) + Send + 'static) -> Self {
        let (asked, drawn, resting_until) = Default::default();
        let desk = Desk { peer, give: Box::new(give), is_draw_open: false, asked, drawn, resting_until };
        Self { devices: BTreeMap::new(), desk: Arc::new(Mutex::new(desk)) }
    }

    /// Starts a task for the device, which replaces any with its number. `bytes_per_s` is the link's
    /// nominal rate.
    pub fn insert(&mut self, device: Device, bytes_per_s: u64) {
        let ((sender, orders), desk) = (mpsc::unbounded_channel(), self.desk.clone());
        let number = device.state().number;
        self.devices.insert(number, sender);
        tokio::spawn(device.run(bytes_per_s, orders, move |answer| lock(&desk).take(number, answer)));
    }

    pub fn remove(&mut self, number: u8) {
        self.devices.remove(&number);
    }

    /// Uses a new address or certificate from the next request on.
    pub fn redirect(&self, number: u8, endpoint: Endpoint) {
        self.order(number, Order::Redirect(endpoint));
    }

    pub fn draw(&self, max_bytes: u32) {
        let mut desk = lock(&self.desk);
        for &number in self.devices.keys() {
            if desk.asked.insert(number) {
                self.order(number, Order::Draw(max_bytes));
            }
        }
        if desk.asked.is_empty() {
            desk.drawn.push_back(Default::default());
        }
        desk.is_draw_open = true;
        desk.close_draw();
    }

    pub fn fetch(&self, number: u8, ids: Vec<DeviceKeyId>) {
        let desk = lock(&self.desk);
        let rests = |until: &Instant| self.devices.len() > 1 && Instant::now() < *until;
        if desk.resting_until.get(&number).is_some_and(rests) || !self.order(number, Order::Fetch(ids)) {
            (desk.give)(Input::Fetched { peer: desk.peer, device: number, block: 0, bytes: None });
        }
    }

    /// Returns whether there is such a device.
    fn order(&self, number: u8, order: Order) -> bool {
        self.devices.get(&number).is_some_and(|device| device.send(order).is_ok())
    }
}

impl Desk {
    fn take(&mut self, number: u8, answer: Answer) {
        match answer {
            Answer::Drawn(device, keys) => {
                self.drawn.push_back((device, keys));
                self.close_draw();
            }
            Answer::Fetched(bytes, took) => {
                if bytes.is_none() {
                    self.resting_until.insert(number, Instant::now() + REST * took);
                }
                (self.give)(Input::Fetched { peer: self.peer, device: number, block: 0, bytes });
            }
        }
    }

    fn close_draw(&mut self) {
        if let Some((device, keys)) = self.drawn.pop_front_if(|_| self.is_draw_open) {
            self.is_draw_open = false;
            self.asked.remove(&device.number);
            (self.give)(Input::Drawn { peer: self.peer, device, keys });
        }
    }
}

fn lock(desk: &Mutex<Desk>) -> MutexGuard<'_, Desk> {
    desk.lock().expect("never poisoned")
}
