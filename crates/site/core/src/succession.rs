//! What a run puts in the view that it proposes, and what a chosen view says of a disk. There is no I/O here.

use serde::{Deserialize, Serialize};

use crate::masks::Epoch;
use crate::planted::{self, Bug};
use crate::pool::Ruling;
use crate::view::register::{Member, Memos, Recorders, View, Witness};
use crate::wire::{Incarnation, Position, RunId};
use crate::{MachineId, NodeId, Recovery, serials};

/// An active run's first number rises with its serials, which the clock keeps rising even if every disk goes back.
const SERIALS_PER_NUMBER: u64 = 1 << 17;

/// Where a disk stands in its node's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub position: Position,
    /// That of the view in which it got there.
    pub lineage: u64,
    /// It has commits beyond its position, so another disk at the same one may differ.
    pub has_more: bool,
}

/// Why a run proposes a view.
#[derive(Clone, Copy)]
pub(crate) enum Aim {
    /// To begin to lead, from this disk. It is `in_doubt` if nothing shows that no other machine has gone on from it.
    Lead { disk: Place, in_doubt: bool },
    /// To go on leading, once every member has reached `base`. It may want serials from a `floor` up.
    Renew { base: Position, floor: Option<u64> },
}

/// Where the node's facts are to be kept, besides its own machines.
#[derive(Clone, Copy, Default)]
pub(crate) struct Keeping {
    pub recorder: Option<Member>,
    /// The active run's. It sends the last recorder nothing from a later one.
    pub position: Position,
    /// The second member has stored every fact.
    pub is_whole: bool,
    pub guard: Option<u64>,
    pub lacks_mask: bool,
    /// No other node has a tie between a token and a live key that the members lack.
    pub has_outlived_memos: bool,
    /// The least that the view is to have.
    pub mask_epoch: Epoch,
    pub heir: Option<Member>,
}

pub(crate) struct Draft {
    pub aim: Aim,
    pub nonce: u64,
    pub active: Member,
    pub standby: Option<Member>,
    pub keeping: Keeping,
    pub machines: Vec<MachineId>,
    pub witnesses: Vec<Witness>,
    pub begins_lineage: bool,
    pub unix_ms: u64,
}

impl Witness {
    pub(crate) fn unnamed(node: NodeId) -> Self {
        Self { machine: node.into(), run: None }
    }
}

impl Recovery {
    pub(crate) fn is_plausible(&self) -> bool {
        /// More than any view has.
        const MOST_MACHINES: usize = 64;
        serials::leaves_room(self.ceiling) && self.recorders.len() + self.witnesses.len() <= MOST_MACHINES
    }
}

/// What is known of the disk that is to lead. Only a member's run knows that it has every commit.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Disk {
    Whole,
    Unknown,
    Behind,
}

impl Recorders {
    fn successors(&self, keeping: Keeping, disk: Disk, witnesses: &[Witness]) -> Self {
        let Keeping { recorder, position, is_whole, .. } = keeping;
        let is_running = |it: Member| witnesses.contains(&Witness { machine: it.machine, run: Some(it.run) });
        let may_have_forgotten = !self.former.is_empty() || self.member.is_some_and(|it| !is_running(it));
        let is_disk_behind = disk == Disk::Behind;
        let memos = match self.memos {
            _ if keeping.has_outlived_memos => Memos::Ended,
            Memos::Ended if keeping.lacks_mask && is_disk_behind => Memos::Needed,
            Memos::Ended if keeping.lacks_mask => Memos::Spare,
            Memos::Spare if is_disk_behind => Memos::Needed,
            Memos::EndedWithKeepersNeeded if keeping.lacks_mask => Memos::Needed,
            Memos::Ended if disk != Disk::Whole && may_have_forgotten => Memos::EndedWithKeepersNeeded,
            same => same,
        };
        let former = self.former.iter().copied().chain(self.member.map(|it| (it.machine, position)));
        let is_needed =
            |(it, _): &(MachineId, Position)| !is_whole && Some(*it) != recorder.map(|it| it.machine);
        Self { member: recorder, former: former.filter(is_needed).collect(), guard: keeping.guard, memos }
    }
}

