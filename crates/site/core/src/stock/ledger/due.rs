//! Finds the keys that are **due** to end, for the [sweep](super::expiry).
//!
//! A scan sends nothing, so it does not wait for the line as the sweep does. The masters' due keys then take turns, and the
//! revoked keys of a stock have one turn between them. So no backlog keeps another master's keys past their lifetime.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use super::{HeldKey, Ledger};
use crate::chores::STEP_SPACING;
use crate::env::Env;
use crate::journal::Pending;
use crate::wire::{AFTER_0_5, Place, StockId};
use crate::{AppName, KeyId, MILLISECOND, Micros, SECOND};

/// A step looks at no more keys than this.
pub(super) const SEEN_PER_STEP: usize = 1024;
/// A destination leaves a revoked key that still waits to its source for this long, so that one trail has its whole story.
const SOURCES_TURN: Micros = SECOND;
/// More keys than this that are due at once are a backlog, of which destinations are [warned](super::expiring).
const LEAST_BACKLOG: usize = 128;
/// A call that waits for a key to end looks again after this long.
const LOOK_AGAIN: Micros = 20 * MILLISECOND;

/// How far one account's scan has got.
struct Scan {
    stock: StockId,
    after: Bound<KeyId>,
    /// The oldest stamp that it has left, of the keys that may have been issued.
    oldest: Micros,
}

/// A stock, and the master of the keys unless they are revoked or have no known pair.
type Party = (StockId, Option<AppName>);

#[derive(Default)]
pub(super) struct Due {
    /// The accounts take turns.
    scans: VecDeque<Scan>,
    next_step: Micros,
    /// Keys that were due when the latest scan began end after a commit made since. A machine that has been replaced
    /// can finish none, and its successor may have delivered them.
    begun_at: Micros,
    commit: Option<Pending>,
    /// Each with the `begun_at` by which it was due.
    keys: BTreeMap<Place, Micros>,
    /// The same keys, and some that have ended out of turn.
    queues: BTreeMap<Party, VecDeque<KeyId>>,
    /// Whose turn it is or was last, and whether that is over.
    turn: Option<(Party, bool)>,
    /// Those that a call waits for, which go first.
    named: BTreeSet<Place>,
    /// The [`oldest`](Scan::oldest) of each scan that is over, until the keys that it found have ended.
    oldest: BTreeMap<StockId, Micros>,
    /// The stocks whose destinations are warned of a backlog.
    warned: BTreeSet<StockId>,
    /// Those that have something to say about one.
    pub has_word: BTreeSet<StockId>,
    pub revoked_at: Micros,
    /// When each stock's other end last said that it had finished keys.
    pub heard_at: BTreeMap<StockId, Micros>,
}

impl Due {
    pub fn has_keys(&self) -> bool {
        !self.queues.is_empty()
    }

    pub fn next_in_turn(&mut self) -> Option<Place> {
        if let Some(place) = self.named.pop_first() {
            return Some(place);
        }
        let from = match &self.turn {
            Some((party, false)) => Included(party),
            Some((party, true)) => Excluded(party),
            None => Unbounded,
        };
        let party = self.queues.range((from, Unbounded)).chain(&self.queues).next()?.0.clone();
        let queue = self.queues.get_mut(&party)?;
        let place = queue.pop_front().map(|untagged| (party.0, untagged));
        if queue.is_empty() {
            self.queues.remove(&party);
        }
        self.turn = Some((party, false));
        place
    }

    pub fn end_turn(&mut self) {
        self.turn.iter_mut().for_each(|(_, is_over)| *is_over = true);
    }

    fn has_keys_of(&self, stock: StockId) -> bool {
        self.queues.range((stock, None)..).next().is_some_and(|((first, _), _)| *first == stock)
    }
}

impl Ledger {
    pub fn take_stocks_with_word_of_expiry(&mut self) -> BTreeSet<StockId> {
        std::mem::take(&mut self.sweeps.due.has_word)
    }

    pub(super) fn begin_scans(&mut self, env: &mut Env) {
        let due = &mut self.sweeps.due;
        for stock in due.warned.clone() {
            if self.accounts.account(stock).expiring.review(env.now, due.has_keys_of(stock)) {
                due.warned.remove(&stock);
                due.has_word.insert(stock);
            }
        }
        for (&stock, account) in self.accounts.iter_mut() {
            if env.now >= account.first_expiry && account.holds_keys() && !account.is_being_scanned {
                (account.first_expiry, account.is_being_scanned) = (Micros::MAX, true);
                due.scans.push_back(Scan { stock, after: Unbounded, oldest: env.running_time.at(env.now) });
                (due.begun_at, due.commit) = (env.now, Some(env.journal.once_durable_in_time(())));
            }
        }
    }

