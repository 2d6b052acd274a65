//! Gives a key to its slave, and decides when it is finished.
//!
//! A node cannot see whether a reply arrived, and erasing too soon would leave the master alone with the
//! key. So it stays in both ledgers, and its slave may ask again, until the first of these:
//!
//! 1. The reply was plainly read, and its call had no retry token.
//! 2. The slave has [moved on](super::unconfirmed) to later keys.
//! 3. It is the oldest, and its pair holds over a quota of such keys.
//! 4. Its lifetime ends.

use super::key::Reply;
use super::{Ending, HeldKey, Issued, Ledger, State};
use crate::env::Env;
use crate::planted::{self, Bug};
use crate::wire::StockId;
use crate::{AuditEvent, CollectRequest, KeyId, Progress, Served};

impl Ledger {
    /// Every key must be here, whole and this pair's. [`on_replied`](Self::on_replied) follows.
    pub fn hand_over(&mut self, env: &mut Env, request: &CollectRequest) -> Served {
        let mut served = Served::default();
        for &id in &request.ids {
            let stock = self.locate(env.me(), id.untagged()).expect("the key was just found");
            let has_travelled = self.may_have_travelled(env, stock, &request.slave, id.untagged());
            let HeldKey { stored, state, .. } =
                self.get_mut(stock, id.untagged()).expect("it was just found");
            let key = stored.key.clone().expect("the key was just found");
            let taker =
                Issued { id, master: request.master.clone(), slave: request.slave.clone(), retry: None };
            let reply = state.retried_by(request).unwrap_or_else(|| {
                taker.audit(env, AuditEvent::Delivered, &key, &stored.paths);
                Reply { token: request.retry, is_repeat: has_travelled || *state != State::Fresh }
            });
            // This may be only a stray copy of the call that was read.
            *state = if matches!(state, State::Read(_)) { *state } else { State::Sending(reply) };
            stored.issued.get_or_insert(taker);
            served.single_path |= stored.single_path;
            served.possible_repeat |= reply.is_repeat;
            served.keys.push((id, key));
        }
        served
    }

    /// Its slave still wants this key, whatever the answer will be.
    pub fn on_asked(&mut self, stock: StockId, untagged: KeyId) {
        let held = self.accounts.get(&stock).and_then(|account| account.entries.get(&untagged));
        held.and_then(|held| held.stored.issued.as_ref()).inspect(|issued| self.unconfirmed.renew(issued));
    }

    /// How far one reply has got.
    pub fn on_replied(&mut self, env: &mut Env, ids: &[KeyId], progress: Progress) {
        let (mut written, mut newest) = (Vec::new(), None);
        for untagged in ids.iter().map(|id| id.untagged()) {
            let Some(stock) = self.locate(env.me(), untagged) else { continue };
            let HeldKey { stored, state, .. } = self.get_mut(stock, untagged).expect("it was just located");
            match (progress, *state) {
                // No slave has asked for it, so the reply was its master's. Only a retry could learn its ID now.
                (Progress::Unsent, State::Fresh)
                    if stored.issued.as_ref().is_some_and(|key| key.retry.is_none()) =>
                {
                    self.finish(env, stock, untagged, Ending::Expired)
                }
                (Progress::Unsent | Progress::Unknown, State::Fresh) => {
                    stored.issued.clone().iter().for_each(|issued| self.pairs.pass(issued))
                }
                (Progress::Read, State::Written(reply)) if reply.token.is_some() => {
                    *state = State::Read(reply)
                }
                (Progress::Read, State::Written(_)) => self.finish(env, stock, untagged, Ending::Collected),
                // As when the slave has asked both machines.
                (Progress::Read, State::Sending(reply)) if stored.is_handed_over && reply.token.is_none() => {
                    self.finish(env, stock, untagged, Ending::Collected)
                }
                (Progress::Written, State::Sending(_)) if planted::has(Bug::TakeWrittenAsRead) => {
                    self.finish(env, stock, untagged, Ending::Collected)
                }
                (Progress::Unsent | Progress::Unknown, State::Sending(reply)) if !stored.is_handed_over => {
                    *state = State::InDoubt(Some(reply))
                }
                (_, State::Sending(reply))
                | (Progress::Written | Progress::Abandoned, State::InDoubt(Some(reply)))
                    if progress != Progress::Read =>
                {
                    *state = State::Written(reply);
                    written.extend(stored.issued.clone());
                    if !stored.is_handed_over {
                        newest = newest.max((progress == Progress::Written).then_some(untagged));
                        env.counters.keys_delivered += 1;
                        self.on_collected(stock, untagged);
                        self.account(stock).collected.extend(stock.peer_of(env.me()).map(|_| untagged));
                        self.unstored.push((stock, untagged));
                    }
                }
                // It is about an earlier reply, perhaps from an earlier run.
                _ => {}
            }
        }
        for (untagged, ending) in self.unconfirmed.on_written(env, &written, newest) {
            env.counters.unconfirmed_keys_dropped += u64::from(ending == Ending::Crowded);
            if let Some(stock) = self.locate(env.me(), untagged) {
                self.finish(env, stock, untagged, ending);
            }
        }
    }

    /// The slave has been sent this key, by either node.
    pub fn on_collected(&mut self, stock: StockId, untagged: KeyId) {
        let Some(account) = self.accounts.get_mut(&stock) else { return };
        let Some(held) = account.entries.get_mut(&untagged) else { return };
        // Only a source counts keys as issued.
        account.uncollected -= usize::from(account.issued > 0 && held.is_uncollected());
        held.stored.is_handed_over = true;
        self.leave_quota(stock, untagged);
    }

    pub fn leave_quota(&mut self, stock: StockId, untagged: KeyId) {
        let held = self.accounts.get(&stock).and_then(|account| account.entries.get(&untagged));
        if let Some(issued) = held.and_then(|held| held.stored.issued.as_ref()) {
            self.pairs.remove(issued, Ending::Collected);
        }
    }

    /// Records erasures, and who has been sent each key, or a restart would keep it for its whole lifetime.
    pub fn store_changes(&mut self, env: &mut Env) {
        for (stock, untagged) in std::mem::take(&mut self.unstored) {
            self.store_alone(env, stock, untagged);
        }
        self.store_pages(env);
    }
}
