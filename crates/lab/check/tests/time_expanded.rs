//! The judge against brute force on small random networks: a linear program with a variable for each
//! demand, second and direction of each link, which shares no code and no solver with it.

use keybraid_check::{Checker, Options, Outcome, Rekey, Report};
use keybraid_core::{LinkEnds, NodeId};
use keybraid_model::{Network, Scenario};
use keybraid_plan::{Demand, Solver};
use microlp::{ComparisonOp, LinearExpr, OptimizationDirection, Problem};
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SECONDS: usize = 5;

/// Amounts are in keys.
struct Case {
    nodes: usize,
    links: Vec<[usize; 2]>,
    pairs: Vec<[usize; 2]>,
    /// For each second.
    released: Vec<Vec<f64>>,
    asked: Vec<Vec<f64>>,
}

impl Case {
    /// A ring with chords, whose links often release nothing for a second.
    fn draw(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let nodes = rng.random_range(3..=6);
        let all = (0..nodes).flat_map(|b| (0..b).map(move |a| [a, b]));
        let links: Vec<_> =
            all.clone().filter(|[a, b]| b - a == 1 || b - a == nodes - 1 || rng.random_ratio(1, 3)).collect();
        let all: Vec<_> = all.collect();
        let count = rng.random_range(2..=all.len().min(7));
        let pairs: Vec<_> = sample(&mut rng, all.len(), count).into_iter().map(|at| all[at]).collect();
        let mut amounts = |columns: usize, most: u32| -> Vec<Vec<f64>> {
            let mut amount =
                || if rng.random_ratio(1, 4) { 0.0 } else { f64::from(rng.random_range(1..=most)) };
            (0..SECONDS).map(|_| (0..columns).map(|_| amount()).collect()).collect()
        };
        Self { released: amounts(links.len(), 14), asked: amounts(pairs.len(), 8), nodes, links, pairs }
    }

    /// The largest λ for which each second's `fixed + λ × scaled` can be served from key released by then.
    fn most(&self, released: &[Vec<f64>], fixed: &[Vec<f64>], scaled: &[Vec<f64>]) -> f64 {
        let mut program = Problem::new(OptimizationDirection::Maximize);
        let lambda = program.add_var(1.0, (0.0, 1e3));
        let mut spent = vec![LinearExpr::empty(); self.links.len()];
        for second in 0..released.len() {
            for (pair, ends) in self.pairs.iter().enumerate() {
                let mut outflows = vec![LinearExpr::empty(); self.nodes];
                for (link, &[a, b]) in self.links.iter().enumerate() {
                    for (from, to) in [(a, b), (b, a)] {
                        let flow = program.add_var(0.0, (0.0, f64::INFINITY));
                        outflows[from].add(flow, 1.0);
                        outflows[to].add(flow, -1.0);
                        spent[link].add(flow, 1.0);
                    }
                }
                outflows[ends[0]].add(lambda, -scaled[second][pair]);
                for (node, outflow) in outflows.into_iter().enumerate().filter(|(node, _)| *node != ends[1]) {
                    let sent = if node == ends[0] { fixed[second][pair] } else { 0.0 };
                    program.add_constraint(outflow, ComparisonOp::Eq, sent);
                }
            }
            for (spent, released) in spent.iter().zip(total(&released[..=second])) {
                program.add_constraint(spent.clone(), ComparisonOp::Le, released);
            }
        }
        program.solve().expect("the fixed part can be served").into_solution().unwrap().objective()
    }

    fn multiple(&self, released: &[Vec<f64>], asked: &[Vec<f64>]) -> f64 {
        self.most(released, &vec![vec![0.0; self.pairs.len()]; asked.len()], asked)
    }

