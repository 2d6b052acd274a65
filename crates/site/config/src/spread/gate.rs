//! A machine that may have missed an edition while it was down serves no application until that is in force, however
//! long it takes. Only a head proves that there is one, so a machine's word alone stops nobody, but for [`Hearsay`].
//!
//! One that keeps its editions in its data folder may have lost some with that, so it waits until it has those of the
//! witnesses that admit it. With no witness, it waits for a contact's.
//!
//! A machine that was running when the edition was made serves on while it arrives.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use arrayvec::ArrayString;
use keybraid_core::MachineId;

use super::Word;
use super::hearsay::Hearsay;
use crate::edition::Edition;
use crate::editions::{Editions, MAX_EDITIONS};
use crate::head::Head;
use crate::vouched::Vouched;

/// A starting machine gives its contacts this long to answer, or to start.
pub(super) const START_LIMIT: Duration = Duration::from_secs(1);
/// Those that started later may have it wait until this long after its own start.
pub(super) const SHARED_START_LIMIT: Duration = Duration::from_secs(2);
/// After this long its callers are refused by an answer, and no longer by a closed port.
const PORT_LIMIT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Its contacts have yet to speak.
    Starting,
    /// It lacks an edition that it may have missed.
    Held,
    Serving,
}

pub struct Gate {
    phase: Phase,
    started: Instant,
    started_unix_ms: u64,
    is_past_port_limit: bool,
    /// When the last of the contacts that are starting too will have heard its own.
    contacts_start_until: Instant,
    /// The contacts that have spoken since the start.
    heard: BTreeSet<MachineId>,
    pub(super) hearsay: Hearsay,
    /// Its own editions may be older than those that it had, and nobody has yet shown otherwise.
    pub may_have_forgotten: bool,
}

/// What a machine makes of another's word.
pub struct Heard {
    /// To be awaited, if their signers are believed.
    pub heads: Vec<Head>,
    /// Those of them that may be from before this start.
    missed: Vec<Head>,
}

impl Gate {
    pub fn new(started: Instant, started_unix_ms: u64) -> Self {
        Self {
            phase: Phase::Starting,
            started,
            started_unix_ms,
            is_past_port_limit: false,
            contacts_start_until: started,
            heard: BTreeSet::new(),
            hearsay: Hearsay::default(),
            may_have_forgotten: false,
        }
    }

    pub fn is_starting(&self) -> bool {
        self.phase == Phase::Starting
    }

    pub fn shuts_port(&self) -> bool {
        self.is_starting() && !self.is_past_port_limit
    }

    pub fn is_open(&self, held: &Editions) -> bool {
        self.phase == Phase::Serving || self.phase == Phase::Held && !self.awaits_any(held)
    }

    pub fn awaits_any(&self, held: &Editions) -> bool {
        self.may_have_forgotten || held.awaits_any() || self.hearsay.awaits_any(held)
    }

    /// The edition with this ID has come, and has been taken or refused.
    pub fn judged(&mut self, id: &str) {
        self.hearsay.judged(id);
    }

    pub fn word(&self, now: Instant, held: &Editions) -> Word {
        let start_ends = self.contacts_start_until.max(self.started + START_LIMIT);
        let editions = || held.all().take(MAX_EDITIONS);
        let heads = |edition: &Edition| {
            [edition.head().cloned(), edition.base().head().filter(|base| base.id != edition.id()).cloned()]
        };
        Word {
            holds: editions().filter_map(|edition| ArrayString::from(edition.id()).ok()).collect(),
            // One of revocations alone may give way to an edition that does not name it, so nobody may await it.
            heads: editions()
                .filter(|edition| !edition.only_revokes_applications())
                .flat_map(heads)
                .flatten()
                .chain(held.awaited.clone())
                .take(2 * MAX_EDITIONS)
                .collect(),
            hearsay: self.hearsay.first_hand(held).into_iter().take(MAX_EDITIONS).collect(),
            is_behind: held.awaits_any(),
            starting_ms: if self.is_starting() { (start_ends - now).as_millis() as u32 } else { 0 },
        }
    }

    /// `contact` is the speaker, if it is one. Await the heads, and then call [`note`](Self::note).
    pub fn hear(
        &mut self,
        now: Instant,
        held: &Editions,
        contact: Option<MachineId>,
        theirs: &Word,
    ) -> Heard {
        if theirs.starting_ms > 0 {
            let until = now + Duration::from_millis(theirs.starting_ms.into());
            self.contacts_start_until =
                self.contacts_start_until.max(until.min(self.started + SHARED_START_LIMIT));
        }
        let is_first = contact.map_or(self.heard.is_empty(), |contact| self.heard.insert(contact));
        let may_have_missed = is_first || !self.is_open(held);
        let is_named =
            contact.is_some_and(|contact| self.hearsay.hear(held, contact, theirs, may_have_missed));
        if is_named && !self.is_starting() {
            self.phase = Phase::Held;
        }
        // Clocks can only add to what counts as missed.
        let is_missed = |head: &&Head| may_have_missed || head.unix_ms < self.started_unix_ms;
        // A head that went round running machines without its edition could stop a city's final answers for all of a cut.
        let heads = theirs
            .heads
            .iter()
            .filter(|head| is_missed(head) || head.delta.is_none() && theirs.holds(&head.id));
        Heard {
            heads: heads.cloned().collect(),
            missed: theirs.heads.iter().filter(is_missed).cloned().collect(),
        }
    }

