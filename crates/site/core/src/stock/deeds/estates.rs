//! What a recovery node keeps of a lost one, its **estate**: the deeds that have a token or a wrap, and the wraps' mask.
//!
//! It also has the deeds with tokens from its masters' [earlier stays](super::stays).
//!
//! No deed is believed until its seal has been checked, as its key is [salvaged](crate::stock::moved::salvage).
//!
//! A deed has no lifetime of its own. It **ends** on the word of a node that would hold its key, and keeps only its token.
//! A call's deeds are erased together, once all have ended.
//!
//! Copies of a wrap's deed can come at any time, and of any age. So none replaces a later one, and a wrap whose key has
//! been collected is **spent** until a keeper has erased its pad. From then on no copy opens.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use super::fetches::ANSWER_LASTS;
use crate::env::Env;
use crate::hybrid::Mixer;
use crate::journal::{self, Pending, Record};
use crate::masks::MaskName;
use crate::names::Incarnation;
use crate::planted::{self, Bug};
use crate::stock::ledger::{Dead, Wraps};
use crate::stock::local::keepers::PADS;
use crate::wire::{Deed, KeyClaim, Place, TokenDigests};
use crate::{KeyId, Micros, NodeId, Recovery, RetryToken, Revocations, Revoked, SECOND, Secret, StockId};

const DEEDS_PER_STEP: usize = 4096;
/// The questions about so many take 14 ms of a line of 10 Mbit/s, which calls share.
const REVIEWED_PER_TICK: usize = 512;
/// How long after one pass the holders are again asked for the fate of every key.
const REVIEW_AFTER: Micros = 30 * SECOND;

#[derive(Default)]
pub(crate) struct Estates {
    /// By untagged ID.
    deeds: BTreeMap<KeyId, (StockId, Deed)>,
    by_call: BTreeSet<((RetryToken, Revoked), KeyId)>,
    /// The key that is wrapped under each.
    by_pad: BTreeMap<KeyId, KeyId>,
    /// Those that have lately ended, each with when it may be erased.
    ended: VecDeque<(Micros, KeyId)>,
    lately_ended: BTreeSet<KeyId>,
    /// When the review goes on, and from where.
    review: (Micros, KeyId),
    /// Those in force when the review last began anew.
    revocations: Arc<Revocations>,
    /// Those that a call waits for, which do not wait their turn.
    doubted: BTreeSet<KeyId>,
    /// The last recovery of each node whose deeds are all here.
    whole_up_to: BTreeMap<NodeId, u64>,
    /// For each whose deeds are on their way, the view that its recovery ended and all of their tokens.
    surveyed: BTreeMap<NodeId, (Incarnation, TokenDigests)>,
    /// Each home's latest view and its masks, the newest last, each with the name of the mask that it is drawn from.
    masks: BTreeMap<NodeId, (Incarnation, Vec<(MaskName, Mixer)>)>,
    masks_stored: Option<Pending>,
}

