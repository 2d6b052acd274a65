//! The third **mask** of a key between two applications of one node, which hides it from its [keepers](super::keepers).
//!
//! A mask is a [mixer](crate::hybrid). Before any key uses it, a near node that is no keeper, its **holder**, has stored it.
//! So it outlives this node's disk as the shares do. It is replaced every few seconds, ahead of need, and both nodes
//! erase it when its last key is finished. Without a holder, keys take the mask in the node's [`Config`](crate::Config).

mod held;

use std::collections::{BTreeMap, BTreeSet};

pub(super) use held::HeldMasks;

use super::keepers::SHARES;
use crate::env::{Env, UNISSUED_LIFETIME};
use crate::hybrid::Mixer;
use crate::journal::{self, Record};
use crate::wire::{MaskId, MaskMessage, MaskName, Packet};
use crate::{MILLISECOND, Micros, NodeId, SECOND};

/// A mask serves this long for each that is still needed, so that uncollected keys cannot make them many.
const RENEW_AFTER: Micros = 2 * SECOND;
const MAX_CANDIDATES: usize = 4;
/// While there is no mask, one is offered to a further node this often.
const OFFER_ANOTHER_AFTER: Micros = 20 * MILLISECOND;
/// After this long with no holder, calls stop waiting for one.
const PATIENCE: Micros = 100 * MILLISECOND;
const RETRY_AFTER: Micros = 200 * MILLISECOND;
/// A holder that has left word of any mask unanswered for this long may be dead, so no more keys rest on it.
const LAPSES_AFTER: Micros = SECOND;
/// A holder may have lost its disk unnoticed.
const REMIND_AFTER: Micros = 30 * SECOND;
/// Longer than a call takes from choosing its mask to storing the shares that name it.
const CHOSEN_FOR: Micros = SECOND;
/// A holder that is silent for longer will itself ask whether the mask is needed.
const RELEASE_FOR: Micros = 10 * SECOND;

struct Mask {
    /// `None` if it was lost with a disk, or has been erased.
    mixer: Option<Mixer>,
    holder: NodeId,
    stage: Stage,
    /// When the holder is next sent word of it.
    tell_at: Micros,
    /// Since when such word has gone unanswered.
    told_at: Option<Micros>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// No key may use it yet.
    Offered,
    /// New keys use it.
    Current,
    /// It is needed while any share names it, and until then in any case.
    Past(Micros),
    /// It is on neither disk.
    Gone,
    /// Its holder is asked to erase it, until then.
    Released(Micros),
}

#[derive(Default)]
pub(crate) struct Masks {
    masks: BTreeMap<MaskName, Mask>,
    /// Since when a new mask has been wanted, or when one will be.
    renew_at: Option<Micros>,
    offer_at: Micros,
    /// Until then [`advance`](Self::advance) has nothing to do.
    rests_until: Micros,
}

