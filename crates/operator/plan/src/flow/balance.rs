//! The approximation: an augmented Lagrangian for "make the busiest link as idle as can be".
//!
//! A link's price is its last settled price, plus how far its utilisation is above a common level.
//! Each commodity in turn moves flow to its cheapest route until prices even out. Then the prices
//! settle, and a search adds whatever routes they have made cheap.

use super::{Commodity, Flow, Solution};

/// If the gap has not closed by then, the answer states the wider one.
const MAX_SEARCHES: usize = 300;
/// The typical price, as a share of the level. Lower prices react more sharply to overload.
const TYPICAL_PRICE: f64 = 0.05;
const SETTLES_PER_SEARCH: usize = 4;
const SWEEPS_PER_SETTLE: usize = 4;

pub(super) fn balance(flow: &mut Flow, gap: f64, enough: f64) -> Solution {
    let mut best = flow.unpriced();
    let mut market = Market::new(flow, 0.99 / enough);
    for _ in 0..MAX_SEARCHES {
        if best.bound.lower >= enough || best.bound.is_within(gap) {
            break;
        }
        best.absorb(flow.price(market.settled.clone()));
        let mut split: Vec<_> = flow.commodities.iter_mut().filter(|each| each.routes.len() > 1).collect();
        for _ in 0..SETTLES_PER_SEARCH {
            for _ in 0..SWEEPS_PER_SETTLE {
                market.find_level();
                split.iter_mut().for_each(|commodity| market.rebalance(commodity));
            }
            market.find_level();
            market.settle();
        }
        split.iter_mut().for_each(|commodity| commodity.routes.retain(|route| route.share > 0.0));
        best.bound.lower = best.bound.lower.max(1.0 / flow.peak_utilisation());
    }
    best
}

struct Market {
    capacities: Vec<f64>,
    utilisations: Vec<f64>,
    settled: Vec<f64>,
    level: f64,
    /// There is no point in pushing utilisation below this.
    lowest_level: f64,
    /// The links that the move in hand affects, and what moving the whole demand adds to their utilisation.
    moved: Vec<(usize, f64)>,
}

impl Market {
    fn new(flow: &Flow, lowest_level: f64) -> Self {
        let utilisations = flow.utilisations();
        let level = (0.5 * flow.peak_utilisation()).max(lowest_level);
        let (capacities, settled) = (flow.capacities.clone(), vec![0.0; utilisations.len()]);
        let mut market = Self { capacities, utilisations, settled, level, lowest_level, moved: Vec::new() };
        market.settle();
        market
    }

    /// The price, before it is cut off at 0.
    fn pressure(&self, link: usize) -> f64 {
        self.settled[link] + self.utilisations[link] - self.level
    }

    fn price(&self, link: usize) -> f64 {
        self.pressure(link).max(0.0)
    }

    /// Sets the level at which the worth of all link key is what it was when prices last settled.
    fn find_level(&mut self) {
        let worth: f64 = self.settled.iter().zip(&self.capacities).map(|(price, c)| price * c).sum();
        // Newton's method on a convex broken line: from below it ends exactly, in a few steps.
        self.level = self.lowest_level;
        loop {
            let priced = (0..self.settled.len()).filter(|link| self.pressure(*link) > 0.0);
            let (excess, slope) = priced.fold((-worth, 0.0), |(excess, slope), link| {
                (excess + self.capacities[link] * self.pressure(link), slope + self.capacities[link])
            });
            if slope == 0.0 || excess <= 1e-12 * slope * self.level {
                return;
            }
            self.level += excess / slope;
        }
    }

    /// Takes the present prices as settled, scaled to the typical price. At the lowest level they are
    /// left to fade, since the demand may simply fit.
    fn settle(&mut self) {
        self.settled = (0..self.settled.len()).map(|link| self.price(link)).collect();
        let moment =
            |power| self.settled.iter().zip(&self.capacities).map(|(p, c)| p.powi(power) * c).sum::<f64>();
        let scale = TYPICAL_PRICE * self.level * moment(1) / moment(2);
        if scale < 1.0 || scale.is_finite() && self.level > self.lowest_level {
            self.settled.iter_mut().for_each(|price| *price *= scale);
        }
    }

    fn rebalance(&mut self, Commodity { rate, routes, .. }: &mut Commodity) {
        let cost =
            |route: usize| routes[route].links.iter().map(|link| self.price(*link as usize)).sum::<f64>();
        let costs = (0..routes.len()).map(|route| (cost(route), route));
        let Some((_, cheapest)) = costs.min_by(|a, b| a.0.total_cmp(&b.0)) else { return };
        for dearer in 0..routes.len() {
            if dearer != cheapest && routes[dearer].share > 0.0 {
                self.list_moved(&routes[dearer].links, &routes[cheapest].links, *rate);
                let share = self.even_share(routes[dearer].share);
                self.moved.iter().for_each(|(link, effect)| self.utilisations[*link] += effect * share);
                routes[dearer].share -= share;
                routes[cheapest].share += share;
            }
        }
    }

    /// Lists the links in just one of two sorted routes.
    fn list_moved(&mut self, from: &[u32], to: &[u32], rate: f64) {
        self.moved.clear();
        let (mut from, mut to) = (from.iter().peekable(), to.iter().peekable());
        loop {
            let (link, change) = match (from.peek(), to.peek()) {
                (Some(a), Some(b)) if a == b => (from.next().and(to.next()), 0.0),
                (Some(a), b) if b.is_none_or(|b| a < b) => (from.next(), -rate),
                _ => (to.next(), rate),
            };
            let Some(link) = link.map(|link| *link as usize) else { return };
            if change != 0.0 {
                self.moved.push((link, change / self.capacities[link]));
            }
        }
    }

    /// The share to move, up to `most`, that makes the two routes cost the same.
    fn even_share(&self, most: f64) -> f64 {
        // What the move would still save after `share`, and how fast that falls.
        let saving = |share: f64| {
            self.moved.iter().fold((0.0, 0.0), |(saving, slope), &(link, effect)| {
                let price = self.pressure(link) + effect * share;
                if price > 0.0 {
                    (saving - price * effect.signum(), slope + effect.abs())
                } else {
                    (saving, slope)
                }
            })
        };
        let (at_first, slope) = saving(0.0);
        if at_first <= 0.0 {
            return 0.0;
        }
        // A Newton step overshoots when it puts a price on a free link. Then step back from that side.
        let mut share = (at_first / slope).min(most);
        for _ in 0..4 {
            let (left, slope) = saving(share);
            if left >= -0.1 * at_first {
                return share;
            }
            share = (share + left / slope).max(share * at_first / (at_first - left));
        }
        share
    }
}
