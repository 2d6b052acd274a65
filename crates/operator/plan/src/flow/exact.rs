//! The exact answer: a linear program over the known routes, solved by Clarabel. Its duals price
//! the links, a search adds the routes that they make cheap, and so on until there are none.

use clarabel::algebra::CscMatrix;
use clarabel::solver::{DefaultSettings, DefaultSolver, IPSolver, NonnegativeConeT, SolverStatus, ZeroConeT};

use super::{Flow, Solution};

const EXACT_GAP: f64 = 1e-6;
/// If the gap has not closed by then, the answer states the wider one.
const MAX_ROUNDS: usize = 30;

pub(super) fn refine(flow: &mut Flow, mut best: Solution) -> Solution {
    for _ in 0..MAX_ROUNDS {
        let Some(prices) = optimise_shares(flow) else { break };
        let solution = flow.price(prices);
        // Interior-point prices cover every link that limits λ, where others may pick among ties.
        if solution.bound.is_within(EXACT_GAP) {
            return solution;
        }
        best.absorb(solution);
    }
    best
}

/// Minimises the peak utilisation over the routes' shares, and returns the links' prices.
fn optimise_shares(flow: &mut Flow) -> Option<Vec<f64>> {
    // Rows: each commodity's shares add up to 1, each link is within the peak, each share is positive.
    let (first_link, links) = (flow.commodities.len(), flow.capacities.len());
    let first_share = first_link + links;
    let unit = flow.peak_utilisation();
    let (mut starts, mut entries) = (vec![0], Vec::new());
    for (row, commodity) in flow.commodities.iter().enumerate() {
        for route in &commodity.routes {
            let load = |link: usize| (first_link + link, commodity.rate / (flow.capacities[link] * unit));
            entries.push((row, 1.0));
            entries.extend(route.links.iter().map(|link| load(*link as usize)));
            entries.push((first_share + starts.len() - 1, -1.0));
            starts.push(entries.len());
        }
    }
    let shares = starts.len() - 1;
    entries.extend((first_link..first_share).map(|row| (row, -1.0)));
    starts.push(entries.len());

    let (rows, values) = entries.into_iter().unzip();
    let constraints = CscMatrix::new(first_share + shares, shares + 1, starts, rows, values);
    let totals = flow.commodities.iter().map(|commodity| f64::from(!commodity.routes.is_empty()));
    let limits = [totals.collect(), vec![0.0; links + shares]].concat();
    let objective = [vec![0.0; shares], vec![1.0]].concat();
    let cones = [ZeroConeT(first_link), NonnegativeConeT(links + shares)];
    let settings = DefaultSettings { verbose: false, ..DefaultSettings::default() };
    let linear = CscMatrix::zeros((shares + 1, shares + 1));
    let mut solver = DefaultSolver::new(&linear, &objective, &constraints, &limits, &cones, settings).ok()?;
    solver.solve();
    let solution = solver.solution;
    if !matches!(solution.status, SolverStatus::Solved | SolverStatus::AlmostSolved) {
        return None;
    }

    let routes = flow.commodities.iter_mut().flat_map(|commodity| &mut commodity.routes);
    routes.zip(solution.x).for_each(|(route, share)| route.share = share.max(0.0));
    flow.commodities.iter_mut().for_each(|commodity| commodity.normalise());
    let price = |(dual, capacity): (&f64, &f64)| if *capacity > 0.0 { dual.max(0.0) / capacity } else { 0.0 };
    Some(solution.z[first_link..].iter().zip(&flow.capacities).map(price).collect())
}
