//! Takes leases of [serial numbers](crate::serials) from the witnesses.
//!
//! A witness gives each range to one run, and any two quorums overlap. So no two runs share a serial number.

use super::Witnesses;
use crate::env::Env;
use crate::serials::{Serials, clock_bound};
use crate::wire::KeptNote;

impl Witnesses {
    pub(super) fn advance_lease(&mut self, env: &mut Env, serials: &mut Serials) {
        if !serials.has_read_clock() {
            let is_first_hand =
                |witness| self.answers.first.get(&witness).is_some_and(|kept| kept.first_hand);
            serials.start_above_clock(env.unix_ms, !self.has_given_up && self.is_quorum(is_first_hand));
        }
        if std::mem::take(&mut self.is_ceiling_lost) {
            serials.on_rival(clock_bound(env.unix_ms));
        }
        if let Some(ceiling) = serials.renewal(self.note.serial_ceiling) {
            if env.reached(serials.renewal_time(env.now, env.unix_ms)) {
                self.note.serial_ceiling = ceiling;
                self.write(env);
            }
            return;
        }
        let (ceiling, from) = (self.note.serial_ceiling, serials.first_unleased());
        let is_reached = |kept: &KeptNote| kept.note.serial_ceiling >= ceiling;
        let is_given = |kept: &KeptNote| {
            let is_ours = kept.lease.is_some_and(|(run, start)| run == self.run && start <= from);
            is_reached(kept) && (is_ours || serials.is_leased_to(ceiling))
        };
        if !env.journal.is_done(&self.written) {
            return;
        }
        if self.is_quorum(|witness| self.answers.has_noted(witness, is_given)) {
            serials.on_leased(ceiling);
            self.leased = ceiling;
            self.drop_closed_lists(env);
        } else if self.answers.latest.values().any(|kept| is_reached(kept) && !is_given(kept)) {
            serials.on_rival(ceiling);
            env.wake_at(env.now);
        }
    }
}
