//! What a machine has in every role.

use rand::CryptoRng;

use super::calls::Calls;
use super::canvass::Canvass;
use super::directory::Directory;
use super::disk::{DISK_LAG, Disk};
use super::latest::Latest;
use super::port::Port;
use super::reach::Reach;
use super::replaced::Replaced;
use super::vote::Stance;
use super::votes::Votes;
use crate::planted::{self, Bug};
use crate::stock::Unissued;
use crate::wire::{Incarnation, MachineMessage, Position};
use crate::{Micros, SECOND};

/// A machine that is well, and has still not won by then, stops holding up its partner's claim.
const PREFERRED_FOR: Micros = SECOND / 2;

pub(super) type Entropy = Box<dyn FnMut() -> Box<dyn CryptoRng + Send> + Send>;

pub(super) struct Parts {
    pub port: Port,
    pub disk: Disk,
    pub directory: Directory,
    pub canvass: Canvass,
    pub reach: Reach,
    /// This process's own votes for other nodes. `None` while it may be a second copy, which would vote twice.
    pub votes: Option<Votes>,
    pub calls: Calls,
    pub replaced: Replaced,
    pub latest_disk: Latest,
    pub entropy: Entropy,
    /// See [`Candidate::life`](super::messages::Candidate::life).
    pub life: u64,
    /// The highest number that this process knows its node to have had, and the nonce of its own incarnations.
    pub latest: Incarnation,
    /// What the partner's last run left. It is in one process's memory only, so only one run can issue it.
    pub unissued: Unissued,
}

impl Parts {
    pub fn take_stance(&mut self, stance: Stance) {
        self.canvass.take(&mut self.port, &self.directory, stance);
    }

    /// Call on every poll for as long as this machine should be alone. A grant is kept until both machines give it
    /// back, so one that could not serve must take none.
    pub fn claim(&mut self) {
        let Self { port, disk, directory, canvass, reach, .. } = self;
        let is_rash = planted::has(Bug::ClaimUnfit);
        if (port.is_stopping || disk.has_taken(port, DISK_LAG)) && !is_rash {
            return canvass.take(port, directory, Stance::Watching);
        }
        for voter in canvass.roll().voters.iter().filter(|_| canvass.is_last_resort) {
            directory.tell_first_machine(port, *voter, MachineMessage::PartnerRevoked);
        }
        let since = canvass.want(port.time());
        let may_claim = (is_rash || disk.has_worked_since(since)) && !reach.should_yield(port);
        canvass.claim(port, directory, may_claim, disk.position == Position::default());
        if reach.has_stale_success(port) && port.time() < since + PREFERRED_FOR {
            reach.miss_partner(port, directory, &canvass.roll().voters);
        }
    }

    /// Call on every poll while the partner is silent. What a claim must first show is then known in time.
    pub fn miss_partner(&mut self) {
        if self.reach.miss_partner(&mut self.port, &self.directory, &self.canvass.roll().voters) {
            self.canvass.ask_now();
            self.disk.try_out();
        }
    }

    /// Whether this process must take no role.
    pub fn is_out(&self) -> bool {
        self.replaced.is_copy || self.disk.is_unreadable || self.port.is_shut_out()
    }

    pub fn learn_of(&mut self, number: u64) {
        self.latest.number = self.latest.number.max(number);
    }
}
