//! What a stock's keys were promised: how long they wait, and whose they were at an upgrade. Also whether to believe them.
//!
//! A key has the lifetime in its [stamp](super::ages), or any longer one that has been in force at its source since.
//! So no change shortens its life, and none needs a key to be stored again.
//! The source ends it, and after a start first waits to hear of any rise that its disk may have missed.
//! The destination may have missed a rise, or counted time that its source has not, so it keeps a key for ten minutes more.
//! Then it [drops](super::dropped) it.
//!
//! A key for a foreign slave is promised only for a minute after its last try. One whose reading a crash may have taken gets just that.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::key::MOVED_ON_AFTER;
use super::stamp::Stamp;
use super::{HeldKey, Ledger};
use crate::encoding::encode;
use crate::env::{Env, UNISSUED_LIFETIME};
use crate::journal::{self, Record};
use crate::mac::mac;
use crate::running_time::RunningTime;
use crate::wire::{Age, Message, Place, StockId, TermsMessage};
use crate::{AppName, KeyId, Micros, Revocations, Revoked, SECOND};

/// Keeps a message within its limit, whatever the names.
const NAMES_PER_MESSAGE: usize = 2048;
const NAMES_PER_FACT: usize = 256;
/// They bound what a lying peer can cost.
const MAX_NAMES: usize = 1 << 17;
const MAX_NAME_BYTES: usize = 1024;
/// A source that is silent for this long is taken to be gone, as a retired one is at once.
const DROPPED_KEPT: Micros = 30 * 86_400 * SECOND;

/// Store format 4 had no revocation counts, in tags or in records. Its keys count as the last holders' at the upgrade.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Upgrade {
    last_key: KeyId,
    counts: Arc<Revocations>,
}

/// Some of the counts at a node's first upgrade. Only all the parts together show that a name had none.
#[derive(Serialize, Deserialize)]
struct Part {
    /// A digest of them all, and how many they are.
    whole: [u8; 32],
    names: usize,
    counts: Vec<(AppName, u32)>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Stored {
    sources_s: u64,
    upgrade: Option<Upgrade>,
    is_from_old_disk: bool,
    /// The longest lifetime of any key.
    longest_s: u64,
    forgotten: Vec<Range<u64>>,
    /// Release 0.5.0 has none of these.
    lifetime_s: u64,
    earlier: Vec<(Micros, u64)>,
    lacks_ages: bool,
    said_at: Micros,
    fell_at: Micros,
}

/// The longest lifetime of any key of the stock whose terms are stored so.
pub(super) fn stored_lifetime_s(record: &[u8]) -> Option<u64> {
    journal::decode(record).map(|stored: Stored| stored.longest_s)
}

/// Its times are in the node's running time.
#[derive(Default)]
pub(super) struct Terms {
    time: RunningTime,
    /// The source's setting.
    lifetime_s: u64,
    /// At the destination, its own setting. It keeps a key for that long too, since a rise is made at every node.
    destinations_s: Option<u64>,
    /// What the source last said that its setting is, and its own running time then.
    sources_s: u64,
    said_at: Micros,
    /// When the source's setting last fell.
    fell_at: Micros,
    /// The longest lifetime of the other node's keys, as far as this session has said.
    pub peers_longest_s: u64,
    /// The other node has told this run that, and what it last heard of the source's setting.
    has_heard_peer: bool,
    /// Longer lifetimes than today's, each with when it was last in force.
    earlier: Vec<(Micros, u64)>,
    /// The longest lifetime in any key's stamp, if that may be above all of those, and when such a key was last stamped.
    longest_stamped: Option<(Micros, u64)>,
    /// When this run resumed, if its disk is old. A key that has not been stamped since may have missed a rise.
    rolled_back_at: Option<Micros>,
    /// A run found its disk to be old, and has yet to be told every key's age.
    pub lacks_ages: bool,
    upgrade: Option<Upgrade>,
    /// Those of the other node's counts at its upgrade that are below this one's.
    lower_counts: BTreeMap<AppName, u32>,
    /// A run found its disk to be old, and the ledgers have not been compared since.
    pub is_from_old_disk: bool,
    /// The serials of keys whose delivery the destination may have [forgotten](super::forgotten).
    pub forgotten: Vec<Range<u64>>,
    /// It is written with the stock's first key.
    stored: Option<Stored>,
}

impl Terms {
    /// When the key ends, on the process's clock.
    pub fn expiry(&self, held: &HeldKey) -> Micros {
        if held.stored.dropped.is_some() {
            return self.time.reaches(self.stamp_of(held).at + DROPPED_KEPT);
        }
        let lifetime = self.lifetime_of(held).saturating_mul(SECOND);
        let end = self.time.reaches(self.reading_at_end(held, lifetime));
        match held.is_export_in_doubt() {
            true => end.min(held.wanted_at.max(self.time.reaches(0)) + lifetime.min(MOVED_ON_AFTER)),
            false => end,
        }
    }