impl Masks {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, env: &Env, name: MaskName, value: &[u8]) -> Option<()> {
        let (mixer, holder) = journal::decode(value)?;
        self.masks.insert(name, Mask { mixer: Some(mixer), ..Mask::of_another_run(env, holder) });
        Some(())
    }

    /// A call is about to need one. Returns whether it should wait for a holder.
    pub fn prepare(&mut self, env: &mut Env) -> bool {
        if self.current().is_some() {
            return false;
        }
        if self.renew_at.is_none_or(|at| env.now < at) {
            (self.renew_at, self.rests_until) = (Some(env.now), 0);
        }
        self.renew_at.is_some_and(|since| !env.reached(since + PATIENCE)) && !candidates(env).is_empty()
    }

    /// For new keys whose shares these nodes keep.
    pub fn choose(&mut self, env: &Env, keepers: &[NodeId]) -> Option<MaskId> {
        self.renew_at.get_or_insert(env.now + RENEW_AFTER * self.masks.len() as u64);
        let own = || Some(MaskId { name: env.config.own_mask.as_ref()?.mask_name(), holder: env.me() });
        self.current().filter(|mask| !keepers.contains(&mask.holder)).or_else(own)
    }

    fn current(&self) -> Option<MaskId> {
        let (&name, mask) = self.masks.iter().find(|(_, mask)| mask.stage == Stage::Current)?;
        Some(MaskId { name, holder: mask.holder })
    }

    pub fn mixer<'a>(&'a self, env: &'a Env, id: MaskId) -> Option<&'a Mixer> {
        match id.holder == env.me() {
            true => env.config.own_mask.as_ref().filter(|own| own.mask_name() == id.name),
            false => self.masks.get(&id.name)?.mixer.as_ref(),
        }
    }

    /// A share has come back that names this mask. Returns false if it can never be had.
    pub fn seek(&mut self, env: &Env, MaskId { name, holder }: MaskId) -> bool {
        self.rests_until = 0;
        holder == env.me()
            || self.masks.entry(name).or_insert_with(|| Mask::of_another_run(env, holder)).stage
                != Stage::Gone
    }

    /// That node may have restarted, with another disk.
    pub fn on_connection(&mut self, peer: NodeId) {
        self.masks.values_mut().filter(|mask| mask.holder == peer).for_each(|mask| mask.tell_at = 0);
    }

    /// The holder has it durably, and has heard nothing of it from this node for that long.
    pub fn on_held(&mut self, env: &mut Env, from: NodeId, name: MaskName, unclaimed_for: Micros) {
        let Some(mask) = self.masks.get_mut(&name).filter(|mask| mask.holder == from) else {
            if unclaimed_for.min(env.now - env.started_at) >= longest_life(env) {
                env.send(from, &Packet::Mask(MaskMessage::Release(name)));
            }
            return;
        };
        let Some(mixer) = &mask.mixer else { return };
        (mask.tell_at, mask.told_at) = (env.now + REMIND_AFTER, None);
        if mask.stage == Stage::Offered {
            env.journal.put(Record::Mask(env.me(), name), &(mixer, from));
            for (other, mask) in &mut self.masks {
                mask.stage = match mask.stage {
                    _ if *other == name => Stage::Current,
                    Stage::Offered | Stage::Current => Stage::Past(env.now + CHOSEN_FOR),
                    stage => stage,
                };
            }
            self.renew_at = None;
        }
    }

    /// Returns whether a search for it has ended.
    pub fn on_answer(&mut self, env: &mut Env, from: NodeId, name: MaskName, found: Option<Mixer>) -> bool {
        let Some(mask) = self.masks.get_mut(&name).filter(|mask| mask.mixer.is_none()) else { return false };
        match (mask.stage, found) {
            (Stage::Past(_) | Stage::Gone, Some(mixer)) if mixer.mask_name() == name => {
                env.journal.put(Record::Mask(env.me(), name), &(&mixer, from));
                *mask = Mask { mixer: Some(mixer), ..Mask::of_another_run(env, from) };
            }
            (Stage::Past(_), None) if from == mask.holder => mask.stage = Stage::Gone,
            (Stage::Released(_), None) if from == mask.holder => _ = self.masks.remove(&name),
            _ => return false,
        }
        true
    }

    /// `is_named` says whether any share names a mask.
    pub fn advance(&mut self, env: &mut Env, is_named: impl Fn(MaskName) -> bool) {
        if env.now < self.rests_until {
            return;
        }
        let now = env.now;
        self.rests_until = now + RETRY_AFTER / 2;
        self.offer(env);
        let unanswered =
            self.masks.values().filter(|it| it.told_at.is_some_and(|at| now >= at + LAPSES_AFTER));
        let silent = BTreeSet::from_iter(unanswered.map(|mask| mask.holder));
        self.masks.retain(|&name, mask| {
            mask.leave_retired_holder(env);
            let is_silent = silent.contains(&mask.holder);
            match mask.stage {
                Stage::Current if is_silent || env.config.topology.is_drained(mask.holder) => {
                    mask.stage = Stage::Past(now + CHOSEN_FOR)
                }
                Stage::Past(until) if now >= until && !is_named(name) => {
                    env.journal.delete(Record::Mask(env.me(), name));
                    (mask.mixer, mask.stage, mask.tell_at) = (None, Stage::Released(now + RELEASE_FOR), 0);
                }
                Stage::Released(until) if now >= until => return false,
                Stage::Gone => return is_named(name),
                _ => {}
            }
            if now >= mask.tell_at {
                mask.tell(env, name);
            }
            true
        });
    }

    /// Each node is offered a mask of its own, so that only the first to answer holds one that is used.
    fn offer(&mut self, env: &mut Env) {
        if self.renew_at.is_none_or(|at| env.now < at) {
            return;
        }
        let last_holder = self.current().map(|mask| mask.holder);
        let has_offer =
            |node: &NodeId| self.masks.values().any(|it| (it.stage, it.holder) == (Stage::Offered, *node));
        let unasked = candidates(env).into_iter().filter(|node| !has_offer(node));
        let Some(holder) = unasked.min_by_key(|node| Some(*node) != last_holder) else { return };
        if env.now >= self.offer_at {
            self.offer_at = env.now + if last_holder.is_some() { RETRY_AFTER } else { OFFER_ANOTHER_AFTER };
            let mixer = env.random_mixer();
            self.masks.insert(
                mixer.mask_name(),
                Mask { mixer: Some(mixer), holder, stage: Stage::Offered, tell_at: 0, told_at: None },
            );
        }
        self.rests_until = 0;
        env.wake_at(self.offer_at);
    }
}

