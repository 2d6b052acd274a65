//! The key on disk, and which of it is frozen.
//!
//! A disk may be a restored copy, so every piece that is read from one starts frozen. It thaws only
//! on the word of something that was not rolled back with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Secret;
use crate::env::Env;
use crate::journal::{self, Record};
use crate::planted::{self, Bug};
use crate::wire::{BlockId, ChannelId, Span};

/// Of one shelf. A session opens by listing both in one message.
const MAX_PIECES: usize = 1 << 17;

/// One piece of the reserve, with what its leader needs to know to use it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Shelved<Label, Bytes = Secret> {
    pub(super) bytes: Bytes,
    pub(super) shelved_unix_ms: u64,
    pub(super) label: Option<Label>,
}

/// Reads only how many bytes there are.
struct Length(usize);

impl<'de> Deserialize<'de> for Length {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| Self(bytes.len()))
    }
}

pub(super) enum Piece<Label> {
    New(Shelved<Label>),
    /// Copying all these out of their records would hold up a takeover by a millisecond a megabyte.
    Loaded {
        shelved_unix_ms: u64,
        record: Arc<Secret>,
    },
}

impl<Label: DeserializeOwned> Piece<Label> {
    pub fn has_label(&self, is_it: impl Fn(&Label) -> bool) -> bool {
        match self {
            Self::New(piece) => piece.label.as_ref().is_some_and(is_it),
            Self::Loaded { record, .. } => journal::decode::<Shelved<Label, Length>>(record.expose())
                .is_some_and(|piece| piece.label.as_ref().is_some_and(is_it)),
        }
    }
}

impl<Label> Piece<Label> {
    pub fn shelved_unix_ms(&self) -> u64 {
        match self {
            Self::New(Shelved { shelved_unix_ms, .. }) | Self::Loaded { shelved_unix_ms, .. } => {
                *shelved_unix_ms
            }
        }
    }
}

/// Pieces, and the sum of their lengths.
pub(super) struct Shelf<Label> {
    pieces: BTreeMap<Span, Piece<Label>>,
    pub bytes: u64,
}

impl<Label> Shelf<Label> {
    fn new() -> Self {
        Self { pieces: BTreeMap::new(), bytes: 0 }
    }

    pub fn spans(&self) -> Vec<Span> {
        self.pieces.keys().copied().collect()
    }

    /// The oldest pieces that add up to at least `bytes`, or all that there are.
    pub fn oldest(&self, bytes: u64) -> Vec<Span> {
        self.oldest_covering(bytes, 0)
    }

    /// The oldest pieces, without which it would hold at most `bytes`, and could be listed.
    pub fn excess(&self, bytes: u64) -> Vec<Span> {
        match (self.bytes.saturating_sub(bytes), self.pieces.len().saturating_sub(MAX_PIECES)) {
            (0, 0) => Vec::new(),
            (bytes, pieces) => self.oldest_covering(bytes, pieces),
        }
    }

    fn oldest_covering(&self, bytes: u64, pieces: usize) -> Vec<Span> {
        let mut by_age: Vec<_> =
            self.pieces.iter().map(|(span, piece)| (piece.shelved_unix_ms(), *span)).collect();
        by_age.sort_unstable();
        let (mut total, mut count) = (0, 0);
        let still_short = |span: &Span| {
            let short = total < bytes || count < pieces;
            (total, count) = (total + u64::from(span.len), count + 1);
            short
        };
        by_age.into_iter().map(|(_, span)| span).take_while(still_short).collect()
    }

    fn insert(&mut self, span: Span, piece: Piece<Label>) {
        if self.pieces.insert(span, piece).is_none() {
            self.bytes += u64::from(span.len);
        }
    }

    fn remove(&mut self, span: Span) -> Option<Piece<Label>> {
        self.pieces.remove(&span).inspect(|_| self.bytes -= u64::from(span.len))
    }
}