    /// Takes a step if it is time for one.
    pub fn scan(&mut self, env: &mut Env) {
        let due = &self.sweeps.due;
        if due.scans.is_empty()
            || !env.journal.is_over(&due.commit)
            || env.has_first_backlog()
            || !env.reached(due.next_step)
        {
            return;
        }
        let (mut seen, known) = (0, due.keys.len());
        while seen < SEEN_PER_STEP
            && let Some(scan) = self.sweeps.due.scans.pop_front()
        {
            seen += self.scan_account(env, scan, SEEN_PER_STEP - seen);
        }
        self.forget_lifetimes();
        let due = &mut self.sweeps.due;
        if !due.scans.is_empty() {
            // Keys must end as fast as they are made, but a mere look at each can wait.
            due.next_step = env.now + if due.keys.len() > known { STEP_SPACING } else { env.step_spacing() };
            env.wake_at(due.next_step);
        }
    }

    /// Returns how many keys it has looked at.
    fn scan_account(&mut self, env: &Env, mut scan: Scan, most: usize) -> usize {
        let (stock, begun_at) = (scan.stock, self.sweeps.due.begun_at);
        let (mut found, mut newly_revoked, mut first_expiry, mut seen) = (vec![], vec![], Micros::MAX, 0);
        let (may_be_behind, mut last_expired) = (self.accounts.may_be_behind(env, stock), None);
        self.accounts.account(stock);
        let mut rest = self.accounts[&stock].entries.range((scan.after, Unbounded));
        for (&untagged, held) in rest.by_ref().take(most) {
            (scan.after, seen) = (Excluded(untagged), seen + 1);
            let (ends_at, is_revoked) = self.ends_at(env, (stock, untagged), held, may_be_behind);
            let is_sources = is_revoked && held.stored.issued.is_some() && is_waiting_here(env, stock, held);
            newly_revoked.extend((is_sources && held.sources_turn_ends.is_none()).then_some(untagged));
            if begun_at >= ends_at {
                let issued = held.stored.issued.as_ref().filter(|_| !is_revoked);
                last_expired = if is_revoked { last_expired } else { Some(untagged) };
                found.push((untagged, issued.map(|it| it.master.clone())));
            } else {
                first_expiry = first_expiry.min(ends_at);
                if stock.source != env.me() || held.may_be_issued() {
                    scan.oldest = scan.oldest.min(self.accounts[&stock].terms.stamp_of(held).at);
                }
            }
        }
        let (has_more, sources_turn_ends) = ({ rest }.next().is_some(), self.sources_turn_ends(env));
        let (due, account) = (&mut self.sweeps.due, self.accounts.account(stock));
        for untagged in newly_revoked {
            let held = account.entries.get_mut(&untagged).expect("it was just seen");
            held.sources_turn_ends = Some(sources_turn_ends);
        }
        for (untagged, master) in found {
            if due.keys.insert((stock, untagged), begun_at).is_none() {
                due.queues.entry((stock, master)).or_default().push_back(untagged);
            }
        }
        if let Some(last) = last_expired
            && due.keys.len() > LEAST_BACKLOG
            && stock.peer_of(env.me()) == Some(stock.destination)
        {
            account.expiring.on_found(env.now, last);
            due.warned.insert(stock);
            due.has_word.insert(stock);
        }
        (account.first_expiry, account.is_being_scanned) = (account.first_expiry.min(first_expiry), has_more);
        match has_more {
            true => due.scans.push_back(scan),
            false => _ = due.oldest.insert(stock, scan.oldest),
        }
        seen
    }

    fn sources_turn_ends(&self, env: &Env) -> Micros {
        self.sweeps.due.revoked_at.max(env.started_at) + SOURCES_TURN
    }

