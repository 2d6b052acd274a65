//! Brings a key to a slave that has moved since the key was bound.
//!
//! No node knows for sure whose a stored key is until its slave names it, so nothing moves ahead of
//! need. The new home then asks the key's source and the slave's former homes, and any that has it
//! ships it. They keep their copies until it is finished, so the new home's is only a **guest**.
//!
//! Any holder's copy may be the first to arrive. So none takes one path until the new home allows it, and from then on the
//! new home marks whichever arrives.

use std::collections::{BTreeMap, BTreeSet};

use super::keepers;
use super::ledger::{Ending, Issued, Ledger, StoredKey};
use crate::env::{Env, MAX_WAITING};
use crate::journal::Record;
use crate::serials::Serials;
use crate::wire::{KeyClaim, Sighting, StockId, StockMessage};
use crate::{
    AuditEvent, Denied, History, KeyId, MILLISECOND, Micros, NodeId, Progress, Refusal, RetryToken, SECOND,
};

const ASK_EVERY: Micros = 200 * MILLISECOND;
/// Short enough for one call to outlast it.
const HEAD_START: Micros = 100 * MILLISECOND;
/// A node that lacked a key may have been sent it again since.
const ANSWERS_LAST: Micros = 2 * SECOND;
/// How long a key is awaited, and how long it is remembered once it is finished.
const PROMISE_LASTS: Micros = 10 * SECOND;

/// One node that may hold the key.
#[derive(Default)]
struct Holder {
    next_ask: Micros,
    said: Option<Sighting>,
    /// To use one path.
    is_allowed: bool,
}

impl Sighting {
    pub(super) fn is_coming(self) -> bool {
        matches!(self, Self::Coming | Self::Narrow | Self::Marked)
    }
}

struct Search {
    started: Micros,
    holders: BTreeMap<NodeId, Holder>,
    is_reported: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Coming,
    Arrived,
    Finished,
}

/// A guest that an earlier run sent to its slave. Its record stays, without the key, since evidence of reading may yet come.
struct Departed {
    claim: KeyClaim,
    read_under: Vec<RetryToken>,
    since: Micros,
}

/// A holder has checked this claim. A guest comes without its tag key, which would let this node claim others.
struct Promise {
    claim: KeyClaim,
    stage: Stage,
    since: Micros,
    /// Some holder's copy has taken one path, or has been allowed to.
    single_path: bool,
}

/// How far a guest's reply has got. Some holder has had no session in which to be told.
struct News {
    claim: KeyClaim,
    progress: Progress,
    since: Micros,
}

/// The new home's side.
#[derive(Default)]
pub(super) struct Seeker {
    searches: BTreeMap<KeyClaim, Search>,
    /// By untagged ID.
    promises: BTreeMap<KeyId, Promise>,
    departed: BTreeMap<KeyId, Departed>,
    untold: Vec<News>,
}

impl Seeker {
    /// For a guest that the last run left on the disk. Its holders still have it, if it is unfinished.
    pub fn load(&mut self, env: &mut Env, guests: StockId, untagged: KeyId, stored: &StoredKey) {
        let record = Record::Key(guests, untagged);
        let Some(Issued { id, master, slave, .. }) = stored.issued.clone() else {
            return env.journal.delete(record);
        };
        let StoredKey { issued, revoked, read_under, .. } = stored;
        let (issued, revoked, read_under) = (issued.clone(), *revoked, read_under.clone());
        let trace = StoredKey { issued, revoked, read_under, ..StoredKey::default() };
        if stored.key.is_some() {
            env.journal.put(record, &trace);
        }
        let claim = KeyClaim { id, master, slave, revoked, retry: None, refuse_single_path: false };
        self.departed.insert(untagged, Departed { claim, read_under: trace.read_under, since: env.now });
    }

