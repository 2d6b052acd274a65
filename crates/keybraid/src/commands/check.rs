use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail};
use keybraid_check::{Checker, Options};

use super::scenario::{ReportArgs, ScenarioArgs};

/// Check the histories of a run together. The scenario's faults say what is excused
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// What `load`, `drill` or `simulate` wrote with --history
    #[arg(required = true, value_name = "HISTORY")]
    histories: Vec<PathBuf>,
    /// Accept histories that lack some of the scenario's rekeys
    #[arg(long)]
    partial: bool,
    /// Count refusals in a shortage as misses, which saves solving the bound
    #[arg(long)]
    no_shed: bool,
    #[command(flatten)]
    report: ReportArgs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let scenario = args.scenario.load()?;
    let mut checker = Checker::new(&scenario, Options { wire: false, solve: !args.no_shed });
    args.histories.iter().try_for_each(|history| checker.read_history(history))?;
    if let Some(departure) = checker.departure_from_schedule().filter(|_| !args.partial) {
        let (found, scheduled) =
            (checker.counts().asked, scenario.pairs().iter().map(|pair| pair.rekeys).sum::<u64>());
        bail!(
            "the histories hold {found} of the scenario's {scheduled} rekeys, and {departure}: give every generator's \
             history and the run's own --load and --duration, or --partial"
        );
    }
    let mut report = checker.finish(scenario.duration_s)?;
    // A history cannot show alarms, so none is expected of it.
    report.faults.iter_mut().for_each(|fault| fault.expected_alarm = None);
    args.report.deliver(&report, &report)
}
