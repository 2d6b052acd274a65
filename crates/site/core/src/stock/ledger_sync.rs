//! Keeps the two nodes' ledgers in step, for one session: compares them, and reports finished keys.

use std::mem::{replace, take};

use super::context::Common;
use super::ledger::{Ending, HeldKey, Ledger, Listing};
use super::restoring::Restoring;
use super::shared::Shared;
use crate::env::Env;
use crate::wire::{LedgerMessage, Memo, MemoMessage, TermsMessage};
use crate::{KeyId, MILLISECOND, Micros, SECOND};

/// Collected keys are reported together this often. The source erases its copies within a further
/// 2.5 s, and takes the reports as signs of life.
const REPORT_DELAY: Micros = 1400 * MILLISECOND;
/// This many are reported without delay.
const REPORT_BATCH: usize = 256;
const ASK_SPACING: Micros = 30 * MILLISECOND;
/// A call waits for a new memo, so the answer is asked for again this often.
const NUDGE: Micros = 40 * MILLISECOND;
const IDS_PER_REPORT: usize = 16_384;
/// A destination that takes longer over a recount is not waited for.
const RECOUNT_WITHIN: Micros = 100 * MILLISECOND;
/// A node that has just started has its sessions by then.
const CONNECTS_WITHIN: Micros = 2 * SECOND;
/// Keeps a message within its limit, whatever the names.
pub(super) const CLAIMS_PER_MESSAGE: usize = 512;

#[derive(Default)]
enum Session {
    #[default]
    Closed,
    /// With the parts of the other node's ledger that have come so far.
    Comparing(Listing),
    /// Each end knows what the other holds, so keys may be bound.
    InStep,
}

#[derive(Default)]
pub(super) struct LedgerSync {
    pub restoring: Restoring,
    session: Session,
    report_at: Option<Micros>,
    /// When this node asked for the recount that it awaits, and for the last one that it got.
    recounting_since: Option<Micros>,
    recounted_as_of: Option<Micros>,
    /// Keys that both nodes have lost, if the other's answer to a recount shows that its ledger was the current one.
    lost_by_both: Vec<KeyId>,
    has_recounted: bool,
    /// Since when the destination has owed word of some memo.
    memos_sent_at: Option<Micros>,
}

impl LedgerSync {
    pub fn open(env: &mut Env, ledger: &mut Ledger, shared: &mut Shared) -> Self {
        shared.tell_lifetime(env);
        // The source must not take them for lost.
        ledger.tell_drops_again(shared.id);
        Self::send_drops(ledger, shared);
        ledger.listing(env, shared.id).into_iter().for_each(|message| shared.send(message));
        if shared.channel.leads {
            ledger.tell_owners_again(shared.id);
        }
        Self { session: Session::Comparing(Listing::default()), ..Self::default() }
    }

    pub fn is_in_step(&self) -> bool {
        matches!(self.session, Session::InStep)
    }

    pub fn has_work(&self) -> bool {
        self.restoring.owes_any() || self.report_at.is_some()
    }

    pub fn on_ledger(
        &mut self,
        env: &mut Env,
        Common { ledger, serials, .. }: &mut Common,
        shared: &mut Shared,
        (held, missing): (Vec<KeyId>, Vec<KeyId>),
        complete_to: Option<KeyId>,
    ) {
        let Session::Comparing(theirs) = &mut self.session else { return };
        theirs.add(ledger.account(shared.id), held, missing);
        let Some(complete_to) = complete_to else { return };
        let (mut owed, lost) = ledger.reconcile(env, shared.id, Listing { complete_to, ..take(theirs) });
        owed.retain(|id| !ledger.expires_soon(shared.id, *id));
        self.restoring.owe(ledger, shared, owed);
        self.lost_by_both = lost;
        self.session = Session::InStep;
        if !self.lost_by_both.is_empty() {
            self.is_current(env, env.now, shared);
        }
        if shared.channel.leads {
            serials.raise(ledger.account(shared.id).complete_to.serial() + 1);
        }
    }

