//! All of a node's stocks, and which of them need attention.

use std::collections::{BTreeMap, BTreeSet};

use super::Stock;
use crate::env::Env;
use crate::site::Site;
use crate::wire::{StockId, Ticket};
use crate::{Micros, NodeId};

#[derive(Default)]
pub(crate) struct Stocks {
    stocks: BTreeMap<StockId, Stock>,
    /// Those that have had news since they last ran.
    stirred: BTreeSet<StockId>,
    /// Those that wait for a sync, the witnesses or a timer.
    waiting: BTreeSet<StockId>,
    /// Those with shipments on their way out.
    shipping: BTreeSet<StockId>,
}

impl Stocks {
    pub fn get(&self, id: StockId) -> Option<&Stock> {
        self.stocks.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Stock> {
        self.stocks.values()
    }

    /// The stock, made if need be and marked as needing attention.
    pub fn stir(&mut self, env: &mut Env, id: StockId) -> &mut Stock {
        self.stirred.insert(id);
        self.stocks.entry(id).or_insert_with(|| Stock::new(env, id))
    }

    pub fn stir_waiting(&mut self) {
        self.stirred.extend(&self.waiting);
    }

    /// The stock with a shipment under this ticket, marked as needing attention.
    pub fn stir_shipper(&mut self, ticket: Ticket) -> Option<&mut Stock> {
        let ships = |id: &&StockId| self.stocks.get(id).is_some_and(|stock| stock.ships(ticket));
        let id = *self.shipping.iter().find(ships)?;
        self.stirred.insert(id);
        self.stocks.get_mut(&id)
    }

    pub fn on_connected(&mut self, env: &mut Env, peer: NodeId) {
        for (id, stock) in
            self.stocks.iter_mut().filter(|(id, _)| id.source == peer || id.destination == peer)
        {
            stock.probe(env);
            self.stirred.insert(*id);
        }
    }

    pub fn on_disconnected(&mut self, now: Micros, peer: NodeId) {
        let toward_peer = self.stocks.iter_mut().filter(|(id, _)| id.destination == peer);
        toward_peer.for_each(|(_, stock)| stock.on_disconnected(now));
    }

    pub fn discard_unissued(&mut self, site: &mut Site) {
        self.stocks.values_mut().for_each(|stock| stock.discard_unissued(site));
    }

    pub fn discard_reserves(&mut self, env: &mut Env) {
        self.stocks.values_mut().for_each(|stock| stock.discard_reserve(env));
        self.stirred.extend(self.stocks.keys());
    }

    pub fn tick(&mut self, site: &mut Site) {
        for (id, stock) in &mut self.stocks {
            if stock.tick(site) {
                self.stirred.insert(*id);
            }
        }
    }

    pub fn expire(&mut self, site: &mut Site) {
        self.stocks.retain(|_, stock| stock.expire(site));
    }

    /// Runs every stock that has had news. Returns whether there were any.
    pub fn advance(&mut self, site: &mut Site) -> bool {
        let any = !self.stirred.is_empty();
        while let Some(id) = self.stirred.pop_first() {
            let Some(stock) = self.stocks.get_mut(&id) else { continue };
            stock.advance(site);
            mark(&mut self.waiting, id, stock.is_waiting());
            mark(&mut self.shipping, id, stock.is_shipping());
        }
        any
    }
}

fn mark(set: &mut BTreeSet<StockId>, id: StockId, is_member: bool) {
    match is_member {
        true => set.insert(id),
        false => set.remove(&id),
    };
}
