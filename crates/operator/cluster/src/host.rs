//! The processes of one host, in a network that `bundle` has spread over several.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_core::MachineId;
use rustix::process::Signal;

use crate::Operator;
use crate::cluster::is_crowd;
use crate::inventory::Inventory;
use crate::process::Process;

/// Dropping it kills every process, and so does the death of this one.
pub struct Host {
    program: PathBuf,
    machines: BTreeMap<MachineId, Process>,
    simulator: Option<Process>,
}

impl Host {
    /// Runs that host's bundles where they are. `program` is the `keybraid` binary.
    pub fn start(program: &Path, operator: &Operator, name: &str) -> Result<Self> {
        let (Operator { layout, map, .. }, inventory) = (operator, Inventory::of_machines(&operator.layout)?);
        let here = Vec::from_iter(map.machines().filter(|machine| inventory.machine(*machine).host == name));
        let has_simulator = inventory.simulators.contains_key(name);
        ensure!(has_simulator || !here.is_empty(), "{} has no host {name:?}", layout.bundle_list().display());
        let start = |bundle, is_crowded| Process::start(program, bundle, is_crowded, Vec::new());
        let node =
            |id: &MachineId| Ok((*id, start(layout.node(&map.machine_name(*id)), is_crowd(here.len()))?));
        Ok(Self {
            program: program.into(),
            simulator: has_simulator.then(|| start(layout.simulator(name), false)).transpose()?,
            machines: here.iter().map(node).collect::<Result<_>>()?,
        })
    }

    pub fn has(&self, machine: MachineId) -> bool {
        self.machines.contains_key(&machine)
    }

    /// SIGKILL. Returns once the process is gone.
    pub fn kill(&mut self, machine: MachineId) -> Result<()> {
        self.process(machine)?.kill()
    }

    /// Of one that was killed.
    pub fn restart(&mut self, machine: MachineId) -> Result<()> {
        let (bundle, is_crowded) = (self.process(machine)?.bundle.clone(), is_crowd(self.machines.len()));
        *self.process(machine)? = Process::start(&self.program, bundle, is_crowded, Vec::new())?;
        Ok(())
    }

    pub fn set_paused(&mut self, machine: MachineId, is_paused: bool) -> Result<()> {
        self.process(machine)?.signal(if is_paused { Signal::STOP } else { Signal::CONT })
    }

    /// Describes each process that has ended since the last call, unless we killed it.
    pub fn newly_ended(&mut self) -> Vec<String> {
        self.machines.values_mut().chain(&mut self.simulator).filter_map(Process::unexpected_end).collect()
    }

    fn process(&mut self, machine: MachineId) -> Result<&mut Process> {
        self.machines.get_mut(&machine).with_context(|| format!("{machine:?} is on another host"))
    }
}
