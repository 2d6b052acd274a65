//! Fetches this node's [deposits](crate::stock::local::deposits), which each run does since it cannot tell that its disk is the last.
//!
//! Any node that is or was a neighbour may have some. Just after an upgrade so may a slave's home, which has release 0.2.0's
//! [memos](crate::wire::Issued::memo). Until those have answered, the run denies no earlier key and takes no token for new.
//!
//! A key within the node is numbered as it is issued, and each run's serials are above the last one's. So a disk that has
//! had all of a keeper's deposits can lack only those of keys above its own highest. That is the keeper's **floor**, and
//! a run asks for nothing below it.

use std::collections::{BTreeMap, BTreeSet};

use super::Ledger;
use crate::env::{Env, MOST_FOREIGN_DEED_BYTES, UNISSUED_LIFETIME};
use crate::journal::{self, Pending, Record};
use crate::repeating::repeat_page_at;
use crate::view::register::Memos;
use crate::wire::{Deed, Deposit, Place, ReclaimMessage};
use crate::{IssueRequest, KeyId, MILLISECOND, Micros, NodeId, SECOND, WaitingFor};

/// A question is repeated no sooner than the first if a call waits for it, and otherwise than the second.
const REPEAT: [Micros; 2] = [20 * MILLISECOND, 2 * SECOND];
/// A node that is silent for this long holds up no more tokens, if the recorder has kept running and so has them all.
/// Otherwise it is [needed](Memos::EndedWithKeepersNeeded), and holds them up for as long as a key lasts.
const PATIENCE: Micros = SECOND;
/// An heir's calls are not excused, and its partner has asked before.
const HEIRS_PATIENCE: Micros = 20 * MILLISECOND;
/// An answer that adds no deed counts for this much.
const LEAST_BYTES: usize = 4 << 10;
/// The floor of a keeper that has given this run all. It rises with the run's keys.
const RISING: u64 = u64::MAX;

/// A question that a node has yet to answer.
struct Question {
    /// It counts up from the run's first serial, so no other run's is the same.
    nonce: u64,
    from: Option<Place>,
    floor: u64,
    /// When the first page was asked for, and this one.
    began: Micros,
    since: Micros,
    asked_at: Micros,
    /// What its earlier answers have left in memory, unchecked. Past the bound the node counts as silent.
    bytes: usize,
    /// The last of those took this long.
    took: Micros,
}

#[derive(Default)]
pub(crate) struct Reclaiming {
    /// The run's first serial, once it has been admitted.
    first_serial: Option<u64>,
    pub is_heir: bool,
    /// The neighbours, present or former, that have yet to say all.
    keepers: BTreeSet<NodeId>,
    open: BTreeMap<NodeId, Question>,
    heard: BTreeSet<NodeId>,
    /// As they are stored.
    floors: BTreeMap<NodeId, u64>,
    /// The deeds that waited for every keeper's answer have been judged.
    has_judged: bool,
    /// A commit that has all that the keepers gave, and whether the witnesses have noted it.
    whole: Option<(Pending, bool)>,
    halves: BTreeMap<Place, Deed>,
    /// Since when this run has had a mask, and the longest lifetime that its keys have had.
    masked_since: Option<Micros>,
    longest_s: u64,
}

impl Reclaiming {
    /// Call with each view's first serial.
    pub fn on_view(&mut self, env: &Env, first_serial: u64) {
        if self.first_serial.is_none() {
            (self.first_serial, self.keepers) =
                (Some(first_serial), env.config.topology.ever_linked_to(env.me()));
        }
    }

    /// Whether every keeper has given all that it has.
    pub fn is_done(&self) -> bool {
        self.first_serial.is_some() && self.keepers.is_empty()
    }

    /// The same, but for those that are [idle](crate::idle_keepers), and have nothing that the disk lacks.
    pub fn has_all(&self, env: &Env) -> bool {
        self.first_serial.is_some() && self.keepers.iter().all(|node| env.idle_keepers.has(*node))
    }

    /// Whether every key from before this run, or from before its mask, has expired, or is known here.
    pub fn has_outlived_memos(&self, env: &Env) -> bool {
        let lifetime = self.lifetime().saturating_add(UNISSUED_LIFETIME);
        self.masked_since.is_some_and(|since| {
            env.now - since > lifetime
                || env.tenure.memos() == Memos::EndedWithKeepersNeeded
                    && matches!(self.whole, Some((_, true)))
        })
    }

    fn lifetime(&self) -> Micros {
        self.longest_s.saturating_mul(SECOND)
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.masked_since = env.config.own_mask.as_ref().map(|_| self.masked_since.unwrap_or(env.now));
        self.longest_s = self.longest_s.max(env.config.longest_lifetime_s(env.me()));
        self.keepers.retain(|node| !env.is_retired(*node));
        self.open.retain(|node, _| !env.is_retired(*node));
        self.keepers.clone().into_iter().for_each(|node| _ = self.ask(env, node, REPEAT[1]));
        if self.first_serial.is_some() {
            env.review_idle_keepers(|node| !self.keepers.contains(&node));
        }
    }

