//! A key that was read under a token is a **stray** once its slave has moved, since its holders see no later reading.
//!
//! Its source keeps naming it to the slave's home. That applies the rule for [moving on](super::read), and finishes it
//! by a [visit](crate::stock::visits).

use std::collections::BTreeMap;

use super::read::ReadKeys;
use super::{Ending, Issued, Ledger};
use crate::env::Env;
use crate::wire::{KeyClaim, StockId};
use crate::{KeyId, Micros, SECOND};

const NAMED_EVERY: Micros = 5 * SECOND;
/// By then the key has ended, or its source is down and will name it afresh.
const NAMING_LASTS: Micros = 6 * NAMED_EVERY;

#[derive(Default)]
pub(super) struct Strays {
    /// When the source next looks for any. `None` if it holds no key of a slave that has moved.
    next_look: Option<Micros>,
    /// At the slave's home, by untagged ID, each with when it was last named.
    named: BTreeMap<KeyId, (KeyClaim, Micros)>,
    read: ReadKeys,
    /// Those that the slave has moved on from.
    finished: Vec<KeyClaim>,
}

fn as_issued(KeyClaim { id, master, slave, .. }: &KeyClaim) -> Issued {
    Issued { id: *id, master: master.clone(), slave: slave.clone(), retry: None }
}

impl Strays {
    /// The node has started, or an application has moved. Its slave may have asked for any stray somewhere else.
    pub fn follow_moves(&mut self, env: &Env) {
        *self = Self { next_look: (env.config.moves.count() > 0).then_some(env.now), ..Self::default() };
    }

    /// Its slave has read this key for the first time.
    pub fn on_read(&mut self, env: &Env, key: &Issued) {
        for (untagged, _) in self.read.on_read(env, key, false) {
            self.finished.extend(self.named.remove(&untagged).map(|(claim, _)| claim));
        }
    }

    pub fn expire(&mut self, now: Micros) {
        for (_, (claim, _)) in self.named.extract_if(.., |_, (_, at)| now >= *at + NAMING_LASTS) {
            self.read.remove(&as_issued(&claim));
        }
        self.read.forget_idle_pairs();
    }
}

impl Ledger {
    pub fn follow_strays(&mut self, env: &Env) {
        self.strays.follow_moves(env);
    }

    /// If it is time to name them, this source's strays, by its stocks with their slaves' homes.
    pub fn take_strays(&mut self, env: &Env) -> BTreeMap<StockId, Vec<KeyClaim>> {
        let mut strays = BTreeMap::<_, Vec<_>>::new();
        if self.strays.next_look.take_if(|at| env.now >= *at).is_none() {
            return strays;
        }
        let led =
            self.accounts.iter().filter(|(stock, _)| stock.source == env.me() && !stock.is_for_guests());
        for (&stock, account) in led {
            for key in account.entries.values().map(|held| &held.stored) {
                let Some(Issued { id, master, slave, .. }) = &key.issued else { continue };
                let home = env.config.moves.of(slave).map(|history| history.home);
                let Some(home) = home.filter(|home| *home != stock.destination) else { continue };
                self.strays.next_look = Some(env.now + NAMED_EVERY);
                if key.stage.is_read() && !env.is_retired(home) {
                    let (id, master, slave, revoked) = (*id, master.clone(), slave.clone(), key.revoked);
                    let claim =
                        KeyClaim { id, master, slave, revoked, retry: None, refuse_single_path: false };
                    strays.entry(StockId { destination: home, ..stock }).or_default().push(claim);
                }
            }
        }
        strays
    }

    /// At the stock's destination.
    pub fn on_strays(&mut self, env: &Env, stock: StockId, claims: Vec<KeyClaim>) {
        let is_its_own = |claim: &KeyClaim| claim.id.origin() == Some((stock.source, stock.grade));
        claims.into_iter().filter(is_its_own).for_each(|claim| self.on_stray(env, claim));
    }

    pub fn on_stray(&mut self, env: &Env, claim: KeyClaim) {
        if env.config.moves.of(&claim.slave).is_some_and(|history| history.home == env.me()) {
            let Strays { named, read, .. } = &mut self.strays;
            let new = || {
                read.add(&as_issued(&claim));
                (claim.clone(), env.now)
            };
            named.entry(claim.id.untagged()).or_insert_with(new).1 = env.now;
        }
    }

    /// Its slave still wants this key, if it is a stray.
    pub fn on_stray_asked(&mut self, claim: &KeyClaim) {
        if self.strays.named.contains_key(&claim.id.untagged()) {
            self.strays.read.renew(&as_issued(claim));
        }
    }

    /// Ends this node's own copies of those that their slaves have moved on from. Their other holders must be told.
    pub fn finish_strays(&mut self, env: &mut Env) -> Vec<KeyClaim> {
        let finished = std::mem::take(&mut self.strays.finished);
        for untagged in finished.iter().map(|claim| claim.id.untagged()) {
            let copies = [StockId::of_guest(untagged), self.locate_own(env.me(), untagged)];
            for stock in copies.into_iter().flatten() {
                if self.get(stock, untagged).is_some_and(|held| held.stored.stage.is_read()) {
                    self.finish(env, stock, untagged, Ending::Collected);
                }
            }
        }
        finished
    }
}
