//! Finds every break in one or more exports of a node's trail.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use uuid::Uuid;

use super::{Block, Entry, Event, Hash};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The block that starts at this entry does not match its hash.
    Altered {
        first: u64,
    },
    /// These entries are in no export. `end` is exclusive.
    Missing {
        first: u64,
        end: u64,
    },
    /// Two histories have used this entry number.
    Forked {
        first: u64,
    },
    /// The node started again. Entries that it had not yet synced, and so not numbered, are lost.
    Restarted {
        number: u64,
        /// No key went out without an entry, but for any that the trail lists as in doubt.
        lists_doubt: bool,
    },
    /// The node noticed that it had started from an old disk.
    RolledBack {
        number: u64,
    },
    /// An operator put this machine in another's place, whose trail it lacks.
    Replaced {
        number: u64,
    },
    /// The node lost its disk.
    NewTrail {
        trail: Uuid,
    },
    /// Unless it `was_signed`, it may be from release 0.1.0.
    Unsigned {
        was_signed: bool,
    },
    BadSignature {
        cause: String,
    },
    /// The signature holds, but for other lines than these.
    NotAsSigned,
    /// The line with the signature is missing.
    CutShort,
}

impl Finding {
    /// Whether something that was once on the disk is gone or changed.
    pub fn is_break(&self) -> bool {
        !matches!(self, Self::Restarted { .. } | Self::Replaced { .. })
    }

    /// Whether the lines may say something that the node did not. Other breaks only leave gaps.
    pub fn is_forgery(&self) -> bool {
        use Finding::*;
        matches!(self, Altered { .. } | Unsigned { .. } | BadSignature { .. } | NotAsSigned | CutShort)
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Altered { first } => write!(f, "the block at entry {first} was altered or damaged"),
            Self::Missing { first, end } => write!(f, "entries {first} to {} are missing", end - 1),
            Self::Forked { first } => {
                write!(
                    f,
                    "the history changes at entry {first}: the disk was rolled back or the trail rewritten"
                )
            }
            Self::Restarted { number, lists_doubt: true } => {
                write!(f, "entry {number} records a restart after a crash")
            }
            Self::Restarted { number, lists_doubt: false } => {
                write!(f, "entry {number} records a restart: the last half second before it may be missing")
            }
            Self::RolledBack { number } => {
                write!(
                    f,
                    "entry {number} records a start from an old disk: entries before that start were lost"
                )
            }
            Self::Replaced { number } => {
                write!(
                    f,
                    "entry {number} records that an operator replaced the machine, whose trail ended with it"
                )
            }
            Self::Unsigned { was_signed: true } => f.write_str("the signature has been removed"),
            Self::Unsigned { was_signed: false } => {
                f.write_str("it is not signed; if release 0.1.0 made it, give --allow-unsigned")
            }
            Self::BadSignature { cause } => write!(f, "the signature is not good: {cause}"),
            Self::NotAsSigned => f.write_str("lines were removed, added or rewritten after the node signed"),
            Self::CutShort => f.write_str("the export was cut short: it ends before its signature"),
            Self::NewTrail { trail } => {
                write!(
                    f,
                    "trail {trail} begins: the node lost its disk, and the end of the last trail with it"
                )
            }
        }
    }
}

/// Takes the blocks of successive exports, oldest export first. Exports may overlap.
#[derive(Default)]
pub struct Verifier {
    trail: Option<Uuid>,
    /// The current history: each block's end and hash, by its first entry.
    blocks: BTreeMap<u64, (u64, Hash)>,
    /// The last entry that says whether a run is witnessed, and whether it denies that.
    last_word: Option<(u64, bool)>,
    /// When each old disk so far was found, since its entry may be stored again.
    rollbacks: BTreeSet<u64>,
}

impl Verifier {
    pub fn check(&mut self, block: &Block) -> Vec<Finding> {
        let mut findings = Vec::new();
        let Block { trail, first, .. } = *block;
        if !block.is_intact() {
            findings.push(Finding::Altered { first });
        }
        if self.trail.replace(trail).is_some_and(|last| last != trail) {
            findings.push(Finding::NewTrail { trail });
            (self.blocks, self.last_word) = Default::default();
            if first > 0 {
                findings.push(Finding::Missing { first: 0, end: first });
            }
        }
        if self.blocks.get(&first) == Some(&(block.end(), block.hash)) {
            return findings;
        }
        let clashes = self.blocks.range(..block.end()).next_back().is_some_and(|(_, (end, _))| *end > first);
        let before = self.blocks.range(..first).next_back().map(|(_, block)| *block);
        if clashes || before.is_some_and(|(end, hash)| end == first && hash != block.previous) {
            findings.push(Finding::Forked { first });
            self.blocks.retain(|_, (end, _)| *end <= first);
        } else if let Some((end, _)) = before.filter(|(end, _)| *end < first) {
            findings.push(Finding::Missing { first: end, end: first });
        } else if let Some((&later, _)) =
            self.blocks.range(first..).next().filter(|(at, _)| **at > block.end())
        {
            findings.push(Finding::Missing { first: block.end(), end: later });
        }
        self.blocks.insert(first, (block.end(), block.hash));
        let words = (first..block.end()).zip(&block.entries).filter_map(|(number, entry)| match entry {
            Entry::Event(Event { kind, .. }) if kind == Event::UNWITNESSED => Some((number, true)),
            // Each run says so afresh before it is read.
            Entry::Event(Event { kind, .. }) if kind == Event::WITNESSED || kind == Event::STARTED => {
                Some((number, false))
            }
            _ => None,
        });
        self.last_word = self.last_word.max(words.last());
        let is_start = |entry: &Entry| matches!(entry, Entry::Event(event) if event.kind == Event::STARTED);
        let lists_doubt = |number| block.entries.get((number - first) as usize + 1).is_some_and(is_start);
        findings.extend((first..block.end()).zip(&block.entries).filter_map(|(number, entry)| match entry {
            Entry::Restarted { .. } => Some(Finding::Restarted { number, lists_doubt: lists_doubt(number) }),
            Entry::RolledBack { unix_ms } => {
                self.rollbacks.insert(*unix_ms);
                Some(Finding::RolledBack { number })
            }
            Entry::Event(event) if event.kind == Event::REPLACED => Some(Finding::Replaced { number }),
            _ if matches!(entry.original(), Some(Entry::RolledBack { .. })) => {
                self.rollbacks.insert(entry.unix_ms()).then_some(Finding::RolledBack { number })
            }
            Entry::Key(_) | Entry::Event(_) | Entry::Created { .. } => None,
        }));
        findings
    }

    /// The entry which says that no witnesses have checked the trail since its machine started, unless they have by its end.
    pub fn unwitnessed(&self) -> Option<u64> {
        self.last_word.and_then(|(number, is_denied)| is_denied.then_some(number))
    }

    /// The entry numbers that the latest trail spans, and its last hash.
    pub fn span(&self) -> Option<(std::ops::Range<u64>, Hash)> {
        let (&first, _) = self.blocks.first_key_value()?;
        let (_, &(end, hash)) = self.blocks.last_key_value()?;
        Some((first..end, hash))
    }
}