    fn reading_at_end(&self, held: &HeldKey, lifetime: Micros) -> Micros {
        let Stamp { at, age } = self.stamp_of(held);
        let margin = if age.is_issued && self.destinations_s.is_none() { 0 } else { UNISSUED_LIFETIME };
        (at + margin).saturating_add(lifetime).saturating_sub(age.micros)
    }

    /// Whether this disk may have missed a rise of the key's lifetime. `is_unheard` if a node that would know is silent.
    ///
    /// That node has a whole lifetime from the start in which to say. Further starts add nothing to it.
    fn may_have_missed_rise(&self, env: &Env, held: &HeldKey, is_unheard: impl FnOnce() -> bool) -> bool {
        let (at, lifetime) = (self.stamp_of(held).at, self.lifetime_of(held).saturating_mul(SECOND));
        let from = self.reading_at_end(held, lifetime).min(self.time.resumed);
        at <= self.time.resumed
            && env.now < self.time.reaches(from.saturating_add(lifetime))
            && (self.rolled_back_at >= Some(at) || env.tenure.disk_may_be_old() || is_unheard())
    }

    fn awaits_peer(&self) -> bool {
        !self.has_heard_peer || self.lacks_ages
    }

    /// A key that release 0.5.0 stored, or a run before `finalise`, counts from when the running time began.
    pub fn stamp_of(&self, HeldKey { stored, .. }: &HeldKey) -> Stamp {
        let age = Age { is_issued: stored.issued.is_some(), ..Age::default() };
        if stored.stamp.at < self.time.began { Stamp { at: self.time.began, age } } else { stored.stamp }
    }

    pub fn age(&self, now: Micros, held: &HeldKey) -> Age {
        let Stamp { at, age } = self.stamp_of(held);
        let micros = age.micros.saturating_add(self.time.at(now).saturating_sub(at));
        Age { micros, lifetime_s: age.lifetime_s.max(self.longest_since(at)), ..age }
    }

    /// For a key that has this age now.
    pub fn stamp(&mut self, now: Micros, age: Age) -> Stamp {
        let at = self.time.at(now);
        if age.lifetime_s > self.lifetime_s {
            self.longest_stamped = Some((at, self.longest_stamped.map_or(0, |it| it.1).max(age.lifetime_s)));
        }
        Stamp { at, age }
    }

    pub fn precedes_upgrade(&self, untagged: KeyId) -> bool {
        self.upgrade.as_ref().is_some_and(|upgrade| untagged <= upgrade.last_key)
    }

    /// The pair's counts when the key was issued, if its tag cannot say.
    pub fn counts_at_upgrade(&self, id: KeyId, master: &str, slave: &str) -> Option<Revoked> {
        let upgrade = self.upgrade.as_ref().filter(|_| self.precedes_upgrade(id.untagged()))?;
        Some(upgrade.counts.of(master, slave))
    }

