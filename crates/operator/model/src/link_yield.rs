//! How much key a simulated link yields, and when.
//!
//! The rate runs in straight lines between log-normal points drawn from the seed. It is therefore
//! never negative, has exactly the stated mean, and can be integrated from any time without replay.

use rand::Rng;
use rand_distr::LogNormal;

use crate::seeded::{Purpose, stream};

/// Points this far apart give the rate a correlation time of 10 s.
const POINT_GAP_S: f64 = 40.0 / 3.0;
/// Between two points, the variance averages two thirds of theirs.
const POINT_VARIANCE: f64 = 1.5;

/// One link's output. Times are seconds since the cluster started, and must not go back. The result
/// does not depend on how often it is polled.
#[derive(Clone, Debug)]
pub struct LinkYield {
    seed: u64,
    link: u64,
    bytes_per_s: f64,
    spread: LogNormal<f64>,
    point_phase: f64,
    burst_s: f64,
    burst_phase: f64,
    factor: f64,
    /// Bytes made up to `made_to_s` that no burst has released.
    made: f64,
    made_to_s: f64,
    /// Bytes that bursts have released and `release` has not yet returned.
    ready: f64,
    next_burst: u64,
}

impl LinkYield {
    /// `link` is the link's index in the network file.
    pub fn new(seed: u64, link: u64, kbps: f64, swing: f64, burst_s: f64) -> Self {
        let [point_phase, burst_phase] = stream(seed, Purpose::LinkPhase, link, 0).random();
        let variance = (POINT_VARIANCE * swing * swing).ln_1p();
        Self {
            seed,
            link,
            bytes_per_s: kbps * 125.0,
            spread: LogNormal::new(-variance / 2.0, variance.sqrt()).expect("swing is finite"),
            point_phase,
            burst_s,
            burst_phase,
            factor: 1.0,
            made: 0.0,
            made_to_s: 0.0,
            ready: 0.0,
            next_burst: 0,
        }
    }

    /// When [`release`](Self::release) will next have more to give.
    pub fn next_burst_s(&self) -> f64 {
        self.burst_time_s(self.next_burst)
    }

    /// The whole bytes released since the last call.
    pub fn release(&mut self, now_s: f64) -> u64 {
        self.release_bursts(now_s);
        let whole = self.ready.floor();
        self.ready -= whole;
        whole as u64
    }

    /// Multiplies the rate from now on: the product of the active faults' `yield_factor`, or 1. At 0
    /// the link yields nothing more, not even the burst it had half made.
    pub fn set_factor(&mut self, now_s: f64, factor: f64) {
        self.release_bursts(now_s);
        self.make_until(now_s);
        self.factor = factor;
        if factor == 0.0 {
            self.made = 0.0;
        }
    }

    /// The bytes that the link makes between two times, if it has no fault.
    pub fn bytes_between(&self, from_s: f64, to_s: f64) -> f64 {
        let [from, to] = [from_s, to_s].map(|at_s| at_s / POINT_GAP_S + self.point_phase);
        let point = |index| stream(self.seed, Purpose::LinkRate, self.link, index).sample(self.spread);
        let area = |index: u64| {
            let [start, end] = [from, to].map(|at| (at - index as f64).clamp(0.0, 1.0));
            let middle = (start + end) / 2.0;
            (end - start) * (point(index) * (1.0 - middle) + point(index + 1) * middle)
        };
        (from as u64..=to as u64).map(area).sum::<f64>() * POINT_GAP_S * self.bytes_per_s
    }

    fn burst_time_s(&self, burst: u64) -> f64 {
        (burst as f64 + self.burst_phase) * self.burst_s
    }

    fn release_bursts(&mut self, now_s: f64) {
        if now_s >= self.next_burst_s() {
            let last = ((now_s / self.burst_s - self.burst_phase) as u64).max(self.next_burst);
            self.make_until(self.burst_time_s(last));
            self.ready += std::mem::take(&mut self.made);
            self.next_burst = last + 1;
        }
    }

    fn make_until(&mut self, at_s: f64) {
        if at_s > self.made_to_s {
            self.made += self.factor * self.bytes_between(self.made_to_s, at_s);
            self.made_to_s = at_s;
        }
    }
}
