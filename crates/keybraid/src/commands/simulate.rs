use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use keybraid_core::{Micros, SECOND};
use keybraid_model::{Network, Scenario};
use keybraid_sim::micros;
use keybraid_sim::scenario::{Run, Settings, simulate};
use keybraid_sim::world::{Noise, Trace};

use super::scenario::{ReportArgs, ScenarioArgs, within};

/// Run a scenario in virtual time on the real protocol code, and check the promises
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    #[command(flatten)]
    report: ReportArgs,
    /// How long a disk sync takes
    #[arg(long, default_value_t = 0.5, value_name = "MS", value_parser = within(0.001, 10_000.0))]
    sync_ms: f64,
    #[command(flatten)]
    noise: NoiseArgs,
    #[command(flatten)]
    files: FileArgs,
    #[command(flatten)]
    trace: TraceArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Chance of each mishap, for every packet between nodes")]
struct NoiseArgs {
    /// It is lost
    #[arg(long, default_value_t = 0.0, value_name = "P", value_parser = within(0.0, 1.0))]
    loss: f64,
    /// It arrives twice
    #[arg(long, default_value_t = 0.0, value_name = "P", value_parser = within(0.0, 1.0))]
    duplicate: f64,
    /// It is held back for up to 30 ms
    #[arg(long, default_value_t = 0.0, value_name = "P", value_parser = within(0.0, 1.0))]
    reorder: f64,
    /// An old packet is delivered again
    #[arg(long, default_value_t = 0.0, value_name = "P", value_parser = within(0.0, 1.0))]
    replay: f64,
    /// An old packet is delivered altered
    #[arg(long, default_value_t = 0.0, value_name = "P", value_parser = within(0.0, 1.0))]
    forge: f64,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Files to write")]
struct FileArgs {
    /// Every rekey, as CSV
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// What each node sent to other nodes, by kind of message, as CSV
    #[arg(long, value_name = "FILE")]
    traffic: Option<PathBuf>,
    /// Every link's pool over time, as CSV
    #[arg(long, value_name = "FILE")]
    levels: Option<PathBuf>,
    /// The pools that fell furthest, as SVG
    #[arg(long, value_name = "FILE")]
    levels_plot: Option<PathBuf>,
    /// How often to sample the pools
    #[arg(long, default_value_t = 1.0, value_name = "SECONDS", value_parser = within(0.001, 1e7))]
    levels_every: f64,
}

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

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let scenario = args.scenario.load()?;
    let (files, NoiseArgs { loss, duplicate, reorder, replay, forge }) = (args.files, args.noise);
    let settings = Settings {
        sync_time: micros(args.sync_ms / 1000.0),
        noise: Noise { loss, duplicate, reorder, replay, forge },
        history: files.history.clone(),
        levels_every: files
            .levels
            .as_ref()
            .or(files.levels_plot.as_ref())
            .map(|_| micros(files.levels_every)),
        itemise_traffic: files.traffic.is_some(),
        trace: args.trace.resolve(&scenario.network, scenario.head_start_s)?,
    };

    let (virtual_s, started) = (scenario.head_start_s + scenario.duration_s, Instant::now());
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} s simulated, {eta} left")?;
    let bar = ProgressBar::new(virtual_s as u64).with_style(style);
    let run = simulate(&scenario, settings, |now| bar.set_position(now / SECOND))?;
    bar.finish_and_clear();
    let real_s = started.elapsed().as_secs_f64();
    eprintln!("Simulated {virtual_s} s in {real_s:.1} s, {:.1} times real time.", virtual_s / real_s);

    let code = args.report.deliver(&run, &run.report)?;
    files.write(&run, &scenario)?;
    Ok(code)
}

impl FileArgs {
    fn write(&self, run: &Run, scenario: &Scenario) -> anyhow::Result<()> {
        let write = |path: &Option<PathBuf>, writer: &dyn Fn(&PathBuf) -> std::io::Result<()>| {
            path.iter()
                .try_for_each(|path| writer(path).with_context(|| format!("cannot write {}", path.display())))
        };
        write(&self.traffic, &|path| Ok(run.traffic.write_csv(path)?))?;
        write(&self.levels, &|path| Ok(run.levels.write_csv(path)?))?;
        write(&self.levels_plot, &|path| std::fs::write(path, run.levels.chart(scenario).svg()))
    }
}
