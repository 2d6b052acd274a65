//! What a network's cores do between them, as if they were one that never lost or doubted a key.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use keybraid_types::Secret;
use sha2::{Digest, Sha256};
use tokio::time::Instant;
use uuid::{Builder, Uuid, Version};

use crate::{Failure, Pad, Pair, Revoked};

pub const LIFETIME: Duration = Duration::from_secs(3600);
const MOVED_ON_AFTER: Duration = Duration::from_secs(60);

pub type Keys = Vec<(Uuid, Secret)>;

struct Key {
    pair: Pair,
    revoked: Revoked,
    issued: Instant,
    was_in_reply: bool,
    /// With when it was last asked for.
    read_under: Option<(u64, Instant)>,
}

#[derive(Default)]
pub struct Core {
    /// So that the two networks' IDs differ.
    pub number: usize,
    revocations: HashMap<String, u32>,
    unfinished: BTreeMap<Uuid, Key>,
    tokens: HashMap<(Pair, Revoked, u64), Vec<Uuid>>,
    /// A gateway that asks for pads is told that their pair's quota is full.
    pub refuses_pads: bool,
    /// When each key was issued.
    pub births: HashMap<Uuid, Instant>,
}

/// As the core has it.
pub fn unlabelled(id: Uuid) -> Uuid {
    Builder::from_u128(id.as_u128()).with_version(Version::Custom).into_uuid()
}

pub fn bytes_of(id: Uuid) -> Secret {
    Sha256::digest(unlabelled(id)).to_vec().into()
}

impl Core {
    pub fn counts(&self, pair: &Pair) -> Revoked {
        [&pair.master, &pair.slave].map(|name| self.revocations.get(name).copied().unwrap_or(0))
    }

    pub fn revoke(&mut self, name: &str) {
        *self.revocations.entry(name.into()).or_default() += 1;
    }

    fn live(&mut self, pair: &Pair, id: Uuid) -> Option<&mut Key> {
        let counts = self.counts(pair);
        let is_live =
            |key: &&mut Key| (&key.pair, key.revoked) == (pair, counts) && key.issued.elapsed() < LIFETIME;
        self.unfinished.get_mut(&id).filter(is_live)
    }

    pub fn issue(&mut self, pair: &Pair, count: u32, token: Option<u64>) -> Keys {
        let (revoked, issued) = (self.counts(pair), Instant::now());
        let call = token.map(|token| (pair.clone(), revoked, token));
        let earlier = call.as_ref().and_then(|call| self.tokens.get(call));
        let ids = earlier.filter(|ids| ids.iter().all(|id| self.unfinished.contains_key(id))).cloned();
        let ids = ids.unwrap_or_else(|| {
            Vec::from_iter((0..count).map(|_| {
                let serial = (self.births.len() as u128 + 1) << 80 | self.number as u128;
                let id = unlabelled(Uuid::from_u128(serial));
                self.births.insert(id, issued);
                let key = Key { pair: pair.clone(), revoked, issued, was_in_reply: false, read_under: None };
                self.unfinished.insert(id, key);
                id
            }))
        });
        self.tokens.extend(call.map(|call| (call, ids.clone())));
        ids.into_iter().map(|id| (id, bytes_of(id))).collect()
    }

    /// Returns whether any is a possible repeat.
    pub fn hand_over(
        &mut self,
        pair: &Pair,
        ids: &[Uuid],
        token: Option<u64>,
    ) -> Result<(Keys, bool), Failure> {
        let is_open = |key: &mut Key| key.read_under.is_none_or(|(first, _)| Some(first) == token);
        if !ids.iter().all(|id| self.live(pair, *id).is_some_and(is_open)) {
            return Err(Failure::NotFound);
        }
        let mut is_repeat = false;
        for id in ids {
            is_repeat |= std::mem::replace(&mut self.live(pair, *id).unwrap().was_in_reply, true);
        }
        Ok((ids.iter().map(|id| (*id, bytes_of(*id))).collect(), is_repeat))
    }

    pub fn on_read(&mut self, ids: &[Uuid], token: Option<u64>) {
        for id in ids {
            match (token, self.unfinished.get_mut(id)) {
                (Some(token), Some(key)) => key.read_under = Some((token, Instant::now())),
                _ => drop(self.unfinished.remove(id)),
            }
        }
    }

    pub fn move_on(&mut self, pair: &Pair) {
        let is_done = |key: &Key| key.read_under.is_some_and(|(_, asked)| asked.elapsed() >= MOVED_ON_AFTER);
        self.unfinished.retain(|_, key| key.pair != *pair || !is_done(key));
    }

    pub fn give_up(&mut self, pair: &Pair, ids: &[Uuid]) {
        for id in ids {
            if self.live(pair, *id).is_some_and(|key| !key.was_in_reply) {
                self.unfinished.remove(id);
            }
        }
    }

    pub fn pads(&mut self, pair: &Pair, ids: Vec<Uuid>) -> Vec<Pad> {
        let pad = |id| {
            let time_left = Some(LIFETIME - self.live(pair, id)?.issued.elapsed());
            Some(Pad { id, time_left, bytes: bytes_of(id) })
        };
        ids.into_iter().filter_map(pad).collect()
    }
}
