//! Finds out whether this node's disk is current, and keeps its witnesses told.
//!
//! The disk carries a stamp, which moves on only after a quorum of witnesses has noted the last
//! one. A disk is old if any witness knows a later stamp, or a different one with the same count.
//! A run that nobody vouches for begins a new lineage of stamps, which says nothing of any other.
//!
//! Memory can be old too: a copy of this process may have run while it was paused. So a stamp counts only once a
//! quorum has it first-hand, and a witness that has restarted joins those only after they have confirmed a later one.
//! So can a witness's. The disk names the one run of each that the next stamp counts on, and no other may vouch for it.

mod answers;
mod for_others;
mod leasing;
mod probe;
mod roll_call;
mod roster;

use std::collections::BTreeSet;
use std::sync::Arc;

use answers::{Answers, Runs};
pub(crate) use for_others::NotesForOthers;

use crate::encoding::encode_secret;
use crate::env::Env;
use crate::journal::{self, Pending, Record};
use crate::planted::{self, Bug};
use crate::pool::Ruling;
use crate::quorum::majority;
use crate::serials::Serials;
use crate::wire::{KeptNote, Note, Packet, Roster, RunId, Stamp, WitnessMessage};
use crate::{AlarmKind, AlarmSubject, MILLISECOND, Micros, NodeId, SECOND, Secret};

/// How long to wait for every witness before settling for a quorum.
const GRACE: Micros = 150 * MILLISECOND;
const RESEND: Micros = 200 * MILLISECOND;
/// A rollback by less than this may go unseen, but only if no reserve was spent meanwhile.
const STAMP_EVERY: Micros = 4 * SECOND;
const SILENT_AFTER: Micros = SECOND;
const SILENCE_ALARM_AFTER: Micros = 5 * SECOND;
const ROLLBACK_ALARM: Micros = 60 * SECOND;
/// A lease is worth 16 lone starts, and by now more than the clock readings that store format 4 had for numbers.
const SERIALS_PER_INCARNATION: u64 = 1 << 17;

/// With the roster, the node's run as a witness, [`Witnesses::may_be_behind`] and [`Witnesses::named`]. Store format 4
/// has only the note, which no witness holds first-hand.
type Stored = (Note, Option<Roster>, Option<RunId>, bool, Runs);

/// The node's own note, marked as that of a disk which may be behind its partner's. `None` if it is damaged.
pub(crate) fn mark_as_behind(own_note: &[u8]) -> Option<Secret> {
    let (note, roster, witness_run, _, named): Stored = journal::decode(own_note)?;
    let marked: Stored = (note, roster, witness_run, true, named);
    Some(encode_secret(&marked))
}

pub(crate) struct Witnesses {
    pub run: RunId,
    /// The nodes that an operator has said will not come back.
    pub gone: Arc<BTreeSet<NodeId>>,
    /// Its process is about to end.
    pub is_stopping: bool,
    /// Its records are the last run's, straight from memory.
    is_heir: bool,
    /// The node's other machine may have spent this disk's key. No operator can know, so only witnesses can save it.
    may_be_behind: bool,
    /// The name under which this node keeps notes for others, and the one that the last run did.
    witness_run: RunId,
    last_witness_run: Option<RunId>,
    started: Micros,
    /// The note that this run started with.
    start_note: Note,
    /// The witnesses that it started with and their runs, until they have vouched for the disk or shown it to be old.
    judges: Option<(Roster, Runs)>,
    roster: Roster,
    /// It does not wait for those of the former lists that are gone.
    has_given_up: bool,
    /// The witnesses may have forgotten a lease that a copy took after this run had its own.
    is_ceiling_lost: bool,
    /// The last serial ceiling that a quorum has given this run.
    leased: u64,
    /// What the disk holds, and the write that put it there.
    note: Note,
    written: Pending,
    stamp_written: Pending,
    stamped_at: Micros,
    /// A quorum has taken the stamp first-hand.
    is_confirmed: bool,
    /// Enough witnesses have told of earlier runs for this one to take a lease and move the stamp on.
    has_begun: bool,
    answers: Answers,
    roll_call: Option<roll_call::RollCall>,
    probe: probe::Probe,
    /// The witnesses' runs that had answered before the stamp was made.
    candidates: Runs,
    /// Those, and the last run that was heard of each other witness.
    named: Runs,
    /// The highest count of any stamp that shows the disk to be old.
    conflict: Option<u64>,
    next_send: Micros,
    alarm_until: Micros,
}