pub(super) struct Reserve<Label> {
    channel: ChannelId,
    pub usable: Shelf<Label>,
    pub frozen: Shelf<Label>,
    /// The pieces that an earlier run left frozen. Its witnesses never knew whether those were spent.
    left_frozen: BTreeSet<Span>,
    /// The disk has a list of frozen pieces, which must be kept up to date.
    is_listed: bool,
}

impl<Label: Serialize + DeserializeOwned> Reserve<Label> {
    pub fn new(channel: ChannelId) -> Self {
        Self {
            channel,
            usable: Shelf::new(),
            frozen: Shelf::new(),
            left_frozen: BTreeSet::new(),
            is_listed: false,
        }
    }

    /// Returns `None` if the piece is damaged, or not as long as its name says.
    pub fn load(&mut self, span: Span, record: Arc<Secret>) -> Option<()> {
        let Shelved::<Label, _> { bytes: Length(len), shelved_unix_ms, .. } =
            journal::decode(record.expose())?;
        (len == span.len as usize && (len == 0 || Self::can_hold(span)))
            .then(|| self.frozen.insert(span, Piece::Loaded { shelved_unix_ms, record }))
    }

    /// Nothing else is stored, since a peer chooses the span and a record that cannot be loaded stops the node.
    pub fn can_hold(span: Span) -> bool {
        span.len > 0 && span.end() < u32::MAX
    }

    pub fn load_list(&mut self, frozen: BTreeSet<Span>) {
        (self.left_frozen, self.is_listed) = (frozen, true);
    }

    pub fn pieces(&self) -> impl Iterator<Item = (&Span, &Piece<Label>)> {
        self.usable.pieces.iter().chain(&self.frozen.pieces)
    }

    pub fn holds(&self, block: BlockId) -> bool {
        let holds = |shelf: &Shelf<Label>| shelf.pieces.range(Span::all_of(block)).next().is_some();
        holds(&self.usable) || holds(&self.frozen)
    }

    pub fn store(&mut self, env: &mut Env, span: Span, piece: Shelved<Label>) {
        env.journal.put(Record::Reserve(self.channel, span), &piece);
        self.usable.insert(span, Piece::New(piece));
    }

    pub fn erase(&mut self, env: &mut Env, span: Span) -> Option<Shelved<Label>> {
        let piece = self.usable.remove(span).or_else(|| self.frozen.remove(span))?;
        env.journal.delete(Record::Reserve(self.channel, span));
        if self.is_listed && self.frozen.pieces.is_empty() {
            self.list_frozen(env);
        }
        Some(match piece {
            Piece::New(piece) => piece,
            Piece::Loaded { record, .. } => {
                journal::decode(record.expose()).expect("it was read when it was loaded")
            }
        })
    }

    /// The frozen pieces that the last run knew to be unspent.
    pub fn frozen_since_start(&self) -> Vec<Span> {
        let is_left_frozen =
            |span: &Span| self.left_frozen.contains(span) && !planted::has(Bug::ForgetFrozen);
        self.frozen.pieces.keys().copied().filter(|span| !is_left_frozen(span)).collect()
    }

    pub fn thaw(&mut self, env: &mut Env, spans: &[Span]) {
        let before = self.frozen.bytes;
        for &span in spans {
            if let Some(piece) = self.frozen.remove(span) {
                self.usable.insert(span, piece);
            }
        }
        if self.is_listed && self.frozen.bytes < before {
            self.list_frozen(env);
        }
    }

    /// Keeps what is frozen now from being thawed by the witnesses of a later run.
    pub fn list_frozen(&mut self, env: &mut Env) {
        let was_listed = std::mem::replace(&mut self.is_listed, !self.frozen.pieces.is_empty());
        if self.is_listed {
            env.journal.put(Record::Frozen(self.channel), &self.frozen.spans());
        } else if was_listed {
            env.journal.delete(Record::Frozen(self.channel));
        }
    }
}
