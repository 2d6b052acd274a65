//! Runs a [`Device`] for the core: [`Output::Draw`] and [`Output::Fetch`] in, their answers out.
//!
//! [`Output::Draw`]: keybraid_core::Output::Draw
//! [`Output::Fetch`]: keybraid_core::Output::Fetch

use std::time::Duration;

use keybraid_core::{DeviceKey, Input, NodeId};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use uuid::Uuid;

use super::{Device, MAX_KEYS_PER_DRAW};
use keybraid_etsi::{Endpoint, KeepAlive};

/// A store that lasts longer than this is left to the core's own draws.
const ROOMY_STORE: Duration = Duration::from_secs(10);
/// The limits on how often a small store is emptied. One of unknown size gets the first.
const DRAIN_PERIODS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_millis(20));
/// Draining stops when the core has not drawn for this long.
const CORE_LOST_INTEREST: Duration = Duration::from_secs(10);

enum Order {
    Draw(u32),
    Fetch(Vec<Uuid>),
    Redirect(Endpoint),
}

/// Dropping it ends the task, once orders already given have been answered.
pub struct DeviceHandle(mpsc::UnboundedSender<Order>);

impl DeviceHandle {
    pub fn draw(&self, max_bytes: u32) {
        self.order(Order::Draw(max_bytes));
    }

    pub fn fetch(&self, ids: Vec<Uuid>) {
        self.order(Order::Fetch(ids));
    }

    /// Uses a new address or certificate from the next request on.
    pub fn redirect(&self, endpoint: Endpoint) {
        self.order(Order::Redirect(endpoint));
    }

    fn order(&self, order: Order) {
        // The core has one order outstanding at a time, and the task ends only with its runtime.
        let _ = self.0.send(order);
    }
}

impl Device {
    /// A handle, and a task to spawn that gives each order exactly one `answer`. Between draws it
    /// empties a store that would overflow at the link's nominal `bytes_per_s`.
    pub fn into_task(
        mut self,
        peer: NodeId,
        bytes_per_s: u64,
        mut answer: impl FnMut(Input),
    ) -> (DeviceHandle, impl Future<Output = ()>) {
        let (handle, mut orders) = mpsc::unbounded_channel();
        let task = async move {
            let mut held = Vec::new();
            let mut last_draw: Option<(Instant, u32)> = None;
            loop {
                let room = last_draw
                    .filter(|(at, _)| at.elapsed() < CORE_LOST_INTEREST)
                    .and_then(|(_, max_bytes)| room(&held, max_bytes));
                let order = match self.drain_period(bytes_per_s).zip(room) {
                    None => orders.recv().await,
                    Some((period, room)) => match timeout(period, orders.recv()).await {
                        Ok(order) => order,
                        Err(_) => {
                            held.extend(self.draw(room).await.keys);
                            continue;
                        }
                    },
                };
                match order {
                    Some(Order::Draw(max_bytes)) => {
                        last_draw = Some((Instant::now(), max_bytes));
                        if held.is_empty() {
                            held = self.draw(max_bytes).await.keys;
                        }
                        let keys = take_oldest(&mut held, max_bytes);
                        answer(Input::Drawn { peer, keys, eavesdropping: self.eavesdropping() });
                    }
                    Some(Order::Fetch(ids)) => answer(Input::Fetched { peer, bytes: self.fetch(&ids).await }),
                    Some(Order::Redirect(endpoint)) => self.http = KeepAlive::new(endpoint),
                    None => return,
                }
            }
        };
        (DeviceHandle(handle), task)
    }

    /// A third of the time in which the store fills, if that is short.
    fn drain_period(&self, bytes_per_s: u64) -> Option<Duration> {
        let (unknown, shortest) = DRAIN_PERIODS;
        match self.profile?.0.store_bytes {
            0 => Some(unknown),
            bytes => {
                let fills_in = Duration::from_millis(bytes.saturating_mul(1000) / bytes_per_s.max(1));
                (fills_in < ROOMY_STORE).then(|| (fills_in / 3).max(shortest))
            }
        }
    }
}

/// How much more may be held for the core's next draw.
fn room(held: &[DeviceKey], max_bytes: u32) -> Option<u32> {
    let held_bytes: usize = held.iter().map(|key| key.bytes.len()).sum();
    let room = (max_bytes as usize).saturating_sub(held_bytes);
    (room > 0 && held.len() < MAX_KEYS_PER_DRAW).then_some(room as u32)
}

/// Just enough keys to reach `max_bytes`, or all.
fn take_oldest(held: &mut Vec<DeviceKey>, max_bytes: u32) -> Vec<DeviceKey> {
    let mut bytes = 0;
    let last = held.iter().position(|key| {
        bytes += key.bytes.len();
        bytes >= max_bytes as usize
    });
    held.drain(..last.map_or(held.len(), |last| last + 1)).collect()
}
