//! The keys of a stock that are bound at both nodes ahead of any request, so that `enc_keys` can
//! be answered from memory.

use std::collections::{BTreeMap, VecDeque};

use crate::KeyId;
use crate::desk::Slot;
use crate::journal::Fence;
use crate::ledger::{BoundKey, Ending, TagKey};
use crate::site::Site;
use crate::stock::Shared;
use crate::stock::lots::Piece;
use crate::wire::{Cut, StockId, StockMessage};

struct Bind {
    key_bytes: u32,
    slots: Vec<Slot>,
    written: Fence,
}

pub(super) struct Slots {
    stock: StockId,
    /// By key size, oldest first.
    ready: BTreeMap<u32, VecDeque<Slot>>,
    binding: VecDeque<Bind>,
    /// The destination holds every key up to this one durably.
    confirmed: KeyId,
}

impl Slots {
    pub fn new(stock: StockId) -> Self {
        Self { stock, ready: BTreeMap::new(), binding: VecDeque::new(), confirmed: KeyId::default() }
    }

    /// Keys of this size, ready or about to be.
    pub fn count(&self, key_bytes: u32) -> u32 {
        let binding =
            self.binding.iter().filter(|bind| bind.key_bytes == key_bytes).map(|bind| bind.slots.len());
        (self.ready.get(&key_bytes).map_or(0, VecDeque::len) + binding.sum::<usize>()) as u32
    }

    pub fn bytes(&self) -> u64 {
        self.ready.iter().map(|(key_bytes, slots)| u64::from(*key_bytes) * slots.len() as u64).sum()
    }

    pub fn is_binding(&self) -> bool {
        !self.binding.is_empty()
    }

    /// Spends these pieces of stock, as keys that both nodes store. Serials must be leased for them.
    pub fn bind(&mut self, site: &mut Site, shared: &mut Shared, key_bytes: u32, pieces: Vec<Piece>) {
        let (stock, env) = (self.stock, &mut site.env);
        let tag_key = TagKey::random(env);
        let (mut cuts, mut slots) = (Vec::new(), Vec::new());
        for Piece { spans, paths, single_path } in pieces {
            // The destination's messages can remove key that a lot still names.
            let Some(key) = shared.pool.working.take(&spans) else { continue };
            let id = KeyId::new(site.witnesses.serials.take(stock.destination), stock.source, stock.grade);
            site.ledger.bind(env, stock, id, BoundKey::new(key, &tag_key, single_path));
            cuts.push(Cut { id, spans, single_path });
            slots.push(Slot { id, single_path, paths, bound_at: env.now });
        }
        if let Some(binding) = shared.binding(cuts, &tag_key) {
            shared.send(StockMessage::Bind(binding));
            self.binding.push_back(Bind { key_bytes, slots, written: env.journal.fence() });
        }
    }

    pub fn on_bound(&mut self, id: KeyId) {
        self.confirmed = self.confirmed.max(id);
    }

    /// Makes ready the keys that are now durable at both nodes.
    pub fn advance(&mut self, site: &Site) {
        while let Some(bind) = self.binding.pop_front_if(|bind| {
            bind.slots.last().is_some_and(|last| last.id <= self.confirmed)
                && site.env.journal.is_durable(bind.written)
        }) {
            self.ready.entry(bind.key_bytes).or_default().extend(bind.slots);
        }
    }

    /// Whether the next key of this size is too old for a pair whose last key was `last`.
    pub fn is_overtaken(&self, key_bytes: u32, last: KeyId) -> bool {
        self.ready.get(&key_bytes).and_then(VecDeque::front).is_some_and(|slot| slot.id <= last)
    }

    /// The oldest `count` ready keys of this size, if there are that many. Any among them that are
    /// `unfit` are discarded first.
    pub fn take(
        &mut self,
        site: &mut Site,
        key_bytes: u32,
        count: u32,
        unfit: impl Fn(&Slot) -> bool,
    ) -> Option<Vec<Slot>> {
        let (ready, count) = (self.ready.get_mut(&key_bytes)?, count as usize);
        let mut fit = 0;
        while fit < count {
            let slot = ready.get(fit)?;
            // The destination reports as finished any key that it could not bind.
            if unfit(slot) || site.ledger.get(self.stock, slot.id).is_none() {
                discard(site, self.stock, ready.remove(fit));
            } else {
                fit += 1;
            }
        }
        Some(ready.drain(..count).collect())
    }

    pub fn expire(&mut self, site: &mut Site) {
        let now = site.env.now;
        for ready in self.ready.values_mut() {
            discard(site, self.stock, std::iter::from_fn(|| ready.pop_front_if(|slot| slot.is_stale(now))));
        }
        self.ready.retain(|_, ready| !ready.is_empty());
    }

    pub fn discard_all(&mut self, site: &mut Site) {
        let Self { stock, ready, binding, .. } = std::mem::replace(self, Self::new(self.stock));
        discard(site, stock, ready.into_values().flatten());
        discard(site, stock, binding.into_iter().flat_map(|bind| bind.slots));
    }
}

fn discard(site: &mut Site, stock: StockId, slots: impl IntoIterator<Item = Slot>) {
    for slot in slots {
        site.ledger.finish(&mut site.env, stock, slot.id, Ending::Unused);
    }
}
