//! A key that was read under a token is a **stray** once its slave has moved, since its holders see no later reading.
//!
//! Its source [names](super::naming) it to the slave's home. That applies the rule for [moving on](super::read), and finishes it
//! by a [visit](crate::stock::forwarding::visits). It stores each stray and its slave's progress, so that its runs add up.
//!
//! So is a key that he may have read while he was away from its destination, which may never have heard whose it is.

use std::collections::{BTreeMap, BTreeSet};

use super::naming::{ForHome, NAMED_AGAIN_WITHIN, Naming};
use super::read::ReadKeys;
use super::{Ending, Issued, Ledger, State};
use crate::env::Env;
use crate::journal::{self, Record};
use crate::planted::{self, Bug};
use crate::wire::{KeyClaim, StockId};
use crate::{KeyId, Micros};

/// By then the key has ended, or its source is down and will name it afresh.
const NAMING_LASTS: Micros = 3 * NAMED_AGAIN_WITHIN;
/// So many strays' ages are looked at in a second.
const REVIEWED_AT_ONCE: usize = 4096;

struct Stray {
    claim: KeyClaim,
    /// How many earlier stays its slave had when it was first named.
    stays: usize,
    named_at: Micros,
}

#[derive(Default)]
pub(crate) struct Strays {
    /// At the source.
    pub(super) naming: Naming,
    /// At the slave's home, by untagged ID.
    named: BTreeMap<KeyId, Stray>,
    /// From which their ages are looked at next.
    review_from: KeyId,
    pub(super) read: ReadKeys,
    /// Those that the slave has moved on from.
    finished: BTreeSet<KeyId>,
    /// The stocks whose sources may have named strays for a move that this node had not heard of.
    unheeded: BTreeSet<StockId>,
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

    /// This source knows again whose a read key is.
    pub(super) fn on_owner_known(&mut self, env: &Env) {
        self.naming.expect_look(env);
    }

    /// The stock has a new session, or its destination has asked.
    pub fn name_again(&mut self, env: &Env, stock: StockId) {
        self.naming.name_again(env, stock);
    }

    /// The stock's session could not take these.
    pub fn on_unsent(&mut self, stock: StockId, claims: &[KeyClaim]) {
        self.naming.on_unsent(stock, claims);
    }

    /// Every record has been loaded.
    pub(super) fn resume(&mut self, env: &Env) {
        self.read.sort_by_id();
        self.read.resume(env);
    }

    pub(super) fn store(&mut self, env: &mut Env) {
        self.read.store(env, Record::Straying);
    }

    /// Its slave has read this key for the first time.
    pub(super) fn on_read(&mut self, env: &mut Env, key: &Issued) {
        for (untagged, _) in self.read.on_read(env, key, false, |_| false) {
            match planted::has(Bug::KeepStrays) {
                true => _ = self.remove(env, untagged),
                false => _ = self.finished.insert(untagged),
            }
        }
    }

    pub(super) fn expire(&mut self, env: &mut Env) {
        let mut rest = self.named.range(self.review_from..);
        let over =
            rest.by_ref().take(REVIEWED_AT_ONCE).filter(|(_, it)| env.now >= it.named_at + NAMING_LASTS);
        let over = Vec::from_iter(over.map(|(id, _)| *id));
        self.review_from = rest.next().map(|(id, _)| *id).unwrap_or_default();
        over.into_iter().for_each(|id| _ = self.remove(env, id));
        self.read.forget_idle_pairs();
    }

    /// Their sources are to name every stray again, now that this node has heard of another move.
    pub fn take_unheeded(&mut self) -> BTreeSet<StockId> {
        std::mem::take(&mut self.unheeded)
    }

    fn add(&mut self, stray: Stray) {
        self.read.add(&as_issued(&stray.claim));
        self.named.insert(stray.claim.id.untagged(), stray);
    }