    /// Takes up the settings in force. Returns whether a lifetime has changed.
    pub fn review(&mut self, env: &Env, stock: StockId) -> bool {
        let own_s = env.config.limits.key_lifetime_s;
        let destinations_s = (stock.peer_of(env.me()) == Some(stock.source)).then_some(own_s);
        let new = if destinations_s.is_some() { self.sources_s } else { own_s };
        let old = std::mem::replace(&mut self.lifetime_s, new);
        self.time = env.running_time;
        if old > new {
            self.fell_at = self.time.at(env.now);
            // A key that was stamped at this very moment has its lifetime in its stamp.
            self.earlier.push((self.fell_at - 1, old));
        }
        self.earlier.retain(|(_, lifetime_s)| *lifetime_s > new);
        std::mem::replace(&mut self.destinations_s, destinations_s) != destinations_s || old != new
    }

    /// The stock has keys from an earlier run.
    fn resume(&mut self, time: RunningTime) {
        let Some(stored) = &self.stored else { return };
        self.longest_stamped = Some((time.resumed, stored.longest_s));
        self.rolled_back_at = self.lacks_ages.then_some(time.resumed);
        let is_dated = time.is_continued && stored.lifetime_s > 0;
        let earlier =
            stored.earlier.iter().filter(|_| is_dated).map(|&(until, it)| (until.min(time.resumed), it));
        self.earlier = earlier.collect();
        self.lifetime_s = if is_dated { stored.lifetime_s } else { stored.longest_s };
    }

    /// No key that may have been issued has an older stamp than this.
    pub fn forget_before(&mut self, oldest: Micros) {
        self.earlier.retain(|(until, _)| *until >= oldest);
        self.longest_stamped.take_if(|(at, _)| *at < oldest);
        self.rolled_back_at.take_if(|at| *at < oldest);
    }

    /// Call once the other node's counts have all come. An old copy of a disk may have been upgraded again, under later
    /// counts. A current disk keeps its own, since the other's may be from a machine that was restored whole.
    pub fn settle_counts(&mut self, env: &mut Env, stock: StockId, may_be_behind: bool) {
        let lower = std::mem::take(&mut self.lower_counts);
        if let Some(upgrade) = self.upgrade.as_mut().filter(|_| may_be_behind && !lower.is_empty()) {
            Arc::make_mut(&mut upgrade.counts).counts.extend(lower);
            self.store(env, stock);
        }
    }

    pub fn is_stored(&self) -> bool {
        self.stored.is_some()
    }

    /// Writes them if they have changed.
    pub fn store(&mut self, env: &mut Env, stock: StockId) {
        let stored = Stored {
            sources_s: self.sources_s,
            upgrade: self.upgrade.clone(),
            is_from_old_disk: self.is_from_old_disk,
            longest_s: self.longest_s(),
            forgotten: self.forgotten.clone(),
            lifetime_s: self.lifetime_s,
            earlier: self.earlier.clone(),
            lacks_ages: self.lacks_ages,
            said_at: self.said_at,
            fell_at: self.fell_at,
        };
        if self.stored.as_ref() != Some(&stored) && !stock.is_for_guests() {
            // The setting may be lower again at the next start.
            if self
                .stored
                .as_ref()
                .is_some_and(|old| old.longest_s < stored.longest_s || old.lifetime_s < stored.lifetime_s)
            {
                env.journal.hurry();
            }
            // So the witnesses can tell that a copy from before a rise is old.
            if stock.source == env.me()
                && self.stored.as_ref().is_some_and(|old| old.lifetime_s < self.lifetime_s)
            {
                env.journal.witness_lazily(env.now);
            }
            env.journal.put(Record::Terms(stock), self.stored.insert(stored));
        }
    }

    /// The longest lifetime of any key.
    pub fn longest_s(&self) -> u64 {
        self.kept_since(0).max(self.longest_stamped.map_or(0, |(_, lifetime_s)| lifetime_s))
    }

    /// As this node goes by it.
    pub fn lifetime_of(&self, held: &HeldKey) -> u64 {
        let Stamp { at, age } = self.stamp_of(held);
        age.lifetime_s.max(self.kept_since(at))
    }