    /// Whether a key of this ID, between two applications here, may be known only to a keeper. They are asked.
    pub fn may_turn_up(&mut self, env: &mut Env, untagged: KeyId) -> bool {
        let is_earlier = self.first_serial.is_some_and(|first| untagged.serial() < first);
        let keepers = if is_earlier { self.keepers.clone() } else { BTreeSet::new() };
        keepers.into_iter().filter_map(|node| self.ask(env, node, REPEAT[0])).count() > 0
    }

    /// What a call must wait for before its token, which nothing here has, is taken for new.
    pub fn obstacle(&mut self, env: &mut Env, request: &IssueRequest) -> Option<WaitingFor> {
        let memos = env.tenure.memos();
        if self.keepers.is_empty() && !memos.may_exist() {
            return None;
        }
        let former = env.config.moves.of(&request.slave).into_iter().flat_map(|it| it.former_homes());
        let mut nodes = BTreeSet::from_iter(former.chain([request.slave_node]));
        let has_lived_here = nodes.remove(&env.me());
        nodes.retain(|_| memos.may_exist());
        nodes.extend(self.keepers.iter().filter(|_| has_lived_here));
        let mut obstacle = None;
        for node in nodes {
            let Some(silent_since) = self.ask(env, node, REPEAT[0]) else { continue };
            let patience = match memos {
                Memos::Needed => Micros::MAX,
                Memos::EndedWithKeepersNeeded if !env.idle_keepers.has(node) => self.lifetime().max(PATIENCE),
                _ if self.is_heir => HEIRS_PATIENCE,
                _ => PATIENCE,
            };
            let is_known = || self.halves.values().any(|half| half.call() == request.call());
            if node == request.slave_node {
                obstacle = Some(WaitingFor::Peer);
            } else if !env.reached(silent_since.saturating_add(patience)) || is_known() {
                obstacle = obstacle.or(Some(WaitingFor::Recovery));
            }
        }
        obstacle
    }

    /// Returns since when the node has been silent, unless it has no more to say. An heir's wait does not begin anew
    /// with each page.
    fn ask(&mut self, env: &mut Env, node: NodeId, repeat_after: Micros) -> Option<Micros> {
        if self.heard.contains(&node) || env.is_retired(node) {
            return None;
        }
        let Some(nonce) = self.first_serial else { return Some(env.now) };
        let question = self.open.entry(node).or_insert_with(|| {
            let floor =
                self.floors.get(&node).filter(|_| !env.tenure.memos().may_exist()).map_or(0, |it| *it);
            let (began, since, (from, asked_at, bytes, took)) = (env.now, env.now, Default::default());
            let mut first = Question { nonce, from, floor, began, since, asked_at, bytes, took };
            first.send(env, node);
            first
        });
        let due =
            |it: &Question| repeat_page_at(it.since, it.asked_at, it.took).max(it.asked_at + repeat_after);
        if question.bytes <= MOST_FOREIGN_DEED_BYTES {
            if env.now >= due(question) {
                question.send(env, node);
            }
            env.wake_at(due(question));
        }
        Some(if self.is_heir && env.tenure.memos() == Memos::Ended { question.began } else { question.since })
    }

    /// Returns the deed, unless it is none of this node's business or lacks its other half.
    fn complete(&mut self, env: &Env, from: NodeId, Deposit { of, deed }: &Deposit) -> Option<Deed> {
        let (mut deed, has_memos) = (Deed::decode(deed)?, env.tenure.memos().may_exist());
        let is_its_own = match &deed.facts.wrap {
            Some(wrap) => wrap.pads.iter().any(|(stock, _)| stock.destination == from),
            None => has_memos && of.0.destination == from && deed.facts.issued.as_ref()?.is_memo(),
        };
        if is_its_own && deed.is_half() {
            let Some(other) = self.halves.remove(of) else { return self.halves.insert(*of, deed).and(None) };
            deed.join(&other);
        }
        is_its_own.then_some(deed)
    }

    /// Returns `None` if the record is damaged.
    pub fn load_floors(&mut self, value: &[u8]) -> Option<()> {
        journal::decode(value).map(|floors| self.floors = floors)
    }

    fn store_floors(&mut self, env: &mut Env, floors: BTreeMap<NodeId, u64>) {
        if floors != self.floors {
            env.journal.put(Record::Reclaimed, &floors);
            self.floors = floors;
        }
    }
}

impl Question {
    fn send(&mut self, env: &mut Env, to: NodeId) {
        self.asked_at = env.now;
        env.send(to, ReclaimMessage::Reclaim { nonce: self.nonce, from: self.from, floor: self.floor });
    }
}

impl Ledger {
    /// Call as the run starts, before it can number a key above one that it has yet to get back.
    pub(super) fn fix_floors(&mut self, env: &mut Env) {
        let own = self
            .accounts
            .iter()
            .filter(|(stock, _)| (stock.source, stock.destination) == (env.me(), env.me()));
        let end = own.map(|(_, account)| account.end()).max().unwrap_or(0);
        let mut floors = self.reclaiming.floors.clone();
        floors.values_mut().filter(|floor| **floor == RISING).for_each(|floor| *floor = end);
        self.reclaiming.store_floors(env, floors);
    }

