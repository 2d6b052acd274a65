//! What a recovery node keeps of a lost one, its **estate**: the deeds that have a token or a wrap, and the wraps' mask.
//!
//! No deed is believed until its seal has been checked, as its key is [salvaged](super::salvage).

use std::collections::{BTreeMap, BTreeSet};

use crate::env::Env;
use crate::hybrid::Mixer;
use crate::journal::{self, Pending, Record};
use crate::masks::MaskName;
use crate::names::Incarnation;
use crate::wire::{Deed, KeyClaim, Place};
use crate::{Holding, KeyId, Micros, NodeId, Recovery, RetryToken, Revoked, SECOND, Secret, StockId};

const ENDED_PER_STEP: usize = 4096;

#[derive(Default)]
pub(crate) struct Estates {
    /// By untagged ID.
    deeds: BTreeMap<KeyId, (StockId, Deed)>,
    by_call: BTreeSet<((RetryToken, Revoked), KeyId)>,
    ends: BTreeSet<(Micros, KeyId)>,
    /// The last recovery of each node whose deeds are all here.
    whole_up_to: BTreeMap<NodeId, u64>,
    /// Those of each home's latest view, each with the name of the mask that it is drawn from.
    masks: BTreeMap<NodeId, (Incarnation, Vec<(MaskName, Mixer)>)>,
    masks_stored: Pending,
}

