//! Finds out whether this node's disk is current, and keeps its witnesses told.
//!
//! The disk carries a stamp, which moves on only after a quorum of witnesses has noted the last
//! one. A disk is old if any witness knows a later stamp, or a different one with the same count.
//! A run that nobody vouches for begins a new lineage of stamps, which says nothing of any other.

mod answers;
mod for_others;

use answers::Answers;
pub(crate) use for_others::NotesForOthers;

use crate::env::Env;
use crate::journal::{Pending, Record};
use crate::planted::{self, Bug};
use crate::pool::Ruling;
use crate::quorum::{list_hash, majority};
use crate::serials::Serials;
use crate::wire::{KeptNote, Note, Packet, RunId, Stamp, WitnessMessage};
use crate::{AlarmKind, AlarmSubject, MILLISECOND, Micros, NodeId, SECOND};

/// How long to wait for every witness before settling for half.
const GRACE: Micros = 150 * MILLISECOND;
const RESEND: Micros = 200 * MILLISECOND;
/// A rollback by less than this may go unseen, but only if no reserve was spent meanwhile.
const STAMP_EVERY: Micros = 4 * SECOND;
const SILENT_AFTER: Micros = SECOND;
const SILENCE_ALARM_AFTER: Micros = 5 * SECOND;
const ROLLBACK_ALARM: Micros = 60 * SECOND;

pub(crate) struct Witnesses {
    pub run: RunId,
    /// Its records are the last run's, straight from memory, so witnesses need only not contradict them.
    pub is_heir: bool,
    started: Micros,
    /// The note that this run started with.
    start_note: Note,
    /// The witnesses that it started with, until they have vouched for the disk or shown it to be old.
    judges: Option<Vec<NodeId>>,
    /// What the disk holds, and the write that put it there.
    note: Note,
    written: Pending,
    stamp_written: Pending,
    stamped_at: Micros,
    /// Enough witnesses have told of earlier runs for this one to take a lease and move the stamp on.
    has_begun: bool,
    answers: Answers,
    /// The highest count of any stamp that shows the disk to be old.
    conflict: Option<u64>,
    next_send: Micros,
    alarm_until: Micros,
}

impl Witnesses {
    pub fn new(env: &mut Env) -> Self {
        Self {
            run: env.random(),
            is_heir: false,
            started: env.now,
            start_note: Note::default(),
            judges: Some(env.config.witnesses.clone()),
            note: Note::default(),
            written: Pending::default(),
            stamp_written: Pending::default(),
            stamped_at: env.now,
            has_begun: false,
            answers: Answers::default(),
            conflict: None,
            next_send: 0,
            alarm_until: 0,
        }
    }

    pub fn load(&mut self, serials: &mut Serials, note: Note) {
        (self.note, self.start_note) = (note, note);
        serials.resume(note.serial_ceiling);
    }

    pub fn on_answer(&mut self, env: &Env, serials: &mut Serials, from: NodeId, run: RunId, kept: KeptNote) {
        if self.is_for_this_run(env, from, run) && !self.answers.first.contains_key(&from) {
            self.answers.awaited.remove(&from);
            self.answers.first.insert(from, kept);
            if self.has_begun {
                self.next_send = 0;
            }
            self.compare(serials, kept.note, self.start_note.stamp);
        }
    }

    pub fn on_recorded(
        &mut self,
        env: &Env,
        serials: &mut Serials,
        from: NodeId,
        run: RunId,
        kept: KeptNote,
    ) {
        if self.is_for_this_run(env, from, run) {
            if self.run_of(from) != Some(kept.witness_run) {
                self.next_send = 0;
            }
            self.answers.awaited.remove(&from);
            self.answers.latest.insert(from, kept);
            self.compare(serials, kept.note, self.note.stamp);
        }
    }

    /// The witness may have restarted, and could then not vouch for this node until it is told again.
    pub fn on_connected(&mut self, env: &Env, peer: NodeId) {
        if env.config.witnesses.contains(&peer) {
            self.next_send = 0;
            self.answers.awaited.remove(&peer);
            self.answers.latest.entry(peer).and_modify(|kept| kept.first_hand = false);
        }
    }

    /// Above every serial number that this disk's runs have used.
    pub fn serial_ceiling(&self) -> u64 {
        self.note.serial_ceiling
    }

    pub fn noted_incarnation(&self) -> u64 {
        self.answers.first.values().map(|kept| kept.note.incarnation).max().unwrap_or(0)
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
        let is_overdue = |kept: &KeptNote| !env.may_grant && kept.note.stamp != self.note.stamp;
        let is_silent = |witness: &NodeId| {
            self.answers.latest.get(witness).is_none_or(|kept| is_behind(kept) || is_overdue(kept))
        };
        env.config.witnesses.iter().copied().filter(is_silent).collect()
    }

    fn is_for_this_run(&self, env: &Env, from: NodeId, run: RunId) -> bool {
        run == self.run && env.config.witnesses.contains(&from)
    }

    fn run_of(&self, witness: NodeId) -> Option<RunId> {
        self.answers.latest.get(&witness).or(self.answers.first.get(&witness)).map(|kept| kept.witness_run)
    }

    fn compare(&mut self, serials: &mut Serials, theirs: Note, ours: Stamp) {
        if theirs.serial_ceiling > self.note.serial_ceiling {
            serials.raise(theirs.serial_ceiling);
        }
        if theirs.stamp.count >= ours.count && theirs.stamp != ours {
            self.conflict = self.conflict.max(Some(theirs.stamp.count));
        }
    }

