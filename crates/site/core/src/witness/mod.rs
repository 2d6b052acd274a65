//! Finds out whether this node's disk is current, and keeps its witnesses told.
//!
//! The disk carries a stamp, which moves on only after a quorum of witnesses has noted the last
//! one. A disk is old if any witness knows a later stamp, or a different one with the same count.

mod answers;
mod for_others;

use answers::{Answer, Answers};
pub(crate) use for_others::NotesForOthers;

use crate::env::Env;
use crate::journal::{Pending, Record};
use crate::planted::{self, Bug};
use crate::serials::Serials;
use crate::wire::{Note, Packet, RunId, Stamp, WitnessMessage};
use crate::{AlarmKind, AlarmSubject, MILLISECOND, Micros, NodeId, SECOND};

/// How long to wait for every witness before settling for a quorum.
const GRACE: Micros = 150 * MILLISECOND;
const RESEND: Micros = 200 * MILLISECOND;
/// A rollback by less than this may go unseen, but only if no reserve was spent meanwhile.
const STAMP_EVERY: Micros = 4 * SECOND;
const SILENT_AFTER: Micros = SECOND;
const SILENCE_ALARM_AFTER: Micros = 5 * SECOND;
/// Reserves that nobody has vouched for in this long are given up.
const GIVE_UP_AFTER: Micros = 120 * SECOND;
const ROLLBACK_ALARM: Micros = 60 * SECOND;

