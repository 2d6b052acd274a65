//! A process that has been stopped as a second copy offers its keys to the one that runs its node.
//!
//! Its disk may be the only one that has them, if all the others have been restored. It talks only to its partner, so
//! they stay in the site. If that is the standby, it passes the messages on.

use super::identity::replaced::ASK_EVERY;
use super::messages::{Leftovers, ToPartner};
use super::{Machine, State};
use crate::stock::Ledger;
use crate::wire::AFTER_0_4;

impl Machine {
    /// Call on every poll.
    pub(super) fn offer_leftovers(&mut self) {
        let port = &mut self.parts.port;
        let may_offer = port.has_partner() && !port.is_shut_out() && port.config.topology.allows(AFTER_0_4);
        if self.parts.replaced.is_copy && may_offer && port.is_due(&mut self.next_offer, ASK_EVERY) {
            let extents = self.stopped_ledger().map(Ledger::extents).unwrap_or_default();
            if !extents.is_empty() {
                self.parts.port.tell_partner(None, &ToPartner::Leftovers(None, Leftovers::Extents(extents)));
            }
        }
    }

    /// `via` is the standby's connection to the copy.
    pub(super) fn on_leftovers(&mut self, line: u64, via: Option<u64>, message: Leftovers) {
        let (me, now) = (self.parts.port.config.id, self.parts.port.now);
        let answer = match (message, &mut self.state) {
            (message, State::Following(following)) => {
                let (to, via) =
                    if line == following.line { (via, None) } else { (Some(following.line), Some(line)) };
                if to.is_some() {
                    self.parts.port.tell_partner(to, &ToPartner::Leftovers(via, message));
                }
                return;
            }
            (Leftovers::Extents(extents), State::Active(active)) => {
                let Some(node) = &active.node else { return };
                let skipped =
                    extents.iter().map(|(stock, serials)| (*stock, node.skipped_within(*stock, serials)));
                let skipped = skipped.filter(|(_, ranges)| !ranges.is_empty());
                Vec::from_iter(skipped.map(|(stock, ranges)| Leftovers::Skipped(stock, ranges)))
            }
            (Leftovers::Skipped(stock, ranges), State::Waiting(_)) => {
                let keys = self.stopped_ledger().map(|ledger| ledger.leftovers(me, stock, &ranges));
                Vec::from_iter(keys.filter(|keys| !keys.is_empty()).map(|keys| Leftovers::Keys(stock, keys)))
            }
            (Leftovers::Keys(stock, keys), State::Active(active)) => {
                if let Some(node) = &mut active.node {
                    node.on_leftovers(now, stock, keys);
                }
                return;
            }
            _ => return,
        };
        for message in answer {
            self.parts.port.tell_partner(Some(line), &ToPartner::Leftovers(via, message));
        }
    }

    fn stopped_ledger(&mut self) -> Option<&Ledger> {
        let is_stopped = self.parts.replaced.is_copy && matches!(self.state, State::Waiting(_));
        is_stopped.then(|| self.parts.disk.ledger(self.parts.port.config.id))?
    }
}
