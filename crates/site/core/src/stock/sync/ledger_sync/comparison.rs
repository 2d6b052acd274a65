//! Finds where a stock's two ledgers differ, without sending what they share.
//!
//! Each end first says where its serials end. The one that is further lists its **newer** keys, in order. Once those have
//! been sent or entered the ends are **level**, and new keys can follow them.
//!
//! The older keys are compared meanwhile. Each end sends sums of ranges, and the other asks about those that are not its
//! own sums, until a range is small enough to be listed. Only a few answers are in flight at once, so other messages
//! never wait long behind them.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use crate::env::Env;
use crate::journal::Pending;
use crate::stock::ledger::{Ledger, MAX_PARTS, Sums};
use crate::stock::shared::Shared;
use crate::wire::{LedgerMessage, Listing, Sum};
use crate::{KeyId, MILLISECOND, Micros};

/// A range with no more keys than this is listed.
const LISTED_KEYS: usize = 32;
/// So many messages may be in flight, and one more for each such part of the round trip. That is about 4 Mbit/s.
const IN_FLIGHT: usize = 4;
const ROUND_TRIP_PER_MESSAGE: Micros = 8 * MILLISECOND;
/// Far more than a peer that tells the truth leaves to be checked.
const MAX_UNCHECKED: usize = 1 << 16;
/// To finish a key, or to owe it, costs as much as to look at this many.
const COST_OF_CHANGE: usize = 4;
/// So does its digest, since its page must be decoded.
const COST_OF_SUM: usize = 4;

/// A range in which the other end has only these keys.
struct Gaps {
    serials: Range<u64>,
    listed: BTreeSet<u64>,
}

pub(in crate::stock) struct Comparison {
    own_end: u64,
    their_end: Option<u64>,
    /// The newer keys that have yet to be listed, by whichever end has them.
    newer: Range<u64>,
    newer_in_flight: usize,
    /// This end is to ask for another listing of those as each of these commits begins.
    more_after: VecDeque<Pending>,
    sums: Sums,
    has_sent_sums: bool,
    /// The other end's sums, of which the newest and smallest ranges are last.
    unchecked: Vec<Sum>,
    /// The first comes unasked.
    answers_due: usize,
    gaps: Vec<Gaps>,
    /// The newer keys of this end's that have yet to be owed.
    unowed: Range<u64>,
}

impl Comparison {
    pub fn open(ledger: &mut Ledger, shared: &mut Shared) -> Self {
        let account = ledger.account(shared.id);
        shared.send(LedgerMessage::Opening(account.end()));
        Self {
            own_end: account.end(),
            their_end: None,
            newer: 0..0,
            newer_in_flight: 0,
            more_after: VecDeque::new(),
            sums: Sums::new(account),
            has_sent_sums: false,
            unchecked: Vec::new(),
            answers_due: 1,
            gaps: Vec::new(),
            unowed: 0..0,
        }
    }

    pub fn is_level(&self) -> bool {
        self.their_end.is_some() && self.newer.is_empty()
    }

    /// Whether this end has learnt all that the other knew when the session opened.
    pub fn is_done(&self) -> bool {
        self.is_level() && self.answers_due == 0 && self.unchecked.is_empty() && !self.has_steps()
    }

    /// Whether this end had come as far as this key when the session opened.
    pub fn had_entered(&self, id: KeyId) -> bool {
        id.serial() < self.own_end
    }

    /// Whether it has more to do without hearing from the other end.
    pub fn has_steps(&self) -> bool {
        !self.sums.is_whole()
            || !self.more_after.is_empty()
            || !self.gaps.is_empty()
            || self.is_level() && !self.unowed.is_empty()
    }

    pub fn on_opening(&mut self, end: u64) {
        if self.their_end.is_none() {
            let end = end.min(KeyId::before(u64::MAX).serial());
            (self.their_end, self.unowed) = (Some(end), end..self.own_end);
            self.newer = end.min(self.own_end)..end.max(self.own_end);
        }
    }

    pub fn on_newer(&mut self, env: &mut Env, ledger: &mut Ledger, shared: &mut Shared, listing: &Listing) {
        if self.newer.is_empty() || self.newer.end == self.own_end {
            return;
        }
        for (id, listed) in listing.of(shared.id) {
            if listed.is_whole && self.newer.contains(&id.serial()) {
                ledger.await_key(env, shared.id, id);
            }
        }
        self.newer.start = self.newer.start.max(listing.serials.end);
        if self.newer.is_empty() {
            self.more_after.clear();
            ledger.accounts.on_entered_below(env, shared.id, self.newer.end);
        } else if let Some(commit) = env.journal.full_commit() {
            self.more_after.push_back(commit);
        } else {
            shared.send(LedgerMessage::More);
        }
    }

    /// This end has missed the bind that jumped over these.
    pub fn on_skipped(&self, env: &mut Env, ledger: &mut Ledger, shared: &Shared, ranges: &[Range<u64>]) {
        if self.newer.end != self.own_end {
            ledger.account(shared.id).skip_too(env, shared.id, ranges, &self.newer);
        }
    }

    pub fn on_more(&mut self) {
        self.newer_in_flight = self.newer_in_flight.saturating_sub(1);
    }

