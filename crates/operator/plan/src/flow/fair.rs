//! Max-min fair shares over all routes.
//!
//! Any [`Prices`] set a limit that every routing obeys. Shares are worked out under the limits found so
//! far, and if they cannot be routed, the prices that show it join the limits. Shares that can be routed
//! are the fairest of a set that holds every routable choice, so they are exact.

use super::{Prices, Solver};

/// Shares count as routable if this much of them is.
const ROUTABLE: f64 = 1.0 - 1e-4;
/// While the shares are this far from routable, rough prices do as well as exact ones.
const ROUGH_GAP: f64 = 5e-3;
/// If the shares do not fit by then, the answer says by how much.
const MAX_LIMITS: usize = 200;

#[derive(Clone, Debug)]
pub struct Shares {
    pub bits: Vec<f64>,
    /// A routing was found for all but this fraction of each share.
    pub unrouted: f64,
}

impl Solver {
    /// Shares `supply` among the demands of each of `classes` in turn, from what the earlier ones leave.
    pub fn max_min(&mut self, supply: &[f64], demand: &[f64], classes: &[Vec<usize>]) -> Shares {
        let mut limits = Vec::new();
        loop {
            let bits = fill(&limits, supply, demand, classes);
            let is_broken = |prices: &Prices, by: f64| prices.worth(supply) < by * prices.cost(&bits);
            let rough = self.estimate(supply, &bits, ROUTABLE, ROUGH_GAP);
            let found = match rough {
                Some((_, ref prices)) if !is_broken(prices, 1.0 - ROUGH_GAP) => {
                    self.solve(supply, &bits, ROUTABLE)
                }
                settled => settled,
            };
            match found {
                Some((_, prices)) if is_broken(&prices, ROUTABLE) && limits.len() < MAX_LIMITS => {
                    limits.push(prices)
                }
                last => {
                    return Shares { bits, unrouted: 1.0 - last.map_or(ROUTABLE, |(bound, _)| bound.lower) };
                }
            }
        }
    }
}

/// Raises each class's shares together, each until it has its demand or meets a limit.
fn fill(limits: &[Prices], supply: &[f64], demand: &[f64], classes: &[Vec<usize>]) -> Vec<f64> {
    let mut shares = vec![0.0; demand.len()];
    for class in classes {
        let mut rising = class.clone();
        rising.sort_by(|&a, &b| demand[a].total_cmp(&demand[b]));
        loop {
            let levels = limits.iter().map(|limit| {
                let left = limit.worth(supply) - limit.cost(&shares);
                let claims: Vec<_> = rising.iter().map(|&at| (demand[at], limit.demands[at])).collect();
                // What rounding leaves of a limit that is used up is not worth sharing.
                (water_level(&claims, if left > 1e-9 * limit.worth(supply) { left } else { 0.0 }), limit)
            });
            let lowest = levels.filter(|(level, _)| level.is_finite()).min_by(|a, b| a.0.total_cmp(&b.0));
            let Some((level, limit)) = lowest else { break };
            let stopped = rising.extract_if(.., |at| limit.demands[*at] > 0.0);
            stopped.for_each(|at| shares[at] = demand[at].min(level));
        }
        rising.into_iter().for_each(|at| shares[at] = demand[at]);
    }
    shares
}

/// The most that any claim gets if `budget` is shared max-min. Infinite if it meets them all. Each claim
/// is an amount and its cost for each unit, and they come in order of amount.
pub fn water_level(claims: &[(f64, f64)], mut budget: f64) -> f64 {
    let mut slope: f64 = claims.iter().map(|(_, cost)| cost).sum();
    for &(amount, cost) in claims.iter().filter(|(_, cost)| *cost > 0.0) {
        if amount * slope > budget {
            return (budget / slope).max(0.0);
        }
        (budget, slope) = (budget - amount * cost, slope - cost);
    }
    f64::INFINITY
}
