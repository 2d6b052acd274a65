//! Lets a slave that lost a reply ask again under the same `Idempotency-Key`, and get the same keys.
//!
//! A reply is stored before its keys leave the ledger, so a crash leaves at least one of the two.

use std::collections::{BTreeMap, VecDeque};

use crate::env::Env;
use crate::journal::Record;
use crate::stock::LINGER;
use crate::{Micros, RetryToken, Served};

#[derive(Default)]
pub(super) struct Delivered {
    replies: BTreeMap<RetryToken, Served>,
    /// Soonest first.
    expiries: VecDeque<(Micros, RetryToken)>,
}

impl Delivered {
    pub fn get(&self, token: RetryToken) -> Option<&Served> {
        self.replies.get(&token)
    }

    pub fn keep(&mut self, env: &mut Env, token: RetryToken, served: Served) {
        env.journal.put(Record::Delivered(token), &served);
        self.insert(env.now, token, served);
    }

    /// The slave could not retry while this node was down, so its time starts again.
    pub fn load(&mut self, now: Micros, token: RetryToken, served: Served) {
        self.insert(now, token, Served { possible_repeat: true, ..served });
    }

    pub fn expire(&mut self, env: &mut Env) {
        while let Some((_, token)) = self.expiries.pop_front_if(|(until, _)| env.now >= *until) {
            self.replies.remove(&token);
            env.journal.delete(Record::Delivered(token));
            // The key was collected 3 s ago, and must have left the files within 5 s.
            env.journal.hurry();
        }
    }

    fn insert(&mut self, now: Micros, token: RetryToken, served: Served) {
        self.replies.insert(token, served);
        self.expiries.push_back((now + LINGER, token));
    }
}
