//! The key that two nodes share, on a link or in a stock: a working pool in memory, backed by a
//! reserve on disk.
//!
//! Only the working pool is ever used, and a crash empties it. Key leaves the reserve by a grant,
//! which completes once both ends have durably erased it and the leader's witnesses have noted
//! that. So a piece is unspent if the leader's witnesses know of no later state of the disk that
//! holds it. Neither end's memory shows as much, since a copy of its process may have run.

mod reserve;
#[cfg(test)]
mod tests;
mod working;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use reserve::{Reserve, Shelved};
use serde::Serialize;
use serde::de::DeserializeOwned;
use working::WorkingPool;

use crate::channel::Channel;
use crate::env::Env;
use crate::journal::{self, Pending, Record};
use crate::planted::{self, Bug};
use crate::wire::{BlockId, ChannelId, Message, PoolMessage, Span};
use crate::{Micros, Secret};

/// A pool must be able to rise above the floors that lower classes have to leave.
const LEAST_AGE_S: u64 = 15;

/// What has become known of the disk that this node started from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ruling {
    /// The witnesses say that it is the one that the last run left.
    Vouched,
    /// The node must go on without knowing.
    Unvouched,
    RolledBack,
    /// The witnesses can no longer rule out that a copy of this process has spent key.
    Unwitnessed,
    /// Nothing may thaw the key: the node has left witnesses who would vouch for a backup of it, or its other machine
    /// may have spent it.
    Abandoned,
    /// An operator says that it is no restored copy.
    Thaw,
    /// An operator gives up the frozen key.
    DiscardFrozen,
}

/// Long enough for an operator who was paged to see it.
const DISCARD_SHOWN_FOR: Micros = 600 * crate::SECOND;

type Grant<Label> = Vec<(Span, Shelved<Label>)>;

/// The part of a pool that a new session empties.
struct Grants<Label> {
    /// At the leader: grants that wait for its own erasure, and then for the follower's.
    erasing: VecDeque<Pending<Grant<Label>>>,
    unanswered: VecDeque<Grant<Label>>,
    /// The spans of both.
    spans: BTreeSet<Span>,
    /// When the oldest of them began, or the one before it ended.
    moved_at: Micros,
    /// At the follower: the bytes of each grant that it has yet to answer, and their sum.
    answers: VecDeque<Pending<u64>>,
    answering_bytes: u64,
}

impl<Label> Grants<Label> {
    fn new() -> Self {
        Self {
            erasing: VecDeque::new(),
            unanswered: VecDeque::new(),
            spans: BTreeSet::new(),
            moved_at: 0,
            answers: VecDeque::new(),
            answering_bytes: 0,
        }
    }
}

pub(crate) struct Pool<Label> {
    pub working: WorkingPool,
    reserve: Reserve<Label>,
    grants: Grants<Label>,
    /// This session has compared reserves with the peer.
    has_compared: bool,
    /// This follower's disk is old, so what the leader cannot vouch for must go.
    is_rolled_back: bool,
    /// How much of the reserve has been given up in doubt, and when last.
    given_up: (u64, Micros),
}

