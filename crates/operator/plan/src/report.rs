//! Everything that `keybraid plan` finds. Serialised, it is the output of `--json`.

use keybraid_model::{Exposure, GuaranteeReport, Scenario};
use rayon::prelude::*;
use serde::Serialize;

use crate::bursts::RareBursts;
use crate::explain::explain;
use crate::flow::{Flow, Solution};
use crate::losses::{self, Part};
use crate::phase::{Phase, phases};
use crate::what_if;

/// Losses and upgrades take a solve for each link and node. Unless asked for all, a plan studies as
/// many phases as keep their links together within this, and always one. A larger network is studied more roughly.
pub(crate) const STUDIED_LINKS: usize = 4000;

/// Told what is being worked on, from any thread.
pub type Progress<'a> = &'a (dyn Fn(std::fmt::Arguments) + Sync);

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How many seconds of its own rate each link's reserve holds.
    pub reserve_s: f64,
    /// Study every phase in depth, however long that takes.
    pub all_phases: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Plan<'a> {
    pub scenario: &'a str,
    pub nodes: usize,
    pub links: usize,
    pub reserve_s: f64,
    pub phases: Vec<PhasePlan<'a>>,
    pub rare_bursts: Vec<RareBursts<'a>>,
    /// `None` if no site has a standby.
    pub exposure: Option<Exposure>,
    pub guarantees: GuaranteeReport,
}

#[derive(Clone, Debug, Serialize)]
pub struct PhasePlan<'a> {
    pub from_s: f64,
    pub to_s: f64,
    pub faults: Vec<String>,
    /// Not counting excused ones.
    pub pairs: u32,
    pub demand_kbps: f64,
    /// The bound over the demand: infinite, and `null` in JSON, if no pair needs a link.
    pub supply: f64,
    /// The true supply is above `supply` by at most this.
    pub supply_error: f64,
    pub bottleneck: Vec<[&'a str; 2]>,
    pub shortage: Option<ShortagePlan<'a>>,
    /// `None` in a phase that was not studied in depth.
    #[serde(flatten)]
    pub study: Option<Study<'a>>,
}

