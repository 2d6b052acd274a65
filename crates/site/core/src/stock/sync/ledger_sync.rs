//! Keeps the two nodes' ledgers in step, for one session: compares them, and reports finished keys.

mod comparison;

use std::collections::BTreeSet;
use std::mem::{replace, take};

use comparison::Comparison;

use super::restoring::Restoring;
use crate::env::Env;
use crate::stock::context::Common;
use crate::stock::ledger::{AGES_PER_MESSAGE, Ending, HeldKey, Ledger};
use crate::stock::shared::Shared;
use crate::wire::{LedgerMessage, Listing, Sum, TermsMessage};
use crate::{KeyId, MILLISECOND, Micros, SECOND};

/// Collected keys are reported together this often. The source erases its copies within a further
/// 2.5 s, and takes the reports as signs of life.
const REPORT_DELAY: Micros = 1400 * MILLISECOND;
/// This many are reported without delay.
const REPORT_BATCH: usize = 256;
const ASK_SPACING: Micros = 30 * MILLISECOND;
const IDS_PER_REPORT: usize = 512;
/// A destination that has lost keys is told whose the newest so many are. It asks about the rest that were read.
const OWNERS_TOLD_AGAIN: usize = 2048;
/// A destination that takes longer over a recount is not waited for.
const RECOUNT_WITHIN: Micros = 100 * MILLISECOND;
/// A node that has just started has its sessions by then.
const CONNECTS_WITHIN: Micros = 2 * SECOND;
/// Keeps a message within its limit, whatever the names.
pub(in crate::stock) const CLAIMS_PER_MESSAGE: usize = 512;

#[derive(Default)]
pub(in crate::stock) struct LedgerSync {
    pub restoring: Restoring,
    /// Kept until neither end has more to ask.
    pub comparison: Option<Comparison>,
    /// This end knows what the other holds, and the other way round.
    is_in_step: bool,
    pub is_peer_in_step: bool,
    may_bind: bool,
    owners_told: usize,
    has_ages_to_ask: bool,
    report_at: Option<Micros>,
    /// When this node asked for the recount that it awaits, and for the last one that it got.
    recounting_since: Option<Micros>,
    recounted_as_of: Option<Micros>,
    /// Keys that both nodes have lost, if the other's answer to a recount shows that its ledger was the current one.
    lost_by_both: BTreeSet<KeyId>,
}

impl LedgerSync {
    pub fn open(env: &mut Env, ledger: &mut Ledger, shared: &mut Shared) -> Self {
        shared.tell_lifetime(env);
        ledger.begin_comparing(env, shared.id).into_iter().for_each(|message| shared.send(message));
        Self::send_forgotten(ledger, shared);
        Self { comparison: Some(Comparison::open(ledger, shared)), ..Self::default() }
    }

    pub fn is_in_step(&self) -> bool {
        self.is_in_step
    }

    /// New keys need not wait for the old ones to be compared.
    pub fn may_bind(&self) -> bool {
        self.may_bind
    }

    pub fn has_work(&self) -> bool {
        self.restoring.owes_any() || self.report_at.is_some()
    }

    /// Whether it waits for a timer.
    pub fn is_waiting(&self) -> bool {
        self.has_ages_to_ask || self.comparison.as_ref().is_some_and(Comparison::has_steps)
    }

    fn is_level(&self) -> bool {
        self.is_in_step || self.comparison.as_ref().is_some_and(Comparison::is_level)
    }

    /// Takes the next step of the comparison.
    pub fn compare(
        &mut self,
        env: &mut Env,
        Common { ledger, serials, .. }: &mut Common,
        shared: &mut Shared,
    ) {
        if self.is_in_step {
            ledger.ask_ages(env, shared.id).into_iter().for_each(|question| shared.send(question));
            self.has_ages_to_ask = ledger.account(shared.id).has_ages_to_ask();
        }
        let Some(comparison) = &mut self.comparison else { return };
        let unentered = comparison.advance(env, ledger, shared);
        let is_done = comparison.is_done();
        for id in unentered {
            self.on_lacking(ledger, shared, id);
            if shared.channel.leads && self.owners_told < OWNERS_TOLD_AGAIN {
                self.owners_told += usize::from(ledger.accounts.tell_owner_again(shared.id, id));
            }
        }
        if is_done && !replace(&mut self.is_in_step, true) {
            ledger.on_compared(env, shared.id);
            shared.send(LedgerMessage::Compared);
            if !self.lost_by_both.is_empty() {
                self.is_current(env, env.now, shared);
            }
        }
        if self.is_level() && !replace(&mut self.may_bind, true) && shared.channel.leads {
            serials.raise(ledger.account(shared.id).end());
        }
        self.comparison.take_if(|_| self.is_in_step && self.is_peer_in_step);
    }

