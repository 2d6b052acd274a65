//! The benchmark. Each case is a `keybraid drill` of its own, confined to chosen cores.

mod cases;
mod ceiling;
mod hub;
mod overload;
mod row;

use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::slice::Chunks;

use anyhow::{Context, Result, ensure};
use keybraid_core::NodeId;
use keybraid_model::{Link, Network, Node, Scenario, Traffic};
use serde_json::Value;
use tempfile::TempDir;

use crate::Conduct;
use crate::pin::{allowed_cores, pin_thread};
use cases::{CAPACITY, OVERLOAD_CORES, SMALL_KEYS, TwoPaths, Workload};
pub use cases::{CASES, Case};
use overload::Pressure;
pub use row::Row;

const CORES_PER_GROUP: usize = 4;
const TWO_PATHS_HEAD_START_S: f64 = 3.0;
const SITES: [&str; 2] = ["a", "b"];

/// What may differ from each case as it is written.
#[derive(Clone, Debug, Default)]
pub struct Changes {
    pub duration_s: Option<f64>,
    pub head_start_s: Option<f64>,
    /// Every site has a second machine.
    pub standbys: bool,
    /// The rekeys a second that the overload cases take for capacity, in place of measuring it, and that the hub is offered.
    pub capacity: Option<f64>,
    /// Those of the hub's first machine. Its standby has a quarter as many.
    pub hub_cores: Option<usize>,
    /// Every call has an `Idempotency-Key`.
    pub idempotent: bool,
}

pub struct Bench {
    program: PathBuf,
    changes: Changes,
    reports: Option<PathBuf>,
    cores: Vec<usize>,
}

impl Bench {
    /// Each case's report is kept in the folder `reports`.
    pub fn new(program: PathBuf, changes: Changes, reports: Option<PathBuf>) -> Result<Self> {
        if let Some(folder) = &reports {
            std::fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        }
        Ok(Self { program, changes, reports, cores: allowed_cores()? })
    }

    pub fn run(&self, case: &Case) -> Result<Row> {
        let mut changes = self.changes.clone();
        if let Workload::Overload(pressure) = case.workload {
            changes.standbys |= pressure == Pressure::Peak { kills: true };
            if changes.capacity.is_none() {
                let report =
                    self.measure(&CAPACITY, &Changes { duration_s: None, ..changes }, &TempDir::new()?)?;
                changes.capacity = Some(Row { case: CAPACITY.name, report }.rekeys_per_s());
            }
        }
        let report = self.measure(case, &changes, &TempDir::new()?)?;
        if let Some(folder) = &self.reports {
            std::fs::write(folder.join(format!("{}.json", case.name)), format!("{report:#}\n"))?;
        }
        Ok(Row { case: case.name, report })
    }

    fn measure(&self, case: &Case, changes: &Changes, scratch: &TempDir) -> Result<Value> {
        let Changes { duration_s, head_start_s, standbys, capacity, hub_cores, idempotent } = *changes;
        let (capacity, history) = (capacity.unwrap_or_default(), scratch.path().join("history.csv"));
        let mut drill = Command::new(&self.program);
        drill.arg("drill");
        let together = |scenario: &Scenario, cores| -> Result<_> {
            let nodes = &scenario.network.nodes;
            let seconds = nodes
                .iter()
                .filter(|node| standbys && !node.relay_only)
                .map(|node| format!("{}.standby", node.name));
            let machines = Vec::from_iter(nodes.iter().map(|node| node.name.clone()).chain(seconds));
            Ok((save(scenario, scratch)?, self.share_out(machines.chunks(machines.len()), cores)))
        };
        let duration_s = duration_s.unwrap_or(case.duration_s);
        let first = |count: usize| &self.cores[..count.min(self.cores.len())];
        let (scenario, (pins, shared_cores)) = match case.workload {
            Workload::Tidewater { scenario, cores } => (scenario.into(), (vec![], first(cores))),
            Workload::Aligned { cores } => together(&aligned()?, cores)?,
            Workload::TwoPaths(load) => {
                let machines = Vec::from_iter(machines(standbys));
                let pinned = self.share_out(machines.chunks(1), CORES_PER_GROUP);
                (save(&two_paths(load, duration_s), scratch)?, pinned)
            }
            Workload::FewCores(load, cores) => together(&two_paths(load, duration_s), cores)?,
            Workload::Overload(pressure) => {
                let mut scenario = two_paths(SMALL_KEYS, duration_s);
                pressure.apply(&mut scenario, capacity);
                drill.arg("--history").arg(&history).args(pressure.drill_options(duration_s));
                together(&scenario, OVERLOAD_CORES)?
            }
            Workload::Hub => {
                let (cores, (open_files, _)) =
                    (hub_cores.unwrap_or(hub::CORES), rlimit::Resource::NOFILE.get()?);
                let rate = changes.capacity.unwrap_or(hub::REKEYS_PER_CORE_S * cores as f64);
                let scenario = hub::scenario(hub::pairs_within(open_files), rate, duration_s);
                let (own, rest) = self.set_aside(cores + cores.div_ceil(4));
                let machines = [hub::HUB.into(), format!("{}.standby", hub::HUB)];
                let pins = machines.iter().zip(own.chunks(cores)).map(|(machine, cores)| pin(machine, cores));
                (save(&scenario, scratch)?, (pins.collect(), rest))
            }
            Workload::DoNothing(load) => {
                let (own, rest) = self.set_aside(CORES_PER_GROUP);
                pin_thread(rest)?;
                let conduct = Conduct { closed_loop: true, ..Conduct::default() };
                let own = if own.is_empty() { rest } else { own };
                return ceiling::measure(&two_paths(load, duration_s), conduct, own, scratch.path());
            }
        };

        drill.arg(scenario).args(["--json", &format!("--duration={duration_s}")]);
        drill.args(case.options).args(pins).args(standbys.then_some("--standbys"));
        drill.args(Some("--idempotent").filter(|it| idempotent && !case.options.contains(it)));
        drill.args(head_start_s.map(|head_start_s| format!("--head-start={head_start_s}")));
        if let Some(sync_ms) = case.sync_ms {
            drill.env("LD_PRELOAD", build_slow_sync(scratch, sync_ms)?);
        }
        pin_thread(shared_cores)?;
        let output = drill.stderr(Stdio::inherit()).output()?;
        ensure!(matches!(output.status.code(), Some(0 | 1)), "the drill for {} could not run", case.name);
        let mut report: Value = serde_json::from_slice(&output.stdout)?;
        if let Workload::Overload(pressure) = case.workload {
            report["overload"] = serde_json::to_value(pressure.judge(capacity, &report, &history)?)?;
        }
        Ok(report)
    }