pub(crate) struct Witnesses {
    run: RunId,
    started: Micros,
    /// What the disk holds, and the write that put it there.
    note: Note,
    written: Pending,
    stamp_written: Pending,
    stamped_at: Micros,
    /// Everything in the reserves is known to be unused, so the stamp may move on.
    settled: bool,
    /// Enough witnesses have told of earlier leases for a new one to be asked for.
    leasing: bool,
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
            started: env.now,
            note: Note::default(),
            written: Pending::default(),
            stamp_written: Pending::default(),
            stamped_at: env.now,
            settled: false,
            leasing: false,
            answers: Answers::default(),
            conflict: None,
            next_send: 0,
            alarm_until: 0,
        }
    }

    pub fn load(&mut self, serials: &mut Serials, note: Note) {
        self.note = note;
        serials.resume(note.serial_ceiling);
    }

    pub fn on_answer(
        &mut self,
        env: &Env,
        serials: &mut Serials,
        from: NodeId,
        run: RunId,
        note: Option<Note>,
        first_hand: bool,
    ) {
        if self.is_for_this_run(env, from, run) && !self.answers.first.contains_key(&from) {
            self.answers.first.insert(from, Answer { note, first_hand });
            if self.leasing {
                self.next_send = 0;
            }
            self.compare(serials, note.unwrap_or_default());
        }
    }

    pub fn on_recorded(&mut self, env: &Env, serials: &mut Serials, from: NodeId, run: RunId, note: Note) {
        if self.is_for_this_run(env, from, run) {
            self.answers.recorded.insert(from, note);
            self.compare(serials, note);
        }
    }

    pub fn on_connected(&mut self, env: &Env, peer: NodeId) {
        if env.config.witnesses.contains(&peer) {
            self.next_send = 0;
        }
    }

    fn is_for_this_run(&self, env: &Env, from: NodeId, run: RunId) -> bool {
        run == self.run && env.config.witnesses.contains(&from)
    }

    fn compare(&mut self, serials: &mut Serials, theirs: Note) {
        if theirs.serial_ceiling > self.note.serial_ceiling {
            serials.raise(theirs.serial_ceiling);
        }
        let (ours, theirs) = (self.note.stamp, theirs.stamp);
        if theirs.count >= ours.count && theirs != ours {
            self.conflict = self.conflict.max(Some(theirs.count));
        }
    }

    /// Returns true if the reserves that this node leads may have been used. The caller must
    /// discard them before the next commit, so that they go in the same write as the new stamp.
    #[must_use]
    pub fn judge(&mut self, env: &mut Env) -> bool {
        if let Some(count) = self.conflict.take() {
            env.disk_may_be_old = true;
            self.alarm_until = env.now + ROLLBACK_ALARM;
            self.restamp(env, count.max(self.note.stamp.count));
            return !planted::has(Bug::TrustOldDisk);
        }
        if self.settled {
            return false;
        }
        if self.answers.is_conclusive(&env.config.witnesses) {
            env.disk_may_be_old = false;
            self.settled = true;
            self.next_send = 0;
            self.stamped_at = env.now;
            return false;
        }
        if self.answers.holding_stamps() > 0 && env.reached(self.started + GRACE) {
            env.disk_may_be_old = false;
        }
        let nothing_to_lose = self.leasing && self.note.stamp.count == 0;
        if self.answers.all_answered(&env.config.witnesses)
            || nothing_to_lose
            || env.now >= self.started + GIVE_UP_AFTER
        {
            env.disk_may_be_old = false;
            self.restamp(env, self.note.stamp.count);
            return true;
        }
        false
    }

    pub fn advance(&mut self, env: &mut Env, serials: &mut Serials) {
        self.advance_lease(env, serials);
        self.advance_stamp(env);
        if env.journal.is_done(&self.written) && env.now >= self.next_send {
            self.send(env);
        }
    }

    fn advance_lease(&mut self, env: &mut Env, serials: &mut Serials) {
        if !self.leasing {
            self.leasing = self.answers.all_answered(&env.config.witnesses)
                || (self.answers.half_answered(&env.config.witnesses) && env.reached(self.started + GRACE));
            if !self.leasing {
                return;
            }
            serials.raise_to_clock(env.unix_ms);
        }
        if let Some(ceiling) = serials.renewal(self.note.serial_ceiling) {
            self.note.serial_ceiling = ceiling;
            self.write(env);
        }
        if self.is_noted(env, |note| note.serial_ceiling >= self.note.serial_ceiling) {
            serials.on_leased(self.note.serial_ceiling);
        }
    }

    fn advance_stamp(&mut self, env: &mut Env) {
        let stamp_noted = self.settled && self.is_noted(env, |note| note.stamp == self.note.stamp);
        if stamp_noted {
            env.journal.on_witnessed(&self.stamp_written);
            if env.journal.awaits_witnesses() || env.now >= self.stamped_at + STAMP_EVERY {
                self.restamp(env, self.note.stamp.count);
            }
        }
        env.may_grant = stamp_noted || (self.settled && env.now < self.stamped_at + SILENT_AFTER);
    }

    /// Whether this node's note is on its disk, and a quorum of witnesses has one that `holds`.
    fn is_noted(&self, env: &Env, holds: impl Fn(&Note) -> bool) -> bool {
        env.journal.is_done(&self.written) && self.answers.has_noted(&env.config.witnesses, holds)
    }

    pub fn tick(&self, env: &mut Env) {
        let me = AlarmSubject::Node(env.me());
        env.set_alarm(AlarmKind::RolledBack, me, env.now < self.alarm_until);
        env.set_alarm(
            AlarmKind::NoWitnesses,
            me,
            !env.may_grant && env.now >= self.stamped_at + SILENCE_ALARM_AFTER,
        );
    }

    fn restamp(&mut self, env: &mut Env, after: u64) {
        self.settled = true;
        self.note.stamp = Stamp { count: after.saturating_add(1), nonce: env.random() };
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
        let stamp = if self.settled { self.note.stamp } else { Stamp::default() };
        let (run, note) = (self.run, Note { stamp, ..self.note });
        for index in 0..env.config.witnesses.len() {
            let witness = env.config.witnesses[index];
            let behind = |theirs: &Note| {
                theirs.stamp.count < stamp.count || theirs.serial_ceiling < note.serial_ceiling
            };
            if !self.answers.first.contains_key(&witness) {
                env.send(witness, &Packet::Witness(WitnessMessage::Ask { run }));
            } else if (self.leasing || self.settled) && self.answers.recorded.get(&witness).is_none_or(behind)
            {
                env.send(witness, &Packet::Witness(WitnessMessage::Record { run, note }));
            }
        }
    }
}
