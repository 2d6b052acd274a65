//! A machine with no role. It becomes active by agreement with its partner, by a vote of the
//! witnesses or on an operator's word, unless the partner leads it first.

use super::messages::{Candidate, ToPartner};
use super::parts::Parts;
use super::port::Port;
use super::vote::Stance;
use crate::wire::Position;
use crate::{MILLISECOND, Micros, Side};

const OFFER_EVERY: Micros = 50 * MILLISECOND;
/// An heir tries the vote for this long before it agrees with a partner that has restarted, which could freeze key.
const VOTE_FIRST_FOR: Micros = 20 * MILLISECOND;
/// A machine that may be behind lets its partner go first for this long.
pub(super) const PATIENCE: Micros = 300 * MILLISECOND;
/// A commit that takes this much longer at one machine than at the other has stalled.
pub(super) const DISK_LAG: Micros = 100 * MILLISECOND;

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
    partner_heard: Option<Micros>,
    /// Since when the partner has said that it is in session with another process.
    spurned_since: Option<Micros>,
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
            partner_heard: None,
            spurned_since: None,
        }
    }

    pub fn give_way(&mut self, now: Micros) {
        self.gives_way_until = now + PATIENCE;
    }

    pub fn tries_vote_first(&self, port: &mut Port) -> bool {
        self.is_heir && !port.reached(self.began + VOTE_FIRST_FOR)
    }

    pub fn offer_now(&mut self) {
        self.next_offer = 0;
    }

    /// The partner is running, so there is no need for a vote.
    pub fn on_partner_heard(&mut self, parts: &mut Parts, is_taken: bool) {
        let now = parts.port.time();
        parts.take_stance(Stance::Watching);
        (self.claim_at, self.partner_heard) = (now + parts.port.patience(PATIENCE), Some(now));
        self.spurned_since = is_taken.then(|| self.spurned_since.unwrap_or(now));
        if self.is_spurned() {
            parts.replaced.on_copy_seen(now);
        }
    }

    pub fn on_partner_unfit(&mut self) {
        if self.was_in_step {
            self.claim_at = 0;
        }
    }

    pub fn is_spurned(&self) -> bool {
        self.spurned_since.is_some_and(|since| self.partner_heard >= Some(since + PATIENCE))
    }

    pub fn hears_partner(&self, now: Micros) -> bool {
        self.partner_heard.is_some_and(|at| now < at + PATIENCE)
    }

    /// Whether this machine should be the active one, and not its partner, which is waiting too.
    pub fn outranks(&self, parts: &Parts, partner: &Candidate) -> bool {
        let rank =
            |candidate: &Candidate, side| (candidate.position, !candidate.gives_way, side == Side::First);
        let side = parts.port.machines.side;
        is_fit(parts) && rank(&self.candidate(parts), side) > rank(partner, side.other())
    }

    /// Returns whether this machine is now to be active on its own.
    pub fn poll(&mut self, parts: &mut Parts) -> bool {
        if parts.replaced.is_copy(&parts.port) || parts.disk.is_unreadable {
            parts.take_stance(Stance::Watching);
            return false;
        }
        // A second machine that has been removed has no one left to stand in for.
        if !parts.port.has_partner() {
            return parts.port.machines.side == Side::First;
        }
        if parts.canvass.is_alone() {
            return true;
        }
        if !self.tries_vote_first(&mut parts.port) && parts.port.is_due(&mut self.next_offer, OFFER_EVERY) {
            let offer =
                if is_fit(parts) { ToPartner::Waiting(self.candidate(parts)) } else { ToPartner::Unfit };
            parts.port.tell_partner(None, &offer);
        }
        if is_fit(parts) && parts.port.has_waited_until(self.claim_at) {
            parts.claim(parts.disk.position == Position::default());
        }
        false
    }

    fn candidate(&self, parts: &Parts) -> Candidate {
        let gives_way = parts.port.time() < self.gives_way_until;
        let &Parts { life, has_all_entries, .. } = parts;
        Candidate {
            life,
            session: self.session,
            position: parts.disk.position,
            gives_way,
            has_all_entries,
            reads_pages: true,
        }
    }
}

fn is_fit(parts: &Parts) -> bool {
    let is_stalled = parts
        .disk
        .busy_since()
        .is_some_and(|since| parts.port.time() >= since + parts.port.patience(DISK_LAG));
    !is_stalled
        && !parts.disk.is_unreadable
        && parts.disk.records().is_some()
        && !parts.replaced.is_copy(&parts.port)
}
