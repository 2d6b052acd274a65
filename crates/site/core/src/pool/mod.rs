//! The key that two nodes share, on a link or in a stock: a working pool in memory, backed by a
//! reserve on disk.
//!
//! Only the working pool is ever used, and a crash empties it. Key leaves the reserve by a grant,
//! which completes once both ends have durably erased it and the leader's witnesses have noted
//! that. So whatever a vouched-for disk holds has never been used.

mod working;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use working::WorkingPool;

use crate::Secret;
use crate::channel::Channel;
use crate::env::Env;
use crate::journal::{Pending, Record};
use crate::wire::{BlockId, Message, PoolMessage, Span};

/// A pool must be able to rise above the floors that lower classes have to leave.
const LEAST_AGE_S: u64 = 15;

/// One piece of the reserve, with what its leader needs to know to use it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Shelved<Label> {
    bytes: Secret,
    shelved_unix_ms: u64,
    label: Option<Label>,
}

type Grant<Label> = Vec<(Span, Shelved<Label>)>;

pub(crate) struct Pool<Label> {
    pub working: WorkingPool,
    reserve: BTreeMap<Span, Shelved<Label>>,
    reserve_bytes: u64,
    /// This session has compared reserves with the peer.
    has_compared: bool,
    /// At the leader: grants that wait for its own erasure, and then for the follower's.
    erasing: VecDeque<Pending<Grant<Label>>>,
    unanswered: VecDeque<Grant<Label>>,
    /// The spans of both.
    granting: BTreeSet<Span>,
    /// At the follower: the answers to grants.
    answers: VecDeque<Pending<PoolMessage>>,
}

impl<Label: Serialize> Pool<Label> {
    pub fn new() -> Self {
        Self {
            working: WorkingPool::default(),
            reserve: BTreeMap::new(),
            reserve_bytes: 0,
            has_compared: false,
            erasing: VecDeque::new(),
            unanswered: VecDeque::new(),
            granting: BTreeSet::new(),
            answers: VecDeque::new(),
        }
    }

    /// Returns `None` if the piece is not as long as its name says.
    pub fn load(&mut self, span: Span, piece: Shelved<Label>) -> Option<()> {
        (piece.bytes.len() == span.len as usize && span.end() < u32::MAX).then(|| {
            self.reserve_bytes += u64::from(span.len);
            self.reserve.insert(span, piece);
        })
    }

    pub fn reserve_bytes(&self) -> u64 {
        self.reserve_bytes
    }

    /// The working pool, with the grants that are on their way to it.
    pub fn memory_bytes(&self) -> u64 {
        self.working.bytes() + self.granting_bytes()
    }

    pub fn granting_bytes(&self) -> u64 {
        self.granting.iter().map(|span| u64::from(span.len)).sum()
    }

    /// Whether any byte of this block is here.
    pub fn holds(&self, block: BlockId) -> bool {
        let spans = Span { block, offset: 0, len: 0 }..=Span { block, offset: u32::MAX, len: 0 };
        self.working.holds(block)
            || self.reserve.range(spans.clone()).next().is_some()
            || self.granting.range(spans).next().is_some()
    }

    pub fn has_compared(&self) -> bool {
        self.has_compared
    }

    pub fn is_waiting(&self) -> bool {
        !self.granting.is_empty() || !self.answers.is_empty()
    }

    pub fn open_session(&mut self, channel: &mut Channel) {
        let (reserve, reserve_bytes) = (std::mem::take(&mut self.reserve), self.reserve_bytes);
        *self = Self { reserve, reserve_bytes, ..Self::new() };
        channel.send(Message::Pool(PoolMessage::Holdings(self.reserve.keys().copied().collect())));
    }

    /// Leader only: moves unused key from the working pool to the reserve at both ends.
    pub fn shelve(&mut self, env: &mut Env, channel: &mut Channel, span: Span, label: Label) {
        self.store(env, channel, span, Some(label));
        channel.send(Message::Pool(PoolMessage::Shelve(span)));
    }

    /// Leader only: starts to grant at least `bytes` of the oldest key, or all that there is.
    pub fn grant(&mut self, env: &mut Env, channel: &Channel, bytes: u64) {
        if !self.has_compared || !env.may_grant || self.reserve.is_empty() {
            return;
        }
        let spans = self.oldest(bytes);
        self.granting.extend(&spans);
        let grant =
            spans.into_iter().filter_map(|span| Some((span, self.erase(env, channel, span)?))).collect();
        self.erasing.push_back(env.journal.once_witnessed(grant));
    }

