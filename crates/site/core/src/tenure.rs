//! What this run knows of its hold on the node: whether its disk is the latest, and whether a copy may be serving.
//!
//! Links, stocks and calls learn that only here. The protocols that decide it report here.

use crate::facts::{Fate, Ticket};
use crate::journal::{self, Journal, Record};
use crate::{Micros, NodeId};

/// The second member of the node's view, which shows that no copy of this run serves too.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Second {
    /// The machine holds each reply until that has confirmed it.
    Standby,
    /// There is one that answers, or is about to be.
    Recorder,
    Lacking,
    /// The node has no witnesses.
    Impossible,
}

/// A history that this disk does not show.
struct LostHistory {
    /// When this run found that, or that an earlier one had.
    found_at: Micros,
    /// Its serials are below this. It is `u64::MAX` until a lease has shown where they end.
    ceiling: u64,
}

pub(crate) struct Tenure {
    may_grant: bool,
    disk_may_be_old: bool,
    lost: Option<LostHistory>,
    second: Second,
    needs_second: bool,
    recorder: Option<NodeId>,
    has_standby: bool,
    stands_alone: bool,
    unrivalled_as_of: Option<Micros>,
    awaits_confirmation: bool,
    leaves_until: Micros,
}

/// The questions.
impl Tenure {
    /// The witnesses have vouched for the disk and still answer, so reserves can be spent.
    pub fn may_grant(&self) -> bool {
        self.may_grant
    }

    /// No witness has spoken for the disk yet, or one has shown it to be old.
    pub fn disk_may_be_old(&self) -> bool {
        self.disk_may_be_old
    }

    /// Whether a call that the disk does not show may have had keys all the same.
    pub fn may_have_lost_calls(&self) -> bool {
        self.disk_may_be_old || self.lost.is_some()
    }

    /// Whether a history that the disk does not show may have had the key with this serial.
    pub fn may_have_lost_serial(&self, serial: u64) -> bool {
        self.disk_may_be_old || self.lost.as_ref().is_some_and(|lost| serial < lost.ceiling)
    }

    /// No second member confirms its replies, so nothing else shows that no copy of it serves too.
    pub fn is_alone(&self) -> bool {
        matches!(self.second, Second::Lacking | Second::Impossible)
    }

    /// It is alone, but need not be. Whatever must outlast its disk waits meanwhile.
    pub fn lacks_second(&self) -> bool {
        self.second == Second::Lacking
    }

    /// It has had a call or a stock, so it is more than a relay.
    pub fn needs_second(&self) -> bool {
        self.needs_second
    }

    /// Its commits reach a second machine, with their bytes.
    pub fn has_standby(&self) -> bool {
        self.has_standby
    }

    #[expect(dead_code, reason = "masks are about to use it")]
    pub fn recorder(&self) -> Option<NodeId> {
        self.recorder
    }

    /// It has no standby, or an operator has said that this may be about to leave. Its voters may never agree.
    pub fn may_be_left_alone(&self) -> bool {
        !self.has_standby || self.stands_alone
    }

    pub fn fate(&self, journal: &Journal, ticket: Ticket) -> Fate {
        if self.second == Second::Impossible { Fate::Stored } else { journal.facts.fate(ticket) }
    }

    /// See [`Input::Leaving`](crate::Input::Leaving).
    pub fn is_leaving(&self, now: Micros) -> bool {
        now < self.leaves_until
    }

    /// Whether it has been shown that no copy of this node had taken over by then. If not, that is asked for.
    pub fn confirm_since(&mut self, since: Micros) -> bool {
        let is_shown = matches!(self.second, Second::Standby | Second::Impossible)
            || self.unrivalled_as_of >= Some(since);
        self.awaits_confirmation |= !is_shown;
        is_shown
    }
}

/// The reports.
impl Tenure {
    pub fn at_start() -> Self {
        Self {
            may_grant: false,
            disk_may_be_old: true,
            lost: None,
            second: Second::Lacking,
            needs_second: false,
            recorder: None,
            has_standby: false,
            stands_alone: false,
            unrivalled_as_of: None,
            awaits_confirmation: false,
            leaves_until: 0,
        }
    }

    pub fn set_may_grant(&mut self, may_grant: bool) {
        self.may_grant = may_grant;
    }

    pub fn set_disk_may_be_old(&mut self, may_be_old: bool) {
        self.disk_may_be_old = may_be_old;
    }

    /// Returns whether any call may now go on.
    pub fn set_cover(&mut self, second: Second, has_standby: bool, stands_alone: bool) -> bool {
        let before = (self.second, self.has_standby);
        (self.second, self.has_standby, self.stands_alone) = (second, has_standby, stands_alone);
        before != (second, has_standby)
    }

    pub fn set_recorder(&mut self, recorder: Option<NodeId>) {
        self.recorder = recorder;
    }

    pub fn want_second(&mut self) {
        self.needs_second = true;
    }

    pub fn leave_until(&mut self, until: Micros) {
        self.leaves_until = until;
    }

    /// Whether [`confirm_since`](Self::confirm_since) has failed since this was last called.
    pub fn take_wish_to_confirm(&mut self) -> bool {
        std::mem::take(&mut self.awaits_confirmation)
    }

    /// Returns whether that is news.
    pub fn on_confirmed(&mut self, as_of: Micros) -> bool {
        self.unrivalled_as_of.replace(as_of) != Some(as_of)
    }

    pub fn load_lost_history(&mut self, now: Micros, value: &[u8]) -> Option<()> {
        self.lost = Some(LostHistory { found_at: now, ceiling: journal::decode(value)? });
        Some(())
    }

    /// The witnesses will vouch for this disk in the next run, which must still know that it lacks a history.
    pub fn note_lost_history(&mut self, journal: &mut Journal, now: Micros) {
        self.lost = Some(LostHistory { found_at: now, ceiling: u64::MAX });
        journal.put(Record::LostDisk, &u64::MAX);
    }

    /// A lease is above every serial of an earlier run, so keys that are numbered from now on are in no lost history.
    pub fn on_leased(&mut self, journal: &mut Journal, lowest_unused: u64) {
        if let Some(lost) = self.lost.as_mut().filter(|lost| lost.ceiling == u64::MAX) {
            lost.ceiling = lowest_unused;
            journal.put(Record::LostDisk, &lost.ceiling);
        }
    }

    /// Its keys have expired once it `lasts` no longer.
    pub fn forget_lost_history(&mut self, journal: &mut Journal, now: Micros, lasts: Micros) {
        if self.lost.take_if(|lost| now - lost.found_at >= lasts).is_some() {
            journal.delete(Record::LostDisk);
        }
    }
}
