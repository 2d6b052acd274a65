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
/// A pair is light if it asks for less than this fraction of what the others get. What it has had cannot show that, since
/// after a few seconds without key the greedy have had less.
const LIGHT: f32 = 0.67;
/// The median moves by this fraction with each of the largest calls.
const MEDIAN_STEP: f32 = 0.03;
/// A stock counts as short for this long after its last refusal, and until the next burst.
const SHORT_FOR: Micros = 20 * SECOND;

/// What a pair will lately have had, in bytes, once one of its requests is served.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    /// False only for a light pair of a stock that is short.
    pub is_heavy: bool,
    pub had: u64,
}

impl Rank {
    /// Pairs of one tier have had the same, to within a factor of √2.
    pub fn tier(self) -> (bool, u32) {
        (self.is_heavy, u128::from(self.had.max(1)).pow(2).ilog2())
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
    asked_at: Option<Micros>,
    /// The recent mean of its gaps, in microseconds for each byte. 0 until it has asked twice.
    asked_gap: f32,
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
    /// The median gap between two of a pair's calls that were served, as in [`Pair::asked_gap`].
    served_gap: f32,
    /// Calls count toward that by their part of this, or many small ones would hide what the greedy get.
    largest_bytes: f32,
    /// While it is short: until when, and for how many seconds light pairs must be provided for.
    shortage: Option<(Micros, f32)>,
    /// What those have asked for, and the last one's count and size of keys.
    asked_light: Fading<30>,
    last_light: Option<(u32, u32)>,
}

impl Fairness {
    /// Counts a request as waiting, until it [leaves](Self::leave).
    pub fn enter(&mut self, now: Micros, request: &IssueRequest) -> Rank {
        if self.pairs.len() > self.room {
            self.pairs.retain(|_, pair| {
                pair.waiting_bytes > 0 || pair.asked_at.is_some_and(|at| now < at + LONGEST_WAIT_S * SECOND)
            });
            self.room = 2 * self.pairs.len();
        }
        let pair = self.pair(request);
        pair.waiting_bytes += bytes(request);
        let had =
            pair.served.total(now) as u64 + u64::from(pair.waiting_bytes) * MEMORY_S / pair.waited_s(now);
        let gap = pair.asked_at.replace(now).map(|at| (now - at) as f32 / bytes(request) as f32);
        let weight = if pair.asked_gap > 0.0 { 0.25 } else { 1.0 };
        pair.asked_gap += gap.map_or(0.0, |gap| weight * (gap - pair.asked_gap));
        let asked_gap = gap.map_or(f32::MAX, |_| pair.asked_gap);
        self.shortage.take_if(|(until, _)| now >= *until);
        let is_light =
            self.shortage.is_some() && self.served_gap > 0.0 && LIGHT * asked_gap > self.served_gap;
        if is_light {
            self.asked_light.add(now, bytes(request));
            self.last_light = Some((request.count, request.key_bytes));
        }
        Rank { is_heavy: !is_light, had }
    }

    pub fn leave(&mut self, request: &IssueRequest) {
        self.pair(request).waiting_bytes -= bytes(request);
    }

    pub fn on_served(&mut self, now: Micros, request: &IssueRequest, rank: Rank) {
        let pair = self.pair(request);
        pair.served.add(now, bytes(request));
        if let Some(gap) = pair.served_at.replace(now).map(|at| (now - at + 1) as f32 / bytes(request) as f32)
        {
            self.largest_bytes = (self.largest_bytes * (1.0 - MEDIAN_STEP / 8.0)).max(bytes(request) as f32);
            let step = 1.0 + MEDIAN_STEP * bytes(request) as f32 / self.largest_bytes;
            let step = if gap > self.served_gap { step } else { 1.0 / step };
            self.served_gap = if self.served_gap > 0.0 { self.served_gap * step } else { gap };
        }
        self.served.add(now, bytes(request));
        if self.modesty(now, rank).is_some() {
            self.served_modest.add(now, bytes(request));
        }
        self.greediest.add(now, (rank.had as f64 - self.greediest.total(now)) as u32);
    }

    pub fn on_shortage(&mut self, now: Micros, rank: Rank) {
        if self.short.is_none_or(|(lowest, until)| rank <= lowest || now >= until) {
            self.short = Some((rank, now + PRECEDENCE_LASTS));
        }
    }

    /// Whether a pair that has had less is going short.
    pub fn must_yield(&self, now: Micros, rank: Rank) -> bool {
        let is_behind =
            |lowest: Rank| (rank.is_heavy, rank.had as f64) > (lowest.is_heavy, LIKE * lowest.had as f64);
        self.short.is_some_and(|(lowest, until)| now < until && is_behind(lowest))
    }

    /// The stock's shortage is more than a dry spell, and key may not come for so many seconds.
    pub fn on_lasting_shortage(&mut self, now: Micros, keyless_s: f32) {
        self.shortage = Some((now + SHORT_FOR + (keyless_s * SECOND as f32) as Micros, keyless_s));
    }

    /// How many of its bound keys of this size a call of this rank must leave for light pairs. One is for a pair that has
    /// yet to ask.
    pub fn kept_from(&self, now: Micros, rank: Rank, key_bytes: u32) -> u32 {
        let Some((_, keyless_s)) = self.shortage.filter(|_| rank.is_heavy && self.pairs.len() > 1) else {
            return 0;
        };
        match self.last_light.unwrap_or((1, key_bytes)) {
            (count, size) if size == key_bytes => {
                let bytes = keyless_s * self.asked_light.per_second(now) as f32;
                let keys = (bytes / key_bytes as f32).round() as u32;
                keys + count.min(keys + 1)
            }
            _ => 0,
        }
    }

    /// `None` unless a pair of this rank is modest.
    pub fn modesty(&self, now: Micros, rank: Rank) -> Option<Modesty> {
        let part = rank.had as f64 / self.greediest.total(now);
        let part = if rank.is_heavy { part } else { part.min(MODEST / 2.0) };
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
