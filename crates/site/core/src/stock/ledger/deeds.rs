//! Tells a recorder each issued key's [`Deed`], and takes them back after a lost disk.
//!
//! A deed is believed only once its key is whole, and so its seal can be checked. Until then it is **parked**.
//! The deed of a key with a token outlives the key, on this disk too, until the token is free.

use std::collections::{BTreeMap, BTreeSet};

use subtle::ConstantTimeEq;

use super::key::Call;
use super::wraps::Unwrapped;
use super::{Ending, HeldKey, Ledger, Promise, State, StoredKey};
use crate::KeyId;
use crate::env::Env;
use crate::journal::Record;
use crate::wire::{Deed, Facts, Issued, Place, StockId, Wrap};

fn deed_of(untagged: KeyId, stored: &StoredKey) -> Deed {
    let facts = Facts {
        issued: stored.issued.clone(),
        revoked: stored.revoked,
        refuses_single_path: stored.refuses_single_path,
        is_renewed: stored.promise == Promise::Renewed,
        is_in_reply: stored.stage.may_be_delivered(),
        is_handed_over: stored.stage.is_handed_over(),
        read_under: stored.stage.tokens().to_vec(),
        single_path: stored.single_path,
        is_hybrid: stored.is_hybrid,
        wrap: stored.wrap.clone(),
        is_unseen: stored.promise == Promise::Unseen,
    };
    Deed::sealed(untagged, &stored.tag_key.0, facts)
}

fn call_of(Deed { facts, .. }: &Deed) -> Option<Call> {
    Some((facts.issued.as_ref()?.retry?, facts.revoked))
}

fn pads_of(deed: &Deed) -> impl Iterator<Item = Place> {
    deed.facts.wrap.iter().flat_map(|wrap| &wrap.pads).copied()
}

#[derive(Default)]
pub(crate) struct Parked {
    deeds: BTreeMap<Place, Deed>,
    by_call: BTreeSet<(Call, Place)>,
    by_pad: BTreeMap<Place, Place>,
}

impl Parked {
    fn insert(&mut self, place: Place, deed: Deed) {
        self.remove(place);
        self.by_call.extend(call_of(&deed).map(|call| (call, place)));
        self.by_pad.extend(pads_of(&deed).map(|pad| (pad, place)));
        self.deeds.insert(place, deed);
    }

    fn remove(&mut self, place: Place) -> Option<Deed> {
        let deed = self.deeds.remove(&place)?;
        call_of(&deed).into_iter().for_each(|call| _ = self.by_call.remove(&(call, place)));
        pads_of(&deed).for_each(|pad| _ = self.by_pad.remove(&pad));
        Some(deed)
    }

    pub fn of_call(&self, call: Call) -> Vec<Place> {
        let Some((&first, _)) = self.deeds.first_key_value() else { return Vec::new() };
        self.by_call
            .range((call, first)..)
            .take_while(|(it, _)| *it == call)
            .map(|(_, place)| *place)
            .collect()
    }

    /// Whether any deed waits for a key of this stock.
    pub fn has_any_of(&self, stock: StockId) -> bool {
        let first = (stock, KeyId::default());
        let next = [
            self.deeds.range(first..).next().map(|it| it.0),
            self.by_pad.range(first..).next().map(|it| it.0),
        ];
        next.into_iter().flatten().any(|place| place.0 == stock)
    }

    pub fn wrap_of(&self, place: Place) -> Option<&Wrap> {
        self.deeds.get(&place)?.facts.wrap.as_deref()
    }

    /// The keys within this node that are yet to be unwrapped.
    pub fn wrapped(&self) -> impl Iterator<Item = (&Place, &Deed)> {
        self.deeds
            .iter()
            .take_while(|_| !self.by_pad.is_empty())
            .filter(|(_, deed)| deed.facts.wrap.is_some())
    }
}

fn has_deed(env: &Env, stock: StockId, stored: &StoredKey) -> bool {
    stock.source == env.me() && !stock.is_for_guests() && (stored.issued.is_some() || stored.wrap.is_some())
}

