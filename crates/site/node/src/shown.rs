//! What other machines have said of later editions. One that has just started serves no application until those have
//! arrived, since any may revoke that application, and one with a large CRL can take many seconds.
//!
//! Its contacts may have been down too, so each machine also says what it awaits itself, and whether it is still
//! starting. Its word stands until it next speaks. A ring cannot keep itself waiting, since word at second hand is
//! passed on only for a time, and only with what is left of that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use arrayvec::{ArrayString, ArrayVec};
use keybraid_config::Editions;
use keybraid_core::MachineId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A starting machine gives its contacts this long to answer, or to start.
pub const START_LIMIT: Duration = Duration::from_secs(1);
/// Those that started later may have it wait until this long after its own start.
const SHARED_START_LIMIT: Duration = Duration::from_secs(2);
/// An ID proves nothing, so a machine that is slow, dying or lying is waited for no longer than this.
pub const WAIT_LIMIT: Duration = Duration::from_secs(60);
/// Word of an edition at second hand is passed on until this long after it left a machine to which its holder had shown it.
const HEARSAY_LIMIT: Duration = Duration::from_secs(10);
/// A node has one, and one for each side of a race.
pub const MAX_EDITIONS: usize = 64;

/// Bounds what a liar can cost.
const MAX_MISSED: usize = 1024;

pub type Id = ArrayString<64>;

/// What each machine says first when two compare editions.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Opening {
    /// It has the files of the first.
    pub holds: ArrayVec<Id, MAX_EDITIONS>,
    /// What it has been told of and lacks, each with the milliseconds for which that may be passed on.
    pub awaits: ArrayVec<(News, u32), MAX_EDITIONS>,
    /// How much longer it gives its own contacts.
    pub starting_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct News {
    id: Id,
    /// Some machine has its files. One that goes ahead of a removal has none.
    has_files: bool,
}

struct Claim {
    news: News,
    noted: Instant,
    passed_on_until: Instant,
    is_hearsay: bool,
    /// Service goes on through a new change, and stops only for one that the machine may have missed.
    stops_service: bool,
}

pub struct Shown {
    started: Instant,
    is_starting: bool,
    /// When the last of the contacts that are starting too will have heard its own.
    contacts_start_until: Instant,
    /// Each machine that has compared with this one, and what it has named and not yet sent.
    claims: BTreeMap<MachineId, Vec<Claim>>,
    /// The editions that have stopped service. They do so again if word of them has failed meanwhile.
    missed: BTreeSet<Id>,
}

impl Shown {
    pub fn new(started: Instant) -> Self {
        let (claims, missed) = Default::default();
        Self { started, is_starting: true, contacts_start_until: started, claims, missed }
    }

    pub fn opening(&self, now: Instant, held: &Editions) -> Opening {
        let left_ms = |until: Instant| until.saturating_duration_since(now).as_millis() as u32;
        let mut awaits = BTreeMap::<News, u32>::new();
        for claim in self.to_pass_on(now, held) {
            let longest = awaits.entry(claim.news).or_default();
            *longest = left_ms(claim.passed_on_until.min(now + HEARSAY_LIMIT)).max(*longest);
        }
        let start_ends = self.contacts_start_until.max(self.started + START_LIMIT);
        Opening {
            holds: held.all().filter_map(|edition| Id::from(edition.id()).ok()).take(MAX_EDITIONS).collect(),
            awaits: awaits.into_iter().take(MAX_EDITIONS).collect(),
            starting_ms: if self.is_starting { left_ms(start_ends) } else { 0 },
        }
    }

