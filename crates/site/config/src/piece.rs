//! Editions and their files travel in pieces. An operator signs each one's digest, so it can come from anywhere.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::text::sha256_hex;

pub const PIECE_BYTES: usize = 1 << 20;
/// An edition from before there were pieces is one, and so is each of its files.
pub const WHOLE_BYTES: usize = 64 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub sha256: String,
    /// At most.
    pub bytes: usize,
}

/// A piece as it has arrived.
#[derive(Clone, Deserialize)]
#[serde(from = "String")]
pub struct PieceText {
    pub(super) sha256: String,
    pub text: Arc<str>,
}

impl From<String> for PieceText {
    fn from(text: String) -> Self {
        Self { sha256: sha256_hex(&text), text: text.into() }
    }
}

impl PieceText {
    pub fn is(&self, piece: &Piece) -> bool {
        self.sha256 == piece.sha256
    }
}

impl Piece {
    pub fn all_of(mut text: &str) -> Vec<Self> {
        let mut pieces = Vec::new();
        while pieces.is_empty() || !text.is_empty() {
            let (piece, rest) = text.split_at(text.floor_char_boundary(PIECE_BYTES));
            pieces.push(Self { sha256: sha256_hex(piece), bytes: piece.len() });
            text = rest;
        }
        pieces
    }

    /// Where the one with this digest starts, and its size.
    pub fn locate(pieces: &[Self], sha256: &str) -> Option<(usize, usize)> {
        let place = pieces.iter().position(|piece| piece.sha256 == sha256)?;
        let start =
            pieces[..place].iter().try_fold(0, |start: usize, piece| start.checked_add(piece.bytes))?;
        Some((start, pieces[place].bytes))
    }

    pub fn cut<'a>(text: &'a str, pieces: &[Self], sha256: &str) -> Option<&'a str> {
        let (start, bytes) = Self::locate(pieces, sha256)?;
        text.get(start..start.saturating_add(bytes).min(text.len()))
    }
}
