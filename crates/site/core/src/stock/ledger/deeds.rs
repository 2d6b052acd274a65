//! A **deed** is what a source knows of a key that it has issued, apart from its secrets. So a recorder may keep it.
//!
//! It is sealed under the key's tag key, and believed only once the key is whole. Until then it is **parked**.
//! The deed of a key with a token outlives the key, on this disk too, until the token is free.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use super::key::Call;
use super::{Ending, Issued, Ledger, Promise, StoredKey, TagKey};
use crate::encoding::encode;
use crate::env::Env;
use crate::journal::{self, Record};
use crate::mac::mac;
use crate::wire::StockId;
use crate::{KeyId, RetryToken, Revoked};

/// A stock, and an [untagged](KeyId::untagged) ID in it.
pub(crate) type Place = (StockId, KeyId);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Deed {
    seal: [u8; 16],
    facts: Facts,
}

#[derive(Default, Serialize, Deserialize)]
struct Facts {
    issued: Option<Issued>,
    revoked: Revoked,
    refuses_single_path: bool,
    is_renewed: bool,
    is_in_reply: bool,
    is_handed_over: bool,
    read_under: Vec<RetryToken>,
}

impl Facts {
    fn seal(&self, untagged: KeyId, tag_key: &TagKey) -> [u8; 16] {
        // No ID begins with this byte, so no seal is a tag.
        let seal = mac(&tag_key.0, &[&[0xff], untagged.0.as_bytes(), &encode(self)]);
        *seal.first_chunk().expect("it has 32 bytes")
    }

    fn call(&self) -> Option<Call> {
        Some((self.issued.as_ref()?.retry?, self.revoked))
    }
}

impl Deed {
    fn of(untagged: KeyId, stored: &StoredKey) -> Self {
        let facts = Facts {
            issued: stored.issued.clone(),
            revoked: stored.revoked,
            refuses_single_path: stored.refuses_single_path,
            is_renewed: stored.promise == Promise::Renewed,
            is_in_reply: stored.is_in_reply,
            is_handed_over: stored.is_handed_over,
            read_under: stored.read_under.clone(),
        };
        Self { seal: facts.seal(untagged, &stored.tag_key), facts }
    }

    /// It holds nothing but the token.
    pub(super) fn of_ended(stored: &StoredKey) -> Self {
        let facts = Facts { issued: stored.issued.clone(), revoked: stored.revoked, ..Facts::default() };
        Self { facts, ..Self::default() }
    }
}

#[derive(Default)]
pub(super) struct Parked {
    deeds: BTreeMap<Place, Deed>,
    by_call: BTreeMap<Call, BTreeSet<Place>>,
}

impl Parked {
    fn insert(&mut self, place: Place, deed: Deed) {
        self.remove(place);
        deed.facts
            .call()
            .into_iter()
            .for_each(|call| _ = self.by_call.entry(call).or_default().insert(place));
        self.deeds.insert(place, deed);
    }

    fn remove(&mut self, place: Place) -> Option<Deed> {
        let deed = self.deeds.remove(&place)?;
        if let Some(call) = deed.facts.call()
            && self.by_call.get_mut(&call).is_some_and(|it| it.remove(&place) && it.is_empty())
        {
            self.by_call.remove(&call);
        }
        Some(deed)
    }

    pub fn of_call(&self, call: Call) -> Vec<Place> {
        self.by_call.get(&call).into_iter().flatten().copied().collect()
    }
}

fn has_deed(env: &Env, stock: StockId, stored: &StoredKey) -> bool {
    stock.source == env.me() && !stock.is_for_guests() && stored.issued.is_some()
}

impl Ledger {
    /// Call whenever what a key's deed says has changed.
    pub(super) fn tell_deed(&self, env: &mut Env, stock: StockId, untagged: KeyId) {
        if let Some(held) = self.get(stock, untagged)
            && held.stored.key.is_some()
            && has_deed(env, stock, &held.stored)
        {
            env.journal.tell(Record::Deed(stock, untagged), || Deed::of(untagged, &held.stored));
        }
    }

    /// A reply rests on these keys' deeds, which the recorder may not have been sent.
    pub fn tell_deeds_of(&self, env: &mut Env, ids: impl IntoIterator<Item = KeyId>) {
        for untagged in ids.into_iter().map(KeyId::untagged) {
            self.locate(env.me(), untagged)
                .into_iter()
                .for_each(|stock| self.tell_deed(env, stock, untagged));
        }
    }