    /// What has just become known of the key on the disk. The caller must apply it before the next
    /// commit, so that it goes in the same write as any new stamp.
    #[must_use]
    pub fn judge(&mut self, env: &mut Env) -> Option<Ruling> {
        let witnesses = &env.config.witnesses;
        let have_answered = self.answers.all_answered(witnesses);
        let is_vouched = |judges: &mut Vec<NodeId>| {
            (self.is_heir && self.answers.first.len() >= majority(witnesses.len()))
                || self.answers.vouch_for(judges, list_hash(self.start_note.lineage, judges))
        };
        if let Some(count) = self.conflict.take() {
            (env.disk_may_be_old, self.judges) = (true, None);
            self.alarm_until = env.now + ROLLBACK_ALARM;
            self.note.stamp.count = self.note.stamp.count.max(count);
            self.begin_lineage(env);
            return Some(if planted::has(Bug::TrustOldDisk) { Ruling::Thaw } else { Ruling::RolledBack });
        }
        if self.judges.take_if(is_vouched).is_some() {
            env.disk_may_be_old = false;
            (self.has_begun, self.next_send, self.stamped_at) = (true, 0, env.now);
            return Some(Ruling::Vouched);
        }
        if self.has_begun {
            return None;
        }
        let half_answered = self.answers.half_answered(witnesses);
        let is_late = !self.answers.first.is_empty() && env.reached(self.started + GRACE);
        let begins = have_answered || (half_answered && is_late);
        if self.judges.is_some() && (begins || (is_late && self.answers.any_stamp())) {
            env.disk_may_be_old = false;
        }
        begins.then(|| {
            self.has_begun = true;
            self.begin_lineage(env);
            Ruling::Unvouched
        })
    }

    pub fn advance(&mut self, env: &mut Env, serials: &mut Serials) {
        if self.has_begun {
            self.advance_lease(env, serials);
            self.advance_stamp(env);
        }
        if env.journal.is_done(&self.written) && env.now >= self.next_send {
            self.send(env);
        }
    }

    fn advance_lease(&mut self, env: &mut Env, serials: &mut Serials) {
        serials.start_above_clock(env.unix_ms);
        if let Some(ceiling) = serials.renewal(self.note.serial_ceiling) {
            self.note.serial_ceiling = ceiling;
            self.write(env);
        }
        if self.is_noted(env, |note| note.serial_ceiling >= self.note.serial_ceiling) {
            serials.on_leased(self.note.serial_ceiling);
        }
    }

    fn advance_stamp(&mut self, env: &mut Env) {
        let stamp_noted = self.is_noted(env, |note| note.stamp == self.note.stamp);
        if stamp_noted {
            env.journal.on_witnessed(&self.stamp_written);
            if env.journal.awaits_witnesses() || env.now >= self.stamped_at + STAMP_EVERY {
                self.restamp(env);
            }
        }
        env.may_grant = stamp_noted || env.now < self.stamped_at + SILENT_AFTER;
    }

    /// Whether this node's note is on its disk, and a quorum of witnesses has one that `holds`.
    fn is_noted(&self, env: &Env, holds: impl Fn(&Note) -> bool) -> bool {
        env.journal.is_done(&self.written) && self.answers.has_noted(&env.config.witnesses, holds)
    }

    pub fn tick(&self, env: &mut Env) {
        let me = AlarmSubject::Node(env.me());
        env.set_alarm(AlarmKind::RolledBack, me, env.now < self.alarm_until);
        let are_silent = !env.may_grant && env.now >= self.stamped_at + SILENCE_ALARM_AFTER;
        env.set_alarm(AlarmKind::NoWitnesses, me, are_silent);
    }

    /// Whether the witnesses and the peers have had their chance to thaw key.
    pub fn has_settled(&self, now: Micros) -> bool {
        self.has_begun && now >= self.started + SILENCE_ALARM_AFTER
    }

    fn begin_lineage(&mut self, env: &mut Env) {
        if !planted::has(Bug::OneLineage) {
            self.note.lineage = env.random();
        }
        self.restamp(env);
    }

    fn restamp(&mut self, env: &mut Env) {
        self.note.stamp = Stamp { count: self.note.stamp.count.saturating_add(1), nonce: env.random() };
        self.write(env);
        self.stamp_written = self.written.hold(());
        self.stamped_at = env.now;
    }

    fn write(&mut self, env: &mut Env) {
        env.journal.put(Record::OwnNote, &self.note);
        self.written = env.journal.once_durable(());
        self.next_send = 0;
    }

    fn send(&mut self, env: &mut Env) {
        self.next_send = env.now + RESEND;
        let (run, note) =
            (self.run, Note { lineage: list_hash(self.note.lineage, &env.config.witnesses), ..self.note });
        let is_behind = |kept: &KeptNote| {
            !kept.first_hand
                || kept.note.stamp.count < note.stamp.count
                || kept.note.serial_ceiling < note.serial_ceiling
                || kept.note.incarnation < note.incarnation
        };
        for witness in env.config.witnesses.clone() {
            let message = match self.run_of(witness) {
                None => WitnessMessage::Ask { run },
                Some(witness_run)
                    if self.has_begun && self.answers.latest.get(&witness).is_none_or(is_behind) =>
                {
                    WitnessMessage::Record { run, note, witness_run, roster: None }
                }
                Some(_) => continue,
            };
            if self.answers.take_turn(env.now, witness, !env.may_grant) {
                env.send(witness, &Packet::Witness(message));
            }
        }
    }
}