impl Mask {
    /// That run may have given it to keys that this disk does not show.
    fn of_another_run(env: &Env, holder: NodeId) -> Self {
        Self {
            mixer: None,
            holder,
            stage: Stage::Past(env.now.saturating_add(longest_life(env))),
            tell_at: 0,
            told_at: None,
        }
    }

    /// Any node that has had a link to this one may keep a share that names it.
    fn leave_retired_holder(&mut self, env: &Env) {
        if env.is_retired(self.holder) && self.mixer.is_some() {
            let possible_keepers = env.config.topology.ever_linked_to(env.me());
            match candidates(env).into_iter().find(|node| !possible_keepers.contains(node)) {
                Some(heir) => (self.holder, self.tell_at) = (heir, 0),
                None if matches!(self.stage, Stage::Past(_)) => {}
                None => self.stage = Stage::Past(env.now + CHOSEN_FOR),
            }
        }
    }

    fn tell(&mut self, env: &mut Env, name: MaskName) {
        self.tell_at = env.now + RETRY_AFTER;
        self.told_at.get_or_insert(env.now);
        let message = match (&self.mixer, self.stage) {
            (Some(mixer), _) => MaskMessage::Hold(mixer.clone()),
            (None, Stage::Released(_)) => MaskMessage::Release(name),
            (None, _) => MaskMessage::Ask(name),
        };
        let nodes = match message {
            _ if !env.is_retired(self.holder) => vec![self.holder],
            MaskMessage::Ask(_) => candidates(env),
            _ => Vec::new(),
        };
        for node in nodes {
            env.probed.insert(node);
            env.send(node, &Packet::Mask(message.clone()));
        }
    }
}

fn longest_life(env: &Env) -> Micros {
    env.config.limits.key_lifetime_s.saturating_mul(SECOND).saturating_add(UNISSUED_LIFETIME)
}

/// The nodes that could hold a mask, the best first. A neighbour may be needed as a keeper, so those come last.
fn candidates(env: &Env) -> Vec<NodeId> {
    let (topology, me) = (&env.config.topology, env.me());
    let mut neighbours = topology.neighbours(me).to_vec();
    neighbours.sort_by_key(|&(node, link)| (std::cmp::Reverse(topology.links()[link].bytes_per_s), node));
    let mut seen = BTreeSet::from_iter(neighbours.iter().map(|(node, _)| *node).chain([me]));
    let beyond = neighbours.iter().flat_map(|(node, _)| topology.neighbours(*node)).map(|(node, _)| *node);
    let others = env.config.witnesses.iter().copied().chain(beyond).filter(|node| seen.insert(*node));
    let spare = neighbours.iter().skip(SHARES).rev().map(|(node, _)| *node);
    others
        .chain(spare)
        .filter(|node| !env.is_retired(*node) && !topology.is_drained(*node))
        .take(MAX_CANDIDATES)
        .collect()
}
