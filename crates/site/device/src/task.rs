//! Runs one [`Device`]: orders in, their answers out.

use std::time::Duration;

use keybraid_core::{DeviceKey, DeviceKeyId, DeviceState, MAX_KEYS_PER_DRAW, Secret};
use keybraid_etsi::Endpoint;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use crate::device::Device;

/// A store that lasts longer than this is left to the core's own draws.
const ROOMY_STORE: Duration = Duration::from_secs(10);
/// The limits on how often a small store is emptied. One of unknown size gets the first.
const DRAIN_PERIODS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_millis(20));
/// Draining stops when the core has not drawn for this long.
const CORE_LOST_INTEREST: Duration = Duration::from_secs(10);

pub(crate) enum Order {
    Draw(u32),
    Fetch(Vec<DeviceKeyId>),
    /// Use a new address or certificate from the next request on.
    Redirect(Endpoint),
}

pub(crate) enum Answer {
    Drawn(DeviceState, Vec<DeviceKey>),
    /// With how long it took.
    Fetched(Option<Secret>, Duration),
}

impl Device {
    /// Gives each draw and fetch exactly one `answer`, until there can be no more orders. Between
    /// draws it empties a store that would overflow at the link's nominal `bytes_per_s`.
    pub(crate) async fn run(
        mut self,
        bytes_per_s: u64,
        mut orders: mpsc::UnboundedReceiver<Order>,
        answer: impl Fn(Answer),
    ) {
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
                        held.extend(self.draw(room).await);
                        continue;
                    }
                },
            };
            match order {
                Some(Order::Draw(max_bytes)) => {
                    last_draw = Some((Instant::now(), max_bytes));
                    if held.is_empty() {
                        held = self.draw(max_bytes).await;
                    }
                    answer(Answer::Drawn(self.state(), take_oldest(&mut held, max_bytes)));
                }
                Some(Order::Fetch(ids)) => {
                    let started = Instant::now();
                    answer(Answer::Fetched(self.fetch(&ids).await, started.elapsed()));
                }
                Some(Order::Redirect(endpoint)) => self.redirect(endpoint),
                None => return,
            }
        }
    }

    /// A third of the time in which the store fills, if that is short.
    fn drain_period(&self, bytes_per_s: u64) -> Option<Duration> {
        let (unknown, shortest) = DRAIN_PERIODS;
        match self.known_profile()?.store_bytes {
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
