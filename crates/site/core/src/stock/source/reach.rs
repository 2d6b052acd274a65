//! Whether the destination is there to hand over the keys that the source issues.

use crate::channel::Channel;
use crate::env::Env;
use crate::{MILLISECOND, Micros, Refusal, SECOND};

/// Keys are issued without asking the destination only if it has been heard this recently.
const TRUST_SILENCE: Micros = 3 * SECOND;
/// With no path for key, a destination that spoke this recently is taken to be up.
const JUST_HEARD: Micros = 200 * MILLISECOND;
/// Otherwise it is asked, and gets this long to answer.
const ANSWER_WITHIN: Micros = 40 * MILLISECOND;
/// A destination is no longer held to be unreachable once nobody has asked for it in this long.
const SUSPICION_LASTS: Micros = 3 * SECOND;

#[derive(Clone, Copy)]
struct Suspicion {
    since: Micros,
    until: Micros,
}

#[derive(Default)]
pub(super) struct Reach {
    /// When the connection last broke.
    disconnected: Option<Micros>,
    /// It has left a request unanswered, so others are refused without waiting.
    suspicion: Option<Suspicion>,
}

impl Reach {
    pub fn is_answering(&self, channel: &Channel, now: Micros) -> bool {
        channel.is_open()
            && now < channel.heard + TRUST_SILENCE
            && self.disconnected.is_none_or(|at| channel.heard > at)
    }

    /// Why a request that came at `arrived` must be refused, now that routing has found no path. A
    /// destination that is up is short of key. Returns `None` while it is being asked if it is.
    pub fn explain_no_path(
        &mut self,
        env: &mut Env,
        channel: &mut Channel,
        arrived: Micros,
    ) -> Option<Refusal> {
        let sign = channel.last_sign();
        if self.is_suspect() || self.disconnected.is_some_and(|at| at >= sign) {
            Some(Refusal::PeerUnreachable)
        } else if (channel.is_open() || channel.greeted.is_some()) && arrived < sign + JUST_HEARD {
            Some(Refusal::Shortage)
        } else if env.reached(arrived + ANSWER_WITHIN) {
            self.suspect(env.now);
            Some(Refusal::PeerUnreachable)
        } else {
            channel.probe(env);
            None
        }
    }

    pub fn on_disconnected(&mut self, now: Micros) {
        self.disconnected = Some(now);
    }

    pub fn is_suspect(&self) -> bool {
        self.suspicion.is_some()
    }

    /// Begins a suspicion, or makes one last longer.
    pub fn suspect(&mut self, now: Micros) {
        let since = self.suspicion.map_or(now, |suspicion| suspicion.since);
        self.suspicion = Some(Suspicion { since, until: now + SUSPICION_LASTS });
    }

    /// Any sign of life ends a suspicion.
    pub fn review(&mut self, channel: &Channel, now: Micros) {
        self.suspicion.take_if(|suspicion| channel.last_sign() > suspicion.since || now >= suspicion.until);
    }
}
