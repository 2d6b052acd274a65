//! Keeps a lone machine from issuing keys below those of a copy of itself.
//!
//! Every key is bound at the destination first. So once that has answered a question put after a call came, this
//! node knows of every ID that the call's must follow.

use super::NUDGE;
use crate::Micros;
use crate::env::Env;
use crate::stock::shared::Shared;
use crate::wire::StockMessage;

#[derive(Default)]
pub(crate) struct Check {
    /// When this session last asked, and when the latest question was put that has been answered.
    asked_at: Option<Micros>,
    answered_as_of: Option<Micros>,
}

impl Check {
    /// Whether a call that came then may be served.
    pub fn covers(&self, env: &Env, arrived: Micros) -> bool {
        !env.is_alone || self.answered_as_of >= Some(arrived)
    }

    /// `arrived` is that of the latest call that waits.
    pub fn ask(&mut self, env: &Env, shared: &mut Shared, arrived: Micros) {
        let is_due = self.asked_at.is_none_or(|at| at < arrived || env.now >= at + NUDGE);
        if is_due && !self.covers(env, arrived) && shared.channel.is_open() {
            self.asked_at = Some(env.now);
            shared.send(StockMessage::Check(env.now));
        }
    }

    pub fn on_answer(&mut self, asked_at: Micros) {
        self.answered_as_of = self.answered_as_of.max(self.asked_at.min(Some(asked_at)));
    }
}