    /// Takes what `peer` said on a connection that was opened at `asked`.
    pub fn note(&mut self, asked: Instant, held: &Editions, peer: MachineId, theirs: &Opening) {
        let after = |ms: u32| asked + Duration::from_millis(ms.into());
        if theirs.starting_ms > 0 {
            let until = after(theirs.starting_ms).min(self.started + SHARED_START_LIMIT);
            self.contacts_start_until = self.contacts_start_until.max(until);
        }
        let may_have_missed = !self.claims.contains_key(&peer) || self.is_waiting(asked, held);
        let holds = theirs.holds.iter().zip(0..).map(|(&id, place)| News { id, has_files: place == 0 });
        let holds = holds.map(|news| (news, asked + WAIT_LIMIT, false));
        let awaits =
            theirs.awaits.iter().map(|&(news, ms)| (news, after(ms).min(asked + HEARSAY_LIMIT), true));
        let claims = self.claims.entry(peer).or_default();
        // It may have spoken since, on another connection.
        let stands =
            |old: &Claim| if old.is_hearsay { old.noted > asked } else { asked < old.passed_on_until };
        claims.retain(|old| stands(old) && old.news.is_lacking(held));
        for (news, passed_on_until, is_hearsay) in holds.chain(awaits).filter(|it| it.0.is_lacking(held)) {
            let is_unheard = !held.has_heard_of(&news.id);
            let stops_service = may_have_missed || is_unheard && self.missed.contains(&news.id);
            if stops_service && self.missed.len() < MAX_MISSED {
                self.missed.insert(news.id);
            }
            if let Some(old) = claims.iter_mut().find(|old| (old.news, old.is_hearsay) == (news, is_hearsay))
            {
                old.passed_on_until = old.passed_on_until.max(passed_on_until);
                old.stops_service |= stops_service;
            } else if claims.len() < 2 * MAX_EDITIONS {
                claims.push(Claim { news, noted: asked, passed_on_until, is_hearsay, stops_service });
            }
        }
    }

    /// The peer has sent all that it has of these, whether or not they could be taken.
    pub fn settle(&mut self, peer: MachineId, ids: &[Id]) {
        self.claims
            .entry(peer)
            .or_default()
            .retain(|claim| claim.is_hearsay || !ids.contains(&claim.news.id));
    }

    /// Call once the machine has heard its own contacts. If theirs may have more to tell, it says when to call again.
    pub fn end_start(&mut self, now: Instant) -> Option<Instant> {
        self.is_starting = now < self.contacts_start_until;
        self.is_starting.then_some(self.contacts_start_until)
    }

    pub fn may_wait(&self, now: Instant) -> bool {
        now < self.started + WAIT_LIMIT
    }

    /// Whether applications must wait, for the start or for something that has yet to come from anywhere.
    pub fn is_waiting(&self, now: Instant, held: &Editions) -> bool {
        self.may_wait(now)
            && (self.is_starting || self.claims.values().flatten().any(|claim| claim.holds_up(held)))
    }

    /// Whether they wait for an edition that `peer` awaits too.
    pub fn waits_with(&self, held: &Editions, peer: MachineId) -> bool {
        self.claims.get(&peer).into_iter().flatten().any(|claim| claim.is_hearsay && claim.holds_up(held))
    }

    pub fn awaited(&self, now: Instant, held: &Editions) -> BTreeSet<News> {
        self.to_pass_on(now, held).map(|claim| claim.news).collect()
    }

    fn to_pass_on(&self, now: Instant, held: &Editions) -> impl Iterator<Item = &Claim> {
        self.claims.values().flatten().filter(move |it| now < it.passed_on_until && it.news.is_lacking(held))
    }
}

impl News {
    /// Whether the edition has yet to come, or else its files.
    fn is_lacking(&self, held: &Editions) -> bool {
        !held.has_heard_of(&self.id) || self.has_files && held.later().any(|later| later.id() == &self.id)
    }
}

impl Claim {
    fn holds_up(&self, held: &Editions) -> bool {
        self.stops_service && self.news.is_lacking(held)
    }
}

#[cfg(test)]
mod tests {
    use keybraid_bugs::open_bug;
    use keybraid_core::NodeId;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn peer(number: u16) -> MachineId {
        MachineId::first(NodeId(number))
    }

    fn holding(id: &str) -> Opening {
        Opening { holds: [Id::from(id).unwrap()].into_iter().collect(), ..Opening::default() }
    }

    fn serving_from(started: Instant) -> Shown {
        let mut shown = Shown::new(started);
        assert_eq!(shown.end_start(started), None);
        shown
    }

    #[test]
    fn each_machine_is_waited_for_once_and_not_for_good() {
        let (started, held) = (Instant::now(), Editions::default());
        let mut shown = serving_from(started);
        shown.note(started, &held, peer(2), &Opening::default());
        shown.note(started, &held, peer(2), &holding("a new change"));
        assert!(!shown.is_waiting(started, &held));
        shown.note(started + SECOND, &held, peer(1), &holding("later"));
        assert!(shown.is_waiting(started + WAIT_LIMIT / 2, &held));
        assert!(!shown.is_waiting(started + WAIT_LIMIT, &held));
        // An exchange that began earlier, on another connection.
        shown.settle(peer(1), &[]);
        assert!(shown.is_waiting(started + SECOND, &held));
        shown.settle(peer(1), &holding("later").holds);
        assert!(!shown.is_waiting(started + SECOND, &held));
    }