impl Witnesses {
    pub fn new(env: &mut Env, witness_run: RunId) -> Self {
        let roster = Roster { list: env.config.witnesses.clone(), ..Roster::default() };
        Self {
            run: env.random(),
            gone: Arc::default(),
            is_stopping: false,
            is_heir: false,
            may_be_behind: false,
            witness_run,
            last_witness_run: None,
            started: env.now,
            start_note: Note::default(),
            judges: Some((roster.clone(), Runs::new())),
            roster,
            has_given_up: false,
            is_ceiling_lost: false,
            leased: 0,
            note: Note::default(),
            written: Pending::default(),
            stamp_written: Pending::default(),
            stamped_at: env.now,
            is_confirmed: false,
            has_begun: false,
            answers: Answers::default(),
            roll_call: None,
            probe: probe::Probe::default(),
            candidates: Runs::new(),
            named: Runs::new(),
            conflict: None,
            next_send: 0,
            alarm_until: 0,
        }
    }

    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, serials: &mut Serials, value: &[u8]) -> Option<()> {
        let (note, roster, witness_run, may_be_behind, named): Stored = journal::decode(value)?;
        (self.may_be_behind, self.named) = (may_be_behind, named);
        (self.note, self.start_note) = (note, note);
        self.last_witness_run = witness_run;
        if let Some(roster) = roster {
            (self.judges, self.roster) = (Some((roster.clone(), self.named.clone())), roster);
        }
        serials.resume(note.serial_ceiling);
        Some(())
    }

    /// The records are the last run's, straight from memory. So this one carries on as the same witness.
    pub fn inherit(&mut self, notes: &mut NotesForOthers) {
        self.is_heir = true;
        if let Some(run) = self.last_witness_run {
            self.witness_run = run;
            notes.inherit(run);
        }
    }

    /// Takes an `Answer` or a `Recorded`.
    pub fn on_reply(&mut self, env: &mut Env, serials: &mut Serials, from: NodeId, reply: WitnessMessage) {
        let (kept, roster, ours) = match reply {
            _ if !self.members(env).contains(&from) => return,
            WitnessMessage::Answer { run, kept, roster }
                if run == self.run && !self.answers.has_answered(from) =>
            {
                self.answers.first.insert(from, kept);
                if self.has_begun {
                    self.next_send = 0;
                }
                (kept, roster, self.start_note.stamp)
            }
            WitnessMessage::Answer { run, kept, .. }
                if self.roll_call.as_ref().is_some_and(|it| it.nonce == run) =>
            {
                return self.on_roll_answer(env, serials, from, kept);
            }
            WitnessMessage::Recorded { run, kept, roster } if run == self.run => {
                if self.answers.run_of(from) != Some(kept.witness_run) {
                    self.next_send = 0;
                }
                self.answers.latest.insert(from, kept);
                self.probe.on_recorded(from);
                (kept, roster, self.note.stamp)
            }
            _ => return,
        };
        self.answers.awaited.remove(&from);
        let theirs = kept.note;
        if theirs.serial_ceiling > self.note.serial_ceiling {
            serials.on_rival(theirs.serial_ceiling);
        }
        if self.on_roster(env.me(), from, roster) || theirs.stamp.count >= ours.count && theirs.stamp != ours
        {
            self.conflict = self.conflict.max(Some(theirs.stamp.count));
        }
    }

    /// The witness may have restarted, or is newly wanted. It must answer again before it is counted on.
    pub fn on_connected(&mut self, env: &Env, peer: NodeId) {
        if self.members(env).contains(&peer) {
            self.next_send = 0;
            self.answers.awaited.remove(&peer);
            self.answers.latest.entry(peer).and_modify(|kept| kept.first_hand = false);
        }
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Above every serial number that this disk's runs have used.
    pub fn serial_ceiling(&self) -> u64 {
        self.note.serial_ceiling
    }

    /// The highest number that an earlier run may have had. Leases rise even if every disk goes back, so this run's
    /// bounds what the witnesses have forgotten.
    pub fn noted_incarnation(&self) -> u64 {
        let noted = self.answers.first.values().map(|kept| kept.note.incarnation);
        noted.fold(self.leased / SERIALS_PER_INCARNATION, u64::max)
    }

    /// The witnesses keep it for a later run, whose disk may be older than this one.
    pub fn set_incarnation(&mut self, env: &mut Env, number: u64) {
        if std::mem::replace(&mut self.note.incarnation, number) != number && self.has_begun {
            self.write(env);
        }
    }

    /// The witnesses that have not noted the last two stamps.
    pub fn silent(&self, env: &Env) -> Vec<NodeId> {
        let is_behind = |kept: &KeptNote| kept.note.stamp.count.saturating_add(1) < self.note.stamp.count;
        let is_overdue = |kept: &KeptNote| !env.tenure.may_grant() && kept.note.stamp != self.note.stamp;
        let is_silent = |witness: &NodeId| {
            self.answers.latest.get(witness).is_none_or(|kept| is_behind(kept) || is_overdue(kept))
        };
        self.members(env).into_iter().filter(is_silent).collect()
    }

    /// What has just become known of the key on the disk. The caller must ask until there is no more, and apply each
    /// before the next commit, so that it goes in the same write as any new stamp.
    #[must_use]
    pub fn judge(&mut self, env: &mut Env) -> Option<Ruling> {
        if let Some(count) = self.conflict.take() {
            env.tenure.set_disk_may_be_old(true);
            (self.judges, self.may_be_behind) = (None, false);
            self.alarm_until = env.now + ROLLBACK_ALARM;
            self.note.stamp.count = self.note.stamp.count.max(count);
            self.begin_lineage(env);
            return Some(if planted::has(Bug::TrustOldDisk) { Ruling::Thaw } else { Ruling::RolledBack });
        }
        self.hear_vouchers(env).or_else(|| self.review_roster(env)).or_else(|| match self.has_begun {
            true => self.review_trust(env),
            false => self.begin_unvouched(env),
        })
    }

    fn hear_vouchers(&mut self, env: &mut Env) -> Option<Ruling> {
        let (judges, named) = self.judges.as_ref()?;
        let mut vouchers = self.answers.vouchers(self.start_note.lineage, named);
        // A new lineage counts on other runs too, so these must first have left the old one.
        let has_moved_on = |witness, run| {
            let is_told = |kept: &KeptNote| kept.witness_run == run && kept.note.lineage == self.note.lineage;
            self.answers.has_noted(witness, is_told)
        };
        vouchers.retain(|witness, run| !self.has_begun || has_moved_on(*witness, *run));
        let count = |list: &Vec<NodeId>| list.iter().filter(|witness| vouchers.contains_key(witness)).count();
        if judges.lists().any(|list| count(list) < majority(list.len())) {
            return None;
        }
        env.tenure.set_disk_may_be_old(false);
        self.may_be_behind = false;
        // One witness alone could be a process that slept while its copy noted a later disk.
        let is_sure = self.is_heir || judges.lists().all(|list| list.len() > 1);
        if !std::mem::replace(&mut self.has_begun, true) && is_sure {
            self.answers.trusted = vouchers;
        }
        (self.judges, self.next_send, self.stamped_at) = (None, 0, env.now);
        Some(Ruling::Vouched)
    }

    fn begin_unvouched(&mut self, env: &mut Env) -> Option<Ruling> {
        let have_answered = self.roster.lists().flatten().all(|witness| self.answers.has_answered(*witness));
        let is_late = !self.answers.first.is_empty() && env.reached(self.started + GRACE);
        let begins = have_answered || is_late && self.is_quorum(|witness| self.answers.has_answered(witness));
        if self.judges.is_some() && (begins || is_late && self.answers.any_stamp()) {
            env.tenure.set_disk_may_be_old(false);
        }
        begins.then(|| {
            self.has_begun = true;
            let may_be_behind = std::mem::take(&mut self.may_be_behind);
            self.begin_lineage(env);
            if may_be_behind { Ruling::Abandoned } else { Ruling::Unvouched }
        })
    }

    /// Starts afresh once so many witnesses have restarted together that the rest cannot confirm a stamp. A run that is
    /// about to end need not: it takes no further stamp or lease, and the next run freezes its reserves.
    fn review_trust(&mut self, env: &mut Env) -> Option<Ruling> {
        if self.is_quorum(|it| self.answers.has_answered(it) && !self.answers.awaited.contains_key(&it)) {
            self.answers.miss_the_rest(env.now);
        }
        (!self.is_stopping && self.has_lost_quorum(env.now)).then(|| {
            (self.judges, self.is_ceiling_lost) = (None, true);
            self.begin_lineage(env);
            if planted::has(Bug::TrustMemory) { Ruling::Vouched } else { Ruling::Unwitnessed }
        })
    }

    fn has_lost_quorum(&self, now: Micros) -> bool {
        let may_confirm = |witness| self.answers.is_trusted(witness) && !self.answers.is_lost(now, witness);
        self.is_quorum(|witness| self.answers.is_present(now, witness)) && !self.is_quorum(may_confirm)
    }

    pub fn advance(&mut self, env: &mut Env, serials: &mut Serials) {
        if self.has_begun && !(self.is_stopping && self.has_lost_quorum(env.now)) {
            self.advance_lease(env, serials);
            self.advance_stamp(env);
        }
        if env.journal.is_done(&self.written) && env.now >= self.next_send {
            self.send(env);
        }
    }

    fn advance_stamp(&mut self, env: &mut Env) {
        let confirms = |kept: &KeptNote| kept.first_hand && kept.note.stamp == self.note.stamp;
        self.is_confirmed = self.is_confirmed
            || env.journal.is_done(&self.written)
                && self.is_quorum(|witness| self.answers.has_noted(witness, confirms));
        if self.is_confirmed {
            env.journal.on_witnessed(&self.stamp_written);
            for (witness, run) in std::mem::take(&mut self.candidates) {
                if self.answers.trusted.insert(witness, run) != Some(run) {
                    self.next_send = 0;
                }
            }
            let has_newcomer = self.answers.first.keys().any(|witness| !self.answers.is_trusted(*witness));
            if env.journal.awaits_witnesses() || has_newcomer || env.now >= self.stamped_at + STAMP_EVERY {
                self.restamp(env);
            }
        }
        env.tenure.set_may_grant(self.is_confirmed || env.now < self.stamped_at + SILENT_AFTER);
    }

    pub fn tick(&self, env: &mut Env) {
        let me = AlarmSubject::Node(env.me());
        env.set_alarm(AlarmKind::RolledBack, me, env.now < self.alarm_until);
        let are_silent = !env.tenure.may_grant() && env.now >= self.stamped_at + SILENCE_ALARM_AFTER;
        env.set_alarm(AlarmKind::NoWitnesses, me, are_silent);
    }

    /// Whether the witnesses and the peers have had their chance to thaw key.
    pub fn has_settled(&self, now: Micros) -> bool {
        self.has_begun && now >= self.started + SILENCE_ALARM_AFTER
    }

    /// No key that the node leads may be usable, so whichever witnesses have answered can be trusted.
    fn begin_lineage(&mut self, env: &mut Env) {
        self.answers.trusted = self.answers.runs();
        if ![Bug::OneLineage, Bug::VouchForAnyHistory].into_iter().any(planted::has) {
            self.note.lineage = env.random();
        }
        self.restamp(env);
    }

    fn restamp(&mut self, env: &mut Env) {
        self.note.stamp = Stamp { count: self.note.stamp.count.saturating_add(1), nonce: env.random() };
        let members = self.members(env);
        self.named.extend(self.answers.runs());
        self.named.retain(|witness, _| members.contains(witness));
        self.write(env);
        self.stamp_written = self.written.hold(());
        (self.stamped_at, self.is_confirmed, self.candidates) = (env.now, false, self.answers.runs());
    }

    fn write(&mut self, env: &mut Env) {
        let (roster, named) = (Some(self.roster.clone()), self.named.clone());
        let stored: Stored = (self.note, roster, Some(self.witness_run), self.may_be_behind, named);
        env.journal.put(Record::OwnNote, &stored);
        self.written = env.journal.once_durable(());
        self.next_send = 0;
    }

    fn send(&mut self, env: &mut Env) {
        self.next_send = env.now + RESEND;
        let (run, note) = (self.run, self.note);
        for witness in self.members(env) {
            let is_behind = |kept: &KeptNote| {
                !kept.first_hand && self.answers.is_trusted(witness)
                    || kept.note.stamp.count < note.stamp.count
                    || kept.note.serial_ceiling < note.serial_ceiling
                    || kept.note.incarnation < note.incarnation
                    || !self.has_roster(witness)
                    || self.probe.awaits(env.now, witness)
            };
            let message = if !self.answers.has_answered(witness) {
                WitnessMessage::Ask { run }
            } else if self.has_begun && self.answers.latest.get(&witness).is_none_or(is_behind) {
                let witness_run = self.answers.trusted.get(&witness).copied().unwrap_or_default();
                WitnessMessage::Record { run, note, witness_run, roster: Some(self.roster.clone()) }
            } else {
                continue;
            };
            if self.answers.take_turn(env.now, witness, !env.tenure.may_grant()) {
                env.send(witness, &Packet::Witness(message));
            }
        }
    }
}
