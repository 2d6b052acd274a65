//! Holds a master to the rate that an operator has allowed it, over all of its pairs.

use std::collections::{BTreeMap, BTreeSet};

use crate::env::Env;
use crate::journal::{self, Record};
use crate::{AppName, Debt, IssueRequest, MILLISECOND, Micros, SECOND};

/// A master may be this far ahead of its rate and still ask, so a request of any size can pass.
const BURST: Micros = SECOND;
/// A debt that takes longer than this to pay follows its master to a new home.
const MOVED_ABOVE: Micros = 2 * SECOND;
/// A debt is stored with each charge, and this often until it is paid.
const STORE_EVERY: Micros = SECOND;
/// The next run counts the time since then as paid, up to this much, so that a wrong clock forgives little.
const CLOCK_TRUSTED_FOR: Micros = 2 * SECOND;

/// The master, and its account's `microbits`, `bits_per_s` and `revoked`.
type StoredDebt = (AppName, u64, u32, u32);

/// The bits that a master has asked for beyond its rate, in millionths, and when that was so.
#[derive(Default)]
struct Account {
    microbits: u64,
    at: Micros,
    bits_per_s: u64,
    /// How often the name had been revoked, since its next holder owes nothing.
    revoked: u32,
}

impl Account {
    fn owed(&self, now: Micros, bits_per_s: u64) -> u64 {
        self.microbits.saturating_sub(bits_per_s.saturating_mul(now - self.at))
    }

    fn is_large(&self, now: Micros) -> bool {
        self.owed(now, self.bits_per_s) > self.bits_per_s * MOVED_ABOVE
    }
}

#[derive(Default)]
pub(crate) struct Caps {
    /// Only enrolled names get here.
    debts: BTreeMap<AppName, Account>,
    /// How many stays each master had had when it last came here in debt, so that this is taken over only once.
    arrivals: BTreeMap<AppName, usize>,
    have_arrivals_changed: bool,
    /// The masters whose records are to be written in this turn.
    changed: BTreeSet<AppName>,
    next_refresh: Micros,
}

impl Caps {
    /// From the disk, and then from the recorder. Either may have the later charge. Returns `None` if it is damaged.
    pub fn load(&mut self, env: &Env, value: &[u8]) -> Option<()> {
        let (debt, unix_ms): (StoredDebt, u64) = journal::decode(value)?;
        let passed = env.unix_ms.saturating_sub(unix_ms).saturating_mul(MILLISECOND);
        let known = self.debts.remove_entry(&debt.0);
        self.open(env.now, debt, passed.min(CLOCK_TRUSTED_FOR));
        let rank = |it: &Account| (it.revoked, it.owed(env.now, it.bits_per_s));
        let larger = known.filter(|(master, known)| rank(known) > rank(&self.debts[master]));
        self.debts.extend(larger);
        Some(())
    }

    /// Up to store format 5, that record has the debts too.
    pub fn load_arrivals(&mut self, now: Micros, value: &[u8]) -> Option<()> {
        let debts: Vec<StoredDebt>;
        (debts, self.arrivals) = journal::decode(value)?;
        self.have_arrivals_changed = !debts.is_empty();
        debts.into_iter().for_each(|debt| self.open(now, debt, 0));
        Some(())
    }

    fn open(&mut self, now: Micros, (master, microbits, bits_per_s, revoked): StoredDebt, paid_for: Micros) {
        let bits_per_s = u64::from(bits_per_s);
        let microbits = microbits.saturating_sub(bits_per_s * paid_for);
        self.debts.insert(master.clone(), Account { microbits, at: now, bits_per_s, revoked });
        self.changed.insert(master);
    }

    /// Takes over the debts that masters have come with.
    pub fn follow_moves(&mut self, env: &mut Env) {
        for (master, stays, Debt { bits, bits_per_s }) in env.config.moves.debts_brought_to(env.me()) {
            if self.arrivals.insert(master.clone(), stays) != Some(stays) {
                let revoked = env.config.revocations.of(master, "")[0];
                self.open(env.now, (master.clone(), bits.saturating_mul(SECOND), bits_per_s, revoked), 0);
                self.have_arrivals_changed = true;
            }
        }
    }

    /// What it owes, if that is worth passing on.
    pub fn debt(&self, env: &Env, master: &str) -> Option<Debt> {
        let revoked = env.config.revocations.of(master, "")[0];
        let debt = self.debts.get(master).filter(|debt| debt.revoked == revoked && debt.is_large(env.now))?;
        Some(Debt { bits: debt.owed(env.now, debt.bits_per_s) / SECOND, bits_per_s: debt.bits_per_s as u32 })
    }

    pub fn has_room(&self, now: Micros, request: &IssueRequest) -> bool {
        let debt = self.debts.get(&request.master).filter(|debt| debt.revoked == request.revoked[0]);
        let debt = debt.zip(request.max_bits_per_s);
        debt.is_none_or(|(debt, rate)| debt.owed(now, rate.get().into()) < u64::from(rate.get()) * BURST)
    }

    /// Counts the request against its master's rate, unless it must be refused.
    pub fn admit(&mut self, env: &mut Env, request: &IssueRequest) -> bool {
        let Some(rate) = request.max_bits_per_s.map(|rate| u64::from(rate.get())) else { return true };
        let has_room = self.has_room(env.now, request);
        let debt = self.debts.entry(request.master.clone()).or_default();
        let revoked = request.revoked[0];
        let owed = if debt.revoked == revoked { debt.owed(env.now, rate) } else { 0 };
        let bits = if has_room { u64::from(request.count * request.key_bytes * 8) } else { 0 };
        *debt =
            Account { microbits: owed.saturating_add(bits * SECOND), at: env.now, bits_per_s: rate, revoked };
        if has_room {
            self.changed.insert(request.master.clone());
            env.journal.hurry();
        }
        has_room
    }

    /// For a new recorder.
    pub fn tell_again(&mut self) {
        self.next_refresh = 0;
    }

    /// A charge goes in the same commit as its keys, or an earlier one.
    pub fn store(&mut self, env: &mut Env) {
        if std::mem::take(&mut self.have_arrivals_changed) {
            env.journal.put(Record::Debts, &(Vec::<StoredDebt>::new(), &self.arrivals));
        }
        if env.now >= self.next_refresh {
            self.next_refresh = env.now + STORE_EVERY;
            self.changed.extend(self.debts.keys().cloned());
        }
        while let Some(master) = self.changed.pop_first() {
            let debt = &self.debts[&master];
            let (record, owed) = (record_of(&master), debt.owed(env.now, debt.bits_per_s));
            if owed > 0 {
                let stored: StoredDebt = (master, owed, debt.bits_per_s as u32, debt.revoked);
                let value = (stored, env.unix_ms);
                env.journal.put(record, &value);
                env.journal.tell(record, || value);
            } else {
                env.journal.untell(record);
                env.journal.delete(record);
                self.debts.remove(&master);
            }
        }
    }
}

fn record_of(master: &str) -> Record {
    Record::Debt(journal::name_digest(master))
}