impl Estates {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, env: &Env, record: Record, value: &[u8]) -> Option<()> {
        match record {
            Record::Heirloom(stock, id) => self.insert(env, (stock, id), Deed::decode(value)?),
            Record::Mask(node) => _ = self.masks.insert(node, journal::decode(value)?),
            _ => return None,
        }
        Some(())
    }

    /// Those from a machine that is behind are ignored. A home goes on to its next mask only once no key needs an earlier
    /// one, so only then are any erased. Masks that follow from none of these say nothing of the keys under them.
    /// Returns the name of the last, if that is stored by now.
    pub fn keep_masks(
        &mut self,
        env: &mut Env,
        node: NodeId,
        view: Incarnation,
        masks: Vec<(MaskName, Mixer)>,
    ) -> Option<MaskName> {
        const MOST: usize = 3;
        const MOST_KEPT: usize = 64;
        let is_latest = self.masks.get(&node).is_none_or(|(last, _)| view >= *last);
        let &(last, _) = masks.last().filter(|_| is_latest && masks.len() <= MOST)?;
        let newest = self.masks.get(&node).and_then(|(_, kept)| kept.last()).map(|(name, _)| *name);
        if newest != Some(last) || masks.iter().any(|(name, _)| self.mask(node, *name).is_none()) {
            let is_sent = |name: MaskName| masks.iter().any(|(sent, _)| *sent == name);
            let is_renewal = newest.is_some_and(|it| it != last && is_sent(it)) && !self.may_grow(env, node);
            let named =
                BTreeSet::from_iter(self.deeds.values().filter_map(|(_, it)| it.facts.wrap.as_ref()?.mask));
            let (_, mut kept) = self.masks.remove(&node).unwrap_or_default();
            kept.retain(|(name, _)| !is_sent(*name) && (!is_renewal || named.contains(name)));
            kept.sort_by_key(|(name, _)| named.contains(name));
            kept.drain(..kept.len().saturating_sub(MOST_KEPT));
            kept.extend(masks);
            env.journal.put(Record::Mask(node), &(view, &kept));
            self.masks.insert(node, (view, kept));
            self.masks_stored = Some(env.journal.once_durable(()));
        }
        env.journal.is_over(&self.masks_stored).then_some(last)
    }

    pub fn has_masks_of(&self, node: NodeId) -> bool {
        self.masks.contains_key(&node)
    }

    pub fn homes_with_masks(&self) -> Vec<NodeId> {
        self.masks.keys().copied().collect()
    }

    /// They stay while any wrap of that home's is here or may yet come, or if they are from a later view.
    pub fn erase_masks(&mut self, env: &mut Env, home: NodeId, view: Option<Incarnation>) {
        let is_latest = self.masks.get(&home).is_some_and(|(last, _)| view.is_none_or(|view| view >= *last));
        let is_wrap = |(stock, deed): &(StockId, Deed)| stock.source == home && is_heirloom(env, deed);
        if is_latest && !self.may_grow(env, home) && !self.deeds.values().any(is_wrap) {
            self.masks.remove(&home);
            env.journal.delete(Record::Mask(home));
        }
    }

    pub fn mask(&self, node: NodeId, name: MaskName) -> Option<&Mixer> {
        self.masks.get(&node)?.1.iter().find(|(known, _)| *known == name).map(|(_, mask)| mask)
    }

    /// Takes one of `lost`'s facts from its recorder. One that cannot be read is no fact.
    /// They include the tokens that its masters had brought it, whose sources may have retired since.
    pub fn inherit(&mut self, env: &mut Env, lost: NodeId, name: &[u8], value: &[u8]) -> Option<()> {
        match (journal::decode(name)?, Deed::decode(value)?) {
            (Record::Deed(stock, id), deed) if stock.source == lost => self.take(env, (stock, id), deed),
            (Record::Heirloom(stock, id), deed) if stock.source != env.me() => {
                let (moves, issued) = (&env.config.moves, deed.facts.issued.as_ref()?);
                let is_wanted = issued.retry.is_some()
                    && moves.is_served_by(&issued.master, env.me())
                    && moves.of(&issued.master)?.former_homes().any(|home| home == stock.source);
                is_wanted.then(|| self.take_token(env, (stock, id), deed))
            }
            _ => None,
        }
    }

    /// It may also be one that this node's own recorder has kept.
    pub fn take(&mut self, env: &mut Env, (stock, id): Place, deed: Deed) -> Option<()> {
        let issued = deed.facts.issued.as_ref()?;
        let is_of_use = issued.retry.is_some() || deed.heir().is_some_and(|heir| heir.node == env.me());
        let is_possible = issued.id.untagged() == id
            && StockId::holding(id, stock.destination) == Some(stock)
            && !stock.is_for_guests();
        // A deed that went ahead of its commit may be followed by one for another call.
        let is_later = |known: &Deed| {
            (known.claim(), known.call()) == (deed.claim(), deed.call())
                && !deed.has_ended()
                && known.record().progress() > deed.record().progress()
        };
        let is_outdated = deed.record().why_dead(&env.config.revocations) == Some(Dead::Revoked)
            || self.get(id).is_some_and(|known| known.has_ended() || is_later(known));
        (is_of_use && is_possible && !is_outdated).then(|| self.store(env, (stock, id), deed))
    }

    /// Takes one that has come with its master's tokens. No node on its way has kept it up to date, and any may have
    /// ended it on the strength of an earlier wrap.
    pub fn take_token(&mut self, env: &mut Env, place @ (_, id): Place, deed: Deed) {
        match self.get(id).filter(|known| known.heir().is_some()) {
            Some(_) if deed.has_ended() => self.review_soon(id),
            Some(known) if known.record().progress() >= deed.record().progress() => {}
            _ => _ = self.take(env, place, deed),
        }
    }

    /// Its source may retire, so this node's recorder has the second copy.
    fn store(&mut self, env: &mut Env, (stock, id): Place, deed: Deed) {
        env.journal.put(Record::Heirloom(stock, id), &deed);
        env.journal.tell(Record::Heirloom(stock, id), || for_others(&deed));
        self.insert(env, (stock, id), deed);
    }

    /// For a new recorder, up to `most` deeds from that ID on. Returns where to go on.
    pub fn tell(&self, env: &mut Env, from: KeyId, most: usize) -> Option<Place> {
        let mut deeds = self.deeds.range(from..);
        for (id, (stock, deed)) in deeds.by_ref().take(most) {
            env.journal.tell(Record::Heirloom(*stock, *id), || for_others(deed));
        }
        deeds.next().map(|(id, (stock, _))| (*stock, *id))
    }

    pub fn has_deeds(&self) -> bool {
        !self.deeds.is_empty()
    }

    pub fn deeds_from(&self, from: KeyId) -> impl Iterator<Item = (Place, Deed)> {
        self.deeds.range(from..).map(|(id, (stock, deed))| ((*stock, *id), for_others(deed)))
    }

    pub fn is_whole(&self, recovery: &Recovery) -> bool {
        self.whole_up_to.get(&recovery.node) >= Some(&recovery.up_to)
    }

    pub fn on_whole(&mut self, recovery: &Recovery) {
        self.whole_up_to.insert(recovery.node, recovery.up_to);
        self.surveyed.remove(&recovery.node);
    }

    pub fn on_surveyed(&mut self, recovery: &Recovery, digests: TokenDigests) {
        self.surveyed.insert(recovery.node, (recovery.view, digests));
    }

    /// Whether a deed with this token may yet come.
    pub fn may_lack(&self, recovery: &Recovery, token: &RetryToken) -> bool {
        let surveyed = self.surveyed.get(&recovery.node).filter(|(view, _)| *view == recovery.view);
        !self.is_whole(recovery) && surveyed.is_none_or(|(_, digests)| digests.may_have(token))
    }

    /// One record has what each of two nodes has inherited: how far that one's estate is whole here, and the last of this
    /// one's own masks that is stored there.
    pub fn store_ties(&self, env: &mut Env, node: NodeId, own_mask: Option<MaskName>) {
        env.journal.put(Record::Estate(node), &(self.whole_up_to.get(&node).unwrap_or(&0), own_mask));
    }

    /// Returns that mask, or `None` if the record is damaged.
    pub fn load_ties(&mut self, node: NodeId, value: &[u8]) -> Option<Option<MaskName>> {
        let (whole_up_to, own_mask) = journal::decode(value)?;
        self.whole_up_to.insert(node, whole_up_to);
        Some(own_mask)
    }

    /// The deed of this pair's key, if that is wrapped for this node.
    pub fn heirloom(&self, env: &Env, claim: &KeyClaim) -> Option<&Deed> {
        let (_, deed) = self.deeds.get(&claim.id.untagged())?;
        let issued = deed.facts.issued.as_ref()?;
        let is_claimed = (issued.id, &issued.master, &issued.slave, deed.facts.revoked)
            == (claim.id, &claim.master, &claim.slave, claim.revoked);
        (is_claimed && is_heirloom(env, deed)).then_some(deed)
    }

    /// Whether the key is wrapped for this node, under pads whose keepers are in service.
    pub fn can_rebuild(&self, env: &Env, untagged: KeyId) -> bool {
        self.get(untagged).is_some_and(|deed| is_heirloom(env, deed) && has_keepers(env, deed))
    }

    /// The text of a wrap for this node, under its pads alone. `None` without its mask.
    pub fn unmask(&self, deed: &Deed) -> Option<Secret> {
        let (untagged, wrap) = (deed.facts.issued.as_ref()?.id.untagged(), deed.facts.wrap.as_ref()?);
        let (mask, mut text) = (self.mask(untagged.origin()?.0, wrap.mask?)?, Secret::copy_of(&wrap.text));
        mask.key_streams().mix(untagged, text.expose_mut());
        Some(text)
    }

    /// Counts the keys that are wrapped for this node, and their pads, among up to `most` deeds. Returns where to go on.
    pub fn count_wraps(
        &self,
        env: &Env,
        from: KeyId,
        most: usize,
        counts: &mut BTreeMap<StockId, Wraps>,
    ) -> Option<KeyId> {
        let mut rest = self.deeds.range(from..);
        for (_, (stock, deed)) in rest.by_ref().take(most) {
            if is_heirloom(env, deed) {
                counts.entry(*stock).or_default().issued += 1;
                for (stock, _) in deed.facts.wrap.iter().flat_map(|wrap| &wrap.pads) {
                    counts.entry(*stock).or_default().pads += 1;
                }
            }
        }
        rest.next().map(|(id, _)| *id)
    }

    pub fn of_call(&self, call: (RetryToken, Revoked)) -> impl Iterator<Item = &(StockId, Deed)> {
        self.ids_of(call).map(|id| &self.deeds[&id])
    }

    fn ids_of(&self, call: (RetryToken, Revoked)) -> impl Iterator<Item = KeyId> {
        let from_call = self.by_call.range((call, KeyId::default())..);
        from_call.take_while(move |(it, _)| *it == call).map(|(_, id)| *id)
    }

    pub fn get(&self, untagged: KeyId) -> Option<&Deed> {
        self.deeds.get(&untagged).map(|(_, deed)| deed)
    }

    pub fn has_wrap(&self, untagged: KeyId) -> bool {
        self.get(untagged).is_some_and(|deed| deed.heir().is_some())
    }

    /// The key that is wrapped under this pad, or else that key itself.
    pub fn key_of(&self, id: KeyId) -> KeyId {
        self.by_pad.get(&id).copied().unwrap_or(id)
    }

    /// Whether a key from within a retired node is wrapped for this one. Its wrap and pads are its only copy.
    pub fn has_wraps_of_retired(&self, env: &Env) -> bool {
        let is_such =
            |(stock, deed): &(StockId, Deed)| env.is_retired(stock.source) && is_heirloom(env, deed);
        self.masks.keys().any(|home| env.is_retired(*home))
            && self.by_pad.values().any(|id| is_such(&self.deeds[id]))
    }

    /// `from` says that this key or pad is finished. A recorder that has yet to answer may have a wrap under other pads.
    pub fn on_gone(&mut self, env: &mut Env, from: NodeId, id: KeyId) {
        let untagged = self.key_of(id);
        let may_be_outdated =
            |(stock, deed): &(StockId, Deed)| deed.heir().is_some() && self.may_grow(env, stock.source);
        if self.authorities(env, untagged).contains(&(from, id))
            && !self.deeds.get(&untagged).is_some_and(may_be_outdated)
        {
            self.end(env, untagged);
        }
    }

    /// The nodes whose word ends this deed, each with the key or pad that it would hold. With none, nobody has the key.
    ///
    /// A wrap for a recovery node needs only its keepers, so the lost node has no say while those are in service.
    /// Failing both, the slave's recovery node may have a later wrap than this deed's.
    pub fn authorities(&self, env: &Env, untagged: KeyId) -> Vec<(NodeId, KeyId)> {
        let Some((stock, deed)) = self.deeds.get(&untagged) else { return Vec::new() };
        if deed.record().why_dead(&env.config.revocations) == Some(Dead::Revoked) {
            Vec::new()
        } else if has_keepers(env, deed) {
            heirs_pads(deed).map(|(stock, id)| (stock.destination, id)).collect()
        } else {
            let holder = holder_in(env, *stock).or_else(|| successor(env, *stock, deed));
            Vec::from_iter(holder.filter(|_| !deed.is_spent()).map(|node| (node, untagged)))
        }
    }

    /// The key has been finished at one of its slave's homes.
    pub fn on_finished(&mut self, env: &mut Env, untagged: KeyId) {
        let Some((stock, deed)) = self.deeds.get(&untagged).filter(|(_, deed)| !deed.is_spent()) else {
            return;
        };
        if is_heirloom(env, deed) {
            let (stock, mut deed) = (*stock, deed.clone());
            deed.facts.wrap.iter_mut().for_each(|wrap| wrap.text.clear());
            self.store(env, (stock, untagged), deed);
            self.review_soon(untagged);
        } else {
            self.end(env, untagged);
        }
    }

    /// If this wrap is spent, its pads and those of the key's earlier wraps.
    pub fn spent_pads(&self, untagged: KeyId) -> Vec<Place> {
        let wrap =
            self.get(untagged).filter(|deed| deed.is_spent()).and_then(|deed| deed.facts.wrap.as_ref());
        wrap.map_or_else(Vec::new, |wrap| [&wrap.former_pads[..], &wrap.pads].concat())
    }

    pub fn end(&mut self, env: &mut Env, untagged: KeyId) {
        if let Some((stock, deed)) = self.deeds.get(&untagged).filter(|(_, deed)| !deed.has_ended()) {
            let (stock, deed) = (*stock, deed.ended());
            self.store(env, (stock, untagged), deed);
        }
    }

    pub fn review_soon(&mut self, untagged: KeyId) {
        self.doubted.insert(untagged);
    }

    /// Whether a pass has steps left.
    pub fn is_reviewing(&self) -> bool {
        self.review.1 != KeyId::default()
    }

    /// The next keys whose fates are to be asked.
    pub fn due_for_review(&mut self, env: &Env) -> BTreeSet<KeyId> {
        let now = env.now;
        if std::mem::replace(&mut self.revocations, env.config.revocations.clone()) != self.revocations {
            self.review = (now, KeyId::default());
        }
        let ((at, from), mut due) = (self.review, std::mem::take(&mut self.doubted));
        if now < at {
            return due;
        }
        let mut rest = self.deeds.range(from..);
        let step = rest.by_ref().take(REVIEWED_PER_TICK).filter(|(_, (_, deed))| !deed.has_ended());
        due.extend(step.map(|(id, _)| *id));
        self.review = rest.next().map_or((now + REVIEW_AFTER, KeyId::default()), |(id, _)| (now, *id));
        due
    }

    pub fn erase_ended(&mut self, env: &mut Env) {
        if planted::has(Bug::ExpireEstate)
            && env.now + REVIEW_AFTER >= self.review.0 + env.config.limits.key_lifetime_s * SECOND
        {
            Vec::from_iter(self.deeds.keys().copied()).into_iter().for_each(|id| self.end(env, id));
        }
        let due = self.ended.iter().take(DEEDS_PER_STEP).take_while(|(at, _)| env.now >= *at).count();
        for (_, untagged) in Vec::from_iter(self.ended.drain(..due)) {
            self.lately_ended.remove(&untagged);
            let Some((stock, deed)) = self.deeds.get(&untagged) else { continue };
            // The rest of its call may be yet to come.
            if self.may_grow(env, stock.source) {
                self.note_ended(env, untagged);
                continue;
            }
            let together = deed.call().map_or(vec![untagged], |call| self.ids_of(call).collect());
            if together.iter().all(|id| self.deeds[id].1.has_ended() && !self.lately_ended.contains(id)) {
                for id in together {
                    let Some(stock) = self.remove(id) else { continue };
                    env.journal.delete(Record::Heirloom(stock, id));
                    env.journal.untell(Record::Heirloom(stock, id));
                }
            }
        }
    }

    fn may_grow(&self, env: &Env, lost: NodeId) -> bool {
        let refuges = &env.config.moves.refuges;
        refuges.recoveries().any(|it| it.node == lost && !self.is_whole(it))
            && (self.has_masks_of(lost) || refuges.nodes_for(lost).any(|heir| heir == env.me()))
    }

    fn note_ended(&mut self, env: &Env, untagged: KeyId) {
        if self.lately_ended.insert(untagged) {
            self.ended.push_back((env.now + ANSWER_LASTS, untagged));
        }
    }

    fn insert(&mut self, env: &Env, (stock, id): Place, deed: Deed) {
        if self.deeds.is_empty() {
            self.review = (env.now + REVIEW_AFTER, KeyId::default());
        }
        self.remove(id);
        self.by_call.extend(deed.call().map(|call| (call, id)));
        self.by_pad.extend(heirs_pads(&deed).map(|(_, pad)| (pad, id)));
        if deed.has_ended() {
            self.note_ended(env, id);
        }
        self.deeds.insert(id, (stock, deed));
    }

    fn remove(&mut self, untagged: KeyId) -> Option<StockId> {
        let (stock, deed) = self.deeds.remove(&untagged)?;
        deed.call().into_iter().for_each(|call| _ = self.by_call.remove(&(call, untagged)));
        heirs_pads(&deed).for_each(|(_, pad)| _ = self.by_pad.remove(&pad));
        Some(stock)
    }
}