impl Estates {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, env: &Env, record: Record, value: &[u8]) -> Option<()> {
        match record {
            Record::Heirloom(stock, id) => self.insert(env, (stock, id), Deed::decode(value)?),
            Record::Estate(node) => _ = self.whole_up_to.insert(node, journal::decode(value)?),
            Record::Mask(node) => _ = self.masks.insert(node, journal::decode(value)?),
            _ => return None,
        }
        Some(())
    }

    /// They replace the earlier ones, unless they come from a machine that is behind.
    /// Returns the name of the last, if that is stored by now.
    pub fn keep_masks(
        &mut self,
        env: &mut Env,
        node: NodeId,
        view: Incarnation,
        masks: Vec<(MaskName, Mixer)>,
    ) -> Option<MaskName> {
        const MOST: usize = 3;
        let is_latest = self.masks.get(&node).is_none_or(|(last, _)| view >= *last);
        let &(last, _) = masks.last().filter(|_| is_latest && masks.len() <= MOST)?;
        if masks.iter().any(|(name, _)| self.mask(node, *name).is_none()) {
            env.journal.put(Record::Mask(node), &(view, &masks));
            self.masks.insert(node, (view, masks));
            self.masks_stored = env.journal.once_durable(());
        }
        env.journal.is_done(&self.masks_stored).then_some(last)
    }

    pub fn has_masks_of(&self, node: NodeId) -> bool {
        self.masks.contains_key(&node)
    }

    fn mask(&self, node: NodeId, name: MaskName) -> Option<&Mixer> {
        self.masks.get(&node)?.1.iter().find(|(known, _)| *known == name).map(|(_, mask)| mask)
    }

    /// Takes one of `lost`'s facts from its recorder. One that cannot be read is no fact.
    pub fn inherit(&mut self, env: &mut Env, lost: NodeId, name: &[u8], value: &[u8]) -> Option<()> {
        let (Record::Deed(stock, id), deed) = (journal::decode(name)?, Deed::decode(value)?) else {
            return None;
        };
        let issued = deed.facts.issued.as_ref()?;
        let is_of_use = issued.retry.is_some() || deed.heir().is_some_and(|heir| heir.node == env.me());
        let is_possible = stock.source == lost
            && issued.id.untagged() == id
            && StockId::holding(id, stock.destination) == Some(stock)
            && !stock.is_for_guests();
        (is_of_use && is_possible).then(|| {
            env.journal.put(Record::Heirloom(stock, id), &deed);
            self.insert(env, (stock, id), deed);
        })
    }

    pub fn is_whole(&self, recovery: &Recovery) -> bool {
        self.whole_up_to.get(&recovery.node) >= Some(&recovery.up_to)
    }

    pub fn on_whole(&mut self, env: &mut Env, recovery: &Recovery) {
        env.journal.put(Record::Estate(recovery.node), &recovery.up_to);
        self.whole_up_to.insert(recovery.node, recovery.up_to);
    }

    /// The deed of this pair's key, if that is wrapped for this node.
    pub fn heirloom(&self, env: &Env, claim: &KeyClaim) -> Option<&Deed> {
        let (_, deed) = self.deeds.get(&claim.id.untagged())?;
        let issued = deed.facts.issued.as_ref()?;
        let is_claimed = (issued.id, &issued.master, &issued.slave, deed.facts.revoked)
            == (claim.id, &claim.master, &claim.slave, claim.revoked);
        (is_claimed && deed.heir()?.node == env.me()).then_some(deed)
    }

    /// The text of a wrap for this node, under its pads alone. `None` without its mask.
    pub fn unmask(&self, deed: &Deed) -> Option<Secret> {
        let (untagged, wrap) = (deed.facts.issued.as_ref()?.id.untagged(), deed.facts.wrap.as_ref()?);
        let (mask, mut text) = (self.mask(untagged.origin()?.0, wrap.mask?)?, Secret::copy_of(&wrap.text));
        mask.key_streams().mix(untagged, text.expose_mut());
        Some(text)
    }

    /// The keys that are wrapped for this node, and their pads.
    pub fn holdings(&self, env: &Env) -> impl Iterator<Item = Holding> {
        let mut counts = BTreeMap::<StockId, (u64, u64)>::new();
        for (stock, deed) in
            self.deeds.values().filter(|(_, it)| it.heir().is_some_and(|it| it.node == env.me()))
        {
            counts.entry(*stock).or_default().0 += 1;
            for (stock, _) in deed.facts.wrap.iter().flat_map(|wrap| &wrap.pads) {
                counts.entry(*stock).or_default().1 += 1;
            }
        }
        counts.into_iter().map(|(StockId { source, destination, grade }, (issued, pads))| Holding {
            source,
            destination,
            grade,
            issued,
            pads,
            unclaimed: 0,
            unwrapped: 0,
            in_step: None,
        })
    }

    pub fn of_call(&self, call: (RetryToken, Revoked)) -> impl Iterator<Item = &(StockId, Deed)> {
        let from_call = self.by_call.range((call, KeyId::default())..);
        from_call.take_while(move |(it, _)| *it == call).map(|(_, id)| &self.deeds[id])
    }

    pub fn end_by(&mut self, at: Micros, untagged: KeyId) {
        self.ends
            .extend(self.deeds.contains_key(&untagged).then_some((at.next_multiple_of(SECOND), untagged)));
    }

    pub fn expire(&mut self, env: &mut Env) {
        let due = self.ends.iter().take_while(|(at, _)| env.now >= *at).take(ENDED_PER_STEP);
        for (at, id) in Vec::from_iter(due.copied()) {
            self.ends.remove(&(at, id));
            self.remove(id).into_iter().for_each(|stock| env.journal.delete(Record::Heirloom(stock, id)));
        }
    }

    fn insert(&mut self, env: &Env, (stock, id): Place, deed: Deed) {
        self.remove(id);
        self.by_call.extend(deed.call().map(|call| (call, id)));
        self.deeds.insert(id, (stock, deed));
        let lifetime = env.config.limits.key_lifetime_s.min(u32::MAX.into()) * SECOND;
        self.end_by(env.now + lifetime, id);
    }

    fn remove(&mut self, untagged: KeyId) -> Option<StockId> {
        let (stock, deed) = self.deeds.remove(&untagged)?;
        deed.call().into_iter().for_each(|call| _ = self.by_call.remove(&(call, untagged)));
        Some(stock)
    }
}
