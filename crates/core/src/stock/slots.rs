//! The keys of a stock that are bound at both nodes ahead of any request, so that `enc_keys` can
//! be answered from memory.

use std::collections::{BTreeMap, VecDeque};

use super::Shared;
use super::lots::Piece;
use crate::KeyId;
use crate::desk::Slot;
use crate::journal::Fence;
use crate::ledger::{BoundKey, Ending, TagKey};
use crate::node::Site;
use crate::wire::{Cut, StockMessage};

struct Bind {
    key_bytes: u32,
    slots: Vec<Slot>,
    written: Fence,
}

#[derive(Default)]
pub(super) struct Slots {
    /// By key size, oldest first.
    ready: BTreeMap<u32, VecDeque<Slot>>,
    binding: VecDeque<Bind>,
    /// The destination holds every key up to this one durably.
    confirmed: KeyId,
}

impl Slots {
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
        let (stock, env) = (shared.id, &mut site.env);
        let tag_key = TagKey::random(env);
        let (mut cuts, mut slots) = (Vec::new(), Vec::new());
        for Piece { spans, paths, single_path } in pieces {
            let id = KeyId::new(site.witnesses.serials.take(), stock.source, stock.grade);
            let key = shared.pool.working.take(&spans);
            assert!(key.is_some(), "lots name only key in the working pool");
            site.ledger.bind(
                env,
                id,
                BoundKey { stock, key, tag_key: tag_key.clone(), single_path, issued: None },
            );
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

    /// Discards the oldest ready keys of this size for as long as they are `unfit`. Returns how many.
    pub fn discard_while(&mut self, site: &mut Site, key_bytes: u32, unfit: impl Fn(&Slot) -> bool) -> usize {
        let Some(ready) = self.ready.get_mut(&key_bytes) else { return 0 };
        let count = ready.iter().take_while(|slot| unfit(slot)).count();
        ready.drain(..count).for_each(|slot| site.ledger.finish(&mut site.env, slot.id, Ending::Unused));
        count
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
        let ready = self.ready.get_mut(&key_bytes)?;
        // The destination reports as finished any key that it could not bind.
        while let Some(index) = ready
            .iter()
            .take(count as usize)
            .position(|slot| unfit(slot) || site.ledger.get(slot.id).is_none())
        {
            let slot = ready.remove(index)?;
            site.ledger.finish(&mut site.env, slot.id, Ending::Unused);
        }
        (ready.len() >= count as usize).then(|| ready.drain(..count as usize).collect())
    }

    pub fn expire(&mut self, site: &mut Site) {
        let now = site.env.now;
        for ready in self.ready.values_mut() {
            while let Some(slot) = ready.pop_front_if(|slot| slot.is_stale(now)) {
                site.ledger.finish(&mut site.env, slot.id, Ending::Unused);
            }
        }
        self.ready.retain(|_, ready| !ready.is_empty());
    }

    pub fn discard_all(&mut self, site: &mut Site) {
        let Self { ready, binding, .. } = std::mem::take(self);
        let slots = ready.into_values().flatten().chain(binding.into_iter().flat_map(|bind| bind.slots));
        slots.for_each(|slot| site.ledger.finish(&mut site.env, slot.id, Ending::Unused));
    }
}
