//! CPU, memory and disk, as the operating system counts them.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use keybraid_core::MachineId;
use serde::Serialize;
use sysinfo::{CpuRefreshKind, Pid, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, System};

use crate::folder::files_under;
use crate::sync_probe::SyncProbe;
use crate::workers::cores;

/// From time 0 to the end of the scenario.
#[derive(Clone, Debug, Serialize)]
pub struct Resources {
    /// From nothing, through issuing certificates, until every node could issue keys.
    pub ready_s: f64,
    /// The cores that the drill was allowed, and those that the machine has.
    pub cores_allowed: usize,
    pub machine_cores: usize,
    /// Cores kept busy by anything else on the machine, the kernel's own threads included.
    pub others_cores: f64,
    /// A small write and sync of the drill's own, ten times a second, on the nodes' disk.
    pub sync_ms: Spread,
    pub nodes: Usage,
    pub link_simulator: Usage,
    pub proxy: Usage,
    /// The drill's own process, which also holds the checker.
    pub generator: Usage,
    pub node_cores: Spread,
    /// Each machine's highest resident size.
    pub node_memory_mb: Spread,
    pub samples: Vec<Sample>,
    /// One for each second.
    pub cpu: Vec<CpuSample>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    pub cores: f64,
    pub memory_mb: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    pub median: f64,
    pub max: f64,
}

/// All nodes together.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sample {
    pub at_s: f64,
    pub memory_mb: f64,
    pub disk_mb: f64,
}

/// The cores that each part kept busy, from the sample before until `at_s`.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct CpuSample {
    pub at_s: f64,
    pub nodes: f64,
    pub link_simulator: f64,
    pub proxy: f64,
    /// With the checker.
    pub generator: f64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    Machine(MachineId),
    LinkSimulator,
    Proxy,
    Generator,
}

/// One part, over all the processes that have played it.
#[derive(Default)]
struct Account {
    pid: u32,
    /// That process's own count at the last reading.
    pid_cpu_ms: u64,
    cpu_ms: u64,
    /// As it was at the last sample.
    sampled_cpu_ms: u64,
    memory_mb: f64,
    peak_memory_mb: f64,
}

#[derive(Default)]
pub(crate) struct Meter {
    system: System,
    accounts: BTreeMap<Part, Account>,
    started_s: Option<f64>,
    samples: Vec<Sample>,
    cpu: Vec<CpuSample>,
}

impl Meter {
    /// Counts what each process has used since it was last read.
    pub fn read(&mut self, processes: &[(Part, u32)]) {
        let pids: Vec<_> = processes.iter().map(|(_, pid)| Pid::from_u32(*pid)).collect();
        let wanted = ProcessRefreshKind::nothing().with_cpu().with_memory().without_tasks();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, wanted);
        for &(part, pid) in processes {
            let account = self.accounts.entry(part).or_default();
            account.memory_mb = 0.0;
            let Some(process) = self.system.process(Pid::from_u32(pid)) else { continue };
            let before_ms = if account.pid == pid { account.pid_cpu_ms } else { 0 };
            (account.pid, account.pid_cpu_ms) = (pid, process.accumulated_cpu_time());
            account.cpu_ms += account.pid_cpu_ms.saturating_sub(before_ms);
            account.memory_mb = process.memory() as f64 / 1e6;
            account.peak_memory_mb = account.peak_memory_mb.max(account.memory_mb);
        }
    }

    /// The first sample starts the count.
    pub fn sample_cpu(&mut self, at_s: f64, processes: &[(Part, u32)]) {
        self.read(processes);
        let Some(since_s) = self.cpu.last().map(|last| last.at_s).or(self.started_s) else {
            self.started_s = Some(at_s);
            return self.accounts.values_mut().for_each(|account| account.cpu_ms = 0);
        };
        let mut sample = CpuSample { at_s, nodes: 0.0, link_simulator: 0.0, proxy: 0.0, generator: 0.0 };
        for (part, account) in &mut self.accounts {
            let cores = match part {
                Part::Machine(_) => &mut sample.nodes,
                Part::LinkSimulator => &mut sample.link_simulator,
                Part::Proxy => &mut sample.proxy,
                Part::Generator => &mut sample.generator,
            };
            *cores += (account.cpu_ms - account.sampled_cpu_ms) as f64 / (1e3 * (at_s - since_s)).max(1.0);
            account.sampled_cpu_ms = account.cpu_ms;
        }
        self.cpu.push(sample);
    }

    /// The memory is that of the last [`sample_cpu`](Self::sample_cpu).
    pub fn sample_sizes(&mut self, at_s: f64, data_folders: &[PathBuf]) {
        let files = data_folders.iter().flat_map(|folder| files_under(folder));
        let disk_bytes: u64 = files.flat_map(|path| path.metadata()).map(|file| file.len()).sum();
        let memory_mb = self.nodes().map(|account| account.memory_mb).sum();
        self.samples.push(Sample { at_s, memory_mb, disk_mb: disk_bytes as f64 / 1e6 });
    }

    fn nodes(&self) -> impl Iterator<Item = &Account> {
        self.accounts.range(..Part::LinkSimulator).map(|(_, account)| account)
    }

    /// `machine` was made at the first sample.
    pub fn finish(&self, ready_s: f64, mut machine: Machine) -> Result<Resources> {
        let span_ms =
            1e3 * (self.samples.last().map_or(0.0, |last| last.at_s) - self.started_s.unwrap_or(0.0));
        let usage = |account: &Account| Usage {
            cores: account.cpu_ms as f64 / span_ms.max(1.0),
            memory_mb: account.peak_memory_mb,
        };
        let of = |part| self.accounts.get(&part).map(usage).unwrap_or_default();
        let (node_cores, node_memory_mb): (Vec<_>, Vec<_>) =
            self.nodes().map(usage).map(|usage| (usage.cores, usage.memory_mb)).unzip();
        let own_cores: f64 = self.accounts.values().map(|account| usage(account).cores).sum();
        Ok(Resources {
            ready_s,
            cores_allowed: cores(),
            machine_cores: machine.system.cpus().len(),
            others_cores: (machine.busy_cores() - own_cores).max(0.0),
            sync_ms: machine.syncs.finish()?,
            nodes: Usage { cores: node_cores.iter().sum(), memory_mb: node_memory_mb.iter().sum() },
            link_simulator: of(Part::LinkSimulator),
            proxy: of(Part::Proxy),
            generator: of(Part::Generator),
            node_cores: Spread::of(node_cores),
            node_memory_mb: Spread::of(node_memory_mb),
            samples: self.samples.clone(),
            cpu: self.cpu.clone(),
        })
    }
}