impl Ledger {
    /// Call whenever what a key's deed says has changed.
    pub(super) fn tell_deed(&self, env: &mut Env, stock: StockId, untagged: KeyId) {
        if let Some(held) = self.get(stock, untagged)
            && held.stored.key.is_some()
            && has_deed(env, stock, &held.stored)
        {
            env.journal.tell(Record::Deed(stock, untagged), || deed_of(untagged, &held.stored));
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
        if from.is_none() {
            self.tell_upgrade(env);
        }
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
        self.parked.insert(place, Deed::decode(value)?);
        Some(())
    }

    /// From a recorder. It may be older than what this disk knows, or of a key that is finished.
    pub fn recall(&mut self, env: &mut Env, place @ (stock, untagged): Place, value: &[u8]) -> Option<()> {
        let deed = Deed::decode(value)?;
        let is_possible = stock.source == env.me()
            && !stock.is_for_guests()
            && untagged == KeyId::new(untagged.serial(), stock.source, stock.grade)
            && (deed.facts.wrap.is_none() || stock.destination == env.me())
            && deed.facts.issued.as_ref().is_none_or(|it| it.id.untagged() == untagged);
        if is_possible && !self.retries.has_ended(untagged) {
            env.journal.put(Record::Deed(stock, untagged), &deed);
            self.parked.insert(place, deed);
            self.review_deed(env, place);
        }
        Some(())
    }

    /// Whether only a deed tells of this key within the node.
    pub fn awaits_pads(&self, place: Place) -> bool {
        self.parked.wrap_of(place).is_some()
    }

    /// Those that wait for keys of one stock, or all.
    pub fn review_deeds(&mut self, env: &mut Env, of: Option<StockId>) {
        let Parked { deeds, by_pad, .. } = &self.parked;
        let places = match of.map(|stock| (stock, KeyId::default())) {
            None => Vec::from_iter(deeds.keys().copied()),
            Some(first) => {
                let own = deeds.range(first..).map(|(place, _)| place).take_while(|it| it.0 == first.0);
                let wrapped = by_pad.range(first..).take_while(|(pad, _)| pad.0 == first.0);
                own.chain(wrapped.map(|(_, place)| place)).copied().collect()
            }
        };
        places.into_iter().for_each(|place| self.review_deed(env, place));
    }

    /// This key has come or gone, which its own deed may be waiting for, or that of a key under it.
    pub(super) fn review_deeds_of(&mut self, env: &mut Env, place: Place) {
        self.review_deed(env, place);
        self.parked
            .by_pad
            .get(&place)
            .copied()
            .into_iter()
            .for_each(|wrapped| self.review_deed(env, wrapped));
    }

    /// If a deed is parked there, believes it, gives it up or seeks its key.
    fn review_deed(&mut self, env: &mut Env, place @ (stock, untagged): Place) {
        // So that it is counted among the holdings.
        if self.parked.deeds.contains_key(&place) {
            self.account(stock);
        }
        let Some(deed @ Deed { seal, facts }) = self.parked.deeds.get(&place) else { return };
        let is_sealed = |key: &StoredKey| bool::from(seal.ct_eq(&facts.seal(untagged, &key.tag_key.0)));
        let held = self.get(stock, untagged).map(|held| &held.stored).filter(|stored| stored.key.is_some());
        let (is_believed, unwrapped) = match (held, facts.wrap.as_deref()) {
            (Some(stored), _) => (is_sealed(stored), None),
            (None, Some(wrap)) => match self.unwrap(env, untagged, wrap) {
                Unwrapped::Whole(key) => (is_sealed(&key), Some(*key)),
                Unwrapped::Later => return self.to_compare.extend(pads_of(deed).map(|(stock, _)| stock)),
                Unwrapped::Never => (false, None),
            },
            (None, None) if self.is_gone(env, place) => (false, None),
            (None, None) => return self.to_compare.extend(stock.peer_of(env.me()).map(|_| stock)),
        };
        let (is_held, Deed { mut facts, .. }) =
            (held.is_some(), self.parked.remove(place).expect("it is parked"));
        env.journal.delete(Record::Deed(stock, untagged));
        if is_believed {
            if let Some(key) = unwrapped {
                // A recorder that keeps the one pad could have made all of it up, and a token can be guessed.
                if facts.wrap.as_ref().is_some_and(|wrap| wrap.mask.is_none() && wrap.pads.len() == 1) {
                    facts.issued.iter_mut().for_each(|issued| issued.retry = None);
                }
                self.restore(env, stock, untagged, key);
            }
            self.believe(env, place, facts);
        } else if !is_held {
            let stored = StoredKey { issued: facts.issued, revoked: facts.revoked, ..StoredKey::default() };
            self.retries.remember(stock, &stored);
            self.retries.finish(env, place, stored, Ending::Expired);
        }
    }

    fn believe(&mut self, env: &mut Env, (stock, untagged): Place, facts: Facts) {
        let account = self.accounts.get_mut(&stock).expect("the key is whole");
        let HeldKey { stored, state, .. } =
            &mut **account.entries.get_mut(&untagged).expect("the key is whole");
        let detail = |issued: &Option<Issued>| issued.as_ref().map(|issued| issued.retry.is_some());
        if detail(&facts.issued) > detail(&stored.issued) {
            stored.is_untrailed = true;
            if let Some(issued) = facts.issued.as_ref().filter(|_| stored.issued.is_none()) {
                self.pairs.load(env.now, issued, false);
            }
            (stored.issued, stored.revoked) = (facts.issued, facts.revoked);
            self.retries.remember(stock, stored);
        }
        match stored.promise {
            Promise::AsIssued | Promise::Unseen if facts.is_renewed => stored.promise = Promise::Renewed,
            // Only the last deed of a key that was lost is kept, and another may have said that a retry had it.
            Promise::AsIssued if facts.is_unseen && *state == State::Loaded => {
                stored.promise = Promise::Unseen
            }
            _ => {}
        }
        self.retries.on_recalled(stored);
        stored.refuses_single_path |= facts.refuses_single_path;
        if facts.is_in_reply {
            stored.stage.put_in_reply();
        }
        stored.single_path |= facts.single_path;
        let age = |wrap: &Option<Box<Wrap>>| wrap.as_ref().map(|wrap| wrap.former_pads.len());
        if age(&facts.wrap) > age(&stored.wrap) {
            stored.wrap = facts.wrap;
            stored.is_hybrid &= facts.is_hybrid;
        }
        if stored.is_revoked(env) {
            account.first_expiry = 0;
        }
        if stock.source == stock.destination {
            self.claim_pads(stock, untagged);
            self.may_lack_wraps = true;
        }
        if facts.is_handed_over {
            self.on_collected(stock, untagged);
        }
        facts.read_under.into_iter().for_each(|token| _ = self.on_read_under(stock, untagged, token));
        self.store_alone(env, stock, untagged);
    }
}