    pub fn on_memos(
        &mut self,
        env: &mut Env,
        ledger: &mut Ledger,
        shared: &mut Shared,
        mut memos: Vec<(KeyId, Memo)>,
    ) {
        if let Session::Comparing(theirs) = &mut self.session {
            theirs.add_memos(memos);
        } else if !shared.channel.leads {
            // The source takes this node for a slow keeper, and does without it.
            memos.retain(|(_, memo)| memo.shares == 0 || !env.tenure.is_leaving(env.now));
            memos.iter().for_each(|(id, memo)| ledger.store_memo(env, shared.id, *id, *memo));
            let stored = MemoMessage::MemosStored(memos.into_iter().map(|(id, _)| id).collect());
            shared.unsent.push_back(env.journal.once_durable(stored.into()));
        }
    }

    pub fn awaits_memos(&self) -> bool {
        self.memos_sent_at.is_some()
    }

    pub fn send_memos(&mut self, env: &mut Env, ledger: &mut Ledger, shared: &mut Shared) {
        let account = ledger.account(shared.id);
        let unsent = take(&mut account.unsent_memos).into_iter();
        let memos = Vec::from_iter(unsent.filter_map(|id| Some((id, *account.new_memos.get(&id)?))));
        memos.chunks(IDS_PER_REPORT).for_each(|part| shared.send(MemoMessage::Memos(part.to_vec())));
        if account.new_memos.is_empty() {
            self.memos_sent_at = None;
        } else if env.reached(*self.memos_sent_at.get_or_insert(env.now) + NUDGE) {
            let next = shared.channel.probe_every(env, NUDGE);
            env.wake_at(next);
        }
    }

    pub fn send_owners(now: Micros, ledger: &mut Ledger, shared: &mut Shared) {
        let owners = ledger.take_owners_due(now, shared.id);
        owners.chunks(CLAIMS_PER_MESSAGE).for_each(|part| shared.send(MemoMessage::Owners(part.to_vec())));
    }

    pub fn send_drops(ledger: &mut Ledger, shared: &mut Shared) {
        let drops = ledger.take_drops(shared.id);
        drops.chunks(IDS_PER_REPORT).for_each(|part| shared.send(LedgerMessage::Dropped(part.to_vec())));
    }

    pub fn on_dropped(
        &mut self,
        env: &mut Env,
        ledger: &mut Ledger,
        shared: &mut Shared,
        keys: Vec<(KeyId, u64, bool)>,
    ) {
        let stock = shared.id;
        shared.send(TermsMessage::LongestLifetime(ledger.longest_lifetime_s(stock)));
        for (id, after_s, may_be_delivered) in keys {
            if may_be_delivered {
                ledger.on_sent_elsewhere(stock, id);
            }
            if ledger.get(stock, id).is_none() {
                // It may have been renumbered, which nothing else would report.
                ledger.account(stock).finished.extend(self.is_in_step().then_some(id));
            } else if ledger.on_dropped(env, stock, id, after_s) && self.is_in_step() {
                self.restoring.owe_too(id);
            }
        }
    }

    pub fn on_memos_stored(&mut self, now: Micros, ledger: &mut Ledger, shared: &Shared, ids: Vec<KeyId>) {
        ids.iter().for_each(|id| _ = ledger.account(shared.id).new_memos.remove(id));
        self.memos_sent_at = Some(now);
    }

    /// Whether the other node has answered a question that was put no earlier than `since`. If not, it is asked.
    /// Nothing else that it says is sure to be as recent, since it may have lain unread through a pause.
    pub fn is_current(&mut self, env: &mut Env, since: Micros, shared: &mut Shared) -> bool {
        if self.recounted_as_of >= Some(since) {
            return true;
        }
        if self.is_in_step() && self.recounting_since.is_none() {
            self.recounting_since = Some(env.now);
            shared.send(LedgerMessage::Recount);
        }
        shared.channel.probe_every(env, ASK_SPACING);
        false
    }

