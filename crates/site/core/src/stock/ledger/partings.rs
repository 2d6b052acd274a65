//! Carries a slave's minute of [reading on](super::read) to his next home, so that a move puts off no erasure.
//!
//! The home that he has left says how far he had got with each key. That is out of date once he asks for the key again.
//! So the new home believes it only if it has run since before he came, and he has asked it for none of that pair's keys as old.
//! It keeps a count until the key's source has named the key, which may be long after.
//! In any doubt the minute starts again.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Ledger;
use super::read::Names;
use crate::env::Env;
use crate::wire::{KeyClaim, ReadOn, StockId};
use crate::{KeyId, Micros, Moves, NodeId, SECOND};

/// The new home may hear of the move later, so it is told several times.
const TOLD_EVERY: Micros = 2 * SECOND;
const TOLD_FOR: Micros = 30 * SECOND;
const KEYS_PER_PART: usize = 256;
/// It bounds what a lying home can cost.
const MOST_UNNAMED: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Partings {
    at_start: Moves,
    known: Moves,
    /// Each with when its slave left.
    to_tell: Vec<(Micros, StockId, ReadOn)>,
    /// How far the round that is under way has got, and when the next may begin.
    told_to: Option<usize>,
    tell_at: Micros,
    /// The oldest key of each pair that its moved slave has asked for here, with how many earlier stays he had then.
    oldest_asked: BTreeMap<Names, (usize, KeyId)>,
    /// The counts of the keys that are yet to be named, and when the last came.
    unnamed: BTreeMap<KeyId, Count>,
    heard_at: Micros,
}

struct Count {
    names: Arc<Names>,
    from: NodeId,
    stays: usize,
    seconds: u64,
}

fn stays(moves: &Moves, slave: &str) -> usize {
    moves.of(slave).map_or(0, |history| history.earlier.len())
}

/// The slave's home, if he came to it straight from `from`, after this many earlier stays in all.
fn next_home(env: &Env, slave: &str, from: NodeId, stays: usize) -> Option<NodeId> {
    let history = env.config.moves.of(slave).filter(|history| history.earlier.len() == stays)?;
    history.earlier.last().filter(|stay| stay.node == from && !stay.is_revoked).map(|_| history.home)
}

impl Partings {
    pub fn resume(&mut self, env: &Env) {
        (self.at_start, self.known) = (Moves::clone(&env.config.moves), Moves::clone(&env.config.moves));
    }

    pub fn on_asked(&mut self, KeyClaim { id, master, slave, .. }: &KeyClaim) {
        let (stays, untagged) = (stays(&self.known, slave), id.untagged());
        if stays > 0 {
            let oldest =
                self.oldest_asked.entry((master.clone(), slave.clone())).or_insert((stays, untagged));
            *oldest = (stays, if oldest.0 == stays { oldest.1.min(untagged) } else { untagged });
        }
    }

    /// Begins a round, if one is due.
    pub(super) fn begin_telling(&mut self, env: &Env) {
        if env.now - self.heard_at > env.config.longest_lifetime_s(env.me()).saturating_mul(SECOND) {
            self.unnamed.clear();
        }
        if self.told_to.is_none() {
            self.to_tell.retain(|(left_at, stock, _)| {
                env.now < left_at + TOLD_FOR && !env.is_retired(stock.destination)
            });
            self.told_to = (env.now >= self.tell_at && !self.to_tell.is_empty()).then_some(0);
        }
    }

    pub(super) fn is_telling(&self) -> bool {
        self.told_to.is_some()
    }

    /// The round's next part, in the stocks with the slaves' new homes.
    pub(super) fn take_part(&mut self, now: Micros) -> Vec<(StockId, ReadOn)> {
        let (mut part, mut keys) = (Vec::new(), 0);
        while keys < KEYS_PER_PART
            && let Some(next) = self.told_to
        {
            let (_, stock, word) = &self.to_tell[next];
            keys += word.keys.len();
            part.push((*stock, word.clone()));
            self.told_to = Some(next + 1).filter(|next| *next < self.to_tell.len());
            self.tell_at = now + TOLD_EVERY;
        }
        part
    }
}

impl Ledger {
    /// Ends the count for each slave that has moved, since he may ask for any key somewhere else.
    pub(super) fn part_with_slaves(&mut self, env: &Env) {
        let before = std::mem::replace(&mut self.partings.known, Moves::clone(&env.config.moves));
        let has_moved = |slave: &str| stays(&env.config.moves, slave) != stays(&before, slave);
        let counts =
            [&mut self.read, &mut self.strays.read].into_iter().flat_map(|it| it.end_counts(has_moved));
        let may_tell = !env.tenure.disk_may_be_old();
        for ((master, slave), keys) in Vec::from_iter(counts) {
            let stays = stays(&before, &slave) + 1;
            let home = next_home(env, &slave, env.me(), stays).filter(|home| may_tell && *home != env.me());
            let (Some(destination), Some((_, grade))) = (home, keys.first().and_then(|(id, _)| id.origin()))
            else {
                continue;
            };
            for keys in keys.chunks(KEYS_PER_PART).map(Vec::from) {
                let word = ReadOn { master: master.clone(), slave: slave.clone(), stays: stays as u32, keys };
                self.partings.to_tell.push((env.now, StockId { source: env.me(), destination, grade }, word));
            }
        }
    }

    pub(super) fn on_read_on(
        &mut self,
        env: &Env,
        from: NodeId,
        ReadOn { master, slave, stays, keys }: ReadOn,
    ) {
        let (names, stays) = (Arc::new((master, slave)), stays as usize);
        for (untagged, seconds) in keys {
            let count = Count { names: names.clone(), from, stays, seconds };
            if self.is_current(env, untagged, &count)
                && !self.carry(untagged, &count)
                && self.partings.unnamed.len() < MOST_UNNAMED
            {
                self.partings.unnamed.insert(untagged, count);
                self.partings.heard_at = env.now;
            }
        }
    }

    pub(super) fn on_stray_named(&mut self, env: &Env, claim: KeyClaim) {
        let untagged = claim.id.untagged();
        if let Some(count) = self.partings.unnamed.remove(&untagged)
            && self.is_current(env, untagged, &count)
        {
            self.carry(untagged, &count);
        }
    }

    /// Whether the slave cannot have asked for the key since.
    fn is_current(&self, env: &Env, untagged: KeyId, Count { names, from, stays: told, .. }: &Count) -> bool {
        let (Partings { at_start, oldest_asked, .. }, slave) = (&self.partings, &names.1);
        next_home(env, slave, *from, *told) == Some(env.me())
            && stays(at_start, slave) < *told
            && oldest_asked.get(names).is_none_or(|(stays, oldest)| stays != told || untagged < *oldest)
    }

    /// Returns whether the key is here.
    fn carry(&mut self, untagged: KeyId, Count { names, seconds, .. }: &Count) -> bool {
        self.read.carry(names, untagged, *seconds) | self.strays.read.carry(names, untagged, *seconds)
    }
}