    /// Takes the evidence for guests that an earlier run sent.
    pub fn on_replied(&mut self, env: &mut Env, ids: &[KeyId], progress: Progress) {
        for untagged in ids.iter().map(|id| id.untagged()) {
            let Some(Departed { claim, read_under, .. }) = self.departed.get_mut(&untagged) else { continue };
            let (claim, since) = (claim.clone(), env.now);
            match progress {
                Progress::Written => {}
                Progress::ReadUnder(token) if !read_under.contains(&token) => read_under.push(token),
                Progress::Read if read_under.is_empty() => {
                    self.departed.remove(&untagged);
                    erase(env, untagged);
                    let promise =
                        Promise { claim: claim.clone(), stage: Stage::Finished, since, single_path: false };
                    self.promises.insert(untagged, promise);
                }
                _ => continue,
            }
            self.untold.push(News { claim, progress, since });
        }
    }

    /// Runs about once a second.
    pub fn expire(&mut self, env: &mut Env) {
        let (now, lifetime) = (env.now, env.config.limits.key_lifetime_s.saturating_mul(SECOND));
        for (untagged, _) in self.departed.extract_if(.., |_, guest| now - guest.since >= lifetime) {
            erase(env, untagged);
        }
    }

    /// Whether the guest of this ID is for this pair.
    pub fn check_claim(&self, claim: &KeyClaim) -> Result<(), Denied> {
        match self.promises.get(&claim.id.untagged()).map(|promise| &promise.claim) {
            Some(own) if (own.id, &own.master, &own.slave) == (claim.id, &claim.master, &claim.slave) => {
                if own.revoked == claim.revoked {
                    Ok(())
                } else {
                    Err(Denied::NotFound)
                }
            }
            _ => Err(Denied::WrongPair),
        }
    }

    /// Asks after a key that is not here, if its slave has moved here. A refusal may not last.
    ///
    /// `tell` sends a message in a stock's session, or returns false if there is none yet.
    pub fn seek(
        &mut self,
        env: &mut Env,
        mut tell: impl FnMut(&mut Env, StockId, StockMessage) -> bool,
        (ledger, serials): (&mut Ledger, &Serials),
        claim: KeyClaim,
    ) -> Denied {
        let moves = env.config.moves.clone();
        let (Some(history), Some((source, grade))) = (moves.of(&claim.slave), claim.id.origin()) else {
            return Denied::NotFound;
        };
        self.take_news(env.now, ledger);
        match self.promises.get(&claim.id.untagged()).map(|promise| promise.stage) {
            Some(Stage::Finished) => return Denied::NotFound,
            // It has expired here, and its holders may keep it for longer.
            Some(Stage::Arrived) => _ = self.promises.remove(&claim.id.untagged()),
            Some(Stage::Coming) | None => {}
        }
        if self.searches.len() >= MAX_WAITING && !self.searches.contains_key(&claim) {
            return Denied::Refused(Refusal::CatchingUp);
        }
        let new = || Search { started: env.now, holders: BTreeMap::new(), is_reported: false };
        let search = self.searches.entry(claim.clone()).or_insert_with(new);
        let (mut is_coming, mut is_unanswered) = (false, false);
        // One path is the last resort, so a holder that may have two gets a head start.
        let is_narrow = |holder: &Holder| matches!(holder.said, Some(Sighting::Narrow | Sighting::Lacking));
        let is_last_resort = search.holders.values().all(is_narrow);
        // This node comes first, since it may know that there is nothing to ask for.
        let mut nodes = Vec::from_iter(holders(env, history, source));
        nodes.sort_by_key(|node| *node != env.me());
        for node in nodes {
            let holder = search.holders.entry(node).or_default();
            if node == env.me() {
                holder.said = absence(env, ledger, serials, history, claim.id);
            } else if holder.said.is_none_or(Sighting::is_coming) {
                let promise = self.promises.get_mut(&claim.id.untagged());
                let to_mark = promise.filter(|_| holder.said == Some(Sighting::Narrow));
                let allows_one_path = to_mark.is_some();
                let is_due = env.now >= holder.next_ask
                    || allows_one_path
                        && !holder.is_allowed
                        && (is_last_resort || env.now + ASK_EVERY >= holder.next_ask + HEAD_START);
                let stock = StockId { source: node, destination: env.me(), grade };
                let message =
                    StockMessage::Seek(claim.clone(), history.earlier.len() as u32, allows_one_path);
                if is_due && tell(env, stock, message) {
                    (holder.next_ask, holder.is_allowed) = (env.now + ASK_EVERY, allows_one_path);
                    to_mark.into_iter().for_each(|promise| promise.single_path = true);
                }
            }
            match holder.said {
                Some(Sighting::WrongPair) => return Denied::WrongPair,
                Some(Sighting::Finished) => return Denied::NotFound,
                Some(Sighting::Coming | Sighting::Narrow | Sighting::Marked) => is_coming = true,
                Some(Sighting::Lacking) => {}
                None => is_unanswered = true,
            }
        }
        if is_coming || is_unanswered {
            return Denied::Refused(if is_coming { Refusal::CatchingUp } else { Refusal::PeerUnreachable });
        }
        let both_are_gone = env.is_retired(source) && history.former_homes().any(|home| env.is_retired(home));
        if both_are_gone && !std::mem::replace(&mut search.is_reported, true) {
            let KeyClaim { id, master, slave, .. } = claim;
            Issued { id, master, slave, retry: None }.audit(env, AuditEvent::Lost, &Default::default(), &[]);
        }
        Denied::NotFound
    }

