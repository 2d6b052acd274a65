//! Finds, among copies of the partner, the one with the latest disk.
//!
//! Two waiting machines agree with no vote, and then stop any other copy of either. That one may hold keys which both
//! lack. So each process that has no session says how far its disk has come, and a waiting machine that is behind
//! deals only with the furthest. This just leaves some offers unmade or unread, as a lossy network could.

use crate::machine::messages::ToPartner;
use crate::machine::port::Port;
use crate::wire::Position;
use crate::{MILLISECOND, Micros};

/// A new process listens for three times as long before it makes or takes an offer.
const TELL_EVERY: Micros = 50 * MILLISECOND;
const WORD_LASTS: Micros = 300 * MILLISECOND;

#[derive(Clone, Copy)]
struct Heard {
    position: Position,
    line: u64,
    until: Micros,
}

#[derive(Default)]
pub(in crate::machine) struct Latest {
    heard: Option<Heard>,
    next_telling: Micros,
}

impl Latest {
    /// Call on every poll while this process could take a role, and has no session with its partner.
    pub fn tell(&mut self, port: &mut Port, own: Position) {
        if port.is_due(&mut self.next_telling, TELL_EVERY) {
            port.tell_partner(None, &ToPartner::Disk(own));
        }
    }

    pub fn on_heard(&mut self, port: &Port, line: u64, position: Position) {
        if self.ahead_of(port, position).is_none_or(|ahead| ahead == line) {
            self.heard = Some(Heard { position, line, until: port.time() + port.patience(WORD_LASTS) });
        }
    }

    /// The connection of a process whose disk is later than this.
    pub fn ahead_of(&self, port: &Port, position: Position) -> Option<u64> {
        self.heard.filter(|it| it.position > position && port.time() < it.until).map(|it| it.line)
    }
}
