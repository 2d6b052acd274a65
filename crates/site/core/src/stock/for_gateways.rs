//! What a gateway asks about the keys that it has exported, and those that it has taken as pads.

use super::Stocks;
use crate::env::Env;
use crate::wire::KeyClaim;
use crate::{AppName, Glance, KeyId, UnfinishedKey};

impl Stocks {
    pub fn glance(&self, env: &Env, [master, slave]: &[AppName; 2], ids: &[KeyId]) -> Glance {
        let (ledger, revoked) = (&self.common.ledger, env.config.revocations.of(master, slave));
        let unfinished = |id: &KeyId| {
            let stock = ledger.accounts.locate(env.me(), id.untagged())?;
            let stored = &ledger.get(stock, id.untagged())?.stored;
            let is_claimed = || {
                let (master, slave) = (master.clone(), slave.clone());
                let claim =
                    KeyClaim { id: *id, master, slave, revoked, retry: None, refuse_single_path: false };
                ledger.accounts.check_claim(env, stock, &claim).is_ok()
            };
            let is_known = stored.issued.as_ref().map_or_else(is_claimed, |key| key.id == *id);
            let is_pairs = stored.issued.as_ref().map(|key| (&key.master, &key.slave) == (master, slave));
            let is_alive = stored.dropped.is_none() && !stored.is_dead(env);
            (is_alive && is_pairs != Some(false)).then(|| UnfinishedKey {
                id: *id,
                time_left: ledger.accounts.time_left(env, id.untagged()),
                bytes: stored.key.clone().filter(|_| is_known),
            })
        };
        let is_slave_blind = env.blind.has(slave, revoked[1]);
        Glance { keys: ids.iter().filter_map(unfinished).collect(), is_slave_blind }
    }

    pub fn move_on(&mut self, env: &mut Env, [master, slave]: [AppName; 2]) {
        self.common.ledger.finish_left_keys(env, &(master, slave));
    }

    pub fn give_up(&mut self, env: &mut Env, [master, slave]: &[AppName; 2], ids: &[KeyId]) {
        let ledger = &mut self.common.ledger;
        for id in ids {
            if let Some(stock) =
                ledger.accounts.locate_own(env.me(), id.untagged()).filter(|it| it.source == env.me())
                && let Some(held) = ledger.get(stock, id.untagged())
                && let Some(key) = &held.stored.issued
                && (key.id, &key.master, &key.slave, key.retry) == (*id, master, slave, None)
                && !held.stored.stage.may_be_delivered()
            {
                ledger.finish_unseen(env, stock, id.untagged());
                env.journal.hurry();
            }
        }
    }
}
