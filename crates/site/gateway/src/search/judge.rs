//! Checks what applications and the peer are told against the promises of `docs/gateways.md`.

use std::collections::{HashMap, HashSet};

use keybraid_types::Secret;
use tokio::time::Instant;
use uuid::Uuid;

use super::core::{Keys, bytes_of};
use super::{CALM, FAULTS_LAST};
use crate::Pair;
use crate::messages::Status;

/// One pair's key.
#[derive(Default)]
struct Story {
    /// It was given to its master or called `relayed`. A revocation after this time may end it.
    promised: Option<Instant>,
    /// The master's network, and when it asked.
    issued: Option<(usize, Instant)>,
    /// The token of its first delivery.
    delivered: Option<Option<u64>>,
    /// A void that names it has been sent, and had its slave been given it by then.
    void: Option<bool>,
    /// How that void was answered, and when.
    verdict: Option<(Status, Instant)>,
}

pub struct Judge {
    pub violations: Vec<String>,
    began: Instant,
    stories: HashMap<(Pair, Uuid), Story>,
    handed_over: HashSet<Uuid>,
    /// The first pair for which each was called `relayed`, or delivered.
    owners: HashMap<Uuid, Pair>,
    /// Each with its network.
    revocations: Vec<(usize, String, Instant)>,
    voids_of_all: HashMap<Pair, Instant>,
    last_issued: HashMap<Pair, (Uuid, Instant)>,
}

impl Default for Judge {
    fn default() -> Self {
        let (violations, stories, handed_over, owners, revocations, voids_of_all, last_issued) =
            Default::default();
        Self {
            violations,
            began: Instant::now(),
            stories,
            handed_over,
            owners,
            revocations,
            voids_of_all,
            last_issued,
        }
    }
}

impl Judge {
    pub fn accuse(&mut self, what: String) {
        self.violations.push(format!("at {:?}, {what}", self.began.elapsed()));
    }

    fn story(&mut self, pair: &Pair, id: Uuid) -> &mut Story {
        self.stories.entry((pair.clone(), id)).or_default()
    }

    /// The networks that have revoked either name since then.
    fn revokers(&self, pair: &Pair, since: Instant) -> Vec<usize> {
        let later = self
            .revocations
            .iter()
            .filter(|(_, name, when)| *when >= since && [&pair.master, &pair.slave].contains(&name));
        later
            .map(|(network, ..)| *network)
            .filter(|network| !["max", "moe"].contains(&&*pair.master) || *network == 0)
            .collect()
    }

    pub fn on_revoked(&mut self, network: usize, name: &str) {
        self.revocations.push((network, name.into(), Instant::now()));
    }

    pub fn on_issued(
        &mut self,
        (network, pair): (usize, &Pair),
        keys: &Keys,
        token: Option<u64>,
        times: [Instant; 2],
    ) {
        let [born, asked] = times;
        for (id, _) in keys {
            let story = self.story(pair, *id);
            (story.promised, story.issued) = (Some(born), Some((network, asked)));
            if let Some((last, _)) =
                self.last_issued.insert(pair.clone(), (*id, asked)).filter(|it| it.0 >= *id)
            {
                self.accuse(format!("{pair:?} got {id} after {last}, under {token:?}"));
            }
        }
    }

    pub fn on_retried(
        &mut self,
        (network, pair): (usize, &Pair),
        (first, born): (&[Uuid], Instant),
        keys: &Keys,
    ) {
        if keys.iter().map(|(id, _)| id).ne(first) && !self.revokers(pair, born).contains(&network) {
            self.accuse(format!("a retry for {first:?} got other keys"));
        }
    }

    pub fn on_relayed(&mut self, pair: &Pair, (id, bytes): &(Uuid, Secret), asked: Instant) {
        self.check_owner(pair, *id);
        if *bytes != bytes_of(*id) {
            self.accuse(format!("{id} was called relayed with a second value"));
        }
        let was_handed_over = self.handed_over.contains(id);
        let story = self.story(pair, *id);
        story.promised = Some(asked);
        if let Some((status, _)) = story.verdict.filter(|_| !was_handed_over) {
            self.accuse(format!("{id} was called relayed after a void, which was {status:?}"));
        }
    }