    pub fn on_newer(&mut self, env: &mut Env, ledger: &mut Ledger, shared: &mut Shared, listing: &Listing) {
        let Some(comparison) = &mut self.comparison else { return };
        comparison.on_newer(env, ledger, shared, listing);
        listing.of(shared.id).for_each(|(id, listed)| ledger.on_listed(env, shared.id, id, listed));
    }

    /// Returns whether this node now owes more keys.
    pub fn on_answer(
        &mut self,
        env: &mut Env,
        ledger: &mut Ledger,
        shared: &Shared,
        listing: Option<Listing>,
        sums: Vec<Sum>,
    ) -> bool {
        let Some(comparison) = &mut self.comparison else { return false };
        comparison.on_answer(shared, listing.as_ref(), sums);
        let (stock, mut owes_more) = (shared.id, false);
        for (id, listed) in listing.iter().flat_map(|listing| listing.of(stock)) {
            ledger.on_listed(env, stock, id, listed);
            if listed.is_whole || self.restoring.owes(id) {
                continue;
            }
            if ledger.get(stock, id).is_none() {
                self.on_unknown(ledger, shared, id);
            } else if listed
                .dropped_after_s
                .filter(|_| shared.channel.leads)
                .is_none_or(|after_s| ledger.on_dropped(env, stock, id, after_s))
            {
                self.on_lacking(ledger, shared, id);
                owes_more = true;
            }
        }
        owes_more
    }

    /// The other node has not got this key's bytes.
    fn on_lacking(&mut self, ledger: &Ledger, shared: &Shared, id: KeyId) {
        match ledger.get(shared.id, id).map(|held| &held.stored) {
            Some(stored) if stored.key.is_none() => _ = self.lost_by_both.insert(id),
            Some(stored) if !ledger.sweeps.expires_soon(shared.id, id) => {
                self.restoring.owe(id, stored.stage.is_handed_over())
            }
            _ => {}
        }
    }

    /// The other node waits for a key that is not here. It may have been renumbered, which nothing else would report.
    fn on_unknown(&self, ledger: &mut Ledger, shared: &Shared, id: KeyId) {
        let account = ledger.account(shared.id);
        let has_entered = self.is_in_step || self.comparison.as_ref().is_some_and(|it| it.had_entered(id));
        account.finished.extend(has_entered.then_some(id));
    }

    pub fn send_owners(env: &Env, ledger: &mut Ledger, shared: &mut Shared) {
        let ids = ledger.accounts.take_owners_due(env, shared.id);
        Self::send_owners_of(env, ledger, shared, &ids);
        let laxer = ledger.take_laxer(shared.id);
        laxer.chunks(IDS_PER_REPORT).for_each(|part| shared.send(LedgerMessage::Laxer(part.to_vec())));
    }

    /// Their ages go first, since an owner alone would have them counted from now.
    pub fn send_owners_of(env: &Env, ledger: &Ledger, shared: &mut Shared, ids: &[KeyId]) {
        for ids in ids.chunks(CLAIMS_PER_MESSAGE.min(AGES_PER_MESSAGE)) {
            // Whichever end has a read key had its age with its bytes, or as it handed it over.
            let is_waiting =
                |id: &KeyId| ledger.get(shared.id, *id).is_some_and(|it| !it.stored.stage.is_read());
            let waiting = Vec::from_iter(ids.iter().copied().filter(is_waiting));
            ledger.tell_ages(env, shared.id, &waiting).into_iter().for_each(|ages| shared.send(ages));
            let owners = Vec::from_iter(ids.iter().filter_map(|id| ledger.accounts.owner(shared.id, *id)));
            if !owners.is_empty() {
                shared.send(LedgerMessage::Owners(owners));
            }
        }
    }

    /// Call before anything that the source could take as word that a key was not delivered.
    pub fn send_forgotten(ledger: &mut Ledger, shared: &mut Shared) {
        if !shared.channel.leads
            && let Some(message) = ledger.account(shared.id).take_forgotten()
        {
            shared.send(message);
        }
    }

