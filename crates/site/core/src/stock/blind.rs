//! Slaves whose replies cannot say that a key took one path, and so cannot have such a key.
//!
//! Only a slave's own node sees how it calls. So that node remembers them and tells each source, which then
//! refuses their masters rather than issue what could never be collected. After a move the former home tells the new one,
//! and any node that has heard it from a former home remembers it as its own.

use std::collections::BTreeMap;

use super::shared::Shared;
use crate::env::Env;
use crate::wire::StockMessage;
use crate::{AppName, History};

/// They bound what a lying peer can cost.
const MAX_NAMES: usize = 1 << 16;
const MAX_NAME_BYTES: usize = 1024;

/// Each with its name's revocation count, since the name's next holder starts afresh.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(super) struct BlindSlaves(BTreeMap<AppName, u32>);

impl BlindSlaves {
    /// Returns whether that is news.
    pub fn add(&mut self, slave: &AppName, revoked: u32) -> bool {
        let is_news = self.0.len() < MAX_NAMES && slave.len() <= MAX_NAME_BYTES && !self.has(slave, revoked);
        self.0.extend(is_news.then(|| (slave.clone(), revoked)));
        is_news
    }

    pub fn has(&self, slave: &str, revoked: u32) -> bool {
        self.0.get(slave).is_some_and(|then| *then >= revoked)
    }

    /// Those that have moved, and have not been revoked since they called.
    pub fn moved<'a>(&'a self, env: &'a Env) -> impl Iterator<Item = (&'a AppName, u32, &'a History)> {
        let current = self.0.iter().filter(|(slave, then)| env.config.revocations.of("", slave)[1] <= **then);
        current.filter_map(|(slave, then)| Some((slave, *then, env.config.moves.of(slave)?)))
    }

    /// Call as a session opens, before the ledgers are compared.
    pub fn tell(&self, shared: &mut Shared) {
        if !shared.channel.leads {
            self.0.iter().for_each(|(slave, then)| shared.send(StockMessage::Blind(slave.clone(), *then)));
        }
    }
}