    pub fn note(&mut self, held: &Editions, heard: &Heard) {
        if !self.is_starting() && heard.missed.iter().any(|head| held.awaits(head)) {
            self.phase = Phase::Held;
        }
    }

    /// Call after each change of editions, and again at the time returned.
    pub fn review(&mut self, now: Instant, held: &Editions, has_compared_with_all: bool) -> Option<Instant> {
        let own_limit = if has_compared_with_all { now } else { self.started + START_LIMIT };
        let start_ends = own_limit.max(self.contacts_start_until);
        self.is_past_port_limit = now >= self.started + PORT_LIMIT;
        if self.is_starting() && now < start_ends {
            return Some(if self.shuts_port() {
                start_ends.min(self.started + PORT_LIMIT)
            } else {
                start_ends
            });
        }
        if self.phase != Phase::Serving {
            self.phase = if self.awaits_any(held) { Phase::Held } else { Phase::Serving };
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use keybraid_core::NodeId;

    use super::*;

    #[test]
    fn a_machine_with_no_head_waits_on_a_holders_word_until_that_is_taken_back_or_judged() {
        let (now, held) = (Instant::now(), Editions::default());
        let [holder, neighbour] = [0, 1].map(|node| Some(MachineId::first(NodeId(node))));
        let word = Word { holds: ["missed".parse().unwrap()].into_iter().collect(), ..Word::default() };
        for is_taken_back in [false, true] {
            let [mut near, mut far] = [now; 2].map(|started| Gate::new(started, 0));
            let mut are_open = |near: &mut Gate| {
                far.hear(now, &held, neighbour, &near.word(now, &held));
                near.hear(now, &held, neighbour, &far.word(now, &held));
                [near, &mut far].map(|gate| {
                    gate.review(now + 1000 * START_LIMIT, &held, true);
                    gate.is_open(&held)
                })
            };
            near.hear(now, &held, holder, &word);
            assert_eq!(are_open(&mut near), [false; 2]);
            match is_taken_back {
                true => drop(near.hear(now, &held, holder, &Word::default())),
                false => near.judged("missed"),
            }
            assert_eq!(are_open(&mut near), [true; 2]);
            near.hear(now, &held, holder, &word);
            assert_eq!(are_open(&mut near), [true; 2], "a word stopped a running machine");
        }
    }

    #[test]
    fn a_ring_that_starts_together_waits_for_its_last_machine_but_only_so_long() {
        let (first, held, contact) = (Instant::now(), Editions::default(), Some(MachineId::first(NodeId(0))));
        for (late, wait) in
            [(START_LIMIT / 2, START_LIMIT * 3 / 2), (START_LIMIT * 3 / 2, SHARED_START_LIMIT)]
        {
            let mut ring = [first, first, first + late].map(|started| Gate::new(started, 0));
            for (now, ends) in [(first + late, Some(first + wait)), (first + wait, None)] {
                for from in 0..3 * ring.len() {
                    let word = ring[from % 3].word(now, &held);
                    ring[(from + 1) % 3].hear(now, &held, contact, &word);
                }
                assert_eq!(ring[1].review(now, &held, true), ends);
            }
        }
    }

    /// S2426. The audit allows 2 s for that, and for starting the process too.
    #[test]
    fn the_last_machines_of_a_blackout_do_not_keep_the_first_ones_port_shut_for_two_seconds() {
        let (first, held, contact) = (Instant::now(), Editions::default(), Some(MachineId::first(NodeId(0))));
        let mut gate = Gate::new(first, 0);
        for started in [1, 2].map(|place| first + place * START_LIMIT * 2 / 3) {
            gate.review(started, &held, false);
            gate.hear(started, &held, contact, &Gate::new(started, 0).word(started, &held));
        }
        let next = gate.review(first + Duration::from_millis(1400), &held, true).unwrap();
        assert!(gate.shuts_port() && next <= first + Duration::from_millis(1500));
        assert_eq!(gate.review(next, &held, true), Some(first + SHARED_START_LIMIT));
        assert!(!gate.shuts_port() && !gate.is_open(&held));
    }
}