impl View {
    pub(crate) fn successor(&self, draft: Draft) -> Self {
        let (mut name, mut base) =
            (Incarnation { number: self.name.number + 1, nonce: draft.nonce }, self.base);
        let serials = match draft.aim {
            Aim::Renew { base: reached, floor } => {
                base = base.max(reached);
                floor.map_or(self.serials.clone(), |floor| serials::lease_from(floor, self.serials.end))
            }
            Aim::Lead { disk, in_doubt } => {
                let is_vouched = !draft.begins_lineage && disk.lineage == self.lineage;
                let floor = serials::clock_floor(draft.unix_ms, is_vouched).max(self.serials.end);
                let serials = serials::lease_from(floor, self.serials.end);
                let above_disk = disk.position.incarnation.number.saturating_add(1);
                name.number = name.number.max(above_disk).max(serials.end / SERIALS_PER_NUMBER);
                let was_left_out =
                    self.active.is_some() && self.members().all(|it| it.machine != draft.active.machine);
                // No disk is at a base of the new view until a commit has applied its ruling, so that outlasts a restart.
                base = match in_doubt && disk.position >= base {
                    true if was_left_out => {
                        Position { incarnation: Incarnation { nonce: 0, ..name }, commits: 1 }
                    }
                    true if !is_vouched => Position { incarnation: name, commits: 0 },
                    _ => base.max(disk.position),
                };
                serials
            }
        };
        assert!(base >= self.base, "invariant 4: a base never falls");
        assert!(serials.end >= self.serials.end, "invariant 6: serials never fall");
        let recorders = match draft.aim {
            Aim::Renew { .. } => self.recorders.successors(draft.keeping, Disk::Whole, &draft.witnesses),
            Aim::Lead { disk, .. } => {
                let position = Position { incarnation: Incarnation { nonce: 0, ..name }, commits: 0 };
                let keeping = Keeping { position, is_whole: false, ..draft.keeping };
                let disk = match disk.position < self.base {
                    true => Disk::Behind,
                    false if self.members().any(|it| it == draft.active) => Disk::Whole,
                    false => Disk::Unknown,
                };
                self.recorders.successors(keeping, disk, &draft.witnesses)
            }
        };
        let (mask_epoch, heir) = (self.mask_epoch.max(draft.keeping.mask_epoch), draft.keeping.heir);
        let Draft { active, standby, machines, witnesses, .. } = draft;
        let (active, standbys) = (Some(active), Vec::from_iter(standby));
        let (lineage, recovery) = (self.lineage, self.recovery.clone());
        Self {
            name,
            lineage,
            active,
            standbys,
            machines,
            witnesses,
            base,
            serials,
            mask_epoch,
            recorders,
            recovery,
            heir,
        }
    }

    /// Whether it guards any application that no recovery has moved.
    pub(crate) fn may_be_recovered(&self) -> bool {
        self.recorders.guard > self.recovery.as_ref().map(|recovery| recovery.up_to)
    }

    /// The successor that a recorder proposes. It has the same members, so the same machines may succeed it.
    pub(crate) fn recovered(&self, node: NodeId, nonce: u64) -> Self {
        let mut former = self.recorders.former.clone();
        former.sort_by_key(|(_, until)| *until);
        let recovery = Recovery {
            node,
            up_to: self.recorders.guard.unwrap_or_default(),
            ceiling: self.serials.end,
            recorders: former
                .into_iter()
                .map(|(it, _)| it)
                .chain(self.recorders.member.map(|it| it.machine))
                .collect(),
            witnesses: self.witnesses.iter().map(|it| it.machine).collect(),
            view: self.name,
        };
        Self {
            name: Incarnation { number: self.name.number + 1, nonce },
            recovery: Some(recovery.into()),
            ..self.clone()
        }
    }

    /// Whether either machine may succeed it without the other. Its recorder fences that, and its wide quorums need neither.
    pub(crate) fn needs_one_machine(&self) -> bool {
        self.recorders.guard.and(self.recorders.member).is_some() && self.witnesses.len() >= 3
    }

    /// Whether a wide quorum must have both machines, since each could otherwise get one.
    pub(crate) fn goes_wide_with_both(&self) -> bool {
        !self.standbys.is_empty() && !self.needs_one_machine()
            || self.heir.is_some() && self.witnesses.len() < 3
    }

    /// What becomes of the reserves on the disk from which its active run starts.
    pub(crate) fn ruling(&self, disk: Place) -> Ruling {
        if disk.position >= self.base {
            let is_vouched = disk.lineage == self.lineage || planted::has(Bug::OneLineage);
            if is_vouched { Ruling::Vouched } else { Ruling::Unvouched }
        } else if self.base.commits == 0 {
            Ruling::Abandoned
        } else {
            Ruling::RolledBack
        }
    }

    pub(crate) fn names_witness(&self, machine: MachineId, run: RunId) -> bool {
        self.witnesses.contains(&Witness { machine, run: Some(run) })
    }

    pub(crate) fn witness_nodes(&self) -> Vec<NodeId> {
        self.witnesses.iter().map(|witness| witness.machine.node).collect()
    }

    /// Whether it is a view of this node, and leaves room for successors. Only a damaged or false one is not.
    pub(crate) fn is_plausible(&self, node: NodeId) -> bool {
        self.machines.iter().all(|it| it.node == node)
            && self.recorders.machines().all(|it| it.node != node)
            && self.recovery.as_ref().is_none_or(|it| it.node == node && it.is_plausible())
            && self.name.number < 1 << 62
            && self.base.incarnation.number <= self.name.number
            && serials::leaves_room(self.serials.end)
    }
}