    fn check_owner(&mut self, pair: &Pair, id: Uuid) {
        if self.owners.entry(id).or_insert(pair.clone()) != pair {
            self.accuse(format!("{id} went to two pairs"));
        }
    }

    /// With 400 or 401, after which the peer need not ask again.
    pub fn on_void_refused(&mut self, pair: &Pair, id: Uuid) {
        if self.story(pair, id).promised.is_some_and(|promised| self.revokers(pair, promised).is_empty()) {
            self.accuse(format!("a void of {id} was refused for good"));
        }
    }

    pub fn on_void_sent(&mut self, pair: &Pair, ids: &[Uuid]) {
        if ids.is_empty() {
            self.voids_of_all.insert(pair.clone(), Instant::now());
        }
        for id in ids {
            let story = self.story(pair, *id);
            story.void.get_or_insert(story.delivered.is_some());
        }
    }

    pub fn on_voided(&mut self, pair: &Pair, id: Uuid, status: Status) {
        let story = self.story(pair, id);
        story.verdict = Some((status, Instant::now()));
        if status != Status::FailedToVoid && story.delivered.is_some() {
            self.accuse(format!("{id} was delivered, and then {status:?}"));
        }
    }

    /// The core has put their pads in a reply.
    pub fn on_handed_over(&mut self, ids: &[Uuid]) {
        let is_void = |id: &&Uuid| self.stories.iter().any(|(key, it)| key.1 == **id && it.verdict.is_some());
        let fresh = Vec::from_iter(ids.iter().filter(|id| !is_void(id)));
        self.handed_over.extend(fresh);
    }

    pub fn on_delivered(
        &mut self,
        pair: &Pair,
        keys: &Keys,
        (token, is_marked): (Option<u64>, bool),
        asked: Instant,
    ) {
        for (id, bytes) in keys {
            self.check_owner(pair, *id);
            let was_handed_over = self.handed_over.contains(id);
            let story = self.story(pair, *id);
            let is_first = story.delivered.is_none();
            let is_retry = token.is_some() && *story.delivered.get_or_insert(token) == token && !is_first;
            story.delivered.get_or_insert(token);
            let (verdict, issued) = (story.verdict, story.issued);
            if *bytes != bytes_of(*id) {
                self.accuse(format!("{id} came with other bytes"));
            }
            if !is_first && !is_marked && !is_retry {
                self.accuse(format!("{id} was delivered twice, with no mark"));
            }
            match verdict {
                Some((Status::FailedToVoid, when)) if was_handed_over || when >= asked => {}
                Some((status, _)) => {
                    self.accuse(format!("{id} was delivered after a void, which was {status:?}"))
                }
                None => {}
            }
            if let Some((network, issued)) = issued
                && asked >= self.began + FAULTS_LAST + CALM
                && self.revokers(pair, issued + super::world::ms(200)).contains(&network)
            {
                self.accuse(format!("{id} was delivered, although its pair had been revoked"));
            }
        }
    }

    pub fn on_denied(&mut self, pair: &Pair, ids: &[Uuid], token: Option<u64>) {
        let id = ids[0];
        let Story { promised: Some(promised), delivered, void, .. } = *self.story(pair, id) else { return };
        // A repeat of a key that has been collected is called `relayed` too.
        if !self.revokers(pair, promised).is_empty()
            || delivered.is_some() && !self.revokers(pair, self.began).is_empty()
        {
            return;
        }
        let may_be_void = self.voids_of_all.get(pair).is_some_and(|when| *when + CALM >= promised);
        match delivered {
            None if void.is_none() && !may_be_void => self.accuse(format!("{id} of {pair:?} is lost")),
            Some(first) if token.is_some() && first == token && void != Some(false) && !may_be_void => {
                self.accuse(format!("{id} was delivered, and its retry got 400"))
            }
            _ => {}
        }
    }
}
