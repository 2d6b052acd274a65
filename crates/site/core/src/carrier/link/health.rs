//! Whether a link can be used: heartbeats, broken connections and quarantine.

use super::Link;
use crate::env::Env;
use crate::wire::{Beat, Ticket};
use crate::{AlarmKind, AlarmSubject, MILLISECOND, Micros, Path, SECOND};

const BEAT_EVERY: Micros = 500 * MILLISECOND;
/// A neighbour this silent is routed around. Nothing else depends on it.
const SUSPECT_AFTER: Micros = 1600 * MILLISECOND;
/// A neighbour that has been silent since it was sent a booking this old is probed.
const BOOKING_OVERDUE: Micros = 6 * MILLISECOND;
const PROBE_EVERY: Micros = 20 * MILLISECOND;
/// After this and a round trip, the booking's source is told. That is only a hint, so it can come early.
const REPORT_AFTER: Micros = 20 * MILLISECOND;
/// If it does not answer in this long it is routed around, well before its heartbeats would be missed.
const ANSWER_WITHIN: Micros = 200 * MILLISECOND;
const DOWN_ALARM_AFTER: Micros = 3 * SECOND;
/// A frame that failed its tag is sent again and again at no cost in key. The link is in quarantine until all that was sent
/// on it has come through, and for at least this long after the last failure.
const LEAST_QUARANTINE: Micros = 100 * MILLISECOND;
/// It is then a last resort until this long after that failure.
const DISTRUSTED_FOR: Micros = 5 * SECOND;

#[derive(Default)]
pub(super) struct Health {
    pub is_chasing: bool,
    last_beat_sent: Micros,
    is_quarantined: bool,
    /// When a frame last failed its tag here, and when the other end last said that it was in quarantine.
    failed_at: Option<Micros>,
    failed_there_at: Option<Micros>,
    /// Since when the link has been unusable with no alarm to say why.
    unexplained_since: Option<Micros>,
}

impl Health {
    fn has_failed_within(&self, now: Micros, time: Micros) -> bool {
        self.failed_at.is_some_and(|at| now < at + time)
    }

    pub fn is_distrusted(&self, now: Micros) -> bool {
        self.failed_at.max(self.failed_there_at).is_some_and(|at| now < at + DISTRUSTED_FOR)
    }
}

impl Link {
    pub(super) fn round_trip(&self) -> Micros {
        self.channel.liveness.round_trip.get()
    }

    pub fn is_usable(&self, now: Micros) -> bool {
        self.pool.has_compared()
            && self.channel.liveness.is_answering(now, SUSPECT_AFTER)
            && !self.health.is_quarantined
            && !self.peer_beat.quarantined
    }

    pub fn quarantine(&mut self, env: &mut Env) {
        if !self.health.is_quarantined {
            self.channel.send_now();
        }
        (self.health.is_quarantined, self.health.failed_at) = (true, Some(env.now));
        env.set_alarm(AlarmKind::BadFrame, AlarmSubject::Link(self.spec.ends), true);
    }

    /// A new segment has passed its tag.
    pub(super) fn on_beat(&mut self, now: Micros, beat: Beat) {
        self.peer_beat = beat;
        let health = &mut self.health;
        if beat.quarantined {
            health.failed_there_at = Some(now);
        }
        if health.is_quarantined
            && !self.channel.has_gap()
            && !health.has_failed_within(now, LEAST_QUARANTINE)
        {
            health.is_quarantined = false;
            self.channel.send_now();
        }
    }

    pub fn on_connection(&mut self, env: &mut Env, open: bool) {
        if open {
            self.channel.on_connected(env);
        } else if self.channel.liveness.on_disconnected(env.now) {
            // Only a first failure probes, or each refused dial would cause the next at once.
            self.channel.probe(env);
        }
    }

    /// The heartbeat for a segment that is about to leave.
    pub(super) fn beat(&mut self, env: &Env) -> Beat {
        self.health.last_beat_sent = env.now;
        Beat {
            committed: self.outbound.committed(),
            target: self.target(env.now),
            quarantined: self.health.is_quarantined,
            reserve_locked: self.leads() && self.is_reserve_locked(env),
        }
    }

    pub(super) fn keep_alive(&mut self, env: &mut Env) {
        if env.now >= self.health.last_beat_sent + BEAT_EVERY {
            self.health.last_beat_sent = env.now;
            match self.channel.is_open() {
                true => self.channel.send_now(),
                false => self.channel.probe(env),
            }
        }
        if self.health.is_quarantined && self.channel.is_open() {
            self.channel.probe(env);
        }
    }

    /// Probes a neighbour that has been silent since it was passed a booking. Returns the bookings
    /// whose sources should now hear of that.
    pub fn chase_bookings(&mut self, env: &mut Env) -> Vec<(Ticket, Path)> {
        let heard = self.channel.liveness.heard;
        let since = self.outbound.held_since().filter(|since| heard <= *since).min();
        self.health.is_chasing = since.is_some();
        let Some(since) = since.filter(|since| env.reached(since + BOOKING_OVERDUE + env.slack)) else {
            return Vec::new();
        };
        self.channel.probe_after(env, since);
        // The frame may end the chase before a probe is due, and then no answer would come.
        let has_probed = self.channel.probe_every(env, PROBE_EVERY) == env.now + PROBE_EVERY;
        if has_probed && !self.channel.liveness.is_suspect(env.now) {
            self.channel.liveness.expect_answer(env.now, ANSWER_WITHIN + 2 * env.slack);
        }
        if env.reached(since + REPORT_AFTER + self.round_trip() + 2 * env.slack) {
            self.outbound.take_unreported(since)
        } else {
            Vec::new()
        }
    }

    pub(super) fn review_alarms(&mut self, env: &mut Env) {
        let (now, is_usable) = (env.now, self.is_usable(env.now));
        let silent = now >= self.channel.liveness.last_sign() + DOWN_ALARM_AFTER;
        if is_usable
            || silent
            || self.health.has_failed_within(now, DISTRUSTED_FOR)
            || self.peer_beat.quarantined
        {
            self.health.unexplained_since = None;
        }
        // A link that cannot come up, as when no seed gets through, is as dry as one with no device.
        let is_excused =
            !is_usable && now < *self.health.unexplained_since.get_or_insert(now) + DOWN_ALARM_AFTER;
        match self.leads() {
            true if is_excused => self.intake.excuse_silence(now),
            true => self.intake.watch_devices(env),
            false => {}
        }
        env.set_alarm(AlarmKind::PeerDown, AlarmSubject::Node(self.channel.peer), silent);
        if !self.health.has_failed_within(now, DISTRUSTED_FOR) {
            env.set_alarm(AlarmKind::BadFrame, AlarmSubject::Link(self.spec.ends), false);
        }
    }

    pub(super) fn clear_alarms(&self, env: &mut Env) {
        let subjects = [AlarmSubject::Link(self.spec.ends), AlarmSubject::Node(self.channel.peer)];
        let raised = env.alarms.iter().filter(|alarm| subjects.contains(&alarm.about));
        for alarm in raised.copied().collect::<Vec<_>>() {
            env.set_alarm(alarm.kind, alarm.about, false);
        }
    }
}
