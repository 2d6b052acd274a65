//! Gives a key to its slave, and decides when the slave has it.
//!
//! A key stays in both nodes' ledgers until then, so a reply that is lost costs nothing, whatever
//! becomes of this node or its disk meanwhile.
//!
//! | The last reply                    | Who may have the key again              | It is finished   |
//! |-----------------------------------|-----------------------------------------|------------------|
//! | was never wholly written          | Its slave                               | When it expires  |
//! | was written                       | Its slave                               | After [`LINGER`] |
//! | was read, and had a retry token   | Its slave, with that token              | After [`LINGER`] |
//! | was read, and had none            | Nobody                                  | At once          |

use std::collections::VecDeque;

use super::key::Handover;
use super::linger::{LINGER, Lingering};
use super::{Arrival, Ending, HeldKey, Issued, Ledger};
use crate::env::Env;
use crate::journal::{Pending, Record};
use crate::planted::{self, Bug};
use crate::wire::{StockId, StockMessage};
use crate::{AuditEvent, CollectRequest, KeyId, Micros, Progress, Served};

#[derive(Default)]
pub(super) struct Handovers {
    /// Written since the last tick, or loaded. Most are read so soon that they need no record.
    recent: Vec<(StockId, KeyId)>,
    lingering: Lingering<(StockId, KeyId)>,
    /// Their time is over, but a crash would bring them back and start it again. Until their erasure
    /// is durable, the other node must therefore keep its copies.
    erasing: VecDeque<Pending>,
    erasing_keys: VecDeque<(StockId, KeyId)>,
}

impl Handovers {
    pub fn load(&mut self, stock: StockId, untagged: KeyId) {
        self.recent.push((stock, untagged));
    }

    pub fn await_erasure(&mut self, env: &mut Env, stock: StockId, untagged: KeyId) {
        self.erasing.push_back(env.journal.once_durable(()));
        self.erasing_keys.push_back((stock, untagged));
    }

    pub fn erasing(&self, stock: StockId) -> Vec<KeyId> {
        self.erasing_keys.iter().filter(|(of, _)| *of == stock).map(|(_, untagged)| *untagged).collect()
    }
}

impl Ledger {
    /// Every key must be here, whole and this pair's. [`on_progress`](Self::on_progress) follows for each.
    pub fn hand_over(&mut self, env: &mut Env, request: &CollectRequest) -> Served {
        let mut served = Served::default();
        for &id in &request.ids {
            let stock = self.locate(env.me(), id.untagged()).expect("the key was just found");
            served.possible_repeat |= self.may_have_travelled(env, stock, &request.slave, id.untagged());
            self.note_sought_elsewhere(env, stock, id.untagged());
            let held = self.get_mut(stock, id.untagged());
            let HeldKey { stored, handover, in_doubt, .. } = held.expect("the key was just found");
            let key = stored.key.clone().expect("the key was just found");
            if !handover.is_retried_by(request) {
                *in_doubt |= handover.since.is_some();
                handover.token = request.retry.or(handover.token);
                let (master, slave) = (request.master.clone(), request.slave.clone());
                Issued { id, master, slave, retry: None }.audit(
                    env,
                    AuditEvent::Delivered,
                    &key,
                    &stored.paths,
                );
            }
            handover.is_sending = true;
            served.single_path |= stored.single_path;
            served.possible_repeat |= *in_doubt;
            served.keys.push((id, key));
        }
        served
    }

    pub fn on_progress(&mut self, env: &mut Env, stock: StockId, untagged: KeyId, progress: Progress) {
        let Some(HeldKey { handover, in_doubt, .. }) = self.get_mut(stock, untagged) else { return };
        match (progress, handover.since) {
            // It is about a reply from an earlier run, whose token this one does not know.
            (Progress::Read, _) if !handover.was_written => {}
            (Progress::Written | Progress::Unsent, _) if !handover.is_sending => {}
            (Progress::Written, _) if planted::has(Bug::TakeWrittenAsRead) && handover.token.is_none() => {
                self.finish(env, stock, untagged, Ending::Collected)
            }
            (Progress::Read, _) if handover.token.is_some() => handover.is_read = true,
            (Progress::Read, since) => self.finish_collected(env, stock, untagged, since.unwrap_or(env.now)),
            (Progress::Unsent, None) => (*handover, *in_doubt) = (Handover::default(), true),
            (Progress::Written | Progress::Unsent, _) => {
                let is_first = !std::mem::replace(&mut handover.was_written, true);
                handover.is_sending = false;
                if !handover.is_read {
                    handover.since = Some(env.now);
                }
                self.handovers.recent.push((stock, untagged));
                if is_first {
                    env.counters.keys_delivered += 1;
                    self.note_collected(stock, untagged);
                }
            }
        }
    }

