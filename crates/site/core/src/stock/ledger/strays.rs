//! A key that was read under a token is a **stray** once its slave has moved, since its holders see no later reading.
//!
//! Its source keeps naming it to the slave's home. That applies the rule for [moving on](super::read), and finishes it
//! by a [visit](crate::stock::forwarding::visits). It stores each stray and its slave's progress, so that its runs add up.
//!
//! So is a key that he may have read while he was away from its destination, which may never have heard whose it is.

use std::collections::BTreeMap;

use super::read::ReadKeys;
use super::{Ending, HeldKey, Issued, Ledger, State};
use crate::env::Env;
use crate::journal::{self, Record};
use crate::planted::{self, Bug};
use crate::wire::{KeyClaim, ReadOn, StockId};
use crate::{History, KeyId, Micros, SECOND};

const NAMED_EVERY: Micros = 5 * SECOND;
/// By then the key has ended, or its source is down and will name it afresh.
const NAMING_LASTS: Micros = 6 * NAMED_EVERY;
/// A look goes through more keys than this in steps, and each costs as much as to compare so many.
const SEEN_AT_ONCE: usize = 2048;
const COST_OF_LOOK: usize = 8;

struct Stray {
    claim: KeyClaim,
    /// How many earlier stays its slave had when it was first named.
    stays: usize,
    named_at: Micros,
}

/// What the home of some moved slaves is to hear.
#[derive(Default)]
pub(crate) struct ForHome {
    pub strays: Vec<KeyClaim>,
    pub partings: Vec<ReadOn>,
}

#[derive(Default)]
pub(crate) struct Strays {
    /// When the source next looks for any. `None` if it holds no key of a slave that has moved.
    next_look: Option<Micros>,
    /// The stock and serial from which a look goes on.
    looking_from: Option<(StockId, u64)>,
    /// At the slave's home, by untagged ID.
    named: BTreeMap<KeyId, Stray>,
    pub(super) read: ReadKeys,
    /// Those that the slave has moved on from.
    finished: Vec<KeyClaim>,
}

fn as_issued(KeyClaim { id, master, slave, .. }: &KeyClaim) -> Issued {
    Issued { id: *id, master: master.clone(), slave: slave.clone(), retry: None }
}

/// `None` unless its slave has moved here.
fn earlier_stays(env: &Env, claim: &KeyClaim) -> Option<usize> {
    env.config.moves.of(&claim.slave).filter(|history| history.home == env.me()).map(|it| it.earlier.len())
}

impl Strays {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, now: Micros, record: Record, value: &[u8]) -> Option<()> {
        match record {
            Record::Stray(_) => {
                journal::decode(value).map(|(claim, stays)| self.add(Stray { claim, stays, named_at: now }))
            }
            _ => self.read.load(value),
        }
    }

    /// Every record has been loaded.
    pub(super) fn resume(&mut self, now: Micros) {
        self.read.sort_by_id();
        self.read.resume(now);
    }

    pub(super) fn store(&mut self, env: &mut Env) {
        self.read.store(env, Record::Straying);
    }

    /// Its slave has read this key for the first time.
    pub(super) fn on_read(&mut self, env: &mut Env, key: &Issued) {
        for (untagged, _) in self.read.on_read(env, key, false, |_| false) {
            let claim = self.remove(env, untagged);
            self.finished.extend(claim.filter(|_| !planted::has(Bug::KeepStrays)));
        }
    }

    pub(super) fn expire(&mut self, env: &mut Env) {
        self.forget(env, |env, stray| env.now >= stray.named_at + NAMING_LASTS);
        self.read.forget_idle_pairs();
    }

    fn add(&mut self, stray: Stray) {
        self.read.add(&as_issued(&stray.claim));
        self.named.insert(stray.claim.id.untagged(), stray);
    }

    fn remove(&mut self, env: &mut Env, untagged: KeyId) -> Option<KeyClaim> {
        let Stray { claim, .. } = self.named.remove(&untagged)?;
        self.read.remove(&as_issued(&claim));
        env.journal.delete(Record::Stray(untagged));
        Some(claim)
    }

    fn forget(&mut self, env: &mut Env, is_over: impl Fn(&Env, &Stray) -> bool) {
        let over = self.named.iter().filter(|(_, stray)| is_over(env, stray));
        Vec::from_iter(over.map(|(id, _)| *id)).into_iter().for_each(|id| _ = self.remove(env, id));
    }

    /// This source knows again whose a read key is.
    pub(super) fn on_owner_known(&mut self, env: &Env) {
        if env.config.moves.count() > 0 {
            self.next_look.get_or_insert(env.now);
        }
    }

    pub fn on_stray(&mut self, env: &mut Env, claim: KeyClaim) {
        let Some(stays) = earlier_stays(env, &claim) else { return };
        if let Some(stray) = self.named.get_mut(&claim.id.untagged()) {
            stray.named_at = env.now;
            return;
        }
        env.journal.put(Record::Stray(claim.id.untagged()), &(&claim, stays));
        self.add(Stray { claim, stays, named_at: env.now });
        // No stored mark may cover it.
        self.store(env);
    }
}