    fn remove(&mut self, env: &mut Env, untagged: KeyId) -> Option<KeyClaim> {
        let Stray { claim, .. } = self.named.remove(&untagged)?;
        self.finished.remove(&untagged);
        self.read.remove(&as_issued(&claim));
        env.journal.delete(Record::Stray(untagged));
        Some(claim)
    }

    pub fn take_in(&mut self, env: &mut Env, claims: impl IntoIterator<Item = KeyClaim>) {
        let before = self.named.len();
        for claim in claims {
            let untagged = claim.id.untagged();
            match (earlier_stays(env, &claim), self.named.get_mut(&untagged)) {
                (None, _) => self.note_unheeded(env, untagged),
                (Some(_), Some(stray)) => stray.named_at = env.now,
                (Some(stays), None) => {
                    env.journal.put(Record::Stray(untagged), &(&claim, stays));
                    self.add(Stray { claim, stays, named_at: env.now });
                }
            }
        }
        // No stored mark may cover a new one.
        if self.named.len() > before {
            self.store(env);
        }
    }

    fn note_unheeded(&mut self, env: &Env, untagged: KeyId) {
        self.unheeded.extend(StockId::holding(untagged, env.me()).filter(|stock| stock.source != env.me()));
    }
}

impl Ledger {
    /// The node has started, or an application has moved. Such a slave may have asked for any stray somewhere else.
    pub fn follow_strays(&mut self, env: &mut Env) {
        self.strays.naming.look_soon(env);
        self.part_with_slaves(env);
        let outdated =
            self.strays.named.iter().filter(|(_, it)| earlier_stays(env, &it.claim) != Some(it.stays));
        for untagged in Vec::from_iter(outdated.map(|(id, _)| *id)) {
            // One that he had moved on from is finished wherever he lives.
            if !self.strays.finished.contains(&untagged)
                && let Some(claim) = self.strays.remove(env, untagged)
                && earlier_stays(env, &claim).is_some()
            {
                self.strays.note_unheeded(env, untagged);
            }
        }
    }

    /// If this is the key's source, it has not heard of that reading from the destination.
    pub(super) fn on_read_away(&mut self, env: &Env, stock: StockId, untagged: KeyId) {
        if stock.peer_of(env.me()) == Some(stock.destination) {
            self.strays.naming.expect_look(env);
            if let Some(held) = self.get_mut(stock, untagged).filter(|held| held.state == State::Fresh) {
                held.state = State::InDoubt;
            }
        }
    }

    pub fn has_strays_to_see_to(&self) -> bool {
        self.strays.naming.is_looking() || self.partings.is_telling() || !self.strays.finished.is_empty()
    }

    /// At the stock's destination.
    pub fn on_strays(&mut self, env: &mut Env, stock: StockId, word: ForHome) {
        let is_its_own = |claim: &KeyClaim| claim.id.origin() == Some((stock.source, stock.grade));
        let strays = Vec::from_iter(word.strays.into_iter().filter(is_its_own));
        self.strays.take_in(env, strays.iter().cloned());
        strays.into_iter().for_each(|claim| self.on_stray_named(env, claim));
        word.partings.into_iter().for_each(|parting| self.on_read_on(env, stock.source, parting));
    }

    /// Its slave still wants this key, if it is a stray.
    pub fn on_stray_asked(&mut self, claim: &KeyClaim) {
        self.partings.on_asked(claim);
        let Some(stray) = self.strays.named.get(&claim.id.untagged()) else { return };
        if stray.claim.id == claim.id && self.strays.finished.remove(&claim.id.untagged()) {
            self.strays.read.add(&as_issued(&stray.claim));
        } else {
            self.strays.read.renew(&as_issued(claim));
        }
    }

    /// Ends this node's own copies of up to `most` that their slaves have moved on from. Their other holders must be told.
    pub fn finish_strays(&mut self, env: &mut Env, most: usize) -> Vec<KeyClaim> {
        let next = Vec::from_iter(self.strays.finished.iter().copied().take(most));
        let finished = Vec::from_iter(next.into_iter().filter_map(|id| self.strays.remove(env, id)));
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