/// The whole machine's CPU and disk, watched from when this was made.
pub(crate) struct Machine {
    system: System,
    syncs: SyncProbe,
}

impl Machine {
    pub fn watch(folder: &Path) -> Result<Self> {
        let mut machine = Self { system: System::new(), syncs: SyncProbe::start(folder)? };
        machine.busy_cores();
        Ok(machine)
    }

    fn busy_cores(&mut self) -> f64 {
        self.system.refresh_cpu_specifics(CpuRefreshKind::nothing().with_cpu_usage());
        self.system.cpus().iter().map(|cpu| f64::from(cpu.cpu_usage()) / 100.0).sum()
    }
}

/// Whether SIGSTOP has yet to take effect.
pub(crate) fn is_running(pid: u32) -> bool {
    let (mut system, pid) = (System::new(), Pid::from_u32(pid));
    let wanted = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, wanted);
    system
        .process(pid)
        .is_some_and(|process| !matches!(process.status(), ProcessStatus::Stop | ProcessStatus::Zombie))
}

impl Spread {
    pub(crate) fn of(mut values: Vec<f64>) -> Self {
        values.sort_by(f64::total_cmp);
        values.last().map(|max| Self { median: values[values.len() / 2], max: *max }).unwrap_or_default()
    }
}

impl fmt::Display for Resources {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { ready_s, cores_allowed, machine_cores, others_cores, nodes, .. } = self;
        let Self { link_simulator: links, proxy, generator, node_cores, node_memory_mb, .. } = self;
        writeln!(
            f,
            "Machine       {cores_allowed} of {machine_cores} cores allowed; other work kept {others_cores:.1} busy; \
             cluster ready in {ready_s:.1} s"
        )?;
        writeln!(
            f,
            "Disk          a sync took {:.2} ms (longest {:.1} ms)",
            self.sync_ms.median, self.sync_ms.max
        )?;
        writeln!(
            f,
            "CPU (cores)   nodes {:.2} (busiest {:.2}), link simulator {:.2}, proxy {:.2}, generator and checker {:.2}",
            nodes.cores, node_cores.max, links.cores, proxy.cores, generator.cores
        )?;
        writeln!(
            f,
            "Memory (MB)   median node {:.0} (largest {:.0}), link simulator {:.0}, proxy {:.0}, generator and checker {:.0}",
            node_memory_mb.median, node_memory_mb.max, links.memory_mb, proxy.memory_mb, generator.memory_mb
        )
    }
}