    /// Whether a call that came at `since` should still wait for that answer.
    pub fn is_answer_due(&self, now: Micros, since: Micros) -> bool {
        now < self.recounting_since.map_or(since, |asked_at| asked_at.min(since)) + RECOUNT_WITHIN
    }

    /// A source records a key as expired unless it hears that its slave has been sent it.
    pub fn on_finished(env: &mut Env, ledger: &mut Ledger, shared: &mut Shared, ids: Vec<KeyId>) {
        let was_sent =
            |id: &KeyId| ledger.get(shared.id, *id).is_some_and(|held| held.stored.may_be_delivered());
        let sent = Vec::from_iter(ids.iter().copied().filter(was_sent));
        if !shared.channel.leads && !sent.is_empty() {
            shared.send(LedgerMessage::Collected(sent));
        }
        ids.into_iter().for_each(|id| ledger.finish(env, shared.id, id, Ending::Reported));
    }

    /// Call after [`report`](Self::report), which tells the destination of these keys.
    pub fn finish_lapsed(&mut self, env: &mut Env, ledger: &mut Ledger, shared: &mut Shared) {
        while let Some(&(at, id)) = ledger.account(shared.id).lapsed.front()
            && (self.is_current(env, at, shared)
                || env.reached(at.max(env.started_at + CONNECTS_WITHIN) + RECOUNT_WITHIN))
        {
            ledger.account(shared.id).lapsed.pop_front();
            ledger.finish(env, shared.id, id, Ending::Expired);
        }
    }

    pub fn on_recount(&mut self, env: &mut Env, ledger: &mut Ledger, shared: &mut Shared) {
        ledger.count_replies_under_way(env, shared.id);
        self.report_at = Some(env.now);
        self.report(env.now, ledger, shared);
        // A destination's later answers are only for a quota, which must not cost a sync for each refusal.
        match shared.channel.leads || !replace(&mut self.has_recounted, true) {
            true => shared.deny(env, LedgerMessage::Recounted),
            false => shared.send(LedgerMessage::Recounted),
        }
    }

    pub fn on_recounted(&mut self, env: &mut Env, ledger: &mut Ledger, shared: &Shared) {
        self.recounted_as_of = self.recounting_since.take();
        self.lost_by_both.drain(..).for_each(|id| ledger.finish(env, shared.id, id, Ending::Reported));
    }

    pub fn report_by(&mut self, at: Micros) {
        self.report_at = Some(at);
    }

    pub fn report(&mut self, now: Micros, ledger: &mut Ledger, shared: &mut Shared) {
        let account = ledger.account(shared.id);
        if !account.has_news() {
            self.report_at = None;
            return;
        }
        let due = *self.report_at.get_or_insert(now + REPORT_DELAY);
        let is_going_anyway = shared.channel.has_output() || shared.channel.leads;
        if is_going_anyway || account.finished.len() >= REPORT_BATCH || now >= due {
            let (mut collected, finished) = (take(&mut account.collected), take(&mut account.finished));
            let read = take(&mut account.read);
            let is_news = |held: &HeldKey| !shared.channel.leads || held.stored.is_share();
            collected.retain(|id| ledger.get(shared.id, *id).is_some_and(is_news));
            collected
                .chunks(IDS_PER_REPORT)
                .for_each(|ids| shared.send(LedgerMessage::Collected(ids.to_vec())));
            read.chunks(IDS_PER_REPORT).for_each(|keys| shared.send(LedgerMessage::ReadUnder(keys.to_vec())));
            finished
                .chunks(IDS_PER_REPORT)
                .for_each(|ids| shared.send(LedgerMessage::Finished(ids.to_vec())));
            self.report_at = None;
        }
    }
}