    pub fn send_drops(ledger: &mut Ledger, shared: &mut Shared) {
        let drops = ledger.accounts.take_drops(shared.id);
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
        shared.send(TermsMessage::LongestLifetime(ledger.accounts.longest_lifetime_s(stock)));
        for (id, after_s, may_be_delivered) in keys {
            if may_be_delivered {
                ledger.on_sent_elsewhere(stock, id);
            }
            if ledger.get(stock, id).is_none() {
                self.on_unknown(ledger, shared, id);
            } else if ledger.on_dropped(env, stock, id, after_s) {
                self.restoring.owe(id, false);
            }
        }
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
            |id: &KeyId| ledger.get(shared.id, *id).is_some_and(|held| held.stored.stage.may_be_delivered());
        let sent = Vec::from_iter(ids.iter().copied().filter(was_sent));
        if !shared.channel.leads && !sent.is_empty() {
            shared.send(LedgerMessage::Collected(sent));
        }
        ledger.sweeps.on_peer_finishing(env.now, shared.id);
        ids.into_iter().for_each(|id| ledger.finish(env, shared.id, id, Ending::Reported));
    }

    /// Call after [`report`](Self::report), which tells the destination of these keys.
    pub fn finish_lapsed(&mut self, env: &mut Env, ledger: &mut Ledger, shared: &mut Shared) {
        let patience = RECOUNT_WITHIN + shared.round_trip() + env.slack;
        while let Some(&(at, id)) = ledger.account(shared.id).lapsed.front()
            && let is_heard = self.is_current(env, at, shared)
            && (is_heard || env.reached(at.max(env.started_at + CONNECTS_WITHIN) + patience))
        {
            ledger.account(shared.id).lapsed.pop_front();
            let heard = if is_heard { shared.id.destination } else { env.me() };
            ledger.finish_having_heard(env, shared.id, id, Ending::Expired, heard);
        }
    }

    pub fn on_recount(&mut self, env: &mut Env, ledger: &mut Ledger, shared: &mut Shared) {
        ledger.count_replies_under_way(env, shared.id);
        self.report_at = Some(env.now);
        self.report(env, ledger, shared);
        let moves = env.config.moves.count();
        if shared.channel.leads && replace(&mut shared.known_moves, moves) != moves {
            shared.send(crate::wire::ForwardingMessage::KnownMoves(moves));
        }
        shared.send(LedgerMessage::Recounted);
    }

    pub fn on_recounted(&mut self, env: &mut Env, ledger: &mut Ledger, shared: &Shared) {
        self.recounted_as_of = self.recounting_since.take();
        take(&mut self.lost_by_both)
            .into_iter()
            .for_each(|id| ledger.finish(env, shared.id, id, Ending::Reported));
    }

    pub fn report_by(&mut self, at: Micros) {
        self.report_at = Some(at);
    }

    pub fn report(&mut self, env: &Env, ledger: &mut Ledger, shared: &mut Shared) {
        let (now, account) = (env.now, ledger.account(shared.id));
        if !account.has_news() {
            self.report_at = None;
            return;
        }
        let due = *self.report_at.get_or_insert(now + REPORT_DELAY);
        let is_going_anyway = shared.channel.has_output();
        let is_due = now >= due || env.is_stopping || shared.channel.leads;
        if is_going_anyway || account.finished.len() >= REPORT_BATCH || is_due {
            // Most keys are read by then, and word of that says both.
            let mut collected = if is_due { take(&mut account.collected) } else { Vec::new() };
            let (read, finished) = (take(&mut account.read), take(&mut account.finished));
            self.report_at.take_if(|_| account.collected.is_empty());
            let is_news = |held: &HeldKey| match shared.channel.leads {
                true => held.is_pad,
                false => held.stored.stage.tokens().is_empty(),
            };
            collected.retain(|id| ledger.get(shared.id, *id).is_some_and(is_news));
            collected
                .chunks(IDS_PER_REPORT)
                .for_each(|ids| shared.send(LedgerMessage::Collected(ids.to_vec())));
            read.chunks(IDS_PER_REPORT).for_each(|keys| shared.send(LedgerMessage::ReadUnder(keys.to_vec())));
            finished
                .chunks(IDS_PER_REPORT)
                .for_each(|ids| shared.send(LedgerMessage::Finished(ids.to_vec())));
        }
    }
}