impl Ledger {
    /// The node has started, or an application has moved. Such a slave may have asked for any stray somewhere else.
    pub fn follow_strays(&mut self, env: &mut Env) {
        self.strays.next_look = (env.config.moves.count() > 0).then_some(env.now);
        self.part_with_slaves(env);
        self.strays.forget(env, |env, stray| earlier_stays(env, &stray.claim) != Some(stray.stays));
    }

    /// If this is the key's source, it has not heard of that reading from the destination.
    pub(super) fn on_read_away(&mut self, env: &Env, stock: StockId, untagged: KeyId) {
        if stock.peer_of(env.me()) == Some(stock.destination) {
            self.strays.next_look.get_or_insert(env.now);
            if let Some(held) = self.get_mut(stock, untagged).filter(|held| held.state == State::Fresh) {
                held.state = State::InDoubt;
            }
        }
    }

    /// If it is time to name them, this source's strays and its [partings](super::partings), by its stocks with their slaves' homes.
    pub fn take_strays(&mut self, env: &Env) -> BTreeMap<StockId, ForHome> {
        let mut strays = BTreeMap::<_, ForHome>::new();
        for (stock, word) in self.partings.take_partings(env) {
            strays.entry(stock).or_default().partings.push(word);
        }
        if self.strays.looking_from.is_none() && self.strays.next_look.take_if(|at| env.now >= *at).is_some()
        {
            self.strays.looking_from = self.accounts.iter().next().map(|(stock, _)| (*stock, 0));
            self.look_for_strays(env, SEEN_AT_ONCE, &mut strays);
        }
        strays
    }

    /// The next step of a look through a backlog, if one is due.
    pub fn take_more_strays(&mut self, env: &mut Env) -> BTreeMap<StockId, ForHome> {
        let mut strays = BTreeMap::new();
        if self.strays.looking_from.is_some()
            && let room @ 1.. = self.pace.room(env)
        {
            self.look_for_strays(env, room.div_ceil(COST_OF_LOOK), &mut strays);
            self.pace.spend(room);
            self.pace.room(env);
        }
        strays
    }

    fn look_for_strays(&mut self, env: &Env, most: usize, strays: &mut BTreeMap<StockId, ForHome>) {
        let Some((first, serial)) = self.strays.looking_from.take() else { return };
        let led = self
            .accounts
            .starting_at(first)
            .filter(|(stock, _)| stock.source == env.me() && !stock.is_for_guests());
        let mut keys = led.flat_map(|(&stock, account)| {
            let from = if stock == first { serial } else { 0 };
            account.in_range(from..u64::MAX).map(move |(untagged, held)| (stock, untagged, held))
        });
        for (stock, _, HeldKey { stored: key, state, .. }) in keys.by_ref().take(most) {
            let Some(Issued { id, master, slave, .. }) = &key.issued else { continue };
            let Some(history @ &History { home, .. }) = env.config.moves.of(slave) else { continue };
            let may_be_read_away = key.stage.is_read()
                && *state != State::Fresh
                && home != env.me()
                && history.former_homes().any(|former| former == home);
            if home == stock.destination && !may_be_read_away {
                continue;
            }
            self.strays.next_look.get_or_insert(env.now + NAMED_EVERY);
            if key.stage.is_read() && !env.is_retired(home) {
                let (id, master, slave, revoked) = (*id, master.clone(), slave.clone(), key.revoked);
                let claim = KeyClaim { id, master, slave, revoked, retry: None, refuse_single_path: false };
                strays.entry(StockId { destination: home, ..stock }).or_default().strays.push(claim);
            }
        }
        self.strays.looking_from = keys.next().map(|(stock, untagged, _)| (stock, untagged.serial()));
    }

    /// At the stock's destination.
    pub fn on_strays(&mut self, env: &mut Env, stock: StockId, word: ForHome) {
        let is_its_own = |claim: &KeyClaim| claim.id.origin() == Some((stock.source, stock.grade));
        word.strays.into_iter().filter(is_its_own).for_each(|claim| self.strays.on_stray(env, claim));
        word.partings.into_iter().for_each(|parting| self.on_read_on(env, stock.source, parting));
    }

    /// Its slave still wants this key, if it is a stray.
    pub fn on_stray_asked(&mut self, claim: &KeyClaim) {
        self.partings.on_asked(&claim.slave, claim.id.untagged());
        if self.strays.named.contains_key(&claim.id.untagged()) {
            self.strays.read.renew(&as_issued(claim));
        }
    }

    /// Ends this node's own copies of those that their slaves have moved on from. Their other holders must be told.
    pub fn finish_strays(&mut self, env: &mut Env) -> Vec<KeyClaim> {
        let finished = std::mem::take(&mut self.strays.finished);
        for untagged in finished.iter().map(|claim| claim.id.untagged()) {
            let copies = [StockId::of_guest(untagged), self.accounts.locate_own(env.me(), untagged)];
            for stock in copies.into_iter().flatten() {
                match self.get(stock, untagged).map(|held| held.stored.stage.is_read()) {
                    Some(true) => self.finish(env, stock, untagged, Ending::Collected),
                    // He read it elsewhere, and gave up on this copy before it came.
                    Some(false) if stock.is_for_guests() => {
                        self.finish(env, stock, untagged, Ending::Expired)
                    }
                    _ => {}
                }
            }
        }
        finished
    }
}
