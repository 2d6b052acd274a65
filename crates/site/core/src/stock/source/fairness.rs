//! Shares one stock between the pairs of applications that use it, max-min: a pair that has had
//! less goes first, and does not answer for what the others take.

use crate::decay::Fading;
use crate::stock::ledger::ByName;
use crate::{AppName, IssueRequest, MILLISECOND, Micros, SECOND};

const MEMORY_S: u64 = 10;
type Bytes = Fading<MEMORY_S>;
/// A pair that has gone without for longer than that counts its request over the whole time, or pairs that seldom get key
/// would all rank alike. The limit keeps a request that is too large from holding back others.
const LONGEST_WAIT_S: u64 = 16 * MEMORY_S;
/// For how long a pair that was short of key holds back those that have had more.
const PRECEDENCE_LASTS: Micros = 250 * MILLISECOND;
/// Like pairs drift this far apart, and must not hold each other back.
const LIKE: f64 = 1.25;
/// A pair is modest while it has had less than this fraction of what the greediest has.
const MODEST: f64 = 0.7;

/// What a pair will lately have had, in bytes, once one of its requests is served.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank(pub u64);

impl Rank {
    /// Pairs of one tier have had the same, to within a factor of √2.
    pub fn tier(self) -> u32 {
        u128::from(self.0.max(1)).pow(2).ilog2()
    }
}

/// What a modest pair may ask of links that refuse its stock.
#[derive(Clone, Copy)]
pub(super) struct Modesty {
    /// It claims this fraction of the stock's rate.
    pub part: f32,
    /// Its shipment may be this many times what it lacks. The rest goes to the greedy, and is less than they are due.
    pub times: f32,
}

#[derive(Default)]
struct Pair {
    served: Bytes,
    waiting_bytes: u32,
    served_at: Option<Micros>,
}

impl Pair {
    fn waited_s(&self, now: Micros) -> u64 {
        self.served_at.map_or(LONGEST_WAIT_S, |at| ((now - at) / SECOND).clamp(MEMORY_S, LONGEST_WAIT_S))
    }
}

#[derive(Default)]
pub(super) struct Fairness {
    pairs: ByName<(AppName, AppName), Pair>,
    /// Idle pairs are forgotten whenever there are more pairs than this.
    room: usize,
    /// The highest rank that has lately been served.
    greediest: Bytes,
    /// What all pairs have had, and the modest ones.
    served: Bytes,
    served_modest: Bytes,
    /// The lowest rank that has lately been short of key, and until when that counts.
    short: Option<(Rank, Micros)>,
}

impl Fairness {
    /// Counts a request as waiting, until it [leaves](Self::leave).
    pub fn enter(&mut self, now: Micros, request: &IssueRequest) -> Rank {
        if self.pairs.len() > self.room {
            self.pairs.retain(|_, pair| pair.waiting_bytes > 0 || pair.waited_s(now) < LONGEST_WAIT_S);
            self.room = 2 * self.pairs.len();
        }
        let pair = self.pair(request);
        pair.waiting_bytes += bytes(request);
        Rank(pair.served.total(now) as u64 + u64::from(pair.waiting_bytes) * MEMORY_S / pair.waited_s(now))
    }

    pub fn leave(&mut self, request: &IssueRequest) {
        self.pair(request).waiting_bytes -= bytes(request);
    }

    pub fn on_served(&mut self, now: Micros, request: &IssueRequest, rank: Rank) {
        let pair = self.pair(request);
        pair.served.add(now, bytes(request));
        pair.served_at = Some(now);
        self.served.add(now, bytes(request));
        if self.modesty(now, rank).is_some() {
            self.served_modest.add(now, bytes(request));
        }
        self.greediest.add(now, (rank.0 as f64 - self.greediest.total(now)) as u32);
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

    /// `None` unless a pair of this rank is modest.
    pub fn modesty(&self, now: Micros, rank: Rank) -> Option<Modesty> {
        let part = rank.0 as f64 / self.greediest.total(now);
        let times = (self.served.total(now) / (2.0 * self.served_modest.total(now) + 1.0)).max(1.0);
        (part < MODEST).then_some(Modesty { part: part as f32, times: times as f32 })
    }

    /// The bytes that greedy pairs must leave in a stock that cannot order more in time.
    pub fn kept_for_modest(&self, now: Micros) -> u32 {
        (0.1 * self.served.per_second(now) + self.served_modest.per_second(now)) as u32
    }

    fn pair(&mut self, request: &IssueRequest) -> &mut Pair {
        self.pairs.entry((request.master.clone(), request.slave.clone())).or_default()
    }
}

fn bytes(request: &IssueRequest) -> u32 {
    request.count * request.key_bytes
}
