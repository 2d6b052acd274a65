//! The benchmark. Each case is a `keybraid drill` of its own, confined to chosen cores.

mod cases;
mod row;

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use keybraid_core::NodeId;
use keybraid_model::{Link, Network, Node, Scenario, Traffic};
use tempfile::TempDir;

use crate::pin::{allowed_cores, pin_thread};
pub use cases::{CASES, Case};
use cases::{TwoPaths, Workload};
pub use row::Row;

const CORES_PER_SITE: usize = 4;
const TWO_PATHS_HEAD_START_S: f64 = 3.0;
const SITES: [&str; 2] = ["a", "b"];

pub struct Bench {
    program: PathBuf,
    duration_s: Option<f64>,
    head_start_s: Option<f64>,
    reports: Option<PathBuf>,
    cores: Vec<usize>,
}

impl Bench {
    /// The two times replace each case's own. Each drill's report is kept in the folder `reports`.
    pub fn new(
        program: PathBuf,
        duration_s: Option<f64>,
        head_start_s: Option<f64>,
        reports: Option<PathBuf>,
    ) -> Result<Self> {
        if let Some(folder) = &reports {
            std::fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        }
        Ok(Self { program, duration_s, head_start_s, reports, cores: allowed_cores()? })
    }

    pub fn run(&self, case: &Case) -> Result<Row> {
        let (scratch, duration_s) = (TempDir::new()?, self.duration_s.unwrap_or(case.duration_s));
        let mut drill = Command::new(&self.program);
        drill.args(["drill", "--json", &format!("--duration={duration_s}")]).args(case.options);
        drill.args(self.head_start_s.map(|head_start_s| format!("--head-start={head_start_s}")));
        let shared_cores = match case.workload {
            Workload::Tidewater { scenario, cores } => {
                drill.arg(scenario);
                &self.cores[..cores.min(self.cores.len())]
            }
            Workload::TwoPaths(load) => {
                let scenario = two_paths(load, duration_s);
                std::fs::write(scratch.path().join("network.toml"), scenario.network.to_toml())?;
                std::fs::write(scratch.path().join("scenario.toml"), scenario.to_toml("network.toml"))?;
                drill.arg(scratch.path().join("scenario.toml"));
                self.pin_sites(&mut drill)
            }
        };
        if let Some(sync_ms) = case.sync_ms {
            drill.env("LD_PRELOAD", build_slow_sync(&scratch, sync_ms)?);
        }

        pin_thread(shared_cores)?;
        let output = drill.stderr(Stdio::inherit()).output()?;
        ensure!(matches!(output.status.code(), Some(0 | 1)), "the drill for {} could not run", case.name);
        if let Some(folder) = &self.reports {
            std::fs::write(folder.join(format!("{}.json", case.name)), &output.stdout)?;
        }
        Ok(Row { case: case.name, report: serde_json::from_slice(&output.stdout)? })
    }

    /// Returns the cores left for the relays, the link simulator and the generator. On a small
    /// machine everything shares them all.
    fn pin_sites(&self, drill: &mut Command) -> &[usize] {
        if self.cores.len() < (SITES.len() + 1) * CORES_PER_SITE {
            return &self.cores;
        }
        for (site, cores) in SITES.iter().zip(self.cores.chunks(CORES_PER_SITE)) {
            let cores: Vec<_> = cores.iter().map(usize::to_string).collect();
            drill.arg(format!("--pin={site}={}", cores.join(",")));
        }
        &self.cores[SITES.len() * CORES_PER_SITE..]
    }
}

/// A ring, with the sites opposite each other.
fn two_paths(load: TwoPaths, duration_s: f64) -> Scenario {
    let TwoPaths { hops, pairs, rekeys_per_s, key_bits, other_key_bits, link_kbps } = load;
    let node = |place: u16| match place % hops {
        0 => Node { name: SITES[usize::from(place / hops)].into(), ..Node::default() },
        _ => Node { name: format!("r{place}"), relay_only: true, ..Node::default() },
    };
    let link = |place| Link::simulated(NodeId(place), NodeId((place + 1) % (2 * hops)), link_kbps, 0.0);
    let (nodes, links) = (0..2 * hops).map(|place| (node(place), link(place))).unzip();
    let traffic = Traffic {
        rekey_hz: rekeys_per_s / f64::from(pairs),
        key_bits,
        ..Traffic::new(NodeId(0), NodeId(hops), pairs)
    };
    let traffic = match other_key_bits {
        Some(other) => {
            Vec::from([key_bits, other].map(|key_bits| Traffic { pairs: pairs / 2, key_bits, ..traffic }))
        }
        None => vec![traffic],
    };
    let empty = Scenario::new(Network { name: format!("ring-{hops}"), nodes, links }, duration_s);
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
    fn the_preloaded_library_slows_a_sync() {
        let scratch = TempDir::new().unwrap();
        let (library, began) = (build_slow_sync(&scratch, 200).unwrap(), Instant::now());
        assert!(Command::new("sync").arg(&library).env("LD_PRELOAD", &library).status().unwrap().success());
        assert!(began.elapsed() >= Duration::from_millis(200));
    }
}
