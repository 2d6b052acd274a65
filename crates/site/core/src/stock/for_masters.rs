//! What `enc_keys` asks of the stocks.

use super::ledger::{ReadyKey, StoredKey, TagKey};
use super::{Order, Stocks};
use crate::KeyId;
use crate::env::Env;

pub(crate) enum Quota {
    HasRoom,
    /// The slave's node is being asked which keys have been collected.
    Recounting,
    /// It has not answered, so nobody knows.
    Unanswered,
    Full,
}

impl Stocks {
    /// Reports of collected keys come late, so a pair is refused only on a count made since it asked.
    pub fn check_quota(&mut self, env: &mut Env, order: &Order) -> Quota {
        let (ledger, stock) = (&mut self.common.ledger, order.request.stock_at(env.me()));
        if ledger.is_full(stock) {
            return Quota::Full;
        }
        if ledger.pairs.exceeds_quota(env, &order.request) {
            ledger.count_replies_under_way(env, stock);
        }
        if !ledger.pairs.exceeds_quota(env, &order.request) {
            Quota::HasRoom
        } else if stock.destination != stock.source
            && let end = self.table.activate(env, stock)
            && !end.is_current(env, order.arrived)
        {
            match end.ledger_sync.is_answer_due(env.now, order.arrived) {
                true => Quota::Recounting,
                false => Quota::Unanswered,
            }
        } else {
            ledger.pairs.on_refused(env, &order.request);
            Quota::Full
        }
    }

    /// Ends in a [`StockEvent`](super::StockEvent). If both applications are here, there must be serials for it.
    pub fn order(&mut self, env: &mut Env, order: Order) {
        let stock = order.request.stock_at(env.me());
        if stock.destination != stock.source {
            if let Some(call) = order.request.call() {
                self.common.ledger.retries.begin(stock, call);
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
