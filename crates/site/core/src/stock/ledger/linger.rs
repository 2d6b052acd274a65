//! The time that a caller who may have lost a reply gets to ask again.

use std::collections::VecDeque;

use crate::env::Env;
use crate::planted::{self, Bug};
use crate::{Micros, SECOND};

pub(crate) const LINGER: Micros = 3 * SECOND;

/// Gives each item back after [`LINGER`], counted afresh if the node has been unable to answer.
pub(super) struct Lingering<T>(VecDeque<(Micros, T)>);

impl<T> Default for Lingering<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Lingering<T> {
    pub fn push(&mut self, since: Micros, item: T) {
        self.0.push_back((since, item));
    }

    pub fn pop_due(&mut self, env: &Env) -> Option<(Micros, T)> {
        let resumed_at = if planted::has(Bug::CountPausedTime) { 0 } else { env.resumed_at };
        self.0.pop_front_if(|(since, _)| env.now >= resumed_at.max(*since) + LINGER)
    }
}
