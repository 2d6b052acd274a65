//! Options shared by the commands that run a scenario.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use keybraid_check::Report;
use keybraid_model::{Network, Scenario};

/// What `drill`, `simulate` and `load` all take.
#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    pub scenario: ScenarioArgs,
    #[command(flatten)]
    pub report: ReportArgs,
    /// Write every rekey, as CSV, for `keybraid check`
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct ScenarioArgs {
    /// A scenario file, or the name of a built-in one such as steady
    scenario: PathBuf,
    /// Multiply every rekey_hz
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    load: f64,
    /// Replace the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replace the scenario's duration_s
    #[arg(long, value_name = "SECONDS", value_parser = within(0.001, 1e7))]
    duration: Option<f64>,
    /// Replace the scenario's head_start_s
    #[arg(long, value_name = "SECONDS", value_parser = within(0.0, 1e7))]
    head_start: Option<f64>,
    /// Give a second machine to every node that is not relay_only
    #[arg(long)]
    standbys: bool,
}

impl ScenarioArgs {
    pub fn load(&self) -> Result<Scenario> {
        let mut scenario = load_scenario(&self.scenario)?.with_load(self.load)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.duration_s = self.duration.unwrap_or(scenario.duration_s);
        scenario.head_start_s = self.head_start.unwrap_or(scenario.head_start_s);
        if self.standbys {
            scenario.network.add_standbys();
        }
        let interfaces = scenario.all_lines().filter_map(|line| line.place.target());
        for (node, target) in scenario.faults.iter().filter_map(|fault| fault.kind.target()).chain(interfaces)
        {
            let node = scenario.network.node(node);
            let is_there = target != keybraid_model::Target::Standby || node.standby;
            anyhow::ensure!(
                is_there,
                "a line or a fault names the standby of {:?}, which has none; try --standbys",
                node.name
            );
        }
        let name = |node| scenario.network.node(node).name.clone();
        keybraid_model::check_promised(&scenario.guarantees(), name).map_err(anyhow::Error::msg)?;
        Ok(scenario)
    }
}

/// Says so if the file is a network, where the parser would only name a key that it does not know.
pub fn load_scenario(path: &Path) -> Result<Scenario> {
    Scenario::load(path).map_err(|mistake| match Network::load(path) {
        Ok(_) => anyhow!(
            "{} is a network, not a scenario: write one that names it as `network`, with `duration_s` and `traffic`",
            path.display()
        ),
        Err(_) => mistake.into(),
    })
}

#[derive(clap::Args)]
pub struct ReportArgs {
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// Write the report, with plots, as HTML
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Write the report's plots to this folder, as SVG
    #[arg(long, value_name = "DIR")]
    plots: Option<PathBuf>,
}

impl ReportArgs {
    /// Prints `whole`, which is `report` with whatever the command adds to it.
    pub fn deliver(
        &self,
        whole: &(impl serde::Serialize + std::fmt::Display),
        report: &Report,
    ) -> Result<ExitCode> {
        match self.json {
            true => println!("{}", serde_json::to_string_pretty(whole)?),
            false => println!("{}", whole.to_string().trim_end()),
        }
        write_if_asked(&self.html, |path| std::fs::write(path, report.html()))?;
        write_if_asked(&self.plots, |path| report.plots.write_svg(path))?;
        Ok(report.exit_code())
    }
}

pub fn write_if_asked(
    path: &Option<PathBuf>,
    write: impl FnOnce(&Path) -> std::io::Result<()>,
) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    write(path).with_context(|| format!("cannot write {}", path.display()))
}

pub fn within(least: f64, most: f64) -> impl Fn(&str) -> Result<f64> + Clone {
    move |text| {
        let value = text.parse()?;
        ensure!((least..=most).contains(&value), "it must be from {least} to {most}");
        Ok(value)
    }
}
