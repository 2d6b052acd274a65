//! What a machine has in every role.

use rand::CryptoRng;

use super::calls::Calls;
use super::canvass::Canvass;
use super::directory::Directory;
use super::disk::Disk;
use super::port::Port;
use super::reach::Reach;
use super::replaced::Replaced;
use super::vote::Stance;
use super::votes::Votes;
use crate::stock::Unissued;
use crate::wire::Incarnation;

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
    pub entropy: Entropy,
    /// See [`Candidate::life`](super::messages::Candidate::life).
    pub life: u64,
    /// The latest incarnation of this node that this machine knows of.
    pub latest: Incarnation,
    /// Each key that the node has given out has an audit entry at one of its machines, or is listed as in doubt.
    pub has_all_entries: bool,
    /// What the partner's last run left. It is in one process's memory only, so only one run can issue it.
    pub unissued: Unissued,
}

impl Parts {
    pub fn take_stance(&mut self, stance: Stance) {
        self.canvass.take(&mut self.port, &self.directory, stance);
    }

    pub fn claim(&mut self, only_if_held: bool) {
        if !self.reach.should_yield(&mut self.port) {
            self.canvass.claim(&mut self.port, &self.directory, only_if_held);
        }
    }

    pub fn miss_partner(&mut self) {
        self.reach.miss_partner(&mut self.port, &self.directory, &self.canvass.roll().voters);
    }

    pub fn new_incarnation(&mut self) -> Incarnation {
        let after = self.latest.max(self.disk.position.incarnation).number.saturating_add(1);
        self.latest = Incarnation { number: after.max(self.port.now.unix_ms), nonce: self.port.random() };
        self.latest
    }
}
