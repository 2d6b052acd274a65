//! Slaves whose replies cannot say that a key took one path, and so cannot have such a key.
//!
//! Only a slave's own node sees how it calls. So that node remembers them and tells each source, which then
//! refuses their masters rather than issue what could never be collected.

use std::collections::BTreeSet;

use super::shared::Shared;
use crate::AppName;
use crate::wire::StockMessage;

/// They bound what a lying peer can cost.
const MAX_NAMES: usize = 1 << 16;
const MAX_NAME_BYTES: usize = 1024;

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(super) struct BlindSlaves(BTreeSet<AppName>);

impl BlindSlaves {
    /// Returns whether that is news.
    pub fn add(&mut self, slave: &AppName) -> bool {
        self.0.len() < MAX_NAMES && slave.len() <= MAX_NAME_BYTES && self.0.insert(slave.clone())
    }

    pub fn has(&self, slave: &str) -> bool {
        self.0.contains(slave)
    }

    /// Call as a session opens, before the ledgers are compared.
    pub fn tell(&self, shared: &mut Shared) {
        if !shared.channel.leads {
            self.0.iter().for_each(|slave| shared.send(StockMessage::Blind(slave.clone(), 0)));
        }
    }
}
