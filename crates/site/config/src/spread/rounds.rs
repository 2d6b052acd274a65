//! When to call which machine: each contact at the start and after each change, and any that is found to differ.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use keybraid_core::MachineId;

use super::Gate;
use crate::edition::Edition;
use crate::editions::Editions;

/// A serving machine passes news on after this long, by when the operator has usually told everyone.
const PASS_ON_AFTER: Duration = Duration::from_secs(1);
/// An edition that cannot be taken must not be fetched for every call that is refused for want of it.
const CALL_SPACING: Duration = Duration::from_millis(100);
/// The waits after calls that bring nothing double, up to the first if they fail and otherwise the second.
const RETRY_EVERY: Duration = Duration::from_secs(2);
/// With nothing to tell, a machine still compares with one of its contacts this often.
const COMPARE_EVERY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub peer: MachineId,
    /// An earlier call is still moving pieces, and news must not wait behind those.
    pub is_only_word: bool,
}

#[derive(Default)]
struct Peer {
    due_at: Option<Instant>,
    called_at: Option<Instant>,
    /// How many calls are under way. The second is only a word.
    calls: u8,
    /// Whether one has yet to get past its words.
    is_opening: bool,
    /// Since this machine's editions last changed.
    fruitless_calls: u32,
    has_compared: bool,
}

pub struct Rounds {
    peers: BTreeMap<MachineId, Peer>,
    contacts: BTreeSet<MachineId>,
    /// The IDs of what this machine holds and awaits.
    news: Vec<String>,
    was_serving: bool,
    compare_at: Instant,
    turn: usize,
}

impl Peer {
    fn call_by(&mut self, time: Instant) {
        self.due_at = Some(self.due_at.map_or(time, |due_at| due_at.min(time)));
    }
}

impl Rounds {
    pub fn new(now: Instant) -> Self {
        let (peers, contacts, news) = Default::default();
        Self { peers, contacts, news, was_serving: false, compare_at: now + COMPARE_EVERY, turn: 0 }
    }

    pub fn review(&mut self, now: Instant, held: &Editions, contacts: BTreeSet<MachineId>, gate: &Gate) {
        let is_serving = gate.is_open(held);
        let named = gate.hearsay.first_hand(held).into_iter().map(|id| format!("{id} named"));
        let awaited = held
            .awaited
            .iter()
            .filter(|head| head.delta.is_none() || !is_serving)
            .map(|head| format!("{} awaited", head.id));
        // The relay passes on the deltas in force.
        let editions = held.in_force.iter().map(Edition::base).chain(held.aside.iter().cloned());
        let news = Vec::from_iter(editions.map(|edition| edition.id().into()).chain(awaited).chain(named));
        let wait = if is_serving && self.was_serving { PASS_ON_AFTER } else { Duration::ZERO };
        for contact in contacts.iter().filter(|contact| news != self.news || !self.contacts.contains(contact))
        {
            let peer = self.peers.entry(*contact).or_default();
            peer.call_by(now + wait);
            peer.fruitless_calls = 0;
        }
        (self.news, self.contacts, self.was_serving) = (news, contacts, is_serving);
    }

    /// The machine has other editions than this one.
    pub fn differs(&mut self, now: Instant, machine: MachineId) {
        let peer = self.peers.entry(machine).or_default();
        peer.call_by(peer.called_at.map_or(now, |last| last + CALL_SPACING));
    }

    /// The calls to make now, and when to ask again.
    pub fn poll(&mut self, now: Instant) -> (Vec<Call>, Instant) {
        if now >= self.compare_at {
            (self.compare_at, self.turn) = (now + COMPARE_EVERY, self.turn + 1);
            if let Some(&contact) = self.contacts.iter().nth(self.turn % self.contacts.len().max(1)) {
                self.differs(now, contact);
            }
        }
        let (mut calls, mut wake_at) = (Vec::new(), self.compare_at);
        for (&machine, peer) in self.peers.iter_mut().filter(|(_, peer)| !peer.is_opening) {
            if peer.due_at.take_if(|due_at| *due_at <= now).is_some() {
                calls.push(Call { peer: machine, is_only_word: peer.calls > 0 });
                (peer.is_opening, peer.calls, peer.called_at) = (true, peer.calls + 1, Some(now));
            }
            wake_at = peer.due_at.map_or(wake_at, |due_at| due_at.min(wake_at));
        }
        (calls, wake_at)
    }

    /// The call's words have passed, or never will.
    pub fn opened(&mut self, call: Call) {
        self.peers.entry(call.peer).or_default().is_opening = false;
    }

    /// `is_behind` is whether this machine still lacks anything that it knows of.
    pub fn ended(&mut self, now: Instant, call: Call, has_failed: bool, is_behind: bool) {
        let peer = self.peers.entry(call.peer).or_default();
        peer.calls -= 1;
        peer.has_compared |= !has_failed && !call.is_only_word;
        // Nobody could take anything on the strength of a word alone.
        if (has_failed || is_behind || call.is_only_word) && self.contacts.contains(&call.peer) {
            peer.fruitless_calls = (peer.fruitless_calls + 1).min(10);
            let longest = if has_failed { RETRY_EVERY } else { COMPARE_EVERY };
            peer.call_by(now + longest.min(CALL_SPACING * (1 << peer.fruitless_calls)));
        }
    }

    pub fn has_compared_with_all(&self) -> bool {
        self.contacts.iter().all(|contact| self.peers[contact].has_compared)
    }
}