    /// The longest that the key can have been issued with. An old disk knows that only once it has heard the other end.
    pub fn lifetime_at_issue(&self, env: &Env, held: &HeldKey) -> Option<u64> {
        let (at, age) = (self.stamp_of(held).at, self.age(env.now, held));
        let may_be_old =
            self.rolled_back_at >= Some(at) || env.tenure.disk_may_be_old() && at <= self.time.resumed;
        match may_be_old && !age.is_issued {
            true => (self.peers_longest_s > 0).then(|| age.lifetime_s.max(self.peers_longest_s)),
            false => Some(age.lifetime_s),
        }
    }

    fn kept_since(&self, since: Micros) -> u64 {
        let missed_s = if self.rolled_back_at >= Some(since) { self.peers_longest_s } else { 0 };
        self.longest_since(since).max(missed_s).max(self.destinations_s.unwrap_or(0))
    }

    /// The longest that the source's setting has been since then.
    fn longest_since(&self, since: Micros) -> u64 {
        let earlier = self.earlier.iter().filter(|(until, _)| *until >= since);
        earlier.map(|(_, lifetime_s)| *lifetime_s).fold(self.lifetime_s, u64::max)
    }
}

impl Ledger {
    /// When the key may be ended as expired. Nobody is promised the time that doubt adds, since one message can end that.
    pub(super) fn may_expire_at(&self, env: &Env, place @ (stock, _): Place, held: &HeldKey) -> Micros {
        let terms = &self.accounts[&stock].terms;
        let expiry = terms.expiry(held);
        // The witnesses do not see every rollback, so any disk waits for the key's destination or its keepers.
        let is_unheard = |stock: StockId| {
            stock.peer_of(env.me()).is_some_and(|peer| !env.is_retired(peer))
                && self.find_account(stock).is_some_and(|it| it.holds_keys() && it.terms.awaits_peer())
        };
        let is_put_off = env.now >= expiry
            && stock.source == env.me()
            && !held.is_export_in_doubt()
            && terms.may_have_missed_rise(env, held, || self.stocks_of(place).any(is_unheard));
        if is_put_off { env.now + 1 } else { expiry }
    }

    /// It leaves out those that a source still has as its setting.
    pub fn longest_own_lifetime_s(&self, env: &Env) -> u64 {
        let of_stocks = self.accounts.values().map(|it| (it.terms.longest_s(), it.terms.sources_s));
        let own =
            of_stocks.filter(|(longest_s, sources_s)| longest_s > sources_s).map(|(longest_s, _)| longest_s);
        own.fold(env.config.limits.key_lifetime_s, u64::max)
    }

    /// Returns `None` if the record is damaged.
    pub fn load_terms(&mut self, stock: StockId, value: &[u8]) -> Option<()> {
        let stored: Stored = journal::decode(value)?;
        let (sources_s, upgrade) = (stored.sources_s, stored.upgrade.clone());
        self.account(stock).terms = Terms {
            sources_s,
            upgrade,
            is_from_old_disk: stored.is_from_old_disk,
            forgotten: stored.forgotten.clone(),
            lacks_ages: stored.lacks_ages,
            said_at: stored.said_at,
            fell_at: stored.fell_at,
            stored: Some(stored),
            ..Terms::default()
        };
        Some(())
    }

    /// Call once every record has been loaded.
    pub(super) fn settle_terms(&mut self, env: &mut Env) {
        for (_, account) in self.accounts.iter_mut() {
            account.terms.fell_at = account.terms.fell_at.min(env.running_time.resumed);
        }
        for (stock, account) in self.accounts.iter_mut().filter(|(_, account)| account.holds_keys()) {
            account.terms.resume(env.running_time);
            (account.asking.from, account.first_expiry) = (account.terms.lacks_ages.then_some(0), 0);
            account.review_terms(env, *stock);
        }
        let upgrade = self.accounts.values().find_map(|account| account.terms.upgrade.as_ref());
        if let Some(upgrade) = upgrade.filter(|_| self.first_upgrade.is_none()) {
            env.journal.put(Record::Upgraded, self.first_upgrade.insert(Revocations::clone(&upgrade.counts)));
        }
    }

