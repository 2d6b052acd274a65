//! Shares one stock between the pairs of applications that use it, max-min: a pair that has had
//! less goes first, and does not answer for what the others take.

use std::collections::BTreeMap;

use crate::decay::Fading;
use crate::stock::ledger::ByName;
use crate::{AppName, IssueRequest, MILLISECOND, Micros, SECOND};

const MEMORY_S: u64 = 10;
type Bytes = Fading<MEMORY_S>;
/// A pair that has waited longer than that counts its request over the whole wait, or pairs that seldom ask would all
/// rank alike, and the same ones would always lose. The limit keeps a request that is too large from holding back others.
const LONGEST_WAIT_S: u64 = 16 * MEMORY_S;
/// For how long a pair that was short of key holds back those that have had more.
const PRECEDENCE_LASTS: Micros = 250 * MILLISECOND;
/// Like pairs drift this far apart, and must not hold each other back.
const LIKE: f64 = 1.25;

/// What a pair will lately have had, in bytes, once one of its requests is served.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank(u64);

impl Rank {
    /// Pairs of one tier have had the same, to within a factor of two.
    pub fn tier(self) -> u32 {
        self.0.max(1).ilog2()
    }
}

#[derive(Default)]
struct Pair {
    served: Bytes,
    waiting_bytes: u32,
    unserved_since: Option<Micros>,
}

#[derive(Default)]
pub(super) struct Shares {
    pairs: ByName<(AppName, AppName), Pair>,
    /// Idle pairs are forgotten whenever there are more pairs than this.
    room: usize,
    served_by_tier: BTreeMap<u32, Bytes>,
    /// The lowest rank that has lately been short of key, and until when that counts.
    short: Option<(Rank, Micros)>,
}

impl Shares {
    /// Counts a request as waiting, until it [leaves](Self::leave).
    pub fn enter(&mut self, now: Micros, request: &IssueRequest) -> Rank {
        if self.pairs.len() > self.room {
            self.pairs.retain(|_, pair| {
                pair.waiting_bytes > 0 || pair.unserved_since.is_some() || pair.served.total(now) >= 1.0
            });
            self.room = 2 * self.pairs.len();
        }
        let pair = self.pair(request);
        pair.waiting_bytes += bytes(request);
        let waited_s =
            ((now - *pair.unserved_since.get_or_insert(now)) / SECOND).clamp(MEMORY_S, LONGEST_WAIT_S);
        Rank(pair.served.total(now) as u64 + u64::from(pair.waiting_bytes) * MEMORY_S / waited_s)
    }

    pub fn leave(&mut self, request: &IssueRequest) {
        self.pair(request).waiting_bytes -= bytes(request);
    }

    pub fn on_served(&mut self, now: Micros, request: &IssueRequest, rank: Rank) {
        let pair = self.pair(request);
        pair.served.add(now, bytes(request));
        pair.unserved_since = None;
        self.served_by_tier.entry(rank.tier()).or_default().add(now, bytes(request));
    }

    pub fn on_shortage(&mut self, now: Micros, rank: Rank) {
        if self.short.is_none_or(|(lowest, until)| rank <= lowest || now >= until) {
            self.short = Some((rank, now + PRECEDENCE_LASTS));
        }
    }

    /// Whether a pair that has had less is going short.
    pub fn must_yield(&self, now: Micros, rank: Rank) -> bool {
        self.short.is_some_and(|(lowest, until)| now < until && rank.0 as f64 > LIKE * lowest.0 as f64)
    }

    /// The bytes a second that pairs up to about this tier get, unless that is nearly all of the stock's.
    pub fn modest_rate(&self, now: Micros, tier: u32) -> Option<u32> {
        let rate = |(_, served): (_, &Bytes)| served.per_second(now);
        let modest: f64 = self.served_by_tier.range(..tier + 2).map(rate).sum();
        let greedy: f64 = self.served_by_tier.range(tier + 2..).map(rate).sum();
        (greedy > (modest / 8.0).max(1.0)).then_some(modest as u32)
    }

    fn pair(&mut self, request: &IssueRequest) -> &mut Pair {
        self.pairs.entry((request.master.clone(), request.slave.clone())).or_default()
    }
}

fn bytes(request: &IssueRequest) -> u32 {
    request.count * request.key_bytes
}
