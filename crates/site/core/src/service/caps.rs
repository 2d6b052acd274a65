//! Holds a master to the rate that an operator has allowed it, over all of its pairs.

use std::collections::BTreeMap;

use crate::env::Env;
use crate::journal::{self, Record};
use crate::{AppName, Debt, IssueRequest, Micros, SECOND};

/// A master may be this far ahead of its rate and still ask, so a request of any size can pass.
const BURST: Micros = SECOND;
/// A debt that takes longer than this to pay is stored, and the record is kept up to date this often.
const STORED_ABOVE: Micros = 2 * SECOND;
const STORE_EVERY: Micros = SECOND;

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
        self.owed(now, self.bits_per_s) > self.bits_per_s * STORED_ABOVE
    }
}

#[derive(Default)]
pub(crate) struct Caps {
    /// Only enrolled names get here.
    debts: BTreeMap<AppName, Account>,
    /// How many stays each master had had when it last came here in debt, so that this is taken over only once.
    arrivals: BTreeMap<AppName, usize>,
    /// When to write the record again, if there is one or should be.
    store_at: Option<Micros>,
}

impl Caps {
    /// No clock is trusted across a restart, so nothing has been paid meanwhile. Returns `None` if it is damaged.
    pub fn load(&mut self, now: Micros, value: &[u8]) -> Option<()> {
        let debts: Vec<(AppName, u64, u32, u32)>;
        (debts, self.arrivals) = journal::decode(value)?;
        for (master, microbits, bits_per_s, revoked) in debts {
            self.debts.insert(master, Account { microbits, at: now, bits_per_s: bits_per_s.into(), revoked });
        }
        self.store_at = Some(now + STORE_EVERY);
        Some(())
    }

    /// Takes over the debts that masters have come with.
    pub fn follow_moves(&mut self, env: &mut Env) {
        for (master, stays, Debt { bits, bits_per_s }) in env.config.moves.debts_brought_to(env.me()) {
            if self.arrivals.insert(master.clone(), stays) != Some(stays) {
                let (microbits, revoked) =
                    (bits.saturating_mul(SECOND), env.config.revocations.of(master, "")[0]);
                let debt = Account { microbits, at: env.now, bits_per_s: bits_per_s.into(), revoked };
                self.debts.insert(master.clone(), debt);
                self.store_at = Some(env.now);
            }
        }
    }

    /// What it owes, if that is worth storing.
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
        if has_room && debt.is_large(env.now) {
            self.store_at = Some(env.now);
            env.journal.hurry();
        }
        has_room
    }

    pub fn store(&mut self, env: &mut Env) {
        if self.store_at.take_if(|at| env.now >= *at).is_none() {
            return;
        }
        let large = self.debts.iter().filter(|(_, debt)| debt.is_large(env.now));
        let large = Vec::from_iter(large.map(|(master, debt)| {
            (master, debt.owed(env.now, debt.bits_per_s), debt.bits_per_s as u32, debt.revoked)
        }));
        self.store_at = (!large.is_empty()).then_some(env.now + STORE_EVERY);
        match large.is_empty() && self.arrivals.is_empty() {
            true => env.journal.delete(Record::Debts),
            false => env.journal.put(Record::Debts, &(large, &self.arrivals)),
        }
    }
}
