//! Keeps each key's [`Age`] with every copy of it, so that no restart or lost disk starts its lifetime again.
//!
//! | Who                    | Has the age from                                                                |
//! |------------------------|---------------------------------------------------------------------------------|
//! | Its source             | Its issue                                                                       |
//! | Its destination        | The source, with its [owner](super::owners), or else from the slave's first call |
//! | A keeper of its pads   | The source, after the deposit                                                   |
//! | An end that lost it    | The other end, as that sends it again. Its deed has its lifetime too.           |
//! | An end with an old disk | The other end, which it asks                                                   |
//!
//! Until a node knows of its issue, a key is taken to be issued as late as any can be after its bind.

use super::{HeldKey, Ledger, Stamp};
use crate::env::{Env, UNISSUED_LIFETIME};
use crate::wire::{AFTER_0_5, Age, LedgerMessage, Place, StockId};
use crate::{KeyId, MILLISECOND, Micros};

pub(crate) const AGES_PER_MESSAGE: usize = 256;
/// So the answers take less than 2 Mbit/s.
const QUESTION_SPACING: Micros = 20 * MILLISECOND;

impl Ledger {
    /// Call before each commit.
    pub(super) fn store_running_time(&self, env: &mut Env, is_last: bool) {
        let (time, lifetime_s) = (&mut env.running_time, env.config.limits.key_lifetime_s);
        if (is_last || time.is_due(env.now, lifetime_s, env.journal.is_hurried()))
            && (time.is_continued || env.config.topology.allows(AFTER_0_5))
            && self.accounts.values().any(|account| account.holds_keys())
        {
            time.store(&mut env.journal, env.now);
        }
    }

    /// As of now, if the key is known to be issued. A pad's is that of the key under it.
    pub fn age_since_issue(&self, env: &Env, place: Place) -> Option<Age> {
        let (stock, untagged) = self.key_under(place).unwrap_or(place);
        let held = self.get(stock, untagged)?;
        Some(self.accounts[&stock].terms.age(env.now, held)).filter(|age| age.is_issued)
    }

    pub(super) fn key_under(&self, pad @ (stock, _): Place) -> Option<Place> {
        self.wrapped_under(pad).and_then(|id| Some((StockId::holding(id, stock.source)?, id)))
    }

    /// What is known of a key that comes back with no word of its age. A source issues only the keys that it has ready.
    pub(super) fn age_of_lost(&self, env: &Env, stock: StockId) -> Age {
        // One for a pair at this node comes back through the stocks that it leads, or its pads may be on the disk.
        let is_within = stock.source == stock.destination;
        let longest_s = match is_within {
            true => {
                let led = self.accounts.iter().filter(|(id, _)| id.source == stock.source);
                led.map(|(_, it)| it.terms.peers_longest_s.max(it.terms.longest_s())).max()
            }
            false => self.find_account(stock).map(|it| it.terms.peers_longest_s),
        };
        let micros = if stock.source == env.me() || stock.is_for_guests() { UNISSUED_LIFETIME } else { 0 };
        Age { is_issued: false, micros, lifetime_s: longest_s.unwrap_or(0) }
    }

    /// The key has been issued by now, with this lifetime if that is known. Call it before its owner is entered, and
    /// store it afterwards.
    pub(super) fn note_issue(&mut self, env: &Env, (stock, untagged): Place, lifetime_s: Option<u64>) {
        let Some(account) = self.accounts.find_account_mut(stock) else { return };
        let Some(held) = account.entries.get_mut(&untagged) else { return };
        let own = account.terms.age(env.now, held);
        let Some(lifetime_s) = lifetime_s.or_else(|| account.terms.lifetime_at_issue(env, held)) else {
            return;
        };
        // An heir can issue a key later than its destination expects.
        let is_destination = stock.peer_of(env.me()) == Some(stock.source);
        let micros = if is_destination { 0 } else { own.micros.saturating_sub(UNISSUED_LIFETIME) };
        let age = own.merge(Age { micros, ..Age::issued(lifetime_s) });
        if age != own {
            let (old, new) = (account.terms.stamp_of(held), account.terms.stamp(env.now, age));
            // A deed may be older than the last rise, so a key that was dated already may still have missed that.
            let longer = Stamp { age: Age { lifetime_s: age.lifetime_s, ..old.age }, ..old };
            held.stored.stamp = if own.is_issued && !is_destination { longer } else { new };
            account.first_expiry = account.first_expiry.min(account.terms.expiry(held));
        }
    }

