//! What every part of a stock works on, at either end.

use super::keep_alive::SOURCE_PATIENCE;
use super::lots::Lot;
use super::shipping::{Cargo, Shipping};
use crate::Micros;
use crate::channel::Channel;
use crate::env::Env;
use crate::ledger::TagKey;
use crate::pool::Pool;
use crate::routing::Route;
use crate::site::Site;
use crate::wire::{Binding, ChannelId, Cut, Message, StockId, StockMessage};

pub(super) struct Shared {
    pub id: StockId,
    pub channel: Channel,
    pub pool: Pool<Lot>,
    pub shipping: Shipping,
}

impl Shared {
    pub fn new(env: &mut Env, id: StockId) -> Self {
        let channel = Channel::new(env, ChannelId::Stock(id));
        Self { id, channel, pool: Pool::new(), shipping: Shipping::default() }
    }

    pub fn send(&mut self, message: StockMessage) {
        self.channel.send(Message::Stock(message));
    }

    pub fn ship(&mut self, site: &mut Site, route: Route, cargo: Cargo) {
        self.shipping.start(site, self.id, &mut self.channel, route, cargo);
    }

    /// Hides `tag_key` for the other node. `None` without a session.
    pub fn binding(&self, keys: Vec<Cut>, tag_key: &TagKey) -> Option<Binding> {
        let secret = self.channel.secret_in_use()?;
        let hidden_tag_key = self.channel.mask(secret, keys.first()?.id.0.as_bytes(), tag_key.0)?;
        Some(Binding { secret, hidden_tag_key, keys })
    }

    /// `None` if the secret that hides it is no longer held.
    pub fn tag_key(&self, binding: &Binding) -> Option<TagKey> {
        let first = binding.keys.first()?.id;
        self.channel.mask(binding.secret, first.0.as_bytes(), binding.hidden_tag_key).map(TagKey)
    }

    /// Whether the destination has lately said that it holds none of the source's secrets.
    pub fn is_asked_for_secret(&self, now: Micros) -> bool {
        self.channel.needs_seed(now) && self.channel.greeted.is_some_and(|at| now < at + SOURCE_PATIENCE)
    }
}