impl PhasePlan<'_> {
    /// Whether the best upgrade leads the next, or none at all, by more than rates that were measured can be off.
    pub fn has_clear_upgrade(&self) -> bool {
        const NOISE: f64 = 0.1;
        let supply = |rank: usize| Some(self.study.as_ref()?.upgrades.get(rank)?.supply);
        supply(0).is_some_and(|best| best > supply(1).unwrap_or(self.supply) * (1.0 + NOISE))
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct ShortagePlan<'a> {
    /// Those of every separate shortage, where the bottleneck is only the worst.
    pub links: Vec<[&'a str; 2]>,
    /// How many pairs need them.
    pub pairs: u32,
    pub explanation: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Study<'a> {
    pub second_path: SecondPath,
    /// Worst first. Empty in a phase that is already short.
    pub losses: Vec<Loss<'a>>,
    /// Best first.
    pub upgrades: Vec<Upgrade<'a>>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SecondPath {
    pub supply: f64,
    pub supply_error: f64,
    /// The share of the bound that the second path takes.
    pub cost: f64,
    pub single_path_pairs: u32,
}

#[derive(Clone, Debug, Serialize)]
pub struct Loss<'a> {
    #[serde(flatten)]
    pub of: Lost<'a>,
    pub supply: f64,
    pub supply_error: f64,
    /// How long full reserves would cover the deficit.
    pub reserves_last_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Lost<'a> {
    Link([&'a str; 2]),
    Node(&'a str),
}

#[derive(Clone, Debug, Serialize)]
pub struct Upgrade<'a> {
    pub link: [&'a str; 2],
    /// As much again as the link gives now.
    pub add_kbps: f64,
    pub supply: f64,
}

impl<'a> Plan<'a> {
    pub fn new(scenario: &'a Scenario, options: Options) -> Self {
        Self::showing(scenario, options, &|_| ())
    }

    pub fn showing(scenario: &'a Scenario, options: Options, progress: Progress) -> Self {
        let (phases, network) = (phases(scenario), &scenario.network);
        // A phase that repeats an earlier one, as after a repair, is solved once.
        let original = |phase: &Phase| {
            phases
                .iter()
                .position(|other| other.traffic == phase.traffic && other.capacities == phase.capacities)
        };
        let originals: Vec<usize> = phases.iter().filter_map(original).collect();

        // Phases without faults are studied first, and among those the busiest.
        let mut studied: Vec<usize> = (0..phases.len()).filter(|index| originals[*index] == *index).collect();
        studied.sort_by_cached_key(|index| {
            let phase = &phases[*index];
            (phase.faults().count(), std::cmp::Reverse(phase.demand_bits_per_s() as u64))
        });
        if !options.all_phases {
            studied.truncate((STUDIED_LINKS / network.links.len().max(1)).max(1));
        }

        let solve = |(index, phase): (usize, &Phase<'a>)| {
            let reserve_s = studied.contains(&index).then_some(options.reserve_s);
            (originals[index] == index).then(|| PhasePlan::new(phase, reserve_s, progress))
        };
        let solved: Vec<_> = phases.par_iter().enumerate().map(solve).collect();
        let plans = phases.iter().zip(originals).filter_map(|(phase, original)| {
            let faults = phase.faults().map(|fault| fault.kind.describe(network)).collect();
            Some(PhasePlan { from_s: phase.from_s, to_s: phase.to_s, faults, ..solved[original].clone()? })
        });
        let (nodes, links) = (network.nodes.len(), network.links.len());
        Self {
            scenario: &scenario.name,
            nodes,
            links,
            reserve_s: options.reserve_s,
            phases: plans.collect(),
            rare_bursts: RareBursts::all(scenario, options.reserve_s),
            exposure: network.exposure(),
            guarantees: GuaranteeReport::new(
                &network.topology(),
                &scenario.guarantees(),
                &phases
                    .last()
                    .iter()
                    .flat_map(|last| &last.capacities)
                    .filter(|it| it.1 == 0.0)
                    .map(|it| it.0)
                    .collect(),
                &Default::default(),
                |node| network.node(node).name.clone(),
            ),
        }
    }
}

impl<'a> PhasePlan<'a> {
    /// It is studied in depth if `reserve_s` is given.
    fn new(phase: &Phase<'a>, reserve_s: Option<f64>, progress: Progress) -> Self {
        progress(format_args!("finding the bound from {} s", phase.from_s));
        let mut flow = phase.flow();
        let solution = flow.solve();
        let supply = solution.bound;
        let names = |links: Vec<usize>| links.into_iter().map(|link| phase.link_names(link)).collect();
        let shortage = phase.shortage_of(flow.clone()).map(|shortage| ShortagePlan {
            links: names(shortage.links),
            pairs: shortage.traffic.iter().map(|entry| phase.scenario.traffic[*entry].pairs).sum(),
            explanation: explain(phase, &flow, &solution),
        });
        let is_severed = supply.upper == 0.0;
        let reserve_s = reserve_s.filter(|_| !is_severed && supply.lower.is_finite());
        Self {
            from_s: phase.from_s,
            to_s: phase.to_s,
            faults: Vec::new(),
            pairs: phase.entries().map(|traffic| traffic.pairs).sum(),
            demand_kbps: phase.demand_bits_per_s() / 1000.0,
            supply: supply.lower,
            supply_error: supply.error(),
            bottleneck: names(if is_severed {
                flow.dead_links_across(&solution)
            } else {
                solution.scarce_links()
            }),
            shortage,
            study: reserve_s.map(|reserve_s| Study::new(phase, &flow, &solution, reserve_s, progress)),
        }
    }
}

impl<'a> Study<'a> {
    fn new(phase: &Phase<'a>, flow: &Flow, solution: &Solution, reserve_s: f64, progress: Progress) -> Self {
        progress(format_args!("finding the bound with second paths"));
        let network = &phase.scenario.network;
        let (braided, single_path_pairs) = what_if::with_second_path(phase);
        let cost = (1.0 - braided.lower / solution.bound.lower).max(0.0);
        let second_path =
            SecondPath { supply: braided.lower, supply_error: braided.error(), cost, single_path_pairs };

        let is_short = solution.bound.lower < 1.0;
        let losses = if is_short {
            Vec::new()
        } else {
            losses::losses(flow, &phase.capacities, network.node_ids(), progress)
        };
        let loss = |losses::Loss { part, supply, ride }| Loss {
            of: match part {
                Part::Link(link) => Lost::Link(phase.link_names(link)),
                Part::Node(node) => Lost::Node(&network.node(node).name),
            },
            supply: supply.lower,
            supply_error: supply.error(),
            reserves_last_s: ride * reserve_s,
        };
        progress(format_args!("trying upgrades"));
        let upgrades = what_if::upgrades(flow, solution).into_iter().map(|(link, supply)| Upgrade {
            link: phase.link_names(link),
            add_kbps: flow.capacities()[link] / 1000.0,
            supply: supply.lower,
        });
        Self { second_path, losses: losses.into_iter().map(loss).collect(), upgrades: upgrades.collect() }
    }
}
