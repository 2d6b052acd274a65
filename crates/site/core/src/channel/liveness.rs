//! Whether the other end of a channel is there. Links and stocks differ only in how long they wait.

use crate::round_trip::RoundTrip;
use crate::wire::RunId;
use crate::{Micros, SECOND};

/// A suspicion that nothing renews ends after this long, so that an idle stock stops asking.
const SUSPICION_LASTS: Micros = 3 * SECOND;

#[derive(Default)]
pub(crate) struct Liveness {
    /// When the peer last sent anything new under a good tag.
    pub heard: Micros,
    pub round_trip: RoundTrip,
    /// When a `Hello` last came. Anyone can send one.
    pub greeted: Option<Micros>,
    /// The incarnation that sent it.
    greeter: Option<RunId>,
    /// The two had a secret before this node started, so even a first greeting may be from a new incarnation.
    pub has_past: bool,
    /// When the peer last showed that it may have just started.
    pub appeared: Micros,
    /// When the connection broke, if the peer has not been heard since.
    broke: Option<Micros>,
    /// Unless it gives a sign of life, the peer is suspected from then on.
    answer_due: Option<Micros>,
}

impl Liveness {
    pub fn on_heard(&mut self, now: Micros) {
        (self.heard, self.broke, self.answer_due) = (now, None, None);
    }

    pub fn on_greeted(&mut self, now: Micros, run: RunId) {
        (self.greeted, self.answer_due) = (Some(now), None);
        if self.greeter.replace(run).map_or(self.has_past, |last| last != run) {
            self.appeared = now;
        }
    }

    /// Returns whether this is the first break since the peer was heard.
    pub fn on_disconnected(&mut self, now: Micros) -> bool {
        self.broke.replace(now).is_none()
    }

    /// When the peer last showed that it is running.
    pub fn last_sign(&self) -> Micros {
        self.heard.max(self.greeted.unwrap_or(0))
    }

    /// Whether the connection has broken since then.
    pub fn is_cut_off(&self) -> bool {
        self.broke.is_some_and(|at| at >= self.last_sign())
    }

    /// Whether the peer has been heard within `patience`, and nothing has cast doubt on it since.
    pub fn is_answering(&self, now: Micros, patience: Micros) -> bool {
        now < self.heard + patience && self.broke.is_none() && !self.is_suspect(now)
    }

    /// The peer has been asked for an answer, and has `within` on top of the round trip. Returns when it is due, which an
    /// earlier question may have set.
    pub fn expect_answer(&mut self, now: Micros, within: Micros) -> Micros {
        let within = within + self.round_trip.get();
        let earlier = self.answer_due.filter(|due| now < due + SUSPICION_LASTS);
        *self.answer_due.insert(earlier.map_or(now + within, |due| due.clamp(now, now + within)))
    }

    /// Begins a suspicion, or makes one last longer.
    pub fn suspect(&mut self, now: Micros) {
        self.answer_due = Some(now);
    }

    pub fn is_suspect(&self, now: Micros) -> bool {
        self.answer_due.is_some_and(|due| (due..due + SUSPICION_LASTS).contains(&now))
    }
}