impl<Label: Serialize + DeserializeOwned> Pool<Label> {
    pub fn new(channel: ChannelId) -> Self {
        let (working, reserve, grants) = (WorkingPool::default(), Reserve::new(channel), Grants::new());
        Self { working, reserve, grants, has_compared: false, is_rolled_back: false, given_up: (0, 0) }
    }

    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, record: Record, value: &[u8]) -> Option<()> {
        match record {
            Record::Reserve(_, span) => self.load_piece(span, Arc::new(Secret::copy_of(value))),
            Record::Frozen(_) => journal::decode(value).map(|spans| self.reserve.load_list(spans)),
            _ => None,
        }
    }

    /// The same for a piece of the reserve, whose key is left in its record.
    pub fn load_piece(&mut self, span: Span, record: Arc<Secret>) -> Option<()> {
        self.reserve.load(span, record)
    }

    pub fn reserve_bytes(&self) -> u64 {
        self.reserve.usable.bytes
    }

    pub fn frozen_bytes(&self) -> u64 {
        self.reserve.frozen.bytes
    }

    /// The working pool, with the grants that are on their way to it.
    pub fn memory_bytes(&self) -> u64 {
        self.working.bytes() + self.granting_bytes()
    }

    pub fn granting_bytes(&self) -> u64 {
        self.grants.spans.iter().map(|span| u64::from(span.len)).sum()
    }

    /// The part of the working pool that both ends have. A follower has a grant before the leader does.
    pub fn shared_bytes(&self) -> u64 {
        self.working.bytes().saturating_sub(self.grants.answering_bytes)
    }

    /// Leader only: since when grants have been under way and none has ended.
    pub fn granting_since(&self) -> Option<Micros> {
        (!self.grants.spans.is_empty()).then_some(self.grants.moved_at)
    }

    /// Whether any byte of this block is here.
    pub fn holds(&self, block: BlockId) -> bool {
        self.working.holds(block)
            || self.reserve.holds(block)
            || self.grants.spans.range(Span::all_of(block)).next().is_some()
    }

    pub fn has_compared(&self) -> bool {
        self.has_compared
    }

    pub fn is_waiting(&self) -> bool {
        !self.grants.spans.is_empty() || !self.grants.answers.is_empty()
    }

    pub fn open_session(&mut self, channel: &mut Channel) {
        (self.working, self.grants, self.has_compared) = (WorkingPool::default(), Grants::new(), false);
        if channel.leads {
            tell_unspent(channel, self.reserve.usable.spans());
        }
        channel.send(Message::Pool(PoolMessage::Holdings(
            self.reserve.pieces().map(|(span, _)| *span).collect(),
        )));
    }

    /// A follower's erasures are not witnessed, so only the leader's disk can be vouched for.
    pub fn apply(&mut self, env: &mut Env, channel: &mut Channel, ruling: Ruling) {
        match ruling {
            Ruling::RolledBack | Ruling::Unwitnessed | Ruling::Abandoned if channel.leads => {
                self.give_up(env, channel, self.reserve.usable.spans());
                if ruling != Ruling::Unwitnessed {
                    self.give_up(env, channel, self.reserve.frozen.spans());
                }
                // A second copy of this node may have spent what this run has begun to grant.
                self.discard(env, channel, self.grants.spans.iter().copied().collect());
                self.grants.erasing.clear();
            }
            Ruling::RolledBack => self.is_rolled_back = true,
            Ruling::Unwitnessed | Ruling::Abandoned => {}
            _ if !channel.leads => {}
            Ruling::Vouched => self.thaw(env, channel, self.reserve.frozen_since_start()),
            Ruling::Unvouched if !planted::has(Bug::ThawUnvouched) => self.reserve.list_frozen(env),
            Ruling::Unvouched | Ruling::Thaw => self.thaw(env, channel, self.reserve.frozen.spans()),
            Ruling::DiscardFrozen => self.give_up(env, channel, self.reserve.frozen.spans()),
        }
    }

    /// Leader only: moves unused key from the working pool to the reserve at both ends.
    pub fn shelve(&mut self, env: &mut Env, channel: &mut Channel, span: Span, label: Label) {
        self.store(env, span, Some(label));
        channel.send(Message::Pool(PoolMessage::Shelve(span)));
    }

    /// Leader only: starts to grant at least `bytes` of the oldest key, or all that there is.
    pub fn grant(&mut self, env: &mut Env, bytes: u64) {
        if self.has_compared && env.tenure.may_grant() && self.reserve_bytes() > 0 {
            let spans = self.reserve.usable.oldest(bytes);
            self.grants.moved_at = self.granting_since().unwrap_or(env.now);
            self.grants.spans.extend(&spans);
            let grant =
                spans.into_iter().filter_map(|span| Some((span, self.reserve.erase(env, span)?))).collect();
            self.grants.erasing.push_back(env.journal.once_witnessed(grant));
            env.journal.urge_heir();
        }
    }

    /// Leader only: discards the oldest key until at most `bytes` are usable, and as many frozen, in no more pieces
    /// than a message can list. Returns how many bytes went.
    pub fn trim(&mut self, env: &mut Env, channel: &mut Channel, bytes: u64) -> u64 {
        let shelves = [&self.reserve.usable, &self.reserve.frozen];
        let excess = Vec::from_iter(shelves.into_iter().flat_map(|shelf| shelf.excess(bytes)));
        let discarded = bytes_in(&excess);
        self.discard(env, channel, excess);
        discarded
    }

    /// Leader only: discards the pieces of the reserve whose label `is_doomed`, and every grant under way.
    pub fn discard_where(
        &mut self,
        env: &mut Env,
        channel: &mut Channel,
        is_doomed: impl Fn(&Label) -> bool,
    ) {
        let doomed = self.reserve.pieces().filter(|(_, piece)| piece.has_label(&is_doomed));
        self.discard(env, channel, doomed.map(|(span, _)| span).chain(&self.grants.spans).copied().collect());
    }

    /// Discards key past the age limit. A follower does so only while it has no session, since the
    /// leader will. Returns how many bytes went.
    pub fn expire(&mut self, env: &mut Env, channel: &mut Channel) -> u64 {
        let before = self.reserve_bytes() + self.frozen_bytes();
        if channel.leads || !channel.is_open() {
            let age_s = env.config.limits.reserve_age_s.max(LEAST_AGE_S);
            let oldest_allowed = env.unix_ms.saturating_sub(age_s.saturating_mul(1000));
            let expired = self.reserve.pieces().filter(|(_, piece)| piece.shelved_unix_ms() < oldest_allowed);
            self.discard(env, channel, expired.map(|(span, _)| *span).collect());
        }
        before - self.reserve_bytes() - self.frozen_bytes()
    }

    /// Returns the pieces of a grant that has just completed, which the leader may now use.
    pub fn on_message(&mut self, env: &mut Env, message: PoolMessage) -> Vec<(Span, Label)> {
        match message {
            PoolMessage::Unspent(spans) => self.reserve.thaw(env, &spans),
            PoolMessage::Holdings(spans) => {
                let theirs = BTreeSet::from_iter(spans);
                let ours = self.reserve.pieces().map(|(span, _)| *span);
                let ours_alone: Vec<_> = ours.filter(|span| !theirs.contains(span)).collect();
                self.forget(env, &ours_alone);
                self.has_compared = true;
            }
            PoolMessage::Shelve(span) => self.store(env, span, None),
            PoolMessage::Grant(spans) => {
                let mut bytes = 0;
                for span in spans {
                    if let Some(piece) = self.reserve.erase(env, span) {
                        self.working.insert(span, piece.bytes);
                        bytes += u64::from(span.len);
                    }
                }
                self.grants.answering_bytes += bytes;
                self.grants.answers.push_back(env.journal.once_durable(bytes));
            }
            PoolMessage::Granted => {
                self.grants.moved_at = env.now;
                let grant = self.grants.unanswered.pop_front().into_iter().flatten();
                let complete = |(span, piece): (Span, Shelved<Label>)| {
                    // The follower may have discarded it meanwhile.
                    self.grants.spans.remove(&span).then(|| self.working.insert(span, piece.bytes))?;
                    Some((span, piece.label?))
                };
                return grant.filter_map(complete).collect();
            }
            PoolMessage::Discard(spans) => self.forget(env, &spans),
        }
        Vec::new()
    }

    /// Sends what was waiting for the disk, the witnesses or the peer.
    pub fn advance(&mut self, env: &mut Env, channel: &mut Channel) {
        if self.has_compared && std::mem::take(&mut self.is_rolled_back) {
            self.give_up(env, channel, self.reserve.frozen.spans());
        }
        while let Some(grant) = env.journal.release_next(&mut self.grants.erasing) {
            let spans = grant.iter().map(|(span, _)| *span).collect();
            channel.send_stored(grant.vouch_for(PoolMessage::Grant(spans).into()));
            self.grants.unanswered.push_back(grant.into_inner());
        }
        while let Some(bytes) = env.journal.release_next(&mut self.grants.answers) {
            self.grants.answering_bytes -= *bytes;
            channel.send_stored(bytes.vouch_for(PoolMessage::Granted.into()));
        }
    }

    fn store(&mut self, env: &mut Env, span: Span, label: Option<Label>) {
        if Reserve::<Label>::can_hold(span)
            && let Some(bytes) = self.working.take(&[span])
        {
            self.reserve.store(
                env,
                span,
                Shelved { bytes: bytes.into_stored(), shelved_unix_ms: env.unix_ms, label },
            );
        }
    }

    fn thaw(&mut self, env: &mut Env, channel: &mut Channel, spans: Vec<Span>) {
        self.reserve.thaw(env, &spans);
        tell_unspent(channel, spans);
    }

    fn forget(&mut self, env: &mut Env, spans: &[Span]) {
        for &span in spans {
            if self.reserve.erase(env, span).is_none() && !self.grants.spans.remove(&span) {
                self.working.take(&[span]);
            }
        }
    }

    fn give_up(&mut self, env: &mut Env, channel: &mut Channel, spans: Vec<Span>) {
        if let bytes @ 1.. = bytes_in(&spans) {
            self.given_up = (self.lately_discarded(env.now) + bytes, env.now);
        }
        self.discard(env, channel, spans);
    }

    pub fn lately_discarded(&self, now: Micros) -> u64 {
        let (bytes, at) = self.given_up;
        if now < at + DISCARD_SHOWN_FOR { bytes } else { 0 }
    }

    pub fn discard(&mut self, env: &mut Env, channel: &mut Channel, spans: Vec<Span>) {
        if !spans.is_empty() {
            self.forget(env, &spans);
            channel.send(Message::Pool(PoolMessage::Discard(spans)));
        }
    }
}

fn bytes_in(spans: &[Span]) -> u64 {
    spans.iter().map(|span| u64::from(span.len)).sum()
}

fn tell_unspent(channel: &mut Channel, spans: Vec<Span>) {
    if !spans.is_empty() {
        channel.send(Message::Pool(PoolMessage::Unspent(spans)));
    }
}
