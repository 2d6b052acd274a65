//! A machine with no role. It becomes active by agreement with its partner, by a vote of the
//! witnesses or on an operator's word, unless the partner leads it first.

use super::disk::TOO_SLOW;
use super::messages::{Candidate, ToPartner};
use super::parts::Parts;
use super::port::Port;
use super::seat::Seeking;
use super::vote::Stance;
use crate::wire::Seat;
use crate::{MILLISECOND, Micros, Side};

const OFFER_EVERY: Micros = 50 * MILLISECOND;
/// An heir tries the vote for this long before it agrees with a partner that has restarted, which could freeze key.
const VOTE_FIRST_FOR: Micros = 20 * MILLISECOND;
const HEIR_ANSWERS_WITHIN: Micros = 80 * MILLISECOND;
/// A machine that may be behind lets its partner go first for this long.
pub(super) const PATIENCE: Micros = 300 * MILLISECOND;

pub(super) struct Waiting {
    pub session: u64,
    began: Micros,
    claim_at: Micros,
    /// Its disk was in step when its partner was last active.
    was_in_step: bool,
    /// It holds in memory the records of a run that had judged its disk. They are that run's last if the
    /// voters agree that the partner has not been alone since, or the partner hands over from them.
    pub is_heir: bool,
    gives_way_until: Micros,
    next_offer: Micros,
    pub seeking: Seeking,
    /// When the partner was first and last heard.
    partner_heard: Option<(Micros, Micros)>,
}

impl Waiting {
    pub fn new(parts: &mut Parts, was_in_step: bool) -> Self {
        parts.take_stance(Stance::Watching);
        Self {
            session: parts.port.random(),
            began: parts.port.time(),
            claim_at: parts.port.time() + if was_in_step { 0 } else { parts.port.patience(PATIENCE) },
            was_in_step,
            is_heir: false,
            gives_way_until: 0,
            next_offer: 0,
            seeking: Seeking::again(parts.port.time()),
            partner_heard: None,
        }
    }

    /// If it `hands_over`, its partner answers at once unless that has just failed.
    pub fn give_way(&mut self, port: &Port, hands_over: bool) {
        self.gives_way_until = port.time() + PATIENCE;
        if hands_over {
            self.claim_at = port.time() + port.patience(HEIR_ANSWERS_WITHIN);
        }
    }

    pub fn tries_vote_first(&self, port: &mut Port) -> bool {
        self.is_heir && !port.reached(self.began + VOTE_FIRST_FOR)
    }

    pub fn on_connected(&mut self, port: &Port) {
        self.seeking.on_partner_reached(port);
        self.next_offer = 0;
    }

    /// The partner is running, so there is no need for a vote. Unless nothing comes of it: it may be deaf.
    pub fn on_partner_heard(&mut self, parts: &mut Parts) {
        let now = parts.port.time();
        let first = self.partner_heard.map_or(now, |(first, _)| first);
        self.partner_heard = Some((first, now));
        if first == now {
            parts.take_stance(Stance::Watching);
            self.claim_at = now + parts.port.patience(PATIENCE);
        }
    }

    /// The partner is about to follow a copy of this machine, and so to give back grants that would let this one win.
    pub fn on_outdone(&mut self, parts: &mut Parts) {
        if !parts.canvass.is_alone() {
            parts.take_stance(Stance::Watching);
            self.claim_at = parts.port.time() + parts.port.patience(PATIENCE);
        }
    }

    pub fn on_partner_unfit(&mut self) {
        if self.was_in_step {
            self.claim_at = 0;
        }
    }

    pub fn hears_partner(&self, now: Micros) -> bool {
        self.partner_heard.is_some_and(|(_, last)| now < last + PATIENCE)
    }

    /// Whether this machine should be the active one, and not its partner, which is waiting too.
    pub fn outranks(&self, parts: &Parts, partner: &Candidate) -> bool {
        let rank =
            |candidate: &Candidate, side| (candidate.position, !candidate.gives_way, side == Side::First);
        let side = parts.port.machines.side;
        is_fit(parts)
            && !self.seeking.is_quiet()
            && rank(&self.candidate(parts), side) > rank(partner, side.other())
    }

    /// Returns whether this machine is now to be active on its own.
    pub fn poll(&mut self, parts: &mut Parts) -> bool {
        if parts.is_out() || parts.replaced.has_unknown_partner(&parts.port) {
            parts.take_stance(Stance::Watching);
            return false;
        }
        if parts.canvass.is_alone() || !parts.port.has_partner() {
            return true;
        }
        let has_just_settled = self.seeking.poll(parts, self.session);
        if !self.tries_vote_first(&mut parts.port)
            && (parts.port.is_due(&mut self.next_offer, OFFER_EVERY) || has_just_settled)
        {
            if !self.seeking.is_quiet() {
                let offer =
                    if is_fit(parts) { ToPartner::Waiting(self.candidate(parts)) } else { ToPartner::Unfit };
                let line = parts.latest_disk.ahead_of(&parts.port, parts.disk.position);
                parts.port.tell_partner(line, &offer);
            }
            parts.port.tell_partner(None, &ToPartner::Seat(Seat::Wanted { session: self.session }));
        }
        if parts.disk.records().is_some() && parts.port.has_waited_until(self.claim_at) {
            parts.claim();
        }
        false
    }

    fn candidate(&self, parts: &Parts) -> Candidate {
        let gives_way = parts.port.time() < self.gives_way_until || parts.port.is_stopping;
        Candidate { life: parts.life, session: self.session, position: parts.disk.position, gives_way }
    }
}

/// One that has just given way for its disk is not.
fn is_fit(parts: &Parts) -> bool {
    !parts.disk.has_taken(&parts.port, TOO_SLOW) && parts.disk.records().is_some() && !parts.is_out()
}
