//! The keys of a stock that are bound at both nodes ahead of any request, so that `enc_keys` can
//! be answered from memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::env::Env;
use crate::journal::Pending;
use crate::stock::context::Common;
use crate::stock::ledger::{Ending, Ledger, ReadyKey, StoredKey, TagKey};
use crate::stock::lots::CutKey;
use crate::stock::shared::Shared;
use crate::wire::{Cut, StockId, StockMessage};
use crate::{KeyId, Path};

/// Keys that are not yet durable at both nodes.
struct Bind {
    key_bytes: u32,
    ids: Vec<KeyId>,
    keys: Pending<Vec<ReadyKey>>,
}

pub(in crate::stock) struct ReadyKeys {
    stock: StockId,
    /// By key size, oldest first.
    by_size: BTreeMap<u32, VecDeque<ReadyKey>>,
    binding: VecDeque<Bind>,
    /// The destination holds every key up to this one durably.
    confirmed: KeyId,
}

impl ReadyKeys {
    pub fn new(stock: StockId) -> Self {
        Self { stock, by_size: BTreeMap::new(), binding: VecDeque::new(), confirmed: KeyId::default() }
    }

    /// Keys of this size, ready or about to be.
    pub fn count(&self, key_bytes: u32) -> u32 {
        let binding =
            self.binding.iter().filter(|bind| bind.key_bytes == key_bytes).map(|bind| bind.ids.len());
        (self.by_size.get(&key_bytes).map_or(0, VecDeque::len) + binding.sum::<usize>()) as u32
    }

    pub fn bytes(&self) -> u64 {
        self.by_size.iter().map(|(key_bytes, keys)| u64::from(*key_bytes) * keys.len() as u64).sum()
    }

    pub fn is_binding(&self) -> bool {
        !self.binding.is_empty()
    }

    /// Spends these bytes of stock, as keys that both nodes store. Serials must be leased for them.
    pub fn bind(
        &mut self,
        env: &mut Env,
        common: &mut Common,
        shared: &mut Shared,
        key_bytes: u32,
        keys: Vec<CutKey>,
    ) {
        let (stock, tag_key) = (self.stock, TagKey::random(env));
        let (mut stored, mut sent, mut ready) = (Vec::new(), Vec::new(), Vec::new());
        let mut last_paths = Arc::<[Path]>::default();
        for CutKey { spans, paths, single_path } in keys {
            // The destination's messages can remove key that a lot still names.
            let Some(bytes) = shared.pool.working.take(&spans) else { continue };
            let id = KeyId::new(common.serials.take(stock.destination), stock.source, stock.grade);
            let new_paths = (*paths != *last_paths).then(|| Arc::from(paths));
            last_paths = new_paths.clone().unwrap_or(last_paths);
            let key = StoredKey::new(bytes.into_stored(), &tag_key, single_path);
            stored.push((id, StoredKey { paths: last_paths.clone(), ..key }));
            sent.push(Cut { id, spans, single_path, paths: new_paths });
            ready.push(ReadyKey { id, single_path, bound_at: env.now });
        }
        if let Some(binding) = shared.binding(sent, &tag_key) {
            shared.send(StockMessage::Bind(binding));
            let ids = ready.iter().map(|key| key.id).collect();
            self.binding.push_back(Bind {
                key_bytes,
                ids,
                keys: common.ledger.bind(env, stock, stored, ready),
            });
        }
    }

    pub fn on_bound(&mut self, id: KeyId) {
        self.confirmed = self.confirmed.max(id);
    }

    /// Makes ready the keys that are now durable at both nodes.
    pub fn advance(&mut self, env: &Env) {
        while let Some(bind) = self.binding.pop_front_if(|bind| bind.ids.last() <= Some(&self.confirmed)) {
            match env.journal.release(bind.keys) {
                Ok(keys) => self.by_size.entry(bind.key_bytes).or_default().extend(keys),
                Err(keys) => return self.binding.push_front(Bind { keys, ..bind }),
            }
        }
    }

    /// Whether the next key of this size is too old for a pair whose last key was `last`.
    pub fn is_overtaken(&self, key_bytes: u32, last: KeyId) -> bool {
        self.by_size.get(&key_bytes).and_then(VecDeque::front).is_some_and(|key| key.id <= last)
    }

    /// The oldest `count` ready keys of this size, if there are that many. Any among them that are
    /// `unfit` are discarded first.
    pub fn take(
        &mut self,
        env: &mut Env,
        ledger: &mut Ledger,
        (key_bytes, count): (u32, u32),
        unfit: impl Fn(&ReadyKey) -> bool,
    ) -> Option<Vec<ReadyKey>> {
        let (keys, count) = (self.by_size.get_mut(&key_bytes)?, count as usize);
        let mut fit = 0;
        while fit < count {
            let key = keys.get(fit)?;
            // The destination reports as finished any key that it could not bind.
            if unfit(key) || ledger.get(self.stock, key.id).is_none() {
                ledger.finish(env, self.stock, keys.remove(fit)?.id, Ending::Unused);
            } else {
                fit += 1;
            }
        }
        Some(keys.drain(..count).collect())
    }

    pub fn expire(&mut self, env: &mut Env, ledger: &mut Ledger) {
        for keys in self.by_size.values_mut() {
            while let Some(key) = keys.pop_front_if(|key| key.is_stale(env.now)) {
                ledger.finish(env, self.stock, key.id, Ending::Unused);
            }
        }
        self.by_size.retain(|_, keys| !keys.is_empty());
    }

    pub fn discard_all(&mut self, env: &mut Env, ledger: &mut Ledger) {
        let Self { stock, by_size, binding, .. } = std::mem::replace(self, Self::new(self.stock));
        let ready = by_size.into_values().flatten().map(|key| key.id);
        for id in ready.chain(binding.into_iter().flat_map(|bind| bind.ids)) {
            ledger.finish(env, stock, id, Ending::Unused);
        }
    }
}
