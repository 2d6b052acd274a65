//! What `enc_keys` asks of the stocks.

use super::ledger::{ReadyKey, StoredKey, TagKey};
use super::{Order, Stocks};
use crate::KeyId;
use crate::env::Env;

pub(crate) enum Quota {
    HasRoom,
    /// The slave's node is being asked which keys have been collected.
    Recounting,
    Full,
}

impl Stocks {
    /// Reports of collected keys come late, so a pair is refused only on a count made since it asked.
    pub fn check_quota(&mut self, env: &mut Env, order: &Order) -> Quota {
        let (pairs, stock) = (&mut self.common.ledger.pairs, order.request.stock_at(env.me()));
        if !pairs.exceeds_quota(env, &order.request) {
            Quota::HasRoom
        } else if stock.destination != stock.source
            && let end = self.table.activate(env, stock)
            && !end.is_current(env, order.arrived)
            && end.ledger_sync.is_answer_due(env.now, order.arrived)
        {
            Quota::Recounting
        } else {
            pairs.on_refused(env, &order.request);
            Quota::Full
        }
    }

    /// Ends in a [`StockEvent`](super::StockEvent). If both applications are here, there must be serials for it.
    pub fn order(&mut self, env: &mut Env, order: Order) {
        let stock = order.request.stock_at(env.me());
        if stock.destination != stock.source {
            if let Some(token) = order.request.retry {
                self.common.ledger.retries.begin(stock, token);
            }
            return self.table.activate(env, stock).order(env, &mut self.common, order);
        }
        let tag_key = TagKey::random(env);
        let make = |_| {
            let id = KeyId::new(self.common.serials.take(stock.destination), stock.source, stock.grade);
            let stored = StoredKey::new(env.random_secret(order.request.key_bytes as usize), &tag_key, false);
            ((id, stored), ReadyKey { id, single_path: false, bound_at: env.now })
        };
        let (stored, ready) = (0..order.request.count).map(make).unzip();
        let bound = self.common.ledger.bind(env, stock, stored, ());
        self.common.fill(env, order, ready, &bound);
    }
}