    pub fn on_sighting(&mut self, now: Micros, from: NodeId, claim: KeyClaim, sighting: Sighting) {
        let Some(Search { holders, .. }) = self.searches.get_mut(&claim) else { return };
        let Some(holder) = holders.get_mut(&from) else { return };
        holder.said = Some(sighting);
        let untagged = claim.id.untagged();
        // One holder may hear later than another that the key is finished, and ship it for nothing.
        if holders.values().any(|holder| holder.said == Some(Sighting::Finished)) {
            if self.promises.get(&untagged).is_some_and(|promise| promise.claim == claim) {
                self.call_off(untagged);
            }
        } else if sighting.is_coming() {
            let promise = Promise { claim, stage: Stage::Coming, since: now, single_path: false };
            let promise = self.promises.entry(untagged).or_insert(promise);
            promise.single_path |= sighting == Sighting::Marked;
            // A holder that was allowed one path may still take it, so the promise must not lapse meanwhile.
            if promise.single_path && promise.stage == Stage::Coming {
                promise.since = now;
            }
        }
    }

    /// The key is finished, or has come another way. A guest that came now would wait on the disk to expire.
    pub fn call_off(&mut self, untagged: KeyId) {
        if self.promises.get(&untagged).is_some_and(|promise| promise.stage == Stage::Coming) {
            self.promises.remove(&untagged);
        }
    }

    /// Takes in a key that `from` has shipped, if it was promised.
    pub fn admit(&mut self, env: &mut Env, ledger: &mut Ledger, from: NodeId, id: KeyId, mut key: StoredKey) {
        let Some(promise) = self.promises.get_mut(&id).filter(|promise| promise.stage == Stage::Coming)
        else {
            return;
        };
        let (Some(history), Some(guests)) =
            (env.config.moves.of(&promise.claim.slave), StockId::of_guest(id))
        else {
            return;
        };
        if holders(env, history, guests.source).contains(&from) && ledger.locate(env.me(), id).is_none() {
            promise.stage = Stage::Arrived;
            self.searches.remove(&promise.claim);
            key.single_path |= promise.single_path;
            let earlier = self.departed.remove(&id).into_iter().flat_map(|guest| guest.read_under);
            key.read_under.extend(Vec::from_iter(earlier.filter(|token| !key.read_under.contains(token))));
            ledger.restore(env, guests, id, key);
        }
    }

