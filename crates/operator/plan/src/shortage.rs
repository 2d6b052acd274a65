//! Which links are scarce when demand exceeds supply, and which traffic needs them.

use std::collections::BTreeSet;

use crate::flow::{FINE_GAP, Flow};
use crate::phase::Phase;

/// Traffic that needs scarce links is cut to this much of what they can carry, which takes them
/// out of the way of the next shortage.
const RELIEF: f64 = 0.98;
/// Bounds the work on a network that is short almost everywhere.
const MAX_SHORTAGES: usize = 200;

#[derive(Clone, Debug, PartialEq)]
pub struct Shortage {
    /// The bound over the demand.
    pub supply: f64,
    /// The scarce links, and dead ones that would have relieved them.
    pub links: Vec<usize>,
    /// The entries of the traffic list that have no way round them.
    pub traffic: Vec<usize>,
}

impl Phase<'_> {
    /// `None` if supply meets demand. Otherwise it covers every separate shortage: the worst, then
    /// the worst that remains once the traffic in that one is cut to fit, and so on.
    pub fn shortage(&self) -> Option<Shortage> {
        self.shortage_of(self.flow())
    }

    pub(crate) fn shortage_of(&self, mut flow: Flow) -> Option<Shortage> {
        let (mut supply, mut links, mut needy) = (None, BTreeSet::new(), BTreeSet::new());
        for _ in 0..MAX_SHORTAGES {
            let solution = flow.solve_to(FINE_GAP, 1.0);
            if solution.bound.upper >= 1.0 {
                break;
            }
            supply.get_or_insert(solution.bound.lower);
            links.extend(solution.scarce_links());
            links.extend(flow.dead_links_across(&solution));
            let (scarce_price, mut costs) = (solution.scarce_price(), solution.costs.iter());
            flow.scale_demands(|need| {
                if costs.next().is_some_and(|cost| *cost >= scarce_price) {
                    needy.insert(need);
                    RELIEF * solution.bound.lower
                } else {
                    1.0
                }
            });
        }
        let traffic =
            self.traffic.iter().filter(|entry| self.needs_any(&self.scenario.traffic[**entry], &needy));
        Some(Shortage {
            supply: supply?,
            links: links.into_iter().collect(),
            traffic: traffic.copied().collect(),
        })
    }
}
