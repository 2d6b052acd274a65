//! Seeded scenarios: a network of a chosen shape, skewed traffic that fits it, and faults.

mod calibrate;
mod continent;
mod faults;
mod patterns;
mod shape;
mod traffic;

use clap::Parser;
use keybraid_core::NodeId;
use keybraid_model::Scenario;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use continent::Placed;
pub use faults::Trouble;
pub use patterns::Pattern;
pub use shape::Shape;

/// A failover may double the pairs, and a scenario file holds a million.
const MAX_PAIRS: u32 = 500_000;

/// What to generate. The same recipe always gives the same scenario.
#[derive(Clone, Debug, Parser)]
pub struct Recipe {
    /// The network's shape
    #[arg(value_enum)]
    pub shape: Shape,
    /// How many nodes; a continent has 5,000 unless this is given
    #[arg(long, default_value_t = 60, default_value_if("shape", "continent", "5000"))]
    pub nodes: usize,
    /// How many pairs of applications [default: 50 for each node, or 100 on a continent]
    #[arg(long)]
    pub pairs: Option<u32>,
    /// The bound over the demand in the tightest phase, before faults and floods; a continent has 1.25 unless this is given
    #[arg(long, default_value_t = 1.28, default_value_if("shape", "continent", "1.25"))]
    pub supply: f64,
    /// Kinds of traffic to mix with the steady kind
    #[arg(long, value_enum, value_delimiter = ',')]
    pub traffic: Vec<Pattern>,
    /// Faults to inject, one after the other
    #[arg(long, value_enum, value_delimiter = ',')]
    pub faults: Vec<Trouble>,
    /// Sets the network, the traffic and the scenario's own seed
    #[arg(long, default_value_t = 1)]
    pub seed: u32,
    /// The length of the run
    #[arg(long, default_value_t = 600.0)]
    pub duration_s: f64,
    /// How long the links run before the first request
    #[arg(long, default_value_t = 30.0)]
    pub head_start_s: f64,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{option} must be from {least} to {most}")]
    OutOfRange { option: &'static str, least: f64, most: f64 },
    #[error("the pairs that rekey every 120 s leave no room for that supply; ask for fewer pairs")]
    SupplyOutOfReach,
}

impl Recipe {
    /// With every option at its default.
    pub fn new(shape: Shape) -> Self {
        Self::parse_from(["generate", &shape.name()])
    }

    pub fn generate(&self) -> Result<Scenario, Error> {
        let is_continent = self.shape == Shape::Continent;
        let per_node = if is_continent { continent::PAIRS_PER_NODE } else { 50 };
        let pairs = self.pairs.unwrap_or((self.nodes as u32).saturating_mul(per_node).min(MAX_PAIRS));
        let limits = [
            ("--nodes", self.nodes as f64, 12.0, f64::from(NodeId::MAX)),
            ("--pairs", pairs.into(), 10.0, MAX_PAIRS.into()),
            ("--supply", self.supply, 0.1, 100.0),
            ("--duration-s", self.duration_s, 10.0, 1e6),
            ("--head-start-s", self.head_start_s, 0.0, 1e6),
        ];
        if let Some((option, _, least, most)) = limits.into_iter().find(|(_, x, a, b)| !(a..=b).contains(&x))
        {
            return Err(Error::OutOfRange { option, least, most });
        }

        let mut rng = ChaCha8Rng::seed_from_u64(self.seed.into());
        let mut layout = self.shape.lay_out(self.nodes, &mut rng);
        let Placed { traffic, loads, has_supply } = if is_continent {
            continent::place(&mut layout, pairs, self.supply, &mut rng)
        } else {
            let (traffic, loads) = traffic::place(&layout, pairs, self.duration_s, &mut rng);
            Placed { traffic, loads, has_supply: false }
        };
        let mut scenario = Scenario::new(layout.network.clone(), self.duration_s);
        scenario.name = format!("{}-{}-{}", self.shape.name(), self.nodes, self.seed);
        scenario.network.name = scenario.name.clone();
        (scenario.seed, scenario.head_start_s, scenario.traffic) =
            (self.seed.into(), self.head_start_s, traffic);

        // A flood is meant to exceed the supply, so it comes after the supply is set.
        let (floods, others): (Vec<_>, Vec<_>) =
            self.traffic.iter().partition(|kind| **kind == Pattern::BulkFlood);
        let has_supply = has_supply && others.is_empty();
        others.into_iter().for_each(|kind: Pattern| kind.apply(&mut scenario, &mut rng));
        if !has_supply {
            calibrate::set_supply(&mut scenario, self.supply)?;
        }
        floods.into_iter().for_each(|kind: Pattern| kind.apply(&mut scenario, &mut rng));
        faults::schedule(&self.faults, &layout, &loads, &mut scenario, &mut rng);
        Ok(scenario)
    }
}

/// Rounds to a number of significant figures, so that files stay readable.
fn rounded(value: f64, figures: usize) -> f64 {
    format!("{value:.*e}", figures - 1).parse().expect("a float reads back")
}