/// The node to ask for a key of this stock. That one end is retired says nothing of the other.
pub(in crate::stock) fn holder_in(env: &Env, stock: StockId) -> Option<NodeId> {
    [stock.destination, stock.source].into_iter().find(|node| !env.is_retired(*node))
}

/// For a key within a node that its slave has left, where that went first.
pub(in crate::stock) fn successor(env: &Env, stock: StockId, deed: &Deed) -> Option<NodeId> {
    let history = env.config.moves.of(&deed.facts.issued.as_ref()?.slave)?;
    let (_, next) = history.departure_from(stock.source)?;
    (stock.source == stock.destination && !env.is_retired(next)).then_some(next)
}

/// Only this node has the keepers erase a spent wrap's pads. To any other, its deed has ended.
fn for_others(deed: &Deed) -> Deed {
    if deed.is_spent() { deed.ended() } else { deed.clone() }
}

/// Whether it has a wrap for this node, which is not spent.
fn is_heirloom(env: &Env, deed: &Deed) -> bool {
    deed.heir().is_some_and(|heir| heir.node == env.me()) && !deed.is_spent()
}

/// Whether it has a wrap for a recovery node, and all of its keepers are in service.
fn has_keepers(env: &Env, deed: &Deed) -> bool {
    let is_kept = |(stock, _): Place| !stock.is_for_guests() && !env.is_retired(stock.destination);
    heirs_pads(deed).next().is_some() && heirs_pads(deed).all(is_kept)
}