    /// The slave is asking at a new home, so it did not read this node's reply. Its time to ask again
    /// now runs there, and this copy must outlast it.
    pub fn call_off_handover(&mut self, env: &mut Env, stock: StockId, untagged: KeyId) {
        let Some(HeldKey { stored, handover, in_doubt, .. }) = self.get_mut(stock, untagged) else { return };
        *in_doubt |= std::mem::take(handover).was_written;
        if std::mem::take(&mut stored.is_handed_over) {
            env.journal.put(Record::Key(stock, untagged), stored);
        }
        self.handovers.recent.retain(|key| *key != (stock, untagged));
        self.note_sought_elsewhere(env, stock, untagged);
    }

    /// Records which keys have been handed over, so that a restart keeps them for [`LINGER`] and
    /// not for their lifetime.
    pub fn store_handovers(&mut self, env: &mut Env) {
        for (stock, untagged) in std::mem::take(&mut self.handovers.recent) {
            let can_serve = !self.may_be_stale(env, stock, untagged);
            let Some(HeldKey { stored, handover, .. }) = self.get_mut(stock, untagged) else { continue };
            if !std::mem::replace(&mut stored.is_handed_over, true) {
                env.journal.put(Record::Key(stock, untagged), stored);
            }
            if can_serve {
                let since = *handover.since.get_or_insert(env.now);
                self.handovers.lingering.push(since, (stock, untagged));
            } else {
                self.handovers.recent.push((stock, untagged));
            }
        }
    }

    pub(super) fn end_handovers(&mut self, env: &mut Env) {
        while let Some((since, (stock, untagged))) = self.handovers.lingering.pop_due(env) {
            let Some(HeldKey { handover, .. }) = self.get_mut(stock, untagged) else { continue };
            if handover.since != Some(since) || handover.is_sending {
                // A repeat has put off its report, but must not keep it in its pair's quota.
                if handover.was_written && stock.destination == env.me() && stock.source != env.me() {
                    self.news.push((stock, StockMessage::Collected(vec![untagged])));
                }
                continue;
            }
            // An earlier process wrote the reply, and the slave may still be calling that one.
            if !handover.was_written && env.copy_may_run_until.is_some_and(|until| env.now < until + LINGER) {
                handover.since = Some(env.now);
                self.handovers.lingering.push(env.now, (stock, untagged));
            } else {
                self.finish(env, stock, untagged, Ending::Lapsed);
            }
        }
    }

    /// Returns the stock of a lapsed key that can now be reported.
    pub fn next_erased(&mut self, env: &Env) -> Option<StockId> {
        env.journal.release_next(&mut self.handovers.erasing)?;
        let (stock, untagged) = self.handovers.erasing_keys.pop_front()?;
        let account = self.account(stock);
        account.to_report.push(untagged);
        account.report_by = Some(env.now);
        Some(stock)
    }

    /// Whether the key came from a disk that may be old, and so may have been finished long ago.
    pub fn may_be_stale(&self, env: &Env, stock: StockId, untagged: KeyId) -> bool {
        env.disk_may_be_old
            && !self.is_caught_up(stock)
            && self.get(stock, untagged).is_some_and(|held| held.arrival == Arrival::Loaded)
    }

    /// The source too must erase the key within 5 s of the reply, so its report cannot wait as long as usual.
    fn finish_collected(&mut self, env: &mut Env, stock: StockId, untagged: KeyId, since: Micros) {
        self.finish(env, stock, untagged, Ending::Collected);
        let report_by = self.account(stock).report_by.get_or_insert(Micros::MAX);
        *report_by = (since + LINGER).min(*report_by);
    }
}
