//! Keeps a brief failure from the nodes that are far from it.
//!
//! A takeover is a score of urgent reports that end where they began, and each would wake the whole network. So
//! word of a failure waits where its reach ends, and what follows from that reporter on that link waits behind it.

use super::News;
use crate::env::Env;
use crate::{MILLISECOND, Micros, NodeId};

const WAIT: Micros = 200 * MILLISECOND;

/// Each with the neighbour that has no need of it.
#[derive(Default)]
pub(crate) struct FarNews {
    waiting: Vec<(News, Option<NodeId>)>,
    due: Micros,
}

impl FarNews {
    /// Returns false if it must be passed on now.
    pub fn hold(&mut self, now: Micros, news: News, has_heard: Option<NodeId>) -> bool {
        let subject = |news: &News| (news.report.reporter, news.report.peer);
        let holds = news.can_wait || self.waiting.iter().any(|(held, _)| subject(held) == subject(&news));
        if self.waiting.is_empty() {
            self.due = now + WAIT;
        }
        self.waiting.extend(holds.then_some((news, has_heard)));
        holds
    }

    /// A briefing tells of failures too, and word that they are over must then not wait.
    pub fn take_due(&mut self, env: &mut Env, has_briefed: bool) -> Vec<(News, Option<NodeId>)> {
        let is_due = !self.waiting.is_empty() && (has_briefed || env.reached(self.due));
        if is_due { std::mem::take(&mut self.waiting) } else { Vec::new() }
    }
}