    pub fn load_upgrade(&mut self, value: &[u8]) -> Option<()> {
        self.first_upgrade = Some(journal::decode(value)?);
        Some(())
    }

    /// It is a fact for good, since a copy of a disk from before it can turn up at any time.
    pub(super) fn tell_upgrade(&self, env: &mut Env) {
        let Some(first) = &self.first_upgrade else { return };
        // So a disk that is upgraded again tells the same parts.
        let revoked = first.counts.iter().filter(|(_, count)| **count > 0);
        let all = Vec::from_iter(revoked.map(|(name, count)| (name.clone(), *count)));
        let (whole, names) = (mac(&[], &[&encode(&all)]), all.len());
        for (nth, counts) in (0..).zip(all.chunks(NAMES_PER_FACT).chain(all.is_empty().then_some(&[][..]))) {
            env.journal.tell(Record::UpgradedPart(nth), || Part { whole, names, counts: counts.to_vec() });
        }
    }

    /// From a recorder. This disk may have been upgraded again since, under later counts.
    pub fn recall_upgrade(&mut self, env: &mut Env, value: &[u8]) -> Option<()> {
        let Part { whole, names, counts } = journal::decode(value)?;
        let gathered = &mut self.recalled_upgrades.entry(whole).or_default().counts;
        gathered.extend(counts);
        if gathered.size() < names {
            return Some(());
        }
        let first = self.recalled_upgrades.remove(&whole)?;
        let lowered = |later: &Revocations| {
            let lower = |(name, count): (&AppName, &u32)| (name.clone(), first.of(name, name)[0].min(*count));
            Revocations::from(BTreeMap::from_iter(later.counts.iter().map(lower)))
        };
        for (stock, account) in self.accounts.iter_mut() {
            let Some(upgrade) = &mut account.terms.upgrade else { continue };
            (upgrade.counts, account.first_expiry) = (lowered(&upgrade.counts).into(), 0);
            account.terms.store(env, *stock);
        }
        self.apply_counts_at_upgrade(env.me());
        let counts = self.first_upgrade.as_ref().map_or(first.clone(), lowered);
        env.journal.put(Record::Upgraded, self.first_upgrade.insert(counts));
        Some(())
    }

    /// The witnesses will vouch for this disk from now on, so it must say itself which keys may be long finished.
    pub fn on_old_disk(&mut self, env: &mut Env) {
        for (stock, account) in self.accounts.iter_mut() {
            account.terms.rolled_back_at = account.holds_keys().then_some(env.running_time.resumed);
            if account.holds_keys() && stock.peer_of(env.me()).is_some() {
                (account.terms.lacks_ages, account.asking.from) = (true, Some(0));
            }
            if account.holds_keys() && !account.is_caught_up && stock.peer_of(env.me()).is_some() {
                account.terms.is_from_old_disk = true;
                if stock.destination == env.me() {
                    account.add_forgotten(0..account.end());
                }
                account.terms.store(env, *stock);
            }
        }
    }

    /// The source has said what its setting is.
    pub fn on_lifetime(&mut self, env: &mut Env, stock: StockId, lifetime_s: u64, at: Micros) {
        let account = self.account(stock);
        (account.terms.sources_s, account.terms.said_at) = (lifetime_s, at);
        account.terms.peers_longest_s = account.terms.peers_longest_s.max(lifetime_s);
        account.review_terms(env, stock);
    }

    /// The destination has said what it last heard of this source's setting. An earlier run may have died before it stored that.
    pub fn on_former_lifetime(&mut self, env: &mut Env, stock: StockId, lifetime_s: u64, at: Micros) {
        let led = self.accounts.iter().filter(|(id, _)| id.source == stock.source);
        let fell_at = led.map(|(_, account)| account.terms.fell_at).max();
        // It has only missed a fall.
        if env.running_time.is_continued && at > 0 && fell_at > Some(at) {
            return;
        }
        // The other node may be a keeper.
        let is_concerned = |id: &StockId| *id == stock || [id.source, id.destination] == [stock.source; 2];
        for (id, account) in self.accounts.iter_mut().filter(|(id, it)| is_concerned(id) && it.holds_keys()) {
            let terms = &mut account.terms;
            if lifetime_s > terms.longest_since(terms.time.resumed) {
                terms.earlier.push((terms.time.resumed, lifetime_s));
                terms.store(env, *id);
            }
        }
    }

