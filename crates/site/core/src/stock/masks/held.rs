//! The masks that this node holds for others.

use std::collections::{BTreeMap, VecDeque};

use super::REMIND_AFTER;
use crate::env::{Env, MAX_WAITING};
use crate::hybrid::Mixer;
use crate::journal::{self, Pending, Record};
use crate::wire::{MaskMessage, MaskName, Packet};
use crate::{Micros, NodeId};

/// It bounds what a lying node can cost. An honest one needs 46 for an hour of uncollected keys, and this many for half a year.
const MAX_FOR_ONE_NODE: usize = 4096;

struct Held {
    mixer: Mixer,
    /// When its node last spoke of it, or this run began.
    claimed_at: Micros,
    asked_at: Micros,
}

#[derive(Default)]
pub(in crate::stock) struct HeldMasks {
    by_owner: BTreeMap<NodeId, BTreeMap<MaskName, Held>>,
    /// Each waits for a commit, which a machine that has been replaced cannot finish.
    answers: VecDeque<Pending<(NodeId, MaskMessage)>>,
}

impl HeldMasks {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, env: &Env, owner: NodeId, name: MaskName, value: &[u8]) -> Option<()> {
        let (mixer, _): (Mixer, NodeId) = journal::decode(value)?;
        self.by_owner.entry(owner).or_default().insert(name, Held::new(env.now, mixer));
        Some(())
    }

    pub fn counts(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.by_owner.iter().map(|(owner, held)| (*owner, held.len() as u64))
    }

    pub fn hold(&mut self, env: &mut Env, owner: NodeId, mixer: Mixer) {
        let (held, name) = (self.by_owner.entry(owner).or_default(), mixer.mask_name());
        if held.len() < MAX_FOR_ONE_NODE || held.contains_key(&name) {
            env.journal.put(Record::Mask(owner, name), &(&mixer, env.me()));
            held.insert(name, Held::new(env.now, mixer));
            self.answer(env, owner, MaskMessage::Held(name, 0));
        }
    }

    pub fn on_asked(&mut self, env: &mut Env, owner: NodeId, name: MaskName) {
        let mixer = self.by_owner.get(&owner).and_then(|held| Some(held.get(&name)?.mixer.clone()));
        self.answer(env, owner, MaskMessage::Answer(name, mixer));
    }

    pub fn release(&mut self, env: &mut Env, owner: NodeId, name: MaskName) {
        if self.by_owner.get_mut(&owner).is_some_and(|held| held.remove(&name).is_some()) {
            env.journal.delete(Record::Mask(owner, name));
        }
        self.answer(env, owner, MaskMessage::Answer(name, None));
    }

    fn answer(&mut self, env: &mut Env, owner: NodeId, message: MaskMessage) {
        if self.answers.len() < MAX_WAITING {
            self.answers.push_back(env.journal.once_durable((owner, message)));
        }
    }

    pub fn advance(&mut self, env: &mut Env) {
        while let Some((owner, message)) = env.journal.release_next(&mut self.answers) {
            env.send(owner, &Packet::Mask(message));
        }
    }

    /// A run that has crashed or lost its disk releases nothing, so its node is asked.
    pub fn expire(&mut self, env: &mut Env) {
        self.by_owner.retain(|&owner, held| {
            for (&name, mask) in held.iter_mut() {
                if env.is_retired(owner) {
                    env.journal.delete(Record::Mask(owner, name));
                } else if env.now >= mask.asked_at + 2 * REMIND_AFTER {
                    mask.asked_at = env.now;
                    env.send(owner, &Packet::Mask(MaskMessage::Held(name, env.now - mask.claimed_at)));
                }
            }
            !held.is_empty() && !env.is_retired(owner)
        });
    }
}

impl Held {
    fn new(now: Micros, mixer: Mixer) -> Self {
        Self { mixer, claimed_at: now, asked_at: now }
    }
}