    /// A key that is still in its wrap may have a later one, and a rival's keys may lie among this run's.
    pub fn raise_floors(&mut self, env: &mut Env, has_had_rival: bool) {
        let Reclaiming { heard, floors, halves, .. } = &self.reclaiming;
        if has_had_rival {
            self.reclaiming.store_floors(env, BTreeMap::new());
        } else if heard.iter().any(|node| floors.get(node) != Some(&RISING))
            && !self.pads.is_empty()
            && halves.is_empty()
            && self.parked.wrapped().next().is_none()
        {
            let mut floors = floors.clone();
            floors.extend(heard.iter().map(|node| (*node, RISING)));
            self.reclaiming.store_floors(env, floors);
        }
    }

    /// Gives up the deeds of which no keeper had a later one, once the last has answered or retired.
    pub fn judge_deeds(&mut self, env: &mut Env) {
        if self.reclaiming.is_done() && !std::mem::replace(&mut self.reclaiming.has_judged, true) {
            self.review_deeds(env, None);
        }
    }

    /// Has the view say that the keepers are needed no more, or a later takeover would wait for any that is silent then.
    pub fn release_keepers(&mut self, env: &mut Env) {
        if env.tenure.memos() != Memos::EndedWithKeepersNeeded
            || self.reclaiming.masked_since.is_none()
            || !self.reclaiming.has_all(env)
            || self.parked.wrapped().next().is_some()
        {
            return;
        }
        let (commit, is_noted) =
            self.reclaiming.whole.get_or_insert_with(|| (env.journal.once_witnessed(()), false));
        *is_noted = env.journal.is_done(commit);
        if *is_noted {
            env.journal.witness_lazily(env.now);
        }
    }

    pub fn on_reclaim_message(&mut self, env: &mut Env, node: NodeId, message: ReclaimMessage) {
        let (nonce, deposits, rest) = match message {
            ReclaimMessage::Reclaim { nonce, from, floor } => {
                let (deposits, rest) = self.deposits.deposits_of(env.me(), node, from, floor);
                return env.send(node, ReclaimMessage::Reclaimed { nonce, deposits, rest });
            }
            ReclaimMessage::Reclaimed { nonce, deposits, rest } => (nonce, deposits, rest),
        };
        let is_asked = |it: &&Question| it.nonce == nonce && it.bytes <= MOST_FOREIGN_DEED_BYTES;
        let Some(question) = self.reclaiming.open.get(&node).filter(is_asked) else { return };
        let (rest, took) = (rest.filter(|_| rest > question.from), env.now - question.since);
        let (mut next, mut added) =
            (Question { nonce: nonce + 1, from: rest, since: env.now, took, ..*question }, 0);
        for deposit in deposits {
            let (was_parked, was_known) = (self.parked.has(deposit.of), self.knows(deposit.of));
            let deed = self.reclaiming.complete(env, node, &deposit);
            let may_be_half = deed.map(|deed| self.reclaim(env, deposit.of, deed)).is_none();
            // A key whose pads are back already is never parked.
            if !was_known && self.knows(deposit.of) {
                self.accounts.on_reclaimed(env, deposit.of);
            }
            if may_be_half || !was_parked && self.parked.has(deposit.of) {
                added += size_of::<Deed>() + deposit.deed.len();
            }
        }
        next.bytes += added.max(LEAST_BYTES);
        let Reclaiming { keepers, open, heard, halves, .. } = &mut self.reclaiming;
        if rest.is_some() {
            if next.bytes <= MOST_FOREIGN_DEED_BYTES {
                next.send(env, node);
            }
            open.insert(node, next);
            return;
        }
        open.remove(&node);
        keepers.remove(&node);
        heard.insert(node);
        if keepers.is_empty() {
            halves.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S3000. The count of bytes stands for the gigabytes of earlier answers.
    #[test]
    fn a_keeper_that_passes_the_bound_is_not_taken_to_have_given_all() {
        let (mut env, mut ledger, keeper) = (Env::for_tests(), Ledger::default(), NodeId(1));
        (ledger.reclaiming.first_serial, ledger.reclaiming.keepers) = (Some(9), [keeper].into());
        let id = KeyId::new(1, env.me(), Default::default());
        assert!(ledger.reclaiming.may_turn_up(&mut env, id));
        ledger.reclaiming.open.get_mut(&keeper).unwrap().bytes = MOST_FOREIGN_DEED_BYTES;
        let rest = crate::StockId::holding(id, keeper).map(|stock| (stock, id));
        env.out.clear();
        ledger.on_reclaim_message(
            &mut env,
            keeper,
            ReclaimMessage::Reclaimed { nonce: 9, deposits: vec![], rest },
        );
        env.now += 10 * SECOND;
        assert!(ledger.reclaiming.may_turn_up(&mut env, id), "its other keys would be denied");
        assert!(env.out.is_empty(), "it is asked for more");
    }
}
