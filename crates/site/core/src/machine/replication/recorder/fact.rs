//! One fact as its recorder keeps it. A busy node has millions, so each is one allocation.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::sync::Arc;

use crate::wire::Position;

/// What the facts of one entry share.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    /// The active run's, when it sent the value.
    pub position: Position,
    /// The last in which it was sent.
    pub session: Option<u64>,
}

/// Facts are ordered and found by their names.
pub(super) struct Fact {
    pub origin: Arc<Origin>,
    /// The name's length, the name and the value.
    bytes: Box<[u8]>,
}

impl Fact {
    pub fn new(origin: Arc<Origin>, name: &[u8], value: &[u8]) -> Self {
        let length = u32::try_from(name.len()).expect("no message or record is so long").to_le_bytes();
        Self { origin, bytes: [&length, name, value].concat().into() }
    }

    pub fn name(&self) -> &[u8] {
        self.parts().0
    }

    pub fn value(&self) -> &[u8] {
        self.parts().1
    }

    fn parts(&self) -> (&[u8], &[u8]) {
        let (length, rest) = self.bytes.split_first_chunk().expect("it begins with a length");
        rest.split_at(u32::from_le_bytes(*length) as usize)
    }
}

impl Borrow<[u8]> for Fact {
    fn borrow(&self) -> &[u8] {
        self.name()
    }
}

impl Ord for Fact {
    fn cmp(&self, other: &Self) -> Ordering {
        self.name().cmp(other.name())
    }
}

impl PartialOrd for Fact {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Fact {
    fn eq(&self, other: &Self) -> bool {
        self.name() == other.name()
    }
}

impl Eq for Fact {}