    /// Tells the holders of each guest that has been sent or read.
    pub fn tick(
        &mut self,
        env: &mut Env,
        mut tell: impl FnMut(&mut Env, StockId, StockMessage) -> bool,
        ledger: &mut Ledger,
    ) {
        let (now, moves) = (env.now, env.config.moves.clone());
        self.searches.retain(|_, search| now < search.started + ANSWERS_LAST);
        for id in ledger.take_guests_sent() {
            let claim = self.promises.get(&id).map(|promise| promise.claim.clone());
            self.untold.extend(claim.map(|claim| News { claim, progress: Progress::Written, since: now }));
        }
        self.take_news(now, ledger);
        self.untold.retain(|News { claim, progress, since }| {
            let Some(guests) = StockId::of_guest(claim.id) else { return false };
            let all = moves.of(&claim.slave).map(|history| holders(env, history, guests.source));
            let (me, mut is_told) = (env.me(), true);
            for node in all.into_iter().flatten().filter(|node| *node != me) {
                let message = match *progress {
                    Progress::Read => StockMessage::Taken(KeyClaim { retry: None, ..claim.clone() }),
                    Progress::ReadUnder(token) => {
                        StockMessage::Taken(KeyClaim { retry: Some(token), ..claim.clone() })
                    }
                    _ => StockMessage::Handed(claim.clone()),
                };
                is_told &= tell(env, StockId { source: node, destination: me, grade: guests.grade }, message);
            }
            !is_told && now < *since + PROMISE_LASTS
        });
        self.promises.retain(|&id, promise| match promise.stage {
            Stage::Arrived => StockId::of_guest(id).is_some_and(|guests| ledger.get(guests, id).is_some()),
            Stage::Coming | Stage::Finished => now < promise.since + PROMISE_LASTS,
        });
    }

    fn take_news(&mut self, now: Micros, ledger: &mut Ledger) {
        for (id, token) in ledger.guests_read.drain(..) {
            let progress = token.map_or(Progress::Read, Progress::ReadUnder);
            let Some(promise) = self.promises.get_mut(&id) else { continue };
            self.untold.push(News { claim: promise.claim.clone(), progress, since: now });
            promise.since = now;
            if progress == Progress::Read {
                promise.stage = Stage::Finished;
            }
        }
    }
}

fn erase(env: &mut Env, untagged: KeyId) {
    StockId::of_guest(untagged)
        .into_iter()
        .for_each(|guests| env.journal.delete(Record::Key(guests, untagged)));
}

/// The nodes that may have a copy of a key from `source`, outside the stock that this one shares with it.
fn holders(env: &Env, history: &History, source: NodeId) -> BTreeSet<NodeId> {
    let homes = history.former_homes().filter(|home| *home != env.me());
    homes.chain([source]).filter(|node| !env.is_retired(*node)).collect()
}

/// A holder's answer to `asker`, who knows of `stays`. `None` if it cannot say yet.
pub(super) fn sight(
    env: &mut Env,
    (ledger, serials): (&mut Ledger, &Serials),
    asker: StockId,
    claim: &KeyClaim,
    stays: u32,
    has_one_path: impl FnOnce(&Env) -> bool,
) -> Option<Sighting> {
    let history = residence(env, asker, claim).filter(|history| history.earlier.len() >= stays as usize)?;
    let untagged = claim.id.untagged();
    let Some(stock) = copy_for(env, ledger, history, claim.id) else {
        return absence(env, ledger, serials, history, claim.id);
    };
    let held = ledger.get(stock, untagged).filter(|held| held.stored.key.is_some())?;
    let claimed = ledger.check_claim(env, stock, claim);
    if claimed == Err(Denied::WrongPair) {
        Some(Sighting::WrongPair)
    } else if claimed.is_err() || held.stored.is_closed_to(claim.retry) {
        Some(Sighting::Finished)
    } else if ledger.may_be_stale(env, stock, untagged) {
        None
    } else {
        let (is_marked, is_picky) = (held.stored.single_path, held.stored.refuses_single_path);
        // No recount asks the new home.
        ledger.leave_quota(stock, untagged);
        Some(match is_marked {
            true => Sighting::Marked,
            false if !is_picky && !claim.refuse_single_path && has_one_path(env) => Sighting::Narrow,
            false => Sighting::Coming,
        })
    }
}

