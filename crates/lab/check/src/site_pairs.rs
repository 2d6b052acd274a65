//! A scenario's pairs of sites. Each direction and grade counts apart, since each has its own stock.

use keybraid_core::wire::StockId;
use keybraid_model::{Network, Pair, Scenario, Traffic};
use keybraid_plan::{Demand, Solver};

/// Sorted.
pub(crate) struct SitePairs(Vec<StockId>);

impl SitePairs {
    pub fn of(scenario: &Scenario) -> Self {
        let stock =
            |entry: &Traffic| StockId { source: entry.from, destination: entry.to, grade: entry.grade() };
        let mut stocks: Vec<_> = scenario.traffic.iter().map(stock).collect();
        stocks.sort_unstable();
        stocks.dedup();
        Self(stocks)
    }

    pub fn find(&self, stock: StockId) -> Option<usize> {
        self.0.binary_search(&stock).ok()
    }

    pub fn of_pair(&self, pair: &Pair) -> usize {
        let stock = StockId { source: pair.from, destination: pair.to, grade: pair.grade };
        self.find(stock).expect("the pair is the scenario's")
    }

    /// Its demands are these pairs of sites, in order.
    pub fn solver(&self, network: &Network) -> Solver {
        let demand = |stock: &StockId| Demand {
            ends: [stock.source, stock.destination],
            shielded: stock.grade.shielded,
        };
        let links: Vec<_> = network.links.iter().map(|link| link.link_ends()).collect();
        Solver::new(&links, &self.iter().map(demand).collect::<Vec<_>>())
    }
}

impl std::ops::Deref for SitePairs {
    type Target = [StockId];

    fn deref(&self) -> &[StockId] {
        &self.0
    }
}