    /// When the key is due, and whether that is because it is revoked.
    fn ends_at(&self, env: &Env, place: Place, held: &HeldKey, may_be_behind: bool) -> (Micros, bool) {
        let (stock, stored) = (place.0, &held.stored);
        let (expiry, sources_turn_ends) = (self.may_expire_at(env, place, held), self.sources_turn_ends(env));
        let is_left_to_source = may_be_behind && stored.dropped.is_some();
        let is_revoked = !is_left_to_source && self.deposits.is_dead(env, place, stored);
        let ends_at = match is_revoked {
            _ if held.is_pad => Micros::MAX,
            // A source that is at work ends a revoked key's pads at its own pace, and would replace any that went first.
            true if stored.issued.is_none() => {
                let heard_at = self.sweeps.due.heard_at.get(&stock);
                sources_turn_ends.max(heard_at.map_or(0, |at| at + SOURCES_TURN)).min(expiry)
            }
            true if is_waiting_here(env, stock, held) => held.sources_turn_ends.unwrap_or(sources_turn_ends),
            true => 0,
            false if stored.dropped.is_some() && env.is_retired(stock.source) => 0,
            false => expiry,
        };
        (ends_at, is_revoked)
    }

    /// While it waited for its turn, the key may have been finished, or been given longer.
    pub(super) fn take_if_still_due(&mut self, env: &Env, place @ (stock, untagged): Place) -> bool {
        let Some(begun_at) = self.sweeps.due.keys.remove(&place) else { return false };
        let may_be_behind = self.accounts.may_be_behind(env, stock);
        let Some(held) = self.get(stock, untagged) else { return false };
        let (ends_at, _) = self.ends_at(env, place, held, may_be_behind);
        if ends_at > begun_at {
            let account = self.accounts.account(stock);
            account.first_expiry = account.first_expiry.min(ends_at);
            self.sweeps.due.oldest.remove(&stock);
        }
        ends_at <= begun_at
    }

    /// A key that ends says which lifetime it has had, so none is forgotten sooner.
    pub(super) fn forget_lifetimes(&mut self) {
        let due = &mut self.sweeps.due;
        for stock in Vec::from_iter(due.oldest.keys().copied().filter(|stock| !due.has_keys_of(*stock))) {
            let oldest = due.oldest.remove(&stock).expect("it was just seen");
            self.accounts.account(stock).terms.forget_before(oldest);
        }
    }

    /// Whether a call must wait for this key to end, since its lifetime is over or may be. The key then goes before all others.
    ///
    /// Nobody is told sooner that it is gone: its source may have promised it longer, and so may this machine's successor.
    pub fn hurry_if_expired(&mut self, env: &mut Env, place @ (stock, untagged): Place) -> bool {
        if self.hurry_own_expiry(env, place) {
            return !self.may_be_on_offer_elsewhere(env, place);
        }
        let Some(account) = self.accounts.find_account_mut(stock).filter(|_| stock.source != env.me()) else {
            return false;
        };
        let held =
            account.entries.get(&untagged).filter(|held| held.stored.key.is_some() && !stock.is_for_guests());
        let age = held.map(|held| account.terms.age(env.now, held));
        // A key from an earlier release has no known lifetime until its source has been heard.
        let is_over =
            age.is_some_and(|age| age.is_issued && (1..=age.micros / SECOND).contains(&age.lifetime_s));
        // Release 0.5.0 would not answer.
        let is_over = is_over && env.config.topology.allows(AFTER_0_5);
        // Only a master's new home or recovery node is offered a key.
        let owner = held.and_then(|held| held.stored.issued.as_ref());
        let may_be_offered = owner.is_none_or(|owner| env.config.moves.home(&owner.master).is_some());
        let is_spared = may_be_offered && account.expiring.may_have_just_offered(env);
        let must_wait = !is_spared && account.expiring.holds_up(env, untagged, is_over);
        if account.expiring.has_questions() {
            self.sweeps.due.has_word.insert(stock);
            env.wake_at(env.now + 1);
        }
        if must_wait {
            env.wake_at(env.now + LOOK_AGAIN);
        }
        must_wait
    }

    /// Returns whether the key's lifetime is over by this node's own count.
    pub(super) fn hurry_own_expiry(&mut self, env: &mut Env, place @ (stock, untagged): Place) -> bool {
        let has_expired = |held: &HeldKey| {
            held.stored.key.is_some() && !held.is_pad && env.now >= self.may_expire_at(env, place, held)
        };
        if !self.get(stock, untagged).is_some_and(has_expired) {
            return false;
        }
        if self.sweeps.due.keys.contains_key(&place) {
            self.sweeps.due.named.insert(place);
        } else {
            self.begin_scans(env);
        }
        env.wake_at(env.now + LOOK_AGAIN);
        true
    }
}

/// Whether this node is its destination, and knows of no reply with it.
pub(super) fn is_waiting_here(env: &Env, stock: StockId, held: &HeldKey) -> bool {
    stock.peer_of(env.me()) == Some(stock.source) && !held.stored.stage.may_be_delivered()
}