fn heirs_pads(deed: &Deed) -> impl Iterator<Item = Place> {
    let wrap = deed.facts.wrap.iter().filter(|wrap| wrap.heir.is_some());
    wrap.flat_map(|wrap| &wrap.pads).take(PADS).copied()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Facts, Heir, Issued, Wrap};
    use crate::{Moves, Refuge};

    /// L1350.
    #[test]
    fn a_pad_that_is_gone_ends_its_wrap_only_once_every_recorder_has_answered() {
        let (mut env, mut estates, mut moves) = (Env::for_tests(), Estates::default(), Moves::default());
        let (lost, keeper, (recorders, witnesses, view)) = (NodeId(1), NodeId(2), Default::default());
        let recovery = Recovery { node: lost, up_to: 1, ceiling: 9, recorders, witnesses, view };
        moves.refuges.set("bob".into(), Some(Refuge { home: lost, node: env.me(), stamp: 1 }));
        moves.recover(&recovery);
        env.config.moves = moves.into();
        let [id, pad] = [1, 2].map(|serial| KeyId::new(serial, lost, Default::default()));
        let to = |destination| StockId { source: lost, destination, grade: Default::default() };
        let (pads, heir) = (vec![(to(keeper), pad)], Some(Heir { node: env.me(), seals: Vec::new() }));
        let facts = Facts {
            issued: Some(Issued { id, master: "alice".into(), slave: "bob".into(), retry: None }),
            wrap: Some(Wrap { pads, former_pads: Vec::new(), mask: None, text: vec![1], heir }.into()),
            ..Facts::default()
        };
        estates.take(&mut env, (to(lost), id), Deed::new([1; 16], facts)).unwrap();
        estates.on_gone(&mut env, keeper, pad);
        assert!(estates.has_wrap(id), "a later wrap would now be ignored");
        estates.on_whole(&recovery);
        estates.on_gone(&mut env, keeper, pad);
        assert!(!estates.has_wrap(id));
    }
}