/// The slave has read the key at its new home.
pub(super) fn on_taken(env: &mut Env, ledger: &mut Ledger, asker: StockId, claim: &KeyClaim) {
    if let Some(stock) = claimed_copy(env, ledger, asker, claim) {
        match claim.retry {
            Some(token) => ledger.keep_for(env, stock, claim.id.untagged(), token),
            None => ledger.finish(env, stock, claim.id.untagged(), Ending::Collected),
        }
    }
}

/// The slave has been sent the key at its new home.
pub(super) fn on_handed(env: &Env, ledger: &mut Ledger, asker: StockId, claim: &KeyClaim) {
    if let Some(stock) = claimed_copy(env, ledger, asker, claim) {
        ledger.on_sent_elsewhere(stock, claim.id.untagged());
    }
}

fn claimed_copy(env: &Env, ledger: &Ledger, asker: StockId, claim: &KeyClaim) -> Option<StockId> {
    let stock = residence(env, asker, claim).and_then(|history| copy_for(env, ledger, history, claim.id));
    stock.filter(|stock| ledger.check_claim(env, *stock, claim).is_ok())
}

/// An ID is no secret, so only the operator's word that the slave lives at the asker entitles that to the
/// key. The key must also travel in its own grade.
fn residence<'a>(env: &'a Env, asker: StockId, claim: &KeyClaim) -> Option<&'a History> {
    let is_in_grade = claim.id.origin().is_some_and(|(_, grade)| grade == asker.grade);
    env.config.moves.of(&claim.slave).filter(|history| history.home == asker.destination && is_in_grade)
}

/// The stock in which this node holds the key for one of the slave's former homes.
fn copy_for(env: &Env, ledger: &Ledger, history: &History, id: KeyId) -> Option<StockId> {
    former_stocks(history, id)
        .filter(|stock| stock.source == env.me() || stock.destination == env.me())
        .find(|stock| ledger.get(*stock, id.untagged()).is_some())
}

/// Holders send one another lost keys, so each could lack one in turn. Only the source shares every stock that the key
/// could be in, and it says nothing until it knows what the other ends hold, and its neighbours if the slave lived here.
fn absence(
    env: &Env,
    ledger: &mut Ledger,
    serials: &Serials,
    history: &History,
    id: KeyId,
) -> Option<Sighting> {
    let is_own = |stock: &StockId| stock.source == env.me() && stock.destination == env.me();
    let own = former_stocks(history, id).find(is_own).filter(|_| serials.may_be_anothers(id.serial()));
    let mut unheard = own.map_or_else(Vec::new, |own| keepers::stocks(env, own.grade));
    unheard.retain(|stock| !ledger.is_caught_up(*stock));
    if !unheard.is_empty() {
        ledger.to_compare.extend(unheard);
        return None;
    }
    let is_sure = |stock: &StockId| stock.source == env.me() && ledger.would_hold(*stock, id.untagged());
    let unsure = Vec::from_iter(former_stocks(history, id).filter(|stock| !is_sure(stock)));
    match unsure.iter().find(|stock| stock.source == env.me() && !env.is_retired(stock.destination)) {
        Some(&stock) => {
            ledger.to_compare.insert(stock);
            None
        }
        None => Some(if unsure.is_empty() { Sighting::Finished } else { Sighting::Lacking }),
    }
}

/// Without that of the present home, which the two nodes keep in step by themselves.
fn former_stocks(history: &History, id: KeyId) -> impl Iterator<Item = StockId> {
    let elsewhere = history.former_homes().filter(|home| *home != history.home);
    elsewhere.filter_map(move |home| StockId::holding(id, home))
}