    /// Each machine of a ring hears the one before it.
    fn go_round(ring: &mut [Shown], now: Instant) {
        let held = Editions::default();
        for from in 0..ring.len() {
            let opening = ring[from].opening(now, &held);
            ring[(from + 1) % ring.len()].note(now, &held, peer(from as u16), &opening);
        }
    }

    #[test]
    fn a_ring_waits_while_one_of_it_is_sent_an_edition_and_cannot_keep_itself_waiting() {
        let (started, held) = (Instant::now(), Editions::default());
        let mut ring = [(); 5].map(|()| serving_from(started));
        ring[0].note(started, &held, peer(9), &holding("later"));
        for second in 0..50 {
            let now = started + second * SECOND;
            (0..2).for_each(|_| go_round(&mut ring, now));
            let waiting = ring.iter().filter(|shown| shown.is_waiting(now, &held)).count();
            assert_eq!(waiting, if second < 30 { ring.len() } else { 0 }, "after {second} s");
            if second == 20 {
                ring[0].settle(peer(9), &holding("later").holds);
            }
        }
    }

    #[test]
    fn a_ring_that_starts_together_waits_for_its_last_machine_but_only_so_long() {
        let first = Instant::now();
        for (late, wait) in [(SECOND / 2, SECOND * 3 / 2), (SECOND * 3 / 2, SHARED_START_LIMIT)] {
            let mut ring = [first, first, first + late].map(Shown::new);
            (0..3).for_each(|_| go_round(&mut ring, first + late));
            assert_eq!(ring[1].end_start(first + late), Some(first + wait));
            go_round(&mut ring, first + wait);
            assert_eq!(ring[1].end_start(first + wait), None);
        }
    }

    fn awaiting(id: &str) -> Opening {
        let news = News { id: Id::from(id).unwrap(), has_files: true };
        Opening { awaits: [(news, u32::MAX)].into_iter().collect(), ..Opening::default() }
    }

    #[test]
    fn a_contacts_word_stands_until_it_speaks_again() {
        let (started, held) = (Instant::now(), Editions::default());
        let (mut shown, later) = (serving_from(started), started + 3 * HEARSAY_LIMIT);
        shown.note(started + SECOND, &held, peer(1), &awaiting("second"));
        // What it said earlier comes late.
        shown.note(started, &held, peer(1), &Opening::default());
        assert!(shown.is_waiting(later, &held) && shown.opening(later, &held).awaits.is_empty());
        assert!(!shown.is_waiting(started + WAIT_LIMIT, &held));
        shown.note(later, &held, peer(1), &Opening::default());
        assert!(!shown.is_waiting(later, &held));
        shown.note(later, &held, peer(1), &holding("second"));
        assert!(shown.is_waiting(later, &held));
    }

    /// The first machine is being sent the edition, and its line to the second may be busy with an earlier one.
    #[test]
    fn a_machine_two_steps_away_waits_although_the_line_between_the_others_is_busy() {
        let waits = |is_busy: bool| {
            let (started, held) = (Instant::now(), Editions::default());
            let [mut first, mut second, mut third] = [(); 3].map(|()| serving_from(started));
            first.note(started, &held, peer(9), &holding("later"));
            (0..20).map(|seconds| started + seconds * SECOND).all(|now| {
                if now == started || !is_busy {
                    second.note(now, &held, peer(1), &first.opening(now, &held));
                }
                third.note(now, &held, peer(2), &second.opening(now, &held));
                assert!(second.is_waiting(now, &held));
                third.is_waiting(now, &held)
            })
        };
        assert!(waits(false));
        let waited = waits(true);
        open_bug("A50", "serves without", || assert!(waited, "it serves without the edition"));
    }

    #[test]
    fn what_a_liar_names_is_bounded() {
        let (started, held) = (Instant::now(), Editions::default());
        let mut shown = serving_from(started);
        (0..2000).for_each(|number| shown.note(started, &held, peer(1), &holding(&number.to_string())));
        assert_eq!((shown.awaited(started, &held).len(), shown.missed.len()), (2 * MAX_EDITIONS, MAX_MISSED));
        assert_eq!(shown.opening(started, &held).awaits.len(), MAX_EDITIONS);
    }
}