    /// The verdict on a network that refuses everything.
    fn judge(&self) -> Report {
        let list = |entries: Vec<String>| entries.join(", ");
        let nodes = list((0..self.nodes).map(|node| format!("{{ name = 'n{node}' }}")).collect());
        let links = list(
            self.links.iter().map(|[a, b]| format!("{{ ends = ['n{a}', 'n{b}'], kbps = 1 }}")).collect(),
        );
        let traffic = list(
            self.pairs.iter().map(|[a, b]| format!("{{ from = 'n{a}', to = 'n{b}', pairs = 1 }}")).collect(),
        );
        let network = Network::parse(&format!("node = [{nodes}]\nlink = [{links}]"), "network.toml").unwrap();
        let scenario =
            Scenario::parse_on(network, &format!("duration_s = {SECONDS}\ntraffic = [{traffic}]")).unwrap();
        let mut checker = Checker::new(&scenario, Options { wire: false, solve: true });
        for second in 0..SECONDS {
            let at_s = second as f64 + 0.5;
            for (link, keys) in self.ends().into_iter().zip(&self.released[second]) {
                checker.link_generated(at_s, link, 32 * *keys as u64);
            }
            for (pair, keys) in (0..).zip(&self.asked[second]) {
                (0..*keys as u32).for_each(|_| {
                    checker.rekey(Rekey { outcome: Outcome::Refused, ..Rekey::begun(pair, at_s) })
                });
            }
        }
        checker.finish(SECONDS as f64).unwrap()
    }

    fn ends(&self) -> Vec<LinkEnds> {
        self.links.iter().map(|&[a, b]| LinkEnds::new(NodeId(a as u16), NodeId(b as u16))).collect()
    }
}

fn total(seconds: &[Vec<f64>]) -> Vec<f64> {
    (0..seconds[0].len()).map(|column| seconds.iter().map(|second| second[column]).sum()).collect()
}

#[test]
fn a_refusal_is_shed_only_if_no_router_could_have_served_everything() {
    let (mut servable, mut short, mut unproven) = (0, 0, 0);
    for seed in 0..300 {
        let case @ Case { released, asked, .. } = &Case::draw(seed);
        let (report, best) = (case.judge(), case.multiple(released, asked));
        let up_to = |end| case.multiple(&[total(&released[..end])], &[total(&asked[..end])]);
        let (margin, tightest) =
            (report.margin.unwrap().supply, (1..=SECONDS).map(up_to).fold(f64::MAX, f64::min));
        assert!(
            margin >= best - 1e-6 && (margin - tightest).abs() <= 3e-3 * tightest + 1e-9,
            "seed {seed}: {margin}, {tightest}, {best}"
        );
        assert_eq!(report.rekeys.shed > 0, tightest < 1.0 - 1e-6, "seed {seed}");
        if let Some(shortage) = report.shortages.first() {
            let end = shortage.dry_s as usize + 1;
            assert!(case.multiple(&released[..end], &asked[..end]) < 1.0 - 1e-6, "seed {seed}");
            short += 1;
        } else {
            *if best >= 1.0 - 1e-6 { &mut servable } else { &mut unproven } += 1;
        }
    }
    println!("{servable} could be served, {short} were proved short and {unproven} were short without proof");
    assert!(servable > 50 && short > 50 && unproven < 10, "{servable}, {short}, {unproven}");
}

#[test]
fn no_fair_share_can_grow_but_at_the_cost_of_a_higher_class_or_one_no_larger() {
    let mut limited = 0;
    for seed in 0..300 {
        let case = Case::draw(seed);
        let (supply, asked) = (total(&case.released[..2]), total(&case.asked));
        let demand = |ends: &[usize; 2]| Demand { ends: ends.map(|end| NodeId(end as u16)), shielded: false };
        let mut solver = Solver::new(&case.ends(), &case.pairs.iter().map(demand).collect::<Vec<_>>());
        let (all, class) = (0..asked.len(), |pair: usize| pair >= seed as usize % 3);
        let (low, high) = all.clone().partition(|&pair| class(pair));
        let shares = solver.max_min(&supply, &asked, &[high, low]).bits;
        let supply = [supply];
        assert!(case.multiple(&supply, std::slice::from_ref(&shares)) > 0.999, "seed {seed}");
        for pair in all.clone().filter(|&pair| shares[pair] < asked[pair]) {
            let comes_first = |other| (class(other), shares[other]) <= (class(pair), shares[pair] + 0.02);
            let kept = all
                .clone()
                .map(|other| if other != pair && comes_first(other) { 0.999 * shares[other] } else { 0.0 });
            let most = case.most(
                &supply,
                &[kept.collect()],
                &[all.clone().map(|other| f64::from(other == pair)).collect()],
            );
            assert!(most < shares[pair] + 0.15, "seed {seed}: pair {pair} could have {most}, not {shares:?}");
            limited += 1;
        }
    }
    assert!(limited > 500, "{limited}");
}