    /// Gives each group of machines `each` cores. Returns the drill's options for that, and the cores left.
    fn share_out(&self, groups: Chunks<String>, each: usize) -> (Vec<String>, &[usize]) {
        let (own, rest) = self.set_aside(groups.len() * each);
        let pins = groups
            .zip(own.chunks(each))
            .flat_map(|(machines, cores)| machines.iter().map(move |machine| pin(machine, cores)));
        (pins.collect(), rest)
    }

    /// The groups' cores, and those for all else. On a small machine everything shares them all.
    fn set_aside(&self, cores: usize) -> (&[usize], &[usize]) {
        let has_room = self.cores.len() >= cores + CORES_PER_GROUP;
        self.cores.split_at(if has_room { cores } else { 0 })
    }
}

fn pin(machine: &str, cores: &[usize]) -> String {
    format!("--pin={machine}={}", Vec::from_iter(cores.iter().map(usize::to_string)).join(","))
}

/// The names of the two sites' machines.
fn machines(standbys: bool) -> impl Iterator<Item = String> {
    let standbys = SITES.iter().filter(move |_| standbys).map(|site| format!("{site}.standby"));
    SITES.map(String::from).into_iter().chain(standbys)
}

fn save(scenario: &Scenario, scratch: &TempDir) -> Result<PathBuf> {
    let path = scratch.path().join("scenario.toml");
    std::fs::write(scratch.path().join("network.toml"), scenario.network.to_toml())?;
    std::fs::write(&path, scenario.to_toml("network.toml"))?;
    Ok(path)
}

fn aligned() -> Result<Scenario> {
    let mut scenario = Scenario::load("steady")?;
    scenario.traffic.iter_mut().step_by(5).for_each(|traffic| traffic.aligned = true);
    Ok(scenario)
}

/// A ring, with the sites opposite each other.
fn two_paths(load: TwoPaths, duration_s: f64) -> Scenario {
    let TwoPaths { hops, pairs, rekeys_per_s, key_bits, other_key_bits, link_kbps, shielded, within_node } =
        load;
    let node = |place: u16| match place % hops {
        0 => Node { name: SITES[usize::from(place / hops)].into(), ..Node::default() },
        _ => Node { name: format!("r{place}"), relay_only: true, ..Node::default() },
    };
    let link = |place| Link::simulated(NodeId(place), NodeId((place + 1) % (2 * hops)), link_kbps, 0.0);
    let (nodes, links) = (0..2 * hops).map(|place| (node(place), link(place))).unzip();
    let traffic = Traffic {
        rekey_hz: rekeys_per_s / f64::from(pairs),
        key_bits,
        shielded,
        ..Traffic::new(NodeId(0), NodeId(if within_node { 0 } else { hops }), pairs)
    };
    let traffic = match other_key_bits {
        Some(other) => {
            Vec::from([key_bits, other].map(|key_bits| Traffic { pairs: pairs / 2, key_bits, ..traffic }))
        }
        None => vec![traffic],
    };
    let empty = Scenario::new(
        Network { name: format!("ring-{hops}"), nodes, links, ..Network::default() },
        duration_s,
    );
    Scenario { traffic, head_start_s: TWO_PATHS_HEAD_START_S, ..empty }
}

fn build_slow_sync(scratch: &TempDir, sync_ms: u32) -> Result<PathBuf> {
    let [source, library] = ["slow_sync.c", "slow_sync.so"].map(|name| scratch.path().join(name));
    std::fs::write(&source, include_str!("slow_sync.c"))?;
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", &format!("-DSYNC_MS={sync_ms}"), "-o"]).args([&library, &source]);
    ensure!(cc.status().context("slowing syncs needs a C compiler, `cc`")?.success(), "cc failed");
    Ok(library)
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn the_do_nothing_server_answers_the_generator() {
        let bench = Bench::new(PathBuf::new(), Changes { duration_s: Some(1.0), ..Changes::default() }, None);
        let row = bench.unwrap().run(CASES.iter().find(|case| case.name == "do-nothing").unwrap()).unwrap();
        assert!(row.report["rekeys"]["served"].as_u64() > Some(0), "{row}");
    }

    #[test]
    fn the_preloaded_library_slows_a_sync() {
        let scratch = TempDir::new().unwrap();
        let (library, began) = (build_slow_sync(&scratch, 200).unwrap(), Instant::now());
        assert!(Command::new("sync").arg(&library).env("LD_PRELOAD", &library).status().unwrap().success());
        assert!(began.elapsed() >= Duration::from_millis(200));
    }
}
