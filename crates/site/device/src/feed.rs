//! The devices that feed one link: [`Output::Draw`] and [`Output::Fetch`] in, their answers out.
//!
//! Each device has a task of its own, so a slow or dead one holds up no other. None acts without an order.
//!
//! [`Output::Draw`]: keybraid_core::Output::Draw
//! [`Output::Fetch`]: keybraid_core::Output::Fetch

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keybraid_core::wire::BlockId;
use keybraid_core::{DeviceKeyId, DrawSizes, FetchFailure, Input, NodeId};
use keybraid_etsi::Endpoint;
use tokio::sync::mpsc;

use crate::Device;

/// A device that is replaced, removed or dropped still answers the orders that it has.
pub struct Feed {
    peer: NodeId,
    tasks: BTreeMap<u8, Task>,
    give: Arc<dyn Fn(Input) + Send + Sync>,
}

struct Task {
    orders: mpsc::UnboundedSender<Order>,
    is_drawing: Arc<AtomicBool>,
}

enum Order {
    Draw(u32),
    Fetch(BlockId, Vec<DeviceKeyId>),
    Redirect(Endpoint),
}

impl Feed {
    /// The answers go to `give`.
    pub fn new(peer: NodeId, give: impl Fn(Input) + Send + Sync + 'static) -> Self {
        Self { peer, tasks: BTreeMap::new(), give: Arc::new(give) }
    }

    /// Starts a task for the device, which replaces any with its number. `bytes_per_s` is the link's
    /// nominal rate.
    pub fn insert(&mut self, mut device: Device, bytes_per_s: u64) {
        let (peer, give, number) = (self.peer, self.give.clone(), device.state(bytes_per_s).number);
        let ((sender, mut orders), is_drawing) = (mpsc::unbounded_channel(), Arc::<AtomicBool>::default());
        self.tasks.insert(number, Task { orders: sender, is_drawing: is_drawing.clone() });
        tokio::spawn(async move {
            while let Some(order) = orders.recv().await {
                match order {
                    Order::Draw(max_bytes) => {
                        let keys = device.draw(max_bytes).await;
                        is_drawing.store(false, Ordering::SeqCst);
                        give(Input::Drawn { peer, device: device.state(bytes_per_s), keys });
                    }
                    Order::Fetch(block, ids) => {
                        give(Input::Fetched { peer, device: number, block, bytes: device.fetch(&ids).await })
                    }
                    Order::Redirect(endpoint) => device.redirect(endpoint),
                }
            }
        });
    }

    pub fn remove(&mut self, number: u8) {
        self.tasks.remove(&number);
    }

    /// Uses a new address or certificate from the next request on.
    pub fn redirect(&self, number: u8, endpoint: Endpoint) {
        self.order(number, Order::Redirect(endpoint));
    }

    pub fn draw(&self, sizes: &DrawSizes) {
        for (number, task) in &self.tasks {
            if let Some(max_bytes) = sizes.of(*number)
                && !task.is_drawing.swap(true, Ordering::SeqCst)
            {
                self.order(*number, Order::Draw(max_bytes));
            }
        }
    }

    pub fn fetch(&self, device: u8, block: BlockId, ids: Vec<DeviceKeyId>) {
        if !self.order(device, Order::Fetch(block, ids)) {
            (self.give)(Input::Fetched { peer: self.peer, device, block, bytes: Err(FetchFailure::Other) });
        }
    }

    /// Returns whether there is such a device.
    fn order(&self, number: u8, order: Order) -> bool {
        self.tasks.get(&number).is_some_and(|task| task.orders.send(order).is_ok())
    }
}
