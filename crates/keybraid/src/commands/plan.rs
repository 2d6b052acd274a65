use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use keybraid_cluster::{Begun, Measured, Operator, guarantee_report, measure};
use keybraid_core::Limits;
use keybraid_model::{Exposure, GuaranteeReport, Scenario, Traffic};
use keybraid_plan::{Options, Plan};

use super::scenario::load_scenario;
use super::waiting::waiting;

/// Work out the most that a scenario's links could carry, what limits it and what would help
#[derive(clap::Args)]
pub struct Args {
    /// A scenario file, or the name of a built-in one such as `steady`
    #[arg(required_unless_present = "dir", conflicts_with = "dir")]
    scenario: Option<PathBuf>,
    /// Plan a running network instead, on its measured traffic and link rates
    #[arg(long)]
    dir: Option<PathBuf>,
    /// How long to measure it for. A link's key comes in blocks up to 2 s apart, so it takes at least 3
    #[arg(long, default_value_t = 20, requires = "dir", value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Take the traffic of the busiest hour since this UTC time or age, in place of the present one's [default: 30d]
    #[arg(long, requires = "dir", value_name = "SINCE", value_parser = super::audit::parse_time, num_args = 0..=1, default_missing_value = "30d")]
    peak: Option<u64>,
    /// Multiply every rekey rate by this
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    load: f64,
    /// Give a second machine to every node that is not relay_only
    #[arg(long, conflicts_with = "dir")]
    standbys: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Also write a report with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// How many seconds of its own rate each link holds in reserve
    #[arg(long, default_value_t = Limits::default().reserve_s, value_name = "SECONDS")]
    reserve_s: u64,
    /// Find losses and upgrades for every phase, even in a large network
    #[arg(long)]
    all_phases: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (mut scenario, running, mut is_whole) = match (&args.scenario, &args.dir) {
        (_, Some(dir)) => measured(dir, Duration::from_secs(args.seconds.max(3)))?,
        (file, None) => (load_scenario(file.as_ref().expect("one of the two is required"))?, None, true),
    };
    if let (Some(dir), Some(since)) = (&args.dir, args.peak) {
        let (traffic, is_recorded) = super::report::peak_traffic(dir, since)?;
        (scenario.traffic, is_whole) = (traffic, is_whole && is_recorded);
    }
    if args.standbys {
        scenario.network.add_standbys();
    }
    let scenario = scenario.with_load(args.load)?;
    let line = waiting(String::new());
    let mut plan = Plan::showing(
        &scenario,
        Options { reserve_s: args.reserve_s as f64, all_phases: args.all_phases },
        &|doing| line.set_message(doing.to_string()),
    );
    drop(line);
    if let Some(Running { exposure, guarantees, retired, pairs }) = running {
        if args.peak.is_none() {
            plan.phases.iter_mut().for_each(|phase| phase.pairs = pairs);
        }
        (plan.exposure, plan.guarantees, plan.nodes) = (exposure, guarantees, plan.nodes - retired);
    }
    let output = if args.json { serde_json::to_string(&plan)? + "\n" } else { plan.text() };
    if let Some(path) = &args.html {
        let failure = || format!("cannot write {}", path.display());
        let mut file = std::fs::File::create(path).with_context(failure)?;
        file.write_all(plan.html().as_bytes()).with_context(failure).context(Begun)?;
    }
    print!("{output}");
    Ok(ExitCode::from(u8::from(!is_whole)))
}

/// The first that the plan names, if the links supply less than is asked for.
pub(super) fn best_upgrade(scenario: &Scenario) -> Option<keybraid_dashboard::Upgrade> {
    let plan =
        Plan::new(scenario, Options { reserve_s: Limits::default().reserve_s as f64, all_phases: false });
    let phase = plan.phases.first().filter(|phase| phase.supply < 1.0)?;
    let best = phase.study.as_ref()?.upgrades.first()?;
    let (link, supply) = (best.link.map(Into::into), [phase.supply, best.supply]);
    Some(keybraid_dashboard::Upgrade {
        link,
        add_kbps: best.add_kbps,
        supply,
        is_close: !phase.has_clear_upgrade(),
    })
}

/// What a network knows, and its scenario does not.
struct Running {
    exposure: Option<Exposure>,
    guarantees: GuaranteeReport,
    /// These nodes are there only so that the rest keep their numbers.
    retired: usize,
    /// How many the measured traffic comes from. One within a site is in the traffic to each of its keepers.
    pairs: u32,
}

/// Also returns whether every node in service was measured.
#[tokio::main(flavor = "current_thread")]
async fn measured(dir: &Path, period: Duration) -> anyhow::Result<(Scenario, Option<Running>, bool)> {
    let operator = Operator::open(dir)?;
    let Measured { mut scenario, notes, is_whole, failing, recovered } = measure(&operator, period).await?;
    notes.iter().for_each(|note| eprintln!("note: {note}"));
    let nodes = &operator.map.nodes;
    let failing =
        failing.iter().map(|ends| [ends.leader, ends.follower].map(|end| &*nodes[end.index()].name));
    let running = Running {
        exposure: operator.exposure().await.0,
        guarantees: guarantee_report(&operator.map, &Vec::from_iter(failing), &recovered)?,
        retired: nodes.iter().filter(|node| node.retired).count(),
        pairs: share_among_pairs(&mut scenario.traffic, &super::report::recent_traffic(&operator).await?),
    };
    Ok((scenario, Some(running), is_whole))
}

/// Gives each entry the pairs that are on record for it, at the same total rate. Returns how many the sites that ask have.
fn share_among_pairs(measured: &mut [Traffic], recorded: &[Traffic]) -> u32 {
    let stock = |it: &Traffic| (it.from, it.to, it.priority, it.shielded);
    let pairs = BTreeMap::from_iter(recorded.iter().map(|it| (stock(it), it.pairs)));
    let (asking, known) = (
        BTreeSet::from_iter(measured.iter().map(|it| it.from)),
        BTreeSet::from_iter(recorded.iter().map(|it| it.from)),
    );
    for entry in measured.iter_mut() {
        entry.pairs = pairs.get(&stock(entry)).copied().unwrap_or(1);
        entry.rekey_hz /= f64::from(entry.pairs);
    }
    let unrecorded = measured.iter().filter(|it| !known.contains(&it.from));
    recorded.iter().filter(|it| asking.contains(&it.from)).chain(unrecorded).map(|it| it.pairs).sum()
}