    /// Those of these keys that are known to be issued.
    pub fn tell_ages(&self, env: &Env, stock: StockId, ids: &[KeyId]) -> Option<LedgerMessage> {
        let age = |id: &KeyId| Some((id.serial(), self.age_since_issue(env, (stock, *id))?));
        let ages = Vec::from_iter(ids.iter().filter_map(age));
        (!ages.is_empty()).then_some(LedgerMessage::Ages(ages))
    }

    pub fn on_ages(&mut self, env: &mut Env, stock: StockId, ages: Vec<(u64, Age)>) {
        let is_asked_for = self.account(stock).asking.is_awaited;
        for (serial, age) in ages.into_iter().filter(|(_, age)| age.is_issued) {
            let place = (stock, KeyId::new(serial, stock.source, stock.grade));
            let age = Stamp::told(env, stock, age).age;
            // A keeper has no say in the end of a key that this node has on a current disk.
            let under = self.key_under(place).filter(|_| is_asked_for);
            [place].into_iter().chain(under).for_each(|place| self.take_age(env, place, age));
        }
        self.account(stock).review_terms(env, stock);
    }

    fn take_age(&mut self, env: &mut Env, place @ (stock, untagged): Place, age: Age) {
        let Some(account) = self.accounts.find_account_mut(stock) else { return };
        // A run that has been replaced may still have it ready.
        let is_known = |held: &&mut HeldKey| stock.source != env.me() || held.may_be_issued();
        let Some(held) = account.entries.get_mut(&untagged).filter(is_known) else { return };
        let age = account.terms.age(env.now, held).merge(age);
        held.stored.stamp = account.terms.stamp(env.now, age);
        account.first_expiry = account.first_expiry.min(account.terms.expiry(held));
        match (held.has_own_record, held.stored.is_lost()) {
            // It is stored once it is back.
            (_, true) => {}
            (true, false) => self.unstored.push(place),
            (false, false) => self.storage.touch(place),
        }
    }

    /// Call once the ledgers have been compared. Returns the next question, if one is due.
    pub fn ask_ages(&mut self, env: &mut Env, stock: StockId) -> Option<LedgerMessage> {
        let asking = &mut self.accounts.find_account_mut(stock)?.asking;
        let from = asking.from.filter(|_| !asking.is_awaited && env.reached(asking.next_at))?;
        asking.is_awaited = true;
        Some(LedgerMessage::AskAges(from))
    }

    pub fn on_asked_for_ages(&mut self, env: &Env, stock: StockId, from: u64) -> Vec<LedgerMessage> {
        let next = self.account(stock).in_range(from..u64::MAX).take(AGES_PER_MESSAGE);
        let ids = Vec::from_iter(next.map(|(id, _)| id));
        let rest = ids.get(AGES_PER_MESSAGE - 1).map(|last| last.serial() + 1);
        self.tell_ages(env, stock, &ids).into_iter().chain([LedgerMessage::AgesTold(rest)]).collect()
    }

    pub fn on_ages_told(&mut self, env: &mut Env, stock: StockId, rest: Option<u64>) {
        let account = self.account(stock);
        if std::mem::take(&mut account.asking.is_awaited) {
            account.asking.from = rest.filter(|_| rest > account.asking.from);
            account.asking.next_at = env.now + QUESTION_SPACING;
            account.terms.lacks_ages &= account.asking.from.is_some();
            account.review_terms(env, stock);
        }
    }
}
