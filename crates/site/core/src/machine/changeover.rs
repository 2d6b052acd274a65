//! Moves a node's two machines to the voters that both are configured with.
//!
//! A machine could be restored with the old list, and win there while its partner wins on the new. So the
//! old list is closed first, and neither machine clears it again. All steps fall within one session.

use super::follower::{Follower, Mark};
use super::messages::Order;
use super::parts::Parts;
use crate::planted::{self, Bug};
use crate::{Micros, SECOND};

/// An attempt is given up after this long, and the old list cleared again for as long.
const ATTEMPT: Micros = SECOND;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Step {
    #[default]
    Idle,
    /// Shows that the new voters answer, and undoes whatever an earlier attempt left there.
    ClosingNew,
    /// The follower has yet to confirm that it has stopped clearing the old list.
    Quieting(Mark),
    ClosingOld,
    /// The follower has yet to show that it still follows. It could have won just before the list was closed.
    Confirming(Mark),
}

#[derive(Default)]
pub(super) struct Changeover {
    step: Step,
    /// When the attempt ends, or the next may begin.
    until: Micros,
    /// The name of the list that the attempt is for.
    to: u64,
}

impl Changeover {
    /// The node's next commit stores the new list.
    pub fn poll(&mut self, parts: &mut Parts, follower: &mut Follower) {
        let Parts { port, directory, canvass, .. } = parts;
        let wanted = canvass.wanted.name;
        let is_agreed = follower.wanted == wanted && canvass.roll().name != wanted && canvass.is_releasing();
        let (roll, is_quiet) = match self.step {
            Step::Idle => {
                if is_agreed && port.reached(self.until) {
                    *self = Self { step: Step::ClosingNew, until: port.time() + ATTEMPT, to: wanted };
                    canvass.close(port, directory, canvass.wanted.clone());
                    port.wake = port.wake.min(self.until);
                }
                return;
            }
            _ if !is_agreed || wanted != self.to || port.reached(self.until) => {
                (self.step, self.until) = (Step::Idle, port.time() + ATTEMPT);
                (canvass.roll().clone(), false)
            }
            Step::ClosingNew if canvass.has_closed(port) => (canvass.roll().clone(), true),
            Step::Quieting(mark) if follower.confirmed >= mark => {
                self.step = Step::ClosingOld;
                if planted::has(Bug::KeepOldListOpen) {
                    return;
                }
                return canvass.close(port, directory, canvass.roll().clone());
            }
            Step::ClosingOld if canvass.has_closed(port) => {
                self.step = Step::Confirming(follower.mark());
                return;
            }
            Step::Confirming(mark) if follower.confirmed >= mark => {
                *self = Self::default();
                (canvass.wanted.clone(), false)
            }
            _ => return,
        };
        follower.push(port, Order::Voters { list: roll.voters.clone(), is_quiet });
        canvass.adopt(roll, is_quiet);
        if is_quiet {
            self.step = Step::Quieting(follower.mark());
        }
    }
}
