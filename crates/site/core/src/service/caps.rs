//! Holds a master to the rate that an operator has allowed it, over all of its pairs.

use std::collections::BTreeMap;

use crate::env::Env;
use crate::journal::{self, Record};
use crate::{AppName, IssueRequest, Micros, SECOND};

/// A master may be this far ahead of its rate and still ask, so a request of any size can pass.
const BURST: Micros = SECOND;
/// A debt that takes longer than this to pay is stored, and the record is kept up to date this often.
const STORED_ABOVE: Micros = 2 * SECOND;
const STORE_EVERY: Micros = SECOND;

/// The bits that a master has asked for beyond its rate, in millionths, and when that was so.
#[derive(Default)]
struct Debt {
    microbits: u64,
    at: Micros,
    bits_per_s: u64,
}

impl Debt {
    fn owed(&self, now: Micros, bits_per_s: u64) -> u64 {
        self.microbits.saturating_sub(bits_per_s.saturating_mul(now - self.at))
    }

    fn is_large(&self, now: Micros) -> bool {
        self.owed(now, self.bits_per_s) > self.bits_per_s * STORED_ABOVE
    }
}

#[derive(Default)]
pub(super) struct Caps {
    /// Only enrolled names get here.
    debts: BTreeMap<AppName, Debt>,
    /// When to write the record again, if there is one or should be.
    store_at: Option<Micros>,
}

impl Caps {
    /// No clock is trusted across a restart, so nothing has been paid meanwhile. Returns `None` if it is damaged.
    pub fn load(&mut self, now: Micros, value: &[u8]) -> Option<()> {
        for (master, microbits, bits_per_s) in journal::decode::<Vec<(AppName, u64, u32)>>(value)? {
            self.debts.insert(master, Debt { microbits, at: now, bits_per_s: bits_per_s.into() });
        }
        self.store_at = Some(now + STORE_EVERY);
        Some(())
    }

    /// Counts the request against its master's rate, unless it must be refused.
    pub fn has_room(&self, now: Micros, request: &IssueRequest) -> bool {
        let debt = self.debts.get(&request.master).zip(request.max_bits_per_s);
        debt.is_none_or(|(debt, rate)| debt.owed(now, rate.get().into()) < u64::from(rate.get()) * BURST)
    }

    pub fn admit(&mut self, env: &mut Env, request: &IssueRequest) -> bool {
        let Some(rate) = request.max_bits_per_s.map(|rate| u64::from(rate.get())) else { return true };
        let has_room = self.has_room(env.now, request);
        let debt = self.debts.entry(request.master.clone()).or_default();
        let owed = debt.owed(env.now, rate);
        let bits = if has_room { u64::from(request.count * request.key_bytes * 8) } else { 0 };
        *debt = Debt { microbits: owed + bits * SECOND, at: env.now, bits_per_s: rate };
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
        let large = Vec::from_iter(
            large.map(|(master, debt)| (master, debt.owed(env.now, debt.bits_per_s), debt.bits_per_s as u32)),
        );
        if large.is_empty() {
            return env.journal.delete(Record::Debts);
        }
        env.journal.put(Record::Debts, &large);
        self.store_at = Some(env.now + STORE_EVERY);
    }
}