    /// For a new recorder. Looks at up to `most` keys from that place on, and returns where to go on.
    pub fn tell_deeds(&self, env: &mut Env, from: Option<Place>, most: usize) -> Option<Place> {
        let me = env.me();
        let led =
            self.accounts.iter().filter(|(it, _)| it.source == me && from.is_none_or(|from| **it >= from.0));
        let mut held = led.flat_map(|(&stock, account)| {
            let first = from.filter(|from| from.0 == stock).map_or(KeyId::default(), |from| from.1);
            account.entries.range(first..).map(move |(id, _)| (stock, *id))
        });
        held.by_ref().take(most).for_each(|(stock, id)| self.tell_deed(env, stock, id));
        let next = held.next();
        let is_passed =
            |place: &Place| from.is_none_or(|it| it <= *place) && next.is_none_or(|it| *place < it);
        for (&(stock, id), deed) in self.parked.deeds.iter().filter(|(place, _)| is_passed(place)) {
            env.journal.tell(Record::Deed(stock, id), || deed);
        }
        next
    }

    /// From this node's own disk. Returns `None` if it is damaged.
    pub fn load_deed(&mut self, place: Place, value: &[u8]) -> Option<()> {
        self.parked.insert(place, journal::decode(value)?);
        Some(())
    }

    /// From a recorder. It may be older than what this disk knows, or of a key that is finished.
    pub fn recall(&mut self, env: &mut Env, place @ (stock, untagged): Place, value: &[u8]) -> Option<()> {
        let deed: Deed = journal::decode(value)?;
        let is_possible = stock.source == env.me()
            && !stock.is_for_guests()
            && untagged == KeyId::new(untagged.serial(), stock.source, stock.grade)
            && deed.facts.issued.as_ref().is_none_or(|it| it.id.untagged() == untagged);
        if is_possible && !self.retries.has_ended(untagged) {
            env.journal.put(Record::Deed(stock, untagged), &deed);
            self.parked.insert(place, deed);
            self.review_deed(env, place);
        }
        Some(())
    }

    /// Those of one stock, or of all.
    pub(super) fn review_deeds(&mut self, env: &mut Env, of: Option<StockId>) {
        let places = self.parked.deeds.keys().filter(|(stock, _)| of.is_none_or(|it| it == *stock));
        Vec::from_iter(places.copied()).into_iter().for_each(|place| self.review_deed(env, place));
    }

    /// If a deed is parked there, believes it, gives it up or seeks its key.
    pub(super) fn review_deed(&mut self, env: &mut Env, place @ (stock, untagged): Place) {
        if !self.parked.deeds.contains_key(&place) {
            return;
        }
        let held = self.get(stock, untagged).map(|held| &held.stored);
        let is_whole = held.is_some_and(|stored| stored.key.is_some());
        let is_gone =
            held.is_none() && (self.would_hold(stock, untagged) || env.is_retired(stock.destination));
        if !is_whole && !is_gone {
            self.to_compare.insert(stock);
            return;
        }
        let Deed { seal, facts } = self.parked.remove(place).expect("it was just found");
        env.journal.delete(Record::Deed(stock, untagged));
        match self.get(stock, untagged) {
            Some(held) if seal.ct_eq(&facts.seal(untagged, &held.stored.tag_key)).into() => {
                self.believe(env, place, facts)
            }
            Some(_) => {}
            None => {
                let stored =
                    StoredKey { issued: facts.issued, revoked: facts.revoked, ..StoredKey::default() };
                self.retries.remember(stock, &stored);
                self.retries.finish(env, place, stored, Ending::Expired);
            }
        }
    }

    fn believe(&mut self, env: &mut Env, (stock, untagged): Place, facts: Facts) {
        let account = self.accounts.get_mut(&stock).expect("the key is whole");
        let stored = &mut account.entries.get_mut(&untagged).expect("the key is whole").stored;
        if facts.issued.is_some() && stored.issued.as_ref().is_none_or(|it| it.retry.is_none()) {
            stored.is_untrailed |= stored.issued.is_none();
            facts
                .issued
                .iter()
                .filter(|_| stored.issued.is_none())
                .for_each(|it| self.pairs.load(env.now, it, false));
            (stored.issued, stored.revoked) = (facts.issued, facts.revoked);
            self.retries.remember(stock, stored);
        }
        if facts.is_renewed {
            stored.promise = Promise::Renewed;
        }
        stored.refuses_single_path |= facts.refuses_single_path;
        stored.is_in_reply |= facts.is_in_reply;
        if stored.is_revoked(env) {
            account.first_expiry = 0;
        }
        if facts.is_handed_over {
            self.on_collected(stock, untagged);
        }
        facts.read_under.into_iter().for_each(|token| _ = self.on_read_under(stock, untagged, token));
        self.store_alone(env, stock, untagged);
    }
}
