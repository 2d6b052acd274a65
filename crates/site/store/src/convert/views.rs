//! Turns stamps, rosters and positions into a view that no run leads.
//!
//! It names no run, so its successor takes a wide quorum, and the reserves wait for an operator's thaw. Each machine
//! converts its own note, and a later stamp gives a later name. So a witness that knows of a later disk still shows
//! this one to be old.

use keybraid_core::view::register::Memos;
use keybraid_core::{MachineId, NodeId, RecordKey, Secret};
use serde::de::DeserializeOwned;

use super::{Changes, read, record};

pub const OWN_NOTE: u8 = 0;
pub const NOTE: u8 = 1;
pub const POSITION: u8 = 9;

/// A count of commits now has the stamp's count above this bit, so that disks and stamps can both be compared by it.
const STAMP_SHIFT: u32 = 36;
/// The leases of those formats.
const LEASE: u64 = 1 << 31;

/// A number and a nonce, and a count of commits.
type Position = ((u64, u64), u64);
/// A term, the list in force, and former lists.
type Roster = Option<(u64, Vec<NodeId>, Vec<Vec<NodeId>>)>;

#[derive(Clone, Copy, Default, serde::Deserialize)]
struct Note {
    stamp_count: u64,
    _stamp_nonce: u64,
    serial_ceiling: u64,
    _lineage: u64,
    incarnation: u64,
}

impl Note {
    fn commits(self) -> u64 {
        self.stamp_count.min((1 << (63 - STAMP_SHIFT)) - 1) << STAMP_SHIFT
    }
}

/// What a disk says of its own node.
#[derive(Default)]
pub struct Standing {
    /// With whether the disk may be behind its partner's.
    own: Option<(Note, Roster, bool)>,
    /// With whether the node may have had two machines there. Format 4 has one only if it ever did.
    position: Option<(Position, bool)>,
}

impl Standing {
    pub fn add_own_note(&mut self, value: &[u8]) -> Option<()> {
        let (note, roster, _, may_be_behind): (_, _, Option<u64>, _) = read_padded(value)?;
        self.own = Some((note, roster, may_be_behind));
        Some(())
    }

    pub fn add_position(&mut self, value: &[u8]) -> Option<()> {
        let (position, _, was_paired): (_, Option<Vec<NodeId>>, Option<bool>) = read_padded(value)?;
        self.position = Some((position, was_paired != Some(false)));
        Some(())
    }

    pub fn changes(self, node: NodeId) -> Changes {
        if self.own.is_none() && self.position.is_none() {
            return Changes::new();
        }
        let (mut note, roster, may_be_behind) = self.own.unwrap_or_default();
        let (((number, nonce), commits), was_paired) = self.position.unwrap_or_default();
        note.incarnation = note.incarnation.max(number);
        let position: Position = ((note.incarnation, nonce), note.commits() + commits % (1 << STAMP_SHIFT));
        // A base that is above the disk, and has no commits, discards its reserves.
        note.incarnation += u64::from(may_be_behind);
        let base = ((if may_be_behind { note.incarnation } else { 0 }, 0), 0);
        let first = MachineId::first(node);
        let machines = if was_paired { vec![first, first.partner()] } else { Vec::new() };
        let (lineage, has_more) = (0u64, !was_paired);
        vec![
            (vec![OWN_NOTE], None),
            first_view(node, (note, roster), machines, base),
            record(POSITION, (position, lineage, has_more)),
        ]
    }
}

pub fn witness_note(node: NodeId, value: &[u8]) -> Option<(RecordKey, Option<Secret>)> {
    let (note, roster): (Note, Roster) = read_padded(value)?;
    Some(first_view(node, (note, roster), Vec::new(), ((note.incarnation, 0), note.commits())))
}

/// The node's settings stand in for `machines` or a roster that is empty.
fn first_view(
    node: NodeId,
    (note, roster): (Note, Roster),
    machines: Vec<MachineId>,
    base: Position,
) -> (RecordKey, Option<Secret>) {
    let name = (note.incarnation, note.stamp_count.saturating_add(note.serial_ceiling / LEASE));
    let list = roster.into_iter().flat_map(|(_, list, _)| list);
    let witnesses = Vec::from_iter(list.map(|witness| (MachineId::first(witness), None::<u64>)));
    let (lineage, active, standbys) = (0u64, None::<()>, Vec::<()>::new());
    let (serials, recorders) =
        ((0u64, note.serial_ceiling), (None::<()>, Vec::<()>::new(), None::<()>, Memos::Spare));
    let view = (name, lineage, active, standbys, machines, witnesses, base, serials, recorders, None::<()>);
    let (promised, accepted) = ((0u64, 0u64), None::<()>);
    record((NOTE, node), (view, promised, accepted))
}

/// An earlier format's record lacks some fields at its end.
fn read_padded<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    read(&[value, &[0; 16]].concat())
}