    pub fn on_asked(&self, env: &Env, ledger: &mut Ledger, shared: &mut Shared, serials: Range<u64>) {
        if self.sums.count(&serials) > LISTED_KEYS {
            return shared.send(LedgerMessage::Answer(None, self.sums.split(&serials)));
        }
        let listing = ledger.accounts.list(env, shared.id, serials.clone());
        let rest = Some(listing.serials.end..serials.end).filter(|rest| !rest.is_empty());
        let rest = rest.map(|serials| Sum { sum: self.sums.sum(&serials), serials });
        shared.send(LedgerMessage::Answer(Some(listing), Vec::from_iter(rest)));
    }

    pub fn on_answer(&mut self, shared: &Shared, listing: Option<&Listing>, sums: Vec<Sum>) {
        let Some(answers_due) = self.answers_due.checked_sub(1) else { return };
        self.answers_due = answers_due;
        self.gaps.extend(listing.map(|listing| Gaps {
            serials: self.shared_part(&listing.serials),
            listed: listing.of(shared.id).map(|(id, _)| id.serial()).collect(),
        }));
        if self.unchecked.len() < MAX_UNCHECKED {
            self.unchecked.extend(sums.into_iter().take(MAX_PARTS));
        }
    }

    /// Returns some of the keys that the other end has never entered, newest first.
    pub fn advance(&mut self, env: &mut Env, ledger: &mut Ledger, shared: &mut Shared) -> Vec<KeyId> {
        while self.more_after.pop_front_if(|commit| !env.journal.has_yet_to_begin(commit)).is_some() {
            shared.send(LedgerMessage::More);
        }
        let window = IN_FLIGHT + (shared.channel.liveness.round_trip.get() / ROUND_TRIP_PER_MESSAGE) as usize;
        while !self.newer.is_empty() && self.newer.end == self.own_end && self.newer_in_flight < window {
            if self.their_end == Some(self.newer.start) {
                let skipped = ledger.account(shared.id).skipped_within(&self.newer);
                if !skipped.is_empty() {
                    shared.send(LedgerMessage::Skipped(skipped));
                }
            }
            let listing = ledger.accounts.list(env, shared.id, self.newer.clone());
            (self.newer.start, self.newer_in_flight) = (listing.serials.end, self.newer_in_flight + 1);
            shared.send(LedgerMessage::Newer(listing));
        }
        let mut unentered = Vec::new();
        while self.is_level()
            && let Some(id) = take_last(env, ledger, shared, &mut self.unowed)
        {
            unentered.push(id);
        }
        while !self.sums.is_whole()
            && let room @ 1.. = ledger.pace.room(env)
        {
            let added =
                self.sums.extend(ledger.account(shared.id), shared.channel.leads, room.div_ceil(COST_OF_SUM));
            ledger.pace.spend(added * COST_OF_SUM);
        }
        if self.sums.is_whole() && !std::mem::replace(&mut self.has_sent_sums, true) {
            self.on_asked(env, ledger, shared, 0..self.own_end);
        }
        self.close_gaps(env, ledger, shared);
        while self.sums.is_whole()
            && self.answers_due + self.gaps.len() < window
            && let Some(theirs) = self.unchecked.pop()
        {
            let serials = self.shared_part(&theirs.serials);
            let is_same = serials == theirs.serials && self.sums.sum(&serials) == theirs.sum;
            if !is_same && self.sums.count(&serials) > 0 {
                self.answers_due += 1;
                shared.send(LedgerMessage::Ask(serials));
            }
        }
        unentered
    }

    fn close_gaps(&mut self, env: &mut Env, ledger: &mut Ledger, shared: &Shared) {
        while let Some(Gaps { serials, listed }) = self.gaps.last_mut() {
            match take_last(env, ledger, shared, serials) {
                Some(id) if listed.contains(&id.serial()) => {}
                Some(id) => ledger.on_unlisted(env, shared.id, id),
                None if serials.is_empty() => _ = self.gaps.pop(),
                None => return ledger.sweeps.on_more_to_finish(env),
            }
        }
    }

    /// The part of a range that both ends had entered when the session opened.
    fn shared_part(&self, serials: &Range<u64>) -> Range<u64> {
        serials.start..serials.end.min(self.own_end).min(self.their_end.unwrap_or(0))
    }
}

/// Takes this node's last key off the range, if this step has room. The range is left empty once there is none.
fn take_last(env: &mut Env, ledger: &mut Ledger, shared: &Shared, serials: &mut Range<u64>) -> Option<KeyId> {
    let Some((id, _)) = ledger.account(shared.id).in_range(serials.clone()).next_back() else {
        serials.end = serials.start;
        return None;
    };
    (ledger.pace.room(env) > 0).then(|| {
        ledger.pace.spend(COST_OF_CHANGE);
        serials.end = id.serial();
        id
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use crate::wire::StockId;

    #[test]
    fn a_peer_that_splits_ranges_without_end_fills_no_memory() {
        let stock = StockId { source: NodeId(1), destination: NodeId(0), grade: Default::default() };
        let mut shared = Shared::new(&mut Env::for_tests(), stock);
        let mut comparison = Comparison::open(&mut Ledger::default(), &mut shared);
        for _ in 0..2 * MAX_UNCHECKED / MAX_PARTS {
            // As if it had asked about one more range.
            comparison.answers_due += 1;
            let sums = (0..2 * MAX_PARTS).map(|_| Sum { serials: 0..1, sum: 0 });
            comparison.on_answer(&shared, None, sums.collect());
        }
        assert_eq!(comparison.unchecked.len(), MAX_UNCHECKED);
    }
}