    /// Leader only: discards the oldest key until the reserve holds at most `bytes`.
    pub fn trim(&mut self, env: &mut Env, channel: &mut Channel, bytes: u64) {
        if self.reserve_bytes > bytes {
            self.discard(env, channel, self.oldest(self.reserve_bytes - bytes));
        }
    }

    /// Discards key past the age limit. A follower does so only while it has no session, since a
    /// grant could otherwise cross the discard.
    pub fn expire(&mut self, env: &mut Env, channel: &mut Channel) {
        if channel.leads || !channel.is_open() {
            let age_s = env.config.limits.reserve_age_s.max(LEAST_AGE_S);
            let oldest_allowed = env.unix_ms.saturating_sub(age_s.saturating_mul(1000));
            let expired = self.reserve.iter().filter(|(_, piece)| piece.shelved_unix_ms < oldest_allowed);
            self.discard(env, channel, expired.map(|(span, _)| *span).collect());
        }
    }

    /// Returns the pieces of a grant that has just completed, which the leader may now use.
    pub fn on_message(
        &mut self,
        env: &mut Env,
        channel: &Channel,
        message: PoolMessage,
    ) -> Vec<(Span, Label)> {
        match message {
            PoolMessage::Holdings(spans) => {
                let theirs = BTreeSet::from_iter(spans);
                let ours_alone: Vec<_> =
                    self.reserve.keys().filter(|span| !theirs.contains(span)).copied().collect();
                self.forget(env, channel, &ours_alone);
                self.has_compared = true;
            }
            PoolMessage::Shelve(span) => self.store(env, channel, span, None),
            PoolMessage::Grant(spans) => {
                for span in spans {
                    if let Some(piece) = self.erase(env, channel, span) {
                        self.working.insert(span, piece.bytes);
                    }
                }
                self.answers.push_back(env.journal.once_durable(PoolMessage::Granted));
            }
            PoolMessage::Granted => {
                let grant = self.unanswered.pop_front().into_iter().flatten();
                let complete = |(span, piece): (Span, Shelved<Label>)| {
                    self.granting.remove(&span);
                    self.working.insert(span, piece.bytes);
                    Some((span, piece.label?))
                };
                return grant.filter_map(complete).collect();
            }
            PoolMessage::Discard(spans) => self.forget(env, channel, &spans),
        }
        Vec::new()
    }

    /// Sends what was waiting for the disk or the witnesses.
    pub fn advance(&mut self, env: &Env, channel: &mut Channel) {
        while let Some(grant) = env.journal.release_next(&mut self.erasing) {
            channel.send(Message::Pool(PoolMessage::Grant(grant.iter().map(|(span, _)| *span).collect())));
            self.unanswered.push_back(grant);
        }
        while let Some(answer) = env.journal.release_next(&mut self.answers) {
            channel.send(Message::Pool(answer));
        }
    }

    fn oldest(&self, bytes: u64) -> Vec<Span> {
        let mut by_age: Vec<_> =
            self.reserve.iter().map(|(span, piece)| (piece.shelved_unix_ms, *span)).collect();
        by_age.sort_unstable();
        let mut total = 0;
        let still_short = |span: &Span| {
            let short = total < bytes;
            total += u64::from(span.len);
            short
        };
        by_age.into_iter().map(|(_, span)| span).take_while(still_short).collect()
    }

    fn store(&mut self, env: &mut Env, channel: &Channel, span: Span, label: Option<Label>) {
        if let Some(bytes) = self.working.take(&[span]) {
            let piece = Shelved { bytes: bytes.into_stored(), shelved_unix_ms: env.unix_ms, label };
            env.journal.put(Record::Reserve(channel.id, span), &piece);
            self.load(span, piece);
        }
    }

    fn erase(&mut self, env: &mut Env, channel: &Channel, span: Span) -> Option<Shelved<Label>> {
        let piece = self.reserve.remove(&span)?;
        self.reserve_bytes -= u64::from(span.len);
        env.journal.delete(Record::Reserve(channel.id, span));
        Some(piece)
    }

    fn forget(&mut self, env: &mut Env, channel: &Channel, spans: &[Span]) {
        for &span in spans {
            if self.erase(env, channel, span).is_none() {
                self.working.take(&[span]);
            }
        }
    }

    fn discard(&mut self, env: &mut Env, channel: &mut Channel, spans: Vec<Span>) {
        if !spans.is_empty() {
            self.forget(env, channel, &spans);
            channel.send(Message::Pool(PoolMessage::Discard(spans)));
        }
    }
}
