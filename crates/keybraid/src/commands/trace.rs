//! The options that `simulate` and `search` share.

use anyhow::Context;
use keybraid_core::Micros;
use keybraid_model::Network;
use keybraid_sim::micros;
use keybraid_sim::world::Trace;

#[derive(clap::Args)]
#[command(next_help_heading = "Debugging")]
pub struct TraceArgs {
    /// Print the inputs and outputs of these nodes, or of all, on standard error. It shows no key
    #[arg(long, value_name = "NODES", num_args = 0..=1, value_delimiter = ',')]
    trace: Option<Vec<String>>,
    /// Start the trace at this time
    #[arg(long, value_name = "SECONDS", requires = "trace", allow_negative_numbers = true)]
    trace_from: Option<f64>,
    /// End the trace at this time
    #[arg(long, value_name = "SECONDS", requires = "trace", allow_negative_numbers = true)]
    trace_to: Option<f64>,
}

impl TraceArgs {
    pub fn is_on(&self) -> bool {
        self.trace.is_some()
    }

    pub fn resolve(&self, network: &Network, head_start_s: f64) -> anyhow::Result<Option<Trace>> {
        let Some(names) = &self.trace else { return Ok(None) };
        let find =
            |name: &String| network.node_id(name).with_context(|| format!("there is no node named {name:?}"));
        let time = |at_s: f64| micros(head_start_s + at_s);
        let during = self.trace_from.map_or(0, time)..self.trace_to.map_or(Micros::MAX, time);
        Ok(Some(Trace {
            nodes: names.iter().map(find).collect::<Result<_, _>>()?,
            during,
            origin: time(0.0),
        }))
    }
}