    pub fn on_longest_lifetime(&mut self, stock: StockId, lifetime_s: u64) {
        let terms = &mut self.account(stock).terms;
        let is_news = lifetime_s > terms.longest_s();
        (terms.peers_longest_s, terms.has_heard_peer) = (lifetime_s, true);
        // The keepers speak for the keys within this node. Any other node may only be naming that of its own older keys.
        let first_pad = self.pads.range((stock, KeyId::default())..).next();
        if !is_news && !self.pads.is_empty() && first_pad.is_none_or(|(pad, _)| pad.0 != stock) {
            return;
        }
        let own = self.accounts.iter_mut().filter(|(id, _)| [id.source, id.destination] == [stock.source; 2]);
        for terms in own.map(|(_, account)| &mut account.terms) {
            terms.peers_longest_s = terms.peers_longest_s.max(lifetime_s);
        }
    }

    /// The terms, for the other node, which may have lost its own.
    pub(super) fn upgrade_messages(&mut self, env: &Env, stock: StockId) -> Vec<Message> {
        let account = self.account(stock);
        let heard = (stock.source != env.me())
            .then_some(TermsMessage::Lifetime(account.terms.sources_s, account.terms.said_at));
        let longest = TermsMessage::LongestLifetime(account.terms.longest_s());
        let lifetimes = heard.into_iter().chain([longest]).map(Message::from);
        let Some(Upgrade { last_key, counts }) = &account.terms.upgrade else { return lifetimes.collect() };
        let mut counts =
            BTreeMap::from_iter(counts.counts.iter().map(|(name, count)| (name.clone(), *count)));
        // A name that was first revoked later must be listed, since no part says that another lacks it.
        if account.has_bytes_up_to(*last_key) {
            env.config.revocations.counts.keys().for_each(|name| _ = counts.entry(name.clone()).or_default());
        }
        Vec::from_iter(counts)
            .chunks(NAMES_PER_MESSAGE)
            .map(|part| TermsMessage::Upgraded(*last_key, part.to_vec()).into())
            .chain(lifetimes)
            .collect()
    }

    /// A node that still has such keys keeps its own counts, until it [settles](Terms::settle_counts) them.
    pub fn on_upgraded(&mut self, stock: StockId, last_key: KeyId, counts: Vec<(AppName, u32)>) {
        let account = self.account(stock);
        let last_key = account.terms.upgrade.as_ref().map_or(last_key, |own| own.last_key.max(last_key));
        let has_own = account.has_bytes_up_to(last_key);
        let upgrade = account.terms.upgrade.get_or_insert_default();
        upgrade.last_key = last_key;
        if has_own {
            let is_lower = |(name, count): &(AppName, u32)| upgrade.counts.counts.get(name) > Some(count);
            account.terms.lower_counts.extend(counts.into_iter().filter(is_lower));
        } else if upgrade.counts.counts.size() + counts.len() <= MAX_NAMES {
            let counts = counts.into_iter().filter(|(name, _)| name.len() <= MAX_NAME_BYTES);
            Arc::make_mut(&mut upgrade.counts).counts.extend(counts);
        }
    }

    pub(super) fn forget_upgrades(&mut self, env: &mut Env) {
        for (stock, account) in self.accounts.iter_mut() {
            let is_whole = account.is_caught_up || stock.source == stock.destination;
            let is_over = |upgrade: &mut Upgrade| account.entries.range(..=upgrade.last_key).next().is_none();
            if is_whole && account.terms.upgrade.take_if(is_over).is_some() {
                account.terms.store(env, *stock);
            }
        }
    }
}
