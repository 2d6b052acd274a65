//! A process offers the keys that are on its disk and not on its node's: all of them if it has been stopped as a second
//! copy, and otherwise those that a copy of its partner's disk has [overwritten](crate::stock::Overwritten).
//!
//! Its disk may be the only one that has them, if all the others have been restored. It talks only to its partner, so
//! they stay in the site. If that is the standby, it passes the messages on.

use super::identity::replaced::ASK_EVERY;
use super::messages::{Leftovers, ToPartner};
use super::{Machine, State};
use crate::stock::Ledger;

impl Machine {
    /// Call on every poll. Nobody tells a stopped copy of `finalise`, so it is the active machine that waits for that.
    pub(super) fn offer_leftovers(&mut self) {
        let has_any = self.parts.replaced.is_copy || !self.parts.disk.overwritten.is_empty();
        let port = &mut self.parts.port;
        if !has_any || port.is_shut_out() || !port.is_due(&mut self.next_offer, ASK_EVERY) {
            return;
        }
        self.parts.disk.review_overwritten(port);
        let mut extents = Vec::from_iter(self.parts.disk.overwritten.extents());
        extents.extend(self.stopped_ledger().map(|it| it.accounts.extents()).unwrap_or_default());
        if extents.is_empty() {
            return;
        }
        let mut messages = vec![Leftovers::Extents(extents)];
        while matches!(self.state, State::Active(_))
            && let Some(message) = messages.pop()
        {
            messages.extend(self.answer_leftovers(message));
        }
        let line = self.session_line();
        for message in messages.into_iter().filter(|_| self.parts.port.has_partner()).collect::<Vec<_>>() {
            self.parts.port.tell_partner(line, &ToPartner::Leftovers(None, message));
        }
    }

    /// `via` is the standby's connection to the copy.
    pub(super) fn on_leftovers(&mut self, line: u64, via: Option<u64>, message: Leftovers) {
        let onward = match &self.state {
            State::Following(following) if line != following.line => Some((following.line, Some(line))),
            State::Following(_) => via.map(|copy| (copy, None)),
            _ => None,
        };
        match onward {
            Some((to, via)) => self.parts.port.tell_partner(Some(to), &ToPartner::Leftovers(via, message)),
            None => {
                for answer in self.answer_leftovers(message) {
                    self.parts.port.tell_partner(Some(line), &ToPartner::Leftovers(via, answer));
                }
            }
        }
    }

    fn answer_leftovers(&mut self, message: Leftovers) -> Vec<Leftovers> {
        let port = &self.parts.port;
        let (me, now) = (port.config.id, port.now);
        let node = match &mut self.state {
            State::Active(active) => active.node.as_mut(),
            _ => None,
        };
        match (message, node) {
            (Leftovers::Extents(extents), Some(node)) => {
                let skipped =
                    extents.iter().map(|(stock, serials)| (*stock, node.skipped_within(*stock, serials)));
                let skipped = skipped.filter(|(_, ranges)| !ranges.is_empty());
                skipped.map(|(stock, ranges)| Leftovers::Skipped(stock, ranges)).collect()
            }
            (Leftovers::Skipped(stock, ranges), _) => {
                let offer = self.parts.disk.overwritten.leftovers(stock, &ranges);
                let offer = offer.or_else(|| {
                    let offer = self.stopped_ledger()?.accounts.leftovers(me, stock, &ranges)?;
                    offer.with_ages(self.parts.disk.records()?, stock)
                });
                Vec::from_iter(offer.map(|it| Leftovers::Keys(stock, it.keys, it.end)))
            }
            (Leftovers::Keys(stock, keys, end), Some(node)) => {
                node.on_leftovers(now, stock, keys, end);
                self.parts.port.wake = now.micros;
                Vec::new()
            }
            (_, None) => Vec::new(),
        }
    }

    fn stopped_ledger(&mut self) -> Option<&Ledger> {
        let is_stopped = self.parts.replaced.is_copy && matches!(self.state, State::Waiting(_));
        is_stopped.then(|| self.parts.disk.ledger(self.parts.port.config.id))?
    }
}
