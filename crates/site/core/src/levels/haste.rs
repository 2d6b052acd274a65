//! Paces urgent news of far links, in a map with areas.
//!
//! When many nodes start together, every trunk has several urgent reports. A packet for each at every node grows as the
//! square of the network. So past the first few, they share one packet every [`SPACING`].

use super::News;
use crate::env::Env;
use crate::{MILLISECOND, Micros};

const SPACING: Micros = 10 * MILLISECOND;
/// A failure or two are told at once.
const BURST: u64 = 8;

#[derive(Default)]
pub(crate) struct Haste {
    /// Each packet adds a [`SPACING`] to it.
    owed_until: Micros,
    last_at: Option<Micros>,
    is_overdue: bool,
}

impl Haste {
    /// Whether it is still urgent. If not, [`is_due`](Self::is_due) says when to send it.
    pub fn admits(&mut self, env: &Env, news: &News) -> bool {
        if !news.is_urgent || news.report.reach > 0 || !env.config.topology.areas.is_divided() {
            return news.is_urgent;
        }
        // All of one turn's share a packet.
        let is_admitted = self.last_at == Some(env.now) || env.now >= self.next_at();
        if is_admitted {
            self.spend(env.now);
        }
        self.is_overdue |= !is_admitted;
        is_admitted
    }

    pub fn is_due(&mut self, env: &mut Env) -> bool {
        let is_due = self.is_overdue && env.reached(self.next_at());
        if is_due {
            self.is_overdue = false;
            self.spend(env.now);
        }
        is_due
    }

    fn next_at(&self) -> Micros {
        self.owed_until.saturating_sub((BURST - 1) * SPACING)
    }

    fn spend(&mut self, now: Micros) {
        if self.last_at.replace(now) != Some(now) {
            self.owed_until = self.owed_until.max(now) + SPACING;
        }
    }
}
