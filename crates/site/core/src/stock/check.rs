//! A lone machine's question to a stock's other end, put after a call came, in case a copy of it has served too.
//!
//! Every key is bound at the destination first. So once that has answered, a source knows of every ID that the call's
//! must follow. A destination asks for the sake of [`rivals`](super::rivals). A second member rules out a copy, so
//! a node that has one never asks.

use super::shared::Shared;
use crate::env::Env;
use crate::wire::CheckMessage;
use crate::{MILLISECOND, Micros};

/// A rekey can wait for one answer at each end, and must bear several losses in all.
const ASK_AGAIN_AFTER: Micros = 20 * MILLISECOND;

#[derive(Default)]
pub(crate) struct Check {
    /// When this session last asked, and when the latest question was put that has been answered.
    asked_at: Option<Micros>,
    answered_as_of: Option<Micros>,
    /// The ceiling of the last rival that a source has heard of, and when it did.
    rival: Option<(u64, Micros)>,
}

impl Check {
    /// Whether a call that came then may be served.
    pub fn covers(&self, env: &Env, arrived: Micros) -> bool {
        !env.tenure.is_alone() || self.answered_as_of >= Some(arrived)
    }

    /// Whether [`ask`](Self::ask) would. If not, the node will be polled when it would.
    pub fn is_due(&self, env: &mut Env, arrived: Micros) -> bool {
        !self.covers(env, arrived)
            && self.asked_at.is_none_or(|at| at < arrived || env.reached(at + ASK_AGAIN_AFTER))
    }

    /// `arrived` is that of the latest call that waits.
    pub fn ask(&mut self, env: &mut Env, shared: &mut Shared, arrived: Micros) {
        if shared.channel.is_open() && self.is_due(env, arrived) {
            if self.asked_at.replace(env.now) >= Some(arrived) {
                shared.channel.probe(env);
            }
            shared.send(CheckMessage::Check(env.now));
            env.wake_at(env.now + ASK_AGAIN_AFTER);
        }
    }

    /// Whether the destination has been in this session since the last rival was heard of. If not, it is asked.
    ///
    /// A source must bind nothing until then. Its listing would call that rival's keys finished, as they are lower.
    pub fn outlasts_rival(&mut self, env: &mut Env, shared: &mut Shared, ceiling: u64) -> bool {
        if ceiling == 0 {
            return true;
        }
        self.rival.take_if(|(known, _)| *known != ceiling);
        let (_, heard_at) = *self.rival.get_or_insert((ceiling, env.now));
        if !shared.channel.liveness.is_suspect(env.now) {
            self.ask(env, shared, heard_at);
        }
        self.covers(env, heard_at)
    }

    pub fn on_answer(&mut self, asked_at: Micros) {
        self.answered_as_of = self.answered_as_of.max(self.asked_at.min(Some(asked_at)));
    }
}
